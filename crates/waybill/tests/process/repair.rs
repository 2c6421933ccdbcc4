//! `waybill repair`.

use std::fs;

use waybill_faultfs::{Fault, Operation};
use waybill_vfs::{OsFileSystem, SealedFormat, SharedFileSystem};
use waybill_wal::{BatchBuilder, FrameKind, LogScanner};

use crate::failover::{NO_ELECTION, start_cluster};
use crate::harness::{
    Disk, Node, Output, assert_contains, build_command, flip_bit, generate_listen_address,
    overwrite_bytes, run_command, run_in_directory, start_with_frozen_clock, wait_until,
};

pub fn run_repair(node: &Node, source: &Node, arguments: &str) -> Output {
    let arguments = format!(
        "repair --no-discovery --address {} {arguments}",
        source.address
    );
    run_in_directory(&arguments, &node.disk.get_data_directory())
}

/// Returns a primary with a checkpoint and several segments after it, and its follower.
pub fn create_pair() -> (Node, Node) {
    let primary = Node::create_primary("");
    let follower = Node::create_follower(&primary.address);
    let mut connection = primary.connect();
    connection.put_rows("checkpointed/", 300);
    follower.assert_same_data(&primary);
    for node in [&primary, &follower] {
        node.connect().execute_for_number("DB.CHECKPOINT");
    }
    for index in 0..30 {
        connection.put_rows(&format!("{index}/"), 30);
    }
    follower.assert_same_data(&primary);
    (primary, follower)
}

#[track_caller]
pub fn assert_halts(node: &mut Node) {
    node.spawn();
    assert_eq!(node.wait_for_exit(), Some(3));
}

#[test]
fn repairs_each_kind_of_damage_on_primary_and_keeps_old_files() {
    fn get_segment(node: &Node, index_from_end: usize) -> std::path::PathBuf {
        node.disk
            .list_files("wal", ".wal")
            .into_iter()
            .nth_back(index_from_end)
            .unwrap()
    }
    let damages: [fn(&Node); 7] = [
        |node| node.dump_frames().last().unwrap().flip_bit(),
        |node| (node.dump_frames().iter().rev().step_by(9)).for_each(|frame| frame.flip_bit()),
        |node| fs::remove_file(get_segment(node, 1)).unwrap(),
        |node| flip_bit(&get_segment(node, 1), 20),
        |node| fs::write(get_segment(node, 0), []).unwrap(),
        |node| fs::remove_file(&node.disk.list_files("store", ".sst")[0]).unwrap(),
        |node| flip_bit(&node.disk.list_files("store", "manifest")[0], 30),
    ];
    let (mut primary, follower) = create_pair();
    for (index, damage) in damages.into_iter().enumerate() {
        primary.connect().put_rows(&format!("round-{index}/"), 1);
        follower.assert_same_data(&primary);
        let digest = primary.connect().get_digest();
        primary.kill();
        damage(&primary);
        assert_halts(&mut primary);
        let damaged_files = primary.disk.read_files();
        let output = run_repair(&primary, &follower, "").expect_status(0);
        assert_contains(&output.stdout, "repaired through LSN");

        let directory = primary.disk.get_data_directory();
        for (path, contents) in damaged_files
            .iter()
            .filter(|file| !file.0.ends_with("node"))
        {
            let relative_path = path.strip_prefix(&directory).unwrap();
            let kept_path = directory
                .join(format!("damaged-{}", index + 1))
                .join(relative_path);
            assert!(
                fs::read(kept_path).or_else(|_| fs::read(path)).unwrap() == *contents,
                "{path:?}"
            );
        }
        assert_contains(
            &run_repair(&primary, &follower, "").stdout,
            "found no damage",
        );
        primary.start();
        assert_eq!(primary.connect().get_digest(), digest, "damage {index}");
    }
    assert_contains(
        &run_repair(&primary, &follower, "").expect_status(1).stderr,
        "is locked",
    );
}

#[test]
fn primary_keeps_commits_that_follower_lacks_or_refuses() {
    let (mut primary, mut follower) = create_pair();
    let shared_lsn = primary.connect().put_rows("shared/", 1);
    follower.assert_same_data(&primary);
    follower.kill();
    let last_lsn = primary.connect().put_rows("only-on-primary/", 1);
    let digest = primary.connect().get_digest();
    primary.kill();
    follower.spawn();
    follower.wait_for_info("state", "catching_up");
    let frames = primary.dump_frames();
    let flip_frame = |lsn| {
        frames
            .iter()
            .find(|frame| frame.lsn == lsn)
            .unwrap()
            .flip_bit()
    };

    flip_frame(last_lsn);
    let files = primary.disk.read_files();
    let output = run_repair(&primary, &follower, "").expect_status(1);
    assert_contains(
        &output.stderr,
        &format!("no node has the frame after LSN {}", last_lsn - 1),
    );
    assert_contains(
        &run_repair(&primary, &follower, "--reseed")
            .expect_status(1)
            .stderr,
        "acknowledged commits",
    );
    assert!(primary.disk.read_files() == files);
    assert_halts(&mut primary);

    flip_frame(last_lsn);
    flip_frame(shared_lsn);
    run_repair(&primary, &follower, "").expect_status(0);
    primary.start();
    assert_eq!(primary.connect().get_digest(), digest);
    follower.assert_same_data(&primary);
}

#[test]
fn frames_of_forked_or_foreign_history_are_refused() {
    let mut primary = Node::create_primary("");
    primary.kill();
    let mut fork = Node::new(primary.disk.take_snapshot(), "");
    // The fork would follow an original that runs at its start.
    let _clocks = [&mut fork, &mut primary].map(start_with_frozen_clock);
    for node in [&fork, &primary] {
        node.connect().put_rows("a/", 1);
    }
    primary.kill();
    let frames = primary.dump_frames();
    frames
        .iter()
        .rfind(|frame| frame.kind == "epoch")
        .unwrap()
        .flip_bit();
    for (source, message) in [
        (fork, "another history"),
        (Node::create_primary(""), "foreign database"),
    ] {
        assert_contains(
            &run_repair(&primary, &source, "").expect_status(1).stderr,
            message,
        );
        assert_halts(&mut primary);
    }
}

#[test]
fn lost_witness_of_primary_needs_consent() {
    let (mut primary, follower) = create_pair();
    let digest = primary.connect().get_digest();
    primary.kill();
    primary.dump_frames().last().unwrap().flip_bit();
    fs::remove_file(&primary.disk.list_files("wal", "witness")[0]).unwrap();
    assert_contains(
        &run_repair(&primary, &follower, "").expect_status(1).stderr,
        "the witness is lost",
    );
    run_repair(&primary, &follower, "--accept-data-loss").expect_status(0);
    primary.start();
    assert_eq!(primary.connect().get_digest(), digest);
}

#[test]
fn follower_is_repaired_from_running_primary_or_reseeded() {
    let (primary, mut follower) = create_pair();
    follower.kill();
    follower.dump_frames().last().unwrap().flip_bit();
    primary.connect().put_rows("later/", 1);
    assert_halts(&mut follower);
    assert_contains(
        &run_repair(&follower, &primary, "").expect_status(0).stdout,
        "fetched 1 frames",
    );
    follower.start();
    follower.assert_same_data(&primary);

    follower.kill();
    let last_frame = follower.dump_frames().pop().unwrap();
    last_frame.flip_bit();
    fs::remove_file(&follower.disk.list_files("store", "manifest")[0]).unwrap();
    primary.connect().put_rows("latest/", 1);
    primary.connect().execute_for_number("DB.CHECKPOINT");
    assert_contains(
        &run_repair(&follower, &primary, "").expect_status(1).stderr,
        "--reseed discards",
    );
    run_repair(&follower, &primary, "--reseed").expect_status(0);
    follower.start();
    follower.assert_same_data(&primary);
    assert!(!follower.disk.list_files("damaged-2/wal", ".wal").is_empty());
}

#[test]
fn unreadable_blocks_are_repaired() {
    let Some(mut primary) = Node::create_faulty_primary("") else {
        return;
    };
    let follower = Node::create_follower(&primary.address);
    type FindBlocks = fn(&Node) -> (Vec<std::path::PathBuf>, u64);
    let finders: [FindBlocks; 3] = [
        |node| {
            let frame = node.dump_frames().pop().unwrap();
            (vec![frame.path], frame.offset)
        },
        // Any single file may be a leftover of a merge, which the checkpoint does not need.
        |node| (node.disk.list_files("store", ".sst"), 0),
        |node| (node.disk.list_files("store", "manifest"), 0),
    ];
    for find_blocks in finders {
        primary.connect().put_rows("checkpointed/", 100);
        follower.assert_same_data(&primary);
        for node in [&primary, &follower] {
            node.connect().execute_for_number("DB.CHECKPOINT");
        }
        primary.connect().put_rows("logged/", 10);
        follower.assert_same_data(&primary);
        let digest = primary.connect().get_digest();
        primary.kill();
        let (paths, offset) = find_blocks(&primary);
        for path in paths {
            let relative_path = path.strip_prefix(primary.disk.get_data_directory());
            let path = std::path::Path::new("/data").join(relative_path.unwrap());
            (primary.disk.get_file_system()).make_block_unreadable(&path, offset);
        }
        // The kernel has cached what `find_blocks` has read.
        let file_system = primary.disk.get_file_system().clone();
        primary.disk.replace_file_system(file_system);

        let output = run_repair(&primary, &follower, "").expect_status(0);
        assert_contains(&output.stdout, "repaired through LSN");
        primary.start();
        assert_eq!(primary.connect().get_digest(), digest);
    }
}

#[test]
fn lost_log_of_primary_is_fetched_across_its_restarts_or_refused() {
    let (mut primary, mut follower) = create_pair();
    primary.kill();
    primary.start();
    let lsn = primary.connect().put_rows("after-restart/", 1);
    follower.assert_same_data(&primary);
    let digest = primary.connect().get_digest();
    primary.kill();
    follower.kill();
    fs::remove_dir_all(primary.disk.get_data_directory().join("wal")).unwrap();
    let output = run_repair(&primary, &follower, "--accept-data-loss").expect_status(1);
    assert_contains(&output.stderr, "a node may have frames after LSN");
    let copy = Node::new(primary.disk.copy_to_plain_disk(), "");
    run_repair(&copy, &primary, "--accept-data-loss").expect_status(0);

    follower.spawn();
    follower.wait_for_info("state", "catching_up");
    let output = run_repair(&primary, &follower, "--accept-data-loss").expect_status(0);
    let last_lsn = follower.connect().get_info_number("durable_lsn");
    assert!(last_lsn >= lsn);
    assert_contains(&output.stdout, &format!("through LSN {last_lsn}:"));
    primary.start();
    assert_eq!(primary.connect().get_digest(), digest);
}

#[test]
fn lost_witness_is_repaired_beside_follower_that_is_behind() {
    let (mut primary, mut follower) = create_pair();
    follower.kill();
    primary.connect().put_rows("only-on-primary/", 1);
    let digest = primary.connect().get_digest();
    primary.kill();
    fs::remove_file(&primary.disk.list_files("wal", "witness")[0]).unwrap();
    follower.spawn();
    follower.wait_for_info("state", "catching_up");
    run_repair(&primary, &follower, "--accept-data-loss").expect_status(0);
    primary.start();
    assert_eq!(primary.connect().get_digest(), digest);
}

/// Returns a stopped primary whose last frames lack their quorum, and its successor and the
/// other followers, which have other frames at those LSNs.
pub fn depose_with_uncommitted_frames() -> (Node, [Node; 4]) {
    let [mut primary, mut followers @ ..] = start_cluster::<5>(2, "");
    let mut connection = primary.connect();
    let lsn = connection.put_rows("acknowledged/", 1);
    followers
        .iter()
        .for_each(|node| node.assert_same_data(&primary));
    followers.iter_mut().for_each(Node::kill);
    connection.send(&["COMMIT - INCR t unacknowledged n 1"; 30]);
    wait_until("the commits are durable", || {
        primary.connect().get_info_number("durable_lsn") >= lsn + 30
    });
    primary.kill();
    followers.iter_mut().for_each(Node::spawn);
    wait_until("a follower is elected", || {
        followers.rotate_left(1);
        followers[0]
            .connect()
            .execute("COMMIT - PUT t new 0")
            .parse::<u64>()
            .is_ok()
    });
    (primary, followers)
}

#[test]
fn former_primary_with_uncommitted_frames_is_repaired() {
    let (mut former, [successor, _followers @ ..]) = depose_with_uncommitted_frames();
    let frames = former.dump_frames();
    frames
        .iter()
        .find(|frame| frame.kind == "commit")
        .unwrap()
        .flip_bit();
    run_repair(&former, &successor, "").expect_status(0);
    former.start();
    former.assert_same_data(&successor);
}

#[test]
fn log_before_checkpoint_is_given_up_only_with_consent() {
    let (mut primary, mut follower) = create_pair();
    primary.connect().execute_for_number("DB.CHECKPOINT");
    primary.kill();
    follower.kill();
    let frames = primary.dump_frames();
    flip_bit(&frames[0].path, 20);
    run_repair(&primary, &follower, "").expect_status(0);
    assert_eq!(primary.dump_frames().len(), frames.len());

    primary.dump_frames()[0].flip_bit();
    let output = run_repair(&primary, &follower, "").expect_status(1);
    assert_contains(
        &output.stderr,
        "--accept-data-loss gives up the damaged log",
    );
    let output = run_repair(&primary, &follower, "--accept-data-loss").expect_status(0);
    assert_contains(&output.stdout, "gave up the log before LSN");
    follower.spawn();
    primary.start();
    follower.assert_same_data(&primary);
}

#[test]
fn discarded_frames_before_lost_segment_are_not_salvaged() {
    let (mut former, [successor, _followers @ ..]) = depose_with_uncommitted_frames();
    former.start();
    for _ in 0..50 {
        successor.connect().put_rows("later/", 1);
    }
    former.assert_same_data(&successor);
    former.kill();
    fs::remove_file(former.disk.list_files("wal", ".wal").last().unwrap()).unwrap();
    run_repair(&former, &successor, "").expect_status(0);
    former.start();
    former.assert_same_data(&successor);
}

#[test]
fn salvaged_frame_that_contradicts_the_witness_is_fetched() {
    let (mut primary, follower) = create_pair();
    let digest = primary.connect().get_digest();
    primary.kill();
    let last = primary.dump_frames().pop().unwrap();
    let file_system: SharedFileSystem = std::sync::Arc::new(OsFileSystem);
    let mut scanner = LogScanner::open(&file_system, last.path.parent().unwrap(), 0).unwrap();
    while scanner.read_frame().unwrap().unwrap().frame.lsn < last.lsn - 1 {}
    let mut builder = BatchBuilder::new(scanner.get_report().last);
    builder.append(FrameKind::Commit, &[b"forged"]);
    overwrite_bytes(&last.path, last.offset, builder.take_batch().as_bytes());

    run_repair(&primary, &follower, "").expect_status(0);

    primary.start();
    assert_eq!(primary.connect().get_digest(), digest);
}

#[test]
fn repair_without_a_witness_gives_up_and_names_the_frames_that_may_lie_in_a_payload() {
    let mut primary = Node::create_primary("");
    let mut follower = Node::create_follower(&primary.address);
    let kept_lsn = primary.connect().put_rows("kept/", 1);
    follower.assert_same_data(&primary);
    follower.kill();
    let lost_lsn = primary.connect().put_rows("unverified/", 1);
    primary.kill();
    follower.spawn();
    follower.wait_for_info("state", "catching_up");
    let frames = primary.dump_frames();
    let kept = frames.iter().find(|frame| frame.lsn == kept_lsn).unwrap();
    overwrite_bytes(&kept.path, kept.offset, &[0; 24]);
    fs::remove_file(primary.disk.list_files("wal", "witness").remove(0)).unwrap();

    let output = run_repair(&primary, &follower, "--accept-data-loss").expect_status(0);

    assert_contains(&output.stdout, &format!("repaired through LSN {kept_lsn}:"));
    assert_contains(&output.stdout, &format!("through at least LSN {lost_lsn};"));
}

#[test]
fn witness_that_is_older_than_the_checkpoint_counts_as_lost() {
    let mut node = Node::create_primary("");
    let path = node.disk.list_files("wal", "witness").remove(0);
    let old_witness = fs::read(&path).unwrap();
    node.connect().put_rows("checkpointed/", 1);
    node.connect().execute_for_number("DB.CHECKPOINT");
    node.connect().put_rows("logged/", 1);
    node.kill();
    node.dump_frames().last().unwrap().flip_bit();
    fs::write(path, old_witness).unwrap();
    let output = run_repair(&node, &node, "").expect_status(1);
    assert_contains(&output.stderr, "the witness is lost");
}

#[test]
fn store_of_another_database_is_not_reported_as_intact() {
    let mut nodes = [(); 2].map(|()| Node::create_primary(""));
    nodes.iter_mut().for_each(Node::kill);
    let [own, other] = nodes
        .each_ref()
        .map(|node| node.disk.get_data_directory().join("store"));
    fs::remove_dir_all(&own).unwrap();
    fs::rename(other, own).unwrap();
    assert_contains(
        &run_repair(&nodes[0], &nodes[1], "").expect_status(3).stderr,
        "not this node's",
    );
}

#[test]
fn interrupted_reseed_loses_no_old_file() {
    let Some(disk) = Disk::mount_faulty() else {
        return;
    };
    let primary = Node::create_primary("");
    let mut follower = Node::create_follower_on(disk, &primary.address, "");
    follower.kill();
    (follower.disk.get_file_system()).inject_fault(Fault::new(Operation::Rename, "damaged-1/wal"));
    run_repair(&follower, &primary, "--reseed").expect_status(1);
    assert_halts(&mut follower);
    run_repair(&follower, &primary, "--reseed").expect_status(0);
    follower.start();
    assert!(!follower.disk.list_files("damaged-2/wal", ".wal").is_empty());
}

#[test]
fn oldest_segment_of_truncated_log_is_fetched_without_its_header() {
    let mut primary = Node::create_primary("--log-retention 4MiB");
    let follower = Node::create_follower(&primary.address);
    primary.connect().truncate_log_past(1);
    follower.assert_same_data(&primary);
    let digest = primary.connect().get_digest();
    primary.kill();
    let frames = primary.dump_frames();
    fs::write(&primary.disk.list_files("wal", ".wal")[0], []).unwrap();
    run_repair(&primary, &follower, "").expect_status(0);
    assert_eq!(primary.dump_frames()[0].lsn, frames[0].lsn);
    primary.start();
    assert_eq!(primary.connect().get_digest(), digest);
}

fn repair_without_witness(survivor: &Node) {
    fs::remove_file(&survivor.disk.list_files("wal", "witness")[0]).unwrap();
    run_repair(survivor, survivor, "--accept-data-loss").expect_status(0);
}

fn restart_after_legacy_repair(survivor: &mut Node) {
    repair_without_witness(survivor);
    restart_with_legacy_log(survivor);
}

/// The `repair` of format version 2 writes segments of that version.
fn restart_with_legacy_log(survivor: &mut Node) {
    let [legacy, current] = [2, 4].map(|version| SealedFormat {
        magic: *b"WBSEGMNT",
        version,
    });
    for path in survivor.disk.list_files("wal", ".wal") {
        let bytes = fs::read(&path).unwrap();
        let header = legacy.seal(current.unseal(&bytes[..4096], &path).unwrap());
        overwrite_bytes(&path, 0, &header);
    }
    survivor.spawn();
    survivor.wait_for_info("role", "follower");
}

fn restart_without_witness(survivor: &mut Node) {
    repair_without_witness(survivor);
    survivor.spawn();
    survivor.wait_for_info("role", "follower");
}

fn assert_forced_promotion_keeps_row(survivor: &Node) {
    wait_until("the survivor is promoted", || {
        let mut connection = survivor.connect();
        connection.execute("CLUSTER.PROMOTE ACCEPTLOSS NOMAJORITY");
        connection.get_info("role") == "primary"
    });
    let arguments = format!("member sync-followers 0 --address {}", survivor.address);
    wait_until("the survivor needs no follower", || {
        run_command(&mut build_command(&arguments)).status == Some(0)
    });
    survivor.wait_for_info("state", "serving");
    assert_contains(
        &survivor.connect().execute("READ SCAN t LIMIT 1"),
        "[a/00000 ",
    );
}

#[test]
fn forced_promotion_keeps_the_frames_of_a_log_that_was_repaired_without_witness() {
    check_repaired_survivor(restart_without_witness);
}

fn check_repaired_survivor(restart_repaired_node: fn(&mut Node)) {
    for survivor_index in 0..2 {
        let mut nodes = start_cluster::<3>(1, NO_ELECTION);
        nodes[0].connect().put_rows("a/", 1);
        nodes[1].assert_same_data(&nodes[0]);
        nodes.iter_mut().for_each(Node::kill);
        let survivor = &mut nodes[survivor_index];
        restart_repaired_node(survivor);
        assert_forced_promotion_keeps_row(survivor);
    }
}

#[test]
fn forced_promotion_keeps_the_frames_of_a_supporter_that_was_repaired_without_witness() {
    check_repaired_supporter(restart_without_witness);
}

#[test]
fn forced_promotion_keeps_the_frames_of_a_supporter_that_an_earlier_release_repaired() {
    check_repaired_supporter(restart_after_legacy_repair);
}

#[test]
fn forced_promotion_keeps_the_frames_of_a_log_that_an_earlier_release_repaired() {
    check_repaired_survivor(restart_after_legacy_repair);
}

#[test]
fn forced_promotion_keeps_the_frames_that_a_legacy_repair_has_fetched() {
    for is_moved in [false, true] {
        check_fetching_legacy_repair(0, is_moved);
    }
}

#[test]
fn forced_promotion_keeps_the_frames_that_a_legacy_repair_has_fetched_into_several_segments() {
    for is_moved in [false, true] {
        check_fetching_legacy_repair(10, is_moved);
    }
}

/// The checkpoint is taken while an import of `part_count` parts is open, so the repair fetches them too.
fn check_fetching_legacy_repair(part_count: usize, is_moved: bool) {
    let mut nodes = start_cluster::<3>(1, NO_ELECTION);
    let mut importer = nodes[0].connect();
    if part_count > 0 {
        let import_id = importer.execute_for_number("IMPORT.BEGIN");
        for part_index in 0..part_count {
            importer.add_import_part(import_id, part_index, 300);
        }
        importer.put_rows("b/", 1);
        nodes[1].assert_same_data(&nodes[0]);
    }
    nodes[1].connect().execute_for_number("DB.CHECKPOINT");
    nodes[0].connect().put_rows("a/", 1);
    nodes[1].assert_same_data(&nodes[0]);
    nodes[1].kill();
    fs::remove_dir_all(nodes[1].disk.get_data_directory().join("wal")).unwrap();
    run_repair(&nodes[1], &nodes[0], "--accept-data-loss").expect_status(0);
    nodes[0].kill();
    nodes[2].kill();
    if is_moved {
        nodes[1].address = generate_listen_address();
    }
    restart_with_legacy_log(&mut nodes[1]);
    assert_forced_promotion_keeps_row(&nodes[1]);
}

#[test]
fn forced_promotion_keeps_unacknowledged_frames_from_after_a_legacy_repair() {
    check_finished_legacy_repair(false);
}

#[test]
fn forced_promotion_keeps_unacknowledged_frames_after_a_legacy_repair_and_a_log_truncation() {
    check_finished_legacy_repair(true);
}

/// With `is_truncated`, the repaired node's log no longer holds its epoch frame.
fn check_finished_legacy_repair(is_truncated: bool) {
    let arguments = format!("{NO_ELECTION} --log-retention 4MiB");
    let [mut former, mut repaired, mut follower] = start_cluster::<3>(1, &arguments);
    repaired.kill();
    restart_without_witness(&mut repaired);
    repaired.assert_same_data(&former);
    wait_until("the repaired node is the primary", || {
        repaired.connect().execute("CLUSTER.PROMOTE");
        repaired.connect().get_info("role") == "primary"
    });
    repaired.wait_for_info("state", "serving");
    let mut connection = repaired.connect();
    if is_truncated {
        let lsn = connection.get_info_number("durable_lsn");
        connection.truncate_log_past(lsn);
    }
    let lsn = connection.put_rows("a/", 1);
    former.kill();
    follower.kill();
    connection.send(&["COMMIT - INCR t unacknowledged n 1"; 30]);
    wait_until("the commits are durable", || {
        repaired.connect().get_info_number("durable_lsn") >= lsn + 30
    });
    repaired.kill();

    restart_with_legacy_log(&mut repaired);
    assert_forced_promotion_keeps_row(&repaired);
    // This release has logged the frames, so no other term has their LSNs. The whole log stays.
    assert_contains(
        &repaired.connect().execute("READ GET t unacknowledged"),
        "[n 30]",
    );
}

#[test]
fn forced_promotion_keeps_the_frames_of_a_legacy_repair_whose_old_files_are_deleted() {
    check_repaired_survivor(restart_without_replaced_files);
}

#[test]
fn forced_promotion_keeps_the_frames_of_a_legacy_supporter_whose_old_files_are_deleted() {
    check_repaired_supporter(restart_without_replaced_files);
}

#[test]
fn forced_promotion_keeps_the_frames_of_a_moved_legacy_repair_whose_old_files_are_deleted() {
    check_moved_legacy_repair(false);
}

#[test]
fn forced_promotion_keeps_the_frames_of_a_moved_legacy_repair() {
    check_moved_legacy_repair(true);
}

fn check_moved_legacy_repair(has_old_files: bool) {
    let mut nodes = start_cluster::<3>(1, NO_ELECTION);
    nodes[0].connect().put_rows("a/", 1);
    nodes[1].assert_same_data(&nodes[0]);
    nodes.iter_mut().for_each(Node::kill);
    repair_without_witness(&nodes[1]);
    if !has_old_files {
        fs::remove_dir_all(nodes[1].disk.get_data_directory().join("damaged-1")).unwrap();
    }
    nodes[1].address = generate_listen_address();
    restart_with_legacy_log(&mut nodes[1]);
    assert_forced_promotion_keeps_row(&nodes[1]);
}

fn restart_without_replaced_files(survivor: &mut Node) {
    restart_after_legacy_repair(survivor);
    fs::remove_dir_all(survivor.disk.get_data_directory().join("damaged-1")).unwrap();
}

fn check_repaired_supporter(restart_repaired_node: fn(&mut Node)) {
    for repaired_index in 0..2 {
        let mut nodes = start_cluster::<5>(1, NO_ELECTION);
        nodes[2].assert_same_data(&nodes[0]);
        nodes[2].kill();
        let lsn = nodes[0].connect().put_rows("a/", 1);
        nodes[1].assert_same_data(&nodes[0]);
        for index in [0, 1, 3, 4] {
            nodes[index].kill();
        }
        restart_repaired_node(&mut nodes[repaired_index]);
        nodes[2].spawn();
        nodes[2].wait_for_info("state", "catching_up");
        wait_until("the repaired log is open", || {
            let durable_lsn = nodes[repaired_index].connect().get_info("durable_lsn");
            durable_lsn.parse().ok() >= Some(lsn)
        });
        assert_forced_promotion_keeps_row(&nodes[2]);
    }
}
