//! The waits that random runs meet only once in thousands of seeds.

use std::time::Duration;

use waybill_cluster_driver::Slowdown;
use waybill_engine::NodeId;
use waybill_replication::{AdminCommand, Role, WaitReason};

use super::Waits;
use crate::Check;
use crate::node::create_disk;
use crate::{Cluster, CrashKind, NodeIndex, Result, Settings, WaitKind};

const PRIMARY: NodeIndex = 0;
const LOST: NodeIndex = 1;
const SPARE: NodeIndex = 2;

/// Returns three asynchronous voters.
fn create_cluster() -> Result<Cluster> {
    let mut cluster = Cluster::new(create_settings(2));
    cluster.run_until("all nodes are voters", has_all_voters)?;
    cluster.check_liveness()?;
    Ok(cluster)
}

fn create_settings(follower_count: usize) -> Settings {
    Settings {
        upstreams: [vec![None], vec![Some(PRIMARY); follower_count]].concat(),
        sync_follower_count: Some(0),
        declining_index: None,
        importer_count: 0,
        max_step_time: Duration::from_millis(1),
        max_network_delay: Duration::from_millis(1),
        ..Settings::from_seed_with_old_disks(0)
    }
}

fn has_all_voters(cluster: &Cluster) -> bool {
    cluster.has_all_voters()
}

fn destroy_disk(cluster: &mut Cluster) -> Result {
    let disk = create_disk(&mut cluster.world);
    cluster.replace_disk(LOST, disk, "empty disks").map(drop)
}

fn count_steps(cluster: &Cluster, kind: WaitKind) -> u64 {
    (cluster.get_report().counters).get_count(kind.get_event_name())
}

/// Adds `SPARE` to the voters `PRIMARY` and `LOST`, and destroys the latter.
fn lose_earlier_voter(is_acknowledged: bool) -> Result<Cluster> {
    let mut cluster = create_cluster()?;
    let address = cluster.world.settings.format_address(SPARE);
    cluster.submit_to_primary(AdminCommand::RemoveVoter(address.clone()));
    cluster.run_for(Duration::from_millis(500))?;
    if !is_acknowledged {
        cluster.crash_node(LOST, CrashKind::Kill)?;
        cluster.machines[LOST].suspended_until = Duration::MAX;
    }
    cluster.submit_to_primary(AdminCommand::AddVoter(address));
    cluster.run_for(Duration::from_millis(500))?;
    destroy_disk(&mut cluster)?;
    cluster.machines[LOST].suspended_until = Duration::ZERO;
    Ok(cluster)
}

#[test]
fn loss_is_declared_only_for_a_voter_that_has_not_acknowledged_a_change() -> Result {
    for is_acknowledged in [true, false] {
        let mut cluster = lose_earlier_voter(is_acknowledged)?;
        cluster.run_without_load_until("the emptied node is a voter", has_all_voters)?;
        assert_eq!(
            count_steps(&cluster, WaitKind::Voters),
            u64::from(!is_acknowledged)
        );
        cluster.check_liveness()?;
    }
    Ok(())
}

#[test]
fn voter_that_is_lost_after_the_promotion_of_a_non_voter_needs_no_declaration() -> Result {
    let mut cluster = create_cluster()?;
    let address = cluster.world.settings.format_address(SPARE);
    cluster.submit_to_primary(AdminCommand::RemoveVoter(address));
    cluster.run_for(Duration::from_millis(500))?;
    cluster.request_promotion(SPARE);
    while cluster.machines[SPARE].get_status().map(|it| it.role) != Some(Role::Primary) {
        assert!(cluster.world.get_time() < Duration::from_secs(60));
        cluster.run_steps(1)?;
    }
    cluster.crash_node(LOST, CrashKind::Kill)?;
    cluster.machines[LOST].suspended_until = Duration::MAX;
    cluster.run_for(Duration::from_millis(500))?;
    destroy_disk(&mut cluster)?;
    cluster.machines[LOST].suspended_until = Duration::ZERO;
    cluster.check_recovery()?;
    assert_eq!(count_steps(&cluster, WaitKind::Voters), 0);
    Ok(())
}

#[test]
fn committed_declaration_is_repeated_only_after_a_restart_of_its_recipient() -> Result {
    let mut cluster = create_cluster()?;
    let lost_id = cluster.machines[LOST].get_status().unwrap().node_id;
    cluster.crash_node(LOST, CrashKind::Kill)?;
    cluster.machines[LOST].suspended_until = Duration::MAX;
    let list_recipients = |cluster: &mut Cluster, node_id| {
        (cluster.declarations).list_recipients(node_id, &cluster.machines)
    };
    let unknown_id = NodeId(1);
    for (node_id, expected) in [(unknown_id, vec![PRIMARY, LOST, SPARE]), (lost_id, vec![])] {
        (cluster.declarations).submit_commands(node_id, &cluster.machines, &mut cluster.world);
        assert_eq!(list_recipients(&mut cluster, node_id), [LOST]);
        cluster.run_for(Duration::from_secs(2))?;
        assert_eq!(list_recipients(&mut cluster, node_id), expected);
    }

    cluster.crash_node(PRIMARY, CrashKind::Kill)?;
    cluster.run_for(Duration::from_secs(1))?;

    assert!(list_recipients(&mut cluster, lost_id).contains(&PRIMARY));
    Ok(())
}

#[test]
fn named_follower_is_declared_lost_with_a_voter_that_is_lost_while_k_rises() -> Result {
    const NON_VOTER: NodeIndex = 3;
    let mut cluster = Cluster::new(Settings {
        sync_follower_count: None,
        declining_index: Some(NON_VOTER),
        ..create_settings(3)
    });
    cluster.machines[LOST].suspended_until = Duration::MAX;
    cluster.run_for(Duration::from_secs(2))?;
    cluster.machines[LOST].suspended_until = Duration::ZERO;
    let is_rising = |cluster: &Cluster| {
        let database = cluster.get_database(PRIMARY).unwrap();
        let logged = database.get_membership().unwrap();
        logged.membership.current.is_synchronous()
            && logged.lsn <= database.get_log().get_durable_position().lsn
    };
    while !is_rising(&cluster) {
        assert!(cluster.world.get_time() < Duration::from_secs(60));
        cluster.run_steps(1)?;
    }
    for index in [LOST, NON_VOTER] {
        let disk = create_disk(&mut cluster.world);
        cluster.replace_disk(index, disk, "empty disks")?;
    }
    cluster.crash_node(PRIMARY, CrashKind::PowerLoss)?;
    cluster.check_liveness()?;
    let step_counts = [WaitKind::Voters, WaitKind::Followers].map(|it| count_steps(&cluster, it));
    assert_eq!(step_counts, [1, 1]);
    Ok(())
}

#[test]
fn follower_is_declared_lost_after_a_winner_has_lost_its_epoch_frame() -> Result {
    let mut cluster = Cluster::new(create_settings(4));
    cluster.run_for(Duration::from_secs(2))?;
    cluster.request_promotion(SPARE);
    let describe_member = |cluster: &Cluster, index: NodeIndex| {
        assert!(cluster.world.get_time() < Duration::from_secs(60));
        cluster.machines[index].describe_member().unwrap()
    };
    while describe_member(&cluster, SPARE).role != Role::Primary {
        cluster.run_steps(1)?;
    }
    let winner = &mut cluster.machines[SPARE];
    let disk = winner.disk.clone_disk();
    winner.disk_slowdown = Slowdown {
        latency: Duration::from_secs(60),
        end_time: Duration::MAX,
    };
    let term = describe_member(&cluster, SPARE).term;
    while describe_member(&cluster, PRIMARY).primary_term < term {
        cluster.run_steps(1)?;
    }
    assert!(describe_member(&cluster, PRIMARY).log.unwrap().term < term);
    cluster.replace_disk(SPARE, disk, "disks without an epoch frame")?;
    destroy_disk(&mut cluster)?;
    cluster.check_liveness()?;
    assert_eq!(count_steps(&cluster, WaitKind::Followers), 1);
    Ok(())
}

fn poll_waits_for(waits: &mut Waits, cluster: &mut Cluster, duration: Duration) -> Result {
    let deadline = cluster.world.get_time() + duration;
    while cluster.world.get_time() < deadline {
        waits.poll_cluster(cluster)?;
        cluster.run_steps(50)?;
    }
    Ok(())
}

#[test]
fn wait_is_asserted_after_a_refused_declaration() -> Result {
    let mut cluster = create_cluster()?;
    let lost_id = cluster.machines[LOST].get_status().unwrap().node_id;
    (cluster.declarations).submit_commands(lost_id, &cluster.machines, &mut cluster.world);
    cluster.run_for(Duration::from_millis(500))?;
    assert!(!(cluster.declarations).may_take_effect(lost_id, &cluster.machines));
    destroy_disk(&mut cluster)?;
    cluster.crash_node(PRIMARY, CrashKind::Kill)?;
    assert_wait_is_required(cluster, lost_id)
}

#[test]
fn wait_is_asserted_after_a_declaration_that_no_process_has_read() -> Result {
    let mut cluster = create_cluster()?;
    let lost_id = cluster.machines[LOST].get_status().unwrap().node_id;
    destroy_disk(&mut cluster)?;
    (cluster.declarations).submit_commands(lost_id, &cluster.machines, &mut cluster.world);
    assert!((cluster.declarations).may_take_effect(lost_id, &cluster.machines));
    cluster.crash_node(PRIMARY, CrashKind::Kill)?;
    cluster.crash_node(SPARE, CrashKind::Kill)?;
    assert_wait_is_required(cluster, lost_id)
}

/// Asserts that `RequiredWait` fails if the wait for `lost_id` ends without the simulated operator.
fn assert_wait_is_required(mut cluster: Cluster, lost_id: NodeId) -> Result {
    let mut waits = Waits::new(cluster.world.get_time());
    poll_waits_for(&mut waits, &mut cluster, Duration::from_millis(1500))?;
    assert!(waits.by_kind.contains_key(&WaitKind::Voters));

    // To `waits`, this is a primary that stops waiting by itself.
    cluster.world.has_override = true;
    cluster.submit_command(PRIMARY, AdminCommand::RemoveLostNode(lost_id.to_string()));
    let result = poll_waits_for(&mut waits, &mut cluster, Duration::from_secs(1));

    assert_eq!(
        result.map_err(|violation| violation.check),
        Err(Check::RequiredWait),
        "{}",
        cluster.describe_nodes()
    );
    Ok(())
}

#[test]
fn no_promotion_is_forced_after_the_primary_has_voted_for_a_lost_candidate() -> Result {
    let mut cluster = create_cluster()?;
    cluster.request_promotion(LOST);
    let has_voted = |cluster: &Cluster| {
        let state = cluster.machines[PRIMARY].describe_member();
        state.is_some_and(|state| state.vote.is_some())
    };
    while !has_voted(&cluster) {
        assert!(cluster.world.get_time() < Duration::from_secs(60));
        cluster.run_steps(1)?;
    }
    let role = cluster.machines[LOST].get_status().map(|it| it.role);
    assert_eq!(role, Some(Role::Follower));
    destroy_disk(&mut cluster)?;
    cluster.check_liveness()?;
    assert_eq!(count_steps(&cluster, WaitKind::LastPrimary), 0);
    Ok(())
}

/// Promotes `LOST`, gives it a disk without a database, and cuts the power of all nodes.
fn lose_promoted_database(follower_count: usize, keeps_node_id: bool) -> Result<Cluster> {
    let mut cluster = Cluster::new(create_settings(follower_count));
    cluster.machines[PRIMARY].suspended_until = Duration::MAX;
    cluster.run_for(Duration::from_millis(100))?;
    let disk = match keeps_node_id {
        true => cluster.machines[LOST].disk.clone_disk(),
        false => create_disk(&mut cluster.world),
    };
    cluster.check_liveness()?;
    cluster.run_until("all nodes are voters", has_all_voters)?;
    cluster.run_for(Duration::from_secs(1))?;
    cluster.request_promotion(LOST);
    cluster.run_until("the switchover has ended", |cluster| {
        cluster.find_intact_primary() == Some((LOST, false))
    })?;
    cluster.check_liveness()?;
    let node_id = cluster.machines[LOST].get_status().unwrap().node_id;
    cluster.replace_disk(LOST, disk, "disks without a database")?;
    for index in 0..=follower_count {
        cluster.crash_node(index, CrashKind::PowerLoss)?;
    }
    cluster.run_for(Duration::from_secs(5))?;
    let state = cluster.machines[LOST].describe_member().unwrap();
    assert!(state.is_empty);
    assert_eq!(state.peer.node_id == node_id, keeps_node_id);
    Ok(cluster)
}

#[test]
fn promotion_is_advised_and_forced_after_the_primary_has_lost_its_database() -> Result {
    for (follower_count, keeps_node_id) in [(1, true), (1, false), (2, true), (2, false)] {
        let mut cluster = lose_promoted_database(follower_count, keeps_node_id)?;
        let wait = cluster.machines[PRIMARY].get_status().unwrap().wait;
        assert!(
            wait.is_some_and(|wait| wait.reason == WaitReason::LastPrimary
                && wait
                    .message
                    .contains("`waybill promote --accept-data-loss`")),
            "follower_count={follower_count}, keeps_node_id={keeps_node_id}: {}",
            cluster.describe_nodes()
        );
        cluster.check_liveness()?;
        assert_eq!(count_steps(&cluster, WaitKind::LastPrimary), 1);
        assert_eq!(
            cluster.machines[PRIMARY].get_status().unwrap().progress,
            None
        );
    }
    Ok(())
}
