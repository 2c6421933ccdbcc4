//! Compares the logs of the supporters: which one to keep, and which commits that would lose.

use waybill_engine::is_same_generation;

use super::{Mandate, Support};
use crate::protocol::MemberState;
use crate::wait::{format_loss_advice, join_addresses};
use crate::{Peer, Role, WaitReason, WaitStatus};

impl<'a> Support<'a> {
    /// Fails if a node has applied a commit that the most advanced log of the supporters lacks.
    pub(super) fn check_later_commits(&self) -> Result<(), WaitStatus> {
        let source = self.find_source(Mandate::Ordinary);
        // The check is repeated once that log is fetched, unless it is a primary's.
        let is_current_primary =
            |state: &&MemberState| state.role == Role::Primary && state.log >= self.own.log;
        let is_premature = source.is_some() || self.supporters.iter().any(is_current_primary);
        let (epochs, loss_term) = (self.database.get_epochs(), self.get_accepted_loss_term());
        let has_later_commits = |state: &&MemberState| {
            !is_premature
                && (state.committed)
                    .is_some_and(|frame| frame.is_lost_in(&epochs, self.log.lsn, loss_term))
        };
        let peers: Vec<Peer> = (self.context.outage.last_answers.values())
            .filter(has_later_commits)
            .chain(source.and_then(|state| self.find_further_commits(state)))
            .filter(|state| !self.is_lost(state.peer.node_id))
            .map(|state| state.peer.clone())
            .collect();
        if peers.is_empty() {
            return Ok(());
        }
        let message = format!(
            "{} has applied commits that the most advanced log lacks; start it and the nodes that it waits for, or \
             choose one of the two histories with `waybill promote --accept-data-loss`{}",
            join_addresses(&peers),
            format_loss_advice(&peers)
        );
        Err(WaitStatus::for_nodes(
            WaitReason::ForkedHistory,
            peers,
            message,
        ))
    }

    /// Returns the supporter with the most advanced log, if that is not the candidate's.
    pub fn find_source(&self, mandate: Mandate) -> Option<&'a MemberState> {
        let states = (self.supporters.iter().copied())
            .filter(|state| self.find_displacing_supporter(mandate, state).is_none());
        (states.filter(|state| state.log > self.own.log)).max_by_key(|state| state.log)
    }

    /// Returns a supporter whose log a lossy promotion prefers to the more advanced one of `state`: it
    /// has commits that the other lacks, and the other has none of its own. That happens once the clone
    /// of an asynchronous primary has won a term beside its original.
    pub fn find_displacing_supporter(
        &self,
        mandate: Mandate,
        state: &MemberState,
    ) -> Option<&'a MemberState> {
        (self.find_further_commits(state)).filter(|_| matches!(mandate, Mandate::Lossy { .. }))
    }

    fn find_further_commits(&self, state: &MemberState) -> Option<&'a MemberState> {
        let log = state.log.filter(|_| state.is_replayed)?;
        let has_further_commits = |other: &&MemberState| {
            other.last_commit > state.last_commit
                && (other.log).is_some_and(|other_log| {
                    other_log.term < log.term && is_same_generation(other_log.term, log.term)
                })
        };
        (self.supporters.iter().copied())
            .filter(has_further_commits)
            .max_by_key(|other| other.log)
    }
}
