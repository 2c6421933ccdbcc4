//! Plans changes of the membership. Pure functions.

use std::collections::BTreeSet;

use waybill_engine::{Membership, NodeId, Peer};

use super::AdminCommand;
use super::lost_members::{find_lost_member, find_member, has_name};
use super::quorum::{Standing, Tally, find_standing};
use super::redundancy::DEFAULT_VOTER_COUNT;
use crate::protocol::Process;

/// Followers become voters by themselves up to this number of voters if the operator has set k to 0.
const ASYNCHRONOUS_VOTER_COUNT: usize = 5;
/// Keeps a membership within one frame.
const MAX_VOTER_COUNT: usize = 31;
const MAX_REMOVED_COUNT: usize = 64;

/// A follower that is streaming from the primary.
pub struct LiveFollower {
    pub peer: Peer,
    pub process: Process,
    /// Whether it has caught up and offers to vote.
    pub is_ready: bool,
    /// See [`Report::is_clone`](crate::protocol::Report::is_clone).
    pub is_clone: bool,
}

/// Returns the membership with the processes of restarted voters, and with the next ready follower
/// or as many as it needs to be able to commit. A follower with the address of a voter replaces
/// that voter once it is absent, even if the follower was removed under another address.
pub fn plan_enrollment(
    current: &Membership,
    is_committed: bool,
    followers: &[LiveFollower],
    cascaded: &[Peer],
) -> Option<Membership> {
    // A change waits for the previous one, unless that one cannot commit without it.
    if !is_committed && can_commit(current, followers) {
        return None;
    }
    let mut next = current.clone();
    confirm_processes(&mut next, followers);
    for LiveFollower {
        peer,
        process,
        is_clone,
        ..
    } in followers.iter().filter(|follower| follower.is_ready)
    {
        if next != *current && can_commit(&next, followers) {
            break;
        }
        match find_standing(&next, peer, *process) {
            Some((index, standing)) => {
                let voter = &next.voters[index];
                let is_present = |other: &LiveFollower| match standing {
                    Standing::Replaced => other.peer.node_id == voter.node_id,
                    // A clone must not move its running original.
                    _ => other.peer == *voter && peer != voter,
                };
                if voter.node_id != next.primary_id
                    && !followers.iter().any(is_present)
                    && (standing != Standing::Replaced
                        || can_replace_voter(current, followers, cascaded))
                {
                    if standing == Standing::Replaced && !can_swap_voter(&next, false) {
                        next.voters.remove(index);
                        (next.removed_ids).retain(|&node_id| node_id != peer.node_id);
                    } else {
                        set_voter(&mut next, peer, followers);
                    }
                }
            }
            None if current.removed_ids.contains(&peer.node_id) => {}
            None if *is_clone && next.voters.len() > next.sync_follower_count => {}
            None if has_free_voter_slot(&next) => next.voters.push(peer.clone()),
            None => {}
        }
        confirm_processes(&mut next, followers);
    }
    (next != *current && can_commit(&next, followers)).then_some(next)
}

/// Returns the membership without a former primary that declines the vote, if commits can do
/// without it. Such a node has named itself in `removed_ids`.
pub fn plan_vote_withdrawal(
    current: &Membership,
    followers: &[LiveFollower],
) -> Option<Membership> {
    let node_id = (followers.iter().filter(|follower| !follower.is_ready))
        .map(|follower| follower.peer.node_id)
        .find(|&node_id| {
            node_id != current.primary_id
                && current.removed_ids.contains(&node_id)
                && current.find_voter(node_id).is_some()
        })?;
    let mut next = current.clone();
    next.voters.retain(|voter| voter.node_id != node_id);
    // It enrolls again if it offers its vote.
    next.removed_ids.retain(|&removed_id| removed_id != node_id);
    confirm_processes(&mut next, followers);
    can_commit(&next, followers).then_some(next)
}

/// Returns whether enough voters would learn of a replacement. The replaced voter may only have
/// moved, and must not elect an old disk of the primary, or be promoted while the lease lasts.
fn can_replace_voter(
    membership: &Membership,
    followers: &[LiveFollower],
    cascaded: &[Peer],
) -> bool {
    let is_connected = |voter: &&Peer| {
        is_live(followers, voter.node_id)
            || cascaded.iter().any(|peer| peer.node_id == voter.node_id)
    };
    let connected_count = membership.voters.iter().filter(is_connected).count();
    match membership.is_synchronous() {
        // The change commits only once they have synced it.
        true => membership.voters.len() > 2,
        false => 2 * connected_count + 1 >= membership.voters.len(),
    }
}

/// Returns whether one frame may replace a voter. Otherwise the new one enrolls after the removal:
/// majorities of an odd number of asynchronous followers need not intersect across a replacement.
fn can_swap_voter(membership: &Membership, has_pending_rise: bool) -> bool {
    let follower_count = membership.voters.len() - 1;
    (membership.is_synchronous() && !has_pending_rise)
        || follower_count.is_multiple_of(2)
        || follower_count == 1
}

/// Returns the membership with the present addresses of `descendants`, if a voter among them has
/// moved. An asynchronous voter can follow a relay, and then never enrolls at its new address.
pub fn plan_address_changes(current: &Membership, descendants: &[Peer]) -> Option<Membership> {
    let mut next = current.clone();
    for voter in (next.voters.iter_mut()).filter(|voter| !descendants.contains(voter)) {
        if let Some(peer) = (descendants.iter()).find(|peer| peer.node_id == voter.node_id) {
            voter.clone_from(peer);
        }
    }
    let addresses: BTreeSet<&String> = next.voters.iter().map(|voter| &voter.address).collect();
    (next != *current && addresses.len() == next.voters.len()).then_some(next)
}

/// Makes `peer` a voter in place of the one with its node id, and of absent ones with its address.
pub fn set_voter(membership: &mut Membership, peer: &Peer, followers: &[LiveFollower]) {
    let Membership {
        voters, primary_id, ..
    } = membership;
    let is_replaced = |voter: &Peer| {
        let is_absent = voter.node_id != *primary_id && !is_live(followers, voter.node_id);
        voter.node_id == peer.node_id || (voter.address == peer.address && is_absent)
    };
    let index = voters.iter().position(is_replaced).unwrap_or(voters.len());
    voters.retain(|voter| !is_replaced(voter));
    voters.insert(index, peer.clone());
    (membership.removed_ids).retain(|&node_id| node_id != peer.node_id);
}

/// Names a live process for each voter whose named process is not live. Only a synchronous
/// membership names its followers' processes, so that an asynchronous restart logs no frame.
pub fn confirm_processes(membership: &mut Membership, followers: &[LiveFollower]) {
    let mut process_ids = std::mem::take(&mut membership.process_ids);
    process_ids.retain(|&node_id, _| {
        node_id == membership.primary_id
            || (membership.is_synchronous() && membership.find_voter(node_id).is_some())
    });
    for follower in followers.iter().filter(|_| membership.is_synchronous()) {
        let node_id = follower.peer.node_id;
        let is_named = |other: &LiveFollower| process_ids.get(&node_id) == Some(&other.process.id);
        if node_id != membership.primary_id
            && membership.find_voter(node_id).is_some()
            && !followers.iter().any(is_named)
        {
            process_ids.insert(node_id, follower.process.id);
        }
    }
    membership.process_ids = process_ids;
}

/// Returns the membership that `command` asks for, or why it is refused. A removal may also name one
/// of `members` that has no vote. The removed node is the last of `removed_ids`. No follower enrolls
/// while `has_pending_rise`.
pub fn plan_command(
    current: &Membership,
    command: &AdminCommand,
    followers: &[LiveFollower],
    members: &[Peer],
    has_pending_rise: bool,
) -> Result<Membership, String> {
    let is_loss = matches!(command, AdminCommand::RemoveLostNode(_));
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
            if (next.voters.iter()).any(|voter| voter.address == peer.address) {
                return Err(format!(
                    "another voter has the address {}; remove it first, or change --advertise",
                    peer.address
                ));
            }
            next.removed_ids.retain(|&node_id| node_id != peer.node_id);
            next.voters.push(peer.clone());
        }
        AdminCommand::RemoveVoter(name) | AdminCommand::RemoveLostNode(name) => {
            let members = [&current.voters, members].concat();
            let node_id = match is_loss {
                true => find_lost_member(&members, name, |node_id| is_live(followers, node_id))?,
                false => find_member(&members, name)?,
            };
            if node_id == current.primary_id {
                return Err(format!("{name} is the primary; promote another node first"));
            }
            let is_replacement = |follower: &&LiveFollower| {
                let standing = find_standing(current, &follower.peer, follower.process);
                matches!(standing, Some((index, Standing::Replaced)) if current.voters[index].node_id == node_id)
            };
            // A clone enrolls only once the voters are too few, but such a removal is refused.
            let is_required_clone = |follower: &&LiveFollower| {
                follower.is_clone
                    && !has_pending_rise
                    && current.find_voter(node_id).is_some()
                    && current.voters.len() <= current.sync_follower_count + 1
                    && find_standing(current, &follower.peer, follower.process).is_none()
                    && !current.removed_ids.contains(&follower.peer.node_id)
            };
            let mut ready_followers = followers.iter().filter(|follower| follower.is_ready);
            if is_loss
                && can_swap_voter(current, has_pending_rise)
                && let Some(follower) = (ready_followers.clone().find(is_replacement))
                    .or_else(|| ready_followers.find(is_required_clone))
            {
                set_voter(&mut next, &follower.peer, followers);
            }
            next.voters.retain(|voter| voter.node_id != node_id);
            next.removed_ids.retain(|&removed_id| removed_id != node_id);
            if next.removed_ids.len() >= MAX_REMOVED_COUNT {
                next.removed_ids.remove(0);
            }
            next.removed_ids.push(node_id);
        }
        AdminCommand::SetSyncFollowerCount(count) => next.set_sync_follower_count(*count),
        AdminCommand::Promote(_) => unreachable!("a promotion changes no membership"),
    }
    confirm_processes(&mut next, followers);
    // New voters may be waiting for the removal of a lost follower.
    let may_block_enrollment = is_loss && (has_pending_rise || next.voters == current.voters);
    if !(can_commit(&next, followers) || may_block_enrollment) {
        return Err(format!(
            "commits would wait for {} followers, but only {} voting followers would be connected",
            next.sync_follower_count,
            count_live_voters(&next, followers)
        ));
    }
    Ok(next)
}

/// Returns whether a further follower becomes a voter by itself.
pub fn has_free_voter_slot(membership: &Membership) -> bool {
    let voter_limit = match membership.has_sync_opt_out {
        true => ASYNCHRONOUS_VOTER_COUNT,
        false => DEFAULT_VOTER_COUNT.max(2 * membership.sync_follower_count + 1),
    };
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

pub fn can_commit(membership: &Membership, followers: &[LiveFollower]) -> bool {
    let voters = (followers.iter())
        .filter(|follower| membership.find_voter(follower.peer.node_id).is_some())
        .map(|follower| (&follower.peer, follower.process));
    let primary = membership.find_voter(membership.primary_id).map(|peer| {
        let id = membership.process_ids[&peer.node_id];
        (
            peer,
            Process {
                id,
                is_trusted: false,
            },
        )
    });
    Tally::new(membership, voters.chain(primary), &[]).has_count(membership.sync_follower_count + 1)
}

#[cfg(test)]
mod tests {
    use super::super::quorum::tests::{create_membership, create_peer, create_process};
    use super::*;

    fn create_followers(indexes: impl IntoIterator<Item = u64>) -> Vec<LiveFollower> {
        indexes
            .into_iter()
            .map(|index| LiveFollower {
                peer: create_peer(index),
                process: create_process(index),
                is_ready: true,
                is_clone: false,
            })
            .collect()
    }

    #[test]
    fn first_voters_join_together_and_stop_at_the_limit() {
        let current = create_membership([0], 2);
        assert_eq!(
            plan_enrollment(&current, false, &create_followers([1]), &[]),
            None
        );
        assert_eq!(
            plan_enrollment(&current, false, &create_followers(1..9), &[]),
            Some(create_membership(0..3, 2))
        );
        assert_eq!(
            plan_enrollment(
                &create_membership(0..5, 2),
                true,
                &create_followers(1..9),
                &[]
            ),
            None
        );
    }

    #[test]
    fn new_disk_replaces_only_an_absent_voter_with_its_address() {
        let current = create_membership(0..5, 2);
        let mut followers = create_followers([1, 2, 9]);
        followers[2].peer.address = "2".to_owned();
        assert_eq!(plan_enrollment(&current, true, &followers, &[]), None);
        followers[2].peer.address = "3".to_owned();
        assert_eq!(plan_enrollment(&current, false, &followers, &[]), None);
        assert_eq!(
            plan_enrollment(&current, true, &followers, &[])
                .unwrap()
                .voters[3],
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
                &[],
                false,
            )
        };
        let reduced = remove(&current, "2").unwrap();
        assert_eq!(plan_enrollment(&reduced, true, &followers, &[]), None);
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
            plan_command(
                &reduced,
                &AdminCommand::AddVoter("2".into()),
                &followers,
                &[],
                false
            ),
            Ok(current.clone())
        );
    }
}
