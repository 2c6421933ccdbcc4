//! One run of a node's process. Each of its threads is a task, and one step runs one task once.

use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use waybill_engine::{Clock, Database, Stage, StepResult};
use waybill_replication::{NodeError, NodeState, Sender, SenderStep, StageDriver};
use waybill_store::IoMode;
use waybill_vfs::{SharedFileSystem, StorageError};

use super::preemption::Preemptor;
use super::supervisor_driver::SupervisorDriver;
use crate::network::Socket;
use crate::reads::ReadFailure;
use crate::world::World;
use crate::{NodeIndex, Violation};

/// A thread of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Task {
    Stage(Stage),
    /// Recovery, and then the state machine of the node's role.
    Supervisor,
    SeedJob,
    Senders,
    /// A client's read or checkpoint request.
    Reader,
}

impl Task {
    fn writes_to_disk(self) -> bool {
        use Stage::{Compact, Flush, Witness, Write};
        matches!(
            self,
            Self::Stage(Write | Witness | Flush | Compact) | Self::SeedJob
        )
    }
}

/// Each task with the limit on its scheduling weight.
const TASKS: [(Task, u64); 17] = [
    (Task::Stage(Stage::Sequence), 32),
    (Task::Stage(Stage::Load), 32),
    (Task::Stage(Stage::Write), 32),
    (Task::Stage(Stage::Witness), 32),
    (Task::Stage(Stage::Apply), 64),
    (Task::Stage(Stage::Publish), 64),
    (Task::Stage(Stage::Import), 32),
    (Task::Stage(Stage::Flush), 16),
    (Task::Stage(Stage::Compact), 16),
    (Task::Stage(Stage::CheckDisk), 8),
    (Task::Stage(Stage::Maintain), 8),
    (Task::Stage(Stage::MaintainIds), 8),
    (Task::Stage(Stage::Scrub), 2),
    (Task::Supervisor, 64),
    (Task::SeedJob, 32),
    (Task::Senders, 64),
    (Task::Reader, 8),
];

enum Phase {
    Recovery,
    Supervisor(Box<SupervisorDriver>),
}

/// A failed step.
pub enum StepError {
    /// The process must exit.
    Fatal(NodeError),
    /// The step will be retried.
    Transient(StorageError),
    /// A read returned something else than the model.
    Violation(Violation),
}

impl From<ReadFailure> for StepError {
    fn from(failure: ReadFailure) -> Self {
        match failure {
            ReadFailure::Storage(error) => Self::Transient(error),
            ReadFailure::Violation(violation) => Self::Violation(violation),
        }
    }
}

/// The production state machines of a node.
pub struct Process {
    pub node: Arc<NodeState>,
    index: NodeIndex,
    clock: Arc<dyn Clock>,
    preemptor: Preemptor,
    phase: Phase,
    senders: Vec<(Sender, Socket)>,
    /// Differs for each process, so that each queue between two tasks grows long in some of them.
    task_weights: WeightedIndex<u64>,
    /// When a slow disk has finished the last step that wrote to it.
    disk_busy_until: Duration,
}

impl Process {
    pub fn start(
        world: &mut World,
        index: NodeIndex,
        file_system: SharedFileSystem,
    ) -> Result<Self, NodeError> {
        let (options, clock) = (world.settings.get_node_options(index), world.create_clock());
        let preemptor = Preemptor::default();
        let node = NodeState::open(
            preemptor.wrap_file_system(file_system),
            options,
            clock.clone(),
            StageDriver::Caller,
            world.random.random(),
        )?;
        world.network.start_listening(index);
        let weights = TASKS.map(|(_, limit)| world.choose_size((limit / 16).max(1)..limit));
        Ok(Self {
            node,
            index,
            clock,
            preemptor,
            phase: Phase::Recovery,
            senders: Vec::new(),
            task_weights: WeightedIndex::new(weights).expect("all weights are positive"),
            disk_busy_until: Duration::ZERO,
        })
    }

    /// Returns the time on the clock of the node.
    pub fn get_time(&self) -> Duration {
        self.clock.get_monotonic_time()
    }

    /// Runs one step of a random task, during which other stages may run. `run_reader` is the step
    /// of [`Task::Reader`]. Returns one result for each step that did work or failed. A step that
    /// writes keeps the disk busy for `disk_latency`.
    pub fn run_step(
        &mut self,
        world: &mut World,
        disk_latency: Duration,
        run_reader: impl FnOnce(&mut World, &Database) -> Result<(), ReadFailure>,
    ) -> Vec<Result<(), StepError>> {
        let task = TASKS[self.task_weights.sample(&mut world.random)].0;
        let now = world.get_time();
        if task.writes_to_disk() && now < self.disk_busy_until {
            return Vec::new();
        }
        // Recovery can keep frames that the model has not read, which a nested step could truncate.
        // Likewise, a nested step could acknowledge a frame that this one commits, and then crash.
        let may_commit =
            world.settings.failover.is_some() && matches!(task, Task::Supervisor | Task::Senders);
        if world.choose_one_in(4)
            && !matches!(self.phase, Phase::Recovery)
            && !may_commit
            && disk_latency.is_zero()
        {
            self.preemptor.enable(&self.node, task, &mut world.random);
        }
        let result = match (task, &mut self.phase) {
            (Task::Stage(stage), _) => self.run_stage_and_check_wake_up(stage),
            (Task::Supervisor, _) => self
                .run_supervisor(world)
                .map(|()| true)
                .map_err(StepError::Fatal),
            (Task::SeedJob, Phase::Supervisor(driver)) => Ok(driver.run_job(world)),
            (Task::SeedJob, _) => Ok(false),
            (Task::Senders, _) => Ok(self.run_senders(world)),
            (Task::Reader, _) => match self.node.get_readable() {
                Ok(database) => run_reader(world, &database)
                    .map(|()| false)
                    .map_err(StepError::from),
                Err(_) => Ok(false),
            },
        };
        if task.writes_to_disk() && matches!(result, Ok(true)) {
            self.disk_busy_until = now + disk_latency;
        }
        let mut results = self.preemptor.disable();
        if !results.is_empty() {
            world.record_event(
                "steps preempted",
                format_args!("node {}, {task:?}", self.index),
            );
        }
        match (task, &result) {
            (Task::Stage(Stage::Flush), Ok(true)) => {
                world.record_event("flushes", format_args!("node {}", self.index))
            }
            (Task::Stage(Stage::Compact), Ok(true)) => {
                world.record_event("compactions", format_args!("node {}", self.index))
            }
            _ => {}
        }
        results.extend(
            result
                .map(|has_worked| has_worked.then_some(()))
                .transpose(),
        );
        results
    }

    fn run_stage_and_check_wake_up(&self, stage: Stage) -> Result<bool, StepError> {
        let database = self.node.get_database();
        let was_idle = database.is_some_and(|database| database.is_stage_idle(stage));
        let result = run_stage(&self.node, stage)?;
        assert!(
            !(was_idle && result.has_taken_input),
            "node {} gave input to stage {stage:?} without waking it",
            self.index
        );
        Ok(result.has_worked)
    }

    fn run_supervisor(&mut self, world: &mut World) -> Result<(), NodeError> {
        let now = self.get_time();
        match &mut self.phase {
            Phase::Recovery => {
                self.node.recover()?;
                self.phase = Phase::Supervisor(Box::new(SupervisorDriver::new(
                    self.index,
                    self.node.clone(),
                    now,
                )));
            }
            Phase::Supervisor(driver) => driver.run_step(world, now)?,
        }
        Ok(())
    }

    /// Output is sent in the step after the poll that queued it, so a crash in that poll loses it.
    fn run_senders(&mut self, world: &mut World) -> bool {
        let now = self.get_time();
        while let Some(socket) = world.network.accept(self.index) {
            self.senders
                .push((Sender::new(self.node.clone(), now), socket));
        }
        self.senders.retain_mut(|(sender, socket)| {
            if world.choose_one_in(4) {
                return true;
            }
            if socket.transfer(&mut sender.channel, true, world).is_err() {
                return false;
            }
            let step = match sender.poll(now, IoMode::CacheOnly) {
                SenderStep::AccessDisk => sender.poll(now, IoMode::Blocking),
                step => step,
            };
            if step == SenderStep::Close {
                socket.send(&mut sender.channel, world);
            }
            step != SenderStep::Close
        });
        !self.senders.is_empty()
    }
}

/// Runs one step of `stage` if the node has a database.
pub fn run_stage(node: &NodeState, stage: Stage) -> Result<StepResult, StepError> {
    let Some(database) = node.get_database() else {
        return Ok(StepResult::default());
    };
    database.run_step(stage).map_err(|error| {
        match database.subscribe_failure().borrow().is_some() {
            true => StepError::Fatal(error.into()),
            false => StepError::Transient(error),
        }
    })
}
