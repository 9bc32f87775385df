//! The transactions of a block, their results, and the header's commitment to both.

use std::{io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Amount, Batch, Domain, Outcome, Payment, Transaction, hash::Hash, merkle};

/// The transactions of one block, in execution order.
pub type Payload = Arc<Vec<Transaction>>;

pub fn compute_transactions_root(transactions: &[Transaction]) -> Hash {
    merkle::compute_root(transactions.iter().map(Transaction::witness_hash))
}

/// Why a transaction will never move funds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RejectionReason {
    InsufficientFunds,
    Expired,
    /// Another transaction consumed the sequence number. No block contains the losing transaction. In a batch, which
    /// is in a block, the payment's secondary id was taken.
    Conflict,
    /// A payer's native balance would fall below the reserve for the state that it has created.
    InsufficientReserve,
    /// The supply of an issued currency would exceed 64 bits.
    SupplyOverflow,
    /// The maker has withdrawn the offer of this exchange.
    OfferWithdrawn,
    /// The keys that signed the offer of this exchange do not control the maker's account.
    OfferUnauthorized,
    /// The taker's slot was consumed before this withdrawal of an offer.
    OfferConsumed,
    /// A condition of the [`Guard`](crate::Guard) has failed, so another transaction may have made the same payment.
    GuardConflict,
    /// A new account, balance or signing policy would exceed the ledger's capacity.
    StateFull,
    /// The payment was skipped, because its id has an outcome above the batch's `checked_height`. This is not an outcome.
    Duplicate,
    /// The signing policy of a party has changed since the instruction was queued.
    KeysChanged,
    /// The instruction of a decision was not open at `checked_height`, has ended, or does not permit that decision.
    InstructionUnavailable,
    /// The taker of a batch's exchange lacks the funds, and the maker has them.
    TakerInsufficientFunds,
}

/// A rejected plain transaction, or a rejected or skipped payment of a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rejection {
    /// Less than [`MAX_BLOCK_TRANSACTION_COUNT`].
    pub transaction_index: u32,
    /// 0 for a plain transaction.
    pub payment_index: u8,
    pub reason: RejectionReason,
}

/// The encoding of a [`Rejection`] has three bytes for `transaction_index`.
pub const MAX_BLOCK_TRANSACTION_COUNT: u32 = 1 << 24;

impl Rejection {
    /// Returns the rejection of a plain transaction.
    pub fn new(transaction_index: u32, reason: RejectionReason) -> Self {
        Self { transaction_index, payment_index: 0, reason }
    }
}

impl BorshSerialize for Rejection {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&(self.transaction_index | u32::from(self.payment_index) << 24, self.reason), writer)
    }
}

impl BorshDeserialize for Rejection {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (indexes, reason) = <(u32, RejectionReason)>::deserialize_reader(reader)?;
        Ok(Self {
            transaction_index: indexes % MAX_BLOCK_TRANSACTION_COUNT,
            payment_index: (indexes >> 24) as u8,
            reason,
        })
    }
}

/// The rejections of one block, by ascending transaction and payment index. Everything else took effect.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Rejections(pub Vec<Rejection>);

impl Rejections {
    pub fn compute_hash(&self) -> Hash {
        Hash::compute(Domain::Rejections, self)
    }

    /// Returns the result of a plain transaction.
    pub fn find_reason(&self, transaction_index: u32) -> Option<RejectionReason> {
        self.find_payment_reason(transaction_index, 0)
    }

    pub fn find_payment_reason(&self, transaction_index: u32, payment_index: u8) -> Option<RejectionReason> {
        let key = (transaction_index, payment_index);
        let index = self.0.binary_search_by_key(&key, |entry| (entry.transaction_index, entry.payment_index)).ok()?;
        Some(self.0[index].reason)
    }

    /// Returns the entries of one transaction.
    pub fn select_transaction(&self, transaction_index: u32) -> &[Rejection] {
        let entries = &self.0[self.0.partition_point(|entry| entry.transaction_index < transaction_index)..];
        &entries[..entries.partition_point(|entry| entry.transaction_index == transaction_index)]
    }

    /// Returns each payment of the batch at `transaction_index` with its outcome, which is `None` if it was skipped.
    pub fn list_outcomes<'a>(
        &'a self,
        transaction_index: u32,
        batch: &'a Batch,
    ) -> impl Iterator<Item = (&'a Payment, Option<Outcome>)> {
        batch.payments.iter().zip(0..=u8::MAX).map(move |(payment, payment_index)| {
            (payment, Outcome::from_result(&payment.action, self.find_payment_reason(transaction_index, payment_index)))
        })
    }
}

/// What a header states about its payload. Consensus treats it as opaque, apart from `transaction_count`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct PayloadCommitment {
    pub transaction_count: u32,
    pub transactions_root: Hash,
    pub rejections_hash: Hash,
    /// The root of the ledger snapshot after this block. Present exactly at snapshot heights.
    pub state_root: Option<Hash>,
    /// The price of one fee unit in this block. 0 before block version 4, whose header lacks it, so the header encodes it.
    #[borsh(skip)]
    pub base_fee: Amount,
}
