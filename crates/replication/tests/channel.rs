//! Properties of the message encoding.

use bytes::{Buf, BufMut, Bytes};
use proptest::collection::vec;
use proptest::prelude::*;
use waybill_replication::protocol::{
    Channel, CloseReason, DecodeError, Heartbeat, Mark, Message, OutputQueue, PROTOCOL_VERSION,
    Timestamp,
};
use xxhash_rust::xxh3::xxh3_64;

fn generate_message() -> impl Strategy<Value = Message> {
    prop_oneof![
        Just(Message::Frames),
        ".{0,40}".prop_map(|reason| Message::Close(CloseReason::Transient(reason))),
        vec(any::<u64>(), 0..3000).prop_map(|file_offsets| Message::SeedRequest { file_offsets }),
        any::<(u64, Option<(u64, i64)>)>().prop_map(|(quorum_lsn, mark)| {
            let mark = mark.map(|(lsn, time)| Mark {
                lsn,
                time: Timestamp(time),
            });
            Message::Heartbeat(Heartbeat {
                sent_at: Timestamp(3),
                is_serving: true,
                has_quorum: true,
                awaits_follower: false,
                quorum_lsn,
                mark,
            })
        }),
    ]
}

fn generate_attachment_parts() -> impl Strategy<Value = Vec<Bytes>> {
    let length = prop_oneof![0..50usize, 0..40_000usize];
    vec(
        length.prop_map(|length| (0..length).map(|index| (index % 251) as u8).collect()),
        0..3,
    )
}

/// Returns a message with valid checksums around arbitrary fields.
fn encode_raw_message(version: u32, attachment_length: u32, body: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::new();
    for field in [
        version,
        body.len() as u32,
        attachment_length,
        xxh3_64(body) as u32,
    ] {
        bytes.put_u32_le(field);
    }
    bytes.put_u32_le(xxh3_64(&bytes) as u32);
    bytes.put_slice(body);
    bytes
}

fn decode_first(
    mut channel: Channel,
    bytes: &[u8],
) -> Result<Option<(Message, Bytes)>, DecodeError> {
    channel.input.push_bytes(bytes);
    channel.input.decode_message()
}

proptest! {
    #[test]
    fn any_fragmentation_delivers_same_messages(
        messages in vec((generate_message(), generate_attachment_parts()), 1..6),
        fragment_lengths in vec(prop_oneof![1..30usize, 1..50_000usize], 1..8),
    ) {
        let (mut output, mut input) = (OutputQueue::default(), Channel::for_follower().input);
        for (message, parts) in &messages {
            output.push_message_with_attachment(message, parts.clone());
        }
        let mut decoded = Vec::new();
        let mut fragment_lengths = fragment_lengths.into_iter().cycle();
        while output.has_remaining() {
            let length = fragment_lengths.next().unwrap().min(output.remaining());
            input.push_bytes(&output.copy_to_bytes(length));
            decoded.extend(std::iter::from_fn(|| input.decode_message().unwrap()));
            prop_assert_eq!(input.get_received_bytes(), output.get_sent_bytes());
        }
        let expected = messages.into_iter().map(|(message, parts)| (message, parts.concat().into()));
        prop_assert_eq!(decoded, expected.collect::<Vec<(Message, Bytes)>>());
    }

    #[test]
    fn any_bit_flip_is_checksum_error(message in generate_message(), bit: prop::sample::Index) {
        let mut output = OutputQueue::default();
        output.push_message(&message);
        let mut bytes = output.copy_to_bytes(output.remaining()).to_vec();
        let bit_index = bit.index(bytes.len() * 8);
        bytes[bit_index / 8] ^= 1 << (bit_index % 8);
        let result = decode_first(Channel::for_follower(), &bytes);
        prop_assert!(matches!(result, Err(DecodeError::Checksum(_))));
    }

    #[test]
    fn arbitrary_body_is_message_or_body_error(kind in 0..12u8, rest in vec(any::<u8>(), 0..100)) {
        let bytes = encode_raw_message(PROTOCOL_VERSION, 0, &[&[kind], &rest[..]].concat());
        let result = decode_first(Channel::for_upstream(), &bytes);
        prop_assert!(matches!(result, Ok(Some(_)) | Err(DecodeError::Body(_))));
    }
}

#[test]
fn refuses_other_version_and_oversized_attachment() {
    let other_version = encode_raw_message(PROTOCOL_VERSION + 1, 0, b"");
    assert_eq!(
        decode_first(Channel::for_follower(), &other_version),
        Err(DecodeError::Version(PROTOCOL_VERSION + 1))
    );
    for (channel, length) in [
        (Channel::for_upstream(), 1),
        (Channel::for_follower(), u32::MAX),
    ] {
        let result = decode_first(channel, &encode_raw_message(PROTOCOL_VERSION, length, b""));
        assert!(matches!(result, Err(DecodeError::TooLarge { .. })));
    }
}
