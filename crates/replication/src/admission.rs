//! How a node judges its followers, and what a primary concludes about itself from them.
//!
//! Invariants:
//! - A primary sends frames or checkpoints only after its start-up check, so an outdated disk
//!   spreads nothing.
//! - A primary remembers a follower durably before it sends that follower anything. If the primary
//!   is asynchronous, so does one of its earlier followers.

use std::fmt::Display;
use std::sync::Arc;

use waybill_engine::Database;
use waybill_vfs::StorageError;
use waybill_wal::{DatabaseId, LogPosition};

use crate::failover::{Event, QuorumTracker, format_loss_advice, get_log_rank};
use crate::node_file::NodeRecord;
use crate::node_state::Phase;
use crate::protocol::{
    CloseReason, CopyRequest, Decision, Hello, History, Purpose, UpstreamHistory, decide_handshake,
};
use crate::{NodeState, Peer, Role, Unavailable};

/// Bounds the depth of a cascade.
const MAX_ANCESTOR_COUNT: usize = 32;
/// Bounds what a peer can add to the node file and to `INFO`.
const MAX_ADDRESS_BYTES: usize = 512;

/// The log that an accepted follower is served from, and the role in which the node accepted it.
pub(crate) struct Source {
    pub database: Arc<Database>,
    pub database_id: DatabaseId,
    pub term: u64,
    /// Present if the node is the primary.
    pub tracker: Option<Arc<QuorumTracker>>,
    pub is_fetch: bool,
    /// Whether the peer is a backup or a repair, which is not listed among the followers.
    pub is_copy: bool,
    stream_generation: u64,
}

/// The outcome of [`NodeState::admit_follower`].
pub(crate) enum Admission {
    /// Stream from `source` after `resume_after`, or seed the follower if that is `None`.
    Accepted {
        source: Source,
        resume_after: Option<LogPosition>,
    },
    /// The follower may be accepted in a moment; the value says what is missing.
    Postponed(String),
    Rejected(CloseReason),
}

pub(crate) fn check_address(peer: &Peer) -> Result<(), String> {
    match peer.address.len() {
        0..=MAX_ADDRESS_BYTES => Ok(()),
        _ => Err(format!(
            "the advertised address exceeds {MAX_ADDRESS_BYTES} bytes"
        )),
    }
}

/// Returns whether the follower has no disk space for the log, but has enough for a newer checkpoint
/// and the log after that.
fn needs_seed_for_disk_space(database: &Database, hello: &Hello) -> bool {
    let (Some(remaining_bytes), Some(history)) = (hello.remaining_disk_bytes, &hello.history)
    else {
        return false;
    };
    let pin = database.pin_checkpoint();
    let file_bytes: u64 = pin
        .checkpoint
        .get_files()
        .iter()
        .map(|file| file.length)
        .sum();
    let log_bytes = database
        .get_log()
        .get_frame_bytes_after(pin.replay_after.lsn);
    // The seed holds its log twice: unpacked in the spool, and in the new database.
    pin.position.lsn > history.position.lsn && file_bytes + 2 * log_bytes < remaining_bytes
}

/// Returns for whom `follower` waits, unless an earlier follower has stored a set that names it.
/// A synchronous primary needs no set while a member can vote, as its old disk must be elected.
fn describe_announcement_wait(
    needs_votes: bool,
    record: &NodeRecord,
    follower: &Peer,
) -> Option<String> {
    let needs_set = !needs_votes || record.is_standalone;
    (needs_set && record.followers.unannounced_ids.contains(&follower.node_id)).then(|| {
        let members = record.followers.list_announced();
        let addresses: Vec<&str> = members.map(|peer| &*peer.address).collect();
        format!(
            "the primary accepts a new follower once one of {} has recorded it, so that an old \
             disk of the primary cannot overlook it{}",
            addresses.join(", "),
            format_loss_advice(record.followers.list_announced())
        )
    })
}

impl NodeState {
    /// Judges the follower that sent `hello`. May read the log and write the node file.
    pub(crate) fn admit_follower(&self, hello: &Hello) -> Result<Admission, StorageError> {
        if let Purpose::Copy(request) = hello.purpose {
            return self.admit_copy(request);
        }
        let record = self.get_record();
        let follower = &hello.follower;
        let reject = |reason: &str| Ok(Admission::Rejected(CloseReason::Transient(reason.into())));
        if let Err(reason) =
            (hello.descendants.iter().chain([follower])).try_for_each(check_address)
        {
            return reject(&reason);
        }
        for peer in (hello.descendants.iter().chain([follower]))
            .filter(|peer| record.followers.contains(peer.node_id))
        {
            self.record_announcement(peer);
        }
        if self.has_lost_promotion(&record, hello) {
            self.record_announcement(follower);
            self.post_event(Event::LostPromotion(hello.followers.clone()));
        }
        let is_clone = follower.node_id == record.node_id && hello.process.id != self.process.id;
        let (lineage, is_fetch) = (self.get_lineage(), hello.purpose == Purpose::Fetch);
        let postpone = |reason: &str| Ok(Admission::Postponed(reason.to_owned()));
        let has_no_frames =
            (hello.history.as_ref()).is_none_or(|history| history.position.lsn == 0);
        let (role, source) = {
            let shared = self.shared.lock();
            match (shared.role, &shared.phase, &shared.halt) {
                (Role::Primary, Phase::Recovering, _) => {
                    return postpone("the upstream is recovering");
                }
                (Role::Follower, ..) if shared.is_campaigning => {
                    return postpone("the upstream is a candidate");
                }
                (Role::Primary, ..) | (Role::Follower, Phase::Serving, None) => {}
                (Role::Follower, Phase::Serving | Phase::CatchingUp { .. }, _) if is_fetch => {}
                // An empty node learns only from the log who the primary is, which may need its vote.
                (Role::Follower, Phase::CatchingUp { .. }, None)
                    if has_no_frames && shared.is_synchronous() => {}
                (Role::Follower, ..) => {
                    return reject("the upstream is a follower that is not up to date");
                }
            }
            let (Some(database), Some(database_id)) =
                (shared.database.clone(), record.get_database_id())
            else {
                return postpone("the upstream is recovering");
            };
            let source = Source {
                database,
                database_id,
                term: shared
                    .tracker
                    .as_ref()
                    .map_or(record.term, |tracker| tracker.term),
                tracker: shared.tracker.clone(),
                stream_generation: shared.stream_generation,
                is_fetch,
                is_copy: false,
            };
            (shared.role, source)
        };
        let is_ancestor = lineage.iter().any(|peer| peer.node_id == follower.node_id);
        // An ancestor without a database is on a disk from before its first seed.
        if !is_fetch && (is_clone || (is_ancestor && hello.history.is_none())) {
            return Ok(Admission::Rejected(CloseReason::DuplicateNodeId));
        }
        if !is_fetch && is_ancestor {
            return reject("following this upstream would create a cycle");
        }
        if lineage.len() > MAX_ANCESTOR_COUNT {
            return reject("the cascade of relays is too deep");
        }

        let history = hello.history.as_ref();
        let resume_after = match self.compare_histories(role, &source, history)? {
            Decision::Resume(_) if needs_seed_for_disk_space(&source.database, hello) => None,
            Decision::Resume(_) => history.map(|history| history.position),
            Decision::Seed => None,
            Decision::Postpone => return postpone("the upstream is behind this follower"),
            Decision::Reject {
                reason: CloseReason::Diverged { epochs },
                ..
            } if epochs
                .iter()
                .any(|epoch| Some(epoch.id) == hello.adopted_epoch_id) =>
            {
                None
            }
            // A snapshot of this running primary's disk can hold frames that it has yet to sync.
            Decision::Reject {
                reason: CloseReason::Ahead { follower_lsn, .. },
                ..
            } if follower_lsn <= source.database.get_appended_position().lsn => {
                return postpone("the upstream is behind this follower");
            }
            Decision::Reject {
                reason,
                is_upstream_outdated,
            } => {
                if let CloseReason::StaleTerm { follower_term, .. } = reason {
                    self.post_event(Event::Term(follower.clone(), follower_term));
                } else if let (CloseReason::Ahead { follower_lsn, .. }, None) =
                    (&reason, &source.tracker)
                    && self.may_step_down_to_fetch()
                {
                    self.post_event(Event::FollowerAhead(follower.clone(), *follower_lsn));
                    return reject(
                        "the upstream is a primary that must first fetch frames that it lacks",
                    );
                } else if is_upstream_outdated && role == Role::Primary {
                    if self.try_defer_refusal(follower, &reason) {
                        return postpone("the upstream is a copy that is behind this follower");
                    }
                    self.refuse_service(source.term, follower, &reason);
                }
                return Ok(Admission::Rejected(reason));
            }
        };
        let wait = self.update_startup_check(|check| {
            // The sender of a probe still receives frames on another connection.
            if hello.purpose != Purpose::Probe {
                check.record_report(follower, hello.process, &hello.followers);
            }
            check.describe_wait()
        });
        if let Some(wait) = wait {
            return postpone(&format!("the upstream is {wait}"));
        }
        {
            let shared = self.shared.lock();
            if shared.stream_generation != source.stream_generation {
                return postpone("the upstream is changing its role or its log");
            }
            if let (Some(halt), Role::Primary) = (&shared.halt, role) {
                return reject(&format!("the upstream is halted: {halt}"));
            }
        }
        if role == Role::Primary && hello.purpose != Purpose::Probe {
            self.update_record(|record| {
                if record.role == Role::Primary {
                    record.add_follower(follower);
                }
            })?;
            if let Some(wait) =
                describe_announcement_wait(self.needs_votes(), &self.get_record(), follower)
            {
                return postpone(&wait);
            }
        }
        Ok(Admission::Accepted {
            source,
            resume_after,
        })
    }

    /// Returns whether `hello` shows that this follower has led a term of which its log has no frame.
    fn has_lost_promotion(&self, record: &NodeRecord, hello: &Hello) -> bool {
        let (Some(history), Some(database)) = (&hello.history, self.get_database()) else {
            return false;
        };
        let term = hello.followers.term;
        record.role == Role::Follower
            && hello.followers.primary_id == Some(record.node_id)
            && history.epoch.is_some_and(|epoch| epoch.term == term)
            && term > get_log_rank(&database).term
    }

    /// Accepts a backup or a repair in any state in which the node has a log. A repair verifies what
    /// it gets against its own witness, and a backup checks in each heartbeat that the node serves.
    fn admit_copy(&self, request: CopyRequest) -> Result<Admission, StorageError> {
        let record = self.get_record();
        let (database, stream_generation) = {
            let shared = self.shared.lock();
            (shared.database.clone(), shared.stream_generation)
        };
        let (Some(database), Some(database_id)) = (database, record.get_database_id()) else {
            return Ok(Admission::Postponed(
                "the node has no open database".to_owned(),
            ));
        };
        if let Some(follower_id) = request.database_id.filter(|&id| id != database_id) {
            return Ok(Admission::Rejected(CloseReason::Foreign {
                follower_id,
                upstream_id: database_id,
            }));
        }
        let mut resume_after = None;
        if let Some(LogPosition { lsn, .. }) = request.after {
            let durable_lsn = database.get_log().get_durable_position().lsn;
            if lsn > durable_lsn {
                return Ok(Admission::Postponed(format!(
                    "the node's log ends at LSN {durable_lsn}, before LSN {lsn}"
                )));
            }
            resume_after = database.get_log().find_position(lsn)?;
            if resume_after.is_some()
                && resume_after != request.after
                && request != CopyRequest::for_position(database_id, lsn)
            {
                // A successor may have replaced this frame.
                if lsn > database.get_quorum_lsn() {
                    return Ok(Admission::Postponed(format!(
                        "the node has another frame at LSN {lsn}, which lacks its quorum"
                    )));
                }
                return Ok(Admission::Rejected(CloseReason::Forked { lsn }));
            }
        }
        let source = Source {
            database,
            database_id,
            term: record.term,
            tracker: None,
            is_fetch: true,
            is_copy: true,
            stream_generation,
        };
        Ok(Admission::Accepted {
            source,
            resume_after,
        })
    }

    /// Returns the nodes through which frames reach a follower of this node: primary first.
    pub(crate) fn get_lineage(&self) -> Vec<Peer> {
        let mut lineage = self.shared.lock().ancestors.clone();
        lineage.push(self.get_peer());
        lineage
    }

    /// Returns whether followers may still be served from `source`.
    pub(crate) fn is_streaming_from(&self, source: &Source) -> bool {
        let shared = self.shared.lock();
        let is_current = shared.halt.is_none()
            && match shared.phase {
                Phase::Serving | Phase::WaitingForQuorum { .. } => true,
                Phase::CatchingUp { .. } => shared.is_synchronous(),
                _ => false,
            };
        (is_current || (source.is_fetch && source.tracker.is_none()))
            && shared.stream_generation == source.stream_generation
            && (shared.database.as_ref())
                .is_some_and(|current| Arc::ptr_eq(current, &source.database))
    }

    fn compare_histories(
        &self,
        role: Role,
        source: &Source,
        follower: Option<&History>,
    ) -> Result<Decision, StorageError> {
        // The log grows and is truncated meanwhile. With this order of reads, an LSN between
        // `start_lsn` and `durable_lsn` was retained during the lookup.
        let log = source.database.get_log();
        let durable_lsn = log.get_durable_position().lsn;
        let retained_position = match follower {
            Some(history) => log.find_position(history.position.lsn)?,
            None => None,
        };
        let start = log.get_start_position();
        // A relay can also cut its log meanwhile, and a frame that it has lost is no sign of a fork.
        let durable_lsn = durable_lsn.min(log.get_durable_position().lsn);
        let upstream = UpstreamHistory {
            role,
            database_id: source.database_id,
            term: source.term,
            epochs: &source.database.get_epochs(),
            start_lsn: start.lsn,
            durable_lsn,
            retained_position,
        };
        Ok(decide_handshake(&upstream, follower))
    }

    /// Returns whether a starting copy first calls `follower`. A [`Hello`] does not show that the log
    /// has become synchronous, in which case the copy steps down and nothing needs to halt.
    fn try_defer_refusal(&self, follower: &Peer, reason: &CloseReason) -> bool {
        matches!(reason, CloseReason::Ahead { .. })
            && follower.address != self.options.advertise_address
            && (self.update_startup_check(|check| check.defer_refusal(follower, reason))).is_some()
    }

    /// Refuses service if that has waited for the call to `address`, which has now ended.
    pub(crate) fn apply_pending_refusal(&self, address: &str) {
        let refusal = self.update_startup_check(|check| check.get_pending_refusal(address));
        if let Some((follower, reason)) = refusal.flatten() {
            self.refuse_service(self.get_record().term, &follower, &reason);
        }
    }

    /// Stops serving for the rest of this process. The next start waits for `follower`,
    /// so a restart alone does not lift the refusal.
    pub(crate) fn refuse_service(&self, term: u64, follower: &Peer, reason: &dyn Display) {
        let message = format!(
            "this primary is outdated and refuses service; follower {} reports: {reason}",
            follower.address
        );
        let is_primary = self.update_shared(|shared| {
            // The start-up check can have passed meanwhile, which does not end the term.
            let is_primary = shared.role == Role::Primary && self.get_record().term == term;
            if is_primary && shared.halt.is_none() {
                tracing::error!("{message}");
                shared.halt = Some(Unavailable::Refused(message));
                if let Some(database) = &shared.database {
                    database.end_epoch();
                }
            }
            is_primary
        });
        self.try_update_record(|record| {
            if is_primary && record.role == Role::Primary {
                (record.may_be_outdated, record.has_refused_service) = (true, true);
                record.is_standalone = false;
                record.add_follower(follower);
            }
        });
    }
}
