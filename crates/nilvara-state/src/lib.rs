//! A set of records with an incremental commitment, which may be far larger than the memory. See `journal/state-on-disk.md`.
//!
//! | Layer | Holds |
//! |---|---|
//! | [`Overlay`] | The changes of the tentative blocks |
//! | [`RecordCache`] | The final records that were used recently, and all that are not written yet |
//! | [`Store`] | The other final records, on [disk](DiskBackend) or in [memory](MemoryBackend) |
//!
//! A store needs no journal: only its [`Checkpoint`]s survive a restart, and the caller replays the blocks above one.

mod cache;
mod commitment;
mod concurrency;
mod disk;
mod hasher;
mod import;
mod manifest;
mod memory;
mod memory_prefetch;
mod multiset_hash;
mod overlay;
mod probing_table;
mod record;
mod record_set;
mod store;
mod trie;
#[cfg(target_arch = "x86_64")]
mod vector_keystream;

pub use cache::RecordCache;
pub use concurrency::run_concurrently;
pub use disk::{DiskBackend, DiskCheckpoint, DiskOptions};
pub use import::{BulkLoader, ChunkImporter, InvalidChunk};
pub use manifest::{MAX_CHUNK_BYTES, Manifest};
pub use memory::MemoryBackend;
pub use memory_prefetch::prefetch_value;
pub use overlay::Overlay;
pub use probing_table::ProbingTable;
pub use record::{Change, ChangeList, Key, MAX_VALUE_BYTES, Record};
pub use record_set::RecordSet;
pub use store::{Backend, Checkpoint, Result, Store, StoreError, WriteBatch};
pub use trie::{Node, Position};
