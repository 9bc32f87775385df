//! Encodings, signatures and proofs.

mod amounts;
mod approvals;
mod batches;
mod blocks;
mod finality_proofs;
mod instructions;
mod merkle;
mod signatures;
mod transactions;
