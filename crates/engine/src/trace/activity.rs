//! Remembers when each kind of background work last ran.

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::Micros;
use crate::Stage;

/// A shorter step has usually found no work.
const MIN_STEP_MICROS: Micros = 500;

/// Work that competes with commits for the disk and the CPUs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Activity {
    /// Writes a checkpoint, or spills an import.
    Flush,
    /// Merges table files.
    Merge,
    /// Stages the rows of an import.
    Import,
    /// Prepares or removes log segments.
    Segments,
    /// Verifies stored files.
    Scrub,
    /// Builds or sweeps an index.
    Index,
    /// Slows admission, because flushes or merges are behind.
    Throttle,
}

impl Activity {
    /// Each activity, and its name in `INFO` and `SLOWLOG`.
    pub const ALL: [(Self, &str); 7] = [
        (Self::Flush, "flush"),
        (Self::Merge, "merge"),
        (Self::Import, "import"),
        (Self::Segments, "segments"),
        (Self::Scrub, "scrub"),
        (Self::Index, "index"),
        (Self::Throttle, "throttle"),
    ];

    pub(super) fn from_stage(stage: Stage) -> Option<Self> {
        match stage {
            Stage::Flush => Some(Self::Flush),
            Stage::Compact => Some(Self::Merge),
            Stage::Import => Some(Self::Import),
            Stage::Maintain => Some(Self::Segments),
            Stage::Scrub => Some(Self::Scrub),
            Stage::MaintainIndexes => Some(Self::Index),
            _ => None,
        }
    }
}

/// A set of activities.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ActivitySet(u8);

impl ActivitySet {
    /// Returns whether the set has `activity`.
    pub fn contains(self, activity: Activity) -> bool {
        self.0 & 1 << activity as u8 != 0
    }
}

impl FromIterator<Activity> for ActivitySet {
    fn from_iter<I: IntoIterator<Item = Activity>>(activities: I) -> Self {
        Self((activities.into_iter()).fold(0, |bits, activity| bits | 1 << activity as u8))
    }
}

#[derive(Default)]
struct Steps {
    /// The start times of the running steps.
    running: Vec<(Activity, Micros)>,
    last_end_times: [Option<Micros>; Activity::ALL.len()],
}

#[derive(Default)]
pub(super) struct ActivityLog(Mutex<Steps>);

impl ActivityLog {
    pub fn begin_step(&self, activity: Activity, now: Micros) {
        self.0.lock().running.push((activity, now));
    }

    pub fn end_step(&self, activity: Activity, start_time: Micros, now: Micros) {
        let mut steps = self.0.lock();
        let index = (steps.running.iter()).position(|&step| step == (activity, start_time));
        steps
            .running
            .swap_remove(index.expect("the step has begun"));
        if now >= start_time + MIN_STEP_MICROS {
            steps.last_end_times[activity as usize] = Some(now);
        }
    }

    /// Returns the activities that have run between `start_time` and `now`.
    pub fn list_since(&self, start_time: Micros, now: Micros) -> ActivitySet {
        let steps = self.0.lock();
        let running = (steps.running.iter()).filter(|step| now >= step.1 + MIN_STEP_MICROS);
        let ended = (Activity::ALL.iter().map(|entry| entry.0))
            .filter(|&activity| steps.last_end_times[activity as usize] >= Some(start_time));
        running.map(|step| step.0).chain(ended).collect()
    }
}
