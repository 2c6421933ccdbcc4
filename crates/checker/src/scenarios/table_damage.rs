//! Bits flip in the table files of two nodes at a time, under load. During each repair, one of them
//! or a peer may lose power.
//!
//! `CORRUPT` counts as a refusal, so the history check shows that no damage or repair gives a wrong
//! answer. In addition, each damaged node must heal without a re-seed.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::FOLLOWER_COUNT;
use crate::cluster::{Cluster, Topology};
use crate::connection::{Connection, Info, wait_until};
use crate::load::{RECOVERY_TIMEOUT, Recorder, wait_for_recovery};
use crate::run::RunArguments;

const NODE_COUNT: usize = FOLLOWER_COUNT + 1;
/// Excludes the files of range tombstones, without which a node does not start.
const MIN_FILE_BYTES: u64 = 64 << 10;
/// Two passes of the scrub.
const DETECTION_TIMEOUT: Duration = Duration::from_secs(3);

pub fn run_scenario(arguments: &RunArguments) -> Result<()> {
    let serve_arguments = ["--scrub-interval=100ms", "--scrub-period=1s"].map(str::to_owned);
    let mut random = SmallRng::seed_from_u64(arguments.load.seed);
    arguments.with_cluster(
        FOLLOWER_COUNT,
        Topology::Star,
        &serve_arguments,
        |cluster, directory| {
            let load = arguments.load.get_options();
            let inject_faults = |recorder: &Recorder| {
                recorder.expects_damage.store(true, Relaxed);
                (0..NODE_COUNT)
                    .try_for_each(|index| run_round(cluster, recorder, index, &mut random))
            };
            (arguments.check_under_load(cluster, directory, load, inject_faults)).map(drop)
        },
    )
}

/// Damages node `first_index` and the next one.
fn run_round(
    cluster: &Cluster,
    recorder: &Recorder,
    first_index: usize,
    random: &mut SmallRng,
) -> Result<()> {
    let indexes = [first_index, (first_index + 1) % NODE_COUNT];
    let initial_counts = indexes.map(|index| count_repairs(cluster, index));
    for (index, initial_count) in indexes.into_iter().zip(initial_counts) {
        damage_node(cluster, index, initial_count, random)?;
    }
    let start = Instant::now();
    let crashed_indexes = [Some(indexes[1]), Some((first_index + 4) % NODE_COUNT), None];
    let crashed_index = crashed_indexes[first_index % crashed_indexes.len()];
    if let Some(index) = crashed_index {
        recorder.sleep_while_running(Duration::from_millis(random.random_range(0..500)));
        let mut node = cluster.nodes[index].lock();
        node.crash(true)?;
        node.start()?;
    }
    wait_for_recovery(recorder)?;
    for index in indexes {
        let address = cluster.addresses[index];
        let is_healed = wait_until(RECOVERY_TIMEOUT, || {
            let digest = Connection::open(address, RECOVERY_TIMEOUT)?.execute_command("DB.DIGEST");
            Ok(digest.is_ok_and(|reply| !reply.starts_with(b"-"))
                && Info::fetch(address)?.get_number("damaged_file_count")? == 0)
        })?;
        let info = Info::fetch(address)?;
        ensure!(
            is_healed && info.get_number("reseed_count")? == 0,
            "node {index} was not repaired in place: {info:?}"
        );
        println!(
            "  node {index} is intact {:.1?} after the detection, with a crash of {crashed_index:?}; {} repairs so far, {} bytes received since its start",
            start.elapsed(),
            count_repairs(cluster, index),
            info.get_number("repair_received_bytes")?,
        );
    }
    Ok(())
}

/// Flips bits until the node has found one. It never reads an obsolete file that it keeps for reuse.
fn damage_node(
    cluster: &Cluster,
    index: usize,
    repair_count: usize,
    random: &mut SmallRng,
) -> Result<()> {
    let address = cluster.addresses[index];
    let directory = cluster.nodes[index]
        .lock()
        .disk
        .get_data_directory()
        .join("store");
    let is_damaged = wait_until(RECOVERY_TIMEOUT, || {
        Connection::open(address, RECOVERY_TIMEOUT)?.execute_command("DB.CHECKPOINT")?;
        // A merge can remove the chosen file at any time.
        let has_flipped = flip_random_bit(&directory, random).unwrap_or(false);
        let is_detected = || {
            Ok(Info::fetch(address)?.get_number("damaged_file_count")? > 0
                || count_repairs(cluster, index) > repair_count)
        };
        Ok(has_flipped && wait_until(DETECTION_TIMEOUT, is_detected)?)
    })?;
    ensure!(is_damaged, "node {index} has found no flipped bit");
    Ok(())
}

fn count_repairs(cluster: &Cluster, index: usize) -> usize {
    let directory = cluster.nodes[index].lock().disk.get_data_directory();
    fs::read_dir(directory.join("damaged-blocks")).map_or(0, Iterator::count)
}

/// Returns whether a file was long enough.
fn flip_random_bit(directory: &Path, random: &mut SmallRng) -> Result<bool> {
    let mut files = Vec::new();
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        let length = path.metadata()?.len();
        if path.extension() == Some("sst".as_ref()) && length >= MIN_FILE_BYTES {
            files.push((path, length));
        }
    }
    files.sort();
    let Some((path, length)) = files.choose(random) else {
        return Ok(false);
    };
    let file = File::options().read(true).write(true).open(path)?;
    let (offset, mut byte) = (random.random_range(0..*length), [0]);
    file.read_exact_at(&mut byte, offset)?;
    file.write_all_at(&[byte[0] ^ 1 << random.random_range(0..8)], offset)?;
    file.sync_data()?;
    Ok(true)
}
