//! How a node describes itself to its peers, and where it belongs among them.

use std::sync::Arc;
use std::time::Duration;

use waybill_engine::{Database, DiskLevel, LoggedMembership, Voter};
use waybill_wal::Lsn;

use super::{NodeState, Phase};
use crate::log_view::{
    find_lsn_before_empty_epochs, get_frame_rank, get_last_epoch_id, get_log_rank,
};
use crate::node_file::NodeRecord;
use crate::protocol::{LogRank, MemberList, MemberState};
use crate::{JUMP_LENGTH, Peer, Role};

/// 2026-12-01T00:00:00Z. This is more than `JUMP_LENGTH` microseconds before any node file has stored
/// the time of an election.
const DEFAULT_EPOCH_TIME_US: u64 = 1_796_083_200_000_000;

/// Returns the LSN and the time that replace an election which an earlier release has not stored.
/// Disk images from different times get the same, unless their `log` crosses a multiple of `JUMP_LENGTH`.
fn get_default_epoch_start(log: LogRank) -> (Lsn, u64) {
    (log.lsn - log.lsn % JUMP_LENGTH, DEFAULT_EPOCH_TIME_US)
}

impl NodeState {
    /// Returns what this node tells its peers about itself.
    pub fn describe_member(&self, now: Duration) -> MemberState {
        let (record, moved_peers) = (self.get_record(), self.addresses.lock().list_announced());
        let shared = self.get_shared();
        let is_halted_primary = shared.get_tracker().is_some() && shared.get_halt().is_some();
        let can_vote = !(is_halted_primary
            || shared.has_unapplied_seed()
            || shared.lacks_discarded_frames()
            || shared.get_phase() == Phase::Recovering);
        let database = shared.get_database().map(|database| &**database);
        let voting_database = database.filter(|_| can_vote);
        let log = voting_database.map(get_log_rank);
        let applied_lsn = shared.get_applied_lsn();
        let has_database = record.get_database_id().is_some();
        MemberState {
            peer: Peer {
                node_id: record.node_id,
                address: self.options.advertise_address.clone(),
            },
            process_id: self.process_id,
            zone: self.options.zone.clone(),
            role: match shared.get_tracker() {
                Some(_) if !is_halted_primary => Role::Primary,
                _ => Role::Follower,
            },
            // The term of an empty node may be that of another database.
            term: if has_database { record.term } else { 0 },
            led_term: self.get_led_term(&record, database),
            primary_term: record.primary_term,
            has_led: shared.get_led_term() == Some(record.led_term),
            has_lost_frames: record.is_copy
                || log.is_some_and(|log| record.lost_frames_term >= Some(log.term)),
            vote: shared.get_vote(),
            log,
            // An empty node counts toward a quorum without storing the term, which a voter that has
            // removed its database for a seed must not.
            is_empty: !(has_database
                || shared.has_unapplied_seed()
                || shared.lacks_discarded_frames()),
            epoch_id: voting_database.and_then(get_last_epoch_id),
            committed: voting_database.and_then(|database| self.get_committed_frame(database)),
            applied_lsn,
            last_commit: voting_database.map_or_else(LogRank::default, |database| {
                let lsn = database.load_view().get_lsn();
                get_frame_rank(database, lsn.min(self.get_exposed_lsn(database)))
            }),
            is_replayed: voting_database
                .is_some_and(|database| applied_lsn >= find_lsn_before_empty_epochs(database)),
            // The time in microseconds advances faster than any log.
            unreached_lsn: (record.extension.epoch_start)
                .or(log.map(get_default_epoch_start))
                .map(|(lsn, time_us)| lsn + self.get_unix_time_us().saturating_sub(time_us)),
            is_copy: record.is_copy,
            is_trusted: self.options.trust_copied_directory,
            is_serving: shared.is_serving(),
            has_live_primary: shared.has_live_primary(now, &self.options.timings),
            declines_role: shared.declines_role(now)
                || self.options.declines_vote
                || database.is_some_and(|database| {
                    database.get_disk_level() > DiskLevel::Normal
                        || database.has_required_log_damage()
                }),
            is_resuming: shared.is_resuming(),
            is_stalled: shared.get_halt().is_some()
                || database
                    .is_some_and(|database| database.get_disk_level() == DiskLevel::Critical),
            primary: record.primary.clone(),
            members: MemberList::clone(&self.get_members()),
            moved_peers,
        }
    }

    /// Returns the last term that this directory has won. The formats before version 4 of the log
    /// record that only in the membership.
    pub(super) fn get_led_term(&self, record: &NodeRecord, database: Option<&Database>) -> u64 {
        let has_led_legacy_term = |database: &&Database| {
            (database.get_membership()).is_some_and(|logged| {
                logged.membership.is_legacy && logged.membership.primary_id == record.node_id
            })
        };
        let legacy_term = (database.filter(has_led_legacy_term)).map(|log| get_log_rank(log).term);
        record.led_term.max(legacy_term.unwrap_or(0))
    }

    /// Returns this process as a voter.
    pub(crate) fn get_voter(&self) -> Voter {
        Voter {
            peer: self.get_peer(),
            process_id: Some(self.process_id),
            zone: self.options.zone.clone(),
        }
    }

    /// Returns the last membership in the log.
    pub(crate) fn get_membership(&self) -> Option<Arc<LoggedMembership>> {
        self.get_shared().get_membership()
    }

    /// Returns the last membership, if it is synchronous and this node is one of its voters.
    pub(crate) fn get_voting_membership(&self) -> Option<Arc<LoggedMembership>> {
        let node_id = self.get_record().node_id;
        self.get_membership().filter(|logged| {
            logged.membership.is_synchronous() && logged.membership.has_vote(node_id)
        })
    }

    /// Returns the newest members that this node knows.
    pub(crate) fn get_members(&self) -> Arc<MemberList> {
        self.members.load_full()
    }

    /// Returns whether this follower belongs directly under the primary, whichever node that is.
    pub(crate) fn follows_primary(&self) -> bool {
        let record = self.get_record();
        record.follows_primary
            || self.options.follows_primary
            || self.options.follow.is_none()
            || (self.get_membership()).is_some_and(|logged| {
                let (membership, set) = (&logged.membership, &logged.membership.current);
                // Nothing commits until a further follower leaves its relay and becomes a voter.
                let is_needed = set.voters.len() <= set.sync_follower_count
                    && !(self.options.declines_vote
                        || membership.removed_ids.contains(&record.node_id));
                // An asynchronous voter first learns what runs at a new `--follow` address.
                is_needed
                    || (membership.has_vote(record.node_id)
                        && (membership.is_synchronous() || record.upstream_id.is_some()))
            })
    }

    /// Makes a node that has the address of another voter follow each primary, so that it can take
    /// over the vote. Its `--follow` address may be that of an earlier primary.
    pub(crate) fn inherit_voter_address(&self) {
        let peer = self.get_peer();
        let is_predecessor =
            |voter: &Peer| voter.address == peer.address && voter.node_id != peer.node_id;
        if !self.get_record().follows_primary
            && let Some(LoggedMembership { membership, .. }) = self.get_membership().as_deref()
            && (membership.list_voters().chain(&membership.former_voters)).any(is_predecessor)
        {
            self.try_update_record(|record| record.follows_primary = true);
        }
    }

    /// Returns whether this follower must not be a voter. With asynchronous replication, one that
    /// the operator has pointed at a relay gives up its vote, and then moves there.
    pub(crate) fn declines_vote(&self) -> bool {
        let record = self.get_record();
        let has_relay = |logged: Arc<LoggedMembership>| {
            let membership = &logged.membership;
            !(record.follows_primary
                || self.options.follows_primary
                || membership.is_synchronous()
                || self.options.follow.is_none())
                && record
                    .upstream_id
                    .is_some_and(|node_id| node_id != membership.primary_id)
        };
        self.options.declines_vote || self.get_membership().is_some_and(has_relay)
    }

    /// Returns the address that a follower tries first. The configured address stays in use while
    /// it leads to the primary, as it may be that of a proxy.
    pub(crate) fn get_preferred_upstream(&self) -> Option<String> {
        // Until another primary appears, such a node only fetches the frames that its election needs.
        if self.get_role() == Role::Primary && !self.has_new_upstream {
            return None;
        }
        let record = self.get_record();
        let primary = record.primary.as_ref().filter(|primary| {
            self.follows_primary()
                && (self.options.follow.is_none() || Some(primary.node_id) != record.upstream_id)
        });
        primary
            .map(|peer| peer.address.clone())
            .or_else(|| self.options.follow.clone())
    }

    /// Lets a follower replay what `peer` has replayed, if one log is a prefix of the other.
    pub(crate) fn advance_quorum_lsn_from_peer(&self, peer: &MemberState) {
        if let Some(database) = self.get_database().filter(|database| {
            peer.epoch_id.is_some() && peer.epoch_id == get_last_epoch_id(database)
        }) {
            database.advance_quorum_lsn(peer.applied_lsn);
        }
    }
}
