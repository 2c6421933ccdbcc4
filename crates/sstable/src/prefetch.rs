//! Software prefetching, which overlaps cache misses that would otherwise be taken one by one.

pub const CACHE_LINE_BYTES: usize = 64;

/// Starts loading `bytes` into the CPU cache.
#[inline]
pub fn prefetch_bytes(bytes: &[u8]) {
    bytes
        .iter()
        .step_by(CACHE_LINE_BYTES)
        .for_each(prefetch_line);
}

/// Starts loading the cache line of `byte` into the CPU cache.
#[inline]
pub fn prefetch_line(byte: &u8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: SSE is part of baseline x86-64, and a prefetch has no effect on memory.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(byte).cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = byte;
}
