//! Collects a thread's prefetches and issues them together, so that their TLB misses overlap.
//!
//! A prefetch retires only once its address is translated, and in a virtual machine that takes as
//! long as the cache miss itself. Page walks therefore overlap only among prefetches that fit in the
//! reorder buffer together. `journal/read-path.md` has the measurement.

use std::cell::Cell;

use crate::{CACHE_LINE_BYTES, prefetch_lines};

const QUEUE_CAPACITY: usize = 128;

/// The first address and the line count of a range.
type Lines = (*const u8, usize);

struct Queue {
    length: Cell<usize>,
    ranges: [Cell<Lines>; QUEUE_CAPACITY],
}

thread_local! {
    static QUEUE: Queue = const {
        Queue {
            length: Cell::new(0),
            ranges: [const { Cell::new((std::ptr::null(), 0)) }; QUEUE_CAPACITY],
        }
    };
}

/// As [`prefetch`](crate::prefetch), at the latest in the next [`issue_deferred_prefetches`].
#[inline]
pub fn defer_prefetch<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    let length = start.addr() % CACHE_LINE_BYTES + size_of_val(value);
    defer_prefetch_lines(start, length.div_ceil(CACHE_LINE_BYTES));
}

/// As [`prefetch_lines`], at the latest in the next [`issue_deferred_prefetches`].
#[inline]
pub fn defer_prefetch_lines<T>(start: *const T, line_count: usize) {
    QUEUE.with(|queue| {
        let length = queue.length.get();
        queue.ranges[length].set((start.cast(), line_count));
        queue.length.set(length + 1);
        if length + 1 == QUEUE_CAPACITY {
            issue_deferred_prefetches();
        }
    });
}

/// Starts all prefetches that this thread has deferred.
#[inline(never)]
pub fn issue_deferred_prefetches() {
    QUEUE.with(|queue| {
        let ranges = &queue.ranges[..queue.length.take()];
        // The first lines come first, because each of them may need its own page walk.
        for (start, _) in ranges.iter().map(Cell::get) {
            prefetch_lines(start, 1);
        }
        for (start, line_count) in ranges.iter().map(Cell::get) {
            let second_line = start.wrapping_add(CACHE_LINE_BYTES);
            prefetch_lines(second_line, line_count.saturating_sub(1));
        }
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn issues_a_full_queue_without_being_asked() {
        let get_length = || QUEUE.with(|queue| queue.length.get());
        (0..QUEUE_CAPACITY + 3).for_each(|length| defer_prefetch(&vec![0_u8; length][..]));
        assert_eq!(get_length(), 3);
        issue_deferred_prefetches();
        assert_eq!(get_length(), 0);
    }
}
