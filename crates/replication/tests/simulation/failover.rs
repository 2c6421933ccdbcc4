//! Failover under a virtual clock, and promotions that discard commits, which the model of
//! `waybill-simulation` does not allow.

use std::time::Duration;

use waybill_faultfs::{Fault, FaultFileSystem, Operation};
use waybill_replication::protocol::{Action, Ballot};
use waybill_replication::{AdminCommand, Peer, PromoteOptions, Role, State, WaitReason};

use crate::cluster::{Cluster, PRIMARY, TICK};
use crate::support::{get_digest, submit_command};

pub const PROMOTE: AdminCommand = AdminCommand::Promote(PromoteOptions {
    accepts_data_loss: false,
    ignores_majority: false,
});
pub const FORCE_PROMOTE: AdminCommand = AdminCommand::Promote(PromoteOptions {
    accepts_data_loss: true,
    ignores_majority: false,
});
pub const PROMOTE_WITHOUT_MAJORITY: AdminCommand = AdminCommand::Promote(PromoteOptions {
    accepts_data_loss: true,
    ignores_majority: true,
});

pub fn create_cluster(follower_count: usize, sync_follower_count: usize) -> Cluster {
    let mut cluster = Cluster::new();
    for _ in 0..follower_count {
        cluster.add_follower(PRIMARY);
    }
    cluster.set_sync_follower_count(sync_follower_count);
    cluster.run_for(Duration::from_millis(200));
    cluster
}

pub fn has_same_data(cluster: &Cluster, index: usize, other_index: usize) -> bool {
    cluster.get_status(index).state == State::Serving
        && cluster.get_database(index).get_applied_lsn()
            == cluster.get_database(other_index).get_applied_lsn()
        && get_digest(&cluster.get_database(index))
            == get_digest(&cluster.get_database(other_index))
}

/// Readiness subtracts the primary's downtime from the lag.
#[test]
fn followers_confirm_the_outage_of_an_asynchronous_primary_within_a_second() {
    for is_killed in [false, true] {
        let mut cluster = create_cluster(2, 0);
        match is_killed {
            true => cluster.crash_node(PRIMARY),
            false => cluster.machines[PRIMARY].is_frozen = true,
        }
        while cluster.get_status(1).lag < Duration::from_secs(10) {
            cluster.run_tick();
            for status in [1, 2].map(|index| cluster.get_status(index)) {
                let (lag, downtime) = (status.lag, status.primary_downtime);
                assert!(
                    lag.saturating_sub(downtime) <= Duration::from_secs(1),
                    "lag={lag:?}, primary_downtime={downtime:?}, is_killed={is_killed}"
                );
            }
        }
    }
}

#[test]
fn followers_serve_reads_until_one_accepts_writes_within_a_second() {
    let mut cluster = create_cluster(4, 2);
    cluster.crash_node(PRIMARY);
    let elapsed = cluster.wait_until(|cluster| {
        assert!((1..5).all(|index| cluster.get_node(index).get_readable().is_ok()));
        (1..5).any(|index| cluster.get_node(index).get_writable().is_ok())
    });
    assert!(elapsed < Duration::from_secs(1), "{elapsed:?}");
    assert!((1..5).all(|index| cluster.get_status(index).term == 2));
}

#[test]
fn late_answers_of_a_resumed_primary_do_not_delay_the_next_election() {
    // Without a delay, the late answers arrive while the successor is frozen already.
    for delay in [Duration::from_millis(500), Duration::ZERO] {
        let mut cluster = create_cluster(4, 2);
        let mut primary = PRIMARY;
        for _ in 0..2 {
            for machine in &mut cluster.machines {
                machine.is_frozen = false;
            }
            cluster.run_for(delay);
            cluster.machines[primary].is_frozen = true;
            let term = cluster.get_status(primary).term;
            let find_successor = |cluster: &Cluster| {
                (0..5).find(|&index| {
                    cluster.get_status(index).term > term
                        && cluster.get_node(index).get_writable().is_ok()
                })
            };
            let elapsed = cluster.wait_until(|cluster| find_successor(cluster).is_some());
            assert!(elapsed < Duration::from_millis(1200), "{elapsed:?}");
            primary = find_successor(&cluster).unwrap();
        }
    }
}

/// Makes `voter_indexes` vote for the node at `candidate_index`, which never counts the votes.
pub fn cast_votes(
    cluster: &mut Cluster,
    term: u64,
    candidate_index: usize,
    voter_indexes: &[usize],
) {
    let candidate = Peer {
        node_id: cluster.get_status(candidate_index).node_id,
        address: (cluster.machines[candidate_index].options.advertise_address).clone(),
    };
    let state = cluster.call_node(candidate_index, candidate.clone(), Action::Describe);
    for &index in voter_indexes {
        let ballot = Ballot {
            term,
            candidate: candidate.clone(),
            process_id: state.process_id,
            log: state.log.unwrap(),
            members: state.members.clone(),
            forced_process_ids: Vec::new(),
        };
        let state = cluster.call_node(index, candidate.clone(), Action::Vote(ballot));
        assert_eq!(state.vote.map(|(term, _)| term), Some(term));
    }
}

#[test]
fn losing_candidate_finds_a_winner_that_its_log_does_not_name() {
    let mut cluster = create_cluster(2, 1);
    let winner = cluster.add_follower(1);
    cast_votes(&mut cluster, 2, PRIMARY, &[PRIMARY]);
    cluster.set_reachable(PRIMARY, false);
    let change = cluster.run_admin_command(winner, PROMOTE).unwrap();
    assert!(!change.may_lose_commits);
    cluster.set_reachable(PRIMARY, true);
    cluster.wait_until(|cluster| has_same_data(cluster, PRIMARY, winner));
}

#[test]
fn promotion_finds_earlier_candidates_that_are_not_voters() {
    for is_restarted in [false, true] {
        let mut cluster = create_cluster(1, 0);
        let [first, second] = [(); 2].map(|()| cluster.add_follower(1));
        cast_votes(&mut cluster, 2, first, &[first, PRIMARY, 1]);
        cast_votes(&mut cluster, 3, second, &[second, PRIMARY, 1]);
        for index in (0..cluster.machines.len()).filter(|_| is_restarted) {
            cluster.restart_node(index, None);
        }
        let change = cluster.run_admin_command(second, PROMOTE).unwrap();
        assert!(change.term > 3 && !change.may_lose_commits, "{change:?}");
    }
}

#[test]
fn isolated_or_flapping_followers_raise_no_term() {
    let mut cluster = create_cluster(4, 2);
    for period_ms in [300, 800, 1600, 5000] {
        for is_silent in [true, false, true, false] {
            for index in [1, 2] {
                cluster.machines[index].link.is_silent = is_silent;
            }
            cluster.run_for(Duration::from_millis(period_ms));
            cluster.restart_node(1, None);
        }
    }
    assert!((0..5).all(|index| cluster.get_status(index).term == 1));
    assert!(cluster.get_node(PRIMARY).get_writable().is_ok());
}

#[test]
fn empty_or_copied_disk_does_not_vote_in_place_of_the_original() {
    for is_copy in [false, true] {
        let mut cluster = create_cluster(2, 1);
        let disk = match is_copy {
            true => cluster.machines[1].disk.copy_disk(),
            false => FaultFileSystem::with_seed(0),
        };
        cluster.crash_node(PRIMARY);
        cluster.machines[1].options.follow = Some("2".to_owned());
        cluster.restart_node(1, Some(disk));
        cluster.run_for(Duration::from_secs(5));
        assert_eq!(
            cluster.get_status(1).state,
            State::CatchingUp,
            "the other follower may be stale"
        );
        assert_eq!(cluster.get_status(2).term, 1);
        let result = cluster.run_admin_command(2, PROMOTE);
        assert!(result.unwrap_err().to_string().contains("1 of 3 voters"));
    }
}

#[test]
fn disk_from_before_the_first_enrollment_never_elects_itself() {
    for is_copy in [false, true] {
        let mut cluster = Cluster::new();
        cluster.machines[PRIMARY].options.sync_follower_count = Some(1);
        cluster.restart_node(PRIMARY, None);
        cluster.run_for(Duration::from_millis(100));
        let disk = &cluster.machines[PRIMARY].disk;
        let old_disk = if is_copy {
            disk.copy_disk()
        } else {
            disk.clone_disk()
        };
        let node_id = cluster.get_status(PRIMARY).node_id;
        for _ in 0..2 {
            cluster.add_follower(PRIMARY);
        }
        for index in [1, PRIMARY] {
            cluster.run_admin_command(index, PROMOTE).unwrap();
            cluster.run_for(Duration::from_millis(300));
        }
        let last_lsn = cluster.get_database(PRIMARY).get_applied_lsn();
        cluster.restart_node(PRIMARY, Some(old_disk));
        cluster.wait_until(|cluster| {
            let has_caught_up =
                cluster.get_database(PRIMARY).get_appended_position().lsn >= last_lsn;
            assert!(
                cluster.describe_member(PRIMARY).role == Role::Follower || has_caught_up,
                "{}",
                cluster.describe_nodes()
            );
            (0..3).any(|index| cluster.get_node(index).get_writable().is_ok())
        });
        cluster.wait_for_state(PRIMARY, State::Serving);
        assert_eq!(cluster.get_status(PRIMARY).node_id != node_id, is_copy);
    }
}

#[test]
fn restarted_voter_catches_up_from_a_follower_when_no_election_is_possible() {
    let mut cluster = create_cluster(4, 1);
    for index in [PRIMARY, 1] {
        cluster.crash_node(index);
    }
    cluster.restart_node(2, None);
    cluster.assert_node_waits(2, WaitReason::Voters, &["0", "1"]);
    cluster.restart_trusted_node(2);
    cluster.wait_until(|cluster| has_same_data(cluster, 2, 3));
    assert_eq!(cluster.get_status(2).term, 1);
}

#[test]
fn restarted_follower_with_an_unread_acceptance_catches_up_with_the_primary() {
    // Returns whether the follower serves from the stale one if the primary's bytes are held that long.
    let serves_stale_state = |hold_time: Duration| {
        let mut cluster = create_cluster(2, 0);
        let (restarted, stale) = (1, 2);
        cluster.machines[stale].link.is_silent = true;
        cluster.crash_node(restarted);
        cluster.commit_rows("missed", 5, 10);
        cluster.machines[restarted].link.bytes_per_tick = Some(0);
        cluster.restart_trusted_node(restarted);
        // The stream is connected, but no survey reaches the primary.
        cluster.run_tick();
        cluster.machines[PRIMARY].is_listening = false;
        cluster.run_for(hold_time);
        if cluster.get_status(restarted).state == State::Serving {
            return true;
        }
        cluster.machines[restarted].link.bytes_per_tick = None;
        cluster.wait_for_state(restarted, State::Serving);
        assert_eq!(
            cluster.get_database(restarted).get_applied_lsn(),
            cluster.get_database(PRIMARY).get_applied_lsn(),
            "hold_time={hold_time:?}"
        );
        false
    };
    // The last hold time before that delivers the acceptance together with the deciding survey.
    let mut hold_times = (100..390).map(|tick_count| tick_count * TICK);
    assert!(!serves_stale_state(hold_times.next().unwrap()));
    assert!(hold_times.any(serves_stale_state));
}

#[test]
fn empty_or_copied_disk_does_not_serve_from_a_stale_asynchronous_follower() {
    for is_copy in [false, true] {
        let mut cluster = create_cluster(2, 0);
        let (replaced, stale) = (1, 2);
        let disk = match is_copy {
            true => cluster.machines[replaced].disk.copy_disk(),
            false => FaultFileSystem::with_seed(0),
        };
        cluster.commit_rows("shared", 5, 10);
        cluster.wait_for_convergence(stale);
        cluster.machines[stale].link.is_silent = true;
        cluster.commit_rows("shown", 5, 10);
        cluster.wait_for_convergence(replaced);
        cluster.crash_node(PRIMARY);
        if !is_copy {
            cluster.machines[replaced].options.follow = Some(stale.to_string());
        }

        // The second start finds a node file that is no longer new or a copy.
        for disk in [Some(disk), None] {
            cluster.restart_node(replaced, disk);
            cluster.run_for(Duration::from_secs(5));
            assert_eq!(
                cluster.get_database(replaced).get_applied_lsn(),
                cluster.get_database(stale).get_applied_lsn()
            );
            assert_eq!(
                cluster.get_status(replaced).state,
                State::CatchingUp,
                "is_copy={is_copy}"
            );
        }

        cluster.machines[stale].link.is_silent = false;
        cluster.start_node(PRIMARY).unwrap();
        cluster.assert_node_waits(PRIMARY, WaitReason::Voters, &["1"]);
        cluster.declare_lost(PRIMARY, replaced);
        cluster.wait_for_convergence(replaced);
        cluster.wait_for_state(replaced, State::Serving);
    }
}

#[test]
fn deposed_copy_of_a_primary_does_not_serve_from_a_stale_asynchronous_follower() {
    let mut cluster = create_cluster(2, 0);
    let (successor, stale) = (1, 2);
    let promote = |cluster: &mut Cluster, index| {
        cluster.run_admin_command(index, PROMOTE).unwrap();
        cluster.wait_until(|cluster| (0..3).all(|other| has_same_data(cluster, other, index)));
    };
    // The copy is that of a primary which has served as a follower.
    promote(&mut cluster, successor);
    cluster.restart_node(PRIMARY, None);
    cluster.wait_for_state(PRIMARY, State::Serving);
    promote(&mut cluster, PRIMARY);
    let copy = cluster.machines[PRIMARY].disk.copy_disk();
    promote(&mut cluster, successor);

    cluster.machines[stale].link.is_silent = true;
    let database = cluster.get_node(successor).get_writable().unwrap();
    drop(submit_command(&database, "COMMIT - DELETE parcels shown"));
    cluster.run_for(Duration::from_millis(100));
    let shown_lsn = cluster.get_database(PRIMARY).get_applied_lsn();
    assert!(shown_lsn > cluster.get_database(stale).get_applied_lsn());
    cluster.crash_node(successor);

    cluster.restart_node(PRIMARY, Some(copy));
    cluster.assert_node_waits(PRIMARY, WaitReason::LastPrimary, &["1"]);

    cluster.start_node(successor).unwrap();
    cluster.assert_node_waits(successor, WaitReason::Voters, &["0"]);
    cluster.machines[stale].link.is_silent = false;
    cluster.declare_lost(successor, PRIMARY);
    cluster.wait_for_state(PRIMARY, State::Serving);
    assert!(cluster.get_database(PRIMARY).get_applied_lsn() >= shown_lsn);
}

#[test]
fn copy_of_a_primary_from_before_its_first_follower_does_not_serve() {
    let mut cluster = Cluster::new();
    let copy = cluster.machines[PRIMARY].disk.copy_disk();
    let follower = cluster.add_follower(PRIMARY);
    cluster.commit_rows("a", 10, 100);
    cluster.wait_for_convergence(follower);
    cluster.crash_node(PRIMARY);
    cluster.run_for(Duration::from_millis(210));

    cluster.restart_node(PRIMARY, Some(copy));
    cluster.assert_node_waits(PRIMARY, WaitReason::CopiedDirectory, &["1"]);
}

#[test]
fn copy_of_a_primary_from_before_its_first_follower_waits_for_the_call_of_a_successor() {
    let mut cluster = Cluster::new();
    let copy = cluster.machines[PRIMARY].disk.copy_disk();
    let successor = cluster.add_follower(PRIMARY);
    cluster.run_for(Duration::from_millis(200));
    cluster.run_admin_command(successor, PROMOTE).unwrap();
    cluster.wait_until(|cluster| has_same_data(cluster, PRIMARY, successor));

    cluster.restart_node(PRIMARY, Some(copy));
    let elapsed = cluster.wait_until(|cluster| {
        assert!(cluster.get_node(PRIMARY).get_readable().is_err());
        cluster.get_status(PRIMARY).role == Role::Follower
    });
    let timings = cluster.machines[successor].options.timings;
    assert!(elapsed < 2 * timings.fallback_delay, "{elapsed:?}");
    cluster.declare_predecessor_lost(successor, PRIMARY);
    cluster.wait_until(|cluster| has_same_data(cluster, PRIMARY, successor));
}

#[test]
fn primary_calls_an_early_former_voter_after_the_replacement_of_many_others() {
    let mut cluster = Cluster::new_with_sync_follower_count(None);
    let copy = cluster.machines[PRIMARY].disk.copy_disk();
    let [successor, replaced, spare] = [(); 3].map(|()| cluster.add_follower(PRIMARY));
    cluster.run_for(Duration::from_secs(1));
    // No `--follow` leads to the first primary any more.
    for (index, upstream) in [
        (successor, replaced),
        (replaced, successor),
        (spare, successor),
    ] {
        cluster.machines[index].options.follow = Some(upstream.to_string());
        cluster.restart_node(index, None);
        cluster.run_for(Duration::from_secs(2));
    }
    cluster.run_admin_command(successor, PROMOTE).unwrap();
    cluster.crash_node(PRIMARY);
    cluster.run_for(Duration::from_secs(15));
    for seed in 0..4 {
        cluster.restart_node(replaced, Some(FaultFileSystem::with_seed(seed)));
        cluster.run_for(Duration::from_secs(2));
    }
    assert_eq!(cluster.get_membership(successor).former_voters.len(), 5);

    cluster.restart_node(PRIMARY, Some(copy));

    cluster.wait_until(|cluster| has_same_data(cluster, PRIMARY, successor));
}

#[test]
fn restarted_follower_does_not_mistake_a_short_outage_for_a_lost_primary() {
    for streaming_ms in [0, 1500] {
        let mut cluster = create_cluster(2, 0);
        let (restarted, stale) = (1, 2);
        for index in [restarted, stale] {
            cluster.machines[index].link.bytes_per_tick = Some(100);
        }
        cluster.commit_rows("a", 20, 4000);
        cluster.restart_trusted_node(restarted);
        cluster.run_for(Duration::from_millis(streaming_ms));
        cluster.set_reachable(PRIMARY, false);
        cluster.run_for(Duration::from_millis(600));
        assert_eq!(
            cluster.get_status(restarted).state,
            State::CatchingUp,
            "streaming_ms={streaming_ms}"
        );
        cluster.wait_until(|cluster| has_same_data(cluster, restarted, stale));
    }
}

#[test]
fn power_loss_at_every_step_of_forced_promotion_never_skips_the_jump() {
    for step_offset in 0.. {
        let mut cluster = create_cluster(2, 0);
        cluster.crash_node(PRIMARY);
        let disk = cluster.machines[1].disk.clone();
        disk.fail_from_step(disk.get_step_count() + step_offset);
        let _receiver = cluster.get_node(1).submit_command(FORCE_PROMOTE);
        cluster.wait_until(|cluster| {
            disk.get_injected_failure_count() > 0 || cluster.get_node(1).get_writable().is_ok()
        });
        let has_failed = disk.get_injected_failure_count() > 0;
        let promised_jump_count = u64::from(cluster.get_status(2).term > 1);
        cluster.restart_node(1, None);
        // An interrupted promotion must be repeated.
        cluster.run_for(Duration::from_secs(2));
        let primary_index = if cluster.is_writable(1) { 1 } else { 2 };
        if primary_index == 2 {
            let change = cluster.run_admin_command(2, FORCE_PROMOTE).unwrap();
            assert!(
                change.lsn >> 40 > promised_jump_count,
                "{change:?} reuses a jump"
            );
        }
        cluster.wait_until(|cluster| {
            cluster.get_node(primary_index).get_writable().is_ok() && has_same_data(cluster, 1, 2)
        });
        assert!(cluster.get_database(primary_index).get_applied_lsn() > 1 << 40);
        if !has_failed {
            assert!(
                step_offset > 10,
                "the promotion took only {step_offset} steps"
            );
            break;
        }
    }
}

#[test]
fn primary_that_cannot_store_its_vote_restarts_with_its_command_line() {
    let mut cluster = create_cluster(2, 1);
    let machine = &mut cluster.machines[PRIMARY];
    machine
        .disk
        .inject_fault(Fault::new(Operation::Rename, "/node").with_failure_count(u64::MAX));
    // The handshake with the successor would store the term.
    machine.link.bytes_per_tick = Some(0);
    cluster.run_admin_command(1, PROMOTE).unwrap();
    cluster.run_for(Duration::from_millis(500));
    let status = cluster.get_status(PRIMARY);
    assert_eq!((status.role, status.term), (Role::Follower, 1));

    cluster.machines[PRIMARY].link.bytes_per_tick = None;
    cluster.restart_node(PRIMARY, None);
    cluster.wait_until(|cluster| has_same_data(cluster, PRIMARY, 1));
}

#[test]
fn follower_of_a_relay_stays_with_it_and_can_be_promoted() {
    let mut cluster = create_cluster(2, 1);
    let leaf = cluster.add_follower(1);
    for new_primary in [2, leaf] {
        let change = cluster.run_admin_command(new_primary, PROMOTE);
        assert!(!change.unwrap().may_lose_commits);
        cluster.run_for(Duration::from_secs(3));
        assert!((0..4).all(|index| has_same_data(&cluster, index, new_primary)));
        let expected = (new_primary != leaf).then(|| "1".to_owned());
        assert_eq!(cluster.get_status(leaf).upstream_address, expected);
    }
}

#[test]
fn follower_that_declines_the_vote_loses_it_after_a_forced_promotion_and_a_switchover() {
    for sync_follower_count in [0, 1] {
        let mut cluster = create_cluster(1, sync_follower_count);
        let index = cluster.add_machine(FaultFileSystem::with_seed(7), Some(PRIMARY));
        cluster.machines[index].options.declines_vote = true;
        cluster.start_node(index).unwrap();
        cluster.wait_for_convergence(index);
        for (candidate, command) in [(index, FORCE_PROMOTE), (PRIMARY, PROMOTE)] {
            cluster.run_admin_command(candidate, command).unwrap();
            cluster.run_for(Duration::from_secs(10));
        }
        let node_id = cluster.get_status(index).node_id;
        let is_voter = |cluster: &mut Cluster| {
            let membership = cluster.get_status(PRIMARY).membership.unwrap();
            membership.find_voter(node_id).is_some()
        };
        assert!(!is_voter(&mut cluster), "the --no-vote node stays a voter");
        cluster.machines[index].options.declines_vote = false;
        cluster.restart_node(index, None);
        cluster.wait_until(is_voter);
    }
}
