//! A clone of an asynchronous primary's disk must not lead the term beside its original.

use std::io::ErrorKind;
use std::time::Duration;

use waybill_cluster_driver::Invariant;
use waybill_replication::protocol::LogRank;
use waybill_replication::{AdminCommand, Role, State, WaitReason};

use crate::cluster::{Cluster, PRIMARY};
use crate::failover::{FORCE_PROMOTE, PROMOTE, create_cluster, has_same_data};
use crate::machine::run_stages;
use crate::support::{format_put, submit_command};

const SETTLING_TIME: Duration = Duration::from_secs(3);
const FOLLOWERS: [usize; 2] = [1, 2];
const SECOND_EPOCH: LogRank = LogRank { term: 2, lsn: 1 };

/// Returns a cluster, and the index of a stopped clone of its primary.
fn create_cluster_with_clone() -> (Cluster, usize) {
    let mut cluster = create_cluster(FOLLOWERS.len(), 0);
    cluster.run_for(SETTLING_TIME);
    let disk = cluster.machines[PRIMARY].disk.clone_disk();
    let clone = cluster.add_machine(disk, None);
    (cluster, clone)
}

#[test]
fn clone_that_starts_before_its_original_follows_it() {
    let (mut cluster, clone) = create_cluster_with_clone();
    (PRIMARY..clone).for_each(|index| cluster.crash_node(index));
    for index in [clone, PRIMARY] {
        cluster.start_node(index).unwrap();
        cluster.run_for(SETTLING_TIME);
    }
    // The followers answer the clone first.
    cluster.machines[PRIMARY].is_frozen = true;
    (FOLLOWERS.into_iter()).for_each(|index| cluster.start_node(index).unwrap());
    cluster.run_for(SETTLING_TIME);
    assert!(!cluster.is_writable(clone));

    cluster.machines[PRIMARY].is_frozen = false;
    cluster.wait_until(|cluster| cluster.get_status(clone).role == Role::Follower);
    assert_eq!(cluster.wait_for_primary(), PRIMARY);
}

#[test]
fn clone_waits_for_an_unreachable_original() {
    for error_kind in [ErrorKind::HostUnreachable, ErrorKind::NetworkUnreachable] {
        let (mut cluster, clone) = create_cluster_with_clone();
        cluster.set_reachable(PRIMARY, false);
        cluster.machines[clone].call_error_kind = error_kind;
        cluster.start_node(clone).unwrap();
        cluster.run_for(SETTLING_TIME);
        cluster.assert_node_waits(clone, WaitReason::PreviousAddress, &["0"]);

        cluster.set_reachable(PRIMARY, true);
        cluster.wait_until(|cluster| cluster.get_status(clone).role == Role::Follower);
        assert_eq!(cluster.wait_for_primary(), PRIMARY);
    }
}

#[test]
fn clone_whose_calls_fail_locally_waits_for_its_previous_address() {
    for error_code in [
        libc::EMFILE,
        libc::ENFILE,
        libc::EINVAL,
        libc::EACCES,
        libc::EPERM,
        libc::ENOBUFS,
        libc::ENOMEM,
    ] {
        let (mut cluster, clone) = create_cluster_with_clone();
        cluster.set_reachable(PRIMARY, false);
        cluster.machines[clone].call_os_error = Some(error_code);
        cluster.start_node(clone).unwrap();
        cluster.run_for(SETTLING_TIME);
        cluster.assert_node_waits(clone, WaitReason::PreviousAddress, &["0"]);

        // An ordinary move continues at the first refusal.
        cluster.crash_node(PRIMARY);
        cluster.machines[clone].call_os_error = None;
        assert_eq!(cluster.wait_for_primary(), clone);
    }
}

#[test]
fn clone_whose_calls_to_its_original_are_reset_accepts_no_write() {
    let (mut cluster, clone) = create_cluster_with_clone();
    cluster.set_reachable(PRIMARY, false);
    cluster.machines[clone].call_error_kind = ErrorKind::ConnectionReset;
    cluster.start_node(clone).unwrap();
    cluster.run_for(2 * SETTLING_TIME);
    assert!(cluster.is_writable(PRIMARY));
    assert!(!cluster.is_writable(clone), "two primaries accept writes");
}

/// Lets the voters follow a clone during a partition of its original, which then returns.
fn replace_original_with_clone(has_further_commit: bool) -> (Cluster, usize) {
    let (mut cluster, clone) = create_cluster_with_clone();
    // Its address refuses connections, as behind a firewall.
    cluster.set_reachable(PRIMARY, false);
    cluster.start_node(clone).unwrap();
    cluster.wait_for_state(clone, State::Serving);
    if has_further_commit {
        // The original acknowledges it alone.
        cluster.permit_violations(&[Invariant::NoUnshippedLoss]);
        cluster.commit_rows("original", 1, 10);
    }
    cluster.run_for(SETTLING_TIME);
    cluster.set_reachable(PRIMARY, true);
    cluster.run_for(SETTLING_TIME);
    (cluster, clone)
}

#[test]
fn original_steps_down_once_its_voters_follow_its_clone() {
    let (cluster, clone) = replace_original_with_clone(false);
    assert_eq!(cluster.get_status(PRIMARY).role, Role::Follower);
    assert!(cluster.is_writable(clone));
}

#[test]
fn original_with_further_commits_halts_together_with_its_clone() {
    let (cluster, clone) = replace_original_with_clone(true);
    for index in [PRIMARY, clone] {
        assert_eq!(cluster.get_status(index).state, State::Halted);
    }
}

/// Logs a commit on the asynchronous primary at `index`, which acknowledges it alone.
fn commit_row(cluster: &Cluster, index: usize, key: &str) {
    let database = cluster.get_node(index).get_writable().unwrap();
    let previous_lsn = database.get_appended_position().lsn;
    let command = format!("COMMIT - {}", format_put(key, 10));
    drop(submit_command(&database, &command));
    run_stages(&database);
    assert_eq!(database.load_view().get_lsn(), previous_lsn + 1);
}

/// Waits until all nodes have the data of the primary, and returns the LSN of its last commit.
fn wait_for_last_commit(cluster: &mut Cluster) -> u64 {
    let primary = cluster.wait_for_primary();
    let indexes = 0..cluster.machines.len();
    cluster.wait_until(|cluster| {
        indexes
            .clone()
            .all(|it| has_same_data(cluster, it, primary))
    });
    cluster.get_database(primary).load_view().get_lsn()
}

#[test]
fn forced_promotion_keeps_the_commits_of_the_original_if_its_clone_has_none() {
    let (mut cluster, clone) = replace_original_with_clone(true);
    let commit_lsn = cluster.get_database(PRIMARY).load_view().get_lsn();
    for index in [clone, FOLLOWERS[0]] {
        let error = cluster.run_admin_command(index, FORCE_PROMOTE).unwrap_err();
        assert!(error.to_string().contains("0 has commits"), "{error}");
    }
    cluster.run_admin_command(PRIMARY, FORCE_PROMOTE).unwrap();
    assert_eq!(wait_for_last_commit(&mut cluster), commit_lsn);
}

#[test]
fn forced_promotion_saves_the_commits_of_the_original_if_its_clone_has_others() {
    let (mut cluster, clone) = create_cluster_with_clone();
    cluster.permit_violations(&[Invariant::NoUnshippedLoss]);
    cluster.set_reachable(PRIMARY, false);
    cluster.start_node(clone).unwrap();
    cluster.wait_for_state(clone, State::Serving);
    commit_row(&cluster, PRIMARY, "original");
    commit_row(&cluster, clone, "clone");
    let [lost_lsn, kept_lsn] =
        [PRIMARY, clone].map(|index| cluster.get_database(index).load_view().get_lsn());
    cluster.run_for(SETTLING_TIME);
    cluster.set_reachable(PRIMARY, true);
    cluster.wait_for_state(clone, State::Halted);
    cluster.wait_for_state(PRIMARY, State::Halted);

    drop(cluster.get_node(clone).submit_command(FORCE_PROMOTE));
    cluster.wait_until(|cluster| cluster.get_status(PRIMARY).diverged_directory.is_some());
    assert_eq!(cluster.get_status(PRIMARY).state, State::CatchingUp);
    assert_eq!(wait_for_last_commit(&mut cluster), kept_lsn);
    let directory = cluster.get_status(PRIMARY).diverged_directory.unwrap();
    let name = directory.file_name().unwrap().to_str().unwrap();
    assert!(name.starts_with(&format!("{lost_lsn}-")), "{name}");
    let database = cluster.get_database(PRIMARY);
    assert!(database.check_lsn_is_in_history(lost_lsn).is_err());
}

#[test]
fn original_that_has_raised_k_alone_waits_for_the_later_term_of_its_clone() {
    let (mut cluster, clone) = create_cluster_with_clone();
    (FOLLOWERS.into_iter()).for_each(|index| cluster.machines[index].is_frozen = true);
    let command = AdminCommand::SetSyncFollowerCount(1);
    drop(cluster.get_node(PRIMARY).submit_command(command));
    cluster.run_for(Duration::from_millis(20));
    assert!(cluster.get_membership(PRIMARY).current.is_synchronous());
    cluster.crash_node(PRIMARY);

    // The followers store the term of the clone, but none of its frames.
    for index in FOLLOWERS {
        cluster.machines[index].is_frozen = false;
        cluster.machines[index].is_log_stalled = true;
    }
    cluster.start_node(clone).unwrap();
    cluster.wait_for_state(clone, State::Serving);
    commit_row(&cluster, clone, "acknowledged");
    let commit_lsn = cluster.get_database(clone).load_view().get_lsn();
    cluster.crash_node(clone);
    for index in FOLLOWERS {
        cluster.restart_node(index, None);
        cluster.machines[index].is_log_stalled = false;
    }
    cluster.start_node(PRIMARY).unwrap();
    cluster.run_for(SETTLING_TIME);
    cluster.assert_wait(PRIMARY, WaitReason::LastPrimary, &["3"]);

    cluster.start_node(clone).unwrap();
    assert_eq!(wait_for_last_commit(&mut cluster), commit_lsn);
}

#[test]
fn primary_that_is_elected_and_lost_while_k_rises_is_replaced_without_an_operator() {
    let mut cluster = create_cluster(4, 0);
    let command = AdminCommand::SetSyncFollowerCount(1);
    drop(cluster.get_node(PRIMARY).submit_command(command));
    cluster.wait_until(|cluster| (1..5).all(|index| cluster.count_voter_sets(index) == 2));
    cluster.crash_node(PRIMARY);
    // Its successor sends the members, but cannot sync its epoch frame.
    let is_elected = |cluster: &Cluster, index| cluster.get_status(index).role == Role::Primary;
    cluster.wait_until(|cluster| (1..5).any(|index| cluster.get_status(index).term == 2));
    (1..5).for_each(|index| cluster.machines[index].is_log_stalled = true);
    cluster.wait_until(|cluster| {
        (1..5).all(|index| cluster.describe_member(index).members.rank >= SECOND_EPOCH)
    });
    let successor = (1..5).find(|&index| is_elected(&cluster, index)).unwrap();
    cluster.crash_node(successor);
    (1..5).for_each(|index| cluster.machines[index].is_log_stalled = false);
    let primary = cluster.wait_for_primary();
    assert_eq!(cluster.get_database(primary).get_epochs()[1].term, 3);
}

/// Starts a clone with the address of the primary during a pause of the latter. Returns its index.
fn start_clone_during_pause() -> (Cluster, usize) {
    let (mut cluster, clone) = create_cluster_with_clone();
    cluster.machines[clone].options.advertise_address = PRIMARY.to_string();
    cluster.machines[PRIMARY].is_frozen = true;
    cluster.start_node(clone).unwrap();
    cluster.run_for(SETTLING_TIME);
    cluster.machines[PRIMARY].is_frozen = false;
    cluster.run_for(2 * SETTLING_TIME);
    (cluster, clone)
}

#[test]
fn clone_with_the_address_of_its_paused_original_accepts_no_write() {
    let (mut cluster, clone) = start_clone_during_pause();
    assert!(cluster.get_status(clone).lag > SETTLING_TIME);
    cluster.commit_rows("original", 1, 10);
    cluster.run_for(SETTLING_TIME);
    assert!(cluster.is_writable(PRIMARY));
    assert!(!cluster.is_writable(clone), "two primaries accept writes");
}

#[test]
fn clone_that_runs_as_a_follower_proves_no_promotion_lossless_for_an_unreachable_original() {
    for is_clone_candidate in [false, true] {
        let mut cluster = create_cluster(FOLLOWERS.len(), 0);
        cluster.run_for(SETTLING_TIME);
        let disk = cluster.machines[PRIMARY].disk.clone_disk();
        let clone = cluster.add_machine(disk, Some(PRIMARY));
        let candidate = if is_clone_candidate {
            clone
        } else {
            FOLLOWERS[0]
        };
        cluster.machines[candidate].call_error_kind = ErrorKind::TimedOut;
        cluster.set_reachable(PRIMARY, false);
        cluster.commit_rows("acknowledged", 1, 10);
        cluster.start_node(clone).unwrap();
        cluster.run_for(SETTLING_TIME);

        let error = cluster.run_admin_command(candidate, PROMOTE).unwrap_err();
        assert!(error.to_string().contains("cannot prove"), "{error}");
        let change = cluster.run_admin_command(candidate, FORCE_PROMOTE).unwrap();
        assert!(change.may_lose_commits);
    }
}

#[test]
fn refused_asynchronous_promotion_calls_no_follower_restarted() {
    let mut cluster = create_cluster(FOLLOWERS.len(), 0);
    cluster.run_for(SETTLING_TIME);
    cluster.crash_node(PRIMARY);
    cluster.restart_node(FOLLOWERS[1], None);
    cluster.run_for(SETTLING_TIME);
    let error = cluster
        .run_admin_command(FOLLOWERS[0], PROMOTE)
        .unwrap_err()
        .to_string();
    assert!(error.contains("2 of 3 voters answered"), "{error}");
    assert!(!error.contains("restarted"), "{error}");
    assert!(!error.contains("--trust-copied-directory"), "{error}");
}

/// Promotes a clone of a follower, whose original runs and is refused as a duplicate. If
/// `is_original_isolated`, that is cut off from before the promotion. Returns the index of the clone.
fn promote_clone_of_follower(is_original_isolated: bool) -> (Cluster, usize) {
    let mut cluster = create_cluster(FOLLOWERS.len(), 0);
    cluster.run_for(SETTLING_TIME);
    cluster.crash_node(FOLLOWERS[0]);
    let disk = cluster.machines[FOLLOWERS[0]].disk.clone_disk();
    let clone = cluster.add_machine(disk, Some(PRIMARY));
    for index in [clone, FOLLOWERS[0]] {
        cluster.start_node(index).unwrap();
        cluster.run_for(SETTLING_TIME);
    }
    if is_original_isolated {
        cluster.set_reachable(FOLLOWERS[0], false);
    }
    cluster.run_admin_command(clone, PROMOTE).unwrap();
    cluster.run_for(SETTLING_TIME);
    (cluster, clone)
}

/// Cuts off the machine at `index`, so that calls to it time out, and reconnects its twin.
fn isolate_promoted_clone(cluster: &mut Cluster, index: usize) {
    for machine in &mut cluster.machines {
        machine.call_error_kind = ErrorKind::TimedOut;
    }
    cluster.set_reachable(index, false);
    cluster.set_reachable(FOLLOWERS[0], true);
}

#[test]
fn twin_of_a_promoted_follower_proves_no_promotion_lossless() {
    for candidate in [PRIMARY, FOLLOWERS[0]] {
        let (mut cluster, clone) = promote_clone_of_follower(true);
        isolate_promoted_clone(&mut cluster, clone);
        let result = cluster.run_admin_command(candidate, PROMOTE);
        assert!(cluster.is_writable(clone));
        let error = result.unwrap_err();
        assert!(error.to_string().contains("cannot prove"), "{error}");
    }
}

#[test]
fn twin_of_a_promoted_follower_does_not_resume_beside_it() {
    let (mut cluster, clone) = promote_clone_of_follower(true);
    isolate_promoted_clone(&mut cluster, clone);
    cluster.run_for(4 * SETTLING_TIME);
    assert!(cluster.is_writable(clone));
    assert!(
        !cluster.is_writable(FOLLOWERS[0]),
        "two primaries accept writes"
    );
}

/// Restarts a promoted clone after a commit that no follower receives. It must lead again.
fn assert_promoted_clone_survives_restart((mut cluster, clone): (Cluster, usize)) {
    let previous_lsn = cluster.get_database(clone).get_applied_lsn();
    commit_row(&cluster, clone, "acknowledged");
    cluster.crash_node(clone);
    cluster.set_reachable(FOLLOWERS[0], true);
    cluster.run_for(2 * SETTLING_TIME);
    cluster.start_node(clone).unwrap();
    cluster.run_for(2 * SETTLING_TIME);
    assert_eq!(
        cluster.wait_for_primary(),
        clone,
        "the primary lacks an acknowledged commit"
    );
    cluster
        .wait_until(|cluster| cluster.get_database(FOLLOWERS[0]).get_applied_lsn() > previous_lsn);
}

#[test]
fn twin_of_a_promoted_follower_loses_no_commit_during_a_restart_of_that_primary() {
    assert_promoted_clone_survives_restart(promote_clone_of_follower(false));
}

#[test]
fn twin_that_starts_after_the_promotion_loses_no_commit_during_a_restart_of_that_primary() {
    let (mut cluster, clone) = promote_clone_of_follower(true);
    cluster.crash_node(FOLLOWERS[0]);
    cluster.set_reachable(FOLLOWERS[0], true);
    // The former primary sends it the new term before the clone answers.
    cluster.machines[clone].is_frozen = true;
    cluster.start_node(FOLLOWERS[0]).unwrap();
    cluster.wait_until(|cluster| cluster.get_status(FOLLOWERS[0]).log_term == 2);
    cluster.machines[clone].is_frozen = false;
    cluster.run_for(2 * SETTLING_TIME);
    assert_promoted_clone_survives_restart((cluster, clone));
}

#[test]
fn twin_that_missed_the_promotion_loses_no_commit_during_a_restart_of_that_primary() {
    assert_promoted_clone_survives_restart(promote_clone_of_follower(true));
}
