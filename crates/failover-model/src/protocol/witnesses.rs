//! A synchronous primary ships a data frame, and counts its own copy, before its witness covers it.
//!
//! Until then, a restart trims the frame if it is damaged, although voters hold it. A restart that
//! keeps the frame is `Witness` and then `Restart`.

use super::{MAX_DIRECTORY_COUNT, Promise, Role, State, Step};
use crate::scenario::{Rule, Scenario};

impl State {
    /// The node can vote meanwhile. It changes its log only once that is witnessed.
    pub(super) fn list_steps_before_witness(
        &self,
        scenario: &Scenario,
        directory: usize,
        steps: &mut Vec<Step>,
    ) {
        steps.push(Step::Witness { directory });
        let candidates = (0..MAX_DIRECTORY_COUNT).filter(|&candidate| {
            let peer = self.directories[candidate];
            peer.role == Role::Candidate
                && self.may_vote_for(scenario, directory, candidate, peer.term)
        });
        steps.extend(candidates.map(|candidate| Step::Vote {
            directory,
            candidate,
        }));
    }

    /// Returns what the quorum of the frame at `frame_index` lets `primary` promise.
    pub(super) fn get_quorum_promise(
        &self,
        scenario: &Scenario,
        primary: usize,
        frame_index: usize,
    ) -> Promise {
        let own = self.directories[primary];
        let is_unwitnessed = own.has_unwitnessed_frame && own.last_frame as usize == frame_index;
        match is_unwitnessed && scenario.has_rule(Rule::OwnWitness) {
            true => Promise::AwaitingWitness,
            false => Promise::Durable,
        }
    }

    /// The acknowledgement can follow the end of the primary's term.
    pub(super) fn witness_frame(&mut self, directory: usize) {
        let own = &mut self.directories[directory];
        own.has_unwitnessed_frame = false;
        let frame = &mut self.frames[own.last_frame as usize];
        if frame.promise == Promise::AwaitingWitness {
            frame.promise = Promise::Durable;
        }
    }

    pub(super) fn trim_unwitnessed_frame(&mut self, directory: usize) {
        let own = &mut self.directories[directory];
        if std::mem::take(&mut own.has_unwitnessed_frame) {
            own.last_frame = self.frames[own.last_frame as usize].parent;
        }
    }
}
