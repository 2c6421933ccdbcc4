//! Takes the frames that an upstream no longer retains from a backup, in place of a re-seed.
//!
//! An archive holds only committed frames, and their running checksums prove that they continue
//! the follower's log. So it acts as a relay, and the next handshake judges the result as any other.

use std::sync::mpsc::{Receiver, TryRecvError};
use std::time::Duration;

use waybill_engine::{Database, DiskLevel};
use waybill_wal::{DatabaseId, FrameBatch, Lsn};

/// The archive is given up after this long without a frame.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// Batches in log order, until the sender is dropped or names a failure.
pub type ArchivedFrames = Receiver<Result<FrameBatch, String>>;

/// The log of a continuous backup.
pub trait LogArchive: Send + Sync {
    /// Starts to read the frames after `after_lsn`, without blocking, until the result is dropped.
    /// It fails unless they reach the log of the node at `upstream_address`.
    fn start_reading(
        &self,
        database_id: DatabaseId,
        after_lsn: Lsn,
        upstream_address: &str,
    ) -> ArchivedFrames;
}

pub(super) struct ArchiveReader {
    frames: ArchivedFrames,
    last_progress_at: Duration,
}

impl ArchiveReader {
    pub fn new(frames: ArchivedFrames, now: Duration) -> Self {
        Self {
            frames,
            last_progress_at: now,
        }
    }

    /// Appends the frames that have arrived and fit. Returns whether the archive has ended.
    pub fn append_frames(&mut self, now: Duration, database: &Database) -> Result<bool, String> {
        if database.get_disk_level() == DiskLevel::Critical {
            return Err("the disk is too full for the archived log".to_owned());
        }
        // The bound lets the caller answer ballots between calls.
        for _ in 0..16 {
            if !database.has_append_capacity() {
                self.last_progress_at = now;
                break;
            }
            let batch = match self.frames.try_recv() {
                Ok(batch) => batch?,
                Err(TryRecvError::Disconnected) => return Ok(true),
                Err(TryRecvError::Empty) if now < self.last_progress_at + IDLE_TIMEOUT => break,
                Err(TryRecvError::Empty) => {
                    return Err(format!("no frame arrived for {IDLE_TIMEOUT:?}"));
                }
            };
            append_archived_batch(database, batch)?;
            self.last_progress_at = now;
        }
        Ok(false)
    }
}

/// Appends `batch` as committed frames. Fails unless it continues the log of `database`.
pub fn append_archived_batch(database: &Database, batch: FrameBatch) -> Result<(), String> {
    if batch.is_empty() {
        return Ok(());
    }
    let (previous, expected) = (batch.get_previous(), database.get_appended_position());
    if previous != expected {
        return Err(format!(
            "the archive has {previous}, but the follower's log ends at {expected}"
        ));
    }
    let last_lsn = batch.get_last().lsn;
    database.append_frames(batch);
    database.advance_quorum_lsn(last_lsn);
    Ok(())
}
