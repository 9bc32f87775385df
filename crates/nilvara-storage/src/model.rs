//! The values that the store accepts and returns.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_types::{BlockRisk, Certificate, ExecutedBlock, Hash, PublicKey, Rejection, Transaction};

use crate::ArchiveOptions;

pub type AccountSet = foldhash::HashSet<PublicKey>;

#[derive(Clone, Debug)]
pub struct StoreOptions {
    /// A commit that brings the active segment to this size starts a new segment.
    pub segment_bytes: u64,
    /// The number of recent heights that compaction leaves unchanged.
    pub certificate_heights: u64,
    /// The index writes its entries to disk once this many are in memory. An entry takes 16 bytes.
    pub index_flush_entry_count: usize,
    /// How many times index runs are merged. The default limits a run, and so the free disk space that a merge needs,
    /// to about 35 GB. With 0 the index saves some CPU, but a look-up slows down in proportion to the history, which
    /// suits only a short retention. See `journal/storage.md`.
    pub max_index_level: u8,
    /// The free space that index merges leave to the log. The fetched tier leaves an eighth of it, and snapshots a 256th,
    /// because only they let pruning advance.
    pub reserved_bytes: u64,
    /// [`Store::prune_history`](crate::Store::prune_history) deletes blocks more than this many heights below the last.
    pub retained_heights: Option<u64>,
    /// It also deletes the oldest blocks while the file system has less free space than this.
    pub min_free_bytes: u64,
    /// With an archive, no block is deleted that it lacks.
    pub archive: Option<Arc<ArchiveOptions>>,
    /// The accounts whose whole history stays on the local disk.
    pub served_accounts: Option<Arc<AccountSet>>,
    /// The key whose signing state the store's key takes over.
    pub previous_key: Option<PublicKey>,
    /// Returns false for a signing state that itself records that its disk may be a backup.
    pub is_complete_state: fn(&[u8]) -> bool,
    /// Runs first in each background thread.
    pub initialize_thread: fn(),
}

impl StoreOptions {
    pub(crate) fn get_retained_height(&self, stored_height: u64) -> u64 {
        self.retained_heights.map_or(0, |height_count| stored_height.saturating_sub(height_count))
    }
}

impl Default for StoreOptions {
    fn default() -> Self {
        Self {
            segment_bytes: 64 << 20,
            certificate_heights: 1_024,
            index_flush_entry_count: 1 << 19,
            max_index_level: 4,
            reserved_bytes: 256 << 20,
            retained_heights: None,
            min_free_bytes: 0,
            archive: None,
            served_accounts: None,
            previous_key: None,
            is_complete_state: |_| true,
            initialize_thread: || (),
        }
    }
}

/// The durable state that opening a store found.
#[derive(Clone, Debug, PartialEq)]
pub struct Recovered {
    /// `None` if the directory holds no signing state of the key.
    pub signing_state: Option<Vec<u8>>,
    /// The key's signing state of storage format 1, which is empty if the key never signed.
    pub legacy_signing_state: Option<Vec<u8>>,
    /// Whether the key is new, or this directory is the one that stored its last signing state.
    pub is_disk_trusted: bool,
    /// Whether [`Store::retire_key`](crate::Store::retire_key) has ended the key's signing.
    pub is_retired: bool,
    /// The keys that have run in this directory, and that the store was not opened with.
    pub unconfigured_keys: Vec<PublicKey>,
    /// The height of the last committed block.
    pub stored_height: u64,
    /// The height and hash of the last block that the node has reported final.
    pub final_block: (u64, Hash),
    /// The stored blocks that extend the last committed block, parents first.
    pub tentative_blocks: Vec<ExecutedBlock>,
    /// Two conflicting certificates, and the lowest height that their conflict may touch.
    pub conflict: Option<(Box<[Certificate; 2]>, u64)>,
}

/// The result of a read by height.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Lookup<T> {
    Found(T),
    /// The height is final, but it is 0, or was pruned, or was skipped by an installed snapshot.
    NotHeld,
    NotFinal,
}

impl<T> Lookup<T> {
    pub fn into_option(self) -> Option<T> {
        match self {
            Self::Found(value) => Some(value),
            Self::NotHeld | Self::NotFinal => None,
        }
    }
}

/// What the store knows about a final block without reading it.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct BlockSummary {
    pub height: u64,
    pub hash: Hash,
    pub timestamp_ms: u64,
    pub transaction_count: u32,
    /// The length of the encoded [`ExecutedBlock`]; `None` for an installed snapshot's block, which has no payload.
    pub encoded_length: Option<u64>,
    pub risk: BlockRisk,
    /// Whether this is the last block of a finalization, and so has the shortest proof until it is compacted.
    pub ends_finalization: bool,
}

/// A transaction of a block, and its entries in the block's rejections.
pub type ExecutedTransaction = (Transaction, Vec<Rejection>);

/// A block, and some of its transactions by ascending index.
pub type AccountTransactions = (BlockSummary, Vec<(u32, ExecutedTransaction)>);

/// A transaction in a final block.
#[derive(Clone, Debug, PartialEq)]
pub struct FinalTransaction {
    pub block: BlockSummary,
    pub index: u32,
    pub transaction: Transaction,
    pub rejections: Vec<Rejection>,
}
