//! Keeps a node able to restart after it has found damage in log that recovery reads.
//!
//! The state in memory is right, so a checkpoint can replace the damaged frames. Recovery verifies
//! whole segments, and reads an open import from its first frame. The steps are therefore:
//!
//! 1. The write stage closes the segment.
//! 2. A primary aborts the imports that began before the end of that segment.
//! 3. Maintenance schedules a checkpoint, once recovery from it would start after that end.
//! 4. Maintenance rewrites a damaged header, because recovery reads those of all segments. If that
//!    fails, it truncates the log through the segment.
//!
//! A primary withholds its replies from the report until step 4. A synchronous follower withholds
//! its acknowledgements only during step 3's checkpoint: the earlier steps can need them.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use parking_lot::Mutex;
use waybill_vfs::StorageError;
use waybill_wal::Lsn;

use crate::{Database, Stage};

#[derive(Default)]
pub(crate) struct LogDamage {
    /// The damaged segments at which recovery would halt. Never locked during I/O.
    paths: Mutex<BTreeSet<PathBuf>>,
    /// The highest end LSN of those that are closed, or 0.
    end_lsn: AtomicU64,
    /// Recovery from the scheduled checkpoint starts at or after this LSN. 0 unless one is pending.
    scheduled_lsn: AtomicU64,
}

impl LogDamage {
    pub fn get_end_lsn(&self) -> Lsn {
        self.end_lsn.load(SeqCst)
    }

    fn is_checkpoint_pending(&self) -> bool {
        self.scheduled_lsn.load(SeqCst) != 0
    }
}

impl Database {
    /// Returns whether a restart would halt at damage that was reported in the log.
    pub fn has_required_log_damage(&self) -> bool {
        !self.log_damage.paths.lock().is_empty()
    }

    /// Returns whether this follower's log must not count as a copy of a new commit.
    pub fn must_withhold_acknowledgements(&self) -> bool {
        // A report can precede the heartbeat that says so on a new connection.
        self.log_damage.is_checkpoint_pending() && (self.is_sync_awaited() || self.is_synchronous())
    }

    /// Starts the steps if recovery would halt at the damaged file at `path`. May read the disk.
    pub(crate) fn record_log_damage(&self, path: &Path) {
        let required_after = self.background.checkpoint.borrow().replay_after_lsn;
        let is_required = (self.log.find_segment_end_lsn(path)).is_some_and(|end_lsn| {
            end_lsn > required_after || matches!(self.log.has_damaged_header(path), Ok(true))
        });
        if is_required && self.log_damage.paths.lock().insert(path.to_owned()) {
            tracing::warn!(
                path = %path.display(),
                "a restart would halt at this segment; replies to writes wait for a checkpoint past it"
            );
            self.signals.wake_stages([Stage::Write, Stage::Maintain]);
        }
    }

    /// Returns whether the segment that the log writer appends to is damaged.
    pub(crate) fn is_open_segment_damaged(&self) -> bool {
        let paths = self.log_damage.paths.lock();
        (paths.iter()).any(|path| self.log.find_segment_end_lsn(path) == Some(Lsn::MAX))
    }

    /// Advances the steps. Recovery from the durable checkpoint starts after `required_after`.
    pub(crate) fn handle_log_damage(&self, required_after: Lsn) -> Result<(), StorageError> {
        let damage = &self.log_damage;
        if (1..=required_after).contains(&damage.scheduled_lsn.load(SeqCst)) {
            damage.scheduled_lsn.store(0, SeqCst);
        }
        let paths = damage.paths.lock().clone();
        let (mut max_end_lsn, mut result) = (0, Ok(()));
        for path in paths {
            match self.log.find_segment_end_lsn(&path) {
                Some(Lsn::MAX) => self.signals.wake_stage(Stage::Write),
                Some(end_lsn) if end_lsn > required_after => {
                    max_end_lsn = max_end_lsn.max(end_lsn);
                    self.schedule_checkpoint_past(end_lsn);
                }
                _ => result = result.and(self.release_damaged_segment(&path)),
            }
        }
        if damage.end_lsn.swap(max_end_lsn, SeqCst) < max_end_lsn {
            self.signals.wake_stage(Stage::Sequence);
        }
        result
    }

    /// Schedules a checkpoint if recovery from it would read no frame through `end_lsn`.
    fn schedule_checkpoint_past(&self, end_lsn: Lsn) {
        if !self.log_damage.is_checkpoint_pending()
            && (self.pipeline.applier.lock().replayer.get_replay_after()).lsn >= end_lsn
        {
            self.log_damage.scheduled_lsn.store(end_lsn, SeqCst);
            self.schedule_checkpoint();
        }
    }

    /// Ends the wait for the segment at `path`, of which recovery reads at most the header.
    fn release_damaged_segment(&self, path: &Path) -> Result<(), StorageError> {
        self.log.repair_damaged_header(path)?;
        self.log_damage.paths.lock().remove(path);
        tracing::info!(path = %path.display(), "a restart no longer halts at this segment");
        self.release_replies();
        Ok(())
    }
}
