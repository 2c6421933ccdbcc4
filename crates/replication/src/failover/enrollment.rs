//! Plans changes of the membership. Pure functions.

use waybill_engine::{Membership, NodeId, Peer};

use super::AdminCommand;

/// Followers become voters by themselves up to this number of voters, or up to `2k + 1`.
const DEFAULT_VOTER_COUNT: usize = 5;
/// Keeps a membership within one frame.
const MAX_VOTER_COUNT: usize = 31;
const MAX_REMOVED_COUNT: usize = 64;

/// A follower that is streaming from the primary.
pub struct LiveFollower {
    pub peer: Peer,
    /// Whether it has caught up and offers to vote.
    pub is_ready: bool,
}

/// Returns the membership with the next ready follower added, or with as many as it needs to be
/// able to commit. A follower that has the address of an absent voter replaces it.
pub fn plan_enrollment(
    current: &Membership,
    is_committed: bool,
    followers: &[LiveFollower],
) -> Option<Membership> {
    // A change waits for the previous one, unless that one cannot commit without it.
    if !is_committed && can_commit(current, followers) {
        return None;
    }
    let mut next = current.clone();

    for LiveFollower { peer, .. } in followers.iter().filter(|follower| follower.is_ready) {
        if current.removed_ids.contains(&peer.node_id) {
            continue;
        }
        let is_replaced = |voter: &Peer| {
            voter.address == peer.address
                && voter.node_id != current.primary_id
                && !is_live(followers, voter.node_id)
        };
        let index = (next
            .voters
            .iter()
            .position(|voter| voter.node_id == peer.node_id))
        .or_else(|| next.voters.iter().position(is_replaced));
        match index {
            Some(index) => next.voters[index] = peer.clone(),
            None if has_vacancy(&next) => next.voters.push(peer.clone()),
            None => {}
        }
        if next != *current && can_commit(&next, followers) {
            return Some(next);
        }
    }
    None
}

/// Returns the membership that `command` asks for, or why it is refused.
pub fn plan_command(
    current: &Membership,
    command: &AdminCommand,
    followers: &[LiveFollower],
) -> Result<Membership, String> {
    let has_name =
        |peer: &Peer, name: &str| peer.address == name || peer.node_id.to_string() == name;
    let mut next = current.clone();
    match command {
        AdminCommand::AddVoter(name) => {
            let follower = followers
                .iter()
                .find(|follower| has_name(&follower.peer, name));
            let peer = match follower {
                Some(follower) if current.find_voter(follower.peer.node_id).is_some() => {
                    return Ok(next);
                }
                Some(follower) if follower.is_ready => &follower.peer,
                Some(_) => {
                    return Err(format!(
                        "{name} has not caught up, follows a relay, or runs with --no-vote"
                    ));
                }
                None => {
                    return Err(format!(
                        "{name} is not streaming directly from this primary"
                    ));
                }
            };
            if next.voters.len() == MAX_VOTER_COUNT {
                return Err(format!("a cluster has at most {MAX_VOTER_COUNT} voters"));
            }
            next.removed_ids.retain(|&node_id| node_id != peer.node_id);
            next.voters.push(peer.clone());
        }
        AdminCommand::RemoveVoter(name) => {
            let index = next.voters.iter().position(|voter| has_name(voter, name));
            let voter = next
                .voters
                .remove(index.ok_or_else(|| format!("{name} is not a voter"))?);
            if voter.node_id == current.primary_id {
                return Err(format!("{name} is the primary; promote another node first"));
            }
            if next.removed_ids.len() == MAX_REMOVED_COUNT {
                next.removed_ids.remove(0);
            }
            next.removed_ids.push(voter.node_id);
        }
        AdminCommand::SetSyncFollowerCount(count) => next.sync_follower_count = *count,
        AdminCommand::Promote(_) => unreachable!("a promotion changes no membership"),
    }
    if !can_commit(&next, followers) {
        return Err(format!(
            "commits would wait for {} followers, but only {} voting followers would be connected",
            next.sync_follower_count,
            count_live_voters(&next, followers)
        ));
    }
    Ok(next)
}

/// Returns whether a further follower becomes a voter by itself.
pub fn has_vacancy(membership: &Membership) -> bool {
    let voter_limit = DEFAULT_VOTER_COUNT.max(2 * membership.sync_follower_count + 1);
    membership.voters.len() < voter_limit.min(MAX_VOTER_COUNT)
}

pub fn is_live(followers: &[LiveFollower], node_id: NodeId) -> bool {
    followers
        .iter()
        .any(|follower| follower.peer.node_id == node_id)
}

fn count_live_voters(membership: &Membership, followers: &[LiveFollower]) -> usize {
    membership
        .voters
        .iter()
        .filter(|voter| is_live(followers, voter.node_id))
        .count()
}

fn can_commit(membership: &Membership, followers: &[LiveFollower]) -> bool {
    count_live_voters(membership, followers) >= membership.sync_follower_count
}

#[cfg(test)]
mod tests {
    use super::super::quorum::tests::{create_membership, create_peer};
    use super::*;

    fn create_followers(indexes: impl IntoIterator<Item = u64>) -> Vec<LiveFollower> {
        indexes
            .into_iter()
            .map(|index| LiveFollower {
                peer: create_peer(index),
                is_ready: true,
            })
            .collect()
    }

    #[test]
    fn first_voters_join_together_and_stop_at_the_limit() {
        let current = create_membership([0], 2);
        assert_eq!(
            plan_enrollment(&current, false, &create_followers([1])),
            None
        );
        assert_eq!(
            plan_enrollment(&current, false, &create_followers(1..9)),
            Some(create_membership(0..3, 2))
        );
        assert_eq!(
            plan_enrollment(&create_membership(0..5, 2), true, &create_followers(1..9)),
            None
        );
    }

    #[test]
    fn new_disk_replaces_only_an_absent_voter_with_its_address() {
        let current = create_membership(0..5, 2);
        let mut followers = create_followers([1, 2, 9]);
        followers[2].peer.address = "2".to_owned();
        assert_eq!(plan_enrollment(&current, true, &followers), None);
        followers[2].peer.address = "3".to_owned();
        assert_eq!(plan_enrollment(&current, false, &followers), None);
        assert_eq!(
            plan_enrollment(&current, true, &followers).unwrap().voters[3],
            followers[2].peer
        );
    }

    #[test]
    fn removed_voter_returns_only_on_request() {
        let (current, followers) = (create_membership(0..3, 1), create_followers([1, 2]));
        let remove = |membership, name: &str| {
            plan_command(
                membership,
                &AdminCommand::RemoveVoter(name.into()),
                &followers,
            )
        };
        let reduced = remove(&current, "2").unwrap();
        assert_eq!(plan_enrollment(&reduced, true, &followers), None);
        assert!(
            remove(&reduced, "1")
                .unwrap_err()
                .contains("only 0 voting followers")
        );
        assert!(
            remove(&reduced, "0")
                .unwrap_err()
                .contains("is the primary")
        );
        assert_eq!(
            plan_command(&reduced, &AdminCommand::AddVoter("2".into()), &followers),
            Ok(current.clone())
        );
    }
}
