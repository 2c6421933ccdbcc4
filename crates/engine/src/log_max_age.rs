//! Bounds the age of the frames in the log's directory, whatever the retention keeps.
//!
//! Only whole segments can go. So a segment is closed early in the period, and removed shortly before its
//! first frame reaches the bound, after a checkpoint if recovery needs it. No segment is recycled, because
//! its old frames would stay behind the new ones.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use waybill_vfs::StorageError;
use waybill_wal::{CursorError, Lsn};

use crate::{Database, Stage, get_commit_time};

/// A segment takes frames for this fraction of the maximum age. Its last frame is also kept for that long,
/// for the followers of a node whose segments are older than the setting.
const SEGMENT_AGE_DIVISOR: u32 = 16;
/// This fraction of the maximum age is left for the checkpoint.
const MARGIN_DIVISOR: u32 = 8;
const SAMPLE_COUNT: u32 = 64;
/// One step reads this much log to find the time of a frame.
const SEARCH_BYTES: usize = 256 << 10;

/// The search for the first commit at or after a frame.
#[derive(Clone, Copy)]
enum CommitSearch {
    After(Lsn),
    Found(Duration),
}

/// Two lower bounds of the age of a frame.
#[derive(Default)]
pub(crate) struct FrameAges {
    /// The durable LSN at past monotonic times, oldest first.
    samples: VecDeque<(Duration, Lsn)>,
    /// The wall time of a later commit, which survives a restart.
    searches: BTreeMap<Lsn, CommitSearch>,
    /// Recovery from the last requested checkpoint starts at or after this LSN.
    scheduled_lsn: Lsn,
}

impl Database {
    /// Recovery needs the frames after `required_after`. Returns whether it has removed a segment.
    pub(crate) fn limit_log_age(&self, required_after: Lsn) -> Result<bool, StorageError> {
        let max_age = self.get_log_max_age();
        self.log.set_recycling(max_age.is_none())?;
        let Some(max_age) = max_age else {
            return Ok(false);
        };
        let ages = &mut *self.background.frame_ages.lock();
        let (now, durable_lsn) = (
            self.clock.get_monotonic_time(),
            self.log.get_durable_position().lsn,
        );
        let is_sample_due = |&(time, lsn): &(Duration, Lsn)| {
            lsn != durable_lsn && now - time >= max_age / SAMPLE_COUNT
        };
        if ages.samples.back().is_none_or(is_sample_due) {
            ages.samples.push_back((now, durable_lsn));
        }
        let (start_lsn, first_end_lsn, last_start_lsn) = self.log.get_segment_bounds();
        // A follower may have cut frames from its log.
        (ages.samples).retain(|(_, lsn)| (start_lsn..=durable_lsn).contains(lsn));
        ages.searches.retain(|&lsn, _| lsn > start_lsn);

        let segment_age = max_age / SEGMENT_AGE_DIVISOR;
        if durable_lsn > last_start_lsn
            && self.get_frame_age(ages, last_start_lsn + 1)? >= segment_age
        {
            self.background.is_segment_expired.store(true, SeqCst);
            self.signals.wake_stage(Stage::Write);
        }
        let Some(end_lsn) = first_end_lsn.filter(|&lsn| lsn <= durable_lsn) else {
            return Ok(false);
        };
        let is_expired = end_lsn == start_lsn
            || (self.get_frame_age(ages, start_lsn + 1)? >= max_age - max_age / MARGIN_DIVISOR
                && self.get_frame_age(ages, end_lsn)? >= segment_age);
        if is_expired && end_lsn <= required_after {
            self.log.truncate(end_lsn, 0)?;
            return Ok(self.log.get_start_position().lsn > start_lsn);
        }
        // An open import keeps its frames.
        if is_expired
            && ages.scheduled_lsn < end_lsn
            && let lsn = (self.pipeline.applier.lock().replayer.get_replay_after()).lsn
            && lsn >= end_lsn
        {
            ages.scheduled_lsn = lsn;
            self.schedule_paced_checkpoint();
        }
        Ok(false)
    }

    /// Returns a lower bound of the age of the first frame at or after `lsn`.
    fn get_frame_age(&self, ages: &mut FrameAges, lsn: Lsn) -> Result<Duration, StorageError> {
        let search = (ages.searches.entry(lsn)).or_insert(CommitSearch::After(lsn - 1));
        if let CommitSearch::After(after_lsn) = *search {
            match self.continue_commit_search(after_lsn) {
                Ok(next) => *search = next,
                // The scrub reports damage, and the samples still age the frame.
                Err(CursorError::Storage(error)) if !error.is_corruption() => return Err(error),
                Err(_) => *search = CommitSearch::Found(self.clock.get_unix_time()),
            }
        }
        let commit_age = match *search {
            CommitSearch::Found(time) => self.clock.get_unix_time().saturating_sub(time),
            CommitSearch::After(_) => Duration::ZERO,
        };
        let sample = ages.samples.iter().find(|sample| sample.1 >= lsn);
        let sampled_age = sample.map(|(time, _)| self.clock.get_monotonic_time() - *time);
        Ok(commit_age.max(sampled_age.unwrap_or_default()))
    }

    fn continue_commit_search(&self, after_lsn: Lsn) -> Result<CommitSearch, CursorError> {
        let mut cursor = (self.log.open_cursor(after_lsn)?).ok_or(CursorError::Truncated)?;
        let batch = cursor.read_batch(SEARCH_BYTES)?;
        let time_us = batch.iter().find_map(|frame| get_commit_time(&frame));
        Ok(
            time_us.map_or(CommitSearch::After(batch.get_last().lsn), |time_us| {
                CommitSearch::Found(Duration::from_micros(time_us))
            }),
        )
    }
}
