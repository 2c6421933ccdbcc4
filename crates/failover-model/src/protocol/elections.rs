//! Ordinary and forced elections.

use super::{
    Directory, Frame, FrameKind, LSN_GAP_PER_TERM, LSN_JUMP, Membership, NodeSet, Role, State,
    TERMS_PER_GENERATION, Voters, list_bits,
};
use crate::scenario::{Rule, Scenario};

impl State {
    pub(super) fn start_election(
        &mut self,
        scenario: &Scenario,
        directory: usize,
        term: u8,
        lost_nodes: NodeSet,
    ) -> Result<(), &'static str> {
        self.step_down(directory);
        let own = &mut self.directories[directory];
        (own.term, own.role, own.lost_nodes) = (term, Role::Candidate, lost_nodes);
        self.count_vote(scenario, directory, directory)
    }

    pub(super) fn cast_vote(
        &mut self,
        scenario: &Scenario,
        directory: usize,
        candidate: usize,
    ) -> Result<(), &'static str> {
        self.step_down(directory);
        self.directories[directory].term = self.directories[candidate].term;
        self.count_vote(scenario, candidate, directory)
    }

    pub(super) fn count_vote(
        &mut self,
        scenario: &Scenario,
        candidate: usize,
        supporter: usize,
    ) -> Result<(), &'static str> {
        let original = self.get_node(supporter) as usize;
        if scenario.is_rollback && supporter != original {
            self.step_down(original);
            self.directories[original] = Directory::default();
            if candidate == original {
                return Ok(());
            }
        }
        let (log_term, _) = self.get_log_rank(candidate);
        let mut membership = self.get_membership(candidate);
        let needs_last_primary = match membership.current.processes.count_ones() {
            1 => scenario.has_rule(Rule::LastPrimaryVoteOfSoleVoter),
            _ if membership.is_asynchronous() => scenario.has_rule(Rule::LastPrimaryVote),
            _ => {
                membership.current.is_asynchronous
                    && scenario.has_rule(Rule::LastPrimaryVoteDuringChange)
            }
        };
        if self.directories[candidate].lost_nodes != 0 {
            self.check_forced_vote(candidate, supporter)?;
        }
        let Directory {
            process,
            led_term,
            primary_term,
            ..
        } = self.directories[supporter];
        let own = &mut self.directories[candidate];
        own.supporters |= 1 << process;
        if needs_last_primary
            || (scenario.reads_led_term() && scenario.has_rule(Rule::StoredPrimaryTermDuringRise))
        {
            let (highest_led_term, highest_primary_term) = &mut own.supporter_terms;
            *highest_led_term = led_term.max(*highest_led_term);
            if scenario.has_rule(Rule::StoredPrimaryTerm) {
                *highest_primary_term = primary_term.max(*highest_primary_term);
            }
        }
        let has_last_primary = own.supporter_terms.0 >= own.supporter_terms.1.max(log_term);
        let has_later_primary = own.supporter_terms.1 > log_term;
        let Directory {
            term,
            supporters,
            lost_nodes,
            ..
        } = *own;

        let skipped_lsn_count = if lost_nodes == 0 {
            if !self.is_quorum(scenario, membership, supporters)
                || ((needs_last_primary || has_later_primary) && !has_last_primary)
                || (needs_last_primary && self.lacks_member_vote(scenario, candidate))
            {
                return Ok(());
            }
            let term_count =
                (term % TERMS_PER_GENERATION).saturating_sub(log_term % TERMS_PER_GENERATION);
            match membership.is_asynchronous() {
                true => self.count_clock_gap(scenario, candidate),
                false => u8::from(scenario.has_rule(Rule::LsnGap)) * term_count * LSN_GAP_PER_TERM,
            }
        } else {
            let nodes = (self.get_all_voter_nodes(membership) & !lost_nodes)
                | (1 << self.get_node(candidate));
            if self.get_nodes(supporters) & nodes != nodes {
                return Ok(());
            }
            self.abandon_missing_frames(candidate);
            let find_process =
                |node: usize| 1 << (supporters & self.get_processes(1 << node)).trailing_zeros();
            let processes = list_bits(nodes).map(find_process).sum::<u8>();
            membership = Membership::new(Voters {
                processes,
                ..membership.current
            });
            LSN_JUMP * (term / TERMS_PER_GENERATION).max(1)
        };
        self.step_down(candidate);
        let own = &mut self.directories[candidate];
        (own.role, own.led_term) = (
            Role::Primary,
            if scenario.reads_led_term() { term } else { 0 },
        );
        self.append_frame(
            scenario,
            candidate,
            FrameKind::Epoch,
            membership,
            skipped_lsn_count,
        );
        Ok(())
    }

    /// The clock ticks once for each frame of any log, and so advances faster than each.
    fn count_clock_gap(&self, scenario: &Scenario, candidate: usize) -> u8 {
        let own = self.directories[candidate];
        let is_restarted = own.supporters & (1 << self.frames[own.last_frame as usize].author) == 0;
        u8::from(is_restarted && scenario.has_rule(Rule::ClockGap))
            * (self.frame_count - own.last_frame - 1)
    }

    /// Returns whether the log of `holder` has an asynchronous commit after its fork from the log of
    /// `directory`, which has neither a commit nor a forced promotion after it.
    pub(super) fn displaces_log(&self, holder: usize, directory: usize) -> bool {
        let list_own_frames = |first: usize, second: usize| {
            let other_last = self.directories[second].last_frame;
            (self.list_frames(self.directories[first].last_frame))
                .take_while(move |&index| !self.is_prefix(index as u8, other_last))
                .map(|index| self.frames[index])
        };
        let get_generation = |index: usize| self.get_log_rank(index).0 / TERMS_PER_GENERATION;
        get_generation(holder) == get_generation(directory)
            && list_own_frames(directory, holder).all(|frame| frame.kind != FrameKind::Data)
            && list_own_frames(holder, directory)
                .any(|frame| frame.kind == FrameKind::Data && frame.membership.is_asynchronous())
    }

    /// A restarted primary may have an old disk, and any member may hold its later frames.
    pub(super) fn lacks_member_vote(&self, scenario: &Scenario, candidate: usize) -> bool {
        let Directory {
            supporters,
            last_frame,
            ..
        } = self.directories[candidate];
        let Frame {
            author, membership, ..
        } = self.frames[last_frame as usize];
        // The vote of a sole voter's process proves nothing, as a clone needs no vote of it.
        let is_sole_voter = membership.current.processes.count_ones() == 1
            && scenario.has_rule(Rule::AllMembersVoteForSoleVoter);
        (supporters & (1 << author) == 0 || is_sole_voter)
            && self.get_member_nodes(membership) & !self.get_nodes(supporters) != 0
            && scenario.has_rule(Rule::AllMembersVote)
    }
}
