//! Decides how the space of expired rows is freed.
//!
//! Only the oldest runs lose rows, because another run may hide older ones. Their expired files are
//! removed unread, unless a newer run has operands: an old row can be the base of a live one. The
//! runs of the durable checkpoint suffice to tell, because later writes never revive a row.

use std::ops::Range;
use std::sync::Arc;

use waybill_sstable::{IoMode, ReadError};

use crate::compaction::tiering::MAX_MERGE_INPUT_COUNT;
use crate::key::LookupKey;
use crate::manifest::RunRecord;
use crate::range_tombstones::RangeTombstones;
use crate::run::Run;
use crate::run::key_sample::MIN_USABLE_KEY_COUNT;
use crate::state::DurableTable;

/// The share of a table that expired rows may take before a merge removes them. The size limit of
/// the runs keeps an insert-only table with steady expiry below it.
const MAX_EXPIRED_FRACTION: f64 = 0.3;

/// If disk space is short, the oldest run is rewritten by itself once this share of it has expired.
const MIN_EXPIRED_RUN_FRACTION: f64 = 0.3;

/// Looks up the versions of the sampled keys of each run of `table`, once it has had an expiry.
///
/// A run whose lookup failed gets no versions, so that the error is not repeated.
pub(crate) fn load_version_samples(table: &DurableTable) -> crate::Result<()> {
    for run in &table.runs {
        if table.expiry_lsn == 0
            || run.record.merge_input_count > 0
            || run.version_sample.get().is_some()
        {
            continue;
        }
        let read_version = |(key, weight)| {
            let entry = run.get(
                &LookupKey::new(table.options.key_prefix, key),
                IoMode::Blocking,
            );
            Some(
                entry
                    .transpose()?
                    .map(|entry| (entry.get_version(), weight)),
            )
        };
        let versions = (run.record.key_sample.iter_weighted_keys()).filter_map(read_version);
        let result: Result<Vec<_>, ReadError> = versions.collect();
        (run.version_sample).get_or_init(|| result.as_ref().cloned().unwrap_or_default());
        result.map_err(ReadError::into_storage_error)?;
    }
    Ok(())
}

/// Uses the sampled versions of `run`. With too few, the result is at least that of evenly
/// distributed versions, an assumption that a jump of the LSNs defeats.
pub(crate) fn estimate_expired_fraction(run: &Run, expiry_lsn: u64) -> f64 {
    let start = run.record.estimate_first_version();
    let end = run.totals.max_version.saturating_add(1);
    let even_fraction =
        expiry_lsn.min(end).saturating_sub(start) as f64 / end.saturating_sub(start).max(1) as f64;
    let samples = run.version_sample.get().map_or(&[][..], Vec::as_slice);
    let sum_weights = |versions: Range<u64>| {
        let samples = samples
            .iter()
            .filter(|(version, _)| versions.contains(version));
        samples.map(|(_, weight)| weight).sum::<u64>() as f64
    };
    let sampled_fraction = sum_weights(start..expiry_lsn) / sum_weights(0..u64::MAX).max(1.0);
    match samples.len() >= MIN_USABLE_KEY_COUNT && expiry_lsn < end {
        true => sampled_fraction,
        false => sampled_fraction.max(even_fraction),
    }
}

/// Estimates the rows of `run` that have one of `versions`. Until its versions are sampled, any can.
pub(crate) fn estimate_expired_bytes(run: &Run, versions: Range<u64>) -> u64 {
    let fraction = estimate_expired_fraction(run, versions.end)
        - estimate_expired_fraction(run, versions.start);
    match run.version_sample.get() {
        None if fraction > 0.0 && !run.is_merging() => run.totals.length,
        _ => (fraction * run.totals.length as f64) as u64,
    }
}

/// Returns whether `run` can have an operand that has not expired.
pub(crate) fn has_live_operands(run: &Run, expiry_lsn: u64) -> bool {
    run.totals.operand_count > 0 && run.totals.max_version >= expiry_lsn
}

/// Returns whether one of `runs` has an operand of `key` that has not expired.
pub(crate) fn has_live_operand(
    runs: &[Arc<Run>],
    key: &LookupKey<'_>,
    expiry_lsn: u64,
) -> Result<bool, ReadError> {
    for run in runs {
        if let Some(entry) = run.get(key, IoMode::Blocking)?
            && entry.get_value().is_operand()
            && entry.get_version() >= expiry_lsn
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Returns whether [`remove_expired_files`] may be applied to the last of a table's `runs`, and changes it.
pub(crate) fn can_remove_files(runs: &[Arc<Run>], expiry_lsn: u64) -> bool {
    let [newer_runs @ .., oldest] = runs else {
        return false;
    };
    let mut files = oldest.record.files.iter();
    expiry_lsn > 0
        && !newer_runs
            .iter()
            .any(|run| has_live_operands(run, expiry_lsn))
        && ((oldest.files.is_empty() && !oldest.is_merging())
            || files.any(|file| file.max_version < expiry_lsn))
}

/// Returns the oldest run of a table without its expired files. If it has no others, the result is empty.
pub(crate) fn remove_expired_files(run: &Run, expiry_lsn: u64) -> Arc<Run> {
    let mut files = run.files.clone();
    files.retain(|file| file.record.max_version >= expiry_lsn);
    let removed_versions = run.record.files.iter().map(|file| file.max_version);
    let record = RunRecord {
        // Files expire one by one if keys increase with time, and the others then have newer rows.
        purged_lsn: removed_versions
            .filter(|&version| version < expiry_lsn)
            .fold(run.record.purged_lsn, u64::max),
        // No row is left below the marker.
        expiry_lsn: if files.is_empty() {
            0
        } else {
            run.record.expiry_lsn
        },
        ..RunRecord::clone(&run.record)
    };
    Run::new(record, files, None, RangeTombstones::default())
}

/// Returns the runs to merge for their expired rows. `runs` are the oldest of a table of `table_bytes`.
pub(crate) fn choose_merge(
    runs: &[Arc<Run>],
    table_bytes: u64,
    expiry_lsn: u64,
) -> Option<Range<usize>> {
    let oldest = runs.last().filter(|_| expiry_lsn > 0)?;
    let base_bytes = oldest.totals.length as f64 / oldest.totals.entry_count.max(1) as f64;
    let (mut expired_bytes, mut released_base_bytes) = (0.0, 0.0);
    for (index, run) in runs.iter().enumerate().rev().take(MAX_MERGE_INPUT_COUNT) {
        let fraction = estimate_expired_fraction(run, expiry_lsn);
        expired_bytes += fraction * run.totals.length as f64;
        // A base that an earlier merge had to keep expires with its last operand.
        if oldest.record.purged_lsn > oldest.record.min_version {
            released_base_bytes += fraction * run.totals.operand_count as f64 * base_bytes;
        }
        let freed_bytes =
            expired_bytes + f64::min(released_base_bytes, oldest.totals.length as f64);
        if freed_bytes > MAX_EXPIRED_FRACTION * table_bytes as f64 {
            return Some(index..runs.len());
        }
    }
    None
}

/// Returns the last of the oldest `runs` of a table, if rewriting it alone frees enough of it.
pub(crate) fn choose_oldest_run(runs: &[Arc<Run>], expiry_lsn: u64) -> Option<Range<usize>> {
    (estimate_expired_fraction(runs.last()?, expiry_lsn) >= MIN_EXPIRED_RUN_FRACTION)
        .then(|| runs.len() - 1..runs.len())
}
