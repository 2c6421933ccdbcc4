//! How a node judges its followers, and what a primary concludes about itself from them.
//!
//! Invariants:
//! - A primary sends frames or checkpoints only after its election, so an outdated disk spreads nothing.
//! - An asynchronous primary sends them only to a member that an earlier member has stored.

use std::sync::Arc;

use waybill_engine::Database;
use waybill_vfs::StorageError;
use waybill_wal::{DatabaseId, LogPosition};

use crate::failover::{Event, QuorumTracker};
use crate::log_view::get_accepted_loss_term;
use crate::node_state::Phase;
use crate::protocol::{
    CloseReason, CopyRequest, Decision, Hello, History, Purpose, UpstreamHistory, decide_handshake,
};
use crate::{NodeState, Peer, Role};

/// Bounds the depth of a cascade.
const MAX_ANCESTOR_COUNT: usize = 32;
/// Bounds what a peer can add to the node file and to `INFO`.
const MAX_ADDRESS_BYTES: usize = 512;
/// Keeps a membership within one frame.
/// The longest name of a zone.
pub const MAX_ZONE_BYTES: usize = 64;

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

impl Source {
    pub fn get_role(&self) -> Role {
        match self.tracker {
            Some(_) => Role::Primary,
            None => Role::Follower,
        }
    }
}

/// The outcome of [`NodeState::admit_follower`].
pub(crate) enum Admission {
    /// Stream from `source` after `resume_after`, or seed the follower if that is `None`.
    Accepted {
        source: Source,
        resume_after: Option<LogPosition>,
    },
    /// The follower may be accepted in a moment; the value says what is missing.
    Postponed(CloseReason),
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
    // The seed holds its log twice: in the spool, and in the new database.
    pin.position.lsn > history.position.lsn && file_bytes + 2 * log_bytes < remaining_bytes
}

fn postpone(reason: impl Into<String>) -> Admission {
    Admission::Postponed(CloseReason::Transient(reason.into()))
}

fn reject(reason: impl Into<String>) -> Admission {
    Admission::Rejected(CloseReason::Transient(reason.into()))
}

impl NodeState {
    /// Judges the follower that sent `hello`. May read the log and write the node file.
    pub(crate) fn admit_follower(&self, hello: &Hello) -> Result<Admission, StorageError> {
        if let Purpose::Copy(request) = hello.purpose {
            return self.admit_copy(request);
        }
        let follower = &hello.follower;
        if let Err(reason) = check_address(follower) {
            return Ok(reject(reason));
        }
        if hello
            .zone
            .as_ref()
            .is_some_and(|zone| zone.len() > MAX_ZONE_BYTES)
        {
            return Ok(reject(format!("the zone exceeds {MAX_ZONE_BYTES} bytes")));
        }
        self.record_caller(follower);
        let source = match self.find_source(hello) {
            Ok(source) => source,
            Err(admission) => return Ok(*admission),
        };
        if let Some(admission) = self.check_lineage(hello) {
            return Ok(admission);
        }
        let history = hello.history.as_ref();
        let resume_after = match self.compare_histories(&source, history)? {
            Decision::Resume(_) if needs_seed_for_disk_space(&source.database, hello) => None,
            Decision::Resume(_) => history.map(|history| history.position),
            Decision::Seed => None,
            Decision::Postpone => return Ok(postpone("the upstream is behind this follower")),
            Decision::Reject {
                reason: CloseReason::Diverged { epochs, .. },
                ..
            } if (epochs.iter()).any(|epoch| Some(epoch.id) == hello.adopted_epoch_id) => None,
            // A snapshot of this running primary's disk can hold frames that it has yet to sync.
            Decision::Reject {
                reason: CloseReason::Ahead { follower_lsn, .. },
                ..
            } if follower_lsn <= source.database.get_appended_position().lsn => {
                return Ok(postpone("the upstream is behind this follower"));
            }
            Decision::Reject {
                reason,
                is_upstream_outdated,
            } => {
                if let CloseReason::StaleTerm { follower_term, .. } = reason {
                    self.post_event(Event::Term(follower.clone(), follower_term));
                } else if is_upstream_outdated {
                    self.refuse_service(source.term, follower, &reason);
                }
                return Ok(Admission::Rejected(reason));
            }
        };
        {
            let shared = self.get_shared();
            if shared.get_stream_generation() != source.stream_generation {
                return Ok(postpone("the upstream is changing its role or its log"));
            }
            if let (Some(halt), Some(_)) = (shared.get_halt(), &source.tracker) {
                return Ok(reject(format!("the upstream is halted: {halt}")));
            }
        }
        if let Some(tracker) = source
            .tracker
            .as_ref()
            .filter(|_| hello.purpose != Purpose::Probe)
            && let Err(members) =
                tracker.admit_follower(follower, resume_after.map_or(0, |position| position.lsn))
        {
            if tracker.needs_review() {
                self.event_signal.notify_one();
            }
            return Ok(Admission::Postponed(CloseReason::Unannounced(members)));
        }
        Ok(Admission::Accepted {
            source,
            resume_after,
        })
    }

    /// Returns the log to serve the sender of `hello` from, if the state of this node allows that.
    fn find_source(&self, hello: &Hello) -> Result<Source, Box<Admission>> {
        let (record, shared) = (self.get_record(), self.get_shared());
        let is_fetch = hello.purpose == Purpose::Fetch;
        let has_no_frames =
            (hello.history.as_ref()).is_none_or(|history| history.position.lsn == 0);
        match (shared.get_phase(), shared.get_halt()) {
            _ if shared.get_tracker().is_some() => {}
            _ if shared.is_candidate() => {
                return Err(postpone("the upstream is a candidate").into());
            }
            (Phase::Serving | Phase::CatchingUp { .. }, _) if is_fetch => {}
            _ if shared.is_resuming() => {
                let wait = shared.get_wait(&self.options).map(|wait| wait.message);
                let reason = format!(
                    "the upstream is not the primary again yet: {}",
                    wait.unwrap_or_default()
                );
                return Err(postpone(reason).into());
            }
            (Phase::Serving, None) => {}
            // An empty node learns only from the log who the primary is, which may need its vote.
            (Phase::CatchingUp { .. }, None) if has_no_frames && shared.is_synchronous() => {}
            _ => return Err(reject("the upstream is a follower that is not up to date").into()),
        }
        let (Some(database), Some(database_id)) = (shared.get_database(), record.get_database_id())
        else {
            return Err(postpone("the upstream is recovering").into());
        };
        let tracker = shared.get_tracker().cloned();
        Ok(Source {
            database: database.clone(),
            database_id,
            term: tracker.as_ref().map_or(record.term, |tracker| tracker.term),
            tracker,
            stream_generation: shared.get_stream_generation(),
            is_fetch,
            is_copy: false,
        })
    }

    /// Returns a rejection if the sender of `hello` is this node, or its frames come from that node.
    fn check_lineage(&self, hello: &Hello) -> Option<Admission> {
        let (lineage, node_id) = (self.get_lineage(), hello.follower.node_id);
        let is_clone = node_id == self.get_record().node_id && hello.process_id != self.process_id;
        let is_ancestor = lineage.iter().any(|peer| peer.node_id == node_id);
        if lineage.len() > MAX_ANCESTOR_COUNT {
            Some(reject("the cascade of relays is too deep"))
        } else if hello.purpose == Purpose::Fetch || !is_ancestor {
            None
        } else if is_clone || hello.history.is_none() {
            // An ancestor without a database is on a disk from before its first seed.
            Some(Admission::Rejected(CloseReason::DuplicateNodeId))
        } else {
            Some(reject("following this upstream would create a cycle"))
        }
    }

    /// Accepts a backup or a repair in any state in which the node has a log. A repair verifies what
    /// it gets against its own witness, and a backup checks in each heartbeat that the node serves.
    fn admit_copy(&self, request: CopyRequest) -> Result<Admission, StorageError> {
        let record = self.get_record();
        let (database, stream_generation) = {
            let shared = self.get_shared();
            (
                shared.get_database().cloned(),
                shared.get_stream_generation(),
            )
        };
        let (Some(database), Some(database_id)) = (database, record.get_database_id()) else {
            return Ok(postpone("the node has no open database"));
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
                return Ok(postpone(format!(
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
                    return Ok(postpone(format!(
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
        let mut lineage = self.get_shared().get_ancestors().to_vec();
        lineage.push(self.get_peer());
        lineage
    }

    /// Returns whether followers may still be served from `source`.
    pub(crate) fn is_streaming_from(&self, source: &Source) -> bool {
        let shared = self.get_shared();
        let is_current = shared.get_halt().is_none()
            && match shared.get_phase() {
                Phase::Serving | Phase::WaitingForQuorum { .. } => true,
                Phase::CatchingUp { .. } => shared.is_synchronous(),
                _ => false,
            };
        (is_current || (source.is_fetch && source.tracker.is_none()))
            && shared.get_stream_generation() == source.stream_generation
            && (shared.get_database()).is_some_and(|current| Arc::ptr_eq(current, &source.database))
    }

    fn compare_histories(
        &self,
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
            role: source.get_role(),
            accepted_loss_term: get_accepted_loss_term(&source.database),
            database_id: source.database_id,
            term: source.term,
            epochs: &source.database.get_epochs(),
            start_lsn: start.lsn,
            durable_lsn,
            retained_position,
        };
        Ok(decide_handshake(&upstream, follower))
    }
}
