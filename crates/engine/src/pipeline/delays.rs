//! Records when commits take effect, which is when their rows begin to age.
//!
//! A later primary knows only the log, in which a commit has the uptime at which it was sequenced.
//! It assumes a delay of [`MAX_UNREPORTED_DELAY`], so a longer one needs a frame of its own.

use std::collections::VecDeque;
use std::time::Duration;

use waybill_wal::Lsn;

/// A commit takes effect at most this long after the uptime that the log has for its rows.
pub(crate) const MAX_UNREPORTED_DELAY: Duration = Duration::from_secs(5);

/// The frames of one step of the sequencer.
struct SequencedStep {
    /// No row that the step commits has a lower version.
    min_version: Lsn,
    /// No row that a later step commits has a lower version.
    next_min_version: Lsn,
    last_lsn: Lsn,
    /// The time that the log has for the rows of the step.
    time: Duration,
}

#[derive(Default)]
pub(crate) struct CommitDelays {
    /// The unpublished steps, oldest first.
    steps: VecDeque<SequencedStep>,
    unreported: Option<(Lsn, Duration)>,
    publications: Vec<(Lsn, Duration)>,
}

impl CommitDelays {
    pub fn add_step(
        &mut self,
        min_version: Lsn,
        next_min_version: Lsn,
        last_lsn: Lsn,
        time: Duration,
    ) {
        self.steps.push_back(SequencedStep {
            min_version,
            next_min_version,
            last_lsn,
            time,
        });
    }

    /// Records that each later read sees the frames through `lsn`. Must precede their replies.
    pub fn record_publication(&mut self, lsn: Lsn, now: Duration) {
        self.detect_delay(now);
        while let Some(step) = self.steps.pop_front_if(|step| step.last_lsn <= lsn) {
            self.publications.push((step.next_min_version, now));
        }
    }

    /// Returns a version and a time, once for each published step: the rows below that version were
    /// readable by that time.
    pub fn take_publications(&mut self) -> impl Iterator<Item = (Lsn, Duration)> {
        self.publications.drain(..)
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
