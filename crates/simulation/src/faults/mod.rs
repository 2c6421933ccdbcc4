//! Injects random faults into a cluster.

mod disks;
mod old_disks;
mod small_disks;
mod table_damage;

use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use waybill_cluster_driver::{Slowdown, StreamFault};
use waybill_faultfs::{FaultFileSystem, Operation};

use crate::bit_flips::choose_bit;
use crate::world::World;
use crate::{Cluster, CrashKind, DiskFault, NodeIndex, Result};
use disks::Backup;

/// The operations that fail with `EIO`. Syncs are the most frequent because they lose data.
pub const FAILING_OPERATIONS: [Operation; 10] = [
    Operation::SyncFile,
    Operation::SyncDirectory,
    Operation::Write,
    Operation::Read,
    Operation::Rename,
    Operation::Remove,
    Operation::Create,
    Operation::Open,
    Operation::SetLength,
    Operation::List,
];

type InjectFault = fn(&mut FaultInjector, &mut Cluster, NodeIndex) -> Result;

/// Each kind of fault with the limit on its weight.
const FAULTS: [(InjectFault, u64); 14] = [
    (FaultInjector::inject_crash, 128),
    (FaultInjector::inject_cluster_power_loss, 8),
    (FaultInjector::inject_io_error, 32),
    (FaultInjector::inject_full_disk, 8),
    (FaultInjector::inject_pause, 8),
    (FaultInjector::inject_slow_disk, 8),
    (FaultInjector::inject_slow_link, 8),
    (FaultInjector::inject_partition, 16),
    (FaultInjector::inject_stream_fault, 64),
    (FaultInjector::inject_time_jump, 4),
    (FaultInjector::take_backup, 8),
    (FaultInjector::restore_backup, 8),
    (FaultInjector::inject_empty_disk, 4),
    (FaultInjector::check_convergence, 4),
];

/// The further faults of a run with failover.
const FAILOVER_FAULTS: [(InjectFault, u64); 7] = [
    (FaultInjector::inject_promotion, 64),
    (FaultInjector::inject_membership_change, 64),
    (FaultInjector::inject_primary_loss, 128),
    (FaultInjector::inject_primary_shutdown, 32),
    (FaultInjector::inject_slow_primary_disk, 8),
    (FaultInjector::inject_address_change, 64),
    (FaultInjector::inject_disk_rollback, 16),
];

/// Chooses faults, with a mix that differs for each run and often leaves some kinds out.
pub struct FaultInjector {
    /// Each kind of fault with its weight in this run.
    faults: Vec<(InjectFault, u64)>,
    backups: Vec<Option<Backup>>,
    /// The block-level snapshots of each node's disk, all taken after the first follower joined.
    snapshots: Vec<Vec<FaultFileSystem>>,
    /// The only node that gets no damage in its table files in this round.
    intact_index: NodeIndex,
}

impl FaultInjector {
    pub fn new(cluster: &mut Cluster) -> Self {
        let world = &mut cluster.world;
        let mut faults = FAULTS.to_vec();
        if world.settings.has_failover {
            faults.extend(FAILOVER_FAULTS);
        }
        for (_, weight) in &mut faults {
            *weight = world.choose_size(0..*weight);
        }
        faults[0].1 += 8;
        if world.settings.has_small_disks {
            faults.push((FaultInjector::inject_small_disk, 128));
        }
        Self {
            faults,
            backups: cluster.machines.iter().map(|_| None).collect(),
            snapshots: vec![Vec::new(); cluster.machines.len()],
            intact_index: 0,
        }
    }

    /// Runs the cluster for a random number of steps and then injects one fault.
    pub fn run_until_fault(&mut self, cluster: &mut Cluster) -> Result {
        let interval_steps = u64::from(cluster.world.settings.fault_interval_steps);
        let step_count = cluster.world.random.random_range(0..2 * interval_steps);
        let mut changed_index = None;
        if cluster.world.settings.targets_transitions {
            changed_index = self.run_until_transition(cluster, step_count)?;
        } else {
            cluster.run_steps(step_count)?;
        }
        let index = changed_index
            .filter(|_| cluster.world.random.random())
            .unwrap_or_else(|| cluster.world.random.random_range(0..cluster.machines.len()));
        if cluster.world.settings.has_old_disks && cluster.world.random.random() {
            self.take_snapshot(cluster, index);
        }
        let choice =
            (self.faults).choose_weighted(&mut cluster.world.random, |(_, weight)| *weight);
        let (inject_fault, _) = *choice.expect("the first weight is positive");
        inject_fault(self, cluster, index)
    }

    /// Runs `max_step_count` steps, or until shortly after a random transition, whose node it returns.
    fn run_until_transition(
        &mut self,
        cluster: &mut Cluster,
        max_step_count: u64,
    ) -> Result<Option<NodeIndex>> {
        for _ in 0..max_step_count {
            cluster.run_steps(1)?;
            let Some(index) = cluster.world.changed_node_index.take() else {
                continue;
            };
            let delay_steps = cluster.world.choose_size(0..128);
            cluster.run_steps(delay_steps)?;
            if cluster.world.choose_one_in(4) {
                self.take_backup(cluster, index)?;
            }
            if cluster.world.choose_one_in(4) {
                return Ok(Some(index));
            }
        }
        Ok(None)
    }

    /// Flips a stored bit under a converged cluster, and keeps it running with restarts and seeds.
    /// Nodes may then halt permanently, so this ends a run. No node may serve or receive wrong data.
    pub fn run_with_stored_damage(&mut self, cluster: &mut Cluster) -> Result {
        let node_count = cluster.machines.len();
        let world = &mut cluster.world;
        let machine = &cluster.machines[world.random.random_range(0..node_count)];
        let (path, bit_index) = choose_bit(world, machine);
        machine.disk.flip_bit(&path, bit_index);
        world.has_stored_damage = true;
        world.record_event(
            "disk bit flips under a running node",
            format_args!("node {}, bit {bit_index} of {path:?}", machine.index),
        );
        for _ in 0..3 {
            let index = cluster.world.random.random_range(0..node_count);
            match cluster.world.random.random_range(0..3) {
                0 if cluster.world.settings.upstreams[index].is_some() => {
                    self.inject_empty_disk(cluster, index)?
                }
                1 => cluster.crash_node(index, CrashKind::PowerLoss)?,
                _ => {}
            }
            cluster.run_steps(1500)?;
        }
        Ok(())
    }

    /// Ends all faults for a while. Otherwise the next crash would hide a process that is stuck.
    fn check_convergence(&mut self, cluster: &mut Cluster, _: NodeIndex) -> Result {
        cluster.check_liveness()
    }

    fn inject_promotion(&mut self, cluster: &mut Cluster, index: NodeIndex) -> Result {
        cluster.request_promotion(index);
        if cluster.world.choose_one_in(3) {
            cluster.request_promotion((index + 1) % cluster.machines.len());
        }
        Ok(())
    }

    fn inject_membership_change(&mut self, cluster: &mut Cluster, index: NodeIndex) -> Result {
        cluster.request_membership_change(index);
        Ok(())
    }

    fn inject_address_change(&mut self, cluster: &mut Cluster, index: NodeIndex) -> Result {
        cluster.change_addresses(index)
    }

    /// Takes the primary away, and often with it a follower that has synced its last frames.
    fn inject_primary_loss(&mut self, cluster: &mut Cluster, index: NodeIndex) -> Result {
        let Some(primary_index) = cluster.find_primary() else {
            return self.inject_promotion(cluster, index);
        };
        match cluster.world.random.random_range(0..7) {
            0 => self.inject_empty_disk(cluster, primary_index),
            // The voters still stream from the primary when they are asked for their votes.
            3 | 4 => {
                let deadline = cluster.world.choose_deadline(1000) + Duration::from_millis(500);
                cluster
                    .world
                    .network
                    .block_route(index, primary_index, deadline);
                cluster.request_promotion(index);
                Ok(())
            }
            1 => self.inject_pause(cluster, primary_index),
            2 => self.inject_crash(cluster, primary_index),
            _ => {
                let deadline = cluster.world.choose_deadline(3000) + Duration::from_millis(100);
                cluster.isolate_nodes(&[primary_index, index], deadline);
                let counters = &mut cluster.world.report.counters;
                counters.add("partitions of the primary", 1);
                Ok(())
            }
        }
    }

    fn inject_primary_shutdown(&mut self, cluster: &mut Cluster, index: NodeIndex) -> Result {
        let index = cluster.find_primary().unwrap_or(index);
        let deadline = cluster.world.choose_deadline(300);
        cluster.machines[index].request_shutdown(&mut cluster.world, deadline)
    }

    /// Injects no other fault until the primary has been replaced or its disk has recovered.
    fn inject_slow_primary_disk(&mut self, cluster: &mut Cluster, _: NodeIndex) -> Result {
        let Some(index) = cluster.find_primary() else {
            return Ok(());
        };
        self.inject_slow_disk(cluster, index)?;
        while cluster.world.get_time() < cluster.machines[index].disk_slowdown.end_time {
            cluster.run_for(Duration::from_millis(1))?;
            if cluster.find_primary() != Some(index) {
                (cluster.world)
                    .record_event("slow primaries replaced", format_args!("node {index}"));
                break;
            }
        }
        Ok(())
    }

    fn inject_slow_disk(&mut self, cluster: &mut Cluster, index: NodeIndex) -> Result {
        let slowdown = choose_slowdown(&mut cluster.world);
        cluster.machines[index].disk_slowdown = slowdown;
        (cluster.world).record_event("slow disks", format_args!("node {index}, {slowdown:?}"));
        Ok(())
    }

    fn inject_slow_link(&mut self, cluster: &mut Cluster, index: NodeIndex) -> Result {
        let slowdown = choose_slowdown(&mut cluster.world);
        cluster.world.network.slow_down_link(index, slowdown);
        (cluster.world).record_event("slow links", format_args!("node {index}, {slowdown:?}"));
        Ok(())
    }

    fn inject_crash(&mut self, cluster: &mut Cluster, index: NodeIndex) -> Result {
        let (world, machine) = (&mut cluster.world, &mut cluster.machines[index]);
        // Further crashes interrupt the recovery from this one, or the work that follows it.
        while world.choose_one_in(2) {
            machine.planned_faults.push_back(choose_disk_fault(world));
        }
        let kind = choose_crash_kind(world);
        if !world.choose_one_in(4) {
            machine.inject_fault(DiskFault::Crash {
                kind,
                skip_count: world.choose_size(0..64),
            });
            return Ok(());
        }
        machine.suspended_until = world.choose_deadline(1000);
        machine.crash(world, kind)
    }

    fn inject_cluster_power_loss(&mut self, cluster: &mut Cluster, _: NodeIndex) -> Result {
        (0..cluster.machines.len())
            .try_for_each(|index| cluster.crash_node(index, CrashKind::PowerLoss))
    }

    fn inject_io_error(&mut self, cluster: &mut Cluster, index: NodeIndex) -> Result {
        let (world, machine) = (&mut cluster.world, &mut cluster.machines[index]);
        machine.inject_fault(choose_io_error(world));
        // The damage of a failed sync shows only at the next power loss.
        if world.random.random() {
            let skip_count = world.choose_size(8..256);
            machine.planned_faults.push_back(DiskFault::Crash {
                kind: CrashKind::PowerLoss,
                skip_count,
            });
        }
        Ok(())
    }

    fn inject_full_disk(&mut self, cluster: &mut Cluster, index: NodeIndex) -> Result {
        let (world, machine) = (&mut cluster.world, &mut cluster.machines[index]);
        let capacity_bytes = machine.disk.get_used_bytes() + world.choose_size(1 << 10..512 << 10);
        machine.disk.set_capacity(Some(capacity_bytes));
        machine.disk_full_until = Some(world.choose_deadline(2000));
        world.record_event(
            "full disks",
            format_args!("node {index}, {capacity_bytes} bytes"),
        );
        Ok(())
    }

    fn inject_pause(&mut self, cluster: &mut Cluster, index: NodeIndex) -> Result {
        let deadline = cluster.world.choose_deadline(2000);
        cluster.machines[index].suspended_until = deadline;
        cluster
            .world
            .record_event("pauses", format_args!("node {index} until {deadline:?}"));
        Ok(())
    }

    /// Blocks a random subset of the routes from and to a node.
    fn inject_partition(&mut self, cluster: &mut Cluster, index: NodeIndex) -> Result {
        let world = &mut cluster.world;
        let deadline = world.choose_deadline(3000);
        for other in 0..cluster.machines.len() {
            for (from, to) in [(index, other), (other, index)] {
                if !world.choose_one_in(3) {
                    world.network.block_route(from, to, deadline);
                }
            }
        }
        world.record_event(
            "partitions",
            format_args!("node {index} until {deadline:?}"),
        );
        Ok(())
    }

    fn inject_stream_fault(&mut self, cluster: &mut Cluster, index: NodeIndex) -> Result {
        let world = &mut cluster.world;
        let fault = match world.random.random_range(0..5) {
            0 | 1 => StreamFault::Cut,
            2 | 3 => StreamFault::FlipBit(world.random.random_range(0..8)),
            _ => StreamFault::DelayUntil(world.choose_deadline(1000)),
        };
        let offset = world.choose_size(0..64 << 10) as usize;
        world
            .network
            .inject_fault(index, offset, fault, &mut world.random);
        Ok(())
    }

    fn inject_time_jump(&mut self, cluster: &mut Cluster, _: NodeIndex) -> Result {
        let duration = Duration::from_millis(cluster.world.choose_size(100..10_000));
        cluster.world.advance_time(duration);
        cluster
            .world
            .record_event("time jumps", format_args!("{duration:?}"));
        Ok(())
    }
}

impl Cluster {
    /// Blocks all routes between `side` and the other nodes until `deadline`.
    fn isolate_nodes(&mut self, side: &[NodeIndex], deadline: Duration) {
        for other in (0..self.machines.len()).filter(|other| !side.contains(other)) {
            for &member in side {
                self.world.network.block_route(member, other, deadline);
                self.world.network.block_route(other, member, deadline);
            }
        }
        self.world.record_event(
            "network splits",
            format_args!("nodes {side:?} until {deadline:?}"),
        );
    }
}

fn choose_slowdown(world: &mut World) -> Slowdown {
    Slowdown {
        latency: Duration::from_millis(world.choose_size(4..250)),
        end_time: world.get_time() + Duration::from_millis(world.choose_size(250..3000)),
    }
}

fn choose_crash_kind(world: &mut World) -> CrashKind {
    *[CrashKind::Kill, CrashKind::PowerLoss, CrashKind::PowerLoss]
        .choose(&mut world.random)
        .expect("the array is not empty")
}

fn choose_io_error(world: &mut World) -> DiskFault {
    let operation =
        FAILING_OPERATIONS[world.choose_size(0..FAILING_OPERATIONS.len() as u64) as usize];
    DiskFault::Error {
        operation,
        skip_count: world.choose_size(0..16),
    }
}

/// Returns a fault for the first steps of a process.
pub fn choose_disk_fault(world: &mut World) -> DiskFault {
    if world.choose_one_in(5) {
        return choose_io_error(world);
    }
    let skip_count = world.choose_size(16..512);
    DiskFault::Crash {
        kind: choose_crash_kind(world),
        skip_count: world.random.random_range(0..skip_count),
    }
}
