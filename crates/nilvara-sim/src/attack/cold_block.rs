//! Leads blocks of transfers that no honest node has seen, and withholds all or part of every second payload.

use std::time::Duration;

use nilvara_consensus::PayloadContent;
use nilvara_types::{Hash, Payload};

use super::{
    Strategy,
    participant::{Audience, BlockPlan, DraftId, Participant, Withholding},
    payloads::PayloadSource,
};

/// What the attacker withholds in its consecutive turns as the leader.
const WITHHOLDING_CYCLE: [Withholding; 6] = [
    Withholding::Nothing,
    Withholding::Chunk,
    Withholding::Nothing,
    Withholding::LateChunk,
    Withholding::Nothing,
    Withholding::Payload,
];
/// After this many heights without a full block, the attacker publishes one even if it is not the leader.
const MAX_FULL_BLOCK_INTERVAL: u64 = 12;
/// Honest leaders include the transfers of a losing cold block, which looks like a load spike for this many heights.
const TRIGGER_COOLDOWN_HEIGHTS: u64 = 6;

pub struct ColdBlock {
    payloads: PayloadSource,
    /// Transfers that are still unseen. A payload that is withheld entirely stays so.
    payload: Option<Payload>,
    turn_count: usize,
    full_block_height: u64,
    /// Whether a trigger has occurred since the last full block.
    is_triggered: bool,
    draft: Option<(DraftId, Withholding)>,
    /// The latest own block, and until when the attacker votes on it.
    supported_block: Option<(Hash, Duration)>,
}

impl ColdBlock {
    pub fn new(payloads: PayloadSource) -> Self {
        let (payload, turn_count, full_block_height, is_triggered, draft, supported_block) = Default::default();
        Self { payloads, payload, turn_count, full_block_height, is_triggered, draft, supported_block }
    }

    fn release_draft(&mut self, participant: &mut Participant) {
        let Some((id, withholding)) = self.draft else { return };
        let Some(block) = participant.release_block(id, Audience::All) else { return };
        let parent = participant.tree().get_block(&block.parent());
        tracing::info!(
            block = %block.hash(),
            height = block.height(),
            transaction_count = block.header().payload.transaction_count,
            wall_ms = participant.now.wall_ms,
            is_withheld = withholding != Withholding::Nothing,
            ?withholding,
            is_leader = parent.is_some_and(|parent| participant.is_leader(parent)),
            "released a cold block"
        );
        let counter_name = match withholding {
            Withholding::Nothing => "cold_blocks",
            Withholding::Chunk => "withheld_chunks",
            Withholding::LateChunk => "late_chunks",
            Withholding::Payload => "withheld_payloads",
        };
        participant.add_count(counter_name, 1);
        if withholding == Withholding::Nothing {
            (self.full_block_height, self.is_triggered) = (block.height(), false);
        } else {
            self.supported_block = Some((block.hash(), participant.now.monotonic + participant.delay_bound()));
        }
        self.payload.take_if(|_| withholding != Withholding::Payload);
        self.draft = None;
    }
}

impl Strategy for ColdBlock {
    fn run_step(&mut self, participant: &mut Participant) {
        self.draft.take_if(|(id, _)| participant.is_obsolete(*id));
        self.release_draft(participant);
        self.supported_block.take_if(|(_, end)| *end <= participant.now.monotonic);
        self.payload = self.payload.take().or_else(|| self.payloads.poll_cold_payload());
        // A full block costs the most while the nodes are busy with a load spike or a rival branch.
        self.is_triggered |= participant.tree().tip().height() >= self.full_block_height + TRIGGER_COOLDOWN_HEIGHTS
            && participant.take_trigger().is_some();
        participant.release_all_votes();

        let tip = participant.tree().tip();
        let is_full_block_due = self.is_triggered || tip.height() >= self.full_block_height + MAX_FULL_BLOCK_INTERVAL;
        let (parent, is_leader) = (tip.hash(), participant.is_leader(tip));
        let is_due = self.draft.is_none() && participant.can_extend(tip) && (is_leader || is_full_block_due);
        participant.mine_on(self.supported_block.map_or(parent, |(block, _)| block));
        if let Some(payload) = self.payload.clone().filter(|_| is_due) {
            let withholding = match is_full_block_due {
                true => Withholding::Nothing,
                false => WITHHOLDING_CYCLE[self.turn_count % WITHHOLDING_CYCLE.len()],
            };
            let plan = BlockPlan { withholding, ..BlockPlan::new(PayloadContent::Given(payload)) };
            self.draft = participant.request_block(parent, plan).map(|id| (id, withholding));
            self.turn_count += usize::from(self.draft.is_some() && !is_full_block_due);
        }
    }
}
