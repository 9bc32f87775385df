//! The index from an account's payment ids and references to their transactions. `docs/storage.md` states its rules.
//!
//! It is a set of immutable sorted tables of hashes. One thread derives a table from each final block, others store and merge
//! the tables, and further ones fetch the accounts that the index lacks. Readers get an immutable [`AccountView`].

mod absence_cache;
mod account_copy;
mod database;
mod fetcher;
mod handle;
mod indexer;
mod keys;
mod maintenance;
mod manifest;
mod peer_protocol;
mod record;
mod repair;
mod table;
mod table_builder;
#[cfg(test)]
mod tests;
mod transfer_search;
mod view;

use std::io;

pub use database::{IndexDatabase, IndexOptions};
pub use fetcher::{AccountCounts, FetchState};
pub use handle::{IndexState, PaymentIndex};
pub use keys::{Location, TransferKey, has_reference_key, select_retired_lane};
use nilvara_storage::StorageError;
pub use peer_protocol::Peers;
pub use table_builder::TableBuilder;
pub use transfer_search::{TransferEntry, TransferSearch};
pub use view::{AccountReader, AccountView, OutcomeEntry};

pub type Result<T> = std::result::Result<T, IndexError>;

#[derive(Debug, thiserror::Error)]
pub enum IndexError {
    #[error("cannot access the payment index: {0}")]
    Io(#[from] io::Error),
    #[error(transparent)]
    Store(#[from] StorageError),
    #[error("the payment index refers to the block at height {0}, which the store lacks")]
    MissingBlock(u64),
    /// Starts a repair.
    #[error("the payment index is damaged: {0}")]
    Damaged(String),
}
