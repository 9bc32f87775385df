//! Signer tables, attestations and certificates.

use std::{io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Domain, Genesis, PublicKey, Signature, SignatureClaim, TableBounds, hash::Hash, verify_batch};

/// An index into [`SignerTable::signers`].
pub type SignerIndex = u16;

/// Keys below this fraction of the window's work have no weight, so a table has at most this many signers.
pub const MAX_SIGNERS: usize = 10_000;

/// Holds the *vacant weight*, which raises the quorum and never signs: no curve point has the coordinate `y = 2`. See
/// `journal/weight-floor.md`.
pub const VACANT_KEY: PublicKey = {
    let mut bytes = [0; 32];
    bytes[0] = 2;
    PublicKey(bytes)
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Signer {
    pub key: PublicKey,
    pub weight: u64,
}

/// The signers of one epoch.
#[derive(Clone, Debug, PartialEq)]
pub struct SignerTable {
    /// By ascending key.
    pub signers: Vec<Signer>,
    /// Bounds the probability that the attacker holds a third of the weight.
    pub signer_risk: f64,
    /// `None` for the genesis, and after a boundary below block version 4.
    pub bounds: Option<TableBounds>,
}

/// Takes the position of `signer_risk` in a table with bounds, and is followed by both. Other tables keep their encoding.
pub const TABLE_BOUNDS_MARKER: f64 = -1.0;

impl BorshSerialize for SignerTable {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match &self.bounds {
            Some(bounds) => {
                BorshSerialize::serialize(&(&self.signers, TABLE_BOUNDS_MARKER, self.signer_risk, bounds), writer)
            }
            None => BorshSerialize::serialize(&(&self.signers, self.signer_risk), writer),
        }
    }
}

impl BorshDeserialize for SignerTable {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (signers, signer_risk) = BorshDeserialize::deserialize_reader(reader)?;
        if signer_risk != TABLE_BOUNDS_MARKER {
            return Ok(Self { signers, signer_risk, bounds: None });
        }
        let (signer_risk, bounds) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self { signers, signer_risk, bounds: Some(bounds) })
    }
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

    /// Returns the largest share of the weight that one key holds.
    pub fn compute_largest_share(&self) -> f64 {
        compute_largest_share(&self.signers)
    }

    /// Returns the `signer_risk` that outcomes report: 1 while one key holds a third of the weight, unless `genesis`
    /// gave a founder that much, or the table's bounds exempt the key because a recovery did.
    pub fn compute_reported_risk(&self, genesis: &Genesis) -> f64 {
        let has_third = |signers| compute_largest_share(signers) >= 1.0 / 3.0;
        // The margin covers the rounding of `attacker_share`.
        let is_exempt =
            |bounds: TableBounds| TableBounds::to_fraction(bounds.attacker_share) + 1e-5 < self.compute_largest_share();
        if has_third(&self.signers) && !has_third(&genesis.founders) && !self.bounds.is_some_and(is_exempt) {
            1.0
        } else {
            self.signer_risk
        }
    }
}

fn compute_largest_share(signers: &[Signer]) -> f64 {
    let largest = signers.iter().filter(|signer| signer.key != VACANT_KEY).map(|signer| signer.weight).max();
    largest.unwrap_or(0) as f64 / signers.iter().map(|signer| u128::from(signer.weight)).sum::<u128>().max(1) as f64
}

/// Returns whether `weight` is over two thirds of `total_weight`.
pub fn is_quorum(weight: u128, total_weight: u128) -> bool {
    weight.saturating_mul(3) > total_weight * 2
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
    /// Returns the last height that a commit of this statement decides. Blocks above the epoch's boundary become uncles.
    pub fn get_decided_height(&self, epoch_length: u64) -> u64 {
        self.height.min(self.epoch.saturating_add(1).saturating_mul(epoch_length))
    }

    pub fn compute_signing_hash(&self) -> Hash {
        Hash::compute(if self.phase == Phase::Prepare { Domain::Prepare } else { Domain::Statement }, self)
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
