//! Keeps the resident memory of the process within `--memory-limit`.
//!
//! The [`MemoryPlan`] covers the regular use. It has no share for bursts, and cannot see what the
//! allocator and the memtables' page pool retain or what fragmentation wastes. So this measures the
//! process. Near the limit it returns retained memory to the kernel, and if that is not enough it
//! shrinks the caches.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use tokio::task::spawn_blocking;
use waybill_engine::MemoryPlan;
use waybill_replication::Node;
use waybill_store::release_spare_pages;

const MIN_CACHE_SCALE: f64 = 0.125;
/// The rest of the limit must last for one interval at the highest allocation rate.
const BUSY_INTERVAL: Duration = Duration::from_millis(20);
/// Below the high watermark, the free heap is kept for this long, so that bursts take no page faults.
const HEAP_RELEASE_INTERVAL: Duration = Duration::from_secs(60);
const SMALL_LIMIT_HEAP_RELEASE_INTERVAL: Duration = Duration::from_secs(1);
const IDLE_INTERVAL: Duration = Duration::from_millis(100);

/// The resident memory, compared with the watermarks of the plan.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Usage {
    Low,
    Regular,
    High,
}

impl Usage {
    fn classify(plan: MemoryPlan, resident_bytes: u64) -> Self {
        if resident_bytes > plan.get_high_watermark_bytes() {
            Self::High
        } else if resident_bytes > plan.get_low_watermark_bytes() {
            Self::Regular
        } else {
            Self::Low
        }
    }
}

/// Must be called before the node allocates.
pub fn prepare_process(plan: MemoryPlan) {
    // The partly used huge pages of the threads' heaps would waste too much of a small limit.
    if !plan.is_large()
        && let Err(error) = rustix::thread::disable_transparent_huge_pages(true)
    {
        tracing::warn!(%error, "cannot disable transparent huge pages");
    }
}

/// `release_free_heap` makes the global allocator return its free memory to the kernel.
pub async fn govern_memory(node: &Node, plan: MemoryPlan, release_free_heap: fn()) -> Infallible {
    let release_interval = if plan.is_large() {
        HEAP_RELEASE_INTERVAL
    } else {
        SMALL_LIMIT_HEAP_RELEASE_INTERVAL
    };
    let measure_usage = || Usage::classify(plan, read_resident_bytes().unwrap_or(0));
    let mut cache_scale = 1.0;
    let mut heap_release_time = Instant::now();
    loop {
        let mut usage = measure_usage();
        // After a burst, the spare pages would keep the caches from regrowing.
        if usage == Usage::High || (usage == Usage::Regular && cache_scale < 1.0) {
            release_spare_pages(plan.get_page_reserve_bytes());
        }
        if usage == Usage::High || heap_release_time.elapsed() >= release_interval {
            release_free_heap();
            heap_release_time = Instant::now();
            usage = measure_usage();
        }
        cache_scale = get_next_cache_scale(cache_scale, usage);
        if let Some(database) = node.get_database() {
            // Shrinking visits every entry of the row cache.
            let task = spawn_blocking(move || database.set_cache_scale(cache_scale));
            task.await.expect("resizing the caches has panicked");
        }
        tokio::time::sleep(if usage != Usage::Low {
            BUSY_INTERVAL
        } else {
            IDLE_INTERVAL
        })
        .await;
    }
}

/// The cache shrinks within half a second and regrows within ten, as the peak is what counts.
fn get_next_cache_scale(scale: f64, usage: Usage) -> f64 {
    match usage {
        Usage::Low => (scale + 0.01).min(1.0),
        Usage::High => (scale * 0.9).max(MIN_CACHE_SCALE),
        Usage::Regular => scale,
    }
}

/// Returns `None` without `/proc`, which leaves only the plan.
fn read_resident_bytes() -> Option<u64> {
    let page_counts = std::fs::read_to_string("/proc/self/statm").ok()?;
    let resident_page_count: u64 = page_counts.split(' ').nth(1)?.parse().ok()?;
    Some(resident_page_count * rustix::param::page_size() as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cache_scale_follows_usage_within_its_bounds() {
        let repeat = |scale, usage| (0..200).fold(scale, |s, _| get_next_cache_scale(s, usage));
        assert_eq!(repeat(1.0, Usage::High), MIN_CACHE_SCALE);
        assert_eq!(repeat(0.5, Usage::Regular), 0.5);
        assert_eq!(repeat(MIN_CACHE_SCALE, Usage::Low), 1.0);
    }

    #[test]
    fn resident_memory_includes_a_touched_allocation() {
        let allocation = std::hint::black_box(vec![1_u8; 32 << 20]);
        assert!(read_resident_bytes().unwrap() >= allocation.len() as u64);
    }
}
