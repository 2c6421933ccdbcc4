//! The changes of a node's term, vote and role, and how it describes itself to its peers.

use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use waybill_engine::{Database, DiskLevel, LoggedMembership, Membership, NodeId, Peer};
use waybill_vfs::StorageError;
use waybill_wal::Lsn;

use super::LEASE_DURATION;
use crate::node_file::Resumption;
use crate::node_state::Phase;
use crate::protocol::{Ballot, FollowerSet, LogRank, MemberState, ReportedRole, Vote};
use crate::{NodeState, ProcessId, Role};

/// The minimum jump of a promotion that may discard commits. A lost primary would need a month at
/// 400,000 frames a second to get there, and thousands of jumps fit below 2^53.
pub const JUMP_LENGTH: Lsn = 1 << 40;
/// Clients in JavaScript would round a larger LSN.
const MAX_LSN: Lsn = 1 << 53;

/// The waits of an election double with each further one, up to this many times.
const MAX_BACKOFF_EXPONENT: u32 = 4;

/// Fails if a jump from `last_lsn` to `jump_lsn` leaves fewer than [`JUMP_LENGTH`] LSNs.
pub(super) fn check_jump_limit(last_lsn: Lsn, jump_lsn: Option<Lsn>) -> Result<(), String> {
    match jump_lsn.is_some_and(|lsn| lsn + JUMP_LENGTH > MAX_LSN) {
        true => Err(format!("a jump from LSN {last_lsn} would exhaust the LSNs")),
        false => Ok(()),
    }
}

pub fn get_log_rank(database: &Database) -> LogRank {
    let lsn = database.get_appended_position().lsn;
    let epochs = database.get_epochs();
    let epoch = epochs.iter().rfind(|epoch| epoch.first_lsn <= lsn);
    LogRank {
        term: epoch.map_or(0, |epoch| epoch.term),
        lsn,
    }
}

pub fn get_last_epoch_id(database: &Database) -> Option<u64> {
    database.get_epochs().last().map(|epoch| epoch.id)
}

impl NodeState {
    /// Lets a follower replay what `peer` has replayed, if one log is a prefix of the other.
    pub(crate) fn advance_quorum_lsn_from_peer(&self, peer: &MemberState) {
        if let Some(database) = self.get_database().filter(|database| {
            peer.epoch_id.is_some() && peer.epoch_id == get_last_epoch_id(database)
        }) {
            database.advance_quorum_lsn(peer.applied_lsn);
        }
    }

    /// Returns the target of a jump from `last_lsn`. A history that this node does not know may
    /// have jumped too. The remainder by [`JUMP_LENGTH`] is the time in microseconds, which advances
    /// faster than any log.
    pub(super) fn choose_unique_jump_lsn(&self, last_lsn: Lsn) -> Lsn {
        let min_lsn = last_lsn + JUMP_LENGTH;
        let time_us = self.clock.get_unix_time().as_micros() as u64;
        min_lsn + time_us.wrapping_sub(min_lsn) % JUMP_LENGTH
    }

    /// Returns the election timeout, doubled for each election that has produced no primary.
    pub(super) fn get_election_backoff(&self) -> Duration {
        let failure_count = self.shared.lock().election_count.saturating_sub(1);
        self.options.timings.election_timeout * (1 << failure_count.min(MAX_BACKOFF_EXPONENT))
    }

    /// Returns the memberships that may be in force, oldest first.
    pub(crate) fn get_memberships(&self) -> Arc<Vec<LoggedMembership>> {
        self.get_database()
            .map_or_else(Arc::default, |database| database.get_memberships())
    }

    /// Returns the newest membership, if it is synchronous and this node is one of its voters.
    pub(crate) fn get_voting_membership(&self) -> Option<Membership> {
        let node_id = self.get_record().node_id;
        (self.shared.lock().get_membership()).filter(|membership| {
            membership.is_synchronous() && membership.find_voter(node_id).is_some()
        })
    }

    /// Returns whether this follower belongs directly under the primary, whichever node that is.
    pub(crate) fn follows_primary(&self) -> bool {
        let (record, peer) = (self.get_record(), self.get_peer());
        // With the address of a voter, this node is that voter or is about to replace it.
        let is_this_node =
            |voter: &Peer| voter.node_id == peer.node_id || voter.address == peer.address;
        // An earlier membership counts too: the commit of a change can need its voters' syncs.
        record.follows_primary
            || self
                .get_memberships()
                .iter()
                .any(|LoggedMembership { membership, .. }| {
                    membership.is_synchronous() && membership.voters.iter().any(is_this_node)
                })
    }

    /// Returns the address that a follower tries first. The configured address stays in use while
    /// it leads to the primary, as it may be that of a proxy.
    pub(crate) fn get_preferred_upstream(&self) -> Option<String> {
        let record = self.get_record();
        let primary = record.primary.as_ref().filter(|primary| {
            self.follows_primary()
                && (self.options.follow.is_none() || Some(primary.node_id) != record.upstream_id)
        });
        primary
            .map(|peer| peer.address.clone())
            .or_else(|| self.options.follow.clone())
    }

    /// Returns what this node tells its peers about itself.
    pub fn describe_member(&self, now: Duration) -> MemberState {
        let (record, timings) = (self.get_record(), self.options.timings);
        let timeout = timings.election_timeout;
        let shared = self.shared.lock();
        let may_have_original =
            matches!(&shared.phase, Phase::WaitingForFollowers(check) if check.may_have_original());
        let has_trusted_log = !(record.may_be_outdated || may_have_original)
            && (shared.role == Role::Follower || shared.halt.is_none());
        let database = shared.database.as_deref().filter(|_| has_trusted_log);
        let log = database.map(get_log_rank);
        MemberState {
            peer: Peer {
                node_id: record.node_id,
                address: self.options.advertise_address.clone(),
            },
            role: match (shared.role, database) {
                (Role::Primary, Some(_)) => ReportedRole::Primary,
                (Role::Primary, None) => ReportedRole::UnreadyPrimary,
                (Role::Follower, _) => ReportedRole::Follower,
            },
            process: self.process,
            is_resuming: shared.is_resuming,
            followers: record.followers.clone(),
            remaining_lease: (shared.lease_granted_at + LEASE_DURATION).saturating_sub(now),
            // The term of an empty node may be that of another database.
            term: record.get_database_id().map_or(0, |_| record.term),
            votes: record.votes.clone(),
            jump_lsn: record.jump_lsn,
            log,
            epoch_id: database.and_then(get_last_epoch_id),
            applied_lsn: shared.get_applied_lsn(),
            repaired_end: shared.repaired_end,
            reports_repaired_end: true,
            is_trusted_copy: record.is_trusted_copy,
            voter_sets: log.map_or_else(Vec::new, |log| {
                record.get_former_voter_sets(log.term).to_vec()
            }),
            is_serving: shared.is_serving(),
            is_synchronous: shared.is_synchronous(),
            declines_role: shared.is_stopping
                || now < shared.declines_role_until
                || database.is_some_and(|database| {
                    database.get_disk_level() > DiskLevel::Normal
                        || database.has_required_log_damage()
                }),
            moved_peers: shared.moved_peers.list_announced(),
            has_live_primary: match &shared.tracker {
                Some(tracker) => tracker.has_quorum(now, timeout),
                // A candidate gets a moment to win, but a split vote must not cost a whole timeout.
                None => {
                    shared.is_campaigning
                        || shared.voted_at.is_some_and(|time| now < time + timeout / 5)
                        || now < shared.abstains_until
                        || (shared.primary_contact_at)
                            .is_some_and(|time| now < time + timings.get_silence_timeout())
                }
            },
        }
    }

    /// Returns a state whose log no earlier process of the starting primary `process_id` can extend,
    /// except through a seed.
    pub(crate) fn confirm_position(&self, now: Duration, process_id: ProcessId) -> MemberState {
        let mut confirmed_process_id = self.confirmed_process_id.lock();
        let mut state = self.describe_member(now);
        // A clone must not interrupt the stream from its original. It ignores such an answer.
        if !state.has_live_primary {
            *confirmed_process_id = Some(process_id);
        }
        if state.is_empty() {
            state.log = Some(LogRank { term: 0, lsn: 0 });
        }
        state
    }

    /// Durably enters the term of `ballot`, which must be above the node's, and votes for its
    /// candidate if that is safe. The node must be a follower without a connection to an upstream.
    pub(crate) fn cast_vote(&self, now: Duration, ballot: &Ballot) -> Result<(), StorageError> {
        let own_rank = self.get_database().as_deref().map(get_log_rank);
        let candidate_id = ballot.candidate.node_id;
        let is_own = ballot.process_id == self.process.id;
        if ballot.jump_lsn.is_some() {
            let end = self.find_repaired_end()?;
            self.shared.lock().repaired_end = end;
        }
        let mut is_granted = false;
        self.update_record(|record| {
            assert!(ballot.term > record.term, "{ballot:?} is stale");
            (record.term, record.role) = (ballot.term, Role::Follower);
            record.primary = (!is_own).then(|| ballot.candidate.clone());
            if let Some(own_rank) = own_rank.filter(|&rank| rank <= ballot.log)
                && (ballot.jump_lsn).is_none_or(|lsn| lsn >= record.jump_lsn + JUMP_LENGTH)
            {
                (record.votes).retain(|vote| {
                    vote.term > own_rank.term && vote.candidate.node_id != candidate_id
                });
                record.votes.push(Vote {
                    term: ballot.term,
                    candidate: ballot.candidate.clone(),
                    process_id: ballot.process_id,
                });
                record.jump_lsn = ballot.jump_lsn.unwrap_or(record.jump_lsn);
                is_granted = true;
            }
        })?;
        tracing::info!(
            term = ballot.term,
            candidate = ballot.candidate.address,
            is_granted,
            "cast a vote"
        );
        self.shared.lock().election_count += 1;
        if is_granted {
            self.update_shared(|shared| {
                (shared.voted_at, shared.primary_contact_at) = (Some(now), None);
                shared.ancestors = vec![ballot.candidate.clone()];
            });
        }
        Ok(())
    }

    /// Turns a primary into a follower, in memory. It acknowledges nothing from here on.
    pub(crate) fn step_down(&self, now: Duration) {
        let mark = self.get_newest_mark(now);
        let mut is_outdated = self.get_record().may_be_outdated;
        let new_node_id = self.update_shared(|shared| {
            is_outdated |= shared.halt.take().is_some();
            if let Some(tracker) = shared.tracker.take() {
                tracker.close();
            }
            if let Some(database) = &shared.database {
                database.abandon_epoch();
            }
            if let Some(mark) = mark {
                let applied_lsn = shared.get_applied_lsn();
                shared.lag.add_mark(mark, applied_lsn);
            }
            shared.phase = if shared.phase.is_readable() && !is_outdated {
                Phase::Serving
            } else {
                Phase::LOADING
            };
            shared.set_role(Role::Follower);
            NodeId(shared.random.random())
        });
        // The next write of the node file stores this, and precedes any vote or frame.
        self.stage_record(|record| {
            (record.role, record.follows_primary) = (Role::Follower, true);
            // An outdated disk may lack votes and frames of this node id.
            if is_outdated {
                record.node_id = new_node_id;
                (record.may_be_outdated, record.has_refused_service) = (false, false);
            }
        });
        self.adopt_new_upstream();
    }

    /// Returns `false` for a known copy of an asynchronous primary, which refuses service instead:
    /// its original may still exist, with commits that no follower holds.
    pub(crate) fn may_step_down_to_fetch(&self) -> bool {
        !self.get_record().may_be_outdated
            || self.options.sync_follower_count > Some(0)
            || self.shared.lock().is_synchronous()
    }

    /// Turns a starting primary into a follower, so that it can fetch the frames that its disk lacks.
    pub(crate) fn step_down_to_fetch(&self, now: Duration) {
        self.step_down(now);
        self.set_resumption(Some(Resumption::LostFrames));
    }

    /// Stops the reads of a follower that has made `followers` as the primary of a term which its
    /// disk lacks. In that term, it confirms no deposed primary.
    pub(crate) fn enter_lost_term(&self, followers: &FollowerSet) {
        self.update_shared(|shared| {
            shared.stop_reads();
        });
        self.stage_record(|record| {
            (record.term, record.follows_primary) = (followers.term, true);
            record.followers.adopt_if_later(followers);
        });
        self.set_resumption(Some(Resumption::LostFrames));
        self.try_update_record(|_| {});
    }

    /// Makes a follower that is the primary in its log start as that primary again.
    pub(crate) fn resume_as_primary(&self, now: Duration) -> Result<(), StorageError> {
        // It can have fetched its missing frames as an ordinary follower.
        self.set_resumption(Some(Resumption::LostFrames));
        self.update_record(|record| {
            record.role = Role::Primary;
            record.follows_primary = true;
            record.primary = None;
            // An earlier primary has made any set that names this node.
            let node_id = record.node_id;
            (record.followers.peers).retain(|peer| peer.node_id != node_id);
        })?;
        let check = self.create_startup_check(now);
        self.update_shared(|shared| {
            shared.set_role(Role::Primary);
            shared.phase = Phase::WaitingForFollowers(Box::new(check));
        });
        Ok(())
    }
}
