//! Packed frames are read back exactly, from any LSN, and their damage is located exactly.

use proptest::collection::vec;
use proptest::prelude::*;
use waybill_faultfs::FaultFileSystem;
use waybill_vfs::SealedFormat;
use waybill_wal::{
    BatchBuilder, DatabaseId, FrameBatch, FrameKind, LogOptions, LogPosition, LogSalvager, Lsn,
    create_log, open_log,
};

use crate::harness::*;

const OPTIONS: LogOptions = LogOptions {
    segment_size_bytes: 1 << 20,
    ..TINY_OPTIONS
};

/// Returns `frame_count` commit frames that share most of their text.
fn build_similar_frames(previous: LogPosition, frame_count: u64) -> FrameBatch {
    let mut builder = BatchBuilder::new(previous);
    for index in 0..frame_count {
        let text = format!("parcel {index} arrived at depot {}, ", index % 7).repeat(3);
        builder.append(
            FrameKind::Commit,
            &[text.as_bytes(), &build_payload(index, 40)],
        );
    }
    builder.take_batch()
}

/// Returns a log with one witnessed group of similar frames.
fn create_packed_log(frame_count: u64) -> (FaultFileSystem, TestLog, FrameBatch) {
    let (file_system, mut log) = TestLog::create_with(0, &OPTIONS);
    let batch = build_similar_frames(get_origin(), frame_count);
    let group = log.write_batch(batch.clone()).unwrap();
    log.opened.witness.record(&[group]).unwrap();
    (file_system, log, batch)
}

#[test]
fn frames_beyond_the_packing_limit_stay_plain() -> Result {
    let (file_system, mut log) = TestLog::create_with(0, &OPTIONS);
    let mut written_bytes = Vec::new();
    for limit_bytes in [usize::MAX, 20_000, 0, usize::MAX] {
        let initial_bytes = log.opened.log.get_written_bytes();
        log.opened.writer.limit_packing(limit_bytes);
        let group = log.write_batch(build_similar_frames(log.history.get_last(), 300))?;
        log.opened.witness.record(&[group])?;
        written_bytes.push(log.opened.log.get_written_bytes() - initial_bytes);
    }
    assert!(written_bytes[..3].is_sorted_by(|left, right| left < right));
    assert!(written_bytes[3] < written_bytes[1]);
    assert_eq!(log.recover(&file_system).opened.report.last.lsn, 1200);
    Ok(())
}

fn salvage_after(salvager: &mut LogSalvager, log: &TestLog, lsn: Lsn) -> Lsn {
    let batch = salvager.read_after(log.history.get_position(lsn)).unwrap();
    let verified = FrameBatch::verify(batch.get_previous(), batch.as_bytes().clone());
    assert_eq!(verified.as_ref(), Ok(&batch));
    batch.get_last().lsn
}

#[test]
fn stores_the_documented_example() -> Result {
    let (file_system, database_id) = (FaultFileSystem::with_seed(0), DatabaseId(1));
    let (shared, origin) = (file_system.to_shared(), LogPosition::origin(database_id));
    create_log(&shared, DIRECTORY.as_ref(), database_id, origin)?;
    let mut opened = open_log(&shared, DIRECTORY.as_ref(), database_id, origin, &OPTIONS)?;
    let mut builder = BatchBuilder::new(origin);
    builder.append(FrameKind::Epoch, &[b"ab"]);
    builder.append(FrameKind::Commit, &[b"hello, parcel one"]);
    builder.append(FrameKind::Commit, &[b"hello, parcel number two"]);
    let batch = builder.take_batch();
    let group = opened.writer.write_group(std::slice::from_ref(&batch))?;
    opened.witness.record(&[group])?;

    let segment = file_system.read_file(&list_segments(&file_system)[0]);
    let segment = segment.unwrap();
    assert_eq!(segment[..12], *b"WBSEGMNT\x02\0\0\0");
    let hex: String = (segment[4096..].iter().map(|byte| format!("{byte:02x}"))).collect();
    let expected = [
        "01 020000 0100000000000000 5a5ddee7c4be043a 9adb423d 6162",
        "e013 0200 225c9b2d f002 68656c6c6f2c2070617263656c206f6e65",
        "e00e 0300 cbd7a8e1 0a 1100 a0 6e756d6265722074776f",
    ];
    assert_eq!(
        hex.trim_end_matches('0'),
        expected.concat().replace(' ', "")
    );
    let mut cursor = opened.log.open_cursor(0)?.unwrap();
    assert_eq!(cursor.read_batch(usize::MAX).unwrap(), batch);
    Ok(())
}

#[test]
fn similar_frames_take_less_space_but_count_with_their_own_length() {
    let (file_system, log, batch) = create_packed_log(5000);
    let frame_bytes = batch.get_length() as u64;
    assert!(log.opened.log.get_written_bytes() < frame_bytes / 2);
    for log in [&log, &log.recover(&file_system.clone_disk())] {
        assert_eq!(log.opened.log.get_frame_bytes_after(0), frame_bytes);
        assert_eq!(log.opened.log.get_frame_bytes_after(5000), 0);
    }
}

#[test]
fn cursor_starts_at_any_lsn_through_the_index_of_the_writer_or_a_reader() -> Result {
    let (file_system, log, _) = create_packed_log(40_000);
    for log in [&log, &log.recover(&file_system.clone_disk())] {
        for lsn in (0..40_000).step_by(997) {
            let mut cursor = log.opened.log.open_cursor(lsn)?.unwrap();
            for expected_lsn in lsn + 1..lsn + 4 {
                let expected = log.history.get_position(expected_lsn);
                assert_eq!(cursor.read_batch(1).unwrap().get_last(), expected);
            }
        }
    }
    Ok(())
}

#[test]
fn every_bit_flip_in_a_packed_frame_halts_at_that_frame() {
    let (original, _, _) = create_packed_log(12);
    for lsn in 2..=12 {
        let frame = locate_frame(&original, lsn);
        for bit_index in frame.offset * 8..frame.end_offset * 8 {
            let file_system = original.clone_disk();
            file_system.flip_bit(&frame.path, bit_index);
            let error = expect_halt(&file_system, get_origin()).to_string();
            let expected = format!("at offset {}: cannot read LSN {lsn} ", frame.offset);
            assert!(error.contains(&expected), "bit {bit_index}: {error}");
        }
    }
}

#[test]
fn salvager_starts_inside_a_window_also_behind_earlier_damage() -> Result {
    let (file_system, log, _) = create_packed_log(1000);
    let damaged = locate_frame(&file_system, 10);
    file_system.flip_bit(&damaged.path, damaged.end_offset * 8 - 1);
    let mut salvager = LogSalvager::open(&file_system.to_shared(), DIRECTORY.as_ref())?;
    for (after_lsn, expected_lsn) in [(5, 9), (700, 1000), (400, 1000)] {
        assert_eq!(salvage_after(&mut salvager, &log, after_lsn), expected_lsn);
    }
    Ok(())
}

#[test]
fn salvager_resumes_directly_behind_frames_from_another_source() -> Result {
    let (original, log, batch) = create_packed_log(1000);
    for (damaged_lsn, fetched_lsn) in [(1, 1), (10, 10), (10, 30), (10, 900)] {
        let (file_system, damaged) = (original.clone_disk(), locate_frame(&original, damaged_lsn));
        file_system.flip_bit(&damaged.path, damaged.end_offset * 8 - 1);
        let mut salvager = LogSalvager::open(&file_system.to_shared(), DIRECTORY.as_ref())?;
        assert_eq!(salvage_after(&mut salvager, &log, 0), damaged_lsn - 1);
        let (_, fetched) = (batch.split_after(fetched_lsn).0).split_after(damaged_lsn - 1);
        salvager.add_frames(&fetched);
        assert_eq!(salvage_after(&mut salvager, &log, fetched_lsn), 1000);
    }
    Ok(())
}

#[test]
fn empty_segment_of_version_1_gets_version_2_before_its_first_frame() {
    let (file_system, log) = TestLog::create(0);
    let path = &list_segments(&file_system)[0];
    let header = file_system.read_file(path).unwrap();
    let format = SealedFormat {
        magic: *b"WBSEGMNT",
        version: 1,
    };
    overwrite_file(&file_system, path, 0, &format.seal(&header[12..4088]));
    log.recover(&file_system);
    assert_eq!(file_system.read_file(path).unwrap(), header);
}

proptest! {
    #[test]
    fn any_mix_of_frames_is_recovered_exactly(
        groups in vec(vec((0..10, 0..20_000usize, 1..300usize), 0..12), 1..8),
    ) {
        let (file_system, mut log) = TestLog::create_with(0, &OPTIONS);
        for frames in groups {
            let mut builder = BatchBuilder::new(log.history.get_last());
            for (kind_index, length, period) in frames {
                let kind = if kind_index == 0 { FrameKind::ImportChunk } else { FrameKind::Commit };
                let length = length >> (kind_index % 8);
                let payload = build_payload(0, period).into_iter().cycle().take(length);
                builder.append_with(kind, |output| output.extend(payload));
            }
            let group = log.write_batch(builder.take_batch()).unwrap();
            log.opened.witness.record(&[group]).unwrap();
        }
        log.recover(&file_system.simulate_power_loss());
    }
}
