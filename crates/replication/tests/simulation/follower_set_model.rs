//! Followers join, stop, move and are removed at random. Then the primary's disk is rolled back.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use waybill_cluster_driver::Invariant;
use waybill_faultfs::FaultFileSystem;
use waybill_replication::{AdminCommand, WaitReason};
use waybill_store::IoMode;

use crate::cluster::{Cluster, PRIMARY};
use crate::failover::{FORCE_PROMOTE, create_cluster};
use crate::support::format_put;

const MAX_NODE_COUNT: usize = 5;

struct History {
    cluster: Cluster,
    random: StdRng,
    /// The last term that the primary has led and its disk, from after each step.
    backups: Vec<(u64, FaultFileSystem)>,
    /// Row `index` is the only row of commit `index`.
    commit_count: usize,
    has_removals: bool,
    has_synchronous_commits: bool,
}

impl History {
    fn run_step(&mut self) {
        let node_count = self.cluster.machines.len();
        let [index, other] = [(); 2].map(|()| self.random.random_range(1..node_count));
        let address = self.cluster.machines[index]
            .options
            .advertise_address
            .clone();
        match self.random.random_range(0..16) {
            0..3 if node_count < MAX_NODE_COUNT => {
                let index = self
                    .cluster
                    .add_machine(FaultFileSystem::with_seed(7), Some(PRIMARY));
                if self.random.random_ratio(1, 3) {
                    self.cluster.machines[index].options.follow = Some(address);
                }
                self.cluster.start_node(index).unwrap();
            }
            3..8 => self.cluster.crash_node(index),
            8 if self.has_removals => self.submit_command(AdminCommand::RemoveVoter(address)),
            9 if self.has_synchronous_commits => {
                let count = self.random.random_range(0..2);
                self.submit_command(AdminCommand::SetSyncFollowerCount(count));
            }
            10 => self.exchange_command_lines(index, other),
            11 => self.cluster.restart_node(PRIMARY, None),
            _ => self.cluster.restart_node(index, None),
        }
        if self.cluster.get_node(PRIMARY).get_writable().is_ok() {
            let put = format_put(&self.commit_count.to_string(), 10);
            self.cluster.log_command(&format!("COMMIT - {put}"));
            self.commit_count += 1;
        }
        let duration_ms = [10, 40, 150, 400, 1500].choose(&mut self.random).unwrap();
        self.cluster.run_for(Duration::from_millis(*duration_ms));
        self.backups.push(create_backup(&self.cluster));
    }

    fn submit_command(&self, command: AdminCommand) {
        drop(self.cluster.get_node(PRIMARY).submit_command(command));
    }

    fn exchange_command_lines(&mut self, index: usize, other: usize) {
        self.cluster.crash_node(index);
        self.cluster.crash_node(other);
        if let Ok([left, right]) = self.cluster.machines.get_disjoint_mut([index, other]) {
            std::mem::swap(&mut left.options, &mut right.options);
        }
    }

    /// Returns the last commit that a read on the node at `index` shows.
    fn find_last_commit(&self, index: usize) -> Option<usize> {
        let node = self.cluster.machines[index].get_node()?;
        let view = node.get_readable().ok()?.get_view();
        let table = view.get_schema().list_tables().next()?.id;
        (0..self.commit_count).rfind(|commit| {
            view.get(table, commit.to_string().as_bytes(), IoMode::Blocking)
                .unwrap()
                .is_some()
        })
    }
}

fn create_backup(cluster: &Cluster) -> (u64, FaultFileSystem) {
    let disk = cluster.machines[PRIMARY].disk.clone_disk();
    (cluster.describe_member(PRIMARY).led_term, disk)
}

/// Checks that no primary lacks a commit that a follower has shown, in whichever order they return.
fn check_rollback(seed: u64) {
    let cluster = create_cluster(1, 0);
    let mut history = History {
        backups: vec![create_backup(&cluster)],
        cluster,
        random: StdRng::seed_from_u64(seed),
        commit_count: 0,
        has_removals: seed % 3 != 1,
        has_synchronous_commits: seed % 3 != 2,
    };
    // The rollback can drop commits that the primary has acknowledged alone and not shipped.
    history
        .cluster
        .permit_violations(&[Invariant::NoUnshippedLoss]);
    let mut shown_commit = None;
    for _ in 0..history.random.random_range(4..24) {
        history.run_step();
        for index in 1..history.cluster.machines.len() {
            shown_commit = shown_commit.max(history.find_last_commit(index));
        }
    }
    let mut indexes: Vec<usize> = (1..history.cluster.machines.len()).collect();
    indexes.shuffle(&mut history.random);
    indexes
        .iter()
        .for_each(|&index| history.cluster.crash_node(index));
    let (backup_term, backup) = history.backups.choose(&mut history.random).unwrap();
    let is_before_last_term = *backup_term < history.cluster.describe_member(PRIMARY).led_term;
    (history.cluster).restart_node(PRIMARY, Some(backup.clone_disk()));
    for index in indexes {
        history.cluster.run_for(Duration::from_secs(2));
        if history.cluster.get_node(PRIMARY).get_writable().is_ok() {
            assert!(history.find_last_commit(PRIMARY) >= shown_commit);
        }
        history.cluster.start_node(index).unwrap();
    }
    // A disk from before the last restart cannot show that it holds the last commits.
    history.cluster.run_for(Duration::from_secs(5));
    let wait = history.cluster.get_status(PRIMARY).wait;
    if is_before_last_term && wait.is_some_and(|wait| wait.reason == WaitReason::LastPrimary) {
        history.submit_command(FORCE_PROMOTE);
    }
    let primary = history.cluster.wait_for_primary();
    assert!(history.find_last_commit(primary) >= shown_commit);
}

#[test]
fn rollback_after_random_changes_of_the_followers_loses_no_commit() {
    let seed_count =
        std::env::var("WAYBILL_SEED_COUNT").map_or(300, |count| count.parse().unwrap());
    for seed in 0..seed_count {
        println!("seed={seed}");
        check_rollback(seed);
    }
}
