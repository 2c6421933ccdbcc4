//! Wakes the threads that run a stage.

use std::time::Duration;

use parking_lot::{Condvar, Mutex};

use crate::Stage;

#[derive(Debug, Default)]
struct Counts {
    notification_count: u64,
    /// The value of `notification_count` before the last step, if that step found no work.
    idle_count: Option<u64>,
}

/// A thread reads the count, looks for work, and then waits for the count to change, so no
/// notification is lost.
#[derive(Debug, Default)]
#[repr(align(64))]
pub struct EventCount {
    counts: Mutex<Counts>,
    changed: Condvar,
}

impl EventCount {
    pub fn get_count(&self) -> u64 {
        self.counts.lock().notification_count
    }

    pub fn notify_all(&self) {
        self.counts.lock().notification_count += 1;
        self.changed.notify_all();
    }

    pub fn wait_for_change(&self, seen_count: u64, timeout: Duration) {
        let is_unchanged = |counts: &mut Counts| counts.notification_count == seen_count;
        self.changed
            .wait_while_for(&mut self.counts.lock(), is_unchanged, timeout);
    }

    /// Records a step that began at `seen_count`.
    pub fn record_step(&self, seen_count: u64, is_idle: bool) {
        self.counts.lock().idle_count = is_idle.then_some(seen_count);
    }

    /// Returns whether the last step found no work, and no notification has followed its start.
    pub fn is_idle(&self) -> bool {
        let counts = self.counts.lock();
        counts.idle_count == Some(counts.notification_count)
    }
}

#[derive(Debug, Default)]
pub struct Signals {
    stages: [EventCount; Stage::ALL.len()],
    /// Ends the pause of the write stage, which new frames alone do not.
    pub sync_requests: EventCount,
    /// Wakes the additional write and witness threads once groups may overlap.
    pub overlap_changes: EventCount,
}

impl Signals {
    pub fn get_event_count(&self, stage: Stage) -> &EventCount {
        &self.stages[stage as usize]
    }

    pub fn wake_stage(&self, stage: Stage) {
        self.get_event_count(stage).notify_all();
    }

    pub fn wake_stages(&self, stages: impl IntoIterator<Item = Stage>) {
        stages.into_iter().for_each(|stage| self.wake_stage(stage));
    }
}
