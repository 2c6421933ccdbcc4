//! A 20 GB log that recovery must replay: a torn tail is trimmed, and a flipped bit in synced
//! history halts recovery and stops streaming.
//!
//! The log is too large for memory, so this runs on plain directories and without a history. The
//! state is compared by its digest and by a counter that every commit increments.
//!
//! Two steps recreate, from outside, disks that a crash can leave. Restoring the empty checkpoint
//! store makes recovery replay the whole log. Restoring an earlier witness makes the frames after
//! it unsynced, so the same damaged bytes can be offered once as a torn tail and once as corruption.

use std::collections::BTreeMap;
use std::fs::{self, OpenOptions};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::cluster::{CORRUPTION_STATUS, Cluster, Frame, Node, Topology, copy_directory};
use crate::connection::{Connection, Info, wait_until};
use crate::load::{RECOVERY_TIMEOUT, generate_text, join_thread};
use crate::resp::{Request, Value, format_message, parse_number};
use crate::run::RunArguments;

const LOG_BYTES: f64 = 20e9;
const MEMORY_LIMIT_BYTES: u64 = 1 << 30;
const WRITER_COUNT: u64 = 4;
const PIPELINE_LENGTH: u64 = 64;
const VALUE_BYTES: u64 = 4000;
const KEY_COUNT: u64 = 100_000;

/// What a node holds.
#[derive(Debug, PartialEq)]
struct State {
    digest: String,
    commit_count: u64,
}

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
        &[format!("--memory-limit={}MiB", MEMORY_LIMIT_BYTES >> 20)],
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
            check_recovery(&mut primary, &log, &mut random)?;
            check_streaming(cluster, &mut primary, &mut follower, &log, &mut random)
        },
    )
}

struct Log {
    /// The first frame of the log, one in the middle, and the last acknowledged one.
    synced_frames: [Frame; 3],
    /// The frame after the stopped follower's last one, one in the middle, and the last of `state`.
    streamed_frames: [Frame; 3],
    /// The first frame after `state` and `early_witness`.
    tail_frame: Frame,
    early_witness: Vec<(PathBuf, Vec<u8>)>,
    state: State,
}

/// Leaves both nodes killed, and the follower near the start of the log.
fn write_log(
    primary: &mut Node,
    follower: &mut Node,
    log_bytes: u64,
    random: &mut SmallRng,
) -> Result<Log> {
    primary.start()?;
    primary.wait_until_serving()?;
    let mut connection = Connection::open(primary.address, RECOVERY_TIMEOUT)?;
    connection.execute_command("TABLE.CREATE rows value BYTES count INT")?;
    follower.start()?;
    let follower_lsn = follower.wait_until_serving()?.get_number("durable_lsn")?;
    follower.shut_down()?;

    let start = Instant::now();
    let batch_count = log_bytes.div_ceil(WRITER_COUNT * PIPELINE_LENGTH * VALUE_BYTES);
    thread::scope(|scope| {
        let address = primary.address;
        let spawn_writer = |_| {
            let mut random = SmallRng::from_rng(random);
            scope.spawn(move || {
                commit_batches(
                    &mut Connection::open(address, RECOVERY_TIMEOUT)?,
                    batch_count,
                    &mut random,
                )
            })
        };
        let writers: Vec<_> = (0..WRITER_COUNT).map(spawn_writer).collect();
        writers.into_iter().try_for_each(join_thread)
    })?;
    let state = read_state(primary)?;
    let commit_count = batch_count * WRITER_COUNT * PIPELINE_LENGTH;
    ensure!(
        state.commit_count == commit_count,
        "the counter is {} after {commit_count} commits",
        state.commit_count
    );
    let state_lsn = Info::fetch(primary.address)?.get_number("applied_lsn")?;

    let mut early_witness = Vec::new();
    for path in list_files(&primary.disk.get_data_directory().join("wal"))?.into_keys() {
        if path
            .file_name()
            .is_some_and(|name| name.to_string_lossy().contains("witness"))
        {
            early_witness.push((path.clone(), fs::read(path)?));
        }
    }
    ensure!(
        !early_witness.is_empty(),
        "no file in wal/ has \"witness\" in its name"
    );
    commit_batches(&mut connection, 1, random)?;
    primary.crash(false)?;

    let (mut frames, mut last_frame, mut frame_bytes) = (BTreeMap::new(), None, 0);
    let middle_lsn = (follower_lsn + state_lsn) / 2;
    primary.visit_frames(|frame| {
        frame_bytes += frame.length;
        if [1, follower_lsn + 1, middle_lsn, state_lsn, state_lsn + 1].contains(&frame.lsn) {
            frames.insert(frame.lsn, frame.clone());
        }
        last_frame = Some(frame);
    })?;
    println!(
        "  wrote {commit_count} commits, {:.2} GB of frames, in {:.1?}",
        frame_bytes as f64 / 1e9,
        start.elapsed()
    );
    let get_frame = |lsn| {
        frames
            .get(&lsn)
            .cloned()
            .with_context(|| format!("the log has no frame with LSN {lsn}"))
    };
    Ok(Log {
        synced_frames: [
            get_frame(1)?,
            get_frame(middle_lsn)?,
            last_frame.context("the log is empty")?,
        ],
        streamed_frames: [
            get_frame(follower_lsn + 1)?,
            get_frame(middle_lsn)?,
            get_frame(state_lsn)?,
        ],
        tail_frame: get_frame(state_lsn + 1)?,
        early_witness,
        state,
    })
}

fn commit_batches(
    connection: &mut Connection,
    batch_count: u64,
    random: &mut SmallRng,
) -> Result<()> {
    for _ in 0..batch_count {
        let build_commit = |_| {
            let mut request = Request::new("COMMIT - INCR rows counter count 1 PUT rows");
            request
                .add_number(random.random_range(0..KEY_COUNT))
                .add_words("1 value");
            request
                .add_bytes(generate_text(random, VALUE_BYTES as usize))
                .encode()
        };
        let requests: Vec<_> = (0..PIPELINE_LENGTH).map(build_commit).collect();
        connection.send_requests(&requests)?;
        for _ in &requests {
            let reply = connection.receive_reply()?;
            ensure!(
                reply.starts_with(b":"),
                "a commit failed: {}",
                format_message(&reply)
            );
        }
    }
    Ok(())
}

fn read_state(node: &Node) -> Result<State> {
    let mut connection = Connection::open(node.address, RECOVERY_TIMEOUT)?;
    let reply = connection.execute_command("READ GET rows counter")?;
    let reply = Value::parse(&reply)?;
    let [row] = reply.as_tuple::<2>()?[1].as_tuple()?;
    let [_column, count] = row.as_tuple::<3>()?[2].as_tuple()?;
    let digest = connection.execute_command("DB.DIGEST")?;
    Ok(State {
        commit_count: parse_number(count.as_bytes()?)?,
        digest: Value::parse(&digest)?.as_tuple::<2>()?[1]
            .as_bytes()?
            .escape_ascii()
            .to_string(),
    })
}

/// Returns the length and modification time of each file below `directory`.
fn list_files(directory: &Path) -> Result<BTreeMap<PathBuf, (u64, SystemTime)>> {
    let mut files = BTreeMap::new();
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let metadata = entry.metadata()?;
        if metadata.is_dir() {
            files.append(&mut list_files(&entry.path())?);
        } else {
            files.insert(entry.path(), (metadata.len(), metadata.modified()?));
        }
    }
    Ok(files)
}

fn get_file_name(frame: &Frame) -> Result<&str> {
    let name = frame.file.file_name().and_then(|name| name.to_str());
    name.with_context(|| format!("{frame:?} has no file name"))
}

/// Flipping the same bit again repairs the frame.
fn flip_bit(node: &Node, frame: &Frame, bit_index: u64) -> Result<()> {
    let file = OpenOptions::new()
        .read(true)
        .write(true)
        .open(node.disk.get_data_directory().join(&frame.file))?;
    let (mut byte, offset) = ([0], frame.offset + bit_index / 8);
    file.read_exact_at(&mut byte, offset)?;
    file.write_all_at(&[byte[0] ^ (1 << (bit_index % 8))], offset)?;
    Ok(file.sync_data()?)
}

/// Recovery must exit with the corruption status, name the file, offset and LSN, and change no file.
fn expect_halt(primary: &mut Node, frame: &Frame) -> Result<()> {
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
        output.contains(file_name) && names_number(frame.offset) && names_number(frame.lsn),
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

/// Leaves the primary serving `log.state`.
fn check_recovery(primary: &mut Node, log: &Log, random: &mut SmallRng) -> Result<()> {
    for frame in &log.synced_frames {
        let bit_index = random.random_range(0..frame.length * 8);
        flip_bit(primary, frame, bit_index)?;
        expect_halt(primary, frame)?;
        flip_bit(primary, frame, bit_index)?;
    }

    // One sector of the tail's first frame is lost, and the frames after it are intact.
    let segment = OpenOptions::new()
        .write(true)
        .open(primary.disk.get_data_directory().join(&log.tail_frame.file))?;
    segment.write_all_at(&[0; 512], (log.tail_frame.offset + 1).next_multiple_of(512))?;
    segment.sync_data()?;
    expect_halt(primary, &log.tail_frame)?;
    for (path, contents) in &log.early_witness {
        OpenOptions::new()
            .write(true)
            .open(path)?
            .write_all_at(contents, 0)?;
    }
    let start = Instant::now();
    primary.start()?;
    let is_serving = wait_until(10 * RECOVERY_TIMEOUT, || primary.check_health())?;
    ensure!(
        is_serving,
        "recovery did not finish{}",
        primary.read_last_output()
    );
    let (duration, peak_bytes) = (
        start.elapsed(),
        primary
            .measure_peak_memory()
            .context("cannot read the peak memory")?,
    );
    let state = read_state(primary)?;
    ensure!(
        state == log.state,
        "recovery gave {state:?}, expected {:?}",
        log.state
    );
    println!(
        "  the same damage in an unsynced tail was trimmed; replay took {duration:.1?} and {} MiB of memory",
        peak_bytes >> 20
    );
    ensure!(
        peak_bytes <= MEMORY_LIMIT_BYTES,
        "recovery used {peak_bytes} bytes with a memory limit of {MEMORY_LIMIT_BYTES}"
    );
    Ok(())
}

/// The follower must stop before each damaged frame with an error on both sides, without a re-seed,
/// and must continue once the frame is repaired and both nodes are restarted.
fn check_streaming(
    cluster: &Cluster,
    primary: &mut Node,
    follower: &mut Node,
    log: &Log,
    random: &mut SmallRng,
) -> Result<()> {
    // After this, recovery no longer needs the frames that will be damaged.
    Connection::open(primary.address, RECOVERY_TIMEOUT)?.execute_command("DB.CHECKPOINT")?;
    for frame in &log.streamed_frames {
        primary.shut_down()?;
        primary.start()?;
        primary.wait_until_serving()?;
        let bit_index = random.random_range(0..frame.length * 8);
        flip_bit(primary, frame, bit_index)?;
        follower.start()?;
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
            follower_lsn < frame.lsn && infos[1].get_number("reseed_count")? == 0,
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
        flip_bit(primary, frame, bit_index)?;
    }
    primary.shut_down()?;
    follower.start()?;
    primary.start()?;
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
