//! Signer weight under repeated stalls through which the attacker mines. See `journal/pause-weight.md`.

use std::collections::BTreeSet;

use nilvara_types::Profile;

use super::{
    participant::{Audience, BlockPlan, DraftId},
    *,
};
use crate::{AttackerFactory, AttackerOptions, DelayMode, SimulationOptions, run_simulation};

const HONEST_NODE_COUNT: usize = 4;

const FAULT_DURATION: Duration = Duration::from_secs(1_000);

#[derive(Clone, Copy)]
enum ForkPoint {
    /// The tip at which the honest nodes have stopped mining. The release follows their return.
    LastTip,
    /// The root at that time, which restarted nodes have stored.
    LastRoot,
    /// The last block that all sides share. The release precedes the heal, and outweighs the branches with stalled blocks.
    CommonBlock,
}

/// Mines `block_count` private blocks from `fork_point`, and then votes on the last. Otherwise it publishes each vote.
struct WeightHoarder {
    fork_point: ForkPoint,
    block_count: usize,
    honest_vote_at: Duration,
    fault_started_at: Duration,
    /// The honest miners that have voted since the last fault.
    resumed_miners: BTreeSet<PublicKey>,
    base: Option<Hash>,
    drafts: Vec<DraftId>,
}

impl WeightHoarder {
    fn mine_privately(&mut self, participant: &mut Participant, base: Hash) {
        if self.base.replace(base) != Some(base) {
            self.drafts.clear();
        }
        let end = self.drafts.last().map_or(Some(base), |id| participant.find_block(*id).map(|block| block.hash()));
        let Some(end) = end else { return };
        participant.mine_on(end);
        if participant.count_support(&end) == 0 {
            // The attacker's own tree would evict a side block without votes.
            participant.release_votes(&end, 1, Audience::Peers(&[]));
        }
        if self.drafts.len() < self.block_count && participant.count_hidden_votes(&end) >= participant.quorum_size() {
            let plan = BlockPlan { omits_votes: true, ..BlockPlan::without_transactions() };
            self.drafts.extend(participant.request_block(end, plan));
        }
    }
}

fn find_common_block(participant: &Participant) -> Hash {
    let tree = participant.tree();
    let mut hashes = tree.list_ancestors(tree.tip()).map(|block| block.hash());
    hashes
        .find(|hash| participant.peer_tips.values().all(|tip| tree.is_ancestor(hash, tip)))
        .unwrap_or(tree.root().hash())
}

impl Strategy for WeightHoarder {
    fn observe_message(&mut self, participant: &Participant, _source: PeerId, message: &ConsensusMessage) {
        if let ConsensusMessage::Vote(vote) = message
            && !participant.owns_key(&vote.miner())
        {
            self.resumed_miners.insert(vote.miner());
            self.honest_vote_at = participant.now.monotonic;
        }
    }

    fn run_step(&mut self, participant: &mut Participant) {
        let (now, tip) = (participant.now.monotonic, participant.tree().tip().hash());
        let (is_silent, is_faulty) =
            (self.honest_vote_at + 2 * participant.delay_bound() < now, participant.is_fault_active);
        if is_silent || is_faulty {
            self.resumed_miners.clear();
        }
        if !is_faulty {
            self.fault_started_at = now;
        }
        let margin = Duration::from_secs(15);
        // A node that is still paused would drop the release.
        let is_paused = is_silent || (self.base.is_some() && self.resumed_miners.len() < HONEST_NODE_COUNT);
        let base = match self.fork_point {
            ForkPoint::LastTip => is_paused.then_some(tip),
            ForkPoint::LastRoot => is_paused.then_some(participant.tree().root().hash()),
            ForkPoint::CommonBlock => (margin..FAULT_DURATION - margin)
                .contains(&(now - self.fault_started_at))
                .then(|| self.base.unwrap_or_else(|| find_common_block(participant))),
        };
        if let Some(base) = base {
            self.mine_privately(participant, base);
        } else {
            self.base = None;
            self.drafts.drain(..).for_each(|id| drop(participant.release_block(id, Audience::All)));
            participant.release_all_votes();
            participant.mine_on(tip);
        }
    }
}

/// Applies `fault` twice, with 1,500 s before, between and after.
fn assert_fair_weight([fault, repair]: [&str; 2], fork_point: ForkPoint, block_count: usize) {
    let period = Duration::from_secs(1_500) + FAULT_DURATION;
    let factory: AttackerFactory = Arc::new(move |setup, now, _| {
        let (honest_vote_at, fault_started_at, resumed_miners, base, drafts) = Default::default();
        let strategy = Box::new(WeightHoarder {
            fork_point,
            block_count,
            honest_vote_at,
            fault_started_at,
            resumed_miners,
            base,
            drafts,
        });
        Box::new(AttackEngine { strategy, participant: Participant::new(setup, now).unwrap() })
    });
    let mut options = SimulationOptions {
        attacker: Some(AttackerOptions { share: 0.25, factory }),
        delay_mode: DelayMode::Ordinary,
        tick: Duration::from_millis(100),
        transfer_rate: 10,
        max_duration: 3 * period - FAULT_DURATION - Duration::from_secs(2),
        stall_timeout: Duration::from_secs(7_200),
        faults: [format!("1499s {fault}"), format!("{}s {repair}", period.as_secs() - 1)]
            .map(|fault| fault.parse().unwrap())
            .into(),
        fault_period: Some(period),
        ..SimulationOptions::new(Profile::Fast, HONEST_NODE_COUNT + 1, u64::MAX, 1)
    };
    (options.parameters.epoch_length, options.parameters.window_epochs) = (400, 3);
    let report = run_simulation(&options).unwrap();
    assert!(report.conflict_count == 0 && report.final_block_count > 2_000, "{report:?}");
    assert!((0.23..0.27).contains(&report.attacker_weight_share.to_ratio()), "{report:?}");
    assert!(report.largest_attacker_table_share < 0.27 && report.longest_recovery_seconds < 60.0, "{report:?}");
}

#[test]
fn votes_hoarded_on_a_stalled_block_earn_no_weight() {
    assert_fair_weight(["partition 0-1", "heal"], ForkPoint::LastTip, 0);
}

#[test]
fn votes_hoarded_on_a_short_fork_that_hides_the_stall_earn_no_weight() {
    assert_fair_weight(["partition 0 1 2", "heal"], ForkPoint::CommonBlock, 4);
}

#[test]
fn votes_hoarded_in_a_stall_with_prepare_certificates_earn_no_weight() {
    assert_fair_weight(["drop-commits", "heal"], ForkPoint::LastTip, 4);
}

#[test]
fn votes_hoarded_while_all_honest_nodes_are_down_earn_no_weight() {
    assert_fair_weight(["crash 0-3", "restart 0-3"], ForkPoint::LastRoot, 0);
}

#[test]
fn votes_hoarded_in_a_stall_without_certificates_earn_no_weight() {
    assert_fair_weight(["drop-attestations", "heal"], ForkPoint::LastTip, 4);
}
