//! The payload of each kind of frame, and the summary that binds a commit to its chain.

use waybill_wal::{BatchBuilder, Frame, FrameKind, LogPosition, Lsn, MAX_PAYLOAD_BYTES};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Decoder, FormatError, append_bytes, append_varint};

const HAS_ID: u8 = 1;
const HAS_IMPORT: u8 = 2;
const HAS_CHUNKS: u8 = 4;
const HAS_CONFLICT: u8 = 8;
const HAS_USER: u8 = 16;
const IS_MAINTENANCE: u8 = 64;

/// The fingerprint that `COMMIT.RESOLVE` logs for an id that must never commit.
pub const FENCED_FINGERPRINT: [u8; 8] = [0; 8];

/// The most record bytes in one import frame.
pub const MAX_IMPORT_CHUNK_BYTES: usize = MAX_PAYLOAD_BYTES - size_of::<u64>();

/// The contents of a frame. Records and memberships stay encoded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Payload<'a> {
    /// An empty `membership` starts a history that has no members yet.
    Epoch {
        header: EpochHeader,
        membership: &'a [u8],
    },
    Commit {
        header: CommitHeader<'a>,
        records: &'a [u8],
    },
    CommitChunk(&'a [u8]),
    ImportBegin,
    ImportChunk {
        import_id: u64,
        chunk: &'a [u8],
    },
    ImportAbort {
        import_id: u64,
    },
    Membership(&'a [u8]),
    Barrier,
    /// A barrier frame with a payload: the committed rows from `min_version` on age from `uptime_ms`.
    Delay {
        min_version: Lsn,
        uptime_ms: u64,
    },
}

impl<'a> Payload<'a> {
    #[inline]
    pub fn decode(frame: &Frame<'a>) -> Result<Self, FormatError> {
        let mut decoder = Decoder(frame.payload);
        Ok(match frame.kind {
            FrameKind::Epoch => Self::Epoch {
                header: EpochHeader {
                    id: decoder.take_u64()?,
                    term: decoder.take_u64()?,
                    commit_id_retention_ms: decoder.take_u64()?,
                },
                membership: decoder.0,
            },
            FrameKind::Commit => Self::Commit {
                header: CommitHeader::decode(&mut decoder)?,
                records: decoder.0,
            },
            FrameKind::CommitChunk => Self::CommitChunk(decoder.0),
            FrameKind::ImportBegin => Self::ImportBegin,
            FrameKind::ImportChunk => Self::ImportChunk {
                import_id: decoder.take_u64()?,
                chunk: decoder.0,
            },
            FrameKind::ImportAbort => Self::ImportAbort {
                import_id: decoder.take_u64()?,
            },
            FrameKind::Membership => Self::Membership(decoder.0),
            FrameKind::Barrier if decoder.0.is_empty() => Self::Barrier,
            FrameKind::Barrier => Self::Delay {
                min_version: decoder.take_u64()?,
                uptime_ms: decoder.take_u64()?,
            },
        })
    }

    /// Appends one frame with this payload, and returns its LSN.
    #[inline]
    pub fn append_to(&self, builder: &mut BatchBuilder) -> Lsn {
        match *self {
            Self::Epoch { header, membership } => {
                let fields = [header.id, header.term, header.commit_id_retention_ms];
                let fields = fields.map(u64::to_le_bytes);
                builder.append(FrameKind::Epoch, &[fields.as_flattened(), membership])
            }
            Self::Commit { header, records } => builder.append_with(FrameKind::Commit, |output| {
                header.encode(output);
                output.extend_from_slice(records);
            }),
            Self::CommitChunk(chunk) => builder.append(FrameKind::CommitChunk, &[chunk]),
            Self::ImportBegin => builder.append(FrameKind::ImportBegin, &[]),
            Self::ImportChunk { import_id, chunk } => {
                builder.append(FrameKind::ImportChunk, &[&import_id.to_le_bytes(), chunk])
            }
            Self::ImportAbort { import_id } => {
                builder.append(FrameKind::ImportAbort, &[&import_id.to_le_bytes()])
            }
            Self::Membership(membership) => builder.append(FrameKind::Membership, &[membership]),
            Self::Barrier => builder.append(FrameKind::Barrier, &[]),
            Self::Delay {
                min_version,
                uptime_ms,
            } => builder.append(
                FrameKind::Barrier,
                &[&min_version.to_le_bytes(), &uptime_ms.to_le_bytes()],
            ),
        }
    }
}

/// Appends a commit, chained if it exceeds one frame. Returns the LSN at which `records` start and
/// the commit LSN.
#[inline]
pub fn append_commit(
    builder: &mut BatchBuilder,
    mut header: CommitHeader<'_>,
    mut records: &[u8],
) -> (Lsn, Lsn) {
    let first_lsn = builder.get_last().lsn + 1;
    if records.len() > MAX_PAYLOAD_BYTES - CommitHeader::MAX_BYTES {
        for chunk in std::mem::take(&mut records).chunks(MAX_PAYLOAD_BYTES) {
            Payload::CommitChunk(chunk).append_to(builder);
            match &mut header.chunks {
                Some(summary) => summary.add_frame(builder.get_last()),
                None => header.chunks = Some(ChainSummary::new(builder.get_last())),
            }
        }
    }
    let commit_lsn = Payload::Commit { header, records }.append_to(builder);
    (first_lsn, commit_lsn)
}

/// The part of an epoch frame's payload that precedes its membership.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EpochHeader {
    pub id: u64,
    pub term: u64,
    /// Logged so that all nodes remember commit ids for as long as the primary does.
    pub commit_id_retention_ms: u64,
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
    /// The index of the operation that has conflicted. The frame then has no records, and only
    /// keeps `id` from committing with that fingerprint.
    pub conflict_index: Option<u64>,
    /// Whether no client has sent the commit, which then changes only indexes.
    pub is_maintenance: bool,
    /// The name of the user that has sent the commit. Each user has its own ids.
    pub user: Option<&'a [u8]>,
}

impl<'a> CommitHeader<'a> {
    /// Returns the LSN of the first frame of the transaction that commits at `commit_lsn`.
    pub fn get_first_lsn(&self, commit_lsn: Lsn) -> Lsn {
        (self.import.or(self.chunks)).map_or(commit_lsn, |chain| chain.first_lsn)
    }

    /// Returns whether the frame only records that its id has not committed.
    pub fn is_rejection(&self) -> bool {
        self.conflict_index.is_some()
            || (self.id).is_some_and(|(_, fingerprint)| *fingerprint == FENCED_FINGERPRINT)
    }

    /// An upper bound of the encoded length.
    const MAX_BYTES: usize = 320;

    #[inline]
    fn encode(&self, output: &mut Vec<u8>) {
        output.push(
            self.id.map_or(0, |_| HAS_ID)
                | self.import.map_or(0, |_| HAS_IMPORT)
                | self.chunks.map_or(0, |_| HAS_CHUNKS)
                | if self.is_maintenance {
                    IS_MAINTENANCE
                } else {
                    0
                }
                | self.conflict_index.map_or(0, |_| HAS_CONFLICT)
                | self.user.map_or(0, |_| HAS_USER),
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
        if let Some(conflict_index) = self.conflict_index {
            append_varint(output, conflict_index);
        }
        if let Some(user) = self.user {
            append_bytes(output, user);
        }
    }

    #[inline]
    fn decode(decoder: &mut Decoder<'a>) -> Result<Self, FormatError> {
        let flags = decoder.take_byte()?;
        if flags & !(HAS_ID | HAS_IMPORT | HAS_CHUNKS | IS_MAINTENANCE | HAS_CONFLICT | HAS_USER)
            != 0
        {
            return Err(FormatError::invalid(format_args!(
                "unknown commit flags {flags:#04x}"
            )));
        }
        let mut header = Self {
            unix_time_us: decoder.take_u64()?,
            uptime_ms: decoder.take_varint()?,
            is_maintenance: flags & IS_MAINTENANCE != 0,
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
        if flags & HAS_CONFLICT != 0 {
            header.conflict_index = Some(decoder.take_varint()?);
        }
        if flags & HAS_USER != 0 {
            header.user = Some(decoder.take_bytes()?);
        }
        Ok(header)
    }
}

#[cfg(test)]
mod tests {
    use waybill_protocol::limits::{MAX_COMMIT_ID_BYTES, MAX_USER_NAME_BYTES};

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
            conflict_index: Some(u64::MAX),
            is_maintenance: true,
            user: Some(&[b'u'; MAX_USER_NAME_BYTES]),
        };
        let mut bytes = Vec::new();
        header.encode(&mut bytes);
        assert!(bytes.len() <= CommitHeader::MAX_BYTES);
        assert_eq!(CommitHeader::decode(&mut Decoder(&bytes)), Ok(header));
    }
}
