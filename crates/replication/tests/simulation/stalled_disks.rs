//! The cluster gets a primary while any one disk hangs.

use std::time::Duration;

use waybill_replication::WaitReason;

use crate::cluster::{Cluster, PRIMARY};
use crate::failover::{FORCE_PROMOTE, PROMOTE, create_cluster};
use crate::support::{format_put, submit_command};

/// Appends a commit that the primary's stalled log never syncs.
fn stall_primary_log(cluster: &mut Cluster) {
    cluster.machines[PRIMARY].is_log_stalled = true;
    let database = cluster.get_database(PRIMARY);
    drop(submit_command(&database, "COMMIT - DELETE parcels a"));
    assert!(database.run_stage(waybill_engine::Stage::Sequence).unwrap());
}

#[track_caller]
fn wait_for_successor(cluster: &mut Cluster) {
    cluster.wait_until(|cluster| {
        (1..cluster.machines.len()).any(|index| cluster.get_node(index).get_writable().is_ok())
    });
}

#[test]
fn primary_whose_supervisor_is_blocked_by_its_disk_is_replaced() {
    let mut cluster = create_cluster(2, 1);
    cluster.machines[PRIMARY].is_supervisor_stalled = true;
    stall_primary_log(&mut cluster);
    wait_for_successor(&mut cluster);
}

#[test]
fn voter_with_an_unsynced_frame_blocks_no_election() {
    let mut cluster = create_cluster(4, 2);
    cluster.machines[1].is_log_stalled = true;
    (2..5).for_each(|index| cluster.machines[index].link.bytes_per_tick = Some(0));
    cluster.log_command(&format!("COMMIT - {}", format_put("a", 10)));
    cluster.run_for(Duration::from_millis(50));
    cluster.crash_node(PRIMARY);
    (2..5).for_each(|index| cluster.machines[index].link.bytes_per_tick = None);
    wait_for_successor(&mut cluster);
}

#[test]
fn asynchronous_primary_with_a_stalled_log_is_replaced_only_by_a_forced_promotion() {
    let mut cluster = create_cluster(2, 0);
    stall_primary_log(&mut cluster);
    cluster.run_admin_command(1, PROMOTE).unwrap_err();
    assert_eq!(cluster.get_status(PRIMARY).term, 1);
    let change = cluster.run_admin_command(1, FORCE_PROMOTE).unwrap();
    assert!(change.may_lose_commits);
}

#[test]
fn late_vote_counts_in_its_own_term() {
    let mut cluster = create_cluster(2, 1);
    cluster.crash_node(PRIMARY);
    cluster.machines[2].is_supervisor_stalled = true;
    cluster.wait_until(|cluster| cluster.get_status(1).term == 2);
    cluster.run_for(Duration::from_millis(1200));
    cluster.machines[2].is_supervisor_stalled = false;
    assert_eq!(cluster.wait_for_primary(), 1);
    assert_eq!(cluster.get_status(1).term, 2);
}

#[test]
fn elections_back_off_while_a_needed_voter_stores_no_vote() {
    let mut cluster = create_cluster(2, 1);
    cluster.crash_node(PRIMARY);
    cluster.machines[2].is_supervisor_stalled = true;
    cluster.run_for(Duration::from_secs(30));
    cluster.machines[2].is_supervisor_stalled = false;
    let primary = cluster.wait_for_primary();
    let term = cluster.get_status(primary).term;
    assert!(term <= 7, "term={term}");
}

#[test]
fn silent_primary_keeps_its_role_for_two_fifths_of_a_long_election_timeout() {
    let mut cluster = create_cluster(2, 1);
    for index in 0..3 {
        cluster.machines[index].options.timings.election_timeout = Duration::from_secs(20);
        cluster.restart_node(index, None);
    }
    assert_eq!(cluster.wait_for_primary(), PRIMARY);
    cluster.run_for(Duration::from_secs(21));
    let term = cluster.get_status(PRIMARY).term;
    // Calls are refused, so only the streams can delay the election.
    cluster.machines[PRIMARY].is_frozen = true;
    cluster.machines[PRIMARY].is_listening = false;
    cluster.run_for(Duration::from_millis(7500));
    assert!((1..3).all(|index| cluster.get_status(index).term == term));
    wait_for_successor(&mut cluster);
}

#[test]
fn forced_promotion_discards_no_commit_of_a_primary_that_answers() {
    for is_candidate_stalled in [false, true] {
        let mut cluster = create_cluster(1, 0);
        cluster.machines[1].is_log_stalled = is_candidate_stalled;
        cluster.commit_rows("received", 1, 10);
        cluster.run_for(Duration::from_millis(100));
        cluster.machines[1].link.bytes_per_tick = Some(0);
        cluster.commit_rows("unsent", 5, 10);
        let mut reply = cluster.get_node(1).submit_command(FORCE_PROMOTE);
        cluster.run_for(Duration::from_secs(8));
        cluster.machines[1].is_log_stalled = false;
        cluster.machines[1].link.bytes_per_tick = None;
        wait_for_successor(&mut cluster);
        assert!(!reply.try_recv().unwrap().unwrap().may_lose_commits);
    }
}

/// Its vote must be durable, and a restarted primary of three voters needs both others.
#[test]
fn restarted_asynchronous_primary_waits_for_a_follower_whose_disk_hangs() {
    let mut cluster = create_cluster(2, 0);
    cluster.machines[2].is_supervisor_stalled = true;
    cluster.restart_node(PRIMARY, None);
    cluster.observe_wait(PRIMARY);
    cluster.machines[2].is_supervisor_stalled = false;
    assert_eq!(cluster.wait_for_primary(), PRIMARY);
}

#[test]
fn primary_names_the_voter_that_cannot_append_the_confirmation_of_another() {
    let mut cluster = create_cluster(2, 1);
    cluster.machines[1].is_log_stalled = true;
    cluster.wait_until(|cluster| {
        cluster.log_command(&format!("COMMIT - {}", format_put("a", 1 << 20)));
        cluster.run_for(Duration::from_millis(50));
        !cluster.get_database(1).has_append_capacity()
    });
    cluster.wait_for_convergence(2);
    let lsn = cluster.get_database(PRIMARY).get_applied_lsn();

    cluster.restart_node(2, None);
    cluster.wait_until(|cluster| cluster.get_database(2).get_appended_position().lsn > lsn);
    cluster.log_command(&format!("COMMIT - {}", format_put("b", 10)));

    cluster.run_for(Duration::from_secs(3));
    assert_eq!(cluster.get_database(PRIMARY).get_applied_lsn(), lsn);
    let progress = cluster.get_status(PRIMARY).progress.unwrap();
    let expected = "as 1 cannot append; correct the fault that `health` reports there";
    assert!(progress.contains(expected), "{progress}");
    cluster.machines[1].is_log_stalled = false;
    cluster.wait_until(|cluster| cluster.get_database(PRIMARY).get_applied_lsn() > lsn + 1);
    for index in [1, 2] {
        cluster.wait_for_convergence(index);
    }
}

#[test]
fn spare_replaces_a_connected_voter_that_cannot_sync() {
    let mut cluster = create_cluster(2, 1);
    let spare = cluster.add_follower(PRIMARY);
    let has_vote = |cluster: &Cluster, index| {
        let membership = cluster.get_status(PRIMARY).membership.unwrap();
        membership.has_vote(cluster.get_status(index).node_id)
    };
    cluster.run_for(Duration::from_secs(20));
    assert!(has_vote(&cluster, 1) && !has_vote(&cluster, spare));

    cluster.machines[1].is_log_stalled = true;
    cluster.log_command(&format!("COMMIT - {}", format_put("a", 10)));
    cluster.wait_until(|cluster| !has_vote(cluster, 1));
    cluster.run_for(Duration::from_secs(1));
    cluster.crash_node(PRIMARY);
    wait_for_successor(&mut cluster);
}

#[test]
fn primary_names_a_voter_whose_syncs_hang_and_its_declared_loss_ends_the_wait() {
    for is_other_restarted in [false, true] {
        let mut cluster = create_cluster(2, 1);
        cluster.machines[1].is_log_stalled = true;
        cluster.crash_node(2);
        if is_other_restarted {
            cluster.start_node(2).unwrap();
        }
        cluster.log_command(&format!("COMMIT - {}", format_put("a", 10)));
        let lsn = cluster.get_database(PRIMARY).get_appended_position().lsn;
        cluster.run_for(Duration::from_secs(3));
        cluster.assert_wait(PRIMARY, WaitReason::StalledVoters, &["1"]);

        cluster.crash_node(1);
        if !is_other_restarted {
            cluster.start_node(2).unwrap();
        }
        cluster.run_for(Duration::from_secs(1));
        cluster.declare_lost(PRIMARY, 1);
        cluster.wait_until(|cluster| cluster.get_database(PRIMARY).get_applied_lsn() >= lsn);
    }
}

#[test]
fn candidate_names_the_needed_voter_that_stores_no_vote() {
    let mut cluster = create_cluster(2, 1);
    cluster.crash_node(PRIMARY);
    cluster.machines[2].is_supervisor_stalled = true;
    cluster.run_for(Duration::from_secs(5));
    for _ in 0..20 {
        cluster.run_for(Duration::from_secs(1));
        cluster.assert_wait(1, WaitReason::StalledVoters, &["2"]);
    }
}
