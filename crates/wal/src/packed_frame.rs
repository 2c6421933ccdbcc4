//! A **packed frame** holds consecutive frames, compressed together. Segments and replication
//! streams can have one instead of those **plain** frames.
//!
//! ```text
//! header: PACKED_CODE, and the position of the last frame
//! checksum of the rest: u64 | previous LSN: u64 | previous running checksum: u64 | Zstandard frame
//! ```
//!
//! The Zstandard frame holds `kind: u8 | payload length: u24 | payload` of each frame. A reader
//! computes their LSNs and running checksums, which must end at the position in the header.

use std::cell::RefCell;

use bytes::{Buf, BufMut, Bytes};
use xxhash_rust::xxh3::xxh3_64;
use zstd::bulk::{Compressor, Decompressor};
use zstd::zstd_safe::{CParameter, ParamSwitch, compress_bound};

use crate::frame::{Header, MAX_PACKED_BYTES, PACKED_CODE};
use crate::{
    BatchBuilder, FRAME_HEADER_BYTES, FrameBatch, FrameError, FrameKind, LogPosition,
    MAX_PAYLOAD_BYTES,
};

/// With Huffman coding, the output is 2 to 7% longer than at level 1, in three quarters of the time.
const COMPRESSION_LEVEL: i32 = -2;
const CHECKED_OFFSET: usize = FRAME_HEADER_BYTES + size_of::<u64>();
const CONTENTS_OFFSET: usize = CHECKED_OFFSET + 2 * size_of::<u64>();
/// Every reader pays for decompression, so packing must save this fraction.
const MIN_SAVING_DIVISOR: usize = 16;

/// Returns whether the frame at the start of `bytes` is packed.
#[inline]
pub(crate) fn is_packed(bytes: &[u8]) -> bool {
    bytes.first() == Some(&PACKED_CODE)
}

/// Returns the unverified positions before and at the end of the packed frame that starts `bytes`.
pub(crate) fn peek_positions(bytes: &[u8]) -> Option<[LogPosition; 2]> {
    let header = Header::verify(bytes.first_chunk().filter(|_| is_packed(bytes))?)?;
    let mut fields = bytes.get(CHECKED_OFFSET..CONTENTS_OFFSET)?;
    let positions = [
        (fields.get_u64_le(), fields.get_u64_le()),
        (header.lsn, header.checksum),
    ];
    Some(positions.map(|(lsn, checksum)| LogPosition { lsn, checksum }))
}

/// The reused state of compression.
pub(crate) struct Encoder {
    compressor: Compressor<'static>,
    contents: Vec<u8>,
    output: Vec<u8>,
}

impl Encoder {
    pub fn new() -> Self {
        let mut compressor = Compressor::new(COMPRESSION_LEVEL).expect("the level is valid");
        (compressor.set_parameter(CParameter::LiteralCompressionMode(ParamSwitch::Enable)))
            .expect("the parameter is valid");
        Self {
            compressor,
            contents: Vec::new(),
            output: Vec::new(),
        }
    }

    /// Returns the packed frame of `frames`, unless it saves too little. `frames` have at most
    /// [`MAX_PACKED_BYTES`], and no epoch.
    pub fn encode(&mut self, frames: &FrameBatch) -> Option<Bytes> {
        self.contents.clear();
        for frame in frames {
            (self.contents).put_u32_le(frame.kind as u32 | (frame.payload.len() as u32) << 8);
            self.contents.extend_from_slice(frame.payload);
        }
        self.output.clear();
        (self.output).reserve(compress_bound(self.contents.len()));
        (self
            .compressor
            .compress_to_buffer(&self.contents, &mut self.output))
        .expect("the output has room for the worst case");
        let length = CONTENTS_OFFSET + self.output.len();
        if length > frames.get_length() - frames.get_length() / MIN_SAVING_DIVISOR {
            return None;
        }

        let (previous, last) = (frames.get_previous(), frames.get_last());
        let header = Header {
            code: PACKED_CODE,
            payload_length: length - FRAME_HEADER_BYTES,
            lsn: last.lsn,
            checksum: last.checksum,
        };
        let mut bytes = Vec::with_capacity(length);
        bytes.put_slice(&header.encode());
        bytes.put_u64_le(0);
        bytes.put_u64_le(previous.lsn);
        bytes.put_u64_le(previous.checksum);
        bytes.put_slice(&self.output);
        let checksum = xxh3_64(&bytes[CHECKED_OFFSET..]);
        bytes[FRAME_HEADER_BYTES..CHECKED_OFFSET].copy_from_slice(&checksum.to_le_bytes());
        Some(bytes.into())
    }
}

/// The reused state of decompression.
#[derive(Default)]
struct Decoder {
    decompressor: Decompressor<'static>,
    contents: Vec<u8>,
}

thread_local! {
    static DECODER: RefCell<Decoder> = RefCell::default();
}

/// Verifies that `bytes` starts with a packed frame that follows `previous`. Returns its frames,
/// which keep it as their packed form, and its length.
pub(crate) fn unpack_frames(
    previous: LogPosition,
    bytes: &[u8],
) -> Result<(FrameBatch, usize), FrameError> {
    let previous_lsn = previous.lsn;
    let (header, rest) = Header::take(previous_lsn, bytes)?;
    let lsn = header.lsn;
    if lsn <= previous_lsn {
        return Err(FrameError::UnexpectedLsn { previous_lsn, lsn });
    }
    let payload =
        (rest.get(..header.payload_length)).ok_or(FrameError::Incomplete { previous_lsn })?;
    let mismatch = FrameError::PackedChecksumMismatch {
        first_lsn: previous_lsn + 1,
        last_lsn: lsn,
    };
    let (checksum, checked) = payload.split_first_chunk().ok_or(mismatch)?;
    if u64::from_le_bytes(*checksum) != xxh3_64(checked) {
        return Err(mismatch);
    }
    let bytes = &bytes[..FRAME_HEADER_BYTES + payload.len()];
    // A row value can pass the checks above, but cannot hold the running checksum of `previous`.
    let [start, last] = peek_positions(bytes).ok_or(mismatch)?;
    if start != previous {
        return Err(mismatch);
    }
    let compressed = bytes.get(CONTENTS_OFFSET..).ok_or(mismatch)?;
    let frames = DECODER.with_borrow_mut(
        |Decoder {
             decompressor,
             contents,
         }| {
            contents.clear();
            contents.reserve_exact(MAX_PACKED_BYTES);
            (decompressor.decompress_to_buffer(compressed, contents)).map_err(|_| mismatch)?;
            rebuild_frames(previous, contents).map_err(|error| error.unwrap_or(mismatch))
        },
    )?;
    if last != frames.get_last() || bytes.len() > frames.get_length() {
        return Err(mismatch);
    }
    Ok((
        frames.with_packed_frame(Bytes::copy_from_slice(bytes)),
        bytes.len(),
    ))
}

/// Returns the frames that have `contents` and follow `previous`. The error is `None` for a wrong length.
fn rebuild_frames(
    previous: LogPosition,
    mut contents: &[u8],
) -> Result<FrameBatch, Option<FrameError>> {
    let mut builder = BatchBuilder::with_capacity(previous, contents.len() * 5 / 4);
    while !contents.is_empty() {
        let code_and_length = contents.try_get_u32_le().map_err(|_| None)?;
        let (code, length) = (code_and_length as u8, code_and_length as usize >> 8);
        let payload = contents.split_off(..length);
        let payload = payload
            .filter(|_| length <= MAX_PAYLOAD_BYTES)
            .ok_or(None)?;
        let lsn = builder.get_last().lsn + 1;
        let kind = FrameKind::from_code(code).ok_or(FrameError::UnknownKind { lsn, code })?;
        builder.append(kind, &[payload]);
    }
    Ok(builder.take_batch())
}
