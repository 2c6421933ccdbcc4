//! Cursors return exactly the next witnessed frames, truncation, or the location of damage.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use waybill_vfs::{BULK_REQUEST_BYTES, FileSystem};
use waybill_wal::{
    BatchBuilder, CursorError, FrameBatch, FrameKind, LogOptions, LogScrubber, MAX_PAYLOAD_BYTES,
};

use crate::harness::*;

fn build_options(tail_cache_bytes: usize) -> LogOptions {
    LogOptions {
        tail_cache_bytes,
        ..TINY_OPTIONS
    }
}

#[test]
fn resumes_at_exact_next_frame_from_every_lsn_or_requires_reseed() -> Result {
    for tail_cache_bytes in [0, 10_000, 1 << 20] {
        let (_, mut test_log) = TestLog::create_with(0, &build_options(tail_cache_bytes));
        test_log.commit_groups(12)?;
        test_log.write_frames(&[10])?;
        let log = &test_log.opened.log;
        for (required_after, start_lsn) in [(0, 0), (5, 0), (6, 6), (17, 12)] {
            log.truncate(required_after, 0)?;
            assert_eq!(log.get_start_position().lsn, start_lsn);
            for lsn in 0..=26 {
                let expected = (start_lsn..=24).contains(&lsn);
                let expected = expected.then(|| test_log.history.get_position(lsn));
                assert_eq!(log.find_position(lsn)?, expected);
                let cursor = log.open_cursor(lsn)?;
                assert_eq!(
                    cursor.as_ref().map(|cursor| cursor.get_position()),
                    expected
                );
                if let Some(mut cursor) = cursor {
                    let batch = cursor.read_batch(1).unwrap();
                    assert_eq!(Some(batch.get_previous()), expected);
                    assert_eq!(
                        batch.get_last(),
                        test_log.history.get_position(24.min(lsn + 1))
                    );
                }
            }
        }
    }
    Ok(())
}

#[test]
fn batches_respect_max_bytes_across_memory_and_disk() -> Result {
    for tail_cache_bytes in [0, 150_000, 1 << 20] {
        let (_, mut test_log) = TestLog::create_with(0, &build_options(tail_cache_bytes));
        for length in [0, 10, 4072, 4073, 4071, MAX_PAYLOAD_BYTES, 5, 5, 5] {
            test_log.commit_frames(&[length, 1, length])?;
        }
        for max_bytes in [0, 100, 5000, usize::MAX] {
            let mut cursor = test_log.opened.log.open_cursor(0)?.unwrap();
            while cursor.get_position() != test_log.history.get_last() {
                let previous = cursor.get_position();
                let batch = cursor.read_batch(max_bytes).unwrap();
                assert!(batch.get_length() <= max_bytes || batch.iter().count() == 1);
                assert!(!batch.is_empty());
                assert_eq!(
                    FrameBatch::verify(previous, batch.as_bytes().clone()),
                    Ok(batch)
                );
            }
        }
    }
    Ok(())
}

#[test]
fn memory_tail_shares_batches_without_io() -> Result {
    let (file_system, mut test_log) = TestLog::create_with(0, &build_options(100_000));
    let [mut current, mut lagging] =
        [(); 2].map(|()| test_log.opened.log.open_cursor(0).unwrap().unwrap());
    for _ in 0..3 {
        let group = test_log.write_frames(&[40_000])?;
        let written = group.get_batches()[0].clone();
        test_log.opened.witness.record(&[group])?;
        let step_count = file_system.get_step_count();
        let cached = current.read_cached(1 << 20).unwrap();
        assert_eq!(cached.as_bytes().as_ptr(), written.as_bytes().as_ptr());
        assert!(current.read_cached(1 << 20).unwrap().is_empty());
        assert_eq!(file_system.get_step_count(), step_count);
    }
    assert_eq!(lagging.read_cached(1 << 20), None);
    assert_eq!(lagging.read_batch(1).unwrap().get_last().lsn, 1);
    assert_eq!(lagging.read_cached(1).unwrap().get_last().lsn, 2);
    Ok(())
}

#[test]
fn cursor_follows_the_writer_on_disk() -> Result {
    let (_, mut test_log) = TestLog::create(0);
    let mut cursor = test_log.opened.log.open_cursor(0)?.unwrap();
    for _ in 0..10 {
        let position = test_log.commit_frames(&[100])?;
        assert_eq!(cursor.read_batch(1000).unwrap().get_last(), position);
    }
    Ok(())
}

#[test]
fn lsn_gap_before_epoch_is_recovered_and_has_no_position() -> Result {
    for group_count in 1..=3 {
        for tail_cache_bytes in [0, 1 << 20] {
            let (file_system, mut test_log) =
                TestLog::create_with(0, &build_options(tail_cache_bytes));
            test_log.commit_groups(group_count)?;
            let before_gap = test_log.history.get_last();
            let mut builder = BatchBuilder::new(before_gap);
            builder.jump_to(1_000_000);
            builder.append(FrameKind::Epoch, &[b"epoch"]);
            let group = test_log.write_batch(builder.take_batch())?;
            let epoch = test_log.opened.witness.record(&[group])?;
            test_log.commit_groups(4)?;
            for log in [
                &test_log.opened.log,
                &test_log.recover(&file_system.clone_disk()).opened.log,
            ] {
                assert_eq!(log.find_position(500)?, None);
                assert_eq!(log.find_position(1_000_000)?, Some(epoch));
                let batch = log.open_cursor(500)?.unwrap().read_batch(1).unwrap();
                assert_eq!(
                    (batch.get_previous(), batch.get_last()),
                    (before_gap, epoch)
                );
            }
        }
    }
    Ok(())
}

#[test]
fn cursor_stops_at_stored_damage_and_never_skips_it() -> Result {
    let (file_system, mut test_log) = TestLog::create(0);
    test_log.commit_groups(8)?;
    let frame = locate_frame(&file_system, 10);
    file_system.flip_bit(&frame.path, frame.end_offset * 8 - 1);
    let mut cursor = test_log.opened.log.open_cursor(6)?.unwrap();
    assert_eq!(cursor.read_batch(1 << 20).unwrap().get_last().lsn, 9);
    let expected = format!("{} at offset {}", frame.path.display(), frame.offset);
    for _ in 0..2 {
        let error = cursor.read_batch(1 << 20).unwrap_err().to_string();
        assert!(
            error.contains(&expected) && error.contains("LSN 10"),
            "{error}"
        );
    }
    Ok(())
}

#[test]
fn scrub_finds_damage_that_recovery_did_not_need() -> Result {
    let (original, mut test_log) = TestLog::create(0);
    test_log.commit_groups(12)?;
    let frame = locate_frame(&original, 9);
    let run_pass = |scrubber: &mut LogScrubber| {
        while !scrubber.run_step(2000)? {}
        Result::Ok(())
    };
    for damage in [
        "none",
        "frame",
        "header",
        "removed while open",
        "removed before open",
    ] {
        let file_system = original.clone_disk();
        if damage == "removed before open" {
            file_system.remove_file(&frame.path).unwrap();
        }
        let log = open_tiny_log(&file_system, test_log.history.get_position(20))?.log;
        match damage {
            "frame" => file_system.flip_bit(&frame.path, frame.end_offset * 8 - 1),
            "header" => file_system.flip_bit(&frame.path, 100),
            "removed while open" => file_system.remove_file(&frame.path).unwrap(),
            _ => {}
        }
        let mut scrubber = LogScrubber::new(&log);
        for _ in 0..2 {
            let is_corrupt = run_pass(&mut scrubber).map_err(|error| error.is_corruption());
            assert_eq!(
                is_corrupt.err(),
                (damage != "none").then_some(true),
                "{damage}"
            );
        }
        if damage != "removed while open" {
            log.truncate(20, 0)?;
            run_pass(&mut scrubber)?;
        }
    }
    Ok(())
}

#[test]
fn recycling_the_open_segment_of_a_cursor_is_reported_as_truncation() -> Result {
    let (_, mut test_log) = TestLog::create(0);
    test_log.commit_groups(9)?;
    let mut cursor = test_log.opened.log.open_cursor(1)?.unwrap();
    test_log.opened.log.truncate(6, 0)?;
    test_log.commit_groups(3)?;
    assert!(matches!(cursor.read_batch(1), Err(CursorError::Truncated)));
    Ok(())
}

#[test]
fn concurrent_truncation_and_recycling_are_never_reported_as_corruption() -> Result {
    let (_, mut test_log) = TestLog::create(0);
    let log = test_log.opened.log.clone();
    let is_finished = AtomicBool::new(false);
    let read_oldest_frames = || {
        let mut scrubber = LogScrubber::new(&log);
        while !is_finished.load(Ordering::Relaxed) {
            scrubber.run_step(1).unwrap();
            let Some(mut cursor) = log.open_cursor(log.get_start_position().lsn + 1).unwrap()
            else {
                continue;
            };
            for _ in 0..8 {
                match cursor.read_batch(1) {
                    Ok(_) | Err(CursorError::Truncated) => {}
                    Err(CursorError::Storage(error)) => panic!("{error}"),
                }
            }
        }
    };
    thread::scope(|scope| {
        scope.spawn(read_oldest_frames);
        scope.spawn(read_oldest_frames);
        let result = (0..3000).try_for_each(|_| {
            test_log.commit_groups(2)?;
            log.truncate(u64::MAX, 20_000)
        });
        is_finished.store(true, Ordering::Relaxed);
        result
    })
}

#[test]
fn cursors_and_the_scrub_read_at_most_one_bulk_request_at_a_time() -> Result {
    let options = LogOptions {
        tail_cache_bytes: 0,
        max_plain_group_bytes: usize::MAX,
        ..LogOptions::default()
    };
    let (file_system, mut test_log) = TestLog::create_with(0, &options);
    // Segments grow with the retained log, to 4 MiB.
    for _ in 0..48 {
        test_log.commit_frames(&[MAX_PAYLOAD_BYTES; 16])?;
    }
    let log = &test_log.opened.log;
    let (mut cursor, mut scrubber) = (log.open_cursor(0)?.unwrap(), LogScrubber::new(log));
    let steps: [&mut dyn FnMut() -> usize; 2] = [
        &mut || cursor.read_batch(usize::MAX).unwrap().get_length(),
        &mut || match scrubber.run_step(usize::MAX).unwrap() {
            true => 0,
            false => scrubber.get_step_bytes(),
        },
    ];
    for run_step in steps {
        let (mut byte_count, mut max_byte_count) = (1, 0);
        while byte_count > 0 {
            let initial_count = file_system.get_step_count();
            byte_count = run_step();
            let request_count = (file_system.get_step_count() - initial_count) as usize;
            assert!(request_count >= byte_count / BULK_REQUEST_BYTES);
            max_byte_count = max_byte_count.max(byte_count);
        }
        assert!(max_byte_count > 3 << 20, "{max_byte_count}");
    }
    Ok(())
}
