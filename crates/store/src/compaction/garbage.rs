//! Estimates what a merge would free, and determines which files it would have to rewrite.

use std::ops::Range;
use std::sync::Arc;

use waybill_sstable::{IoMode, KeyPrefix, ReadError};

use crate::key::LookupKey;
use crate::run::Run;
use crate::run::directory::TableFile;
use crate::state::DurableTable;
use crate::{FoldedEntry, MergeOperator, Result, StoreOptions};

/// A merge is worthwhile if this share of the files that it rewrites is garbage. It then writes at
/// most one byte for each byte that it frees.
const MIN_GARBAGE_FRACTION: f64 = 0.5;

/// Looks up the sampled keys of each run of `table` in each newer one, once per pair.
///
/// A pair whose lookup failed counts as not shadowed, so that the error is not repeated.
pub(crate) fn update_shadow_masks(
    table: &DurableTable,
    operator: &dyn MergeOperator,
) -> Result<()> {
    let runs = &table.runs;
    for (index, older) in runs.iter().enumerate() {
        let newer_runs = &runs[..index];
        let is_current = |id: &u64| newer_runs.iter().any(|run| run.record.id == *id);
        older.shadow_masks.lock().retain(|id, _| is_current(id));
        for newer in newer_runs {
            // The spills of one staging are many, rarely repeat a key, and are merged soon anyway.
            if newer.record.origin != older.record.origin
                && !newer.is_merging()
                && !older.is_merging()
                && !older.shadow_masks.lock().contains_key(&newer.record.id)
            {
                let result = compute_shadow_mask(newer, older, table.options.key_prefix, operator);
                let mask = *result.as_ref().unwrap_or(&0);
                older.shadow_masks.lock().insert(newer.record.id, mask);
                result.map_err(ReadError::into_storage_error)?;
            }
        }
    }
    Ok(())
}

fn compute_shadow_mask(
    newer: &Run,
    older: &Run,
    key_prefix: KeyPrefix,
    operator: &dyn MergeOperator,
) -> Result<u64, ReadError> {
    let mut mask = 0;
    for (index, key) in older.record.key_sample.iter_keys().enumerate() {
        let is_shadowed = newer.range_tombstones.find_covering(key).is_some()
            || is_superseded(newer, older, &LookupKey::new(key_prefix, key), operator)?;
        mask |= u64::from(is_shadowed) << index;
    }
    Ok(mask)
}

/// Returns whether a merge with `newer` saves at least half of the entry of `key` in `older`.
fn is_superseded(
    newer: &Run,
    older: &Run,
    key: &LookupKey<'_>,
    operator: &dyn MergeOperator,
) -> Result<bool, ReadError> {
    let Some(newer_entry) = newer.get(key, IoMode::Blocking)? else {
        return Ok(false);
    };
    if !newer_entry.get_value().is_operand() {
        return Ok(true);
    }
    let Some(older_entry) = older.get(key, IoMode::Blocking)? else {
        return Ok(false);
    };
    let mut folded = FoldedEntry::new(newer_entry.get_version(), newer_entry.get_value());
    folded.add_older(operator, older_entry.get_version(), older_entry.get_value());
    let older_bytes = key.abbreviated.bytes.len() + older_entry.get_value().get_length();
    Ok(folded.get_value().get_length() <= newer_entry.get_value().get_length() + older_bytes / 2)
}

/// Returns the share of `run` that `newer_runs` overwrite or delete.
pub(crate) fn get_shadowed_fraction(run: &Run, newer_runs: &[Arc<Run>]) -> f64 {
    let masks = run.shadow_masks.lock();
    let masks = (newer_runs.iter()).filter_map(|newer| masks.get(&newer.record.id));
    (run.record.key_sample).get_fraction(masks.fold(0, |union, mask| union | mask))
}

/// Returns adjacent runs whose merge frees enough space and that `has_space` accepts, preferring
/// many. `is_bottom` states that no run is older than the last of `runs`.
pub(crate) fn choose_merge(
    runs: &[Arc<Run>],
    is_bottom: bool,
    max_tombstone_bytes: u64,
    options: &StoreOptions,
    has_space: impl Fn(&Range<usize>) -> bool,
) -> Option<Range<usize>> {
    // Range tombstones stay in memory until a merge includes the oldest run.
    let tombstone_sizes = runs
        .iter()
        .map(|run| run.range_tombstones.get_memory_bytes());
    if is_bottom
        && tombstone_sizes.sum::<u64>() > max_tombstone_bytes
        && has_space(&(0..runs.len()))
    {
        return Some(0..runs.len());
    }
    let min_length = options.get_min_movable_bytes(false);
    (1..=runs.len()).rev().map(|end| 0..end).find(|range| {
        let (inputs, is_bottom) = (&runs[range.clone()], is_bottom && range.end == runs.len());
        let garbage_bytes = estimate_garbage_bytes(inputs, is_bottom);
        let mut rewritten_bytes = 0;
        garbage_bytes > 0.0
            && classify_files(inputs, is_bottom, min_length).all(|(_, file, is_movable)| {
                rewritten_bytes += if is_movable { 0 } else { file.get_length() };
                rewritten_bytes as f64 * MIN_GARBAGE_FRACTION <= garbage_bytes
            })
            && has_space(range)
    })
}

fn estimate_garbage_bytes(inputs: &[Arc<Run>], is_bottom: bool) -> f64 {
    let shadowed_sizes = inputs.iter().enumerate().map(|(index, run)| {
        get_shadowed_fraction(run, &inputs[..index]) * run.totals.length as f64
    });
    let shadowed_bytes: f64 = shadowed_sizes.sum();
    if !is_bottom {
        return shadowed_bytes;
    }
    // A sample misses a short stretch of deletions in a large table, such as the head of a queue,
    // although they slow its scans. So each point tombstone also counts as one deleted row.
    let sum = |get: fn(&Run) -> u64| inputs.iter().map(|run| get(run)).sum::<u64>() as f64;
    let tombstone_count = sum(|run| run.totals.tombstone_count);
    let row_count = sum(|run| run.totals.entry_count) - tombstone_count;
    let deleted_bytes = tombstone_count * sum(|run| run.totals.length) / row_count.max(1.0);
    let range_tombstone_bytes = sum(|run| {
        run.range_tombstone_file
            .as_ref()
            .map_or(0, |file| file.get_length())
    });
    shadowed_bytes.max(deleted_bytes) + range_tombstone_bytes
}

/// Returns each file of `inputs` with its run, and whether a merge can take it over unchanged. Files
/// that are [small](TableFile::is_small) for `min_length` are never movable.
pub(crate) fn classify_files(
    inputs: &[Arc<Run>],
    is_bottom: bool,
    min_length: u64,
) -> impl Iterator<Item = (&Run, &Arc<TableFile>, bool)> {
    inputs.iter().enumerate().flat_map(move |(index, run)| {
        let (newer, older) = (&inputs[..index], &inputs[index + 1..]);
        let is_above_expiry = older.iter().any(|run| run.record.expiry_lsn > 0);
        run.files.iter().map(move |file| {
            let (first_key, last_key) = (file.get_first_key(), file.get_last_key());
            let has_rows = |other: &Arc<Run>| other.find_file(first_key, last_key).is_some();
            let hides_rows =
                |other: &Arc<Run>| other.range_tombstones.overlaps(first_key, last_key);
            let must_rewrite = file.is_small(min_length)
                || run.is_trimmed(first_key)
                || (is_bottom && file.record.info.tombstone_count > 0)
                || (is_above_expiry && file.record.operand_count > 0)
                || newer.iter().chain(older).any(has_rows)
                || newer.iter().any(hides_rows);
            (&**run, file, !must_rewrite)
        })
    })
}
