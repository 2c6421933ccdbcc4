//! Keeps the resident memory of the process within `--memory-limit`, and gives the caches all that
//! nothing else uses.
//!
//! The [`MemoryPlan`] limits the other uses, but they rarely reach their limits together, and it cannot
//! see what the allocator retains. So this measures the process.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use tokio::task::spawn_blocking;
use waybill_engine::{Database, MemoryPlan};
use waybill_replication::Node;
use waybill_store::{CacheUsage, get_spare_page_bytes, release_spare_pages};

use crate::resources::{read_attainable_bytes, read_resident_bytes};

/// Applies near the target. The headroom must last this long at the highest allocation rate.
const BUSY_INTERVAL: Duration = Duration::from_millis(20);
const IDLE_INTERVAL: Duration = Duration::from_millis(100);
const SHORTAGE_INTERVAL: Duration = Duration::from_millis(500);
/// Below the high watermark, the free heap is kept for this long, so that bursts take no page faults.
const HEAP_RELEASE_INTERVAL: Duration = Duration::from_secs(60);
const SMALL_LIMIT_HEAP_RELEASE_INTERVAL: Duration = Duration::from_secs(1);
/// The time constant with which the caches regrow. It spans several flushes, so that the caches do
/// not admit rows into memory that the next memtable takes back.
const GROWTH_TIME: Duration = Duration::from_secs(30);

/// Must be called before the node allocates.
pub fn prepare_process(plan: MemoryPlan) {
    let policy = std::fs::read_to_string("/sys/kernel/mm/transparent_hugepage/enabled");
    // The partly used huge pages of the threads' heaps would waste too much of a small limit. Under
    // the policy `madvise`, only the page pool has huge pages.
    if !plan.is_large()
        && !policy.is_ok_and(|policy| policy.contains("[madvise]"))
        && let Err(error) = rustix::thread::disable_transparent_huge_pages(true)
    {
        tracing::warn!(%error, "cannot disable transparent huge pages");
    }
}

/// `release_free_heap` makes the global allocator return its free memory to the kernel.
pub async fn govern_memory(node: &Node, plan: MemoryPlan, release_free_heap: fn()) -> Infallible {
    let now = Instant::now();
    let mut governor = Governor {
        plan,
        release_free_heap,
        shortage_bytes: 0,
        step_time: now,
        heap_release_time: now,
        shortage_time: now,
    };
    loop {
        let database = node.get_database();
        let task = spawn_blocking(move || (governor.run_step(database.as_deref()), governor));
        let interval;
        (interval, governor) = task.await.expect("the memory governor has panicked");
        tokio::time::sleep(interval).await;
    }
}

struct Governor {
    plan: MemoryPlan,
    release_free_heap: fn(),
    /// The part of the high watermark that the cgroup or the machine cannot provide, because it is smaller
    /// or has other processes. It counts as resident.
    shortage_bytes: u64,
    step_time: Instant,
    heap_release_time: Instant,
    shortage_time: Instant,
}

impl Governor {
    /// Returns the time until the next step.
    fn run_step(&mut self, database: Option<&Database>) -> Duration {
        let (plan, now) = (self.plan, Instant::now());
        let high_bytes = plan.get_high_watermark_bytes();
        if now - self.shortage_time >= SHORTAGE_INTERVAL {
            self.shortage_time = now;
            self.shortage_bytes =
                read_attainable_bytes().map_or(0, |bytes| high_bytes.saturating_sub(bytes));
        }
        // Without `/proc`, the caches keep their planned size.
        if let Some((database, resident_bytes)) = database.zip(self.measure_resident_bytes()) {
            // Memtables and the row cache take the spare pages before any new one.
            let used_bytes = resident_bytes.saturating_sub(get_spare_page_bytes() as u64);
            let (caches, elapsed) = (database.get_cache_usage(), now - self.step_time);
            database.set_cache_bytes(choose_cache_bytes(plan, used_bytes, caches, elapsed));
        }
        self.step_time = now;

        let resident_bytes = self.measure_resident_bytes().unwrap_or(0);
        let release_interval = match plan.is_large() {
            true => HEAP_RELEASE_INTERVAL,
            false => SMALL_LIMIT_HEAP_RELEASE_INTERVAL,
        };
        let excess_bytes = resident_bytes.saturating_sub(high_bytes) as usize;
        let kept_bytes = get_spare_page_bytes().saturating_sub(excess_bytes);
        if excess_bytes > 0 {
            release_spare_pages(kept_bytes.max(plan.get_page_reserve_bytes()));
        }
        let has_excess = excess_bytes > 0 && kept_bytes < plan.get_page_reserve_bytes();
        if has_excess || now - self.heap_release_time >= release_interval {
            (self.release_free_heap)();
            self.heap_release_time = now;
        }
        match resident_bytes > plan.get_planned_bytes() {
            true => BUSY_INTERVAL,
            false => IDLE_INTERVAL,
        }
    }

    fn measure_resident_bytes(&self) -> Option<u64> {
        Some(read_resident_bytes()? + self.shortage_bytes)
    }
}

/// Returns the next capacity of the `caches` of a process that has `used_bytes`, including theirs.
fn choose_cache_bytes(
    plan: MemoryPlan,
    used_bytes: u64,
    caches: CacheUsage,
    elapsed: Duration,
) -> u64 {
    let available_bytes = (plan.get_target_bytes() + caches.used_bytes).saturating_sub(used_bytes);
    let available_bytes = available_bytes.max(plan.get_min_cache_bytes());
    let unclaimed_bytes = available_bytes.saturating_sub(caches.capacity_bytes);
    let growth_bytes = unclaimed_bytes as f64 * elapsed.div_duration_f64(GROWTH_TIME);
    available_bytes.min(caches.capacity_bytes + growth_bytes as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    #[test]
    fn caches_shrink_at_once_and_regrow_slowly() {
        let plan = MemoryPlan::new(1024 * MIB);
        let caches = CacheUsage {
            used_bytes: 400 * MIB,
            capacity_bytes: 400 * MIB,
        };
        let choose_mib = |excess_mib: i64, elapsed| {
            let used_bytes = (plan.get_target_bytes()).saturating_add_signed(excess_mib << 20);
            choose_cache_bytes(plan, used_bytes, caches, elapsed) / MIB
        };
        assert_eq!(choose_mib(0, GROWTH_TIME), 400);
        assert_eq!(choose_mib(100, Duration::ZERO), 300);
        assert_eq!(choose_mib(-100, GROWTH_TIME / 4), 425);
        assert_eq!(choose_mib(-100, GROWTH_TIME * 4), 500);
        assert_eq!(
            choose_mib(1000, Duration::ZERO),
            plan.get_min_cache_bytes() / MIB
        );
    }
}
