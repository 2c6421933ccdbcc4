//! Runs other stages of a node in the middle of a step, before one of its I/O operations.
//!
//! Whole steps would never overlap, whereas threads do: a checkpoint begins during a flush, two
//! compactions share a table, a segment is recycled under a reader, and a group or a witness is synced
//! before an earlier one. The nested step runs on the same thread, so it must not need a lock that the preempted step holds.

use std::any::Any;
use std::path::Path;
use std::sync::{Arc, Weak};
use std::{fmt, io};

use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use waybill_engine::Stage;
use waybill_replication::NodeState;
use waybill_vfs::{File, FileSystem, OpenMode, SharedFileSystem};

use super::process::{StepError, Task, run_stage};

/// The limit on the nested steps before one I/O operation.
const MAX_NESTED_STEP_COUNT: usize = 12;

/// The state of a step that can be preempted.
struct Preemption {
    node: Weak<NodeState>,
    task: Task,
    stages: Vec<Stage>,
    random: SmallRng,
    /// The results of the nested steps that did work or failed.
    results: Vec<Result<(), StepError>>,
    /// How many of those are of the stage that was preempted.
    overlap_count: u64,
}

/// Connects a process with its file system.
#[derive(Clone, Default)]
pub struct Preemptor(Arc<Mutex<Option<Preemption>>>);

impl Preemptor {
    /// Returns a file system whose operations are the preemption points.
    pub fn wrap_file_system(&self, inner: SharedFileSystem) -> SharedFileSystem {
        Arc::new(PreemptingFileSystem {
            inner,
            preemptor: self.clone(),
        })
    }

    /// Allows the next step, of `task`, to be preempted.
    pub fn enable(
        &self,
        node: &Arc<NodeState>,
        task: Task,
        has_indexes: bool,
        random: &mut SmallRng,
    ) {
        // The model reads new durable frames after the step, so until then nothing may acknowledge
        // or truncate them.
        let excluded: &[Stage] = match random.random() {
            true => &[Stage::Witness],
            false => &[Stage::Publish, Stage::Maintain],
        };
        // Among all stages, those that begin another group would rarely follow each other.
        let targets_overlap =
            matches!(task, Task::Stage(Stage::Write | Stage::Witness)) && random.random();
        let can_nest = |&stage: &Stage| {
            let is_reentrant = matches!(
                stage,
                Stage::Write | Stage::Witness | Stage::Flush | Stage::Compact
            );
            !excluded.contains(&stage)
                && (!targets_overlap
                    || matches!(stage, Stage::Sequence | Stage::Write | Stage::Witness))
                && (has_indexes || stage != Stage::MaintainIndexes)
                && (is_reentrant || task != Task::Stage(stage))
        };
        *self.0.lock() = Some(Preemption {
            node: Arc::downgrade(node),
            stages: Stage::ALL.into_iter().filter(can_nest).collect(),
            random: SmallRng::from_rng(random),
            results: Vec::new(),
            task,
            overlap_count: 0,
        });
    }

    /// Returns the results of the nested steps that did work or failed, and how many of them have
    /// overlapped a step of their own stage.
    pub fn disable(&self) -> (Vec<Result<(), StepError>>, u64) {
        self.0
            .lock()
            .take()
            .map_or_else(Default::default, |preemption| {
                (preemption.results, preemption.overlap_count)
            })
    }

    fn run_nested_steps(&self, may_hold_manifest_lock: bool) {
        // Taking the state keeps the nested steps from being preempted in turn.
        let Some(mut preemption) = self.0.lock().take() else {
            return;
        };
        let Preemption {
            node,
            task,
            stages,
            random,
            results,
            overlap_count,
        } = &mut preemption;
        if let Some(node) = node.upgrade().filter(|_| random.random_ratio(1, 4)) {
            // The file check repeats a failed access under that lock.
            let database = node.get_database();
            let holds_truncation_lock = (database.as_ref())
                .is_some_and(|database| database.get_log().is_truncation_locked());
            for _ in 0..random.random_range(1..=MAX_NESTED_STEP_COUNT) {
                let stage = *stages.choose(random).expect("some stage can always nest");
                let needs_held_lock = match stage {
                    Stage::Flush | Stage::Compact => may_hold_manifest_lock,
                    Stage::Maintain => holds_truncation_lock,
                    _ => {
                        (database.as_ref()).is_some_and(|database| database.is_writer_locked(stage))
                    }
                };
                if !needs_held_lock {
                    let result = run_stage(&node, stage);
                    if *task == Task::Stage(stage)
                        && result.as_ref().is_ok_and(|result| result.has_worked)
                    {
                        *overlap_count += 1;
                    }
                    results.extend(
                        result
                            .map(|result| result.has_worked.then_some(()))
                            .transpose(),
                    );
                }
            }
        }
        *self.0.lock() = Some(preemption);
    }
}

impl fmt::Debug for Preemptor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Preemptor").finish_non_exhaustive()
    }
}

/// Returns whether the store accesses `path` while it writes a manifest.
fn is_manifest_path(path: &Path) -> bool {
    path.file_stem()
        .is_some_and(|stem| stem == "manifest" || stem == waybill_engine::STORE_DIRECTORY_NAME)
}

#[derive(Debug)]
struct PreemptingFileSystem {
    inner: SharedFileSystem,
    preemptor: Preemptor,
}

impl PreemptingFileSystem {
    fn preempt(&self, path: &Path) -> &dyn FileSystem {
        self.preemptor.run_nested_steps(is_manifest_path(path));
        &*self.inner
    }
}

impl FileSystem for PreemptingFileSystem {
    fn open(&self, path: &Path, mode: OpenMode) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(PreemptingFile {
            inner: self.preempt(path).open(path, mode)?,
            preemptor: self.preemptor.clone(),
            is_manifest: is_manifest_path(path),
        }))
    }

    fn exists(&self, path: &Path) -> io::Result<bool> {
        self.inner.exists(path)
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.preempt(to).rename(from, to)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        self.preempt(path).remove_file(path)
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        self.inner.create_directory(path)
    }

    fn remove_directory(&self, path: &Path) -> io::Result<()> {
        self.inner.remove_directory(path)
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        self.inner.list_directory(path)
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        self.preempt(path).sync_directory(path)
    }

    fn lock_directory(&self, path: &Path) -> io::Result<Box<dyn Any + Send + Sync>> {
        self.inner.lock_directory(path)
    }

    fn get_available_bytes(&self, path: &Path) -> io::Result<u64> {
        self.inner.get_available_bytes(path)
    }

    fn get_file_identity(&self, path: &Path) -> io::Result<u128> {
        self.inner.get_file_identity(path)
    }
}

#[derive(Debug)]
struct PreemptingFile {
    inner: Arc<dyn File>,
    preemptor: Preemptor,
    is_manifest: bool,
}

impl PreemptingFile {
    fn preempt(&self) -> &dyn File {
        self.preemptor.run_nested_steps(self.is_manifest);
        &*self.inner
    }
}

impl File for PreemptingFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.preempt().read_exact_at(buffer, offset)
    }

    fn try_read_cached_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<bool> {
        self.inner.try_read_cached_at(buffer, offset)
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.preempt().write_all_at(bytes, offset)
    }

    fn sync_data(&self) -> io::Result<()> {
        self.preempt().sync_data()
    }

    fn get_length(&self) -> io::Result<u64> {
        self.inner.get_length()
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.inner.set_length(length)
    }

    fn allocate(&self, length: u64) -> io::Result<()> {
        self.preempt().allocate(length)
    }
}
