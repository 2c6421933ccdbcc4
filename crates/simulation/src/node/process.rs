//! One run of a node's process. Each of its threads is a task, and one step runs one task once.

use std::time::Duration;

use rand::Rng;
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use waybill_cluster_driver::NodeDriver;
use waybill_engine::{Database, Stage, StepResult};
use waybill_replication::{NodeError, NodeState};
use waybill_vfs::{SharedFileSystem, StorageError};

use super::preemption::Preemptor;
use crate::reads::ReadFailure;
use crate::world::World;
use crate::{NodeIndex, Violation};

const CALL_TIMEOUT: Duration = Duration::from_millis(300);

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
const TASKS: [(Task, u64); 18] = [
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
    (Task::Stage(Stage::MaintainIndexes), 32),
];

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
    pub driver: NodeDriver,
    index: NodeIndex,
    preemptor: Preemptor,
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
        let (mut options, clock) = (world.settings.get_node_options(index), world.create_clock());
        options.log_archive = world.archive.clone().map(|archive| archive as _);
        let preemptor = Preemptor::default();
        let mut driver = NodeDriver::open(
            index,
            preemptor.wrap_file_system(file_system),
            options,
            clock,
            world.random.random(),
            &mut world.network,
        )?;
        driver.call_timeout = CALL_TIMEOUT;
        let weights = TASKS.map(|(task, limit)| match task {
            Task::Stage(Stage::MaintainIndexes) if !world.settings.has_indexes => 0,
            _ => world.choose_size((limit / 16).max(1)..limit),
        });
        Ok(Self {
            driver,
            index,
            preemptor,
            task_weights: WeightedIndex::new(weights).expect("a weight is positive"),
            disk_busy_until: Duration::ZERO,
        })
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
            world.settings.has_failover && matches!(task, Task::Supervisor | Task::Senders);
        let is_log_write = matches!(task, Task::Stage(Stage::Write | Stage::Witness));
        if world.choose_one_in(if is_log_write { 2 } else { 4 })
            && self.driver.is_recovered()
            && !may_commit
            && disk_latency.is_zero()
        {
            self.preemptor.enable(
                &self.driver.node,
                task,
                world.settings.has_indexes,
                &mut world.random,
            );
        }
        let result = match task {
            Task::Stage(stage) => self.run_stage_and_check_wake_up(stage),
            Task::Supervisor => self
                .run_supervisor(world)
                .map(|()| true)
                .map_err(StepError::Fatal),
            Task::SeedJob => Ok((self.driver).run_job(|count| world.random.random_range(0..count))),
            Task::Senders => Ok(world.run_on_network(|environment| {
                (self.driver).run_senders(environment, |_, random| !random.random_ratio(1, 4))
            })),
            Task::Reader => match self.driver.node.get_readable() {
                Ok(database) => run_reader(world, &database)
                    .map(|()| false)
                    .map_err(StepError::from),
                Err(_) => Ok(false),
            },
        };
        if task.writes_to_disk() && matches!(result, Ok(true)) {
            self.disk_busy_until = now + disk_latency;
        }
        let (mut results, overlap_count) = self.preemptor.disable();
        let overlap_name = match task {
            Task::Stage(Stage::Write) => "overlapping groups",
            Task::Stage(Stage::Witness) => "overlapping witnesses",
            _ => "overlapping flushes and compactions",
        };
        if overlap_count > 0 {
            world.report.counters.add(overlap_name, overlap_count);
        }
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
        let database = self.driver.node.get_database();
        let was_idle = database.is_some_and(|database| database.is_stage_idle(stage));
        let result = run_stage(&self.driver.node, stage)?;
        assert!(
            !(was_idle && result.has_taken_input),
            "node {} gave input to stage {stage:?} without waking it",
            self.index
        );
        Ok(result.has_worked)
    }

    /// Recovers, or handles one event and polls the supervisor until it waits.
    fn run_supervisor(&mut self, world: &mut World) -> Result<(), NodeError> {
        let driver = &mut self.driver;
        if !driver.is_recovered() {
            return driver.recover();
        }
        world.run_on_network(|environment| {
            if !driver.finish_job() && !driver.advance_calls(environment) {
                driver.send_stream(environment);
                if driver.can_receive() {
                    driver.receive_stream(usize::MAX, environment);
                }
            }
            driver.poll_supervisor(environment)
        })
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
