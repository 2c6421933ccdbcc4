//! The properties that each state must have, and the goal of a search.

use super::{Frame, FrameKind, Promise, State, TERMS_PER_GENERATION};
use crate::scenario::Scenario;

impl State {
    pub(super) fn check_invariants(&self, scenario: &Scenario) -> Result<(), &'static str> {
        let frames = &self.frames[..self.frame_count as usize];
        let mut exposed_frames = 0u16;
        for (index, frame) in frames.iter().enumerate() {
            if frame.promise != Promise::None {
                exposed_frames |= self
                    .list_frames(index as u8)
                    .map(|index| 1 << index)
                    .sum::<u16>();
            }
            for (other_index, other) in frames.iter().enumerate() {
                let starts_term = |frame: &Frame| frame.kind == FrameKind::Epoch;
                if frame.promise == Promise::Durable
                    && starts_term(other)
                    && other.term > frame.term
                    && !self.is_prefix(index as u8, other_index as u8)
                {
                    return Err("NoLoss: the primary of a later term lacks an acknowledged frame");
                }
                if scenario.is_rollback
                    && frame.kind == FrameKind::Data
                    && starts_term(other)
                    && other_index > index
                    && other.lsn <= frame.lsn
                {
                    return Err(
                        "UniqueLsn: an epoch starts at or below the LSN of an earlier commit",
                    );
                }
                if other_index < index
                    && other.term == frame.term
                    && starts_term(frame)
                    && starts_term(other)
                {
                    return Err("SinglePrimary: a term has two primaries");
                }
            }
        }
        let exposed_lsns = || {
            (0..frames.len())
                .filter(|index| exposed_frames & (1 << index) != 0)
                // Such a primary can reach the LSNs of its clone, and a forced promotion can keep them.
                .filter(|&index| {
                    !scenario.forces_beside_clone() || frames[index].term != self.copied_led_term
                })
                .map(|index| frames[index].lsn)
        };
        if exposed_lsns()
            .enumerate()
            .any(|(index, lsn)| exposed_lsns().take(index).any(|other| other == lsn))
        {
            return Err("UniqueLsn: clients have seen two frames with one LSN");
        }
        Ok(())
    }

    /// A forced promotion may give up only the acknowledged frames that no supporter holds. Of two
    /// forks of an asynchronous primary it keeps one with commits.
    pub(super) fn check_forced_vote(
        &self,
        candidate: usize,
        supporter: usize,
    ) -> Result<(), &'static str> {
        // This shares no predicate with the rule of the vote.
        let [kept_frames, held_frames] = [candidate, supporter].map(|directory| {
            let indexes = self.list_frames(self.directories[directory].last_frame);
            indexes.map(|index| 1 << index).sum::<u16>()
        });
        let list_frames = |set: u16| {
            let indexes =
                (0..self.frame_count as usize).filter(move |index| set & (1 << index) != 0);
            indexes.map(|index| self.frames[index])
        };
        let is_commit =
            |frame: Frame| frame.kind == FrameKind::Data && frame.membership.is_asynchronous();
        let keeps_commit = list_frames(kept_frames & !held_frames).any(is_commit);
        let keeps_data_or_override = list_frames(kept_frames & !held_frames).any(|frame| {
            let parent_term = self.frames[frame.parent as usize].term;
            frame.kind == FrameKind::Data
                || frame.term / TERMS_PER_GENERATION > parent_term / TERMS_PER_GENERATION
        });
        let is_needless_loss = |frame: Frame| {
            (frame.promise == Promise::Durable && (frame.kind == FrameKind::Data || !keeps_commit))
                || (is_commit(frame) && !keeps_data_or_override)
        };
        match list_frames(held_frames & !kept_frames).any(is_needless_loss) {
            true => {
                Err("ForcedLoss: a forced promotion discards an acknowledged frame of a supporter")
            }
            false => Ok(()),
        }
    }

    pub(super) fn abandon_missing_frames(&mut self, candidate: usize) {
        for index in 0..self.frame_count {
            let promise = self.frames[index as usize].promise;
            if matches!(promise, Promise::Durable | Promise::AwaitingWitness)
                && !self.is_prefix(index, self.directories[candidate].last_frame)
            {
                self.frames[index as usize].promise = Promise::Abandoned;
            }
        }
    }

    /// Returns whether a term after the first has committed a frame, beside all faults and changes.
    pub fn is_goal(&self, scenario: &Scenario) -> bool {
        let frames = &self.frames[..self.frame_count as usize];
        (self.restart_count, self.copy_count, self.forced_count)
            == (
                scenario.max_restart_count,
                scenario.max_copy_count,
                scenario.max_forced_count,
            )
            && (self.admission_count, self.change_count as usize)
                == (scenario.max_admission_count, scenario.changes.len())
            && self.round_count == scenario.max_round_count
            && frames
                .iter()
                .any(|frame| frame.term > 1 && frame.has_quorum && !frame.membership.is_joint())
    }
}
