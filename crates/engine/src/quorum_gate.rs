//! Holds frames back from replay until they are committed.
//!
//! Only a replayed frame can reach readers, release its reply or be covered by a checkpoint, so
//! this one gate withholds all three. It is open while replication is asynchronous.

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
    /// The last membership through `stored_quorum_lsn`, and all later ones. A crash therefore never
    /// brings back a membership that was retired, whose voters may be gone by then.
    pub memberships: Arc<Vec<LoggedMembership>>,
    /// All frames through this LSN are committed. Not maintained while the gate is open.
    pub quorum_lsn: Lsn,
    /// The quorum LSN that recovery would find.
    stored_quorum_lsn: Lsn,
    held: VecDeque<FrameBatch>,
}

impl QuorumGate {
    /// Continues from a checkpoint, which holds only committed frames.
    pub fn new(state: &ReplayState, stored_quorum_lsn: Lsn) -> Self {
        let quorum_lsn = stored_quorum_lsn.max(state.position.lsn);
        Self {
            epochs: Arc::new(state.epochs.clone()),
            memberships: Arc::new(state.membership.iter().cloned().collect()),
            quorum_lsn,
            stored_quorum_lsn: quorum_lsn,
            held: VecDeque::new(),
        }
    }

    pub fn is_open(&self) -> bool {
        !(self.memberships.iter()).any(|logged| logged.membership.is_synchronous())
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
            if !matches!(frame.kind, FrameKind::Epoch | FrameKind::Membership) {
                continue;
            }
            let previous_term = self.get_last_term();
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
                let is_same_term = self.get_last_term() == previous_term;
                self.record_membership(logged, previous_lsn, is_same_term);
            }
        }
    }

    fn get_last_term(&self) -> Option<u64> {
        self.epochs.last().map(|epoch| epoch.term)
    }

    fn record_membership(
        &mut self,
        logged: Option<LoggedMembership>,
        previous_lsn: Lsn,
        is_same_term: bool,
    ) {
        let was_open = self.is_open();
        if was_open {
            self.advance(previous_lsn);
        }
        let memberships = Arc::make_mut(&mut self.memberships);
        // An asynchronous primary decides alone, and an LSN jump starts a new history. In neither
        // case do the earlier members have a say, unless the jump keeps the term and the quorums.
        let starts_history = |logged: &LoggedMembership| {
            let is_unchanged = is_same_term
                && (memberships.last())
                    .is_some_and(|last| last.membership.has_same_quorums(&logged.membership));
            logged.lsn > previous_lsn + 1 && !is_unchanged
        };
        if was_open || logged.as_ref().is_none_or(starts_history) {
            memberships.clear();
        }
        memberships.extend(logged);
        // Recovery can already know that the frame is committed.
        self.record_stored_quorum(0);
    }

    /// Records that all frames through `lsn` are committed.
    pub fn advance(&mut self, lsn: Lsn) {
        self.quorum_lsn = self.quorum_lsn.max(lsn);
    }

    /// Records that the witness holds the quorum LSN `lsn`.
    pub fn record_stored_quorum(&mut self, lsn: Lsn) {
        self.stored_quorum_lsn = self.stored_quorum_lsn.max(lsn);
        while (self.memberships.get(1)).is_some_and(|next| next.lsn <= self.stored_quorum_lsn) {
            Arc::make_mut(&mut self.memberships).remove(0);
        }
    }

    /// Returns whether a membership through `lsn` is committed, but recovery would not know that.
    pub fn has_unstored_membership(&self, lsn: Lsn) -> bool {
        let unstored_lsns = self.stored_quorum_lsn + 1..=self.quorum_lsn.min(lsn);
        (self.memberships.iter()).any(|logged| unstored_lsns.contains(&logged.lsn))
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
        let mut gate = Self::new(state, self.stored_quorum_lsn);
        // Unlike a checkpoint, `state` is only in memory, so it retires no membership.
        gate.stored_quorum_lsn = self.stored_quorum_lsn;
        let applied_count =
            (self.memberships).partition_point(|logged| logged.lsn <= state.position.lsn);
        if applied_count > 0 {
            gate.memberships = Arc::new(self.memberships[..applied_count].to_vec());
        }
        gate.advance(self.quorum_lsn);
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
