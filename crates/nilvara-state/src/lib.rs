//! A set of records with an incremental commitment, which may be far larger than the memory. See `journal/state-on-disk.md`.
//!
//! | Layer | Holds |
//! |---|---|
//! | [`Overlay`] | The changes of the tentative blocks |
//! | [`RecordCache`] | The final records that were used recently, and all that are not written yet |
//! | [`Store`] | The other final records, on [disk](DiskBackend) or in [memory](MemoryBackend) |
//!
//! A store needs no journal: only its [`Checkpoint`]s survive a restart, and the caller replays the blocks above one.
//!
//! # Snapshot format
//!
//! A snapshot divides the records into chunks, which a joining node verifies one by one.
//!
//! | Term | Definition |
//! |---|---|
//! | Encoded record | The group's length `u8`, plus 128 unless the member is 0; the group; any such member in big-endian order; the value |
//! | Position | The first 64 bits of BLAKE3 of the group, and then the member |
//! | Chunk | A leaf of the binary trie over the positions in which a node is split exactly if it exceeds 2 MiB. So keys that are ground into one range only deepen the trie. It lists its records by position and key, each after its length `u16` |
//! | Digest of a chunk | BLAKE3 of the sum, in 1,024 lanes of 16 bits, of 2,048 bytes per record (LtHash): the little-endian counters from 0, encrypted by AES-256 under the record's BLAKE3 hash. Both hashes are keyed. A change updates it without reading other records. 0 for an empty chunk |
//! | Manifest | The version `u8` (3), and the list of each chunk's depth `u8`, length `u32` and digest |

mod cache;
mod change_list;
mod commitment;
mod concurrency;
mod disk;
mod frame_pages;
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
pub use change_list::{Change, ChangeList, ChangeListBuilder};
pub use concurrency::run_concurrently;
pub use disk::{DiskBackend, DiskCheckpoint, DiskOptions};
pub use import::{BulkLoader, ChunkImporter, InvalidChunk};
pub use manifest::{MAX_CHUNK_BYTES, Manifest};
pub use memory::MemoryBackend;
pub use memory_prefetch::prefetch_value;
pub use overlay::Overlay;
pub use probing_table::ProbingTable;
pub use record::{Key, MAX_VALUE_BYTES, Record, RecordView};
pub use record_set::RecordSet;
pub use store::{Backend, Checkpoint, Result, Store, StoreError, WriteBatch};
pub use trie::{Node, Position};
