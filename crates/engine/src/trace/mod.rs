//! Divides the latency of a commit among its stages.
//!
//! Each step of the pipeline records the last LSN that it has handled, and the time. A commit
//! carries nothing: when it is answered, it can look up the first step of each stage that covers
//! its LSN. So the cost is per group, and per commit that asks. See `journal/commit-trace.md`.

mod activity;
mod breakdown;
mod history;

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use waybill_wal::{FrameBatch, Lsn};

use self::activity::ActivityLog;
pub use self::activity::{Activity, ActivitySet};
pub use self::breakdown::{CommitBreakdown, CommitStage};
use self::history::History;
use crate::{Clock, Stage};

/// Microseconds on this node's monotonic clock.
type Micros = u64;

/// An event in the life of a frame on one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Milestone {
    /// The sequencer has begun the step that logs it.
    SequencingStarted,
    /// It is queued for the log, by the sequencer or from upstream.
    Appended,
    /// The write of its group has begun.
    WriteStarted,
    /// Its group is synced.
    Synced,
    /// The witness covers it.
    Witnessed,
    /// It is queued on the connection of the first voter.
    Shipped,
    /// A quorum has it.
    Committed,
    /// Its reply is handed to the I/O thread.
    Released,
}

const MILESTONE_COUNT: usize = Milestone::Released as usize + 1;

/// How a voter has spent the time before a report, for the oldest frame that is new in that report.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoterTrace {
    first_lsn: Lsn,
    last_lsn: Lsn,
    /// The microseconds since its receipt, the start of its write, its sync and its witness.
    ages: [u32; 4],
    activities: ActivitySet,
}

/// A [`VoterTrace`] on the primary's clock, as if the report had taken no time.
#[derive(Clone, Copy)]
struct VoterReport {
    /// The round trip, with the delays of the threads that send and receive.
    network_micros: Micros,
    /// The start of the write, the sync, and the witness.
    times: [Micros; 3],
    activities: ActivitySet,
}

/// The recent steps of one database.
pub struct Trace {
    clock: Arc<dyn Clock>,
    milestones: [History<Micros>; MILESTONE_COUNT],
    voter_reports: History<VoterReport>,
    activities: ActivityLog,
}

impl Trace {
    pub(crate) fn new(clock: Arc<dyn Clock>) -> Self {
        Self {
            clock,
            milestones: Default::default(),
            voter_reports: History::default(),
            activities: ActivityLog::default(),
        }
    }

    fn get_time(&self) -> Micros {
        self.clock.get_monotonic_time().as_micros() as Micros
    }

    fn find_time(&self, milestone: Milestone, lsn: Lsn) -> Option<Micros> {
        self.milestones[milestone as usize].find_value(lsn)
    }

    /// Records that the frames through `lsn` have just reached `milestone`.
    pub fn record_milestone(&self, milestone: Milestone, lsn: Lsn) {
        self.milestones[milestone as usize].add_value(lsn, self.get_time());
    }

    /// As [`Self::record_milestone`], for the last frame of `batches`.
    pub fn record_batches(&self, milestone: Milestone, batches: &[FrameBatch]) {
        if let Some(batch) = batches.last() {
            self.record_milestone(milestone, batch.get_last().lsn);
        }
    }

    /// Records the end of a sequencer step that began at `start_time` and has logged `lsn`.
    pub(crate) fn record_sequencing(&self, lsn: Lsn, start_time: Duration) {
        let history = &self.milestones[Milestone::SequencingStarted as usize];
        history.add_value(lsn, start_time.as_micros() as Micros);
        self.record_milestone(Milestone::Appended, lsn);
    }

    /// Counts a step of `stage` as running until the result is dropped, if it is background work.
    pub(crate) fn observe_step(&self, stage: Stage) -> Option<impl Drop> {
        Some(self.observe_activity(Activity::from_stage(stage)?))
    }

    /// Records that `activity` runs until the result is dropped.
    pub(crate) fn observe_activity(&self, activity: Activity) -> impl Drop {
        struct RunningStep<'a>(&'a Trace, Activity, Micros);
        impl Drop for RunningStep<'_> {
            fn drop(&mut self) {
                let Self(trace, activity, start_time) = *self;
                (trace.activities).end_step(activity, start_time, trace.get_time());
            }
        }
        let start_time = self.get_time();
        self.activities.begin_step(activity, start_time);
        RunningStep(self, activity, start_time)
    }

    /// Describes the frames after `reported_lsn` through `lsn`, which this voter is about to report.
    pub fn describe_report(&self, reported_lsn: Lsn, lsn: Lsn) -> Option<VoterTrace> {
        use Milestone::{Appended, Synced, Witnessed, WriteStarted};
        let (first_lsn, now) = (reported_lsn + 1, self.get_time());
        let received_at = (self.find_time(Appended, first_lsn)).filter(|_| first_lsn <= lsn)?;
        let get_age = |milestone| {
            let age = now.saturating_sub(self.find_time(milestone, first_lsn).unwrap_or(now));
            u32::try_from(age).unwrap_or(u32::MAX)
        };
        Some(VoterTrace {
            first_lsn,
            last_lsn: lsn,
            ages: [Appended, WriteStarted, Synced, Witnessed].map(get_age),
            activities: self.activities.list_since(received_at, now),
        })
    }

    /// Takes the trace of a voter's report. Only the first report of each frame is kept.
    pub fn record_report(&self, trace: VoterTrace) {
        let now = self.get_time();
        let [received_at, times @ ..] = trace.ages.map(|age| now.saturating_sub(age.into()));
        let Some(shipped_at) = self.find_time(Milestone::Shipped, trace.first_lsn) else {
            return;
        };
        let report = VoterReport {
            network_micros: received_at.saturating_sub(shipped_at),
            times,
            activities: trace.activities,
        };
        self.voter_reports.add_value(trace.last_lsn, report);
    }
}
