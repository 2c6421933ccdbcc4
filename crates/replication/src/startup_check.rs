//! The wait of a starting primary for the positions of its followers.
//!
//! A primary cannot tell from its own disk that the disk was rolled back. A follower that holds
//! later frames can, and must get the chance to say so before the primary accepts a commit.
//!
//! A promoted node that restarts with a new `--follow` value cannot tell either whether its peers
//! have moved or the operator points it at its successor. It asks that node for its term.

use std::time::Duration;

use crate::node_state::Phase;
use crate::{NodeId, NodeState, Peer};

#[derive(Debug)]
pub(crate) struct StartupCheck {
    unreported: Vec<Peer>,
    /// Whether the wait lasts until `deadline` in any case. A copy that knows no follower may have
    /// been taken before the first one connected.
    expects_unknown_followers: bool,
    /// The address of the new upstream, until that node has answered.
    new_upstream: Option<String>,
    deadline: Option<Duration>,
    last_poll_at: Duration,
}

impl StartupCheck {
    /// Records that the follower holds no frame that the primary lacks.
    pub fn record_report(&mut self, node_id: NodeId) {
        self.unreported.retain(|peer| peer.node_id != node_id);
    }

    /// Records that the new upstream knows no other primary of this term or a later one.
    pub fn record_upstream_report(&mut self) {
        self.new_upstream = None;
    }

    /// Extends the wait by the time since the last poll that exceeds `max_poll_interval`. The process
    /// was paused for that long, and could not accept a follower.
    fn record_poll(&mut self, now: Duration, max_poll_interval: Duration) {
        let pause = now.saturating_sub(self.last_poll_at + max_poll_interval);
        self.deadline = self.deadline.map(|deadline| deadline + pause);
        self.last_poll_at = now;
    }

    fn has_passed(&self, now: Duration) -> bool {
        let has_all_reports = self.unreported.is_empty() && !self.expects_unknown_followers;
        self.new_upstream.is_none()
            && (has_all_reports || self.deadline.is_some_and(|deadline| now >= deadline))
    }

    pub fn describe_wait(&self) -> String {
        if let Some(address) = &self.new_upstream {
            return format!(
                "waiting for the term of --follow {address}, as this node was the primary when it \
                 stopped; start that node, or restart this one without --follow if it has no successor"
            );
        }
        if self.expects_unknown_followers {
            return "waiting for followers that this copied data directory does not know".into();
        }
        let addresses: Vec<&str> = self.unreported.iter().map(|peer| &*peer.address).collect();
        let advice = match self.deadline {
            Some(_) => "",
            None => {
                "; the data directory may be outdated, so there is no timeout unless \
                 --trust-copied-directory is passed"
            }
        };
        format!(
            "waiting for the positions of followers {}{advice}",
            addresses.join(", ")
        )
    }
}

impl NodeState {
    /// Returns whether a recovered primary may start its epoch. Call it at least once in each
    /// heartbeat interval.
    pub(crate) fn poll_startup_check(&self, now: Duration) -> bool {
        let shared = &mut *self.shared.lock();
        let (Phase::WaitingForFollowers(check), None) = (&mut shared.phase, &shared.halt) else {
            return false;
        };
        check.record_poll(now, self.options.timings.heartbeat_interval);
        check.has_passed(now)
    }

    pub(crate) fn create_startup_check(&self, opened_at: Duration, now: Duration) -> StartupCheck {
        let (record, timings) = (self.get_record(), &self.options.timings);
        // The wait overlaps recovery, during which followers connect but cannot be judged.
        let mut deadline =
            (opened_at + timings.startup_wait).max(now + 3 * timings.reconnect_interval);
        let expects_unknown_followers = record.may_be_outdated && record.followers.is_empty();
        if expects_unknown_followers {
            // A successor that sees no connection close calls a voter only after this much silence.
            deadline += timings.election_timeout;
        }
        let is_trusted = !record.may_be_outdated || self.options.trust_copied_directory;
        let has_timeout = is_trusted || expects_unknown_followers;
        let new_upstream = self.get_new_upstream().map(str::to_owned);
        let is_unbounded = !has_timeout || new_upstream.is_some();
        let check = StartupCheck {
            unreported: record.followers.clone(),
            expects_unknown_followers,
            new_upstream,
            deadline: has_timeout.then_some(deadline),
            last_poll_at: now,
        };
        if is_unbounded && !check.has_passed(now) {
            tracing::warn!("{}", check.describe_wait());
        }
        check
    }

    /// Returns the configured upstream of a promoted primary, if the node file names another one.
    pub(crate) fn get_new_upstream(&self) -> Option<&str> {
        let is_new = self.get_record().upstream_address != self.options.follow;
        self.options.follow.as_deref().filter(|_| is_new)
    }

    /// Accepts the result of [`Self::get_new_upstream`], which ends the wait for that node.
    pub(crate) fn adopt_new_upstream(&self) {
        let Some(address) = self.get_new_upstream() else {
            return;
        };
        self.stage_record(|record| record.set_upstream(address));
        self.update_shared(|shared| {
            if let Phase::WaitingForFollowers(check) = &mut shared.phase {
                check.record_upstream_report();
            }
        });
    }
}
