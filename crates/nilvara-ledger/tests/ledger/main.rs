//! Tests of the ledger through its public interface.

mod blocks;
mod execution;
mod fixture;
mod invalid_keys;
mod mempool;
mod model;
mod selection;
mod snapshots;
