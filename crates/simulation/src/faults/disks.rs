//! Replaces the disk of a node with an old or an empty one.

use std::time::Duration;

use rand::Rng;
use waybill_faultfs::FaultFileSystem;
use waybill_replication::NodeId;
use waybill_wal::LogPosition;

use super::{FaultInjector, choose_crash_kind};
use crate::node::{Progress, create_disk};
use crate::{Cluster, CrashKind, NodeIndex, Result};

/// An earlier state of a node's disk.
pub(super) struct Backup {
    disk: FaultFileSystem,
    /// No later frame is on the disk.
    appended: LogPosition,
    /// The followers that the disk remembers.
    follower_ids: Vec<NodeId>,
}

impl FaultInjector {
    pub(super) fn take_backup(&mut self, cluster: &mut Cluster, index: NodeIndex) -> Result {
        let machine = &cluster.machines[index];
        if let Some((status, database)) = machine.get_status().zip(machine.get_database()) {
            let disk = machine.disk.clone_disk();
            disk.set_capacity(None);
            self.backups[index] = Some(Backup {
                disk,
                appended: database.get_appended_position(),
                follower_ids: status
                    .followers
                    .iter()
                    .map(|follower| follower.peer.node_id)
                    .collect(),
            });
        }
        Ok(())
    }

    pub(super) fn restore_backup(&mut self, cluster: &mut Cluster, index: NodeIndex) -> Result {
        if cluster.world.settings.has_failover {
            let backup = self.backups[index]
                .as_ref()
                .filter(|backup| cluster.world.model.contains_position(backup.appended));
            return backup.map_or(Ok(()), |backup| {
                cluster.lose_disk(index, backup.disk.copy_disk(), true)
            });
        }
        let upstreams = &cluster.world.settings.upstreams;
        if upstreams[index].is_some() {
            // A copy of any node's directory, or a block-level snapshot of its own, starts a follower.
            let source_index = cluster.world.random.random_range(0..self.backups.len());
            let disk = match (&self.backups[source_index], &self.backups[index]) {
                (_, Some(backup)) if cluster.world.random.random() => backup.disk.clone_disk(),
                // A copy of a running primary can hold frames that never became durable, so it is a fork.
                (Some(backup), _) if cluster.world.model.contains_position(backup.appended) => {
                    backup.disk.copy_disk()
                }
                _ => return Ok(()),
            };
            return cluster
                .replace_disk(index, disk, "old disks on a follower")
                .map(drop);
        }
        // An asynchronous primary can know that it is outdated only from a follower that is ahead.
        let backup = self.backups[index].as_ref().filter(|backup| {
            cluster.machines.iter().any(|machine| {
                upstreams[machine.index] == Some(index)
                    && machine.progress.durable_lsn > backup.appended.lsn
                    && machine
                        .get_status()
                        .is_some_and(|status| backup.follower_ids.contains(&status.node_id))
            })
        });
        match backup {
            Some(backup) => run_on_outdated_disk(
                cluster,
                index,
                backup.disk.copy_disk(),
                "old disks on the primary",
            ),
            None => Ok(()),
        }
    }

    /// Separate faults rarely find a backup and an intact cluster, which `lose_disk` requires.
    pub(super) fn inject_disk_rollback(
        &mut self,
        cluster: &mut Cluster,
        index: NodeIndex,
    ) -> Result {
        if self.backups[index].is_none() {
            self.take_backup(cluster, index)?;
        }
        cluster.check_liveness()?;
        self.restore_backup(cluster, index)
    }

    /// Rolls back one node after another, each with one further fault while it rejoins.
    pub fn restore_backups(&mut self, cluster: &mut Cluster) -> Result {
        for index in 0..self.backups.len() {
            if self.backups[index].is_some() {
                self.inject_disk_rollback(cluster, index)?;
                self.run_until_fault(cluster)?;
            }
        }
        Ok(())
    }

    pub(super) fn inject_empty_disk(&mut self, cluster: &mut Cluster, index: NodeIndex) -> Result {
        let disk = create_disk(&mut cluster.world);
        if cluster.world.settings.has_failover {
            cluster.lose_disk(index, disk, false)
        } else if cluster.world.settings.upstreams[index].is_some() {
            cluster
                .replace_disk(index, disk, "empty disks on a follower")
                .map(drop)
        } else if cluster.machines[index].progress.durable_lsn > 0 {
            run_on_outdated_disk(cluster, index, disk, "empty disks on the primary")
        } else {
            Ok(())
        }
    }
}

impl Cluster {
    /// Stops a node and gives it `disk`. Returns the previous disk and what it is known to hold.
    pub(crate) fn replace_disk(
        &mut self,
        index: NodeIndex,
        disk: FaultFileSystem,
        event_name: &'static str,
    ) -> Result<(FaultFileSystem, Progress)> {
        self.world.last_disk_replacement = Some(self.world.get_time());
        let machine = &mut self.machines[index];
        machine.crash(&mut self.world, CrashKind::Kill)?;
        machine.disk.set_capacity(None);
        self.world
            .record_event(event_name, format_args!("node {index}"));
        let progress = machine.progress.forget_disk();
        Ok((
            std::mem::replace(&mut machine.disk, disk),
            std::mem::replace(&mut machine.progress, progress),
        ))
    }
}

/// Runs the primary on `disk`, also across a restart, and then returns its current disk to it.
fn run_on_outdated_disk(
    cluster: &mut Cluster,
    index: NodeIndex,
    disk: FaultFileSystem,
    event_name: &'static str,
) -> Result {
    let (current_disk, progress) = cluster.replace_disk(index, disk, event_name)?;
    cluster.machines[index].must_refuse_service = true;
    cluster.world.outdated_primary_time = Some(Duration::MAX);
    for _ in 0..2 {
        let (step_count, kind) = (
            cluster.world.choose_size(100..4000),
            choose_crash_kind(&mut cluster.world),
        );
        cluster.run_steps(step_count)?;
        cluster.crash_node(index, kind)?;
    }
    cluster.world.outdated_primary_time = Some(cluster.world.get_time());
    let machine = &mut cluster.machines[index];
    (machine.disk, machine.progress, machine.must_refuse_service) = (current_disk, progress, false);
    Ok(())
}
