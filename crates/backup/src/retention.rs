//! Chooses the objects that `--keep-checkpoints` and `--keep-time` remove.

use std::collections::HashSet;
use std::num::NonZeroUsize;
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use object_store::path::Path as ObjectPath;
use waybill_wal::Lsn;

use crate::archive::FailedAudit;
use crate::audit::{PassedAudit, audit_checkpoint};
use crate::convert_to_unix_us;
use crate::objects::{CheckpointObject, Object};
use crate::pins::find_pinned_lsn;
use crate::planner::Planner;
use crate::writer::Writer;

/// A removal lists all objects and reads every kept manifest. So among more checkpoints than this, it
/// waits until the retention is exceeded by one part in this many.
const EXCESS_DIVISOR: u32 = 32;

/// The checkpoints to keep. One that either setting keeps stays, and without any setting all do.
#[derive(Clone, Copy, Debug, Default)]
pub struct Retention {
    /// Keeps this many of the newest.
    pub checkpoint_count: Option<NonZeroUsize>,
    /// Keeps those that a restore of any time within this period needs.
    pub time: Option<Duration>,
}

impl Retention {
    /// Returns whether a removal is worth its cost. `ages` are those of all checkpoints, newest first.
    fn has_enough_surplus(&self, ages: &[Duration]) -> bool {
        let share = f64::from(EXCESS_DIVISOR) / f64::from(EXCESS_DIVISOR + 1);
        let remaining_count = ages.len().saturating_sub(1);
        remaining_count < EXCESS_DIVISOR as usize
            || self.is_satisfied(
                (remaining_count as f64 * share) as usize,
                ages[remaining_count - 1].mul_f64(share),
            )
    }

    /// Returns whether `kept_count` checkpoints suffice, the oldest of which has `age`.
    fn is_satisfied(&self, kept_count: usize, age: Duration) -> bool {
        self.checkpoint_count
            .is_none_or(|count| kept_count >= count.get())
            && self.time.is_none_or(|time| age >= time)
    }
}

/// Returns whether to call [`remove_old_objects`], judging by the names of the checkpoints.
pub async fn is_removal_due(writer: &Writer, retention: Retention) -> Result<bool> {
    if retention.checkpoint_count.is_none() && retention.time.is_none() {
        return Ok(false);
    }
    let checkpoints = writer.list_objects::<CheckpointObject>().await?.objects;
    let mut ages = Vec::from_iter(checkpoints.iter().map(get_age));
    ages.sort();
    Ok(retention.has_enough_surplus(&ages))
}

fn get_age(checkpoint: &CheckpointObject) -> Duration {
    let now_us = convert_to_unix_us(SystemTime::now());
    Duration::from_micros(now_us.saturating_sub(checkpoint.upload_time_us))
}

/// Removes the complete checkpoints that neither `retention` nor a running restore needs, and the
/// objects that only they needed. No checkpoint may be uploaded meanwhile: its table files would
/// look unused. Returns the LSN through which the log may have been removed.
///
/// A checkpoint stays if the end or the oldest kept checkpoint has damage that it does not share.
pub async fn remove_old_objects(
    writer: &Writer,
    audit: &mut PassedAudit,
    retention: Retention,
    spool_parent: &Path,
) -> Result<Lsn> {
    let PassedAudit {
        planner,
        plan,
        read_paths,
        ..
    } = audit;
    let pinned_lsn = find_pinned_lsn(&writer.repository).await?;
    let (now_us, mut is_satisfied) = (convert_to_unix_us(SystemTime::now()), false);
    let mut unused_tables = planner.tables.clone();
    let mut start_lsn = plan.checkpoint.object.replay_after_lsn;
    // Two nodes' checkpoints of one state count once, or they would displace an older state.
    let mut kept_lsns = HashSet::new();
    let (mut old_checkpoints, mut oldest_kept) = (Vec::new(), None);
    for object in planner.inventory.rank_checkpoints(&plan.path) {
        let is_pinned = pinned_lsn.is_some_and(|lsn| lsn <= object.position_lsn);
        if !is_pinned && (is_satisfied || kept_lsns.contains(&object.position_lsn)) {
            old_checkpoints.push(object);
        } else if let Some(checkpoint) = planner.load_checkpoint(object).await? {
            kept_lsns.insert(object.position_lsn);
            let age = Duration::from_micros(now_us.saturating_sub(object.upload_time_us));
            is_satisfied |= retention.is_satisfied(kept_lsns.len(), age);
            start_lsn = start_lsn.min(object.replay_after_lsn);
            for (_, table) in &checkpoint.tables {
                unused_tables.remove(&table.key);
            }
            oldest_kept = Some(checkpoint);
        }
    }
    if let Some(mut skipped_paths) = find_shared_tables(planner, &old_checkpoints).await? {
        skipped_paths.extend(read_paths.drain());
        let (newest, spans) = (&plan.checkpoint, plan.get_needed_spans());
        ensure!(
            audit_checkpoint(writer, newest, spans, &skipped_paths, spool_parent).await?,
            FailedAudit(plan.path.end_lsn)
        );
        skipped_paths.extend(newest.tables.iter().map(|(_, table)| table.get_path()));
        if let Some(oldest) = &oldest_kept
            && !audit_checkpoint(writer, oldest, &[], &skipped_paths, spool_parent).await?
        {
            // It is now incomplete, so the next call keeps an older checkpoint instead.
            return Ok(0);
        }
    }
    let mut old_paths: Vec<_> = old_checkpoints.iter().map(Object::get_path).collect();
    let log_objects = planner.inventory.log_objects.iter();
    let old_log = log_objects.filter(|object| object.last_lsn <= start_lsn);
    old_paths.extend(old_log.map(Object::get_path));
    old_paths.extend(unused_tables.values().map(Object::get_path));
    // A restore may have planned with an upload that has been superseded since.
    if pinned_lsn.is_none() {
        old_paths.append(&mut planner.unusable_paths);
    }
    writer.remove_objects(old_paths).await?;
    Ok(start_lsn)
}

/// Returns the table files that all complete `checkpoints` need, or `None` if none is complete.
async fn find_shared_tables(
    planner: &mut Planner,
    checkpoints: &[CheckpointObject],
) -> Result<Option<HashSet<ObjectPath>>> {
    let mut shared_paths: Option<HashSet<_>> = None;
    for &object in checkpoints {
        if let Some(checkpoint) = planner.load_checkpoint(object).await? {
            let paths = checkpoint.tables.iter().map(|(_, table)| table.get_path());
            let paths = paths
                .filter(|path| (shared_paths.as_ref()).is_none_or(|shared| shared.contains(path)));
            shared_paths = Some(paths.collect());
        }
    }
    Ok(shared_paths)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_retention_removes_a_thirty_second_of_the_checkpoints_at_a_time() {
        const HOUR: Duration = Duration::from_secs(3600);
        let is_due = |hours: u32, checkpoint_count: u32| {
            let retention = Retention {
                checkpoint_count: None,
                time: Some(HOUR * hours),
            };
            retention
                .has_enough_surplus(&Vec::from_iter((0..checkpoint_count).map(|age| HOUR * age)))
        };
        assert!(is_due(24, 0) && is_due(24, 25) && is_due(24, 26));
        let year_counts = [100, 8761, 8761 + 270, 8761 + 280];
        assert_eq!(
            year_counts.map(|count| is_due(8760, count)),
            [false, false, false, true]
        );
    }
}
