//! Building, verifying and splitting batches.

use bytes::Bytes;
use proptest::collection::vec;
use proptest::prelude::*;
use waybill_wal::{
    BatchBuilder, DatabaseId, FrameBatch, FrameError, FrameKind, LogPosition, MAX_PAYLOAD_BYTES,
};

use crate::harness::{build_batch, encode_frame, get_origin};

fn verify_bytes(previous: LogPosition, bytes: &[u8]) -> Result<FrameBatch, FrameError> {
    FrameBatch::verify(previous, Bytes::copy_from_slice(bytes))
}

#[test]
fn encodes_the_documented_example() {
    let mut builder = BatchBuilder::new(LogPosition::origin(DatabaseId(1)));
    builder.append(FrameKind::Epoch, &[b"ab"]);
    builder.append(FrameKind::Commit, &[b"hel", b"lo"]);
    let batch = builder.take_batch();
    let hex: String = (batch.as_bytes().iter().map(|byte| format!("{byte:02x}"))).collect();
    assert_eq!(batch.get_previous().checksum, 0x26f2a1148cf52011);
    let expected = [
        "01 020000 0100000000000000 5a5ddee7c4be043a 9adb423d 6162",
        "02 050000 0200000000000000 d4601eca2bf0c9f6 5d7b5dca 68656c6c6f",
    ];
    assert_eq!(hex, expected.concat().replace(' ', ""));
}

#[test]
fn rejects_every_bit_flip() {
    let batch = build_batch(get_origin(), &[0, 40, 300]);
    for bit_index in 0..batch.get_length() * 8 {
        let mut bytes = batch.as_bytes().to_vec();
        bytes[bit_index / 8] ^= 1 << (bit_index % 8);
        let error = verify_bytes(get_origin(), &bytes).unwrap_err();
        assert!(
            matches!(
                error,
                FrameError::InvalidHeader { .. } | FrameError::ChecksumMismatch { .. }
            ),
            "bit {bit_index}: {error}"
        );
    }
}

#[test]
fn rejects_frames_of_another_database_or_history() {
    let batch = build_batch(get_origin(), &[10]);
    let error = verify_bytes(LogPosition::origin(DatabaseId(2)), batch.as_bytes());
    assert_eq!(error, Err(FrameError::ChecksumMismatch { lsn: 1 }));

    let successor = build_batch(batch.get_last(), &[10]);
    let fork = build_batch(get_origin(), &[11]);
    let error = verify_bytes(fork.get_last(), successor.as_bytes());
    assert_eq!(error, Err(FrameError::ChecksumMismatch { lsn: 2 }));
}

#[test]
fn rejects_repeated_frame_and_gap_before_non_epoch_frame() {
    let previous = build_batch(get_origin(), &[1, 1]).get_last();
    for (kind, lsn, is_accepted) in [
        (FrameKind::Commit, 2, false),
        (FrameKind::Commit, 3, true),
        (FrameKind::Commit, 4, false),
        (FrameKind::Epoch, 2, false),
        (FrameKind::Epoch, 1 << 40, true),
    ] {
        let result = verify_bytes(previous, &encode_frame(previous, kind as u8, lsn, b"x"));
        let expected = FrameError::UnexpectedLsn {
            previous_lsn: 2,
            lsn,
        };
        assert_eq!(result.err(), (!is_accepted).then_some(expected));
    }
}

#[test]
fn rejects_oversized_payload_and_unknown_kind() {
    let oversized = encode_frame(get_origin(), 2, 1, &[1; MAX_PAYLOAD_BYTES + 1]);
    let error = verify_bytes(get_origin(), &oversized).unwrap_err();
    assert_eq!(error, FrameError::InvalidHeader { previous_lsn: 0 });

    let error = verify_bytes(get_origin(), &encode_frame(get_origin(), 99, 1, b"x")).unwrap_err();
    assert_eq!(error, FrameError::UnknownKind { lsn: 1, code: 99 });
}

#[test]
fn small_verified_batch_does_not_pin_its_receive_buffer() {
    let batch = build_batch(get_origin(), &[100]);
    let buffer = Bytes::from([&batch.as_bytes()[..], &[0; 1 << 20]].concat());
    let verified = FrameBatch::verify(get_origin(), buffer.slice(..batch.get_length())).unwrap();
    assert_eq!(verified, batch);
    assert!(buffer.is_unique());
}

#[test]
#[should_panic(expected = "cannot follow the gap")]
fn builder_refuses_commit_after_jump() {
    let mut builder = BatchBuilder::new(get_origin());
    builder.jump_to(100);
    builder.append(FrameKind::Commit, &[]);
}

proptest! {
    #[test]
    fn builder_matches_the_specified_encoding(payloads in vec(vec(any::<u8>(), 0..400), 0..8)) {
        let mut builder = BatchBuilder::new(get_origin());
        let mut expected = Vec::new();
        for payload in &payloads {
            let previous = builder.get_last();
            let (head, tail) = payload.split_at(payload.len() / 3);
            let lsn = builder.append(FrameKind::ImportChunk, &[head, tail]);
            expected.extend(encode_frame(previous, 5, lsn, payload));
        }
        let batch = builder.take_batch();
        prop_assert_eq!(&verify_bytes(get_origin(), &expected)?, &batch);
        prop_assert!(batch.iter().map(|frame| frame.payload).eq(&payloads));
    }

    #[test]
    fn verifies_a_prefix_only_at_a_frame_boundary(
        lengths in vec(0..100usize, 1..8),
        cut: prop::sample::Index,
    ) {
        let batch = build_batch(get_origin(), &lengths);
        let length = cut.index(batch.get_length());
        let (head, _) = batch.split_at_length(length);
        let expected = if head.get_length() == length {
            Ok(head)
        } else {
            Err(FrameError::Incomplete { previous_lsn: head.get_last().lsn })
        };
        prop_assert_eq!(verify_bytes(get_origin(), &batch.as_bytes()[..length]), expected);
    }

    #[test]
    fn both_halves_of_a_split_verify(lengths in vec(0..100usize, 0..8), lsn in 0..10u64) {
        let batch = build_batch(get_origin(), &lengths);
        let (head, tail) = batch.split_after(lsn);
        prop_assert_eq!(head.get_last().lsn, lsn.min(batch.get_last().lsn));
        prop_assert_eq!(tail.get_last(), batch.get_last());
        prop_assert_eq!(&verify_bytes(get_origin(), head.as_bytes())?, &head);
        prop_assert_eq!(&verify_bytes(head.get_last(), tail.as_bytes())?, &tail);
    }

    #[test]
    fn rejects_arbitrary_bytes(bytes in vec(any::<u8>(), 1..200)) {
        prop_assert!(verify_bytes(get_origin(), &bytes).is_err());
    }
}
