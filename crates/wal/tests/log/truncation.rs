//! Disk use: truncation, recycling and the size of segments.

use waybill_faultfs::{Fault, Operation};
use waybill_vfs::FileSystem;
use waybill_wal::{LogOptions, SpareSpace};

use crate::harness::*;

#[test]
fn idle_log_uses_less_than_one_mebibyte() -> Result {
    let (file_system, mut test_log) = TestLog::create_with(0, &LogOptions::default());
    test_log.commit_groups(1)?;
    while test_log
        .opened
        .log
        .prepare_segment(SpareSpace::ZeroFilled)?
    {}
    assert!(file_system.get_used_bytes() < 1 << 20);
    Ok(())
}

#[test]
fn small_retention_is_roughly_honoured_with_default_segments() -> Result {
    const RETENTION_BYTES: u64 = 1 << 20;
    let (file_system, mut test_log) = TestLog::create_with(0, &LogOptions::default());
    let log = test_log.opened.log.clone();
    for _ in 0..10 {
        for _ in 0..20 {
            log.prepare_segment(SpareSpace::ZeroFilled)?;
            test_log.commit_frames(&[50_000; 3])?;
        }
        log.truncate(u64::MAX, RETENTION_BYTES)?;
        assert!((RETENTION_BYTES..2 * RETENTION_BYTES).contains(&log.get_retained_bytes()));
        assert!(file_system.get_used_bytes() < 4 * RETENTION_BYTES);
    }
    test_log.recover(&file_system.simulate_power_loss());
    Ok(())
}

#[test]
fn keeps_required_frames_and_the_retention_before_them() -> Result {
    let (_, mut test_log) = TestLog::create(0);
    test_log.commit_groups(30)?;
    let log = &test_log.opened.log;
    for (retention_bytes, start_lsn) in [(u64::MAX, 0), (40_000, 12), (16_384, 24), (0, 30)] {
        log.truncate(30, retention_bytes)?;
        assert_eq!(log.get_start_position().lsn, start_lsn);
    }
    assert_eq!(log.get_retained_bytes(), 5 * 16_384);
    assert_eq!(log.get_written_bytes(), 30 * 4096);
    assert_eq!(
        [0, 54, 60].map(|lsn| log.get_bytes_after(lsn)),
        [77_824, 12_288, 0]
    );
    Ok(())
}

#[test]
fn never_removes_the_segment_of_an_unwitnessed_frame() -> Result {
    let (file_system, mut test_log) = TestLog::create(0);
    test_log.commit_groups(3)?;
    test_log.write_frames(&[4000; 9])?;
    test_log.opened.log.truncate(u64::MAX, 0)?;
    assert_eq!(test_log.opened.log.get_start_position().lsn, 6);
    assert_eq!(test_log.opened.log.get_bytes_after(0), 0);
    assert_eq!(test_log.recover(&file_system).opened.report.last.lsn, 15);
    Ok(())
}

#[test]
fn old_frames_of_recycled_segment_are_neither_replayed_nor_reported() -> Result {
    let (file_system, mut test_log) = TestLog::create(0);
    test_log.commit_groups(12)?;
    let recycled_identity = file_system.get_file_identity(&list_segments(&file_system)[1]);
    test_log.opened.log.truncate(12, 0)?;
    let last = test_log.commit_frames(&[10])?;
    let newest_path = list_segments(&file_system).pop().unwrap();
    assert_eq!(
        file_system.get_file_identity(&newest_path).unwrap(),
        recycled_identity.unwrap()
    );

    let report = test_log
        .recover(&file_system.simulate_power_loss())
        .opened
        .report;
    assert_eq!((report.last, report.torn_tail), (last, None));
    Ok(())
}

#[test]
fn failed_truncation_is_completed_by_the_next_one() -> Result {
    for operation in [
        Operation::Rename,
        Operation::Remove,
        Operation::SyncDirectory,
    ] {
        let (file_system, mut test_log) = TestLog::create(0);
        test_log.commit_groups(30)?;
        file_system.inject_fault(Fault::new(operation, ""));
        assert!(test_log.opened.log.truncate(50, 0).is_err());
        test_log.recover(&file_system.clone_disk().simulate_power_loss());
        test_log.opened.log.truncate(50, 0)?;
        assert_eq!(list_segments(&file_system).len(), 2);
        test_log.commit_groups(9)?;
        test_log.recover(&file_system.simulate_power_loss());
    }
    Ok(())
}

#[test]
fn failed_preparation_leaves_no_file_and_does_not_stop_the_writer() -> Result {
    let (file_system, mut test_log) = TestLog::create(0);
    let files = file_system.list_files();
    file_system.inject_fault(Fault::new(Operation::SyncFile, "spare"));
    assert!(
        test_log
            .opened
            .log
            .prepare_segment(SpareSpace::ZeroFilled)
            .is_err()
    );
    assert_eq!(file_system.list_files(), files);
    test_log.commit_groups(4)
}
