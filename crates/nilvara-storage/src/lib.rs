//! Block log, signing state, snapshots and indexes. `docs/storage.md` describes the formats.
//!
//! One thread writes through a [`Store`]: any number of `append_*` calls, then [`Store::commit`], which makes them
//! durable together. Any number of threads read through a [`StoreReader`], which sees only committed data. All calls
//! block.

mod block_record;
mod directory;
mod error;
mod history;
mod index;
mod index_run;
mod log;
mod model;
mod reader;
mod record;
mod segment;
mod snapshot;
mod store;
mod worker;

pub use directory::{initialize_signing_state, read_available_bytes};
pub use error::{Result, StorageError};
pub use model::*;
pub use reader::StoreReader;
pub use snapshot::Snapshot;
pub use store::Store;
