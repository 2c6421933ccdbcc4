//! A follower that is beyond the primary's retained log catches up from a continuous backup under
//! load: after power losses, of which some interrupt the catch-up, and after a partition.
//!
//! The history check shows that it skips and repeats no commit. In addition, it must not re-seed.

use std::fs::{self, File};
use std::net::SocketAddr;
use std::process::Command;
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use waybill_testkit::Process;

use super::FOLLOWER_COUNT;
use crate::cluster::{Cluster, Node, PRIMARY, Topology};
use crate::connection::{Connection, Info, wait_until};
use crate::load::{RECOVERY_TIMEOUT, Recorder, wait_for_recovery};
use crate::run::RunArguments;

/// It has the default retention, so the backup has no gap.
const SOURCE_INDEX: usize = 1;
/// The time covers the interval and the lag of the backup.
const RETENTION_ARGUMENTS: [&str; 2] = ["--log-retention=1MiB", "--log-retention-time=8s"];
const CRASH_COUNT: usize = 4;

pub fn run_scenario(arguments: &RunArguments) -> Result<()> {
    let mut random = SmallRng::seed_from_u64(arguments.load.seed);
    arguments.with_cluster(FOLLOWER_COUNT, Topology::Star, &[], |cluster, directory| {
        let repository = format!("--repository={}", directory.join("repository").display());
        (cluster.nodes[PRIMARY].lock().arguments).extend(RETENTION_ARGUMENTS.map(str::to_owned));
        (cluster.nodes[FOLLOWER_COUNT].lock().arguments)
            .extend([repository.clone(), "--no-vote".to_owned()]);
        let inject_faults = |recorder: &Recorder| {
            let _backup = Process::spawn(
                Command::new(&arguments.binary)
                    .args(["backup", "--continuous", "--no-discovery", &repository])
                    .arg(format!("--address={}", cluster.addresses[SOURCE_INDEX]))
                    .arg(format!("--spool-dir={}", directory.display()))
                    .stderr(File::create(directory.join("backup.log"))?),
            )?;
            wait_for_backup(cluster, 0)?;
            let follower = &mut *cluster.nodes[FOLLOWER_COUNT].lock();
            check_outage(cluster, recorder, follower, &mut random)?;
            check_partition(cluster, recorder, follower)
        };
        let load = arguments.load.get_options();
        (arguments.check_under_load(cluster, directory, load, inject_faults)).map(drop)
    })
}

fn check_outage(
    cluster: &Cluster,
    recorder: &Recorder,
    follower: &mut Node,
    random: &mut SmallRng,
) -> Result<()> {
    let output_length = fs::read(&follower.output_path)?.len();
    follower.crash(true)?;
    truncate_log(cluster, recorder)?;
    for _ in 0..CRASH_COUNT {
        follower.start()?;
        recorder.sleep_while_running(Duration::from_millis(random.random_range(0..500)));
        follower.crash(true)?;
    }
    follower.start()?;
    check_catch_up(recorder, follower, output_length)
}

fn check_partition(cluster: &Cluster, recorder: &Recorder, follower: &Node) -> Result<()> {
    let output_length = fs::read(&follower.output_path)?.len();
    follower.get_proxy().set_partitioned(true);
    // Until then, the connection's buffers take further frames.
    let is_dropped = wait_until(RECOVERY_TIMEOUT, || {
        Ok(read_number(cluster.addresses[PRIMARY], "follower_count")? < FOLLOWER_COUNT as u64)
    })?;
    ensure!(is_dropped, "the primary keeps its partitioned follower");
    truncate_log(cluster, recorder)?;
    follower.get_proxy().set_partitioned(false);
    check_catch_up(recorder, follower, output_length)
}

/// Waits until only the backup has the primary's next frame.
fn truncate_log(cluster: &Cluster, recorder: &Recorder) -> Result<()> {
    let address = cluster.addresses[PRIMARY];
    let next_lsn = read_number(address, "durable_lsn")? + 1;
    let is_truncated = wait_until(RECOVERY_TIMEOUT, || {
        ensure!(
            recorder.sleep_while_running(Duration::from_secs(1)),
            "the load has stopped"
        );
        Connection::open(address, RECOVERY_TIMEOUT)?.execute_command("DB.CHECKPOINT")?;
        Ok(read_number(address, "first_retained_lsn")? > next_lsn)
    })?;
    ensure!(is_truncated, "the primary still retains LSN {next_lsn}");
    wait_for_backup(cluster, read_number(address, "durable_lsn")?)
}

fn wait_for_backup(cluster: &Cluster, lsn: u64) -> Result<()> {
    let is_archived = wait_until(RECOVERY_TIMEOUT, || {
        let backup_lsn = read_number(cluster.addresses[SOURCE_INDEX], "backup_lsn");
        Ok(backup_lsn.is_ok_and(|backup_lsn| backup_lsn > lsn))
    })?;
    ensure!(is_archived, "the backup has not passed LSN {lsn}");
    Ok(())
}

/// Judges what the follower has logged after its first `output_length` bytes.
fn check_catch_up(recorder: &Recorder, follower: &Node, output_length: usize) -> Result<()> {
    let duration = wait_for_recovery(recorder)?;
    let output = fs::read(&follower.output_path)?;
    let output = String::from_utf8_lossy(&output[output_length..]);
    ensure!(
        output.contains("catching up from the repository")
            && !output.contains("copying a checkpoint"),
        "the follower has not caught up from the repository alone:\n{output}"
    );
    println!(
        "  1 follower fell behind the retained log, and caught up from the backup in {duration:.1?}"
    );
    Ok(())
}

fn read_number(address: SocketAddr, field: &str) -> Result<u64> {
    Info::fetch(address)?.get_number(field)
}
