//! A process that the membership has not admitted may run on an old disk, or be one of two.

use std::time::Duration;

use waybill_replication::{AdminCommand, Role, WaitReason};

use crate::cluster::{Cluster, PRIMARY};
use crate::failover::{FORCE_PROMOTE, PROMOTE, cast_votes, create_cluster, has_same_data};
use crate::support::submit_command;

fn commit_on_writable_nodes(cluster: &Cluster) {
    for node in cluster.machines.iter().filter_map(|it| it.get_node()) {
        if let Ok(database) = node.get_writable() {
            drop(submit_command(&database, "COMMIT - DELETE parcels a"));
        }
    }
}

fn wait_for_same_data(cluster: &mut Cluster, indexes: &[usize]) {
    let primary = cluster.wait_for_primary();
    cluster.wait_until(|cluster| (indexes.iter()).all(|&it| has_same_data(cluster, it, primary)));
}

#[test]
fn rolled_back_voter_and_lagging_voter_elect_no_primary() {
    let mut cluster = create_cluster(2, 1);
    let old_disk = cluster.machines[1].disk.clone_disk();
    cluster.set_reachable(2, false);
    commit_on_writable_nodes(&cluster);
    cluster.wait_for_convergence(1);
    cluster.crash_node(PRIMARY);
    cluster.restart_node(1, Some(old_disk));
    cluster.set_reachable(2, true);

    cluster.run_for(Duration::from_secs(20));
    cluster.assert_wait(2, WaitReason::Voters, &["0"]);

    cluster.start_node(PRIMARY).unwrap();
    wait_for_same_data(&mut cluster, &[PRIMARY, 1, 2]);
}

#[test]
fn rolled_back_voter_gives_a_deposed_primary_no_quorum() {
    let mut cluster = create_cluster(2, 1);
    let old_disk = cluster.machines[1].disk.clone_disk();
    cluster.machines[PRIMARY].is_frozen = true;
    cluster.set_reachable(PRIMARY, false);
    cluster.wait_until(|cluster| cluster.is_writable(1) || cluster.is_writable(2));
    commit_on_writable_nodes(&cluster);
    cluster.run_for(Duration::from_millis(200));
    cluster.set_reachable(2, false);
    cluster.restart_node(1, Some(old_disk));
    let lsn = cluster.get_database(PRIMARY).get_applied_lsn();
    cluster.machines[PRIMARY].is_frozen = false;
    cluster.set_reachable(PRIMARY, true);

    commit_on_writable_nodes(&cluster);
    cluster.start_latest_reads();
    cluster.run_for(Duration::from_secs(5));
    assert_eq!(cluster.get_database(PRIMARY).get_applied_lsn(), lsn);
    assert!(!cluster.is_fresh(PRIMARY) && cluster.history.has_pending_read(PRIMARY));

    cluster.set_reachable(2, true);
    cluster.run_for(Duration::from_secs(5));
    wait_for_same_data(&mut cluster, &[PRIMARY, 1, 2]);
}

#[test]
fn term_that_a_rolled_back_primary_reports_survives_a_power_loss() {
    for sync_follower_count in 0..2 {
        let mut cluster = create_cluster(2, sync_follower_count);
        let old_disk = cluster.machines[PRIMARY].disk.clone_disk();
        for index in [1, PRIMARY] {
            cluster.run_admin_command(index, PROMOTE).unwrap();
            cluster.run_for(Duration::from_secs(1));
        }
        for tick_count in 0..30 {
            cluster.restart_node(PRIMARY, Some(old_disk.clone_disk()));
            (0..tick_count).for_each(|_| cluster.run_tick());
            let term = cluster.get_status(PRIMARY).term;
            cluster.restart_node(PRIMARY, None);
            assert!(cluster.get_status(PRIMARY).term >= term);
            cluster.run_for(Duration::from_secs(2));
        }
        if sync_follower_count == 0 {
            cluster.assert_wait(1, WaitReason::LastPrimary, &["0"]);
            cluster.run_admin_command(1, FORCE_PROMOTE).unwrap();
        }
        wait_for_same_data(&mut cluster, &[PRIMARY, 1, 2]);
    }
}

#[test]
fn clone_of_a_candidate_does_not_reelect_the_old_primary_beside_it() {
    const CANDIDATE: usize = 1;
    for (clone_tick, partition_tick) in (0..8).flat_map(|it| (it..12).map(move |end| (it, end))) {
        let mut cluster = create_cluster(1, 0);
        let mut disk = cluster.machines[CANDIDATE].disk.clone_disk();
        drop(cluster.get_node(CANDIDATE).submit_command(PROMOTE));
        for tick in 0..partition_tick {
            cluster.run_tick();
            if tick < clone_tick && cluster.get_status(CANDIDATE).role != Role::Primary {
                disk = cluster.machines[CANDIDATE].disk.clone_disk();
            }
        }
        cluster.set_reachable(CANDIDATE, false);
        let clone = cluster.add_machine(disk, Some(PRIMARY));
        cluster.machines[clone].options.advertise_address = CANDIDATE.to_string();
        cluster.machines[CANDIDATE].options.advertise_address = "original".to_owned();
        cluster.start_node(clone).unwrap();
        for _ in 0..20 {
            commit_on_writable_nodes(&cluster);
            cluster.run_for(Duration::from_millis(250));
            assert!(!(cluster.is_writable(PRIMARY) && cluster.is_writable(CANDIDATE)));
        }

        cluster.crash_node(clone);
        cluster.machines[clone].options.advertise_address = clone.to_string();
        cluster.machines[CANDIDATE].options.advertise_address = CANDIDATE.to_string();
        cluster.set_reachable(CANDIDATE, true);
        cluster.run_for(Duration::from_secs(5));
        wait_for_same_data(&mut cluster, &[PRIMARY, CANDIDATE]);
    }
}

#[test]
fn synchronous_primary_recovers_from_the_loss_of_its_other_voter() {
    let mut cluster = create_cluster(1, 1);
    cluster.crash_node(1);
    let spare = cluster.start_follower(PRIMARY);
    commit_on_writable_nodes(&cluster);
    cluster.run_for(Duration::from_secs(10));
    cluster.assert_wait(PRIMARY, WaitReason::Voters, &["1"]);

    let command = AdminCommand::RemoveLostNode("1".to_owned());
    cluster.run_admin_command(PRIMARY, command).unwrap();
    cluster.run_for(Duration::from_secs(2));
    let lsn = cluster.get_database(PRIMARY).get_applied_lsn();
    commit_on_writable_nodes(&cluster);
    cluster.wait_until(|cluster| cluster.get_database(spare).get_applied_lsn() > lsn);
}

#[test]
fn declared_voter_that_returns_and_votes_causes_no_further_elections() {
    let mut cluster = create_cluster(2, 1);
    (1..3).for_each(|index| cluster.crash_node(index));
    cluster.restart_node(PRIMARY, None);
    cluster.run_for(Duration::from_secs(2));
    cluster.declare_lost(PRIMARY, 1);
    cluster.start_node(1).unwrap();
    cluster.run_for(Duration::from_secs(2));
    cluster.declare_lost(PRIMARY, 2);
    wait_for_same_data(&mut cluster, &[PRIMARY, 1]);
}

#[test]
fn five_voters_spread_until_no_zone_has_a_majority() {
    let mut cluster = create_cluster(4, 2);
    let spares = [(); 2].map(|()| cluster.add_follower(PRIMARY));
    for (index, zone) in ["a", "a", "a", "b", "c", "b", "c"].into_iter().enumerate() {
        cluster.machines[index].options.zone = Some(zone.to_owned());
    }
    // The spares get their zones last, so that zone a has three voters first.
    spares.iter().for_each(|&index| cluster.crash_node(index));
    for index in 0..cluster.machines.len() {
        cluster.restart_node(index, None);
        cluster.run_for(Duration::from_secs(3));
    }
    let primary = cluster.wait_for_primary();
    let voters = cluster
        .get_status(primary)
        .membership
        .unwrap()
        .current
        .voters;
    let is_in_first_zone = |voter: &&waybill_engine::Voter| voter.zone.as_deref() == Some("a");
    assert_eq!(
        (voters.len(), voters.iter().filter(is_in_first_zone).count()),
        (5, 2)
    );
}

#[test]
fn last_primary_is_reelected_although_some_surveys_miss_a_member() {
    let mut cluster = create_cluster(2, 0);
    cluster.set_reachable(2, false);
    cluster.restart_node(PRIMARY, None);
    cast_votes(&mut cluster, 5, 1, &[PRIMARY]);
    let has_primary = (0..40).any(|round| {
        cluster.set_reachable(2, round % 2 == 0);
        cluster.run_for(Duration::from_millis(300));
        cluster.is_writable(PRIMARY)
    });
    assert!(has_primary, "{}", cluster.describe_nodes());
}
