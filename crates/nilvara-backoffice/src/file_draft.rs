//! The batches of a payment file, as a file that collects the signatures of several keys. See `journal/file-approval.md`.

use anyhow::{Context, Result, ensure};
use foldhash::{HashMap, HashSet};
use nilvara_api::{Encoded, PaymentState};
use nilvara_client::{AccountKey, Client, DraftError, VersionedFile, compute_lock_name};
use nilvara_types::{
    Action, Approval, ApprovalList, Batch, Domain, Genesis, Hash, Instruction, LockMode, Payment, PaymentLock,
    PublicKey, Role, SignedBatch, SigningPolicy, Terms, Transaction, Transfer,
};
use serde::{Deserialize, Serialize};

use crate::{compute_row_id, row_identity::list_secondary_ids};

/// The equal transfers that may have settled before a row, each of which has used one secondary id.
const MAX_EARLIER_TRANSFER_COUNT: usize = 1 << 20;

/// Its only value tells a file draft from other drafts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FileDraftKind {
    PaymentFile,
}

/// Holds its network's genesis, whose hash every signature covers, so an offline signer can trust its currency names.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FileDraft {
    version: u32,
    kind: FileDraftKind,
    /// Of the sender, when the draft was prepared.
    policy: SigningPolicy,
    genesis: Genesis,
    batches: Vec<Encoded<SignedBatch>>,
}

impl VersionedFile for FileDraft {
    const NAME: &str = "draft";
    const VERSION: u32 = 3;
    const MAX_BYTES: usize = 1 << 30;
}

/// Returns the transfer of `payment`, and its start time if it is queued. A draft has no other actions.
pub fn find_draft_transfer(payment: &Payment) -> Option<(&Transfer, Option<u64>)> {
    match &payment.action {
        Action::Transfer(transfer) => Some((transfer, None)),
        Action::Queue(instruction) => match &**instruction {
            Instruction { not_before_ms, terms: Terms::Transfer(transfer) } => Some((transfer, Some(*not_before_ms))),
            _ => None,
        },
        _ => None,
    }
}

impl FileDraft {
    pub(crate) fn new(genesis: Genesis, policy: SigningPolicy, batches: impl Iterator<Item = Batch>) -> Self {
        let batches = batches.map(|batch| Encoded(batch.into())).collect();
        Self { version: Self::VERSION, kind: FileDraftKind::PaymentFile, policy, genesis, batches }
    }

    pub fn genesis(&self) -> &Genesis {
        &self.genesis
    }

    pub fn policy(&self) -> &SigningPolicy {
        &self.policy
    }

    pub fn list_batches(&self) -> impl Iterator<Item = &Batch> + Clone {
        self.batches.iter().map(|signed| &signed.0.batch)
    }

    pub fn list_payments(&self) -> impl Iterator<Item = &Payment> + Clone {
        self.list_batches().flat_map(|batch| &batch.payments)
    }

    /// Returns the last ledger time at which a block can settle or queue a payment.
    pub fn find_last_deadline_ms(&self) -> u64 {
        self.list_payments().filter_map(Payment::get_inclusion_deadline_ms).max().unwrap_or_default()
    }

    /// All batches have its sender and checked height, if [`Self::verify_signers`] succeeds.
    pub fn get_first_batch(&self) -> Result<&Batch> {
        self.list_batches().next().context("the draft has no payments")
    }

    /// Commits to everything that a key signs, so that signers can compare their copies.
    pub fn compute_digest(&self) -> Hash {
        Hash::compute(Domain::FileDraft, &self.list_messages())
    }

    /// Checks the draft and its signatures so far, and returns the keys that have signed every batch.
    pub fn verify_signers(&self) -> Result<Vec<PublicKey>> {
        let (first, mut ids) = (self.get_first_batch()?, HashSet::default());
        let signers = self.batches[0].0.sender_approvals.list_keys();
        for (Encoded(signed), message) in self.batches.iter().zip(self.list_messages()) {
            let SignedBatch { batch, sender_approvals, fee_payer_approvals } = signed;
            batch.check_format()?;
            ensure!(
                (batch.sender, batch.checked_height, batch.is_long_lived)
                    == (first.sender, first.checked_height, first.is_long_lived)
                    && batch.fee_payer.is_none()
                    && fee_payer_approvals.is_empty()
                    && !batch.is_atomic,
                "the draft's batches differ in their sender or validity, are atomic, or have a fee payer"
            );
            for payment in &batch.payments {
                let currency =
                    find_draft_transfer(payment).and_then(|(transfer, _)| self.genesis.find_currency(&transfer.asset));
                ensure!(
                    currency.is_some() && payment.deadline_ms.is_some() && ids.insert(payment.id),
                    "payment {} of the draft is repeated, or is no transfer of a defined asset with a deadline",
                    payment.id
                );
            }
            ensure!(
                sender_approvals.list_keys() == signers
                    && (signers.is_empty() || sender_approvals.check_format().is_ok())
                    && sender_approvals
                        .list_claims(message)
                        .all(|claim| self.policy.keys.contains(&claim.key) && claim.is_valid()),
                "the draft has an invalid signature, so it has changed since it was signed"
            );
        }
        let transfers = self.list_payments().filter(|payment| matches!(payment.action, Action::Transfer(_)));
        let deadlines = HashSet::from_iter(transfers.map(|payment| payment.deadline_ms));
        ensure!(deadlines.len() <= 1, DraftError::Edited("its rows differ in their deadline"));
        self.check_secondary_ids()?;
        Ok(signers)
    }

    /// Any other secondary id could end an offer or a draft that has it as its id.
    fn check_secondary_ids(&self) -> Result<()> {
        let mut groups = HashMap::<_, HashSet<_>>::default();
        for payment in self.list_payments() {
            if let Some((id, (transfer, _))) = payment.secondary_id.zip(find_draft_transfer(payment)) {
                let row_id = compute_row_id(transfer);
                let lock = PaymentLock { name: compute_lock_name(transfer, row_id), mode: LockMode::Exclusive };
                if PaymentLock::from_secondary_id(id) != Some(lock) {
                    groups.entry((row_id, transfer.amount)).or_default().insert(id);
                }
            }
        }
        for ((row_id, amount), mut ids) in groups {
            let mut derived_ids = list_secondary_ids(row_id, amount).take(ids.len() + MAX_EARLIER_TRANSFER_COUNT);
            let is_derived = derived_ids.any(|id| ids.remove(&id) && ids.is_empty());
            ensure!(is_derived, DraftError::Edited("a secondary id does not derive from its payment"));
        }
        Ok(())
    }

    /// Signs every batch, or none. Signing again has no effect.
    pub async fn collect_signatures(&mut self, key: &AccountKey) -> Result<()> {
        self.verify_signers()?;
        let (account, mut approvals) = (self.get_first_batch()?.sender, Vec::new());
        ensure!(
            self.policy.keys.contains(&key.public_key()),
            DraftError::ForeignKey { key: key.public_key(), account }
        );
        for message in self.list_messages() {
            approvals.push(vec![key.create_approval(message).await?]);
        }
        self.insert_approvals(approvals.into_iter());
        Ok(())
    }

    /// Adds the signatures of a copy that was signed separately.
    pub fn merge_signatures(&mut self, other: Self) -> Result<()> {
        other.verify_signers()?;
        ensure!(other.list_batches().eq(self.list_batches()) && other.genesis == self.genesis, DraftError::Mismatch);
        self.insert_approvals(other.batches.into_iter().map(|signed| signed.0.sender_approvals.0));
        Ok(())
    }

    /// Fails if a signature could make an id settle twice. Only the draft's author has asserted its checked height.
    pub async fn check_ids(&self, client: &Client, from_height: Option<u64>) -> Result<()> {
        let (actual, expected) = (*client.network_id(), self.genesis.compute_network_id());
        ensure!(actual == expected, "the node serves network {actual}, but the draft is for {expected}");
        self.verify_signers()?;
        let Batch { sender, checked_height, .. } = self.get_first_batch()?;
        let ids = Vec::from_iter(self.list_payments().map(|payment| payment.id));
        let list =
            client.look_up_payments(sender, &ids, from_height).await.context("cannot look up the draft's payments")?;
        ensure!(
            list.checked_height >= *checked_height,
            "the draft's checked height is {checked_height}, but the node has reached only {}; try again",
            list.checked_height
        );
        for status in list.results {
            ensure!(
                !status.is_closed || status.position.is_some_and(|position| position.height > *checked_height),
                "a gateway has reported payment {} as rejected, so it may have been made under another key; do not sign the draft",
                status.payment_id
            );
            ensure!(
                !matches!(status.status, PaymentState::Final | PaymentState::Cancelled | PaymentState::Queued)
                    || status.position.is_some_and(|position| position.height > *checked_height),
                "payment {} was already {} when the draft was prepared, so the draft could pay it again; do not sign it",
                status.payment_id,
                status.status
            );
        }
        Ok(())
    }

    /// The fees cover exactly `threshold` signatures. `policy` is the account's current one.
    pub(crate) fn to_transactions(&self, policy: &SigningPolicy) -> Result<Vec<Transaction>> {
        let (mut signers, threshold) = (self.verify_signers()?, self.policy.threshold);
        ensure!(
            signers.len() >= threshold.into(),
            DraftError::MissingSignatures { signature_count: signers.len(), threshold }
        );
        signers.truncate(threshold.into());
        ensure!(policy.is_satisfied_by(&signers), "the account's keys have changed; prepare a new draft");
        let select_signatures = |Encoded(signed): &Encoded<SignedBatch>| {
            let sender_approvals = ApprovalList(signed.sender_approvals.0[..signers.len()].to_vec());
            Ok(Transaction::from_batch(SignedBatch { sender_approvals, ..signed.clone() })?)
        };
        self.batches.iter().map(select_signatures).collect()
    }

    fn list_messages(&self) -> Vec<Hash> {
        let network_id = self.genesis.compute_network_id();
        self.list_batches().map(|batch| Role::Sender.compute_signing_hash(&network_id, &batch.compute_id())).collect()
    }

    /// `approvals` has a list for each batch.
    fn insert_approvals(&mut self, approvals: impl Iterator<Item = Vec<Approval>>) {
        for (Encoded(signed), added) in self.batches.iter_mut().zip(approvals) {
            signed.sender_approvals.insert_approvals(added);
        }
    }
}
