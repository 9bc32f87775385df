//! The embedded store. All entries share one keyspace, because only then does a crash leave a prefix of the write batches.

use std::{fs, panic, path::Path, sync::Arc};

use fjall::{
    CompressionType, Database, Keyspace, KeyspaceCreateOptions, OwnedWriteBatch, Readable,
    compaction::Leveled,
    config::{CompressionPolicy, PartitioningPolicy, PinningPolicy},
};
use nilvara_storage::BlockSummary;
use nilvara_types::encode;
use rangemap::RangeSet;

use crate::{
    IndexError, IndexView, Result,
    block_writer::BlockWriter,
    entries::{Coverage, decode_value},
    keys::{COMMIT_PREFIX, COVERAGE_KEY, build_commit_key},
    manifest::verify_manifests,
};

const CACHE_BYTES: u64 = 32 << 20;
const MEMTABLE_BYTES: u64 = 32 << 20;
/// Small enough that level 1 is no larger than the level 0 that each compaction merges into it.
const TABLE_BYTES: u64 = 16 << 20;
const LEVEL_RATIO: f32 = 6.0;
/// The smallest value that the library accepts.
const JOURNAL_BYTES: u64 = 64 << 20;
const MAX_OPEN_ATTEMPTS: u64 = 3;
/// More than the blocks with transactions that two memtables can hold.
const COMMIT_SLOT_COUNT: u64 = 1 << 18;
const MAX_OPEN_FILE_COUNT: usize = 64;

/// The only writer of an index.
pub struct IndexDatabase {
    database: Database,
    keyspace: Keyspace,
    pub(crate) coverage: Coverage,
}

impl IndexDatabase {
    /// `directory` must exist.
    ///
    /// A panic of the library on unforeseen damage aborts a release build. A file therefore counts the attempts
    /// that have not returned, and this reports damage before the node can fail for good.
    pub fn open(directory: &Path) -> Result<Self> {
        let (is_new, attempts_path) = (fs::read_dir(directory)?.next().is_none(), directory.join("open-attempts"));
        let attempt_count = fs::metadata(&attempts_path).map_or(0, |metadata| metadata.len());
        if attempt_count >= MAX_OPEN_ATTEMPTS {
            return Err(IndexError::Inconsistent(format!(
                "the process has ended in {attempt_count} attempts to open it"
            )));
        }
        fs::File::create(&attempts_path)?.set_len(attempt_count + 1)?;
        let result = panic::catch_unwind(|| {
            verify_manifests(directory)?;
            // A new journal is a sparse file of 64 MiB, which a copy of the directory would fill. Opening it again truncates it.
            if is_new {
                Self::open_once(directory)?;
            }
            Self::open_once(directory)
        });
        fs::remove_file(attempts_path)?;
        result.unwrap_or_else(|_| Err(IndexError::Inconsistent("the database has panicked".into())))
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
        let coverage = keyspace.get(COVERAGE_KEY)?;
        // Without its journal the library restarts the sequence numbers, and snapshots then lack the stored entries.
        if database.snapshot().get(&keyspace, COVERAGE_KEY)? != coverage {
            return Err(IndexError::Inconsistent("the journal is missing".into()));
        }
        let coverage = coverage.map(|bytes| decode_value(&bytes)).transpose()?.unwrap_or_default();
        let database = Self { database, keyspace, coverage };
        database.check_commits()?;
        Ok(database)
    }

    /// No checksum covers the sequence number of a batch in the journal, so damage to it can drop or reorder one batch. Each block
    /// with transactions therefore writes its number into a ring of slots.
    fn check_commits(&self) -> Result<()> {
        let commit_count = self.coverage.commit_count;
        let (expected_numbers, mut slot_count) = (commit_count.saturating_sub(COMMIT_SLOT_COUNT)..commit_count, 0);
        let create_error =
            || IndexError::Inconsistent(format!("the journal does not match its {commit_count} commits"));
        for guard in self.keyspace.prefix(COMMIT_PREFIX) {
            if !expected_numbers.contains(&decode_value(&guard.value()?)?) {
                return Err(create_error());
            }
            slot_count += 1;
        }
        if slot_count == commit_count.min(COMMIT_SLOT_COUNT) { Ok(()) } else { Err(create_error()) }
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
        let mut coverage = Coverage { ranges: ranges.into_iter().collect(), ..self.coverage };
        if block.transaction_count > 0 {
            let number = coverage.commit_count;
            batch.insert(&self.keyspace, build_commit_key(number % COMMIT_SLOT_COUNT), encode(&number));
            coverage.commit_count += 1;
        }
        self.commit_batch(batch, &block, coverage)
    }

    /// Advances the index to `block` without covering it.
    pub(crate) fn skip_to_block(&mut self, block: &BlockSummary) -> Result<()> {
        self.commit_batch(self.database.batch(), block, self.coverage.clone())
    }

    fn commit_batch(
        &mut self,
        mut batch: OwnedWriteBatch,
        summary: &BlockSummary,
        mut coverage: Coverage,
    ) -> Result<()> {
        if summary.height > coverage.height {
            let BlockSummary { height, hash, timestamp_ms, .. } = *summary;
            coverage = Coverage { height, hash, timestamp_ms, ..coverage };
        }
        batch.insert(&self.keyspace, COVERAGE_KEY, encode(&coverage));
        batch.commit()?;
        self.coverage = coverage;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::path::PathBuf;

    use nilvara_api::TransactionResult;
    use nilvara_types::*;

    use super::*;

    const BLOCK_COUNT: u64 = 6;

    fn derive_id(height: u64) -> PaymentId {
        Hash::compute(Domain::KeyDerivation, &height).into()
    }

    /// Cancels one id per block. The first two thirds of the blocks are in tables, and the others in the journal.
    fn create_database(directory: &Path, key: &SecretKey) {
        let mut database = IndexDatabase::open(directory).unwrap();
        for height in 1..=BLOCK_COUNT {
            let batch = Batch {
                sender: key.public_key(),
                fee_payer: None,
                checked_height: 0,
                fee: 0,
                nonce: 0,
                is_atomic: false,
                is_long_lived: false,
                payments: vec![Payment::new(derive_id(height), None, Action::Cancel)],
            };
            let block = BlockSummary {
                height,
                hash: Hash::ZERO,
                timestamp_ms: 0,
                transaction_count: 1,
                encoded_length: None,
                risk: BlockRisk { vote_risk: None, signer_risk: 0.0 },
                ends_finalization: true,
            };
            let (mut writer, transaction) =
                (BlockWriter::new(database.create_view(), block), batch.sign(&Hash::ZERO, key));
            writer.add_transaction(TransactionResult { transaction: &transaction.unwrap(), rejections: &[] }).unwrap();
            database.commit_block(writer).unwrap();
            if [2, 4].contains(&height) {
                database.keyspace.rotate_memtable_and_wait().unwrap();
            }
        }
    }

    /// Returns the directories and files under `directory`, parents first, with the content of each file.
    fn read_tree(directory: &Path) -> Vec<(PathBuf, Option<Vec<u8>>)> {
        let read_entry = |path: PathBuf| match fs::read(&path) {
            Ok(content) => vec![(path, Some(content))],
            Err(_) => [vec![(path.clone(), None)], read_tree(&path)].concat(),
        };
        fs::read_dir(directory).unwrap().flat_map(|entry| read_entry(entry.unwrap().path())).collect()
    }

    fn check_database(directory: &Path, account: &PublicKey, context: &str) -> Result<()> {
        let view = IndexDatabase::open(directory)?.create_view();
        for height in 1..=BLOCK_COUNT {
            let is_found = view.find_outcome(account, &derive_id(height))?.is_some();
            assert_eq!(is_found, view.covers_heights(height..=height), "height {height}, {context}");
        }
        assert_eq!(view.read_account_counts(account)?.outcome_count, view.height(), "{context}");
        Ok(())
    }

    #[test]
    fn an_interrupted_creation_and_repeated_aborts_count_as_damage() {
        for (name, length, expected_damage) in
            [("0.jnl", 0, true), ("open-attempts", 2, false), ("open-attempts", 3, true)]
        {
            let directory = tempfile::tempdir().unwrap();
            fs::write(directory.path().join(name), vec![0; length]).unwrap();
            let error = IndexDatabase::open(directory.path()).err();
            assert_eq!(error.map(|error| error.is_damage()), expected_damage.then_some(true), "{name}");
        }
    }

    #[test]
    fn damage_to_any_file_is_reported_or_leaves_entries_that_match_the_coverage() {
        let (directory, key) = (tempfile::tempdir().unwrap(), SecretKey::derive_insecure("test", 0));
        create_database(directory.path(), &key);
        let tree = read_tree(directory.path());
        for (damaged_path, content) in tree.iter().filter_map(|(path, content)| Some((path, content.as_ref()?))) {
            let flip_bit = |index: usize| {
                let mut content = content.clone();
                content.get_mut(index).into_iter().for_each(|byte| *byte ^= 0x10);
                Some(content)
            };
            let flipped = (0..content.len()).step_by(content.len() / 40 + 1).map(flip_bit);
            let variants =
                [None, Some(Vec::new()), Some(content[..content.len() / 2].to_vec())].into_iter().chain(flipped);
            for (index, variant) in variants.enumerate() {
                let copy = tempfile::tempdir().unwrap();
                for (path, content) in &tree {
                    let target = copy.path().join(path.strip_prefix(directory.path()).unwrap());
                    match (content, &variant) {
                        (None, _) => fs::create_dir(target).unwrap(),
                        (Some(content), _) if path != damaged_path => fs::write(target, content).unwrap(),
                        (_, Some(content)) => fs::write(target, content).unwrap(),
                        (_, None) => {}
                    }
                }
                let context = format!("{} variant {index}", damaged_path.display());
                if let Err(error) = check_database(copy.path(), &key.public_key(), &context) {
                    assert!(error.is_damage(), "{context}: {error}");
                    // A panic aborts a release build. Those of the journal are debug assertions.
                    let is_journal = damaged_path.extension().is_some_and(|extension| extension == "jnl");
                    assert!(is_journal || !error.to_string().contains("panicked"), "{context}: {error}");
                }
            }
        }
    }
}
