//! Appends, copies and commits frames.

use super::{
    Directory, Frame, FrameKind, MAX_DIRECTORY_COUNT, MAX_FRAME_COUNT, Membership, Promise, Role,
    State,
};
use crate::scenario::Scenario;

impl State {
    pub(super) fn replicate_frame(&mut self, scenario: &Scenario, directory: usize, source: usize) {
        let is_reporting = self.may_report_to(scenario, directory, source);
        self.step_down(directory);
        let (own_last, source_last) = (
            self.directories[directory].last_frame,
            self.directories[source].last_frame,
        );
        let last_frame = if self.is_prefix(own_last, source_last) {
            let is_next = |index: &usize| *index > 0 && self.frames[*index].parent == own_last;
            self.list_frames(source_last)
                .find(is_next)
                .unwrap_or(own_last as usize)
        } else if self.get_log_rank(source).0 > self.get_log_rank(directory).0 {
            self.list_frames(own_last)
                .find(|&index| self.is_prefix(index as u8, source_last))
                .unwrap()
        } else {
            // The handshake reports a fork, and the node keeps its log.
            return;
        };
        let source_term = if is_reporting {
            self.directories[source].term
        } else {
            self.get_log_rank(source).0
        };
        let own = &mut self.directories[directory];
        (own.last_frame, own.term) = (last_frame as u8, own.term.max(source_term));
        // A report only adds promises and enables steps, so the search need not delay or drop it.
        for primary in 0..MAX_DIRECTORY_COUNT {
            if self.may_report_to(scenario, directory, primary)
                && self.directories[primary].term <= self.directories[directory].term
            {
                self.record_sync(scenario, primary, directory);
            }
        }
    }

    pub(super) fn append_frame(
        &mut self,
        scenario: &Scenario,
        directory: usize,
        kind: FrameKind,
        membership: Membership,
        skipped_lsn_count: u8,
    ) {
        let Directory {
            term,
            process,
            last_frame: parent,
            ..
        } = self.directories[directory];
        let lsn = self.frames[parent as usize].lsn + 1 + skipped_lsn_count;
        self.frames[self.frame_count as usize] = Frame {
            parent,
            term,
            lsn,
            kind,
            membership,
            author: if scenario.reads_led_term() {
                process
            } else {
                0
            },
            ..Frame::default()
        };
        self.directories[directory].last_frame = self.frame_count;
        if kind == FrameKind::Data
            && !(scenario.forces_beside_clone() && self.forced_count > 0)
            && membership.is_asynchronous()
            && term != self.copied_led_term
            && !self.is_copied_sole_voter(scenario, directory)
        {
            self.frames[self.frame_count as usize].promise = Promise::Durable;
        }
        self.frame_count += 1;
        self.record_sync(scenario, directory, directory);
    }

    /// Counts the log of `reporter` for the frames of the term of `primary`.
    pub(super) fn record_sync(&mut self, scenario: &Scenario, primary: usize, reporter: usize) {
        let Directory {
            process,
            last_frame,
            ..
        } = self.directories[reporter];
        if scenario.names_followers && self.get_node(reporter) != self.get_node(primary) {
            self.record_shipment(primary, reporter);
        }
        let membership = self.get_membership(primary);
        let own_frames: u16 = self.list_own_frames(primary).map(|index| 1 << index).sum();
        for index in (0..MAX_FRAME_COUNT).filter(|index| own_frames & (1 << index) != 0) {
            if self.frames[index].has_quorum {
                continue;
            }
            if self.is_prefix(index as u8, last_frame) {
                self.frames[index].reporters |= 1 << process;
            }
            if self.is_quorum(scenario, membership, self.frames[index].reporters) {
                let is_promised = !self.is_copied_sole_voter(scenario, primary);
                let promise = self.get_quorum_promise(scenario, primary, index);
                let frame = &mut self.frames[index];
                (frame.has_quorum, frame.reporters) = (true, 0);
                if is_promised {
                    frame.promise = promise;
                }
            }
        }
    }

    /// Such a primary needs no other node even for its epoch frame, so in every term only the frames
    /// that it has shipped survive its old disk.
    fn is_copied_sole_voter(&self, scenario: &Scenario, primary: usize) -> bool {
        let membership = self.get_membership(primary);
        scenario.exempts_copied_term
            && self.copied_led_term > 0
            && membership.followers != 0
            && self.get_all_voter_nodes(membership).count_ones() == 1
    }

    /// Notes the frames of `primary` that another node holds. Its readers may have seen them.
    pub(super) fn record_shipment(&mut self, primary: usize, reporter: usize) {
        let [primary_last, reporter_last] =
            [primary, reporter].map(|index| self.directories[index].last_frame);
        for index in 1..self.frame_count {
            if !(self.is_prefix(index, primary_last) && self.is_prefix(index, reporter_last)) {
                continue;
            }
            let previous = self.frames[self.frames[index as usize].parent as usize].membership;
            let was_member = self.get_member_nodes(previous) & (1 << self.get_node(reporter)) != 0;
            let term = self.directories[primary].term;
            let frame = &mut self.frames[index as usize];
            frame.is_announced |= was_member && frame.kind == FrameKind::Membership;
            if (frame.kind, frame.term) == (FrameKind::Data, term)
                && frame.membership.is_asynchronous()
                && frame.promise == Promise::None
            {
                frame.promise = Promise::Durable;
            }
        }
    }

    pub(super) fn step_down(&mut self, directory: usize) {
        self.round
            .take_if(|round| round.primary as usize == directory);
        if self.directories[directory].role == Role::Primary {
            let term = self.directories[directory].term;
            let mut index = self.directories[directory].last_frame as usize;
            while index > 0 && self.frames[index].term == term {
                self.frames[index].reporters = 0;
                index = self.frames[index].parent as usize;
            }
        }
        let own = &mut self.directories[directory];
        (
            own.role,
            own.supporters,
            own.supporter_terms,
            own.lost_nodes,
        ) = (Role::Follower, 0, (0, 0), 0);
    }
}
