//! The steps that make up a running database.

use waybill_vfs::StorageError;

use crate::Database;

/// A kind of step. Any interleaving of steps is correct, from any threads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    /// Turns submitted writes into frames.
    Sequence,
    /// Reads the rows of commits that are too large to prefetch.
    Load,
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
    /// Measures the free disk space, and checks that the files exist.
    CheckDisk,
    /// Prepares and truncates log segments.
    Maintain,
    /// Verifies stored files.
    Scrub,
}

impl Stage {
    /// All stages, in the order in which a write passes them.
    pub const ALL: [Self; 10] = [
        Self::Sequence,
        Self::Load,
        Self::Write,
        Self::Witness,
        Self::Apply,
        Self::Flush,
        Self::Compact,
        Self::CheckDisk,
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
        let report = |result| self.record_background_result(stage, result);
        match stage {
            Stage::Sequence => Ok(self.run_sequence()),
            Stage::Load => Ok(self.run_load()),
            Stage::Write => self.run_write().inspect_err(fail),
            Stage::Witness => self.run_witness().inspect_err(fail),
            Stage::Apply => self.run_apply().inspect_err(fail),
            Stage::Flush => report(self.run_flush()),
            Stage::Compact => report(self.run_compaction()),
            Stage::CheckDisk => {
                let space_result = self.run_space_check();
                report(self.verify_files_exist_if_due().and(space_result))
            }
            Stage::Maintain => report(self.run_maintenance()),
            Stage::Scrub => report(self.run_scrub()),
        }
    }
}
