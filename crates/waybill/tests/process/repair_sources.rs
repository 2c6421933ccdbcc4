//! The nodes from which `waybill repair` fetches frames.

use std::fs;

use crate::failover::{NO_ELECTION, start_cluster};
use crate::harness::run_in_directory;

/// Damages a frame of the primary that only an unlisted follower has, and repairs it.
fn check_repair_from_unlisted_follower(is_witness_lost: bool) {
    let [mut primary, mut listed, mut unlisted] = start_cluster(0, NO_ELECTION);
    listed.kill();
    let lsn = primary.connect().put_rows("not-on-listed/", 1);
    unlisted.assert_same_data(&primary);
    let digest = primary.connect().get_digest();
    primary.kill();
    // A follower that serves would pass its frames on to the listed one.
    unlisted.kill();
    for follower in [&mut unlisted, &mut listed] {
        follower.spawn();
        follower.wait_for_info("state", "catching_up");
    }
    let frames = primary.dump_frames();
    (frames.iter().find(|frame| frame.lsn == lsn).unwrap()).flip_bit();
    let mut arguments = format!("repair --address {}", listed.address);
    if is_witness_lost {
        fs::remove_file(&primary.disk.list_files("wal", "witness")[0]).unwrap();
        arguments += " --accept-data-loss";
    }
    run_in_directory(&arguments, &primary.disk.get_data_directory()).expect_status(0);
    primary.start();
    assert_eq!(primary.connect().get_digest(), digest);
    listed.assert_same_data(&primary);
}

#[test]
fn primary_is_repaired_from_an_unlisted_follower() {
    check_repair_from_unlisted_follower(false);
}

#[test]
fn primary_without_a_witness_is_repaired_from_an_unlisted_follower() {
    check_repair_from_unlisted_follower(true);
}
