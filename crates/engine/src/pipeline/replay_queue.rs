//! The frames between the log writer and the apply stage.

use std::collections::VecDeque;

use waybill_wal::{FRAME_HEADER_BYTES, FrameBatch, Lsn, MAX_PAYLOAD_BYTES};

use crate::quorum_gate::QuorumGate;
use crate::replay::ReplayState;

/// The frames of one apply step. A backlog is published in parts of this size.
const APPLY_STEP_BYTES: usize = 256 << 10;
const _: () = assert!(APPLY_STEP_BYTES >= FRAME_HEADER_BYTES + MAX_PAYLOAD_BYTES);

/// The input of the apply stage.
pub(crate) struct ReplayQueue {
    pub gate: QuorumGate,
    /// The frames that the gate has released, which are committed once they are witnessed.
    released: VecDeque<FrameBatch>,
    /// The LSNs at which a group that is not witnessed yet can end, in ascending order.
    group_end_lsns: VecDeque<Lsn>,
}

impl ReplayQueue {
    pub(super) fn new(gate: QuorumGate) -> Self {
        Self {
            gate,
            released: VecDeque::new(),
            group_end_lsns: VecDeque::new(),
        }
    }

    /// Takes `batches`, after which a group can end. Returns whether the gate has released any frame.
    pub(super) fn offer_frames(&mut self, batches: &[FrameBatch]) -> bool {
        (self.group_end_lsns).extend(batches.last().map(|batch| batch.get_last().lsn));
        (self.gate).hold(batches.iter().filter(|batch| !batch.is_empty()).cloned());
        self.release_frames()
    }

    /// Records that the frames through `lsn` are committed. Returns whether that has released any.
    pub fn advance_quorum_lsn(&mut self, lsn: Lsn) -> bool {
        self.gate.advance(lsn);
        self.release_frames()
    }

    fn release_frames(&mut self) -> bool {
        let initial_count = self.released.len();
        (self.released).extend(std::iter::from_fn(|| self.gate.release()));
        self.released.len() > initial_count
    }

    pub(super) fn has_released_frames(&self) -> bool {
        !self.released.is_empty()
    }

    /// Returns the frames after `replayed_lsn` for one step. They end at `stop_lsn` at the latest. The
    /// last batch is empty if the LSNs jump past it.
    pub(super) fn take_step(
        &mut self,
        replayed_lsn: Lsn,
        durable_lsn: Lsn,
        stop_lsn: Option<Lsn>,
    ) -> Vec<FrameBatch> {
        let (mut batches, mut length) = (Vec::new(), 0);
        let end_lsn = self.find_step_end(replayed_lsn, durable_lsn);
        while length < APPLY_STEP_BYTES
            && let Some(batch) =
                (self.released).pop_front_if(|batch| batch.get_previous().lsn < end_lsn)
        {
            let (mut step, mut rest) = batch.split_at_length(APPLY_STEP_BYTES);
            length += step.get_length();
            if let Some(stop_lsn) = stop_lsn.filter(|&lsn| lsn <= step.get_last().lsn) {
                (step, rest) = batch.split_after(stop_lsn);
                length = APPLY_STEP_BYTES;
            }
            if !rest.is_empty() {
                self.released.push_front(rest);
            }
            batches.push(step);
        }
        batches
    }

    /// Makes `batches`, which a step has not replayed, the first of the next one.
    pub(super) fn restore(&mut self, batches: Vec<FrameBatch>) {
        for batch in batches.into_iter().rev().filter(|batch| !batch.is_empty()) {
            self.released.push_front(batch);
        }
    }

    /// Returns the last LSN that is certain to be witnessed together with the frame after
    /// `replayed_lsn`. A step is published as a whole, so it must not wait for a later witness.
    fn find_step_end(&mut self, replayed_lsn: Lsn, durable_lsn: Lsn) -> Lsn {
        let end_lsns = &mut self.group_end_lsns;
        while end_lsns.pop_front_if(|lsn| *lsn <= durable_lsn).is_some() {}
        let mut lsns = [&durable_lsn].into_iter().chain(&*end_lsns).copied();
        lsns.find(|&lsn| lsn > replayed_lsn).unwrap_or(replayed_lsn)
    }

    /// Forgets the frames after `lsn`. Replay has reached `state`. Returns the length of the rest.
    pub(super) fn rewind(&mut self, state: &ReplayState, lsn: Lsn) -> u64 {
        *self = Self::new(self.gate.rewind(state, &self.released, lsn));
        let remaining_bytes = self.gate.get_held_bytes();
        self.release_frames();
        remaining_bytes
    }
}
