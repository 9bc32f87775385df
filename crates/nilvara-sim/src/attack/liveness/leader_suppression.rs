//! A strategy against rule L3, by which a leader that has executed a better block proposes none. It needs chosen delays.

use std::{sync::Arc, time::Duration};

use nilvara_types::{Block, ConsensusMessage, PublicKey};

use super::blocks::{release_payload, sign_block_variant};
use crate::attack::{
    engine::{Policy, Ranks, Strategy},
    participant::{Audience, Participant},
    proposals::BlockPlan,
};

/// Just before an honest leader proposes, sends a better block to under two thirds of the weight. The other nodes get its
/// twin just before the first block reaches them, so the leader learns of the disqualification after almost `2Δ`. It
/// repeats this with each leading key.
#[derive(Default)]
pub struct LeaderSuppression {
    /// The unsent blocks of the height, each with its send time.
    schedule: Vec<(Duration, Audience, ConsensusMessage)>,
}

impl Strategy for LeaderSuppression {
    fn get_policy(&self) -> Policy {
        Policy { contests_heights: true, ..Policy::DEFAULT }
    }

    fn plan_blocks(&mut self, participant: &mut Participant, ranks: &Ranks) -> Vec<BlockPlan> {
        let (round, delay_bound) =
            (participant.consensus.round().expect("a height has started"), participant.delay_bound());
        let mut better_keys = Vec::from_iter(participant.peer_keys.values().copied());
        let find_index = |key: &PublicKey| round.leaders().iter().position(|leader| leader.0 == *key);
        better_keys.sort_by_key(|key| find_index(key).unwrap_or(usize::MAX));
        let worse_keys = better_keys.split_off(better_keys.len() * 5 / 6);
        // Honest nodes start the height almost `Δ` after the attacker, and propose `Δ` before they are due.
        let mut send_time = round.get_due_time(ranks.leading_count, false).saturating_sub(delay_bound / 4);
        self.schedule.clear();
        for key in ranks.keys[..ranks.leading_count].iter().rev() {
            for (variant, excluded_keys) in [(0, &worse_keys), (1, &better_keys)] {
                let Some(block) = sign_block_variant(participant, *key, variant) else { return Vec::new() };
                let message = release_payload(participant, block);
                self.schedule.push((send_time, Audience::Except(excluded_keys.clone()), message));
                send_time += delay_bound * 9 / 10;
            }
        }
        Vec::new()
    }

    fn run_step(&mut self, participant: &mut Participant) -> Option<Arc<Block>> {
        let now = participant.now.monotonic;
        for (_, audience, message) in self.schedule.extract_if(.., |entry| entry.0 <= now) {
            participant.add_count("twin_blocks", 1);
            participant.send_message(&audience, message);
        }
        None
    }
}
