//! Reads of the index at one height.

use std::ops::RangeInclusive;

use borsh::BorshDeserialize;
use fjall::{Keyspace, Readable, Snapshot};
use nilvara_storage::BlockSummary;
use nilvara_types::{PaymentId, PublicKey, TransactionId};

use crate::{
    AccountCounts, IndexError, LaneEntry, Location, OutcomeEntry, ReferenceKey, Result, TransferEntry,
    entries::{Coverage, decode_value},
    keys,
};

/// An immutable state of the index, which has nothing above [`Self::height`]. The methods that return a `Result` block.
pub struct IndexView {
    snapshot: Snapshot,
    keyspace: Keyspace,
    coverage: Coverage,
}

impl IndexView {
    pub(crate) fn new(snapshot: Snapshot, keyspace: Keyspace, coverage: Coverage) -> Self {
        Self { snapshot, keyspace, coverage }
    }

    pub fn height(&self) -> u64 {
        self.coverage.height
    }

    /// The timestamp of the block at [`Self::height`].
    pub fn timestamp_ms(&self) -> u64 {
        self.coverage.timestamp_ms
    }

    /// Returns whether every block of `heights` is indexed.
    pub fn covers_heights(&self, heights: RangeInclusive<u64>) -> bool {
        let mut ranges = self.coverage.ranges.iter();
        heights.is_empty() || ranges.any(|range| range.contains(heights.start()) && range.contains(heights.end()))
    }

    pub(crate) fn read_value<T: BorshDeserialize>(&self, key: &[u8]) -> Result<Option<T>> {
        self.snapshot.get(&self.keyspace, key)?.map(|bytes| decode_value(&bytes)).transpose()
    }

    pub fn read_account_counts(&self, account: &PublicKey) -> Result<AccountCounts> {
        Ok(self.read_value(&keys::build_account_key(account))?.unwrap_or_default())
    }

    pub fn read_retired_lane(&self, account: &PublicKey, lane: u16) -> Result<LaneEntry> {
        Ok(self.read_value(&keys::build_lane_key(account, lane))?.unwrap_or_default())
    }

    /// Returns the retired lanes in which `account` has a transaction, ascending.
    pub fn list_retired_lanes(&self, account: &PublicKey) -> Result<Vec<(u16, LaneEntry)>> {
        let decode_entry = |guard: fjall::Guard| {
            let (key, value) = guard.into_inner()?;
            Ok((u16::from_be_bytes(*key.last_chunk().expect("the key ends in a lane")), decode_value(&value)?))
        };
        self.snapshot.prefix(&self.keyspace, keys::build_lane_prefix(account)).map(decode_entry).collect()
    }

    /// Returns the first settlement or cancellation of `id` in a batch, and otherwise its latest outcome.
    pub fn find_outcome(&self, account: &PublicKey, id: &PaymentId) -> Result<Option<OutcomeEntry>> {
        self.read_value(&keys::build_payment_key(account, id))
    }

    /// Returns the settlement of a plain transaction with the idempotency key behind `id`.
    pub fn find_legacy_outcome(&self, account: &PublicKey, id: &PaymentId) -> Result<Option<OutcomeEntry>> {
        let nonce = u64::from_be_bytes(*id.0.first_chunk().expect("an id has 16 bytes"));
        self.read_value(&keys::build_legacy_payment_key(account, keys::select_retired_lane(id), nonce))
    }

    /// Returns the first `max_count` settled transfers with `key` from `first_height` on, oldest first.
    pub fn list_transfers(
        &self,
        key: ReferenceKey,
        first_height: u64,
        max_count: usize,
    ) -> Result<Vec<(Location, TransferEntry)>> {
        let [start, end] = [first_height, u64::MAX].map(|height| {
            keys::append_location(key.build_prefix(), Location { height, transaction_index: 0, operation_index: 0 })
        });
        let decode_entry = |guard: fjall::Guard| {
            let (key, value) = guard.into_inner()?;
            Ok((keys::parse_location(&key).expect("a key in the range ends in a location"), decode_value(&value)?))
        };
        self.snapshot.range(&self.keyspace, start..=end).take(max_count).map(decode_entry).collect()
    }

    /// Returns the block and the transaction of an entry, also after the store has pruned them.
    pub fn read_transaction(&self, location: Location) -> Result<(BlockSummary, TransactionId)> {
        let block = self.read_value(&keys::build_block_key(location.height))?;
        let found = block.zip(self.read_value(&keys::build_transaction_key(location))?);
        found.ok_or_else(|| IndexError::Inconsistent(format!("the transaction at {location:?} is missing")))
    }
}
