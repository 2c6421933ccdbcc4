//! Counts the requests of this process.
//!
//! Each thread adds to a shard of its own cache lines, so counting causes no traffic between
//! cores; a scrape sums the shards. Commits are counted and timed once per batch.

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use waybill_engine::Outcome;
use waybill_protocol::{Error, ErrorCode, ReplyWriter};

/// The inclusive upper bounds of the latency buckets. A last bucket has no bound.
pub const LATENCY_BOUNDS_MICROS: [u64; 16] = [
    250, 500, 1_000, 1_500, 2_000, 3_000, 5_000, 7_500, 10_000, 20_000, 50_000, 100_000, 250_000,
    1_000_000, 2_500_000, 10_000_000,
];
pub const BUCKET_COUNT: usize = LATENCY_BOUNDS_MICROS.len() + 1;
const ERROR_CODE_COUNT: usize = ErrorCode::ALL.len();
/// Further threads share shards, which is slower but still exact.
const SHARD_COUNT: usize = 64;

struct HistogramShard {
    sum_micros: AtomicU64,
    buckets: [AtomicU64; BUCKET_COUNT],
}

impl HistogramShard {
    const fn new() -> Self {
        Self {
            sum_micros: AtomicU64::new(0),
            buckets: [const { AtomicU64::new(0) }; BUCKET_COUNT],
        }
    }

    fn record_samples(&self, count: u64, latency: Duration) {
        let micros = latency.as_micros() as u64;
        let index = LATENCY_BOUNDS_MICROS.partition_point(|&bound| bound < micros);
        self.buckets[index].fetch_add(count, Relaxed);
        self.sum_micros.fetch_add(count * micros, Relaxed);
    }
}

#[repr(align(128))]
struct Shard {
    read_count: AtomicU64,
    started_write_count: AtomicU64,
    ended_write_count: AtomicU64,
    decided_write_count: AtomicU64,
    read_latency: HistogramShard,
    commit_latency: HistogramShard,
    error_counts: [AtomicU64; ERROR_CODE_COUNT],
}

static SHARDS: [Shard; SHARD_COUNT] = [const {
    Shard {
        read_count: AtomicU64::new(0),
        started_write_count: AtomicU64::new(0),
        ended_write_count: AtomicU64::new(0),
        decided_write_count: AtomicU64::new(0),
        read_latency: HistogramShard::new(),
        commit_latency: HistogramShard::new(),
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
    get_shard().commit_latency.record_samples(count, latency);
}

/// Counts `count` executed reads that each took `latency`.
pub fn record_read_latency(count: u64, latency: Duration) {
    get_shard().read_latency.record_samples(count, latency);
}

/// Writes and counts an error reply.
pub fn write_error(writer: &mut ReplyWriter<'_>, error: &Error) {
    writer.write_error(error);
    record_error(error.code);
}

pub fn record_error(code: ErrorCode) {
    get_shard().error_counts[code as usize].fetch_add(1, Relaxed);
}

/// Counts a write as pending until it is dropped.
pub struct WriteGuard(());

impl WriteGuard {
    pub fn new() -> Self {
        get_shard().started_write_count.fetch_add(1, Relaxed);
        Self(())
    }
}

impl Drop for WriteGuard {
    fn drop(&mut self) {
        get_shard().ended_write_count.fetch_add(1, Relaxed);
    }
}

pub fn has_pending_writes() -> bool {
    sum_shards(|shard| &shard.started_write_count) > sum_shards(|shard| &shard.ended_write_count)
}

/// Counts a write as decided, unless all its `outcomes` are transient errors.
pub fn record_write_outcomes(outcomes: &[Result<Outcome, Error>]) {
    let is_transient = |outcome: &Result<_, Error>| {
        outcome
            .as_ref()
            .is_err_and(|error| error.code.is_transient())
    };
    if !outcomes.iter().all(is_transient) {
        get_shard().decided_write_count.fetch_add(1, Relaxed);
    }
}

pub fn get_decided_write_count() -> u64 {
    sum_shards(|shard| &shard.decided_write_count)
}

fn sum_shards(select: impl Fn(&Shard) -> &AtomicU64) -> u64 {
    SHARDS.iter().map(|shard| select(shard).load(Relaxed)).sum()
}

pub struct Histogram {
    pub sum: Duration,
    /// The samples in each bucket alone, not cumulative.
    pub buckets: [u64; BUCKET_COUNT],
}

impl Histogram {
    fn collect(select: fn(&Shard) -> &HistogramShard) -> Self {
        Self {
            sum: Duration::from_micros(sum_shards(|shard| &select(shard).sum_micros)),
            buckets: std::array::from_fn(|index| sum_shards(|shard| &select(shard).buckets[index])),
        }
    }

    pub fn get_count(&self) -> u64 {
        self.buckets.iter().sum()
    }
}

/// The sums of all shards.
pub struct Totals {
    pub read_count: u64,
    pub read_latency: Histogram,
    pub commit_latency: Histogram,
    pub error_counts: [(ErrorCode, u64); ERROR_CODE_COUNT],
}

impl Totals {
    pub fn collect() -> Self {
        Self {
            read_count: sum_shards(|shard| &shard.read_count),
            read_latency: Histogram::collect(|shard| &shard.read_latency),
            commit_latency: Histogram::collect(|shard| &shard.commit_latency),
            error_counts: std::array::from_fn(|index| {
                (
                    ErrorCode::ALL[index],
                    sum_shards(|shard| &shard.error_counts[index]),
                )
            }),
        }
    }
}
