//! Transaction execution, final and tentative state, the mempool and state snapshots. No I/O and no clock.
//!
//! One thread drives a [`Ledger`]; any number of threads query it through a [`LedgerReader`]. The caller verifies the
//! signatures of every transaction that it passes to the ledger. Times are readings of the caller's monotonic clock.
//! `docs/ledger.md` states the rules.

mod account_index;
mod admission;
mod arrival_order;
mod batch_index;
mod block_context;
mod block_tree;
mod capacity;
mod cell;
mod compact_map;
mod currency_table;
mod dropped_ids;
mod error;
mod execution;
mod fee_schedule;
mod guard;
mod hashed_slab;
mod lane_index;
mod ledger;
mod mempool;
mod opening_state;
mod operations;
mod outcome_chain;
mod payment_chunks;
mod payment_state;
mod payment_window;
mod policy;
mod prefetch;
mod pricing;
mod reader;
mod retention;
mod rows;
mod selection;
mod sequence_runs;
mod shared_budget;
mod snapshot;
mod state;
mod tables;
mod value_capture;

pub use admission::{
    Admission, AdmissionError, MAX_PAYMENT_ATTEMPTS, MAX_SLOT_CANDIDATES, MempoolLimits, Origin, estimate_memory,
};
pub use block_context::BlockContext;
pub use block_tree::ExecutedPayload;
pub use dropped_ids::MAX_DROPPED_ID_COUNT;
pub use error::{GenesisError, InclusionError, PayloadError, SnapshotError};
pub use ledger::{BuiltPayload, Ledger};
pub use mempool::{MempoolUsage, PendingTransaction};
pub use payment_state::WindowError;
pub use pricing::{PoolUsage, StatePrices};
pub use reader::{AccountState, CurrencyState, LedgerReader, OutcomeState};
pub use selection::Selection;
pub use snapshot::{FIRST_SNAPSHOT_VERSION, MAX_CHUNK_BYTES, SnapshotExport, SnapshotImporter, SnapshotManifest};
