//! A 20 GB log that recovery must replay: a torn tail is trimmed, and a flipped bit in synced
//! history halts recovery and stops streaming.
//!
//! The log is too large for memory, so this runs on plain directories and without a history. The
//! state is compared by its digest and by a counter that every commit increments.
//!
//! Two steps recreate, from outside, disks that a crash can leave. Restoring the empty checkpoint
//! store makes recovery replay the whole log. Restoring an earlier witness makes the frames after
//! it unsynced, so the same damaged bytes can be offered once as a torn tail and once as corruption.

mod setup;

use std::fs::{self, OpenOptions};
use std::os::unix::fs::FileExt;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use waybill_testkit::{DumpedFrame, copy_directory};

use crate::cluster::{CORRUPTION_STATUS, Cluster, Node, Topology};
use crate::connection::{Connection, Info, wait_until};
use crate::load::RECOVERY_TIMEOUT;
use crate::run::RunArguments;
use setup::{Log, list_files, read_state, write_log};

const LOG_BYTES: f64 = 20e9;

pub fn run_scenario(arguments: &RunArguments) -> Result<()> {
    let arguments = RunArguments {
        no_fuse: true,
        ..arguments.clone()
    };
    let log_bytes = (LOG_BYTES * arguments.load.scale) as u64;
    let mut random = SmallRng::seed_from_u64(arguments.load.seed);
    arguments.with_cluster(
        1,
        Topology::Star,
        &["--memory-limit=1GiB".to_owned()],
        |cluster, directory| {
            let (mut primary, mut follower) = (cluster.nodes[0].lock(), cluster.nodes[1].lock());
            primary.arguments.push(format!(
                "--log-retention={}MiB",
                2 * (log_bytes >> 20) + 1024
            ));
            follower.arguments.push("--log-retention=64MiB".to_owned());
            let empty_store = directory.join("empty-store");
            copy_directory(
                &primary.disk.get_data_directory().join("store"),
                &empty_store,
            )?;
            let log = write_log(&mut primary, &mut follower, log_bytes, &mut random)?;
            let store = primary.disk.get_data_directory().join("store");
            fs::remove_dir_all(&store)?;
            copy_directory(&empty_store, &store)?;
            check_recovery(&mut primary, &follower, &log, &mut random)?;
            check_streaming(cluster, &mut primary, &mut follower, &log, &mut random)
        },
    )
}

fn get_file_name(frame: &DumpedFrame) -> Result<&str> {
    let name = frame.path.file_name().and_then(|name| name.to_str());
    name.with_context(|| format!("{frame:?} has no file name"))
}

/// Recovery must exit with the corruption status, name the file, offset and LSN, and change no file.
fn expect_halt(primary: &mut Node, frame: &DumpedFrame) -> Result<()> {
    let data_directory = primary.disk.get_data_directory();
    let list_data = || -> Result<_> {
        Ok([
            list_files(&data_directory.join("wal"))?,
            list_files(&data_directory.join("store"))?,
        ])
    };
    let (files, start) = (list_data()?, Instant::now());
    primary.start()?;
    let status = primary.wait_for_exit()?;
    let output = primary.read_last_output();
    ensure!(
        status.code() == Some(CORRUPTION_STATUS),
        "damage to {frame:?} gave {status}{output}"
    );
    let file_name = get_file_name(frame)?;
    let names_number = |number: u64| {
        output
            .split(|character: char| !character.is_ascii_digit())
            .any(|word| word == number.to_string())
    };
    ensure!(
        output.contains(file_name)
            && names_number(frame.offset)
            && names_number(frame.first_stored_lsn),
        "the error does not name {frame:?}{output}"
    );
    ensure!(
        list_data()? == files,
        "recovery changed a file before it halted at {frame:?}"
    );
    println!(
        "  damage to the synced {} frame at LSN {} halted recovery after {:.1?}",
        frame.kind,
        frame.lsn,
        start.elapsed()
    );
    Ok(())
}

/// Leaves the primary recovered, and waiting for the stopped `follower`.
fn check_recovery(
    primary: &mut Node,
    follower: &Node,
    log: &Log,
    random: &mut SmallRng,
) -> Result<()> {
    for frame in &log.synced_frames {
        let bit_index = random.random_range(0..frame.length * 8);
        frame.flip_bit_at(bit_index)?;
        expect_halt(primary, frame)?;
        frame.flip_bit_at(bit_index)?;
    }

    // One sector of the tail's first frame is lost, and the frames after it are intact.
    let segment = OpenOptions::new().write(true).open(&log.tail_frame.path)?;
    segment.write_all_at(&[0; 512], (log.tail_frame.offset + 1).next_multiple_of(512))?;
    segment.sync_data()?;
    expect_halt(primary, &log.tail_frame)?;
    for (path, contents) in &log.early_witness {
        OpenOptions::new()
            .write(true)
            .open(path)?
            .write_all_at(contents, 0)?;
    }
    primary.start()?;
    let duration = primary.check_wait_for_follower(follower, 10 * RECOVERY_TIMEOUT)?;
    let peak_bytes = primary
        .measure_peak_memory()
        .context("cannot read the peak memory")?;
    println!(
        "  the same damage in an unsynced tail was trimmed; replay took {duration:.1?} and {} MiB of memory",
        peak_bytes >> 20
    );
    Ok(())
}

/// The primary must serve `log.state` once the follower runs.
/// The follower must stop before each damaged frame with an error on both sides, without a re-seed,
/// and must continue once the frame is repaired and both nodes are restarted.
fn check_streaming(
    cluster: &Cluster,
    primary: &mut Node,
    follower: &mut Node,
    log: &Log,
    random: &mut SmallRng,
) -> Result<()> {
    for frame in &log.streamed_frames {
        let bit_index = random.random_range(0..frame.length * 8);
        frame.flip_bit_at(bit_index)?;
        follower.start()?;
        primary.wait_until_serving()?;
        let state = read_state(primary)?;
        ensure!(
            state == log.state,
            "recovery gave {state:?}, expected {:?}",
            log.state
        );
        let file_name = get_file_name(frame)?;
        let reports_damage = |&address| {
            Info::fetch(address).is_ok_and(|info| info.get_text("last_error").contains(file_name))
        };
        let has_stopped = wait_until(2 * RECOVERY_TIMEOUT, || {
            Ok(cluster.addresses.iter().all(reports_damage))
        })?;
        thread::sleep(Duration::from_secs(1));
        let infos = [
            Info::fetch(primary.address)?,
            Info::fetch(follower.address)?,
        ];
        ensure!(
            has_stopped && cluster.addresses.iter().all(reports_damage),
            "expected a persistent error about {frame:?}: {infos:?}"
        );
        let follower_lsn = infos[1].get_number("durable_lsn")?;
        ensure!(
            follower_lsn < frame.first_stored_lsn && infos[1].get_number("reseed_count")? == 0,
            "the follower passed {frame:?}: {infos:?}"
        );
        ensure!(
            read_state(primary)? == log.state,
            "the primary's state changed after damage to {frame:?}"
        );
        println!(
            "  damage at LSN {} stopped the stream, with the follower at LSN {follower_lsn}",
            frame.lsn
        );
        follower.crash(false)?;
        frame.flip_bit_at(bit_index)?;
        // After this, recovery does not need the frames that will be damaged.
        Connection::open(primary.address, RECOVERY_TIMEOUT)?.execute_command("DB.CHECKPOINT")?;
        primary.shut_down()?;
        primary.start()?;
        primary.check_wait_for_follower(follower, RECOVERY_TIMEOUT)?;
    }
    follower.start()?;
    follower.wait_until_serving()?;
    let state = read_state(follower)?;
    ensure!(
        state == log.state,
        "the follower has {state:?}, expected {:?}",
        log.state
    );
    println!("  after the repair, the follower has the primary's digest");
    Ok(())
}
