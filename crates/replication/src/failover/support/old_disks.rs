//! What besides the votes can show that the disk of a restarted asynchronous primary is old or a clone.

use std::time::Duration;

use super::{Support, TRUST_ADVICE};
use crate::failover::quorum::{includes_node, needs_last_primary};
use crate::protocol::MemberState;
use crate::wait::{format_loss_advice, join_addresses};
use crate::{Peer, WaitReason, WaitStatus};

impl Support<'_> {
    /// Checks what else can show that a disk is old or a clone.
    pub(super) fn check_candidate_disk(&self, now: Duration) -> Result<(), WaitStatus> {
        if needs_last_primary(self.get_membership()) && !self.has_running_primary() {
            self.check_new_upstream()?;
            self.check_copy()?;
            self.check_previous_address()?;
            self.check_unknown_followers(now)?;
        }
        self.check_later_commits()
    }

    /// The operator may have pointed a former primary at its successor, or at another database.
    fn check_new_upstream(&self) -> Result<(), WaitStatus> {
        let node = &self.context.node;
        match &node.options.follow {
            Some(address)
                if node.has_new_upstream
                    && self.own.is_resuming
                    && self.context.survey.get_node_id(address).is_none() =>
            {
                let message = format!(
                    "waiting for the term of --follow {address}, as this node was the primary when \
                     it stopped; start that node, or restart this one without --follow if it has no \
                     successor"
                );
                Err(WaitStatus::new(WaitReason::NewUpstream, message))
            }
            _ => Ok(()),
        }
    }

    /// A file-level copy leads only if its followers show that it was taken at the end of the log.
    fn check_copy(&self) -> Result<(), WaitStatus> {
        if !self.own.is_copy || self.own.is_trusted {
            return Ok(());
        }
        let ahead = self
            .supporters
            .iter()
            .filter(|state| state.log > self.own.log);
        let peers: Vec<Peer> = ahead.map(|state| state.peer.clone()).collect();
        let participants = self.list_participants();
        let is_confirmed = (self.list_required_peers().iter()).any(|peer| {
            includes_node(&participants, peer.node_id) || self.has_reported_prefix(peer)
        });
        let message = match (peers.is_empty(), is_confirmed && self.own.is_resuming) {
            (true, true) => return Ok(()),
            (true, false) => format!(
                "waiting for a follower to confirm this copied data directory; {TRUST_ADVICE}"
            ),
            (false, _) if self.own.led_term == 0 => format!(
                "this data directory is a copy of a follower's, so it has no vote until a primary \
                 accepts it; if an election waits for its original, start that{}",
                format_loss_advice(std::slice::from_ref(&self.own.peer))
            ),
            (false, _) => format!(
                "this copied data directory is outdated, as followers {} are ahead of it; start its \
                 original, which may hold further commits, or if that is lost, run `waybill promote \
                 --accept-data-loss`",
                join_addresses(&peers)
            ),
        };
        Err(WaitStatus::for_nodes(
            WaitReason::CopiedDirectory,
            peers,
            message,
        ))
    }

    /// A restarted primary at a new address may be a clone, whose original acknowledges alone. Only an
    /// answer or a refused connection shows that it does not.
    fn check_previous_address(&self) -> Result<(), WaitStatus> {
        let membership = self.get_membership();
        let Some(logged) = membership.find_voter(membership.primary_id) else {
            return Ok(());
        };
        let survey = &self.context.survey;
        let may_be_original = |state: &MemberState| {
            state.peer.node_id == logged.node_id
                && !(state.is_empty || state.is_copy)
                && (state.log.is_none() || state.led_term >= self.log.term)
        };
        if self.list_required_peers().is_empty()
            || (self.list_last_primaries()).any(|state| state.peer.address == logged.address)
            || self.list_counted().any(|state| state.peer == *logged)
            || self.own.peer.address == logged.address
            || (survey.has_reached_host(&logged.address)
                && !(survey
                    .get_answers()
                    .iter()
                    .filter(|state| may_be_original(state)))
                .any(|state| state.peer.address == logged.address))
        {
            return Ok(());
        }
        let nodes = vec![logged.clone()];
        let message = format!(
            "waiting until {}, the previous address of the primary, answers or refuses connections, \
             as its disk may be a clone of one that runs there; {TRUST_ADVICE}",
            survey.describe_addresses(&nodes)
        );
        Err(WaitStatus::for_nodes(
            WaitReason::PreviousAddress,
            nodes,
            message,
        ))
    }

    /// A disk that names no follower may be from before the first one. Running followers get a moment
    /// to connect, and to answer a survey.
    fn check_unknown_followers(&self, now: Duration) -> Result<(), WaitStatus> {
        let survey = &self.context.survey;
        let end_time =
            survey.get_creation_time() + self.context.node.options.timings.fallback_delay;
        match now >= end_time || self.is_first_epoch() || !self.list_required_peers().is_empty() {
            true => Ok(()),
            false => Err(WaitStatus::new(
                WaitReason::Election,
                "waiting briefly for followers that this disk does not know",
            )),
        }
    }
}
