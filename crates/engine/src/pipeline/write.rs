//! The write stage: writes and syncs the appended frames as one group.

use waybill_vfs::StorageError;

use crate::runtime::policy::get_follower_group_delay;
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
        let group = writer.write_group(&batches)?;
        let mut gate = self.pipeline.gate.lock();
        gate.hold(group.get_batches().iter().cloned());
        self.pipeline.release_frames(&mut gate);
        drop(gate);
        self.pipeline.synced.lock().push(group);
        let mut result = StepResult::from_input(true)
            .with_wake_up(Stage::Witness)
            .with_wake_up(Stage::Apply);
        if !self.is_sync_awaited() && self.has_pipeline_capacity() {
            result.delay = get_follower_group_delay(self.clock.get_monotonic_time() - start_time);
        }
        Ok(result)
    }
}
