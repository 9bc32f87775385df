//! The index from an account's payment ids and references to their outcomes. `docs/storage.md` describes the format.
//!
//! One background thread derives it from the store's final blocks. Readers get an immutable [`IndexView`] at one height.

mod block_writer;
mod database;
mod entries;
mod handle;
mod indexer;
mod keys;
mod manifest;
mod view;

pub use block_writer::BlockWriter;
pub use database::IndexDatabase;
pub use entries::{AccountCounts, LaneEntry, Location, OutcomeEntry, TransferEntry};
pub use handle::{IndexOptions, IndexState, PaymentIndex};
pub use keys::{ReferenceKey, has_reference_key, select_retired_lane};
use rustix::io::Errno;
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
    /// Returns false if the cause is a lack of resources or permissions, which leaves the stored data valid.
    fn is_damage(&self) -> bool {
        match self {
            Self::Database(fjall::Error::Io(error) | fjall::Error::Storage(fjall::LsmError::Io(error))) => {
                let errors =
                    [Errno::NOSPC, Errno::DQUOT, Errno::NOMEM, Errno::MFILE, Errno::NFILE, Errno::ACCESS, Errno::ROFS];
                Errno::from_io_error(error).is_none_or(|number| !errors.contains(&number))
            }
            Self::Database(fjall::Error::Poisoned | fjall::Error::Locked) | Self::Directory(_) => false,
            Self::Database(_) | Self::Inconsistent(_) => true,
        }
    }
}
