//! The values of the database, in the canonical encoding.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_api::ActionKind;
use nilvara_types::{Amount, ContentHash, Hash, Outcome, PaymentId};

use crate::{IndexError, Result};

/// One payment or operation in the final history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Location {
    pub height: u64,
    pub transaction_index: u32,
    pub operation_index: u8,
}

/// One outcome of a payment id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OutcomeEntry {
    pub location: Location,
    pub outcome: Outcome,
    pub action: ActionKind,
    pub content_hash: ContentHash,
}

impl OutcomeEntry {
    /// An id's answer is its first terminal outcome, and otherwise its latest. So blocks can be added in any order.
    pub(crate) fn outranks(&self, other: &Self) -> bool {
        match (self.outcome.is_terminal(), other.outcome.is_terminal()) {
            (true, true) => self.location < other.location,
            (false, false) => self.location > other.location,
            (is_terminal, _) => is_terminal,
        }
    }
}

/// A settled transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TransferEntry {
    pub amount: Amount,
    pub payment_id: Option<PaymentId>,
    /// Whether the entry's key is that of the reference without its non-ASCII characters.
    pub is_lossy: bool,
}

/// What the indexed blocks contain of one sender. The index lacks nothing of it if the counts equal those of the ledger.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AccountCounts {
    pub outcome_count: u64,
    pub plain_transaction_count: u64,
}

/// What the indexed blocks contain of one retired lane.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LaneEntry {
    pub transaction_count: u64,
    /// The height of the last settled transaction without a transfer, which is how those releases cancelled a payment.
    pub cancellation_height: Option<u64>,
}

/// Stored atomically with the entries of each block, so it is exact after any crash.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Coverage {
    /// The highest block that the index has reached. `ranges` lacks it if the store lacked its payload.
    pub height: u64,
    pub hash: Hash,
    pub timestamp_ms: u64,
    /// The number of indexed blocks that have transactions.
    pub commit_count: u64,
    /// The heights whose blocks are indexed, as maximal ascending ranges.
    pub ranges: Vec<Range<u64>>,
}

pub fn decode_value<T: BorshDeserialize>(bytes: &[u8]) -> Result<T> {
    borsh::from_slice(bytes).map_err(|error| IndexError::Inconsistent(format!("a value does not decode: {error}")))
}
