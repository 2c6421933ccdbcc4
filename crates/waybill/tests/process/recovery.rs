//! What a start makes of damaged files and torn tails.

use std::fs;
use std::path::Path;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::process::Signal;
use waybill_faultfs::Survival;

use crate::harness::{
    Node, TIMEOUT, assert_contains, flip_bit, generate_puts, overwrite_bytes, wait_until,
};

/// Starts `node`, which must exit with status 3 and change no file. Returns its standard error.
#[track_caller]
fn expect_halt(node: &mut Node) -> String {
    let files = node.disk.read_files();
    node.spawn();
    assert_eq!(node.wait_for_exit(), Some(3));
    assert!(node.disk.read_files() == files, "recovery changed a file");
    node.read_stderr()
}

fn truncate_file(path: &Path, length: u64) {
    let file = fs::File::options().write(true).open(path).unwrap();
    file.set_len(length).unwrap();
}

#[test]
fn flipped_bit_in_acknowledged_frame_halts_and_changes_no_file() {
    let mut primary = Node::create_primary("");
    let mut client = primary.connect();
    let lsns: Vec<u64> = (0..9)
        .map(|index| client.put_rows(&index.to_string(), 1))
        .collect();
    primary.kill();
    let frames = primary.dump_frames();
    assert_eq!(frames.last().unwrap().lsn, lsns[8]);
    for lsn in [lsns[0], lsns[4], lsns[8]] {
        let frame = frames.iter().find(|frame| frame.lsn == lsn).unwrap();
        frame.flip_bit();
        let stderr = expect_halt(&mut primary);
        assert_contains(&stderr, frame.path.to_str().unwrap());
        assert_contains(&stderr, &format!("offset {}", frame.offset));
        assert_contains(&stderr, &format!("LSN {lsn}"));
        frame.flip_bit();
    }
    primary.start();
    assert_eq!(primary.connect().count_rows("8"), 1);
}

#[test]
fn cut_zeroed_emptied_or_deleted_log_halts() {
    let mut primary = Node::create_primary("");
    let mut client = primary.connect();
    for index in 0..20 {
        client.put_rows(&format!("a{index}/"), 40);
    }
    primary.kill();
    let (files, segments) = (
        primary.disk.read_files(),
        primary.disk.list_files("wal", ".wal"),
    );
    assert!(segments.len() >= 3, "{segments:?}");
    let last = primary.dump_frames().pop().unwrap();
    let damages: [&dyn Fn(); 8] = [
        &|| truncate_file(&last.path, last.offset),
        &|| overwrite_bytes(&last.path, last.offset, &vec![0; last.length as usize]),
        &|| truncate_file(&segments[1], 0),
        &|| truncate_file(&last.path, 0),
        &|| fs::remove_file(&segments[0]).unwrap(),
        &|| fs::remove_file(&segments[1]).unwrap(),
        &|| fs::remove_file(&last.path).unwrap(),
        &|| fs::remove_file(last.path.with_file_name("witness")).unwrap(),
    ];
    for damage in damages {
        damage();
        assert_contains(&expect_halt(&mut primary), "/data/wal");
        primary.disk.restore_files(&files);
    }
    primary.start();
    assert_eq!(primary.connect().count_rows("a"), 800);
}

#[test]
fn unsynced_group_without_its_first_sector_is_trimmed() {
    let Some(mut primary) = Node::create_faulty_primary("") else {
        return;
    };
    let mut client = primary.connect();
    let lsn = client.put_rows("acknowledged/", 1);
    let hold = primary.disk.get_file_system().hold_syncs(".wal");
    client.send(&[&format!("COMMIT - {}", generate_puts("unsynced/", 40))]);
    assert!(hold.wait_until_blocked(TIMEOUT));
    primary.cut_power(Survival::Everything);
    let unsynced = primary.dump_frames().pop().unwrap();
    assert_eq!(unsynced.lsn, lsn + 1);
    overwrite_bytes(&unsynced.path, unsynced.offset, &[0; 512]);

    primary.start();

    let mut client = primary.connect();
    assert_eq!(client.count_rows("acknowledged/"), 1);
    assert_eq!(client.count_rows("unsynced/"), 0);
    primary.wait_for_log_line("trimmed an unsynced log tail");
}

#[test]
fn garbage_or_old_frames_after_last_synced_block_are_trimmed() {
    const GARBAGE_BYTES: usize = 256 << 10;
    let mut primary = Node::create_primary("--test-memory-limit 128MiB");
    let mut random = SmallRng::seed_from_u64(1);
    for round_index in 0..3 {
        let mut client = primary.connect();
        client.execute_for_number(&format!(
            "COMMIT - INCR t counter n 1 PUT t a{round_index} 0"
        ));
        client.execute_for_number("COMMIT - INCR t counter n 1");
        let digest = client.get_digest();
        primary.kill();
        let last = primary.dump_frames().pop().unwrap();
        let (segment, end) = (fs::read(&last.path).unwrap(), last.get_next_group_offset());
        let garbage: Vec<u8> = match round_index {
            0 => (0..GARBAGE_BYTES).map(|_| random.random()).collect(),
            // Every length field has its highest value.
            1 => vec![0xff; GARBAGE_BYTES],
            _ => segment[4096..end as usize]
                .iter()
                .copied()
                .cycle()
                .take(GARBAGE_BYTES)
                .collect(),
        };
        overwrite_bytes(&last.path, end, &garbage);

        primary.start();

        assert_eq!(primary.connect().get_digest(), digest);
        assert!(primary.get_peak_memory_bytes() < 128 << 20);
        primary.wait_for_log_line("trimmed an unsynced log tail");
    }
    primary.kill();
    primary.start();
    assert_contains(&primary.connect().execute("READ GET t counter"), "[n 6]");
    assert!(!primary.read_stderr().contains("trimmed"));
}

/// Starting a process for each bit would take hours, so this samples every file. The simulation
/// flips each bit.
#[test]
fn flipped_bit_in_any_file_gives_an_error_or_the_right_data() {
    const SAMPLE_COUNT: usize = 12;
    let mut primary = Node::create_primary("");
    let mut client = primary.connect();
    client.execute_for_number("COMMIT first PUT t a 1 n 1 PUT t b 1 s text");
    client.execute_for_number("DB.CHECKPOINT");
    client.execute_for_number("COMMIT second INCR t a n 1");
    let digest = client.get_digest();
    primary.kill();
    let files = primary.disk.read_files();
    // Each sample starts from restored files.
    let snapshot = primary.disk.take_snapshot();
    let mut random = SmallRng::seed_from_u64(1);
    let (mut error_count, mut success_count) = (0, 0);
    let holds_data = |path: &Path| !path.ends_with("lock") && !path.ends_with("reserve");
    for (path, contents) in files.iter().filter(|(path, _)| holds_data(path)) {
        let data_offsets: Vec<_> = (0..contents.len())
            .filter(|&offset| contents[offset] != 0)
            .collect();
        let padded_length = (data_offsets.last().unwrap() + 4096).min(contents.len());
        for sample_index in 0..SAMPLE_COUNT {
            let offset = match sample_index % 2 {
                0 => data_offsets[random.random_range(0..data_offsets.len())],
                _ => random.random_range(0..padded_length),
            };
            flip_bit(path, offset as u64);
            primary.spawn();
            wait_until("the node serves or exits", || {
                primary.has_exited() || primary.read_stderr().contains("serving as the primary")
            });
            let name = path.file_name().unwrap().to_str().unwrap();
            let error = if primary.has_exited() {
                assert_eq!(primary.wait_for_exit(), Some(3), "{path:?} at {offset}");
                Some(primary.read_stderr())
            } else {
                primary.wait_for_info("state", "serving");
                let reply = primary.connect().execute("DB.DIGEST");
                assert!(
                    reply == digest || reply.starts_with("CORRUPT"),
                    "{path:?} at {offset}: {reply}"
                );
                (reply != digest).then_some(reply)
            };
            match error {
                Some(error) => {
                    assert_contains(&error, name);
                    error_count += 1;
                }
                None => success_count += 1,
            }
            primary.kill();
            primary.disk.link_node_file(&snapshot);
            primary.disk.restore_files(&files);
        }
    }
    assert!(error_count > 0 && success_count > 0);
}

#[test]
fn damaged_or_missing_manifest_halts_and_deletes_nothing() {
    let mut primary = Node::create_primary("");
    primary.connect().put_rows("a", 100);
    primary.connect().execute_for_number("DB.CHECKPOINT");
    primary.kill();
    let files = primary.disk.read_files();
    let manifest = &primary.disk.list_files("store", "manifest")[0];
    let table_file = &primary.disk.list_files("store", ".sst")[0];
    let remove_file: fn(&Path) = |path| fs::remove_file(path).unwrap();
    for (path, damage) in [
        (table_file, remove_file),
        (manifest, remove_file),
        (manifest, |path| flip_bit(path, 40)),
        (manifest, |path| truncate_file(path, 0)),
    ] {
        damage(path);
        assert_contains(&expect_halt(&mut primary), path.to_str().unwrap());
        primary.disk.restore_files(&files);
    }
    primary.start();
    assert_eq!(primary.connect().count_rows("a"), 100);
}

#[test]
fn sigterm_stops_node_cleanly() {
    let mut primary = Node::create_primary("");
    primary.connect().put_rows("a", 1);
    primary.send_signal(Signal::TERM);
    assert_eq!(primary.wait_for_exit(), Some(0));
    primary.start();
    assert_eq!(primary.connect().count_rows("a"), 1);
}
