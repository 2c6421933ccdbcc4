//! How a node judges its followers, and what a primary concludes about itself from them.
//!
//! Invariants:
//! - Only a serving node sends frames or checkpoints, so an outdated disk spreads nothing.
//! - A primary remembers a follower durably before it sends that follower anything.

use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use waybill_engine::Database;
use waybill_vfs::StorageError;
use waybill_wal::{DatabaseId, LogPosition};

use crate::node_state::Phase;
use crate::protocol::{
    CloseReason, Decision, Hello, History, Mark, Purpose, UpstreamHistory, decide_handshake,
};
use crate::startup_check::StartupCheck;
use crate::{NodeState, Peer, Role, Unavailable};

/// Bounds the depth of a cascade.
const MAX_ANCESTOR_COUNT: usize = 32;
/// Bounds what a follower can add to the node file and to `INFO`.
const MAX_ADDRESS_BYTES: usize = 512;

/// The outcome of [`NodeState::admit_follower`].
pub(crate) enum Admission {
    /// Stream from `database` after `resume_after`, or seed the follower if that is `None`.
    Accepted {
        database: Arc<Database>,
        database_id: DatabaseId,
        resume_after: Option<LogPosition>,
    },
    /// The follower may be accepted in a moment; the value says what is missing.
    Postponed(String),
    Rejected(CloseReason),
}

impl NodeState {
    /// Starts an epoch once a recovered primary's start-up check has passed. Returns whether the
    /// node is still waiting for followers.
    pub fn poll_startup_check(&self, now: Duration) -> bool {
        let term = self.get_record().term;
        {
            let shared = self.shared.lock();
            match &shared.phase {
                Phase::WaitingForFollowers(_) if shared.halt.is_some() => return false,
                Phase::WaitingForFollowers(check) if !check.has_passed(now) => return true,
                Phase::WaitingForFollowers(_) => {}
                _ => return false,
            }
        }
        // A concurrent refusal sets `halt` before it sets the flag, so this cannot undo it.
        self.try_update_record(|record| record.may_be_outdated = self.shared.lock().halt.is_some());
        self.update_shared(|shared| {
            if let (None, Some(database)) = (&shared.halt, &shared.database) {
                let lsn = database.begin_epoch(shared.random.random(), term);
                tracing::info!(term, lsn, "serving as the primary");
                shared.phase = Phase::Serving;
            }
        });
        false
    }

    pub(crate) fn create_startup_check(&self, opened_at: Duration, now: Duration) -> StartupCheck {
        let (record, timings) = (self.get_record(), &self.options.timings);
        // The wait overlaps recovery, during which followers connect but cannot be judged.
        let deadline = (opened_at + timings.startup_wait).max(now + 3 * timings.reconnect_interval);
        let has_timeout = !record.may_be_outdated || self.options.trust_copied_directory;
        let check = StartupCheck::new(record.followers.clone(), has_timeout.then_some(deadline));
        if !has_timeout && !check.has_passed(now) {
            tracing::warn!("{}", check.describe_wait());
        }
        check
    }

    /// Judges the follower that sent `hello`. May read the log and write the node file.
    pub(crate) fn admit_follower(&self, hello: &Hello) -> Result<Admission, StorageError> {
        let record = self.get_record();
        let follower = &hello.follower;
        let reject = |reason: &str| Ok(Admission::Rejected(CloseReason::Transient(reason.into())));
        if follower.address.len() > MAX_ADDRESS_BYTES {
            return reject(&format!(
                "the advertised address exceeds {MAX_ADDRESS_BYTES} bytes"
            ));
        }
        let lineage = self.get_lineage();
        if lineage.iter().any(|peer| peer.node_id == follower.node_id) {
            return reject("following this upstream would create a cycle");
        }
        if lineage.len() > MAX_ANCESTOR_COUNT {
            return reject("the cascade of relays is too deep");
        }
        let database = {
            let shared = self.shared.lock();
            match (record.role, &shared.phase, &shared.halt) {
                (Role::Primary, Phase::Recovering, _) => None,
                (Role::Primary, ..) | (Role::Follower, Phase::Serving, None) => {
                    shared.database.clone()
                }
                (Role::Follower, ..) => {
                    return reject("the upstream is a follower that is not up to date");
                }
            }
        };
        let (Some(database), Some(database_id)) = (database, record.get_database_id()) else {
            return Ok(Admission::Postponed(
                "the upstream is recovering".to_owned(),
            ));
        };

        let history = hello.history.as_ref();
        let resume_after = match self.compare_histories(&database, database_id, history)? {
            Decision::Resume(_) => history.map(|history| history.position),
            Decision::Seed => None,
            Decision::Postpone => {
                return Ok(Admission::Postponed(
                    "the upstream is behind this follower".to_owned(),
                ));
            }
            Decision::Reject {
                reason,
                is_upstream_outdated,
            } => {
                if is_upstream_outdated && record.role == Role::Primary {
                    self.refuse_service(follower, &reason);
                }
                return Ok(Admission::Rejected(reason));
            }
        };
        {
            let mut shared = self.shared.lock();
            if let Some(halt) = &shared.halt {
                return reject(&format!("the upstream is halted: {halt}"));
            }
            if let Phase::WaitingForFollowers(check) = &mut shared.phase {
                if let Some(node_id) = record.find_follower(follower, history.is_none()) {
                    check.record_report(node_id);
                }
                return Ok(Admission::Postponed(format!(
                    "the upstream is {}",
                    check.describe_wait()
                )));
            }
        }
        if record.role == Role::Primary && hello.purpose != Purpose::Probe {
            self.update_record(|record| record.remember_follower(follower, history.is_none()))?;
        }
        Ok(Admission::Accepted {
            database,
            database_id,
            resume_after,
        })
    }

    /// Returns the nodes through which frames reach a follower of this node: primary first.
    pub(crate) fn get_lineage(&self) -> Vec<Peer> {
        let mut lineage = self.shared.lock().ancestors.clone();
        lineage.push(self.get_peer());
        lineage
    }

    /// Returns whether followers may still be served from `database`.
    pub(crate) fn is_streaming_from(&self, database: &Arc<Database>) -> bool {
        let shared = self.shared.lock();
        matches!((&shared.phase, &shared.halt), (Phase::Serving, None))
            && shared
                .database
                .as_ref()
                .is_some_and(|current| Arc::ptr_eq(current, database))
    }

    /// Returns this node's newest knowledge of the primary's log.
    pub(crate) fn get_newest_mark(&self, now: Duration, database: &Database) -> Option<Mark> {
        match self.get_role() {
            Role::Primary => Some(Mark {
                lsn: database.get_log().get_durable_position().lsn,
                time: now.into(),
            }),
            Role::Follower => self.shared.lock().lag.get_newest_mark(),
        }
    }

    fn compare_histories(
        &self,
        database: &Database,
        database_id: DatabaseId,
        follower: Option<&History>,
    ) -> Result<Decision, StorageError> {
        // The log grows and is truncated meanwhile. With this order of reads, an LSN between
        // `start_lsn` and `durable_lsn` was retained during the lookup.
        let log = database.get_log();
        let durable_lsn = log.get_durable_position().lsn;
        let retained_position = match follower {
            Some(history) => log.find_position(history.position.lsn)?,
            None => None,
        };
        let start = log.get_start_position();
        let record = self.get_record();
        let upstream = UpstreamHistory {
            role: record.role,
            database_id,
            term: record.term,
            epochs: &database.get_epochs(),
            start_lsn: start.lsn,
            durable_lsn,
            retained_position,
        };
        Ok(decide_handshake(&upstream, follower))
    }

    /// Stops serving for the rest of this process. The next start waits for `follower` without a
    /// timeout, so a restart alone does not lift the refusal.
    fn refuse_service(&self, follower: &Peer, reason: &CloseReason) {
        let message = format!(
            "this primary is outdated and refuses service; follower {} reports: {reason}",
            follower.address
        );
        self.update_shared(|shared| {
            if shared.halt.is_none() {
                tracing::error!("{message}");
                shared.halt = Some(Unavailable::Refused(message));
                if let (Phase::Serving, Some(database)) = (&shared.phase, &shared.database) {
                    database.end_epoch();
                }
            }
        });
        self.try_update_record(|record| {
            record.may_be_outdated = true;
            record.remember_follower(follower, false);
        });
    }
}
