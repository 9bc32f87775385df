//! Leads blocks of transfers that no honest node has seen, and withholds the payload of every second one.

use std::time::Duration;

use nilvara_consensus::PayloadContent;
use nilvara_types::{Hash, Payload};

use super::{
    Strategy,
    participant::{Audience, BlockPlan, DraftId, Participant},
    payloads::PayloadSource,
};

pub struct ColdBlock {
    payloads: PayloadSource,
    /// Transfers that are still unseen. A withheld payload stays so.
    payload: Option<Payload>,
    withholds_payload: bool,
    draft: Option<DraftId>,
    /// The latest own block, and until when the attacker votes on it.
    supported_block: Option<(Hash, Duration)>,
}

impl ColdBlock {
    pub fn new(payloads: PayloadSource) -> Self {
        Self { payloads, payload: None, withholds_payload: false, draft: None, supported_block: None }
    }

    fn release_draft(&mut self, participant: &mut Participant) {
        let Some(block) = self.draft.and_then(|id| participant.release_block(id, Audience::All)) else { return };
        tracing::info!(
            block = %block.hash(),
            height = block.height(),
            transaction_count = block.header().payload.transaction_count,
            wall_ms = participant.now.wall_ms,
            is_withheld = self.withholds_payload,
            "released a cold block"
        );
        if self.withholds_payload {
            participant.add_count("withheld_payloads", 1);
            self.supported_block = Some((block.hash(), participant.now.monotonic + participant.delay_bound()));
        } else {
            participant.add_count("cold_blocks", 1);
            self.payload = None;
        }
        (self.draft, self.withholds_payload) = (None, !self.withholds_payload);
    }
}

impl Strategy for ColdBlock {
    fn run_step(&mut self, participant: &mut Participant) {
        self.draft.take_if(|id| participant.is_obsolete(*id));
        self.release_draft(participant);
        self.supported_block.take_if(|(_, end)| *end <= participant.now.monotonic);
        self.payload = self.payload.take().or_else(|| self.payloads.poll_cold_payload());
        // A full block costs the most while the nodes are busy with a load spike or a rival branch.
        if self.draft.is_none() && participant.take_trigger().is_some() {
            self.withholds_payload = false;
        }
        participant.release_all_votes();

        let tip = participant.tree().tip();
        let (parent, is_turn) = (tip.hash(), participant.can_extend(tip) && participant.is_leader(tip));
        participant.mine_on(self.supported_block.map_or(parent, |(block, _)| block));
        if let Some(payload) = self.payload.clone().filter(|_| is_turn && self.draft.is_none()) {
            let plan = BlockPlan::new(PayloadContent::Given(payload));
            self.draft =
                participant.request_block(parent, BlockPlan { withholds_payload: self.withholds_payload, ..plan });
        }
    }
}
