//! The embedded store. All entries share one keyspace, because only then does a crash leave a prefix of the write batches.

use std::{ops::Range, path::Path, sync::Arc};

use fjall::{
    CompressionType, Database, Keyspace, KeyspaceCreateOptions, OwnedWriteBatch,
    compaction::Leveled,
    config::{CompressionPolicy, PartitioningPolicy, PinningPolicy},
};
use nilvara_storage::BlockSummary;
use nilvara_types::encode;
use rangemap::RangeSet;

use crate::{
    IndexView, Result,
    block_writer::BlockWriter,
    entries::{Coverage, decode_value},
    keys::COVERAGE_KEY,
};

const CACHE_BYTES: u64 = 32 << 20;
const MEMTABLE_BYTES: u64 = 32 << 20;
/// Small enough that level 1 is no larger than the level 0 that each compaction merges into it.
const TABLE_BYTES: u64 = 16 << 20;
const LEVEL_RATIO: f32 = 6.0;
/// The smallest value that the library accepts.
const JOURNAL_BYTES: u64 = 64 << 20;
const MAX_OPEN_FILE_COUNT: usize = 64;

/// The only writer of an index.
pub struct IndexDatabase {
    database: Database,
    keyspace: Keyspace,
    pub(crate) coverage: Coverage,
}

impl IndexDatabase {
    /// `directory` must exist.
    pub fn open(directory: &Path) -> Result<Self> {
        // A new journal is a sparse file of 64 MiB, which a copy of the directory would fill. Opening it again truncates it.
        if std::fs::read_dir(directory)?.next().is_none() {
            Self::open_once(directory)?;
        }
        Self::open_once(directory)
    }

    fn open_once(directory: &Path) -> Result<Self> {
        let database = Database::builder(directory)
            .cache_size(CACHE_BYTES)
            .max_journaling_size(JOURNAL_BYTES)
            .max_cached_files(Some(MAX_OPEN_FILE_COUNT))
            .journal_compression(CompressionType::None)
            .worker_threads(2)
            .open()?;
        // Partitions keep the memory bounded: a look-up that misses the cache reads 4 KiB of a filter instead of all of it.
        let build_options = || {
            let strategy =
                Leveled::default().with_table_target_size(TABLE_BYTES).with_level_ratio_policy(vec![LEVEL_RATIO]);
            KeyspaceCreateOptions::default()
                .max_memtable_size(MEMTABLE_BYTES)
                .data_block_compression_policy(CompressionPolicy::all(CompressionType::None))
                .compaction_strategy(Arc::new(strategy))
                .filter_block_pinning_policy(PinningPolicy::new([true, false]))
                .index_block_pinning_policy(PinningPolicy::new([true, false]))
                .filter_block_partitioning_policy(PartitioningPolicy::new([false, true]))
                .index_block_partitioning_policy(PartitioningPolicy::new([false, true]))
        };
        let keyspace = database.keyspace("entries", build_options)?;
        let coverage = keyspace.get(COVERAGE_KEY)?.map(|bytes| decode_value(&bytes)).transpose()?.unwrap_or_default();
        Ok(Self { database, keyspace, coverage })
    }

    pub fn create_view(&self) -> IndexView {
        IndexView::new(self.database.snapshot(), self.keyspace.clone(), self.coverage.clone())
    }

    /// Adds a block at any height, once `writer` has all its transactions. Does not wait for an fsync.
    pub fn commit_block(&mut self, writer: BlockWriter) -> Result<()> {
        let (block, mut batch) = (writer.block, self.database.batch());
        writer.into_entries()?.into_iter().for_each(|(key, value)| batch.insert(&self.keyspace, key, value));
        let mut ranges = RangeSet::from_iter(self.coverage.ranges.iter().cloned());
        ranges.insert(block.height..block.height + 1);
        self.commit_batch(batch, &block, ranges.into_iter().collect())
    }

    /// Advances the index to `block` without covering it.
    pub(crate) fn skip_to_block(&mut self, block: &BlockSummary) -> Result<()> {
        self.commit_batch(self.database.batch(), block, self.coverage.ranges.clone())
    }

    fn commit_batch(
        &mut self,
        mut batch: OwnedWriteBatch,
        summary: &BlockSummary,
        ranges: Vec<Range<u64>>,
    ) -> Result<()> {
        let mut coverage = Coverage { ranges, ..self.coverage };
        if summary.height > coverage.height {
            let BlockSummary { height, hash, timestamp_ms, .. } = *summary;
            coverage = Coverage { height, hash, timestamp_ms, ranges: coverage.ranges };
        }
        batch.insert(&self.keyspace, COVERAGE_KEY, encode(&coverage));
        batch.commit()?;
        self.coverage = coverage;
        Ok(())
    }
}
