//! The store, on real files.

#[path = "../common/mod.rs"]
mod common;
mod compaction;
mod fetched;
mod history;
mod mutations;
mod recovery;
