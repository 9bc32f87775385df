//! Signer tables, attestations and certificates.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Domain, NetworkId, PublicKey, Signature, SignatureClaim, hash::Hash, verify_batch};

/// An index into [`SignerTable::signers`].
pub type SignerIndex = u16;

/// Keys below this fraction of the window's work have no weight, so a table has at most this many signers.
pub const MAX_SIGNERS: usize = 10_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Signer {
    pub key: PublicKey,
    pub weight: u64,
}

/// The signers of one epoch.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct SignerTable {
    /// By ascending key.
    pub signers: Vec<Signer>,
    /// Bounds the probability that the attacker holds a third of the weight.
    pub signer_risk: f64,
}

impl SignerTable {
    pub fn compute_hash(&self) -> Hash {
        Hash::compute(Domain::SignerTable, self)
    }

    pub fn compute_total_weight(&self) -> u128 {
        self.signers.iter().map(|signer| u128::from(signer.weight)).sum()
    }

    pub fn find_index(&self, key: &PublicKey) -> Option<SignerIndex> {
        self.signers.binary_search_by_key(key, |signer| signer.key).ok()?.try_into().ok()
    }
}

/// Returns whether `weight` is over two thirds of `total_weight`.
pub fn is_quorum(weight: u128, total_weight: u128) -> bool {
    weight * 3 > total_weight * 2
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum Phase {
    Prepare,
    Commit,
}

/// What a signer signs. `boundary` descends from the network id, which separates networks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Statement {
    pub epoch: u64,
    /// The hash of the block at height `epoch * epoch_length`.
    pub boundary: Hash,
    pub height: u64,
    pub block: Hash,
    pub phase: Phase,
}

impl Statement {
    pub fn compute_signing_hash(&self) -> Hash {
        Hash::compute(Domain::Statement, self)
    }
}

/// One signer's prepare or commit signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Attestation {
    pub statement: Statement,
    pub signer_index: SignerIndex,
    pub signature: Signature,
}

/// Signatures over one statement, by ascending signer index. Clones share the signatures.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Certificate {
    pub statement: Statement,
    pub signatures: Arc<Vec<(SignerIndex, Signature)>>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CertificateError {
    #[error("the certificate's signer indexes are not strictly ascending")]
    SignerOrder,
    #[error("the certificate names signer index {0}, which the signer table lacks")]
    UnknownSigner(SignerIndex),
    #[error("the certificate has weight {weight} of {total_weight}, expected over two thirds")]
    InsufficientWeight { weight: u128, total_weight: u128 },
    #[error("the certificate contains an invalid signature")]
    InvalidSignature,
}

impl Certificate {
    /// Checks the signers and their weight, and returns the signatures that remain to be verified.
    pub fn list_claims(&self, table: &SignerTable) -> Result<Vec<SignatureClaim>, CertificateError> {
        if !self.signatures.is_sorted_by(|left, right| left.0 < right.0) {
            return Err(CertificateError::SignerOrder);
        }
        let message = self.statement.compute_signing_hash();
        let mut claims = Vec::with_capacity(self.signatures.len());
        let mut weight = 0;
        for &(index, signature) in self.signatures.iter() {
            let signer = table.signers.get(usize::from(index)).ok_or(CertificateError::UnknownSigner(index))?;
            weight += u128::from(signer.weight);
            claims.push(SignatureClaim { key: signer.key, message, signature });
        }
        let total_weight = table.compute_total_weight();
        if !is_quorum(weight, total_weight) {
            return Err(CertificateError::InsufficientWeight { weight, total_weight });
        }
        Ok(claims)
    }

    pub fn verify(&self, table: &SignerTable) -> Result<(), CertificateError> {
        verify_batch(&self.list_claims(table)?).then_some(()).ok_or(CertificateError::InvalidSignature)
    }
}

/// The block that the signer drawn for `height` names during a stall.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct TieBreak {
    pub boundary: Hash,
    pub height: u64,
    pub block: Hash,
    pub signature: Signature,
}

impl TieBreak {
    pub fn compute_signing_hash(&self) -> Hash {
        Hash::compute(Domain::TieBreak, &(self.boundary, self.height, self.block))
    }
}

/// A signer's periodic signed timestamp, from which other nodes measure its delay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Heartbeat {
    pub key: PublicKey,
    /// The signer's wall clock, in milliseconds since the Unix epoch.
    pub timestamp_ms: u64,
    pub final_height: u64,
    /// Whether the signer has caught up and the restart rule lets it sign.
    pub is_signing: bool,
    pub signature: Signature,
}

impl Heartbeat {
    pub fn compute_signing_hash(&self, network_id: &NetworkId) -> Hash {
        Hash::compute(Domain::Heartbeat, &(network_id, self.timestamp_ms, self.final_height, self.is_signing))
    }
}
