//! Bulk payments from CSV, and account statements.

mod adopted_outcomes;
mod encoding_damage;
mod payment_file;
mod payment_matching;
mod payment_run;
mod pending_transfers;
mod predecessor;
mod reference;
mod reserve_estimate;
mod row_journal;
mod row_locks;
mod sent_history;
mod statement;
mod truncation;

pub use adopted_outcomes::format_outcomes;
pub use payment_file::*;
pub use payment_run::*;
pub use pending_transfers::{PendingTransferError, wait_for_pending_transactions};
pub use predecessor::*;
pub use reference::ReferenceFormat;
pub use statement::*;
