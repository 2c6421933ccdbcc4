//! Sums the stages of sampled commits, and formats them for `INFO`, `SLOWLOG` and the metrics.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use parking_lot::Mutex;
use waybill_engine::{Activity, CommitBreakdown, CommitStage};

/// One commit in this many is sampled. A prime does not resonate with a client's pipeline depth.
const SAMPLE_PERIOD: u64 = 31;
/// `INFO` describes the commits of this many whole seconds, and of the current one.
const WINDOW_SECONDS: u64 = 10;
/// Latencies that agree in this many leading bits share a bucket.
const BUCKET_BITS: u32 = 4;
const STAGE_COUNT: usize = CommitStage::NAMES.len();
/// The `INFO` fields, with the quantiles of the latency that each covers.
const INFO_FIELDS: [(&str, Range<f64>); 3] = [
    ("commit_stages_typical", 0.25..0.75),
    ("commit_stages_tail", 0.99..1.0),
    ("commit_stages_slowest", 1.0 - 1e-9..1.0),
];

/// Returns whether the `count` commits that end at `last_lsn` include a sampled one.
pub fn is_sampled(last_lsn: u64, count: usize) -> bool {
    last_lsn % SAMPLE_PERIOD < count as u64
}

/// The sums over a number of commits.
#[derive(Clone, Default)]
pub struct StageSums {
    pub count: f64,
    pub stage_micros: [f64; STAGE_COUNT],
    /// The commits during which each activity ran on this node, and on the voter.
    activity_counts: [[f64; Activity::ALL.len()]; 2],
}

impl From<&CommitBreakdown> for StageSums {
    fn from(commit: &CommitBreakdown) -> Self {
        Self {
            count: 1.0,
            stage_micros: commit.stage_micros.map(|micros| micros as f64),
            activity_counts: [commit.activities, commit.voter_activities]
                .map(|set| Activity::ALL.map(|(activity, _)| set.contains(activity).into())),
        }
    }
}

impl StageSums {
    fn add_weighted(&mut self, other: &Self, weight: f64) {
        self.count += weight * other.count;
        let sums = (self.stage_micros.iter_mut()).chain(self.activity_counts.as_flattened_mut());
        let values = (other.stage_micros.iter()).chain(other.activity_counts.as_flattened());
        (sums.zip(values)).for_each(|(sum, value)| *sum += weight * value);
    }

    /// Returns `STAGE_us=MEAN` and `ACTIVITY_percent=SHARE`, without those that round to 0.
    pub fn list_words(&self) -> Vec<String> {
        let stages = CommitStage::NAMES.iter().zip(self.stage_micros);
        let stages = stages.map(|(name, micros)| (format!("{name}_us"), micros));
        let activities =
            (["", "voter_"].iter().zip(self.activity_counts)).flat_map(|(node, counts)| {
                let counts = Activity::ALL.into_iter().zip(counts);
                counts
                    .map(move |((_, name), count)| (format!("{node}{name}_percent"), 100.0 * count))
            });
        let means =
            (stages.chain(activities)).map(|(name, sum)| (name, (sum / self.count).round()));
        let means = means.filter(|&(_, mean)| mean > 0.0);
        means.map(|(name, mean)| format!("{name}={mean}")).collect()
    }
}

/// By the lower bound of their latency.
type Buckets = BTreeMap<u64, StageSums>;

#[derive(Default)]
struct Samples {
    total: StageSums,
    /// By ascending second of the process's uptime.
    recent: VecDeque<(u64, Buckets)>,
}

impl Samples {
    fn remove_expired(&mut self, second: u64) {
        (self.recent).retain(|(start, _)| start + WINDOW_SECONDS >= second);
    }
}

#[derive(Default)]
pub struct StageStatistics(Mutex<Samples>);

impl StageStatistics {
    /// Adds the sample of a batch of `commit_count` commits.
    pub fn add_sample(&self, uptime: Duration, commit: &CommitBreakdown, commit_count: usize) {
        let micros: u64 = commit.stage_micros.iter().sum();
        let shift = (u64::BITS - micros.leading_zeros()).saturating_sub(BUCKET_BITS);
        let (sums, second) = (StageSums::from(commit), uptime.as_secs());
        // A longer batch is always sampled.
        let weight = (commit_count as f64 / SAMPLE_PERIOD as f64).max(1.0);
        let samples = &mut *self.0.lock();
        samples.total.add_weighted(&sums, weight);
        if samples.recent.back().is_none_or(|last| last.0 < second) {
            samples.remove_expired(second);
            samples.recent.push_back((second, Buckets::new()));
        }
        let (_, buckets) = samples.recent.back_mut().expect("a second was added");
        (buckets.entry(micros >> shift << shift).or_default()).add_weighted(&sums, weight);
    }

    /// Returns the sums since the start of the process.
    pub fn get_total(&self) -> StageSums {
        self.0.lock().total.clone()
    }

    /// The values are empty if no recent commit was sampled.
    pub fn list_info_fields(&self, uptime: Duration) -> [(String, String); INFO_FIELDS.len()] {
        let mut merged = Buckets::new();
        let mut samples = self.0.lock();
        samples.remove_expired(uptime.as_secs());
        for (&bound, sums) in samples.recent.iter().flat_map(|(_, buckets)| buckets) {
            merged.entry(bound).or_default().add_weighted(sums, 1.0);
        }
        drop(samples);
        INFO_FIELDS.map(|(name, quantiles)| {
            let words = sum_quantiles(&merged, quantiles).list_words();
            (name.to_owned(), words.join(","))
        })
    }
}

/// A bucket that is partly within `quantiles` counts in proportion.
fn sum_quantiles(buckets: &Buckets, quantiles: Range<f64>) -> StageSums {
    let total_count: f64 = buckets.values().map(|sums| sums.count).sum();
    let (mut result, mut rank) = (StageSums::default(), 0.0);
    for sums in buckets.values() {
        let start_rank = (quantiles.start * total_count).max(rank);
        rank += sums.count;
        let count = rank.min(quantiles.end * total_count) - start_rank;
        result.add_weighted(sums, count.max(0.0) / sums.count);
    }
    result
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn info_separates_typical_and_slow_commits_of_the_last_seconds() {
        let statistics = StageStatistics::default();
        let add_samples = |count, second, stage: CommitStage, micros, activities: &[Activity]| {
            let mut commit = CommitBreakdown {
                voter_activities: activities.iter().copied().collect(),
                ..CommitBreakdown::default()
            };
            commit.stage_micros[stage as usize] = micros;
            (0..count).for_each(|_| statistics.add_sample(Duration::from_secs(second), &commit, 1));
        };
        let list_values = |second| {
            (statistics.list_info_fields(Duration::from_secs(second))).map(|(_, value)| value)
        };
        add_samples(1, 0, CommitStage::VoterSync, 80_000, &[Activity::Flush]);
        add_samples(198, 5, CommitStage::Sync, 500, &[]);
        add_samples(1, 5, CommitStage::Reply, 20_000, &[]);

        let expected = [
            "sync_us=500",
            "voter_sync_us=40000,reply_us=10000,voter_flush_percent=50",
            "voter_sync_us=80000,voter_flush_percent=100",
        ];
        assert_eq!(list_values(10), expected);
        assert_eq!(list_values(11)[2], "reply_us=20000");
        assert_eq!(list_values(16), ["", "", ""]);
        assert_eq!(statistics.get_total().count, 200.0);
    }
}
