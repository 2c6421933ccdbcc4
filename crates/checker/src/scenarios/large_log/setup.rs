//! Writes the large log, and records the frames and the state that the checks need.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use waybill_testkit::DumpedFrame;

use crate::cluster::Node;
use crate::connection::{Connection, Info};
use crate::load::{RECOVERY_TIMEOUT, generate_text, join_thread};
use crate::resp::{Request, Value, format_message, parse_number};

const WRITER_COUNT: u64 = 4;
const PIPELINE_LENGTH: u64 = 64;
const VALUE_BYTES: u64 = 4000;
/// Each character of a value has six random bits, so a packed one is no shorter than this.
const STORED_VALUE_BYTES: u64 = VALUE_BYTES * 6 / 8;
const KEY_COUNT: u64 = 100_000;

/// What a node holds.
#[derive(Debug, PartialEq)]
pub struct State {
    digest: String,
    commit_count: u64,
}

pub struct Log {
    /// The first frame of the log, one in the middle, and the last acknowledged one.
    pub synced_frames: [DumpedFrame; 3],
    /// The frame after the stopped follower's last one, one in the middle, and the last of `state`.
    pub streamed_frames: [DumpedFrame; 3],
    /// The first frame after `state` and `early_witness`.
    pub tail_frame: DumpedFrame,
    pub early_witness: Vec<(PathBuf, Vec<u8>)>,
    pub state: State,
}

/// Leaves both nodes killed, and the follower near the start of the log.
pub fn write_log(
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
    let mut follower_lsn = follower.wait_until_serving()?.get_number("durable_lsn")?;
    follower.shut_down()?;
    // A membership frame may have reached it meanwhile.
    follower.visit_frames(|frame| follower_lsn = frame.lsn)?;

    let start = Instant::now();
    let batch_count = log_bytes.div_ceil(WRITER_COUNT * PIPELINE_LENGTH * STORED_VALUE_BYTES);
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
        if frame.lsn == frame.first_stored_lsn {
            frame_bytes += frame.length;
        }
        let lsns = [follower_lsn + 1, middle_lsn, state_lsn, state_lsn + 1];
        if frames.is_empty() || lsns.contains(&frame.lsn) {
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
            (frames.values().next().cloned()).context("the log is empty")?,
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

pub fn read_state(node: &Node) -> Result<State> {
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
pub fn list_files(directory: &Path) -> Result<BTreeMap<PathBuf, (u64, SystemTime)>> {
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
