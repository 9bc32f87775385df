//! Echoes: proofs that a vote was mined after certain prepares. Gossip carries them, and blocks do not.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Domain, Hash, PublicKey, Signature, SignerIndex, Statement, Vote};

/// The number of nonces that one salt yields. They differ in their lowest byte, and the other seven are the *tag*.
pub const NONCES_PER_SALT: u64 = 256;

/// A commitment to some of the prepares on one block.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PrepareDigest {
    /// Bit `i % 8` of byte `i / 8` is set if the digest covers the prepare of signer `i`.
    pub signers: Vec<u8>,
    pub digest: [u8; 16],
}

impl PrepareDigest {
    /// `prepares` must be in ascending order of their signers.
    pub fn new<'a>(prepares: impl IntoIterator<Item = (SignerIndex, &'a Signature)>) -> Self {
        let (mut signers, mut nonces) = (Vec::new(), Vec::new());
        for (signer_index, signature) in prepares {
            signers.resize(usize::from(signer_index / 8) + 1, 0);
            signers[usize::from(signer_index / 8)] |= 1 << (signer_index % 8);
            // A signature starts with its random nonce.
            nonces.extend_from_slice(&signature.0[..16]);
        }
        let digest = *Hash::compute_raw(Domain::PrepareNonces, &nonces).0.first_chunk().expect("a hash has 32 bytes");
        Self { signers, digest }
    }

    pub fn has_signer(&self, signer_index: SignerIndex) -> bool {
        self.signers.get(usize::from(signer_index / 8)).is_some_and(|byte| byte >> (signer_index % 8) & 1 == 1)
    }

    pub fn compute_hash(&self) -> Hash {
        Hash::compute(Domain::PrepareDigest, self)
    }
}

/// Returns the lowest of the [`NONCES_PER_SALT`] nonces that commit to the [`PrepareDigest`] with `digest_hash`.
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
    pub prepares: PrepareDigest,
}

impl VoteEcho {
    /// `statement` is that of the prepares, and `miner` the key at `miner_index` in its signer table.
    pub fn to_vote(&self, statement: &Statement, miner: PublicKey) -> Vote {
        let nonce = derive_first_nonce(&self.prepares.compute_hash(), self.salt) + u64::from(self.counter);
        Vote::new(statement.block, miner, self.timestamp_ms, nonce)
    }
}
