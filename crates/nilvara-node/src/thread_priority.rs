//! The priorities below that of the threads on the path to a signature. See `journal/thread-priorities.md`.
//!
//! Each is relative to that of the spawning thread, and cannot be undone without privileges. So a thread for which another may wait
//! keeps a share of a busy core that exceeds its share of the node's work.

/// For work that a client or a peer awaits. Beside a thread of normal priority, it gets a quarter of a core. The indexes and the
/// archive call it again in the threads for their bulk work.
pub fn lower_thread_priority() {
    increase_nice_value(5);
}

/// For bulk work on files. Beside a thread of normal priority, it gets a tenth of a core.
pub fn set_background_priority() {
    increase_nice_value(10);
}

/// Only Linux has per-thread priorities.
fn increase_nice_value(increment: i32) {
    if cfg!(target_os = "linux") {
        rustix::process::nice(increment).ok();
    }
}
