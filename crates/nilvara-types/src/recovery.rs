//! Recovery certificates, which replace the signer table within an epoch (section G of `docs/protocol.md`).

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    BlockBody, Certificate, ChainOperation, Checkpoint, Domain, Hash, NetworkId, Phase, PublicKey, Signature,
    SignatureClaim, SignerTable, Statement, TableBounds, VACANT_KEY, is_quorum,
};

const SHARE_SCALE: u128 = TableBounds::SCALE as u128;
/// No verifier assumes a smaller attacker, whatever the table states.
const MIN_ATTACKER_SHARE: u128 = SHARE_SCALE / 4;

/// The hashes of the proposals whose lost signers an operator has confirmed.
pub type ConfirmedRecoveries = BTreeSet<Hash>;

/// One stop of a key. A key approves only a proposal that contains its current pledge.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Pledge {
    pub nonce: u64,
    /// Whether the disk is trusted, and the key can have no other open approval.
    pub is_binding: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecoveryProposal {
    pub network_id: NetworkId,
    /// 1 for a chain's first recovery.
    pub number: u32,
    /// The block above which the reporters continue.
    pub base_height: u64,
    pub base_hash: Hash,
    /// Whether the proposal rests on the operators' statement that the other signers are lost. It then also lowers the
    /// assumptions to those of a network of the reporters.
    pub needs_confirmation: bool,
    /// `f` before the recovery, in millionths. A table without bounds does not state it.
    pub attacker_share: u32,
    /// Of the new table. Each approver computes them and `attacker_share` from its own chain.
    pub bounds: TableBounds,
    pub reporters: BTreeMap<PublicKey, Pledge>,
}

/// A proposal with approvals, which may be too few.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecoveryCertificate {
    pub proposal: RecoveryProposal,
    pub approvals: BTreeMap<PublicKey, Signature>,
}

/// Says whether a key has stopped for a recovery.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecoveryReport {
    /// Of the proposal that the key would approve.
    pub number: u32,
    /// Orders the reports of one key.
    pub timestamp_ms: u64,
    /// `None` after an abort.
    pub pledge: Option<Pledge>,
    /// The epoch and the height of the key's highest prepared block.
    pub epoch: u64,
    pub height: u64,
}

/// What a node knows about the next recovery, and the certificates of the latest ones.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecoveryMessage {
    pub reports: BTreeMap<PublicKey, (RecoveryReport, Signature)>,
    pub certificates: Vec<RecoveryCertificate>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RecoveryError {
    #[error("recovery {0} has another network, or a base outside the epoch")]
    WrongEpoch(Hash),
    #[error("recovery {0} has approvals of too little weight, or of a key that is no reporter")]
    InsufficientWeight(Hash),
    #[error(
        "recovery {} rests on its operators' statement that the other signers were lost, and has not been confirmed; \
         if you trust it, pass that hash to `receipt --confirm-recovery`",
        .0.proposal.compute_hash()
    )]
    Unconfirmed(Box<RecoveryCertificate>),
}

impl RecoveryReport {
    pub fn compute_signing_hash(&self, network_id: &NetworkId) -> Hash {
        Hash::compute(Domain::RecoveryReport, &(network_id, self))
    }
}

impl RecoveryMessage {
    pub fn count_signatures(&self) -> usize {
        self.reports.len() + self.certificates.iter().map(|certificate| certificate.approvals.len()).sum::<usize>()
    }
}

impl SignerTable {
    /// Returns the weight of the keys for which `is_counted` holds, without the vacant weight.
    pub fn sum_weight(&self, is_counted: impl Fn(&PublicKey) -> bool) -> u128 {
        let signers = self.signers.iter().filter(|signer| signer.key != VACANT_KEY && is_counted(&signer.key));
        signers.map(|signer| u128::from(signer.weight)).sum()
    }
}

impl RecoveryProposal {
    pub fn compute_hash(&self) -> Hash {
        Hash::compute(Domain::RecoveryProposal, self)
    }

    /// Returns whether the recovery replaces the table of `epoch`. A base at a boundary belongs to two epochs.
    pub fn applies_to_epoch(&self, epoch: u64, epoch_length: u64) -> bool {
        self.base_height.checked_sub(epoch.saturating_mul(epoch_length)).is_some_and(|offset| offset <= epoch_length)
    }

    /// Returns the `boundary` of the statements that follow the recovery.
    pub fn derive_boundary(&self, boundary: Hash) -> Hash {
        Hash::compute(Domain::RecoveredBoundary, &(boundary, self.compute_hash()))
    }

    /// Returns the table of the reporters.
    pub fn derive_table(&self, table: &SignerTable) -> SignerTable {
        let mut table = table.clone();
        table.signers.retain(|signer| signer.key != VACANT_KEY && self.reporters.contains_key(&signer.key));
        SignerTable { bounds: Some(self.bounds), ..table }
    }

    /// Returns the weight that the binding approvals of a recovery without confirmation must exceed. An honest key is then
    /// in any two such recoveries, and in such a recovery and any set of reports on which a restored disk resumes.
    fn compute_automatic_weight(&self, table: &SignerTable) -> u128 {
        let attacker_share =
            u128::from(self.attacker_share.max(table.bounds.map_or(0, |bounds| bounds.attacker_share)))
                .max(MIN_ATTACKER_SHARE);
        let restart_share = (SHARE_SCALE * 2 / 5 + attacker_share).min((SHARE_SCALE * 2).div_ceil(3));
        table.compute_total_weight() * (SHARE_SCALE + attacker_share).div_ceil(2).max(restart_share) / SHARE_SCALE
    }

    /// Returns whether the approvals of the reporters for which `is_approver` holds complete the recovery in `table`.
    pub fn is_approved(&self, table: &SignerTable, is_approver: impl Fn(&PublicKey) -> bool) -> bool {
        let find_pledge = |key: &PublicKey| self.reporters.get(key).filter(|_| is_approver(key));
        let weight = table.sum_weight(|key| find_pledge(key).is_some());
        let binding_weight = table.sum_weight(|key| find_pledge(key).is_some_and(|pledge| pledge.is_binding));
        is_quorum(weight, table.sum_weight(|key| self.reporters.contains_key(key)))
            && match self.needs_confirmation {
                true => 3 * weight > table.compute_total_weight(),
                false => binding_weight > self.compute_automatic_weight(table),
            }
    }
}

impl RecoveryCertificate {
    /// Checks the approvals' weight in `table`, but not their signatures.
    pub fn check_weight(&self, table: &SignerTable) -> Result<(), RecoveryError> {
        let is_valid = self.approvals.keys().all(|key| self.proposal.reporters.contains_key(key))
            && self.proposal.is_approved(table, |key| self.approvals.contains_key(key));
        is_valid.then_some(()).ok_or_else(|| RecoveryError::InsufficientWeight(self.proposal.compute_hash()))
    }

    pub fn check_confirmation(&self, confirmed: &ConfirmedRecoveries) -> Result<(), RecoveryError> {
        let is_followed = !self.proposal.needs_confirmation || confirmed.contains(&self.proposal.compute_hash());
        is_followed.then_some(()).ok_or_else(|| RecoveryError::Unconfirmed(self.clone().into()))
    }

    pub fn list_claims(&self) -> impl Iterator<Item = SignatureClaim> {
        let message = self.proposal.compute_hash();
        self.approvals.iter().map(move |(&key, &signature)| SignatureClaim { key, message, signature })
    }
}

impl BlockBody {
    pub fn list_recoveries(&self) -> impl Iterator<Item = &RecoveryCertificate> {
        self.operations.iter().filter_map(|operation| match operation {
            ChainOperation::Recovery(certificate) => Some(certificate),
            _ => None,
        })
    }
}

impl Checkpoint {
    /// Checks everything but the signatures and the confirmation. Returns the checkpoint under which the reporters sign.
    pub fn apply_recovery(&self, certificate: &RecoveryCertificate) -> Result<Self, RecoveryError> {
        let proposal = &certificate.proposal;
        if proposal.network_id != self.network_id || !proposal.applies_to_epoch(self.epoch, self.epoch_length) {
            return Err(RecoveryError::WrongEpoch(proposal.compute_hash()));
        }
        certificate.check_weight(&self.table)?;
        Ok(Self {
            boundary: proposal.derive_boundary(self.boundary),
            table: proposal.derive_table(&self.table),
            ..*self
        })
    }

    /// Returns the certificate without signatures that stands for the recovery in the children of its base. `self` is the
    /// result of [`Self::apply_recovery`].
    pub fn build_base_certificate(&self, proposal: &RecoveryProposal) -> Certificate {
        let (epoch, boundary, height, block) = (self.epoch, self.boundary, proposal.base_height, proposal.base_hash);
        let statement = Statement { epoch, boundary, height, block, phase: Phase::Prepare };
        Certificate { statement, signatures: Default::default() }
    }
}
