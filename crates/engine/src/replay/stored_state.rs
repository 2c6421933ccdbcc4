//! The encoding of [`CheckpointMetadata`]: [`MAGIC`], and a Protocol Buffers message. A tag is never
//! reused. Manifest versions 1 and 2 have a postcard layout instead.

use std::collections::BTreeSet;

use prost::Message;
use serde::Deserialize;
use waybill_wal::{LogPosition, Lsn};

use super::{CheckpointMetadata, CommitIdExpiry, Epoch, PendingPurge, PendingPurges, ReplayState};
use crate::LoggedMembership;
use crate::catalog::{Catalog, PostcardCatalog, StoredCatalog};
use crate::format::FormatError;
use crate::membership::LegacyMembership;

/// The postcard layout begins with an LSN as a varint, which is shorter than this.
const MAGIC: [u8; 8] = [0xff; 8];

#[derive(Message)]
struct StoredMetadata {
    #[prost(message, required, tag = "1")]
    position: StoredPosition,
    #[prost(uint64, tag = "2")]
    commit_lsn: u64,
    #[prost(message, required, tag = "3")]
    catalog: StoredCatalog,
    /// Postcard.
    #[prost(bytes = "vec", tag = "4")]
    epochs: Vec<u8>,
    #[prost(uint64, tag = "5")]
    membership_lsn: u64,
    /// As in a frame.
    #[prost(bytes = "vec", tag = "6")]
    membership: Vec<u8>,
    /// Postcard.
    #[prost(bytes = "vec", tag = "7")]
    commit_ids: Vec<u8>,
    /// Postcard.
    #[prost(bytes = "vec", tag = "8")]
    commit_times: Vec<u8>,
    #[prost(uint64, repeated, tag = "9")]
    open_imports: Vec<u64>,
    #[prost(message, required, tag = "10")]
    replay_after: StoredPosition,
    #[prost(message, repeated, tag = "16")]
    purges: Vec<PendingPurge>,
}

#[derive(Message)]
struct StoredPosition {
    #[prost(uint64, tag = "1")]
    lsn: u64,
    #[prost(fixed64, tag = "2")]
    checksum: u64,
}

impl From<LogPosition> for StoredPosition {
    fn from(LogPosition { lsn, checksum }: LogPosition) -> Self {
        Self { lsn, checksum }
    }
}

impl From<StoredPosition> for LogPosition {
    fn from(StoredPosition { lsn, checksum }: StoredPosition) -> Self {
        Self { lsn, checksum }
    }
}

/// All that manifest version 1 has.
#[derive(Deserialize)]
struct PostcardMetadata {
    position: LogPosition,
    commit_lsn: Lsn,
    catalog: PostcardCatalog,
    epochs: Vec<Epoch>,
    membership: Option<(Lsn, LegacyMembership)>,
    commit_ids: CommitIdExpiry,
    open_imports: Vec<Lsn>,
    replay_after: LogPosition,
}

impl From<postcard::Error> for FormatError {
    fn from(error: postcard::Error) -> Self {
        Self::invalid(error)
    }
}

impl CheckpointMetadata {
    pub fn encode(&self) -> Vec<u8> {
        const REASON: &str = "checkpoint metadata is serializable";
        let state = &self.state;
        let (membership_lsn, membership) = (state.membership.as_ref())
            .map(|logged| (logged.lsn, logged.membership.encode()))
            .unwrap_or_default();
        let stored = StoredMetadata {
            position: state.position.into(),
            commit_lsn: state.commit_lsn,
            catalog: state.catalog.as_ref().into(),
            epochs: postcard::to_stdvec(&state.epochs).expect(REASON),
            membership_lsn,
            membership,
            commit_ids: postcard::to_stdvec(&state.commit_ids).expect(REASON),
            commit_times: postcard::to_stdvec(&state.commit_times).expect(REASON),
            open_imports: self.open_imports.clone(),
            replay_after: self.replay_after.into(),
            purges: state.purges.0.clone(),
        };
        [&MAGIC[..], &stored.encode_to_vec()].concat()
    }

    pub(crate) fn decode_bytes(bytes: &[u8]) -> Result<Self, FormatError> {
        let Some(message) = bytes.strip_prefix(&MAGIC) else {
            return Self::decode_postcard(bytes);
        };
        let stored = StoredMetadata::decode(message).map_err(FormatError::invalid)?;
        let state = ReplayState {
            position: stored.position.into(),
            commit_lsn: stored.commit_lsn,
            catalog: Catalog::try_from(stored.catalog)?.into(),
            epochs: postcard::from_bytes(&stored.epochs)?,
            membership: LoggedMembership::decode(stored.membership_lsn, &stored.membership)?,
            commit_ids: postcard::from_bytes(&stored.commit_ids)?,
            commit_times: postcard::from_bytes(&stored.commit_times)?,
            purges: PendingPurges(stored.purges),
        };
        Ok(Self {
            state,
            open_imports: stored.open_imports,
            replay_after: stored.replay_after.into(),
        })
    }

    fn decode_postcard(bytes: &[u8]) -> Result<Self, FormatError> {
        let (stored, rest): (PostcardMetadata, _) = postcard::take_from_bytes(bytes)?;
        let ((commit_times, patched_tables), rest): ((_, BTreeSet<_>), _) = match rest {
            [] => Default::default(),
            rest => postcard::take_from_bytes(rest)?,
        };
        let membership = match stored.membership {
            Some((lsn, legacy)) => Some(LoggedMembership {
                lsn,
                membership: legacy.convert(rest)?,
            }),
            None => None,
        };
        let state = ReplayState {
            position: stored.position,
            commit_lsn: stored.commit_lsn,
            catalog: stored.catalog.into_catalog(&patched_tables)?.into(),
            epochs: stored.epochs,
            membership,
            commit_ids: stored.commit_ids,
            commit_times,
            purges: PendingPurges::default(),
        };
        Ok(Self {
            state,
            open_imports: stored.open_imports,
            replay_after: stored.replay_after,
        })
    }
}
