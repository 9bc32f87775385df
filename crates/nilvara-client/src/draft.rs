//! Drafts: transactions and offers that collect their signatures on other machines, which need no network.

use std::time::Duration;

use nilvara_api::{Account, Encoded, Leg, list_legs};
use nilvara_types::{
    Amount, ApprovalList, Approvals, Batch, Genesis, Hash, Operation, POLICY_LANE, PublicKey, RETIRED_LANES, Role,
    SecretKey, SignedBatch, SigningPolicy, Transaction, TransactionBody, TransactionId,
};
use serde::{Deserialize, Serialize};

use crate::{AccountKey, Client, Error, Offer, PaymentOutcome, VersionedFile, WaitOptions};

/// Plain drafts take lanes from here on, which wallets never use.
pub(crate) const FIRST_DRAFT_LANE: u16 = RETIRED_LANES.end;
/// For a draft that is signed and sent in the call that prepares it.
pub(crate) const IMMEDIATE_VALIDITY: Duration = Duration::from_secs(3_600);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DraftKind {
    /// The sender's keys sign.
    Transaction,
    /// The maker's keys sign an exchange.
    Offer,
    /// The taker's keys sign an exchange.
    Acceptance,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
pub enum DraftBody {
    /// In a draft of version 1.
    Plain(Encoded<TransactionBody>),
    /// In a draft of version 2. It has one payment.
    Batch(Encoded<Batch>),
}

impl DraftBody {
    /// The id does not depend on which keys sign.
    pub fn compute_id(&self) -> TransactionId {
        match self {
            Self::Plain(Encoded(body)) => body.compute_id(),
            Self::Batch(Encoded(batch)) => batch.compute_id(),
        }
    }

    pub fn get_fee(&self) -> Amount {
        match self {
            Self::Plain(Encoded(body)) => body.fee,
            Self::Batch(Encoded(batch)) => batch.fee,
        }
    }

    pub fn list_legs(&self) -> Vec<Leg<'_>> {
        match self {
            Self::Plain(Encoded(body)) => list_legs(body).collect(),
            Self::Batch(Encoded(batch)) => list_legs(batch).collect(),
        }
    }
}

/// Holds its network's genesis, whose hash every signature covers, so an offline signer can trust its currency names.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Draft {
    version: u32,
    kind: DraftKind,
    /// Of the signing account, when the draft was prepared.
    policy: SigningPolicy,
    body: DraftBody,
    /// Those of the sender, and then those of a batch's taker or of a plain exchange's maker.
    approvals: Encoded<(ApprovalList, ApprovalList)>,
    genesis: Genesis,
}

impl VersionedFile for Draft {
    const NAME: &str = "draft";
    const VERSION: u32 = 1;
    const LAST_VERSION: u32 = 2;
    const MAX_BYTES: usize = 16 << 20;
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DraftError {
    #[error("key {key} is not in the signing policy of account {account}")]
    ForeignKey { key: PublicKey, account: PublicKey },
    #[error("the account's signing policy needs {threshold} signatures, but the draft has {signature_count}")]
    MissingSignatures { signature_count: usize, threshold: u8 },
    #[error("the draft has an invalid signature or an undefined asset, or its kind does not match its body")]
    Corrupt,
    #[error("the draft has been edited, and could end or overwrite another one: {0}; do not sign it")]
    Edited(&'static str),
    #[error("the draft's signing policy is not the account's current one; prepare a new draft")]
    OutdatedPolicy,
    #[error("the policy change lacks the deadline and the checked height of block version 5; prepare a new draft")]
    OutdatedFormat,
    #[error(
        "the draft lacks the lock that keeps a row of `nilvara pay` from paying its invoice too; prepare a new draft"
    )]
    MissingLock,
    #[error("the draft has a deadline, which the ledger ignores before block version 5; prepare a new draft")]
    UnenforcedDeadline,
    #[error("an earlier release has prepared this offer; prepare it again")]
    PlainOffer,
    #[error("the retention of the id has failed: {0}; repeat the command")]
    Retention(String),
    #[error("the drafts differ in more than their signatures")]
    Mismatch,
    #[error("the draft's kind is {actual:?}, expected {expected:?}")]
    WrongKind { actual: DraftKind, expected: DraftKind },
}

impl Draft {
    pub fn kind(&self) -> DraftKind {
        self.kind
    }

    pub fn genesis(&self) -> &Genesis {
        &self.genesis
    }

    pub fn policy(&self) -> &SigningPolicy {
        &self.policy
    }

    pub fn body(&self) -> &DraftBody {
        &self.body
    }

    /// Returns the account that the signatures are for.
    pub fn get_account(&self) -> PublicKey {
        match &self.body {
            DraftBody::Plain(Encoded(body)) => body.sender,
            DraftBody::Batch(Encoded(batch)) => find_signing_account(self.kind, batch),
        }
    }

    /// Returns whether a signer needs [`Client::check_draft`], because the draft's author could otherwise make an id pay twice,
    /// cancel a paid one, or make a policy change follow a later one.
    pub fn needs_check(&self) -> bool {
        match &self.body {
            DraftBody::Batch(_) => true,
            DraftBody::Plain(Encoded(body)) => matches!(body.operations[..], [Operation::SetPolicy(_)]),
        }
    }

    /// Checks the draft and its signatures so far, and returns the keys that have signed.
    pub fn verify_signers(&self) -> Result<Vec<PublicKey>, Error> {
        let (message, signatures) = (self.compute_signing_hash()?, self.get_signatures());
        let is_valid =
            signatures.list_claims(message).all(|claim| self.policy.keys.contains(&claim.key) && claim.is_valid())
                && self.body.list_legs().iter().all(|leg| self.genesis.find_currency(leg.asset).is_some());
        if !signatures.is_empty() {
            signatures.check_format()?;
        }
        if is_valid { Ok(signatures.list_keys()) } else { Err(DraftError::Corrupt.into()) }
    }

    /// Signing again has no effect.
    pub fn add_signature(&mut self, key: &SecretKey) -> Result<(), Error> {
        let message = self.prepare_signature(key.public_key())?;
        self.get_signatures_mut().add_signature(key, &message);
        Ok(())
    }

    /// Like [`Self::add_signature`], also for a key in an external signer.
    pub async fn collect_signature(&mut self, key: &AccountKey) -> Result<(), Error> {
        let approval = key.create_approval(self.prepare_signature(key.public_key())?).await?;
        self.get_signatures_mut().insert_approvals([approval]);
        Ok(())
    }

    /// Checks the draft and that `key` may sign it, and returns the message to sign.
    fn prepare_signature(&self, key: PublicKey) -> Result<Hash, Error> {
        self.verify_signers()?;
        if !self.policy.keys.contains(&key) {
            return Err(DraftError::ForeignKey { key, account: self.get_account() }.into());
        }
        self.compute_signing_hash()
    }

    /// Adds the signatures of a copy that was signed separately.
    pub fn merge_signatures(&mut self, mut other: Self) -> Result<(), Error> {
        other.verify_signers()?;
        let added = std::mem::replace(other.get_signatures_mut(), self.get_signatures().clone());
        if other != *self {
            return Err(DraftError::Mismatch.into());
        }
        self.get_signatures_mut().insert_approvals(added.0);
        Ok(())
    }

    /// Returns the transaction for [`Client::settle_transaction`].
    pub fn to_transaction(&self) -> Result<Transaction, Error> {
        let expected = if self.kind == DraftKind::Offer { DraftKind::Transaction } else { self.kind };
        let (signatures, (first, second)) = (self.select_signatures(expected)?, self.approvals.0.clone());
        let (first, second) =
            if self.kind == DraftKind::Acceptance { (first, signatures) } else { (signatures, second) };
        Ok(match self.body.clone() {
            DraftBody::Plain(Encoded(body)) => Transaction::new(body, Approvals { sender: first, maker: second })?,
            DraftBody::Batch(Encoded(batch)) => {
                Transaction::from_batch(SignedBatch { batch, sender_approvals: first, fee_payer_approvals: second })?
            }
        })
    }

    /// Returns the offer to hand to the taker.
    pub fn to_offer(&self) -> Result<Offer, Error> {
        let signatures = self.select_signatures(DraftKind::Offer)?;
        let DraftBody::Batch(Encoded(batch)) = &self.body else { return Err(DraftError::PlainOffer.into()) };
        Ok(Offer::from_batch(&self.genesis, batch, signatures).ok_or(DraftError::Corrupt)?)
    }

    pub(crate) async fn sign_alone(mut self, key: &AccountKey) -> Result<Transaction, Error> {
        self.collect_signature(key).await?;
        self.to_transaction()
    }

    /// The fee covers exactly `threshold` signatures.
    fn select_signatures(&self, expected: DraftKind) -> Result<ApprovalList, Error> {
        if self.kind != expected {
            return Err(DraftError::WrongKind { actual: self.kind, expected }.into());
        }
        let (signature_count, threshold) = (self.verify_signers()?.len(), self.policy.threshold);
        let signatures = self.get_signatures().0.get(..threshold.into());
        Ok(ApprovalList(signatures.ok_or(DraftError::MissingSignatures { signature_count, threshold })?.to_vec()))
    }

    /// Also checks the body's format, and that it matches the version and the kind.
    fn compute_signing_hash(&self) -> Result<Hash, Error> {
        let (network_id, id) = (&self.genesis.compute_network_id(), &self.body.compute_id());
        match (&self.body, self.version, self.kind) {
            (DraftBody::Plain(_), 1, DraftKind::Offer) => Err(DraftError::PlainOffer.into()),
            (DraftBody::Plain(Encoded(body)), 1, DraftKind::Transaction) => {
                body.check_format()?;
                let is_policy_change = matches!(body.operations[0], Operation::SetPolicy(_));
                if is_policy_change != (body.lane == POLICY_LANE) && body.operations != [Operation::Noop] {
                    return Err(DraftError::Edited("exactly a policy change belongs in the last lane").into());
                }
                let (sender, maker) = self.approvals.0.clone();
                Ok(Approvals { sender, maker }.compute_signing_hash(network_id, id))
            }
            (DraftBody::Batch(Encoded(batch)), 2, kind)
                if batch.payments.len() == 1
                    && batch.find_trade().is_some() == (kind != DraftKind::Transaction)
                    && batch.find_trade().is_some() == batch.fee_payer.is_some() =>
            {
                batch.check_format()?;
                let lock_id = crate::paid_rows::compute_invoice_ids(&batch.payments[0]).map(|ids| ids.1);
                if batch.payments[0].secondary_id.is_some_and(|id| Some(id) != lock_id) {
                    return Err(DraftError::Edited("its secondary id does not derive from its payment").into());
                }
                let role = if kind == DraftKind::Acceptance { Role::Taker } else { Role::Sender };
                Ok(role.compute_signing_hash(network_id, id))
            }
            _ => Err(DraftError::Corrupt.into()),
        }
    }

    fn get_signatures(&self) -> &ApprovalList {
        if self.kind == DraftKind::Acceptance { &self.approvals.0.1 } else { &self.approvals.0.0 }
    }

    fn get_signatures_mut(&mut self) -> &mut ApprovalList {
        if self.kind == DraftKind::Acceptance { &mut self.approvals.0.1 } else { &mut self.approvals.0.0 }
    }
}

fn find_signing_account(kind: DraftKind, batch: &Batch) -> PublicKey {
    if kind == DraftKind::Acceptance { *batch.get_paying_account() } else { batch.sender }
}

/// Returns the lane and sequence number that make a policy change a compare-and-swap on the state in `account`.
fn select_policy_slot(account: &Account) -> (u16, u64) {
    let view = account.lanes.iter().find(|view| view.lane == POLICY_LANE);
    (POLICY_LANE, view.map_or(0, |view| view.next_sequence))
}

impl Client {
    /// Compares what only the author of `draft` has asserted with the ledger: its policy, the slot of a policy change, and
    /// that its id was open at its checked height.
    pub async fn check_draft(&self, draft: &Draft) -> Result<(), Error> {
        draft.verify_signers()?;
        let account = self.get_account(&draft.get_account()).await?;
        if account.signing_policy != draft.policy {
            return Err(DraftError::OutdatedPolicy.into());
        }
        match &draft.body {
            DraftBody::Batch(Encoded(batch)) => self.check_batch(batch).await,
            DraftBody::Plain(Encoded(body))
                if body.lane == POLICY_LANE
                    && (body.sequence > select_policy_slot(&account).1
                        || body.find_policy_height() > Some(account.height)) =>
            {
                Err(DraftError::Edited("its sequence number or checked height is ahead of the node's").into())
            }
            DraftBody::Plain(Encoded(body)) => {
                match (body.find_deadline_ms().is_some(), self.get_height_rate().await?.tip_time_ms.is_some()) {
                    (true, false) => Err(DraftError::UnenforcedDeadline.into()),
                    // Without a checked height, a policy change could follow one in a batch.
                    (false, true) if draft.needs_check() => Err(DraftError::OutdatedFormat.into()),
                    _ => Ok(()),
                }
            }
        }
    }

    /// Prepares transfers or a [`Operation::SetPolicy`] of `sender` as a plain transaction. Sends nothing.
    ///
    /// A draft takes a random lane that wallets never use, so drafts can settle in any order. Of the
    /// policy changes that were prepared from one state of the account, at most one settles.
    pub async fn prepare_draft(
        &self,
        sender: PublicKey,
        operations: Vec<Operation>,
        validity: Duration,
    ) -> Result<Draft, Error> {
        if operations.iter().any(|operation| matches!(operation, Operation::SetPolicy(_))) {
            return self.prepare_policy_change(&self.get_account(&sender).await?, operations, validity).await;
        }
        let lane = rand::random_range(FIRST_DRAFT_LANE..POLICY_LANE);
        let slot = (lane, self.get_lane_state(&sender, lane).await?.next_free_sequence);
        self.create_plain_draft(self.build_draft_body(sender, slot, operations, validity).await?).await
    }

    /// The slot excludes other plain changes since `account` was read, and the nonce those in batches.
    async fn prepare_policy_change(
        &self,
        account: &Account,
        operations: Vec<Operation>,
        validity: Duration,
    ) -> Result<Draft, Error> {
        let body = self.build_draft_body(account.address, select_policy_slot(account), operations, validity).await?;
        let nonce = body.find_deadline_ms().map(|_| account.height).or(body.nonce);
        self.create_plain_draft(TransactionBody { nonce, ..body }).await
    }

    async fn build_draft_body(
        &self,
        sender: PublicKey,
        (lane, sequence): (u16, u64),
        operations: Vec<Operation>,
        validity: Duration,
    ) -> Result<TransactionBody, Error> {
        let expiry_height = self.compute_expiry_height(validity).await?;
        Ok(TransactionBody { sender, lane, sequence, expiry_height, fee: 0, operations, nonce: Some(rand::random()) })
    }

    /// Replaces the keys of the account that `key` controls alone, and returns the outcome.
    pub async fn set_policy(
        &self,
        key: impl Into<AccountKey>,
        policy: SigningPolicy,
        options: WaitOptions,
    ) -> Result<PaymentOutcome, Error> {
        let key = key.into();
        self.replace_policy(&key, &self.get_account(&key.address()).await?, policy, options).await
    }

    /// Like [`Self::set_policy`], but the reason is `conflict` or `keys_changed` if the policy has changed since `account` was read.
    pub async fn replace_policy(
        &self,
        key: impl Into<AccountKey>,
        account: &Account,
        policy: SigningPolicy,
        options: WaitOptions,
    ) -> Result<PaymentOutcome, Error> {
        let draft = self.prepare_policy_change(account, vec![Operation::SetPolicy(policy)], IMMEDIATE_VALIDITY).await?;
        self.settle_transaction(&draft.sign_alone(&key.into()).await?, options).await
    }

    /// Sets the fee of `body` to the minimum under the account's current policy.
    pub(crate) async fn create_plain_draft(&self, mut body: TransactionBody) -> Result<Draft, Error> {
        list_legs(&body).try_for_each(|leg| leg.recipient.check_validity())?;
        let (genesis, policy) = (self.genesis().clone(), self.get_account(&body.sender).await?.signing_policy);
        body.fee = self.get_plain_fee().saturating_mul(body.count_fee_units(policy.threshold.into()));
        let (body, approvals) = (DraftBody::Plain(Encoded(body)), Encoded(Default::default()));
        let draft = Draft { version: 1, kind: DraftKind::Transaction, policy, body, approvals, genesis };
        draft.verify_signers().map(|_| draft)
    }

    /// Like [`Self::create_plain_draft`]. `maker_approvals` is empty except in an acceptance.
    pub(crate) async fn create_batch_draft(
        &self,
        kind: DraftKind,
        mut batch: Batch,
        maker_approvals: ApprovalList,
    ) -> Result<Draft, Error> {
        let account = self.get_account(&find_signing_account(kind, &batch)).await?;
        let (policy, operation_fee) =
            (account.signing_policy, account.operation_fee.unwrap_or(self.genesis().operation_fee));
        // The maker has signed the fee of an acceptance.
        if kind != DraftKind::Acceptance {
            batch.fee = batch.compute_max_fee(operation_fee, self.max_fee_factor, policy.threshold.into());
        }
        let (body, approvals) = (DraftBody::Batch(Encoded(batch)), Encoded((maker_approvals, ApprovalList::default())));
        let draft = Draft { version: 2, kind, policy, body, approvals, genesis: self.genesis().clone() };
        draft.verify_signers().map(|_| draft)
    }
}
