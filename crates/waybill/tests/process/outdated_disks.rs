//! Nodes that come back with an old or an empty disk.

use std::fs;

use waybill_faultfs::FaultFileSystem;

use crate::harness::{
    ASYNCHRONOUS, Disk, Node, assert_contains, check_repeatedly, run_in_directory, wait_until,
};

const READ: &str = "READ GET t a";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Image {
    Current,
    /// An old block-level snapshot, which has the file identities of the original.
    RolledBack,
    /// An old backup, restored file by file.
    Copied,
    Empty,
}

const IMAGES: [Image; 4] = [
    Image::Current,
    Image::RolledBack,
    Image::Copied,
    Image::Empty,
];

/// The disk of one node at two points in time.
struct Snapshots {
    old: FaultFileSystem,
    current: FaultFileSystem,
}

impl Snapshots {
    fn install_image(&self, node: &mut Node, image: Image) {
        node.kill();
        node.disk.replace_file_system(match image {
            Image::Current => self.current.clone_disk(),
            Image::RolledBack => self.old.clone_disk(),
            Image::Copied => self.old.copy_disk(),
            Image::Empty => FaultFileSystem::with_seed(2),
        });
    }
}

/// Asserts that `node` refuses the read or returns `expected`. Returns whether it answered.
#[track_caller]
fn check_read(node: &Node, expected: &str) -> bool {
    let reply = node.connect().execute(READ);
    let is_refused = reply.starts_with("LOADING") || reply.starts_with("DIVERGED");
    assert!(
        is_refused || reply == expected,
        "expected {expected}, got {reply}"
    );
    !is_refused
}

/// Gives an asynchronous primary `primary_image`, and one follower each image in turn. Another follower keeps
/// its disk: if every disk is rolled back, nothing can tell.
fn check_all_follower_images(primary_image: Image) {
    for follower_image in IMAGES {
        println!("primary_image={primary_image:?} follower_image={follower_image:?}");
        let (Some(mut primary), Some(disk)) = (
            Node::create_faulty_primary(ASYNCHRONOUS),
            Disk::mount_faulty(),
        ) else {
            return;
        };
        let mut follower = Node::create_follower_on(disk, &primary.address, "");
        let intact_follower = Node::create_follower(&primary.address);
        let [
            [old_primary, old_follower],
            [current_primary, current_follower],
        ] = [1, 2].map(|value| {
            primary
                .connect()
                .execute_for_number(&format!("COMMIT - PUT t a 1 n {value}"));
            follower.assert_same_data(&primary);
            intact_follower.assert_same_data(&primary);
            [&primary, &follower].map(|node| node.disk.get_file_system().clone_disk())
        });
        let primary_snapshots = Snapshots {
            old: old_primary,
            current: current_primary,
        };
        let follower_snapshots = Snapshots {
            old: old_follower,
            current: current_follower,
        };
        let expected = primary.connect().execute(READ);
        let node_id = follower.connect().get_info("node_id");
        // A running primary would stop waiting for the absent follower.
        primary.kill();
        follower_snapshots.install_image(&mut follower, follower_image);
        primary_snapshots.install_image(&mut primary, primary_image);

        follower.spawn();
        primary.spawn();
        if matches!(primary_image, Image::Copied | Image::Empty) {
            let is_primary_running = primary_image != Image::Empty;
            if is_primary_running {
                wait_until("the primary refuses service", || {
                    assert!(!check_read(&primary, &expected));
                    let reason = primary.connect().get_info("wait_reason");
                    ["copied_directory", "voters"].contains(&reason.as_str())
                });
                assert_contains(
                    &primary.connect().execute("COMMIT - PUT t a 1 n 3"),
                    "LOADING",
                );
            } else {
                assert_eq!(primary.wait_for_exit(), Some(1));
                assert_contains(&primary.read_stderr(), "holds no database");
            }
            check_repeatedly(|| {
                // It may have caught up with the intact follower, but never with the primary.
                check_read(&follower, &expected);
                assert!(check_read(&intact_follower, &expected));
                assert!(!(is_primary_running && check_read(&primary, &expected)));
            });
            primary_snapshots.install_image(&mut primary, Image::Current);
            primary.spawn();
        }

        if matches!(follower_image, Image::Copied | Image::Empty) {
            wait_until("the primary names the follower that it waits for", || {
                primary.connect().get_info("wait_nodes").contains(&node_id)
            });
            check_repeatedly(|| {
                check_read(&follower, &expected);
                assert!(!check_read(&primary, &expected));
            });
            wait_until("the follower is declared lost", || {
                let command = format!("CLUSTER.REMOVE {node_id} LOST");
                primary.connect().execute(&command) == "0"
            });
        }
        for node in [&follower, &intact_follower, &primary] {
            wait_until("the node answers", || check_read(node, &expected));
        }
        primary.connect().put_rows("later", 1);
        for node in [&follower, &intact_follower] {
            node.assert_same_data(&primary);
            assert_eq!(node.connect().get_info_number("reseed_count"), 0);
        }
    }
}

#[test]
fn follower_on_any_disk_catches_up_before_it_answers() {
    check_all_follower_images(Image::Current);
}

#[test]
fn rolled_back_primary_fetches_its_missing_log_before_it_answers() {
    check_all_follower_images(Image::RolledBack);
}

#[test]
fn primary_from_old_backup_never_answers_and_changes_no_follower_on_any_disk() {
    check_all_follower_images(Image::Copied);
}

#[test]
fn empty_primary_does_not_start_and_changes_no_follower_on_any_disk() {
    check_all_follower_images(Image::Empty);
}

/// Asserts that `follower` halts for `reason`, also after a restart, and keeps its data.
#[track_caller]
fn assert_halts_and_keeps_data(follower: &mut Node, reason: &str, digest: &str) {
    for _ in 0..2 {
        follower.kill();
        follower.spawn();
        follower.wait_for_info("state", "halted");
        assert_contains(&follower.connect().get_info("last_error"), reason);
        assert_contains(&follower.connect().execute(READ), "DIVERGED");
    }
    follower.kill();
    follower.arguments += " --allow-stale-reads";
    follower.spawn();
    follower.wait_for_info("state", "halted");
    assert_eq!(follower.connect().get_digest(), digest);
}

#[test]
fn starts_from_an_image_of_a_new_database_reuse_no_lsn() {
    let mut primary = Node::new(Disk::create_plain(), "");
    run_in_directory("init", &primary.disk.get_data_directory()).expect_status(0);
    let mut image = Node::new(primary.disk.take_snapshot(), "");
    let commit_row = |node: &mut Node| {
        node.start();
        node.connect().execute_for_number("TABLE.CREATE t n INT");
        node.connect().execute_for_number("COMMIT - PUT t a 1 n 1")
    };
    let lost_lsn = commit_row(&mut primary);
    primary.kill();

    let lsn = commit_row(&mut image);

    let follower = Node::create_follower(&image.address);
    for mut connection in [image.connect(), follower.connect()] {
        let reply = connection.execute(&format!("READ MINLSN {lost_lsn} GET t a"));
        assert_contains(&reply, "DIVERGED");
        assert_contains(&connection.execute("FEED.READ 0"), &format!("[{lsn} "));
    }
}

#[test]
fn reinitialized_primary_does_not_wipe_follower() {
    let mut primary = Node::create_primary("");
    let mut follower = Node::create_follower(&primary.address);
    primary.connect().put_rows("a", 1);
    follower.assert_same_data(&primary);
    let digest = follower.connect().get_digest();
    primary.kill();
    fs::remove_dir_all(primary.disk.get_data_directory()).unwrap();
    run_in_directory("init", &primary.disk.get_data_directory()).expect_status(0);

    primary.start();

    follower.wait_for_info("state", "halted");
    assert_eq!(follower.connect().get_digest(), digest);
    assert_halts_and_keeps_data(&mut follower, "database", &digest);
}

/// The operator passes `--trust-copied-directory` although the disk is old.
#[test]
fn follower_detects_fork_after_restored_primary_has_passed_its_lsn() {
    for is_log_truncated in [false, true] {
        let mut primary = Node::create_primary("--log-retention 1MiB");
        let mut follower = Node::create_follower(&primary.address);
        primary.kill();
        let backup = primary.disk.copy_to_plain_disk();
        primary.start();
        let follower_lsn = primary.connect().put_rows("lost", 1);
        follower.assert_same_data(&primary);
        let digest = follower.connect().get_digest();
        follower.kill();
        primary.kill();
        primary.disk = backup;
        primary.start_unconfirmed_copy();
        let mut client = primary.connect();
        while client.put_rows("other", 1) <= follower_lsn {}
        if is_log_truncated {
            client.truncate_log_past(follower_lsn + 1);
        }

        assert_halts_and_keeps_data(&mut follower, "fork", &digest);

        primary.wait_for_info("state", "halted");
        assert_contains(&client.execute(READ), "DIVERGED");
    }
}
