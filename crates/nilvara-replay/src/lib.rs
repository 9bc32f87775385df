//! The library that `nilvara-replay` preloads. It replaces the C library's sources of nondeterminism: threads, time, random
//! numbers, sockets, signals and the durability of files. See `docs/replay.md`.

#![cfg(target_os = "linux")]
#![allow(
    unsafe_code,
    clippy::missing_safety_doc,
    reason = "each function has the contract of the C function that it replaces"
)]

/// Defines a C function. Its body runs in simulated threads, where the C library's functions, this one included, are the real ones.
macro_rules! intercept {
    ($(fn $name:ident($turn:ident $(, $argument:ident: $type:ty)*) -> $result:ty $body:block)+) => {$(
        #[unsafe(no_mangle)]
        pub unsafe extern "C" fn $name($($argument: $type),*) -> $result {
            use std::sync::atomic::{AtomicPtr, Ordering};
            static REAL_FUNCTION: AtomicPtr<libc::c_void> = AtomicPtr::new(std::ptr::null_mut());
            #[allow(unused_unsafe, unused_variables)]
            unsafe {
                if let Some($turn) = &$crate::turn::Turn::enter_library() {
                    return $body;
                }
                let mut function = REAL_FUNCTION.load(Ordering::Relaxed);
                if function.is_null() {
                    function = libc::dlsym(libc::RTLD_NEXT, concat!(stringify!($name), "\0").as_ptr().cast());
                    REAL_FUNCTION.store(function, Ordering::Relaxed);
                }
                std::mem::transmute::<*mut libc::c_void, unsafe extern "C" fn($($type),*) -> $result>(function)($($argument),*)
            }
        }
    )+};
}

mod clock;
mod descriptors;
mod disk;
mod files;
mod processes;
mod read_faults;
mod scheduler;
mod sockets;
mod threads;
mod turn;

fn get_errno() -> libc::c_int {
    unsafe { *libc::__errno_location() }
}

/// Returns the C library's value for a failure.
fn set_errno(code: libc::c_int) -> libc::c_int {
    unsafe { *libc::__errno_location() = code };
    -1
}
