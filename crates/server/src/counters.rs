//! Counts the requests of this process.
//!
//! Each thread adds to a shard of its own cache lines, so counting causes no traffic between
//! cores; a scrape sums the shards. Commits are counted and timed once per batch.

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use waybill_protocol::{Error, ErrorCode, ReplyWriter};

/// The inclusive upper bounds of the commit latency buckets. A last bucket has no bound.
pub const LATENCY_BOUNDS_MICROS: [u64; 16] = [
    250, 500, 1_000, 1_500, 2_000, 3_000, 5_000, 7_500, 10_000, 20_000, 50_000, 100_000, 250_000,
    1_000_000, 2_500_000, 10_000_000,
];
pub const BUCKET_COUNT: usize = LATENCY_BOUNDS_MICROS.len() + 1;
const ERROR_CODE_COUNT: usize = ErrorCode::ALL.len();
/// Further threads share shards, which is slower but still exact.
const SHARD_COUNT: usize = 64;

#[repr(align(128))]
struct Shard {
    read_count: AtomicU64,
    latency_sum_micros: AtomicU64,
    latency_buckets: [AtomicU64; BUCKET_COUNT],
    error_counts: [AtomicU64; ERROR_CODE_COUNT],
}

static SHARDS: [Shard; SHARD_COUNT] = [const {
    Shard {
        read_count: AtomicU64::new(0),
        latency_sum_micros: AtomicU64::new(0),
        latency_buckets: [const { AtomicU64::new(0) }; BUCKET_COUNT],
        error_counts: [const { AtomicU64::new(0) }; ERROR_CODE_COUNT],
    }
}; SHARD_COUNT];

#[inline]
fn get_shard() -> &'static Shard {
    static THREAD_COUNT: AtomicUsize = AtomicUsize::new(0);
    thread_local! {
        static SHARD: &'static Shard = &SHARDS[THREAD_COUNT.fetch_add(1, Relaxed) % SHARD_COUNT];
    }
    SHARD.with(|shard| *shard)
}

/// Counts a `READ` command, whatever its outcome.
#[inline]
pub fn record_read() {
    get_shard().read_count.fetch_add(1, Relaxed);
}

/// Counts `count` acknowledgements that each took `latency`.
pub fn record_commits(count: u64, latency: Duration) {
    let (shard, micros) = (get_shard(), latency.as_micros() as u64);
    let index = LATENCY_BOUNDS_MICROS.partition_point(|&bound| bound < micros);
    shard.latency_buckets[index].fetch_add(count, Relaxed);
    shard.latency_sum_micros.fetch_add(count * micros, Relaxed);
}

/// Writes and counts an error reply.
pub fn write_error(writer: &mut ReplyWriter<'_>, error: &Error) {
    writer.write_error(error);
    get_shard().error_counts[error.code as usize].fetch_add(1, Relaxed);
}

/// The sums of all shards.
pub struct Totals {
    pub read_count: u64,
    pub latency_sum: Duration,
    /// The commits in each bucket alone, not cumulative.
    pub latency_buckets: [u64; BUCKET_COUNT],
    pub error_counts: [(ErrorCode, u64); ERROR_CODE_COUNT],
}

impl Totals {
    pub fn collect() -> Self {
        let sum_shards = |select: &dyn Fn(&Shard) -> &AtomicU64| {
            SHARDS.iter().map(|shard| select(shard).load(Relaxed)).sum()
        };
        Self {
            read_count: sum_shards(&|shard| &shard.read_count),
            latency_sum: Duration::from_micros(sum_shards(&|shard| &shard.latency_sum_micros)),
            latency_buckets: std::array::from_fn(|index| {
                sum_shards(&|shard| &shard.latency_buckets[index])
            }),
            error_counts: std::array::from_fn(|index| {
                (
                    ErrorCode::ALL[index],
                    sum_shards(&|shard| &shard.error_counts[index]),
                )
            }),
        }
    }

    pub fn get_commit_count(&self) -> u64 {
        self.latency_buckets.iter().sum()
    }
}
