//! Translates a time into an LSN.
//!
//! Commits carry the wall time of their primary, which can step in either direction and differs
//! between nodes. A time is refused wherever the archive shows that the clock cannot be trusted.

use std::fmt;

use anyhow::{Result, anyhow, ensure};
use waybill_engine::{get_commit_time, get_commit_uptime_ms};
use waybill_wal::Lsn;

use crate::continuity::find_epoch_id_after;
use crate::inventory::LogPath;
use crate::objects::{LogObject, Object};
use crate::planner::Planner;
use crate::{Repository, format_unix_us};

/// Two clocks that differ by less agree. S3 rounds its times down to whole seconds.
const CLOCK_TOLERANCE_US: u64 = 2_000_000;

#[derive(Clone, Copy, Debug)]
pub struct Commit {
    pub lsn: Lsn,
    pub time_us: u64,
    uptime_ms: u64,
}

impl fmt::Display for Commit {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let time = format_unix_us(self.time_us);
        write!(formatter, "LSN {} at {time}", self.lsn)
    }
}

/// Returns the LSN before the first commit that is later than `time_us`. `action` names the
/// caller's purpose in errors.
pub async fn find_lsn_at_time(planner: &mut Planner, time_us: u64, action: &str) -> Result<Lsn> {
    match separate_commits(planner, time_us).await? {
        Ok(lsn) => Ok(lsn),
        Err(reason) => Err(anyhow!(
            "cannot {action} {}: {reason}; {}",
            format_unix_us(time_us),
            planner.describe_contents().await?
        )),
    }
}

/// Returns whether a commit at `time_us` in `object` shows that the primary's clock was ahead.
pub fn is_ahead_of_upload(time_us: u64, object: &LogObject) -> bool {
    time_us > object.modified_time_us + CLOCK_TOLERANCE_US
}

/// Returns the last commit on `path`.
pub async fn find_last_commit(repository: &Repository, path: &LogPath) -> Result<Option<Commit>> {
    for (object, last_lsn) in (path.spans.iter().rev()).filter(|span| span.0.max_time_us > 0) {
        let commits = read_commits(repository, object).await?;
        if let Some(commit) = commits.into_iter().rfind(|commit| commit.lsn <= *last_lsn) {
            return Ok(Some(commit));
        }
    }
    Ok(None)
}

/// The inner error is the reason for a refusal.
async fn separate_commits(planner: &Planner, time_us: u64) -> Result<Result<Lsn, String>> {
    let Planner {
        repository,
        inventory,
        ..
    } = planner;
    let mut objects = inventory.log_objects.clone();
    objects.retain(|object| object.max_time_us > 0);
    objects.sort_by_key(|object| object.first_lsn);
    let Some(index) = (objects.iter()).position(|object| object.max_time_us > time_us) else {
        let reason = "no archived commit is later, so the backup may end before it";
        return Ok(Err(reason.to_owned()));
    };
    let commits = read_commits(repository, &objects[index]).await?;
    let later_index = (commits
        .iter()
        .take_while(|commit| commit.time_us <= time_us))
    .count();
    let later = commits[later_index];
    let earlier = find_last_earlier_commit(repository, &objects, index, time_us).await?;
    let path = inventory.trace_path(later.lsn - 1);
    let refuse = |reason: &str| {
        let earlier = earlier.map_or("none".to_owned(), |commit| commit.to_string());
        Ok(Err(format!(
            "{reason}; the last commit that is not later is {earlier}, and the first later one is \
             {later}; choose with --lsn, or with --after for tail"
        )))
    };
    if earlier.is_some_and(|earlier| earlier.lsn > later.lsn) {
        return refuse("the commit times are out of order");
    }
    if is_ahead_of_upload(later.time_us, &objects[index]) {
        return refuse("the primary's clock was ahead of the repository's");
    }
    let Some(earlier) = earlier.filter(|earlier| earlier.lsn > path.get_start_lsn()) else {
        // Unless a checkpoint on the path is earlier, the time may lie in a gap before the path.
        let checkpoints = inventory.list_usable_checkpoints(&path);
        let is_covered = path.get_start_lsn() == 0
            || (checkpoints.iter()).any(|checkpoint| checkpoint.upload_time_us <= time_us);
        let reason = || "the log of that time is not archived".to_owned();
        return Ok(is_covered.then_some(path.end_lsn).ok_or_else(reason));
    };
    if !path.contains(earlier.lsn) {
        return refuse("a promotion discarded commits around that time");
    }
    let max_earlier_time_us = (objects[..index].iter().map(|object| object.max_time_us))
        .chain(commits[..later_index].iter().map(|commit| commit.time_us))
        .fold(0, u64::max);
    if earlier.time_us + CLOCK_TOLERANCE_US < max_earlier_time_us {
        return refuse("the primary's clock had stepped back");
    }
    let uptime_us = later.uptime_ms.saturating_sub(earlier.uptime_ms) * 1000;
    // The uptime does not include the time between two epochs.
    if uptime_us.abs_diff(later.time_us - earlier.time_us) > CLOCK_TOLERANCE_US
        && (find_epoch_id_after(repository, &path, earlier.lsn).await?).is_none()
    {
        return refuse("the primary's clock stepped around that time, or its uptime had stopped");
    }
    Ok(Ok(path.end_lsn))
}

/// Returns the commit with the highest LSN that is not later than `time_us`. `objects` are in LSN
/// order, and the one at `later_index` is the first with a later commit.
async fn find_last_earlier_commit(
    repository: &Repository,
    objects: &[LogObject],
    later_index: usize,
    time_us: u64,
) -> Result<Option<Commit>> {
    let mut candidates: Vec<&LogObject> = Vec::new();
    let mut max_time_us = 0;
    for (index, object) in objects.iter().enumerate() {
        // Format version 1 has no `min_time_us`, but a step back shows in `max_time_us`.
        let is_candidate = if object.upload_id.is_format_1() {
            index <= later_index || object.max_time_us < max_time_us
        } else {
            object.min_time_us <= time_us
        };
        candidates.extend(is_candidate.then_some(object));
        max_time_us = max_time_us.max(object.max_time_us);
    }
    candidates.sort_by_key(|object| object.last_lsn);
    for object in candidates.into_iter().rev() {
        let mut commits = read_commits(repository, object).await?.into_iter();
        if let Some(commit) = commits.rfind(|commit| commit.time_us <= time_us) {
            return Ok(Some(commit));
        }
    }
    Ok(None)
}

async fn read_commits(repository: &Repository, object: &LogObject) -> Result<Vec<Commit>> {
    let batch = repository.read_frames(object).await?;
    let commits = batch.iter().filter_map(|frame| {
        Some(Commit {
            lsn: frame.lsn,
            time_us: get_commit_time(&frame)?,
            uptime_ms: get_commit_uptime_ms(&frame)?,
        })
    });
    let commits: Vec<_> = commits.collect();
    ensure!(
        commits.iter().map(|commit| commit.time_us).max() == Some(object.max_time_us),
        repository.create_corruption_error(&object.get_path(), "the object has the wrong name")
    );
    Ok(commits)
}
