//! Loads memory into the processor's cache without waiting for it.
//!
//! A cache miss that the next instruction depends on takes 200 to 450 ns in a virtual machine, and one of many concurrent
//! misses 10 to 30 ns. So each step of a look-up is prefetched for a whole batch before the next step. See
//! `journal/ledger-cpu.md`.

const CACHE_LINE_BYTES: usize = 64;

/// `address` need not be valid. Has no effect on other processors than x86-64.
#[inline(always)]
fn prefetch_line(address: *const u8) {
    #[cfg(target_arch = "x86_64")]
    #[allow(unsafe_code, reason = "the standard library has no stable and safe prefetch")]
    // SAFETY: every x86-64 processor has SSE, and a prefetch neither faults nor changes memory.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(address.cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = address;
}

/// Has no branch that depends on the alignment of `start`. `byte_count` must be positive.
#[inline(always)]
pub(crate) fn prefetch_bytes(start: *const u8, byte_count: usize) {
    for index in 0..(byte_count - 1).div_ceil(CACHE_LINE_BYTES) {
        prefetch_line(start.wrapping_add(index * CACHE_LINE_BYTES));
    }
    prefetch_line(start.wrapping_add(byte_count - 1));
}

/// Does not follow the pointers in `value`.
#[inline(always)]
pub fn prefetch_value<T: ?Sized>(value: &T) {
    prefetch_bytes(std::ptr::from_ref(value).cast(), size_of_val(value).max(1));
}
