//! Block log, signing state, snapshots and indexes. `docs/storage.md` describes the formats.
//!
//! One thread writes through a [`Store`]: any number of `append_*` calls, then [`Store::commit`], which makes them
//! durable together. Any number of threads read through a [`StoreReader`], which sees only committed data. All calls
//! block.
//!
//! A *finalization* stores blocks that have a commit certificate. Which of them the node reports final is a separate record.

mod archive;
mod block_record;
mod compaction;
mod directory;
mod error;
mod fetched;
mod first_start;
mod held_ranges;
mod history;
mod identity;
mod index;
mod index_maintenance;
mod index_merge_policy;
mod index_run;
mod log;
mod log_repair;
mod lost_heights;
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
mod store;
mod worker;

pub use archive::{
    ArchiveOptions, BucketLocation, S3Credentials, S3Location, allow_archive_reads, try_without_archive,
};
pub use directory::{IDENTITY_DIRECTORY, get_address_path, read_available_bytes, read_legacy_creation_time_ms};
pub use error::{Result, StorageError};
pub use fetched::FetchedWriter;
pub use first_start::initialize_signing_state;
pub use model::*;
pub use nilvara_types::SnapshotMetadata;
pub use node_records::NodeRecord;
pub use reader::StoreReader;
pub use record::{read_optional_value_file, write_value_file};
pub use snapshot::Snapshot;
pub use store::Store;
