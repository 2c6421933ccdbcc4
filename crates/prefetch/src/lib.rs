//! Software prefetching, which overlaps cache misses that would otherwise be taken one by one.

mod deferred;
pub mod interleave;

pub use deferred::{defer_prefetch, defer_prefetch_lines, issue_deferred_prefetches};

/// The unit in which the CPU loads memory.
pub const CACHE_LINE_BYTES: usize = 64;

/// Starts loading `value` into the CPU cache, one line for each [`CACHE_LINE_BYTES`] of it.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    prefetch_lines(start, size_of_val(value).div_ceil(CACHE_LINE_BYTES));
}

/// Starts loading `line_count` cache lines from `start`, which need not be valid memory.
#[inline]
pub fn prefetch_lines<T>(start: *const T, line_count: usize) {
    for line_index in 0..line_count {
        let address = start
            .cast::<i8>()
            .wrapping_add(line_index * CACHE_LINE_BYTES);
        cfg_select! {
            target_arch = "x86_64" => {
                use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
                // SAFETY: SSE is part of x86-64, and a prefetch never faults.
                unsafe { _mm_prefetch::<_MM_HINT_T0>(address) };
            }
            _ => { let _ = address; }
        }
    }
}
