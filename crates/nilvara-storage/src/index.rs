//! The index from transaction slots and accounts to final blocks. It can be rebuilt from the log.
//!
//! Recent blocks have one sorted array each in memory. A background thread flushes these to a run, and another merges
//! runs of one level into one of the next. The log's runs cover consecutive ranges of heights. The fetched tier has an index of
//! its own, whose runs may leave gaps.

use std::{
    cmp::Reverse,
    ops::RangeInclusive,
    path::PathBuf,
    sync::{
        Arc, LazyLock,
        atomic::{AtomicBool, AtomicU64},
    },
};

use itertools::Itertools;
use nilvara_types::{Action, Content, LaneKey, Operation, Payload, PublicKey, Transaction};
use parking_lot::{Mutex, RwLock};
use siphasher::sip::SipHasher13;

use crate::{
    AccountSet, Result,
    directory::{list_files, remove_file},
    index_run::{Entry, MAX_HEIGHT, RUN_EXTENSION, Run, select_entries},
};

/// The keys of this many transactions are copied before any is hashed, so that the processor overlaps the cache misses.
const KEY_BATCH_LENGTH: usize = 64;

/// Part of the fetched tier's index key, so runs of another version are rebuilt. Those of version 0 may omit blocks.
const FETCHED_RUN_VERSION: u8 = 1;

/// A keyed hash, so that senders cannot choose colliding keys. The two kinds of key differ in length.
#[derive(Clone, Copy)]
struct KeyHasher(SipHasher13);

impl KeyHasher {
    fn hash_slot(&self, lane_key: &LaneKey, sequence: u64) -> u64 {
        let mut key = [0; 24];
        key[..16].copy_from_slice(&lane_key.0);
        key[16..].copy_from_slice(&sequence.to_le_bytes());
        self.0.hash(&key)
    }

    fn hash_account(&self, account: &PublicKey) -> u64 {
        self.0.hash(&account.0)
    }

    /// Returns one entry per transaction and one per distinct account, in ascending order.
    fn build_entries(&self, height: u64, transactions: &[Transaction]) -> Box<[Entry]> {
        let (mut entries, mut slots, mut accounts) =
            (Vec::with_capacity(transactions.len() * 3), Vec::new(), Vec::new());
        for (batch, first_index) in transactions.chunks(KEY_BATCH_LENGTH).zip((0..).step_by(KEY_BATCH_LENGTH)) {
            slots.extend(batch.iter().map(|transaction| (transaction.id().lane_key, transaction.id().sequence)));
            batch.iter().for_each(|transaction| collect_accounts(transaction, &mut accounts));
            for ((lane_key, sequence), index) in slots.drain(..).zip(first_index..) {
                entries.push(Entry::new(self.hash_slot(&lane_key, sequence), height, index));
            }
            entries.extend(accounts.drain(..).map(|account| Entry::new(self.hash_account(&account), height, 0)));
        }
        entries.sort_unstable();
        entries.dedup();
        entries.into()
    }
}

/// Appends the accounts whose balances or instructions `transaction` may change. The taker of an exchange is its sender or its
/// fee payer.
pub(crate) fn collect_accounts(transaction: &Transaction, accounts: &mut Vec<PublicKey>) {
    accounts.push(*transaction.sender());
    match transaction.content() {
        Content::Plain(plain) => {
            accounts.extend(plain.body.operations.iter().filter_map(|operation| match operation {
                Operation::Transfer(transfer) => Some(transfer.recipient),
                Operation::Exchange(exchange) => Some(exchange.terms.maker),
                Operation::Noop | Operation::WithdrawOffer(_) | Operation::SetPolicy(_) | Operation::Guard(_) => None,
            }))
        }
        Content::Batch(signed) => {
            let recipients = signed.batch.payments.iter().filter_map(|payment| match &payment.action {
                Action::Transfer(transfer) => Some(transfer.recipient),
                action => action.find_instruction().map(|instruction| *instruction.get_counterparty()),
            });
            accounts.extend(recipients.chain(signed.batch.fee_payer));
        }
    }
}

/// `buffer` must be empty.
pub fn names_any_account(transaction: &Transaction, accounts: &AccountSet, buffer: &mut Vec<PublicKey>) -> bool {
    collect_accounts(transaction, buffer);
    buffer.drain(..).any(|account| accounts.contains(&account))
}

type EntryBuilder = Box<dyn FnOnce() -> Box<[Entry]> + Send>;

pub struct IndexedBlock {
    pub height: u64,
    /// Built by the flushing thread, or by a reader that needs it earlier; never by the writer.
    pub entries: LazyLock<Box<[Entry]>, EntryBuilder>,
}

/// Both lists ascend by height, and `blocks` follows `runs`.
#[derive(Clone, Default)]
pub struct IndexView {
    pub runs: Vec<Arc<Run>>,
    pub blocks: Vec<Arc<IndexedBlock>>,
    /// The last height that is in a run or pruned.
    pub flushed_height: u64,
}

pub struct Index {
    pub directory: PathBuf,
    hasher: KeyHasher,
    view: RwLock<Arc<IndexView>>,
    pub is_closing: AtomicBool,
    pub allows_gaps: bool,
    /// The size of the inputs of a running merge, whose space it frees at its end.
    pub merging_bytes: AtomicU64,
    /// Keeps the fetched tier's set of segments constant while runs are built from it.
    pub coverage_lock: Mutex<()>,
}

impl Index {
    /// Keeps the runs that cover a prefix of `heights` without a gap, or with gaps if `allows_gaps`, and deletes all others.
    pub fn open(
        directory: PathBuf,
        index_key: [u8; 16],
        heights: RangeInclusive<u64>,
        allows_gaps: bool,
    ) -> Result<Self> {
        let index_key = if allows_gaps { index_key.map(|byte| byte ^ FETCHED_RUN_VERSION) } else { index_key };
        let mut runs = Vec::new();
        for path in list_files(&directory, RUN_EXTENSION)? {
            match Run::open(&path) {
                Err(error) if error.is_damage() => {
                    tracing::warn!(%error, "rebuilding an index run from the log");
                    remove_file(&path)?;
                }
                run => runs.push(run?),
            }
        }
        runs.sort_by_key(|run| (run.header.first_height, Reverse(run.header.last_height)));
        let mut view = IndexView { flushed_height: heights.start() - 1, ..IndexView::default() };
        for run in runs {
            let header = run.header;
            let is_next = header.get_heights().contains(&(view.flushed_height + 1))
                || (allows_gaps && header.first_height > view.flushed_height);
            if is_next && header.last_height <= *heights.end() && header.index_key == index_key {
                view.flushed_height = header.last_height;
                view.runs.push(Arc::new(run));
            } else {
                run.file.remove_file()?;
            }
        }
        let hasher = KeyHasher(SipHasher13::new_with_key(&index_key));
        Ok(Self {
            directory,
            hasher,
            view: RwLock::new(Arc::new(view)),
            is_closing: AtomicBool::new(false),
            allows_gaps,
            merging_bytes: AtomicU64::new(0),
            coverage_lock: Mutex::default(),
        })
    }

    pub fn get_flushed_height(&self) -> u64 {
        self.view.read().flushed_height
    }

    pub fn get_view(&self) -> Arc<IndexView> {
        self.view.read().clone()
    }

    pub fn update_view(&self, update: impl FnOnce(&mut IndexView)) {
        update(Arc::make_mut(&mut self.view.write()));
    }

    /// Calls `resolve` on the entries with the slot's hash, recent ones first, until it returns a value.
    pub fn find_slot<T>(
        &self,
        lane_key: &LaneKey,
        sequence: u64,
        resolve: impl Fn(Entry) -> Result<Option<T>>,
    ) -> Result<Option<T>> {
        let (view, key_hash) = (self.get_view(), self.hasher.hash_slot(lane_key, sequence));
        let range = Entry::new(key_hash, 0, 0)..=Entry::new(key_hash, MAX_HEIGHT, 0);
        let in_memory = view.blocks.iter().rev().flat_map(|block| select_entries(&block.entries, &range)).map(Ok);
        let on_disk = view.runs.iter().rev().map(|run| run.find_entries(&range, usize::MAX)).flatten_ok();
        in_memory.chain(on_disk).find_map(|entry| entry.and_then(&resolve).transpose()).transpose()
    }

    pub fn find_account_heights(
        &self,
        account: &PublicKey,
        heights: RangeInclusive<u64>,
        max_count: usize,
    ) -> Result<Vec<u64>> {
        let (view, key_hash) = (self.get_view(), self.hasher.hash_account(account));
        let range = Entry::new(key_hash, *heights.start(), 0)..=Entry::new(key_hash, *heights.end(), 0);
        let mut entries = Vec::new();
        for run in &view.runs {
            let overlaps = run.header.first_height <= *heights.end() && run.header.last_height >= *heights.start();
            if overlaps && entries.len() < max_count {
                entries.extend(run.find_entries(&range, max_count - entries.len())?);
            }
        }
        let blocks = view.blocks.iter().filter(|block| heights.contains(&block.height));
        let in_memory = blocks.flat_map(|block| select_entries(&block.entries, &range));
        Ok(entries.into_iter().chain(in_memory).take(max_count).map(Entry::height).collect())
    }

    pub fn get_key(&self) -> [u8; 16] {
        self.hasher.0.key()
    }

    pub fn build_entries(&self, height: u64, transactions: &[Transaction]) -> Box<[Entry]> {
        self.hasher.build_entries(height, transactions)
    }

    /// Adds a block above all others, in memory.
    pub fn push_block(&self, height: u64, payload: Payload) {
        let hasher = self.hasher;
        let build_entries: EntryBuilder = Box::new(move || hasher.build_entries(height, &payload));
        let block = Arc::new(IndexedBlock { height, entries: LazyLock::new(build_entries) });
        self.update_view(|view| view.blocks.push(block));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::index_run::RunHeader;

    #[test]
    fn the_fetched_index_deletes_the_runs_of_release_c5a38ba_which_may_omit_blocks() {
        let (directory, index_key) = (tempfile::tempdir().unwrap(), [7; 16]);
        let header = RunHeader { index_key, first_height: 1, last_height: 9, level: 0, entry_count: 0 };
        Run::create(directory.path(), header, std::iter::empty(), || Ok(())).unwrap();
        let count_runs = |is_fetched| {
            Index::open(directory.path().into(), index_key, 1..=9, is_fetched).unwrap().get_view().runs.len()
        };
        assert_eq!([false, true].map(count_runs), [1, 0]);
    }
}
