//! Plans the changes of membership that keep each commit on two nodes without an operator: the
//! rise of k from 0 to 1, and the replacement of absent voters.

use std::collections::BTreeMap;
use std::time::Duration;

use waybill_engine::{Membership, NodeId, Peer};

use super::enrollment::{LiveFollower, can_commit, confirm_processes, set_voter};
use super::quorum::find_standing;

/// The number of voters with which k becomes 1.
pub(super) const DEFAULT_VOTER_COUNT: usize = 3;

/// Since when each voter has not been a caught-up, direct follower.
#[derive(Default)]
pub(super) struct AbsentVoters(BTreeMap<NodeId, Duration>);

impl AbsentVoters {
    /// Records which voters of `membership` are absent at `now`. Returns one that has been absent
    /// for `timeout`.
    pub fn find_expired(
        &mut self,
        now: Duration,
        timeout: Duration,
        membership: &Membership,
        followers: &[LiveFollower],
    ) -> Option<NodeId> {
        let previous = std::mem::take(&mut self.0);
        for voter in &membership.voters {
            if voter.node_id != membership.primary_id && !is_ready(followers, voter) {
                let since = previous.get(&voter.node_id).unwrap_or(&now);
                self.0.insert(voter.node_id, *since);
            }
        }
        (self.0.iter()).find_map(|(&node_id, &since)| (now >= since + timeout).then_some(node_id))
    }
}

fn is_ready(followers: &[LiveFollower], voter: &Peer) -> bool {
    (followers.iter()).any(|follower| follower.is_ready && follower.peer.node_id == voter.node_id)
}

fn count_ready_voters(membership: &Membership, followers: &[LiveFollower]) -> usize {
    (membership.voters.iter())
        .filter(|voter| voter.node_id != membership.primary_id && is_ready(followers, voter))
        .count()
}

/// Returns whether k rises from 0 as soon as the voters of `membership` are ready.
pub(crate) fn expects_rise(membership: &Membership) -> bool {
    !(membership.is_synchronous() || membership.has_sync_opt_out)
        && membership.voters.len() >= DEFAULT_VOTER_COUNT
}

/// Returns the next step of an asynchronous membership towards three voters and k = 1, once two
/// voting followers are ready. Further voters leave first, one at a time and the absent ones first.
pub(super) fn plan_rise(current: &Membership, followers: &[LiveFollower]) -> Option<Membership> {
    if !expects_rise(current) || count_ready_voters(current, followers) + 1 < DEFAULT_VOTER_COUNT {
        return None;
    }
    if current.voters.len() > DEFAULT_VOTER_COUNT {
        return plan_reduction(current, followers);
    }
    let mut next = current.clone();
    next.set_sync_follower_count(1);
    confirm_processes(&mut next, followers);
    Some(next)
}

/// Returns the membership without one voting follower, an absent one if there is any.
pub(super) fn plan_reduction(
    current: &Membership,
    followers: &[LiveFollower],
) -> Option<Membership> {
    let surplus = (current.voters.iter())
        .filter(|voter| voter.node_id != current.primary_id)
        .max_by_key(|voter| !is_ready(followers, voter))?;
    let mut next = current.clone();
    next.voters.retain(|voter| voter != surplus);
    confirm_processes(&mut next, followers);
    can_commit(&next, followers).then_some(next)
}

/// Returns the membership in which a ready follower without a vote replaces the voter `absent_id`.
pub(super) fn plan_replacement(
    current: &Membership,
    absent_id: NodeId,
    followers: &[LiveFollower],
) -> Option<Membership> {
    let candidate = followers.iter().find(|follower| {
        follower.is_ready
            && !follower.is_clone
            && !current.removed_ids.contains(&follower.peer.node_id)
            && find_standing(current, &follower.peer, follower.process).is_none()
    })?;
    // The change commits only on voters that both memberships have. Without enough of those, it
    // would block the operator's remedy.
    if count_ready_voters(current, followers) < current.sync_follower_count.max(1) {
        return None;
    }
    let mut next = current.clone();
    next.voters.retain(|voter| voter.node_id != absent_id);
    // An asynchronous change may add or remove only one voter, so the candidate enrolls afterwards.
    if next.is_synchronous() {
        set_voter(&mut next, &candidate.peer, followers);
    }
    confirm_processes(&mut next, followers);
    can_commit(&next, followers).then_some(next)
}
