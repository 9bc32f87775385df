//! Votes: solutions of the hash puzzle.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Domain, PublicKey, hash::Hash};

/// The expected number of hash attempts for one vote.
pub type Work = u64;

/// The domain and the encoded vote.
const HASHED_BYTES: usize = 81;

/// One attempt at the puzzle. `parent` descends from the network id, which separates networks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize)]
pub struct Vote {
    parent: Hash,
    miner: PublicKey,
    timestamp_ms: u64,
    nonce: u64,
    #[borsh(skip)]
    hash: Hash,
}

impl Vote {
    pub fn new(parent: Hash, miner: PublicKey, timestamp_ms: u64, nonce: u64) -> Self {
        let hash = Hash::compute(Domain::Vote, &(parent, miner, timestamp_ms, nonce));
        Self { parent, miner, timestamp_ms, nonce, hash }
    }

    pub fn parent(&self) -> Hash {
        self.parent
    }

    pub fn miner(&self) -> PublicKey {
        self.miner
    }

    /// The miner's wall clock, in milliseconds since the Unix epoch. Not trustworthy.
    pub fn timestamp_ms(&self) -> u64 {
        self.timestamp_ms
    }

    pub fn nonce(&self) -> u64 {
        self.nonce
    }

    pub fn hash(&self) -> Hash {
        self.hash
    }

    /// Returns whether this vote has the smaller hash.
    #[inline]
    pub fn is_smaller_than(&self, other: &Self) -> bool {
        (self.hash.get_prefix(), &self.hash) < (other.hash.get_prefix(), &other.hash)
    }

    /// Returns the last eight bytes of the hash, which the puzzle leaves uniformly random.
    pub fn get_fingerprint(&self) -> u64 {
        u64::from_le_bytes(*self.hash.0.last_chunk().expect("a hash has 32 bytes"))
    }

    /// Returns whether the hash is below the target that one attempt in `work` meets.
    pub fn meets_work(&self, work: Work) -> bool {
        is_below_target(self.hash, work)
    }

    /// Returns the first vote that meets `work` among the `attempt_count` whose nonces ascend from this one's, with its index.
    pub fn find_solution(&self, attempt_count: usize, work: Work) -> Option<(usize, Self)> {
        let get_nonce = |index: usize| self.nonce.wrapping_add(index as u64);
        let values = (0..attempt_count).map(|index| (self.parent, self.miner, self.timestamp_ms, get_nonce(index)));
        let mut hashes = Hash::compute_many::<HASHED_BYTES>(Domain::Vote, values).into_iter().enumerate();
        let (index, hash) = hashes.find(|&(_, hash)| is_below_target(hash, work))?;
        Some((index, Self { nonce: get_nonce(index), hash, ..*self }))
    }
}

fn is_below_target(hash: Hash, work: Work) -> bool {
    hash.get_prefix().checked_mul(work).is_some()
}

impl BorshDeserialize for Vote {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (parent, miner, timestamp_ms, nonce) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self::new(parent, miner, timestamp_ms, nonce))
    }
}
