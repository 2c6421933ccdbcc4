//! Promotions that are forced, refused or interrupted.

use std::path::Path;
use std::time::Duration;

use waybill_cluster_driver::Invariant;
use waybill_faultfs::{Fault, FaultFileSystem, Operation};
use waybill_replication::protocol::Action;
use waybill_replication::{AdminCommand, AdminError, Role, State, StoppedNode, WaitReason};
use waybill_wal::Lsn;

use crate::cluster::{Cluster, PRIMARY};
use crate::failover::{FORCE_PROMOTE, PROMOTE, PROMOTE_WITHOUT_MAJORITY, create_cluster};
use crate::support::{DATA_DIRECTORY, format_put, get_digest, submit_command};

const SETTLING_TIME: Duration = Duration::from_secs(3);

/// Follows the runbook for a permanent loss of most voters.
fn promote_survivor(cluster: &mut Cluster, index: usize) {
    let result = cluster.run_admin_command(index, PROMOTE_WITHOUT_MAJORITY);
    assert!(matches!(result, Err(AdminError::Unknown(_))), "{result:?}");
    let command = AdminCommand::SetSyncFollowerCount(0);
    cluster.run_admin_command(index, command).unwrap();
}

/// Returns the LSN of the last commit on the node at `index`, after a commit of `key`.
fn commit_row(cluster: &mut Cluster, index: usize, key: &str) -> Lsn {
    let database = cluster.get_database(index);
    drop(submit_command(
        &database,
        &format!("COMMIT - {}", format_put(key, 10)),
    ));
    cluster.run_for(Duration::from_millis(300));
    database.get_view().get_lsn()
}

#[test]
fn lsn_of_a_commit_in_an_unknown_term_is_reported_as_discarded() {
    for is_restarted in [false, true] {
        let mut cluster = create_cluster(2, 1);
        let kept_lsn = commit_row(&mut cluster, PRIMARY, "common") + 20;
        cluster.set_reachable(PRIMARY, false);
        for index in 0..20 {
            cluster.log_command(&format!("COMMIT - {}", format_put(&index.to_string(), 10)));
        }
        let is_writable = |cluster: &Cluster, index| cluster.get_node(index).get_writable().is_ok();
        cluster.wait_until(|cluster| is_writable(cluster, 1) || is_writable(cluster, 2));
        let successor = if is_writable(&cluster, 1) { 1 } else { 2 };
        let discarded_lsn = commit_row(&mut cluster, successor, "discarded");
        (1..3).for_each(|index| cluster.crash_node(index));
        cluster.set_reachable(PRIMARY, true);
        if is_restarted {
            cluster.restart_node(PRIMARY, None);
        }

        promote_survivor(&mut cluster, PRIMARY);
        let database = cluster.get_database(PRIMARY);
        let error = database.check_lsn_is_in_history(discarded_lsn).unwrap_err();
        assert!(
            error.to_string().contains(&format!("from LSN {kept_lsn} ")),
            "{error}"
        );
        assert_eq!(database.get_view().get_lsn(), kept_lsn);
    }
}

#[test]
fn forced_promotion_keeps_the_uncommitted_frames_of_a_supporter() {
    for (supporter, is_repaired) in [(1, true), (PRIMARY, false)] {
        let candidate = 2;
        let mut cluster = create_cluster(4, 1);
        cluster.crash_node(candidate);
        cluster.log_command(&format!("COMMIT - {}", format_put("a", 10)));
        let lsn = cluster.get_database(PRIMARY).get_appended_position().lsn;
        cluster.wait_until(|cluster| {
            let log = cluster.get_database(supporter).get_log().clone();
            log.get_durable_position().lsn == lsn
        });
        for index in [PRIMARY, 1, 3, 4] {
            cluster.crash_node(index);
        }
        if is_repaired {
            let disk = cluster.machines[supporter].disk.to_shared();
            let node = StoppedNode::open(&disk, Path::new(DATA_DIRECTORY)).unwrap();
            node.switch_to_replacements(true).unwrap();
        }

        for index in [supporter, candidate] {
            cluster.start_node(index).unwrap();
        }
        cluster.run_for(SETTLING_TIME);
        assert!(cluster.get_database(supporter).get_quorum_lsn() < lsn);

        (cluster.run_admin_command(candidate, PROMOTE_WITHOUT_MAJORITY)).unwrap();

        let result = cluster.get_database(candidate).check_lsn_is_in_history(lsn);
        assert!(result.is_ok(), "is_repaired={is_repaired}: {result:?}");
    }
}

#[test]
fn promotions_that_do_not_know_each_other_share_no_lsn() {
    let mut cluster = create_cluster(1, 0);
    cluster.set_reachable(PRIMARY, false);
    let first = cluster.run_admin_command(1, FORCE_PROMOTE).unwrap();
    cluster
        .run_admin_command(PRIMARY, PROMOTE_WITHOUT_MAJORITY)
        .unwrap();
    let database = cluster.get_database(PRIMARY);
    database.check_lsn_is_in_history(first.lsn).unwrap_err();

    let mut cluster = create_cluster(2, 0);
    (0..3).for_each(|index| cluster.set_reachable(index, false));
    let [first, second] = [1, 2].map(|index| {
        cluster.run_for(SETTLING_TIME);
        cluster
            .run_admin_command(index, PROMOTE_WITHOUT_MAJORITY)
            .unwrap()
    });
    assert!(first.lsn.abs_diff(second.lsn) > 1_000_000);
}

#[test]
fn promotion_by_three_of_five_voters_leaves_the_primary_unable_to_commit() {
    let mut cluster = create_cluster(4, 1);
    (0..2).for_each(|index| cluster.set_reachable(index, false));
    assert!(
        !cluster
            .run_admin_command(2, FORCE_PROMOTE)
            .unwrap()
            .may_lose_commits
    );
    // Node 1 is the one follower that k asks for, but the two are no majority.
    (2..5).for_each(|index| cluster.set_reachable(index, false));
    cluster.machines[1].link.is_silent = false;
    cluster.machines[PRIMARY].is_listening = true;
    let lsn = cluster.get_database(PRIMARY).get_view().get_lsn();
    assert_eq!(commit_row(&mut cluster, PRIMARY, "a"), lsn);
    let get_end = |index| cluster.get_database(index).get_appended_position().lsn;
    assert!(
        get_end(PRIMARY) > lsn && get_end(1) == get_end(PRIMARY),
        "{}",
        cluster.describe_nodes()
    );
}

#[test]
fn first_synchronous_commit_waits_until_the_other_voters_cannot_promote_without_knowing_it() {
    let mut cluster = create_cluster(4, 0);
    (2..5).for_each(|index| cluster.set_reachable(index, false));
    let result = cluster.run_admin_command(PRIMARY, AdminCommand::SetSyncFollowerCount(1));
    assert!(matches!(result, Err(AdminError::Unknown(_))), "{result:?}");
    let lsn = cluster.get_database(PRIMARY).get_view().get_lsn();
    assert_eq!(commit_row(&mut cluster, PRIMARY, "a"), lsn);
    cluster.set_reachable(2, true);
    cluster.wait_until(|cluster| cluster.get_database(PRIMARY).get_view().get_lsn() > lsn);
}

#[test]
fn first_synchronous_commit_also_waits_after_a_trusted_restart() {
    let mut cluster = create_cluster(4, 0);
    (2..5).for_each(|index| cluster.set_reachable(index, false));
    let command = AdminCommand::SetSyncFollowerCount(1);
    cluster.run_admin_command(PRIMARY, command).unwrap_err();
    cluster.restart_trusted_node(PRIMARY);
    cluster.assert_node_waits(PRIMARY, WaitReason::Voters, &["2", "3", "4"]);
    (2..4).for_each(|index| cluster.set_reachable(index, true));
    cluster.wait_for_primary();
}

#[test]
fn survivor_of_two_voters_commits_again_and_keeps_its_whole_log() {
    let mut cluster = create_cluster(1, 1);
    cluster.log_command(&format!("COMMIT - {}", format_put("a", 10)));
    let last = cluster.get_database(PRIMARY).get_appended_position();
    cluster.wait_until(|cluster| cluster.get_database(1).get_appended_position() == last);
    cluster.crash_node(PRIMARY);
    promote_survivor(&mut cluster, 1);
    assert_eq!(cluster.get_database(1).get_view().get_lsn(), last.lsn);
}

#[test]
fn asynchronous_primary_resumes_after_a_switchover_in_which_it_could_not_vote() {
    let mut cluster = create_cluster(2, 0);
    let fault = Fault::new(Operation::Rename, "/node").with_failure_count(u64::MAX);
    cluster.machines[PRIMARY].disk.inject_fault(fault);
    let result = cluster.run_admin_command(1, PROMOTE);
    assert!(matches!(result, Err(AdminError::Unknown(_))), "{result:?}");
    cluster.machines[PRIMARY].disk.clear_faults();
    assert_eq!(cluster.wait_for_primary(), PRIMARY);
}

/// Stops node 1 when the primary has just voted for it.
fn interrupt_switchover(cluster: &mut Cluster) {
    let _reply = cluster.get_node(1).submit_command(PROMOTE);
    cluster.wait_until(|cluster| {
        cluster
            .describe_member(PRIMARY)
            .vote
            .is_some_and(|(term, _)| term > 1)
    });
    cluster.crash_node(1);
}

/// The candidate acknowledges nothing before its epoch frame has a quorum.
#[test]
fn asynchronous_primary_resumes_without_its_crashed_candidate() {
    let mut cluster = create_cluster(2, 0);
    interrupt_switchover(&mut cluster);
    assert_eq!(cluster.wait_for_primary(), PRIMARY);
    commit_row(&mut cluster, PRIMARY, "later");
    cluster.start_node(1).unwrap();
    cluster.wait_for_convergence(1);
}

#[test]
fn primary_that_has_voted_for_a_lost_candidate_resumes_with_all_commits() {
    let mut cluster = create_cluster(2, 0);
    let lsn = commit_row(&mut cluster, PRIMARY, "acknowledged");
    let digest = get_digest(&cluster.get_database(PRIMARY));
    interrupt_switchover(&mut cluster);
    cluster.restart_node(1, Some(FaultFileSystem::with_seed(7)));
    assert_eq!(cluster.wait_for_primary(), PRIMARY);
    let database = cluster.get_database(PRIMARY);
    database.check_lsn_is_in_history(lsn).unwrap();
    assert_eq!(get_digest(&database), digest);
    assert!(commit_row(&mut cluster, PRIMARY, "later") > lsn);
    for index in [1, 2] {
        cluster.wait_for_convergence(index);
    }
}

#[test]
fn follower_that_missed_a_switchover_waits_for_the_stopped_successor() {
    let (mut cluster, successor, follower) = (create_cluster(2, 0), 1, 2);
    cluster.crash_node(follower);
    cluster.run_admin_command(successor, PROMOTE).unwrap();
    let lsn = commit_row(&mut cluster, successor, "acknowledged");
    let address = successor.to_string();
    cluster.crash_node(successor);
    cluster.machines[PRIMARY].options.follow = Some(address.clone());
    cluster.restart_node(PRIMARY, Some(FaultFileSystem::with_seed(7)));
    cluster.start_node(follower).unwrap();
    cluster.assert_node_waits(follower, WaitReason::LastPrimary, &["0"]);
    cluster.start_node(successor).unwrap();
    cluster.assert_node_waits(successor, WaitReason::Voters, &["0"]);
    cluster.declare_lost(successor, PRIMARY);
    cluster.wait_until(|cluster| cluster.get_database(follower).get_applied_lsn() >= lsn);
}

#[test]
fn interrupted_switchover_names_the_lost_voter_that_it_waits_for() {
    let mut cluster = create_cluster(2, 0);

    interrupt_switchover(&mut cluster);
    cluster.restart_node(2, Some(FaultFileSystem::with_seed(7)));
    cluster.start_node(1).unwrap();
    cluster.assert_node_waits(1, WaitReason::Voters, &["2"]);
    cluster.declare_lost(1, 2);
    assert_eq!(cluster.wait_for_primary(), 1);
}

#[test]
fn follower_that_declines_the_vote_refuses_a_switchover() {
    let mut cluster = create_cluster(1, 0);
    let index = cluster.add_machine(FaultFileSystem::with_seed(7), Some(PRIMARY));
    cluster.machines[index].options.declines_vote = true;
    cluster.start_node(index).unwrap();
    cluster.wait_for_convergence(index);
    let error = cluster.run_admin_command(index, PROMOTE).unwrap_err();
    assert!(error.to_string().contains("--no-vote"), "{error}");
}

#[test]
fn promotion_of_a_restarted_primary_keeps_the_synchronous_follower_count() {
    let mut cluster = create_cluster(2, 1);
    cluster.machines[PRIMARY].options.sync_follower_count = Some(0);
    cluster.crash_node(2);
    (0..2).for_each(|index| cluster.restart_node(index, None));
    cluster.run_admin_command(PRIMARY, FORCE_PROMOTE).unwrap();
    let membership = cluster.get_status(PRIMARY).membership.unwrap();
    assert_eq!(membership.current.sync_follower_count, 1);
}

#[test]
fn voter_that_was_dropped_before_a_switchover_blocks_no_restart_of_the_successor() {
    let mut cluster = create_cluster(2, 0);
    cluster.crash_node(2);
    cluster.run_for(SETTLING_TIME);
    cluster.run_admin_command(1, PROMOTE).unwrap();
    cluster.restart_node(1, None);
    assert_eq!(cluster.wait_for_primary(), 1);
}

#[test]
fn promoted_primary_serves_after_its_directory_has_moved_to_another_disk() {
    let mut cluster = create_cluster(2, 0);
    cluster.run_admin_command(1, PROMOTE).unwrap();
    cluster.run_for(SETTLING_TIME);
    let copy = cluster.machines[1].disk.copy_disk();
    cluster.restart_node(1, Some(copy));
    assert_eq!(cluster.wait_for_primary(), 1);
}

#[test]
fn followers_enroll_after_many_starts_of_a_synchronous_primary_without_any() {
    let mut cluster = Cluster::new();
    cluster.machines[PRIMARY].options.sync_follower_count = Some(1);
    for _ in 0..12 {
        cluster.restart_node(PRIMARY, None);
        cluster.run_for(Duration::from_millis(500));
    }
    cluster.add_follower(PRIMARY);
    cluster.wait_for_state(PRIMARY, State::Serving);
}

#[test]
fn deposed_sole_voter_does_not_resume_while_its_successor_is_unreachable() {
    let mut cluster = Cluster::new();
    let successor = cluster.add_machine(FaultFileSystem::with_seed(7), Some(PRIMARY));
    cluster.machines[successor].options.declines_vote = true;
    cluster.start_node(successor).unwrap();
    cluster.wait_for_convergence(successor);
    cluster.crash_node(PRIMARY);
    cluster
        .run_admin_command(successor, PROMOTE_WITHOUT_MAJORITY)
        .unwrap();
    cluster.restart_trusted_node(PRIMARY);
    cluster.wait_until(|cluster| cluster.get_status(PRIMARY).term > 1);
    cluster.set_reachable(successor, false);
    cluster.run_for(SETTLING_TIME);
    assert!(!cluster.is_writable(PRIMARY));
}

#[test]
fn survivors_keep_their_last_frames_if_no_election_can_have_replaced_them() {
    for (follower_count, survivor_count) in [(2, 1), (4, 2), (4, 3)] {
        let mut cluster = create_cluster(follower_count, 1);
        (survivor_count + 1..=follower_count).for_each(|index| cluster.crash_node(index));
        cluster.log_command(&format!("COMMIT - {}", format_put("a", 10)));
        let last = cluster.get_database(PRIMARY).get_appended_position();
        cluster.wait_until(|cluster| cluster.get_database(1).get_appended_position() == last);
        cluster.crash_node(PRIMARY);
        assert!(cluster.get_status(1).quorum_lsn < last.lsn);
        if survivor_count == 1 {
            promote_survivor(&mut cluster, 1);
        } else {
            cluster
                .run_admin_command(1, PROMOTE_WITHOUT_MAJORITY)
                .unwrap();
        }
        assert_eq!(cluster.get_database(1).get_view().get_lsn(), last.lsn);
    }
}

#[test]
fn promotion_shares_no_lsn_with_that_of_a_node_which_is_declared_lost() {
    let mut cluster = create_cluster(1, 0);
    cluster.crash_node(PRIMARY);
    let first = cluster.run_admin_command(1, FORCE_PROMOTE).unwrap();
    cluster.crash_node(1);
    cluster.start_node(PRIMARY).unwrap();
    cluster.declare_lost(PRIMARY, 1);
    let index = cluster.add_follower(PRIMARY);
    cluster.run_for(SETTLING_TIME);
    cluster.crash_node(PRIMARY);
    let second = cluster.run_admin_command(index, FORCE_PROMOTE).unwrap();
    assert!(first.lsn.abs_diff(second.lsn) > 1_000_000);
}

#[test]
fn follower_of_two_lost_voters_keeps_its_uncommitted_frames() {
    let mut cluster = create_cluster(1, 1);
    let standby = cluster.add_machine(FaultFileSystem::with_seed(7), Some(PRIMARY));
    cluster.machines[standby].options.declines_vote = true;
    cluster.start_node(standby).unwrap();
    cluster.wait_for_convergence(standby);
    cluster.crash_node(1);
    commit_row(&mut cluster, PRIMARY, "uncommitted");
    let lsn = cluster.get_database(standby).get_appended_position().lsn;
    cluster.crash_node(PRIMARY);
    promote_survivor(&mut cluster, standby);
    assert_eq!(cluster.get_database(standby).get_view().get_lsn(), lsn);
}

#[test]
fn election_after_a_rollback_to_before_asynchronous_commits_reuses_no_lsn() {
    let mut cluster = create_cluster(2, 1);
    // The earlier disk lacks a commit that the primary has acknowledged alone.
    cluster.permit_violations(&[Invariant::NoUnshippedLoss]);
    let backup = cluster.machines[PRIMARY].disk.clone_disk();
    cluster
        .run_admin_command(PRIMARY, AdminCommand::SetSyncFollowerCount(0))
        .unwrap();
    commit_row(&mut cluster, PRIMARY, "shipped");
    (1..3).for_each(|index| cluster.crash_node(index));
    let lsn = commit_row(&mut cluster, PRIMARY, "discarded");
    cluster.restart_node(PRIMARY, Some(backup));
    for index in 1..3 {
        // The former primary stands first.
        cluster.machines[index].options.timings.election_timeout *= 10;
        cluster.start_node(index).unwrap();
    }
    let primary = cluster.wait_for_primary();
    (cluster.get_database(primary).check_lsn_is_in_history(lsn)).unwrap_err();
}

#[test]
fn asynchronous_switchover_waits_until_half_of_the_earlier_voters_hold_a_change() {
    let mut cluster = create_cluster(3, 0);
    (2..4).for_each(|index| cluster.set_reachable(index, false));
    cluster.add_follower(PRIMARY);
    cluster.run_for(SETTLING_TIME);
    let result = cluster.run_admin_command(1, PROMOTE);
    assert!(matches!(result, Err(AdminError::Refused(_))), "{result:?}");
    cluster.set_reachable(2, true);
    cluster.run_admin_command(1, PROMOTE).unwrap();
}

#[test]
fn rise_of_k_does_not_allow_a_switchover_during_a_change_of_voters() {
    let mut cluster = create_cluster(3, 0);
    (2..4).for_each(|index| cluster.set_reachable(index, false));
    cluster.add_follower(PRIMARY);
    cluster.run_for(SETTLING_TIME);
    cluster
        .run_admin_command(PRIMARY, AdminCommand::SetSyncFollowerCount(1))
        .unwrap_err();
    let result = cluster.run_admin_command(1, PROMOTE);
    assert!(matches!(result, Err(AdminError::Refused(_))), "{result:?}");
    (2..4).for_each(|index| cluster.set_reachable(index, true));
    cluster.run_for(SETTLING_TIME);
    cluster.run_admin_command(1, PROMOTE).unwrap();
}

/// Cuts off two of four voters, and lets a fifth node follow the primary.
fn enroll_voter_during_partition(sync_follower_count: usize) -> Cluster {
    let mut cluster = create_cluster(3, sync_follower_count);
    (2..4).for_each(|index| cluster.set_reachable(index, false));
    cluster.start_follower(PRIMARY);
    cluster.run_for(SETTLING_TIME);
    cluster
}

#[test]
fn asynchronous_switchover_waits_for_the_earlier_voters_after_a_restart_of_the_primary() {
    let mut cluster = enroll_voter_during_partition(0);
    for command in [PROMOTE, FORCE_PROMOTE] {
        cluster.restart_node(PRIMARY, None);
        cluster.run_for(SETTLING_TIME);
        let result = cluster.run_admin_command(1, command);
        assert!(
            matches!(&result, Err(AdminError::Refused(reason)) if reason.contains("remove --lost")),
            "the switchover must be refused, got {result:?}"
        );
        assert!(!cluster.is_fresh(PRIMARY));
    }
    (2..4).for_each(|index| cluster.set_reachable(index, true));
    cluster.run_for(SETTLING_TIME);
    cluster.run_admin_command(1, PROMOTE).unwrap();
}

#[test]
fn primary_in_its_startup_check_refuses_a_promotion_during_a_change_of_voters() {
    let mut cluster = enroll_voter_during_partition(0);
    let non_voter = cluster.add_follower(PRIMARY);
    cluster.crash_node(non_voter);
    cluster.restart_node(PRIMARY, None);
    let result = cluster.run_admin_command(1, FORCE_PROMOTE);
    assert!(matches!(result, Err(AdminError::Refused(_))), "{result:?}");
}

#[test]
fn primary_on_a_disk_from_before_a_change_of_voters_waits_for_the_earlier_ones() {
    let mut cluster = create_cluster(3, 0);
    let backup = cluster.machines[PRIMARY].disk.clone_disk();
    (2..4).for_each(|index| cluster.set_reachable(index, false));
    cluster.add_follower(PRIMARY);
    cluster.run_for(SETTLING_TIME);
    cluster.restart_node(PRIMARY, Some(backup));
    cluster.assert_node_waits(PRIMARY, WaitReason::Voters, &["2", "3"]);
    (2..4).for_each(|index| cluster.set_reachable(index, true));
    cluster.wait_until(|cluster| cluster.is_fresh(PRIMARY));
}

#[test]
fn restarted_primary_needs_no_voter_of_a_settled_change() {
    let mut cluster = create_cluster(2, 0);
    cluster.crash_node(1);
    cluster.run_for(SETTLING_TIME);
    cluster.restart_node(PRIMARY, None);
    cluster.wait_until(|cluster| cluster.is_fresh(PRIMARY));
    cluster.run_admin_command(2, PROMOTE).unwrap();
}

#[test]
fn removal_of_a_voter_that_is_cut_off_bounds_no_lag() {
    for is_lost in [false, true] {
        let mut cluster = create_cluster(1, 0);
        cluster.set_reachable(1, false);
        let command = AdminCommand::RemoveVoter("1".into());
        cluster.run_admin_command(PRIMARY, command).unwrap_err();
        cluster.run_for(SETTLING_TIME);
        assert!(!cluster.is_fresh(PRIMARY));
        cluster.assert_wait(PRIMARY, WaitReason::Voters, &["1"]);
        match is_lost {
            true => cluster.declare_lost(PRIMARY, 1),
            false => cluster.set_reachable(1, true),
        }
        cluster.wait_until(|cluster| cluster.is_fresh(PRIMARY));
    }
}

#[test]
fn running_voter_can_stop_as_soon_as_its_removal_returns() {
    let mut cluster = create_cluster(3, 0);
    for index in 1..4 {
        let command = AdminCommand::RemoveVoter(index.to_string());
        cluster.run_admin_command(PRIMARY, command).unwrap();
        cluster.crash_node(index);
    }
    cluster.run_for(SETTLING_TIME);
    assert!(cluster.is_fresh(PRIMARY));
}

#[test]
fn removals_during_a_partition_give_the_two_sides_no_separate_majorities() {
    let mut cluster = create_cluster(3, 0);
    (2..4).for_each(|index| cluster.set_reachable(index, false));
    let [first, second] = ["2", "3"]
        .map(|name| cluster.run_admin_command(PRIMARY, AdminCommand::RemoveVoter(name.into())));
    assert!(matches!(first, Err(AdminError::Unknown(_))), "{first:?}");
    assert!(matches!(second, Err(AdminError::Refused(_))), "{second:?}");
    cluster.run_admin_command(1, FORCE_PROMOTE).unwrap_err();
    (2..4).for_each(|index| cluster.declare_lost(PRIMARY, index));
    cluster.run_admin_command(1, PROMOTE).unwrap();
}

#[test]
fn neither_half_of_the_synchronous_voters_commits_with_a_new_follower() {
    let mut cluster = enroll_voter_during_partition(2);
    let lsn = cluster.get_database(PRIMARY).get_view().get_lsn();
    assert_eq!(commit_row(&mut cluster, PRIMARY, "a"), lsn);
    (0..5).for_each(|index| cluster.set_reachable(index, (2..4).contains(&index)));
    cluster.run_admin_command(2, PROMOTE).unwrap_err();
    // The promotion succeeds, but its half has fewer than k followers.
    cluster.run_admin_command(2, FORCE_PROMOTE).unwrap_err();
    for index in 0..5 {
        assert!(cluster.get_database(index).get_view().get_lsn() <= lsn);
    }
    (0..5).for_each(|index| cluster.set_reachable(index, true));
    cluster.run_for(Duration::from_secs(5));
    let primary = cluster.wait_for_primary();
    assert!(commit_row(&mut cluster, primary, "b") > lsn);
}

#[test]
fn primary_that_restarts_after_a_rise_of_k_completes_no_majority_of_changed_voters() {
    let mut cluster = enroll_voter_during_partition(0);
    let command = AdminCommand::SetSyncFollowerCount(1);
    cluster.run_admin_command(PRIMARY, command).unwrap_err();
    cluster.restart_node(PRIMARY, None);
    for index in [PRIMARY, 1] {
        let error = cluster.run_admin_command(index, FORCE_PROMOTE).unwrap_err();
        assert!(error.to_string().contains("--without-majority"), "{error}");
    }
    (2..4).for_each(|index| cluster.set_reachable(index, true));
    cluster.wait_for_primary();
}

#[test]
fn forced_promotion_with_a_supporter_on_an_old_disk_reuses_no_lsn() {
    let mut cluster = create_cluster(2, 1);
    commit_row(&mut cluster, PRIMARY, "common");
    let backup = cluster.machines[1].disk.clone_disk();
    cluster.set_reachable(PRIMARY, false);
    for index in 0..20 {
        cluster.log_command(&format!("COMMIT - {}", format_put(&index.to_string(), 10)));
    }
    cluster.crash_node(PRIMARY);
    let successor = cluster.wait_for_primary();
    let discarded_lsn = commit_row(&mut cluster, successor, "discarded");
    let discarded = cluster
        .get_database(successor)
        .get_log()
        .find_position(discarded_lsn)
        .unwrap();
    cluster.crash_node(2);
    cluster.restart_node(1, Some(backup));
    cluster.set_reachable(PRIMARY, true);
    cluster.start_node(PRIMARY).unwrap();

    cluster.run_admin_command(PRIMARY, FORCE_PROMOTE).unwrap();
    let result = cluster
        .get_database(PRIMARY)
        .check_lsn_is_in_history(discarded_lsn);
    let position = cluster
        .get_database(PRIMARY)
        .get_log()
        .find_position(discarded_lsn)
        .unwrap();
    assert!(
        result.is_err() || position == discarded,
        "discarded_lsn is in the new history"
    );
}

#[test]
fn refused_switchover_ends_despite_a_long_election_timeout() {
    let mut cluster = create_cluster(3, 0);
    cluster.machines[1].options.timings.election_timeout = std::time::Duration::from_secs(360_000);
    cluster.restart_node(1, None);
    cluster.run_for(SETTLING_TIME);
    (2..4).for_each(|index| cluster.set_reachable(index, false));
    cluster.add_follower(PRIMARY);
    cluster.run_for(SETTLING_TIME);
    let result = cluster.run_admin_command(1, PROMOTE);
    assert!(matches!(result, Err(AdminError::Refused(_))), "{result:?}");
}

#[test]
fn waiting_primary_advises_no_loss_of_a_voter_that_answers() {
    let mut cluster = create_cluster(2, 1);
    cluster.machines[1].link.bytes_per_tick = Some(0);
    let lost_id = cluster.get_status(2).node_id;
    cluster.crash_node(2);
    cluster.run_for(SETTLING_TIME);
    let progress = cluster.get_status(PRIMARY).progress.unwrap();
    let expected = format!("never runs again ({lost_id} at 2)");
    assert!(progress.contains(&expected), "{progress}");
}

#[test]
fn earlier_voters_cannot_replace_a_promoted_node_that_had_no_vote() {
    let mut cluster = create_cluster(4, 0);
    let command = AdminCommand::RemoveVoter("4".into());
    cluster.run_admin_command(PRIMARY, command).unwrap();
    cluster.run_for(SETTLING_TIME);
    cluster.set_reachable(3, false);
    let _reply = cluster.get_node(4).submit_command(PROMOTE);
    cluster.wait_until(|cluster| cluster.get_status(4).role == Role::Primary);
    cluster.set_reachable(2, false);
    cluster.run_for(SETTLING_TIME);
    commit_row(&mut cluster, 4, "a");
    // Nodes 2 and 3 know that node 4 is a voter, and so are too few for a promotion.
    (0..5).for_each(|index| cluster.set_reachable(index, (2..4).contains(&index)));
    let error = cluster.run_admin_command(2, FORCE_PROMOTE).unwrap_err();
    assert!(error.to_string().contains("--without-majority"), "{error}");
}

#[test]
fn forced_promotion_after_a_power_loss_keeps_the_last_acknowledged_commit() {
    let mut cluster = create_cluster(2, 1);
    cluster.log_command(&format!("COMMIT - {}", format_put("a", 10)));
    let lsn = cluster.get_database(PRIMARY).get_appended_position().lsn;
    cluster.wait_until(|cluster| cluster.get_database(PRIMARY).get_view().get_lsn() == lsn);
    (0..3).for_each(|index| cluster.crash_node(index));
    (0..2).for_each(|index| cluster.start_node(index).unwrap());
    cluster.run_admin_command(PRIMARY, FORCE_PROMOTE).unwrap();
    assert_eq!(cluster.get_database(PRIMARY).get_view().get_lsn(), lsn);
}

#[test]
fn forced_promotion_of_an_old_disk_fetches_the_later_commits_of_a_running_node() {
    let mut cluster = create_cluster(1, 1);
    let backup = cluster.machines[PRIMARY].disk.clone_disk();
    cluster.crash_node(1);
    let successor = cluster.start_follower(PRIMARY);
    cluster.run_for(SETTLING_TIME);
    cluster.declare_lost(PRIMARY, 1);
    let lost_voter = cluster.add_follower(PRIMARY);
    let lsn = commit_row(&mut cluster, PRIMARY, "acknowledged");
    cluster.crash_node(lost_voter);
    cluster.restart_node(successor, None);
    cluster.restart_node(PRIMARY, Some(backup));
    cluster.run_for(SETTLING_TIME);
    cluster.declare_lost(PRIMARY, 1);
    cluster.assert_node_waits(PRIMARY, WaitReason::Voters, &["3"]);
    let change = cluster.run_admin_command(PRIMARY, FORCE_PROMOTE).unwrap();
    assert!(change.may_lose_commits);
    assert_eq!(cluster.get_database(PRIMARY).get_view().get_lsn(), lsn);
}

#[test]
fn lag_needs_no_voters_that_were_replaced_in_synchronous_mode() {
    let mut cluster = create_cluster(3, 1);
    for index in 2..4 {
        cluster.restart_node(index, Some(FaultFileSystem::with_seed(index as u64)));
    }
    cluster.run_for(SETTLING_TIME);
    (2..4).for_each(|index| cluster.declare_lost(PRIMARY, index));
    cluster.run_for(SETTLING_TIME);
    let command = AdminCommand::SetSyncFollowerCount(0);
    cluster.run_admin_command(PRIMARY, command).unwrap();
    cluster.run_for(SETTLING_TIME);
    assert!(cluster.is_fresh(PRIMARY));
    cluster.run_admin_command(1, PROMOTE).unwrap();
}

fn create_cluster_with_long_election_timeout() -> Cluster {
    let mut cluster = create_cluster(1, 0);
    for index in 0..2 {
        cluster.machines[index].options.timings.election_timeout = Duration::from_secs(3600);
        cluster.restart_node(index, None);
    }
    cluster.run_for(SETTLING_TIME);
    cluster
}

#[test]
fn fetch_from_a_dead_primary_ends_despite_a_long_election_timeout() {
    let mut cluster = create_cluster_with_long_election_timeout();
    cluster.machines[1].link.bytes_per_tick = Some(0);
    cluster.commit_rows("unshipped", 1, 10);
    let mut reply = cluster.get_node(1).submit_command(PROMOTE);
    cluster.run_for(Duration::from_millis(200));
    cluster.crash_node(PRIMARY);
    cluster.wait_until(|_| reply.try_recv().is_ok());
    cluster.run_admin_command(1, FORCE_PROMOTE).unwrap();
}

#[test]
fn pause_for_a_dead_candidate_ends_despite_a_long_election_timeout() {
    let mut cluster = create_cluster_with_long_election_timeout();
    let candidate = cluster
        .get_status(PRIMARY)
        .membership
        .unwrap()
        .current
        .voters[1]
        .peer
        .clone();
    cluster.call_node(PRIMARY, candidate, Action::PauseWrites);
    let lsn = cluster.get_database(PRIMARY).get_view().get_lsn();
    assert_eq!(commit_row(&mut cluster, PRIMARY, "a"), lsn);
    cluster.wait_until(|cluster| cluster.get_database(PRIMARY).get_view().get_lsn() > lsn);
}

#[test]
fn second_change_of_voters_is_refused_before_the_election_timeout() {
    let mut cluster = create_cluster(3, 0);
    cluster.machines[PRIMARY].options.timings.election_timeout = Duration::from_secs(60);
    cluster.restart_node(PRIMARY, None);
    cluster.run_for(SETTLING_TIME);
    (2..4).for_each(|index| cluster.set_reachable(index, false));
    let [first, second] = ["2", "3"]
        .map(|name| cluster.run_admin_command(PRIMARY, AdminCommand::RemoveVoter(name.into())));
    assert!(matches!(first, Err(AdminError::Unknown(_))), "{first:?}");
    assert!(matches!(second, Err(AdminError::Refused(_))), "{second:?}");
}

#[test]
fn removal_just_after_an_enrollment_succeeds() {
    let mut cluster = create_cluster(1, 0);
    cluster.start_follower(PRIMARY);
    cluster.wait_until(|cluster| {
        cluster
            .get_status(PRIMARY)
            .membership
            .unwrap()
            .current
            .voters
            .len()
            == 3
    });
    let command = AdminCommand::RemoveVoter("1".into());
    cluster.run_admin_command(PRIMARY, command).unwrap();
}

#[test]
fn pending_rise_of_k_cannot_be_reverted_without_a_quorum() {
    let mut cluster = create_cluster(3, 0);
    (2..4).for_each(|index| cluster.set_reachable(index, false));
    let [fall, rise] = [0, 1].map(AdminCommand::SetSyncFollowerCount);
    cluster.run_admin_command(PRIMARY, rise).unwrap_err();
    cluster.run_admin_command(PRIMARY, fall).unwrap_err();
    assert!(!cluster.is_fresh(PRIMARY));
    cluster.set_reachable(2, true);
    cluster.wait_until(|cluster| cluster.is_fresh(PRIMARY));
}

#[test]
fn candidate_behind_the_retained_log_completes_its_seed_without_a_primary() {
    let (candidate, source) = (1, 2);
    let mut cluster = create_cluster(2, 0);
    cluster.crash_node(candidate);
    cluster.commit_rows("missed", 200, 1000);
    cluster.wait_for_convergence(source);
    cluster.take_checkpoint(source);
    let expected_digest = get_digest(&cluster.get_database(source));
    cluster.crash_node(PRIMARY);
    // A source that does not serve leaves the fetch to the promotion.
    cluster.restart_node(source, None);
    cluster.start_node(candidate).unwrap();
    cluster.run_for(SETTLING_TIME);

    let result = cluster.run_admin_command(candidate, FORCE_PROMOTE);
    assert!(
        matches!(&result, Err(AdminError::Refused(reason)) if reason.contains("copying a checkpoint")),
        "{result:?}"
    );
    cluster.wait_until(|cluster| cluster.get_status(candidate).reseed_count == 1);
    cluster.wait_until(|cluster| cluster.get_status(candidate).upstream_address.is_none());
    cluster.run_admin_command(candidate, FORCE_PROMOTE).unwrap();
    assert_eq!(
        get_digest(&cluster.get_database(candidate)),
        expected_digest
    );
}

#[test]
fn restart_of_an_abandoned_primary_does_not_halt_a_later_one() {
    let (abandoned, in_use) = (1, 2);
    let mut cluster = create_cluster(2, 0);
    cluster.machines[in_use].options.follow = Some(abandoned.to_string());
    cluster.restart_node(in_use, None);
    cluster.wait_for_convergence(in_use);
    (PRIMARY..=in_use).for_each(|index| cluster.crash_node(index));
    for index in [abandoned, in_use] {
        cluster.start_node(index).unwrap();
        cluster.run_for(SETTLING_TIME);
        (cluster.run_admin_command(index, PROMOTE_WITHOUT_MAJORITY)).unwrap();
        commit_row(&mut cluster, index, "a");

        if index == abandoned {
            cluster.crash_node(index);
        }
    }

    cluster.start_node(abandoned).unwrap();
    cluster.run_for(SETTLING_TIME);

    assert!(cluster.get_node(in_use).get_writable().is_ok());
    assert!(cluster.get_node(abandoned).get_writable().is_err());
}

/// The cluster's history checks that as `ForcedLoss`.
#[test]
fn forced_promotion_of_a_lagging_follower_keeps_the_commits_of_its_supporter() {
    let mut cluster = create_cluster(2, 0);
    cluster.set_reachable(2, false);
    cluster.commit_rows("shipped", 3, 10);
    cluster.wait_for_convergence(1);
    cluster.crash_node(PRIMARY);
    cluster.set_reachable(2, true);
    cluster.run_admin_command(2, FORCE_PROMOTE).unwrap();
}

#[test]
fn winner_that_has_lost_its_epoch_frame_does_not_wait_for_the_address_of_its_predecessor() {
    let mut cluster = create_cluster(1, 0);
    cluster.machines[1].is_log_stalled = true;
    drop(cluster.get_node(1).submit_command(PROMOTE));
    cluster.wait_until(|cluster| cluster.describe_member(PRIMARY).primary_term == 2);
    cluster.restart_node(1, None);
    cluster.machines[1].is_log_stalled = false;
    assert_eq!(cluster.wait_for_primary(), 1);
}

#[test]
fn restarted_primary_names_the_primary_of_an_earlier_term_whose_commits_it_lacks() {
    let mut cluster = create_cluster(1, 0);
    cluster.run_admin_command(1, PROMOTE).unwrap();
    cluster.set_reachable(PRIMARY, false);
    // Each side of the partition gets an override, and continues alone.
    cluster.permit_violations(&[Invariant::FreshRead]);
    (cluster.run_admin_command(PRIMARY, PROMOTE_WITHOUT_MAJORITY)).unwrap();
    cluster.declare_lost(PRIMARY, 1);
    cluster.commit_rows("first", 1, 10);
    cluster.run_for(SETTLING_TIME);
    cluster.declare_lost(1, PRIMARY);
    cluster.run_for(SETTLING_TIME);
    cluster.crash_node(1);
    cluster.set_reachable(PRIMARY, true);
    cluster.start_node(1).unwrap();
    cluster.assert_node_waits(1, WaitReason::ForkedHistory, &["0"]);
}
