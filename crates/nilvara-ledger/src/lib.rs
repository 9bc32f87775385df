//! Transaction execution, final and tentative state, the mempool and state snapshots. No clock, and no I/O except through
//! a [`Backend`](nilvara_state::Backend).
//!
//! One thread drives a [`Ledger`]; any number of threads query it through a [`LedgerReader`]. The caller verifies the
//! signatures of every transaction that it passes to the ledger. Times are readings of the caller's monotonic clock.
//! `docs/ledger.md` states the rules.

mod account;
mod account_state;
mod admission;
mod arrival_order;
mod batch_index;
mod block_context;
mod block_tree;
mod cells;
mod concurrent_admission;
mod delta_writer;
mod dropped_ids;
mod error;
mod execution;
mod fair_share;
mod globals;
mod hashed_slab;
mod instructions;
mod ledger;
mod legacy;
mod loaded_accounts;
mod mempool;
mod opening_state;
mod operations;
mod payment_state;
mod payment_window;
mod prefetch;
mod pricing;
mod reader;
mod recent_outcomes;
mod recent_payloads;
mod records;
mod retention;
mod selection;
mod sequence_runs;
mod shared_budget;
mod snapshot;
mod state;
mod tables;

pub use account_state::{AccountState, PastState};
pub use admission::{
    Admission, AdmissionError, Fees, MAX_PAYMENT_ATTEMPTS, MAX_SLOT_CANDIDATES, MempoolLimits, Origin, estimate_memory,
};
pub use block_context::BlockContext;
pub use block_tree::ExecutedPayload;
pub use dropped_ids::MAX_DROPPED_ID_COUNT;
pub use error::{GenesisError, InclusionError, PayloadError, SnapshotError};
pub use instructions::{
    AccountInstructions, InstructionBook, InstructionFilter, InstructionTotals, Mark, OpenInstruction, SearchReport,
    SetError, SetFinder,
};
pub use ledger::{BuiltPayload, Ledger};
pub use legacy::LegacyManifest;
pub use mempool::{MempoolUsage, PendingTransaction};
pub use nilvara_state::MAX_CHUNK_BYTES;
pub use opening_state::{inspect_opening_balances, read_opening_account};
pub use payment_state::WindowError;
pub use prefetch::split_batches;
pub use pricing::{RowPrice, StatePrices};
pub use reader::{CurrencyState, LedgerReader, OutcomeState};
pub use selection::Selection;
pub use snapshot::{SnapshotExport, SnapshotImporter, SnapshotManifest};
