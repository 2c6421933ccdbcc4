//! Converts between messages and the bytes of one connection.
//!
//! ```text
//! protocol version | body length | attachment length | body checksum | header checksum
//! body (a postcard-encoded Message) | attachment
//! ```
//!
//! The header fields are little-endian `u32`s; a checksum is the low half of an XXH3-64. No length
//! is used before the header checksum has been verified. The receiver of a message verifies its
//! attachment.
//!
//! The header never changes, so releases with different versions can name each other's.

use std::collections::VecDeque;
use std::io::IoSlice;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use xxhash_rust::xxh3::xxh3_64;

use super::Message;

/// The protocol version of this release. All nodes of a cluster must have the same.
pub const PROTOCOL_VERSION: u32 = 4;

const HEADER_BYTES: usize = 20;
const MAX_BODY_BYTES: usize = 4 << 20;
/// The largest attachment is a manifest. Frames and file chunks stay near 1 MiB.
const MAX_ATTACHMENT_BYTES: usize = 2 << 30;
/// The size of a read whose bytes may belong to several messages. Larger attachments are read
/// directly into an allocation of their exact size, which the log can then cache without waste.
const READ_BYTES: usize = 16 << 10;

/// Why received bytes are not a message. The connection must be closed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// The bytes were damaged in transit.
    #[error("checksum mismatch in a message {0}")]
    Checksum(&'static str),
    /// The peer runs an incompatible release.
    #[error(
        "the peer uses replication protocol version {0}, but this release uses version \
         {PROTOCOL_VERSION}; run the same release on all nodes"
    )]
    Version(u32),
    /// A length exceeds its limit.
    #[error("message too large: body of {body_length} bytes, attachment of {attachment_length}")]
    TooLarge {
        /// The length of the body in bytes.
        body_length: usize,
        /// The length of the attachment in bytes.
        attachment_length: usize,
    },
    /// The body is intact but is not a message.
    #[error("invalid message body: {0}")]
    Body(postcard::Error),
}

/// Both directions of one connection.
#[derive(Debug)]
pub struct Channel {
    /// Takes the bytes received from the peer.
    pub input: Decoder,
    /// Provides the bytes to send to the peer.
    pub output: OutputQueue,
}

impl Channel {
    /// Creates the follower's end of a connection.
    pub fn for_follower() -> Self {
        Self::with_attachment_limit(MAX_ATTACHMENT_BYTES)
    }

    /// Creates the upstream's end of a connection, which accepts no attachments.
    pub fn for_upstream() -> Self {
        Self::with_attachment_limit(0)
    }

    fn with_attachment_limit(max_attachment_bytes: usize) -> Self {
        let input = Decoder {
            buffer: BytesMut::new(),
            partial: None,
            decoded_bytes: 0,
            max_attachment_bytes,
        };
        let output = OutputQueue::default();
        Self { input, output }
    }
}

/// Reassembles messages from received bytes.
#[derive(Debug)]
pub struct Decoder {
    buffer: BytesMut,
    partial: Option<PartialMessage>,
    /// The received bytes that are in neither `buffer` nor the attachment of `partial`.
    decoded_bytes: u64,
    max_attachment_bytes: usize,
}

#[derive(Debug)]
struct PartialMessage {
    message: Message,
    attachment: BytesMut,
    attachment_length: usize,
}

impl Decoder {
    /// Returns non-empty space for the next received bytes.
    pub fn get_receive_buffer(&mut self) -> impl BufMut {
        match &mut self.partial {
            Some(partial) if partial.attachment.len() < partial.attachment_length => {
                let missing_length = partial.attachment_length - partial.attachment.len();
                (&mut partial.attachment).limit(missing_length)
            }
            _ => {
                self.buffer.reserve(READ_BYTES);
                (&mut self.buffer).limit(READ_BYTES)
            }
        }
    }

    /// Returns the number of bytes received since the decoder was created.
    pub fn get_received_bytes(&self) -> u64 {
        let attachment_length = self
            .partial
            .as_ref()
            .map_or(0, |partial| partial.attachment.len());
        self.decoded_bytes + (self.buffer.len() + attachment_length) as u64
    }

    /// Copies received bytes into the decoder.
    pub fn push_bytes(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            let mut buffer = self.get_receive_buffer();
            let (head, rest) = bytes.split_at(bytes.len().min(buffer.remaining_mut()));
            buffer.put_slice(head);
            bytes = rest;
        }
    }

    /// Returns the next message with its attachment, or `None` if more bytes are needed.
    pub fn decode_message(&mut self) -> Result<Option<(Message, Bytes)>, DecodeError> {
        if self.partial.is_none() {
            self.partial = self.decode_body()?;
        }
        let complete = self
            .partial
            .take_if(|partial| partial.attachment.len() == partial.attachment_length);
        self.decoded_bytes += complete
            .as_ref()
            .map_or(0, |partial| partial.attachment_length as u64);
        Ok(complete.map(|partial| (partial.message, partial.attachment.freeze())))
    }

    fn decode_body(&mut self) -> Result<Option<PartialMessage>, DecodeError> {
        let Some((header, rest)) = self.buffer.split_first_chunk::<HEADER_BYTES>() else {
            return Ok(None);
        };
        let mut fields = &header[..];
        let [
            version,
            body_length,
            attachment_length,
            body_checksum,
            header_checksum,
        ] = std::array::from_fn(|_| fields.get_u32_le());
        let (body_length, attachment_length) = (body_length as usize, attachment_length as usize);
        if compute_checksum(&header[..HEADER_BYTES - 4]) != header_checksum {
            return Err(DecodeError::Checksum("header"));
        }
        if version != PROTOCOL_VERSION {
            return Err(DecodeError::Version(version));
        }
        if body_length > MAX_BODY_BYTES || attachment_length > self.max_attachment_bytes {
            return Err(DecodeError::TooLarge {
                body_length,
                attachment_length,
            });
        }
        let Some((body, rest)) = rest.split_at_checked(body_length) else {
            return Ok(None);
        };
        if compute_checksum(body) != body_checksum {
            return Err(DecodeError::Checksum("body"));
        }
        let message = postcard::from_bytes(body).map_err(DecodeError::Body)?;
        let mut attachment = BytesMut::with_capacity(attachment_length);
        attachment.extend_from_slice(&rest[..rest.len().min(attachment_length)]);
        self.buffer
            .advance(HEADER_BYTES + body_length + attachment.len());
        self.decoded_bytes += (HEADER_BYTES + body_length) as u64;
        Ok(Some(PartialMessage {
            message,
            attachment,
            attachment_length,
        }))
    }
}

/// Encoded messages that have not been sent yet. Consume them through [`Buf`].
#[derive(Debug, Default)]
pub struct OutputQueue {
    /// Holds no empty element.
    chunks: VecDeque<Bytes>,
    queued_bytes: usize,
    sent_bytes: u64,
}

impl OutputQueue {
    /// Queues a message without an attachment.
    pub fn push_message(&mut self, message: &Message) {
        self.push_message_with_attachment(message, Vec::new());
    }

    /// Queues a message whose attachment is the concatenation of `parts`, without copying them.
    pub fn push_message_with_attachment(&mut self, message: &Message, parts: Vec<Bytes>) {
        let mut bytes = Vec::with_capacity(64);
        bytes.resize(HEADER_BYTES, 0);
        let mut bytes = postcard::to_extend(message, bytes).expect("a message is serializable");
        let (header, body) = bytes.split_at_mut(HEADER_BYTES);
        let attachment_length: usize = parts.iter().map(Bytes::len).sum();
        let (fields, header_checksum) = header.split_at_mut(HEADER_BYTES - 4);
        let mut unwritten = &mut *fields;
        unwritten.put_u32_le(PROTOCOL_VERSION);
        unwritten.put_u32_le(body.len() as u32);
        unwritten.put_u32_le(attachment_length as u32);
        unwritten.put_u32_le(compute_checksum(body));
        header_checksum.copy_from_slice(&compute_checksum(fields).to_le_bytes());
        self.queued_bytes += bytes.len() + attachment_length;
        self.chunks.push_back(bytes.into());
        self.chunks
            .extend(parts.into_iter().filter(|part| !part.is_empty()));
    }

    /// Returns the number of bytes consumed since the queue was created.
    pub fn get_sent_bytes(&self) -> u64 {
        self.sent_bytes
    }
}

impl Buf for OutputQueue {
    fn remaining(&self) -> usize {
        self.queued_bytes
    }

    fn chunk(&self) -> &[u8] {
        self.chunks.front().map_or(&[], |chunk| chunk)
    }

    fn chunks_vectored<'a>(&'a self, slices: &mut [IoSlice<'a>]) -> usize {
        for (slice, chunk) in slices.iter_mut().zip(&self.chunks) {
            *slice = IoSlice::new(chunk);
        }
        slices.len().min(self.chunks.len())
    }

    fn advance(&mut self, mut count: usize) {
        assert!(
            count <= self.queued_bytes,
            "count {count} exceeds the queued bytes"
        );
        self.queued_bytes -= count;
        self.sent_bytes += count as u64;
        while let Some(chunk) = self.chunks.pop_front_if(|chunk| chunk.len() <= count) {
            count -= chunk.len();
        }
        if let Some(chunk) = self.chunks.front_mut() {
            chunk.advance(count);
        }
    }
}

fn compute_checksum(bytes: &[u8]) -> u32 {
    xxh3_64(bytes) as u32
}
