//! Catch-up on final history, by replay or from a certified snapshot.
//!
//! Every byte is checked against a commit certificate before it is stored, so a malicious or stalled peer costs only
//! time. The engine fetches tentative blocks by itself.

mod blocks;
mod follower;
mod peers;
mod protocol;
mod server;
mod snapshot;
#[cfg(test)]
pub(crate) mod tests;

pub use blocks::FinalBatch;
pub use follower::{follow_peers, lacks_checkpoint, read_checkpoint};
pub use server::{RequestQueue, serve_requests};
pub use snapshot::VerifiedSnapshot;
