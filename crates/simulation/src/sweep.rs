//! Repeats one small scenario with a fault at each of its I/O steps in turn.
//!
//! The scenario initializes a primary, seeds a follower, commits and imports, cuts the follower off
//! until the log is truncated, and re-seeds it.

use std::time::Duration;

use waybill_replication::WaitReason;

use crate::faults::{FAILING_OPERATIONS, choose_disk_fault};
use crate::world::World;
use crate::{
    Cluster, Counters, CrashKind, DiskFault, Failure, NodeIndex, Result, Settings, run_cases,
};

const PRIMARY: NodeIndex = 0;
const FOLLOWER: NodeIndex = 1;

/// Returns the settings of a primary and a follower with few and small rows.
pub(crate) fn create_small_settings(seed: u64) -> Settings {
    let mut settings = Settings {
        upstreams: vec![None, Some(PRIMARY)],
        client_count: 1,
        importer_count: 1,
        key_count: 16,
        key_padding_bytes: 0,
        max_value_bytes: 32,
        chained_commit_interval: u32::MAX,
        max_step_time: Duration::from_millis(1),
        ..Settings::from_seed(seed)
    };
    settings.database.checkpoint_interval_bytes = 1 << 10;
    settings.database.log_retention_bytes = 0;
    settings.database.log.segment_size_bytes = 16 << 10;
    settings.database.import_timeout = Duration::from_millis(100);
    settings
}

/// Injects a kill, a power loss and an I/O error at every `stride`-th I/O step of each node. A
/// second fault then interrupts the recovery at a random step.
pub fn sweep_disk_faults(seed: u64, stride: u64, thread_count: usize) -> Result<Counters, Failure> {
    let crashes = [CrashKind::Kill, CrashKind::PowerLoss].map(|kind| DiskFault::Crash {
        kind,
        skip_count: 0,
    });
    let errors = FAILING_OPERATIONS.map(|operation| DiskFault::Error {
        operation,
        skip_count: 0,
    });
    let faults = crashes.into_iter().chain(errors);
    let series = faults.flat_map(|fault| [(PRIMARY, fault), (FOLLOWER, fault)]);
    run_cases(series, thread_count, |(index, mut fault)| {
        let mut counters = Counters::default();
        while let Some(case_counters) =
            run_scenario(seed, index, fault).map_err(|mut violation| {
                violation.detail += &format!(" (seed {seed}, {fault:?})");
                violation
            })?
        {
            counters.merge(&case_counters);
            counters.add("sweep cases", 1);
            let (DiskFault::Crash { skip_count, .. } | DiskFault::Error { skip_count, .. }) =
                &mut fault;
            *skip_count += stride;
        }
        Ok(counters)
    })
}

/// Returns `None` if the scenario ends before `fault` occurs on the node at `index`.
fn run_scenario(seed: u64, index: NodeIndex, fault: DiskFault) -> Result<Option<Counters>> {
    let mut cluster = Cluster::new(create_small_settings(seed));
    let (DiskFault::Crash { skip_count, .. } | DiskFault::Error { skip_count, .. }) = fault;
    // This choice must not advance the cluster's random source, or the steps would differ by case.
    let second_fault = choose_disk_fault(&mut World::new(create_small_settings(seed ^ skip_count)));
    cluster.plan_faults(index, [fault, second_fault]);
    let first_disk = cluster.machines[index].disk.clone();

    cluster.run_until("the follower has applied a few commits", |cluster| {
        cluster
            .get_database(FOLLOWER)
            .is_some_and(|database| database.get_applied_lsn() > 20)
    })?;
    truncate_log_during_partition(&mut cluster)?;
    cluster.world.network.cut_connections();
    cluster.world.network.heal();
    cluster.wait_for_convergence()?;
    if first_disk.get_injected_failure_count() == 0 {
        return Ok(None);
    }
    // An error that the node survives may have left something unsynced.
    cluster.crash_node(index, CrashKind::PowerLoss)?;
    cluster.check_liveness()?;
    Ok(Some(cluster.get_report().counters.clone()))
}

/// Cuts the follower off until the primary's log lacks its position. A restarted primary needs the
/// follower's vote, so the partition pauses for that.
fn truncate_log_during_partition(cluster: &mut Cluster) -> Result {
    let get_wait_reason =
        |cluster: &Cluster| Some(cluster.machines[PRIMARY].get_status()?.wait?.reason);
    let is_writable = |cluster: &Cluster| {
        (cluster.machines[PRIMARY].get_node()).is_some_and(|node| node.get_writable().is_ok())
    };
    loop {
        (cluster.world.network).block_route(PRIMARY, FOLLOWER, Duration::MAX);
        let last_sent_lsn = cluster.world.model.get_last_entry().position.lsn;
        let is_truncated = |cluster: &Cluster| {
            (cluster.get_database(PRIMARY))
                .is_some_and(|database| database.get_log().get_start_position().lsn > last_sent_lsn)
        };
        cluster.run_until("the log is truncated", |cluster| {
            is_truncated(cluster)
                || (!is_writable(cluster) && get_wait_reason(cluster) == Some(WaitReason::Voters))
        })?;
        if is_truncated(cluster) {
            return Ok(());
        }
        cluster.world.network.heal();
        cluster.run_until("the primary accepts writes", is_writable)?;
    }
}
