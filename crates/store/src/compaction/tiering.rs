//! The size-tiered merge policy, as a pure function of the lengths of a table's runs.
//!
//! Adjacent runs are merged once their total is `merge_ratio` times the largest of them. Each
//! rewrite thus moves a byte into a run that is that much larger, which bounds the write
//! amplification by the logarithm of the table size. That ratio is high, and so leaves many runs.
//! A much lower one applies where an idle disk makes the merge free, or cold scans have paid for it.
//! `journal/merge-policy.md` has the measurements.
//!
//! The merge with the least input per removed run goes first. In a table with too many runs, the ratio
//! is lowered until some of them qualify.

use std::ops::Range;

use crate::StoreOptions;

/// Bounds the read buffers of a merge.
pub(crate) const MAX_MERGE_INPUT_COUNT: usize = 64;
/// An idle node merges at this ratio, if it rewrites at most `IDLE_FILES_PER_RUN` files for each
/// run that it removes. Without that limit, pauses in the load would double the write amplification
/// of a large table.
const IDLE_MERGE_RATIO: f64 = 1.25;
const IDLE_FILES_PER_RUN: u64 = 4;
/// Runs that have cost cold scans as many bytes as their merge writes are merged at this ratio.
const PAID_MERGE_RATIO: f64 = 1.5;
/// The flushes of a busy table exceed this length. With a ratio that is higher by the factor,
/// they become long runs in one merge instead of two.
const MIN_MEDIUM_RUN_BYTES: u64 = 32 << 20;
const MEDIUM_RUN_RATIO_FACTOR: f64 = 2.0;
/// With smaller checkpoints, runs of that length are results of merges. Such a store also has
/// small caches, so its reads pay more for each run.
const MIN_MEDIUM_CHECKPOINT_BYTES: u64 = 128 << 20;
/// Longer runs are older, so fewer reads reach them, and their ratio is higher by this factor.
const MAX_MEDIUM_RUN_FILE_COUNT: u64 = 16;
const LONG_RUN_RATIO_FACTOR: f64 = 4.0;
/// The size limit of a merge in a table that expires, as a divisor of the table's size. A run is
/// removed only once its newest row has expired.
const EXPIRING_RUN_DIVISOR: u64 = 6;
/// The same for a merge that cold scans have paid for, because they read each of the remaining runs.
const PAID_EXPIRING_RUN_DIVISOR: u64 = 2;
/// A merge that nearly reaches that limit needs only this ratio, because no wider one is allowed.
const FINAL_MERGE_RATIO: f64 = 2.5;

/// Whether commits need the disk, which decides how eagerly runs are merged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum WriteLoad {
    /// Compaction spends disk bandwidth on having few runs.
    Idle,
    /// Compaction saves disk bandwidth, within the limit on the number of runs.
    #[default]
    Busy,
}

/// The state of a table, as far as it affects the policy.
#[derive(Clone, Copy, Default)]
pub(crate) struct TableState {
    /// The total length of the table, if it expires.
    pub expiring_bytes: Option<u64>,
    pub write_load: WriteLoad,
    pub has_too_many_runs: bool,
}

/// Adjacent runs that could be merged.
struct Candidate {
    range: Range<usize>,
    total_bytes: u64,
    largest_bytes: u64,
}

impl Candidate {
    fn new(start: usize) -> Self {
        Self {
            range: start..start,
            total_bytes: 0,
            largest_bytes: 0,
        }
    }

    fn add_run(&mut self, length: u64) {
        self.range.end += 1;
        self.total_bytes += length;
        self.largest_bytes = self.largest_bytes.max(length);
    }

    fn has_ratio(&self, ratio: f64) -> bool {
        self.total_bytes as f64 >= ratio * self.largest_bytes as f64
    }
}

/// Returns the runs to merge, given the `lengths` of adjacent runs, newest first.
pub(crate) fn choose_merge(
    lengths: &[u64],
    table: TableState,
    options: &StoreOptions,
) -> Option<Range<usize>> {
    choose_fitting_merge(lengths, table, options, |_| true)
}

/// As [`choose_merge`], among the merges that `has_space` accepts. It is asked only about due ones.
pub(crate) fn choose_fitting_merge(
    lengths: &[u64],
    table: TableState,
    options: &StoreOptions,
    has_space: impl Fn(&Range<usize>) -> bool,
) -> Option<Range<usize>> {
    let max_bytes = get_max_merge_bytes(table, EXPIRING_RUN_DIVISOR, options);
    let is_due = |merge: &Candidate| {
        let is_final = merge.total_bytes >= max_bytes / 4 * 3 && merge.has_ratio(FINAL_MERGE_RATIO);
        merge.total_bytes <= options.file_bytes / 64
            || ((is_final || merge.has_ratio(get_required_ratio(merge, table, options)))
                && merge.total_bytes <= max_bytes)
    };
    let range = find_widest_range(lengths, |merge| is_due(merge) && has_space(&merge.range));
    if range.is_some() || !table.has_too_many_runs {
        return range;
    }
    // Any two runs satisfy the last ratio.
    let mut ratios = [12.0, 6.0, 3.0, 2.0, 1.5, 1.0].into_iter();
    ratios.find_map(|ratio| {
        find_widest_range(lengths, |merge| {
            merge.has_ratio(ratio) && has_space(&merge.range)
        })
    })
}

/// Returns the runs whose merge would cost no more than cold scans have lost because they
/// are separate. `surplus_read_bytes` is parallel to `lengths`.
pub(crate) fn choose_paid_merge(
    lengths: &[u64],
    surplus_read_bytes: &[u64],
    table: TableState,
    options: &StoreOptions,
) -> Option<Range<usize>> {
    find_widest_range(lengths, |merge| {
        // The newest of the runs must be read in any case.
        let older_runs = merge.range.start + 1..merge.range.end;
        merge.has_ratio(PAID_MERGE_RATIO)
            && merge.total_bytes <= get_max_merge_bytes(table, PAID_EXPIRING_RUN_DIVISOR, options)
            && merge.total_bytes <= surplus_read_bytes[older_runs].iter().sum()
    })
}

fn get_max_merge_bytes(table: TableState, divisor: u64, options: &StoreOptions) -> u64 {
    table.expiring_bytes.map_or(u64::MAX, |bytes| {
        (bytes / divisor).max(options.file_bytes / 2)
    })
}

fn get_required_ratio(merge: &Candidate, table: TableState, options: &StoreOptions) -> f64 {
    let idle_budget_bytes =
        (merge.range.len() as u64 - 1) * IDLE_FILES_PER_RUN * options.file_bytes;
    match table.write_load {
        WriteLoad::Idle
            if table.expiring_bytes.is_none() && merge.total_bytes <= idle_budget_bytes =>
        {
            IDLE_MERGE_RATIO.min(options.merge_ratio)
        }
        _ if is_long_run(merge.largest_bytes, options) => {
            LONG_RUN_RATIO_FACTOR * options.merge_ratio
        }
        _ if merge.largest_bytes > MIN_MEDIUM_RUN_BYTES
            && options.checkpoint_bytes >= MIN_MEDIUM_CHECKPOINT_BYTES =>
        {
            MEDIUM_RUN_RATIO_FACTOR * options.merge_ratio
        }
        _ => options.merge_ratio,
    }
}

fn is_long_run(length: u64, options: &StoreOptions) -> bool {
    length > MAX_MEDIUM_RUN_FILE_COUNT * options.file_bytes
}

/// Returns how much a run counts in the merge backlog. A merge of long runs is wide and takes long,
/// also if it is on time.
pub(crate) fn get_backlog_weight(length: u64, options: &StoreOptions) -> f64 {
    if is_long_run(length, options) {
        0.125
    } else {
        1.0
    }
}

/// Returns the lengths of the runs that remain of `lengths` once no merge is due.
pub(crate) fn list_runs_after_merges(
    mut lengths: Vec<u64>,
    mut table: TableState,
    options: &StoreOptions,
) -> Vec<u64> {
    while let Some(range) = choose_merge(&lengths, table, options) {
        let length = lengths[range.clone()].iter().sum();
        lengths.splice(range, [length]);
        table.has_too_many_runs &= lengths.len() >= options.max_run_count;
    }
    lengths
}

/// Returns the widest range that `is_due` accepts, among those that start at the newest possible
/// run. One wide merge writes less than a cascade of narrow ones.
fn find_widest_range(lengths: &[u64], is_due: impl Fn(&Candidate) -> bool) -> Option<Range<usize>> {
    (0..lengths.len()).find_map(|start| {
        let (mut merge, mut range) = (Candidate::new(start), None);
        for &length in lengths[start..].iter().take(MAX_MERGE_INPUT_COUNT) {
            merge.add_run(length);
            if merge.range.len() > 1 && is_due(&merge) {
                range = Some(merge.range.clone());
            }
        }
        range
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const TABLE_BYTES: u64 = 2_000_000_000_000;

    #[derive(Debug)]
    struct Outcome {
        write_amplification: f64,
        mean_run_count: f64,
        max_run_count: usize,
        /// The peak size relative to the unexpired data.
        space_amplification: f64,
    }

    /// Simulates flushes of about `flush_bytes` of new keys, with merges that take no time. The node
    /// is idle after every `flushes_per_pause` of them.
    fn simulate(
        merge_ratio: f64,
        flush_bytes: u64,
        flush_count: u64,
        live_flush_count: Option<u64>,
        flushes_per_pause: u64,
    ) -> Outcome {
        let options = StoreOptions {
            merge_ratio,
            ..StoreOptions::default()
        };
        // The length and the last flush of each run.
        let mut runs: Vec<(u64, u64)> = Vec::new();
        let (mut written_bytes, mut run_count_sum, mut max_run_count, mut max_bytes) = (0, 0, 0, 0);
        for flush in 0..flush_count {
            let length = flush_bytes * (90 + flush * 37 % 21) / 100;
            written_bytes += length;
            runs.insert(0, (length, flush));
            runs.retain(|(_, last)| live_flush_count.is_none_or(|count| last + count > flush));
            let write_load = match (flush + 1) % flushes_per_pause {
                0 => WriteLoad::Idle,
                _ => WriteLoad::Busy,
            };
            loop {
                let lengths: Vec<u64> = runs.iter().map(|(length, _)| *length).collect();
                let table_bytes = lengths.iter().sum();
                max_bytes = max_bytes.max(table_bytes);
                let table = TableState {
                    expiring_bytes: live_flush_count.map(|_| table_bytes),
                    write_load,
                    has_too_many_runs: runs.len() >= options.max_run_count,
                };
                let Some(range) = choose_merge(&lengths, table, &options) else {
                    break;
                };
                let merged = (lengths[range.clone()].iter().sum(), runs[range.start].1);
                written_bytes += merged.0;
                runs.splice(range, [merged]);
            }
            run_count_sum += runs.len();
            max_run_count = max_run_count.max(runs.len());
        }
        Outcome {
            write_amplification: written_bytes as f64 / (flush_bytes * flush_count) as f64,
            mean_run_count: run_count_sum as f64 / flush_count as f64,
            max_run_count,
            space_amplification: max_bytes as f64
                / (flush_bytes * live_flush_count.unwrap_or(flush_count)) as f64,
        }
    }

    /// Run with `--nocapture` to compare the ratios.
    #[test]
    fn bounds_amplification_and_run_count_at_full_scale() {
        let default_ratio = StoreOptions::default().merge_ratio;
        for ratio in [1.75, 3.5, 5.5, 7.5] {
            for flush_bytes in [70_000_000, 200_000_000] {
                let events = simulate(
                    ratio,
                    flush_bytes,
                    TABLE_BYTES / flush_bytes,
                    None,
                    u64::MAX,
                );
                println!("{ratio}, 2 TB in flushes of {flush_bytes}: {events:.2?}");
                if ratio == default_ratio {
                    assert!(events.write_amplification < 4.0 && events.mean_run_count < 32.0);
                }
            }
            let expiring = simulate(ratio, 10_000_000, 10_000, Some(900), u64::MAX);
            println!("{ratio}, 9 GB that expire: {expiring:.2?}");
            if ratio == default_ratio {
                assert!(expiring.write_amplification < 4.0 && expiring.max_run_count < 40);
                assert!(expiring.space_amplification < 1.5);
            }
        }
    }

    #[test]
    fn pauses_add_little_write_amplification_at_full_scale() {
        let (ratio, flush_bytes) = (StoreOptions::default().merge_ratio, 70_000_000);
        for (flushes_per_pause, max_amplification) in [(1, 7.5), (50, 5.0), (1100, 4.0)] {
            let flush_count = TABLE_BYTES / flush_bytes;
            let outcome = simulate(ratio, flush_bytes, flush_count, None, flushes_per_pause);
            println!("a pause every {flushes_per_pause} flushes, 2 TB: {outcome:.2?}");
            assert!(outcome.write_amplification < max_amplification);
        }
    }

    #[test]
    fn idle_node_merges_only_runs_that_are_cheap_to_remove() {
        let table = TableState {
            write_load: WriteLoad::Idle,
            ..TableState::default()
        };
        let choose = |megabytes: &[u64]| {
            let lengths: Vec<u64> = megabytes.iter().map(|length| length << 20).collect();
            choose_merge(&lengths, table, &StoreOptions::default())
        };
        assert_eq!(choose(&[40, 40, 160, 640]), Some(0..4));
        assert_eq!(choose(&[40, 40, 160, 10_000, 10_000]), Some(0..3));
        assert_eq!(choose(&[10_000; 14]), None);
    }

    #[test]
    fn longer_runs_need_a_higher_ratio() {
        let (table, options) = (TableState::default(), StoreOptions::default());
        let choose = |lengths: &[u64]| choose_merge(lengths, table, &options);
        assert_eq!(choose(&[20_000_000; 7]), None);
        assert_eq!(choose(&[20_000_000; 8]), Some(0..8));
        assert_eq!(choose(&[100_000_000; 14]), None);
        assert_eq!(choose(&[100_000_000; 15]), Some(0..15));
        assert_eq!(choose(&[3_000_000_000; 29]), None);
        assert_eq!(choose(&[3_000_000_000; 30]), Some(0..30));
        let small_options = StoreOptions::with_memory_limit(1 << 30);
        assert_eq!(
            choose_merge(&[100_000_000; 8], table, &small_options),
            Some(0..8)
        );
    }

    #[test]
    fn cold_scans_pay_only_for_merges_of_similar_runs_that_they_have_read() {
        let (table, options) = (TableState::default(), StoreOptions::default());
        let choose =
            |surplus: [u64; 4]| choose_paid_merge(&[10, 10, 10, 1000], &surplus, table, &options);
        assert_eq!(choose([1000, 14, 15, 0]), None);
        assert_eq!(choose([0, 15, 15, 0]), Some(0..3));
        assert_eq!(choose([0, 0, 0, 9000]), None);
    }

    #[test]
    fn merges_dissimilar_runs_only_if_there_are_too_many() {
        let lengths: Vec<u64> = (0..8).map(|index| 1 << (24 + 3 * index)).collect();
        let (mut table, options) = (TableState::default(), StoreOptions::default());
        assert_eq!(choose_merge(&lengths, table, &options), None);
        table.has_too_many_runs = true;
        assert!(choose_merge(&lengths, table, &options).is_some());
    }

    #[test]
    fn cold_scans_merge_up_to_half_of_an_expiring_table() {
        let (lengths, options) = ([1 << 30; 6], StoreOptions::default());
        let table = TableState {
            expiring_bytes: Some(lengths.iter().sum()),
            ..TableState::default()
        };
        assert_eq!(choose_merge(&lengths, table, &options), None);
        let merge = choose_paid_merge(&lengths, &[2 << 30; 6], table, &options);
        assert_eq!(merge, Some(0..3));
    }
}
