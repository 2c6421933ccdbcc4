//! The payloads of epoch and commit frames, and the summary that binds a commit to its chain.

use waybill_wal::{LogPosition, Lsn};
use xxhash_rust::xxh3::{xxh3_64_with_seed, xxh3_128};

use super::{Decoder, FormatError, append_bytes, append_varint};

const HAS_ID: u8 = 1;
const HAS_IMPORT: u8 = 2;
const HAS_CHUNKS: u8 = 4;

/// The fingerprint that `COMMIT.RESOLVE` logs for an id that must never commit.
pub const FENCED_FINGERPRINT: [u8; 8] = [0; 8];

/// Returns the key of a commit id in the commit id table.
#[inline]
pub fn get_commit_id_key(id: &[u8]) -> [u8; 16] {
    xxh3_128(id).to_le_bytes()
}

/// The payload of an epoch frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EpochPayload {
    pub id: u64,
    pub term: u64,
    /// Logged so that all nodes remember commit ids for as long as the primary does.
    pub commit_id_retention_ms: u64,
}

impl EpochPayload {
    /// The encoded length. A membership may follow in the frame.
    pub const LENGTH: usize = 24;

    pub fn encode(&self) -> Vec<u8> {
        [self.id, self.term, self.commit_id_retention_ms]
            .map(u64::to_le_bytes)
            .concat()
    }

    pub fn decode(payload: &[u8]) -> Result<Self, FormatError> {
        let mut decoder = Decoder(payload);
        Ok(Self {
            id: decoder.take_u64()?,
            term: decoder.take_u64()?,
            commit_id_retention_ms: decoder.take_u64()?,
        })
    }
}

/// Identifies the frames of a chain. The sequencer and the replayer compute it independently.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChainSummary {
    /// The LSN of the first frame, which is also the id of an import.
    pub first_lsn: Lsn,
    pub frame_count: u64,
    /// A hash of the running checksums of the frames.
    pub checksum: u64,
}

impl ChainSummary {
    pub fn new(first: LogPosition) -> Self {
        Self {
            first_lsn: first.lsn,
            frame_count: 1,
            checksum: first.checksum,
        }
    }

    pub fn add_frame(&mut self, frame: LogPosition) {
        self.frame_count += 1;
        self.checksum = xxh3_64_with_seed(&frame.checksum.to_le_bytes(), self.checksum);
    }

    fn decode(decoder: &mut Decoder<'_>) -> Result<Self, FormatError> {
        Ok(Self {
            first_lsn: decoder.take_varint()?,
            frame_count: decoder.take_varint()?,
            checksum: decoder.take_u64()?,
        })
    }
}

/// The part of a commit frame's payload that precedes its records.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CommitHeader<'a> {
    pub unix_time_us: u64,
    /// The cumulative uptime of all primaries, by which commit ids expire.
    pub uptime_ms: u64,
    /// The commit id and the fingerprint of its operations.
    pub id: Option<(&'a [u8], &'a [u8; 8])>,
    /// The import that the commit publishes.
    pub import: Option<ChainSummary>,
    /// The directly preceding frames that carry the records of a large commit.
    pub chunks: Option<ChainSummary>,
}

impl<'a> CommitHeader<'a> {
    /// An upper bound of the encoded length.
    pub const MAX_BYTES: usize = 256;

    #[inline]
    pub fn encode(&self, output: &mut Vec<u8>) {
        output.push(
            self.id.map_or(0, |_| HAS_ID)
                | self.import.map_or(0, |_| HAS_IMPORT)
                | self.chunks.map_or(0, |_| HAS_CHUNKS),
        );
        output.extend_from_slice(&self.unix_time_us.to_le_bytes());
        append_varint(output, self.uptime_ms);
        if let Some((id, fingerprint)) = self.id {
            append_bytes(output, id);
            output.extend_from_slice(fingerprint);
        }
        for chain in [self.import, self.chunks].into_iter().flatten() {
            append_varint(output, chain.first_lsn);
            append_varint(output, chain.frame_count);
            output.extend_from_slice(&chain.checksum.to_le_bytes());
        }
    }

    #[inline]
    pub fn decode(decoder: &mut Decoder<'a>) -> Result<Self, FormatError> {
        let flags = decoder.take_byte()?;
        if flags & !(HAS_ID | HAS_IMPORT | HAS_CHUNKS) != 0 {
            return Err(FormatError::invalid(format_args!(
                "unknown commit flags {flags:#04x}"
            )));
        }
        let mut header = Self {
            unix_time_us: decoder.take_u64()?,
            uptime_ms: decoder.take_varint()?,
            ..Self::default()
        };
        if flags & HAS_ID != 0 {
            header.id = Some((decoder.take_bytes()?, decoder.take_array()?));
        }
        if flags & HAS_IMPORT != 0 {
            header.import = Some(ChainSummary::decode(decoder)?);
        }
        if flags & HAS_CHUNKS != 0 {
            header.chunks = Some(ChainSummary::decode(decoder)?);
        }
        Ok(header)
    }
}

#[cfg(test)]
mod tests {
    use waybill_protocol::limits::MAX_COMMIT_ID_BYTES;

    use super::*;

    #[test]
    fn largest_commit_header_fits_bound_and_decodes() {
        let chain = ChainSummary {
            first_lsn: u64::MAX,
            frame_count: u64::MAX,
            checksum: 7,
        };
        let header = CommitHeader {
            unix_time_us: 1,
            uptime_ms: u64::MAX,
            id: Some((&[b'a'; MAX_COMMIT_ID_BYTES], &[2; 8])),
            import: Some(chain),
            chunks: Some(ChainSummary {
                checksum: 8,
                ..chain
            }),
        };
        let mut bytes = Vec::new();
        header.encode(&mut bytes);
        assert!(bytes.len() <= CommitHeader::MAX_BYTES);
        assert_eq!(CommitHeader::decode(&mut Decoder(&bytes)), Ok(header));
    }
}
