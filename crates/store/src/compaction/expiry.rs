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

/// The share of a table that expired rows may take before a merge removes them. The size limit of
/// the runs keeps an insert-only table with steady expiry below it.
const MAX_EXPIRED_FRACTION: f64 = 0.3;

/// Assumes that the versions of a run are evenly distributed.
fn estimate_expired_fraction(run: &Run, expiry_lsn: u64) -> f64 {
    let start = run.record.estimate_first_version();
    let end = run.totals.max_version.saturating_add(1);
    expiry_lsn.min(end).saturating_sub(start) as f64 / end.saturating_sub(start).max(1) as f64
}

pub(crate) fn estimate_expired_bytes(run: &Run, expiry_lsn: u64) -> u64 {
    (estimate_expired_fraction(run, expiry_lsn) * run.totals.length as f64) as u64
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
        && (oldest.files.is_empty() || files.any(|file| file.max_version < expiry_lsn))
}

/// Returns the oldest run of a table without its expired files, or `None` if it has no others.
pub(crate) fn remove_expired_files(run: &Run, expiry_lsn: u64) -> Option<Arc<Run>> {
    let mut files = run.files.clone();
    files.retain(|file| file.record.max_version >= expiry_lsn);
    let removed_versions = run.record.files.iter().map(|file| file.max_version);
    let record = RunRecord {
        // Files expire one by one if keys increase with time, and the others then have newer rows.
        purged_lsn: removed_versions
            .filter(|&version| version < expiry_lsn)
            .fold(run.record.purged_lsn, u64::max),
        ..RunRecord::clone(&run.record)
    };
    (!files.is_empty()).then(|| Run::new(record, files, None, RangeTombstones::default()))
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
