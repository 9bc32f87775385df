//! The transactions of a block, their results, and the header's commitment to both.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Domain, Transaction, hash::Hash, merkle};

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
    /// Another transaction consumed the sequence number. No block contains the losing transaction.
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
}

/// The rejected transactions of one block as (index, reason), by ascending index. All others settled.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Rejections(pub Vec<(u32, RejectionReason)>);

impl Rejections {
    pub fn compute_hash(&self) -> Hash {
        Hash::compute(Domain::Rejections, self)
    }

    pub fn find_reason(&self, transaction_index: u32) -> Option<RejectionReason> {
        self.0.binary_search_by_key(&transaction_index, |entry| entry.0).ok().map(|index| self.0[index].1)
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
}
