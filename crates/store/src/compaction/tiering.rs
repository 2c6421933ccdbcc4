//! The size-tiered merge policy, as a pure function of the lengths of a table's runs.
//!
//! Adjacent runs are merged once their total is `merge_ratio` times the largest of them. Each
//! rewrite thus moves a byte into a run that is that much larger, which bounds the write
//! amplification by the logarithm of the table size. `journal/compaction.md` has the measurements.

use std::ops::Range;

use crate::StoreOptions;

/// Bounds the read buffers of a merge.
pub(crate) const MAX_MERGE_INPUT_COUNT: usize = 64;
/// An idle node merges at this ratio, if it rewrites at most `IDLE_FILES_PER_RUN` files for each
/// run that it removes. Without that limit, pauses in the load would double the write amplification
/// of a large table.
const IDLE_MERGE_RATIO: f64 = 1.25;
const IDLE_FILES_PER_RUN: u64 = 4;
/// Under heavy load, eight flushed runs are merged in place of four. Longer runs keep their ratio:
/// they may be uncached, and each then costs a scan one disk read.
const HEAVY_LOAD_RATIO_FACTOR: f64 = 2.1;
/// The size limit of a merge in a table that expires, as a divisor of the table's size. A run is
/// removed only once its newest row has expired.
const EXPIRING_RUN_DIVISOR: u64 = 3;

/// How much of the disk the commits need, which decides how eagerly runs are merged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum WriteLoad {
    /// Compaction spends disk bandwidth on having few runs.
    Idle,
    /// Neither idle nor heavy.
    #[default]
    Moderate,
    /// Compaction saves disk bandwidth, within the limit on the number of runs.
    Heavy,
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
#[derive(Default)]
struct Candidate {
    run_count: u64,
    total_bytes: u64,
    largest_bytes: u64,
}

impl Candidate {
    fn add_run(&mut self, length: u64) {
        self.run_count += 1;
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
    let max_bytes = table.expiring_bytes.map_or(u64::MAX, |bytes| {
        (bytes / EXPIRING_RUN_DIVISOR).max(options.file_bytes / 2)
    });
    let is_due = |merge: &Candidate| {
        merge.total_bytes <= options.file_bytes / 64
            || (merge.has_ratio(get_required_ratio(merge, table, options))
                && merge.total_bytes <= max_bytes)
    };
    let range = find_widest_range(lengths, is_due);
    if range.is_some() || !table.has_too_many_runs {
        return range;
    }
    // Any two runs satisfy the last ratio.
    let mut ratios = [3.0, 2.0, 1.5, 1.0].into_iter();
    ratios.find_map(|ratio| find_widest_range(lengths, |merge| merge.has_ratio(ratio)))
}

fn get_required_ratio(merge: &Candidate, table: TableState, options: &StoreOptions) -> f64 {
    let idle_budget_bytes = (merge.run_count - 1) * IDLE_FILES_PER_RUN * options.file_bytes;
    match table.write_load {
        WriteLoad::Idle
            if table.expiring_bytes.is_none() && merge.total_bytes <= idle_budget_bytes =>
        {
            IDLE_MERGE_RATIO.min(options.merge_ratio)
        }
        WriteLoad::Heavy
            if !table.has_too_many_runs && merge.largest_bytes <= options.file_bytes / 2 =>
        {
            options.merge_ratio * HEAVY_LOAD_RATIO_FACTOR
        }
        _ => options.merge_ratio,
    }
}

/// Returns the number of runs that remain of `lengths` once no merge is due.
pub(crate) fn count_runs_after_merges(
    mut lengths: Vec<u64>,
    mut table: TableState,
    options: &StoreOptions,
) -> usize {
    while let Some(range) = choose_merge(&lengths, table, options) {
        let length = lengths[range.clone()].iter().sum();
        lengths.splice(range, [length]);
        table.has_too_many_runs &= lengths.len() >= options.max_run_count;
    }
    lengths.len()
}

/// Returns the widest range that `is_due` accepts, among those that start at the newest possible
/// run. One wide merge writes less than a cascade of narrow ones.
fn find_widest_range(lengths: &[u64], is_due: impl Fn(&Candidate) -> bool) -> Option<Range<usize>> {
    (0..lengths.len()).find_map(|start| {
        let (mut merge, mut range) = (Candidate::default(), None);
        for &length in lengths[start..].iter().take(MAX_MERGE_INPUT_COUNT) {
            merge.add_run(length);
            if merge.run_count > 1 && is_due(&merge) {
                range = Some(start..start + merge.run_count as usize);
            }
        }
        range
    })
}

#[cfg(test)]
mod tests {
    use super::*;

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
                _ => WriteLoad::Moderate,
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
        for ratio in [1.9, 2.5, 3.5, 4.5, 5.5, 7.5] {
            let events = simulate(ratio, 40_000_000, 50_000, None, u64::MAX);
            let commit_ids = simulate(ratio, 10_000_000, 10_000, Some(900), u64::MAX);
            println!("{ratio} events, 2 TB: {events:.2?}\n{ratio} commit ids: {commit_ids:.2?}");
            if ratio == default_ratio {
                assert!(events.write_amplification < 9.0 && events.mean_run_count < 16.0);
                assert!(commit_ids.write_amplification < 5.0 && commit_ids.max_run_count < 24);
                assert!(commit_ids.space_amplification < 1.5);
            }
        }
    }

    #[test]
    fn pauses_add_little_write_amplification_at_full_scale() {
        let ratio = StoreOptions::default().merge_ratio;
        for (flushes_per_pause, max_amplification) in [(1, 11.0), (50, 8.0), (1100, 8.0)] {
            let outcome = simulate(ratio, 40_000_000, 50_000, None, flushes_per_pause);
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
        assert_eq!(choose(&[10_000; 3]), None);
        assert_eq!(choose(&[10_000; 4]), Some(0..4));
    }

    #[test]
    fn heavy_load_defers_only_the_merges_of_short_runs() {
        let table = TableState {
            write_load: WriteLoad::Heavy,
            ..TableState::default()
        };
        let choose = |lengths: &[u64]| choose_merge(lengths, table, &StoreOptions::default());
        assert_eq!(choose(&[40_000_000; 7]), None);
        assert_eq!(choose(&[40_000_000; 8]), Some(0..8));
        assert_eq!(choose(&[320_000_000; 4]), Some(0..4));
    }

    #[test]
    fn merges_dissimilar_runs_only_if_there_are_too_many() {
        let lengths: Vec<u64> = (0..8).map(|index| 1 << (24 + 3 * index)).collect();
        let (mut table, options) = (TableState::default(), StoreOptions::default());
        assert_eq!(choose_merge(&lengths, table, &options), None);
        table.has_too_many_runs = true;
        assert!(choose_merge(&lengths, table, &options).is_some());
    }
}
