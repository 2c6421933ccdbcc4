//! What a follower has learned from its surveys since a primary could last commit.
//!
//! Once a member is declared lost, an old disk can have enough votes without the later voters, which
//! it does not know. Only their answers show that it is old, and any one survey can lack those.

use super::Survey;
use crate::NodeState;
use crate::protocol::MemberState;

impl NodeState {
    pub(crate) fn record_last_answer(&self, state: &MemberState) {
        (self.shared.lock().last_answers).insert(state.peer.node_id, state.clone());
    }

    pub(crate) fn record_reachability(&self, address: &str, is_unreachable: bool) {
        let addresses = &mut self.shared.lock().unreachable_addresses;
        match is_unreachable {
            true => addresses.insert(address.to_owned()),
            false => addresses.remove(address),
        };
    }

    /// Fails if only another process at another address supports a promotion for the asynchronous
    /// primary, which may still acknowledge commits at its logged address.
    pub(super) fn check_moved_primary(&self, supporters: &[&MemberState]) -> Result<(), String> {
        let shared = self.shared.lock();
        let Some(membership) = shared.get_membership().filter(|_| !shared.is_synchronous()) else {
            return Ok(());
        };
        let logged = (membership.find_voter(membership.primary_id))
            .filter(|peer| shared.unreachable_addresses.contains(&peer.address));
        let Some(logged) = logged else {
            return Ok(());
        };
        let may_be_clone = |state: &&&MemberState| {
            state.peer.node_id == logged.node_id
                && state.peer.address != logged.address
                && !state.process.is_trusted
                && membership.process_ids.get(&logged.node_id) != Some(&state.process.id)
        };
        supporters.iter().find(may_be_clone).map_or(Ok(()), |state| {
            Err(format!(
                "{} may be a clone of the primary, whose address {} neither answers nor refuses \
                 connections; pass --accept-data-loss, or restart it with --trust-copied-directory \
                 if its data directory is current",
                state.peer.address, logged.address
            ))
        })
    }

    /// As [`Self::check_later_commits`], for the last answers of all nodes that are not declared lost.
    pub(super) fn check_last_answers(&self, supporters: &[&MemberState]) -> Result<(), String> {
        let answers: Vec<_> = {
            let shared = self.shared.lock();
            (shared.last_answers.values())
                .filter(|state| !shared.lost_ids.contains(&state.peer.node_id))
                .cloned()
                .collect()
        };
        (self.check_later_commits(&answers, supporters)).map_err(|reason| {
            format!("{reason}; if it is lost, run `waybill promote --accept-data-loss`")
        })
    }

    /// Returns whether a member is declared lost, and no call of `survey` to some node that has
    /// called this one has ended yet.
    pub(super) fn awaits_first_answer(&self, survey: &Survey) -> bool {
        let shared = self.shared.lock();
        let has_answered = |address: &str| {
            (shared.last_answers.values()).any(|state| state.peer.address == address)
        };
        !shared.lost_ids.is_empty()
            && shared.caller_addresses.iter().any(|address| {
                survey.is_calling(address) && !survey.has_failed(address) && !has_answered(address)
            })
    }
}
