//! The steps that make up a running database.

use waybill_vfs::StorageError;

use crate::Database;

/// A kind of step. Any interleaving of steps is correct, from any threads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// Turns submitted writes into frames.
    Sequence,
    /// Writes and syncs the appended frames as one group.
    Write,
    /// Records the synced groups in the witness.
    Witness,
    /// Replays synced frames; once they are witnessed, publishes them and releases their replies.
    Apply,
    /// Writes checkpoints and spills imports.
    Flush,
    /// Merges checkpoint files.
    Compact,
    /// Prepares and truncates log segments, and checks the free disk space.
    Maintain,
    /// Verifies stored files.
    Scrub,
}

impl Stage {
    /// All stages, in the order in which a write passes them.
    pub const ALL: [Self; 8] = [
        Self::Sequence,
        Self::Write,
        Self::Witness,
        Self::Apply,
        Self::Flush,
        Self::Compact,
        Self::Maintain,
        Self::Scrub,
    ];
}

impl Database {
    /// Runs one step and returns whether it did any work.
    ///
    /// An error of `Write`, `Witness` or `Apply` stops the database: see
    /// [`Database::subscribe_failure`]. The other stages can be retried.
    pub fn run_stage(&self, stage: Stage) -> Result<bool, StorageError> {
        if self.has_failed() {
            return Ok(false);
        }
        let fail = |error: &StorageError| self.fail(error);
        let report = |error: &StorageError| self.report_background_error(stage, error);
        match stage {
            Stage::Sequence => Ok(self.run_sequence()),
            Stage::Write => self.run_write().inspect_err(fail),
            Stage::Witness => self.run_witness().inspect_err(fail),
            Stage::Apply => self.run_apply().inspect_err(fail),
            Stage::Flush => self.run_flush().inspect_err(report),
            Stage::Compact => self.run_compaction().inspect_err(report),
            Stage::Maintain => self.run_maintenance().inspect_err(report),
            Stage::Scrub => self.run_scrub().inspect_err(report),
        }
    }
}
