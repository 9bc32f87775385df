//! An attack on retargeting. It needs a false clock, which the simulator provides and an engine cannot set.

use nilvara_consensus::PayloadContent;
use nilvara_types::{Profile, Work};

use super::{
    participant::{Audience, BlockPlan, DraftId},
    *,
};
use crate::{AttackerFactory, AttackerOptions, Cluster, Fault, SimulationOptions};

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
