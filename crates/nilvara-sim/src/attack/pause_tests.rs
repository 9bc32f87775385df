//! An attacker that mines through the pause of a long stall. See `journal/pause-mining.md`.

use nilvara_consensus::TreeBlock;
use nilvara_types::{Block, Phase, Profile};

use super::{
    participant::{Audience, BlockPlan, DraftId},
    *,
};
use crate::{AttackerFactory, AttackerOptions, DelayMode, Report, SimulationOptions, run_simulation};

#[derive(Clone, Copy)]
enum Release {
    /// The blocks up to this many heights above the honest tips.
    Lead(u64),
    /// The next block and this many more.
    Batch(u64),
}

impl Default for Release {
    fn default() -> Self {
        Self::Lead(0)
    }
}

/// Extends a private branch from the first pause on. While honest nodes mine, it releases, names and prepares a part of
/// that branch at intervals, to move the root before an honest block is confirmed.
#[derive(Default)]
struct PauseMiner {
    release: Release,
    release_interval: Duration,
    next_release_at: Duration,
    honest_vote_at: Option<Duration>,
    draft: Option<DraftId>,
    private_tip: Option<Hash>,
    /// By height.
    hidden_blocks: BTreeMap<u64, DraftId>,
    released_blocks: BTreeMap<u64, Arc<Block>>,
}

impl PauseMiner {
    fn release_blocks(&mut self, participant: &mut Participant) {
        let tips = participant.peer_tips.values().filter_map(|hash| participant.tree().get_block(hash));
        let tip_height = tips.map(TreeBlock::height).max().unwrap_or(0);
        let max_height = match self.release {
            Release::Lead(lead) => tip_height + lead,
            Release::Batch(count) => self.hidden_blocks.keys().next().map_or(0, |height| height + count),
        };
        let drafts = self.hidden_blocks.extract_if(..=max_height, |_, _| true);
        let blocks = Vec::from_iter(drafts.filter_map(|(_, id)| participant.release_block(id, Audience::All)));
        self.released_blocks.extend(blocks.iter().map(|block| (block.height(), block.clone())));
        for (height, block) in self.released_blocks.range(tip_height..).take(32) {
            participant.publish_tie_break(*height, block.hash(), Audience::All);
        }
        if let Some(block) = blocks.last() {
            participant.publish_attestation(participant.build_statement(block, Phase::Prepare), Audience::All);
        }
    }
}

impl Strategy for PauseMiner {
    fn observe_message(&mut self, participant: &Participant, _source: PeerId, message: &ConsensusMessage) {
        if matches!(message, ConsensusMessage::Vote(vote) if !participant.owns_key(&vote.miner())) {
            self.honest_vote_at = Some(participant.now.monotonic);
        }
    }

    fn run_step(&mut self, participant: &mut Participant) {
        let now = participant.now.monotonic;
        let tip = participant.peer_tips.values().next_back().copied().unwrap_or(participant.tree().tip().hash());
        if self.honest_vote_at.is_some_and(|time| time + 2 * participant.delay_bound() < now) {
            let end = participant.tree().get_block(&tip).map_or(tip, |block| participant.find_branch_tip(block).hash());
            self.private_tip.get_or_insert(end);
        }
        if now >= self.next_release_at {
            self.next_release_at = now + self.release_interval;
            self.release_blocks(participant);
        }
        if let Some((id, block)) = self.draft.and_then(|id| Some((id, participant.find_block(id)?))) {
            self.hidden_blocks.insert(block.height(), id);
            (self.draft, self.private_tip) = (None, Some(block.hash()));
        }
        let Some(parent) = self.private_tip else { return };
        participant.mine_on(parent);
        if self.draft.is_none() && participant.count_hidden_votes(&parent) >= participant.quorum_size() {
            self.draft = participant.request_block(parent, BlockPlan::without_transactions());
            participant.discard_hidden_votes();
        }
    }
}

fn create_options(heal_second: u64, delay_mode: DelayMode) -> SimulationOptions {
    let faults = ["20s partition 0-1", &format!("{heal_second}s heal")];
    SimulationOptions {
        delay_mode,
        max_duration: Duration::from_secs(heal_second),
        faults: faults.map(|fault| fault.parse().unwrap()).into(),
        ..SimulationOptions::new(Profile::Fast, 5, u64::MAX, 1)
    }
}

/// Starts the releases at `options.max_duration`, which is the time of the heal, and extends the run.
fn assert_recovery(
    mut options: SimulationOptions,
    release: Release,
    interval_seconds: u64,
    max_seconds: u64,
) -> Report {
    let release_interval = Duration::from_secs(interval_seconds);
    let next_release_at = options.max_duration + Duration::from_secs(2);
    let factory: AttackerFactory = Arc::new(move |setup, now, _| {
        let strategy = Box::new(PauseMiner { release, release_interval, next_release_at, ..PauseMiner::default() });
        Box::new(AttackEngine { participant: Participant::new(setup, now).unwrap(), strategy })
    });
    options.attacker = Some(AttackerOptions { share: 0.25, factory });
    options.max_duration += Duration::from_secs(130);
    let report = run_simulation(&options).unwrap();
    assert!(report.longest_recovery_seconds < max_seconds as f64, "{report:?}");
    assert!(report.conflict_count == 0 && report.reverted_confirmation_count == 0, "{report:?}");
    report
}

#[test]
fn finality_resumes_although_a_branch_from_a_pause_arrives_in_batches() {
    let report = assert_recovery(create_options(3_620, DelayMode::Ordinary), Release::Batch(32), 6, 40);
    assert!(report.attacker_counters["released_blocks"] > 64, "{report:?}");
}

#[test]
fn finality_resumes_although_a_branch_from_a_pause_stays_ahead_of_the_tip() {
    let mut options = SimulationOptions { seed: 3, ..create_options(1_500, DelayMode::Chosen) };
    options.parameters.stall_heights = 48;
    let report = assert_recovery(options, Release::Lead(6), 4, 75);
    assert!(report.attacker_counters["released_blocks"] > 6, "{report:?}");
}
