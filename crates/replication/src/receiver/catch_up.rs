//! Decides when a follower has caught up with its upstream, and so may serve and offer its vote.

use std::time::Duration;

use waybill_engine::Database;

use super::Receiver;
use crate::Role;
use crate::failover::{expects_enrollment, names_followers};
use crate::node_state::Phase;

/// A follower has caught up when it applies its upstream's quorum LSN this soon after learning it.
const CATCH_UP_THRESHOLD: Duration = Duration::from_millis(250);

impl Receiver {
    pub(super) fn check_catch_up(&mut self, now: Duration, database: &Database) {
        let applied_lsn = database.get_applied_lsn();
        let reached = self.catch_up_target.take_if(|(lsn, _)| *lsn <= applied_lsn);
        if self.caught_up_at.is_none()
            && !self.node.get_shared().lacks_discarded_frames()
            && reached.is_some_and(|(_, received_at)| now <= received_at + CATCH_UP_THRESHOLD)
        {
            (self.caught_up_at, self.next_report_at) = (Some(now), now);
        }
        if let Some(caught_up_at) = self.caught_up_at
            && matches!(self.node.get_shared().get_phase(), Phase::CatchingUp { .. })
            && (now >= caught_up_at + 2 * self.node.options.timings.heartbeat_interval
                || !self.expects_enrollment(database))
            && (self.is_on_asynchronous_primary(now, database) || self.node.may_start_serving(now))
            && !self.awaits_membership(database)
            && !self.node.get_shared().is_resuming()
        {
            self.node.update_shared(|shared| shared.start_serving());
            tracing::info!(upstream = self.address, applied_lsn, "caught up");
        }
    }

    /// Returns whether the log has yet to name this cascaded follower. Until then, an asynchronous
    /// primary would not accept it if its relay failed.
    fn awaits_membership(&self, database: &Database) -> bool {
        let node_id = self.node.get_record().node_id;
        matches!(self.upstream, Some((_, Role::Follower)))
            && !self.node.options.trust_copied_directory
            && database.get_membership().is_some_and(|logged| {
                let mut members = logged.membership.list_members();
                names_followers(&logged.membership) && members.all(|peer| peer.node_id != node_id)
            })
    }

    /// Such a primary holds all that it has sent, even while too few voters bound its lag.
    fn is_on_asynchronous_primary(&self, now: Duration, database: &Database) -> bool {
        (matches!(self.upstream, Some((_, Role::Primary)))
            || self.node.has_reached_unconfirmed_mark(now))
            && !database.is_synchronous()
    }

    /// Returns whether the primary is about to make this process a voter. The node waits briefly
    /// for that, so that an operator who sees it serving can count on its vote.
    fn expects_enrollment(&self, database: &Database) -> bool {
        let (voter, process_id) = (self.node.get_voter(), self.node.process_id);
        self.offers_vote(database)
            && (database.get_membership())
                .is_some_and(|logged| expects_enrollment(&logged.membership, &voter, process_id))
    }

    pub(super) fn offers_vote(&self, database: &Database) -> bool {
        // A primary that is not serving may be waiting for this very vote.
        let is_needed = self.last_heartbeat.is_some_and(|heartbeat| {
            !heartbeat.is_serving && database.get_applied_lsn() >= heartbeat.quorum_lsn
        });
        (self.caught_up_at.is_some() || is_needed)
            && matches!(self.upstream, Some((_, Role::Primary)))
            && self.is_preferred_upstream
            && !self.node.declines_vote()
    }
}
