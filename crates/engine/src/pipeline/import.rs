//! The import stage: stages the rows of replayed import frames, so that no commit waits behind them.

use std::sync::atomic::Ordering::SeqCst;

use waybill_vfs::StorageError;

use crate::{Database, LOG_DIRECTORY_NAME, Stage, StepResult};

impl Database {
    pub(crate) fn run_import(&self) -> Result<StepResult, StorageError> {
        let has_staged = self
            .pipeline
            .import_stager
            .stage_next_chunk()
            .map_err(|error| {
                StorageError::corrupt(
                    &self.directory.join(LOG_DIRECTORY_NAME),
                    0,
                    error.to_string(),
                )
            })?;
        if !has_staged {
            return Ok(StepResult::default());
        }
        Ok(self.add_staging_wake_ups(StepResult::from_input(true)))
    }

    /// Adds the stages that may have work after an import has begun or a chunk has been staged.
    pub(super) fn add_staging_wake_ups(&self, mut result: StepResult) -> StepResult {
        if self.pipeline.is_sequencer_waiting.load(SeqCst) {
            result = result.with_wake_up(Stage::Sequence);
        }
        if self.pipeline.import_stager.take_spill_flag() {
            result = result.with_wake_up(Stage::Flush);
        }
        result
    }
}
