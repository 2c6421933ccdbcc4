//! Chooses the runs to merge. Performs no I/O.

use std::ops::Range;

use crate::StoreOptions;

/// Bounds the read buffers of a merge.
const MAX_MERGE_INPUT_COUNT: usize = 64;

/// Returns the adjacent runs that are most worth merging and the cost per removed run, given their
/// `lengths`, newest first.
pub(crate) fn choose_merge(
    lengths: &[u64],
    max_length: u64,
    is_forced: bool,
    options: &StoreOptions,
) -> Option<Range<usize>> {
    let mut best: Option<(u64, Range<usize>)> = None;
    for start in 0..lengths.len() {
        let (mut total, mut largest) = (lengths[start], lengths[start]);
        for (end, &length) in lengths
            .iter()
            .enumerate()
            .skip(start + 1)
            .take(MAX_MERGE_INPUT_COUNT - 1)
        {
            total += length;
            largest = largest.max(length);
            let is_tier =
                total as f64 >= options.merge_ratio * largest as f64 && total <= max_length;
            let cost = total / (end - start) as u64;
            if (is_tier || is_forced || total <= options.file_bytes / 64)
                && best.as_ref().is_none_or(|(best_cost, _)| cost < *best_cost)
            {
                best = Some((cost, start..end + 1));
            }
        }
    }
    best.map(|(_, range)| range)
}
