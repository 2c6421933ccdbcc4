//! What a primary must not do while its earlier, asynchronous voters can promote another node.

use std::time::Duration;

use waybill_replication::{AdminCommand, AdminError, Role, State, WaitReason};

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

fn count_voters(cluster: &Cluster) -> usize {
    cluster.get_membership(PRIMARY).current.voters.len()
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
            cluster.run_admin_command(PRIMARY, command).unwrap_err();
        } else {
            offer_vote(&mut cluster, SPARES[0]);
        }
        depose_primary(&mut cluster);
        for command in [PROMOTE, FORCE_PROMOTE] {
            let result = cluster.run_admin_command(candidate, command);
            assert!(matches!(result, Err(AdminError::Refused(_))), "{result:?}");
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

/// The lost voter may have voted for the absent one.
#[test]
fn lost_voter_does_not_reduce_the_quorum_for_the_lag_or_a_restart() {
    let mut cluster = create_cluster(3, 0);
    (2..4).for_each(|index| cluster.set_reachable(index, false));
    cluster.run_for(SETTLING_TIME);
    cluster.declare_lost(PRIMARY, 3);
    cluster.run_for(SETTLING_TIME);
    assert!(cluster.get_status(PRIMARY).lag > SETTLING_TIME);
    cluster.assert_wait(PRIMARY, WaitReason::Voters, &["2", "3"]);
    cluster.restart_node(PRIMARY, None);
    cluster.assert_node_waits(PRIMARY, WaitReason::Voters, &["2", "3"]);

    cluster.set_reachable(2, true);
    cluster.declare_lost(PRIMARY, 3);
    cluster.wait_until(|cluster| cluster.is_fresh(PRIMARY));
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
            cluster.run_admin_command(PRIMARY, command.clone()).unwrap();
        }
        cluster.crash_node(PRIMARY);
        let result = cluster.run_admin_command(1, FORCE_PROMOTE);
        assert!(result.is_err(), "{address}, {is_lost}: {result:?}");

        cluster.set_reachable(2, true);
        cluster.start_node(PRIMARY).unwrap();
        cluster.run_for(SETTLING_TIME);
        cluster.run_admin_command(PRIMARY, command).unwrap();
        cluster.wait_for_state(PRIMARY, State::Serving);
        cluster.run_for(SETTLING_TIME);
        let voters = cluster.get_membership(PRIMARY).current.voters;
        let node_ids = [PRIMARY, 1, 2, spare].map(|index| cluster.get_status(index).node_id);
        assert!(voters.iter().map(|voter| voter.peer.node_id).eq(node_ids));
    }
}

/// Promotes the first spare, or a new node, with the vote of `ABSENT_VOTER`, which the primary then
/// declares lost. Only `connected_spares` still reach the primary. Returns the lag of that.
fn get_lag_of_deposed_primary(connected_spares: &[usize], is_successor_known: bool) -> Duration {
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
    cluster.get_status(PRIMARY).lag
}

#[test]
fn loss_of_the_only_voting_follower_hides_no_promotion_from_an_isolated_primary() {
    assert!(get_lag_of_deposed_primary(&[], true) > SETTLING_TIME);
}

#[test]
fn loss_of_the_only_voting_follower_hides_no_promotion_from_a_primary_with_a_follower() {
    assert!(get_lag_of_deposed_primary(&[SPARES[1]], true) > SETTLING_TIME);
}

/// A limit in `docs/failover.md`. `journal/bug-lost-only-voter-ends-lease.md` shows that no protocol
/// can detect it.
#[test]
fn loss_of_the_only_voting_follower_hides_the_promotion_of_an_unknown_node() {
    assert!(get_lag_of_deposed_primary(&SPARES, false) < SETTLING_TIME);
}

#[test]
fn lag_bound_beside_a_streaming_follower_waits_only_until_a_dropped_one_returns_or_is_lost() {
    for is_lost in [false, true] {
        let mut cluster = create_partitioned_cluster();
        cluster.crash_node(SPARES[0]);
        cluster.run_for(SETTLING_TIME);
        cluster.declare_lost(PRIMARY, ABSENT_VOTER);
        cluster.run_for(SETTLING_TIME);
        assert!(cluster.get_status(PRIMARY).lag > SETTLING_TIME);
        let progress = cluster.get_status(PRIMARY).progress.unwrap();
        assert!(progress.contains("(absent: 2); run"), "{progress}");
        match is_lost {
            true => cluster.declare_lost(PRIMARY, SPARES[0]),
            false => cluster.start_node(SPARES[0]).unwrap(),
        }
        cluster.wait_until(|cluster| cluster.is_fresh(PRIMARY));
    }
}

#[test]
fn lag_bound_waits_for_a_silent_leaf_that_its_relay_still_reports() {
    let mut cluster = create_partitioned_cluster();
    let leaf = cluster.add_follower(SPARES[0]);
    cluster.run_for(SETTLING_TIME);
    cluster.machines[leaf].is_frozen = true;
    cluster.declare_lost(PRIMARY, ABSENT_VOTER);
    cluster.run_for(SETTLING_TIME);
    assert!(cluster.get_status(PRIMARY).lag > SETTLING_TIME);

    cluster.machines[leaf].is_frozen = false;
    cluster.wait_until(|cluster| cluster.is_fresh(PRIMARY));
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
        cluster.run_admin_command(PRIMARY, add_voter).unwrap_err();
        cluster.run_for(SETTLING_TIME);

        let result = cluster.run_admin_command(index, command.clone());
        assert!(matches!(result, Err(AdminError::Refused(_))), "{result:?}");
        assert!(cluster.get_status(PRIMARY).lag > SETTLING_TIME);

        cluster.declare_lost(PRIMARY, SPARES[0]);
        cluster.run_for(SETTLING_TIME);
        cluster.run_admin_command(index, command).unwrap();
    }
}

#[test]
fn lag_bound_waits_for_no_follower_that_was_dropped_while_the_lost_voter_answered() {
    let (mut cluster, spare) = create_cluster_with_spare();
    for index in [spare, ABSENT_VOTER] {
        cluster.crash_node(index);
        cluster.run_for(SETTLING_TIME);
    }
    cluster.declare_lost(PRIMARY, ABSENT_VOTER);
    assert_eq!(cluster.get_status(PRIMARY).lag, Duration::ZERO);
}

#[test]
fn lag_bound_without_voting_followers_waits_only_until_the_others_return_or_are_lost() {
    let mut cluster = create_cluster(1, 0);
    cluster.crash_node(ABSENT_VOTER);
    cluster.run_for(SETTLING_TIME);
    cluster.declare_lost(PRIMARY, ABSENT_VOTER);
    assert_eq!(cluster.get_status(PRIMARY).lag, Duration::ZERO);

    let mut cluster = create_partitioned_cluster();
    cluster.declare_lost(PRIMARY, ABSENT_VOTER);
    assert_eq!(cluster.get_status(PRIMARY).lag, Duration::ZERO);

    for is_lost in [false, true] {
        let mut cluster = create_partitioned_cluster();
        (SPARES.into_iter()).for_each(|index| cluster.crash_node(index));
        cluster.run_for(SETTLING_TIME);
        cluster.declare_lost(PRIMARY, ABSENT_VOTER);
        cluster.declare_lost(PRIMARY, SPARES[0]);
        cluster.run_for(SETTLING_TIME);
        assert!(cluster.get_status(PRIMARY).lag > SETTLING_TIME);
        let progress = cluster.get_status(PRIMARY).progress.unwrap();
        assert!(progress.contains("(absent: 3); run"), "{progress}");
        match is_lost {
            true => cluster.declare_lost(PRIMARY, SPARES[1]),
            false => cluster.start_node(SPARES[1]).unwrap(),
        }
        cluster.wait_until(|cluster| cluster.is_fresh(PRIMARY));
    }
}

/// A declaration takes effect with the last one that a quorum needs. Until then the node file stores it.
#[test]
fn restarted_primary_remembers_a_loss_that_has_not_taken_effect() {
    let mut cluster = create_cluster(3, 0);
    (1..3).for_each(|index| cluster.crash_node(index));
    cluster.run_for(SETTLING_TIME);
    cluster.declare_lost(PRIMARY, 1);
    cluster.restart_node(PRIMARY, None);
    let message = cluster.observe_wait(PRIMARY).message;
    cluster.assert_wait(PRIMARY, WaitReason::Voters, &["1", "2"]);
    assert!(
        message.contains(" at 2)") && !message.contains(" at 1"),
        "{message}"
    );
    cluster.declare_lost(PRIMARY, 2);
    cluster.wait_until(|cluster| cluster.is_fresh(PRIMARY));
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

/// `ABSENT_VOTER` has voted for the primary at the index `winner`, but lacks its frames. It must not
/// replace that in a partition.
fn assert_earlier_voter_is_refused(cluster: &mut Cluster, winner: usize) {
    cluster.set_reachable(ABSENT_VOTER, false);
    cluster.run_for(SETTLING_TIME);
    let error = (cluster.run_admin_command(ABSENT_VOTER, FORCE_PROMOTE)).unwrap_err();
    assert!(error.to_string().contains("--without-majority"), "{error}");

    cluster.machines[PRIMARY].is_frozen = false;
    (PRIMARY..=ABSENT_VOTER).for_each(|index| cluster.set_reachable(index, true));
    cluster.run_for(SETTLING_TIME);
    assert_eq!(cluster.wait_for_primary(), winner);
    assert!(cluster.is_fresh(winner));
}

#[test]
fn earlier_voter_cannot_replace_the_successor_of_an_enrollment() {
    for (is_winner_voter, has_vote_of_primary) in
        [(true, false), (false, false), (true, true), (false, true)]
    {
        let (mut cluster, winner, _) =
            promote_during_enrollment(is_winner_voter, has_vote_of_primary);
        assert_earlier_voter_is_refused(&mut cluster, winner);
    }
}

#[test]
fn earlier_voter_cannot_replace_the_second_successor_of_an_enrollment() {
    let (mut cluster, spare, enrolled) = promote_during_enrollment(false, true);
    cluster.run_for(SETTLING_TIME);
    cluster.crash_node(spare);
    let _reply = cluster.get_node(enrolled).submit_command(FORCE_PROMOTE);
    cluster.wait_until(|cluster| cluster.get_status(enrolled).role == Role::Primary);
    assert_earlier_voter_is_refused(&mut cluster, enrolled);
}
