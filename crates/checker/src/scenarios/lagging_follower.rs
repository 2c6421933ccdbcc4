//! Followers that fall 2.4 million commits behind resume at the next LSN under load, and one that
//! falls behind the retained log re-seeds.
//!
//! The history check shows that none skips or repeats a commit. In addition, a follower that
//! resumed must not have re-seeded, and its own log must hold every LSN exactly once.

use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;

use super::FOLLOWER_COUNT;
use crate::cluster::{Cluster, Node, PRIMARY, Topology};
use crate::connection::{Connection, Info, wait_until};
use crate::load::{LoadOptions, RECOVERY_TIMEOUT, Recorder, wait_for_recovery};
use crate::run::RunArguments;

const LAG_COMMIT_COUNT: f64 = 2_400_000.0;
/// Four default election timeouts. After one, an asynchronous primary drops an absent follower.
const DROP_DURATION: Duration = Duration::from_secs(3);

pub fn run_scenario(arguments: &RunArguments) -> Result<()> {
    ensure!(
        arguments.sync_followers <= Some(1),
        "three of four followers lag, so --sync-followers must be at most 1"
    );
    let scale = arguments.load.scale;
    // The duration shrinks with the rate, so that a small scale is also quick.
    let lag_count = (LAG_COMMIT_COUNT * scale * scale.min(1.0)).ceil() as u64;
    let load = LoadOptions {
        import_interval: Some(Duration::from_secs(30)),
        ..arguments.load.get_options()
    };
    arguments.with_cluster(FOLLOWER_COUNT, Topology::Star, &[], |cluster, directory| {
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
                if !arguments.is_synchronous() {
                    restart_primary_without_follower(cluster, recorder)?;
                }
                reseed_follower(cluster, recorder)
            })
            .map(drop)
    })
}

/// Returns three followers without which commits continue, those without a vote first.
fn list_dispensable_followers(cluster: &Cluster, recorder: &Recorder) -> Result<[usize; 3]> {
    let [voters, others] = cluster.wait_for_voters(|| recorder.get_primary().1)?;
    let followers = [others, voters].concat();
    Ok(std::array::from_fn(|index| followers[index]))
}

/// Holds back three followers, by a partition, a pause and a power loss, for `lag_count` commits.
fn resume_followers(cluster: &Cluster, recorder: &Recorder, lag_count: u64) -> Result<()> {
    let mut followers =
        list_dispensable_followers(cluster, recorder)?.map(|index| cluster.nodes[index].lock());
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

/// Stops an asynchronous primary and the last follower together. The primary must wait until that one returns.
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

/// Stops a follower until the other nodes, with minimal retention, have dropped its next LSN.
fn reseed_follower(cluster: &Cluster, recorder: &Recorder) -> Result<()> {
    let [index, ..] = list_dispensable_followers(cluster, recorder)?;
    let mut follower = cluster.nodes[index].lock();
    follower.crash(true)?;
    let get_primary_address = || cluster.addresses[recorder.get_primary().1];
    let follower_lsn = Info::fetch(get_primary_address())?.get_number("durable_lsn")?;
    // From then on, the stopped follower must block no restart of the primary.
    thread::sleep(DROP_DURATION);
    for other_index in (0..cluster.nodes.len()).filter(|&other| other != index) {
        let mut node = cluster.nodes[other_index].lock();
        node.shut_down()?;
        (node.arguments).retain(|argument| !argument.starts_with("--log-retention="));
        node.arguments.push("--log-retention=1MiB".to_owned());
        node.start()?;
        node.wait_until_serving()?;
    }
    let is_truncated = wait_until(RECOVERY_TIMEOUT, || {
        ensure!(
            recorder.sleep_while_running(Duration::from_secs(1)),
            "the load has stopped"
        );
        let mut is_truncated = true;
        for &address in (cluster.addresses.iter()).filter(|&&other| other != follower.address) {
            Connection::open(address, RECOVERY_TIMEOUT)?.execute_command("DB.CHECKPOINT")?;
            is_truncated &=
                Info::fetch(address)?.get_number("first_retained_lsn")? > follower_lsn + 1;
        }
        Ok(is_truncated)
    })?;
    ensure!(
        is_truncated,
        "a node still retains LSN {follower_lsn} for a stopped follower"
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
