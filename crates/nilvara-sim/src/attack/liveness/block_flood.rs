//! A strategy against the undrawn leaders of rule L1.

use std::sync::Arc;

use nilvara_consensus::Now;
use nilvara_types::{Block, ConsensusMessage, PeerId, PublicKey};

use super::{blocks::sign_block_variant, vote_expiry::complete_height};
use crate::{
    Conditions,
    attack::{
        engine::{Policy, Ranks, Strategy},
        participant::{Audience, Participant},
        proposals::BlockPlan,
    },
};

/// Moves the suspended side of a partition, which has node 0, to a height without an honest block. There it sends two
/// blocks of each key.
#[derive(Default)]
pub struct BlockFlood {
    sides: Vec<usize>,
    stall_height: u64,
    /// The unused keys of the height, worst first.
    keys: Vec<PublicKey>,
}

impl Strategy for BlockFlood {
    fn get_policy(&self) -> Policy {
        Policy::DEFAULT
    }

    fn observe_conditions(&mut self, _now: Now, conditions: &Conditions) {
        self.sides.clone_from(&conditions.sides);
    }

    fn plan_blocks(&mut self, participant: &mut Participant, ranks: &Ranks) -> Vec<BlockPlan> {
        self.keys = ranks.keys.iter().rev().copied().collect();
        participant.send_message(&Audience::All, ConsensusMessage::Block(participant.tree().tip().block.clone()));
        Vec::new()
    }

    fn run_step(&mut self, participant: &mut Participant) -> Option<Arc<Block>> {
        let tip_height = participant.tree().tip().height();
        if self.sides.is_empty() {
            self.stall_height = tip_height;
        } else if tip_height < self.stall_height + 2 {
            complete_height(participant, &self.sides, 8 * participant.delay_bound());
        } else if participant.consensus.round()?.start_time + 10 * participant.delay_bound() < participant.now.monotonic
        {
            let key = self.keys.pop()?;
            for variant in 0..2 {
                let block = sign_block_variant(participant, key, variant)?;
                participant.add_count("twin_blocks", 1);
                participant.send_message(&Audience::Peer(PeerId(0)), ConsensusMessage::Block(block));
            }
        }
        None
    }
}
