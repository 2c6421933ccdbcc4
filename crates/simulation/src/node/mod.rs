//! A machine: a disk, and the process that runs on it between two crashes.

mod observer;
mod preemption;
mod process;

use std::collections::VecDeque;
use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use waybill_cluster_driver::{START_UNIX_TIME_S, Slowdown};
use waybill_engine::Database;
use waybill_faultfs::{Fault, FaultFileSystem, Operation};
use waybill_replication::protocol::MemberState;
use waybill_replication::{
    NodeError, NodeId, NodeState, NodeStatus, State, initialize_node_with_ids, read_database_id,
};
use waybill_vfs::StorageError;

use crate::bit_flips::{check_random_bit_flip, damage_unwitnessed_frame};
use crate::model::Model;
use crate::reads::ReadFailure;
use crate::settings::DATA_DIRECTORY;
use crate::violation::{ensure, violation};
use crate::world::World;
use crate::{NodeIndex, Result};
pub(crate) use observer::Progress;
use observer::{Observer, check_witness};
use process::{Process, StepError};

/// How a process ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CrashKind {
    /// Unsynced changes stay readable and unsynced. Peers see the connections close.
    Kill,
    /// Any subset of the unsynced changes is lost. Peers see silence.
    PowerLoss,
}

/// A fault that occurs at a later I/O step of a process.
#[derive(Clone, Copy, Debug)]
pub enum DiskFault {
    /// The machine crashes after `skip_count` further steps.
    Crash {
        /// How the process ends.
        kind: CrashKind,
        /// The number of steps that still succeed.
        skip_count: u64,
    },
    /// One operation fails with `EIO`.
    Error {
        /// The class of the failing operation.
        operation: Operation,
        /// The number of operations of that class that still succeed.
        skip_count: u64,
    },
}

/// A simulated machine.
pub(crate) struct Machine {
    pub index: NodeIndex,
    pub disk: FaultFileSystem,
    pub progress: Progress,
    /// Whether the disk is an outdated one of the primary, from which the node must not serve.
    pub must_refuse_service: bool,
    /// Whether the disk is a snapshot, whose unsynced frames its original may have lost. The node
    /// may keep them until it serves.
    pub may_hold_fork: bool,
    /// Whether the last process was started with `--no-vote`.
    pub declines_vote: bool,
    /// Each start takes one of these faults.
    pub planned_faults: VecDeque<DiskFault>,
    /// The machine takes no step before this time.
    pub suspended_until: Duration,
    /// The disk has a limited capacity until this time.
    pub disk_full_until: Option<Duration>,
    pub disk_slowdown: Slowdown,
    /// The process has got SIGTERM, and exits at this time.
    exit_time: Option<Duration>,
    /// Whether the disk was full during this process. A job can report its error much later.
    has_seen_full_disk: bool,
    /// The durable LSN of a database that the process has removed, until it can vote again.
    discarded_lsn: u64,
    running: Option<(Process, Observer)>,
    /// When the last process has started.
    process_start_time: Duration,
    /// The index of the I/O step at which the machine crashes.
    crash_point: Option<(u64, CrashKind)>,
    /// Whether `waybill init` has yet to succeed on this machine.
    needs_initialization: bool,
}

impl Machine {
    pub fn new(world: &mut World, index: NodeIndex) -> Self {
        Self {
            needs_initialization: world.settings.upstreams[index].is_none(),
            ..Self::with_disk(index, create_disk(world))
        }
    }

    pub fn with_disk(index: NodeIndex, disk: FaultFileSystem) -> Self {
        Self {
            index,
            disk,
            may_hold_fork: false,
            declines_vote: false,
            progress: Progress::default(),
            must_refuse_service: false,
            planned_faults: VecDeque::new(),
            suspended_until: Duration::ZERO,
            disk_full_until: None,
            disk_slowdown: Slowdown::default(),
            exit_time: None,
            has_seen_full_disk: false,
            discarded_lsn: 0,
            running: None,
            process_start_time: Duration::ZERO,
            crash_point: None,
            needs_initialization: false,
        }
    }

    pub fn get_node(&self) -> Option<&Arc<NodeState>> {
        self.running
            .as_ref()
            .map(|(process, _)| &process.driver.node)
    }

    /// Returns when the running process has started.
    pub fn get_process_start_time(&self) -> Option<Duration> {
        self.running.as_ref().map(|_| self.process_start_time)
    }

    pub fn get_database(&self) -> Option<Arc<Database>> {
        self.get_node()?.get_database()
    }

    pub fn get_status(&self) -> Option<NodeStatus> {
        let (process, _) = self.running.as_ref()?;
        Some(process.driver.get_status())
    }

    pub fn describe_member(&self) -> Option<MemberState> {
        let (process, _) = self.running.as_ref()?;
        Some(
            process
                .driver
                .node
                .describe_member(process.driver.get_time()),
        )
    }

    pub fn describe_process(&self) -> Option<String> {
        Some(self.running.as_ref()?.0.driver.describe_node())
    }

    pub fn inject_fault(&mut self, fault: DiskFault) {
        match fault {
            DiskFault::Crash { .. } if self.has_reached_crash_point() => {}
            DiskFault::Crash { kind, skip_count } => {
                let step_index = self.disk.get_step_count() + skip_count;
                self.disk.fail_from_step(step_index);
                self.crash_point = Some((step_index, kind));
            }
            DiskFault::Error {
                operation,
                skip_count,
            } => {
                self.disk
                    .inject_fault(Fault::new(operation, "").with_skip_count(skip_count));
            }
        }
    }

    /// Sends SIGTERM. The process exits at once or, if it hands over first, at `deadline`.
    pub fn request_shutdown(&mut self, world: &mut World, deadline: Duration) -> Result {
        let Some((process, _)) = &self.running else {
            return Ok(());
        };
        if !process
            .driver
            .node
            .start_handover(process.driver.get_time())
        {
            return self.crash(world, CrashKind::Kill);
        }
        world.record_event(
            "hand-overs at a shutdown",
            format_args!("node {}", self.index),
        );
        self.exit_time = Some(deadline);
        Ok(())
    }

    /// Cancels all faults that have not occurred yet.
    pub fn clear_faults(&mut self) {
        if !self.has_reached_crash_point() {
            self.crash_point = None;
            self.disk.clear_faults();
        }
        self.planned_faults.clear();
        self.disk_slowdown = Slowdown::default();
        self.suspended_until = Duration::ZERO;
        self.disk_full_until = self.disk_full_until.map(|_| Duration::ZERO);
    }

    /// Ends the process, if there is one. The machine starts a new one at its next step.
    pub fn crash(&mut self, world: &mut World, kind: CrashKind) -> Result {
        let (index, state) = (
            self.index,
            self.running.as_ref().map(|(_, observer)| observer.state),
        );
        if let Some((process, _)) = &self.running {
            world.history.record_vote(&process.driver);
        }
        // A switch to a seed replaces the log, and recovery continues an interrupted switch.
        let has_own_log =
            state.is_some_and(|state| !matches!(state, State::Recovering | State::Reseeding));
        let name;
        (self.disk, name) = match kind {
            CrashKind::Kill => (self.disk.simulate_kill(), "crashes by kill"),
            CrashKind::PowerLoss => {
                world.network.silence_connections(index);
                (self.disk.simulate_power_loss(), "crashes by power loss")
            }
        };
        world.record_event(
            "crashes",
            format_args!(
                "node {index}, {kind:?} in state {state:?}, {:?}",
                self.crash_point
            ),
        );
        world.report.counters.add(name, 1);
        let name = match state {
            None if self.needs_initialization => "crashes during initialization",
            None | Some(State::Recovering) => "crashes before recovery ends",
            Some(State::Reseeding) => "crashes during a seed",
            Some(_) => "crashes after recovery",
        };
        world.report.counters.add(name, 1);
        let reseed_count = self.get_status().map_or(0, |status| status.reseed_count);
        world
            .report
            .counters
            .add("re-seeds completed before a crash", reseed_count);
        world.network.stop_listening(index);
        (self.exit_time, self.discarded_lsn) = (None, 0);
        let read_id = || read_database_id(&self.disk.to_shared(), Path::new(DATA_DIRECTORY));
        // A follower removes its database for a seed that does not fit beside it.
        if let Some((_, observer)) = &self.running
            && self.has_seen_full_disk
            && self.progress.durable_lsn > 0
            && matches!(read_id(), Err(NodeError::NotInitialized(_)))
        {
            (self.progress).record_removal(world, index, observer.role_and_term.0)?;
        }
        (self.running, self.crash_point, self.has_seen_full_disk) = (None, None, false);
        if has_own_log
            && self.progress.durable_lsn > 0
            && !self.must_refuse_service
            && !world.has_stored_damage
        {
            check_witness(&self.disk, index, self.progress)?;
            // The model does not know the uncommitted frames that a log may end with.
            if !world.settings.has_failover && world.choose_one_in(8) {
                check_random_bit_flip(world, self)?;
            } else if world.settings.has_failover && kind == CrashKind::PowerLoss {
                damage_unwitnessed_frame(world, self);
            }
        }
        Ok(())
    }

    /// Starts the process or runs one of its tasks, and checks the result.
    pub fn run_step(&mut self, world: &mut World) -> Result {
        let now = world.get_time();
        if now < self.suspended_until {
            return Ok(());
        }
        if self.exit_time.is_some_and(|time| now >= time) {
            return self.crash(world, CrashKind::Kill);
        }
        self.has_seen_full_disk |= self.disk_full_until.is_some();
        if self
            .disk_full_until
            .take_if(|deadline| now >= *deadline)
            .is_some()
        {
            self.disk.set_capacity(None);
        }
        let disk_latency = self.disk_slowdown.get_latency(now);
        let results = match &mut self.running {
            None => vec![self.start_process(world).map_err(StepError::Fatal)],
            Some((process, observer)) => {
                process.run_step(world, disk_latency, |world, database| {
                    observer.run_reader(world, database)
                })
            }
        };
        let must_exit = results
            .iter()
            .any(|result| matches!(result, Err(StepError::Fatal(_))));
        let has_worked = !results.is_empty();
        for error in results.into_iter().filter_map(Result::err) {
            self.check_step_error(world, error)?;
        }
        if has_worked && !must_exit {
            self.observe_process(world)?;
        }
        match self.crash_point {
            Some((_, kind)) if self.has_reached_crash_point() => self.crash(world, kind),
            _ if must_exit => {
                self.suspended_until = self.suspended_until.max(world.choose_deadline(50));
                self.crash(world, CrashKind::Kill)
            }
            _ => Ok(()),
        }
    }

    fn has_reached_crash_point(&self) -> bool {
        self.crash_point
            .is_some_and(|(step_index, _)| self.disk.get_step_count() > step_index)
    }

    fn start_process(&mut self, world: &mut World) -> Result<(), NodeError> {
        if let Some(fault) = self.planned_faults.pop_front() {
            self.inject_fault(fault);
        }
        let file_system = self.disk.to_shared();
        if self.needs_initialization {
            let (node_id, settings) = (NodeId(world.random.random()), &world.settings);
            let (directory, database_id) = (Path::new(DATA_DIRECTORY), settings.get_database_id());
            let time_us = START_UNIX_TIME_S * 1_000_000;
            match initialize_node_with_ids(&file_system, directory, database_id, node_id, time_us) {
                // An earlier attempt completed the directory before it crashed.
                Ok(()) | Err(NodeError::AlreadyInitialized(_)) => {}
                Err(error) => return Err(error),
            }
        }
        let process = Process::start(world, self.index, file_system)?;
        self.needs_initialization = false;
        self.process_start_time = world.get_time();
        self.declines_vote = world.settings.declines_vote(self.index);
        self.running = Some((process, Observer::new(world, self.index)));
        Ok(())
    }

    fn observe_process(&mut self, world: &mut World) -> Result {
        world.record_value(self.disk.get_step_count());
        while !self.has_reached_crash_point() {
            let (process, observer) = self.running.as_mut().expect("the process has taken a step");
            let node = &process.driver.node;
            if self.has_seen_full_disk
                && self.progress.durable_lsn > 0
                && process.driver.get_status().database_id.is_none()
            {
                self.discarded_lsn = self.progress.durable_lsn;
                (self.progress).record_removal(world, self.index, observer.role_and_term.0)?;
            }
            let is_serving = node.get_readable().is_ok() && !world.settings.allows_stale_reads;
            // This bound also holds after a restart. The vote of a new process counts as an old disk's.
            ensure!(
                !is_serving || process.driver.get_read_lsn() >= self.progress.removed_lsn,
                Freshness,
                "node {} serves at LSN {} with {:?}",
                self.index,
                process.driver.get_read_lsn(),
                self.progress
            );
            if self.discarded_lsn > 0 {
                let log = node.describe_member(process.driver.get_time()).log;
                ensure!(
                    log.map_or(!is_serving, |log| log.lsn >= self.discarded_lsn),
                    Durability,
                    "node {} votes or serves with {log:?}, after it has removed LSN {}",
                    self.index,
                    self.discarded_lsn
                );
                if log.is_some() {
                    self.discarded_lsn = 0;
                }
            }
            if self.must_refuse_service {
                ensure!(
                    node.get_readable().is_err(),
                    OutdatedDiskRefused,
                    "the primary serves from an old disk"
                );
                break;
            }
            if let Ok(database) = node.get_readable() {
                self.may_hold_fork = false;
                let lsn = database.load_view().get_lsn();
                ensure!(
                    lsn >= self.progress.served_lsn || !world.settings.has_old_disks,
                    Freshness,
                    "node {} serves at LSN {lsn} after LSN {}",
                    self.index,
                    self.progress.served_lsn
                );
                self.progress.served_lsn = lsn;
            }
            if self.may_hold_fork {
                let Some(database) = node.get_database() else {
                    break;
                };
                if !agrees_with_history(&database, &world.model) {
                    world.history.record_vote(&process.driver);
                    break;
                }
                self.may_hold_fork = false;
            }
            let result = node.get_database().map_or(Ok(()), |database| {
                observer.check_database(world, &database, &mut self.progress)
            });
            match result {
                Ok(()) => {
                    let status = process.driver.get_status();
                    let now = world.get_time();
                    world
                        .history
                        .record_node(now, self.index, &process.driver, &status);
                    if world.settings.has_latest_reads && world.choose_one_in(20) {
                        (world.history).start_latest_read(self.index, &process.driver);
                    }
                    if let Some(violation) = world.history.list_violations().next() {
                        return Err(violation.into());
                    }
                    let read_lsn = process.driver.get_read_lsn();
                    return observer.check_status(world, &status, read_lsn, &mut self.progress);
                }
                Err(ReadFailure::Violation(violation)) => return Err(violation),
                // The model cannot follow a primary whose log is unreadable, so that node ends here.
                Err(ReadFailure::Storage(error)) if error.is_corruption() => {
                    self.suspended_until = Duration::MAX;
                    return self.check_error(world, &error);
                }
                // An injected error has failed a read of the observer, which must not fall behind.
                Err(ReadFailure::Storage(error)) => self.check_error(world, &error)?,
            }
        }
        Ok(())
    }

    fn check_step_error(&self, world: &mut World, error: StepError) -> Result {
        match error {
            StepError::Violation(violation) => Err(violation),
            StepError::Transient(error) | StepError::Fatal(NodeError::Storage(error)) => {
                self.check_error(world, &error)
            }
            StepError::Fatal(NodeError::NotInitialized(_)) if self.must_refuse_service => {
                ensure!(
                    self.disk.list_files().is_empty(),
                    OutdatedDiskRefused,
                    "the primary has written to an empty disk"
                );
                Ok(())
            }
            StepError::Fatal(error) => Err(violation!(
                NoFalseError,
                "node {} exits: {error}",
                self.index
            )),
        }
    }

    /// Checks that an injected fault explains `error`.
    pub fn check_error(&self, world: &mut World, error: &StorageError) -> Result {
        let (name, is_explained) = match error.get_io_kind() {
            _ if error.is_corruption() => {
                ("steps failed by stored damage", world.has_stored_damage)
            }
            _ if self.has_reached_crash_point() => ("steps interrupted by a crash", true),
            Some(ErrorKind::StorageFull) => {
                ("steps failed by a full disk", self.has_seen_full_disk)
            }
            Some(
                ErrorKind::NotFound
                | ErrorKind::AlreadyExists
                | ErrorKind::UnexpectedEof
                | ErrorKind::InvalidInput,
            )
            | None => ("", false),
            Some(_) => (
                "steps failed by an I/O error",
                self.disk.get_injected_failure_count() > 0,
            ),
        };
        ensure!(is_explained, NoFalseError, "node {}: {error}", self.index);
        world.record_event(name, format_args!("node {}: {error}", self.index));
        Ok(())
    }
}

/// Returns whether the durable log of `database` is a prefix or an extension of the history.
fn agrees_with_history(database: &Database, model: &Model) -> bool {
    let (log, last) = (database.get_log(), model.get_last_entry().position);
    model.contains_position(log.get_durable_position())
        || log
            .find_position(last.lsn)
            .is_ok_and(|position| position == Some(last))
}

/// Returns an empty disk.
pub(crate) fn create_disk(world: &mut World) -> FaultFileSystem {
    let disk = FaultFileSystem::with_seed(world.random.random());
    disk.set_cache_miss_probability(0.2);
    disk
}
