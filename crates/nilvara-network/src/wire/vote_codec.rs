//! Encodes a flooded vote in 12 bytes instead of 80.

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_types::{Hash, PublicKey};

use super::{
    dictionary::{Dictionary, Reference},
    small_message::{SmallMessage, Solution},
};

const TYPICAL_GROUP_LENGTH: usize = 32;

/// Votes on one parent.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct VoteGroup {
    parent: Reference<Hash>,
    timestamp_ms: u64,
    /// The miner, the offset from `timestamp_ms` and the nonce of each vote.
    votes: Vec<(Reference<PublicKey>, i16, u64)>,
}

impl VoteGroup {
    pub(crate) fn count_votes(&self) -> usize {
        self.votes.len()
    }
}

/// The state of one link.
#[derive(Default)]
pub struct VoteCodec {
    parents: Dictionary<Hash, 64>,
    miners: Dictionary<PublicKey, 4096>,
}

impl VoteCodec {
    pub fn append_vote(&mut self, groups: &mut Vec<VoteGroup>, parent: Hash, solution: Solution) {
        let parent = self.parents.encode_value(parent);
        let compute_offset =
            |group: &VoteGroup| i16::try_from(solution.timestamp_ms.wrapping_sub(group.timestamp_ms) as i64).ok();
        let offset = groups.last().filter(|group| parent.repeats(&group.parent)).and_then(compute_offset);
        let vote = (self.miners.encode_value(solution.miner), offset.unwrap_or(0), solution.nonce);
        match groups.last_mut().filter(|_| offset.is_some()) {
            Some(group) => group.votes.push(vote),
            None => {
                let mut votes = Vec::with_capacity(TYPICAL_GROUP_LENGTH);
                votes.push(vote);
                groups.push(VoteGroup { parent, timestamp_ms: solution.timestamp_ms, votes });
            }
        }
    }

    /// Returns `None` if an index is undefined.
    pub fn decode_votes(&mut self, groups: &[VoteGroup]) -> Option<Vec<SmallMessage>> {
        let mut votes = Vec::with_capacity(groups.iter().map(VoteGroup::count_votes).sum());
        for group in groups {
            let parent = self.parents.decode_value(&group.parent)?;
            for (miner, offset, nonce) in &group.votes {
                let timestamp_ms = group.timestamp_ms.wrapping_add_signed((*offset).into());
                let solution = Solution { miner: self.miners.decode_value(miner)?, timestamp_ms, nonce: *nonce };
                votes.push(SmallMessage::Vote { parent, solution });
            }
        }
        Some(votes)
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn votes_with_any_parents_miners_and_timestamps_are_decoded_unchanged() {
        let (mut codec, mut rng, mut groups) = (VoteCodec::default(), StdRng::seed_from_u64(1), Vec::new());
        let mut expected = Vec::new();
        for index in 0..20_000 {
            let parent = Hash([(index / 7 % 100) as u8; 32]);
            let miner = PublicKey(if rng.random() { rng.random() } else { [rng.random(); 32] });
            let timestamp_ms = rng.random_range(-40_000_i64..40_000) as u64;
            let solution = Solution { miner, timestamp_ms, nonce: rng.random() };
            codec.append_vote(&mut groups, parent, solution);
            expected.push(SmallMessage::Vote { parent, solution });
        }
        assert!(codec.decode_votes(&groups) == Some(expected));
    }
}
