//! A strategy against votes in the grandchild (rules C1 to C3). See `journal/pipelined-votes.md`.

use std::sync::Arc;

use nilvara_types::{Block, ConsensusMessage, PublicKey};

use crate::attack::{
    delays::DelayPolicy,
    engine::{Policy, Ranks, Signing, Strategy},
    participant::{Audience, Participant},
    proposals::BlockPlan,
};

/// Starts each height as early as it can at all nodes but the better leaders: it completes the parent's certificate, and
/// releases its hidden votes on the quorum block. Its own blocks use no honest vote that they do not need.
pub struct QuorumRace;

/// Returns the honest leaders of `height` that precede every key of the attacker.
fn list_better_leaders(participant: &Participant, height: u64) -> Vec<PublicKey> {
    let leaders = participant.consensus.leader_draw().list_leaders(height).into_iter();
    leaders.take_while(|key| !participant.keyrings.contains_key(key)).collect()
}

impl Strategy for QuorumRace {
    fn get_policy(&self) -> Policy {
        Policy { signing: Signing::OwnCommits, delays: DelayPolicy::Leaders, ..Policy::DEFAULT }
    }

    fn plan_blocks(&mut self, _participant: &mut Participant, ranks: &Ranks) -> Vec<BlockPlan> {
        let audience = Audience::Except(ranks.better_leaders.clone());
        Vec::from_iter(ranks.keys.first().map(|key| BlockPlan { audience, ..BlockPlan::new("early_blocks", *key) }))
    }

    fn run_step(&mut self, participant: &mut Participant) -> Option<Arc<Block>> {
        let (tree, pool) = (participant.tree(), participant.consensus.pool());
        let (tip_height, quorum_block) = (tree.tip().height(), participant.find_quorum_block()?.block.clone());
        let certificate = tree
            .list_blocks(tip_height + 1..=tip_height + 1)
            .find_map(|entry| participant.complete_certificate(&entry.block));
        if let Some(certificate) = certificate.filter(|new| pool.find_certificate(&new.statement).is_none()) {
            participant.add_count("early_certificates", 1);
            let audience = Audience::Except(list_better_leaders(participant, tip_height + 2));
            participant.publish_message(&audience, ConsensusMessage::Certificate(certificate));
        }
        let audience = Audience::Except(list_better_leaders(participant, tip_height + 1));
        for message in participant.take_votes(usize::MAX, |_, hash| *hash == quorum_block.hash()) {
            participant.add_count("quorum_votes", 1);
            participant.publish_message(&audience, message);
        }
        (!participant.consensus.has_quorum_votes(participant.tree().tip())).then_some(quorum_block)
    }
}
