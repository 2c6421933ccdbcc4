//! Initialization, locking and roles of data directories.

use std::path::Path;
use std::time::Duration;

use waybill_faultfs::{FaultFileSystem, Survival};
use waybill_replication::{NodeError, State, WaitReason, initialize_node, read_database_id};
use waybill_wal::DatabaseId;

use crate::cluster::{Cluster, PRIMARY, create_primary_disk};
use crate::failover::{PROMOTE, create_cluster, has_same_data};
use crate::support::DATA_DIRECTORY;

fn initialize_disk(disk: &FaultFileSystem) -> Result<DatabaseId, NodeError> {
    initialize_node(&disk.to_shared(), Path::new(DATA_DIRECTORY))
}

#[test]
fn interrupted_initialization_is_complete_or_repeatable() {
    let mut cluster = Cluster::new();
    for step_index in 0.. {
        let disk = FaultFileSystem::with_seed(step_index);
        disk.fail_from_step(step_index);
        let result = initialize_disk(&disk);
        cluster.crash_node(PRIMARY);
        cluster.machines[PRIMARY].disk = disk.simulate_power_loss();
        match cluster.start_node(PRIMARY) {
            Err(NodeError::NotInitialized(_)) if result.is_err() => {
                initialize_disk(&cluster.machines[PRIMARY].disk).unwrap();
                cluster.start_node(PRIMARY).unwrap();
            }
            started => started.unwrap(),
        }
        cluster.wait_for_state(PRIMARY, State::Serving);
        if let Ok(database_id) = result {
            assert_eq!(cluster.get_status(PRIMARY).database_id, Some(database_id));
            break;
        }
    }
}

#[test]
fn power_loss_at_every_step_of_first_start_needs_no_repair() {
    let mut cluster = Cluster::new();
    cluster.take_checkpoint(PRIMARY);
    let follower = cluster.add_follower(PRIMARY);
    for step_index in 0..cluster.machines[follower].disk.get_step_count() {
        let disk = FaultFileSystem::with_seed(step_index);
        disk.fail_from_step(step_index);
        cluster.crash_node(follower);
        cluster.declare_lost(PRIMARY, follower);
        cluster.machines[follower].disk = disk.clone();
        if cluster.start_node(follower).is_ok() {
            cluster.wait_until(|_| disk.get_injected_failure_count() > 0);
        }
        cluster.restart_node(follower, None);
        cluster.wait_for_convergence(follower);
    }
}

#[test]
fn initialization_refuses_primary_and_follower() {
    let mut cluster = Cluster::new();
    let follower = cluster.add_follower(PRIMARY);
    for index in [PRIMARY, follower] {
        assert!(matches!(
            initialize_disk(&cluster.machines[index].disk),
            Err(NodeError::Locked(_))
        ));
        let disk = cluster.machines[index].disk.clone_disk();
        assert!(matches!(
            initialize_disk(&disk),
            Err(NodeError::AlreadyInitialized(_))
        ));
        assert_eq!(
            read_database_id(&disk.to_shared(), Path::new(DATA_DIRECTORY)).unwrap(),
            DatabaseId(1)
        );
    }
}

#[test]
fn start_refuses_wrong_role_and_empty_primary_without_changing_files() {
    let mut cluster = Cluster::new();
    let follower = cluster.add_follower(PRIMARY);
    let follower_disk = cluster.machines[follower].disk.clone();
    let cases = [
        (follower_disk.clone_disk(), None, "belongs to a follower"),
        (follower_disk.copy_disk(), None, "belongs to a follower"),
        (FaultFileSystem::with_seed(0), None, "holds no database"),
    ];
    for (disk, upstream_index, expected) in cases {
        let files = disk.snapshot_files();
        let index = cluster.add_machine(disk.clone(), upstream_index);
        let error = cluster.start_node(index).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
        assert!(disk.snapshot_files() == files);
    }
}

#[test]
fn wrong_follow_flag_demotes_no_primary() {
    let mut cluster = Cluster::new();
    let index = cluster.add_machine(create_primary_disk(2), Some(PRIMARY));
    cluster.start_node(index).unwrap();
    cluster.wait_for_state(index, State::Halted);
    cluster.machines[index].options.follow = None;
    cluster.restart_node(index, None);
    cluster.wait_until(|cluster| cluster.get_node(index).get_writable().is_ok());
}

#[test]
fn copy_of_any_node_starts_follower_with_own_id() {
    let mut cluster = Cluster::new();
    let follower = cluster.add_follower(PRIMARY);
    for original in [PRIMARY, follower] {
        let copy = cluster.add_machine(cluster.machines[original].disk.copy_disk(), Some(original));
        cluster.commit_rows(&copy.to_string(), 2, 10);
        cluster.start_node(copy).unwrap();
        cluster.wait_for_convergence(copy);
        assert_ne!(
            cluster.get_status(copy).node_id,
            cluster.get_status(original).node_id
        );
    }
}

#[test]
fn damaged_or_missing_node_file_is_corruption_and_removes_nothing() {
    let mut cluster = Cluster::new();
    let follower = cluster.add_follower(PRIMARY);
    let [damaged, missing] = [(); 2].map(|()| cluster.machines[follower].disk.clone_disk());
    damaged.flip_bit("/data/node", 200);
    missing
        .to_shared()
        .remove_file(Path::new("/data/node"))
        .unwrap();
    for disk in [damaged, missing] {
        let files = disk.snapshot_files();
        let index = cluster.add_machine(disk.clone(), Some(PRIMARY));
        assert!(cluster.start_node(index).unwrap_err().is_corruption());
        assert!(disk.snapshot_files() == files);
    }
}

#[test]
fn copy_of_primary_stays_primary_until_upstream_accepts_it() {
    let mut cluster = Cluster::new();
    let copy = cluster.add_machine(create_primary_disk(2).copy_disk(), Some(PRIMARY));
    cluster.start_node(copy).unwrap();
    cluster.wait_for_state(copy, State::Halted);

    cluster.machines[copy].options.follow = None;
    cluster.restart_node(copy, None);
    cluster.assert_node_waits(copy, WaitReason::CopiedDirectory, &[]);
    cluster.restart_trusted_node(copy);
    cluster.wait_for_state(copy, State::Serving);
}

#[test]
fn repeated_initialization_syncs_ancestors_that_a_killed_attempt_created() {
    let directory = Path::new("/var/lib/data");
    let initialize = |disk: &FaultFileSystem| initialize_node(&disk.to_shared(), directory);
    for step_index in 0..8 {
        let disk = FaultFileSystem::with_seed(0);
        disk.fail_from_step(step_index);
        assert!(initialize(&disk).is_err());
        let disk = disk.simulate_kill();
        let database_id = initialize(&disk).unwrap();
        let disk = disk.simulate_power_loss_with(Survival::Nothing);
        let stored_id = read_database_id(&disk.to_shared(), directory);
        assert_eq!(stored_id.ok(), Some(database_id), "step_index={step_index}");
    }
}

#[test]
fn running_node_restores_its_deleted_node_file() {
    let mut cluster = Cluster::new();
    let path = Path::new(DATA_DIRECTORY).join("node");
    let file_system = cluster.machines[PRIMARY].disk.to_shared();
    file_system.remove_file(&path).unwrap();
    cluster.wait_until(|_| file_system.exists(&path).unwrap());
    cluster.restart_node(PRIMARY, None);
    cluster.wait_for_state(PRIMARY, State::Serving);
}

#[test]
fn former_primary_seeds_itself_without_follow_after_its_database_is_discarded() {
    for (follower_count, sync_follower_count) in [(1, 0), (1, 1), (2, 0), (2, 1)] {
        let mut cluster = create_cluster(follower_count, sync_follower_count);
        cluster.run_admin_command(1, PROMOTE).unwrap();
        cluster.run_for(std::time::Duration::from_secs(1));
        cluster.crash_node(PRIMARY);
        let file_system = cluster.machines[PRIMARY].disk.to_shared();
        let node = waybill_replication::StoppedNode::open(&file_system, Path::new(DATA_DIRECTORY));
        node.unwrap().discard_database().unwrap();
        cluster.start_node(PRIMARY).unwrap();
        cluster.wait_until(|cluster| has_same_data(cluster, PRIMARY, 1));
    }
}

#[test]
fn primary_reuses_no_lsn_after_a_repair_that_may_have_lost_frames() {
    for follower_count in [0, 1] {
        let mut cluster = create_cluster(follower_count, 0);
        let last_lsn = cluster.get_database(PRIMARY).get_applied_lsn();
        cluster.crash_node(PRIMARY);
        let file_system = cluster.machines[PRIMARY].disk.to_shared();
        let node = waybill_replication::StoppedNode::open(&file_system, Path::new(DATA_DIRECTORY));
        node.unwrap().switch_to_replacements(true).unwrap();
        cluster.start_node(PRIMARY).unwrap();
        assert_eq!(cluster.wait_for_primary(), PRIMARY);
        (cluster
            .get_database(PRIMARY)
            .check_lsn_is_in_history(last_lsn + 1))
        .unwrap_err();
    }
}

#[test]
fn repair_that_returns_to_a_synchronous_log_reuses_no_lsn() {
    [true, false]
        .into_iter()
        .for_each(check_repair_of_a_synchronous_log);
}

fn check_repair_of_a_synchronous_log(is_declaration_stored: bool) {
    let mut cluster = create_cluster(1, 0);
    let mut membership = cluster.get_status(PRIMARY).membership.unwrap();
    cluster.crash_node(1);
    cluster.declare_lost(PRIMARY, 1);
    if !is_declaration_stored {
        // The node forgets the declaration once it has taken effect.
        cluster.run_for(Duration::from_secs(1));
    }
    let lost_ids = cluster.get_node(PRIMARY).list_lost_ids();
    assert_eq!(lost_ids.len(), usize::from(is_declaration_stored));
    // The repaired log ends before that removal, which the node file records.
    membership.current.sync_follower_count = 1;
    let last_lsn = cluster.get_database(PRIMARY).append_membership(&membership);
    crate::machine::run_stages(&cluster.get_database(PRIMARY));
    cluster.crash_node(PRIMARY);
    let file_system = cluster.machines[PRIMARY].disk.to_shared();
    let node = waybill_replication::StoppedNode::open(&file_system, Path::new(DATA_DIRECTORY));
    node.unwrap().switch_to_replacements(true).unwrap();
    cluster.start_node(PRIMARY).unwrap();
    if !is_declaration_stored {
        cluster.assert_node_waits(PRIMARY, WaitReason::Voters, &["1"]);
        cluster.declare_lost(PRIMARY, 1);
    }
    cluster.add_follower(PRIMARY);
    (cluster
        .get_database(PRIMARY)
        .check_lsn_is_in_history(last_lsn + 1))
    .unwrap_err();
}
