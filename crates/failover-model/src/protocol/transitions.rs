//! The effect of each step.

use super::{
    Directory, FrameKind, MAX_DIRECTORY_COUNT, Role, State, Step, TERMS_PER_GENERATION, Voters,
    list_bits,
};
use crate::scenario::{Change, Rule, Scenario};

impl State {
    /// Applies `step`, and returns the invariant that it violates.
    pub fn apply_step(&mut self, scenario: &Scenario, step: Step) -> Result<(), &'static str> {
        match step {
            Step::Restart { directory } => {
                self.restart_count += 1;
                self.step_down(directory);
                self.trim_unwitnessed_frame(directory);
                self.directories[directory].process = self.create_process(self.get_node(directory));
            }
            Step::CopyDisk { directory } => {
                let Directory {
                    term,
                    led_term,
                    primary_term,
                    last_frame,
                    ..
                } = self.directories[directory];
                let process = self.create_process(self.get_node(directory));
                self.directories[(scenario.node_count + self.copy_count) as usize] = Directory {
                    term,
                    led_term,
                    primary_term,
                    last_frame,
                    process,
                    role: Role::Follower,
                    ..Directory::default()
                };
                self.copy_count += 1;
                self.copied_led_term = if scenario.exempts_copied_term {
                    led_term
                } else {
                    0
                };
            }
            Step::StartElection {
                directory,
                term,
                supporter,
            } => {
                self.start_election(scenario, directory, term, 0)?;
                if supporter != directory && self.directories[directory].role == Role::Candidate {
                    self.cast_vote(scenario, supporter, directory)?;
                }
            }
            Step::ForcePromotion {
                directory,
                lost_nodes,
            } => {
                self.forced_count += 1;
                // The operator also stops the later voters that the candidate does not know.
                let named_nodes = (self.frames.iter()).fold(0, |nodes, frame| {
                    nodes | self.get_all_voter_nodes(frame.membership)
                });
                let known_nodes = self.get_all_voter_nodes(self.get_membership(directory))
                    | (1 << self.get_node(directory));
                let stopped_nodes = lost_nodes | (named_nodes & !known_nodes);
                for lost in 0..MAX_DIRECTORY_COUNT {
                    let is_earlier_candidate = lost != directory
                        && self.forced_directories & (1 << lost) != 0
                        && scenario.has_rule(Rule::EarlierCandidateStopped);
                    if self.directories[lost].role != Role::Absent
                        && (stopped_nodes & (1 << self.get_node(lost)) != 0 || is_earlier_candidate)
                    {
                        self.step_down(lost);
                        self.directories[lost] = Directory::default();
                    }
                }
                if self.forced_count < scenario.max_forced_count {
                    self.forced_directories |= 1 << directory;
                }
                // `forced_count` stands for the clock.
                let own_term = self.directories[directory].term;
                let term = match scenario.has_rule(Rule::Generation) {
                    true => {
                        self.forced_count * TERMS_PER_GENERATION
                            + own_term % TERMS_PER_GENERATION
                            + 1
                    }
                    false => own_term + 1,
                };
                self.start_election(scenario, directory, term, lost_nodes)?;
            }
            Step::Vote {
                directory,
                candidate,
            } => self.cast_vote(scenario, directory, candidate)?,
            Step::Replicate { directory, source } => {
                self.replicate_frame(scenario, directory, source)
            }
            Step::StoreTerm { directory, primary } => {
                self.step_down(directory);
                let term = self.directories[primary].term;
                let own = &mut self.directories[directory];
                (own.term, own.primary_term) = (term, term);
                self.directories[primary].supporters |= 1 << self.directories[directory].process;
            }
            Step::AppendData { directory } => {
                self.data_count += 1;
                self.directories[directory].has_unwitnessed_frame = scenario.ships_before_witness
                    && !self.get_membership(directory).current.is_asynchronous;
                self.append_frame(
                    scenario,
                    directory,
                    FrameKind::Data,
                    self.get_membership(directory),
                    0,
                );
            }
            Step::Witness { directory } => self.witness_frame(directory),
            Step::BeginAdmission {
                directory,
                restarted,
            } => {
                self.admission_count += 1;
                let mut membership = self.get_membership(directory);
                membership.current.processes &= !self.get_processes(1 << self.get_node(restarted));
                membership.current.processes |= 1 << self.directories[restarted].process;
                self.append_frame(scenario, directory, FrameKind::Membership, membership, 0);
            }
            Step::BeginChange {
                directory,
                change_index,
            } => {
                self.change_count += 1;
                let Change {
                    nodes,
                    followers,
                    is_asynchronous,
                } = scenario.changes[change_index];
                let mut membership = self.get_membership(directory);
                membership.followers = followers;
                let mut processes = membership.current.processes & self.get_processes(nodes);
                for added in list_bits(nodes & !self.get_nodes(processes)) {
                    let is_absent = self.directories[added].role == Role::Absent;
                    processes |= 1
                        << if is_absent {
                            added as u8
                        } else {
                            self.directories[added].process
                        };
                }
                membership.current = Voters {
                    processes,
                    is_asynchronous,
                };
                self.append_frame(scenario, directory, FrameKind::Membership, membership, 0);
            }
            Step::FinishChange { directory } => {
                let mut membership = self.get_membership(directory);
                membership.previous = membership.current;
                self.append_frame(scenario, directory, FrameKind::Membership, membership, 0);
            }
            Step::StartRound { directory } => self.start_round(scenario, directory)?,
            Step::EchoRound { directory } => self.echo_round(scenario, directory)?,
        }
        self.check_invariants(scenario)
    }
}
