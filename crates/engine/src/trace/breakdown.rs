//! Finds the critical path of one commit.

use std::time::Duration;

use waybill_wal::Lsn;

use super::{ActivitySet, Micros, Milestone, Trace};

/// A part of the latency of a commit. A stage that runs beside another counts only for the time by
/// which it ends later. The wait in the socket, before the request is parsed, is in none.
///
/// | Stage | Lasts until |
/// |---|---|
/// | `Execute` | The rows are read and the operations have run |
/// | `Queue`, `Sequence` | The sequencer takes the commit, and gives it its LSN |
/// | `PreviousGroup` | The log writer takes it |
/// | `Sync`, `Witness` | Its group is synced, and witnessed |
/// | `Ship` | It is queued for a voter |
/// | `Network` | The voter has received it. This includes the way back |
/// | `VoterQueue`, `VoterSync`, `VoterWitness` | The first voter to report it takes, syncs and witnesses it |
/// | `Quorum` | Enough voters have reported it |
/// | `Replay` | Its reply is released |
/// | `Reply` | Its I/O thread encodes the reply |
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the table above defines the stages")]
pub enum CommitStage {
    Execute,
    Queue,
    Sequence,
    PreviousGroup,
    Sync,
    Witness,
    Ship,
    Network,
    VoterQueue,
    VoterSync,
    VoterWitness,
    Quorum,
    Replay,
    Reply,
}

impl CommitStage {
    /// The name of each stage in `INFO`, `SLOWLOG` and the metrics, in the order of the variants.
    pub const NAMES: [&str; Self::Reply as usize + 1] = [
        "execute",
        "queue",
        "sequence",
        "previous_group",
        "sync",
        "witness",
        "ship",
        "network",
        "voter_queue",
        "voter_sync",
        "voter_witness",
        "quorum",
        "replay",
        "reply",
    ];
}

/// Where one commit has spent its time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CommitBreakdown {
    /// By [`CommitStage`]. The sum is the latency. Work beside the critical path counts nothing.
    pub stage_micros: [u64; CommitStage::NAMES.len()],
    /// What ran on this node meanwhile.
    pub activities: ActivitySet,
    /// What ran on the voter that reported first.
    pub voter_activities: ActivitySet,
}

impl Trace {
    /// Divides the `latency` of the commit at `lsn`, which ends now and whose first `execution_time`
    /// preceded its submission. Returns `None` for a duplicate, or if the steps are forgotten.
    pub fn break_down_commit(
        &self,
        lsn: Lsn,
        latency: Duration,
        execution_time: Duration,
    ) -> Option<CommitBreakdown> {
        let now = self.get_time();
        let start_time = now.saturating_sub(latency.as_micros() as Micros);
        let find_time = |milestone| self.find_time(milestone, lsn);
        let appended_at = find_time(Milestone::Appended).filter(|&time| time >= start_time)?;
        let (witnessed_at, shipped_at) = (
            find_time(Milestone::Witnessed),
            find_time(Milestone::Shipped),
        );
        let report = self.voter_reports.find_value(lsn);
        let voter_times = shipped_at.zip(report).map(|(shipped_at, report)| {
            let [write_started_at, synced_at, witnessed_at] = report.times;
            let received_at = (shipped_at + report.network_micros).min(witnessed_at);
            [
                shipped_at,
                received_at,
                write_started_at,
                synced_at,
                witnessed_at,
            ]
        });
        let get_voter_time = |index: usize| voter_times.map(|times| times[index]);
        let submitted_at = start_time + execution_time.as_micros() as Micros;
        let released_at = find_time(Milestone::Released);
        let end_times = [
            (CommitStage::Execute, Some(submitted_at)),
            (CommitStage::Queue, find_time(Milestone::SequencingStarted)),
            (CommitStage::Sequence, Some(appended_at)),
            (
                CommitStage::PreviousGroup,
                find_time(Milestone::WriteStarted),
            ),
            (CommitStage::Sync, find_time(Milestone::Synced)),
            // A witness that runs beside the voter's stages counts only for the time that it outlasts them.
            (
                CommitStage::Witness,
                witnessed_at.filter(|&time| Some(time) <= shipped_at),
            ),
            (CommitStage::Ship, get_voter_time(0)),
            (CommitStage::Network, get_voter_time(1)),
            (CommitStage::VoterQueue, get_voter_time(2)),
            (CommitStage::VoterSync, get_voter_time(3)),
            (CommitStage::VoterWitness, get_voter_time(4)),
            (CommitStage::Witness, witnessed_at),
            (
                CommitStage::Quorum,
                find_time(Milestone::Committed).filter(|_| report.is_some()),
            ),
            (CommitStage::Replay, released_at),
        ];
        let mut breakdown = CommitBreakdown {
            activities: self.activities.list_since(start_time, now),
            voter_activities: report.map(|report| report.activities).unwrap_or_default(),
            ..CommitBreakdown::default()
        };
        let (mut time, last_time) = (start_time, released_at.unwrap_or(now).min(now));
        for (stage, end_time) in end_times {
            let end_time = end_time.unwrap_or(time).min(last_time).max(time);
            breakdown.stage_micros[stage as usize] += end_time - time;
            time = end_time;
        }
        breakdown.stage_micros[CommitStage::Reply as usize] = now - time;
        Some(breakdown)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

    use super::super::history::MAX_ENTRY_COUNT;
    use super::Milestone::*;
    use super::*;
    use crate::{Activity, Clock, Stage};

    #[derive(Default)]
    struct ManualClock(AtomicU64);

    impl Clock for ManualClock {
        fn get_monotonic_time(&self) -> Duration {
            Duration::from_millis(self.0.load(Relaxed))
        }

        fn get_unix_time(&self) -> Duration {
            Duration::ZERO
        }
    }

    struct Node(Arc<ManualClock>, Trace);

    impl Node {
        fn new() -> Self {
            let clock = Arc::<ManualClock>::default();
            Self(clock.clone(), Trace::new(clock))
        }

        fn get_trace_at(&self, time_ms: u64) -> &Trace {
            self.0.0.store(time_ms, Relaxed);
            &self.1
        }

        fn record_milestones(&self, lsn: Lsn, events: &[(Milestone, u64)]) {
            for &(milestone, time_ms) in events {
                self.get_trace_at(time_ms).record_milestone(milestone, lsn);
            }
        }

        /// Returns the stages in ms of a commit that began at 0 ms and was submitted at 1 ms.
        fn describe_commit(&self, lsn: Lsn, now_ms: u64) -> Option<String> {
            let [latency, execution_time] = [now_ms, 1].map(Duration::from_millis);
            let breakdown =
                (self.get_trace_at(now_ms)).break_down_commit(lsn, latency, execution_time)?;
            let stages = CommitStage::NAMES.iter().zip(breakdown.stage_micros);
            let stages = stages.filter(|&(_, micros)| micros > 0);
            let words = stages.map(|(name, micros)| format!("{name}={}", micros / 1000));
            Some(words.collect::<Vec<_>>().join(" "))
        }
    }

    const LOCAL_EVENTS: [(Milestone, u64); 4] = [
        (SequencingStarted, 3),
        (Appended, 6),
        (WriteStarted, 10),
        (Synced, 15),
    ];
    const LOCAL_STAGES: &str = "execute=1 queue=2 sequence=3 previous_group=4 sync=5";

    #[test]
    fn asynchronous_commit_uses_the_first_step_that_covers_it() {
        let primary = Node::new();
        primary.record_milestones(4, &[(Appended, 0), (Synced, 0)]);
        primary.record_milestones(7, &LOCAL_EVENTS);
        primary.record_milestones(9, &[(Witnessed, 21), (Released, 28)]);
        primary.record_milestones(20, &[(Synced, 30), (Witnessed, 31)]);
        let expected = format!("{LOCAL_STAGES} witness=6 replay=7 reply=8");
        for lsn in 5..=7 {
            assert_eq!(primary.describe_commit(lsn, 36).as_ref(), Some(&expected));
        }
    }

    #[test]
    fn witness_counts_only_while_nothing_else_is_awaited() {
        let voter = Node::new();
        let events = [(Appended, 900), (WriteStarted, 902), (Synced, 905)];
        voter.record_milestones(7, &events);
        voter.record_milestones(7, &[(Witnessed, 909)]);
        let report = voter.get_trace_at(909).describe_report(4, 7).unwrap();
        let voter_stages = "network=11 voter_queue=2 voter_sync=3 voter_witness=4";
        for (witnessed_ms, expected) in [
            (18, format!("witness=3 ship=2 {voter_stages} quorum=10")),
            (30, format!("ship=5 {voter_stages} quorum=10")),
            (47, format!("witness=7 ship=5 {voter_stages} quorum=3")),
        ] {
            let primary = Node::new();
            primary.record_milestones(7, &LOCAL_EVENTS);
            primary.record_milestones(7, &[(Shipped, 20), (Witnessed, witnessed_ms)]);
            primary.get_trace_at(40).record_report(report);
            // The report of a slower voter.
            primary.get_trace_at(45).record_report(report);
            primary.record_milestones(7, &[(Committed, 50), (Released, 50)]);
            let expected = format!("{LOCAL_STAGES} {expected} reply=1");
            assert_eq!(primary.describe_commit(6, 51), Some(expected));
        }
    }

    #[test]
    fn duplicate_or_forgotten_commit_has_no_stages() {
        let primary = Node::new();
        for lsn in 1..=MAX_ENTRY_COUNT as Lsn + 1 {
            primary.record_milestones(lsn, &[(Appended, 5)]);
        }
        assert!(primary.describe_commit(1, 9).is_none());
        assert!(primary.describe_commit(2, 9).is_some());
        let latency = Duration::from_millis(3);
        assert!(primary.1.break_down_commit(2, latency, latency).is_none());
    }

    #[test]
    fn names_the_background_work_that_overlaps_the_commit() {
        let primary = Node::new();
        for (stage, start_ms, end_ms) in [
            (Stage::Compact, 0, 9),
            (Stage::Flush, 5, 11),
            (Stage::Scrub, 12, 12),
        ] {
            let _step = primary.get_trace_at(start_ms).observe_step(stage);
            primary.get_trace_at(end_ms);
        }
        let _running_step = primary.1.observe_step(Stage::Import);
        primary.record_milestones(1, &[(Appended, 20)]);
        let latency = Duration::from_millis(10);
        let breakdown = primary.1.break_down_commit(1, latency, latency).unwrap();
        let expected = ActivitySet::from_iter([Activity::Flush, Activity::Import]);
        assert_eq!(breakdown.activities, expected);
    }
}
