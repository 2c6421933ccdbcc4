//! Followers of followers.

use std::time::Duration;

use waybill_replication::{State, Unavailable, WaitReason};

use waybill_faultfs::FaultFileSystem;

use crate::cluster::{Cluster, PRIMARY};

/// Returns a cluster in which node 3 follows 2, which follows 1, which follows the primary.
fn create_chain() -> Cluster {
    let mut cluster = Cluster::new();
    for upstream_index in 0..3 {
        cluster.add_follower(upstream_index);
    }
    cluster
}

fn wait_for_upstream(cluster: &mut Cluster, index: usize, upstream_index: usize) -> Duration {
    cluster.wait_until(|cluster| {
        cluster.get_status(index).upstream_address == Some(upstream_index.to_string())
    })
}

#[test]
fn readonly_names_primary_through_relays_also_after_restart() {
    let mut cluster = create_chain();
    let expected = Unavailable::ReadOnly {
        primary_address: PRIMARY.to_string(),
    };
    assert_eq!(
        cluster.get_node(3).get_writable().err(),
        Some(expected.clone())
    );
    cluster.restart_node(3, None);
    assert_eq!(cluster.get_node(3).get_writable().err(), Some(expected));
}

#[test]
fn lag_includes_silence_above_relay() {
    let mut cluster = create_chain();
    cluster.run_for(Duration::from_secs(5));
    assert!(cluster.get_status(3).lag <= Duration::from_millis(180));

    cluster.machines[1].link.is_silent = true;
    cluster.run_for(Duration::from_secs(5));
    let lag = cluster.get_status(3).lag;
    assert!(
        (Duration::from_millis(5000)..Duration::from_millis(5180)).contains(&lag),
        "{lag:?}"
    );
}

#[test]
fn followers_of_dead_relay_move_to_its_ancestors_and_return() {
    let mut cluster = create_chain();
    cluster.commit_rows("before", 5, 10);
    cluster.run_tick();
    cluster.crash_node(2);
    assert!(wait_for_upstream(&mut cluster, 3, 1) <= Duration::from_millis(400));
    cluster.crash_node(1);
    cluster.commit_rows("during", 5, 10);
    assert!(cluster.wait_for_convergence(3) <= Duration::from_millis(400));

    cluster.start_node(1).unwrap();
    cluster.start_node(2).unwrap();
    cluster.wait_until(|cluster| {
        cluster.commit_rows("load", 1, 10);
        assert!(cluster.get_status(3).lag < Duration::from_millis(500));
        cluster.get_status(3).upstream_address == Some("2".to_owned())
    });
    wait_for_upstream(&mut cluster, 2, 1);
    cluster.wait_for_convergence(3);
    assert_eq!(cluster.get_status(3).reseed_count, 0);

    // The primary has forgotten the followers that left it.
    cluster.restart_node(PRIMARY, None);
    assert!(cluster.wait_for_state(PRIMARY, State::Serving) <= Duration::from_millis(100));
}

#[test]
fn restarted_follower_catches_up_from_relay_while_primary_is_down() {
    let mut cluster = create_chain();
    cluster.crash_node(3);
    cluster.commit_rows("missed", 5, 10);
    cluster.wait_for_convergence(2);
    let lsn = cluster.get_database(2).get_applied_lsn();
    cluster.crash_node(PRIMARY);
    cluster.run_for(Duration::from_secs(3));

    cluster.start_node(3).unwrap();
    cluster.assert_node_waits(3, WaitReason::CatchUp, &[]);
    cluster.restart_trusted_node(3);
    cluster.wait_for_state(3, State::Serving);
    assert_eq!(cluster.get_database(3).get_applied_lsn(), lsn);
    assert!(cluster.get_status(3).lag >= Duration::from_secs(3));
}

#[test]
fn follower_seeds_from_relay() {
    let mut cluster = create_chain();
    for index in 0..30 {
        cluster.commit_rows(&index.to_string(), 1, 100);
        cluster.wait_for_convergence(3);
    }
    cluster.take_checkpoint(3);
    assert!(cluster.get_database(3).get_log().get_start_position().lsn > 0);
    let follower = cluster.add_follower(3);
    assert_eq!(cluster.get_status(follower).reseed_count, 1);
}

#[test]
fn cycle_never_streams() {
    // Node 1 is a voter, and so would follow the primary.
    let mut cluster = create_chain();
    let leaf = cluster.add_follower(3);
    cluster.machines[2].options.follow = Some(leaf.to_string());
    cluster.machines[3].link.is_silent = true;
    cluster.restart_node(2, None);
    cluster.wait_until(|cluster| cluster.get_last_error(2).contains("cycle"));
    assert_eq!(cluster.get_status(2).state, State::CatchingUp);
}

#[test]
fn slow_link_below_relays_is_compressed_and_shows_in_the_backlog_of_the_primary() {
    let mut cluster = create_chain();
    let get_backlog_bytes = |cluster: &Cluster| cluster.get_node(PRIMARY).get_backlog_bytes();
    let is_compressed =
        |cluster: &Cluster, index| cluster.get_status(index).followers[0].is_compressed;
    cluster.machines[3].link.bytes_per_tick = Some(5000);
    cluster.commit_rows("row", 400, 10_000);
    cluster.wait_for_convergence(2);
    cluster.wait_until(|cluster| get_backlog_bytes(cluster) > 1 << 20);

    cluster.wait_until(|cluster| is_compressed(cluster, 2));
    assert!(!is_compressed(&cluster, PRIMARY));
    cluster.wait_for_convergence(3);
    assert!(cluster.machines[3].link.delivered_bytes < 3_500_000);
    cluster.wait_until(|cluster| get_backlog_bytes(cluster) == 0);
}

#[test]
fn restarted_leaf_serves_while_too_few_voters_bound_the_lag_of_its_primary() {
    let mut cluster = Cluster::new();
    let voter = cluster.add_follower(PRIMARY);
    let relay = cluster.add_machine(
        waybill_faultfs::FaultFileSystem::with_seed(7),
        Some(PRIMARY),
    );
    cluster.machines[relay].options.declines_vote = true;
    cluster.start_node(relay).unwrap();
    let leaf = cluster.add_follower(relay);
    cluster.crash_node(voter);
    cluster.run_for(Duration::from_secs(3));
    cluster.commit_rows("a", 3, 10);
    cluster.restart_node(leaf, None);
    cluster.wait_for_state(leaf, State::Serving);
    assert!(cluster.has_converged(leaf));
    assert!(cluster.get_status(leaf).lag > Duration::from_secs(2));
}

#[test]
fn member_without_a_database_records_its_emptied_relay() {
    let mut cluster = Cluster::new();
    let relay = cluster.add_follower(PRIMARY);
    let leaf = cluster.start_follower(relay);
    cluster.machines[leaf].link.bytes_per_tick = Some(0);
    cluster.run_for(Duration::from_secs(1));
    assert!(cluster.get_node(leaf).get_database().is_none());
    assert!(
        cluster
            .describe_member(PRIMARY)
            .members
            .contains(cluster.get_status(leaf).node_id)
    );
    cluster.restart_node(relay, Some(FaultFileSystem::with_seed(7)));
    cluster.machines[leaf].link.bytes_per_tick = None;
    cluster.wait_for_convergence(leaf);
}

#[test]
fn member_without_a_database_supports_the_promotion_after_the_loss_of_its_relay() {
    let mut cluster = Cluster::new();
    let relay = cluster.add_follower(PRIMARY);
    let leaf = cluster.start_follower(relay);
    cluster.machines[leaf].link.bytes_per_tick = Some(0);
    cluster.run_for(Duration::from_secs(1));
    cluster.crash_node(relay);
    cluster.machines[leaf].link.bytes_per_tick = None;
    cluster.run_for(Duration::from_secs(3));
    assert!(cluster.describe_member(leaf).is_empty);

    cluster.declare_lost(PRIMARY, relay);

    cluster.wait_until(|cluster| cluster.is_fresh(PRIMARY));
}

#[test]
fn leaf_becomes_a_voter_if_commits_wait_for_one() {
    let mut cluster = Cluster::new();
    let relay = cluster.add_follower(PRIMARY);
    let [distant, leaf] = [(); 2].map(|()| cluster.add_follower(relay));
    cluster.machines[distant].options.declines_vote = true;
    cluster.restart_node(distant, None);
    cluster.machines[PRIMARY].options.sync_follower_count = Some(2);
    cluster.restart_node(PRIMARY, None);

    assert_eq!(cluster.wait_for_primary(), PRIMARY);
    let membership = cluster.get_membership(PRIMARY);
    assert_eq!(membership.current.sync_follower_count, 2);
    let has_vote = |index| membership.has_vote(cluster.get_status(index).node_id);
    assert_eq!([relay, distant, leaf].map(has_vote), [true, false, true]);
}
