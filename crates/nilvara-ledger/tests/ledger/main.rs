//! Tests of the ledger through its public interface.

mod base_fee;
mod batch_mempool;
mod batches;
mod blocks;
mod cancellation;
mod capacity;
mod concurrent_admission;
mod currencies;
mod execution;
mod fee_changes;
mod fixture;
mod growth;
mod guards;
mod instructions;
mod invalid_keys;
mod mempool;
mod model;
mod old_blocks;
mod policies;
mod reserves;
mod rewards;
mod selection;
mod snapshots;
