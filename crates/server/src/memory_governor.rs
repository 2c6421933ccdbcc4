//! Keeps the resident memory of the process within `--memory-limit`.
//!
//! The fixed shares of the limit bound what is allocated. They cannot see what the allocator and
//! the memtables' page pool retain after it was freed, or what fragmentation wastes. So this
//! measures the process. Near the limit it returns retained memory to the kernel, and if that is
//! not enough it shrinks the block cache, whose blocks the page cache still has.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use waybill_engine::DatabaseOptions;
use waybill_replication::Node;
use waybill_store::release_spare_pages;

/// Fractions of the limit. Above the second, memory is released; below the first, the cache grows.
const LOW_USAGE: f64 = 0.7;
const HIGH_USAGE: f64 = 0.8;
const MIN_CACHE_SCALE: f64 = 0.125;
/// The rest of the limit must last for one interval at the highest allocation rate.
const BUSY_INTERVAL: Duration = Duration::from_millis(20);
/// Below `HIGH_USAGE`, the free heap is kept for this long, so that bursts take no page faults.
const HEAP_RELEASE_INTERVAL: Duration = Duration::from_secs(60);
const SMALL_LIMIT_HEAP_RELEASE_INTERVAL: Duration = Duration::from_secs(1);
const IDLE_INTERVAL: Duration = Duration::from_millis(100);

/// Must be called before the node allocates.
pub fn prepare_process(options: &DatabaseOptions) {
    // The partly used huge pages of the threads' heaps would waste too much of a small limit.
    if !options.has_large_memory_limit()
        && let Err(error) = rustix::thread::disable_transparent_huge_pages(true)
    {
        tracing::warn!(%error, "cannot disable transparent huge pages");
    }
}

/// `release_free_heap` makes the global allocator return its free memory to the kernel.
pub async fn govern_memory(
    node: &Node,
    options: &DatabaseOptions,
    release_free_heap: fn(),
) -> Infallible {
    let limit_bytes = options.memory_limit_bytes;
    let release_interval = if options.has_large_memory_limit() {
        HEAP_RELEASE_INTERVAL
    } else {
        SMALL_LIMIT_HEAP_RELEASE_INTERVAL
    };
    let measure_usage = || read_resident_bytes().unwrap_or(0) as f64 / limit_bytes as f64;
    let mut cache_scale = 1.0;
    let mut heap_release_time = Instant::now();
    loop {
        let mut usage = measure_usage();
        if usage > HIGH_USAGE {
            release_spare_pages(options.get_page_reserve_bytes());
        }
        if usage > HIGH_USAGE || heap_release_time.elapsed() >= release_interval {
            release_free_heap();
            heap_release_time = Instant::now();
            usage = measure_usage();
        }
        cache_scale = get_next_cache_scale(cache_scale, usage);
        if let Some(database) = node.get_database() {
            database.set_cache_scale(cache_scale);
        }
        tokio::time::sleep(if usage > LOW_USAGE {
            BUSY_INTERVAL
        } else {
            IDLE_INTERVAL
        })
        .await;
    }
}

/// The cache shrinks within half a second and regrows within ten, as the peak is what counts.
fn get_next_cache_scale(scale: f64, usage: f64) -> f64 {
    match usage {
        ..LOW_USAGE => (scale + 0.01).min(1.0),
        HIGH_USAGE.. => (scale * 0.9).max(MIN_CACHE_SCALE),
        _ => scale,
    }
}

/// Returns `None` without `/proc`, which leaves only the fixed shares.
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
        assert_eq!(repeat(1.0, 0.9), MIN_CACHE_SCALE);
        assert_eq!(repeat(0.5, 0.75), 0.5);
        assert_eq!(repeat(MIN_CACHE_SCALE, 0.5), 1.0);
    }

    #[test]
    fn resident_memory_includes_a_touched_allocation() {
        let allocation = std::hint::black_box(vec![1_u8; 32 << 20]);
        assert!(read_resident_bytes().unwrap() >= allocation.len() as u64);
    }
}
