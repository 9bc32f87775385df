//! Receipts: files that prove offline that a transaction settled.

use std::borrow::Cow;

use nilvara_api::{Encoded, ErrorCode, Reason, TransactionProof, TransactionResult, TransferView};
use nilvara_risk::{
    EpochWork, FIRST_BOUNDED_VERSION, ProofHistory, WindowWork, WorkHistory, compute_ambiguous_rate,
    compute_signed_share,
};
use nilvara_types::{
    Action, Batch, Checkpoint, ConfirmedRecoveries, EpochProof, FinalityProof, Genesis, Hash, HashRate, NetworkId,
    Outcome, Payment, PaymentId, ProofError, StateProof, TransactionId, merkle, verify_batch, verify_transactions,
};
use serde::{Deserialize, Serialize};

use crate::{Client, Error, VersionedFile};

/// Limits the size of a receipt, and the number of times that its epoch proofs are verified.
const MAX_FETCHED_STATE_COUNT: usize = 8;
/// The version of a checkpoint file with a history and without `recovery_bases`.
const HISTORY_VERSION: u32 = 2;
/// A boundary with a larger signed share has a rival only if about two thirds of the weight are faulty, which no receipt withstands.
const MAX_BOUNDARY_SHARE: f64 = 0.99;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Receipt {
    pub version: u32,
    pub network_id: NetworkId,
    pub summary: ReceiptSummary,
    pub proof: TransactionProof,
    /// The epoch whose checkpoint verifies the first of `epoch_proofs`. 0 for the genesis.
    pub first_epoch: u64,
    /// One proof per epoch from `first_epoch` up to, but not including, the epoch of the block.
    pub epoch_proofs: Vec<Encoded<EpochProof>>,
    /// Chain states of some epochs from `first_epoch` up to that of the block, by ascending epoch.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub state_proofs: Vec<Encoded<StateProof>>,
}

/// What a receipt states. Verification derives every field again from the proofs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReceiptSummary {
    pub network_name: String,
    pub transaction_id: TransactionId,
    pub transfers: Vec<TransferView>,
    pub height: u64,
    pub block_hash: Hash,
    pub timestamp_ms: u64,
    /// The network's bound per block. A node's own `vote_risk` is an observation that a receipt cannot prove.
    pub risk_bound: f64,
    /// Of the signer table that certified the block. A file can state 1 for a table in which one key has a third of the weight.
    pub signer_risk: f64,
}

/// What a verifier trusts: a genesis, and the start of one epoch. Its JSON form is the checkpoint file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TrustAnchor {
    version: u32,
    genesis: Genesis,
    checkpoint: Encoded<Checkpoint>,
    /// This and the next field are the [`ProofHistory`] before the checkpoint's epoch.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    work_history: Vec<EpochWork>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    boundary_timestamps_ms: Vec<u64>,
    /// Of the checkpoint's epoch, as far as the node had it. Only a recovery that needs a confirmation can omit final blocks.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    recovery_bases: Vec<RecoveryBase>,
    #[serde(skip)]
    confirmed_recoveries: ConfirmedRecoveries,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct RecoveryBase {
    hash: Hash,
    base_height: u64,
}

impl VersionedFile for Receipt {
    const NAME: &str = "receipt";
    const VERSION: u32 = 1;
    /// Version 1 states the `risk_bound` of the genesis file. Version 2 exists only for blocks under another bound.
    /// Version 3 has `state_proofs`, and states the bound of its block.
    const LAST_VERSION: u32 = 3;
    const MAX_BYTES: usize = 256 << 20;
}

impl VersionedFile for TrustAnchor {
    const NAME: &str = "checkpoint";
    const VERSION: u32 = 1;
    /// Version 1 has no history. Version 3 has `recovery_bases`.
    const LAST_VERSION: u32 = 3;
    const MAX_BYTES: usize = 16 << 20;
}

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum ReceiptError {
    #[error("the receipt's version is {0}, which is not defined for its block and fields")]
    Version(u32),
    #[error("the checkpoint does not belong to the genesis beside it")]
    InconsistentAnchor,
    #[error("the receipt is for network {actual}, expected {expected}")]
    WrongNetwork { actual: NetworkId, expected: NetworkId },
    #[error("the receipt starts at epoch {0}, and needs the checkpoint of that epoch")]
    MissingCheckpoint(u64),
    #[error(
        "epoch {epoch} precedes the checkpoint of epoch {checkpoint_epoch}; use the genesis or an earlier checkpoint"
    )]
    BeforeCheckpoint { epoch: u64, checkpoint_epoch: u64 },
    #[error("the receipt's history differs from the checkpoint of epoch {0}")]
    CheckpointMismatch(u64),
    #[error("recovery {hash} has discarded the receipt's blocks above height {base_height}")]
    Discarded { hash: Hash, base_height: u64 },
    #[error("the epoch proofs exceed the size limit of a receipt; start from a later checkpoint")]
    TooLarge,
    #[error("state_proofs is invalid, expected states of ascending epochs of the receipt")]
    InvalidStateProofs,
    #[error(transparent)]
    Proof(#[from] ProofError),
    #[error("the Merkle path does not lead from the transaction to the block's transactions_root")]
    NotInBlock,
    #[error("the rejections do not match the block's rejections_hash")]
    RejectionsMismatch,
    #[error("the transaction has an invalid signature or an undefined asset")]
    InvalidTransaction,
    #[error("the transaction has several payments; select one by its payment id or idempotency key")]
    SeveralPayments,
    #[error("the transaction settles no such transfer or exchange")]
    MissingPayment,
    /// `duplicate` means that the transaction has skipped the payment.
    #[error("the payment was rejected ({0}) and moved no funds in this transaction")]
    Rejected(Reason),
    #[error("the receipt's summary differs from what its proof shows")]
    SummaryMismatch,
    /// The receipt is otherwise valid. The summary is what it states, with a `signer_risk` of 1.
    #[error(
        "the receipt's certificates have too little weight to exclude a rival block; verify it with your own checkpoint of \
         epoch {epoch}, get it again from a node that has replayed the history, or look the transaction up on your own node"
    )]
    UnboundedRisk { epoch: u64, summary: Box<ReceiptSummary> },
}

impl TrustAnchor {
    pub fn from_genesis(genesis: Genesis) -> Self {
        Self {
            version: Self::VERSION,
            checkpoint: Encoded(Checkpoint::from_genesis(&genesis)),
            genesis,
            work_history: Vec::new(),
            boundary_timestamps_ms: Vec::new(),
            recovery_bases: Vec::new(),
            confirmed_recoveries: ConfirmedRecoveries::new(),
        }
    }

    /// Also trusts the operators' statement, in each of these recoveries, that the other signers were lost. Without that,
    /// a proof that passes such a recovery fails with its hash.
    pub fn with_confirmed_recoveries(mut self, hashes: impl IntoIterator<Item = Hash>) -> Self {
        self.confirmed_recoveries.extend(hashes);
        self
    }

    /// Returns the checkpoint whose table has signed `proof`, which is of this anchor's epoch.
    fn verify_signatures(&self, proof: &FinalityProof) -> Result<Cow<'_, Checkpoint>, ReceiptError> {
        for &RecoveryBase { hash, base_height } in &self.recovery_bases {
            let is_kept = proof.headers[0].height <= base_height
                || proof.recoveries.iter().any(|recovery| recovery.proposal.compute_hash() == hash);
            check_condition(is_kept, ReceiptError::Discarded { hash, base_height })?;
        }
        self.checkpoint().verify_signatures(proof, &self.confirmed_recoveries, verify_batch)?;
        Ok(self.checkpoint().apply_recoveries(proof)?)
    }

    /// Records the recoveries of `proof`, which is of this anchor's epoch. That trusts none of them.
    fn add_recovery_bases(&mut self, proof: &FinalityProof) -> Result<(), ProofError> {
        let proposals = proof.recoveries.iter().map(|recovery| &recovery.proposal);
        for proposal in proposals.filter(|proposal| proposal.needs_confirmation) {
            self.checkpoint().check_finality_headers(proof)?;
            self.checkpoint().verify_any_signers(proof, verify_batch)?;
            let base = RecoveryBase { hash: proposal.compute_hash(), base_height: proposal.base_height };
            if !self.recovery_bases.contains(&base) {
                self.recovery_bases.push(base);
                self.version = Self::LAST_VERSION;
            }
        }
        Ok(())
    }

    pub fn genesis(&self) -> &Genesis {
        &self.genesis
    }

    pub fn checkpoint(&self) -> &Checkpoint {
        &self.checkpoint.0
    }

    fn check_epoch(&self, epoch: u64) -> Result<(), ReceiptError> {
        let checkpoint_epoch = self.checkpoint().epoch;
        check_condition(epoch >= checkpoint_epoch, ReceiptError::BeforeCheckpoint { epoch, checkpoint_epoch })
    }

    fn build_history(&self) -> ProofHistory {
        if self.checkpoint().epoch == 0 {
            return ProofHistory::from_genesis(&self.genesis);
        }
        ProofHistory {
            works: WorkHistory(self.work_history.clone()),
            timestamps_ms: self.boundary_timestamps_ms.clone(),
            windows: Vec::new(),
        }
    }

    /// Returns whether the verified `proof` of this epoch has enough weight, given the included work of `windows`.
    fn excludes_rivals(&self, proof: &FinalityProof, windows: &[WindowWork], ambiguous_rate: Option<HashRate>) -> bool {
        let (epoch, window_epochs) = (self.checkpoint().epoch, self.genesis.parameters.window_epochs);
        let windows = windows.iter().filter(|window| window.epoch.abs_diff(epoch) < window_epochs).cloned().collect();
        let history = ProofHistory { windows, ..self.build_history() };
        let ambiguous_rate = ambiguous_rate.filter(|_| !has_confirmed_recovery(proof));
        proof.headers[0].version < FIRST_BOUNDED_VERSION
            || self.checkpoint().apply_recoveries(proof).is_ok_and(|checkpoint| {
                history.excludes_rivals(&self.genesis, &checkpoint, &proof.certificate, ambiguous_rate)
            })
    }

    /// Advances to `checkpoint`, which the verified `proof` yields.
    fn advance_epoch(&mut self, proof: &EpochProof, checkpoint: Checkpoint) {
        let mut history = self.build_history();
        history.add_epoch(&self.genesis.parameters, &proof.finality.headers[0]);
        self.version = if history.timestamps_ms.is_empty() { Self::VERSION } else { HISTORY_VERSION };
        (self.checkpoint, self.recovery_bases) = (Encoded(checkpoint), Vec::new());
        (self.work_history, self.boundary_timestamps_ms) = (history.works.0, history.timestamps_ms);
    }

    /// The chain must start at, or pass through, the trusted checkpoint.
    fn verify_epochs(
        &self,
        first_epoch: u64,
        proofs: &[Encoded<EpochProof>],
        state_proofs: &[Encoded<StateProof>],
    ) -> Result<VerifiedChain, ReceiptError> {
        let trusted = self.checkpoint();
        check_condition(trusted.network_id == self.genesis.compute_network_id(), ReceiptError::InconsistentAnchor)?;
        let mut anchor = match first_epoch {
            epoch if epoch == trusted.epoch => self.clone(),
            0 => Self::from_genesis(self.genesis.clone()).with_confirmed_recoveries(self.confirmed_recoveries.clone()),
            epoch => return Err(ReceiptError::MissingCheckpoint(epoch)),
        };
        // A state also applies to the boundaries before it, so it is read before its checkpoint can verify it.
        let windows = state_proofs.iter().map(|Encoded(proof)| {
            WindowWork::from_chain_state(proof.header.height.checked_div(trusted.epoch_length)?, &proof.chain_state)
        });
        let windows: Vec<_> = windows.collect::<Option<_>>().ok_or(ReceiptError::InvalidStateProofs)?;
        check_condition(
            windows.is_sorted_by(|left, right| left.epoch < right.epoch),
            ReceiptError::InvalidStateProofs,
        )?;
        let (mut proofs, mut states) = (proofs.iter(), windows.iter().zip(state_proofs).peekable());
        let mut ambiguous_rate = None;
        loop {
            if let Some((_, Encoded(proof))) = states.next_if(|(window, _)| window.epoch == anchor.checkpoint().epoch) {
                anchor.checkpoint().verify_state(proof, &self.confirmed_recoveries)?;
            }
            let Some(Encoded(proof)) = proofs.next() else { break };
            let checkpoint = anchor.checkpoint().check_epoch_headers(proof)?;
            // The trusted checkpoint confirms the recoveries before it, since the chain must lead there.
            let signers = match anchor.checkpoint().epoch < trusted.epoch {
                true => {
                    anchor.checkpoint().verify_any_signers(&proof.finality, verify_batch)?;
                    anchor.checkpoint().apply_recoveries(&proof.finality)?
                }
                false => anchor.verify_signatures(&proof.finality)?,
            };
            ambiguous_rate.take_if(|_| has_confirmed_recovery(&proof.finality));
            let signed_share = compute_signed_share(&signers.table, &proof.finality.certificate);
            let is_unique = (ambiguous_rate.is_none() && signed_share > MAX_BOUNDARY_SHARE)
                || anchor.excludes_rivals(&proof.finality, &windows, ambiguous_rate);
            ambiguous_rate = (!is_unique).then(|| compute_ambiguous_rate(&self.genesis, &signers, ambiguous_rate));
            anchor.advance_epoch(proof, checkpoint);
            if anchor.checkpoint().epoch == trusted.epoch {
                check_condition(anchor.checkpoint() == trusted, ReceiptError::CheckpointMismatch(trusted.epoch))?;
                (ambiguous_rate, anchor.recovery_bases) = (None, self.recovery_bases.clone());
            }
        }
        check_condition(states.next().is_none(), ReceiptError::InvalidStateProofs)?;
        self.check_epoch(anchor.checkpoint().epoch)?;
        Ok(VerifiedChain { anchor, ambiguous_rate, windows })
    }
}

/// Returns whether the verifier of `proof` trusts the statement that its history has no rival.
fn has_confirmed_recovery(proof: &FinalityProof) -> bool {
    proof.recoveries.iter().any(|recovery| recovery.proposal.needs_confirmation)
}

struct VerifiedChain {
    /// Of the epoch that the proofs lead to.
    anchor: TrustAnchor,
    /// `None` if the proofs exclude a rival of `anchor`.
    ambiguous_rate: Option<HashRate>,
    windows: Vec<WindowWork>,
}

impl VerifiedChain {
    fn excludes_rivals(&self, proof: &TransactionProof) -> bool {
        self.anchor.excludes_rivals(&proof.finality.0, &self.windows, self.ambiguous_rate)
    }

    /// Like [`Self::excludes_rivals`], for a verifier that trusts the checkpoint of the block's epoch.
    fn excludes_rivals_in_epoch(&self, proof: &TransactionProof) -> bool {
        self.anchor.excludes_rivals(&proof.finality.0, &self.windows, None)
    }
}

impl Receipt {
    /// Returns the summary if the proofs show exactly that, and exclude a rival block. Needs no network.
    pub fn verify(&self, anchor: &TrustAnchor) -> Result<ReceiptSummary, ReceiptError> {
        let (actual, expected) = (self.network_id, anchor.checkpoint().network_id);
        check_condition(actual == expected, ReceiptError::WrongNetwork { actual, expected })?;
        let chain = anchor.verify_epochs(self.first_epoch, &self.epoch_proofs, &self.state_proofs)?;
        let mut summary = verify_proof(
            &chain.anchor,
            &self.proof,
            self.summary.transfers.first().and_then(|transfer| transfer.payment_id),
        )?;
        if self.version == Self::VERSION {
            summary.risk_bound = anchor.genesis.get_declared_risk_bound();
        }
        check_condition(
            self.version == select_version(&anchor.genesis, &summary, &self.state_proofs),
            ReceiptError::Version(self.version),
        )?;
        check_condition(summary == self.summary, ReceiptError::SummaryMismatch)?;
        let checkpoint = chain.anchor.checkpoint().apply_recoveries(&self.proof.finality.0)?;
        if !chain.excludes_rivals(&self.proof) {
            let summary = Box::new(ReceiptSummary { signer_risk: 1.0, ..summary });
            return Err(ReceiptError::UnboundedRisk { epoch: checkpoint.epoch, summary });
        }
        // The thresholds count a key with a third as the attacker's, so the table's figure applies, as in an outcome.
        Ok(ReceiptSummary { signer_risk: checkpoint.table.signer_risk, ..summary })
    }

    /// Replaces `state_proofs` by those that lower the risk from `anchor`, or else from the checkpoint of the block's epoch.
    /// States are large, and earlier releases cannot read them, so it keeps none if neither applies.
    #[doc(hidden)]
    pub async fn select_states<F: Future<Output = Result<Option<StateProof>, Error>>>(
        &mut self,
        anchor: &TrustAnchor,
        fetch_state: impl Fn(u64) -> F,
    ) -> Result<(), Error> {
        let last_epoch = self.first_epoch + self.epoch_proofs.len() as u64;
        // One state covers the window of the block's table, and the others consecutive windows up to the last boundary's.
        let earlier_epochs =
            (self.first_epoch..last_epoch).rev().step_by(anchor.genesis.parameters.window_epochs as usize);
        let mut epochs = std::iter::once(last_epoch).chain(earlier_epochs).take(MAX_FETCHED_STATE_COUNT);
        let (mut states, mut selected_states) = (Vec::new(), None);
        'selection: loop {
            let chain = anchor.verify_epochs(self.first_epoch, &self.epoch_proofs, &states)?;
            if chain.excludes_rivals(&self.proof) {
                selected_states = Some(states);
                break;
            }
            if chain.excludes_rivals_in_epoch(&self.proof) {
                selected_states.get_or_insert_with(|| states.clone());
            }
            loop {
                let Some(epoch) = epochs.next() else { break 'selection };
                if let Some(state) = fetch_state(epoch).await? {
                    states.insert(0, Encoded(state));
                    break;
                }
            }
        }
        self.state_proofs = selected_states.unwrap_or_default();
        self.version = select_version(&anchor.genesis, &self.summary, &self.state_proofs);
        Ok(())
    }
}

fn select_version(genesis: &Genesis, summary: &ReceiptSummary, state_proofs: &[Encoded<StateProof>]) -> u32 {
    match state_proofs {
        [] if summary.risk_bound == genesis.get_declared_risk_bound() => 1,
        [] => 2,
        _ => 3,
    }
}

/// `payment_id` selects one payment of a batch.
fn verify_proof(
    anchor: &TrustAnchor,
    proof: &TransactionProof,
    payment_id: Option<PaymentId>,
) -> Result<ReceiptSummary, ReceiptError> {
    let (genesis, header) = (&anchor.genesis, anchor.checkpoint().check_finality_headers(&proof.finality.0)?);
    let checkpoint = anchor.verify_signatures(&proof.finality.0)?;
    let (Encoded(transaction), Encoded(rejections), payload) = (&proof.transaction, &proof.rejections, &header.payload);
    let is_in_block = merkle::verify_path(
        &payload.transactions_root,
        transaction.witness_hash(),
        proof.transaction_index as usize,
        payload.transaction_count as usize,
        &proof.merkle_path,
    );
    check_condition(is_in_block, ReceiptError::NotInBlock)?;
    check_condition(rejections.compute_hash() == payload.rejections_hash, ReceiptError::RejectionsMismatch)?;
    let result = TransactionResult { transaction, rejections: rejections.select_transaction(proof.transaction_index) };
    let payment_index = transaction.as_batch().map(|batch| select_payment(batch, payment_id)).transpose()?;
    let is_selected = |index: usize| payment_index.is_none_or(|payment_index| payment_index == index);
    if let Some(rejection) = result.rejections.iter().find(|rejection| is_selected(rejection.payment_index.into())) {
        return Err(ReceiptError::Rejected(rejection.reason.into()));
    }
    let is_signed = verify_transactions(&checkpoint.network_id, std::slice::from_ref(transaction));
    let legs = result.list_settled_legs().filter(|leg| is_selected(leg.operation_index));
    let transfers: Option<_> = legs.map(|leg| leg.to_view(genesis)).collect();
    Ok(ReceiptSummary {
        network_name: genesis.name.clone(),
        transaction_id: *transaction.id(),
        transfers: transfers.filter(|_| is_signed).ok_or(ReceiptError::InvalidTransaction)?,
        height: header.height,
        block_hash: header.compute_hash(),
        timestamp_ms: header.timestamp_ms,
        risk_bound: match header.version {
            ..3 => genesis.get_declared_risk_bound(),
            _ => genesis.parameters.risk_bound,
        },
        signer_risk: match header.version {
            // Existing receipts of these blocks state the table's figure, whatever its largest key.
            ..3 => checkpoint.table.signer_risk,
            _ => checkpoint.table.compute_reported_risk(genesis),
        },
    })
}

/// Returns the index of the transfer or exchange with `payment_id`, or of the only payment.
fn select_payment(batch: &Batch, payment_id: Option<PaymentId>) -> Result<usize, ReceiptError> {
    check_condition(payment_id.is_some() || batch.payments.len() == 1, ReceiptError::SeveralPayments)?;
    let is_selected = |payment: &Payment| {
        payment_id.is_none_or(|id| id == payment.id)
            && match &payment.action {
                Action::Resolve(resolution) => resolution.result.to_outcome() == Outcome::Settled,
                action => matches!(action, Action::Transfer(_) | Action::Exchange(_)),
            }
    };
    batch.payments.iter().position(is_selected).ok_or(ReceiptError::MissingPayment)
}

fn check_condition(condition: bool, error: ReceiptError) -> Result<(), ReceiptError> {
    if condition { Ok(()) } else { Err(error) }
}

impl Client {
    /// Builds a receipt that starts at `anchor`, and verifies its proofs. Fails unless the transaction is final, and is plain or
    /// has only one payment. [`Receipt::verify`] can still return [`ReceiptError::UnboundedRisk`].
    pub async fn get_receipt(&self, id: &TransactionId, anchor: &TrustAnchor) -> Result<Receipt, Error> {
        self.get_payment_receipt(id, None, anchor).await
    }

    /// Like [`Self::get_receipt`], for the payment with `payment_id` if the transaction is a batch.
    pub async fn get_payment_receipt(
        &self,
        id: &TransactionId,
        payment_id: Option<PaymentId>,
        anchor: &TrustAnchor,
    ) -> Result<Receipt, Error> {
        let proof = self.call_any_node(|node| async move { node.get_transaction_proof(id).await }).await?;
        check_condition(proof.transaction.0.id() == id, ReceiptError::NotInBlock)?;
        let (first_epoch, epoch) = (anchor.checkpoint().epoch, proof.finality.0.certificate.statement.epoch);
        anchor.check_epoch(epoch)?;
        let (mut epoch_proofs, mut byte_count) = (Vec::new(), 0);
        for epoch in first_epoch..epoch {
            let proof = self.get_epoch_proof(epoch).await?;
            // Hexadecimal doubles the size. The remaining third of the limit is for the other fields.
            byte_count += nilvara_types::encode(&proof).len();
            check_condition(byte_count <= Receipt::MAX_BYTES / 3, ReceiptError::TooLarge)?;
            epoch_proofs.push(Encoded(proof));
        }
        let chain = anchor.verify_epochs(first_epoch, &epoch_proofs, &[])?;
        let summary = verify_proof(&chain.anchor, &proof, payment_id)?;
        let mut receipt = Receipt {
            version: select_version(&anchor.genesis, &summary, &[]),
            network_id: anchor.checkpoint().network_id,
            summary,
            proof,
            first_epoch,
            epoch_proofs,
            state_proofs: Vec::new(),
        };
        if !chain.excludes_rivals(&receipt.proof) {
            receipt.select_states(anchor, |epoch| self.find_state_proof(epoch)).await?;
        }
        Ok(receipt)
    }

    async fn find_state_proof(&self, epoch: u64) -> Result<Option<StateProof>, Error> {
        match self.call_any_node(|node| async move { node.get_state_proof(epoch).await }).await {
            Err(error) if error.get_code().is_some_and(|code| code != ErrorCode::Overloaded) => Ok(None),
            result => Ok(Some(result?)),
        }
    }

    /// Verifies the epochs after `anchor`, and returns the anchor of `epoch`, or of the current epoch.
    pub async fn advance_anchor(&self, anchor: &TrustAnchor, epoch: Option<u64>) -> Result<TrustAnchor, Error> {
        let mut anchor = anchor.verify_epochs(anchor.checkpoint().epoch, &[], &[])?.anchor;
        let epoch = self.call_any_node(|node| async move { node.get_checkpoint(epoch).await }).await?.epoch;
        anchor.check_epoch(epoch)?;
        while anchor.checkpoint().epoch < epoch {
            let proof = self.get_epoch_proof(anchor.checkpoint().epoch).await?;
            let checkpoint = anchor.checkpoint().check_epoch_headers(&proof).map_err(ReceiptError::from)?;
            anchor.verify_signatures(&proof.finality)?;
            anchor.advance_epoch(&proof, checkpoint);
        }
        if let Some(proof) = self.find_last_proof(anchor.checkpoint()).await? {
            anchor.add_recovery_bases(&proof).map_err(ReceiptError::from)?;
        }
        Ok(anchor)
    }

    /// Returns the proof of the highest final block in the epoch of `checkpoint`, if that has one.
    async fn find_last_proof(&self, checkpoint: &Checkpoint) -> Result<Option<FinalityProof>, Error> {
        let (epoch, end_height) = (checkpoint.epoch, checkpoint.get_end_height());
        let start_height = end_height - checkpoint.epoch_length;
        let fetched = self.call_any_node(|node| async move {
            Ok(match node.get_status().await?.final_height {
                height if height <= start_height => None,
                height if height < end_height => Some(node.get_finality_proof(height).await?.proof.0),
                _ => Some(node.get_epoch_proof(epoch).await?.finality),
            })
        });
        Ok(fetched.await?)
    }

    async fn get_epoch_proof(&self, epoch: u64) -> Result<EpochProof, Error> {
        Ok(self.call_any_node(|node| async move { node.get_epoch_proof(epoch).await }).await?)
    }
}
