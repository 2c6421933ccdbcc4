//! Decides whether a follower's history is a prefix of its upstream's.
//!
//! The running checksum is the proof while the upstream retains the follower's last frame. For
//! older frames the epochs are: one process wrote all frames of an epoch, so two logs that contain
//! the same epoch agree up to the last LSN that both hold of it.

use waybill_engine::Epoch;
use waybill_wal::{DatabaseId, LogPosition, Lsn};

use super::{CloseReason, History};
use crate::Role;

/// What an upstream knows when it examines one follower.
#[derive(Clone, Copy, Debug)]
pub struct UpstreamHistory<'a> {
    /// The role of the upstream.
    pub role: Role,
    /// The database.
    pub database_id: DatabaseId,
    /// The highest term that the upstream has seen.
    pub term: u64,
    /// All epochs of the log, oldest first.
    pub epochs: &'a [Epoch],
    /// The last term whose promotion has accepted the loss of commits, or 0.
    pub accepted_loss_term: u64,
    /// The LSN before the first retained frame.
    pub start_lsn: Lsn,
    /// The last durable LSN.
    pub durable_lsn: Lsn,
    /// The upstream's position at the follower's last LSN, if it is retained.
    pub retained_position: Option<LogPosition>,
}

/// The answer to a follower.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Decision {
    /// Send the frames after this LSN.
    Resume(Lsn),
    /// The follower is empty, or holds a prefix whose next frame is no longer retained.
    Seed,
    /// The upstream is a relay that has not received the follower's last frame yet.
    Postpone,
    /// The follower must stop and keep its data.
    Reject {
        /// The conflict.
        reason: CloseReason,
        /// Whether the conflict proves that the upstream lacks frames or a term that it should have.
        is_upstream_outdated: bool,
    },
}

/// Compares the history of `follower`, or `None` for an empty one, with that of `upstream`.
pub fn decide_handshake(upstream: &UpstreamHistory, follower: Option<&History>) -> Decision {
    let Some(follower) = follower else {
        return Decision::Seed;
    };
    let reject = |reason, is_upstream_outdated| Decision::Reject {
        reason,
        is_upstream_outdated,
    };
    if follower.database_id != upstream.database_id {
        let (follower_id, upstream_id) = (follower.database_id, upstream.database_id);
        return reject(
            CloseReason::Foreign {
                follower_id,
                upstream_id,
            },
            false,
        );
    }
    let is_relay = upstream.role == Role::Follower;
    let follower_log_term = follower.epoch.map_or(0, |epoch| epoch.term);
    // A relay passes on the frames of a new term without a new handshake, which would announce it.
    let (follower_term, upstream_term) = (follower.term.max(follower_log_term), upstream.term);
    if follower_term > upstream_term && !is_relay {
        return reject(
            CloseReason::StaleTerm {
                follower_term,
                upstream_term,
            },
            true,
        );
    }
    let upstream_log_term = upstream.epochs.last().map_or(0, |epoch| epoch.term);
    if follower_log_term > upstream_log_term && is_relay {
        return Decision::Postpone;
    }

    let lsn = follower.position.lsn;
    let epoch_end_lsn = find_epoch_end(upstream.epochs, follower.epoch.map(|epoch| epoch.id));
    // The upstream's log is that of a later primary, which holds every frame that has committed.
    if follower_log_term < upstream_log_term && epoch_end_lsn.is_none_or(|end_lsn| lsn > end_lsn) {
        let accepted_loss_term = upstream.accepted_loss_term;
        let lost_frame = (follower.committed)
            .filter(|frame| frame.is_lost_in(upstream.epochs, Lsn::MAX, accepted_loss_term));
        if let Some(frame) = lost_frame.filter(|_| !is_relay) {
            return reject(CloseReason::Forked { lsn: frame.lsn }, true);
        }
        return reject(
            CloseReason::Diverged {
                epochs: upstream.epochs.to_vec(),
                accepted_loss_term,
            },
            false,
        );
    }
    let reason = if lsn < upstream.start_lsn {
        if epoch_end_lsn.is_some_and(|end_lsn| lsn <= end_lsn) {
            return Decision::Seed;
        }
        CloseReason::Forked { lsn }
    } else if lsn <= upstream.durable_lsn {
        if upstream.retained_position == Some(follower.position) {
            return Decision::Resume(lsn);
        }
        CloseReason::Forked { lsn }
    } else if epoch_end_lsn.is_some_and(|end_lsn| lsn > end_lsn) {
        CloseReason::Forked { lsn }
    } else if is_relay {
        return Decision::Postpone;
    } else {
        CloseReason::Ahead {
            follower_lsn: lsn,
            primary_lsn: upstream.durable_lsn,
        }
    };
    // A promotion may discard frames of earlier terms, but nothing may discard those of this term.
    reject(
        reason,
        follower
            .epoch
            .is_some_and(|epoch| epoch.term >= upstream.term),
    )
}

/// Returns the last LSN that `epochs` allow for the epoch `epoch_id`: `Lsn::MAX` if it is the
/// newest, and `None` if it is unknown.
pub fn find_epoch_end(epochs: &[Epoch], epoch_id: Option<u64>) -> Option<Lsn> {
    let next_index = match epoch_id {
        Some(id) => epochs.iter().rposition(|epoch| epoch.id == id)? + 1,
        None => 0,
    };
    Some(
        epochs
            .get(next_index)
            .map_or(Lsn::MAX, |next| next.previous_lsn),
    )
}
