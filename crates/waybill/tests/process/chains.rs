//! Chains and checkpoints across crashes.

use waybill_faultfs::{Fault, Operation, Survival};

use waybill_faultfs::generate_filler;
use waybill_wal::FRAME_HEADER_BYTES;

use crate::failover::wait_for_primary;
use crate::harness::{
    ASYNCHRONOUS, Connection, Disk, Load, Node, Proxy, TIMEOUT, assert_contains, wait_until,
};

/// Sends a part of 15 rows, each of which almost fills a frame.
fn add_large_part(client: &mut Connection, import_id: u64, part_index: usize) {
    let puts: String = (0..15)
        .map(|index| format!("import/{part_index}-{index}"))
        .map(|key| format!(" PUT t {key} 1 s {}", generate_filler(&key, 65_400)))
        .collect();
    assert_eq!(
        client.execute(&format!("IMPORT.PART {import_id} {part_index}{puts}")),
        "OK"
    );
}

#[test]
fn kill_at_frame_1500_of_chain_drops_only_chain() {
    check_kill_inside_chain("");
    check_kill_inside_chain(ASYNCHRONOUS);
}

fn check_kill_inside_chain(mode_arguments: &str) {
    const PART_COUNT: usize = 100;
    // The staged rows exceed this limit, so they also occupy spill files.
    let arguments = &format!("--test-memory-limit 128MiB {mode_arguments}");
    let mut primary = Node::create_primary(arguments);
    let followers = [(); 2]
        .map(|()| Node::create_follower_on(Disk::create_plain(), &primary.address, arguments));
    let mut client = primary.connect();
    let import_id = client.execute_for_number("IMPORT.BEGIN");
    for index in 0..PART_COUNT {
        add_large_part(&mut client, import_id, index);
        client.put_rows(&format!("small/{index}-"), 1);
    }
    assert!(client.get_info_number("durable_lsn") >= import_id + 1500 + PART_COUNT as u64);
    for follower in &followers {
        follower.assert_same_data(&primary);
        assert_eq!(follower.connect().get_info_number("open_import_count"), 1);
        wait_until("the staged rows spill", || {
            follower.disk.get_used_bytes("store") > 32 << 20
        });
    }

    primary.kill();
    primary.start();

    let successor = wait_for_primary(followers.iter().chain([&primary]));
    let mut client = successor.connect();
    assert_contains(
        &client.execute(&format!("COMMIT - IMPORT {import_id} {PART_COUNT}")),
        "is not open",
    );
    client.put_rows("small/later", 1);
    for node in followers.iter().chain([&primary]) {
        node.assert_same_data(successor);
        let mut client = node.connect();
        assert_eq!(client.count_rows("import/"), 0);
        assert_eq!(client.count_rows("small/"), PART_COUNT + 1);
        assert_eq!(client.get_info_number("open_import_count"), 0);
        assert_eq!(client.get_info_number("reseed_count"), 0);
        wait_until("the staged rows are freed", || {
            node.disk.get_used_bytes("store") + client.get_info_number("store_memtable_bytes")
                < 4 << 20
        });
    }
}

#[test]
fn abandoned_chain_does_not_affect_commits_after_restart() {
    let mut primary = Node::create_primary("");
    let mut client = primary.connect();
    let abandoned_id = client.execute_for_number("IMPORT.BEGIN");
    client.add_import_part(abandoned_id, 0, 300);
    client.put_rows("small/before", 1);
    primary.kill();
    primary.start();
    let mut client = primary.connect();
    client.put_rows("small/after", 1);
    let import_id = client.execute_for_number("IMPORT.BEGIN");
    assert_ne!(import_id, abandoned_id);
    client.add_import_part(import_id, 0, 200);
    client.put_rows("small/between", 1);
    client.execute_for_number(&format!("COMMIT - IMPORT {import_id} 1"));
    client.put_rows("chained/", 200);

    primary.kill();
    primary.start();

    let mut client = primary.connect();
    let row_counts = ["small/", "import/", "chained/"].map(|prefix| client.count_rows(prefix));
    assert_eq!(row_counts, [3, 200, 200]);
}

#[test]
fn chain_open_across_checkpoint_survives_restart_and_reseed() {
    let mut primary = Node::create_primary("--log-retention 1MiB");
    let mut follower = Node::create_follower(&primary.address);
    follower.kill();
    let mut client = primary.connect();
    let next_lsn = client.put_rows("missed/", 1);
    client.truncate_log_past(next_lsn);
    let import_id = client.execute_for_number("IMPORT.BEGIN");
    client.add_import_part(import_id, 0, 3000);
    client.put_rows("between/", 3000);
    let checkpoint_lsn = client.execute_for_number("DB.CHECKPOINT");
    client.add_import_part(import_id, 1, 500);
    client.execute_for_number(&format!("COMMIT - IMPORT {import_id} 2"));
    assert_eq!(client.get_info_number("checkpoint_lsn"), checkpoint_lsn);

    follower.start();
    primary.kill();
    primary.start();

    follower.assert_same_data(&primary);
    assert_eq!(follower.connect().get_info_number("reseed_count"), 1);
    assert_eq!(follower.connect().count_rows("import/"), 3500);
}

#[test]
fn import_committed_during_checkpoint_survives_truncation_power_loss_and_reseed() {
    let Some(mut primary) = Node::create_faulty_primary("--log-retention 0") else {
        return;
    };
    let mut follower = Node::create_follower(&primary.address);
    follower.kill();
    let mut client = primary.connect();
    let missed_lsn = client.put_rows("missed/", 1);
    client.put_rows("before/", 2000);
    let import_id = client.execute_for_number("IMPORT.BEGIN");
    client.add_import_part(import_id, 0, 2000);
    client.put_rows("between/", 2000);
    let hold = primary.disk.get_file_system().hold_syncs("/manifest");
    let mut operator = primary.connect();
    operator.send(&["DB.CHECKPOINT"]);
    assert!(hold.wait_until_blocked(TIMEOUT));
    client.add_import_part(import_id, 1, 500);
    let commit_lsn = client.execute_for_number(&format!("COMMIT - IMPORT {import_id} 2"));
    // Keeps a later checkpoint, which would contain the import, from becoming durable.
    let fault = Fault::new(Operation::Rename, "/manifest").with_skip_count(1);
    primary
        .disk
        .get_file_system()
        .inject_fault(fault.with_failure_count(u64::MAX));
    drop(hold);
    wait_until("the log is truncated", || {
        client.get_info_number("first_retained_lsn") > missed_lsn + 1
    });
    assert!((import_id..commit_lsn).contains(&client.get_info_number("checkpoint_lsn")));

    follower.start();
    primary.cut_power(Survival::Nothing);
    primary.start();

    follower.assert_same_data(&primary);
    assert_eq!(follower.connect().get_info_number("reseed_count"), 1);
    assert_eq!(follower.connect().count_rows("import/"), 2500);
}

#[test]
fn follower_killed_at_every_checkpoint_step_matches_model_at_its_lsn() {
    use Operation::{Create, Rename, SyncDirectory, SyncFile, Write};
    let Some(disk) = Disk::mount_faulty() else {
        return;
    };
    let primary = Node::create_primary("");
    let proxy = Proxy::start(&primary.address);
    let mut follower = Node::create_follower_on(disk, &proxy.address, "--allow-stale-reads");
    let load = Load::start(&primary);
    let mut crash_count = 0;
    for operation in [Create, Write, SyncFile, SyncDirectory, Rename] {
        for skip_count in 0.. {
            let mut client = follower.connect();
            let lsn = client.get_info_number("applied_lsn");
            wait_until("the follower applies commits", || {
                client.get_info_number("applied_lsn") > lsn + 20
            });
            // The checkpoint cannot get past this step, so the crash finds it there.
            let fault = Fault::new(operation, "/store").with_skip_count(skip_count);
            follower
                .disk
                .get_file_system()
                .inject_fault(fault.with_failure_count(u64::MAX));
            let is_complete = client.execute("DB.CHECKPOINT").parse::<u64>().is_ok();
            assert!(
                !is_complete || skip_count > 0,
                "no checkpoint step is {operation:?}"
            );
            proxy.pause();
            crash_count += 1;
            match crash_count % 3 {
                0 => follower.kill(),
                1 => follower.cut_power(Survival::Nothing),
                _ => follower.cut_power(Survival::Subset),
            }

            follower.spawn();
            wait_until("the follower has recovered", || {
                follower.connect().get_info("state") != "recovering"
            });
            load.assert_matches_model(&follower);

            proxy.resume();
            if is_complete {
                break;
            }
        }
    }
    drop(load);
    follower.assert_same_data(&primary);
    assert_eq!(follower.connect().get_info_number("reseed_count"), 0);
}

/// A commit waits for its own group and the one before it, so this bounds its delay.
#[test]
fn import_of_200_mb_takes_bounded_share_of_each_group() {
    const PART_COUNT: usize = 17;
    const MAX_SHARE_BYTES: u64 = (1 << 20) + (128 << 10);
    let mut primary = Node::create_primary("--test-memory-limit 256MiB");
    let load = Load::start(&primary);
    let import_id = primary.connect().execute_for_number("IMPORT.BEGIN");
    // Parts of 12 MB show that the bound does not come from the size of a part.
    let value = generate_filler("import", 60_000);
    let mut client = primary.connect();
    for part_index in 0..PART_COUNT {
        let puts: String = (0..200)
            .map(|index| format!(" PUT t import/{part_index}-{index} 1 s {value}"))
            .collect();
        assert_eq!(
            client.execute(&format!("IMPORT.PART {import_id} {part_index}{puts}")),
            "OK"
        );
    }
    let commit_lsn =
        client.execute_for_number(&format!("COMMIT - IMPORT {import_id} {PART_COUNT}"));
    load.assert_matches_model(&primary);
    drop(load);
    primary.kill();

    let frames = primary.dump_frames();
    let groups =
        frames.chunk_by(|_, next| next.offset % 4096 != 0 || next.first_stored_lsn < next.lsn);
    let shares: Vec<u64> = groups
        .map(|group| {
            group
                .iter()
                .filter(|frame| frame.kind == "import_chunk")
                .map(|frame| FRAME_HEADER_BYTES as u64 + frame.payload_length)
                .sum()
        })
        .collect();
    assert!(shares.iter().sum::<u64>() > 200_000_000);
    assert!(
        shares.iter().all(|&share| share <= MAX_SHARE_BYTES),
        "{:?}",
        shares.iter().max()
    );
    let chain = &frames[import_id as usize..commit_lsn as usize];
    let (commit_frame, interleaved) = chain.split_last().unwrap();
    assert!(commit_frame.length < 256, "{commit_frame:?}");
    assert!(interleaved.iter().any(|frame| frame.kind == "commit"));
}

#[test]
fn idle_imports_keep_no_buffer_of_their_largest_row() {
    const ROW_BYTES: u64 = 4_000_000;
    const IMPORT_COUNT: u64 = 100;
    let primary = Node::create_primary("--test-memory-limit 128MiB");
    let (mut client, text) = (primary.connect(), "x".repeat(ROW_BYTES as usize));
    for _ in 0..IMPORT_COUNT {
        let import_id = client.execute_for_number("IMPORT.BEGIN");
        let command = format!("IMPORT.PART {import_id} 0 PUT t a 1 s {text}");
        assert_eq!(client.execute(&command), "OK");
    }
    let peak_bytes = primary.get_peak_memory_bytes();
    assert!(
        peak_bytes < IMPORT_COUNT * ROW_BYTES,
        "peak_bytes={peak_bytes}"
    );
}

#[test]
fn import_log_limit_counts_padding() {
    const LIMIT_BYTES: u64 = 1 << 20;
    let primary = Node::create_primary("--import-log-limit 1MiB --import-timeout 1h");
    let mut client = primary.connect();
    let import_id = client.execute_for_number("IMPORT.BEGIN");
    client.add_import_part(import_id, 0, 1);

    // Each commit is a group of its own, which is padded to 4 KiB.
    for _ in 0..3 * LIMIT_BYTES / 4096 {
        client.execute_for_number("COMMIT - PUT t a 1 s x");
    }

    assert!(
        client.get_info_number("open_import_count") == 0
            || primary.disk.get_used_bytes("wal") <= 2 * LIMIT_BYTES,
        "the import pins more than twice --import-log-limit"
    );
}
