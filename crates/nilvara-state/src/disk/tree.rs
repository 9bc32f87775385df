//! Records and leaves in an LSM tree. The tree has no journal and uses no memtable: each batch becomes sorted tables at once.
//!
//! The key of a record is the byte 0, the first 8 bytes of its position, the byte 0 or else the byte 1 and its member, and its
//! encoded key. That of a leaf is the byte 1 and its first position.

use std::{
    fs, io,
    ops::RangeInclusive,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use lsm_tree::{
    AbstractTree, AnyTree, Guard, SeqNo, SequenceNumberCounter, compaction::Leveled, config::PinningPolicy,
};
use parking_lot::RwLock;
use smallvec::SmallVec;

use super::{
    Shared,
    point_reads::{CONCURRENT_READ_COUNT, TableSet},
};
use crate::{Key, Position, Record, Result, StoreError, WriteBatch, record::PositionedRecord};

const RECORD_PREFIX: u8 = 0;
const LEAF_PREFIX: u8 = 1;
const POINTER_FILE: &str = "current";
const TABLE_DIRECTORY: &str = "tables";

impl From<lsm_tree::Error> for StoreError {
    fn from(error: lsm_tree::Error) -> Self {
        match error {
            lsm_tree::Error::Io(error) => error.into(),
            error => Self::Damaged(error.to_string()),
        }
    }
}

type TreeKey = SmallVec<[u8; 72]>;

fn encode_record_key(position: Position, key: &[u8]) -> TreeKey {
    let bytes = position.to_be_bytes();
    let has_member = bytes[8..12] != [0; 4];
    let mut head = [RECORD_PREFIX; 14];
    head[1..9].copy_from_slice(&bytes[..8]);
    head[9] = u8::from(has_member);
    head[10..].copy_from_slice(&bytes[8..12]);
    let mut tree_key = TreeKey::from_slice(&head);
    tree_key.truncate(if has_member { 14 } else { 10 });
    tree_key.extend_from_slice(key);
    tree_key
}

fn decode_record(tree_key: &[u8], value: &[u8]) -> Option<PositionedRecord> {
    let (prefix, rest) = tree_key.get(1..)?.split_first_chunk()?;
    let (member, key) = match rest.split_first()? {
        (0, key) => (&[0; 4], key),
        (_, rest) => rest.split_first_chunk()?,
    };
    let position =
        Position::from(u64::from_be_bytes(*prefix)) << 64 | Position::from(u32::from_be_bytes(*member)) << 32;
    Some((position, Record::from_parts(key, value)))
}

pub fn sync_directory(path: &Path) -> io::Result<()> {
    fs::File::open(path)?.sync_all()
}

/// Returns the name of the file that lists the tables. The library stores its checksum, but does not verify it.
fn verify_version_file(directory: &Path) -> Result<String> {
    let create_error =
        || StoreError::Damaged(format!("the list of tables in {} has a wrong checksum", directory.display()));
    let (number, checksum, checksum_type): (u64, u128, u8) =
        borsh::from_slice(&fs::read(directory.join(POINTER_FILE))?).map_err(|_| create_error())?;
    let name = format!("v{number}");
    (checksum_type == 0 && xxhash_rust::xxh3::xxh3_128(&fs::read(directory.join(&name))?) == checksum)
        .then_some(name)
        .ok_or_else(create_error)
}

/// Copies the file on a file system without hard links.
fn link_file(source: &Path, target: &Path) -> io::Result<()> {
    fs::hard_link(source, target).or_else(|_| fs::copy(source, target).and_then(|_| fs::File::open(target)?.sync_all()))
}

#[derive(Clone)]
pub struct Tree {
    tree: AnyTree,
    pub path: PathBuf,
    /// As of the last batch.
    disk_bytes: Arc<AtomicU64>,
    tables: Arc<RwLock<Arc<TableSet>>>,
    files: Arc<lsm_tree::DescriptorTable>,
}

impl Tree {
    /// Creates an empty tree if `path` does not exist.
    pub fn open(shared: &Shared, path: &Path) -> Result<Self> {
        if path.exists() {
            verify_version_file(path)?;
        }
        let sequence_numbers = SequenceNumberCounter::default();
        let tree = lsm_tree::Config::new(path, sequence_numbers.clone(), SequenceNumberCounter::default())
            .use_cache(shared.block_cache.clone())
            .use_descriptor_table(Some(shared.descriptor_table.clone()))
            .index_block_partitioning_policy(PinningPolicy::all(true))
            .filter_block_partitioning_policy(PinningPolicy::all(false))
            .filter_block_pinning_policy(PinningPolicy::all(false))
            .data_block_compression_policy(lsm_tree::config::CompressionPolicy::disabled())
            .open()?;
        sequence_numbers.set(tree.get_highest_seqno().map_or(1, |number| number + 1));
        let (disk_bytes, files) = (Arc::new(tree.disk_space().into()), shared.descriptor_table.clone());
        let tree = Self { disk_bytes, tree, path: path.to_owned(), tables: Arc::default(), files };
        tree.publish_tables();
        Ok(tree)
    }

    pub fn get_disk_bytes(&self) -> u64 {
        self.disk_bytes.load(Ordering::Relaxed)
    }

    pub fn read_records(&self, keys: &[&Key]) -> Result<Vec<Record>> {
        let (tables, mut records) = (self.tables.read().clone(), Vec::with_capacity(keys.len()));
        for keys in keys.chunks(CONCURRENT_READ_COUNT) {
            let tree_keys =
                Vec::from_iter(keys.iter().map(|key| encode_record_key(key.compute_position(), key.as_bytes())));
            let values = tables.read_values(&tree_keys)?;
            records.extend(
                keys.iter().zip(values).map(|(key, value)| Record::new(key, value.as_deref().unwrap_or_default())),
            );
        }
        Ok(records)
    }

    /// Lets [`Self::read_records`] see the last write or compaction.
    fn publish_tables(&self) {
        let old_tables = self.tables.read().clone();
        *self.tables.write() = old_tables.update_tables(&self.tree, &self.files).into();
    }

    pub fn scan_records(&self, positions: RangeInclusive<Position>) -> Result<Vec<PositionedRecord>> {
        // An encoded key has at most 132 bytes.
        let range = encode_record_key(*positions.start(), &[])..=encode_record_key(*positions.end(), &[u8::MAX; 132]);
        let read_entry = |guard: lsm_tree::IterGuardImpl| {
            let (key, value) = guard.into_inner()?;
            decode_record(&key, &value).ok_or_else(|| StoreError::Damaged("the key of a record is too short".into()))
        };
        self.tree.range(range, SeqNo::MAX, None).map(read_entry).collect()
    }

    pub fn read_leaves(&self) -> Result<Vec<Vec<u8>>> {
        self.tree.prefix([LEAF_PREFIX], SeqNo::MAX, None).map(|guard| Ok(guard.value()?.to_vec())).collect()
    }

    /// Checks the checksum of every table, which also covers the filters and the index blocks that a scan does not read.
    pub fn verify_files(&self) -> Result<()> {
        for table in self.tree.current_version().iter_tables() {
            let mut hasher = xxhash_rust::xxh3::Xxh3::new();
            io::copy(&mut io::BufReader::with_capacity(1 << 20, fs::File::open(&*table.path)?), &mut hasher)?;
            if hasher.digest128() != table.checksum().into_u128() {
                return Err(StoreError::Damaged(format!("{} has a wrong checksum", table.path.display())));
            }
        }
        Ok(())
    }

    /// Writes `batch` atomically.
    pub fn write_batch(&self, batch: &WriteBatch) -> Result<()> {
        let mut ingestion = self.tree.ingestion()?;
        for (position, record) in batch.list_records() {
            let key = encode_record_key(position, record.key_bytes());
            if record.is_present() {
                ingestion.write(&key[..], record.value())
            } else {
                ingestion.write_tombstone(&key[..])
            }?;
        }
        for leaf in &batch.leaves {
            ingestion.write([&[LEAF_PREFIX][..], &leaf.node.start.to_be_bytes()].concat(), leaf.encode())?;
        }
        ingestion.finish()?;
        self.publish_tables();
        self.disk_bytes.store(self.tree.disk_space(), Ordering::Relaxed);
        Ok(())
    }

    /// Runs one compaction. Returns `false` if none was due.
    pub fn compact_tables(&self) -> Result<bool> {
        let version = self.tree.current_version().id();
        self.tree.compact(Arc::new(Leveled::default()), SeqNo::MAX)?;
        self.publish_tables();
        Ok(self.tree.current_version().id() != version)
    }

    /// Returns the number of batches that a read searches besides the levels.
    pub fn count_uncompacted_batches(&self) -> usize {
        self.tree.l0_run_count()
    }

    /// Deletes the files that a failed write or compaction has left. No write may be running.
    pub fn remove_unlisted_tables(&self) -> Result<()> {
        let last_id = self.tree.current_version().iter_tables().map(|table| table.id()).max();
        for entry in fs::read_dir(self.path.join(TABLE_DIRECTORY))? {
            let entry = entry?;
            if entry.file_name().to_str().and_then(|name| name.parse().ok()) > last_id {
                fs::remove_file(entry.path())?;
            }
        }
        Ok(())
    }

    /// Creates a durable copy in the new directory `target`. No write may be running.
    pub fn link_files(&self, target: &Path) -> Result<()> {
        fs::create_dir_all(target.join(TABLE_DIRECTORY))?;
        let version = self.tree.current_version();
        let tables = version.iter_tables().map(|table| format!("{TABLE_DIRECTORY}/{}", table.id()));
        for name in tables.chain([verify_version_file(&self.path)?, POINTER_FILE.into()]) {
            link_file(&self.path.join(&name), &target.join(&name))?;
        }
        sync_directory(&target.join(TABLE_DIRECTORY))?;
        Ok(sync_directory(target)?)
    }
}
