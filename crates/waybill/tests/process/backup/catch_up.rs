//! Followers that start from a repository.

use std::fs::File;
use std::process::Stdio;
use std::thread;
use std::time::Duration;

use rustix::process::Signal;

use crate::harness::{
    BackgroundProcess, Disk, Load, Node, Proxy, Repository, assert_contains, build_command,
};

fn create_primary() -> Node {
    Node::create_primary("--log-retention 8MiB")
}

fn put_thousands(primary: &Node, prefix: &str, row_count: usize) {
    for index in 0..row_count / 1000 {
        primary
            .connect()
            .put_rows(&format!("{prefix}{index:03}/"), 1000);
    }
}

/// Archives all commits so far, and makes the primary truncate them.
fn archive_and_truncate(primary: &Node, repository: &Repository) {
    let mut client = primary.connect();
    let lsn = client.put_rows("last/", 1);
    repository.wait_for_lsn(lsn);
    client.truncate_log_past(lsn);
    repository.wait_for_lsn(client.put_rows("last/", 1));
}

/// Returns the number of checkpoints that `primary` has offered to followers.
fn count_seeds(primary: &Node) -> usize {
    let log = primary.read_stderr();
    (log.lines()
        .filter(|line| line.contains("is_seeding=true") && !line.contains("\"copy\"")))
    .count()
}

#[test]
fn follower_beyond_the_retention_copies_only_the_missed_log() {
    for row_count in [3000, 30_000] {
        let (primary, repository) = (create_primary(), Repository::create());
        let mut follower = Node::create_follower(&primary.address);
        put_thousands(&primary, "early", row_count);
        follower.assert_same_data(&primary);
        follower.connect().execute_for_number("DB.CHECKPOINT");
        primary.connect().execute_for_number("DB.CHECKPOINT");
        let _backup = repository.start_archiving(&primary);
        follower.kill();
        put_thousands(&primary, "missed", 2000);
        archive_and_truncate(&primary, &repository);
        let seed_count = count_seeds(&primary);
        // Any use of the archived table files would fail.
        for path in repository.list_objects("tables") {
            std::fs::write(path, "").unwrap();
        }

        follower.arguments = format!("{} {}", follower.arguments, repository.format_option());
        follower.start();

        follower.assert_same_data(&primary);
        follower.wait_for_log_line("catching up from the repository");
        assert_eq!(count_seeds(&primary), seed_count);
    }
}

#[test]
fn running_follower_that_was_cut_off_takes_the_missed_log_from_the_repository() {
    let (primary, repository) = (create_primary(), Repository::create());
    let backup = repository.start_archiving(&primary);
    repository.wait_for_lsn(primary.connect().put_rows("early/", 1));
    let proxy = Proxy::start(&primary.address);
    let arguments = format!("--no-vote {}", repository.format_option());
    let follower = Node::create_follower_on(Disk::create_plain(), &proxy.address, &arguments);

    follower.send_signal(Signal::STOP);
    proxy.set_partitioned(true);
    proxy.silence_connections();
    put_thousands(&primary, "missed", 2000);
    archive_and_truncate(&primary, &repository);
    proxy.set_partitioned(false);
    follower.send_signal(Signal::CONT);
    follower.assert_same_data(&primary);
    follower.wait_for_log_line("catching up from the repository");
    assert_eq!(follower.connect().get_info("reseed_count"), "0");

    backup.stop();
    follower.send_signal(Signal::STOP);
    proxy.silence_connections();
    let lsn = primary.connect().put_rows("unarchived/", 1);
    primary.connect().truncate_log_past(lsn);
    follower.send_signal(Signal::CONT);
    follower.assert_same_data(&primary);
    follower.wait_for_log_line("re-seeding without the repository");
}

#[test]
fn empty_follower_seeds_from_the_repository_under_load() {
    let (primary, repository) = (create_primary(), Repository::create());
    let _voter = Node::create_follower(&primary.address);
    put_thousands(&primary, "early", 3000);
    let import_id = primary.connect().execute_for_number("IMPORT.BEGIN");
    primary.connect().add_import_part(import_id, 0, 100);
    primary.connect().execute_for_number("DB.CHECKPOINT");
    let _backup = repository.start_archiving(&primary);
    (primary.connect()).execute_for_number(&format!("COMMIT - IMPORT {import_id} 1"));
    archive_and_truncate(&primary, &repository);
    let (seed_count, load) = (count_seeds(&primary), Load::start(&primary));

    let follower = Node::create_follower_on(
        Disk::create_plain(),
        &primary.address,
        &repository.format_option(),
    );

    load.assert_matches_model(&follower);
    drop(load);
    follower.assert_same_data(&primary);
    follower.wait_for_log_line("seeded from the repository");
    assert_eq!(count_seeds(&primary), seed_count);
    primary.wait_for_info("voter_count", "3");
}

/// Starts `follower` and kills it after ever longer delays, until one start has reached the server.
/// Returns the number of starts that were killed before.
fn kill_during_starts(follower: &Node) -> u32 {
    for kill_count in 0.. {
        let arguments = format!("serve --listen {} {}", follower.address, follower.arguments);
        let mut command = build_command(&arguments);
        command
            .arg("--data-dir")
            .arg(follower.disk.get_data_directory())
            .stdout(Stdio::null())
            .stderr(File::create(follower.disk.get_stderr_path()).unwrap());
        let process = BackgroundProcess(command.spawn().unwrap());
        thread::sleep(Duration::from_millis(10).mul_f64(1.2f64.powi(kill_count as i32)));
        drop(process);
        let log = follower.read_stderr();
        assert!(!log.contains("starting without --repository"), "{log}");
        if log.contains("server started") {
            return kill_count;
        }
        assert!(kill_count < 45, "{log}");
    }
    unreachable!()
}

#[test]
fn seed_and_catch_up_from_the_repository_survive_kills() {
    let (mut primary, repository) = (create_primary(), Repository::create());
    put_thousands(&primary, "early", 20_000);
    primary.connect().execute_for_number("DB.CHECKPOINT");
    let _backup = repository.start_archiving(&primary);
    let arguments = format!("--follow {} --no-vote", primary.address);
    let arguments = format!("{arguments} {}", repository.format_option());
    let mut follower = Node::new(Disk::create_plain(), &arguments);

    for prefix in ["seeded", "missed"] {
        put_thousands(&primary, prefix, 20_000);
        // The archived log then spans two terms. The only follower is down, and cannot confirm the disk.
        primary.kill();
        primary.arguments = "--log-retention 8MiB --trust-copied-directory".to_owned();
        primary.start();
        archive_and_truncate(&primary, &repository);

        assert!(kill_during_starts(&follower) > 0);

        follower.start();
        follower.assert_same_data(&primary);
        assert_eq!(count_seeds(&primary), 0);
        follower.kill();
    }
}

#[test]
fn follower_uses_its_upstream_if_the_repository_cannot_help() {
    let (primary, other) = (create_primary(), create_primary());
    let [empty, foreign, outdated] = [(); 3].map(|()| Repository::create());
    foreign.back_up(&other, "");
    outdated.back_up(&primary, "");
    let lsn = primary.connect().put_rows("a", 1);
    primary.connect().truncate_log_past(lsn);

    let mut followers = Vec::new();
    for (repository, reason) in [
        (empty, ""),
        (foreign, "holds database"),
        (outdated, "the archive ends"),
    ] {
        let arguments = format!("--no-vote {}", repository.format_option());
        let follower = Node::create_follower_on(Disk::create_plain(), &primary.address, &arguments);

        follower.assert_same_data(&primary);
        follower.wait_for_log_line("starting without --repository");
        assert_contains(&follower.read_stderr(), reason);
        followers.push(follower);
    }
}
