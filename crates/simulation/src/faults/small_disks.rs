//! Makes a follower re-seed on a disk that has no room for two copies.

use std::time::Duration;

use rand::Rng;
use waybill_replication::State;

use super::{FaultInjector, choose_crash_kind};
use crate::{Cluster, NodeIndex, Result};

const MAX_OUTAGE: Duration = Duration::from_millis(500);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

impl FaultInjector {
    /// Stops the node until the primary has truncated its next frame. Later faults then hit the seed.
    pub(super) fn inject_small_disk(&mut self, cluster: &mut Cluster, index: NodeIndex) -> Result {
        let primary_index = cluster.find_primary().filter(|&primary| primary != index);
        let (Some(primary_index), Some(database)) = (primary_index, cluster.get_database(index))
        else {
            return Ok(());
        };
        let last_lsn = { database }.get_appended_position().lsn;
        let (deadline, kind) = (
            cluster.world.get_time() + MAX_OUTAGE,
            choose_crash_kind(&mut cluster.world),
        );
        cluster.machines[index].suspended_until = deadline;
        cluster.crash_node(index, kind)?;
        let seed_bytes: u64 = loop {
            let primary = cluster.get_database(primary_index);
            match primary.filter(|_| cluster.world.get_time() < deadline) {
                None => return Ok(()),
                Some(primary) if primary.get_log().get_start_position().lsn > last_lsn => {
                    let files = primary.pin_checkpoint().checkpoint.get_files();
                    break files.iter().map(|file| file.length).sum();
                }
                Some(_) => {}
            }
            cluster.run_for(POLL_INTERVAL)?;
        };
        // The start frees the files that the crash has left.
        cluster.machines[index].suspended_until = cluster.world.get_time();
        while cluster
            .get_state(index)
            .is_none_or(|state| state == State::Recovering)
            && cluster.world.get_time() < deadline
        {
            cluster.run_steps(1)?;
        }
        let (world, machine) = (&mut cluster.world, &mut cluster.machines[index]);
        let free_bytes = world.random.random_range(seed_bytes / 4..=seed_bytes);
        (machine.disk).set_capacity(Some(machine.disk.get_used_bytes() + free_bytes));
        machine.disk_full_until = Some(world.choose_deadline(2000) + MAX_OUTAGE);
        world.record_event(
            "small disks",
            format_args!("node {index}, {free_bytes} bytes free"),
        );
        let deadline = world.get_time() + MAX_OUTAGE;
        while cluster.world.get_time() < deadline {
            cluster.run_for(POLL_INTERVAL)?;
            if (cluster.machines[index].get_status()).is_some_and(|it| it.database_id.is_none()) {
                (cluster.world)
                    .record_event("databases removed for a seed", format_args!("node {index}"));
                break;
            }
        }
        Ok(())
    }
}
