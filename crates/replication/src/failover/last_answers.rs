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
