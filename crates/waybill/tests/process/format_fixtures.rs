//! Files of each format version, as `scripts/write-format-fixture.sh` wrote them. A failure here means
//! that a change breaks existing databases or backups: fix the code, and keep the archives.

use std::fmt::Display;
use std::fs;
use std::net::TcpListener;
use std::process::Command;

use tempfile::TempDir;

use crate::harness::{
    Disk, Node, Repository, assert_contains, build_command, run_command, run_in_directory,
    wait_until,
};

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures");
/// The state at LSN 24, at which the history of version 1 ends and that of version 2 continues.
const COMMON_DIGEST: &str = "debb5402bdd501a05052cdaee0b9a8ac";
const FORMAT_2_DIGEST: &str = "624ca16db2fb83b9bd9f32467cdedaaa";
/// The peers that the directories of versions 2 to 4 remember. All have the same history.
const FORMAT_2_ADDRESSES: [&str; 2] = ["127.0.2.2:7790", "127.0.2.2:7791"];
const FORMAT_5_DIGEST: &str = "2b4b03c4c4e8178a1880c27746397cc1";
const FORMAT_5_ADDRESSES: [&str; 3] = ["127.0.2.2:7790", "127.0.2.2:7791", "127.0.2.2:7792"];
/// Continues the history of version 5, and has the secrets of its users in `secrets`.
const USERS_VERSION: &str = "5-users";
const USERS_DIGEST: &str = "68e5da1ed508a57f1e14a58f9e578176";
/// Continues the history with users. Its purges at `PURGE_LSNS` are unfinished on all nodes.
const PURGES_VERSION: &str = "5-purges";
const PURGES_DIGEST: &str = "22498798eb11d5870458c4a715bd30ac";
const PURGE_LSNS: [u64; 2] = [66_727, 66_729];

/// Returns a directory that holds `data` and `backup`, from version 2 on `follower`, and from 5 on `third`.
fn extract_archive(version: impl Display) -> TempDir {
    let directory = TempDir::new().unwrap();
    let archive_path = format!("{FIXTURE_DIRECTORY}/format-{version}.tar.gz");
    let mut command = Command::new("tar");
    command.args(["-xzf", &archive_path, "--no-same-owner", "-C"]);
    run_command(command.arg(directory.path())).expect_status(0);
    directory
}

fn extract_data_directory(version: impl Display, name: &str) -> Disk {
    let (directory, disk) = (extract_archive(version), Disk::create_plain());
    fs::rename(directory.path().join(name), disk.get_data_directory()).unwrap();
    run_in_directory("wal verify", &disk.get_data_directory()).expect_status(0);
    disk
}

fn restore_backup(version: impl Display, arguments: &str) -> Node {
    let (directory, disk) = (extract_archive(version), Disk::create_plain());
    let mut command = build_command(&format!("restore {arguments}"));
    command
        .arg("--repository")
        .arg(directory.path().join("backup"));
    run_command(command.arg("--data-dir").arg(disk.get_data_directory())).expect_status(0);
    let mut node = Node::new(disk, "");
    node.start();
    node
}

/// Starts an extracted data directory, which is a copy.
fn start_primary(disk: Disk) -> Node {
    let mut node = Node::new(disk, "");
    node.start_unconfirmed_copy();
    node
}

fn assert_common_state(node: &Node) {
    let mut connection = node.connect();
    assert_contains(&connection.get_digest(), COMMON_DIGEST);
    let large_value = "x".repeat(70_000);
    let exchanges = [
        (
            "TABLE.LIST",
            "[[events [status TEXT]] [labels [image BYTES]] \
             [shipments [status TEXT scan_count INT recipient TEXT]]]",
        ),
        (
            "READ SCAN shipments LIMIT 10",
            "[[[SP1 24 [status accepted scan_count -2 recipient Zoë]] [SP3 6 []] \
             [SP4 12 [status imported]] [SP5 16 [status imported]]]]",
        ),
        (
            "READ SCAN events LIMIT 10",
            "[[[SP1/1 6 [status accepted]]]]",
        ),
        (
            "READ SCAN labels LIMIT 10",
            &format!(
                "[[[L1a 6 [image \x01\u{fffd}]] [L2a 13 [image {large_value}]] \
                 [L3a 20 [image {large_value}]]]]"
            ),
        ),
        ("COMMIT fenced DELETE events a", "cannot commit"),
        ("COMMIT - IMPORT 11 1", "import 11 is not open"),
    ];
    for (request, expected) in exchanges {
        assert_contains(&connection.execute(request), expected);
    }

    // The first id is in the checkpoint, and the second in the log.
    let resends = [
        (
            "COMMIT expire DELETERANGE events SP2/ SP20 DELETE shipments SP2",
            7,
        ),
        ("COMMIT import IMPORT 10 2", 17),
    ];
    for (request, expected_lsn) in resends {
        assert_eq!(connection.execute_for_number(request), expected_lsn);
    }
}

#[test]
fn data_directory_of_format_1_opens_and_accepts_commits() {
    let primary = start_primary(extract_data_directory(1, "data"));
    assert_common_state(&primary);

    let mut connection = primary.connect();
    connection.execute_for_number("COMMIT - INCR shipments SP1 scan_count 1");
    connection.execute_for_number("DB.CHECKPOINT");
    Node::create_follower(&primary.address).assert_same_data(&primary);
}

#[test]
fn backup_of_format_1_restores_to_its_end() {
    assert_common_state(&restore_backup(1, ""));
}

#[test]
fn backup_of_format_1_restores_to_lsn_inside_import() {
    let primary = restore_backup(1, "--lsn 16");
    assert_contains(
        &primary.connect().execute("READ SCAN shipments LIMIT 10"),
        "[[[SP1 6 [status accepted scan_count 1]] [SP3 6 []]]]",
    );
}

#[test]
fn backup_of_format_1_is_continued() {
    let (directory, disk) = (extract_archive(1), Disk::create_plain());
    fs::rename(directory.path().join("data"), disk.get_data_directory()).unwrap();
    let (primary, repository) = (start_primary(disk), Repository::create());
    fs::rename(directory.path().join("backup"), repository.directory.path()).unwrap();
    let old_ranges = repository.list_ranges();
    let lsn = (primary.connect()).execute_for_number("COMMIT - INCR shipments SP1 scan_count 1");
    repository.back_up(&primary, "");
    assert_eq!(repository.list_ranges(), [(old_ranges[0].0, lsn)]);
    repository.assert_restores_end_of(&primary);
    primary.connect().execute_for_number("DB.CHECKPOINT");
    repository.back_up(&primary, "--keep-checkpoints 1");
    repository.assert_restores_end_of(&primary);
}

fn assert_final_state_of_format_2(node: &Node) {
    let mut connection = node.connect();
    assert_contains(&connection.get_digest(), FORMAT_2_DIGEST);
    for (key, expected) in [
        ("T100", "[scan_count 2 note left with a neighbour left"),
        ("T101", "[scan_count 5 note left with a neighbour left"),
        ("T102", "[scan_count 0 note left with a neighbour left"),
        ("T399", "neighbour 399]"),
        ("expired", "[scan_count 6]"),
    ] {
        assert_contains(
            &connection.execute(&format!("READ GET tracking {key}")),
            expected,
        );
    }
}

#[test]
fn data_directories_of_formats_2_to_4_keep_their_term_and_resume_replication() {
    // The nodes find silent peers there. If a bind fails, a concurrent run of this test provides one.
    let _listeners = FORMAT_2_ADDRESSES.map(TcpListener::bind);
    assert_directories_resume_replication(2);
    assert_directories_resume_replication(3);
    // Only its node file has version 4. Its log and its backup have version 3.
    assert_directories_resume_replication(4);
}

fn assert_directories_resume_replication(version: u32) {
    let primary = start_primary(extract_data_directory(version, "data"));
    assert_final_state_of_format_2(&primary);
    let mut connection = primary.connect();
    assert!(connection.get_info_number("term") >= 3);
    assert_contains(
        &connection.execute("COMMIT - IMPORT 36 1"),
        "import 36 is not open",
    );

    connection.execute_for_number("COMMIT - INCR tracking T100 scan_count 1");
    let arguments = format!("--follow {}", primary.address);
    let mut follower = Node::new(extract_data_directory(version, "follower"), &arguments);
    follower.start();
    follower.assert_same_data(&primary);
    assert_eq!(follower.connect().get_info_number("reseed_count"), 0);
}

#[test]
fn backups_of_formats_2_and_3_restore_to_their_end_and_to_an_earlier_term() {
    for version in [2, 3] {
        assert_final_state_of_format_2(&restore_backup(version, ""));
        assert_common_state(&restore_backup(version, "--lsn 24"));
    }
}

/// An earlier release ignores the payload of a barrier, and reads the version from the head.
#[test]
fn backup_of_format_2_gets_the_current_version_before_new_frames() {
    let _listeners = FORMAT_2_ADDRESSES.map(TcpListener::bind);
    let (directory, repository) = (extract_archive(2), Repository::create());
    fs::rename(directory.path().join("backup"), repository.directory.path()).unwrap();
    let primary = start_primary(extract_data_directory(2, "data"));
    let lsn = (primary.connect()).execute_for_number("COMMIT - INCR tracking T100 scan_count 1");
    let archiver = repository.start_backup(&format!(
        "--continuous --log-interval 0s --no-discovery --address {}",
        primary.address
    ));
    repository.wait_for_lsn(lsn);
    let head = fs::read(repository.directory.path().join("head")).unwrap();
    assert_eq!(head[..12], *b"WBBACKUP\x04\0\0\0");
    archiver.stop();
    repository.assert_restores_end_of(&primary);
}

fn assert_final_state_of_format_5(node: &Node) {
    let mut connection = node.connect();
    assert_contains(&connection.get_digest(), FORMAT_5_DIGEST);
    let exchanges = [
        (
            "READ GET invoices I1",
            "[depot AMS number 1 amount 9.75 due 2027-01-10T08:00:00.000000Z paid true]",
        ),
        (
            "READ FIND invoices INDEX by_depot EQ 1 AMS COUNT",
            "[[null 2]]",
        ),
        (
            "READ FIND invoices INDEX by_depot EQ 1 BER COLUMNS 1 amount LIMIT 10",
            "[[I2 64 [amount 10.00]]]",
        ),
        ("READ GET tracking T103", "[scan_count 0 note left"),
        (
            "COMMIT returning INCR invoices I1 amount 0.25 RETURN invoices I1 1 amount",
            " 9.75]",
        ),
        // The row no longer exists, so only the remembered conflict refuses this.
        (
            "COMMIT conflicting INSERT invoices I3 1 depot AMS",
            "CONFLICT",
        ),
        ("COMMIT - PUT invoices I5 2 depot AMS number 4", "by_number"),
        ("COMMIT - PUT invoices I5 1 number 5", "depot"),
    ];
    for (request, expected) in exchanges {
        assert_contains(&connection.execute(request), expected);
    }
}

fn assert_three_voters_resume(
    version: &str,
    arguments: &str,
    assert_final_state: fn(&Node),
) -> [Node; 3] {
    let arguments = format!("--trust-copied-directory {arguments}");
    let _listeners = FORMAT_5_ADDRESSES.map(TcpListener::bind);
    let mut nodes = ["data", "follower", "third"]
        .map(|name| Node::new(extract_data_directory(version, name), &arguments));
    nodes[0].spawn();
    let arguments = format!("{arguments} --follow {}", nodes[0].address);
    for node in &mut nodes[1..] {
        node.arguments.clone_from(&arguments);
        node.spawn();
    }
    for node in &nodes {
        node.wait_for_info("state", "serving");
    }
    let primary = (nodes.iter())
        .find(|node| node.connect().get_info("role") == "primary")
        .unwrap();
    assert_final_state(primary);
    assert_eq!(primary.connect().get_info_number("sync_followers"), 1);
    (primary.connect()).execute_for_number("COMMIT - INCR invoices I2 amount 1");
    for node in &nodes {
        // The primary may still log the processes of the voters, which changes the digest's LSN.
        wait_until("the node has the primary's digest", || {
            node.connect().get_digest() == primary.connect().get_digest()
        });
        assert_eq!(node.connect().get_info_number("reseed_count"), 0);
    }
    nodes
}

#[test]
fn three_voters_of_format_5_elect_a_primary_without_a_seed() {
    assert_three_voters_resume("5", "", assert_final_state_of_format_5);
}

#[test]
fn backup_of_format_5_restores_to_its_end_and_to_an_earlier_term() {
    assert_final_state_of_format_5(&restore_backup(5, ""));
    assert_common_state(&restore_backup(5, "--lsn 24"));
}

fn assert_final_state_with_users(node: &Node) {
    let mut admin = node.connect();
    assert_contains(&admin.get_digest(), USERS_DIGEST);
    let request = "READ FIND parcels INDEX by_weight EQ 1 6 LIMIT 10";
    assert_contains(&admin.execute(request), "[weight 6 note filled]");
    let directory = extract_archive(USERS_VERSION);
    let authenticate = |file_name: &str| {
        let secret = fs::read_to_string(directory.path().join("secrets").join(file_name)).unwrap();
        let mut connection = node.connect();
        let reply = connection.execute(&format!("AUTH {}", secret.trim_end()));
        (connection, reply)
    };
    assert_contains(&authenticate("dropped").1, "WRONGPASS");
    for (file_name, name, weight, write_reply) in [
        ("ams", "ams", 5, "NOPERM"),
        ("ber", "ber", 6, "CONFLICT"),
        ("ber-rotated", "ber", 6, "CONFLICT"),
    ] {
        let (mut user, reply) = authenticate(file_name);
        assert_eq!(reply, "OK");
        let resend = format!(
            "COMMIT same-id INCR parcels {name}/count weight 1 RETURN parcels {name}/count 1 weight"
        );
        let exchanges = [
            (resend, " 1]".to_owned()),
            (
                format!("READ GET parcels {name}/filled"),
                format!("[weight {weight} note filled]"),
            ),
            (
                format!("READ GET parcels {name}/absent"),
                "[null]".to_owned(),
            ),
            (
                format!("COMMIT - INSERT parcels {name}/count 0"),
                write_reply.to_owned(),
            ),
            ("READ GET parcels other".to_owned(), "NOPERM".to_owned()),
        ];
        for (request, expected) in exchanges {
            assert_contains(&user.execute(&request), &expected);
        }
        assert_eq!(
            user.execute("USER.WHOAMI RECEIPTPREFIX"),
            format!("{name} ")
        );
    }
}

#[test]
fn users_and_fill_operands_of_format_5_survive_a_restart_and_a_restore() {
    assert_three_voters_resume(USERS_VERSION, "", assert_final_state_with_users);
    assert_final_state_with_users(&restore_backup(USERS_VERSION, ""));
}

fn assert_final_state_with_purges(node: &Node) {
    let mut connection = node.connect();
    assert_contains(&connection.get_digest(), PURGES_DIGEST);
    let rows = connection.execute("READ SCAN recipients LIMIT 10");
    let names = Vec::from_iter(
        rows.split("[name ")
            .skip(1)
            .filter_map(|it| it.split(']').next()),
    );
    assert_eq!(names, ["first", "newer", "checked"]);
    let expected_status = format!("purged_lsn {} ", PURGE_LSNS[0] - 1);
    assert_contains(&connection.execute("PURGE.STATUS"), &expected_status);
}

fn has_purged_value(node: &Node) -> bool {
    let paths = node.disk.list_files("store", "sst");
    let mut files = paths.iter().filter_map(|path| fs::read(path).ok());
    files.any(|bytes| {
        (["dropped-phone", "erased-name"].iter())
            .any(|value| memchr::memmem::find(&bytes, value.as_bytes()).is_some())
    })
}

#[test]
fn pending_purges_and_a_guarded_import_of_format_5_survive_a_restart_and_a_restore() {
    assert_final_state_with_purges(&restore_backup(PURGES_VERSION, ""));
    let unstarted = Node::new(extract_data_directory(PURGES_VERSION, "follower"), "");
    assert!(has_purged_value(&unstarted));

    let nodes = assert_three_voters_resume(PURGES_VERSION, "--commit-id-retention 1s", |node| {
        assert_contains(&node.connect().get_digest(), PURGES_DIGEST);
    });
    let arguments = format!(
        "purge --lsn {} --address {}",
        PURGE_LSNS[1], nodes[0].address
    );
    let output = run_command(&mut build_command(&arguments)).expect_status(0);
    assert_contains(&output.stdout, "3 nodes have finished");
    assert!(!nodes.iter().any(has_purged_value));
}
