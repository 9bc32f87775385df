//! Which honest messages an attacker that controls the network holds for `Δ`. It delivers the others at once.

use std::collections::BTreeMap;

use nilvara_types::{Attestation, Certificate, ConsensusMessage, PublicKey};

use super::participant::Participant;
use crate::Delivery;

/// Exceeds the number of heights with messages in transit.
const MAX_CACHED_HEIGHT_COUNT: usize = 64;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum DelayPolicy {
    All,
    /// The messages between the two halves of the nodes.
    AcrossHalves,
    /// Every honest block, and whatever would start a height at the honest leaders that outrank the attacker there.
    Leaders,
}

#[derive(Default)]
pub struct DelayChooser {
    /// The honest leaders that outrank the attacker, by epoch and height.
    better_leaders: BTreeMap<(u64, u64), Vec<PublicKey>>,
}

impl DelayChooser {
    pub fn is_delayed(&mut self, participant: &Participant, policy: DelayPolicy, delivery: Delivery) -> bool {
        let is_in_first_half = |index: u64| 2 * (index as usize) < participant.peer_tips.len();
        let height = match (policy, delivery.message) {
            (DelayPolicy::AcrossHalves, _) => {
                return is_in_first_half(delivery.sender.0) != is_in_first_half(delivery.recipient.0);
            }
            (DelayPolicy::All, _) | (_, ConsensusMessage::Block(_) | ConsensusMessage::Progress(_)) => return true,
            (_, ConsensusMessage::Vote(vote)) => {
                participant.tree().find_block(&vote.parent()).map_or(0, |parent| parent.height())
            }
            (
                _,
                ConsensusMessage::Attestation(Attestation { statement, .. })
                | ConsensusMessage::Certificate(Certificate { statement, .. })
                | ConsensusMessage::Echo(statement, _),
            ) => statement.height,
            _ => return false,
        };
        if self.better_leaders.len() > MAX_CACHED_HEIGHT_COUNT {
            self.better_leaders.pop_first();
        }
        let checkpoint = participant.consensus.pool().checkpoint();
        let leaders = self.better_leaders.entry((checkpoint.epoch, height + 1)).or_insert_with(|| {
            let parent = participant.tree().list_blocks(height..=height).next();
            let list_drawn_leaders = || participant.consensus.leader_draw().list_leaders(height + 1);
            parent
                .map_or_else(list_drawn_leaders, |parent| participant.consensus.list_likely_leaders(parent.hash()))
                .into_iter()
                .take_while(|key| !participant.keyrings.contains_key(key))
                .collect()
        });
        leaders.contains(&delivery.recipient_key)
    }
}
