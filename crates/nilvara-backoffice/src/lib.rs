//! Bulk payments from CSV, and account statements.

mod funds_check;
mod history_scan;
mod payment_file;
mod payment_results;
mod payment_run;
mod reconciliation;
mod row_identity;
mod statement;
mod truncation;

pub use nilvara_spreadsheet::ReferenceFormat;
pub use payment_file::*;
pub use payment_results::*;
pub use payment_run::*;
pub use reconciliation::RowErrors;
pub use row_identity::compute_row_id;
pub use statement::*;
