//! A copy that starts as the primary with `trust_copied_directory` reuses no LSN, and its jump
//! overrides neither a follower that is ahead nor a quorum.

use std::time::Duration;

use waybill_cluster_driver::Invariant;
use waybill_replication::{AdminCommand, JUMP_LENGTH, State, WaitReason};
use waybill_wal::Lsn;

use crate::cluster::{Cluster, PRIMARY};
use crate::failover::{PROMOTE, create_cluster};
use crate::support::format_put;

fn count_jumps(cluster: &Cluster) -> usize {
    count_jumps_of(cluster, PRIMARY)
}

fn count_jumps_of(cluster: &Cluster, index: usize) -> usize {
    let epochs = cluster.get_database(index).get_epochs();
    (epochs.iter())
        .filter(|epoch| epoch.first_lsn >= epoch.previous_lsn + JUMP_LENGTH)
        .count()
}

/// Commits a row that an earlier copy lacks, and returns the last LSN.
fn commit_later_row(cluster: &mut Cluster) -> Lsn {
    cluster.log_command(&format!("COMMIT - {}", format_put("later", 10)));
    cluster.run_for(Duration::from_millis(500));
    let lsn = cluster.get_database(PRIMARY).get_appended_position().lsn;
    cluster.wait_until(|cluster| cluster.get_database(PRIMARY).get_applied_lsn() >= lsn);
    lsn
}

#[test]
fn cluster_that_is_restored_from_copies_jumps_once_although_the_flag_stays() {
    for (follower_count, sync_follower_count) in [(0, 0), (2, 0), (1, 1), (2, 1), (4, 2)] {
        let mut cluster = create_cluster(follower_count, sync_follower_count);
        // The earlier disk lacks a commit that the primary has acknowledged alone.
        cluster.permit_violations(&[Invariant::NoUnshippedLoss]);
        let copies: Vec<_> = (cluster.machines.iter())
            .map(|machine| machine.disk.copy_disk())
            .collect();
        let lost_lsn = commit_later_row(&mut cluster);
        (0..=follower_count).for_each(|index| cluster.crash_node(index));
        for (index, copy) in copies.into_iter().enumerate() {
            cluster.machines[index].options.trust_copied_directory = true;
            cluster.restart_node(index, Some(copy));
        }
        // The first restart precedes the epoch frame, but follows a write of the node file.
        assert_eq!(count_jumps(&cluster), 0);
        for _ in 0..2 {
            cluster.restart_node(PRIMARY, None);
            cluster.wait_for_state(PRIMARY, State::Serving);
            assert_eq!(count_jumps(&cluster), 1);
            let result = (cluster.get_database(PRIMARY)).check_lsn_is_in_history(lost_lsn);
            assert!(result.is_err());
            commit_later_row(&mut cluster);
            for index in 1..=follower_count {
                cluster.wait_for_convergence(index);
            }
        }
    }
}

#[test]
fn follower_that_is_ahead_of_a_trusted_copy_halts_also_after_a_switchover() {
    for (sync_follower_count, has_switchover) in [(0, false), (0, true), (1, false), (1, true)] {
        let mut cluster = create_cluster(2, sync_follower_count);
        cluster.crash_node(1);
        let copy = cluster.machines[PRIMARY].disk.copy_disk();
        commit_later_row(&mut cluster);
        // The witness of this frame records that the previous one is committed.
        commit_later_row(&mut cluster);
        let position = cluster.get_database(2).get_appended_position();
        cluster.crash_node(2);
        cluster.machines[PRIMARY].options.trust_copied_directory = true;
        cluster.restart_node(PRIMARY, Some(copy));
        cluster.start_node(1).unwrap();
        cluster.wait_for_state(PRIMARY, State::Serving);
        cluster.wait_for_convergence(1);
        assert_eq!(count_jumps(&cluster), 1);
        if has_switchover {
            cluster.run_for(Duration::from_secs(1));
            cluster.run_admin_command(1, PROMOTE).unwrap();
        }

        cluster.start_node(2).unwrap();
        cluster.wait_for_state(2, State::Halted);
        cluster.run_for(Duration::from_secs(5));
        assert_eq!(cluster.get_database(2).get_appended_position(), position);
    }
}

#[test]
fn trusted_copy_of_a_synchronous_primary_lowers_k_only_with_its_quorum() {
    let mut cluster = create_cluster(2, 1);
    (1..=2).for_each(|index| cluster.crash_node(index));
    let copy = cluster.machines[PRIMARY].disk.copy_disk();
    let options = &mut cluster.machines[PRIMARY].options;
    (options.trust_copied_directory, options.sync_follower_count) = (true, Some(0));
    cluster.restart_node(PRIMARY, Some(copy));
    cluster.run_for(Duration::from_secs(5));
    assert!(cluster.get_node(PRIMARY).get_writable().is_err());
    let progress = cluster.get_status(PRIMARY).progress.unwrap();
    assert!(progress.ends_with("--without-majority`"), "{progress}");

    cluster.start_node(1).unwrap();
    cluster.wait_for_state(PRIMARY, State::Serving);
    assert_eq!(count_jumps(&cluster), 1);
}

#[test]
fn trusted_copy_that_has_reached_no_voter_outranks_none_in_a_later_election() {
    let mut cluster = create_cluster(2, 1);
    let copy = cluster.machines[PRIMARY].disk.copy_disk();
    let [.., lsn] = [(); 3].map(|()| commit_later_row(&mut cluster));
    (1..=2).for_each(|index| cluster.crash_node(index));
    cluster.machines[PRIMARY].options.trust_copied_directory = true;
    cluster.restart_node(PRIMARY, Some(copy));
    cluster.run_for(Duration::from_secs(5));

    cluster.machines[PRIMARY].options.trust_copied_directory = false;
    (0..=2).for_each(|index| cluster.restart_node(index, None));
    cluster.assert_node_waits(1, WaitReason::Voters, &["0"]);
    cluster.declare_lost(1, PRIMARY);
    let primary = cluster.wait_for_primary();
    let database = cluster.get_database(primary);
    database.check_lsn_is_in_history(lsn).unwrap();
    assert!(database.get_applied_lsn() > lsn);
}

#[test]
fn trusted_copy_that_changes_k_reuses_no_lsn() {
    let mut cluster = create_cluster(2, 1);
    cluster.crash_node(1);
    let copy = cluster.machines[PRIMARY].disk.copy_disk();
    let lost_lsn = commit_later_row(&mut cluster);
    cluster.crash_node(2);
    let options = &mut cluster.machines[PRIMARY].options;
    (options.trust_copied_directory, options.sync_follower_count) = (true, Some(0));
    cluster.restart_node(PRIMARY, Some(copy));
    cluster.start_node(1).unwrap();
    cluster.wait_for_state(PRIMARY, State::Serving);
    let result = (cluster.get_database(PRIMARY)).check_lsn_is_in_history(lost_lsn);
    assert!(result.is_err(), "the epoch frame has reused the LSN");
}

#[test]
fn trusted_copy_with_a_pending_change_reuses_no_lsn_and_needs_both_quorums() {
    let mut cluster = create_cluster(2, 1);
    (1..=2).for_each(|index| cluster.set_reachable(index, false));
    let command = AdminCommand::SetSyncFollowerCount(0);
    cluster.run_admin_command(PRIMARY, command).unwrap_err();
    cluster.crash_node(1);
    let copy = cluster.machines[PRIMARY].disk.copy_disk();
    cluster.set_reachable(2, true);
    cluster.wait_for_convergence(2);
    let lost_lsn = commit_later_row(&mut cluster);
    cluster.crash_node(2);
    cluster.machines[PRIMARY].options.trust_copied_directory = true;
    cluster.restart_node(PRIMARY, Some(copy));
    cluster.assert_node_waits(PRIMARY, WaitReason::Voters, &["1", "2"]);
    assert_eq!(count_jumps(&cluster), 0);

    // It reports its position, but opens no stream.
    cluster.machines[1].is_listening = true;
    cluster.start_node(1).unwrap();
    assert_eq!(cluster.observe_wait(PRIMARY).reason, WaitReason::Voters);
    assert_eq!(count_jumps(&cluster), 1);
    cluster.restart_node(PRIMARY, None);
    cluster.observe_wait(PRIMARY);

    cluster.set_reachable(1, true);
    cluster.wait_for_state(PRIMARY, State::Serving);
    let result = (cluster.get_database(PRIMARY)).check_lsn_is_in_history(lost_lsn);
    assert!(result.is_err(), "the epoch frame has reused the LSN");
}

#[test]
fn election_that_relies_on_trusted_copies_jumps_once() {
    // (the copies, the voters that keep running but miss the commit)
    for (copied, others) in [(&[1, 2][..], &[][..]), (&[1], &[2]), (&[PRIMARY, 1], &[2])] {
        let mut cluster = create_cluster(2, 1);
        let copies: Vec<_> = (cluster.machines.iter())
            .map(|machine| machine.disk.copy_disk())
            .collect();
        (others.iter()).for_each(|&index| cluster.set_reachable(index, false));
        let lost_lsn = commit_later_row(&mut cluster);
        (copied.iter().chain(&[PRIMARY])).for_each(|&index| cluster.crash_node(index));
        for &index in copied {
            cluster.machines[index].options.trust_copied_directory = true;
            cluster.restart_node(index, Some(copies[index].clone()));
            if index == PRIMARY {
                // Only its node file then shows that it is a copy.
                cluster.machines[index].options.trust_copied_directory = false;
                cluster.restart_node(index, None);
            }
        }
        (others.iter()).for_each(|&index| cluster.set_reachable(index, true));
        let primary = cluster.wait_for_primary();
        let result = (cluster.get_database(primary)).check_lsn_is_in_history(lost_lsn);
        assert!(result.is_err(), "{copied:?} have reused the LSN");

        cluster.run_for(Duration::from_secs(3));
        if !copied.contains(&PRIMARY) {
            // Two restarted voters of three cannot elect a primary.
            cluster.declare_lost(primary, PRIMARY);
        }
        for &index in copied.iter().chain(others) {
            cluster.machines[index].options.trust_copied_directory = false;
            cluster.restart_node(index, None);
        }
        let primary = cluster.wait_for_primary();
        assert_eq!(count_jumps_of(&cluster, primary), 1);
    }
}

#[test]
fn trusted_copy_of_a_follower_loses_no_commit_of_the_other_disks() {
    for is_switchover in [false, true] {
        let mut cluster = create_cluster(2, 1);
        let lsn = commit_later_row(&mut cluster);
        if !is_switchover {
            (0..3).for_each(|index| cluster.crash_node(index));
        }
        let copy = cluster.machines[1].disk.copy_disk();
        cluster.machines[1].options.trust_copied_directory = true;
        cluster.restart_node(1, Some(copy));
        if is_switchover {
            cluster.crash_node(2);
            // A restarted voter and the primary are no quorum.
            cluster.run_admin_command(1, PROMOTE).unwrap_err();
            cluster.start_node(2).unwrap();
            cluster.run_for(Duration::from_secs(3));
            cluster.run_admin_command(1, PROMOTE).unwrap();
        } else {
            cluster.start_node(PRIMARY).unwrap();
            cluster.start_node(2).unwrap();
        }
        let primary = cluster.wait_for_primary();
        (cluster.get_database(primary).check_lsn_is_in_history(lsn)).unwrap();
        assert!(cluster.get_database(primary).get_applied_lsn() > lsn);
        assert_eq!(
            count_jumps_of(&cluster, primary),
            usize::from(!is_switchover),
            "is_switchover={is_switchover}"
        );
    }
}

#[test]
fn election_that_relies_on_trusted_copies_keeps_the_absent_primary_as_a_voter() {
    let mut cluster = create_cluster(4, 2);
    (0..5).for_each(|index| cluster.crash_node(index));
    for index in 1..=3 {
        let copy = cluster.machines[index].disk.copy_disk();
        cluster.machines[index].options.trust_copied_directory = true;
        cluster.restart_node(index, Some(copy));
    }
    let primary = cluster.wait_for_primary();
    assert_eq!(count_jumps_of(&cluster, primary), 1);
    cluster.run_for(Duration::from_secs(3));

    cluster.crash_node(primary);
    cluster.start_node(PRIMARY).unwrap();
    cluster.start_node(4).unwrap();
    cluster.wait_for_primary();
}

#[test]
fn follower_advises_no_promotion_while_the_copy_of_its_primary_runs() {
    let mut cluster = create_cluster(2, 0);
    cluster.crash_node(2);
    let copy = cluster.machines[PRIMARY].disk.copy_disk();
    cluster.restart_node(PRIMARY, Some(copy));
    cluster.assert_node_waits(PRIMARY, WaitReason::Voters, &["2"]);
    cluster.assert_wait(1, WaitReason::CopiedDirectory, &["0"]);

    cluster.crash_node(PRIMARY);
    cluster.run_for(Duration::from_secs(2));
    cluster.assert_wait(1, WaitReason::LastPrimary, &["0"]);
}
