//! Packed frames are read back exactly, from any LSN, and their damage halts at their first LSN.

use proptest::collection::vec;
use proptest::prelude::*;
use waybill_faultfs::FaultFileSystem;
use waybill_vfs::SealedFormat;
use waybill_wal::{
    BatchBuilder, DatabaseId, FrameBatch, FrameKind, LogOptions, LogPosition, LogSalvager, Lsn,
    Packer, create_log, open_log,
};
use xxhash_rust::xxh3::xxh3_64;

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
    log.opened.writer.set_deferrable(true);
    let batch = build_similar_frames(get_origin(), frame_count);
    let group = log.write_batch(batch.clone()).unwrap();
    log.opened.witness.record(&[group]).unwrap();
    (file_system, log, batch)
}

#[test]
fn only_the_start_of_an_awaited_group_is_packed() -> Result {
    let (file_system, mut log) = TestLog::create_with(0, &OPTIONS);
    for (is_deferrable, percentages) in [(false, 75..95), (true, 0..40)] {
        let initial_bytes = log.opened.log.get_written_bytes();
        log.opened.writer.set_deferrable(is_deferrable);
        let batch = build_similar_frames(log.history.get_last(), 5000);
        let group = log.write_batch(batch.clone())?;
        log.opened.witness.record(&[group])?;
        let written_bytes = log.opened.log.get_written_bytes() - initial_bytes;
        let percentage = 100 * written_bytes / batch.get_length() as u64;
        assert!(percentages.contains(&percentage), "{percentage}");
    }
    assert_eq!(log.recover(&file_system).opened.report.last.lsn, 10_000);
    Ok(())
}

#[test]
fn packed_frames_reach_another_log_unchanged_from_memory_or_disk() -> Result {
    for tail_cache_bytes in [0, 1 << 20] {
        let options = LogOptions {
            tail_cache_bytes,
            ..OPTIONS
        };
        let (source_files, mut source) = TestLog::create_with(0, &options);
        let group = source.write_batch(build_similar_frames(get_origin(), 1000))?;
        source.opened.witness.record(&[group])?;
        let mut cursor = source.opened.log.open_cursor(0)?.unwrap();
        let sent_bytes = cursor.read_batch(usize::MAX).unwrap().list_packed_bytes();

        let options = LogOptions {
            max_plain_group_bytes: usize::MAX,
            ..OPTIONS
        };
        let (target_files, mut target) = TestLog::create_with(0, &options);
        target
            .write_batch(FrameBatch::verify(get_origin(), sent_bytes.concat().into()).unwrap())?;
        let path = &list_segments(&source_files)[0];
        assert!(source_files.read_file(path).unwrap() == target_files.read_file(path).unwrap());
    }
    Ok(())
}

#[test]
fn cursors_share_the_packing_of_what_the_writer_has_left_plain() -> Result {
    let options = LogOptions {
        tail_cache_bytes: 4 << 20,
        ..OPTIONS
    };
    let (_, mut test_log) = TestLog::create_with(0, &options);
    let batch = build_similar_frames(get_origin(), 5000);
    let group = test_log.write_batch(batch.clone())?;
    test_log.opened.witness.record(&[group])?;
    let log = &test_log.opened.log;
    assert!(log.count_plain_bytes(0, usize::MAX) > batch.get_length() / 2);

    let [first_parts, second_parts] = [(); 2].map(|()| {
        log.pack_cached_frames(0, usize::MAX);
        let mut cursor = log.open_cursor(0).unwrap().unwrap();
        cursor.read_batch(usize::MAX).unwrap().list_packed_bytes()
    });
    assert_eq!(log.count_plain_bytes(0, usize::MAX), 0);
    assert!((first_parts.iter().zip(&second_parts)).all(|(a, b)| a.as_ptr() == b.as_ptr()));
    let sent_bytes = first_parts.concat();
    assert!(sent_bytes.len() < batch.get_length() / 2);
    assert_eq!(
        FrameBatch::verify(get_origin(), sent_bytes.into()),
        Ok(batch)
    );
    Ok(())
}

#[test]
fn packed_frame_follows_only_its_own_predecessor() {
    let mut batch = build_similar_frames(get_origin(), 10);
    Packer::default().pack_batch(&mut batch, 0, usize::MAX);
    let other_origin = LogPosition::origin(DatabaseId(1));
    let error = FrameBatch::verify(other_origin, batch.list_packed_bytes().remove(0)).unwrap_err();
    assert_eq!(
        error.to_string(),
        "checksum mismatch in the packed frame with LSNs 1 to 10"
    );
}

#[test]
fn cut_inside_a_packed_frame_discards_its_later_frames() -> Result {
    let (file_system, mut log, batch) = create_packed_log(100);
    let (kept, _) = batch.split_after(40);
    let opened = &mut log.opened;
    (opened.log).cut(kept.get_last(), &mut opened.writer, &mut opened.witness)?;
    log.history = History::default();
    log.history.extend(&kept);
    assert_eq!(
        log.recover(&file_system.clone_disk())
            .opened
            .report
            .last
            .lsn,
        40
    );
    let last = log.commit_frames(&[10; 5])?;
    log.history.assert_matches(&log.opened.log, last);
    let mut salvager = LogSalvager::open(&file_system.to_shared(), DIRECTORY.as_ref())?;
    assert_eq!(
        [0, 40].map(|lsn| salvage_after(&mut salvager, &log, lsn)),
        [40, 45]
    );
    assert_eq!(log.recover(&file_system).opened.report.last, last);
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
    builder.append(FrameKind::Commit, &[&b"parcel ".repeat(9)]);
    builder.append(FrameKind::Commit, &[b"parcel two"]);
    let batch = builder.take_batch();
    let group = opened.writer.write_group(std::slice::from_ref(&batch))?;
    opened.witness.record(&[group])?;

    let segment = file_system.read_file(&list_segments(&file_system)[0]);
    let segment = segment.unwrap();
    assert_eq!(segment[..12], *b"WBSEGMNT\x04\0\0\0");
    let hex: String = (segment[4096..].iter().map(|byte| format!("{byte:02x}"))).collect();
    let expected = [
        "01 020000 0100000000000000 5a5ddee7c4be043a 9adb423d 6162",
        "e0 400000 0300000000000000 e177ded12ffd245b 7f4511da",
        "998fee381aa2aa0d 0100000000000000 5a5ddee7c4be043a",
        "28b52ffd2051fd0000c8 023f0000 70617263656c20 020a0000 70617263656c2074776f 0100d559bc",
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
fn every_bit_flip_in_a_packed_frame_halts_at_its_offset_and_first_lsn() -> Result {
    let (original, mut log, _) = create_packed_log(6);
    let group = log.write_batch(build_similar_frames(log.history.get_last(), 6))?;
    log.opened.witness.record(&[group])?;
    for lsn in [1, 7] {
        let frame = locate_frame(&original, lsn);
        assert_eq!(locate_frame(&original, lsn + 5).offset, frame.offset);
        for bit_index in frame.offset * 8..frame.end_offset * 8 {
            let file_system = original.clone_disk();
            file_system.flip_bit(&frame.path, bit_index);
            let error = expect_halt(&file_system, get_origin()).to_string();
            let expected = format!("at offset {}: cannot read LSN {lsn} ", frame.offset);
            assert!(error.contains(&expected), "bit {bit_index}: {error}");
        }
    }
    Ok(())
}

#[test]
fn salvager_starts_inside_a_packed_frame_also_behind_earlier_damage() -> Result {
    let (file_system, mut log, _) = create_packed_log(100);
    for _ in 0..2 {
        let group = log.write_batch(build_similar_frames(log.history.get_last(), 100))?;
        log.opened.witness.record(&[group])?;
    }
    let damaged = locate_frame(&file_system, 150);
    file_system.flip_bit(&damaged.path, damaged.end_offset * 8 - 1);
    let mut salvager = LogSalvager::open(&file_system.to_shared(), DIRECTORY.as_ref())?;
    salvager.set_search_limit(300);
    for (after_lsn, expected_lsn) in [(0, 100), (5, 100), (150, 150), (200, 300), (250, 300)] {
        assert_eq!(salvage_after(&mut salvager, &log, after_lsn), expected_lsn);
    }
    Ok(())
}

#[test]
fn salvager_ignores_a_frame_in_the_payload_of_a_damaged_one() -> Result {
    let (file_system, mut log, batch) = create_packed_log(10);
    let mut builder = BatchBuilder::new(batch.get_last());
    builder.append(
        FrameKind::Commit,
        &[build_batch(batch.get_last(), &[100]).as_bytes()],
    );
    log.write_batch(builder.take_batch())?;
    let damaged = locate_frame(&file_system, 11);
    file_system.flip_bit(&damaged.path, damaged.offset * 8);
    let mut salvager = LogSalvager::open(&file_system.to_shared(), DIRECTORY.as_ref())?;
    assert_eq!(
        [0, 10].map(|lsn| salvage_after(&mut salvager, &log, lsn)),
        [10, 10]
    );
    Ok(())
}

#[test]
fn salvager_ignores_a_frame_in_a_damaged_payload_behind_fetched_frames() -> Result {
    for frame_count in [1, 10] {
        let (file_system, mut log, batch) = create_packed_log(frame_count);
        let embedded = build_batch(batch.get_last(), &[100]);
        let mut builder = BatchBuilder::new(batch.get_last());
        builder.append(FrameKind::Commit, &[embedded.as_bytes()]);
        log.write_batch(builder.take_batch())?;
        let damaged = locate_frame(&file_system, frame_count + 1);
        file_system.flip_bit(&damaged.path, damaged.offset * 8);
        let mut salvager = LogSalvager::open(&file_system.to_shared(), DIRECTORY.as_ref())?;
        assert_eq!(salvage_after(&mut salvager, &log, frame_count), frame_count);
    }
    Ok(())
}

#[test]
fn salvager_ignores_an_embedded_frame_if_the_last_fetched_header_is_damaged() {
    let (file_system, mut log, fetched) = create_packed_log(1);
    let embedded = build_batch(fetched.get_last(), &[100]);
    let mut builder = BatchBuilder::new(fetched.get_last());
    builder.append(FrameKind::Commit, &[embedded.as_bytes()]);
    log.write_batch(builder.take_batch()).unwrap();
    for damaged in [1, 2].map(|lsn| locate_frame(&file_system, lsn)) {
        file_system.flip_bit(&damaged.path, damaged.offset * 8);
    }
    let mut salvager = LogSalvager::open(&file_system.to_shared(), DIRECTORY.as_ref()).unwrap();
    let salvaged = salvager.read_after(fetched.get_last()).unwrap();
    assert_ne!(
        salvaged.get_last(),
        embedded.get_last(),
        "the salvager returned the embedded frame"
    );
}

#[test]
fn salvager_prefers_an_intact_frame_to_a_header_and_a_frame_in_its_payload() -> Result {
    let (file_system, mut log, fetched) = create_packed_log(1);
    let embedded = build_batch(fetched.get_last(), &[100]);
    let mut builder = BatchBuilder::new(fetched.get_last());
    builder.append(
        FrameKind::Commit,
        &[fetched.as_bytes(), embedded.as_bytes()],
    );
    let (batch, path) = (builder.take_batch(), &list_segments(&file_system)[0]);
    let group = log.write_batch(batch.clone())?;
    log.opened.witness.record(&[group])?;
    overwrite_file(&file_system, path, 4096, &[0; 4096]);
    overwrite_file(&file_system, path, 8192, batch.as_bytes());
    let mut salvager = LogSalvager::open(&file_system.to_shared(), DIRECTORY.as_ref())?;
    salvager.set_search_limit(2);
    assert_eq!(salvager.read_after(fetched.get_last())?, batch);
    Ok(())
}

#[test]
fn salvager_does_not_take_a_frame_with_an_intact_header_for_padding() -> Result {
    let (file_system, mut log) = TestLog::create_with(0, &OPTIONS);
    log.commit_frames(&[100, 6000])?;
    let embedded = build_batch(log.history.get_position(1), &[100]);
    let path = &list_segments(&file_system)[0];
    overwrite_file(&file_system, path, 8192, embedded.as_bytes());
    cut_file(&file_system, WITNESS_PATH.as_ref(), 0);
    let mut salvager = LogSalvager::open(&file_system.to_shared(), DIRECTORY.as_ref())?;
    assert_eq!(salvage_after(&mut salvager, &log, 0), 1);
    Ok(())
}

/// Returns a first frame, the frame after it, and another second frame whose payload ends with that
/// one, from the start of a block if it directly follows the first.
fn build_embedding_frames() -> [FrameBatch; 3] {
    let first = build_batch(get_origin(), &[488]);
    let embedded = build_batch(first.get_last(), &[100]);
    let mut builder = BatchBuilder::new(first.get_last());
    let filler = build_payload(0, 4096 - first.get_length() - 24);
    builder.append(FrameKind::Commit, &[&filler, embedded.as_bytes()]);
    [first, embedded, builder.take_batch()]
}

#[test]
fn salvager_returns_a_frame_behind_a_lost_header_only_up_to_its_search_limit() -> Result {
    let [first, next, _] = build_embedding_frames();
    let (file_system, mut log) = TestLog::create_with(0, &OPTIONS);
    log.opened
        .writer
        .write_group(std::slice::from_ref(&first))?;
    (log.opened.writer).write_group(&[next.clone(), build_batch(next.get_last(), &[100])])?;
    overwrite_file(
        &file_system,
        &list_segments(&file_system)[0],
        4096,
        &[0; 4096],
    );
    cut_file(&file_system, WITNESS_PATH.as_ref(), 0);
    let mut salvager = open_salvager(&file_system);
    assert!(salvager.read_after(first.get_last())?.is_empty());

    salvager.set_search_limit(2);

    assert_eq!(salvager.read_after(first.get_last())?, next);
    assert!(salvager.read_after(next.get_last())?.is_empty());
    Ok(())
}

#[test]
fn salvager_follows_intact_headers_past_a_damaged_payload_without_a_search() -> Result {
    let (file_system, mut log) = TestLog::create_with(0, &OPTIONS);
    log.commit_frames(&[100, 6000, 100])?;
    log.commit_frames(&[100])?;
    let damaged = locate_frame(&file_system, 2);
    file_system.flip_bit(&damaged.path, damaged.end_offset * 8 - 1);
    cut_file(&file_system, WITNESS_PATH.as_ref(), 0);
    let mut salvager = open_salvager(&file_system);
    assert_eq!(
        [0, 2].map(|lsn| salvage_after(&mut salvager, &log, lsn)),
        [1, 4]
    );
    Ok(())
}

#[test]
fn zeroed_start_of_a_frame_is_no_padding_before_a_frame_in_its_payload() -> Result {
    let [first, _, embedding] = build_embedding_frames();
    let (file_system, mut log) = TestLog::create_with(0, &OPTIONS);
    let bytes = [&first.as_bytes()[..], embedding.as_bytes()].concat();
    log.write_batch(FrameBatch::verify(get_origin(), bytes.into()).unwrap())?;
    // All sectors of the block but that of the first frame.
    overwrite_file(
        &file_system,
        &list_segments(&file_system)[0],
        4096 + 512,
        &[0; 4096 - 512],
    );

    let recovered = log.recover(&file_system.clone_disk()).opened.report.last;
    cut_file(&file_system, WITNESS_PATH.as_ref(), 0);
    let salvaged = open_salvager(&file_system).read_after(get_origin())?;

    assert_eq!([recovered, salvaged.get_last()], [embedding.get_last(); 2]);
    Ok(())
}

/// Encodes a packed frame with one frame of the kind 99, from `docs/log-format.md`.
fn encode_unknown_packed_frame(previous: LogPosition) -> Vec<u8> {
    let frame = encode_frame(previous, 99, previous.lsn + 1, &[1; 200]);
    let contents = [&frame[..4], &frame[24..]].concat();
    let mut checked = [previous.lsn, previous.checksum]
        .map(u64::to_le_bytes)
        .concat();
    checked.extend(zstd::bulk::compress(&contents, 1).unwrap());
    let mut bytes = vec![0xe0];
    bytes.extend(&(checked.len() + 8).to_le_bytes()[..3]);
    bytes.extend(&frame[4..20]);
    bytes.extend(&xxh3_64(&bytes).to_le_bytes()[..4]);
    bytes.extend(xxh3_64(&checked).to_le_bytes());
    [bytes, checked].concat()
}

#[test]
fn packed_frame_of_unknown_kind_halts_only_if_it_continues_the_running_checksum() {
    let (original, log, batch) = create_packed_log(10);
    let last = locate_frame(&original, 10);
    let append_frame = |previous| {
        let (file_system, frame) = (original.clone_disk(), encode_unknown_packed_frame(previous));
        let offset = last.end_offset.next_multiple_of(4096);
        overwrite_file(&file_system, &last.path, offset, &frame);
        file_system
    };
    let error = expect_halt(&append_frame(batch.get_last()), get_origin());
    assert!(error.to_string().contains("unknown kind 99"), "{error}");

    // An old row value in a recycled segment can have the LSN, but not the running checksum.
    let file_system = append_frame(LogPosition {
        lsn: 10,
        checksum: 0,
    });
    assert_eq!(log.recover(&file_system).opened.report.last.lsn, 10);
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
                let kind = [FrameKind::ImportChunk, FrameKind::Epoch].get(kind_index as usize);
                let kind = kind.copied().unwrap_or(FrameKind::Commit);
                if kind == FrameKind::Epoch {
                    builder.jump_to(builder.get_last().lsn + period as u64);
                }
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
