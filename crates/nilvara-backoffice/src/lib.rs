//! Bulk payments from CSV and pain.001, returns, and account statements.

mod csv_file;
mod draft_rows;
mod file_draft;
mod funds_check;
mod history_scan;
mod ignored_columns;
mod iso_names;
mod pain_file;
mod payment_file;
mod payment_results;
mod payment_run;
mod queued_transfers;
mod reconciliation;
mod rejected_rows;
mod returns;
mod row_identity;
mod secondary_ids;
mod statement;
mod statement_camt;
mod statement_csv;
mod statement_entry;
mod truncation;

pub use csv_file::parse_date;
pub use file_draft::*;
pub use iso_names::IsoNames;
pub use nilvara_iso20022::camt053::Version as CamtVersion;
pub use nilvara_spreadsheet::ReferenceFormat;
pub use payment_file::*;
pub use payment_results::*;
pub use payment_run::*;
pub use reconciliation::RowErrors;
pub use returns::{ReturnReason, prepare_return, return_payment};
pub use row_identity::compute_row_id;
pub use statement::*;
pub use statement_camt::*;
pub use statement_csv::*;
