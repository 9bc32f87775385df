//! Runs two independent parts of a block's work on two cores. No result depends on whether they overlap.

use std::{
    panic::resume_unwind,
    sync::Arc,
    thread::{self, Builder, Scope},
};

use parking_lot::Mutex;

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
        let finish_other = start_task(scope, Builder::new().name("ledger-helper".into()), other);
        (own(), finish_other())
    })
}

/// Starts `work` on a new thread, and returns a function that waits for its result. At the process's thread limit, that function
/// runs `work` itself.
pub(crate) fn start_task<'scope, T: Send + 'scope>(
    scope: &'scope Scope<'scope, '_>,
    builder: Builder,
    work: impl FnOnce() -> T + Send + 'scope,
) -> impl FnOnce() -> T {
    // A failed spawn drops its closure.
    let shared_work = Arc::new(Mutex::new(Some(work)));
    let run_work = move || shared_work.lock().take().expect("`work` runs once")();
    let spawned = builder.spawn_scoped(scope, run_work.clone());
    move || match spawned {
        Ok(handle) => handle.join().unwrap_or_else(|payload| resume_unwind(payload)),
        Err(_) => run_work(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_task_runs_on_the_calling_thread_only_if_its_own_cannot_start() {
        let get_thread_id = || thread::current().id();
        for (stack_bytes, is_on_caller) in [(1 << 20, false), (1 << 60, true)] {
            let builder = Builder::new().stack_size(stack_bytes);
            let thread_id = thread::scope(|scope| start_task(scope, builder, get_thread_id)());
            assert_eq!(thread_id == get_thread_id(), is_on_caller);
        }
    }
}
