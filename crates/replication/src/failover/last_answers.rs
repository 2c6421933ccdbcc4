//! What a follower has learned from its surveys since a primary could last commit.
//!
//! Once a member is declared lost, an old disk can have enough votes without the later voters, which
//! it does not know. Only their answers show that it is old, and any one survey can lack those.

use super::Survey;
use crate::protocol::MemberState;
use crate::{NodeState, Peer};

impl NodeState {
    pub(crate) fn record_last_answer(&self, state: &MemberState) {
        (self.shared.lock().last_answers).insert(state.peer.node_id, state.clone());
    }

    pub(crate) fn record_reachability(&self, address: &str, is_unreachable: bool) {
        let addresses = &mut self.shared.lock().reachable_addresses;
        match is_unreachable {
            true => addresses.remove(address),
            false => addresses.insert(address.to_owned()),
        };
    }

    /// Fails if one of `supporters` has the node id of an asynchronous primary or of a later
    /// candidate, whose own process may still acknowledge commits at another address.
    pub(super) fn check_moved_primary(&self, supporters: &[&MemberState]) -> Result<(), String> {
        let shared = self.shared.lock();
        let Some(membership) = shared.get_membership().filter(|_| !shared.is_synchronous()) else {
            return Ok(());
        };
        let best_log = supporters.iter().filter_map(|state| state.log).max();
        let candidates = (supporters.iter().flat_map(|state| &state.votes))
            .filter(|vote| best_log.is_some_and(|log| vote.term > log.term))
            .map(|vote| (&vote.candidate, Some(&vote.process_id)));
        let primary = (membership.find_voter(membership.primary_id))
            .map(|peer| (peer, membership.process_ids.get(&peer.node_id)));
        for (Peer { node_id, address }, process_id) in candidates.chain(primary) {
            let may_be_clone = |state: &&&MemberState| {
                state.peer.node_id == *node_id
                    && !state.process.is_trusted
                    && process_id != Some(&state.process.id)
            };
            if !shared.reachable_addresses.contains(address)
                && supporters
                    .iter()
                    .all(|state| state.peer.address != *address)
                && let Some(state) = supporters.iter().find(may_be_clone)
            {
                return Err(format!(
                    "{} may be a clone of the primary at {address}, which neither answers nor \
                     refuses connections; pass --accept-data-loss, or restart the former with \
                     --trust-copied-directory if its data directory is current",
                    state.peer.address
                ));
            }
        }
        Ok(())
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
