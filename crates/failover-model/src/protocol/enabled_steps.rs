//! The quorum function, and the preconditions of all steps.

use super::{
    Frame, FrameKind, MAX_DIRECTORY_COUNT, MAX_UNCOMMITTED_COUNT, Membership, ProcessSet, Role,
    State, Step, TERMS_PER_GENERATION, Voters,
};
use crate::scenario::{Rule, Scenario};

impl State {
    /// A majority, and one more voter if the process of any is not the admitted one, or all voters.
    pub(super) fn is_quorum_of(
        &self,
        scenario: &Scenario,
        voters: Voters,
        processes: ProcessSet,
    ) -> bool {
        let voter_count = voters.processes.count_ones();
        let present_count =
            (self.get_nodes(processes) & self.get_nodes(voters.processes)).count_ones();
        let has_restarted_voter = present_count > (processes & voters.processes).count_ones();
        let extra_count = u32::from(has_restarted_voter && scenario.has_rule(Rule::ExtraVoter));
        present_count >= voter_count.min(voter_count / 2 + 1 + extra_count)
    }

    pub(super) fn is_quorum(
        &self,
        scenario: &Scenario,
        membership: Membership,
        processes: ProcessSet,
    ) -> bool {
        self.is_quorum_of(scenario, membership.current, processes)
            && (self.is_quorum_of(scenario, membership.previous, processes)
                || !scenario.has_rule(Rule::JointChange))
    }

    pub fn list_steps(&self, scenario: &Scenario, steps: &mut Vec<Step>) {
        let running = || {
            (0..MAX_DIRECTORY_COUNT).filter(|&index| self.directories[index].role != Role::Absent)
        };
        for directory in running() {
            let own = self.directories[directory];
            let membership = self.get_membership(directory);
            let voter_nodes = self.get_nodes(membership.current.processes);
            // A restart changes nothing for a follower that no membership names.
            let is_named = self
                .frames
                .iter()
                .any(|frame| frame.membership.current.processes & (1 << own.process) != 0);
            if self.restart_count < scenario.max_restart_count
                && (is_named || own.role != Role::Follower)
            {
                steps.push(Step::Restart { directory });
            }
            if self.copy_count < scenario.max_copy_count
                && (scenario.copies_sole_voter
                    || membership.current.processes.count_ones() > 1
                    || membership.followers != 0)
            {
                steps.push(Step::CopyDisk { directory });
            }
            if own.has_unwitnessed_frame {
                self.list_steps_before_witness(scenario, directory, steps);
                continue;
            }
            let own_node = 1 << self.get_node(directory);
            let generation_start = own.term - own.term % TERMS_PER_GENERATION;
            let may_stand = voter_nodes & own_node != 0
                && (self.get_log_rank(directory).0 >= generation_start
                    || !scenario.has_rule(Rule::SameGeneration));
            for term in (own.term + 1..=generation_start + scenario.max_term).filter(|_| may_stand)
            {
                let is_sole_voter = self.get_all_voter_nodes(membership) == own_node;
                let supporters = running().filter(|&other| match other == directory {
                    true => is_sole_voter,
                    false => self.may_vote_for(scenario, other, directory, term),
                });
                steps.extend(supporters.map(|supporter| Step::StartElection {
                    directory,
                    term,
                    supporter,
                }));
            }
            if self.forced_count < scenario.max_forced_count {
                let other_nodes = self.get_all_voter_nodes(membership) & !own_node;
                let subsets = (1..=other_nodes).filter(|subset| subset & !other_nodes == 0);
                steps.extend(subsets.map(|lost_nodes| Step::ForcePromotion {
                    directory,
                    lost_nodes,
                }));
            }
            for other in running().filter(|&other| other != directory) {
                let peer = self.directories[other];
                if peer.role == Role::Candidate
                    && self.may_vote_for(scenario, directory, other, peer.term)
                {
                    steps.push(Step::Vote {
                        directory,
                        candidate: other,
                    });
                }
                if self.may_report_to(scenario, directory, other)
                    && self.get_membership(other).is_asynchronous()
                    && !self.may_append(scenario, other)
                    && peer.supporters & (1 << own.process) == 0
                {
                    steps.push(Step::StoreTerm {
                        directory,
                        primary: other,
                    });
                }
                if (self.may_report_to(scenario, directory, other)
                    || self.get_log_rank(other) > self.get_log_rank(directory))
                    && self.may_stream_to(scenario, other, directory)
                {
                    steps.push(Step::Replicate {
                        directory,
                        source: other,
                    });
                }
            }
            if self.may_start_round(scenario, directory) {
                steps.push(Step::StartRound { directory });
            }
            if self.may_echo_round(scenario, directory) {
                steps.push(Step::EchoRound { directory });
            }
            if own.role != Role::Primary || !self.may_append(scenario, directory) {
                continue;
            }
            if self.data_count < scenario.max_data_count {
                steps.push(Step::AppendData { directory });
            }
            // One change at a time.
            let has_pending_frame = (self.list_own_frames(directory)).any(|index| {
                self.frames[index].kind != FrameKind::Data && !self.frames[index].has_quorum
            });
            if has_pending_frame {
                continue;
            }
            if membership.is_joint() {
                steps.push(Step::FinishChange { directory });
                continue;
            }
            for restarted in
                running().filter(|_| self.admission_count < scenario.max_admission_count)
            {
                if voter_nodes & (1 << self.get_node(restarted)) != 0
                    && membership.current.processes & (1 << self.directories[restarted].process)
                        == 0
                {
                    steps.push(Step::BeginAdmission {
                        directory,
                        restarted,
                    });
                }
            }
            let change_index = self.change_count as usize;
            if scenario
                .changes
                .get(change_index)
                .is_some_and(|change| change.nodes & own_node != 0)
            {
                steps.push(Step::BeginChange {
                    directory,
                    change_index,
                });
            }
        }
    }

    /// A node votes only as it enters a later term, so it stores no vote.
    pub(super) fn may_vote_for(
        &self,
        scenario: &Scenario,
        directory: usize,
        candidate: usize,
        term: u8,
    ) -> bool {
        let peer = self.directories[candidate];
        let prefers_commits = peer.lost_nodes != 0
            && peer.term == term
            && scenario.has_rule(Rule::ForcedPrefersCommits);
        term > self.directories[directory].term
            && !(prefers_commits && self.displaces_log(directory, candidate))
            && self.get_member_nodes(self.get_membership(candidate))
                & (1 << self.get_node(directory))
                != 0
            && (self.get_log_rank(candidate) >= self.get_log_rank(directory)
                || (prefers_commits && self.displaces_log(candidate, directory))
                || !scenario.has_rule(Rule::LogComparison))
    }

    pub(super) fn may_report_to(
        &self,
        scenario: &Scenario,
        directory: usize,
        primary: usize,
    ) -> bool {
        let (own, peer) = (self.directories[directory], self.directories[primary]);
        peer.role == Role::Primary && (peer.term >= own.term || !scenario.has_rule(Rule::TermCheck))
    }

    /// While a list of voters is asynchronous, a node streams only to the members. A new one must wait until
    /// an earlier one, if there is any, has reported the frame that names it.
    pub(super) fn may_stream_to(
        &self,
        scenario: &Scenario,
        source: usize,
        directory: usize,
    ) -> bool {
        let Membership {
            previous, current, ..
        } = self.get_membership(source);
        let is_rising = previous.is_asynchronous && scenario.has_rule(Rule::NamedMembersDuringRise);
        if !(scenario.names_followers && (current.is_asynchronous || is_rising)) {
            return true;
        }
        let node = 1 << self.get_node(directory);
        let names_node =
            |&index: &usize| self.get_member_nodes(self.frames[index].membership) & node != 0;
        let frames = self.list_frames(self.directories[source].last_frame);
        frames.take_while(names_node).last().is_some_and(|index| {
            let Frame {
                parent,
                is_announced,
                ..
            } = self.frames[index];
            let earlier_nodes = self.get_member_nodes(self.frames[parent as usize].membership);
            index == 0
                || is_announced
                || earlier_nodes.count_ones() == 1
                || !scenario.has_rule(Rule::AnnouncedMember)
        })
    }

    /// A primary appends once its epoch frame has a quorum, and bounds its uncommitted frames. An
    /// asynchronous one needs only a quorum that has stored its term.
    pub(super) fn may_append(&self, scenario: &Scenario, directory: usize) -> bool {
        let frames = || {
            self.list_own_frames(directory)
                .map(|index| self.frames[index])
        };
        let has_committed_epoch = frames().any(|frame| frame.has_quorum);
        let (own, membership) = (self.directories[directory], self.get_membership(directory));
        if membership.is_asynchronous() {
            return has_committed_epoch
                || self.is_quorum(scenario, membership, own.supporters | (1 << own.process))
                || !scenario.has_rule(Rule::EpochQuorum);
        }
        let uncommitted_count = frames().filter(|frame| !frame.has_quorum).count();
        has_committed_epoch
            && (uncommitted_count < MAX_UNCOMMITTED_COUNT as usize
                || !scenario.has_rule(Rule::UncommittedLimit))
    }
}
