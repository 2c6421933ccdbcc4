//! Notices the commits that take effect long after they were sequenced. Their frames have too early
//! an uptime for the age of their rows, which a later frame must correct.

use std::collections::VecDeque;
use std::time::Duration;

use waybill_wal::Lsn;

/// A shorter wait counts toward the age of a commit's rows.
const MAX_UNREPORTED_DELAY: Duration = Duration::from_secs(5);

/// The frames of one step of the sequencer.
struct SequencedStep {
    /// No row that the step commits has a lower version.
    min_version: Lsn,
    last_lsn: Lsn,
    /// The time from which those rows age.
    time: Duration,
}

#[derive(Default)]
pub(crate) struct CommitDelays {
    /// The unpublished steps, oldest first.
    steps: VecDeque<SequencedStep>,
    unreported: Option<(Lsn, Duration)>,
}

impl CommitDelays {
    pub fn add_step(&mut self, min_version: Lsn, last_lsn: Lsn, time: Duration) {
        self.steps.push_back(SequencedStep {
            min_version,
            last_lsn,
            time,
        });
    }

    /// Must precede the publication of the frames through `lsn`.
    pub fn record_publication(&mut self, lsn: Lsn, now: Duration) {
        self.detect_delay(now);
        while self
            .steps
            .pop_front_if(|step| step.last_lsn <= lsn)
            .is_some()
        {}
    }

    /// Returns a version and a time, once for each delay: the rows from that version on age from that time.
    pub fn take_delay(&mut self, now: Duration) -> Option<(Lsn, Duration)> {
        self.detect_delay(now);
        self.unreported.take()
    }

    fn detect_delay(&mut self, now: Duration) {
        if let Some(oldest) = self.steps.front()
            && now > oldest.time + MAX_UNREPORTED_DELAY
        {
            self.unreported.get_or_insert((oldest.min_version, now)).1 = now;
            self.steps.iter_mut().for_each(|step| step.time = now);
        }
    }
}
