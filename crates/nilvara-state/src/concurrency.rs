//! Runs two independent parts of a block's work on two cores. No result depends on whether they overlap.

use std::{panic::resume_unwind, thread};

/// Starting a thread takes about as long as the work on 200 items.
const MIN_CONCURRENT_ITEM_COUNT: usize = 2_048;

/// Runs `other` on a new thread if the work on `item_count` items pays for one, and otherwise after `own`. `other` should make few
/// lasting allocations, because the allocator's pages belong to a thread.
pub fn run_concurrently<A, B: Send>(
    item_count: usize,
    own: impl FnOnce() -> A,
    other: impl FnOnce() -> B + Send,
) -> (A, B) {
    if item_count < MIN_CONCURRENT_ITEM_COUNT {
        return (own(), other());
    }
    thread::scope(|scope| {
        let builder = thread::Builder::new().name("ledger-helper".into());
        let handle = builder.spawn_scoped(scope, other).expect("the process can start a thread");
        (own(), handle.join().unwrap_or_else(|payload| resume_unwind(payload)))
    })
}
