//! Repairs damaged table files from peers while the node serves, on the primary and on followers.
//!
//! Files differ between nodes, but rows at one LSN do not. The node and its peers therefore agree on an
//! LSN that none has passed. When replay reaches it, the node adds a [`Boundary`] and each peer takes
//! a view. Equal running checksums prove that both are of one history. No row changes, so nothing is logged.
//!
//! A [`TableRepair`] is one attempt, as step functions without sockets or timers. Dropping it, or a crash,
//! at any step leaves the node as it was.

mod comparison;
mod history;
mod messages;
mod purge_filter;
mod source;
mod strict_merger;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tokio::sync::oneshot::{self, error::TryRecvError};
use waybill_store::{Boundary, Salvage, TableId};
use waybill_vfs::StorageError;
use waybill_wal::{LogPosition, Lsn};

use self::comparison::Comparison;
pub(crate) use self::history::RepairHistory;
pub use self::history::RepairStatistics;
use self::messages::{decode_message, encode_message};
use self::purge_filter::PurgeFilter;
pub use self::source::answer_repair_request;
use crate::commit_ids::{create_id_validators, is_derived_table, list_common_ranges};
use crate::replay::Replayer;
use crate::row_validator::create_row_validators;
use crate::{Catalog, Database, Stage, View};

/// Why a step of a repair has failed.
#[derive(Debug, thiserror::Error)]
pub enum RepairError {
    /// A file of the node that ran the step is damaged or inaccessible. That ends a [`TableRepair`].
    #[error(transparent)]
    Storage(#[from] StorageError),
    /// Replay did not stop at the requested LSN.
    #[error("replay has passed the LSN of the repair")]
    MissedLsn,
    /// The table was dropped.
    #[error("the table does not exist")]
    MissingTable,
    /// The peer has another history. Another peer can answer the same request.
    #[error("the peer's log is at {peer:?}, expected {expected:?}")]
    OtherHistory {
        /// The position of the peer's view.
        peer: LogPosition,
        /// That of the repair.
        expected: LogPosition,
    },
    /// A message was damaged in transit, or breaks the protocol. The request can be repeated.
    #[error("{0}")]
    InvalidMessage(String),
}

/// Asks the apply stage for a boundary at `lsn`.
pub(crate) struct BoundaryRequest {
    lsn: Lsn,
    table: TableId,
    sender: oneshot::Sender<ReachedBoundary>,
}

struct ReachedBoundary {
    boundary: Arc<Boundary>,
    position: LogPosition,
    catalog: Arc<Catalog>,
    filter: PurgeFilter,
}

enum Phase {
    Salvaged,
    AwaitingLsn {
        receiver: oneshot::Receiver<ReachedBoundary>,
        /// Ends an apply step at that LSN.
        _view_request: Option<oneshot::Receiver<Arc<View>>>,
    },
    AwaitingCheckpoint(ReachedBoundary),
    Comparing(LogPosition, Box<Comparison>),
}

/// One attempt to repair some files of one table. Its methods are called in their order, and may
/// block on the disk. A database has at most one at a time.
pub struct TableRepair {
    database: Arc<Database>,
    salvage: Salvage,
    phase: Phase,
    received_bytes: u64,
}

impl Database {
    /// Copies the intact entries of a damaged file. Returns `None` if no file can be repaired now.
    pub fn begin_table_repair(self: &Arc<Self>) -> Result<Option<TableRepair>, StorageError> {
        Ok(self
            .store
            .salvage_damaged_files()?
            .map(|salvage| TableRepair {
                database: self.clone(),
                salvage,
                phase: Phase::Salvaged,
                received_bytes: 0,
            }))
    }

    /// Must follow each replay of frames, before its publication is prepared.
    pub(crate) fn reach_boundary(
        &self,
        request: &mut Option<BoundaryRequest>,
        replayer: &mut Replayer,
    ) {
        let position = replayer.get_state().position;
        if let Some(request) = request.take_if(|request| request.lsn <= position.lsn)
            && request.lsn == position.lsn
            && !request.sender.is_closed()
            && let Some(boundary) = replayer.get_store_writer().add_boundary(request.table)
        {
            let catalog = replayer.get_state().catalog.clone();
            let _ = request.sender.send(ReachedBoundary {
                boundary,
                position,
                catalog,
                filter: PurgeFilter::new(replayer, request.table),
            });
            self.schedule_checkpoint();
        }
    }
}

impl TableRepair {
    /// Returns the names of the damaged files, separated by commas.
    pub fn get_file_names(&self) -> String {
        Vec::from_iter(self.salvage.iter_files().map(|(name, _)| name)).join(",")
    }

    /// Returns whether rows are lost. An index, a filter or a footer is rebuilt from the file itself.
    pub fn needs_peer(&self) -> bool {
        !is_derived_table(self.salvage.table) && !self.salvage.list_lost_ranges().is_empty()
    }

    /// Chooses the LSN of the repair. `None` is the current one, for a repair without a peer.
    pub fn request_lsn(&mut self, lsn: Option<Lsn>) -> Result<(), RepairError> {
        let database = &self.database;
        let view_request = lsn.map(|lsn| database.request_view(lsn)).transpose();
        let (sender, receiver) = oneshot::channel();
        self.phase = Phase::AwaitingLsn {
            receiver,
            _view_request: view_request.map_err(|_| RepairError::MissedLsn)?,
        };
        let applier = &mut *database.pipeline.applier.lock();
        applier.boundary_request = Some(BoundaryRequest {
            lsn: lsn.unwrap_or(applier.replayer.get_state().position.lsn),
            table: self.salvage.table,
            sender,
        });
        database.reach_boundary(&mut applier.boundary_request, &mut applier.replayer);
        // A boundary finishes the queued inserts, for which a replayed step may have waited.
        database.signals.wake_stage(Stage::Publish);
        Ok(())
    }

    /// Returns whether a durable checkpoint has the state at that LSN. The stages bring that about.
    pub fn poll_readiness(&mut self) -> Result<bool, RepairError> {
        let (database, table) = (&self.database, self.salvage.table);
        if !database.load_view().has_table(table) {
            return Err(RepairError::MissingTable);
        }
        if let Phase::AwaitingLsn { receiver, .. } = &mut self.phase {
            match receiver.try_recv() {
                Ok(reached) => self.phase = Phase::AwaitingCheckpoint(reached),
                Err(TryRecvError::Empty) => {}
                Err(TryRecvError::Closed) => return Err(RepairError::MissedLsn),
            }
        }
        if let Phase::AwaitingCheckpoint(reached) = &self.phase
            && let Some(repair) = database
                .store
                .begin_repair(&self.salvage, &reached.boundary)
        {
            let mut validators = create_row_validators(&reached.catalog);
            validators.extend(create_id_validators());
            let ranges = list_common_ranges(table, self.salvage.list_lost_ranges());
            let (lsn, validator) = (reached.position.lsn, validators.remove(&table));
            let comparison = Comparison::new(
                repair,
                (table, ranges),
                lsn,
                validator,
                reached.filter.clone(),
            );
            self.phase = Phase::Comparing(reached.position, Box::new(comparison));
        }
        Ok(matches!(self.phase, Phase::Comparing(..)))
    }

    /// Returns the next request for [`answer_repair_request`] on any peer, or `None` after the last.
    pub fn get_request(&self) -> Option<Vec<u8>> {
        let Phase::Comparing(_, comparison) = &self.phase else {
            panic!("the repair is not ready");
        };
        comparison.get_request().map(encode_message)
    }

    /// Takes the `reply` of a peer whose view is at `peer_position`.
    pub fn accept_reply(
        &mut self,
        peer_position: LogPosition,
        reply: &[u8],
    ) -> Result<(), RepairError> {
        let Phase::Comparing(position, comparison) = &mut self.phase else {
            panic!("the repair is not ready");
        };
        self.received_bytes += reply.len() as u64;
        (self.database.repair_history.received_bytes).fetch_add(reply.len() as u64, Relaxed);
        if peer_position != *position {
            return Err(RepairError::OtherHistory {
                peer: peer_position,
                expected: *position,
            });
        }
        comparison.accept_reply(decode_message(reply)?)
    }

    /// Keeps the damaged bytes, and durably replaces their files.
    pub fn install(self) -> Result<(), RepairError> {
        assert!(self.get_request().is_none(), "a request is unanswered");
        let (database, salvage, files) = (&self.database, &self.salvage, self.get_file_names());
        let Phase::Comparing(LogPosition { lsn, .. }, mut comparison) = self.phase else {
            unreachable!("get_request has checked the phase");
        };
        if is_derived_table(salvage.table) {
            let (ranges, scanner) = (salvage.list_lost_ranges(), comparison.repair.get_scanner());
            for key in database.commit_ids.detach_generations(&ranges, &scanner)? {
                comparison.repair.add_correction(&key, lsn, Some(&[]))?;
            }
        }
        database.keep_damaged_bytes(salvage)?;
        comparison.repair.install()?;
        let file_count = salvage.iter_files().count() as u64;
        (database.repair_history.repaired_file_count).fetch_add(file_count, Relaxed);
        tracing::warn!(
            files,
            lsn,
            corrected_row_count = comparison.corrected_row_count,
            received_bytes = self.received_bytes,
            "repaired damaged table files"
        );
        Ok(())
    }
}
