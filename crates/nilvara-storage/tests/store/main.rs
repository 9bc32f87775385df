//! The store, on real files.

mod archive;
mod commit_threshold;
#[path = "../common/mod.rs"]
mod common;
mod compaction;
mod fetched;
mod history;
mod mutations;
mod recovery;
mod staged_payloads;
