//! Single fields of a frame, for tools that copy the log without replaying it.

use waybill_wal::{Frame, Lsn};

use super::payload::{CommitHeader, Payload};
use crate::Epoch;

/// Returns the wall time of a commit frame in microseconds since the Unix epoch.
pub fn get_commit_time(frame: &Frame<'_>) -> Option<u64> {
    Some(decode_commit_header(frame)?.unix_time_us)
}

/// Returns the uptime of a commit frame: the running time of primaries, which no clock step changes.
pub fn get_commit_uptime_ms(frame: &Frame<'_>) -> Option<u64> {
    Some(decode_commit_header(frame)?.uptime_ms)
}

/// Returns whether `frame` is a commit that the primary has made by itself, to maintain an index.
pub fn is_maintenance_commit(frame: &Frame<'_>) -> bool {
    decode_commit_header(frame).is_some_and(|header| header.is_maintenance)
}

/// Returns the epoch that an epoch frame starts after the frame at `previous_lsn`.
pub fn get_epoch(frame: &Frame<'_>, previous_lsn: Lsn) -> Option<Epoch> {
    match Payload::decode(frame) {
        Ok(Payload::Epoch { header, .. }) => Some(Epoch::new(&header, frame.lsn, previous_lsn)),
        _ => None,
    }
}

/// Returns the id of the epoch that an epoch frame starts.
pub fn get_epoch_id(frame: &Frame<'_>) -> Option<u64> {
    match Payload::decode(frame) {
        Ok(Payload::Epoch { header, .. }) => Some(header.id),
        _ => None,
    }
}

/// Returns the term of the epoch that an epoch frame starts.
pub fn get_epoch_term(frame: &Frame<'_>) -> Option<u64> {
    match Payload::decode(frame) {
        Ok(Payload::Epoch { header, .. }) => Some(header.term),
        _ => None,
    }
}

fn decode_commit_header<'a>(frame: &Frame<'a>) -> Option<CommitHeader<'a>> {
    match Payload::decode(frame) {
        Ok(Payload::Commit { header, .. }) => Some(header),
        _ => None,
    }
}
