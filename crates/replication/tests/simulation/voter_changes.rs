//! What a primary must not do while its earlier, asynchronous voters can promote another node.

use std::time::Duration;

use waybill_cluster_driver::Invariant;
use waybill_replication::{AdminCommand, AdminError, PromoteOptions, Role, State};

use crate::cluster::{Cluster, PRIMARY};
use crate::failover::{FORCE_PROMOTE, PROMOTE, create_cluster};

const SETTLING_TIME: Duration = Duration::from_secs(3);
const ABSENT_VOTER: usize = 1;
const SPARES: [usize; 2] = [2, 3];

/// Returns a cluster whose only voting follower is unreachable. The `SPARES` decline the vote.
fn create_partitioned_cluster() -> Cluster {
    let mut cluster = create_cluster(1, 0);
    for index in SPARES {
        cluster.start_follower(PRIMARY);
        cluster.machines[index].options.declines_vote = true;
        cluster.restart_node(index, None);
        cluster.wait_for_convergence(index);
    }
    cluster.run_for(SETTLING_TIME);
    cluster.set_reachable(ABSENT_VOTER, false);
    cluster.run_for(SETTLING_TIME);
    assert_eq!(count_voters(&cluster), 2);
    cluster
}

fn offer_vote(cluster: &mut Cluster, index: usize) {
    cluster.machines[index].options.declines_vote = false;
    cluster.restart_node(index, None);
    cluster.run_for(SETTLING_TIME);
}

/// With k = 1, only three nodes become voters without a command.
fn add_fourth_voter(cluster: &mut Cluster, index: usize) {
    cluster.run_for(SETTLING_TIME);
    let primary_index = cluster.wait_for_primary();
    let command = AdminCommand::AddVoter(index.to_string());
    cluster.run_admin_command(primary_index, command).unwrap();
}

fn count_voters(cluster: &Cluster) -> usize {
    cluster.get_membership(PRIMARY).current.voters.len()
}

#[test]
fn enrollment_waits_for_the_previous_change_or_a_declared_loss() {
    for is_lost in [false, true] {
        let mut cluster = create_partitioned_cluster();
        offer_vote(&mut cluster, SPARES[0]);
        let command = AdminCommand::SetSyncFollowerCount(1);
        cluster.run_admin_command(PRIMARY, command).unwrap_err();
        cluster.crash_node(SPARES[0]);
        offer_vote(&mut cluster, SPARES[1]);
        assert_eq!(
            count_voters(&cluster),
            3,
            "a second change of voters is logged"
        );
        let progress = cluster.get_status(PRIMARY).progress.unwrap();
        assert!(progress.contains("remove --lost"), "{progress}");

        if is_lost {
            let command = AdminCommand::RemoveLostNode(ABSENT_VOTER.to_string());
            let result = cluster.run_admin_command(PRIMARY, command);
            assert!(matches!(result, Err(AdminError::Unknown(_))), "{result:?}");
        } else {
            cluster.set_reachable(ABSENT_VOTER, true);
        }
        // The rise of k names no process of the absent voter, so its commit needs the crashed one.
        cluster.run_for(SETTLING_TIME);
        let progress = cluster.get_status(PRIMARY).progress.unwrap();
        assert!(progress.contains("more voters (absent: "), "{progress}");
        cluster.start_node(SPARES[0]).unwrap();
        let node_id = cluster.get_status(SPARES[1]).node_id;
        if !is_lost {
            add_fourth_voter(&mut cluster, SPARES[1]);
        }
        cluster.wait_until(|cluster| {
            cluster.get_membership(PRIMARY).current.contains(node_id)
                && cluster.count_voter_sets(PRIMARY) == 1
        });
        cluster.wait_for_convergence(SPARES[1]);
    }
}

#[test]
fn restarted_primary_enters_no_new_term_before_a_removal_is_settled() {
    let mut cluster = create_partitioned_cluster();
    let command = AdminCommand::RemoveVoter(ABSENT_VOTER.to_string());
    cluster.run_admin_command(PRIMARY, command).unwrap();
    offer_vote(&mut cluster, SPARES[0]);
    cluster.run_for(Duration::from_secs(12));
    cluster.machines[PRIMARY].options.sync_follower_count = Some(1);
    for _ in 0..2 {
        cluster.restart_node(PRIMARY, None);
        cluster.run_for(SETTLING_TIME);
    }
    let status = cluster.get_status(PRIMARY);
    assert_eq!(status.term, 1, "the primary has entered a new term");
    let progress = status.progress.unwrap();
    assert!(progress.contains("remove --lost"), "{progress}");

    cluster.declare_lost(PRIMARY, ABSENT_VOTER);
    assert_eq!(cluster.wait_for_primary(), PRIMARY);
}

#[test]
fn primary_resigns_only_after_a_change_of_voters_is_settled() {
    let mut cluster = create_cluster(3, 0);
    (2..4).for_each(|index| cluster.set_reachable(index, false));
    cluster.add_follower(PRIMARY);
    cluster.run_for(SETTLING_TIME);
    let command = AdminCommand::SetSyncFollowerCount(1);
    cluster.run_admin_command(PRIMARY, command).unwrap_err();
    let now = cluster.machines[PRIMARY].get_time();
    assert!(!cluster.get_node(PRIMARY).start_handover(now));
    cluster.run_for(SETTLING_TIME);
    let status = cluster.get_status(PRIMARY);
    assert_eq!((status.role, status.term), (Role::Primary, 1));

    (2..4).for_each(|index| cluster.set_reachable(index, true));
    cluster.wait_until(|cluster| cluster.get_status(PRIMARY).role == Role::Follower);
    assert_ne!(cluster.wait_for_primary(), PRIMARY);
}

/// Two voters at once would make a majority that does not intersect that of the earlier voters.
#[test]
fn no_follower_enrolls_before_a_rise_of_k_is_settled() {
    let mut cluster = create_partitioned_cluster();
    cluster.machines[PRIMARY].options.sync_follower_count = Some(2);
    cluster.restart_node(PRIMARY, None);
    cluster.run_for(SETTLING_TIME);
    SPARES
        .into_iter()
        .for_each(|index| offer_vote(&mut cluster, index));
    assert_eq!(count_voters(&cluster), 2);
    let progress = cluster.get_status(PRIMARY).progress.unwrap();
    assert!(progress.contains("remove --lost"), "{progress}");

    cluster.declare_lost(PRIMARY, ABSENT_VOTER);
    assert_eq!(cluster.wait_for_primary(), PRIMARY);
    assert_eq!(count_voters(&cluster), 3);
}

/// Promotes `ABSENT_VOTER`, and lets the primary learn only its term.
fn depose_primary(cluster: &mut Cluster) {
    (cluster.run_admin_command(ABSENT_VOTER, FORCE_PROMOTE)).unwrap();
    cluster.machines[ABSENT_VOTER].is_listening = true;
    cluster.wait_until(|cluster| cluster.get_status(PRIMARY).role == Role::Follower);
    cluster.set_reachable(ABSENT_VOTER, false);
    cluster.run_for(SETTLING_TIME);
}

#[test]
fn deposed_primary_elects_no_node_without_its_earlier_voters() {
    for (is_removal, candidate) in [(false, PRIMARY), (false, SPARES[0]), (true, PRIMARY)] {
        let mut cluster = create_partitioned_cluster();
        if is_removal {
            let command = AdminCommand::RemoveVoter(ABSENT_VOTER.to_string());
            cluster.run_admin_command(PRIMARY, command).unwrap();
        } else {
            offer_vote(&mut cluster, SPARES[0]);
        }
        depose_primary(&mut cluster);
        for command in [PROMOTE, FORCE_PROMOTE] {
            let result = cluster.run_admin_command(candidate, command);
            assert!(
                matches!(&result, Err(AdminError::Refused(reason)) if reason.contains("earlier voters")),
                "{result:?}"
            );
        }

        cluster.crash_node(ABSENT_VOTER);
        cluster.run_for(SETTLING_TIME);
        cluster.declare_lost(candidate, ABSENT_VOTER);
        cluster.run_admin_command(candidate, FORCE_PROMOTE).unwrap();
    }
}

#[test]
fn successor_commits_only_once_half_of_the_voters_hold_a_rise_of_k() {
    let mut cluster = create_cluster(3, 0);
    (2..4).for_each(|index| cluster.set_reachable(index, false));
    let command = AdminCommand::SetSyncFollowerCount(1);
    cluster.run_admin_command(PRIMARY, command).unwrap_err();
    cluster.set_reachable(PRIMARY, false);
    // They vote, but open no stream.
    (2..4).for_each(|index| cluster.machines[index].is_listening = true);
    cluster.wait_until(|cluster| cluster.get_status(1).role == Role::Primary);
    (2..4).for_each(|index| cluster.set_reachable(index, false));
    cluster.set_reachable(PRIMARY, true);
    cluster.run_for(SETTLING_TIME);
    assert!((2..4).all(|index| !cluster.get_database(index).is_synchronous()));
    assert!(cluster.get_node(1).get_writable().is_err());

    cluster.set_reachable(2, true);
    cluster.wait_for_state(1, State::Serving);
}

/// Logs an enrollment and a rise of k that `ABSENT_VOTER` does not receive. Returns the new voter.
fn log_enrollment_and_rise(cluster: &mut Cluster) -> usize {
    // It answers calls, but receives no frames.
    cluster.machines[ABSENT_VOTER].link.is_silent = true;
    let enrolled = cluster.start_follower(PRIMARY);
    cluster.wait_until(|cluster| count_voters(cluster) == 3);
    let command = AdminCommand::SetSyncFollowerCount(1);
    let _reply = cluster.get_node(PRIMARY).submit_command(command);
    cluster.wait_until(|cluster| cluster.get_database(enrolled).is_synchronous());
    enrolled
}

/// Promotes `ABSENT_VOTER` in a partition from the nodes at `other_indexes`.
fn assert_only_earlier_voter_becomes_writable(cluster: &mut Cluster, other_indexes: &[usize]) {
    cluster.set_reachable(ABSENT_VOTER, false);
    cluster.machines[PRIMARY].is_frozen = false;
    cluster.run_for(SETTLING_TIME);
    assert!(!cluster.get_database(ABSENT_VOTER).is_synchronous());
    (cluster.run_admin_command(ABSENT_VOTER, FORCE_PROMOTE)).unwrap();
    cluster.run_for(SETTLING_TIME);
    assert!(cluster.get_node(ABSENT_VOTER).get_writable().is_ok());
    for &index in other_indexes {
        let is_writable = cluster.get_node(index).get_writable().is_ok();
        assert!(!is_writable, "two primaries accept writes");
    }

    cluster.set_reachable(ABSENT_VOTER, true);
    cluster.run_for(SETTLING_TIME);
    assert_eq!(cluster.wait_for_primary(), ABSENT_VOTER);
}

fn assert_successor_waits_for_earlier_voter(has_vote_of_primary: bool) {
    let mut cluster = create_cluster(1, 0);
    let enrolled = log_enrollment_and_rise(&mut cluster);
    cluster.machines[PRIMARY].is_frozen = true;
    cluster.wait_until(|cluster| cluster.get_status(enrolled).term > 1);
    if has_vote_of_primary {
        cluster.machines[ABSENT_VOTER].is_frozen = true;
        cluster.machines[PRIMARY].is_frozen = false;
        cluster.wait_until(|cluster| cluster.get_status(PRIMARY).term > 1);
        cluster.run_for(Duration::from_millis(20));
        cluster.machines[ABSENT_VOTER].is_frozen = false;
    }
    cluster.wait_until(|cluster| cluster.get_status(enrolled).role == Role::Primary);
    assert_only_earlier_voter_becomes_writable(&mut cluster, &[PRIMARY, enrolled]);
}

#[test]
fn successor_of_a_pending_rise_waits_for_the_earlier_voters() {
    assert_successor_waits_for_earlier_voter(false);
}

#[test]
fn successor_of_a_pending_rise_inherits_the_voter_sets_of_the_old_primary() {
    assert_successor_waits_for_earlier_voter(true);
}

#[test]
fn successor_without_a_vote_waits_until_most_followers_hold_a_pending_rise() {
    let (mut cluster, spare) = create_cluster_with_spare();
    let enrolled = log_enrollment_and_rise(&mut cluster);
    // No follower enrolls while the rise is pending.
    cluster.machines[spare].options.declines_vote = false;
    cluster.restart_node(spare, None);
    cluster.run_for(Duration::from_millis(100));
    assert_eq!(count_voters(&cluster), 3);
    cluster.machines[PRIMARY].is_frozen = true;
    cluster.machines[PRIMARY].is_listening = false;
    let mut reply = cluster.get_node(spare).submit_command(PROMOTE);
    cluster.wait_until(|cluster| {
        let result = reply.try_recv();
        assert!(result.is_err(), "{result:?}");
        cluster.get_status(spare).role == Role::Primary
    });
    cluster.machines[PRIMARY].is_listening = true;
    assert_only_earlier_voter_becomes_writable(&mut cluster, &[PRIMARY, spare, enrolled]);
}

/// Returns a cluster with one voting follower, and the index of a follower that declines the vote.
fn create_cluster_with_spare() -> (Cluster, usize) {
    let mut cluster = create_cluster(1, 0);
    let spare = cluster.start_follower(PRIMARY);
    cluster.machines[spare].options.declines_vote = true;
    cluster.restart_node(spare, None);
    cluster.wait_for_convergence(spare);
    cluster.run_for(SETTLING_TIME);
    (cluster, spare)
}

/// Promotes a node without a vote during an enrollment and a rise of k. Returns its index and that
/// of the enrolled voter.
fn promote_spare_during_rise() -> (Cluster, usize, usize) {
    let (mut cluster, spare) = create_cluster_with_spare();
    let enrolled = log_enrollment_and_rise(&mut cluster);
    let _reply = cluster.get_node(spare).submit_command(FORCE_PROMOTE);
    cluster.wait_until(|cluster| cluster.get_status(spare).role == Role::Primary);
    cluster.run_for(SETTLING_TIME);
    (cluster, spare, enrolled)
}

#[test]
fn second_successor_of_a_pending_rise_waits_for_the_earlier_voters() {
    let (mut cluster, spare, enrolled) = promote_spare_during_rise();
    cluster.machines[spare].is_frozen = true;
    cluster.machines[spare].is_listening = false;
    let is_primary = |cluster: &Cluster, index| cluster.get_status(index).role == Role::Primary;
    cluster.wait_until(|cluster| is_primary(cluster, PRIMARY) || is_primary(cluster, enrolled));
    cluster.machines[spare].is_listening = true;
    cluster.machines[spare].is_frozen = false;
    assert_only_earlier_voter_becomes_writable(&mut cluster, &[PRIMARY, spare, enrolled]);
}

#[test]
fn loss_of_another_voter_ends_no_wait_of_a_pending_rise_for_the_earlier_voter() {
    for is_winner_lost in [false, true] {
        let (mut cluster, spare, enrolled) = promote_spare_during_rise();
        let (lost, survivor) = match is_winner_lost {
            true => (spare, enrolled),
            false => (enrolled, spare),
        };
        cluster.crash_node(lost);
        cluster.run_for(SETTLING_TIME);
        let command = AdminCommand::RemoveLostNode(lost.to_string());
        let result = cluster.run_admin_command(survivor, command);
        assert!(
            matches!(result, Ok(_) | Err(AdminError::Unknown(_))),
            "{result:?}"
        );
        assert_only_earlier_voter_becomes_writable(&mut cluster, &[PRIMARY, survivor]);
    }
}

#[test]
fn old_primary_is_a_voter_again_once_the_earlier_voter_returns_or_is_lost() {
    for is_lost in [false, true] {
        let (mut cluster, spare, enrolled) = promote_spare_during_rise();
        // While neither can commit, the two depose each other every few seconds.
        let find_successor = |cluster: &Cluster| {
            let is_primary = |&index: &usize| cluster.get_status(index).role == Role::Primary;
            [spare, enrolled].into_iter().find(is_primary)
        };
        if is_lost {
            cluster.crash_node(ABSENT_VOTER);
            cluster.run_for(SETTLING_TIME);
        }
        cluster.wait_until(|cluster| find_successor(cluster).is_some());
        let successor = find_successor(&cluster).unwrap();
        if is_lost {
            cluster.declare_lost(successor, ABSENT_VOTER);
        } else {
            cluster.set_reachable(ABSENT_VOTER, true);
        }
        assert_eq!(cluster.wait_for_primary(), successor);
        let node_id = cluster.get_status(PRIMARY).node_id;
        if !is_lost {
            add_fourth_voter(&mut cluster, PRIMARY);
        }
        cluster.wait_until(|cluster| {
            let membership = cluster.get_status(successor).membership.unwrap();
            membership.find_voter(node_id).is_some()
        });
    }
}

#[test]
fn primary_halts_if_one_of_its_voters_leads_the_same_term() {
    let mut cluster = create_cluster(2, 0);
    // A forced promotion can choose a term that it does not know to have a primary.
    cluster.permit_violations(&[Invariant::SinglePrimary]);
    cluster.set_reachable(2, false);
    let options = PromoteOptions {
        accepts_data_loss: true,
        ignores_majority: true,
    };
    (cluster.run_admin_command(2, AdminCommand::Promote(options))).unwrap();
    cluster.run_admin_command(1, PROMOTE).unwrap();
    assert_eq!([1, 2].map(|index| cluster.get_status(index).term), [2, 2]);

    cluster.set_reachable(2, true);
    cluster.wait_for_state(1, State::Halted);
    let error = cluster.get_last_error(1);
    assert!(error.contains("also the primary of term 2"), "{error}");
    assert!(cluster.get_node(2).get_writable().is_ok());
}

/// The lost voter may have voted for the absent one.
#[test]
fn lost_voter_does_not_reduce_the_answers_that_the_lease_needs() {
    let mut cluster = create_cluster(3, 0);
    (2..4).for_each(|index| cluster.set_reachable(index, false));
    cluster.run_for(SETTLING_TIME);
    cluster.declare_lost(PRIMARY, 3);
    let get_lag = |cluster: &Cluster| {
        (cluster.get_node(PRIMARY)).get_lag(cluster.machines[PRIMARY].get_time())
    };
    for _ in 0..2 {
        cluster.run_for(SETTLING_TIME);
        assert!(get_lag(&cluster) > SETTLING_TIME);
        let progress = cluster.get_status(PRIMARY).progress.unwrap();
        assert!(progress.contains("(absent: 2"), "{progress}");
        cluster.restart_node(PRIMARY, None);
        cluster.wait_for_state(PRIMARY, State::Serving);
    }

    cluster.set_reachable(2, true);
    cluster.wait_until(|cluster| get_lag(cluster).is_zero());
}

/// Voters 2 and 3 of four may have promoted a node before voter 3 was lost or moved.
#[test]
fn replacement_of_a_voter_makes_no_majority_without_the_earlier_ones() {
    // (the address of the new node, whether the operator declares voter 3 lost)
    for (address, is_lost) in [("3", false), ("3", true), ("4", true)] {
        let mut cluster = create_cluster(3, 0);
        let spare = cluster.start_follower(PRIMARY);
        cluster.machines[spare].options.declines_vote = true;
        cluster.restart_node(spare, None);
        cluster.wait_for_convergence(spare);
        cluster.crash_node(3);
        cluster.machines[3].options.advertise_address = "moved".to_owned();
        cluster.machines[2].is_frozen = true;
        if is_lost {
            cluster.run_for(SETTLING_TIME);
        }
        cluster.machines[spare].options.advertise_address = address.to_owned();
        offer_vote(&mut cluster, spare);
        cluster.set_reachable(2, false);
        cluster.machines[2].is_frozen = false;
        let command = AdminCommand::RemoveLostNode("3".to_owned());
        if is_lost {
            let result = cluster.run_admin_command(PRIMARY, command.clone());
            assert_eq!(result.is_ok(), address == "3", "{result:?}");
        }
        cluster.crash_node(PRIMARY);
        let result = cluster.run_admin_command(1, FORCE_PROMOTE);
        assert!(result.is_err(), "{address}, {is_lost}: {result:?}");

        cluster.set_reachable(2, true);
        cluster.start_node(PRIMARY).unwrap();
        cluster.wait_for_state(PRIMARY, State::Serving);
        cluster.run_for(SETTLING_TIME);
        if address != "3" {
            cluster.run_admin_command(PRIMARY, command).unwrap();
        }
        let voters = cluster.get_membership(PRIMARY).current.voters;
        let node_ids = [PRIMARY, 1, 2, spare].map(|index| cluster.get_status(index).node_id);
        assert!(voters.iter().map(|voter| voter.peer.node_id).eq(node_ids));
    }
}

#[test]
fn election_names_the_removed_voter_for_which_it_waits() {
    let (removed, lost) = (1, 2);
    let mut cluster = create_cluster(3, 0);
    (removed..=lost).for_each(|index| cluster.crash_node(index));
    cluster.run_for(SETTLING_TIME);
    let command = AdminCommand::RemoveVoter(removed.to_string());
    cluster.run_admin_command(PRIMARY, command).unwrap();
    let command = AdminCommand::SetSyncFollowerCount(1);
    cluster.run_admin_command(PRIMARY, command).unwrap_err();
    cluster.restart_node(PRIMARY, None);
    cluster.run_for(SETTLING_TIME);
    cluster.declare_lost(PRIMARY, lost);
    cluster.assert_node_waits(PRIMARY, &format!("change of voters (absent: {removed}"));

    cluster.declare_lost(PRIMARY, removed);
    assert_eq!(cluster.wait_for_primary(), PRIMARY);
}

fn get_primary_lag(cluster: &Cluster) -> Duration {
    (cluster.get_node(PRIMARY)).get_lag(cluster.machines[PRIMARY].get_time())
}

/// Promotes the first spare, or a new node, with the vote of `ABSENT_VOTER`, which the primary then
/// declares lost. Only `connected_spares` still reach the primary.
fn assert_deposed_primary_has_lag(connected_spares: &[usize], is_successor_known: bool) {
    let mut cluster = create_partitioned_cluster();
    cluster.set_reachable(ABSENT_VOTER, true);
    cluster.run_for(SETTLING_TIME);
    // The primary is frozen, so that it cannot learn of the promotion.
    cluster.machines[PRIMARY].is_frozen = true;
    cluster.set_reachable(PRIMARY, false);
    (SPARES.into_iter())
        .for_each(|index| cluster.set_reachable(index, is_successor_known && index == SPARES[0]));
    let successor = match is_successor_known {
        true => SPARES[0],
        false => cluster.start_follower(ABSENT_VOTER),
    };
    cluster.run_for(SETTLING_TIME);
    cluster.run_admin_command(successor, FORCE_PROMOTE).unwrap();
    cluster.crash_node(ABSENT_VOTER);
    cluster.set_reachable(successor, false);
    cluster.machines[PRIMARY].is_frozen = false;
    cluster.set_reachable(PRIMARY, true);
    for &index in connected_spares {
        cluster.set_reachable(index, true);
    }
    cluster.run_for(2 * SETTLING_TIME);
    cluster.declare_lost(PRIMARY, ABSENT_VOTER);
    cluster.run_for(SETTLING_TIME);
    assert_eq!(cluster.get_status(PRIMARY).role, Role::Primary);
    let lag = get_primary_lag(&cluster);
    assert!(
        lag > SETTLING_TIME,
        "a deposed primary has a lag of {lag:?}"
    );
}

#[test]
fn loss_of_the_only_voting_follower_hides_no_promotion_from_an_isolated_primary() {
    assert_deposed_primary_has_lag(&[], true);
}

#[test]
fn loss_of_the_only_voting_follower_hides_no_promotion_from_a_primary_with_a_follower() {
    assert_deposed_primary_has_lag(&[SPARES[1]], true);
}

/// See `journal/bug-lost-only-voter-ends-lease.md`.
#[test]
#[should_panic(expected = "a deposed primary has a lag of 0ns")]
fn loss_of_the_only_voting_follower_hides_no_promotion_of_an_unknown_node() {
    assert_deposed_primary_has_lag(&SPARES, false);
}

#[test]
fn lease_beside_a_streaming_follower_waits_only_until_a_dropped_one_returns_or_is_lost() {
    for is_lost in [false, true] {
        let mut cluster = create_partitioned_cluster();
        cluster.crash_node(SPARES[0]);
        cluster.run_for(SETTLING_TIME);
        cluster.declare_lost(PRIMARY, ABSENT_VOTER);
        cluster.run_for(SETTLING_TIME);
        assert!(get_primary_lag(&cluster) > SETTLING_TIME);
        let progress = cluster.get_status(PRIMARY).progress.unwrap();
        assert!(progress.contains("(absent: 2); run"), "{progress}");
        match is_lost {
            true => cluster.declare_lost(PRIMARY, SPARES[0]),
            false => cluster.start_node(SPARES[0]).unwrap(),
        }
        cluster.wait_until(|cluster| get_primary_lag(cluster).is_zero());
    }
}

#[test]
fn lease_waits_for_a_silent_leaf_that_its_relay_still_reports() {
    let mut cluster = create_partitioned_cluster();
    let leaf = cluster.add_follower(SPARES[0]);
    cluster.run_for(SETTLING_TIME);
    cluster.machines[leaf].is_frozen = true;
    cluster.declare_lost(PRIMARY, ABSENT_VOTER);
    cluster.run_for(SETTLING_TIME);
    assert!(get_primary_lag(&cluster) > SETTLING_TIME);

    cluster.machines[leaf].is_frozen = false;
    cluster.wait_until(|cluster| get_primary_lag(cluster).is_zero());
}

#[test]
fn switchover_and_rise_of_k_wait_for_a_possible_successor() {
    for (index, command) in [
        (SPARES[1], PROMOTE),
        (PRIMARY, AdminCommand::SetSyncFollowerCount(1)),
    ] {
        let mut cluster = create_partitioned_cluster();
        cluster.crash_node(SPARES[0]);
        cluster.run_for(SETTLING_TIME);
        cluster.declare_lost(PRIMARY, ABSENT_VOTER);
        cluster.machines[SPARES[1]].options.declines_vote = false;
        cluster.restart_node(SPARES[1], None);
        cluster.run_for(SETTLING_TIME);
        let add_voter = AdminCommand::AddVoter(SPARES[1].to_string());
        cluster.run_admin_command(PRIMARY, add_voter).unwrap();
        cluster.run_for(SETTLING_TIME);

        let result = cluster.run_admin_command(index, command.clone());
        assert!(matches!(result, Err(AdminError::Refused(_))), "{result:?}");
        assert!(get_primary_lag(&cluster) > SETTLING_TIME);

        cluster.declare_lost(PRIMARY, SPARES[0]);
        cluster.run_for(SETTLING_TIME);
        cluster.run_admin_command(index, command).unwrap();
    }
}

#[test]
fn lease_waits_for_no_follower_that_was_dropped_while_the_lost_voter_answered() {
    let (mut cluster, spare) = create_cluster_with_spare();
    for index in [spare, ABSENT_VOTER] {
        cluster.crash_node(index);
        cluster.run_for(SETTLING_TIME);
    }
    cluster.declare_lost(PRIMARY, ABSENT_VOTER);
    assert_eq!(get_primary_lag(&cluster), Duration::ZERO);
}

#[test]
fn lease_without_voting_followers_waits_only_until_the_others_return_or_are_lost() {
    let mut cluster = create_cluster(1, 0);
    cluster.crash_node(ABSENT_VOTER);
    cluster.run_for(SETTLING_TIME);
    cluster.declare_lost(PRIMARY, ABSENT_VOTER);
    assert_eq!(get_primary_lag(&cluster), Duration::ZERO);

    let mut cluster = create_partitioned_cluster();
    cluster.declare_lost(PRIMARY, ABSENT_VOTER);
    assert_eq!(get_primary_lag(&cluster), Duration::ZERO);

    for is_lost in [false, true] {
        let mut cluster = create_partitioned_cluster();
        (SPARES.into_iter()).for_each(|index| cluster.crash_node(index));
        cluster.run_for(SETTLING_TIME);
        cluster.declare_lost(PRIMARY, ABSENT_VOTER);
        cluster.declare_lost(PRIMARY, SPARES[0]);
        cluster.run_for(SETTLING_TIME);
        assert!(get_primary_lag(&cluster) > SETTLING_TIME);
        let progress = cluster.get_status(PRIMARY).progress.unwrap();
        assert!(progress.contains("(absent: 3); run"), "{progress}");
        match is_lost {
            true => cluster.declare_lost(PRIMARY, SPARES[1]),
            false => cluster.start_node(SPARES[1]).unwrap(),
        }
        cluster.wait_until(|cluster| get_primary_lag(cluster).is_zero());
    }
}

/// See `journal/bug-restart-forgets-lost-voter.md`.
#[test]
#[should_panic(expected = "the restarted primary refuses the second loss")]
fn restarted_primary_remembers_a_lost_voter() {
    let mut cluster = create_cluster(3, 0);
    (1..3).for_each(|index| cluster.crash_node(index));
    cluster.run_for(SETTLING_TIME);
    cluster.declare_lost(PRIMARY, 1);
    cluster.restart_node(PRIMARY, None);
    cluster.wait_for_state(PRIMARY, State::Serving);
    cluster.run_for(SETTLING_TIME);
    let result = cluster.run_admin_command(PRIMARY, AdminCommand::RemoveLostNode("2".to_owned()));
    assert!(
        !matches!(&result, Err(AdminError::Refused(reason)) if reason.contains("previous change of voters is pending")),
        "the restarted primary refuses the second loss: {result:?}"
    );
    result.unwrap();
    cluster.wait_until(|cluster| get_primary_lag(cluster).is_zero());
}

/// Promotes a node by force during an enrollment that `ABSENT_VOTER` does not receive. Returns its
/// index and that of the enrolled voter.
fn promote_during_enrollment(
    is_winner_voter: bool,
    has_vote_of_primary: bool,
) -> (Cluster, usize, usize) {
    let (mut cluster, spare) = create_cluster_with_spare();
    // It answers calls, but receives no frames.
    cluster.machines[ABSENT_VOTER].link.is_silent = true;
    let enrolled = cluster.start_follower(PRIMARY);
    cluster.wait_until(|cluster| count_voters(cluster) == 3);
    cluster.wait_for_convergence(enrolled);
    cluster.wait_for_convergence(spare);

    let winner = if is_winner_voter { enrolled } else { spare };
    cluster.machines[PRIMARY].is_frozen = true;
    cluster.machines[PRIMARY].is_listening = false;
    let _reply = cluster.get_node(winner).submit_command(FORCE_PROMOTE);
    if has_vote_of_primary {
        // The first attempt fails, but deposes the primary, which then supports the second one.
        cluster.wait_until(|cluster| cluster.get_status(winner).term > 1);
        cluster.set_reachable(ABSENT_VOTER, false);
        cluster.machines[PRIMARY].is_frozen = false;
        cluster.machines[PRIMARY].is_listening = true;
        cluster.wait_until(|cluster| cluster.get_status(PRIMARY).role == Role::Follower);
        cluster.run_for(Duration::from_millis(100));
        cluster.machines[ABSENT_VOTER].is_listening = true;
    }
    cluster.wait_until(|cluster| cluster.get_status(winner).role == Role::Primary);
    (cluster, winner, enrolled)
}

fn assert_successor_of_an_enrollment_has_lag(is_winner_voter: bool, has_vote_of_primary: bool) {
    let (mut cluster, winner, _) = promote_during_enrollment(is_winner_voter, has_vote_of_primary);
    assert_only_earlier_voter_has_no_lag(&mut cluster, winner);
}

/// Promotes `ABSENT_VOTER` in a partition from the primary at the index `winner`.
fn assert_only_earlier_voter_has_no_lag(cluster: &mut Cluster, winner: usize) {
    cluster.set_reachable(ABSENT_VOTER, false);
    cluster.run_for(SETTLING_TIME);
    (cluster.run_admin_command(ABSENT_VOTER, FORCE_PROMOTE)).unwrap();
    cluster.run_for(SETTLING_TIME);
    let [lag, earlier_voter_lag] = [winner, ABSENT_VOTER].map(|index| {
        assert_eq!(cluster.get_status(index).role, Role::Primary);
        (cluster.get_node(index)).get_lag(cluster.machines[index].get_time())
    });
    assert_eq!(earlier_voter_lag, Duration::ZERO);
    assert!(
        lag > SETTLING_TIME,
        "a deposed primary has a lag of {lag:?}"
    );

    cluster.machines[PRIMARY].is_frozen = false;
    (PRIMARY..=ABSENT_VOTER).for_each(|index| cluster.set_reachable(index, true));
    cluster.run_for(SETTLING_TIME);
    assert_eq!(cluster.wait_for_primary(), ABSENT_VOTER);
}

#[test]
fn successor_of_an_enrollment_waits_for_the_earlier_voters() {
    assert_successor_of_an_enrollment_has_lag(true, false);
}

#[test]
fn successor_without_a_vote_waits_until_most_followers_hold_an_enrollment() {
    assert_successor_of_an_enrollment_has_lag(false, false);
}

#[test]
fn successor_of_an_enrollment_inherits_the_voter_sets_of_the_old_primary() {
    for is_winner_voter in [true, false] {
        assert_successor_of_an_enrollment_has_lag(is_winner_voter, true);
    }
}

#[test]
fn second_successor_of_an_enrollment_waits_for_the_earlier_voters() {
    let (mut cluster, spare, enrolled) = promote_during_enrollment(false, true);
    cluster.run_for(SETTLING_TIME);
    cluster.crash_node(spare);
    let _reply = cluster.get_node(enrolled).submit_command(FORCE_PROMOTE);
    cluster.wait_until(|cluster| cluster.get_status(enrolled).role == Role::Primary);
    assert_only_earlier_voter_has_no_lag(&mut cluster, enrolled);
}
