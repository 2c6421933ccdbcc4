//! Software prefetching, which overlaps cache misses that would otherwise be taken one by one.

pub const CACHE_LINE_BYTES: usize = 64;

/// Starts loading `value` into the CPU cache, one line for each [`CACHE_LINE_BYTES`] of it.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    for offset in (0..size_of_val(value)).step_by(CACHE_LINE_BYTES) {
        let address = std::ptr::from_ref(value).cast::<i8>().wrapping_add(offset);
        #[cfg(target_arch = "x86_64")]
        // SAFETY: SSE is part of baseline x86-64, and a prefetch has no effect on memory.
        unsafe {
            use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
            _mm_prefetch::<_MM_HINT_T0>(address);
        }
        #[cfg(not(target_arch = "x86_64"))]
        let _ = address;
    }
}
