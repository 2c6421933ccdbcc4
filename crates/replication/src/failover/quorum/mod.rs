//! Which sets of voters commit a frame, and which elect a primary. Pure functions.
//!
//! With `n` voters and `k` synchronous followers, `k + 1` voters commit, and a majority that also
//! has at least `n - k` voters elects. A change of membership is joint: until its frame is
//! committed, commits and elections must also satisfy the earlier memberships.
//!
//! A membership names the process of each voter. That process remembers each sync and vote. Any
//! other process with its node id may run on an old disk, or be one of two. So a count leaves out
//! one unconfirmed voter, unless it has all voters. Two quorums then intersect in a process that
//! remembers, or in a node with its own disk, as long as at most one disk is old or cloned.

use std::cmp::Reverse;

use waybill_engine::{LoggedMembership, Membership, NodeId, Peer, ProcessId};
use waybill_wal::Lsn;

use super::lease::list_voting_followers;
use crate::protocol::{FollowerSet, MemberState, Process, ReportedRole};

/// How far a process can answer for a voter, from least to most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Standing {
    Absent,
    /// A node that is no voter has the voter's address, and may enroll in its place. It answers for
    /// nothing, as the voter may have moved.
    Replaced,
    /// The operator has declared that the voter's disk never runs again.
    Lost,
    /// The process has the voter's node id, but the membership names another one.
    Restarted,
    Confirmed,
}

/// Returns the index of the voter for which the process of `peer` can answer, and how far.
pub fn find_standing(
    membership: &Membership,
    peer: &Peer,
    process: Process,
) -> Option<(usize, Standing)> {
    let voters = &membership.voters;
    let Some(index) = (voters.iter()).position(|voter| voter.node_id == peer.node_id) else {
        let index = (voters.iter()).position(|voter| voter.address == peer.address)?;
        return Some((index, Standing::Replaced));
    };
    if process.is_trusted || membership.process_ids.get(&peer.node_id) == Some(&process.id) {
        Some((index, Standing::Confirmed))
    } else {
        Some((index, Standing::Restarted))
    }
}

/// The voters of one membership that have answered.
pub struct Tally<'a> {
    membership: &'a Membership,
    /// By the index of the voter.
    standings: Vec<Standing>,
}

impl<'a> Tally<'a> {
    pub fn new<'b>(
        membership: &'a Membership,
        answers: impl IntoIterator<Item = (&'b Peer, Process)>,
        lost_ids: &[NodeId],
    ) -> Self {
        let get_standing = |voter: &Peer| match lost_ids.contains(&voter.node_id) {
            true => Standing::Lost,
            false => Standing::Absent,
        };
        let mut tally = Self {
            membership,
            standings: membership.voters.iter().map(get_standing).collect(),
        };
        for (peer, process) in answers {
            tally.add_answer(peer, process);
        }
        tally
    }

    fn add_answer(&mut self, peer: &Peer, process: Process) {
        if let Some((index, standing)) = find_standing(self.membership, peer, process)
            && standing != Standing::Replaced
        {
            self.standings[index] = self.standings[index].max(standing);
        }
    }

    /// Returns whether `required_count` voters have answered, whichever one disk is old or cloned.
    pub fn has_count(&self, required_count: usize) -> bool {
        let certain_count =
            self.count_voters(Standing::Confirmed) + self.count_unconfirmed().saturating_sub(1);
        certain_count >= required_count
            || (self.is_complete() && self.standings.len() >= required_count)
    }

    /// Returns whether all voters have answered, or all but one that is declared lost.
    pub fn is_complete(&self) -> bool {
        self.count_voters(Standing::Confirmed) + self.count_unconfirmed() == self.standings.len()
            && self.standings != [Standing::Lost]
    }

    /// Returns the voters that have `standing`.
    pub fn list_voters(&self, standing: Standing) -> impl Iterator<Item = &'a Peer> {
        let voters = self.membership.voters.iter().zip(&self.standings);
        voters.filter_map(move |(peer, other)| (*other == standing).then_some(peer))
    }

    /// Returns the addresses of the voters that have `standing`.
    pub fn list_addresses(&self, standing: Standing) -> Vec<&'a str> {
        let voters = self.list_voters(standing);
        voters.map(|peer| peer.address.as_str()).collect()
    }

    /// Returns the addresses of the voters whose node ids have not answered.
    pub fn list_missing_addresses(&self) -> Vec<&'a str> {
        ([Standing::Absent, Standing::Lost].map(|standing| self.list_addresses(standing))).concat()
    }

    /// A lost voter has no data, so it can only be the one that is left out.
    fn count_unconfirmed(&self) -> usize {
        self.count_voters(Standing::Restarted) + self.count_voters(Standing::Lost).min(1)
    }

    fn count_voters(&self, standing: Standing) -> usize {
        let standings = self.standings.iter();
        standings.filter(|other| **other == standing).count()
    }
}

/// Returns the number of voters that form a majority and intersect every committing set.
pub fn get_election_size(membership: &Membership) -> usize {
    let voter_count = membership.voters.len();
    (voter_count / 2 + 1).max(voter_count.saturating_sub(membership.sync_follower_count))
}

/// Returns how many voters of `earlier` must hold a frame that `newest` commits, so that `earlier`
/// cannot elect a primary that lacks it. That can be fewer than `k + 1`, which lets a primary
/// replace its only follower. While that follower stays a voter it is needed too: otherwise it
/// could elect the primary's old disk.
fn get_blocking_size(earlier: &Membership, newest: &Membership) -> usize {
    let is_retained = |voter: &&Peer| newest.find_voter(voter.node_id).is_some();
    let retained_count = earlier.voters.iter().filter(is_retained).count();
    (earlier.voters.len() + 1 - get_election_size(earlier)).max(retained_count.min(2))
}

/// Returns the highest of the `values` of processes that a committing set of voters has reached.
pub fn find_quorum_value<T: Ord + Copy>(
    memberships: &[LoggedMembership],
    mut values: Vec<(&Peer, Process, T)>,
    lost_ids: &[NodeId],
) -> Option<T> {
    values.sort_unstable_by_key(|(.., value)| Reverse(*value));
    let (newest, earlier) = memberships.split_last()?;
    let newest = &newest.membership;
    let find_value =
        |membership, required_count, min_copy_count, values: &[(&Peer, Process, T)]| {
            let mut tally = Tally::new(membership, [], lost_ids);
            values.iter().find_map(|&(peer, process, value)| {
                tally.add_answer(peer, process);
                let copy_count = tally.count_voters(Standing::Confirmed)
                    + tally.count_voters(Standing::Restarted);
                (tally.has_count(required_count) && copy_count >= min_copy_count).then_some(value)
            })
        };
    let mut limit = None;
    for LoggedMembership { membership, .. } in earlier {
        let value = find_value(
            membership,
            get_blocking_size(membership, newest),
            0,
            &values,
        )?;
        limit = Some(limit.unwrap_or(value).min(value));
    }
    values.retain(|(peer, ..)| newest.find_voter(peer.node_id).is_some());
    let commit_size = newest.sync_follower_count + 1;
    let value = find_value(newest, commit_size, commit_size, &values)?;
    Some(limit.unwrap_or(value).min(value))
}

/// Returns the highest LSN that `k + 1` voters of the newest membership have reached in `copies`.
pub fn find_replicated_lsn(
    memberships: &[LoggedMembership],
    copies: impl Iterator<Item = (NodeId, Lsn)> + Clone,
) -> Option<Lsn> {
    let newest = &memberships.last()?.membership;
    let find_lsn = |voter: &Peer| {
        let own_copies = (copies.clone()).filter(|&(node_id, _)| node_id == voter.node_id);
        own_copies.map(|(_, lsn)| lsn).max()
    };
    let mut lsns: Vec<Lsn> = newest.voters.iter().filter_map(find_lsn).collect();
    lsns.sort_unstable_by_key(|&lsn| Reverse(lsn));
    lsns.get(newest.sync_follower_count).copied()
}

/// Returns whether the voters that satisfy `is_present` could commit with confirmed processes.
pub fn has_committing_set(
    memberships: &[LoggedMembership],
    is_present: impl Fn(NodeId) -> bool,
) -> bool {
    let process = Process {
        id: ProcessId(0),
        is_trusted: true,
    };
    let voters = (memberships.iter()).flat_map(|logged| &logged.membership.voters);
    let values = (voters.filter(|peer| is_present(peer.node_id))).map(|peer| (peer, process, ()));
    find_quorum_value(memberships, values.collect(), &[]).is_some()
}

/// The nodes that have voted, or would vote, for a candidate.
pub struct Support<'a> {
    /// The memberships in the candidate's log.
    pub memberships: &'a [LoggedMembership],
    /// The term of the candidate's last frame.
    pub log_term: u64,
    /// The supporters, including the candidate.
    pub supporters: &'a [&'a MemberState],
    /// The members that the operator has declared lost, or that have answered without a database.
    pub lost_ids: &'a [NodeId],
}

impl Support<'_> {
    /// Returns whether the most advanced log of the supporters holds every acknowledged commit,
    /// and no other candidate can win the same term.
    pub fn is_lossless(&self) -> bool {
        let intersects_commits = |membership: &Membership| {
            membership.is_synchronous()
                && (self.create_tally(membership)).has_count(get_election_size(membership))
        };
        // Each asynchronous promotion had the vote of a primary, so a voter's old disk hides none.
        let names_all_primaries = |membership: &Membership| {
            if membership.is_synchronous() {
                (self.create_tally(membership)).has_count(membership.voters.len() / 2 + 1)
            } else {
                self.is_majority_of(membership)
            }
        };
        let is_unanimous = |membership: &Membership| self.create_tally(membership).is_complete();
        let has_quorum = self.holds_in_each(intersects_commits)
            || match self.get_standing_of_primaries() {
                Standing::Confirmed => self.holds_in_each(names_all_primaries),
                Standing::Restarted => self.holds_in_each(is_unanimous),
                Standing::Absent | Standing::Replaced | Standing::Lost => false,
            };
        has_quorum && self.list_missing_earlier_voters().is_empty()
    }

    /// Returns whether a lossless proof rests on the operator's trust in copied disks. Clients may
    /// then know LSNs that the originals have used since.
    pub fn relies_on_trusted_copies(&self) -> bool {
        let is_current_primary = |state: &&MemberState| {
            state.role == ReportedRole::Primary && state.is_serving && !state.is_trusted_copy
        };
        let (copies, mut supporters): (Vec<&MemberState>, Vec<_>) =
            (self.supporters.iter()).partition(|state| state.is_trusted_copy);
        let untrusted = match copies[..] {
            [] => return false,
            _ if self.supporters.iter().any(is_current_primary) => return false,
            // A quorum allows for one old disk.
            [copy] => Some(MemberState {
                process: Process {
                    is_trusted: false,
                    ..copy.process
                },
                ..copy.clone()
            }),
            _ => None,
        };
        supporters.extend(&untrusted);
        !Support {
            supporters: &supporters,
            ..*self
        }
        .is_lossless()
    }

    /// Returns the voters that may have promoted a node without any supporter, as they need not know
    /// the last change of a primary that has stepped down.
    pub fn list_missing_earlier_voters(&self) -> Vec<&Peer> {
        // Such a majority intersects that of any membership which differs by one voter.
        if self.holds_in_each(|membership| self.is_majority_of_followers(membership)) {
            return Vec::new();
        }
        let lacks_half = |voters: &&Vec<Peer>| {
            let supporting = voters.iter().filter(|peer| self.includes(peer.node_id));
            2 * supporting.count() < voters.len()
        };
        let mut voters: Vec<&Peer> = (self.list_reported_voter_sets().filter(lacks_half).flatten())
            .filter(|peer| !self.includes_or_has_lost(peer.node_id))
            .collect();
        voters.sort_by_key(|peer| peer.node_id);
        voters.dedup_by_key(|peer| peer.node_id);
        voters
    }

    /// Returns whether an asynchronous change of voters may be unsettled, and half of the followers
    /// of `winner_id` need not intersect a majority of the earlier voters.
    pub fn may_have_uncovered_change(&self, winner_id: NodeId) -> bool {
        let Some(LoggedMembership { membership, .. }) = self.memberships.last() else {
            return false;
        };
        if !self.includes(membership.primary_id) {
            return membership.find_voter(winner_id).is_none();
        }
        let followers = list_voting_followers(membership);
        let follower_ids = || followers.iter().map(|peer| peer.node_id);
        (self.list_reported_voter_sets())
            .any(|voters| !voters.iter().map(|peer| peer.node_id).eq(follower_ids()))
    }

    /// Returns the sets of which half must hold a pending change besides `winner_id`, so that no
    /// earlier voters can promote a node. A vote does not show that its voter holds the change.
    pub fn list_inherited_voter_sets(
        &self,
        winner_id: NodeId,
        lost_ids: &[NodeId],
    ) -> Vec<Vec<Peer>> {
        let Some(LoggedMembership { membership, .. }) = self.memberships.last() else {
            return Vec::new();
        };
        if !self.includes(membership.primary_id) {
            // With the winner, half of these are a majority of the followers, which intersects
            // that of any membership which differs by one voter.
            let mut voters = membership.voters.clone();
            voters.retain(|peer| ![membership.primary_id, winner_id].contains(&peer.node_id));
            let mut sets = vec![voters.clone()];
            // A winner without a vote does not count. Half of each subset that omits one voter is
            // a majority.
            if membership.find_voter(winner_id).is_none() {
                let omit_voter = |index| [&voters[..index], &voters[index + 1..]].concat();
                sets.extend((0..voters.len()).map(omit_voter));
            }
            return sets;
        }
        let mut sets: Vec<Vec<Peer>> = self.list_reported_voter_sets().cloned().collect();
        for voters in &mut sets {
            voters.retain(|peer| self.includes(peer.node_id) || !lost_ids.contains(&peer.node_id));
            if let Some(index) = voters.iter().position(|peer| peer.node_id == winner_id) {
                // The winner counts towards half of the set, so an even set shrinks by two.
                voters.remove(index);
                voters.sort_by_key(|peer| !self.includes(peer.node_id));
                voters.truncate(voters.len() / 2 * 2);
            }
        }
        sets
    }

    /// Returns the voter sets of the primary of `log_term`, if it is a supporter.
    fn list_reported_voter_sets(&self) -> impl Iterator<Item = &Vec<Peer>> {
        (self.supporters.iter())
            .filter(|state| state.log.is_some_and(|log| log.term == self.log_term))
            .flat_map(|state| &state.voter_sets)
    }

    fn is_majority_of_followers(&self, membership: &Membership) -> bool {
        let supporting_count =
            self.count_voters(membership) - usize::from(self.includes(membership.primary_id));
        2 * supporting_count >= membership.voters.len()
    }

    /// Returns whether no other candidate can win the same term. The old primary need not be
    /// counted, because a majority of the others also intersects every majority of all voters.
    /// A synchronous primary must also be left with too few voters to commit a change of
    /// membership, which can take fewer than `k + 1`. See [`get_blocking_size`].
    pub fn is_exclusive(&self) -> bool {
        self.holds_in_each(|membership| {
            let stops_commits = !membership.is_synchronous()
                || self.count_missing_voters(membership)
                    < get_blocking_size(membership, membership)
                || self.get_standing_of_primaries() >= Standing::Restarted;
            stops_commits
                && ((self.is_majority_of(membership) && !self.may_hide_earlier_voters(membership))
                    || self.is_majority_of_followers(membership))
        }) && self.list_missing_earlier_voters().is_empty()
    }

    /// Returns whether the asynchronous primary of `membership` has stepped down at its start. It is
    /// not asked to pause, so nothing shows that its last change of voters has settled. A majority
    /// with it and only half of the others may then not intersect one of the earlier voters.
    fn may_hide_earlier_voters(&self, membership: &Membership) -> bool {
        let has_stepped_down = |state: &&MemberState| {
            state.peer.node_id == membership.primary_id
                && state.role == ReportedRole::Follower
                && state.is_resuming
                && state.term == self.log_term
        };
        // A rise of k replaces the asynchronous membership before it is committed.
        let is_committed = |state: &&MemberState| state.applied_lsn >= self.memberships[0].lsn;
        !(membership.is_synchronous() && self.supporters.iter().any(is_committed))
            && membership.voters.len() > 1
            && self.supporters.iter().any(has_stepped_down)
    }

    /// Returns whether an unknown primary may have replaced the last frames of the supporters without
    /// an LSN jump. The primary that wrote those frames has not voted for it, so a majority of others has.
    pub fn may_miss_later_commits(&self) -> bool {
        let primary_id = self
            .memberships
            .last()
            .map(|last| last.membership.primary_id);
        let may_have_voted = |voter: &&Peer| {
            let state = (self.supporters.iter()).find(|state| state.peer.node_id == voter.node_id);
            Some(voter.node_id) != primary_id
                && state.is_none_or(|state| {
                    (state.votes.iter()).any(|vote| {
                        vote.term > self.log_term && !self.includes(vote.candidate.node_id)
                    })
                })
        };
        self.memberships.iter().any(|logged| {
            let voters = &logged.membership.voters;
            let vote_count = voters.iter().filter(may_have_voted).count();
            // One of two voters wins alone once the other is declared lost.
            2 * vote_count > voters.len()
                || (voters.len() == 2 && self.count_voters(&logged.membership) == 0)
        })
    }

    /// Returns the voters and followers that a proof by a restarted asynchronous primary lacks.
    pub fn list_missing_members(&self) -> Vec<&Peer> {
        let voters = (self.memberships.iter()).flat_map(|logged| &logged.membership.voters);
        let sets = (self.list_primaries()).filter_map(|(node_id, _)| self.find_newest_set(node_id));
        let mut members: Vec<&Peer> = voters.chain(sets.flat_map(|set| &set.peers)).collect();
        members.extend(self.list_missing_earlier_voters());
        members.retain(|peer| !self.includes_or_has_lost(peer.node_id));
        members.sort_by_key(|peer| peer.node_id);
        members.dedup_by_key(|peer| peer.node_id);
        members
    }

    fn count_missing_voters(&self, membership: &Membership) -> usize {
        membership.voters.len() - self.count_voters(membership)
    }

    fn includes_or_has_lost(&self, node_id: NodeId) -> bool {
        self.includes(node_id) || self.lost_ids.contains(&node_id)
    }

    pub fn includes(&self, node_id: NodeId) -> bool {
        (self.supporters.iter()).any(|state| state.peer.node_id == node_id)
    }

    pub fn count_voters(&self, membership: &Membership) -> usize {
        let voters = membership.voters.iter();
        voters.filter(|peer| self.includes(peer.node_id)).count()
    }

    pub fn create_tally<'a>(&self, membership: &'a Membership) -> Tally<'a> {
        let answers = self.supporters.iter();
        Tally::new(
            membership,
            answers.map(|state| (&state.peer, state.process)),
            self.lost_ids,
        )
    }

    pub fn is_majority_of(&self, membership: &Membership) -> bool {
        2 * self.count_voters(membership) > membership.voters.len()
    }

    /// Returns the processes that may have led since the candidate's log. Each primary after the one
    /// in that log got a vote from one of any majority, so the supporters' votes name them all.
    fn list_primaries(&self) -> impl Iterator<Item = (NodeId, Option<&ProcessId>)> {
        let votes = self.supporters.iter().flat_map(|state| &state.votes);
        let candidates = (votes.filter(|vote| vote.term > self.log_term))
            .map(|vote| (vote.candidate.node_id, Some(&vote.process_id)));
        let primary = self.memberships.last().map(|logged| {
            let node_id = logged.membership.primary_id;
            (node_id, logged.membership.process_ids.get(&node_id))
        });
        candidates.chain(primary)
    }

    /// Returns the lowest standing of [`Self::list_primaries`]. The process of a primary holds all
    /// that it has acknowledged.
    fn get_standing_of_primaries(&self) -> Standing {
        let get_standing = |(node_id, process_id)| {
            let states = (self.supporters.iter()).filter(|state| state.peer.node_id == node_id);
            let standings = states.map(|state| {
                if state.process.is_trusted || Some(&state.process.id) == process_id {
                    Standing::Confirmed
                } else if self.includes_followers_of(node_id) {
                    Standing::Restarted
                } else {
                    Standing::Absent
                }
            });
            standings.max().unwrap_or(Standing::Absent)
        };
        (self.list_primaries().map(get_standing).min()).unwrap_or(Standing::Absent)
    }

    /// Returns whether the supporters hold each frame that the restarted `primary_id` has sent and
    /// acknowledged. In asynchronous mode, only a follower without a vote may hold some.
    fn includes_followers_of(&self, primary_id: NodeId) -> bool {
        (self.memberships.iter()).any(|logged| logged.membership.is_synchronous())
            || self.find_newest_set(primary_id).is_none_or(|set| {
                (set.peers.iter()).all(|peer| self.includes_or_has_lost(peer.node_id))
            })
    }

    fn find_newest_set(&self, primary_id: NodeId) -> Option<&FollowerSet> {
        let sets = self.supporters.iter().map(|state| &state.followers);
        (sets.filter(|set| set.primary_id == Some(primary_id))).max_by_key(|set| set.get_rank())
    }

    fn holds_in_each(&self, condition: impl Fn(&Membership) -> bool) -> bool {
        !self.memberships.is_empty()
            && (self.memberships.iter()).all(|logged| condition(&logged.membership))
    }
}

#[cfg(test)]
pub(super) mod tests;
