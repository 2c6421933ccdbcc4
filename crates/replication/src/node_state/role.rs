//! The changes of a node's term, role and identity. Each is durable before it takes effect, unless
//! it only gives something up. Only the supervisor's thread makes them.

use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use waybill_engine::{Database, EpochStart, LoggedMembership};
use waybill_vfs::StorageError;

use super::NodeState;
use crate::failover::QuorumTracker;
use crate::log_view::{create_member_list, get_frame_rank, get_log_rank};
use crate::protocol::{Ballot, CommitMode, MemberList, MemberState};
use crate::wait::format_loss_advice;
use crate::{NodeId, Peer, Role, WaitReason, WaitStatus};

impl NodeState {
    /// Enters the term of `ballot`, which must be above the node's, and votes for its candidate if that
    /// is safe. The node must have a database, and no connection to an upstream.
    pub(crate) fn cast_vote(&self, now: Duration, ballot: &Ballot) -> Result<(), StorageError> {
        let own = self.describe_member(now);
        let is_own = ballot.process_id == self.process_id;
        let is_forced = ballot.forced_process_ids.contains(&self.process_id);
        let is_granted =
            own.log.is_some_and(|log| log <= ballot.log) && (!own.is_copy || is_own || is_forced);
        self.update_record(|record| {
            assert!(ballot.term > record.term, "{ballot:?} is stale");
            record.term = ballot.term;
            record.primary = (!is_own).then(|| ballot.candidate.clone());
            if is_granted && !is_own {
                record.role = Role::Follower;
                if std::mem::take(&mut record.is_copy) {
                    record.lost_frames_term = Some(record.led_term);
                }
                if ballot.members.is_required() {
                    record.members = ballot.members.clone();
                }
            }
        })?;
        tracing::info!(
            term = ballot.term,
            candidate = ballot.candidate.address,
            is_granted,
            "cast a vote"
        );
        if is_granted {
            if ballot.members.is_required() && !is_own {
                self.members.store(Arc::new(ballot.members.clone()));
            }
            self.update_shared(|shared| shared.grant_vote(now, ballot, is_own));
        }
        Ok(())
    }

    /// Makes a candidate that has won `epoch.term` the primary, and logs the epoch frame.
    pub(crate) fn become_primary(
        &self,
        database: &Arc<Database>,
        epoch: &EpochStart,
    ) -> Result<Arc<QuorumTracker>, StorageError> {
        let log = get_log_rank(database);
        let logged = LoggedMembership {
            lsn: epoch.jump_lsn.unwrap_or(log.lsn + 1),
            membership: epoch.membership.clone().expect("an election has members"),
        };
        assert!(
            logged.lsn > log.lsn && epoch.term > log.term,
            "{epoch:?} does not follow {log:?}"
        );
        let members = create_member_list(epoch.term, &logged);
        self.update_record(|record| {
            assert!(epoch.term >= record.term, "{epoch:?} is stale");
            (record.role, record.term, record.led_term) = (Role::Primary, epoch.term, epoch.term);
            // A crash can still lose the epoch frame, and its jump with it.
            if std::mem::take(&mut record.is_copy) {
                record.lost_frames_term = Some(log.term);
            }
            (record.follows_primary, record.primary) = (true, None);
            record.address = Some(self.options.advertise_address.clone());
            record.members = members.clone();
            record.extension.epoch_start = Some((logged.lsn, self.get_unix_time_us()));
        })?;
        self.members.store(Arc::new(members));
        Ok(self.update_shared(|shared| {
            let first_lsn = database.append_epoch(epoch);
            let tracker =
                QuorumTracker::new(database.clone(), self.get_voter(), epoch.term, first_lsn);
            let tracker = Arc::new(tracker);
            shared.become_primary(tracker.clone());
            tracker
        }))
    }

    /// Turns the primary into a follower. `successor` is a node that has shown a later term, and that term.
    pub(crate) fn step_down(&self, now: Duration, successor: Option<(&Peer, u64)>) {
        let mark = self.get_newest_mark(now);
        self.update_shared(|shared| shared.become_follower(mark));
        // An old log may name no current voter, so the search for the primary starts at that node.
        if let Some((peer, term)) = successor {
            self.try_update_record(|record| {
                (record.role, record.term) = (Role::Follower, term);
                record.primary = Some(peer.clone());
            });
        }
    }

    /// Halts the primary of `term` for the rest of this process. Its next election needs the vote of
    /// `follower`, so a restart alone does not lift the refusal. Any thread may call this.
    pub(crate) fn refuse_service(&self, term: u64, follower: &Peer, reason: &dyn Display) {
        let message = format!(
            "this primary is outdated and refuses service; follower {} reports: {reason}",
            follower.address
        );
        let nodes = vec![follower.clone()];
        let advice = format!(
            "this primary is halted, because a follower holds frames that it lacks; restart it on a \
             disk that has them, or give them up with `waybill promote --accept-data-loss` on this \
             node; or stop that follower, restart this primary{}",
            format_loss_advice(&nodes)
        );
        let wait = WaitStatus::for_nodes(WaitReason::ForkedHistory, nodes, advice);
        if self.update_shared(|shared| shared.refuse_service(term, message, wait)) {
            self.try_update_record(|record| {
                record.lost_frames_term = record.lost_frames_term.max(Some(term));
                record.add_required_peer(follower);
            });
        }
    }

    /// Returns the node as it introduces itself to an upstream. The original of a copy may still use
    /// the stored node id.
    pub fn get_follower_peer(&self) -> Peer {
        let mut peer = self.get_peer();
        if self.get_record().is_copy && !self.options.trust_copied_directory {
            peer.node_id = self.spare_node_id;
        }
        peer
    }

    /// Stores what the upstream at `address` has sent as it accepted this node.
    pub(crate) fn accept_upstream(
        &self,
        address: &str,
        (upstream_id, role, term): (NodeId, Role, u64),
        is_fetch: bool,
    ) -> Result<(), StorageError> {
        let node_id = self.get_follower_peer().node_id;
        let is_resuming = self.get_shared().is_resuming();
        let is_follower = role == Role::Primary || !(is_fetch || is_resuming);
        self.update_record(|record| {
            record.term = record.term.max(term);
            if self.options.follow.as_deref() == Some(address) {
                record.record_upstream(upstream_id, role);
            }
            if is_follower {
                if node_id != record.node_id {
                    record.replace_node_id(node_id);
                } else if std::mem::take(&mut record.is_copy) {
                    record.lost_frames_term = Some(record.led_term);
                }
                record.role = Role::Follower;
                record.address = Some(self.options.advertise_address.clone());
            }
        })?;
        if is_follower && is_resuming {
            self.update_shared(|shared| shared.end_resumption());
        }
        Ok(())
    }

    /// Must precede each frame or seed from another follower. If this node has led the last term of
    /// its log, its disk is old, and may also lack commits that no follower has received.
    pub(crate) fn record_lost_frames(&self, database: &Database) -> Result<(), StorageError> {
        let (record, log_term) = (self.get_record(), get_log_rank(database).term);
        let led_term = self.get_led_term(&record, Some(database));
        if led_term < log_term || record.lost_frames_term >= Some(led_term) {
            return Ok(());
        }
        self.update_record(|record| record.lost_frames_term = Some(led_term))
    }

    /// Enters the term of the last durable frame, which a relay can have sent without a handshake.
    pub(crate) fn enter_log_term(&self) {
        let Some(database) = self.get_database() else {
            return;
        };
        let term = get_frame_rank(&database, database.get_log().get_durable_position().lsn).term;
        if term > self.get_record().term {
            self.try_update_record(|record| record.term = term);
        }
    }

    /// Leaves the current node id to the other process that has it.
    pub(crate) fn replace_node_id(&self) {
        let node_id = NodeId(self.generate_id());
        tracing::warn!(%node_id, "another process has this node id; taking a new one");
        self.try_update_record(|record| record.replace_node_id(node_id));
        self.update_shared(|shared| shared.end_resumption());
    }

    /// Makes `members` the newest known ones. Only their addresses matter while they are not required.
    pub(crate) fn store_members(&self, members: MemberList) -> Result<(), StorageError> {
        let stored = &self.get_record().members;
        if members.is_required() || stored.is_required() || members.peers != stored.peers {
            self.update_record(|record| {
                // The list of a ballot has no LSN. An empty node may have stored another database's.
                if members.mode == CommitMode::Asynchronous && members.rank.lsn > 0 {
                    let stored_term = record.get_database_id().map_or(0, |_| record.primary_term);
                    record.primary_term = stored_term.max(members.rank.term);
                }
                record.members = members.clone();
            })?;
        }
        self.publish_members(members);
        Ok(())
    }

    /// Stores the members in the answer of `peer`, if this node has led the last term of its log and
    /// they are later than that log. Each may hold commits, even if `peer` is lost before a fetch.
    pub(crate) fn store_later_members(&self, now: Duration, peer: &MemberState) {
        let own = self.describe_member(now);
        let Some(log) = own.log.filter(|log| own.led_term >= log.term) else {
            return;
        };
        let mut members = peer.members.clone();
        if !(members.is_required() && members.contains(own.peer.node_id) && members.rank > log) {
            return;
        }
        if own.members.rank > log {
            members.rank = members.rank.max(own.members.rank);
            let earlier =
                (own.members.peers.iter()).filter(|other| !peer.members.contains(other.node_id));
            members.peers.extend(earlier.cloned());
        }
        members.peers.sort_by_key(|peer| peer.node_id);
        self.publish_members(members.clone());
        self.try_update_record(|record| record.members = members);
    }

    /// Makes the streams to followers send `members`.
    pub(crate) fn publish_members(&self, members: MemberList) {
        self.members.store(Arc::new(members));
    }
}
