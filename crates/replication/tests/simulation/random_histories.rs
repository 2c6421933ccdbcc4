//! Random faults and commands that can discard commits, which the model of `waybill-simulation` does
//! not allow. The cluster's history checks the invariants.
//!
//! `WAYBILL_SEEDS=FIRST..END` selects other seeds, and `WAYBILL_TRACE=1` prints each step.

use std::collections::BTreeSet;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use waybill_cluster_driver::Invariant;
use waybill_faultfs::FaultFileSystem;
use waybill_replication::{AdminCommand, AdminError, NodeId, Role, State, WaitReason};

use crate::cluster::{Cluster, PRIMARY, TICK};
use crate::failover::{FORCE_PROMOTE, PROMOTE, PROMOTE_WITHOUT_MAJORITY, has_same_data};
use crate::support::{format_put, submit_command};

const MAX_NODE_COUNT: usize = 6;
const MAX_PARTITION: Duration = Duration::from_secs(12);

/// What can happen to disks, besides crashes.
#[derive(Clone, Copy, Debug, PartialEq)]
enum DiskFaults {
    /// One node returns to earlier states of its disk.
    Rollbacks,
    /// The same for an asynchronous primary whose first followers have no vote.
    SoleVoterRollbacks,
    /// A second process starts on an earlier state of one disk.
    Clone,
    /// Disks are emptied, and the operator uses each override at any time.
    Overrides,
}

struct Run {
    cluster: Cluster,
    random: StdRng,
    disk_faults: DiskFaults,
    /// The node whose disk is rolled back or cloned.
    target: usize,
    /// The earlier states of its present disk, oldest first.
    snapshots: Vec<FaultFileSystem>,
    clone_index: Option<usize>,
    has_disk_fault: bool,
    was_asynchronous: bool,
    /// Whether the target or its clone has been the primary.
    has_target_led: bool,
    /// Whether an override has vouched for nodes that may in fact run beside another primary.
    has_split_override: bool,
    /// The absent voters that the runbook has had the operator declare lost.
    declared_ids: BTreeSet<NodeId>,
    commit_count: usize,
}

impl Run {
    fn new(seed: u64, disk_faults: DiskFaults) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let sync_follower_count = *[None, Some(0), Some(1), Some(2)]
            .choose(&mut random)
            .unwrap();
        let is_sole_voter = disk_faults == DiskFaults::SoleVoterRollbacks;
        let sync_follower_count = if is_sole_voter {
            Some(0)
        } else {
            sync_follower_count
        };
        let mut cluster =
            Cluster::new_with_sync_follower_count(sync_follower_count.filter(|&k| k == 0));
        for _ in 0..random.random_range(sync_follower_count.unwrap_or(0).max(1)..5) {
            let index = cluster.add_follower(PRIMARY);
            if is_sole_voter {
                cluster.machines[index].options.declines_vote = true;
                cluster.restart_node(index, None);
                cluster.run_for(Duration::from_secs(1));
            }
        }
        if let Some(count) = sync_follower_count {
            cluster.set_sync_follower_count(count);
        }
        cluster.run_for(Duration::from_secs(1));
        let target = random.random_range(0..2 * cluster.machines.len());
        let target = target.saturating_sub(cluster.machines.len()) * usize::from(!is_sole_voter);
        Self {
            snapshots: vec![cluster.machines[target].disk.clone_disk()],
            cluster,
            random,
            disk_faults,
            target,
            clone_index: None,
            has_disk_fault: false,
            has_target_led: false,
            was_asynchronous: false,
            has_split_override: false,
            declared_ids: BTreeSet::new(),
            commit_count: 0,
        }
    }

    /// Records whether the target or its clone has led a term so far.
    fn observe_target(&mut self) {
        for index in [self.target].into_iter().chain(self.clone_index) {
            self.has_target_led |= self.cluster.machines[index].process.is_some()
                && self.cluster.describe_member(index).led_term > 0;
        }
    }

    fn run_step(&mut self) {
        self.observe_target();
        let cluster = &mut self.cluster;
        let node_count = cluster.machines.len();
        let [index, other] = [(); 2].map(|()| self.random.random_range(0..node_count));
        let address = cluster.machines[other].options.advertise_address.clone();
        let choice = self.random.random_range(0..28);
        if std::env::var_os("WAYBILL_TRACE").is_some() {
            println!(
                "{}\nchoice={choice} index={index} other={other}",
                cluster.describe_nodes()
            );
        }
        match choice {
            0 if node_count < MAX_NODE_COUNT => {
                let disk = FaultFileSystem::with_seed(self.random.random());
                let index = cluster.add_machine(disk, Some(other));
                cluster.machines[index].options.declines_vote = self.random.random_ratio(1, 3);
                cluster.start_node(index).unwrap();
            }
            0..3 => cluster.crash_node(index),
            3..7 => cluster.restart_node(index, None),
            7..9 => cluster.set_reachable(index, false),
            9 => cluster.machines[index].link.is_silent = true,
            10 => cluster.machines[index].is_frozen = true,
            11..14 => self.repair_machine(index),
            14 => (0..node_count).for_each(|index| self.repair_machine(index)),
            15 | 16 => self.submit_command(index, PROMOTE),
            17 => self.submit_to_primaries(AdminCommand::RemoveVoter(address)),
            18 => self.submit_to_primaries(AdminCommand::AddVoter(address)),
            19 => self.submit_to_primaries(AdminCommand::SetSyncFollowerCount(index % 3)),
            20 => cluster.block_route(index, other, self.random.random_range(TICK..MAX_PARTITION)),
            21..24 => self.partition_network(),
            _ => self.inject_disk_fault(index, other),
        }
        // Short times end in the middle of an election or a change.
        let tick_count = [1, 2, 3, 4, 6, 10, 30, 100, 300, 600].choose(&mut self.random);
        for tick_index in 0..*tick_count.unwrap() {
            match tick_index % 20 {
                0 => self.commit_rows(),
                3 => self.cluster.start_latest_reads(),
                _ => {}
            }
            self.cluster.run_tick();
            self.was_asynchronous |= self.has_asynchronous_log();
        }
        self.commit_rows();
        (self.snapshots).push(self.cluster.machines[self.target].disk.clone_disk());
    }

    /// Splits the machines into two random sides, and ends all earlier partitions.
    fn partition_network(&mut self) {
        let duration = self.random.random_range(TICK..MAX_PARTITION);
        let sides =
            Vec::from_iter((self.cluster.machines.iter()).map(|_| self.random.random::<bool>()));
        for (index, side) in sides.iter().enumerate() {
            for (other_index, other_side) in sides.iter().enumerate() {
                (self.cluster).block_route(
                    index,
                    other_index,
                    duration * u32::from(side != other_side),
                );
            }
        }
    }

    fn inject_disk_fault(&mut self, index: usize, other: usize) {
        let (cluster, random) = (&mut self.cluster, &mut self.random);
        self.snapshots
            .truncate(random.random_range(1..=self.snapshots.len()));
        let snapshot = self.snapshots.last().unwrap().clone_disk();
        self.has_disk_fault = true;
        match self.disk_faults {
            DiskFaults::Rollbacks | DiskFaults::SoleVoterRollbacks => {
                cluster.restart_node(self.target, Some(snapshot))
            }
            DiskFaults::Clone if self.clone_index.is_some() => {}
            DiskFaults::Clone => {
                let clone = cluster.add_machine(snapshot, None);
                cluster.machines[clone].options.follow =
                    cluster.machines[self.target].options.follow.clone();
                cluster.start_node(clone).unwrap();
                self.clone_index = Some(clone);
            }
            DiskFaults::Overrides => {
                let choice = random.random_range(0..6);
                self.has_split_override |= choice > 1;
                match choice {
                    0 if index != other => self.empty_disk(index, other),
                    0 | 1 => self.submit_command(index, FORCE_PROMOTE),
                    2 => self.submit_command(index, PROMOTE_WITHOUT_MAJORITY),
                    3 => cluster.restart_trusted_node(index),
                    _ => {
                        self.submit_command(index, AdminCommand::RemoveLostNode(other.to_string()))
                    }
                }
            }
        }
    }

    /// Keeps the last database, so that the cluster can recover.
    fn empty_disk(&mut self, index: usize, upstream_index: usize) {
        let upstream = self.cluster.machines[upstream_index].get_node();
        if upstream.is_some_and(|node| node.get_readable().is_ok()) {
            self.cluster.machines[index].options.follow = Some(upstream_index.to_string());
            let disk = FaultFileSystem::with_seed(self.random.random());
            self.cluster.restart_node(index, Some(disk));
        }
    }

    fn repair_machine(&mut self, index: usize) {
        let machine = &mut self.cluster.machines[index];
        machine.is_frozen = false;
        if machine.link.is_silent {
            self.cluster.set_reachable(index, true);
        }
        if self.cluster.machines[index].process.is_none() {
            self.cluster.start_node(index).unwrap();
        }
    }

    fn submit_command(&self, index: usize, command: AdminCommand) {
        if let Some(node) = self.cluster.machines[index].get_node() {
            drop(node.submit_command(command));
        }
    }

    fn submit_to_primaries(&self, command: AdminCommand) {
        for machine in &self.cluster.machines {
            if let Some(node) = machine
                .get_node()
                .filter(|it| it.get_role() == Role::Primary)
            {
                drop(node.submit_command(command.clone()));
            }
        }
    }

    fn has_asynchronous_log(&self) -> bool {
        let databases = self
            .cluster
            .machines
            .iter()
            .filter_map(|it| it.get_node()?.get_database());
        (databases.filter_map(|database| database.get_membership()))
            .any(|logged| !logged.membership.current.is_synchronous())
    }

    /// Sends a commit to each node that accepts writes.
    fn commit_rows(&mut self) {
        for machine in (self.cluster.machines.iter()).filter(|machine| !machine.is_frozen) {
            if let Some(database) = machine.get_node().and_then(|node| node.get_writable().ok()) {
                self.commit_count += 1;
                let put = format_put(&self.commit_count.to_string(), 10);
                drop(submit_command(&database, &format!("COMMIT - {put}")));
            }
        }
    }

    /// Ends all faults. The cluster must then converge, by itself unless its disks have lost
    /// commits or were declared lost.
    fn recover_cluster(&mut self) {
        let indexes = 0..self.cluster.machines.len();
        indexes.clone().for_each(|index| self.repair_machine(index));
        let allows_overrides = self.disk_faults == DiskFaults::Overrides
            || (self.was_asynchronous && self.has_disk_fault);
        for _ in 0..12 {
            self.cluster.run_for(Duration::from_secs(2));
            if self.has_converged() {
                return;
            }
            self.cluster.run_for(Duration::from_secs(10));
            if allows_overrides {
                self.follow_runbook();
            }
        }
        panic!(
            "the cluster does not converge: {}",
            self.cluster.describe_nodes()
        );
    }

    fn has_converged(&self) -> bool {
        let (cluster, indexes) = (&self.cluster, 0..self.cluster.machines.len());
        let is_primary = |&index: &usize| cluster.get_node(index).get_writable().is_ok();
        (indexes.clone().find(is_primary)).is_some_and(|primary| {
            cluster.get_status(primary).wait.is_none()
                && indexes.clone().all(|index| {
                    has_same_data(cluster, index, primary)
                        && !cluster.history.has_pending_read(index)
                })
        })
    }

    /// Runs `command`, and follows the advice of a refusal or of a primary's wait: another node, or `--without-majority`.
    fn force_promotion(&mut self, index: usize, command: AdminCommand) {
        let result = self.cluster.run_admin_command(index, command.clone());
        let Err(AdminError::Refused(reason)) = result else {
            return;
        };
        if let Some((address, _)) = reason.split_once(" has commits that this node lacks") {
            self.force_promotion(address.parse().unwrap(), command);
        } else if reason.ends_with("--without-majority once they are stopped permanently")
            || (reason.ends_with("already the primary")
                && (self.cluster.get_status(index).wait)
                    .is_some_and(|wait| wait.message.contains("--without-majority")))
        {
            self.force_promotion(index, PROMOTE_WITHOUT_MAJORITY);
        }
    }

    /// Takes the documented step for the first node that reports a wait which does not end by itself.
    fn follow_runbook(&mut self) {
        let indexes = 0..self.cluster.machines.len();
        let get_log = |&index: &usize| self.cluster.describe_member(index).log;
        let newest_index = indexes.clone().max_by_key(get_log).unwrap();
        for index in indexes {
            let status = self.cluster.get_status(index);
            if status.state == State::Halted && index != newest_index {
                // The node has commits that the others have given up, so its directory is moved away.
                self.cluster.machines[index].options.follow = Some(newest_index.to_string());
                let disk = FaultFileSystem::with_seed(self.random.random());
                return self.cluster.restart_node(index, Some(disk));
            }
            let Some(wait) = status.wait else {
                continue;
            };
            let command = match wait.reason {
                WaitReason::SyncFollowers => AdminCommand::SetSyncFollowerCount(0),
                WaitReason::Voters
                    if wait
                        .nodes
                        .first()
                        .is_some_and(|peer| self.declared_ids.insert(peer.node_id)) =>
                {
                    AdminCommand::RemoveLostNode(wait.nodes[0].node_id.to_string())
                }
                WaitReason::Followers => {
                    AdminCommand::RemoveLostNode(wait.nodes[0].node_id.to_string())
                }
                // Only the node that has heard of the further commits can give them up.
                WaitReason::ForkedHistory if status.state != State::Halted => {
                    return self.force_promotion(index, FORCE_PROMOTE);
                }
                WaitReason::Voters
                | WaitReason::LastPrimary
                | WaitReason::ForcedPromotion
                | WaitReason::ForkedHistory => {
                    return self.force_promotion(newest_index, FORCE_PROMOTE);
                }
                _ => continue,
            };
            return (0..self.cluster.machines.len())
                .for_each(|it| self.submit_command(it, command.clone()));
        }
    }
}

fn check_seed(seed: u64, disk_faults: DiskFaults) {
    let mut run = Run::new(seed, disk_faults);
    for _ in 0..run.random.random_range(4..32) {
        run.run_step();
    }
    run.recover_cluster();
    if run.has_split_override {
        (run.cluster).permit_violations(&[Invariant::FreshRead, Invariant::LatestRead]);
    }
    run.observe_target();
    let has_old_primary_disk =
        run.has_disk_fault && run.has_target_led && disk_faults != DiskFaults::Overrides;
    if run.was_asynchronous && has_old_primary_disk {
        run.cluster.permit_violations(&[Invariant::NoUnshippedLoss]);
        run.cluster.permit_violations(match disk_faults {
            DiskFaults::Clone => &[Invariant::UniqueUnshippedLsn],
            // No other node knows of a term whose frames were all lost, so the same node leads it again.
            DiskFaults::SoleVoterRollbacks => &[Invariant::UniqueTerm],
            DiskFaults::Rollbacks | DiskFaults::Overrides => &[],
        });
    }
}

fn check_seeds(disk_faults: DiskFaults) {
    let parse_range = |text: String| -> Range<u64> {
        let (first, end) = text.split_once("..").expect("WAYBILL_SEEDS is FIRST..END");
        first.parse().unwrap()..end.parse().unwrap()
    };
    let seeds = std::env::var("WAYBILL_SEEDS").map_or(0..100, parse_range);
    let has_failed = |&seed: &u64| {
        let result = catch_unwind(AssertUnwindSafe(|| check_seed(seed, disk_faults)));
        result
            .inspect_err(|_| eprintln!("{disk_faults:?} seed {seed} has failed"))
            .is_err()
    };
    assert_eq!(Vec::from_iter(seeds.filter(has_failed)), []);
}

#[test]
fn rollbacks_of_one_disk_violate_no_invariant() {
    check_seeds(DiskFaults::Rollbacks);
}

#[test]
fn clone_of_one_disk_violates_no_invariant() {
    check_seeds(DiskFaults::Clone);
}

#[test]
fn overrides_at_any_time_violate_no_invariant() {
    check_seeds(DiskFaults::Overrides);
}

#[test]
fn rollbacks_of_a_sole_voter_violate_no_invariant() {
    check_seeds(DiskFaults::SoleVoterRollbacks);
}
