//! Divides the next part of a long merge into key ranges of about one file each, for several threads.
//!
//! The keys come from the longest input, on the assumption that the others are distributed as it is.
//! That holds for scattered keys, whose merges rewrite everything. The indexes check it.

use std::sync::Arc;

use crate::key::AbbreviatedKey;
use crate::run::Run;

/// Returns up to `max_count` ascending keys above `start`. The `inputs` have about `range_bytes`
/// between each two, and between `start` and the first.
pub(super) fn choose_split_keys(
    inputs: &[Arc<Run>],
    start: &[u8],
    range_bytes: u64,
    max_count: usize,
) -> Vec<Vec<u8>> {
    let sum_offsets = |key: &[u8]| {
        inputs
            .iter()
            .map(|run| estimate_offset(run, key))
            .sum::<Option<u64>>()
    };
    let choose_next_key = |previous: &Vec<u8>| {
        let longest = inputs.iter().max_by_key(|run| run.totals.length)?;
        let total_bytes: u64 = inputs.iter().map(|run| run.totals.length).sum();
        let (offset, total_offset) = (estimate_offset(longest, previous)?, sum_offsets(previous)?);
        let share =
            (longest.totals.length - offset) as f64 / (total_bytes - total_offset).max(1) as f64;
        let key = estimate_key(longest, offset + (range_bytes as f64 * share) as u64)?;
        let bytes = sum_offsets(&key)?.saturating_sub(total_offset);
        (key > *previous && (range_bytes / 2..range_bytes * 2).contains(&bytes)).then_some(key)
    };
    let keys = std::iter::successors(Some(start.to_vec()), choose_next_key);
    keys.skip(1).take(max_count).collect()
}

/// Returns the length of the files of `run` below `key`. The read of the rows reports an error.
pub(crate) fn estimate_offset(run: &Run, key: &[u8]) -> Option<u64> {
    let (earlier, later) = run
        .files
        .split_at(run.find_file_index(AbbreviatedKey::new(key)));
    let offset = later
        .first()
        .map_or(Some(0), |file| file.sstable.estimate_offset(key).ok())?;
    Some(offset + earlier.iter().map(|file| file.get_length()).sum::<u64>())
}

pub(crate) fn estimate_key(run: &Run, mut offset: u64) -> Option<Vec<u8>> {
    for file in &run.files {
        match offset.checked_sub(file.get_length()) {
            Some(remainder) => offset = remainder,
            None => return file.sstable.estimate_key(offset),
        }
    }
    None
}
