//! Continues the networks and data directories of earlier releases. Only the node's start-up depends on this crate.
//!
//! [`open_store`] converts a data directory. On a network of block version 2, an [`UpgradeWorker`] then runs until the engine
//! can start. It reaches the node only through [`UpgradeHost`].

mod agreement;
mod boundary_table;
mod exchange;
mod host;
mod legacy;
mod legacy_disk;
mod legacy_weights;
mod retirement;
#[cfg(test)]
mod tests;
mod worker;

pub use exchange::ServedItems;
pub use host::UpgradeHost;
pub use legacy_disk::open_store;
pub use retirement::{apply_retirement, has_retired_log};
pub use worker::UpgradeWorker;
