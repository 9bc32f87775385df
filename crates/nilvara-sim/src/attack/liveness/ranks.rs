//! Strategies against the payload limit of rule L3 and the score of rule L5.

use std::sync::Arc;

use nilvara_consensus::MAX_PAYLOAD_RANK;
use nilvara_types::{Block, ConsensusMessage};

use crate::attack::{
    delays::DelayPolicy,
    engine::{Policy, Ranks, Signing, Strategy},
    participant::{Audience, Participant},
    proposals::{BlockPlan, Trigger},
};

/// Displaces honest blocks with empty ones, and delivers each loser together with the winner's certificate, so that every
/// node counts a lost payload. Its own heights are fast, which ends backoff early.
#[derive(Default)]
pub struct PayloadShrinking {
    certified_height: u64,
}

impl Strategy for PayloadShrinking {
    fn get_policy(&self) -> Policy {
        Policy { signing: Signing::OwnCommits, delays: DelayPolicy::Leaders, ..Policy::DEFAULT }
    }

    fn plan_blocks(&mut self, participant: &mut Participant, ranks: &Ranks) -> Vec<BlockPlan> {
        // A block that reaches the better leaders starts their height, so they propose in time to lose.
        let is_in_backoff = participant.consensus.round().is_some_and(|round| round.is_in_backoff);
        let is_public = is_in_backoff || ranks.better_leaders.len() <= MAX_PAYLOAD_RANK;
        let audience = if is_public { Audience::All } else { Audience::Except(ranks.better_leaders.clone()) };
        Vec::from_iter(ranks.keys.first().map(|key| BlockPlan {
            audience,
            prepare: None,
            ..BlockPlan::new("early_blocks", *key)
        }))
    }

    fn run_step(&mut self, participant: &mut Participant) -> Option<Arc<Block>> {
        let tree = participant.tree();
        let first_height = tree.tip().height().max(self.certified_height + 1);
        let certificate = tree.list_blocks(first_height..).find_map(|entry| {
            participant.is_own_block(&entry.block).then(|| participant.complete_certificate(&entry.block))?
        })?;
        self.certified_height = certificate.statement.height;
        let blocks = tree.list_blocks(self.certified_height..=self.certified_height).map(|entry| entry.block.clone());
        for block in Vec::from_iter(blocks.filter(|block| !participant.is_own_block(block))) {
            participant.add_count("displaced_blocks", 1);
            participant.send_message(&Audience::All, ConsensusMessage::Block(block));
        }
        participant.publish_message(&Audience::All, ConsensusMessage::Certificate(certificate));
        None
    }
}

/// Makes each height that it leads as slow as possible, and wins it with its worst leading key, so that the score rises.
pub struct ForcedBackoff;

impl Strategy for ForcedBackoff {
    fn get_policy(&self) -> Policy {
        Policy { contests_heights: true, ..Policy::DEFAULT }
    }

    fn plan_blocks(&mut self, participant: &mut Participant, ranks: &Ranks) -> Vec<BlockPlan> {
        let is_in_backoff = participant.consensus.round().is_some_and(|round| round.is_in_backoff);
        participant.add_count("backoff_heights", is_in_backoff.into());
        let plan = ranks.keys[..ranks.leading_count].last().map(|key| BlockPlan::new("late_blocks", *key));
        Vec::from_iter(plan.map(|plan| BlockPlan { release: Trigger::RivalPrepares(0.1), ..plan }))
    }
}
