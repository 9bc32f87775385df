//! The index from an account's payment ids and references to their outcomes. `docs/storage.md` describes the format.
//!
//! One background thread derives it from the store's final blocks. Readers get an immutable [`IndexView`] at one height.

mod block_writer;
mod database;
mod entries;
mod handle;
mod indexer;
mod keys;
mod view;

pub use block_writer::BlockWriter;
pub use database::IndexDatabase;
pub use entries::{AccountCounts, LaneEntry, Location, OutcomeEntry, TransferEntry};
pub use handle::{IndexOptions, IndexState, PaymentIndex};
pub use keys::{ReferenceKey, has_reference_key, select_retired_lane};
pub use view::IndexView;

pub type Result<T> = std::result::Result<T, IndexError>;

#[derive(Debug, thiserror::Error)]
pub enum IndexError {
    #[error("the payment index's database has failed: {0}")]
    Database(#[from] fjall::Error),
    #[error("cannot access the payment index's directory: {0}")]
    Directory(#[from] std::io::Error),
    #[error("the payment index is inconsistent: {0}")]
    Inconsistent(String),
}

impl IndexError {
    /// Returns whether only a rebuild resolves the error. Other errors, such as a full disk, leave the stored data valid.
    fn is_damage(&self) -> bool {
        use std::io::ErrorKind::{InvalidData, NotFound, UnexpectedEof};
        match self {
            Self::Database(fjall::Error::Io(error) | fjall::Error::Storage(fjall::LsmError::Io(error))) => {
                matches!(error.kind(), InvalidData | NotFound | UnexpectedEof)
            }
            Self::Database(fjall::Error::Poisoned | fjall::Error::Locked) | Self::Directory(_) => false,
            Self::Database(_) | Self::Inconsistent(_) => true,
        }
    }
}
