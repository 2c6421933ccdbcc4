//! Damage at or below the witness halts recovery, names its location and changes no file.

use std::io::ErrorKind;
use std::path::Path;

use proptest::collection::vec;
use proptest::prelude::*;
use waybill_faultfs::{Fault, FaultFileSystem, Operation};
use waybill_vfs::{FileSystem, SealedFormat, StorageError, replace_file};
use waybill_wal::{DatabaseId, LogPosition, LogSalvager, create_log, open_log};

use crate::harness::*;

/// Returns a log of LSNs 1 to 16 in three segments, which start at LSNs 1, 7 and 13.
fn create_three_segments() -> (FaultFileSystem, TestLog) {
    let (file_system, mut log) = TestLog::create(0);
    log.commit_groups(8).unwrap();
    assert_eq!(list_segments(&file_system).len(), 3);
    (file_system, log)
}

#[track_caller]
fn assert_mentions(error: &StorageError, expected: &str) {
    assert!(error.to_string().contains(expected), "{error}");
}

#[test]
fn bit_flip_in_first_middle_or_last_acknowledged_frame_halts() {
    let (original, _) = create_three_segments();
    for lsn in 1..=16 {
        let frame = locate_frame(&original, lsn);
        for offset in [frame.offset, frame.offset + 5, frame.end_offset - 1] {
            let file_system = original.clone_disk();
            file_system.flip_bit(&frame.path, offset * 8 + 1);
            let error = expect_halt(&file_system, get_origin());
            let path = frame.path.display();
            assert_mentions(&error, &format!("{path} at offset {}:", frame.offset));
            assert_mentions(&error, &format!("cannot read LSN {lsn} "));
        }
    }
}

#[test]
fn synced_log_cut_or_zeroed_at_a_frame_boundary_halts() {
    let (original, _) = create_three_segments();
    for lsn in 1..=16 {
        let frame = locate_frame(&original, lsn);
        let cut = original.clone_disk();
        cut_file(&cut, &frame.path, frame.offset);
        let zeroed = original.clone_disk();
        let zeros = vec![0; (16 << 10) - frame.offset as usize];
        overwrite_file(&zeroed, &frame.path, frame.offset, &zeros);
        for file_system in [cut, zeroed] {
            let error = expect_halt(&file_system, get_origin());
            assert_mentions(&error, frame.path.to_str().unwrap());
            assert_mentions(&error, &format!("cannot read LSN {lsn} "));
        }
    }
}

#[test]
fn emptied_or_deleted_segment_halts() {
    let (original, _) = create_three_segments();
    for (index, path) in list_segments(&original).iter().enumerate() {
        let emptied = original.clone_disk();
        cut_file(&emptied, path, 0);
        assert_mentions(&expect_halt(&emptied, get_origin()), path.to_str().unwrap());

        let deleted = original.clone_disk();
        deleted.remove_file(path).unwrap();
        let error = expect_halt(&deleted, get_origin());
        let name = path.file_name().unwrap().to_str().unwrap();
        assert_mentions(&error, if index == 0 { "is missing" } else { name });
    }
    for path in list_segments(&original) {
        original.remove_file(&path).unwrap();
    }
    assert_mentions(&expect_halt(&original, get_origin()), "no segment exists");
}

#[test]
fn missing_shortened_or_zeroed_witness_halts() {
    let (original, _) = create_three_segments();
    let path = Path::new(WITNESS_PATH);
    let [missing, shortened, zeroed] = [(); 3].map(|()| original.clone_disk());
    missing.remove_file(path).unwrap();
    cut_file(&shortened, path, 4096);
    overwrite_file(&zeroed, path, 0, &[0; 8192]);
    for file_system in [missing, shortened, zeroed] {
        assert_mentions(&expect_halt(&file_system, get_origin()), WITNESS_PATH);
    }
}

#[test]
fn bit_flip_in_witness_does_not_unprotect_last_acknowledged_frame() {
    let (original, _) = create_three_segments();
    let frame = locate_frame(&original, 16);
    original.flip_bit(&frame.path, (frame.end_offset - 1) * 8);
    for copy_offset in [0, 2048, 4096, 6144] {
        let file_system = original.clone_disk();
        file_system.flip_bit(WITNESS_PATH, (copy_offset + 30) * 8);
        let error = expect_halt(&file_system, get_origin());
        assert_mentions(&error, "durable through LSN 16");
    }
}

#[test]
fn damaged_witness_copy_is_reported_and_rewritten_by_recovery() {
    let (original, log) = create_three_segments();
    for copy_offset in [0, 2048, 4096, 6144] {
        let file_system = original.clone_disk();
        file_system.flip_bit(WITNESS_PATH, (copy_offset + 30) * 8);
        for expected_count in [1, 0] {
            let report = log.recover(&file_system).opened.report;
            assert_eq!(
                (report.last.lsn, report.invalid_witness_copy_count),
                (16, expected_count),
                "copy_offset={copy_offset}"
            );
        }
    }
}

#[test]
fn loss_of_either_witness_slot_halts_and_loses_no_frame() {
    let (original, log) = create_three_segments();
    for slot_offset in [0, 4096] {
        let file_system = original.clone_disk();
        overwrite_file(&file_system, WITNESS_PATH.as_ref(), slot_offset, &[0; 4096]);
        log.expect_lost_witness_slot(&file_system);
    }
}

#[test]
fn damage_to_the_last_group_and_to_a_whole_witness_slot_halts() -> Result {
    for is_recycled in [false, true] {
        let (original, mut log) = create_three_segments();
        if is_recycled {
            log.opened.log.truncate(12, 0)?;
        }
        log.commit_groups(1)?;
        let last = locate_frame(&original, log.commit_frames(&[100])?.lsn);
        let start = log.opened.log.get_start_position();
        for slot_offset in [0, 4096] {
            let [header, payload, unreadable] = [(); 3].map(|()| original.clone_disk());
            header.flip_bit(&last.path, last.offset * 8 + 40);
            payload.flip_bit(&last.path, last.end_offset * 8 - 1);
            unreadable.make_block_unreadable(&last.path, last.offset);
            for file_system in [header, payload, unreadable] {
                for copy_offset in [0, 2048] {
                    file_system.flip_bit(WITNESS_PATH, (slot_offset + copy_offset + 100) * 8);
                }
                assert_mentions(&expect_halt(&file_system, start), "cannot read LSN 19 ");
                let salvager = LogSalvager::open(&file_system.to_shared(), DIRECTORY.as_ref())?;
                assert_eq!(salvager.get_witnessed_position(), None);
            }
        }
    }
    Ok(())
}

#[test]
fn witness_older_than_checkpoint_halts() -> Result {
    let (file_system, mut log) = create_three_segments();
    let old_witness = file_system.read_file(WITNESS_PATH).unwrap();
    let checkpoint = log.commit_frames(&[10])?;
    overwrite_file(&file_system, WITNESS_PATH.as_ref(), 0, &old_witness);
    assert_mentions(&expect_halt(&file_system, checkpoint), WITNESS_PATH);
    Ok(())
}

#[test]
fn files_of_another_history_halt() -> Result {
    let (original, _) = create_three_segments();
    let (fork_file_system, mut fork) = TestLog::create(0);
    for _ in 0..8 {
        fork.commit_frames(&[1001, 2000])?;
    }
    for (path, bytes) in fork_file_system.snapshot_files() {
        let file_system = original.clone_disk();
        replace_file(&file_system, &path, &bytes)?;
        expect_halt(&file_system, get_origin());
    }
    let error = expect_halt(&original, fork.history.get_position(9));
    assert_mentions(&error, "do not match");
    Ok(())
}

#[test]
fn log_of_another_database_halts() {
    let (file_system, _) = create_three_segments();
    let (shared, other_id) = (file_system.to_shared(), DatabaseId(2));
    let origin = LogPosition::origin(other_id);
    let result = open_log(&shared, DIRECTORY.as_ref(), other_id, origin, &TINY_OPTIONS);
    assert_mentions(&result.unwrap_err(), "belongs to database");
}

#[test]
fn renamed_segment_halts() {
    let (file_system, _) = create_three_segments();
    let new_path = Path::new("/wal/00000000000000000014.wal");
    (file_system.rename(&list_segments(&file_system)[2], new_path)).unwrap();
    assert_mentions(&expect_halt(&file_system, get_origin()), "LSN 14");
}

#[test]
fn intact_frame_of_unknown_kind_halts_above_the_witness() {
    let (file_system, log) = create_three_segments();
    let last = locate_frame(&file_system, 16);
    let frame = encode_frame(log.history.get_last(), 200, 17, b"from a later release");
    overwrite_file(
        &file_system,
        &last.path,
        last.offset.next_multiple_of(4096),
        &frame,
    );
    assert_mentions(&expect_halt(&file_system, get_origin()), "unknown kind 200");
}

#[test]
fn other_format_version_is_refused() {
    let (original, _) = create_three_segments();
    for (path, magic, length) in [
        (list_segments(&original).remove(2), *b"WBSEGMNT", 4096),
        (WITNESS_PATH.into(), *b"WBWITNES", 512),
    ] {
        let file_system = original.clone_disk();
        let contents = vec![0; length - SealedFormat::OVERHEAD_BYTES];
        let bytes = SealedFormat { magic, version: 5 }.seal(&contents);
        overwrite_file(&file_system, &path, 0, &bytes);
        let error = open_tiny_log(&file_system, get_origin()).unwrap_err();
        assert_mentions(&error, "has format version 5");
    }
}

#[test]
fn read_error_fails_recovery_instead_of_trimming() -> Result {
    let (original, mut log) = create_three_segments();
    log.write_frames(&[3000, 3000, 3000])?;
    for skip_count in 0.. {
        let file_system = original.clone_disk();
        file_system.inject_fault(Fault::new(Operation::Read, "").with_skip_count(skip_count));
        let result = open_tiny_log(&file_system, get_origin());
        if file_system.get_injected_failure_count() == 0 {
            break;
        }
        assert!(result.unwrap_err().get_io_kind().is_some());
        assert_eq!(log.recover(&file_system).opened.report.last.lsn, 19);
    }
    Ok(())
}

#[test]
fn creation_refuses_existing_log_even_without_its_witness() {
    let (file_system, _) = create_three_segments();
    for _ in 0..2 {
        let (shared, files) = (file_system.to_shared(), file_system.snapshot_files());
        let result = create_log(&shared, DIRECTORY.as_ref(), DATABASE_ID, get_origin());
        assert_eq!(
            result.unwrap_err().get_io_kind(),
            Some(ErrorKind::AlreadyExists)
        );
        assert!(files == file_system.snapshot_files());
        let _ = file_system.remove_file(WITNESS_PATH.as_ref());
    }
}

#[test]
fn every_bit_flip_including_padding_gives_a_halt_or_exactly_the_right_frames() -> Result {
    let (original, mut log) = TestLog::create(0);
    log.commit_frames(&[0, 30])?;
    log.commit_frames(&[20])?;
    let restarted = original.simulate_kill();
    let mut log = log.recover(&restarted);
    let last = log.commit_frames(&[40, 10])?;
    let frames = [1, 2, 3, 4, 5].map(|lsn| locate_frame(&restarted, lsn));
    let last_path = &frames[4].path;
    assert_ne!(&frames[0].path, last_path);
    cut_file(&restarted, last_path, 8192);

    for (path, length) in restarted.list_files() {
        for bit_index in 0..length * 8 {
            let file_system = restarted.clone_disk();
            file_system.flip_bit(&path, bit_index);
            let is_in_frame = frames.iter().any(|frame| {
                frame.path == path && (frame.offset..frame.end_offset).contains(&(bit_index / 8))
            });
            match open_tiny_log(&file_system, get_origin()) {
                Ok(opened) => {
                    assert!(!is_in_frame, "{path:?} bit {bit_index}");
                    assert_eq!(opened.report.witnessed, last);
                    log.history.assert_matches(&opened.log, last);
                }
                Err(error) => {
                    assert!(error.is_corruption() && path != Path::new(WITNESS_PATH));
                    assert_mentions(&error, path.to_str().unwrap());
                    file_system.flip_bit(&path, bit_index);
                    assert!(file_system.snapshot_files() == restarted.snapshot_files());
                }
            }
        }
    }
    Ok(())
}

proptest! {
    #[test]
    fn arbitrary_overwrite_gives_a_halt_or_exactly_the_right_frames(
        file_index in 0..4usize,
        offset in 0..17_000u64,
        bytes in vec(any::<u8>(), 1..3000),
    ) {
        let (file_system, log) = create_three_segments();
        let path = file_system.list_files().into_keys().nth(file_index).unwrap();
        overwrite_file(&file_system, &path, offset, &bytes);
        match open_tiny_log(&file_system.clone_disk(), get_origin()) {
            Ok(opened) => log.history.assert_matches(&opened.log, log.history.get_last()),
            Err(_) => drop(expect_halt(&file_system, get_origin())),
        }
    }
}

#[test]
fn zeroed_last_group_and_lost_witness_slot_lose_no_frame_silently() {
    let (original, mut log) = create_three_segments();
    let last_lsn = log.commit_frames(&[100]).unwrap().lsn;
    let last = locate_frame(&original, last_lsn);
    let zeros = vec![0; (last.end_offset.next_multiple_of(4096) - last.offset) as usize];
    overwrite_file(&original, &last.path, last.offset, &zeros);
    for slot_offset in [0, 4096] {
        let file_system = original.clone_disk();
        overwrite_file(&file_system, WITNESS_PATH.as_ref(), slot_offset, &[0; 4096]);
        let error = expect_halt(&file_system, get_origin());
        assert_mentions(&error, &format!("cannot read LSN {last_lsn} "));
    }
}
