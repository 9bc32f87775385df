//! Attacks that need a fault which an engine cannot cause: a false clock, or a partition of one hour.

use nilvara_consensus::PayloadContent;
use nilvara_types::{Phase, Profile, Work};

use super::{
    participant::{Audience, BlockPlan, DraftId},
    *,
};
use crate::{AttackerFactory, AttackerOptions, Cluster, DelayMode, Fault, SimulationOptions, run_simulation};

const INITIAL_WORK: Work = 32;
const PARTICIPANT_COUNT: usize = 7;

/// Fills over half of the quorum with own votes in two of three blocks, and so chooses their timestamps. The third
/// block includes the honest votes before they are overdue.
#[derive(Default)]
struct TimestampForger {
    draft: Option<DraftId>,
}

impl Strategy for TimestampForger {
    fn run_step(&mut self, participant: &mut Participant) {
        if self.draft.take().and_then(|id| participant.release_block(id, Audience::All)).is_some() {
            participant.release_all_votes();
        }
        let tip = participant.find_branch_tip(participant.tree().root());
        let (parent, omits_votes, can_extend) =
            (tip.hash(), !tip.height().is_multiple_of(3), participant.can_extend(tip));
        let own_count = tip.votes().iter().filter(|vote| participant.owns_key(&vote.miner())).count();
        let has_majority = 2 * (own_count + participant.count_hidden_votes(&parent)) > participant.quorum_size();
        if participant.tree().get_support(tip) <= 2 * participant.tree().get_rival_support(tip) {
            participant.release_all_votes();
        }
        participant.mine_on(parent);
        if can_extend && (has_majority || !omits_votes) {
            self.draft =
                participant.request_block(parent, BlockPlan { omits_votes, ..BlockPlan::new(PayloadContent::Mempool) });
        }
    }
}

#[test]
fn leader_with_false_timestamps_cannot_keep_moving_the_vote_work() {
    for clock_step_ms in [10_000, -10_000] {
        let factory: AttackerFactory = Arc::new(|setup, now, _| {
            let participant = Participant::new(setup, now).unwrap();
            Box::new(AttackEngine { participant, strategy: Box::<TimestampForger>::default() })
        });
        let mut options = SimulationOptions::new(Profile::Fast, PARTICIPANT_COUNT, 1, 1);
        options.attacker = Some(AttackerOptions { share: 0.25, factory });
        options.parameters.initial_vote_work = INITIAL_WORK;
        let mut cluster = Cluster::new(options).unwrap();
        let mut works = Vec::new();
        for _ in 0..600 {
            cluster.apply_fault(&Fault::Clock(vec![PARTICIPANT_COUNT - 1], clock_step_ms));
            cluster.run_for(Duration::from_secs(1));
            works.push(cluster.get_consensus(0).tree().tip().vote_work());
        }
        works.dedup();
        let block_share = cluster.build_report().attacker_block_share.to_ratio();
        assert!(block_share > 0.9, "the attacker led {block_share} of the blocks");
        assert!(works.iter().all(|work| work.abs_diff(INITIAL_WORK) <= INITIAL_WORK / 3), "vote_work: {works:?}");
    }
}

/// Extends a private branch from the first pause on. While honest nodes mine, it releases and prepares a part of that
/// branch every `3Δ`, which moves the root before any honest block is confirmed. See `journal/pause-mining.md`.
#[derive(Default)]
struct PauseMiner {
    honest_vote_at: Option<Duration>,
    resumed_at: Option<Duration>,
    next_release_at: Duration,
    draft: Option<DraftId>,
    private_tip: Option<Hash>,
    /// By height.
    hidden_blocks: BTreeMap<u64, DraftId>,
}

impl PauseMiner {
    const LEAD_HEIGHTS: u64 = 6;
    /// Signers accept overdue blocks from this long after the heal.
    const OVERDUE_TIMEOUT: Duration = Duration::from_secs(70);

    fn release_blocks(&mut self, participant: &mut Participant) -> Option<()> {
        let now = participant.now.monotonic;
        let mut height = participant.tree().tip().height() + Self::LEAD_HEIGHTS;
        if now < *self.resumed_at.get_or_insert(now) + Self::OVERDUE_TIMEOUT {
            // The votes that the last block omits must be beyond the range of late votes.
            height = height.max(self.hidden_blocks.keys().next()? + participant.parameters().late_vote_heights);
        }
        let drafts = self.hidden_blocks.extract_if(..=height, |_, _| true);
        let block = drafts.filter_map(|(_, id)| participant.release_block(id, Audience::All)).last()?;
        participant.publish_attestation(participant.build_statement(&block, Phase::Prepare), Audience::All);
        Some(())
    }
}

impl Strategy for PauseMiner {
    fn observe_message(&mut self, participant: &Participant, _source: PeerId, message: &ConsensusMessage) {
        if matches!(message, ConsensusMessage::Vote(vote) if !participant.owns_key(&vote.miner())) {
            self.honest_vote_at = Some(participant.now.monotonic);
        }
    }

    fn run_step(&mut self, participant: &mut Participant) {
        let (now, tip) = (participant.now.monotonic, participant.tree().tip().hash());
        if self.honest_vote_at.is_some_and(|time| time + 2 * participant.delay_bound() < now) {
            self.private_tip.get_or_insert(tip);
        } else if self.private_tip.is_some() && now >= self.next_release_at {
            self.next_release_at = now + 3 * participant.delay_bound();
            self.release_blocks(participant);
        }
        if let Some((id, block)) = self.draft.and_then(|id| Some((id, participant.find_block(id)?))) {
            self.hidden_blocks.insert(block.height(), id);
            (self.draft, self.private_tip) = (None, Some(block.hash()));
        }
        participant.mine_on(self.private_tip.unwrap_or(tip));
        let Some(parent) = self.private_tip else { return participant.discard_hidden_votes() };
        if self.draft.is_none() && participant.count_hidden_votes(&parent) >= participant.quorum_size() {
            self.draft = participant.request_block(parent, BlockPlan::without_transactions());
            participant.discard_hidden_votes();
        }
    }
}

#[test]
fn a_branch_that_was_mined_during_a_pause_does_not_prevent_recovery() {
    let factory: AttackerFactory = Arc::new(|setup, now, _| {
        let participant = Participant::new(setup, now).unwrap();
        Box::new(AttackEngine { participant, strategy: Box::<PauseMiner>::default() })
    });
    let options = SimulationOptions {
        attacker: Some(AttackerOptions { share: 0.25, factory }),
        delay_mode: DelayMode::Ordinary,
        max_duration: Duration::from_secs(3_750),
        faults: ["20s partition 0-1", "3620s heal"].map(|fault| fault.parse().unwrap()).into(),
        ..SimulationOptions::new(Profile::Fast, 5, u64::MAX, 1)
    };
    let report = run_simulation(&options).unwrap();
    assert!(report.attacker_counters["released_blocks"] > 300, "{report:?}");
    assert_eq!((report.conflict_count, report.reverted_confirmation_count), (0, 0));
    assert!(report.longest_recovery_seconds < 120.0, "{report:?}");
}
