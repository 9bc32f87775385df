//! Proofs of finality that need no ledger state. Sync and receipts rely on them.

use std::{borrow::Cow, io};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    BlockHeader, Certificate, CertificateError, ConfirmedRecoveries, Domain, Genesis, NetworkId, Phase,
    RecoveryCertificate, RecoveryError, SignatureClaim, SignerTable, hash::Hash, verify_batch,
};

/// Proves that the block of `headers[0]` is final.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FinalityProof {
    /// Consecutive headers, from the proven block up to the block that `certificate` names.
    pub headers: Vec<BlockHeader>,
    /// A commit certificate of the epoch that contains the proven block.
    pub certificate: Certificate,
    /// The recoveries of that epoch that lead to the signers of `certificate`, oldest first.
    pub recoveries: Vec<RecoveryCertificate>,
}

/// A proof has a header, so a header count of 0 announces `recoveries`. Without them, the encoding is that of all releases.
impl BorshSerialize for FinalityProof {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        if !self.recoveries.is_empty() {
            (0_u32, &self.recoveries).serialize(writer)?;
        }
        (&self.headers, &self.certificate).serialize(writer)
    }
}

impl BorshDeserialize for FinalityProof {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (mut headers, mut recoveries) = (Vec::deserialize_reader(reader)?, Vec::new());
        if headers.is_empty() {
            (recoveries, headers) = BorshDeserialize::deserialize_reader(reader)?;
            if recoveries.is_empty() || headers.is_empty() {
                return Err(io::Error::new(io::ErrorKind::InvalidData, "the proof has no header or no recovery"));
            }
        }
        Ok(Self { headers, certificate: Certificate::deserialize_reader(reader)?, recoveries })
    }
}

impl FinalityProof {
    /// Returns a proof of an epoch without a recovery.
    pub fn new(headers: Vec<BlockHeader>, certificate: Certificate) -> Self {
        Self { headers, certificate, recoveries: Vec::new() }
    }

    /// Returns the proof of another block that the same certificate commits.
    pub fn replace_headers(&self, headers: Vec<BlockHeader>) -> Self {
        Self { headers, certificate: self.certificate.clone(), recoveries: self.recoveries.clone() }
    }

    /// Returns whether the certificate is of the epoch that starts at the block `boundary`.
    pub fn starts_at_boundary(&self, boundary: Hash) -> bool {
        let derived = self.recoveries.iter().fold(boundary, |hash, recovery| recovery.proposal.derive_boundary(hash));
        derived == self.certificate.statement.boundary
    }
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
    #[error(transparent)]
    Recovery(#[from] RecoveryError),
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

    /// Returns the checkpoint whose table has signed the certificate of `proof`. Verifies no signature.
    pub fn apply_recoveries(&self, proof: &FinalityProof) -> Result<Cow<'_, Self>, ProofError> {
        let apply = |checkpoint: Cow<Self>, recovery| checkpoint.apply_recovery(recovery).map(Cow::Owned);
        Ok(proof.recoveries.iter().try_fold(Cow::Borrowed(self), apply)?)
    }

    /// Verifies the certificate of `proof` and its recoveries. Only a proof that is otherwise valid fails as unconfirmed.
    pub fn verify_signatures(
        &self,
        proof: &FinalityProof,
        confirmed: &ConfirmedRecoveries,
        verify_claims: impl FnOnce(&[SignatureClaim]) -> bool,
    ) -> Result<(), ProofError> {
        self.verify_any_signers(proof, verify_claims)?;
        Ok(proof.recoveries.iter().try_for_each(|recovery| recovery.check_confirmation(confirmed))?)
    }

    /// Like [`Self::verify_signatures`], but leaves the confirmations to the caller.
    pub fn verify_any_signers(
        &self,
        proof: &FinalityProof,
        verify_claims: impl FnOnce(&[SignatureClaim]) -> bool,
    ) -> Result<(), ProofError> {
        let mut claims = proof.certificate.list_claims(&self.apply_recoveries(proof)?.table)?;
        claims.extend(proof.recoveries.iter().flat_map(RecoveryCertificate::list_claims));
        Ok(verify_claims(&claims).then_some(()).ok_or(CertificateError::InvalidSignature)?)
    }

    /// Returns the header that `proof` proves final within this epoch. Follows no recovery that needs a confirmation.
    pub fn verify_finality<'a>(&self, proof: &'a FinalityProof) -> Result<&'a BlockHeader, ProofError> {
        let header = self.check_finality_headers(proof)?;
        self.verify_signatures(proof, &ConfirmedRecoveries::new(), verify_batch)?;
        Ok(header)
    }

    /// Like [`Self::verify_finality`], but leaves [`Self::verify_signatures`] to the caller.
    pub fn check_finality_headers<'a>(&self, proof: &'a FinalityProof) -> Result<&'a BlockHeader, ProofError> {
        let statement = &proof.certificate.statement;
        if (statement.phase, statement.epoch) != (Phase::Commit, self.epoch) || !proof.starts_at_boundary(self.boundary)
        {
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

    pub fn verify_state(&self, proof: &StateProof, confirmed: &ConfirmedRecoveries) -> Result<(), ProofError> {
        let is_certified = match &proof.finality {
            Some(finality) => {
                self.verify_signatures(finality, confirmed, verify_batch)?;
                *self.check_finality_headers(finality)? == proof.header
            }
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
        self.verify_signatures(&proof.finality, &ConfirmedRecoveries::new(), verify_batch)?;
        Ok(next_checkpoint)
    }

    /// Like [`Self::verify_epoch`], but leaves [`Self::verify_signatures`] to the caller.
    pub fn check_epoch_headers(&self, proof: &EpochProof) -> Result<Self, ProofError> {
        let header = self.check_finality_headers(&proof.finality)?;
        if header.height != self.get_end_height() || header.next_table_hash != Some(proof.next_table.compute_hash()) {
            return Err(ProofError::TableMismatch(header.height));
        }
        Ok(Self { epoch: self.epoch + 1, boundary: header.compute_hash(), table: proof.next_table.clone(), ..*self })
    }
}
