//! The thread that follows the final height, and then fills the gaps below it from the blocks that the store holds.

use std::{
    fs,
    path::PathBuf,
    sync::{Arc, atomic::Ordering},
    thread,
    time::{Duration, Instant},
};

use nilvara_api::TransactionResult;
use nilvara_storage::{BlockSummary, Lookup, StoreReader, read_available_bytes};
use rangemap::RangeSet;

use crate::{BlockWriter, IndexDatabase, IndexError, IndexOptions, Result, handle::SharedState};

/// The prefix of a database's directory. The index deletes any other format, and rebuilds it.
const FORMAT_PREFIX: &str = "v1-";
/// An index that is further behind jumps to the final height, so that it answers for most accounts at once.
const MAX_LAG_HEIGHTS: u64 = 256;
/// Transactions per read, because one decoded block can take over 100 MiB.
const CHUNK_LENGTH: u32 = 128;
const RETAINED_VIEW_COUNT: usize = 32;
/// How often the index searches for blocks that the store has fetched or repaired.
const SCAN_INTERVAL: Duration = Duration::from_millis(500);
const RETRY_INTERVAL: Duration = Duration::from_secs(5);

pub struct Indexer {
    pub shared: Arc<SharedState>,
    pub store: StoreReader,
    pub options: IndexOptions,
}

impl Indexer {
    /// No error stops the node, because finality does not depend on the index.
    pub fn run_until_stopped(self) {
        (self.options.initialize_thread)();
        let (mut is_damaged, mut retry_time) = (false, Instant::now());
        while !self.shared.is_stopping.load(Ordering::SeqCst) {
            if Instant::now() < retry_time {
                thread::park_timeout(SCAN_INTERVAL);
                continue;
            }
            let result = self.select_directory(is_damaged).and_then(|directory| self.maintain_database(directory));
            self.shared.state.send_replace(Default::default());
            if let Err(error) = result {
                let is_first_damage = error.is_damage() && !is_damaged;
                is_damaged = error.is_damage();
                tracing::warn!(%error, is_rebuilding = is_damaged, "payment look-ups answer unknown until the index reopens");
                if !is_first_damage {
                    self.store.set_pruning_limit(None);
                    retry_time = Instant::now() + RETRY_INTERVAL;
                }
            }
        }
    }

    /// Returns the directory of the newest database, or of a new one if `is_damaged`, and deletes all others. A new database
    /// gets a new path, because readers may still hold the old one.
    fn select_directory(&self, is_damaged: bool) -> Result<PathBuf> {
        let root = &self.options.directory;
        fs::create_dir_all(root)?;
        let paths = fs::read_dir(root)?.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
        let parse_number =
            |path: &PathBuf| path.file_name()?.to_str()?.strip_prefix(FORMAT_PREFIX)?.parse::<u64>().ok();
        let number = paths.iter().filter_map(parse_number).max().unwrap_or(0) + u64::from(is_damaged);
        let directory = root.join(format!("{FORMAT_PREFIX}{number}"));
        fs::create_dir_all(&directory)?;
        paths.iter().filter(|path| path.is_dir() && **path != directory).try_for_each(fs::remove_dir_all)?;
        Ok(directory)
    }

    fn maintain_database(&self, directory: PathBuf) -> Result<()> {
        self.check_free_space()?;
        self.store.set_pruning_limit(Some(0));
        let mut database = IndexDatabase::open(&directory)?;
        self.shared.is_damaged.store(false, Ordering::SeqCst);
        let (mut gaps, mut scan_time) = (RangeSet::new(), Instant::now());
        while !self.shared.is_stopping.load(Ordering::SeqCst) {
            if self.shared.is_damaged.load(Ordering::SeqCst) {
                return Err(IndexError::Inconsistent("a look-up has found damage".into()));
            }
            let (height, final_height) = (database.coverage.height, self.shared.final_height.load(Ordering::SeqCst));
            self.check_last_block(&database)?;
            let next_height = if final_height > height + MAX_LAG_HEIGHTS { final_height } else { height + 1 };
            let has_advanced = height < final_height && self.advance_index(&mut database, next_height, final_height)?;
            if Instant::now() >= scan_time || database.coverage.height > height + 1 {
                if !fs::exists(&directory)? {
                    return Err(IndexError::Inconsistent(format!("{} was deleted", directory.display())));
                }
                self.check_free_space()?;
                if gaps.is_empty() || has_advanced && database.coverage.height > height + 1 {
                    gaps = self.find_gaps(&database);
                }
                scan_time = Instant::now() + SCAN_INTERVAL;
            }
            let gap_height = gaps.first().map(|gap| gap.start).filter(|_| !has_advanced);
            if let Some(gap_height) = gap_height {
                gaps.remove(gap_height..gap_height + 1);
                self.add_block(&mut database, gap_height)?;
            }
            let first_needed_height = gaps.first().map_or(database.coverage.height + 1, |gap| gap.start);
            self.store.set_pruning_limit(Some(first_needed_height));
            // An index that is ahead of a restored log cannot be compared with it yet.
            if database.coverage.height <= final_height {
                self.publish_view(&database, !gaps.is_empty());
            }
            if !has_advanced && gap_height.is_none() {
                thread::park_timeout(SCAN_INTERVAL);
            }
        }
        Ok(())
    }

    fn check_free_space(&self) -> Result<()> {
        let min_free_bytes = self.options.min_free_bytes;
        match read_available_bytes(&self.options.directory) {
            Ok(available_bytes) if available_bytes < min_free_bytes => {
                let message = format!("{available_bytes} bytes are free, expected at least {min_free_bytes}");
                Err(std::io::Error::new(std::io::ErrorKind::StorageFull, message).into())
            }
            _ => Ok(()),
        }
    }

    /// Fails if the index is of another history than the store, such as after a copy of one of the two.
    fn check_last_block(&self, database: &IndexDatabase) -> Result<()> {
        match self.read_summary(database.coverage.height) {
            Some(BlockSummary { height, hash, .. }) if hash != database.coverage.hash => {
                Err(IndexError::Inconsistent(format!("the store has another block at height {height}")))
            }
            _ => Ok(()),
        }
    }

    fn read_summary(&self, height: u64) -> Option<BlockSummary> {
        self.store.read_summary(height).ok()?.into_option()
    }

    /// Moves the index to the first block from `next_height` to `final_height` that the store knows, if there is one.
    fn advance_index(&self, database: &mut IndexDatabase, next_height: u64, final_height: u64) -> Result<bool> {
        let Some(summary) = (next_height..=final_height).find_map(|height| self.read_summary(height)) else {
            return Ok(false);
        };
        if !self.add_block(database, summary.height)? {
            database.skip_to_block(&summary)?;
        }
        Ok(true)
    }

    /// Returns false if the store cannot supply the payload. The height then remains a gap, and the store repairs damage.
    fn add_block(&self, database: &mut IndexDatabase, height: u64) -> Result<bool> {
        let Ok(Lookup::Found(summary)) = self.store.read_payload_summary(height) else { return Ok(false) };
        let mut writer = BlockWriter::new(database.create_view(), summary);
        for first_index in (0..summary.transaction_count).step_by(CHUNK_LENGTH as usize) {
            let lookup = self.store.read_transactions(height, first_index..first_index + CHUNK_LENGTH);
            let Ok(Lookup::Found(chunk)) = lookup else { return Ok(false) };
            for (transaction, rejections) in &chunk {
                writer.add_transaction(TransactionResult { transaction, rejections })?;
            }
        }
        database.commit_block(writer)?;
        Ok(true)
    }

    /// Returns the heights up to that of the index which the store holds and the index lacks.
    fn find_gaps(&self, database: &IndexDatabase) -> RangeSet<u64> {
        let heights = 1..database.coverage.height + 1;
        let gaps = RangeSet::from_iter(RangeSet::from_iter(database.coverage.ranges.iter().cloned()).gaps(&heights));
        if gaps.is_empty() {
            return gaps;
        }
        let held_ranges = self.store.list_held_ranges().into_iter();
        &gaps & &RangeSet::from_iter(held_ranges.map(|range| *range.start()..range.end().saturating_add(1)))
    }

    fn publish_view(&self, database: &IndexDatabase, is_filling_gaps: bool) {
        let view = Arc::new(database.create_view());
        self.shared.state.send_if_modified(|state| {
            let has_same_height = state.views.pop_back_if(|last| last.height() == view.height()).is_some();
            state.views.push_back(view);
            state.views.drain(..state.views.len().saturating_sub(RETAINED_VIEW_COUNT));
            std::mem::replace(&mut state.is_filling_gaps, is_filling_gaps) != is_filling_gaps || !has_same_height
        });
    }
}
