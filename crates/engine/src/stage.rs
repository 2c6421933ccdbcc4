//! The steps that make up a running database.

use std::time::Duration;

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
    /// Replays committed frames.
    Apply,
    /// Exposes the frames that are replayed and witnessed, and releases their replies.
    Publish,
    /// Stages the rows of replayed import frames.
    Import,
    /// Writes checkpoints and spills imports.
    Flush,
    /// Merges checkpoint files.
    Compact,
    /// Measures the free disk space, and checks that the files exist.
    CheckDisk,
    /// Prepares and truncates log segments.
    Maintain,
    /// Allocates, loads and frees the index of the commit ids.
    MaintainIds,
    /// Verifies stored files.
    Scrub,
    /// Builds indexes, and sweeps their stale entries.
    MaintainIndexes,
}

impl Stage {
    /// All stages, in the order in which a write passes them.
    pub const ALL: [Self; 14] = [
        Self::Sequence,
        Self::Load,
        Self::Write,
        Self::Witness,
        Self::Apply,
        Self::Publish,
        Self::Import,
        Self::Flush,
        Self::Compact,
        Self::CheckDisk,
        Self::Maintain,
        Self::MaintainIds,
        Self::Scrub,
        Self::MaintainIndexes,
    ];
}

/// A set of stages, which iterates in the order of [`Stage::ALL`].
#[derive(Clone, Debug, Default)]
pub(crate) struct StageSet(u16);

impl Extend<Stage> for StageSet {
    fn extend<I: IntoIterator<Item = Stage>>(&mut self, stages: I) {
        for stage in stages {
            self.0 |= 1 << stage as u16;
        }
    }
}

impl Iterator for StageSet {
    type Item = Stage;

    fn next(&mut self) -> Option<Stage> {
        let stage = *Stage::ALL.get(self.0.trailing_zeros() as usize)?;
        self.0 &= self.0 - 1;
        Some(stage)
    }
}

/// What a step did, and what must follow it.
#[derive(Clone, Debug, Default)]
pub struct StepResult {
    /// Whether the step did any work. If not, its thread waits for a wake-up or a timeout.
    pub has_worked: bool,
    /// Whether the step did work that a reply waits for, which must never depend on a timeout.
    pub has_taken_input: bool,
    /// The stages that the step has given work.
    pub(crate) wake_ups: StageSet,
    /// Whether that work is too little to pay for waking their threads.
    pub(crate) is_inline: bool,
    /// The pause before the next step of the stage.
    pub(crate) delay: Duration,
    /// What the sequencer has logged. The store's pressure extends the pause in proportion.
    pub(crate) logged_bytes: u64,
}

impl StepResult {
    pub(crate) fn from_work(has_worked: bool) -> Self {
        Self {
            has_worked,
            ..Self::default()
        }
    }

    pub(crate) fn from_input(has_taken_input: bool) -> Self {
        Self {
            has_taken_input,
            ..Self::from_work(has_taken_input)
        }
    }

    pub(crate) fn with_wake_up(mut self, stage: Stage) -> Self {
        self.wake_ups.extend([stage]);
        self
    }
}

impl Database {
    /// Runs one step and returns whether it did any work.
    ///
    /// An error of `Write`, `Witness`, `Apply` or `Import` stops the database: see
    /// [`Database::subscribe_failure`]. The other stages can be retried.
    pub fn run_stage(&self, stage: Stage) -> Result<bool, StorageError> {
        Ok(self.run_step(stage)?.has_worked)
    }

    /// As [`Self::run_stage`], with the whole result.
    pub fn run_step(&self, stage: Stage) -> Result<StepResult, StorageError> {
        let event_count = self.signals.get_event_count(stage);
        let seen_count = event_count.get_count();
        let result = self.run_step_without_wake_ups(stage)?;
        event_count.record_step(seen_count, !result.has_worked);
        self.signals.wake_stages(result.wake_ups.clone());
        Ok(result)
    }

    /// Returns whether a thread would be waiting for a wake-up after the last [`Self::run_step`] of
    /// `stage`. If the next step takes input nevertheless, that wake-up was lost.
    pub fn is_stage_idle(&self, stage: Stage) -> bool {
        self.signals.get_event_count(stage).is_idle()
    }

    pub(crate) fn run_step_without_wake_ups(
        &self,
        stage: Stage,
    ) -> Result<StepResult, StorageError> {
        if self.has_failed() {
            return Ok(StepResult::default());
        }
        let fail = |error: &StorageError| self.fail(error);
        let report = |result, dependent_stages: &[Stage]| {
            // A step that fails may have done a part of its work.
            if !matches!(result, Ok(false)) {
                self.signals.wake_stages(dependent_stages.iter().copied());
            }
            self.record_background_result(stage, result)
                .map(StepResult::from_work)
        };
        let _running_step = self.trace.observe_step(stage);
        let result = match stage {
            Stage::Sequence => Ok(self.run_sequence()),
            Stage::Load => Ok(self.run_load()),
            Stage::Write => self.run_write().inspect_err(fail),
            Stage::Witness => self.run_witness().inspect_err(fail),
            Stage::Apply => self.run_apply().inspect_err(fail),
            Stage::Publish => Ok(self.run_publish()),
            Stage::Import => self.run_import().inspect_err(fail),
            Stage::Flush => report(
                self.run_flush(),
                &[Stage::Compact, Stage::CheckDisk, Stage::Maintain],
            ),
            Stage::Compact => report(self.run_compaction(), &[]),
            Stage::CheckDisk => {
                let space_result = self.run_space_check();
                report(self.verify_files_exist_if_due().and(space_result), &[])
            }
            Stage::Maintain => report(self.run_maintenance(), &[]),
            Stage::MaintainIds => report(self.run_id_maintenance(), &[]),
            Stage::MaintainIndexes => report(self.run_index_maintenance(), &[]),
            Stage::Scrub => report(self.run_scrub(), &[]),
        };
        self.wake_stalled_apply();
        result
    }
}
