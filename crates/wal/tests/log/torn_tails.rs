//! Above the witness, valid frames are kept and everything after them is erased.

use std::path::Path;

use waybill_faultfs::Survival;
use waybill_vfs::{FileSystem, OpenMode, OsFileSystem, SharedFileSystem};
use waybill_wal::{LogOptions, LogScanner, MAX_PAYLOAD_BYTES, open_log};

use crate::harness::*;

#[test]
fn clean_stop_reports_no_torn_tail() -> Result {
    let (mut file_system, mut log) = TestLog::create(0);
    for group_count in [0, 1, 2, 0, 5] {
        log.commit_groups(group_count)?;
        file_system = file_system.simulate_kill();
        log = log.recover(&file_system);
        let report = &log.opened.report;
        assert_eq!((report.witnessed, &report.torn_tail), (report.last, &None));
    }
    Ok(())
}

#[test]
fn frames_that_only_recoveries_have_witnessed_are_known_until_the_next_group() -> Result {
    let (mut file_system, mut log) = TestLog::create(0);
    log.commit_frames(&[100])?;
    for (frame_count, durable_lsn) in [(2, 3), (0, 3), (1, 4)] {
        if frame_count > 0 {
            log.write_frames(&vec![100; frame_count])?;
        }
        file_system = file_system.simulate_kill();
        log = log.recover(&file_system);
        log.opened.witness.record_with_quorum(&[], durable_lsn)?;
        assert_eq!(log.opened.log.get_durable_position().lsn, durable_lsn);
        assert_eq!(log.opened.log.get_writer_witnessed_lsn(), 1);
    }
    log.commit_frames(&[100])?;
    assert_eq!(log.opened.log.get_writer_witnessed_lsn(), 5);
    let recovered = log.recover(&file_system.simulate_kill());
    assert_eq!(recovered.opened.log.get_writer_witnessed_lsn(), 5);
    Ok(())
}

#[test]
fn missing_early_sector_of_unsynced_group_is_trimmed_despite_later_sectors() -> Result {
    let (original, mut log) = TestLog::create(0);
    log.commit_frames(&[100])?;
    log.write_frames(&[488; 8])?;
    for lsn in 2..=9 {
        let (file_system, frame) = (original.clone_disk(), locate_frame(&original, lsn));
        overwrite_file(&file_system, &frame.path, frame.offset, &[0; 512]);
        let report = log.recover(&file_system).opened.report;
        assert_eq!((report.witnessed.lsn, report.last.lsn), (1, lsn - 1));
        // A lost last sector is indistinguishable from padding.
        let trim = report.torn_tail.map(|tail| (tail.path, tail.offset));
        assert_eq!(trim, (lsn < 9).then_some((frame.path, frame.offset)));
        assert_eq!(log.recover(&file_system).opened.report.torn_tail, None);
    }
    Ok(())
}

#[test]
fn random_bytes_or_old_frames_past_the_end_are_not_replayed() -> Result {
    let (original, mut log) = TestLog::create(0);
    log.commit_groups(1)?;
    let (first, last) = (locate_frame(&original, 1), locate_frame(&original, 2));
    let old_frames = original.read_file(&first.path).unwrap()[first.offset as usize..].to_vec();
    for garbage in [build_payload(1, 9000), vec![0xff; 9000], old_frames] {
        for offset in [last.end_offset, last.end_offset.next_multiple_of(4096)] {
            let file_system = original.clone_disk();
            overwrite_file(&file_system, &last.path, offset, &garbage);
            let mut recovered = log.recover(&file_system);
            assert_eq!(recovered.opened.report.last.lsn, 2);
            assert!(recovered.opened.report.torn_tail.is_some());
            recovered.commit_groups(2)?;
            assert_eq!(
                recovered.recover(&file_system).opened.report.torn_tail,
                None
            );
        }
    }
    Ok(())
}

#[test]
fn valid_frames_beyond_a_trim_do_not_return_when_a_follower_receives_identical_frames() -> Result {
    const BLOCK_FILLING_LENGTH: usize = 4096 - 24;
    for witnessed_count in 0..3 {
        let (file_system, mut log) = TestLog::create(0);
        log.commit_frames(&vec![BLOCK_FILLING_LENGTH; witnessed_count])?;
        log.write_frames(&[BLOCK_FILLING_LENGTH; 7])?;
        let torn_lsn = witnessed_count as u64 + 1;
        let torn = locate_frame(&file_system, torn_lsn);
        file_system.flip_bit(&torn.path, torn.end_offset * 8 - 1);

        let mut recovered = log.recover(&file_system);
        assert_eq!(list_segments(&file_system).len(), 1);
        let repeated = recovered.commit_frames(&[BLOCK_FILLING_LENGTH])?;
        assert_eq!(repeated, log.history.get_position(torn_lsn));

        let file_system = file_system.simulate_power_loss_with(Survival::Nothing);
        assert_eq!(recovered.recover(&file_system).opened.report.last, repeated);
    }
    Ok(())
}

#[test]
fn kept_tail_is_protected_like_acknowledged_frames() -> Result {
    let (file_system, mut log) = TestLog::create(0);
    log.write_frames(&[100, 100])?;
    assert_eq!(log.recover(&file_system).opened.report.last.lsn, 2);
    let frame = locate_frame(&file_system, 2);
    file_system.flip_bit(&frame.path, frame.end_offset * 8 - 1);
    expect_halt(&file_system, get_origin());
    Ok(())
}

#[test]
fn offline_scan_reaches_the_verdict_of_recovery_and_changes_nothing() -> Result {
    let (file_system, mut log) = TestLog::create(0);
    log.commit_groups(5)?;
    log.write_frames(&[100, 100])?;
    let torn = locate_frame(&file_system, 12);
    cut_file(&file_system, &torn.path, torn.end_offset - 1);

    let files = file_system.snapshot_files();
    let scanner = LogScanner::open(&file_system.to_shared(), Path::new(DIRECTORY), 0)?;
    let report = scanner.verify_to_end()?;
    assert!(files == file_system.snapshot_files());
    assert_eq!((report.frame_count, report.last.lsn), (11, 11));
    assert_eq!(report, log.recover(&file_system).opened.report);
    Ok(())
}

#[test]
fn recovers_large_groups_and_torn_tail_with_direct_io_on_a_real_file_system() -> Result {
    let temporary = tempfile::tempdir().unwrap();
    let directory = &temporary.path().join("wal");
    let file_system: SharedFileSystem = std::sync::Arc::new(OsFileSystem);
    let options = LogOptions {
        segment_size_bytes: 64 << 20,
        ..TINY_OPTIONS
    };
    let mut log = TestLog::create_in(&file_system, directory, &options)?;
    for _ in 0..8 {
        log.opened
            .log
            .prepare_segment(waybill_wal::SpareSpace::ZeroFilled)?;
        log.commit_frames(&[MAX_PAYLOAD_BYTES; 80])?;
    }
    log.write_frames(&[100, 100])?;
    let mut scanner = LogScanner::open(&file_system, directory, 642)?;
    let (path, offset) = loop {
        let scanned = scanner.read_frame()?.unwrap();
        if scanned.frame.lsn == 642 {
            break (scanned.path, scanned.offset);
        }
    };
    let file = OsFileSystem.open(path, OpenMode::Write).unwrap();
    file.set_length(offset + 50).unwrap();

    let opened = open_log(&file_system, directory, DATABASE_ID, get_origin(), &options)?;
    assert_eq!(opened.report.torn_tail.unwrap().offset, offset);
    (log.history).assert_matches(&opened.log, log.history.get_position(641));
    Ok(())
}

#[test]
fn parallel_scan_reaches_the_verdict_of_a_serial_scan() -> Result {
    let (file_system, mut log) = TestLog::create(0);
    log.commit_groups(20)?;
    log.write_frames(&[100, 100])?;
    assert!(list_segments(&file_system).len() > 4);
    let open_scanner = || LogScanner::open(&file_system.to_shared(), Path::new(DIRECTORY), 0);
    let assert_same_verdict = || -> Result {
        let expected = open_scanner()?
            .verify_to_end()
            .map_err(|error| error.to_string());
        for thread_count in [1, 3, 100] {
            let actual = open_scanner()?.verify_in_parallel(thread_count);
            assert_eq!(actual.map_err(|error| error.to_string()), expected);
        }
        Ok(())
    };
    assert_same_verdict()?;
    for lsn in 1..=open_scanner()?.verify_to_end()?.last.lsn {
        let frame = locate_frame(&file_system, lsn);
        file_system.flip_bit(&frame.path, frame.end_offset * 8 - 1);
        assert_same_verdict()?;
        file_system.flip_bit(&frame.path, frame.end_offset * 8 - 1);
    }
    Ok(())
}
