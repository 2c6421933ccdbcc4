//! Lets a thread skip the result cache while too few of its queries hit.
//!
//! A miss costs about a tenth of what a hit saves. After a window of probes with a lower hit rate,
//! the thread therefore probes only in every 16th window. A window is long enough to admit and then
//! hit the hottest queries, so the bypass ends when the traffic becomes skewed.

use std::cell::Cell;

const WINDOW_PROBE_COUNT: u32 = 8192;
const MIN_WINDOW_HIT_COUNT: u32 = WINDOW_PROBE_COUNT / 10;
const BYPASSED_QUERY_COUNT: u32 = 15 * WINDOW_PROBE_COUNT;

thread_local! {
    static PROBE_COUNT: Cell<u32> = const { Cell::new(0) };
    static HIT_COUNT: Cell<u32> = const { Cell::new(0) };
    static REMAINING_BYPASS_COUNT: Cell<u32> = const { Cell::new(0) };
}

/// Counts a query. Returns whether it should skip the cache.
#[inline]
pub fn should_bypass_cache() -> bool {
    REMAINING_BYPASS_COUNT.replace(REMAINING_BYPASS_COUNT.get().saturating_sub(1)) > 0
}

#[inline]
pub fn record_probe(is_hit: bool) {
    HIT_COUNT.set(HIT_COUNT.get() + u32::from(is_hit));
    PROBE_COUNT.set((PROBE_COUNT.get() + 1) % WINDOW_PROBE_COUNT);
    if PROBE_COUNT.get() == 0 && HIT_COUNT.take() < MIN_WINDOW_HIT_COUNT {
        REMAINING_BYPASS_COUNT.set(BYPASSED_QUERY_COUNT);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how many queries are bypassed after a window with `hit_count` hits.
    fn run_window(hit_count: u32) -> usize {
        (0..WINDOW_PROBE_COUNT).for_each(|index| record_probe(index < hit_count));
        (0..).take_while(|_| should_bypass_cache()).count()
    }

    #[test]
    fn bypasses_the_cache_only_after_a_window_with_few_hits() {
        let hit_counts = [
            WINDOW_PROBE_COUNT,
            MIN_WINDOW_HIT_COUNT - 1,
            MIN_WINDOW_HIT_COUNT,
        ];
        assert_eq!(
            hit_counts.map(run_window),
            [0, BYPASSED_QUERY_COUNT as usize, 0]
        );
    }
}
