//! Block log, signing state, snapshots and indexes. `docs/storage.md` describes the files and the guarantees.
//!
//! One thread writes through a [`Store`]: any number of `append_*` calls, then [`Store::commit`], which makes them
//! durable together. Any number of threads read through a [`StoreReader`], which sees only committed data. All calls
//! block.
//!
//! A *finalization* stores blocks that have a commit certificate. Which of them the node reports final is a separate record.
//!
//! # Formats
//!
//! Every binary file is a sequence of records: a 9-byte header (kind, length) and a content in Borsh. Both are stored in pages of up to
//! 1,024 bytes, each followed by a CRC-32 seeded with the page's offset, which every read verifies.
//!
//! A segment has a watermark slot at offsets 0 and 4096, and records from offset 8192:
//!
//! | Record | Content |
//! |---|---|
//! | `LogState` | First in every segment: network id, index hash key, last committed block, evidence, locations of tentative blocks |
//! | `Block` | A 96-byte layout, the `ExecutedBlock`, and the offset and result of each transaction. Its votes and certificate are one LZ4 block if that is shorter |
//! | `Finalization` | The hash and risk of each block, and the finality proof of the last |
//! | `Signing` | The signing state, the last key replacement, and each key's marker and retirement |
//! | `UnsignedState` | The state of an untrusted start that has signed nothing. A trusted start ignores it |
//! | `Reporting` | The last block that the node has reported final, if later ones are committed; the height of a conflict |
//! | `Evidence` | Two conflicting certificates |
//! | `CompactedLogState`, `RecordTable` | The `LogState` of a compacted segment, and the new offset of each block and finalization. Offset 2048 holds the table's location |
//! | `Commit` | Ends a group. Recovery keeps a group whole or not at all |
//!
//! An index entry has 16 bytes: a keyed SipHash of a lane and sequence number or of an account, a height, and a
//! transaction index. A block adds one entry per transaction and one per distinct account. Entries are searchable as soon
//! as their block is stored. A background thread writes them to a sorted run every 524,288 entries or 256 blocks, and
//! another merges eight runs of one level, and any of lower levels between them, into one of the next. A transaction look-up checks its candidate against the
//! log, so a hash collision cannot give a wrong answer.
//!
//! A snapshot file holds its height, its metadata (block, consensus state, ledger manifest), before block version 4 one record per chunk, and a
//! `Commit` record.

mod archive;
mod block_record;
mod commit_threshold;
mod compaction;
mod directory;
mod error;
mod expected_heights;
mod fetched;
mod first_start;
mod held_ranges;
mod history;
mod identity;
mod index;
mod index_gaps;
mod index_maintenance;
mod index_merge_policy;
mod index_run;
mod log;
mod log_repair;
mod lost_heights;
mod merge_tree;
mod model;
mod mount_guard;
mod node_records;
mod pruned_headers;
mod reader;
mod record;
mod segment;
mod segment_files;
mod segment_reader;
mod signers;
mod snapshot;
mod span_cache;
mod staged_payload;
mod store;
mod worker;

pub use archive::{
    ArchiveOptions, BucketLocation, S3Credentials, S3Location, allow_archive_reads, try_without_archive,
};
pub use directory::{IDENTITY_DIRECTORY, get_address_path, read_available_bytes, read_legacy_creation_time_ms};
pub use error::{Result, StorageError, is_data_loss};
pub use expected_heights::EXPECTED_HEIGHTS_FILE;
pub use fetched::FetchedWriter;
pub use first_start::initialize_signing_state;
pub use identity::{get_key_state_path, has_seal, write_seal};
pub use merge_tree::{END_KEY, MergeTree};
pub use model::*;
pub use nilvara_types::SnapshotMetadata;
pub use node_records::NodeRecord;
pub use reader::StoreReader;
pub use record::{read_optional_value_file, write_value_file};
pub use snapshot::Snapshot;
pub use store::Store;
