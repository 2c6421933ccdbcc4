//! Restarts of one node.

use rustix::process::Signal;

use crate::node::{Node, flip_bit, overwrite_bytes};

#[test]
fn flipped_bit_in_acknowledged_frame_halts_and_changes_no_file() {
    let mut primary = Node::create_primary(&[]);
    let mut client = primary.connect();
    let lsns: Vec<u64> = (0..9)
        .map(|index| client.put_rows(&index.to_string(), 1))
        .collect();
    primary.kill();
    let frames = primary.dump_frames();
    assert_eq!(frames.last().unwrap().lsn, lsns[8]);
    for lsn in [lsns[0], lsns[4], lsns[8]] {
        let frame = frames.iter().find(|frame| frame.lsn == lsn).unwrap();
        flip_bit(&frame.path, frame.offset + frame.length / 2);
        let files = primary.read_files();

        primary.spawn();

        assert_eq!(primary.wait_for_exit(), Some(3));
        let stderr = primary.read_stderr();
        for expected in [
            frame.path.display().to_string(),
            format!("offset {}", frame.offset),
            format!("LSN {lsn}"),
        ] {
            assert!(
                stderr.contains(&expected),
                "expected {expected:?} in {stderr}"
            );
        }
        assert!(primary.read_files() == files, "recovery changed a file");
        flip_bit(&frame.path, frame.offset + frame.length / 2);
    }
    primary.start();
    assert_eq!(primary.connect().count_rows("8"), 1);
}

#[test]
fn garbage_after_last_synced_block_is_trimmed() {
    let mut primary = Node::create_primary(&[]);
    primary.connect().put_rows("a", 3);
    primary.kill();
    let last = primary.dump_frames().pop().unwrap();
    let garbage: Vec<u8> = (0..10_000).map(|index| (index * 37 + 1) as u8).collect();
    overwrite_bytes(
        &last.path,
        (last.offset + last.length).next_multiple_of(4096),
        &garbage,
    );

    primary.start();

    assert!(
        primary
            .read_stderr()
            .contains("trimmed an unsynced log tail")
    );
    primary.connect().put_rows("a-later", 2);
    primary.kill();
    primary.start();
    assert_eq!(primary.connect().count_rows("a"), 5);
    assert!(!primary.read_stderr().contains("trimmed"));
}

#[test]
fn sigterm_stops_node_cleanly() {
    let mut primary = Node::create_primary(&[]);
    primary.connect().put_rows("a", 1);
    primary.send_signal(Signal::TERM);
    assert_eq!(primary.wait_for_exit(), Some(0));
    primary.start();
    assert_eq!(primary.connect().count_rows("a"), 1);
}
