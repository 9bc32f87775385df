//! Moves the attacker's weight to the keys whose intervals in the next signer table cover predicted draws of rule L1.

use std::{collections::BTreeMap, sync::Arc};

use nilvara_consensus::InsecureKeyring;
use nilvara_types::{BlockBody, Domain, Hash, KeyHandover, PublicKey, Signer};
use rand::RngExt;

use super::blocks::{publish_block, sign_empty_block};
use crate::attack::{
    engine::{Policy, Ranks, Strategy},
    participant::Participant,
    proposals::BlockPlan,
};

const DRAW_COUNT: u64 = 32;

/// Hands each key over in the first epoch, and proposes nothing afterwards. All honest weights must be equal.
#[derive(Default)]
pub struct KeyPlacement {
    /// By previous key.
    next_keys: BTreeMap<PublicKey, PublicKey>,
}

/// The keys of one party, with their equal shares of the weight.
#[derive(Clone, Copy)]
struct KeyGroup {
    count: usize,
    share: f64,
}

/// Returns the number of honest keys before each own key, in an order where no honest interval contains one of `targets`.
fn find_order(targets: &[f64], honest: KeyGroup, own: KeyGroup) -> Option<Vec<usize>> {
    let mut order = Vec::new();
    for honest_index in 0..honest.count {
        loop {
            let start = honest_index as f64 * honest.share + order.len() as f64 * own.share;
            // The margin covers the noise of one epoch's votes.
            if !targets.iter().any(|target| (start - 1e-4..start + honest.share + 1e-4).contains(target)) {
                break;
            }
            order.push(honest_index);
        }
    }
    let remaining_count = own.count.checked_sub(order.len())?;
    order.extend(std::iter::repeat_n(honest.count, remaining_count));
    Some(order)
}

impl KeyPlacement {
    fn select_keys(&mut self, participant: &mut Participant) {
        let checkpoint = participant.consensus.pool().checkpoint().clone();
        let (own, honest): (Vec<&Signer>, Vec<&Signer>) =
            checkpoint.table.signers.iter().partition(|signer| participant.keyrings.contains_key(&signer.key));
        let total_weight = checkpoint.table.compute_total_weight() as f64;
        let [own_group, honest_group] = [&own, &honest]
            .map(|signers| KeyGroup { count: signers.len(), share: signers[0].weight as f64 / total_weight });
        let compute_target = |height: u64, draw_index: u64| {
            let seed = Hash::compute(Domain::LeaderDraw, &(checkpoint.network_id, 1_u64, height, draw_index));
            seed.get_prefix() as f64 / u64::MAX as f64
        };
        let heights = checkpoint.epoch_length + 32..2 * checkpoint.epoch_length;
        let mut attempts = (0..=DRAW_COUNT).rev().flat_map(|count| heights.clone().map(move |height| (count, height)));
        let (draw_count, height, order) = attempts
            .find_map(|(draw_count, height)| {
                let targets = Vec::from_iter((0..draw_count).map(|draw_index| compute_target(height, draw_index)));
                Some((draw_count, height, find_order(&targets, honest_group, own_group)?))
            })
            .expect("every order avoids an empty list of targets");
        participant.add_count("covered_draws", draw_count as usize);
        participant.add_count("target_height", height as usize);
        for (signer, honest_index) in own.iter().zip(order) {
            let get_prefix =
                |index: usize| u64::from_be_bytes(*honest[index].key.0.first_chunk().expect("a key has 32 bytes"));
            // A real key between two given ones takes about as many attempts as the table has signers.
            let prefix = honest_index.checked_sub(1).map_or(0, |index| get_prefix(index) + 1);
            let mut key = PublicKey(participant.random.random());
            key.0[..8].copy_from_slice(&prefix.to_be_bytes());
            self.next_keys.insert(signer.key, key);
            participant.keyrings.insert(key, Arc::new(InsecureKeyring(key)));
        }
    }

    fn publish_handover(&self, participant: &mut Participant, previous_key: PublicKey) -> Option<()> {
        let handover = Some(KeyHandover { previous_key, next_key: *self.next_keys.get(&previous_key)? });
        let body = BlockBody { handover, ..participant.assemble_draft(participant.tree().tip())?.body().clone() };
        publish_block(participant, "handovers", sign_empty_block(participant, previous_key, body));
        Some(())
    }
}

impl Strategy for KeyPlacement {
    fn get_policy(&self) -> Policy {
        Policy { publishes_votes: true, ..Policy::DEFAULT }
    }

    fn plan_blocks(&mut self, participant: &mut Participant, ranks: &Ranks) -> Vec<BlockPlan> {
        if self.next_keys.is_empty() {
            self.select_keys(participant);
        }
        let largest_count = participant.counters.entry("most_leading_keys").or_default();
        *largest_count = (ranks.leading_count as u64).max(*largest_count);
        ranks.find_leading_key().and_then(|key| self.publish_handover(participant, key));
        Vec::new()
    }
}
