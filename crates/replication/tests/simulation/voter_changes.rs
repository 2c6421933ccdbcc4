//! What a primary must not do while its earlier, asynchronous voters can promote another node.
//! For the expected failures, see `journal/bug-automatic-actions-during-voter-change.md`.

use std::time::Duration;

use waybill_replication::{AdminCommand, Role};

use crate::cluster::{Cluster, PRIMARY};
use crate::failover::create_cluster;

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
    let memberships = cluster.get_database(PRIMARY).get_memberships();
    memberships.last().unwrap().membership.voters.len()
}

#[test]
#[should_panic(expected = "a second change of voters is logged")]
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
            cluster.declare_lost(PRIMARY, ABSENT_VOTER);
        } else {
            cluster.set_reachable(ABSENT_VOTER, true);
        }
        let node_id = cluster.get_status(SPARES[1]).node_id;
        cluster.wait_until(|cluster| {
            let memberships = cluster.get_database(PRIMARY).get_memberships();
            let newest = &memberships.last().unwrap().membership;
            newest.find_voter(node_id).is_some()
        });
    }
}

#[test]
#[should_panic(expected = "the primary has entered a new term")]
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
