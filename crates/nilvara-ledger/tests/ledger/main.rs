//! Tests of the ledger through its public interface.

mod blocks;
mod execution;
mod fixture;
mod mempool;
mod model;
mod snapshots;
