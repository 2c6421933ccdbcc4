//! The operator's declaration that the disk of a member never runs again.
//!
//! Nothing else ends the wait for a member. Another node at its address proves nothing, because the
//! member may have moved. A node that waits cannot log the declaration, so it keeps it in memory,
//! and leaves the member out of its epoch if it becomes the primary.

use super::{AdminError, AdminResult, LoggedChange};
use crate::protocol::MemberState;
use crate::{NodeId, NodeState, Peer};

/// Returns the id of the first of `members` that has the address or node id `name`.
pub fn find_member<'a>(
    members: impl IntoIterator<Item = &'a Peer>,
    name: &str,
) -> Result<NodeId, String> {
    let mut members = members.into_iter();
    let member = members.find(|peer| has_name(peer, name));
    (member.map(|peer| peer.node_id))
        .ok_or_else(|| format!("{name} is not a voter or a known follower"))
}

/// As [`find_member`], but refuses a running member. Its replacement can have the same address.
pub fn find_lost_member(
    members: &[Peer],
    name: &str,
    is_running: impl Fn(NodeId) -> bool,
) -> Result<NodeId, String> {
    find_member(members, name)?;
    let absent_members = members.iter().filter(|peer| !is_running(peer.node_id));
    find_member(absent_members, name)
        .map_err(|_| format!("{name} is streaming or has answered, so it is not lost"))
}

pub fn has_name(peer: &Peer, name: &str) -> bool {
    peer.address == name || peer.node_id.to_string() == name
}

/// Returns a clause that tells the operator how to end the wait for `members`, if there are any.
pub fn format_loss_advice<'a>(members: impl IntoIterator<Item = &'a Peer>) -> String {
    let format_member = |peer: &Peer| format!("{} at {}", peer.node_id, peer.address);
    let members: Vec<String> = members.into_iter().map(format_member).collect();
    if members.is_empty() {
        return String::new();
    }
    format!(
        "; run `waybill member remove --lost` for each node id whose disk never runs again ({})",
        members.join(", ")
    )
}

impl NodeState {
    pub(crate) fn get_lost_ids(&self) -> Vec<NodeId> {
        self.shared.lock().lost_ids.clone()
    }

    /// Returns the nodes that cannot vote and hold no frame: the lost ones, and the empty ones
    /// among `answers`.
    pub(super) fn list_ids_without_log(&self, answers: &[MemberState]) -> Vec<NodeId> {
        let empty_nodes = answers.iter().filter(|state| state.is_empty());
        (empty_nodes.map(|state| state.peer.node_id))
            .chain(self.get_lost_ids())
            .collect()
    }

    /// Fails if a member is declared lost, and one of `answers` shows that the `supporters` lack commits.
    pub(super) fn check_later_commits(
        &self,
        answers: &[MemberState],
        supporters: &[&MemberState],
    ) -> Result<(), String> {
        let best_log = supporters.iter().filter_map(|state| state.log).max();
        let has_later_commits = |state: &&MemberState| {
            best_log.is_some_and(|log| state.log > Some(log) && state.applied_lsn > log.lsn)
        };
        match answers.iter().find(has_later_commits) {
            Some(state) if !self.get_lost_ids().is_empty() => Err(format!(
                "{} has applied commits that this disk and its voters lack; start the nodes that \
                 it waits for, or promote it",
                state.peer.address
            )),
            _ => Ok(()),
        }
    }

    /// Returns each other node for which a commit, an election or the start-up check can wait.
    pub(super) fn list_removable_members(&self) -> Vec<Peer> {
        let (record, mut members) = (self.get_record(), self.list_known_peers());
        members.extend(record.get_voter_sets().concat());
        members.retain(|peer| peer.node_id != record.node_id);
        members
    }

    /// Declares the member `name` lost, unless it is among `running_ids`.
    pub(crate) fn declare_member_lost(&self, name: &str, running_ids: &[NodeId]) -> AdminResult {
        let (mut members, lost_ids) = (self.list_removable_members(), self.get_lost_ids());
        // Several lost members can have one address.
        members.sort_by_key(|peer| lost_ids.contains(&peer.node_id));
        let node_id = find_lost_member(&members, name, |node_id| running_ids.contains(&node_id))
            .map_err(AdminError::Refused)?;
        if !lost_ids.contains(&node_id) {
            tracing::warn!(%node_id, "the operator has declared a member lost");
            self.shared.lock().lost_ids.push(node_id);
            self.update_startup_check(|check| check.record_lost_member(node_id));
        }
        Ok(LoggedChange {
            term: self.get_record().term,
            lsn: 0,
            may_lose_commits: false,
        })
    }
}
