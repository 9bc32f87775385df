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

/// Bytes to prefetch. They need not stay allocated.
#[derive(Clone, Copy)]
pub struct MemoryRange {
    pub(crate) start: *const u8,
    /// Positive.
    pub(crate) byte_count: usize,
}

impl MemoryRange {
    /// Does not follow the pointers in `value`.
    #[inline(always)]
    pub fn from_value<T: ?Sized>(value: &T) -> Self {
        Self { start: std::ptr::from_ref(value).cast(), byte_count: size_of_val(value).max(1) }
    }

    /// Has no branch that depends on the alignment of `start`.
    #[inline(always)]
    pub fn prefetch_lines(self) {
        for index in 0..(self.byte_count - 1).div_ceil(CACHE_LINE_BYTES) {
            prefetch_line(self.start.wrapping_add(index * CACHE_LINE_BYTES));
        }
        prefetch_line(self.start.wrapping_add(self.byte_count - 1));
    }
}

#[inline(always)]
pub fn prefetch_value<T: ?Sized>(value: &T) {
    MemoryRange::from_value(value).prefetch_lines();
}

/// Computes all `ranges` before the first prefetch. A prefetch waits for its page table walk, and walks overlap only if no lock
/// or long computation lies between them.
#[inline]
pub fn prefetch_ranges(ranges: impl Iterator<Item = MemoryRange>) {
    let mut collected = Vec::with_capacity(2 * crate::record::PREFETCH_COUNT);
    ranges.for_each(|range| collected.push(range));
    collected.into_iter().for_each(MemoryRange::prefetch_lines);
}
