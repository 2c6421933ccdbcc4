//! Collects a thread's prefetches and issues them together, so that their TLB misses overlap.
//!
//! A prefetch retires only once its address is translated, and in a virtual machine that takes as
//! long as the cache miss itself. Page walks therefore overlap only among prefetches that fit in the
//! reorder buffer together. `journal/read-path.md` has the measurement.

use std::cell::Cell;

use crate::{CACHE_LINE_BYTES, prefetch_lines};

/// The queue is issued once it has this many lines. The CPU drops prefetches when its miss buffers are
/// full, which takes about 150.
const BURST_LINE_COUNT: usize = 96;

/// The first address and the line count of a range.
type Lines = (*const u8, usize);

struct Queue {
    length: Cell<usize>,
    line_count: Cell<usize>,
    ranges: [Cell<Lines>; BURST_LINE_COUNT],
}

thread_local! {
    static QUEUE: Queue = const {
        Queue {
            length: Cell::new(0),
            line_count: Cell::new(0),
            ranges: [const { Cell::new((std::ptr::null(), 0)) }; BURST_LINE_COUNT],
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
        queue.line_count.update(|count| count + line_count.max(1));
        if queue.line_count.get() >= BURST_LINE_COUNT {
            issue_deferred_prefetches();
        }
    });
}

/// Starts all prefetches that this thread has deferred.
#[inline(never)]
pub fn issue_deferred_prefetches() {
    QUEUE.with(|queue| {
        queue.line_count.set(0);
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
    fn issues_the_queue_once_it_has_a_burst() {
        let get_length = || QUEUE.with(|queue| queue.length.get());
        (0..BURST_LINE_COUNT + 3).for_each(|_| defer_prefetch(&[0_u8; 0]));
        assert_eq!(get_length(), 3);
        defer_prefetch(&[0_u8; BURST_LINE_COUNT * CACHE_LINE_BYTES]);
        assert_eq!(get_length(), 0);
    }
}
