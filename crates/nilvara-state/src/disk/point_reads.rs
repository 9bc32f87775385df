//! Reads single keys from the tables of a tree, at a third of the cost of the library's read. See `journal/cold-reads.md`.
//!
//! Keys start with a hash, so the first 8 bytes of each block's last key are enough of an index, and it fits in memory. The kernel
//! is told of all blocks of a batch before the first is read, so the disk serves them concurrently without further threads.

use std::{
    fs::File,
    num::NonZeroU64,
    sync::{Arc, OnceLock},
};

use foldhash::HashMap;
use lsm_tree::{
    AbstractTree, AnyTree, CompressionType, DescriptorTable, GlobalTableId, InternalValue, SeqNo, Slice, Table,
    table::{
        Block, BlockHandle, DataBlock, IndexBlock,
        block::{BlockType, decoder::ParsedItem},
        filter::{block::FilterBlock, standard_bloom},
    },
};

use crate::{Result, StoreError};

/// Fills the queue of a disk.
pub const CONCURRENT_READ_COUNT: usize = 256;

/// Orders like the keys, except that different keys can have the same prefix.
fn get_prefix(key: &[u8]) -> u64 {
    u64::from_be_bytes(*key.first_chunk().expect("a key has at least 8 bytes"))
}

struct BlockIndex {
    /// Of the last key of each data block.
    prefixes: Vec<u64>,
    handles: Vec<BlockHandle>,
}

struct TableReader {
    table: Table,
    id: GlobalTableId,
    files: Arc<DescriptorTable>,
    /// Both are loaded by their first use.
    index: OnceLock<BlockIndex>,
    filter: OnceLock<Option<FilterBlock>>,
}

/// The first data block of a table that can have a key.
struct Location<'a> {
    reader: &'a TableReader,
    file: Arc<File>,
    handle: BlockHandle,
    /// Whether the key can also be in a later block.
    is_ambiguous: bool,
}

/// Keeps no error, because the next read may succeed.
fn get_or_load<T>(cell: &OnceLock<T>, load_value: impl FnOnce() -> Result<T>) -> Result<&T> {
    match cell.get() {
        Some(value) => Ok(value),
        None => load_value().map(|value| cell.get_or_init(|| value)),
    }
}

fn read_block(file: &File, handle: BlockHandle, expected_type: BlockType) -> Result<Block> {
    let block = Block::from_file(file, handle, CompressionType::None)?;
    match block.header.block_type {
        block_type if block_type == expected_type => Ok(block),
        block_type => Err(StoreError::Damaged(format!("a block has type {block_type:?}, expected {expected_type:?}"))),
    }
}

/// Returns the prefix of the last key, and the handle, of each block that the index block at `handle` lists.
fn read_index_block(file: &File, handle: BlockHandle) -> Result<Vec<(u64, BlockHandle)>> {
    let block = IndexBlock::new(read_block(file, handle, BlockType::Index)?);
    let entries = block.iter().map(|entry| entry.materialize(block.as_slice()));
    Ok(entries.map(|entry| (get_prefix(entry.end_key()), entry.into_inner())).collect())
}

/// Starts to read the block at `handle` into the page cache, unless it is there.
fn request_block(file: &File, handle: BlockHandle) {
    #[cfg(target_os = "linux")]
    rustix::fs::fadvise(file, *handle.offset(), NonZeroU64::new(handle.size().into()), rustix::fs::Advice::WillNeed)
        .ok();
}

impl TableReader {
    fn open_file(&self) -> Result<Arc<File>> {
        if let Some(file) = self.files.access_for_table(&self.id) {
            return Ok(file);
        }
        let file = Arc::new(File::open(&*self.table.path)?);
        self.files.insert_for_table(self.id, file.clone());
        Ok(file)
    }

    fn load_index(&self) -> Result<BlockIndex> {
        let (file, regions) = (self.open_file()?, &self.table.regions);
        let mut entries = read_index_block(&file, regions.tli)?;
        if let Some(partitions) = regions.index {
            request_block(&file, partitions);
            let partitions = entries.into_iter().map(|(_, handle)| read_index_block(&file, handle));
            entries = partitions.collect::<Result<Vec<_>>>()?.concat();
        }
        let (prefixes, handles) = entries.into_iter().unzip();
        Ok(BlockIndex { prefixes, handles })
    }

    fn may_contain(&self, key_hash: u64) -> Result<bool> {
        let load_filter = || {
            let handle = self.table.regions.filter.filter(|_| self.table.regions.filter_tli.is_none());
            handle
                .map(|handle| Ok(FilterBlock::new(read_block(&*self.open_file()?, handle, BlockType::Filter)?)))
                .transpose()
        };
        let filter = get_or_load(&self.filter, load_filter)?;
        Ok(filter.as_ref().map_or(Ok(true), |filter| filter.maybe_contains_hash(key_hash))?)
    }

    /// `key` must be in the table's range.
    fn locate_key(&self, key: &[u8]) -> Result<Location<'_>> {
        let (index, prefix) = (get_or_load(&self.index, || self.load_index())?, get_prefix(key));
        let block_index = index.prefixes.partition_point(|&last_prefix| last_prefix < prefix);
        let (handle, is_ambiguous) = (index.handles[block_index], index.prefixes[block_index] == prefix);
        Ok(Location { reader: self, file: self.open_file()?, handle, is_ambiguous })
    }
}

impl Location<'_> {
    /// Returns the table's value or tombstone for `key`.
    fn read_entry(&self, key: &[u8]) -> Result<Option<InternalValue>> {
        match DataBlock::new(read_block(&self.file, self.handle, BlockType::Data)?).point_read(key, SeqNo::MAX) {
            None if self.is_ambiguous => {
                Ok(self.reader.table.range(Slice::from(key)..=key.into()).next().transpose()?)
            }
            entry => Ok(entry),
        }
    }
}

/// The tables of one version of a tree. Their files exist for as long as this does.
#[derive(Default)]
pub struct TableSet {
    /// Newest first. The tables of each run are disjoint and ascend.
    runs: Vec<Vec<Arc<TableReader>>>,
}

impl TableSet {
    /// Returns the present tables of `tree`, with the indexes and filters that this set has loaded.
    pub fn update_tables(&self, tree: &AnyTree, files: &Arc<DescriptorTable>) -> Self {
        let readers = HashMap::from_iter(self.runs.iter().flatten().map(|reader| (reader.table.id(), reader)));
        let get_reader = |table: &Table| match readers.get(&table.id()) {
            Some(&reader) => reader.clone(),
            None => Arc::new(TableReader {
                table: table.clone(),
                id: (tree.id(), table.id()).into(),
                files: files.clone(),
                index: OnceLock::new(),
                filter: OnceLock::new(),
            }),
        };
        let version = tree.current_version();
        let runs = version.iter_levels().flat_map(|level| level.iter());
        Self { runs: runs.map(|run| run.iter().map(get_reader).collect()).collect() }
    }

    /// Returns the value of each of `keys`, or `None` if it is absent.
    pub fn read_values(&self, keys: &[impl AsRef<[u8]>]) -> Result<Vec<Option<Slice>>> {
        let mut values = vec![None; keys.len()];
        // The index of each undecided key, and that of the next run to search. A false positive of a filter takes another round.
        let mut searches = Vec::from_iter((0..keys.len()).map(|key_index| (key_index, 0)));
        while !searches.is_empty() {
            let mut reads = Vec::with_capacity(searches.len());
            for (key_index, first_run_index) in searches.drain(..) {
                let key = keys[key_index].as_ref();
                if let Some((run_index, reader)) = self.find_table(key, first_run_index)? {
                    reads.push((key_index, run_index, reader.locate_key(key)?));
                }
            }
            reads.iter().for_each(|(.., location)| request_block(&location.file, location.handle));
            for (key_index, run_index, location) in reads {
                match location.read_entry(keys[key_index].as_ref())? {
                    Some(entry) => values[key_index] = (!entry.is_tombstone()).then_some(entry.value),
                    None => searches.push((key_index, run_index + 1)),
                }
            }
        }
        Ok(values)
    }

    /// Returns the first table from the run at `first_run_index` on that may have `key`, and the index of its run. The last run has
    /// most keys and serves most reads, so its filters stay on disk.
    fn find_table(&self, key: &[u8], first_run_index: usize) -> Result<Option<(usize, &TableReader)>> {
        let key_hash = standard_bloom::Builder::get_hash(key);
        for (run_index, run) in self.runs.iter().enumerate().skip(first_run_index) {
            let reader = run.get(run.partition_point(|reader| **reader.table.metadata.key_range.max() < *key));
            if let Some(reader) = reader.filter(|reader| **reader.table.metadata.key_range.min() <= *key)
                && (run_index + 1 == self.runs.len() || reader.may_contain(key_hash)?)
            {
                return Ok(Some((run_index, reader)));
            }
        }
        Ok(None)
    }
}
