//! Proofs of finality that need no ledger state. Sync and receipts rely on them.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{BlockHeader, Certificate, CertificateError, Domain, Genesis, NetworkId, Phase, SignerTable, hash::Hash};

/// Proves that the block of `headers[0]` is final.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FinalityProof {
    /// Consecutive headers, from the proven block up to the block that `certificate` names.
    pub headers: Vec<BlockHeader>,
    /// A commit certificate of the epoch that contains the proven block.
    pub certificate: Certificate,
}

/// Proves an epoch's closing boundary final, and gives the signer table of the epoch that starts there.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct EpochProof {
    pub finality: FinalityProof,
    pub next_table: SignerTable,
}

/// Proves the chain state after a block at a snapshot height, to anyone who trusts the checkpoint of its children's epoch.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct StateProof {
    pub header: BlockHeader,
    pub chain_state: Vec<u8>,
    /// `None` for a boundary, which the checkpoint names.
    pub finality: Option<FinalityProof>,
}

/// The trusted start of an epoch. Epoch `e` finalizes the heights in `e * epoch_length + 1..=(e + 1) * epoch_length`.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Checkpoint {
    pub network_id: NetworkId,
    pub epoch_length: u64,
    pub epoch: u64,
    pub boundary: Hash,
    pub table: SignerTable,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProofError {
    #[error("the proof's headers do not form a chain that ends at the certified block")]
    BrokenChain,
    #[error("the proof's certificate is not a commit certificate of epoch {0}")]
    WrongCertificate(u64),
    #[error("height {height} lies outside epoch {epoch}")]
    HeightOutsideEpoch { height: u64, epoch: u64 },
    #[error("the block at height {0} is not the boundary that commits to the given signer table")]
    TableMismatch(u64),
    #[error("the chain state of height {0} does not match a certified header")]
    StateMismatch(u64),
    #[error(transparent)]
    Certificate(#[from] CertificateError),
}

impl Checkpoint {
    pub fn from_genesis(genesis: &Genesis) -> Self {
        Self {
            network_id: genesis.compute_network_id(),
            epoch_length: genesis.parameters.epoch_length,
            epoch: 0,
            boundary: genesis.build_block().hash(),
            table: genesis.build_signer_table(),
        }
    }

    pub fn compute_hash(&self) -> Hash {
        Hash::compute(Domain::Checkpoint, self)
    }

    /// Returns the last height that this epoch finalizes.
    pub fn get_end_height(&self) -> u64 {
        self.epoch.saturating_add(1).saturating_mul(self.epoch_length)
    }

    /// Returns the header that `proof` proves final within this epoch.
    pub fn verify_finality<'a>(&self, proof: &'a FinalityProof) -> Result<&'a BlockHeader, ProofError> {
        let header = self.check_finality_headers(proof)?;
        proof.certificate.verify(&self.table)?;
        Ok(header)
    }

    /// Like [`Self::verify_finality`], but leaves the certificate's signers and signatures to the caller.
    pub fn check_finality_headers<'a>(&self, proof: &'a FinalityProof) -> Result<&'a BlockHeader, ProofError> {
        let statement = &proof.certificate.statement;
        if (statement.phase, statement.epoch, statement.boundary) != (Phase::Commit, self.epoch, self.boundary) {
            return Err(ProofError::WrongCertificate(self.epoch));
        }
        let mut expected = (statement.block, statement.height);
        for header in proof.headers.iter().rev() {
            if (header.compute_hash(), header.height) != expected {
                return Err(ProofError::BrokenChain);
            }
            expected = (header.parent, header.height.wrapping_sub(1));
        }
        let header = proof.headers.first().ok_or(ProofError::BrokenChain)?;
        if header.height <= self.epoch.saturating_mul(self.epoch_length) || header.height > self.get_end_height() {
            return Err(ProofError::HeightOutsideEpoch { height: header.height, epoch: self.epoch });
        }
        Ok(header)
    }

    pub fn verify_state(&self, proof: &StateProof) -> Result<(), ProofError> {
        let is_certified = match &proof.finality {
            Some(finality) => *self.verify_finality(finality)? == proof.header,
            None => proof.header.compute_hash() == self.boundary,
        };
        let state_hash = Hash::compute_raw(Domain::ChainState, &proof.chain_state);
        if !is_certified || proof.header.chain_state_hash != Some(state_hash) {
            return Err(ProofError::StateMismatch(proof.header.height));
        }
        Ok(())
    }

    /// Returns the checkpoint of the next epoch.
    pub fn verify_epoch(&self, proof: &EpochProof) -> Result<Self, ProofError> {
        let next_checkpoint = self.check_epoch_headers(proof)?;
        proof.finality.certificate.verify(&self.table)?;
        Ok(next_checkpoint)
    }

    /// Like [`Self::verify_epoch`], but leaves the certificate's signers and signatures to the caller.
    pub fn check_epoch_headers(&self, proof: &EpochProof) -> Result<Self, ProofError> {
        let header = self.check_finality_headers(&proof.finality)?;
        if header.height != self.get_end_height() || header.next_table_hash != Some(proof.next_table.compute_hash()) {
            return Err(ProofError::TableMismatch(header.height));
        }
        Ok(Self { epoch: self.epoch + 1, boundary: header.compute_hash(), table: proof.next_table.clone(), ..*self })
    }
}
