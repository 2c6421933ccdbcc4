//! Holds frames back from replay until they are committed.
//!
//! Only a replayed frame can reach readers or be covered by a checkpoint, and replies wait for the
//! same limit, so this one gate withholds all three. It is open while replication is asynchronous, except for an
//! epoch frame that has no quorum yet.

use std::collections::VecDeque;
use std::sync::Arc;

use waybill_wal::{FrameBatch, FrameKind, Lsn};

use crate::format::payload::Payload;
use crate::replay::ReplayState;
use crate::{Epoch, LoggedMembership};

/// What the appended frames say about who commits them, and the frames that wait for that.
pub(crate) struct QuorumGate {
    /// The epochs of all appended frames, oldest first.
    pub epochs: Arc<Vec<Epoch>>,
    /// The last appended membership.
    pub membership: Option<Arc<LoggedMembership>>,
    /// All frames through this LSN are committed. Not maintained while the gate is open.
    pub quorum_lsn: Lsn,
    held: VecDeque<FrameBatch>,
}

impl QuorumGate {
    /// Continues from a checkpoint, which holds only committed frames.
    pub fn new(state: &ReplayState, stored_quorum_lsn: Lsn) -> Self {
        Self {
            epochs: Arc::new(state.epochs.clone()),
            membership: state.membership.clone().map(Arc::new),
            quorum_lsn: stored_quorum_lsn.max(state.position.lsn),
            held: VecDeque::new(),
        }
    }

    pub fn is_synchronous(&self) -> bool {
        (self.membership.as_ref()).is_some_and(|logged| logged.membership.is_synchronous())
    }

    fn is_open(&self) -> bool {
        self.membership.as_ref().is_none_or(|logged| {
            let membership = &logged.membership;
            // The sync of a sole voter is a quorum, and the legacy formats needed none.
            let needs_quorum = !membership.is_legacy && membership.list_voters().nth(1).is_some();
            !membership.is_synchronous()
                && (!needs_quorum || self.quorum_lsn >= self.get_epoch_lsn())
        })
    }

    fn get_epoch_lsn(&self) -> Lsn {
        self.epochs.last().map_or(0, |epoch| epoch.first_lsn)
    }

    /// Returns the last LSN that may be replayed.
    pub fn get_limit(&self) -> Lsn {
        if self.is_open() {
            Lsn::MAX
        } else {
            self.quorum_lsn
        }
    }

    /// Notes the epochs and memberships in `batch`, before it is appended. Replay reports a frame
    /// that is malformed.
    pub fn record_frames(&mut self, batch: &FrameBatch) {
        let mut last_lsn = batch.get_previous().lsn;
        for frame in batch.iter() {
            let previous_lsn = std::mem::replace(&mut last_lsn, frame.lsn);
            // A primary appends nothing before its epoch frame has a quorum.
            if frame.kind != FrameKind::Epoch
                && previous_lsn == self.get_epoch_lsn()
                && !self.is_synchronous()
            {
                self.advance(previous_lsn);
            }
            if !matches!(frame.kind, FrameKind::Epoch | FrameKind::Membership) {
                continue;
            }
            if self.is_open() {
                self.advance(previous_lsn);
            }
            let membership = match Payload::decode(&frame) {
                Ok(Payload::Epoch { header, membership }) => {
                    let epoch = Epoch::new(&header, frame.lsn, previous_lsn);
                    Arc::make_mut(&mut self.epochs).push(epoch);
                    membership
                }
                Ok(Payload::Membership(membership)) => membership,
                _ => continue,
            };
            if let Ok(logged) = LoggedMembership::decode(frame.lsn, membership) {
                self.record_membership(logged, previous_lsn);
            }
        }
    }

    fn record_membership(&mut self, mut logged: Option<LoggedMembership>, previous_lsn: Lsn) {
        if let (Some(LoggedMembership { lsn, membership }), Some(earlier)) =
            (&mut logged, &self.membership)
        {
            if !membership.is_legacy {
                // The change to asynchronous replication has a quorum, and so has its epoch.
                if *lsn > self.get_epoch_lsn() && !membership.is_synchronous() {
                    self.advance(previous_lsn);
                }
            } else if self.is_synchronous() && *lsn > self.quorum_lsn && *lsn == previous_lsn + 1 {
                membership.add_pending_predecessor(&earlier.membership);
            }
        }
        self.membership = logged.map(Arc::new);
    }

    /// Records that all frames through `lsn` are committed.
    pub fn advance(&mut self, lsn: Lsn) {
        self.quorum_lsn = self.quorum_lsn.max(lsn);
    }

    /// Takes the next frames that are being written or were recovered.
    pub fn hold(&mut self, batches: impl IntoIterator<Item = FrameBatch>) {
        self.held.extend(batches);
    }

    /// Returns the next held frames that may be replayed.
    pub fn release(&mut self) -> Option<FrameBatch> {
        let limit = self.get_limit();
        let front = self.held.front_mut()?;
        if front.get_last().lsn <= limit {
            return self.held.pop_front();
        }
        let (committed, rest) = front.split_after(limit);
        *front = rest;
        (!committed.is_empty()).then_some(committed)
    }

    /// Returns the gate as it would be if the log ended at `lsn`, which must not be below the quorum
    /// LSN. `released` are the frames between `state` and the held ones; they are held again.
    pub fn rewind(&self, state: &ReplayState, released: &VecDeque<FrameBatch>, lsn: Lsn) -> Self {
        let mut gate = Self::new(state, self.quorum_lsn);
        let batches = released.iter().chain(&self.held);
        for batch in batches.take_while(|batch| batch.get_previous().lsn < lsn) {
            let (kept, _) = batch.split_after(lsn);
            gate.record_frames(&kept);
            gate.held.push_back(kept);
        }
        gate
    }

    pub fn get_held_bytes(&self) -> u64 {
        (self.held.iter())
            .map(|batch| batch.get_length() as u64)
            .sum()
    }
}
