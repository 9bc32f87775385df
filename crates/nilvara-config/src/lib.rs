//! Key, genesis and node configuration files.

mod amount_text;
mod archive_config;
mod genesis_file;
mod genesis_tables;
mod key_file;
mod network_config;
mod node_config;
mod served_accounts;
mod table_file;
mod table_syntax;

use std::path::{Path, PathBuf};

pub use amount_text::*;
pub use archive_config::*;
pub use genesis_file::*;
pub use genesis_tables::*;
pub use key_file::*;
pub use network_config::*;
pub use node_config::*;
pub use served_accounts::*;
pub use table_file::*;

/// A file that cannot be read, parsed or written.
#[derive(Debug, thiserror::Error)]
#[error("{}: {cause}", path.display())]
pub struct FileError {
    pub path: PathBuf,
    pub cause: String,
}

/// Some Windows editors start UTF-8 text with a byte order mark.
fn strip_byte_order_mark(text: &str) -> &str {
    text.trim_start_matches('\u{feff}')
}

/// Runs `operation`, and attaches `path` to its error.
fn access_file<T>(
    path: &Path,
    operation: impl FnOnce() -> Result<T, Box<dyn std::error::Error>>,
) -> Result<T, FileError> {
    operation().map_err(|error| FileError { path: path.to_owned(), cause: error.to_string() })
}
