//! The state that all connections share.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use arc_swap::ArcSwap;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use waybill_engine::{Database, MemoryBudget, MemoryPlan, View};
use waybill_protocol::{BackupStatus, Error, ErrorCode};
use waybill_replication::{Node, Unavailable};

use crate::ServeOptions;
use crate::budget::RequestAdmission;
use crate::cache_warming::WarmUpState;
use crate::clients::Clients;
use crate::cold_reads::ColdReader;
use crate::commit_admission::CommitAdmission;
use crate::commit_stages::StageStatistics;
use crate::deletion_log::DeletionLog;
use crate::fair_share::FairShares;
use crate::import_pacing::ImportPacer;
use crate::read::{BlockingReads, ReadAdmission, Saturation};
use crate::read_shedding::ReadShedding;
use crate::reload::ReloadRequests;
use crate::resources::{MIN_MEMORY_LIMIT_BYTES, ResourceLimits, read_resident_bytes};
use crate::security::Security;
use crate::sentinel::Sentinel;
use crate::settings::{Settings, apply_log_retention};
use crate::slow_log::SlowLog;
use crate::snapshots::Snapshots;
use crate::write_stall::WriteStallMonitor;

const MAX_CONCURRENT_DIGEST_COUNT: usize = 2;
const MAX_CONCURRENT_FEED_PAGE_COUNT: usize = 4;
const SNAPSHOT_EXPIRY_INTERVAL: Duration = Duration::from_millis(250);

pub struct ServerContext {
    pub node: Arc<Node>,
    /// As at the start. [`Self::settings`] has those that a reload changes.
    pub options: ServeOptions,
    pub settings: Settings,
    pub reload_requests: ReloadRequests,
    security: ArcSwap<Security>,
    pub limits: ResourceLimits,
    /// The resident memory, and the large allocations that are about to add to it.
    process_budget: Arc<MemoryBudget>,
    /// The buffers of all connections.
    pub budget: Arc<MemoryBudget>,
    pub request_admission: Arc<RequestAdmission>,
    /// The writes that outlive their connection, for example while they wait for a quorum.
    pub abandoned_write_budget: Arc<MemoryBudget>,
    /// The small replies of reads that wait for the disk. Beyond it, a connection has one such read.
    pub waiting_read_budget: Arc<MemoryBudget>,
    pub clients: Arc<Clients>,
    pub cold_reader: ColdReader,
    pub commit_admission: CommitAdmission,
    pub read_shedding: ReadShedding,
    pub read_admission: Arc<ReadAdmission>,
    pub saturation: Arc<Saturation>,
    pub warm_up: WarmUpState,
    pub import_pacer: ImportPacer,
    pub fair_shares: FairShares,
    pub snapshots: Snapshots,
    /// Slow reads of an earlier LSN must end. It is 0 unless memtables take too much memory.
    min_read_lsn: AtomicU64,
    pub sentinel: Sentinel,
    pub slow_log: SlowLog,
    pub commit_stages: StageStatistics,
    pub write_stall: WriteStallMonitor,
    pub deletion_log: DeletionLog,
    /// The contents and the time of the last `BACKUP.REPORT`.
    pub last_backup: Mutex<Option<(BackupStatus, Instant)>>,
    /// Why the last attempt to repair a table file has failed.
    pub repair_failure: Mutex<Option<String>>,
    /// Limits the digests that run at once, as each reads the whole database.
    pub digest_permits: Arc<Semaphore>,
    /// Limits the threads and the memory that pages of the change feed use at once.
    pub feed_permits: Arc<Semaphore>,
    pub blocking_reads: BlockingReads,
    pub start_time: Instant,
    /// Random, so that it tells this process from any other, also one on a copy of its directory.
    pub run_id: u64,
    has_accepted_writes: AtomicBool,
}

impl ServerContext {
    pub fn new(
        node: Arc<Node>,
        options: ServeOptions,
        security: Security,
        limits: ResourceLimits,
        memory_plan: MemoryPlan,
    ) -> Self {
        let budget_bytes = memory_plan.get_connection_bytes() as usize;
        // Only tests have a limit below the minimum, and it need not be kept.
        let kept_plan = MemoryPlan::new(limits.memory_bytes.max(MIN_MEMORY_LIMIT_BYTES));
        let process_budget =
            MemoryBudget::with_measurement(kept_plan.get_admission_bytes() as usize, || {
                read_resident_bytes().unwrap_or(0) as usize
            });
        let budget = MemoryBudget::new(budget_bytes);
        Self {
            cold_reader: ColdReader::start(options.get_io_thread_count()),
            commit_admission: CommitAdmission::new(options.get_io_thread_count()),
            read_shedding: ReadShedding::default(),
            fair_shares: FairShares::new(options.get_io_thread_count()),
            read_admission: ReadAdmission::new(),
            saturation: Saturation::new(options.get_io_thread_count()),
            warm_up: WarmUpState::default(),
            commit_stages: StageStatistics::default(),
            slow_log: SlowLog::new(options.http.slow_log_threshold),
            sentinel: Sentinel::default(),
            write_stall: WriteStallMonitor::default(),
            deletion_log: DeletionLog::default(),
            last_backup: Mutex::default(),
            repair_failure: Mutex::default(),
            settings: Settings::new(options.clone()),
            reload_requests: ReloadRequests::default(),
            node,
            options,
            security: ArcSwap::from_pointee(security),
            limits,
            request_admission: RequestAdmission::new(budget.clone(), process_budget.clone()),
            budget,
            abandoned_write_budget: MemoryBudget::new(budget_bytes / 4),
            waiting_read_budget: MemoryBudget::new(budget_bytes / 2),
            clients: Clients::new(limits.descriptors),
            import_pacer: ImportPacer::new(),
            snapshots: Snapshots::default(),
            min_read_lsn: AtomicU64::new(0),
            feed_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_FEED_PAGE_COUNT)),
            digest_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_DIGEST_COUNT)),
            blocking_reads: BlockingReads::new(
                budget_bytes,
                limits.descriptors.blocking_thread_count,
                process_budget.clone(),
            ),
            process_budget,
            start_time: Instant::now(),
            has_accepted_writes: AtomicBool::new(false),
            run_id: rand::random(),
        }
    }

    pub fn get_security(&self) -> Arc<Security> {
        self.security.load_full()
    }

    /// Gives new connections `security`, and closes those whose password it lacks.
    pub fn replace_security(&self, security: Security) {
        self.security.store(Arc::new(security));
        self.clients.close_revoked_connections(&self.get_security());
    }

    pub fn get_advertised_address(&self) -> &str {
        (self.options.advertise.as_ref()).unwrap_or(&self.options.listen)
    }

    pub fn get_readable(&self) -> Result<Arc<Database>, Error> {
        self.node.get_readable().map_err(convert_unavailable)
    }

    pub fn get_writable(&self) -> Result<Arc<Database>, Error> {
        let database = self.node.get_writable().map_err(convert_unavailable)?;
        if !self.has_accepted_writes() {
            self.has_accepted_writes.store(true, Relaxed);
        }
        match self.get_abandoned_write_refusal() {
            Some(message) => Err(Error::new(ErrorCode::TryAgain, message)),
            None => Ok(database),
        }
    }

    /// Returns whether a client has written to this process as the primary.
    pub fn has_accepted_writes(&self) -> bool {
        self.has_accepted_writes.load(Relaxed)
    }

    pub fn get_abandoned_write_refusal(&self) -> Option<&'static str> {
        (self.abandoned_write_budget.is_exceeded())
            .then_some("too many writes of closed connections have no outcome yet")
    }

    /// Fails if a re-seed, or the undoing of discarded commits, has closed `database`.
    pub fn check_database_is_current(&self, database: &Arc<Database>) -> Result<(), Error> {
        let current = self
            .node
            .get_readable()
            .ok()
            .or_else(|| self.node.get_database());
        if current.is_some_and(|current| Arc::ptr_eq(&current, database)) {
            return Ok(());
        }
        let message = "the node has replaced its database during the request; send it again";
        Err(Error::new(ErrorCode::Loading, message))
    }

    /// Fails if a read that has held `view` since `start_time` must release it.
    pub fn check_read_view(&self, view: &View, start_time: Instant) -> Result<(), Error> {
        if view.get_lsn() < self.min_read_lsn.load(Relaxed)
            && start_time.elapsed() > SNAPSHOT_EXPIRY_INTERVAL
        {
            let message = "the node is near --memory-limit, and the read keeps old rows in memory";
            return Err(Error::new(ErrorCode::TryAgain, message));
        }
        Ok(())
    }

    fn has_excess_memtables(&self, database: &Database) -> bool {
        database.get_store_statistics().memtable_bytes
            > get_max_memtable_bytes(self.limits.memory_bytes, &self.process_budget)
    }

    /// Closes idle snapshots, and the older half while snapshots keep too much memory alive.
    /// Slow reads then end too, as their views do the same.
    pub async fn expire_snapshots(&self) -> Infallible {
        loop {
            tokio::time::sleep(SNAPSHOT_EXPIRY_INTERVAL).await;
            let database = self.node.get_database();
            let is_memory_low = || {
                database
                    .as_ref()
                    .is_some_and(|database| self.has_excess_memtables(database))
            };
            let has_waiting_reads = self.waiting_read_budget.get_used_bytes() > 0
                || self.digest_permits.available_permits() == 0;
            let min_lsn = (database.as_ref())
                .filter(|_| has_waiting_reads && is_memory_low())
                .map_or(0, |database| database.get_applied_lsn());
            self.min_read_lsn.store(min_lsn, Relaxed);
            apply_log_retention(self);
            self.snapshots.expire(
                self.settings.get_options().snapshot_timeout,
                database.as_ref(),
                is_memory_low,
            );
        }
    }
}

/// Memtables may take 3/8 of `limit_bytes`, or 1/4 once the process has almost no room left.
fn get_max_memtable_bytes(limit_bytes: u64, process_budget: &Arc<MemoryBudget>) -> u64 {
    let has_room = process_budget
        .try_reserve(limit_bytes as usize / 32)
        .is_some();
    limit_bytes / 8 * if has_room { 3 } else { 2 }
}

pub fn convert_unavailable(cause: Unavailable) -> Error {
    match cause {
        Unavailable::Loading(reason) => Error::new(ErrorCode::Loading, reason),
        Unavailable::ReadOnly { primary_address } => Error::new(
            ErrorCode::ReadOnly,
            format_args!("this node is a follower; primary={primary_address}"),
        ),
        Unavailable::Corrupt(reason) => Error::new(ErrorCode::Corrupt, reason),
        Unavailable::Refused(reason) => Error::new(ErrorCode::Diverged, reason),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn memtables_get_less_memory_once_the_process_is_near_its_limit() {
        const LIMIT_BYTES: u64 = 1 << 50;
        let memory = MemoryBudget::new(LIMIT_BYTES as usize);
        let get_max_bytes_with_free = |free_bytes: u64| {
            let _reservation = (memory.try_reserve((LIMIT_BYTES - free_bytes) as usize)).unwrap();
            get_max_memtable_bytes(LIMIT_BYTES, &memory)
        };
        assert_eq!(
            get_max_bytes_with_free(LIMIT_BYTES / 30),
            LIMIT_BYTES / 8 * 3
        );
        assert_eq!(get_max_bytes_with_free(LIMIT_BYTES / 34), LIMIT_BYTES / 4);
    }
}
