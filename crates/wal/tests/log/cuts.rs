//! Discarding the last frames of an open log.

use waybill_wal::{CursorError, LogOptions, LogScrubber, OpenedLog};

use crate::harness::{TINY_OPTIONS, TestLog, build_batch, get_origin, open_tiny_log};

const FRAME_COUNT: u64 = 12;

#[test]
fn cut_at_any_frame_ends_only_the_cursors_past_it_and_survives_power_loss() {
    let cases = [0, 1 << 20].map(|bytes| (0..FRAME_COUNT).map(move |lsn| (bytes, lsn)));
    for (tail_cache_bytes, cut_lsn) in cases.into_iter().flatten() {
        let options = LogOptions {
            tail_cache_bytes,
            ..TINY_OPTIONS
        };
        let (file_system, mut test_log) = TestLog::create_with(cut_lsn, &options);
        let OpenedLog {
            log,
            writer,
            witness,
            ..
        } = &mut test_log.opened;
        let old_frames = build_batch(get_origin(), &[3000; FRAME_COUNT as usize]);
        let kept_frames = old_frames.split_after(cut_lsn).0;
        let group = writer.write_group(&[old_frames]).unwrap();
        witness.record(&[group]).unwrap();
        let [mut kept_cursor, mut discarded_cursor] =
            [cut_lsn, cut_lsn + 1].map(|lsn| log.open_cursor(lsn).unwrap().unwrap());

        log.cut(kept_frames.get_last(), writer, witness).unwrap();
        assert!(kept_cursor.read_batch(1).unwrap().is_empty());
        let new_frames = build_batch(kept_frames.get_last(), &[2000; FRAME_COUNT as usize]);
        let group = writer.write_group(std::slice::from_ref(&new_frames));
        witness.record(&[group.unwrap()]).unwrap();

        test_log.history.extend(&kept_frames);
        test_log.history.extend(&new_frames);
        test_log.history.assert_matches(log, new_frames.get_last());
        assert_eq!(
            kept_cursor.read_batch(1).unwrap().get_last(),
            test_log.history.get_position(cut_lsn + 1)
        );
        let result = discarded_cursor.read_batch(1);
        assert!(matches!(result, Err(CursorError::Truncated)), "{result:?}");
        test_log.recover(&file_system.simulate_power_loss());
    }
}

#[test]
fn scrub_completes_a_pass_whose_last_frame_was_cut() {
    let (_, mut test_log) = TestLog::create(0);
    let kept = test_log.commit_frames(&[3000; 2]).unwrap();
    test_log.commit_frames(&[3000; 2]).unwrap();
    let OpenedLog {
        log,
        writer,
        witness,
        ..
    } = &mut test_log.opened;
    let mut scrubber = LogScrubber::new(log);
    assert!(!scrubber.run_step(1).unwrap());

    log.cut(kept, writer, witness).unwrap();

    assert!(scrubber.run_step(1).unwrap());
}

#[test]
fn crash_in_a_second_deeper_cut_does_not_restore_the_frames_of_the_first() {
    for step_index in 0.. {
        let (file_system, mut test_log) = TestLog::create(step_index);
        let positions = [(); 3].map(|()| test_log.commit_frames(&[100]).unwrap());
        let OpenedLog {
            log,
            writer,
            witness,
            ..
        } = &mut test_log.opened;
        log.cut(positions[1], writer, witness).unwrap();

        file_system.fail_from_step(file_system.get_step_count() + step_index);
        let result = log.cut(positions[0], writer, witness);

        for crashed in [
            file_system.simulate_kill(),
            file_system.simulate_power_loss(),
        ] {
            let last = open_tiny_log(&crashed, get_origin()).unwrap().report.last;
            assert!(positions[..2].contains(&last), "step {step_index}: {last}");
        }
        if result.is_ok() {
            break;
        }
    }
}
