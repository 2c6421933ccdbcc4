//! The rules that make a failover lossless, one at a time. `scripts/test-mutations.sh` breaks each.

use std::time::Duration;

use waybill_faultfs::FaultFileSystem;
use waybill_replication::AdminCommand;
use waybill_replication::protocol::{Action, Ballot, LogRank};

use crate::cluster::{Cluster, PRIMARY};
use crate::failover::create_cluster;
use crate::machine::run_stages;
use crate::support::format_put;

/// Returns a cluster whose last commit is on the primary and on follower 1, which is one follower
/// too few, and the LSN of that commit.
fn create_cluster_with_waiting_commit() -> (Cluster, u64) {
    let mut cluster = create_cluster(2, 2);
    cluster.crash_node(2);
    cluster.log_command(&format!("COMMIT - {}", format_put("waiting", 10)));
    cluster.run_for(Duration::from_secs(1));
    let lsn = cluster.get_database(PRIMARY).get_appended_position().lsn;
    let follower_position = cluster.get_database(1).get_log().get_durable_position();
    assert_eq!(follower_position.lsn, lsn);
    (cluster, lsn)
}

#[test]
fn commit_waits_for_the_last_of_its_followers() {
    let (mut cluster, lsn) = create_cluster_with_waiting_commit();
    for index in [PRIMARY, 1] {
        assert_eq!(cluster.get_database(index).get_applied_lsn(), lsn - 1);
    }
    cluster.start_node(2).unwrap();
    cluster.wait_until(|cluster| cluster.get_database(PRIMARY).get_applied_lsn() == lsn);
}

#[test]
fn recovery_replays_no_frame_that_lacks_its_quorum() {
    let (mut cluster, lsn) = create_cluster_with_waiting_commit();
    for index in [PRIMARY, 1] {
        cluster.restart_node(index, None);
        let database = cluster.get_database(index);
        assert_eq!(database.get_appended_position().lsn, lsn);
        assert_eq!(database.get_applied_lsn(), lsn - 1);
    }
}

#[test]
fn vote_goes_only_to_a_log_that_is_at_least_as_advanced() {
    let (mut cluster, lsn) = create_cluster_with_waiting_commit();
    cluster.crash_node(PRIMARY);
    let candidate = cluster
        .get_status(1)
        .membership
        .unwrap()
        .current
        .voters
        .remove(2)
        .peer;
    // (term of the ballot, term and LSN of the candidate's last frame, whether it gets the vote)
    for (term, (log_term, log_lsn), is_granted) in [
        (3, (1, lsn - 1), false),
        (4, (0, lsn + 1), false),
        (5, (1, lsn), true),
        (6, (2, lsn - 1), true),
    ] {
        let ballot = Ballot {
            term,
            candidate: candidate.clone(),
            process_id: waybill_replication::ProcessId(1),
            log: LogRank {
                term: log_term,
                lsn: log_lsn,
            },
            members: Default::default(),
            forced_process_ids: Vec::new(),
        };
        let voter = cluster.call_node(1, candidate.clone(), Action::Vote(ballot));
        let has_voted = voter.vote.is_some_and(|(vote_term, _)| vote_term == term);
        assert_eq!((voter.term, has_voted), (term, is_granted));
    }
}

#[test]
fn power_loss_brings_back_no_retired_membership() {
    for runs_witness_stage in [false, true] {
        let mut cluster = create_cluster(2, 1);
        let database = cluster.get_database(PRIMARY);
        let lsn = database.append_membership(&cluster.get_status(PRIMARY).membership.unwrap());
        run_stages(&database);
        database.advance_quorum_lsn(lsn);
        if runs_witness_stage {
            run_stages(&database);
        }
        let expected_memberships = database.get_membership();
        drop(database);
        cluster.restart_node(PRIMARY, None);
        let memberships = cluster.get_database(PRIMARY).get_membership();
        assert_eq!(memberships, expected_memberships);
    }
}

#[test]
fn voter_of_an_earlier_membership_leaves_its_relay_until_the_change_is_committed() {
    let (mut cluster, voter) = (create_cluster(1, 1), 1);
    let relay = cluster.add_machine(FaultFileSystem::with_seed(7), Some(PRIMARY));
    cluster.machines[relay].options.declines_vote = true;
    cluster.start_node(relay).unwrap();
    cluster.wait_for_convergence(relay);
    let wait_for_membership_count = |cluster: &mut Cluster, index, count| {
        cluster.wait_until(|cluster| cluster.count_voter_sets(index) == count)
    };
    // Of 3 voters, one of which is absent, the change needs both the primary and `voter`.
    let absent_voter = cluster.add_follower(PRIMARY);
    cluster.run_for(Duration::from_millis(200));
    // A change begins only while its voters seem to be connected.
    for index in [absent_voter, voter] {
        cluster.machines[index].is_frozen = true;
    }
    let _change = (cluster.get_node(PRIMARY)).submit_command(AdminCommand::SetSyncFollowerCount(2));
    wait_for_membership_count(&mut cluster, relay, 2);
    for index in [absent_voter, voter] {
        cluster.crash_node(index);
        cluster.machines[index].is_frozen = false;
    }

    cluster.set_reachable(PRIMARY, false);
    cluster.machines[voter].options.follow = Some(relay.to_string());
    cluster.restart_node(voter, None);
    wait_for_membership_count(&mut cluster, voter, 2);
    cluster.set_reachable(PRIMARY, true);
    // The restarted `voter` counts only if all voters take part.
    cluster.run_for(Duration::from_secs(3));
    assert_eq!(cluster.count_voter_sets(PRIMARY), 2);
    cluster.start_node(absent_voter).unwrap();
    wait_for_membership_count(&mut cluster, PRIMARY, 1);
}

#[test]
fn cut_of_the_log_keeps_the_membership_before_it() {
    let cluster = create_cluster(2, 1);
    let database = cluster.get_database(PRIMARY);
    let lsn = database.append_membership(&cluster.get_status(PRIMARY).membership.unwrap());
    let fork = database.get_appended_position();
    cluster.log_command("COMMIT - DELETE parcels uncommitted");
    database.abandon_epoch();
    database.advance_quorum_lsn(lsn);
    assert!(database.run_stage(waybill_engine::Stage::Apply).unwrap());
    database.discard_frames(fork).unwrap();
    assert_eq!(database.get_membership().unwrap().lsn, lsn);
}
