//! Flips bits in table files under load and other faults, and requires every node to heal.

use std::path::{Path, PathBuf};

use rand::Rng;
use rand::seq::IteratorRandom;
use waybill_engine::STORE_DIRECTORY_NAME;
use waybill_store::manifest::Manifest;
use waybill_store::{Checkpoint, read_checkpoint, verify_checkpoint_file};
use waybill_vfs::SharedFileSystem;

use super::{FaultInjector, InjectFault};
use crate::node::Machine;
use crate::settings::DATA_DIRECTORY;
use crate::violation::violation;
use crate::{Check, Cluster, NodeIndex, Result};

const ROUND_COUNT: usize = 4;

/// None of them destroys a disk, so each row keeps its intact copy.
const FAULTS: [InjectFault; 8] = [
    FaultInjector::inject_crash,
    FaultInjector::inject_cluster_power_loss,
    FaultInjector::inject_io_error,
    FaultInjector::inject_full_disk_beside_intact_node,
    FaultInjector::inject_pause,
    FaultInjector::inject_slow_disk,
    FaultInjector::inject_partition,
    FaultInjector::inject_stream_fault,
];
const FAILOVER_FAULTS: [InjectFault; 2] = [
    FaultInjector::inject_promotion,
    FaultInjector::inject_primary_shutdown,
];

impl FaultInjector {
    /// In each round, any node but one gets damage. That one must never need a re-seed, so it is the
    /// permanent primary unless the log is retained.
    pub fn run_with_table_damage(&mut self, cluster: &mut Cluster) -> Result {
        let world = &mut cluster.world;
        let failover_faults = FAILOVER_FAULTS
            .iter()
            .filter(|_| world.settings.has_failover);
        let faults = Vec::from_iter(FAULTS.iter().chain(failover_faults));
        self.faults = Vec::from_iter(
            faults
                .iter()
                .map(|&&fault| (fault, world.choose_size(1..32))),
        );
        let retains_log = world.settings.database.log_retention_bytes == u64::MAX;
        let node_count = cluster.machines.len();
        for _ in 0..ROUND_COUNT {
            cluster.check_liveness()?;
            cluster.repairs.injects_faults = true;
            let intact_index =
                cluster.world.random.random_range(0..node_count) * usize::from(retains_log);
            self.intact_index = intact_index;
            let mut damaged_files = Vec::new();
            for _ in 0..cluster.world.random.random_range(1..6) {
                for _ in 0..cluster.world.choose_size(1..8) {
                    let offset = cluster.world.random.random_range(1..node_count);
                    damaged_files
                        .extend(cluster.damage_table_file((intact_index + offset) % node_count));
                }
                self.run_until_fault(cluster)?;
            }
            cluster.wait_for_repairs(&damaged_files)?;
        }
        cluster.check_recovery()
    }

    /// Fills the disk of the node at `index`. If that could release log which the intact node has
    /// yet to get from it, it fills that of the intact node instead.
    fn inject_full_disk_beside_intact_node(
        &mut self,
        cluster: &mut Cluster,
        index: NodeIndex,
    ) -> Result {
        let (settings, intact_index) = (&cluster.world.settings, self.intact_index);
        let get_upstream = |&index: &NodeIndex| settings.upstreams[index];
        let mut ancestors = std::iter::successors(get_upstream(&intact_index), get_upstream)
            .take(cluster.machines.len());
        let is_source = ancestors.any(|ancestor| ancestor == index)
            || (settings.has_failover && cluster.find_primary().is_none_or(|it| it == index));
        match is_source && settings.database.disk_reserve_bytes > 0 {
            true => self.inject_full_disk(cluster, intact_index),
            false => self.inject_full_disk(cluster, index),
        }
    }
}

impl Cluster {
    /// Spares the files of range tombstones, without which a node does not start.
    fn damage_table_file(&mut self, index: NodeIndex) -> Option<(NodeIndex, String)> {
        let (world, machine) = (&mut self.world, &self.machines[index]);
        let (directory, (_, checkpoint)) =
            (get_store_directory(), read_stored_checkpoint(machine)?);
        let manifest =
            Manifest::decode(&checkpoint.encode(), &directory).expect("it was just encoded");
        let runs = manifest.tables.values().flat_map(|table| &table.runs);
        let record = runs.flat_map(|run| &run.files).choose(&mut world.random)?;
        let file = (checkpoint.get_files().into_iter())
            .find(|file| file.checksum == record.info.checksum)?;
        let bit_index = world.random.random_range(0..8 * file.length);
        machine.disk.flip_bit(directory.join(&file.name), bit_index);
        world.has_stored_damage = true;
        world.record_event(
            "table files damaged",
            format_args!("node {index}, bit {bit_index} of {}", file.name),
        );
        Some((index, file.name))
    }

    /// Ends all faults, and runs until those of `damaged_files` that a node still has are intact, and
    /// no node reports damage.
    fn wait_for_repairs(&mut self, damaged_files: &[(NodeIndex, String)]) -> Result {
        self.repairs.injects_faults = false;
        self.world.network.heal();
        self.machines.iter_mut().for_each(Machine::clear_faults);
        let find_damage = |machine: &Machine| {
            let index = machine.index;
            let Some((database, (disk, checkpoint))) =
                (machine.get_database()).zip(read_stored_checkpoint(machine))
            else {
                return Some(format!("node {index} has no database"));
            };
            if let Some(error) = database.get_corruption() {
                return Some(format!("node {index} reports {error}"));
            }
            let names = checkpoint.get_files().into_iter().map(|file| file.name);
            let error = (names.filter(|name| damaged_files.contains(&(index, name.clone()))))
                .find_map(|name| {
                    verify_checkpoint_file(&disk, &get_store_directory(), &checkpoint, &name).err()
                })?;
            Some(format!("node {index} has not found {error}"))
        };
        let mut damage = None;
        let result = self.run_without_load_until("all table files are repaired", |cluster| {
            damage = cluster.machines.iter().find_map(find_damage);
            damage.is_none()
        });
        result.map_err(|violation| match damage {
            Some(damage) if violation.check == Check::Progress => {
                violation!(Progress, "{damage}; {}", violation.detail)
            }
            _ => violation,
        })
    }
}

fn get_store_directory() -> PathBuf {
    Path::new(DATA_DIRECTORY).join(STORE_DIRECTORY_NAME)
}

/// Returns a copy of the disk, on which a read meets no fault, and its checkpoint.
fn read_stored_checkpoint(machine: &Machine) -> Option<(SharedFileSystem, Checkpoint)> {
    let disk = machine.disk.clone_disk().to_shared();
    let checkpoint = read_checkpoint(&disk, &get_store_directory()).ok()?;
    Some((disk, checkpoint))
}
