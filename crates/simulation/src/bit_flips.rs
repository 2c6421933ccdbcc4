//! Starts a node on a copy of its disk in which one bit is flipped.
//!
//! Only two results are allowed: a corruption error that names the damaged file and changes no
//! file, or a database with all durable frames whose every successful read is right.

use std::path::{Path, PathBuf};

use rand::Rng;
use rand::seq::IteratorRandom;
use waybill_engine::LOG_DIRECTORY_NAME;
use waybill_replication::{NodeState, StageDriver};
use waybill_wal::LogScanner;

use crate::node::Machine;
use crate::reads::{ReadFailure, check_whole_view};
use crate::settings::DATA_DIRECTORY;
use crate::sweep::create_small_settings;
use crate::violation::{ensure, violation};
use crate::world::World;
use crate::{Cluster, Counters, CrashKind, Failure, Result, run_cases};

/// The number of parts into which a sweep is divided for its threads.
const SHARD_COUNT: u64 = 32;

/// Flips every `stride`-th bit of a small data directory, one at a time. The directory has a
/// checkpoint, log frames before and after it, and padding.
pub fn sweep_bit_flips(seed: u64, stride: u64, thread_count: usize) -> Result<Counters, Failure> {
    run_cases(0..SHARD_COUNT, thread_count, |shard_index| {
        let mut cluster = create_small_directory(seed)?;
        let (world, machine) = (&mut cluster.world, &cluster.machines[0]);
        world.report.counters = Counters::default();
        let files = machine.disk.list_files();
        let bits = files
            .iter()
            .flat_map(|(path, length)| (0..length * 8).map(move |index| (path, index)));
        for (path, bit_index) in bits
            .step_by(stride as usize)
            .skip(shard_index as usize)
            .step_by(SHARD_COUNT as usize)
        {
            check_bit_flip(world, machine, path, bit_index)?;
        }
        Ok(world.report.counters.clone())
    })
}

/// Returns a cluster whose only node has stopped.
fn create_small_directory(seed: u64) -> Result<Cluster> {
    let mut settings = create_small_settings(seed);
    settings.upstreams.truncate(1);
    let mut cluster = Cluster::new(settings);
    cluster.run_until(
        "the checkpoint has rows and the log continues after it",
        |cluster| {
            cluster.get_database(0).is_some_and(|database| {
                database.get_store_statistics().file_bytes > 0
                    && database.get_applied_lsn() > database.get_checkpoint_lsn() + 3
            })
        },
    )?;
    cluster.crash_node(0, CrashKind::PowerLoss)?;
    Ok(cluster)
}

/// Checks one random bit of the disk of a stopped machine.
pub(crate) fn check_random_bit_flip(world: &mut World, machine: &Machine) -> Result {
    let (path, bit_index) = choose_bit(world, machine);
    check_bit_flip(world, machine, &path, bit_index)
}

/// May damage the first frame above the witness of a stopped machine, which recovery then trims.
/// If the machine was the primary, voters can hold that frame.
pub(crate) fn damage_unwitnessed_frame(world: &mut World, machine: &Machine) {
    let directory = Path::new(DATA_DIRECTORY).join(LOG_DIRECTORY_NAME);
    let file_system = machine.disk.to_shared();
    let mut scanner = LogScanner::open(&file_system, &directory, machine.progress.durable_lsn + 1)
        .expect("check_witness has opened the log");
    let witnessed_lsn = scanner.get_report().witnessed.lsn;
    while let Ok(Some(scanned)) = scanner.read_frame() {
        if scanned.frame.lsn > witnessed_lsn {
            if world.random.random() {
                let bit_index =
                    scanned.offset * 8 + world.random.random_range(0..scanned.stored_length * 8);
                machine.disk.flip_bit(scanned.path, bit_index);
                let detail = format_args!("node {}, LSN {}", machine.index, scanned.frame.lsn);
                world.record_event("unwitnessed frames damaged", detail);
            }
            return;
        }
    }
}

/// Returns a file of a machine that has a log, and the index of a bit in it.
pub(crate) fn choose_bit(world: &mut World, machine: &Machine) -> (PathBuf, u64) {
    let files = machine
        .disk
        .list_files()
        .into_iter()
        .filter(|(_, length)| *length > 0);
    let (path, length) = files.choose(&mut world.random).expect("the node has a log");
    // Most of a segment or a witness is padding, so half of the flips are near the start of a block.
    let mut bit_range = 0..length * 8;
    if world.random.random() {
        bit_range.start = world.random.random_range(0..length.div_ceil(4096)) * 4096 * 8;
        bit_range.end = bit_range.end.min(bit_range.start + 512);
    }
    (path, world.random.random_range(bit_range))
}

fn check_bit_flip(world: &mut World, machine: &Machine, path: &Path, bit_index: u64) -> Result {
    let name = recover_damaged_disk(world, machine, path, bit_index).map_err(|violation| {
        violation!(
            DamageDetected,
            "with bit {bit_index} of {path:?} flipped on node {}: {}",
            machine.index,
            violation.detail
        )
    })?;
    world.record_event(name, format_args!("bit {bit_index} of {path:?}"));
    Ok(())
}

/// Returns the name of the result's counter.
fn recover_damaged_disk(
    world: &mut World,
    machine: &Machine,
    path: &Path,
    bit_index: u64,
) -> Result<&'static str> {
    let disk = machine.disk.clone_disk();
    disk.set_capacity(None);
    disk.flip_bit(path, bit_index);
    let damaged_disk = disk.clone_disk();
    let (options, clock) = (
        world.settings.get_node_options(machine.index),
        world.create_clock(),
    );
    let recovery = NodeState::open(disk.to_shared(), options, clock, StageDriver::Caller, 0)
        .and_then(|node| node.recover().map(|()| node));
    let is_reported = |message: String| message.contains(&*path.to_string_lossy());
    let database = match recovery {
        Ok(node) => node.get_database().expect("the node had a database"),
        Err(error) => {
            ensure!(
                error.is_corruption() && is_reported(error.to_string()),
                DamageDetected,
                "recovery fails with: {error}"
            );
            ensure!(
                disk.snapshot_files() == damaged_disk.snapshot_files(),
                DamageDetected,
                "recovery changes files before: {error}"
            );
            return Ok("disk bit flips that halt recovery");
        }
    };
    let (durable, expected_lsn) = (
        database.get_log().get_durable_position(),
        machine.progress.durable_lsn,
    );
    ensure!(
        durable.lsn >= expected_lsn,
        DamageDetected,
        "recovery ends at {durable}, expected LSN {expected_lsn}"
    );
    // Recovery also keeps valid frames above the witness, which the model has not seen yet.
    if durable.lsn > world.model.get_last_entry().position.lsn {
        return Ok("disk bit flips with a log beyond the model");
    }
    ensure!(
        world.model.contains_position(durable),
        DamageDetected,
        "recovery ends at {durable}, which is not in the history"
    );
    match check_whole_view(&database.get_view(), &world.model) {
        Ok(()) => Ok("disk bit flips with all data right"),
        Err(ReadFailure::Violation(violation)) => Err(violation),
        Err(ReadFailure::Storage(error)) => {
            ensure!(
                error.is_corruption() && is_reported(error.to_string()),
                DamageDetected,
                "a read fails with: {error}"
            );
            Ok("disk bit flips that fail a read")
        }
    }
}
