//! Backups across a change of the primary.

use rustix::process::Signal;

use crate::failover::wait_for_primary;
use crate::harness::{
    BackgroundProcess, Disk, Node, Proxy, Repository, assert_contains, build_command, run_command,
    wait_until,
};

/// Calls `archive` with a primary whose checkpoint has a commit that a promotion then discards, and
/// with its stopped follower. Returns the promoted node,
/// whose own checkpoint is older than all rows, and the last commit that it has kept.
fn discard_archived_commit(archive: impl FnOnce(&Node, &Node)) -> (Node, u64) {
    let mut primary = Node::create_primary("--cluster-name a");
    let mut follower = Node::create_follower(&primary.address);
    let mut connection = primary.connect();
    let lsns = (0..40).map(|index| connection.put_rows(&format!("kept/{index}/"), 100));
    let kept_lsn = lsns.max().unwrap();
    follower.assert_same_data(&primary);
    follower.kill();
    connection.put_rows("discarded/", 1);
    connection.execute_for_number("DB.CHECKPOINT");
    archive(&primary, &follower);
    primary.kill();
    follower.spawn();
    follower.wait_for_info("state", "catching_up");
    follower
        .connect()
        .execute("CLUSTER.PROMOTE ACCEPTLOSS NOMAJORITY");
    follower.wait_for_info("state", "serving");
    (follower, kept_lsn)
}

#[test]
fn retention_keeps_only_checkpoint_of_new_history() {
    let repository = Repository::create();
    let (mut archiver, mut old_paths) = (None, Vec::new());
    let (node, _) = discard_archived_commit(|primary, follower| {
        archiver = Some(repository.start_backup(&format!(
            "--continuous --keep-checkpoints 1 --cluster-name a --address {},{}",
            primary.address, follower.address
        )));
        repository.wait_for_lsn(1);
        old_paths = repository.list_objects("checkpoints");
    });
    let lsn = node.connect().put_rows("new/", 1);
    wait_until("the discarded checkpoint is removed", || {
        !old_paths[0].exists()
    });
    repository.wait_for_lsn(lsn);
    repository.assert_restores_end_of(&node);
}

#[test]
fn interrupted_backup_of_new_history_keeps_earlier_end() {
    let repository = Repository::create();
    let (node, kept_lsn) =
        discard_archived_commit(|primary, _| drop(repository.run_backup(primary, "")));
    let digest = repository.restore("").connect().get_digest();
    let proxy = Proxy::start(&node.address);
    proxy.pause();
    // The 4.1 MB of kept log are first read once, to compare the histories.
    proxy.allow_bytes(5_700_000);
    let archiver = repository.start_backup(&format!(
        "--continuous --keep-checkpoints 1 --log-interval 0s --no-discovery --address {}",
        proxy.address
    ));
    wait_until("a part of the kept log is archived again", || {
        (repository.list_ranges().iter()).any(|range| (10..kept_lsn).contains(&range.1))
    });
    archiver.send_signal(Signal::TERM);
    proxy.allow_bytes(1_200_000);
    assert_eq!(archiver.wait_for_exit(), Some(1));
    assert_eq!(repository.restore("").connect().get_digest(), digest);
}

#[test]
fn uncommitted_frames_of_former_primary_are_no_fork() {
    let repository = Repository::create();
    let (mut former, [mut successor, mut followers @ ..]) =
        crate::repair::depose_with_uncommitted_frames();
    repository.back_up(&successor, "");
    followers.iter_mut().for_each(Node::kill);
    successor.kill();
    former.spawn();
    wait_until("the log is open", || {
        former.connect().get_info("state") != "recovering"
    });
    let output = repository.run_backup(&former, "").expect_status(1);
    assert!(!output.stderr.contains("forked"), "{}", output.stderr);
    assert_contains(&output.stderr, "retrying");
}

#[test]
fn forked_history_is_refused_also_behind_jump() {
    for has_checkpoint in [false, true] {
        let (repository, mut primary) = (Repository::create(), Node::create_primary(""));
        primary.kill();
        let mut fork = Node::new(primary.disk.take_snapshot(), "");
        primary.start();
        for _ in 0..50 {
            primary.connect().put_rows("a/", 1);
        }
        repository.back_up(&primary, "");
        // The fork would follow an original that runs at its start.
        primary.kill();
        fork.start();
        let follower = Node::create_follower(&fork.address);
        fork.kill();
        follower
            .connect()
            .execute("CLUSTER.PROMOTE ACCEPTLOSS NOMAJORITY");
        assert!(follower.connect().put_rows("b/", 1) > 1 << 40);
        if has_checkpoint {
            follower.connect().execute_for_number("DB.CHECKPOINT");
        }
        assert_contains(
            &repository.run_backup(&follower, "").expect_status(1).stderr,
            "forked history",
        );
    }
}

#[test]
fn later_restore_accepts_no_lsn_of_an_earlier_one_and_its_lossy_promotion() {
    let repository = Repository::create();
    repository.back_up(&Node::create_primary(""), "");
    let mut restored = repository.restore("");
    let follower = Node::create_follower(&restored.address);
    let restored_lsn = restored.connect().execute_for_number("COMMIT - PUT t k 0");
    follower.assert_same_data(&restored);
    restored.kill();
    wait_until("the follower is promoted", || {
        let mut connection = follower.connect();
        connection.execute("CLUSTER.PROMOTE ACCEPTLOSS NOMAJORITY");
        connection.get_info("role") == "primary"
    });
    follower.wait_for_info("state", "serving");
    let promoted_lsn = follower.connect().execute_for_number("COMMIT - PUT t k 0");

    let later = repository.restore("");

    let mut connection = later.connect();
    connection.execute_for_number("COMMIT - PUT t k 0");
    assert_ne!(
        connection.get_info("database_id"),
        follower.connect().get_info("database_id")
    );
    // The promotion is not archived, but it has stayed within the LSNs that its restore had reserved.
    for lsn in [restored_lsn, promoted_lsn] {
        for (command, code) in [
            (format!("READ MINLSN {lsn} TIMEOUT 0 GET t k"), "DIVERGED"),
            (format!("FEED.READ {lsn} PARTIAL"), "DIVERGED"),
            (format!("COMMIT - CHECK t k {lsn} DELETE t k"), "CONFLICT"),
        ] {
            let reply = connection.execute(&command);
            assert!(reply.starts_with(code), "{command}: {reply}");
        }
    }
}

/// Returns a backup of a lossy successor, the former primary, which commits again, and the stopped
/// successor.
fn resume_former_primary(successor_arguments: &str) -> (Repository, Node, Node) {
    let (repository, mut former) = (Repository::create(), Node::create_primary(""));
    let proxy = Proxy::start(&former.address);
    former.kill();
    former.arguments = format!("--advertise {}", proxy.address);
    former.start();
    let mut successor =
        Node::create_follower_on(Disk::create_plain(), &proxy.address, successor_arguments);
    successor.assert_same_data(&former);
    // A restart would be an election, so the former primary only pauses, and receives no request.
    former.send_signal(Signal::STOP);
    proxy.set_partitioned(true);
    wait_until("the follower is promoted", || {
        let mut connection = successor.connect();
        connection.execute("CLUSTER.PROMOTE ACCEPTLOSS NOMAJORITY");
        connection.get_info("role") == "primary"
    });
    successor.wait_for_info("state", "serving");
    repository.back_up(&successor, "");
    successor.kill();
    former.send_signal(Signal::CONT);
    former.connect().put_rows("a/", 1);
    (repository, former, successor)
}

#[test]
fn former_primary_is_a_fork_of_its_archived_lossy_successor() {
    let (repository, former, _successor) = resume_former_primary("");
    let stderr = repository.run_backup(&former, "").expect_status(1).stderr;
    assert!(
        !stderr.contains("log ends at"),
        "the fork is reported as a short log"
    );
    assert_contains(&stderr, "forked history");
}

#[test]
fn backup_continues_once_archived_successor_is_declared_lost() {
    let (repository, former, successor) = resume_former_primary("");
    let arguments = format!(
        "member remove {} --lost --address {}",
        successor.address, former.address
    );
    // That is a forced promotion, whose jump passes the successor's LSNs.
    run_command(&mut build_command(&arguments)).expect_status(0);
    former.connect().put_rows("b/", 1);
    repository.back_up(&former, "");
    repository.assert_restores_end_of(&former);
}

#[test]
fn continuous_backup_exits_at_a_former_primary_that_needs_no_vote_of_its_archived_successor() {
    let (repository, former, mut successor) = resume_former_primary("--no-vote");
    let arguments = format!(
        "--continuous --address {},{}",
        former.address, successor.address
    );
    assert_eq!(repository.start_backup(&arguments).wait_for_exit(), Some(1));
    let output = repository.run_backup(&former, "--continuous");
    assert_contains(&output.expect_status(1).stderr, "forked history");

    // A node that continues the archived history has priority, also if it is listed last.
    successor.start();
    let archiver = repository.start_backup(&arguments);
    repository.wait_for_lsn(successor.connect().put_rows("b/", 1));
    archiver.stop();
    repository.assert_restores_end_of(&successor);
}

/// Starts a continuous backup of `addresses`, and waits until it has asked the node behind `proxy`
/// more often than a fork would allow.
fn start_backup_of_short_log(
    repository: &Repository,
    proxy: &Proxy,
    addresses: &str,
) -> BackgroundProcess {
    let archiver = repository.start_backup(&format!(
        "--continuous --no-discovery --address {addresses}"
    ));
    for _ in 0..3 {
        proxy.start_recording();
        wait_until("the node reports its short log", || {
            proxy.has_received("log ends at")
        });
    }
    archiver
}

#[test]
fn continuous_backup_waits_for_successor_beside_deposed_primary() {
    let (repository, former, mut successor) = resume_former_primary("");
    let proxy = Proxy::start(&former.address);
    let addresses = format!("{},{}", proxy.address, successor.address);
    let archiver = start_backup_of_short_log(&repository, &proxy, &addresses);
    successor.start();
    repository.wait_for_lsn(successor.connect().put_rows("b/", 1));
    archiver.stop();
    repository.assert_restores_end_of(&successor);
}

#[test]
fn lagging_follower_is_no_fork() {
    let (repository, primary) = (Repository::create(), Node::create_primary(""));
    let upstream = Proxy::start(&primary.address);
    let follower = Node::create_follower(&upstream.address);
    follower.assert_same_data(&primary);
    upstream.pause();
    primary.connect().put_rows("a/", 1);
    repository.back_up(&primary, "");
    // The follower must not catch up through the primary's own address.
    primary.send_signal(Signal::STOP);
    let proxy = Proxy::start(&follower.address);
    let archiver = start_backup_of_short_log(&repository, &proxy, &proxy.address);
    primary.send_signal(Signal::CONT);
    upstream.resume();
    repository.wait_for_lsn(primary.connect().put_rows("b/", 1));
    archiver.stop();
    repository.assert_restores_end_of(&primary);
}

#[test]
fn deposed_synchronous_primary_is_no_fork() {
    let (repository, first) = (Repository::create(), Node::create_primary(""));
    let mut nodes = Vec::from([(); 2].map(|()| Node::create_follower(&first.address)));
    first.connect().put_rows("a/", 1);
    (nodes.iter()).for_each(|follower| follower.assert_same_data(&first));
    nodes.push(first);
    // From here on, a busy machine can cause an election at any time.
    wait_until("commits are synchronous", || {
        let mut connection = wait_for_primary(&nodes).connect();
        connection.execute("CLUSTER.SYNC 1").parse::<u64>().is_ok()
    });
    wait_until("all nodes know that", || {
        (nodes.iter()).all(|node| node.connect().get_info("sync_followers") == "1")
    });
    let address = wait_for_primary(&nodes).address.clone();
    let former_index = nodes.iter().position(|node| node.address == address);
    let former = nodes.remove(former_index.unwrap());
    let mut followers = nodes;
    former.send_signal(Signal::STOP);
    wait_until("a successor is archived", || {
        (followers.iter()).any(|node| {
            node.connect()
                .execute("COMMIT - PUT t b 0")
                .parse::<u64>()
                .is_ok()
                && repository.run_backup(node, "").status == Some(0)
        })
    });
    followers.iter_mut().for_each(Node::kill);
    former.send_signal(Signal::CONT);

    let stderr = repository.run_backup(&former, "").expect_status(1).stderr;

    assert!(!stderr.contains("forked history"), "{stderr}");
}
