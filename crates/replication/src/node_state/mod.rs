//! The state that the sessions of one node share: its directory, its database and its phase.
//!
//! Invariants:
//! - What clients may do is derived from [`Shared`] in one function, and republished on each change.
//! - The lock on [`Shared`] is never held during disk I/O.
//! - No file of an existing node changes before recovery has verified its log.

mod member;
mod report;
mod role;
mod shared;
mod silence;
mod streams;

use std::collections::VecDeque;
use std::io::ErrorKind::{QuotaExceeded, StorageFull};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwap;
use parking_lot::{Mutex, MutexGuard};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::sync::Notify;
use waybill_engine::{Clock, Database, DiskLevel, LOG_DIRECTORY_NAME, Workers};
use waybill_vfs::{SharedFileSystem, StorageError};
use waybill_wal::{DatabaseId, Lsn};

use crate::directory::{self, DirectoryLock, OpenedDirectory};
use crate::failover::{AddressBook, Event};
use crate::node_file::{Contents, MAX_RESERVE_USE_COUNT, NodeRecord, shrink_reserve_file};
use crate::protocol::MemberList;
use crate::read_barrier::ReadBarrier;
use crate::revocable_file_system::RevocableFileSystem;
use crate::{NodeError, NodeId, NodeOptions, Peer, ProcessId, Role, Unavailable, WaitStatus};
pub(crate) use shared::Phase;
use shared::{Access, Shared};
use streams::Streams;

/// The free disk space that suffices for the largest membership frame.
const MEMBERSHIP_SPACE_BYTES: u64 = 64 << 10;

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
    pub(crate) process_id: ProcessId,
    /// The node id that a copied directory takes once an upstream accepts it.
    spare_node_id: NodeId,
    /// Whether the configured upstream differs from the one in the node file at the start.
    pub(crate) has_new_upstream: bool,
    pub(crate) clock: Arc<dyn Clock>,
    stage_driver: StageDriver,
    pub(crate) opened_at: Duration,
    /// Changes only once the node file has, so the node never reports a term that a crash takes back.
    record: ArcSwap<NodeRecord>,
    /// Locked during each write of the node file.
    node_file: Mutex<NodeFileState>,
    members: ArcSwap<MemberList>,
    shared: Mutex<Shared>,
    access: ArcSwap<Access>,
    pub(crate) streams: Mutex<Streams>,
    pub(crate) addresses: Mutex<AddressBook>,
    pub(crate) incidents: Mutex<Incidents>,
    pub(crate) random: Mutex<StdRng>,
    pub(crate) events: Mutex<VecDeque<Event>>,
    pub(crate) event_signal: Notify,
    pub(crate) read_barrier: ReadBarrier,
    resources: Mutex<Option<DatabaseResources>>,
    directory_lock: Mutex<Option<DirectoryLock>>,
}

#[derive(Default)]
struct NodeFileState {
    /// The record in the file, if this process wrote it.
    written_record: Option<NodeRecord>,
    /// The writes that have taken space from the reserve file.
    reserve_use_count: u64,
}

/// What has happened since the start, for `INFO`. No decision depends on it.
#[derive(Default)]
pub(crate) struct Incidents {
    pub transit_error: Option<String>,
    pub transit_error_count: u64,
    pub reseed_count: u64,
    /// Where this process last saved diverged frames.
    pub diverged_directory: Option<PathBuf>,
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
        let spare_node_id = NodeId(random.random());
        let OpenedDirectory {
            lock,
            record,
            has_new_upstream,
        } = directory::open_directory(&*file_system, &options, spare_node_id)?;
        if options.trust_copied_directory {
            tracing::warn!(
                "--trust-copied-directory turns off the checks for an old disk; remove it before the next start"
            );
        }
        let shared = Shared::new(&record);
        Ok(Arc::new(Self {
            access: ArcSwap::from_pointee(shared.derive_access(&options)),
            events: Mutex::default(),
            event_signal: Notify::new(),
            read_barrier: ReadBarrier::default(),
            file_system,
            options,
            process_id: ProcessId(random.random()),
            spare_node_id,
            has_new_upstream,
            opened_at: clock.get_monotonic_time(),
            clock,
            stage_driver,
            members: ArcSwap::from_pointee(record.members.clone()),
            record: ArcSwap::from_pointee(record),
            node_file: Mutex::default(),
            shared: Mutex::new(shared),
            streams: Mutex::default(),
            addresses: Mutex::default(),
            incidents: Mutex::default(),
            random: Mutex::new(random),
            resources: Mutex::new(None),
            directory_lock: Mutex::new(Some(lock)),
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
        directory::remove_repaired_end_file(&*self.file_system, &self.options.data_directory);
        self.update_shared(Shared::finish_recovery);
        Ok(())
    }

    /// Stops the database and unlocks the directory. The node serves nothing afterwards.
    pub fn close(&self) {
        self.update_shared(Shared::shut_down);
        self.close_database();
        self.events.lock().clear();
        self.directory_lock.lock().take();
    }

    /// Returns the database if the node serves reads.
    pub fn get_readable(&self) -> Result<Arc<Database>, Unavailable> {
        self.access.load().readable.clone()
    }

    /// Returns the database if it serves reads, but has acknowledged a commit that it has not applied
    /// yet, and the LSN for which a read must then wait.
    #[inline]
    pub fn find_unapplied_acknowledgement(&self) -> Option<(Arc<Database>, Lsn)> {
        let access = self.access.load();
        let database = access.readable.as_ref().ok()?;
        let lsn = database.get_acknowledged_lsn();
        (lsn > 0 && lsn > database.get_applied_lsn()).then(|| (database.clone(), lsn))
    }

    /// Returns the database if the node accepts commits.
    pub fn get_writable(&self) -> Result<Arc<Database>, Unavailable> {
        self.access.load().writable.clone()
    }

    /// Returns the database if it is open, whether or not it may be served. A re-seed replaces it.
    pub fn get_database(&self) -> Option<Arc<Database>> {
        self.get_shared().get_database().cloned()
    }

    /// Returns the current role.
    pub fn get_role(&self) -> Role {
        self.get_shared().get_role()
    }

    /// Returns whether a follower that has reached its upstream may serve. It may have answered reads
    /// from a newer disk, so it must hold all that was acknowledged before its start.
    pub(crate) fn may_start_serving(&self, now: Duration) -> bool {
        let lag = self.get_lag(now);
        let shared = self.get_shared();
        let is_trusted = self.options.trust_copied_directory && !shared.is_resuming();
        !shared.lacks_discarded_frames()
            && (lag <= now.saturating_sub(self.opened_at)
                || (is_trusted && shared.has_applied_recovered_log()))
    }

    /// Sets for whom the node waits, and what the operator can do.
    pub(crate) fn set_wait(&self, wait: Option<WaitStatus>) {
        if !self.get_shared().has_wait(wait.as_ref()) {
            self.update_shared(|shared| shared.set_wait(wait));
        }
    }

    /// Returns the direct and cascaded followers.
    pub(crate) fn list_descendants(&self) -> Vec<Peer> {
        self.streams
            .lock()
            .list_descendants(self.get_record().node_id)
    }

    /// Returns a random id for a node or an epoch.
    pub(crate) fn generate_id(&self) -> u64 {
        self.random.lock().random()
    }

    /// Returns `duration` times a random factor in `range`, so that nodes do not act in step.
    pub(crate) fn add_jitter(&self, duration: Duration, range: std::ops::Range<f64>) -> Duration {
        duration.mul_f64(self.random.lock().random_range(range))
    }

    pub(crate) fn get_unix_time_us(&self) -> u64 {
        self.clock.get_unix_time().as_micros() as u64
    }

    /// Returns the members that the node file stores as declared lost.
    pub fn list_lost_ids(&self) -> Vec<NodeId> {
        self.record.load().extension.lost_ids.clone()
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
        let mut node_file = self.node_file.lock();
        let previous = self.get_record();
        let mut record = NodeRecord::clone(&previous);
        change(&mut record);
        record.assert_successor_of(&previous);
        if node_file.written_record.as_ref() != Some(&record) {
            // After a failure, the file may hold either record.
            node_file.written_record = None;
            self.write_record(&record, &mut node_file.reserve_use_count)?;
            self.record.store(Arc::new(record.clone()));
            node_file.written_record = Some(record);
        }
        Ok(())
    }

    /// A full disk must prevent neither a vote nor the admission of a follower, so the reserve file
    /// provides the space.
    fn write_record(
        &self,
        record: &NodeRecord,
        reserve_use_count: &mut u64,
    ) -> Result<(), StorageError> {
        let (file_system, directory) = (&*self.file_system, &self.options.data_directory);
        let Err(error) = record.write(file_system, directory) else {
            return Ok(());
        };
        if !matches!(error.get_io_kind(), Some(StorageFull | QuotaExceeded))
            || !self.use_reserve(reserve_use_count)
        {
            return Err(error);
        }
        record.write(file_system, directory)
    }

    /// Returns whether the log of `database` has room for a membership, if necessary from the reserve
    /// file. A failed write of the log would end the process.
    pub(crate) fn make_log_space(&self, database: &Database) -> bool {
        database.get_disk_level() < DiskLevel::Critical
            || database.get_available_disk_bytes() >= MEMBERSHIP_SPACE_BYTES
            || self.use_reserve(&mut self.node_file.lock().reserve_use_count)
    }

    /// Frees a part of the reserve file, and returns whether that was possible.
    fn use_reserve(&self, use_count: &mut u64) -> bool {
        let has_freed = *use_count < MAX_RESERVE_USE_COUNT
            && shrink_reserve_file(&*self.file_system, &self.options.data_directory).is_ok();
        *use_count += u64::from(has_freed);
        has_freed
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
            self.node_file.lock().written_record = None;
            self.try_update_record(|_| {});
        }
    }

    /// Locks the volatile state, for a query or a transition that cannot affect what clients may do.
    pub(crate) fn get_shared(&self) -> MutexGuard<'_, Shared> {
        self.shared.lock()
    }

    /// Makes a transition that can affect what clients may do.
    pub(crate) fn update_shared<T>(&self, change: impl FnOnce(&mut Shared) -> T) -> T {
        let mut shared = self.shared.lock();
        let result = change(&mut shared);
        shared.assert_invariants();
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

    /// Makes this follower an empty one. It keeps its node id and its term, and cannot vote until a seed.
    pub(crate) fn discard_database(&self) -> Result<(), StorageError> {
        self.update_record(|record| record.contents = Contents::Empty)?;
        self.update_shared(Shared::record_discard);
        self.close_database();
        directory::remove_database_directories(&*self.file_system, &self.options.data_directory)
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
        self.update_shared(|shared| shared.open_database(database));
        Ok(())
    }

    pub(crate) fn close_database(&self) {
        // Dropped last and without the lock, as it may free the whole memory budget.
        let _database = self.update_shared(Shared::take_database);
        let resources = self.resources.lock().take();
        if let Some(resources) = resources {
            if let Some(workers) = resources.workers {
                workers.stop();
            }
            resources.file_system.revoke();
        }
    }
}
