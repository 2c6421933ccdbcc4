//! The round of echoes on which `MAXLAG` and `READ LATEST` rest.
//!
//! A heartbeat names the primary's last committed frame. Once a quorum has echoed it, a node that has
//! applied that frame reflects all that was acknowledged before the heartbeat was sent. `MAXLAG`
//! bounds the age of such a heartbeat, and `READ LATEST` waits for one that is newer than the read.

use super::{FrameKind, Promise, Role, Round, State};
use crate::scenario::{Rule, Scenario};

impl State {
    /// A new primary knows which of its inherited frames are committed only once its epoch frame is.
    pub(super) fn may_start_round(&self, scenario: &Scenario, directory: usize) -> bool {
        self.round_count < scenario.max_round_count
            && self.directories[directory].role == Role::Primary
            && (self.find_committed_frame(directory).is_some()
                || !scenario.has_rule(Rule::RoundAfterEpoch))
    }

    pub(super) fn may_echo_round(&self, scenario: &Scenario, directory: usize) -> bool {
        let own = self.directories[directory];
        self.round.is_some_and(|round| {
            let primary_term = self.directories[round.primary as usize].term;
            round.echoes & (1 << own.process) == 0
                && (own.term <= primary_term || !scenario.has_rule(Rule::EchoTermCheck))
        })
    }

    pub(super) fn start_round(
        &mut self,
        scenario: &Scenario,
        directory: usize,
    ) -> Result<(), &'static str> {
        let named_frame = self.find_committed_frame(directory).unwrap_or(0);
        let is_missing = |index: u8| {
            let frame = self.frames[index as usize];
            (frame.kind, frame.promise) == (FrameKind::Data, Promise::Durable)
                && !self.is_prefix(index, named_frame)
        };
        self.round = Some(Round {
            primary: directory as u8,
            is_stale: (0..self.frame_count).any(is_missing),
            echoes: 0,
        });
        self.round_count += 1;
        self.echo_round(scenario, directory)
    }

    pub(super) fn echo_round(
        &mut self,
        scenario: &Scenario,
        directory: usize,
    ) -> Result<(), &'static str> {
        let mut round = self.round.take().expect("a round is running");
        round.echoes |= 1 << self.directories[directory].process;
        let membership = self.get_membership(round.primary as usize);
        if scenario.has_rule(Rule::EchoQuorum)
            && !self.is_quorum(scenario, membership, round.echoes)
        {
            self.round = Some(round);
        } else if round.is_stale {
            return Err("FreshRead: a confirmed heartbeat lacks an acknowledged frame");
        }
        Ok(())
    }

    /// Returns the last frame of its term that `primary` takes as committed.
    fn find_committed_frame(&self, primary: usize) -> Option<u8> {
        let is_committed = |&index: &usize| {
            let frame = self.frames[index];
            frame.has_quorum
                || (frame.kind == FrameKind::Data && frame.membership.is_asynchronous())
        };
        let index = self.list_own_frames(primary).find(is_committed)?;
        Some(index as u8)
    }
}
