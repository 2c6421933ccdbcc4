//! The write stage: writes and syncs the appended frames as one group.

use waybill_vfs::StorageError;

use crate::runtime::policy::FOLLOWER_GROUP_INTERVAL;
use crate::{Database, Stage, StepResult};

impl Database {
    pub(crate) fn run_write(&self) -> Result<StepResult, StorageError> {
        let mut writer = self.pipeline.writer.lock();
        let batches = std::mem::take(&mut self.pipeline.appended.lock().batches);
        if batches.is_empty() {
            return Ok(StepResult::default());
        }
        writer.set_deferrable(!self.is_sync_awaited());
        let start_time = self.clock.get_monotonic_time();
        self.begin_replay(&batches);
        let group = writer.write_group(&batches)?;
        self.pipeline.synced.lock().push(group);
        let mut result = StepResult::from_input(true).with_wake_up(Stage::Witness);
        if !self.pipeline.committed.lock().is_empty() {
            result = result.with_wake_up(Stage::Apply);
        }
        if !self.is_sync_awaited() && self.has_pipeline_capacity() {
            let write_time = self.clock.get_monotonic_time() - start_time;
            result.delay = FOLLOWER_GROUP_INTERVAL.saturating_sub(write_time);
        }
        Ok(result)
    }
}
