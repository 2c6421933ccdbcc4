//! Scenarios around one old, cloned or emptied disk whose files keep their identities, and around
//! a long loss of the quorum.
//!
//! Each scenario starts and ends with a converged cluster, so at most one disk is wrong at a time.
//! Any other fault may accompany it. The history must only grow, and the cluster must converge. The
//! operator uses an override only if the cluster waits for a node that was destroyed.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use waybill_engine::Membership;
use waybill_faultfs::FaultFileSystem;
use waybill_replication::AdminCommand;

use super::{FaultInjector, InjectFault, choose_crash_kind};
use crate::node::{Machine, create_disk};
use crate::violation::ensure;
use crate::{Cluster, CrashKind, NodeIndex, Result};

type RunScenario = fn(&mut FaultInjector, &mut Cluster, &Roles) -> Result;

/// Each scenario with its weight.
const SCENARIOS: [(RunScenario, u64); 4] = [
    (FaultInjector::run_rollback, 6),
    (FaultInjector::run_clone, 4),
    (FaultInjector::run_quick_replacement, 1),
    (FaultInjector::run_quorum_outage, 1),
];

/// The faults that accompany a wrong disk. None of them loses a disk or a synchronous follower.
const ACCOMPANYING_FAULTS: [InjectFault; 8] = [
    FaultInjector::inject_crash,
    FaultInjector::inject_cluster_power_loss,
    FaultInjector::inject_pause,
    FaultInjector::inject_partition,
    FaultInjector::inject_network_split,
    FaultInjector::inject_network_split,
    FaultInjector::inject_promotion,
    FaultInjector::inject_voter_change,
];

/// The time in which a healthy cluster enrolls a follower that has caught up.
const ENROLLMENT_TIME: Duration = Duration::from_millis(300);

/// The nodes of one scenario.
struct Roles {
    primary: NodeIndex,
    /// The node whose disk is rolled back, cloned or emptied.
    target: NodeIndex,
    /// The other nodes, in random order with the voters first.
    others: Vec<NodeIndex>,
    is_target_voter: bool,
    membership: Membership,
}

impl Roles {
    /// A primary that restarts takes the follower count from its command line.
    fn stays_synchronous(&self, cluster: &Cluster) -> bool {
        self.membership.is_synchronous() && cluster.world.settings.sync_follower_count != Some(0)
    }

    fn is_target_asynchronous_primary(&self) -> bool {
        self.target == self.primary && !self.membership.is_synchronous()
    }

    /// Returns the smallest set with the primary and the target in which commits reach a follower,
    /// and the remaining nodes.
    fn split_at_commit_quorum(&self) -> (Vec<NodeIndex>, Vec<NodeIndex>) {
        let mut quorum = vec![self.primary, self.target];
        quorum.dedup();
        let set = &self.membership.current;
        let missing_count = match set.is_synchronous() {
            true => {
                let follower_count = set.sync_follower_count.max(set.voters.len() / 2);
                follower_count - usize::from(self.is_target_voter && self.target != self.primary)
            }
            false => 2 - quorum.len(),
        };
        let (added, rest) = self.others.split_at(missing_count.min(self.others.len()));
        quorum.extend(added);
        (quorum, rest.to_vec())
    }
}

impl FaultInjector {
    /// Lets the cluster converge, runs a random scenario, and lets it converge again.
    pub fn run_old_disk_scenario(&mut self, cluster: &mut Cluster) -> Result {
        if cluster.world.choose_one_in(4) {
            self.lose_power_after_snapshot(cluster)?;
        }
        cluster.check_liveness()?;
        cluster.run_for(ENROLLMENT_TIME)?;
        let Some(roles) = choose_roles(cluster) else {
            return Ok(());
        };
        let choice = SCENARIOS.choose_weighted(&mut cluster.world.random, |(_, weight)| *weight);
        let (run_scenario, _) = choice.expect("the weights are positive");
        // A restarted primary takes the count from `--sync-followers`, which the operator may update.
        let configured_count = cluster.world.settings.sync_follower_count;
        if configured_count == Some(0)
            && roles.membership.is_synchronous()
            && cluster.world.random.random()
        {
            cluster.world.settings.sync_follower_count =
                Some(roles.membership.current.sync_follower_count);
        }
        run_scenario(self, cluster, &roles)?;
        cluster.check_liveness()?;
        cluster.world.settings.sync_follower_count = configured_count;
        Ok(())
    }

    /// Rolls the target back to before commits that only a minimal quorum holds, and then often
    /// joins it with the nodes that lack them too.
    fn run_rollback(&mut self, cluster: &mut Cluster, roles: &Roles) -> Result {
        let disk = self.choose_snapshot(cluster, roles.target);
        let initial_epoch_id = cluster.world.model.get_last_epoch_id();
        let (quorum, mut rest) = roles.split_at_commit_quorum();
        if roles.membership.is_synchronous() && cluster.world.random.random() {
            self.run_accompanying_faults(cluster)?;
        } else {
            cluster.split_network(&quorum, Duration::MAX);
            cluster.run_for_up_to(1500)?;
        }
        if roles.is_target_asynchronous_primary() && !cluster.drain_to_follower(roles, quorum[1])? {
            return Ok(());
        }
        // The target may have become an asynchronous primary, with commits that no follower holds.
        let model = &cluster.world.model;
        if !(roles.stays_synchronous(cluster) || roles.is_target_asynchronous_primary())
            && model.get_last_epoch_id() != initial_epoch_id
        {
            cluster.check_liveness()?;
        }
        let name = match (roles.target == roles.primary, &roles.membership) {
            (true, membership) if membership.is_synchronous() => {
                "rollbacks of a synchronous primary"
            }
            (true, _) => "rollbacks of an asynchronous primary",
            (false, membership) if membership.is_synchronous() => "rollbacks of a voter",
            (false, _) => "rollbacks of an asynchronous follower",
        };
        cluster.replace_disk(roles.target, disk, name)?;
        cluster.machines[roles.target].may_hold_fork = true;
        if cluster.world.choose_one_in(3) {
            let world = &mut cluster.world;
            world.record_event("cluster restarts with an old disk", format_args!(""));
            self.inject_cluster_power_loss(cluster, roles.target)?;
        }
        if cluster.world.choose_one_in(4) {
            cluster.world.network.heal();
        } else {
            rest.push(roles.target);
            cluster.split_network(&rest, Duration::MAX);
        }
        cluster.run_for_up_to(1500)?;
        self.run_accompanying_faults(cluster)
    }

    /// Starts a block-level clone of the target, at a new address or at that of the paused target.
    /// One of the two acknowledges commits, the other meets the nodes that lack them, and one of
    /// them is finally destroyed.
    fn run_clone(&mut self, cluster: &mut Cluster, roles: &Roles) -> Result {
        let disk = self.choose_snapshot(cluster, roles.target);
        cluster.run_for_up_to(100)?;
        let stays_synchronous = roles.stays_synchronous(cluster);
        // An asynchronous primary commits while it is cut off, and a clone that replaces it cannot
        // be told from a restart. So only a clone beside a reachable one must not take over.
        if roles.target == roles.primary && !stays_synchronous {
            cluster.start_clone(roles.target, disk, false);
            cluster.run_for_up_to(1500)?;
            return cluster.end_clone(roles.target, false);
        }
        let takes_address = cluster.world.random.random();
        let clone_index = cluster.start_clone(roles.target, disk, takes_address);
        if takes_address || cluster.world.random.random() {
            cluster.machines[roles.target].suspended_until = Duration::MAX;
        }
        cluster.run_for_up_to(500)?;
        let (mut quorum, _) = roles.split_at_commit_quorum();
        if cluster.world.choose_one_in(4) {
            cluster.machines[roles.target].suspended_until = Duration::ZERO;
        } else {
            quorum.retain(|&index| index != roles.target);
            quorum.push(clone_index);
        }
        cluster.split_network(&quorum, Duration::MAX);
        cluster.run_for_up_to(500)?;
        cluster.machines[roles.target].suspended_until = Duration::ZERO;
        if cluster.world.choose_one_in(3) {
            let kind = choose_crash_kind(&mut cluster.world);
            cluster.crash_node(roles.target, kind)?;
        }
        cluster.run_for_up_to(1500)?;
        // Either of the two may be destroyed, so neither may become an asynchronous primary.
        if stays_synchronous {
            self.run_accompanying_faults(cluster)?;
        }
        let keeps_clone = cluster.world.random.random();
        cluster.end_clone(roles.target, keeps_clone)
    }

    /// Empties a voter and restarts it at once. It must take over its own vote, so that the cluster
    /// still survives the loss of the primary.
    fn run_quick_replacement(&mut self, cluster: &mut Cluster, roles: &Roles) -> Result {
        let voter_count = roles.membership.current.voters.len();
        let statuses = cluster.machines.iter().filter_map(Machine::get_status);
        let running_count = statuses
            .filter(|status| roles.membership.find_voter(status.node_id).is_some())
            .count();
        if roles.target == roles.primary || !roles.is_target_voter {
            return Ok(());
        }
        let disk = create_disk(&mut cluster.world);
        cluster.world.settings.upstreams[roles.target] = Some(roles.primary);
        cluster.replace_disk(roles.target, disk, "voters emptied and restarted at once")?;
        cluster.machines[roles.target].suspended_until = cluster.world.choose_deadline(20);
        // Beside a voter that is gone, some node has no vote, so only convergence can be expected.
        if running_count != voter_count {
            (cluster.world).record_event("nodes emptied beside a lost voter", format_args!(""));
            return Ok(());
        }
        // With k = 0 the node must follow the primary, which a pending promotion can have changed.
        if !roles.stays_synchronous(cluster) {
            cluster.check_liveness()?;
            if let Some(primary) = cluster.find_primary()
                && ![roles.primary, roles.target].contains(&primary)
            {
                cluster.world.settings.upstreams[roles.target] = Some(primary);
                cluster.crash_node(roles.target, CrashKind::Kill)?;
            }
        }
        cluster.run_until("the emptied voter is replaced", |cluster| {
            cluster.has_all_voters() || has_duplicate_voter(cluster, roles.primary)
        })?;
        ensure!(
            !has_duplicate_voter(cluster, roles.primary),
            Convergence,
            "two voters have the address of the emptied node {}",
            roles.target
        );
        if !(1..voter_count - 1).contains(&roles.membership.current.sync_follower_count) {
            return Ok(());
        }
        cluster.check_liveness()?;
        cluster.crash_node(roles.primary, CrashKind::Kill)?;
        cluster.machines[roles.primary].suspended_until = Duration::MAX;
        cluster.wait_for_new_commit()
    }

    /// Takes all followers away for longer than commit ids are retained, while clients time out and
    /// resend their commits.
    fn run_quorum_outage(&mut self, cluster: &mut Cluster, roles: &Roles) -> Result {
        const ROUND_COUNT: u32 = 40;
        if !roles.membership.is_synchronous() {
            return Ok(());
        }
        let retention = cluster.world.settings.database.commit_id_retention;
        cluster.split_network(&[roles.primary], Duration::MAX);
        for index in (0..cluster.machines.len()).filter(|&index| index != roles.primary) {
            cluster.machines[index].suspended_until = Duration::MAX;
        }
        // The primary cannot notice the outage at once.
        let start_time = cluster.world.get_time() + retention / 2;
        for _ in 0..ROUND_COUNT {
            cluster.world.advance_time(3 * retention / ROUND_COUNT);
            cluster.run_steps(300)?;
            cluster.time_out_requests();
        }
        let world = &mut cluster.world;
        world.model.record_outage(start_time..world.get_time());
        world.record_event("long quorum outages", format_args!("from {start_time:?}"));
        Ok(())
    }

    /// Returns a block-level snapshot of the disk of a node: a new one, or one that was taken
    /// before earlier faults.
    fn choose_snapshot(&mut self, cluster: &mut Cluster, index: NodeIndex) -> FaultFileSystem {
        let earlier = self.snapshots[index].choose(&mut cluster.world.random);
        match earlier.filter(|_| cluster.world.random.random()) {
            Some(disk) => disk.clone_disk(),
            None => self.take_snapshot(cluster, index).clone_disk(),
        }
    }

    /// Takes a snapshot of the primary's disk while a frame lacks its witness, and cuts the power. The
    /// original may lose that frame, which a later rollback or clone then brings back.
    fn lose_power_after_snapshot(&mut self, cluster: &mut Cluster) -> Result {
        const MAX_STEP_COUNT: usize = 2000;
        let has_unwitnessed_frame = |machine: &Machine| {
            let database = machine.get_node().and_then(|node| node.get_writable().ok());
            database.is_some_and(|database| {
                let log = database.get_log();
                log.get_synced_position() != log.get_durable_position()
            })
        };
        for _ in 0..MAX_STEP_COUNT {
            if let Some(index) = cluster.machines.iter().position(has_unwitnessed_frame) {
                self.take_snapshot(cluster, index);
                let detail = format_args!("node {index}");
                (cluster.world).record_event("snapshots before a witness", detail);
                return cluster.crash_node(index, CrashKind::PowerLoss);
            }
            cluster.run_steps(1)?;
        }
        Ok(())
    }

    /// Saves a block-level snapshot of the disk of a node, unsynced changes included.
    pub(super) fn take_snapshot(
        &mut self,
        cluster: &Cluster,
        index: NodeIndex,
    ) -> &FaultFileSystem {
        let disk = cluster.machines[index].disk.clone_disk();
        disk.set_capacity(None);
        self.snapshots[index].push(disk);
        self.snapshots[index].last().expect("a snapshot was added")
    }

    fn run_accompanying_faults(&mut self, cluster: &mut Cluster) -> Result {
        for _ in 0..cluster.world.choose_size(0..8) {
            let random = &mut cluster.world.random;
            let index = random.random_range(0..cluster.machines.len());
            let inject_fault = ACCOMPANYING_FAULTS.choose(random);
            inject_fault.expect("the array is not empty")(self, cluster, index)?;
            cluster.run_for_up_to(500)?;
        }
        Ok(())
    }

    fn inject_network_split(&mut self, cluster: &mut Cluster, _: NodeIndex) -> Result {
        let side: Vec<NodeIndex> = (0..cluster.machines.len())
            .filter(|_| cluster.world.random.random())
            .collect();
        let deadline = cluster.world.choose_deadline(3000) + Duration::from_millis(100);
        cluster.split_network(&side, deadline);
        Ok(())
    }

    fn inject_voter_change(&mut self, cluster: &mut Cluster, index: NodeIndex) -> Result {
        let address = cluster.world.settings.format_address(index);
        let command = if cluster.world.choose_one_in(3) {
            AdminCommand::RemoveVoter(address)
        } else {
            AdminCommand::AddVoter(address)
        };
        cluster.submit_to_primary(command);
        Ok(())
    }
}

/// Returns `None` while the primary or the membership is changing.
fn choose_roles(cluster: &mut Cluster) -> Option<Roles> {
    let primary = cluster.find_primary()?;
    let database = cluster.machines[primary].get_node()?.get_writable().ok()?;
    let logged = database.get_membership().filter(|logged| {
        logged.membership.previous.is_none() && logged.lsn <= database.get_quorum_lsn()
    })?;
    let (random, indexes) = (&mut cluster.world.random, 0..cluster.machines.len());
    let target = if random.random_ratio(1, 4) {
        primary
    } else {
        indexes.clone().choose(random)?
    };
    let mut others: Vec<NodeIndex> = indexes
        .filter(|index| ![primary, target].contains(index))
        .collect();
    others.shuffle(random);
    let is_voter = |index: NodeIndex| {
        let status = cluster.machines[index].get_status();
        status.is_some_and(|status| logged.membership.has_vote(status.node_id))
    };
    others.sort_by_key(|&index| !is_voter(index));
    Some(Roles {
        primary,
        target,
        others,
        is_target_voter: is_voter(target),
        membership: logged.membership.clone(),
    })
}

fn has_duplicate_voter(cluster: &Cluster, index: NodeIndex) -> bool {
    let status = cluster.machines[index].get_status();
    let voters = (status.and_then(|status| status.membership))
        .map_or_else(Vec::new, |membership| membership.current.voters);
    let addresses: BTreeSet<&String> = voters.iter().map(|voter| &voter.peer.address).collect();
    addresses.len() < voters.len()
}

impl Cluster {
    /// Runs for a random time of up to `limit_ms`.
    fn run_for_up_to(&mut self, limit_ms: u64) -> Result {
        let duration_ms = self.world.choose_size(limit_ms / 30..limit_ms);
        self.run_for(Duration::from_millis(duration_ms))
    }

    /// Replaces all partitions with one between `side` and the other nodes.
    fn split_network(&mut self, side: &[NodeIndex], deadline: Duration) {
        self.world.network.heal();
        self.isolate_nodes(side, deadline);
    }

    /// Waits without load until a direct follower has synced the whole log of an asynchronous
    /// primary, which may lose any frame that only it holds. Returns `false` for any other follower.
    fn drain_to_follower(&mut self, roles: &Roles, index: NodeIndex) -> Result<bool> {
        let primary_address = self.world.settings.format_address(roles.primary);
        let status = self.machines[index].get_status();
        if status.and_then(|status| status.upstream_address) != Some(primary_address) {
            return Ok(false);
        }
        self.run_without_load_until("a follower has synced the whole log", |cluster| {
            let databases = cluster
                .get_database(roles.primary)
                .zip(cluster.get_database(index));
            databases.is_some_and(|(primary, follower)| {
                primary.get_appended_position() == follower.get_log().get_durable_position()
            })
        })?;
        Ok(true)
    }

    /// Adds a machine with `disk` and the command line of the node at `index`. Returns its index.
    fn start_clone(
        &mut self,
        index: NodeIndex,
        disk: FaultFileSystem,
        takes_address: bool,
    ) -> NodeIndex {
        let clone_index = self.machines.len();
        self.world.last_disk_replacement = Some(self.world.get_time());
        let settings = &mut self.world.settings;
        settings.upstreams.push(settings.upstreams[index]);
        settings.shared_address = takes_address.then_some((index, clone_index));
        self.world.cloned_indexes = vec![index, clone_index];
        self.machines.push(Machine::with_disk(clone_index, disk));
        self.machines[clone_index].may_hold_fork = true;
        let name = if takes_address {
            self.machines[clone_index].progress.served_lsn =
                self.machines[index].progress.served_lsn;
            "clones at the address of their original"
        } else {
            "clones beside their original"
        };
        self.world
            .record_event(name, format_args!("node {clone_index} of node {index}"));
        clone_index
    }

    /// Destroys the clone or its original. The other continues at the original's address.
    fn end_clone(&mut self, index: NodeIndex, keeps_clone: bool) -> Result {
        self.crash_node(self.machines.len() - 1, CrashKind::Kill)?;
        let clone = self.machines.pop().expect("the clone is the last machine");
        self.world.settings.upstreams.pop();
        self.world.settings.shared_address = None;
        self.world.changed_node_index = None;
        self.world.network.heal();
        if keeps_clone {
            self.replace_disk(index, clone.disk, "originals destroyed")?;
            self.machines[index].may_hold_fork = true;
        } else {
            self.world
                .record_event("clones destroyed", format_args!(""));
            self.machines[index].suspended_until = Duration::ZERO;
            self.run_for(ENROLLMENT_TIME)?;
            // A superseded process must also rejoin without a restart.
            if self.world.random.random() {
                self.check_liveness()?;
            } else {
                self.crash_node(index, CrashKind::Kill)?;
            }
        }
        self.world.cloned_indexes.clear();
        Ok(())
    }
}
