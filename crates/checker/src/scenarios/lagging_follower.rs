//! Followers that fall 2.4 million commits behind resume at the next LSN under load, and one that
//! falls behind the retained log re-seeds.
//!
//! The history check shows that none skips or repeats a commit. In addition, a follower that
//! resumed must not have re-seeded, and its own log must hold every LSN exactly once.

use std::fs;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;

use super::FOLLOWER_COUNT;
use crate::cluster::{Cluster, Node, PRIMARY, Topology};
use crate::connection::{Connection, Info, wait_until};
use crate::load::{LoadOptions, RECOVERY_TIMEOUT, Recorder, wait_for_recovery};
use crate::run::RunArguments;

const LAG_COMMIT_COUNT: f64 = 2_400_000.0;

pub fn run_scenario(arguments: &RunArguments) -> Result<()> {
    let scale = arguments.load.scale;
    // The duration shrinks with the rate, so that a small scale is also quick.
    let lag_count = (LAG_COMMIT_COUNT * scale * scale.min(1.0)).ceil() as u64;
    let load = LoadOptions {
        import_interval: Some(Duration::from_secs(30)),
        ..arguments.load.get_options()
    };
    let serve_arguments = ["--sync-followers=0".to_owned()];
    arguments.with_cluster(
        FOLLOWER_COUNT,
        Topology::Star,
        &serve_arguments,
        |cluster, directory| {
            // The primary keeps its default retention. The followers' default is too small for
            // `check_resumed` to find all the frames that they caught up on.
            for follower in &cluster.nodes[PRIMARY + 1..] {
                follower
                    .lock()
                    .arguments
                    .push("--log-retention=4GiB".to_owned());
            }
            arguments
                .check_under_load(cluster, directory, load, |recorder| {
                    resume_followers(cluster, recorder, lag_count)?;
                    restart_primary_without_follower(cluster, recorder)?;
                    reseed_follower(cluster, recorder)
                })
                .map(drop)
        },
    )
}

/// Holds back three followers, by a partition, a pause and a power loss, for `lag_count` commits.
fn resume_followers(cluster: &Cluster, recorder: &Recorder, lag_count: u64) -> Result<()> {
    let mut followers = [1, 2, 3].map(|index| cluster.nodes[index].lock());
    let infos_before = followers
        .iter()
        .map(|node| Info::fetch(node.address))
        .collect::<Result<Vec<_>>>()?;
    let [partitioned, paused, crashed] = &mut followers;
    let proxy = partitioned.get_proxy();
    proxy.set_partitioned(true);
    paused.send_signal(Signal::STOP)?;
    crashed.crash(true)?;

    let (start, first_count) = (recorder.get_elapsed(), recorder.get_commit_count());
    let is_behind = wait_until(10 * RECOVERY_TIMEOUT, || {
        ensure!(recorder.is_running(), "the load has stopped");
        Ok(recorder.get_commit_count() - first_count >= lag_count)
    })?;
    ensure!(
        is_behind,
        "the primary did not take {lag_count} commits while three followers were unavailable"
    );
    let lag_time = recorder.get_elapsed() - start;
    let reported_lag_ms = Info::fetch(partitioned.address)?.get_number("lag_ms")?;
    ensure!(
        u128::from(reported_lag_ms) >= lag_time.as_millis() / 2,
        "lag_ms is {reported_lag_ms} after a partition of {lag_time:?}"
    );

    proxy.set_partitioned(false);
    paused.send_signal(Signal::CONT)?;
    crashed.start()?;
    let catch_up_time = wait_for_recovery(recorder)?;
    println!(
        "  3 followers fell {lag_count} commits behind in {lag_time:.1?}, and caught up under load in {catch_up_time:.1?}"
    );
    for (follower, before) in followers.iter_mut().zip(infos_before) {
        check_resumed(follower, &before)
            .with_context(|| format!("the follower at {}", follower.address))?;
    }
    wait_for_recovery(recorder).map(drop)
}

fn check_resumed(follower: &mut Node, before: &Info) -> Result<()> {
    let after = Info::fetch(follower.address)?;
    ensure!(
        after.get_number("reseed_count")? <= before.get_number("reseed_count")?,
        "it re-seeded: {after:?}"
    );
    follower.shut_down()?;
    let (mut first_lsn, mut last_lsn, mut frame_count, mut is_ascending) = (u64::MAX, 0, 0, true);
    follower.visit_frames(|frame| {
        is_ascending &= frame.lsn > last_lsn;
        (first_lsn, last_lsn, frame_count) = (first_lsn.min(frame.lsn), frame.lsn, frame_count + 1);
    })?;
    let expected = before.get_number("applied_lsn")? + 1..=after.get_number("applied_lsn")?;
    let is_complete = first_lsn <= *expected.start() && last_lsn >= *expected.end();
    ensure!(
        is_complete && is_ascending && frame_count == last_lsn - first_lsn + 1,
        "its log has {frame_count} frames from LSN {first_lsn} to {last_lsn}, expected each of {expected:?} once"
    );
    follower.start()
}

/// Stops the primary and the last follower together. The primary must wait until that one returns.
fn restart_primary_without_follower(cluster: &Cluster, recorder: &Recorder) -> Result<()> {
    let [mut primary, mut follower] =
        [PRIMARY, FOLLOWER_COUNT].map(|index| cluster.nodes[index].lock());
    primary.crash(true)?;
    follower.crash(true)?;
    primary.start()?;
    primary.check_wait_for_follower(&follower, RECOVERY_TIMEOUT)?;
    follower.start()?;
    wait_for_recovery(recorder).map(drop)
}

/// Stops the last follower until a primary with minimal retention has dropped its next LSN.
fn reseed_follower(cluster: &Cluster, recorder: &Recorder) -> Result<()> {
    let (mut primary, mut follower) = (
        cluster.nodes[PRIMARY].lock(),
        cluster.nodes[FOLLOWER_COUNT].lock(),
    );
    follower.crash(true)?;
    let follower_lsn = Info::fetch(primary.address)?.get_number("durable_lsn")?;
    // A follower blocks no restart once the primary has dropped it from the set in its node file.
    // That file then names it only once, as a voter.
    let node_file_path = primary.disk.get_data_directory().join("node");
    let address = follower.address.to_string();
    let is_dropped = wait_until(RECOVERY_TIMEOUT, || {
        Ok(fs::read(&node_file_path)
            .is_ok_and(|bytes| String::from_utf8_lossy(&bytes).matches(&address).count() == 1))
    })?;
    ensure!(
        is_dropped,
        "{node_file_path:?} still names the stopped follower at {address}"
    );
    primary.shut_down()?;
    primary.arguments.push("--log-retention=1MiB".to_owned());
    primary.start()?;
    primary.wait_until_serving()?;
    let mut connection = Connection::open(primary.address, RECOVERY_TIMEOUT)?;
    let is_truncated = wait_until(RECOVERY_TIMEOUT, || {
        connection.execute_command("DB.CHECKPOINT")?;
        ensure!(
            recorder.sleep_while_running(Duration::from_secs(1)),
            "the load has stopped"
        );
        Ok(Info::fetch(primary.address)?.get_number("first_retained_lsn")? > follower_lsn + 1)
    })?;
    ensure!(
        is_truncated,
        "the primary still retains LSN {follower_lsn} for a stopped follower"
    );

    follower.start()?;
    let reseed_time = wait_for_recovery(recorder)?;
    let info = Info::fetch(follower.address)?;
    ensure!(
        info.get_number("reseed_count")? > 0,
        "the follower caught up without its missing frames: {info:?}"
    );
    println!(
        "  1 follower fell behind the retained log, and re-seeded under load in {reseed_time:.1?}"
    );
    Ok(())
}
