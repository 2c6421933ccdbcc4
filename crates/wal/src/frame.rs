//! The frame: the unit of checksumming and of LSN assignment.
//!
//! ```text
//! kind: u8 | payload length: u24 | LSN: u64 | running checksum: u64 | header checksum: u32 | payload
//! ```
//!
//! The header has its own checksum so that a length is never trusted before it is verified.

use bytes::{Buf, BufMut};
use xxhash_rust::xxh3::xxh3_64;

use crate::{LogPosition, Lsn};

/// The largest payload of one frame.
pub const MAX_PAYLOAD_BYTES: usize = 64 * 1024;

/// The length of a frame header.
pub const FRAME_HEADER_BYTES: usize = 24;

/// The length of the part of a header that the header checksum covers.
const HEADER_BODY_BYTES: usize = FRAME_HEADER_BYTES - size_of::<u32>();

/// The code of a [packed frame](crate::packed_frame), which is no kind.
pub(crate) const PACKED_CODE: u8 = 0xe0;

/// The limit on the total length of the frames in a packed frame, and so on its own length.
pub(crate) const MAX_PACKED_BYTES: usize = 120 << 10;

const _: () = assert!(MAX_PAYLOAD_BYTES < MAX_PACKED_BYTES && MAX_PACKED_BYTES < 1 << 24);

/// The meaning of a frame's payload. In a segment, the code 0 marks padding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[repr(u8)]
pub enum FrameKind {
    /// A primary started. The only kind that may follow an LSN gap.
    Epoch = 1,
    /// A transaction takes effect.
    Commit = 2,
    /// A leading part of a transaction that exceeds one frame.
    CommitChunk = 3,
    /// An import opened.
    ImportBegin = 4,
    /// A part of an open import.
    ImportChunk = 5,
    /// An open import was discarded.
    ImportAbort = 6,
    /// The voting members changed.
    Membership = 7,
    /// Has no effect. Its commit proves that its writer was still the primary.
    Barrier = 8,
}

impl FrameKind {
    /// Returns the name that tools print.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Epoch => "epoch",
            Self::Commit => "commit",
            Self::CommitChunk => "commit_chunk",
            Self::ImportBegin => "import_begin",
            Self::ImportChunk => "import_chunk",
            Self::ImportAbort => "import_abort",
            Self::Membership => "membership",
            Self::Barrier => "barrier",
        }
    }

    pub(crate) fn from_code(code: u8) -> Option<Self> {
        Some(match code {
            1 => Self::Epoch,
            2 => Self::Commit,
            3 => Self::CommitChunk,
            4 => Self::ImportBegin,
            5 => Self::ImportChunk,
            6 => Self::ImportAbort,
            7 => Self::Membership,
            8 => Self::Barrier,
            _ => return None,
        })
    }
}

/// Why some bytes are not the frame that follows a given position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FrameError {
    /// The input ends before the end of the frame.
    #[error("the data ends inside the frame after LSN {previous_lsn}")]
    Incomplete {
        /// The LSN of the last valid frame.
        previous_lsn: Lsn,
    },
    /// The header is damaged, or the bytes are not a header.
    #[error("header checksum mismatch in the frame after LSN {previous_lsn}")]
    InvalidHeader {
        /// The LSN of the last valid frame.
        previous_lsn: Lsn,
    },
    /// An intact header belongs to another part of the log.
    #[error("found a frame with LSN {lsn} after LSN {previous_lsn}")]
    UnexpectedLsn {
        /// The LSN of the last valid frame.
        previous_lsn: Lsn,
        /// The LSN in the header.
        lsn: Lsn,
    },
    /// A packed frame is damaged, or belongs to another history.
    #[error("checksum mismatch in the packed frame with LSNs {first_lsn} to {last_lsn}")]
    PackedChecksumMismatch {
        /// The LSN after that of the last valid frame.
        first_lsn: Lsn,
        /// The LSN in the header.
        last_lsn: Lsn,
    },
    /// The payload is damaged, or the frame belongs to another history.
    #[error("checksum mismatch in the frame with LSN {lsn}")]
    ChecksumMismatch {
        /// The LSN in the header.
        lsn: Lsn,
    },
    /// The frame is intact, so another release wrote it. It must never be skipped or trimmed.
    #[error("the intact frame with LSN {lsn} has the unknown kind {code}")]
    UnknownKind {
        /// The LSN in the header.
        lsn: Lsn,
        /// The kind in the header.
        code: u8,
    },
}

/// A verified frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Frame<'a> {
    /// The log sequence number.
    pub lsn: Lsn,
    /// The meaning of `payload`.
    pub kind: FrameKind,
    /// The running checksum through this frame.
    pub checksum: u64,
    /// At most [`MAX_PAYLOAD_BYTES`] bytes.
    pub payload: &'a [u8],
}

impl<'a> Frame<'a> {
    /// Returns the position of this frame.
    #[inline]
    pub fn get_position(&self) -> LogPosition {
        LogPosition {
            lsn: self.lsn,
            checksum: self.checksum,
        }
    }

    /// Returns the encoded length, header included.
    #[inline]
    pub fn get_length(&self) -> usize {
        FRAME_HEADER_BYTES + self.payload.len()
    }

    /// Appends the encoded frame, as a [`FrameBatch`](crate::FrameBatch) holds it.
    #[inline]
    pub(crate) fn encode(&self, output: &mut Vec<u8>) {
        let header = Header {
            code: self.kind as u8,
            payload_length: self.payload.len(),
            lsn: self.lsn,
            checksum: self.checksum,
        };
        output.extend_from_slice(&header.encode());
        output.extend_from_slice(self.payload);
    }

    /// A quick test for a search: returns `false` if `bytes` cannot start the frame after `previous_lsn`.
    #[inline]
    pub(crate) fn may_follow(previous_lsn: Lsn, bytes: &[u8]) -> bool {
        (bytes.first_chunk().map(Header::decode)).is_some_and(|header| {
            header.lsn == previous_lsn + 1 || header.code == FrameKind::Epoch as u8
        })
    }

    /// Verifies that `bytes` starts with the frame that follows `previous`.
    #[inline]
    pub(crate) fn verify(previous: LogPosition, bytes: &'a [u8]) -> Result<Self, FrameError> {
        let previous_lsn = previous.lsn;
        let incomplete = FrameError::Incomplete { previous_lsn };
        let (header, rest) = Header::take(previous_lsn, bytes)?;
        let Header { code, lsn, .. } = header;

        let kind = FrameKind::from_code(code);
        let may_follow_gap = matches!(kind, Some(FrameKind::Epoch) | None);
        if lsn <= previous_lsn || (lsn - previous_lsn > 1 && !may_follow_gap) {
            return Err(FrameError::UnexpectedLsn { previous_lsn, lsn });
        }
        let payload = rest.get(..header.payload_length).ok_or(incomplete)?;
        if Header::new(previous, code, lsn, payload) != header {
            return Err(FrameError::ChecksumMismatch { lsn });
        }
        Ok(Self {
            lsn,
            kind: kind.ok_or(FrameError::UnknownKind { lsn, code })?,
            checksum: header.checksum,
            payload,
        })
    }

    /// Decodes the first frame of `bytes` that were verified before.
    #[inline]
    pub(crate) fn decode_verified(bytes: &'a [u8]) -> Self {
        let (header, rest) = bytes.split_first_chunk().expect("the frame was verified");
        let header = Header::decode(header);
        Self {
            lsn: header.lsn,
            kind: FrameKind::from_code(header.code).expect("the frame was verified"),
            checksum: header.checksum,
            payload: &rest[..header.payload_length],
        }
    }
}

/// The fields of a frame header.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Header {
    pub code: u8,
    pub payload_length: usize,
    pub lsn: Lsn,
    pub checksum: u64,
}

impl Header {
    /// Computes the header of the frame that follows `previous`.
    #[inline]
    pub fn new(previous: LogPosition, code: u8, lsn: Lsn, payload: &[u8]) -> Self {
        // The payload is hashed without the previous checksum, so that the processor can overlap
        // the hashing of consecutive frames. Only this 25-byte hash depends on the predecessor.
        let mut link = [0; 25];
        let mut output = &mut link[..];
        output.put_u64_le(previous.checksum);
        output.put_u64_le(xxh3_64(payload));
        output.put_u64_le(lsn);
        output.put_u8(code);
        Self {
            code,
            payload_length: payload.len(),
            lsn,
            checksum: xxh3_64(&link),
        }
    }

    #[inline]
    pub fn encode(&self) -> [u8; FRAME_HEADER_BYTES] {
        let mut bytes = [0; FRAME_HEADER_BYTES];
        let (body, header_checksum) = bytes.split_at_mut(HEADER_BODY_BYTES);
        let mut output = &mut *body;
        output.put_u32_le(u32::from(self.code) | (self.payload_length as u32) << 8);
        output.put_u64_le(self.lsn);
        output.put_u64_le(self.checksum);
        header_checksum.copy_from_slice(&compute_header_checksum(body));
        bytes
    }

    /// Returns the verified header at the start of `bytes`, and the bytes after it.
    #[inline]
    pub fn take(previous_lsn: Lsn, bytes: &[u8]) -> Result<(Self, &[u8]), FrameError> {
        let (header, rest) =
            (bytes.split_first_chunk()).ok_or(FrameError::Incomplete { previous_lsn })?;
        let header = Self::verify(header).ok_or(FrameError::InvalidHeader { previous_lsn })?;
        Ok((header, rest))
    }

    /// Returns the header if its checksum matches and its length is within the limit.
    #[inline]
    pub fn verify(bytes: &[u8; FRAME_HEADER_BYTES]) -> Option<Self> {
        let (body, header_checksum) = bytes.split_at(HEADER_BODY_BYTES);
        let header = Self::decode(bytes);
        let max_payload_length = match header.code {
            PACKED_CODE => MAX_PACKED_BYTES - FRAME_HEADER_BYTES,
            _ => MAX_PAYLOAD_BYTES,
        };
        (header.payload_length <= max_payload_length
            && compute_header_checksum(body) == header_checksum)
            .then_some(header)
    }

    /// Returns the fields without verifying them.
    #[inline]
    pub fn decode(bytes: &[u8; FRAME_HEADER_BYTES]) -> Self {
        let mut input = &bytes[..];
        let code_and_length = input.get_u32_le();
        Self {
            code: code_and_length as u8,
            payload_length: (code_and_length >> 8) as usize,
            lsn: input.get_u64_le(),
            checksum: input.get_u64_le(),
        }
    }
}

#[inline]
fn compute_header_checksum(body: &[u8]) -> [u8; 4] {
    (xxh3_64(body) as u32).to_le_bytes()
}
