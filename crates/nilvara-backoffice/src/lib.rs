//! Bulk payments from CSV, and account statements.

mod payment_file;
mod payment_run;
mod reference;
mod statement;

pub use payment_file::*;
pub use payment_run::*;
pub use reference::ReferenceFormat;
pub use statement::*;
