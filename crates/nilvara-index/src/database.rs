//! The tables and their coverage. A new table stays in memory until a flush, so a crash loses the last blocks' entries together
//! with their coverage, and the index derives them again.

use std::{
    fs, io,
    ops::Range,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use foldhash::HashSet;
use itertools::Itertools;
use nilvara_storage::{AccountSet, BlockSummary, StoreReader, read_available_bytes};
use nilvara_types::PublicKey;
use parking_lot::Mutex;
use rangemap::RangeSet;

use crate::{
    AccountView, IndexError, Result, TableBuilder,
    absence_cache::AbsenceCache,
    keys::{AccountHash, Key, KeyHasher},
    manifest::{AccountMark, Coverage, Manifest, discard_files, update_ranges},
    table::{Table, TableInfo, TableWriter, get_table_path, scan_tables},
};

const MIN_FREE_BYTES: u64 = 8 << 20;
pub(crate) const FLUSH_BYTES: u64 = 8 << 20;
/// Also the limit on the heights between two flushes, for which pruning waits.
const FLUSH_TABLE_COUNT: usize = 32;
/// The number of tables of one size class that are merged, and the ratio of two classes.
const MERGE_FACTOR: usize = 6;
/// The limit of the smallest size class.
const SMALL_TABLE_BYTES: u64 = 64 << 10;
/// Entries between two checks of a merge's free space.
const SPACE_CHECK_INTERVAL: u64 = 1 << 15;
const MAX_MARK_COUNT: usize = 1 << 14;
/// An account that is not served is retained for this many heights after its last look-up, which is several days.
const MARK_LIFETIME_HEIGHTS: u64 = 1 << 21;

#[derive(Clone)]
pub struct IndexOptions {
    pub directory: PathBuf,
    /// The index writes nothing that leaves less free space, except the copies for which pruning waits.
    pub min_free_bytes: u64,
    /// Whether the store may delete blocks, so that the index must copy the transactions.
    pub stores_bodies: bool,
    /// If this is not empty, the index drops the other accounts' old entries.
    pub served_accounts: Arc<AccountSet>,
    /// Runs first in each of the index's threads.
    pub initialize_thread: fn(),
}

impl IndexOptions {
    pub fn new(data_directory: &Path, store_options: &nilvara_storage::StoreOptions) -> Self {
        Self {
            directory: data_directory.join("payment-index"),
            min_free_bytes: (store_options.min_free_bytes / 2).max(MIN_FREE_BYTES),
            stores_bodies: store_options.min_free_bytes > 0 || store_options.retained_heights.is_some(),
            served_accounts: store_options.served_accounts.clone().unwrap_or_default(),
            initialize_thread: store_options.initialize_thread,
        }
    }

    /// Deletes an index without copies if its node starts to prune and lacks the space for them. Does so only while `store` has every block.
    pub fn free_pointer_tables(&self, store: &StoreReader) -> Result<()> {
        let is_short = read_available_bytes(&self.directory).is_ok_and(|byte_count| byte_count < self.min_free_bytes);
        if !(self.stores_bodies && is_short)
            || store.get_first_intact_height() > 1
            || Manifest::has_copy(&self.directory)?
        {
            return Ok(());
        }
        if Manifest::read(&self.directory, true)?.is_some_and(|manifest| !manifest.coverage.has_bodies()) {
            discard_files(&self.directory, false)?;
        }
        Ok(())
    }

    /// Returns whether the tables may have the only copy of a transaction, from this run or from an earlier one.
    pub(crate) fn has_bodies(&self) -> io::Result<bool> {
        Ok(self.stores_bodies || Manifest::has_copy(&self.directory)?)
    }
}

struct State {
    coverage: Coverage,
    tables: Arc<Vec<Arc<Table>>>,
    /// The coverage in the manifest.
    stored_coverage: Coverage,
    discard_count: u64,
    /// The number of changes of `tables`.
    generation: u64,
}

impl State {
    fn edit_tables(&mut self) -> &mut Vec<Arc<Table>> {
        self.generation += 1;
        Arc::make_mut(&mut self.tables)
    }

    fn add_tables(&mut self, tables: impl IntoIterator<Item = Arc<Table>>) {
        for table in tables {
            table.generation.store(self.generation + 1, Ordering::SeqCst);
            self.edit_tables().push(table);
        }
    }
}

pub struct IndexDatabase {
    pub(crate) options: IndexOptions,
    hasher: KeyHasher,
    served_hash: u64,
    /// See [`IndexOptions::has_bodies`].
    has_bodies: bool,
    state: Mutex<State>,
    absences: Arc<AbsenceCache>,
    /// Held during a write. A reader never waits for it.
    manifest_lock: Mutex<()>,
    /// Ends the merges and the fetches.
    pub(crate) is_closed: AtomicBool,
    /// Whether a table has been found damaged since the last attempt to recover the damaged tables.
    pub(crate) has_new_damage: AtomicBool,
}

/// The inputs of a merge, and the accounts that it retains at `dropped_heights`.
pub(crate) struct Merge {
    pub tables: Vec<Arc<Table>>,
    dropped_heights: Range<u64>,
    retained_accounts: HashSet<AccountHash>,
}

impl Merge {
    pub fn new(tables: Vec<Arc<Table>>) -> Self {
        Self { tables, dropped_heights: 0..0, retained_accounts: HashSet::default() }
    }
}

/// Returns the smallest tables of which there are enough of one size class.
pub(crate) fn select_similar_tables<'a>(tables: impl Iterator<Item = &'a Arc<Table>>) -> Option<Vec<Arc<Table>>> {
    let get_class = |table: &Arc<Table>| (table.byte_count / SMALL_TABLE_BYTES).checked_ilog(MERGE_FACTOR as u64);
    let classes = tables.cloned().into_group_map_by(get_class).into_iter();
    classes.filter(|class| class.1.len() >= MERGE_FACTOR).min_by_key(|class| class.0).map(|class| class.1)
}

fn log_damaged_table(TableInfo { first_height, last_height, .. }: TableInfo, error: &IndexError) {
    tracing::warn!(%error, first_height, last_height, "replacing a table from its intact pages, the blocks and the peers");
}

impl IndexDatabase {
    pub fn open(options: IndexOptions) -> Result<Self> {
        fs::create_dir_all(&options.directory)?;
        let mut has_bodies = options.has_bodies()?;
        let manifest = Manifest::read(&options.directory, has_bodies)?;
        match &manifest {
            Some(manifest) => manifest.remove_other_files(&options.directory)?,
            None => discard_files(&options.directory, has_bodies)?,
        }
        let hasher = manifest.as_ref().map_or_else(|| KeyHasher(rand::random()), |manifest| manifest.hasher);
        let served_hash = options.served_accounts.iter().fold(0, |hash, account| hash ^ hasher.hash_value(account));
        let (mut coverage, mut tables) = (Coverage::default(), Vec::new());
        if let Some(manifest) = manifest {
            coverage = manifest.coverage;
            has_bodies |= coverage.has_bodies();
            if manifest.served_hash != served_hash {
                coverage.forget_dropped_heights();
            }
            if options.stores_bodies {
                coverage.remove_pointer_heights();
            }
            for info in manifest.tables {
                match Table::open(&options.directory, info) {
                    Err(error @ IndexError::Damaged(_)) => {
                        log_damaged_table(info, &error);
                        coverage.add_damaged_table(info);
                    }
                    table => tables.push(Arc::new(table?)),
                }
            }
        }
        let has_new_damage = (!coverage.damaged_tables.is_empty()).into();
        let state = State {
            stored_coverage: coverage.clone(),
            coverage,
            tables: tables.into(),
            discard_count: 0,
            generation: 0,
        };
        Ok(Self {
            options,
            hasher,
            served_hash,
            has_bodies,
            has_new_damage,
            state: state.into(),
            absences: Arc::default(),
            manifest_lock: ().into(),
            is_closed: false.into(),
        })
    }

    pub(crate) fn read_coverage<T>(&self, read: impl FnOnce(&Coverage) -> T) -> T {
        read(&self.state.lock().coverage)
    }

    pub(crate) fn read_stored_coverage<T>(&self, read: impl FnOnce(&Coverage) -> T) -> T {
        read(&self.state.lock().stored_coverage)
    }

    /// Returns the first height that only the local disk of `store` has, and that neither the stored tables nor
    /// `ignored_heights` cover. Pruning must keep the blocks from there on.
    pub fn find_pruning_limit(&self, store: &StoreReader, ignored_heights: &RangeSet<u64>) -> u64 {
        let covered_heights = &self.read_stored_coverage(Coverage::list_indexed_heights) | ignored_heights;
        let heights = &store.list_held_heights() & &RangeSet::from_iter(covered_heights.gaps(&(1..u64::MAX)));
        store.exclude_packed_heights(&heights).first().map_or(0, |heights| heights.start)
    }

    fn is_retained(&self, account: &PublicKey) -> bool {
        self.options.served_accounts.is_empty() || self.options.served_accounts.contains(account)
    }

    pub fn create_view(&self, account: PublicKey) -> AccountView {
        let (state, is_retained) = (self.state.lock(), self.is_retained(&account));
        let mark = state.coverage.marks.get(&account).copied();
        let first_retained_height =
            if is_retained { 0 } else { mark.map_or(u64::MAX, |mark| mark.first_retained_height) };
        AccountView {
            account,
            hasher: self.hasher,
            tables: state.tables.clone(),
            height: state.coverage.height,
            covered_heights: state.coverage.list_covered_heights(first_retained_height),
            mark: mark.unwrap_or_default(),
            is_retained,
            discard_count: state.discard_count,
            generation: state.generation,
            absences: self.absences.clone(),
        }
    }

    /// Keeps `account`, which has sent about `transaction_count` payments and plain transactions, from being dropped.
    pub fn record_use(&self, account: PublicKey, transaction_count: u64) {
        if transaction_count > 0 && !self.options.served_accounts.is_empty() {
            self.update_mark(
                &mut self.state.lock().coverage,
                account,
                AccountMark { transaction_count, ..AccountMark::default() },
            );
        }
    }

    fn update_mark(&self, coverage: &mut Coverage, account: PublicKey, new: AccountMark) {
        let first_retained_height = if self.is_retained(&account) { 0 } else { coverage.dropped_heights.end };
        let mark = coverage.marks.entry(account).or_insert(AccountMark { first_retained_height, ..new });
        mark.batch_height = mark.batch_height.max(new.batch_height);
        mark.plain_height = mark.plain_height.max(new.plain_height);
        mark.transaction_count = mark.transaction_count.max(new.transaction_count);
        mark.use_height = coverage.height;
    }

    pub fn create_builder(&self) -> TableBuilder {
        TableBuilder::new(self.hasher)
    }

    /// Adds a block at any height. Without `transactions`, the index advances to it but does not cover it.
    pub fn add_block(&self, block: &BlockSummary, transactions: Option<TableBuilder>) -> Result<()> {
        let (is_covered, mut builder) = (transactions.is_some(), transactions.unwrap_or_else(|| self.create_builder()));
        if block.transaction_count > 0 {
            builder.add_summary(block);
        }
        let table = builder.take_table(TableWriter::create(None, 0)?)?;
        let mut state = self.state.lock();
        state.add_tables(table);
        let coverage = &mut state.coverage;
        let heights = is_covered.then_some(block.height..block.height + 1);
        update_ranges(&mut coverage.ranges, |set| set.extend(heights.clone()));
        update_ranges(&mut coverage.pointer_ranges, |set| set.extend(heights.filter(|_| !self.options.stores_bodies)));
        if block.height > coverage.height {
            (coverage.height, coverage.hash) = (block.height, block.hash);
        }
        Ok(())
    }

    /// Adds `tables`, with which those of `view` have everything that `mark` states. Returns whether that still holds.
    pub(crate) fn add_account(&self, view: &AccountView, tables: Vec<Arc<Table>>, mark: AccountMark) -> bool {
        let mut state = self.state.lock();
        if state.discard_count != view.discard_count {
            return false;
        }
        state.add_tables(tables);
        self.update_mark(&mut state.coverage, view.account, mark);
        true
    }

    /// Stops using each table whose failed read fails again. Returns whether there is one.
    pub(crate) fn exclude_damaged_tables(&self) -> bool {
        let tables = self.state.lock().tables.clone();
        let damaged = Vec::from_iter(tables.iter().filter_map(|table| Some((table, table.confirm_damage()?))));
        for (table, error) in &damaged {
            let (_guard, state) = (self.manifest_lock.lock(), &mut *self.state.lock());
            let Some(index) = state.tables.iter().position(|other| Arc::ptr_eq(table, other)) else { continue };
            log_damaged_table(table.info, error);
            self.has_new_damage.store(true, Ordering::SeqCst);
            state.edit_tables().remove(index);
            state.coverage.add_damaged_table(table.info);
            state.stored_coverage.add_damaged_table(table.info);
            state.discard_count += 1;
        }
        !damaged.is_empty()
    }

    /// Stores `tables`, which have entries of the damaged table `info`. If `is_complete`, the manifest no longer lists that as
    /// damaged.
    pub(crate) fn add_recovered_tables(
        &self,
        info: TableInfo,
        tables: Vec<Arc<Table>>,
        is_complete: bool,
    ) -> Result<()> {
        let _guard = self.manifest_lock.lock();
        let state = self.state.lock();
        if !state.coverage.damaged_tables.contains(&info) {
            return Ok(());
        }
        let files = Vec::from_iter(state.tables.iter().filter(|table| table.is_listed()).chain(&tables).cloned());
        let mut coverage = state.stored_coverage.clone();
        drop(state);
        let is_kept = |other: &TableInfo| !is_complete || *other != info;
        coverage.damaged_tables.retain(is_kept);
        self.write_manifest(coverage, &files, &[], None)?;
        let mut state = self.state.lock();
        state.coverage.damaged_tables.retain(is_kept);
        state.add_tables(tables);
        Ok(())
    }

    pub(crate) fn count_memory_bytes(&self) -> u64 {
        self.state.lock().tables.iter().filter(|table| table.is_in_memory()).map(|table| table.byte_count).sum()
    }

    /// Returns to the manifest's tables and coverage, at the current height.
    pub(crate) fn discard_unstored_tables(&self) {
        let (_guard, state) = (self.manifest_lock.lock(), &mut *self.state.lock());
        state.edit_tables().retain(|table| table.is_listed());
        let Coverage { height, hash, .. } = state.coverage;
        state.coverage = Coverage { height, hash, ..state.stored_coverage.clone() };
        state.discard_count += 1;
    }

    /// On a full disk, small flushes let pruning return the space for the next ones.
    pub(crate) fn compute_flush_bytes(&self) -> u64 {
        let available_bytes = self.options.stores_bodies.then(|| read_available_bytes(&self.options.directory).ok());
        available_bytes
            .flatten()
            .map_or(FLUSH_BYTES, |byte_count| (byte_count / 8).clamp(SMALL_TABLE_BYTES, FLUSH_BYTES))
    }

    pub fn is_flush_due(&self) -> bool {
        self.count_memory_bytes() >= self.compute_flush_bytes() || {
            let state = self.state.lock();
            state.tables.iter().filter(|table| !table.is_listed()).count() >= FLUSH_TABLE_COUNT
                || state.coverage.height >= state.stored_coverage.height + FLUSH_TABLE_COUNT as u64
        }
    }

    pub(crate) fn has_unstored_changes(&self) -> bool {
        let state = self.state.lock();
        state.coverage != state.stored_coverage
    }

    /// Stores all tables and their coverage. Later merges drop the accounts that are neither served nor marked at `old_heights`.
    pub fn flush_tables(&self, old_heights: Range<u64>) -> Result<()> {
        let _guard = self.manifest_lock.lock();
        let (mut coverage, tables) = {
            let mut state = self.state.lock();
            self.update_retention(&mut state.coverage, old_heights);
            (state.coverage.clone(), state.tables.clone())
        };
        let (inputs, mut files): (Vec<_>, Vec<_>) = tables.iter().cloned().partition(|table| table.is_in_memory());
        let reserved_bytes = if self.options.stores_bodies { 0 } else { self.options.min_free_bytes };
        self.require_free_bytes(reserved_bytes.saturating_add(inputs.iter().map(|table| table.byte_count).sum()))?;
        let merge = Merge::new(inputs);
        let output = (!merge.tables.is_empty()).then(|| self.write_table(&merge)).transpose()?;
        files.extend(output.clone());
        let replaced =
            Vec::from_iter(coverage.damaged_tables.iter().copied().filter(|info| coverage.is_replaced(info)));
        coverage.damaged_tables.retain(|info| !replaced.contains(info));
        self.write_manifest(coverage, &files, &merge.tables, output)?;
        self.state.lock().coverage.damaged_tables.retain(|info| !replaced.contains(info));
        for path in replaced.iter().map(|info| get_table_path(&self.options.directory, info.number)) {
            tracing::info!("deleting the damaged {}, whose blocks are indexed again", path.display());
            fs::remove_file(path).ok();
        }
        Ok(())
    }

    /// Evicts the marks that are worth least, and extends the dropped heights.
    fn update_retention(&self, coverage: &mut Coverage, old_heights: Range<u64>) {
        let is_used = |mark: &AccountMark| mark.use_height + MARK_LIFETIME_HEIGHTS >= coverage.height;
        coverage.marks.retain(|account, mark| self.is_retained(account) || is_used(mark));
        let excess_count = coverage.marks.len().saturating_sub(MAX_MARK_COUNT);
        let ranks = coverage.marks.iter().map(|(account, mark)| (mark.transaction_count, *account));
        ranks.k_smallest(excess_count).for_each(|(_, account)| _ = coverage.marks.remove(&account));
        let end = old_heights.end.min(coverage.height + 1).max(coverage.dropped_heights.end);
        if !old_heights.is_empty() && old_heights.start < end {
            coverage.dropped_heights = old_heights.start..end;
        }
    }

    /// `files` are the tables of the new manifest, in which `output` replaces `inputs`. The caller holds `manifest_lock`.
    fn write_manifest(
        &self,
        coverage: Coverage,
        files: &[Arc<Table>],
        inputs: &[Arc<Table>],
        output: Option<Arc<Table>>,
    ) -> Result<()> {
        let tables = files.iter().map(|table| table.info).collect();
        let manifest = Manifest { hasher: self.hasher, served_hash: self.served_hash, coverage, tables };
        manifest.write(&self.options.directory, self.has_bodies)?;
        let generation = inputs.iter().map(|table| table.generation.load(Ordering::SeqCst)).max().unwrap_or(0);
        output.iter().for_each(|table| table.generation.store(generation, Ordering::SeqCst));
        let mut state = self.state.lock();
        files.iter().for_each(|table| table.set_listed(true));
        inputs.iter().for_each(|table| table.set_listed(false));
        let tables = state.edit_tables();
        tables.retain(|table| !inputs.iter().any(|input| Arc::ptr_eq(input, table)));
        tables.extend(output);
        state.stored_coverage = manifest.coverage;
        Ok(())
    }

    /// Returns a merge of stored tables that are not `busy_numbers`, or the rewrite of one whose heights are all dropped. No
    /// flush may be running, because its marks could be in neither coverage.
    pub(crate) fn select_merge(&self, busy_numbers: &HashSet<u64>) -> Option<Merge> {
        let state = self.state.lock();
        let dropped_heights = state.stored_coverage.dropped_heights.clone();
        let tables =
            state.tables.iter().filter(|table| table.is_listed() && !busy_numbers.contains(&table.info.number));
        let is_droppable = |table: &&Arc<Table>| {
            dropped_heights.contains(&table.info.last_height)
                && table.info.first_unfiltered_height <= table.info.last_height
        };
        let droppable = || tables.clone().find(is_droppable).map(|table| vec![table.clone()]);
        let tables = select_similar_tables(tables.clone()).or_else(droppable)?;
        let marked_accounts =
            Vec::from_iter(state.coverage.marks.keys().chain(state.stored_coverage.marks.keys()).copied());
        drop(state);
        let accounts = marked_accounts.iter().chain(self.options.served_accounts.iter());
        let hashes = accounts.map(|account| self.hasher.hash_account(account)).chain([AccountHash::BLOCKS]);
        Some(Merge { tables, dropped_heights, retained_accounts: hashes.collect() })
    }

    pub(crate) fn run_merge(&self, merge: &Merge) -> Result<()> {
        if merge.tables.len() > 1 {
            self.check_free_space(merge.tables.iter().map(|table| table.byte_count).sum())?;
        }
        let output = self.write_table(merge)?;
        let _guard = self.manifest_lock.lock();
        let state = self.state.lock();
        // A recovery can list the file of a damaged input again, so this merge must not delete it.
        if !merge.tables.iter().all(|input| state.tables.iter().any(|table| Arc::ptr_eq(input, table))) {
            return Ok(());
        }
        let is_kept =
            |table: &&Arc<Table>| table.is_listed() && !merge.tables.iter().any(|input| Arc::ptr_eq(input, table));
        let files = Vec::from_iter(state.tables.iter().filter(is_kept).chain([&output]).cloned());
        let coverage = state.stored_coverage.clone();
        drop(state);
        self.write_manifest(coverage, &files, &merge.tables, Some(output))
    }

    /// Runs every merge that is due in the calling thread.
    pub fn merge_tables(&self) -> Result<()> {
        std::iter::from_fn(|| self.select_merge(&HashSet::default())).try_for_each(|merge| self.run_merge(&merge))
    }

    pub(crate) fn write_table(&self, merge: &Merge) -> Result<Arc<Table>> {
        let Merge { tables, dropped_heights, retained_accounts } = merge;
        let mut writer = TableWriter::create(Some(&self.options.directory), dropped_heights.end)?;
        let mut entry_count = 0;
        scan_tables(tables, Key(0), |key, value| {
            entry_count += 1;
            if entry_count % SPACE_CHECK_INTERVAL == 0 && !tables[0].is_in_memory() {
                self.check_open()?;
                self.check_free_space(0)?;
            }
            if !dropped_heights.contains(&key.location().height) || retained_accounts.contains(&key.prefix().account())
            {
                writer.append_entry(key, value)?;
            }
            Ok(true)
        })?;
        writer.finish_table()
    }

    pub(crate) fn check_open(&self) -> io::Result<()> {
        if self.is_closed.load(Ordering::SeqCst) { Err(io::Error::other("it is closed")) } else { Ok(()) }
    }

    pub(crate) fn check_free_space(&self, byte_count: u64) -> io::Result<()> {
        self.require_free_bytes(self.options.min_free_bytes.saturating_add(byte_count))
    }

    fn require_free_bytes(&self, required_bytes: u64) -> io::Result<()> {
        match read_available_bytes(&self.options.directory) {
            Ok(available_bytes) if available_bytes < required_bytes => {
                let message = format!("{available_bytes} bytes are free, expected at least {required_bytes}");
                Err(io::Error::new(io::ErrorKind::StorageFull, message))
            }
            _ => Ok(()),
        }
    }
}
