//! The state that the sessions of one node share: its directory, its database and its phase.
//!
//! Invariants:
//! - What clients may do is derived from [`Shared`] in one function, and republished on each change.
//! - The lock on [`Shared`] is never held during disk I/O.
//! - No file of an existing node changes before recovery has verified its log.

mod report;
mod shared;

use std::collections::{BTreeMap, VecDeque};
use std::io::ErrorKind::{QuotaExceeded, StorageFull};
use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwap;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::sync::Notify;
use waybill_engine::{Clock, Database, LOG_DIRECTORY_NAME, Workers};
use waybill_vfs::{SharedFileSystem, StorageError};
use waybill_wal::DatabaseId;

use crate::directory::{self, DirectoryLock};
use crate::failover::Event;
use crate::node_file::{
    Contents, MAX_RESERVE_USE_COUNT, NodeRecord, Resumption, shrink_reserve_file,
};
use crate::protocol::Process;
use crate::revocable_file_system::RevocableFileSystem;
use crate::{NodeError, NodeId, NodeOptions, Peer, ProcessId, Role, Unavailable};
pub(crate) use shared::Phase;
use shared::{Access, Shared};

/// Who runs the stages of a node's database.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StageDriver {
    /// Threads that the node starts and stops with each database.
    Threads,
    /// The caller, through `Database::run_stage` on [`NodeState::get_database`].
    Caller,
}

/// The state of one node.
pub struct NodeState {
    pub(crate) file_system: SharedFileSystem,
    pub(crate) options: NodeOptions,
    pub(crate) process: Process,
    pub(crate) clock: Arc<dyn Clock>,
    stage_driver: StageDriver,
    pub(crate) opened_at: Duration,
    record: ArcSwap<NodeRecord>,
    /// The record in the node file, if this process wrote it. Locked during each write.
    written_record: Mutex<Option<NodeRecord>>,
    pub(crate) shared: Mutex<Shared>,
    access: ArcSwap<Access>,
    /// The last starting primary that was told this node's position. Locked while frames are
    /// appended, which only a connection opened since then may do.
    pub(crate) confirmed_process_id: Mutex<Option<ProcessId>>,
    pub(crate) events: Mutex<VecDeque<Event>>,
    pub(crate) event_signal: Notify,
    resources: Mutex<Option<DatabaseResources>>,
    directory_lock: Mutex<Option<DirectoryLock>>,
}

struct DatabaseResources {
    file_system: Arc<RevocableFileSystem>,
    workers: Option<Workers>,
}

impl NodeState {
    /// Locks and validates the data directory. Call [`recover`](Self::recover) next. All node,
    /// process and epoch ids derive from `random_seed`, which must differ for each start.
    pub fn open(
        file_system: SharedFileSystem,
        options: NodeOptions,
        clock: Arc<dyn Clock>,
        stage_driver: StageDriver,
        random_seed: u64,
    ) -> Result<Arc<Self>, NodeError> {
        let mut random = StdRng::seed_from_u64(random_seed);
        let (directory_lock, mut record) =
            directory::open_directory(&*file_system, &options, NodeId(random.random()))?;
        (record.original_address).get_or_insert_with(|| options.advertise_address.clone());
        let process = Process {
            id: ProcessId(random.random()),
            is_trusted: options.trust_copied_directory,
        };
        if process.is_trusted {
            tracing::warn!(
                "--trust-copied-directory turns off the checks for an old disk; remove it before the next start"
            );
        }
        let opened_at = clock.get_monotonic_time();
        let shared = Shared::new(&record, random, opened_at);
        Ok(Arc::new(Self {
            access: ArcSwap::from_pointee(shared.derive_access(&options)),
            confirmed_process_id: Mutex::default(),
            events: Mutex::default(),
            event_signal: Notify::new(),
            file_system,
            options,
            process,
            opened_at,
            clock,
            stage_driver,
            record: ArcSwap::from_pointee(record),
            written_record: Mutex::new(None),
            shared: Mutex::new(shared),
            resources: Mutex::new(None),
            directory_lock: Mutex::new(Some(directory_lock)),
        }))
    }

    /// Finishes an interrupted switch to a seed and recovers the database. Create a
    /// [`Supervisor`](crate::Supervisor) next.
    pub fn recover(&self) -> Result<(), NodeError> {
        match self.get_record().contents {
            Contents::Empty => {}
            Contents::Switching(database_id) => self.switch_to_seed(database_id)?,
            Contents::Database(database_id) => self.open_database(database_id)?,
        }
        directory::remove_seed_log(&*self.file_system, &self.options.data_directory)?;
        let now = self.clock.get_monotonic_time();
        if self.needs_reelection() {
            self.step_down(now);
            self.set_resumption(
                self.get_record()
                    .resumption
                    .or(Some(Resumption::AwaitsVotes)),
            );
        } else if self.has_unfinished_promotion() {
            self.step_down(now);
        }
        let phase = match self.get_role() {
            Role::Primary => {
                // This gives the node file a new identity, which no earlier backup of it records.
                self.try_update_record(|_| {});
                Phase::WaitingForFollowers(Box::new(self.create_startup_check(now)))
            }
            Role::Follower => Phase::LOADING,
        };
        self.update_shared(|shared| shared.phase = phase);
        Ok(())
    }

    /// Returns whether the node was a synchronous primary. Only votes can show that its disk is
    /// current, and only a new term can depose the original of a clone.
    fn needs_reelection(&self) -> bool {
        self.get_role() == Role::Primary && self.needs_votes() && !self.process.is_trusted
    }

    /// Returns whether this synchronous primary skips its election, although it may have lost frames.
    pub(crate) fn needs_jump_without_election(&self) -> bool {
        let record = self.get_record();
        self.process.is_trusted
            && record.resumption == Some(Resumption::LostFrames)
            && !record.has_refused_service
            && self.needs_votes()
    }

    /// Returns whether the log is synchronous and names a voter besides its primary.
    pub(crate) fn needs_votes(&self) -> bool {
        let has_other_voters =
            (self.get_memberships().iter()).any(|logged| logged.membership.voters.len() > 1);
        has_other_voters && self.shared.lock().is_synchronous()
    }

    /// Sets why this follower is about to lead again. The next write of the node file stores it.
    pub(crate) fn set_resumption(&self, resumption: Option<Resumption>) {
        if self.get_record().resumption != resumption {
            self.stage_record(|record| record.resumption = resumption);
            self.update_shared(|shared| shared.is_resuming = resumption.is_some());
        }
    }

    /// Returns whether the node won an election and stopped before its epoch frame was durable.
    fn has_unfinished_promotion(&self) -> bool {
        let record = self.get_record();
        let epochs = self
            .get_database()
            .map(|database| database.get_epochs())
            .unwrap_or_default();
        record.role == Role::Primary
            && (record.votes.last())
                .is_some_and(|vote| epochs.last().is_none_or(|epoch| epoch.term < vote.term))
    }

    /// Stops the database and unlocks the directory. The node serves nothing afterwards.
    pub fn close(&self) {
        let reason = Unavailable::Loading("the node is shutting down".to_owned());
        self.update_shared(|shared| shared.halt = Some(reason));
        self.close_database();
        self.events.lock().clear();
        self.directory_lock.lock().take();
    }

    /// Returns the database if the node serves reads.
    pub fn get_readable(&self) -> Result<Arc<Database>, Unavailable> {
        self.access.load().readable.clone()
    }

    /// Returns the database if the node accepts commits.
    pub fn get_writable(&self) -> Result<Arc<Database>, Unavailable> {
        self.access.load().writable.clone()
    }

    /// Returns the database if it is open, whether or not it may be served. A re-seed replaces it.
    pub fn get_database(&self) -> Option<Arc<Database>> {
        self.shared.lock().database.clone()
    }

    /// Returns the current role.
    pub fn get_role(&self) -> Role {
        self.shared.lock().role
    }

    /// Returns whether a follower that has reached its upstream may serve. It may have answered reads
    /// from a newer disk, so it must hold all that was acknowledged before its start.
    pub(crate) fn may_start_serving(&self, now: Duration) -> bool {
        let lag = self.get_lag(now);
        let shared = self.shared.lock();
        let is_trusted = self.process.is_trusted && !shared.is_resuming;
        lag <= now.saturating_sub(self.opened_at)
            || (is_trusted && shared.get_applied_lsn() >= shared.recovered_lsn)
    }

    /// Clears `is_trusted_copy` once the node holds all that was acknowledged before its start.
    pub(crate) fn confirm_trusted_copy(&self, now: Duration) {
        if self.get_record().is_trusted_copy
            && self.get_lag(now) <= now.saturating_sub(self.opened_at)
        {
            self.try_update_record(|record| record.is_trusted_copy = false);
        }
    }

    /// Ends the catch-up of a follower.
    pub(crate) fn start_serving(&self) {
        self.update_shared(|shared| shared.phase = Phase::Serving);
    }

    /// Sets for whom the node waits, and what the operator can do.
    pub(crate) fn set_wait_reason(&self, reason: Option<String>) {
        if self.shared.lock().wait_reason != reason {
            self.update_shared(|shared| shared.wait_reason = reason);
        }
    }

    /// Returns the direct and cascaded followers. The connection of an ended process can stay open,
    /// so one that has been silent since a newer one took its address does not count.
    pub(crate) fn list_descendants(&self) -> Vec<Peer> {
        let (node_id, shared) = (self.get_record().node_id, self.shared.lock());
        let followers = (shared.followers.iter())
            .filter(|(sender_id, _)| !shared.superseded_at.contains_key(sender_id))
            .map(|(_, follower)| follower);
        let cascaded = followers.clone().flat_map(|follower| &follower.descendants);
        let direct = followers.map(|follower| &follower.peer);
        let peers: BTreeMap<_, _> = (cascaded.chain(direct))
            .filter(|peer| peer.node_id != node_id)
            .map(|peer| ((&peer.address, peer.node_id), peer))
            .collect();
        peers.into_values().cloned().collect()
    }

    pub(crate) fn get_record(&self) -> Arc<NodeRecord> {
        self.record.load_full()
    }

    pub(crate) fn get_peer(&self) -> Peer {
        Peer {
            node_id: self.record.load().node_id,
            address: self.options.advertise_address.clone(),
        }
    }

    /// Durably changes the node file, unless it already holds the result.
    pub(crate) fn update_record(
        &self,
        change: impl FnOnce(&mut NodeRecord),
    ) -> Result<(), StorageError> {
        let mut written_record = self.written_record.lock();
        let mut record = NodeRecord::clone(&self.record.load());
        change(&mut record);
        if written_record.as_ref() != Some(&record) {
            // After a failure, the file may hold either record.
            *written_record = None;
            self.write_record(&record)?;
            self.record.store(Arc::new(record.clone()));
            *written_record = Some(record);
        }
        Ok(())
    }

    /// A full disk must prevent neither a vote nor the admission of a follower, so the reserve file
    /// provides the space.
    fn write_record(&self, record: &NodeRecord) -> Result<(), StorageError> {
        let (file_system, directory) = (&*self.file_system, &self.options.data_directory);
        let Err(error) = record.write(file_system, directory) else {
            return Ok(());
        };
        if !matches!(error.get_io_kind(), Some(StorageFull | QuotaExceeded))
            || self.shared.lock().reserve_use_count == MAX_RESERVE_USE_COUNT
            || shrink_reserve_file(file_system, directory).is_err()
        {
            return Err(error);
        }
        self.shared.lock().reserve_use_count += 1;
        record.write(file_system, directory)
    }

    /// Changes the record in memory. The next `update_record` stores the change.
    pub(crate) fn stage_record(&self, change: impl FnOnce(&mut NodeRecord)) {
        let _written_record = self.written_record.lock();
        let mut record = NodeRecord::clone(&self.record.load());
        change(&mut record);
        self.record.store(Arc::new(record));
    }

    /// As `update_record`, for a change that must not stop a node whose disk is full.
    pub(crate) fn try_update_record(&self, change: impl FnOnce(&mut NodeRecord)) {
        if let Err(error) = self.update_record(change) {
            tracing::warn!(%error, "cannot update the node file");
        }
    }

    /// Writes the node file again if it was deleted or damaged beside its database, because nothing
    /// else can restore it.
    pub(crate) fn restore_deleted_node_file(&self) {
        let (file_system, directory) = (&*self.file_system, &self.options.data_directory);
        let is_lost = NodeRecord::read(file_system, directory)
            .map_or_else(|error| error.is_corruption(), |record| record.is_none());
        if is_lost
            && matches!(
                file_system.exists(&directory.join(LOG_DIRECTORY_NAME)),
                Ok(true)
            )
        {
            tracing::warn!("the node file was deleted or damaged; writing it again");
            *self.written_record.lock() = None;
            self.try_update_record(|_| {});
        }
    }

    /// Makes a change that can affect what clients may do.
    pub(crate) fn update_shared<T>(&self, change: impl FnOnce(&mut Shared) -> T) -> T {
        let mut shared = self.shared.lock();
        let result = change(&mut shared);
        self.access
            .store(Arc::new(shared.derive_access(&self.options)));
        result
    }

    /// Replaces the database with the complete, durable seed beside it.
    pub(crate) fn switch_to_seed(&self, database_id: DatabaseId) -> Result<(), StorageError> {
        // After a restart, the disk may have no space until the old database is removed.
        if self.get_record().contents != Contents::Switching(database_id) {
            self.update_record(|record| record.contents = Contents::Switching(database_id))?;
        }
        self.close_database();
        directory::rename_seed_directories(&*self.file_system, &self.options.data_directory)?;
        self.update_record(|record| record.contents = Contents::Database(database_id))?;
        self.open_database(database_id)
    }

    pub(crate) fn open_database(&self, database_id: DatabaseId) -> Result<(), StorageError> {
        let file_system = Arc::new(RevocableFileSystem::new(self.file_system.clone()));
        let database = Database::open(
            &(file_system.clone() as SharedFileSystem),
            &self.options.data_directory,
            database_id,
            self.options.database.clone(),
            self.clock.clone(),
        )?;
        let workers = (self.stage_driver == StageDriver::Threads).then(|| database.start_threads());
        *self.resources.lock() = Some(DatabaseResources {
            file_system,
            workers,
        });
        self.update_shared(|shared| {
            shared.recovered_lsn = database.get_appended_position().lsn;
            shared.database = Some(database);
        });
        Ok(())
    }

    pub(crate) fn close_database(&self) {
        // Dropped last and without the lock, as it may free the whole memory budget.
        let _database = self.update_shared(|shared| shared.database.take());
        let resources = self.resources.lock().take();
        if let Some(resources) = resources {
            if let Some(workers) = resources.workers {
                workers.stop();
            }
            resources.file_system.revoke();
        }
    }
}
