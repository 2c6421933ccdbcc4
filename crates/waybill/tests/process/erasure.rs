//! `TABLE.PURGE`, `waybill purge` and `--log-max-age`: afterwards, no file has a deleted value.

use std::fs;
use std::path::{Path, PathBuf};

use waybill_faultfs::generate_filler;

use crate::failover::{NO_ELECTION, start_cluster};
use crate::harness::{
    Node, Output, Repository, assert_contains, build_command, check_repeatedly, run_command,
    wait_until,
};

/// Returns a value that no compression shortens, so that a search of the raw files finds it.
fn generate_secret(name: &str) -> String {
    generate_filler(name, 200)
}

/// Returns the files below `directory` that have a part of the secret `name`.
fn find_files(directory: &Path, name: &str) -> Vec<PathBuf> {
    let (secret, mut paths) = (generate_secret(name), Vec::new());
    let finder = memchr::memmem::Finder::new(&secret[100..116]);
    for entry in fs::read_dir(directory).into_iter().flatten() {
        let path = entry.unwrap().path();
        if path.is_dir() {
            paths.extend(find_files(&path, name));
        } else if fs::read(&path).is_ok_and(|bytes| finder.find(&bytes).is_some()) {
            paths.push(path);
        }
    }
    paths
}

fn has_secret(node: &Node, subdirectory: &str, name: &str) -> bool {
    !find_files(&node.disk.get_data_directory().join(subdirectory), name).is_empty()
}

fn run_purge(node: &Node, arguments: &str) -> Output {
    let address = &node.address;
    run_command(&mut build_command(&format!(
        "purge {arguments} --address {address}"
    )))
}

#[test]
fn erased_values_leave_every_node_and_the_repository_of_an_idle_database() {
    const NAMES: [&str; 7] = [
        "deleted", "updated", "ranged", "imported", "returned", "dropped", "key",
    ];
    let [deleted, updated, ranged, imported, returned, dropped, key] = NAMES.map(generate_secret);
    let arguments = format!("{NO_ELECTION} --commit-id-retention 2s");
    let (mut nodes, repository) = (start_cluster::<3>(1, &arguments), Repository::create());
    let mut connection = nodes[0].connect();
    let _backup = repository.start_backup(&format!(
        "--continuous --log-interval 10ms --checkpoint-interval 300ms --keep-time 2s --address {}",
        nodes[0].address
    ));
    repository.wait_for_lsn(1);
    for command in [
        "TABLE.ADDCOLUMN t phone TEXT",
        "INDEX.CREATE - t by_s 1 s",
        &format!("COMMIT - PUT t a 1 s {deleted} PUT t b 2 n 1 s {updated} PUT t c 1 s {ranged}"),
        &format!("COMMIT - PUT t d 1 s {imported} PUT t f 1 phone {dropped} PUT t {key} 0"),
        &format!("COMMIT - PUT t e 1 s {returned}"),
    ] {
        connection.execute_for_number(command);
    }
    assert_contains(&connection.execute("COMMIT id RETURN t e 1 s"), &returned);
    let lsn = connection.put_rows("filler/", 2000);
    for node in &nodes {
        node.assert_same_data(&nodes[0]);
        node.connect().execute_for_number("DB.CHECKPOINT");
    }
    repository.wait_for_lsn(lsn);
    for name in NAMES {
        assert!(
            (nodes.iter()).all(|it| has_secret(it, "store", name) && has_secret(it, "wal", name))
        );
        wait_until("the repository has the value", || {
            !find_files(&repository.directory.path().join("tables"), name).is_empty()
        });
    }

    nodes[2].kill();
    let import_id = connection.execute_for_number("IMPORT.BEGIN");
    connection.execute(&format!("IMPORT.PART {import_id} 0 DELETE t d"));
    for command in [
        &format!("COMMIT - IMPORT {import_id} 1 DELETE t a DELETE t e DELETE t {key}"),
        "COMMIT - UPDATE t b 1 s anonymous DELETERANGE t c d",
        "TABLE.DROPCOLUMN - t phone",
    ] {
        connection.execute_for_number(command);
    }
    let hash = connection
        .get_digest()
        .split_once(' ')
        .unwrap()
        .1
        .to_owned();
    let saved_directory = nodes[1].disk.get_data_directory().join("damaged-1");
    fs::create_dir(&saved_directory).unwrap();
    let output = run_purge(&nodes[0], "t --timeout 0s").expect_status(1);
    let mut lines = output.stdout.lines();
    let line = lines.find(|line| line.starts_with(&nodes[2].address));
    assert_contains(line.unwrap(), "waiting: cannot connect");
    let (_, hint) = output.stderr.rsplit_once("`waybill purge ").unwrap();
    nodes[2].start();
    let output = run_purge(&nodes[0], hint.split('`').next().unwrap()).expect_status(0);
    assert_contains(&output.stdout, "3 nodes have finished");
    assert_contains(&output.stdout, saved_directory.to_str().unwrap());
    for name in NAMES {
        assert!(
            !nodes.iter().any(|it| has_secret(it, "store", name)),
            "{name}"
        );
    }

    // The frames are older than the setting, and than this start.
    for node in nodes.iter_mut().rev() {
        node.kill();
        node.arguments += " --log-max-age 4s";
        node.spawn();
    }
    for name in NAMES {
        wait_until("no file has the value", || {
            !nodes.iter().any(|node| has_secret(node, "", name))
                && find_files(repository.directory.path(), name).is_empty()
        });
    }
    let primary = crate::failover::wait_for_primary(&nodes);
    assert!(primary.connect().get_digest().ends_with(&hash));
    nodes.iter().for_each(|node| node.assert_same_data(primary));
    repository.assert_restores_end_of(primary);
}

#[test]
fn purge_waits_for_a_snapshot_and_continues_after_a_crash() {
    let mut primary = Node::create_primary("");
    let mut connection = primary.connect();
    connection.execute_for_number(&format!("COMMIT - PUT t a 1 s {}", generate_secret("a")));
    connection.put_rows("filler/", 100);
    connection.execute_for_number("DB.CHECKPOINT");
    connection.execute("SNAPSHOT.OPEN");
    connection.execute_for_number("COMMIT - DELETE t a");
    let lsn = connection.execute_for_number("TABLE.PURGE t PREFIX a");
    let expected = format!(
        "[purged_lsn {} waiting_for readers saved_directories []]",
        lsn - 1
    );
    wait_until("the purge waits for the snapshot", || {
        connection.execute("PURGE.STATUS") == expected
    });
    assert!(has_secret(&primary, "store", "a"));
    assert_contains(&connection.execute("TABLE.PURGE u"), "no such table");

    primary.kill();
    primary.start();
    run_purge(&primary, &format!("--lsn {lsn}")).expect_status(0);
    assert!(!has_secret(&primary, "store", "a"));
    assert_eq!(primary.connect().count_rows("filler/"), 100);
}

#[test]
fn purge_of_a_dropped_column_waits_for_an_older_import() {
    let primary = Node::create_primary("");
    let mut connection = primary.connect();
    let import_id = connection.execute_for_number("IMPORT.BEGIN");
    connection.execute_for_number("TABLE.PURGE t");
    connection.execute_for_number("TABLE.DROPCOLUMN - t s");
    assert_contains(
        &connection.execute("TABLE.PURGE t"),
        "TRYAGAIN the open import",
    );
    connection.execute(&format!("IMPORT.ABORT {import_id}"));
    connection.execute_for_number("TABLE.PURGE t");
}

#[test]
fn import_that_keeps_a_newer_row_logs_no_purged_column() {
    let primary = Node::create_primary("");
    let mut connection = primary.connect();
    connection.execute_for_number(&format!("COMMIT - PUT t a 1 s {}", generate_secret("a")));
    connection.execute_for_number("COMMIT - INCR t a n 1");
    connection.execute_for_number("TABLE.DROPCOLUMN - t s");
    let import_id = connection.execute_for_number("IMPORT.BEGIN");
    connection.execute(&format!(
        "IMPORT.PART {import_id} 0 KEEPNEWER t a 0 PUT t a 0"
    ));
    run_purge(&primary, "t").expect_status(0);
    connection.execute_for_number(&format!("COMMIT - IMPORT {import_id} 1"));
    connection.execute_for_number("DB.CHECKPOINT");
    assert!(!has_secret(&primary, "store", "a"));
    assert_contains(&connection.execute("READ GET t a"), "[n 1]");
}

#[test]
fn purge_of_a_dropped_table_removes_its_returned_values() {
    let primary = Node::create_primary("--commit-id-retention 500ms");
    let mut connection = primary.connect();
    let secret = generate_secret("a");
    connection.execute(&format!("COMMIT id PUT t a 1 s {secret} RETURN t a 1 s"));
    connection.execute_for_number("TABLE.DROP - t");
    connection.execute_for_number("DB.CHECKPOINT");
    assert!(has_secret(&primary, "store", "a"));
    run_purge(&primary, "t").expect_status(0);
    assert!(!has_secret(&primary, "store", "a"));
}

#[test]
fn log_max_age_keeps_the_frames_of_an_open_import_and_recycles_no_segment() {
    let mut primary = Node::create_primary("--log-max-age 500ms --log-retention-time 1h");
    let mut connection = primary.connect();
    connection.execute_for_number(&format!("COMMIT - PUT t a 1 s {}", generate_secret("a")));
    wait_until("the frame is removed", || !has_secret(&primary, "wal", "a"));

    let import_id = connection.execute_for_number("IMPORT.BEGIN");
    let secret = generate_secret("b");
    connection.execute(&format!("IMPORT.PART {import_id} 0 PUT t b 1 s {secret}"));
    let start_time = std::time::Instant::now();
    while start_time.elapsed().as_secs() < 1 {
        check_repeatedly(|| {
            connection.put_rows("filler/", 1);
            assert!(connection.get_info_number("first_retained_lsn") <= import_id);
        });
    }
    connection.execute_for_number(&format!("COMMIT - IMPORT {import_id} 1"));
    wait_until("the frame is removed", || !has_secret(&primary, "wal", "b"));
    let digest = connection.get_digest();
    primary.kill();
    primary.start();
    assert_eq!(primary.connect().get_digest(), digest);
}
