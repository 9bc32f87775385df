//! Drafts: transactions and offers that collect their signatures on other machines, which need no network.

use std::time::Duration;

use nilvara_api::{Account, Encoded, TransactionStatus, list_legs};
use nilvara_types::{
    ApprovalList, Approvals, Genesis, Hash, Operation, POLICY_LANE, PublicKey, SecretKey, SigningPolicy, Transaction,
    TransactionBody,
};
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};

use crate::{Client, Error, FIRST_EXCHANGE_LANE, Offer, VersionedFile, WaitOptions, payment_key::create_guard};

/// For a draft that is signed and sent in the call that prepares it.
pub(crate) const IMMEDIATE_VALIDITY: Duration = Duration::from_secs(3_600);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DraftKind {
    /// The sender's keys sign.
    Transaction,
    /// The maker's keys sign the exchange in the body.
    Offer,
}

/// Holds its network's genesis, whose hash every signature covers, so an offline signer can trust its currency names.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Draft {
    version: u32,
    kind: DraftKind,
    /// Of the signing account, when the draft was prepared.
    policy: SigningPolicy,
    body: Encoded<TransactionBody>,
    approvals: Encoded<Approvals>,
    genesis: Genesis,
}

impl VersionedFile for Draft {
    const NAME: &str = "draft";
    const VERSION: u32 = 1;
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

    /// Its id does not depend on which keys sign.
    pub fn body(&self) -> &TransactionBody {
        &self.body.0
    }

    /// Returns the account that the signatures are for.
    pub fn get_account(&self) -> PublicKey {
        find_signing_account(self.kind, self.body())
    }

    /// Checks the draft and its signatures so far, and returns the keys that have signed.
    pub fn verify_signers(&self) -> Result<Vec<PublicKey>, Error> {
        self.body().check_format()?;
        let (message, signatures) = (self.compute_signing_hash()?, self.get_signatures());
        let is_valid =
            signatures.list_claims(message).all(|claim| self.policy.keys.contains(&claim.key) && claim.is_valid())
                && list_legs(self.body()).all(|leg| self.genesis.find_currency(leg.asset).is_some());
        if !signatures.is_empty() {
            signatures.check_format()?;
        }
        if is_valid { Ok(signatures.list_keys()) } else { Err(DraftError::Corrupt.into()) }
    }

    /// Signing again has no effect.
    pub fn add_signature(&mut self, key: &SecretKey) -> Result<(), Error> {
        self.verify_signers()?;
        if !self.policy.keys.contains(&key.public_key()) {
            return Err(DraftError::ForeignKey { key: key.public_key(), account: self.get_account() }.into());
        }
        let message = self.compute_signing_hash()?;
        self.get_signatures_mut().add_signature(key, &message);
        Ok(())
    }

    /// Adds the signatures of a copy that was signed separately.
    pub fn merge_signatures(&mut self, mut other: Self) -> Result<(), Error> {
        other.verify_signers()?;
        let added = std::mem::replace(other.get_signatures_mut(), self.get_signatures().clone());
        if other != *self {
            return Err(DraftError::Mismatch.into());
        }
        let ApprovalList(signatures) = self.get_signatures_mut();
        signatures.extend(added.0);
        signatures.sort_by_key(|approval| approval.key);
        signatures.dedup_by_key(|approval| approval.key);
        Ok(())
    }

    /// Returns the transaction for [`Client::settle_transactions`].
    pub fn to_transaction(&self) -> Result<Transaction, Error> {
        let sender = self.select_signatures(DraftKind::Transaction)?;
        Ok(Transaction::new(self.body().clone(), Approvals { sender, ..self.approvals.0.clone() })?)
    }

    /// Returns the offer to hand to the taker.
    pub fn to_offer(&self) -> Result<Offer, Error> {
        let maker_approvals = Some(Encoded(self.select_signatures(DraftKind::Offer)?));
        let terms = &self.body().find_exchange().ok_or(DraftError::Corrupt)?.terms;
        Ok(Offer { maker_approvals, ..Offer::from_terms(&self.genesis, terms)? })
    }

    pub(crate) fn sign_alone(mut self, key: &SecretKey) -> Result<Transaction, Error> {
        self.add_signature(key)?;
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

    fn compute_signing_hash(&self) -> Result<Hash, DraftError> {
        let network_id = &self.genesis.compute_network_id();
        Ok(match self.kind {
            DraftKind::Transaction => self.approvals.0.compute_signing_hash(network_id, &self.body().compute_id()),
            DraftKind::Offer => {
                self.body().find_exchange().ok_or(DraftError::Corrupt)?.terms.compute_approval_hash(network_id)
            }
        })
    }

    fn get_signatures(&self) -> &ApprovalList {
        if self.kind == DraftKind::Offer { &self.approvals.0.maker } else { &self.approvals.0.sender }
    }

    fn get_signatures_mut(&mut self) -> &mut ApprovalList {
        if self.kind == DraftKind::Offer { &mut self.approvals.0.maker } else { &mut self.approvals.0.sender }
    }
}

fn find_signing_account(kind: DraftKind, body: &TransactionBody) -> PublicKey {
    body.find_exchange().filter(|_| kind == DraftKind::Offer).map_or(body.sender, |exchange| exchange.terms.maker)
}

/// Returns the lane and sequence number that make a policy change a compare-and-swap on the state in `account`.
fn select_policy_slot(account: &Account) -> (u16, u64) {
    let view = account.lanes.iter().find(|view| view.lane == account.policy_lane);
    (account.policy_lane, view.map_or(0, |view| view.next_sequence))
}

impl Client {
    /// Prepares transfers or a [`Operation::SetPolicy`] of `sender`. Sends nothing.
    ///
    /// Like an offer, a draft takes a random lane that payments never use, so drafts can settle in any order. Of the
    /// policy changes that were prepared from one state of the account, at most one settles.
    pub async fn prepare_draft(
        &self,
        sender: PublicKey,
        operations: Vec<Operation>,
        validity: Duration,
    ) -> Result<Draft, Error> {
        let slot = if operations.iter().any(|operation| matches!(operation, Operation::SetPolicy(_))) {
            select_policy_slot(&self.get_account(&sender).await?)
        } else {
            let lane = self.select_draft_lane(&sender).await?.unwrap_or(0);
            (lane, self.get_lane_state(&sender, lane).await?.next_free_sequence)
        };
        self.prepare_in_slot(sender, slot, operations, validity).await
    }

    async fn prepare_in_slot(
        &self,
        sender: PublicKey,
        (lane, sequence): (u16, u64),
        operations: Vec<Operation>,
        validity: Duration,
    ) -> Result<Draft, Error> {
        let expiry_height = self.compute_expiry_height(validity).await?;
        let body =
            TransactionBody { sender, lane, sequence, expiry_height, fee: 0, operations, nonce: Some(rand::random()) };
        self.create_draft(DraftKind::Transaction, body, Approvals::default()).await
    }

    /// Returns a random lane that payments never use. In a full ledger, returns such a lane that `address` has, if any.
    pub(crate) async fn select_draft_lane(&self, address: &PublicKey) -> Result<Option<u16>, Error> {
        let account = self.get_account(address).await?;
        if !account.should_reuse_lanes {
            return Ok(Some(rand::random_range(FIRST_EXCHANGE_LANE..POLICY_LANE)));
        }
        let lanes = account.lanes.iter().filter(|view| view.lane >= FIRST_EXCHANGE_LANE && view.next_sequence > 0);
        Ok(lanes.choose(&mut rand::rng()).map(|view| view.lane))
    }

    /// Replaces the keys of the account that `key` controls alone, and returns the outcome.
    pub async fn set_policy(
        &self,
        key: &SecretKey,
        policy: SigningPolicy,
        options: WaitOptions,
    ) -> Result<TransactionStatus, Error> {
        self.replace_policy(key, &self.get_account(&key.address()).await?, policy, options).await
    }

    /// Like [`Self::set_policy`], but the outcome is `conflict` if the policy has changed since `account` was read.
    pub async fn replace_policy(
        &self,
        key: &SecretKey,
        account: &Account,
        policy: SigningPolicy,
        options: WaitOptions,
    ) -> Result<TransactionStatus, Error> {
        let (slot, operations) = (select_policy_slot(account), vec![Operation::SetPolicy(policy)]);
        let draft = self.prepare_in_slot(key.address(), slot, operations, IMMEDIATE_VALIDITY).await?;
        Ok(self.settle_transactions(&[draft.sign_alone(key)?], options, |_| {}).await?.remove(0))
    }

    /// Sets the fee of `body` to the minimum under the account's current policy.
    pub(crate) async fn create_draft(
        &self,
        kind: DraftKind,
        mut body: TransactionBody,
        approvals: Approvals,
    ) -> Result<Draft, Error> {
        list_legs(&body).try_for_each(|leg| leg.recipient.check_validity())?;
        let account = self.get_account(&find_signing_account(kind, &body)).await?;
        let transfers = body.operations.iter().filter_map(|operation| match operation {
            Operation::Transfer(transfer) => Some(transfer),
            _ => None,
        });
        let guard = create_guard(transfers, account.height);
        body.operations.extend(guard.map(Operation::Guard));
        let (genesis, policy) = (self.genesis().clone(), account.signing_policy);
        body.fee = genesis.operation_fee.saturating_mul(body.count_fee_units(policy.threshold.into()));
        let draft = Draft {
            version: Draft::VERSION,
            kind,
            policy,
            body: Encoded(body),
            approvals: Encoded(approvals),
            genesis,
        };
        draft.verify_signers()?;
        Ok(draft)
    }
}
