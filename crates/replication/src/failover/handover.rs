//! Ends a primary's writes in order: for a switchover, or because the primary resigns.
//!
//! A primary that resigns steps down and tells the voters, which then hold an ordinary election.
//! A wrong decision therefore costs only time.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::oneshot;
use waybill_engine::{Database, DiskLevel};

use super::campaign::MAX_STAGE_TIMEOUT;
use super::disk_probe::DiskProbe;
use super::quorum::admits_processes;
use super::survey::Survey;
use super::sync_monitor::SyncMonitor;
use super::tracker::FollowerProgress;
use crate::NodeState;
use crate::protocol::{Action, MemberState};

/// A primary does not resign for a slow disk during its first this many election timeouts, which
/// bounds how often disks of varying speed can pass the role around.
const MIN_TENURE_FACTOR: u32 = 10;

/// Why a synchronous primary gives up its role.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ResignationCause {
    Shutdown,
    LowDisk,
    /// It answers no write until it has a checkpoint past the damage.
    LogDamage,
    SlowDisk,
}

pub(super) struct Handover {
    node: Arc<NodeState>,
    database: Arc<Database>,
    started_at: Duration,
    pub sync_monitor: SyncMonitor,
    pub disk_probe: DiskProbe,
    /// Since when a restart would halt at damaged log.
    damaged_since: Option<Duration>,
    pause: Option<Pause>,
}

/// New writes are held back until those in flight are acknowledged.
struct Pause {
    started_at: Duration,
    /// Of the candidates in a switchover.
    replies: Vec<oneshot::Sender<MemberState>>,
    resignation: Option<ResignationCause>,
}

/// The connected voters that have disk space and an intact log.
struct Successors {
    voters: Vec<FollowerProgress>,
    /// How many can elect one of themselves and commit without this node. At most `voters.len()`.
    required_count: usize,
}

impl Handover {
    pub fn new(node: Arc<NodeState>, database: Arc<Database>, now: Duration) -> Self {
        Self {
            sync_monitor: SyncMonitor::new(node.options.timings),
            disk_probe: DiskProbe::new(node.options.timings.election_timeout),
            node,
            database,
            started_at: now,
            damaged_since: None,
            pause: None,
        }
    }

    pub fn record_positions(&mut self, now: Duration) {
        let durable_lsn = self.database.get_log().get_durable_position().lsn;
        let appended_lsn = self.database.get_appended_position().lsn;
        (self.sync_monitor).record_positions(now, appended_lsn, durable_lsn);
        if self.database.get_open_import_count() > 0 {
            self.sync_monitor.record_open_import(now);
        }
        let is_damaged = self.database.has_required_log_damage();
        self.damaged_since = is_damaged.then(|| self.damaged_since.unwrap_or(now));
    }

    pub fn is_paused(&self) -> bool {
        self.pause.is_some()
    }

    /// Holds back new writes, so that a candidate can fetch the whole log.
    pub fn pause_for_candidate(&mut self, now: Duration, reply: oneshot::Sender<MemberState>) {
        self.pause_writes(now).replies.push(reply);
    }

    /// Returns a cause if the node must step down now.
    pub fn poll(
        &mut self,
        now: Duration,
        is_serving: bool,
        survey: &mut Survey,
    ) -> Option<ResignationCause> {
        if is_serving
            && self.pause.is_none()
            && let Some(cause) = self.find_resignation_cause(now, survey)
        {
            self.pause_writes(now).resignation = Some(cause);
        }
        self.advance_pause(now)
    }

    fn find_resignation_cause(
        &mut self,
        now: Duration,
        survey: &mut Survey,
    ) -> Option<ResignationCause> {
        let timeout = self.node.options.timings.election_timeout;
        let min_tenure = MIN_TENURE_FACTOR * timeout;
        let cause = if self.node.get_shared().is_stopping() {
            ResignationCause::Shutdown
        } else if self.database.get_disk_level() > DiskLevel::Normal {
            ResignationCause::LowDisk
        } else if self
            .damaged_since
            .is_some_and(|since| now >= since + timeout)
        {
            ResignationCause::LogDamage
        } else if self.sync_monitor.is_slow() && now >= self.started_at + min_tenure {
            ResignationCause::SlowDisk
        } else {
            return None;
        };
        let successors = self.node.find_successors(now)?;
        (cause != ResignationCause::SlowDisk || self.probe_successors(now, &successors, survey))
            .then_some(cause)
    }

    /// Starts a probe of their disks if one is due, and returns whether enough have passed it.
    fn probe_successors(
        &mut self,
        now: Duration,
        successors: &Successors,
        survey: &mut Survey,
    ) -> bool {
        let peers = successors
            .voters
            .iter()
            .map(|follower| &follower.voter.peer);
        if self.disk_probe.start_if_due(now) {
            tracing::warn!("syncs are slow; probing the disks of the other voters");
            let addresses = peers.clone().map(|peer| peer.address.clone());
            survey.ask_nodes(now, Action::ProbeDisk, addresses.collect());
        }
        let fast_peers = peers.filter(|peer| self.disk_probe.has_passed(now, peer.node_id));
        fast_peers.count() >= successors.required_count
    }

    fn pause_writes(&mut self, now: Duration) -> &mut Pause {
        self.database.set_writes_paused(true);
        self.pause.get_or_insert(Pause {
            started_at: now,
            replies: Vec::new(),
            resignation: None,
        })
    }

    fn advance_pause(&mut self, now: Duration) -> Option<ResignationCause> {
        let pause = self.pause.as_mut()?;
        let mut timeout = self.node.options.timings.election_timeout;
        if pause.resignation.is_none() {
            timeout = timeout.min(MAX_STAGE_TIMEOUT);
        }
        if is_drained(&self.database) || now >= pause.started_at + timeout / 4 {
            for reply in pause.replies.drain(..) {
                let _ = reply.send(self.node.describe_member(now));
            }
            if pause.resignation.is_some() {
                return pause.resignation;
            }
        }
        if now >= pause.started_at + 2 * timeout {
            tracing::warn!("the switchover did not finish; resuming writes");
            self.database.set_writes_paused(false);
            self.pause = None;
        }
        None
    }
}

impl NodeState {
    /// Announces that the process is about to stop. Returns whether this node will resign as the
    /// primary, for which it must keep serving its peers.
    pub fn start_handover(&self, now: Duration) -> bool {
        self.get_shared().announce_stop();
        self.event_signal.notify_one();
        self.find_successors(now).is_some()
    }

    /// Turns a primary into a follower that leaves the next election to the others.
    pub(crate) fn resign(&self, now: Duration) {
        let has_uncommitted_frames = (self.get_database()).is_some_and(|log| !is_drained(&log));
        self.step_down(now, None);
        let timeout = self.options.timings.election_timeout;
        // As a supporter, it would make the candidate wait for those frames, and so for its disk.
        let abstains_until = now + timeout * u32::from(has_uncommitted_frames);
        (self.get_shared()).decline_role(now + MIN_TENURE_FACTOR * timeout, abstains_until);
    }

    /// Returns `None` if they are too few, or this node is no synchronous primary.
    fn find_successors(&self, now: Duration) -> Option<Successors> {
        let tracker = self.get_shared().get_tracker()?.clone();
        let logged = self.get_membership()?;
        let set = &logged.membership.current;
        if !set.is_synchronous() || logged.membership.previous.is_some() {
            return None;
        }
        let is_healthy_voter = |FollowerProgress { voter, report, .. }: &FollowerProgress| {
            (set.find_voter(voter.peer.node_id)).is_some_and(|logged| {
                logged.process_id == voter.process_id || !admits_processes(set)
            }) && !report.is_disk_low
                && report.withheld_lsn.is_none()
        };
        let mut voters = tracker.list_live_followers(now, self.options.timings.election_timeout);
        voters.retain(is_healthy_voter);
        let required_count = (set.sync_follower_count + 1).max(set.voters.len() / 2 + 1);
        (voters.len() >= required_count).then_some(Successors {
            voters,
            required_count,
        })
    }
}

fn is_drained(database: &Database) -> bool {
    database.get_applied_lsn() == database.get_appended_position().lsn
}
