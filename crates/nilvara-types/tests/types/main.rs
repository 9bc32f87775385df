//! Encodings, signatures and proofs.

mod amounts;
mod finality_proofs;
mod merkle;
mod signatures;
mod transactions;
