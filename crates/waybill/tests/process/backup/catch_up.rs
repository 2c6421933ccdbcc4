//! Followers that start from a repository.

use crate::harness::{Disk, Load, Node, Repository, assert_contains};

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
