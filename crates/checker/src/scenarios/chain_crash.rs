//! Power loss at the start, the middle and the commit frame of a 3,000-frame import, under load.
//!
//! The history check shows that no node ever had part of an import and that no small commit was
//! lost. In addition, the followers must drop a broken chain without re-seeding.

use std::slice;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use waybill_faultfs::FaultFileSystem;

use super::FOLLOWER_COUNT;
use crate::cluster::{Cluster, Topology};
use crate::connection::Info;
use crate::faults::crash_nodes;
use crate::load::{
    Client, Commit, Import, LoadOptions, RECOVERY_TIMEOUT, Recorder, Target, count_manifest_parts,
    join_thread, wait_for_recovery,
};
use crate::run::RunArguments;

#[derive(Clone, Copy, Debug, PartialEq)]
enum CrashPoint {
    FirstPart,
    MiddlePart,
    /// The commit frame is written, and its sync has not finished.
    UnsyncedCommitFrame,
    /// The commit frame is synced, and the sync of its witness has not finished.
    UnwitnessedCommitFrame,
    Acknowledgement,
}

const CRASH_POINTS: [CrashPoint; 5] = [
    CrashPoint::FirstPart,
    CrashPoint::MiddlePart,
    CrashPoint::UnsyncedCommitFrame,
    CrashPoint::UnwitnessedCommitFrame,
    CrashPoint::Acknowledgement,
];

pub fn run_scenario(arguments: &RunArguments) -> Result<()> {
    let load = LoadOptions {
        import_interval: None,
        ..arguments.load.get_options()
    };
    let mut random = SmallRng::seed_from_u64(arguments.load.seed);
    arguments.with_cluster(
        FOLLOWER_COUNT,
        Topology::Star,
        &["--log-retention=1GiB".to_owned()],
        |cluster, directory| {
            arguments
                .check_under_load(cluster, directory, load, |recorder| {
                    for point in CRASH_POINTS {
                        let [voters, others] =
                            cluster.wait_for_voters(|| recorder.get_primary().1)?;
                        let crashed = [recorder.get_primary().1, voters[0]];
                        let running = [&voters[1..], &others].concat();
                        let reseed_counts = get_reseed_counts(cluster, &running)?;
                        crash_during_import(cluster, crashed, recorder, load, point, &mut random)
                            .with_context(|| format!("at {point:?}"))?;
                        ensure!(
                            get_reseed_counts(cluster, &running)? == reseed_counts,
                            "a follower re-seeded after the crash at {point:?}"
                        );
                    }
                    Ok(())
                })
                .map(drop)
        },
    )
}

/// `indexes` must be followers that do not crash, because a restart may reset the count.
fn get_reseed_counts(cluster: &Cluster, indexes: &[usize]) -> Result<Vec<u64>> {
    (indexes.iter())
        .map(|&index| Info::fetch(cluster.addresses[index])?.get_number("reseed_count"))
        .collect()
}

/// Cuts the power of the primary and the follower in `indexes` at `point`, and restarts them.
fn crash_during_import(
    cluster: &Cluster,
    indexes: [usize; 2],
    recorder: &Recorder,
    load: LoadOptions,
    point: CrashPoint,
    random: &mut SmallRng,
) -> Result<()> {
    let (start, first_count) = (recorder.get_elapsed(), recorder.get_commit_count());
    thread::sleep(Duration::from_secs(2));
    let part_count = count_manifest_parts(load.import_bytes);
    let sent_count = match point {
        CrashPoint::FirstPart => 1,
        CrashPoint::MiddlePart => part_count.div_ceil(2),
        _ => part_count,
    };
    let mut client = recorder.create_client(Target::Primary);
    let mut import = Import::begin(&mut client).context("IMPORT.BEGIN failed")?;
    let upload_start = recorder.get_elapsed();
    import
        .send_manifest(&mut client, sent_count, load.shipment_count)
        .context("IMPORT.PART failed")?;
    let upload_time = recorder.get_elapsed() - upload_start;
    let rate = (recorder.get_commit_count() - first_count) as f64
        / (recorder.get_elapsed() - start).as_secs_f64();
    let commit = import.build_commit(&mut client, |_, _| {});
    if sent_count == part_count {
        // The primary logs the commit frame only after staging, which a later commit waits for.
        wait_for_recovery(recorder)?;
    }

    let [mut primary, mut follower] = indexes.map(|index| cluster.nodes[index].lock());
    let info = Info::fetch(primary.address)?;
    let (term, is_synchronous) = (
        info.get_number("term")?,
        info.get_number("sync_followers")? > 0,
    );
    let file_system = primary.disk.get_file_system().cloned();
    let mut crash = || crash_nodes(&mut [&mut primary, &mut follower], true, random);
    let reply = match point {
        CrashPoint::FirstPart | CrashPoint::MiddlePart => crash().map(|()| Bytes::new())?,
        CrashPoint::UnsyncedCommitFrame => {
            crash_before_sync(&mut client, &commit, file_system.as_ref(), crash)?
        }
        CrashPoint::UnwitnessedCommitFrame => {
            crash_before_witness(&mut client, &commit, file_system.as_ref(), crash)?
        }
        CrashPoint::Acknowledgement => {
            let reply = client
                .execute_pipeline(slice::from_ref(&commit.request))
                .remove(0);
            ensure!(
                reply.starts_with(b":"),
                "the import failed without a fault: {reply:?}"
            );
            crash().map(|()| reply)?
        }
    };
    let crash_time = recorder.get_elapsed();
    // A synchronous primary can resign over its held sync. The successor then lacks the unshipped frame.
    let mut running_infos = (cluster.addresses.iter()).flat_map(|&address| Info::fetch(address));
    let has_successor = is_synchronous
        && running_infos.any(|info| info.get_number("term").is_ok_and(|other| other > term));
    follower.start()?;
    primary.start()?;
    primary.wait_until_serving()?;
    let restart_time = recorder.get_elapsed() - crash_time;

    let was_acknowledged = reply.starts_with(b":");
    let lsn = client.resolve_commits(slice::from_ref(&commit), vec![reply])[0];
    ensure!(
        lsn.is_none() || sent_count == part_count,
        "an import survived a restart of the primary"
    );
    ensure!(
        lsn.is_some()
            || point != CrashPoint::UnwitnessedCommitFrame
            || file_system.is_none()
            || has_successor,
        "the import is absent: recovery trimmed a synced frame, or the crash preceded its sync"
    );
    ensure!(
        !was_acknowledged || point != CrashPoint::UnwitnessedCommitFrame || file_system.is_none(),
        "the import was acknowledged before the crash"
    );
    wait_for_recovery(recorder)?;
    println!(
        "  {point:?}: {sent_count} of {part_count} parts in {upload_time:.1?} at {rate:.0} commits/s; primary serving after {restart_time:.2?}; import {}",
        match lsn {
            Some(_) if was_acknowledged => "acknowledged and present",
            Some(_) => "unacknowledged and present",
            None => "absent",
        }
    );
    Ok(())
}

/// Calls `crash` during the sync of `commit`'s frame. Without FUSE, the timing is arbitrary.
fn crash_before_sync(
    client: &mut Client,
    commit: &Commit,
    file_system: Option<&FaultFileSystem>,
    crash: impl FnOnce() -> Result<()>,
) -> Result<Bytes> {
    const SYNC_DELAY: Duration = Duration::from_millis(200);
    // Blocks the log writer, so that the commit frame is in the first group after the release.
    let hold = file_system.map(|file_system| file_system.hold_syncs("/wal"));
    // The load starts that blocked group. It must not be the commit that does.
    thread::sleep(Duration::from_millis(50));
    send_commit_during(client, commit, || {
        if let Some(file_system) = file_system {
            thread::sleep(Duration::from_millis(50));
            file_system.delay_syncs("/wal", SYNC_DELAY);
            drop(hold);
            thread::sleep(SYNC_DELAY / 2);
        }
        crash()
    })
}

/// Calls `crash` when `commit`'s frame is synced and no witness covers it.
fn crash_before_witness(
    client: &mut Client,
    commit: &Commit,
    file_system: Option<&FaultFileSystem>,
    crash: impl FnOnce() -> Result<()>,
) -> Result<Bytes> {
    const STEP_TIME: Duration = Duration::from_secs(1);
    // The load starts a first sync of the witness, which must be allowed to finish: the sequencer
    // itself may be waiting in it.
    let hold = file_system.map(|file_system| file_system.hold_syncs("/wal/witness"));
    if let Some((file_system, hold)) = file_system.zip(hold.as_ref()) {
        ensure!(
            hold.wait_until_blocked(RECOVERY_TIMEOUT),
            "the load started no sync of the witness"
        );
        // Syncs can overlap, so one that covers the commit may start at once. Only the crash ends it.
        file_system.delay_syncs("/wal/witness", RECOVERY_TIMEOUT);
    }
    send_commit_during(client, commit, || {
        thread::sleep(STEP_TIME);
        drop(hold);
        thread::sleep(STEP_TIME);
        crash()
    })
}

/// Returns the reply to `commit`, which is empty if `inject_fault` has prevented it.
fn send_commit_during(
    client: &mut Client,
    commit: &Commit,
    inject_fault: impl FnOnce() -> Result<()>,
) -> Result<Bytes> {
    thread::scope(|scope| {
        let sender = scope.spawn(|| client.execute_pipeline(slice::from_ref(&commit.request)));
        inject_fault()?;
        Ok(join_thread(sender).remove(0))
    })
}
