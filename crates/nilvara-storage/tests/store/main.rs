//! The store, on real files.

#[path = "../common/mod.rs"]
mod common;
mod history;
mod mutations;
mod recovery;
