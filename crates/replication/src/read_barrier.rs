//! Finds an LSN that covers every commit acknowledged before a given moment, for `READ LATEST`.
//!
//! A follower asks its upstream. The primary answers once a quorum has echoed a heartbeat that it
//! sent after the request, because no later primary can have existed then. A timestamp here only
//! orders the events of one process, so no clock rate matters. Each connection has at most one
//! round in flight, and the next one serves all requests that have arrived meanwhile.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use waybill_engine::Database;
use waybill_wal::Lsn;

use crate::NodeState;
use crate::failover::QuorumTracker;
use crate::protocol::{Mark, Timestamp};

/// Notifies its subscribers when a round is needed, and when one has ended.
#[derive(Default)]
pub(crate) struct ReadBarrier(watch::Sender<Rounds>);

#[derive(Default)]
pub(crate) struct Rounds {
    /// The time of the latest request.
    requested_at: Option<Timestamp>,
    /// Every commit that was acknowledged before `time` has at most `lsn`.
    reached: Option<Mark>,
}

impl Rounds {
    fn get_pending_time(&self) -> Option<Timestamp> {
        (self.requested_at).filter(|&time| self.find_lsn(time).is_none())
    }

    fn find_lsn(&self, requested_at: Timestamp) -> Option<Lsn> {
        Some(self.reached.filter(|mark| mark.time > requested_at)?.lsn)
    }
}

impl ReadBarrier {
    pub fn subscribe(&self) -> watch::Receiver<Rounds> {
        self.0.subscribe()
    }

    /// Returns the time of the latest request, unless a round has covered it.
    pub fn get_pending_time(&self) -> Option<Timestamp> {
        self.0.borrow().get_pending_time()
    }

    /// Takes the result of a round that started at `mark.time`.
    pub fn finish_round(&self, mark: Mark) {
        self.0.send_if_modified(|rounds| {
            let is_newer = rounds.reached.is_none_or(|older| older.time < mark.time);
            if is_newer {
                rounds.reached = Some(mark);
            }
            is_newer
        });
    }
}

impl NodeState {
    /// Returns an LSN that covers every commit acknowledged before `requested_at`, a past time of
    /// this node. If it knows none yet, it starts a round, and the call must be repeated.
    pub fn poll_latest_lsn(&self, requested_at: Duration) -> Option<Lsn> {
        if let Some((tracker, database)) = self.get_serving_epoch()
            && tracker.is_sole_voter()
        {
            return Some(database.get_quorum_lsn());
        }
        let (time, mut lsn) = (Timestamp::from(requested_at), None);
        let needs_round = self.read_barrier.0.send_if_modified(|rounds| {
            let was_idle = rounds.get_pending_time().is_none();
            rounds.requested_at = rounds.requested_at.max(Some(time));
            lsn = rounds.find_lsn(time);
            was_idle && lsn.is_none()
        });
        if needs_round {
            self.event_signal.notify_one();
        }
        lsn
    }

    /// Ends a pending round of a primary, if a quorum has answered since.
    pub(crate) fn confirm_read_barrier(&self, now: Duration) {
        if self.read_barrier.get_pending_time().is_some()
            && let Some((tracker, database)) = self.get_serving_epoch()
            && let Some(time) = tracker.get_confirmed_time(now)
        {
            let lsn = database.get_quorum_lsn();
            self.read_barrier.finish_round(Mark { time, lsn });
        }
    }

    /// Returns `None` unless this node is a primary whose epoch frame has committed.
    fn get_serving_epoch(&self) -> Option<(Arc<QuorumTracker>, Arc<Database>)> {
        let shared = self.get_shared();
        let tracker = shared.get_tracker().filter(|_| shared.is_serving())?;
        Some((tracker.clone(), shared.get_database()?.clone()))
    }
}
