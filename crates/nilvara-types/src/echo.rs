//! Echoes: proofs that a vote was mined after certain prepares. Gossip carries them, and blocks do not.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Domain, Hash, PublicKey, Signature, SignerIndex, Statement, Vote};

/// The number of nonces that one salt yields. They differ in their lowest byte, and the other seven are the *tag*.
pub const NONCES_PER_SALT: u64 = 256;

/// An echo covers prepares on the vote's block, its parent and its grandparent.
pub const MAX_ECHO_DIGESTS: usize = 3;

/// Signer indexes, in the shorter of two encodings.
#[derive(Clone, Debug, PartialEq, Eq, std::hash::Hash, BorshSerialize, BorshDeserialize)]
pub enum SignerSet {
    /// Bit `i % 8` of byte `i / 8` is set for signer `i`.
    Bitmap(Vec<u8>),
    List(Vec<SignerIndex>),
}

impl SignerSet {
    /// `indexes` must ascend.
    pub fn new(indexes: Vec<SignerIndex>) -> Self {
        let byte_count = indexes.last().map_or(0, |index| usize::from(index / 8) + 1);
        if size_of_val(indexes.as_slice()) < byte_count {
            return Self::List(indexes);
        }
        let mut bytes = vec![0; byte_count];
        indexes.iter().for_each(|index| bytes[usize::from(index / 8)] |= 1 << (index % 8));
        Self::Bitmap(bytes)
    }

    pub fn count_bytes(&self) -> usize {
        match self {
            Self::Bitmap(bytes) => bytes.len(),
            Self::List(indexes) => size_of_val(indexes.as_slice()),
        }
    }

    #[inline]
    pub fn has_signer(&self, index: SignerIndex) -> bool {
        match self {
            Self::Bitmap(bytes) => bytes.get(usize::from(index / 8)).is_some_and(|byte| byte >> (index % 8) & 1 == 1),
            Self::List(indexes) => indexes.contains(&index),
        }
    }

    /// `other` comes from [`Self::new`].
    pub fn is_subset(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Bitmap(bytes), Self::Bitmap(others)) => {
                bytes.iter().zip(others.iter().chain(std::iter::repeat(&0))).all(|(byte, other)| byte & !other == 0)
            }
            (Self::Bitmap(_), Self::List(others)) => {
                others.iter().filter(|index| self.has_signer(**index)).count() == self.count_signers()
            }
            (Self::List(indexes), _) => indexes.iter().all(|index| other.has_signer(*index)),
        }
    }

    pub fn count_signers(&self) -> usize {
        match self {
            Self::Bitmap(bytes) => bytes.iter().map(|byte| byte.count_ones() as usize).sum(),
            Self::List(indexes) => indexes.len(),
        }
    }
}

/// A commitment to some of the prepares on one block.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PrepareDigest {
    pub signers: SignerSet,
    pub digest: [u8; 16],
}

impl PrepareDigest {
    /// `prepares` must be in ascending order of their signers.
    pub fn new<'a>(prepares: impl IntoIterator<Item = &'a (SignerIndex, Signature)>) -> Self {
        let prepares = prepares.into_iter();
        let max_count = prepares.size_hint().1.unwrap_or(0);
        let (mut indexes, mut nonces) = (Vec::with_capacity(max_count), Vec::with_capacity(16 * max_count));
        for (signer_index, signature) in prepares {
            indexes.push(*signer_index);
            // A signature starts with its random nonce.
            nonces.extend_from_slice(&signature.0[..16]);
        }
        let digest = *Hash::compute_raw(Domain::PrepareNonces, &nonces).0.first_chunk().expect("a hash has 32 bytes");
        Self { signers: SignerSet::new(indexes), digest }
    }
}

pub fn compute_digest_hash(digests: &[PrepareDigest]) -> Hash {
    Hash::compute(Domain::PrepareDigest, &digests)
}

/// Returns the lowest of the [`NONCES_PER_SALT`] nonces that commit to `digest_hash`, from [`compute_digest_hash`].
pub fn derive_first_nonce(digest_hash: &Hash, salt: u64) -> u64 {
    Hash::compute(Domain::EchoTag, &(digest_hash, salt)).get_prefix() / NONCES_PER_SALT * NONCES_PER_SALT
}

/// A signer's vote, with the values from which its nonce derives.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct VoteEcho {
    pub miner_index: SignerIndex,
    pub timestamp_ms: u64,
    pub salt: u64,
    /// The lowest byte of the nonce.
    pub counter: u8,
    /// Of the prepares on the vote's block, and then of late ones on each next ancestor. At most [`MAX_ECHO_DIGESTS`].
    #[borsh(deserialize_with = "decode_digests")]
    pub digests: Vec<PrepareDigest>,
}

#[derive(Debug, thiserror::Error)]
#[error("an echo has {0} digests, the limit is {MAX_ECHO_DIGESTS}")]
struct DigestCountError(usize);

fn decode_digests(reader: &mut impl std::io::Read) -> std::io::Result<Vec<PrepareDigest>> {
    crate::decoding::decode_list(reader, MAX_ECHO_DIGESTS, DigestCountError)
}

impl VoteEcho {
    /// `statement` is that of the prepares on the vote's block, and `miner` the key at `miner_index` in its signer table.
    pub fn to_vote(&self, statement: &Statement, miner: PublicKey) -> Vote {
        let nonce = derive_first_nonce(&compute_digest_hash(&self.digests), self.salt) + u64::from(self.counter);
        Vote::new(statement.block, miner, self.timestamp_ms, nonce)
    }
}
