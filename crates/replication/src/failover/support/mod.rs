//! Decides whether the nodes that support a candidate suffice to make it the primary. The same
//! functions judge the answers to a survey and the votes.

mod followers;
mod logs;
mod old_disks;

use std::sync::Arc;
use std::time::Duration;

use waybill_engine::{Database, LoggedMembership, Membership, VoterSet, is_same_generation};

use super::quorum::{
    Participant, admits_processes, count_voters, has_half_of_voters, includes_node, is_quorum,
    needs_last_primary,
};
use super::{Context, PromoteOptions};
use crate::log_view::get_accepted_loss_term;
use crate::protocol::{LogRank, MemberState};
use crate::wait::{format_loss_advice, join_addresses};
use crate::{NodeId, NodeState, Peer, ProcessId, Role, WaitReason, WaitStatus};

/// What a candidate may do with its supporters.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Mandate {
    /// An election, which loses no acknowledged commit.
    Ordinary,
    /// A forced promotion, after the operator has declared voters lost or a directory current. A
    /// returning node that holds further commits halts.
    Declared,
    /// A forced promotion that may discard commits.
    Lossy {
        /// Whether the missing voters could have a primary of their own.
        lacks_majority: bool,
    },
}

/// What the operator allows.
#[derive(Clone, Copy, Default)]
pub(super) struct Overrides {
    pub promote: PromoteOptions,
    /// Whether the candidate's directory is declared current, and no election was possible in time.
    pub trusts_directory: bool,
}

/// A candidate's log and its supporters.
pub(super) struct Support<'a> {
    context: &'a Context,
    database: Arc<Database>,
    logged: Arc<LoggedMembership>,
    own: &'a MemberState,
    log: LogRank,
    /// Includes the candidate, and copied directories.
    supporters: Vec<&'a MemberState>,
}

impl NodeState {
    /// Returns the membership in which this node could be elected. The first primary of a database,
    /// and that of a restored one, is its only voter.
    pub(super) fn get_election_membership(&self) -> Option<Arc<LoggedMembership>> {
        let create_first_membership = || {
            let count = self.options.sync_follower_count.unwrap_or(0);
            let membership = Membership::new(self.get_voter(), count);
            Arc::new(LoggedMembership { lsn: 0, membership })
        };
        let is_first_primary = self.get_record().role == Role::Primary;
        (self.get_membership()).or_else(|| is_first_primary.then(create_first_membership))
    }
}

impl<'a> Support<'a> {
    /// Returns `None` if the node in the state `own` has no log with members. It ignores those of
    /// `others` that cannot vote, or have its node id.
    pub fn new(
        context: &'a Context,
        own: &'a MemberState,
        others: impl IntoIterator<Item = &'a MemberState>,
    ) -> Option<Self> {
        let can_vote = |state: &&MemberState| {
            (state.log.is_some() || state.is_empty) && state.peer.node_id != own.peer.node_id
        };
        Some(Self {
            database: context.node.get_database()?,
            logged: context.node.get_election_membership()?,
            log: own.log?,
            supporters: others.into_iter().filter(can_vote).chain([own]).collect(),
            context,
            own,
        })
    }

    pub fn get_membership(&self) -> &Membership {
        &self.logged.membership
    }

    pub fn get_own_state(&self) -> &'a MemberState {
        self.own
    }

    pub fn get_database(&self) -> &Arc<Database> {
        &self.database
    }

    pub fn get_accepted_loss_term(&self) -> u64 {
        get_accepted_loss_term(&self.database)
    }

    /// Returns whether the log names no members yet.
    pub fn is_first_epoch(&self) -> bool {
        self.logged.lsn == 0
    }

    /// Returns whether the candidate counts as a current voter, as an ordinary election requires.
    pub fn may_stand(&self) -> bool {
        self.get_membership()
            .current
            .contains(self.own.peer.node_id)
            && (self.list_counted()).any(|state| state.process_id == self.own.process_id)
    }

    /// Returns the weakest override with which the supporters suffice, or for whom an election waits.
    pub fn choose_mandate(
        &self,
        now: Duration,
        overrides: Overrides,
    ) -> Result<Mandate, WaitStatus> {
        let Err(wait) = self.check_election(now) else {
            return Ok(Mandate::Ordinary);
        };
        let PromoteOptions {
            accepts_data_loss,
            ignores_majority,
        } = overrides.promote;
        let declaration = self.check_lost_voters(now);
        let is_declared = matches!(declaration, Some(Ok(())))
            || (overrides.trusts_directory && self.is_trusted());
        let has_rival = self.has_absent_forced_candidate();
        if is_declared && !has_rival {
            return Ok(Mandate::Declared);
        }
        match self.excludes_other_primaries() && !has_rival {
            true if accepts_data_loss => Ok(Mandate::Lossy {
                lacks_majority: false,
            }),
            false if accepts_data_loss && ignores_majority => Ok(Mandate::Lossy {
                lacks_majority: true,
            }),
            _ => Err(declaration.and_then(Result::err).unwrap_or(wait)),
        }
    }

    /// Checks the votes of an ordinary election.
    pub fn check_votes(&self) -> Result<(), WaitStatus> {
        self.check_last_primary()?;
        if !is_quorum(self.get_membership(), &self.list_participants()) {
            return Err(self.describe_missing_voters());
        }
        self.check_followers(self.list_required_peers())
    }

    fn check_election(&self, now: Duration) -> Result<(), WaitStatus> {
        self.check_generation()?;
        self.check_votes()?;
        self.check_candidate_disk(now)
    }

    /// Returns the result of a promotion by all voters but the lost ones, if there are any.
    fn check_lost_voters(&self, now: Duration) -> Option<Result<(), WaitStatus>> {
        let (membership, participants) = (self.get_membership(), self.list_participants());
        let is_present = |peer: &&Peer| includes_node(&participants, peer.node_id);
        let mut missing = (membership.list_voters()).filter(|peer| !is_present(peer));
        if missing.clone().next().is_none() || !missing.all(|peer| self.is_lost(peer.node_id)) {
            return None;
        }
        if !has_half_of_voters(membership, &participants) {
            return None;
        }
        // The lost voters of an asynchronous primary may have promoted any follower.
        let excused_ids = &self.context.outage.excused_ids;
        let followers = membership
            .followers
            .iter()
            .filter(|peer| !excused_ids.contains(&peer.node_id));
        let peers = followers
            .cloned()
            .chain(self.list_required_peers())
            .collect();
        let result = (self.check_last_primary()).and_then(|()| self.check_followers(peers));
        Some(result.and_then(|()| self.check_candidate_disk(now)))
    }

    /// Returns whether a supporter has voted in a forced promotion whose candidate may have won it.
    fn has_absent_forced_candidate(&self) -> bool {
        let is_absent = |peer: &Peer| {
            !self.is_lost(peer.node_id)
                && self
                    .supporters
                    .iter()
                    .all(|state| state.peer.node_id != peer.node_id)
        };
        (self.supporters.iter()).any(|state| {
            !is_same_generation(self.log.term, state.term)
                && state.primary.as_ref().is_some_and(is_absent)
        })
    }

    /// Returns whether the operator's trust in the directories of the supporters replaces an election.
    fn is_trusted(&self) -> bool {
        let membership = self.get_membership();
        let was_primary =
            self.own.led_term >= self.log.term || membership.primary_id == self.own.peer.node_id;
        let states = self.supporters.iter();
        let mut participants = Vec::new();
        for state in states.filter(|state| state.is_trusted || !state.is_copy) {
            let node_id = state.peer.node_id;
            participants.push((node_id, state.process_id));
            let voters = (membership.list_voter_sets()).filter_map(|set| set.find_voter(node_id));
            let admitted_ids = voters.filter_map(|voter| voter.process_id);
            participants
                .extend((admitted_ids.map(|id| (node_id, id))).filter(|_| state.is_trusted));
        }
        let is_sufficient = |set: &VoterSet| {
            !set.is_synchronous() || 2 * count_voters(set, &participants) > set.voters.len()
        };
        (was_primary && membership.list_voter_sets().all(is_sufficient))
            || (!needs_last_primary(membership) && is_quorum(membership, &participants))
    }

    /// Returns whether the missing voters can neither form a quorum nor force a promotion likewise.
    fn excludes_other_primaries(&self) -> bool {
        let states = self.supporters.iter().filter(|state| !state.is_empty);
        let participants: Vec<Participant> =
            (states.map(|state| (state.peer.node_id, state.process_id))).collect();
        let membership = self.get_membership();
        // A majority of the voters besides the old primary also intersects each majority of all.
        let has_primary = includes_node(&participants, membership.primary_id);
        (membership.list_voter_sets()).all(|set| {
            2 * count_voters(set, &participants) >= set.voters.len() + usize::from(has_primary)
        })
    }

    /// Returns the supporters that count without an override. The copy of a primary that has
    /// acknowledged alone counts for itself, subject to [`Self::check_copy`].
    fn list_counted(&self) -> impl Iterator<Item = &'a MemberState> + Clone {
        let counts_own_copy = needs_last_primary(self.get_membership());
        (self.supporters.iter().copied()).filter(move |state| {
            !state.is_copy || (counts_own_copy && state.process_id == self.own.process_id)
        })
    }

    /// A node without a database stores no vote. So it gets a process id that no membership admits,
    /// and counts like an old disk.
    fn list_participants(&self) -> Vec<Participant> {
        let get_participant = |state: &MemberState| match state.is_empty {
            true => (state.peer.node_id, ProcessId(!state.process_id.0)),
            false => (state.peer.node_id, state.process_id),
        };
        self.list_counted().map(get_participant).collect()
    }

    /// Returns the supporters that are certain to belong to this database.
    fn list_members(&self) -> impl Iterator<Item = &'a MemberState> {
        let node_id = self.own.peer.node_id;
        (self.supporters.iter().copied())
            .filter(move |state| !state.is_empty || state.members.contains(node_id))
    }

    /// Returns the last term that is known to have had a primary.
    fn get_primary_term(&self) -> u64 {
        (self.list_members().map(|state| state.primary_term)).fold(self.log.term, u64::max)
    }

    /// Returns the supporters that have led that term, or a later one.
    fn list_last_primaries(&self) -> impl Iterator<Item = &'a MemberState> + Clone {
        let term = self.get_primary_term();
        (self.list_counted()).filter(move |state| state.led_term >= term && !state.is_empty)
    }

    /// Returns whether a supporter is the very process that has led, and so holds each commit.
    fn has_running_primary(&self) -> bool {
        self.list_last_primaries().any(|state| state.has_led)
    }

    pub fn is_lost(&self, node_id: NodeId) -> bool {
        self.context.outage.lost_ids.contains(&node_id)
    }

    /// Returns the highest term that a known node has seen.
    pub fn get_highest_term(&self) -> u64 {
        let states = (self.supporters.iter().copied()).chain(self.context.survey.get_answers());
        states
            .map(MemberState::get_highest_term)
            .fold(self.log.term, u64::max)
    }

    /// Returns whether a forced promotion has started since the last frame. It may have won without
    /// any of the supporters, and does not keep to their quorums.
    pub fn has_unfinished_generation(&self) -> bool {
        !is_same_generation(self.log.term, self.get_highest_term() + 1)
    }

    fn check_generation(&self) -> Result<(), WaitStatus> {
        if !self.has_unfinished_generation() {
            return Ok(());
        }
        Err(WaitStatus::new(
            WaitReason::ForcedPromotion,
            "a forced promotion has not finished here; start its node, or stop that for good and \
             run `waybill promote --accept-data-loss` again, with --without-majority if it asks for that",
        ))
    }

    fn check_last_primary(&self) -> Result<(), WaitStatus> {
        let membership = self.get_membership();
        // This log may have raised k after the point from which a clone has led a later term.
        let is_needed = needs_last_primary(membership) || self.get_primary_term() > self.log.term;
        if !is_needed || self.list_last_primaries().next().is_some() {
            return Ok(());
        }
        let term = self.get_primary_term();
        let mut answers = self.context.survey.get_answers().iter();
        if let Some(state) = answers.find(|state| state.led_term >= term && !state.is_empty) {
            let reason = match state {
                MemberState { is_copy: true, .. } => WaitReason::CopiedDirectory,
                MemberState {
                    is_stalled: true,
                    log: None,
                    ..
                } => WaitReason::ForkedHistory,
                _ => WaitReason::Election,
            };
            let message = format!(
                "waiting for the primary of term {term}, which runs at {} but cannot vote yet; \
                 `progress` there says why",
                state.peer.address
            );
            return Err(WaitStatus::for_nodes(
                reason,
                vec![state.peer.clone()],
                message,
            ));
        }
        let later_primary = (self.list_members())
            .filter(|state| term > self.log.term && state.primary_term == term)
            .find_map(|state| state.primary.as_ref());
        let primary = Vec::from_iter(
            later_primary
                .or(membership.find_voter(membership.primary_id))
                .cloned(),
        );
        let message = format!(
            "waiting for the primary of term {term} at {}, whose last commits no follower may hold; \
             start it on its current disk, or if that disk is lost, run `waybill promote \
             --accept-data-loss`",
            self.context.survey.describe_addresses(&primary)
        );
        Err(WaitStatus::for_nodes(
            WaitReason::LastPrimary,
            primary,
            message,
        ))
    }

    fn describe_missing_voters(&self) -> WaitStatus {
        let clause = describe_missing_voters(
            self.context,
            self.get_membership(),
            &self.list_participants(),
        );
        let mut message = format!(
            "waiting for enough voters to elect a primary {}",
            clause.message
        );
        if needs_last_primary(self.get_membership()) {
            message += &format!("; {TRUST_ADVICE}");
        } else if self.own.is_copy && !self.own.is_trusted {
            message += "; if the voters' directories are current copies, first restart a majority of \
                        them with --trust-copied-directory, which loses nothing";
        }
        WaitStatus { message, ..clause }
    }

    /// Returns the last primaries, unless one of them is the very process that has led. The disk of
    /// each may be from before its last commits.
    pub fn list_restarted_primaries(&self) -> impl Iterator<Item = &'a MemberState> {
        let is_restarted = needs_last_primary(self.get_membership()) && !self.has_running_primary();
        self.list_last_primaries().filter(move |_| is_restarted)
    }

    /// Returns whether clients may know the LSNs of commits that only a lost state of the last
    /// primary's disk held.
    pub fn may_lack_unshipped_commits(&self) -> bool {
        let is_current = |state: &MemberState| !state.has_lost_frames && state.log >= self.own.log;
        needs_last_primary(self.get_membership()) && !self.list_last_primaries().any(is_current)
    }

    /// Returns how many current voters are among the supporters.
    pub fn count_voters(&self) -> usize {
        count_voters(&self.get_membership().current, &self.list_participants())
    }

    pub fn get_supporters(&self) -> &[&'a MemberState] {
        &self.supporters
    }
}

const TRUST_ADVICE: &str =
    "if the primary's data directory is current, restart it with --trust-copied-directory";

/// Returns the wait for the voters that are not among `participants`. Its message is a clause that
/// names them and the remedies.
pub(super) fn describe_missing_voters(
    context: &Context,
    membership: &Membership,
    participants: &[Participant],
) -> WaitStatus {
    let is_absent = |peer: &&Peer| !includes_node(participants, peer.node_id);
    let absent: Vec<Peer> = (membership.list_voters().filter(is_absent).cloned()).collect();
    let sets = membership
        .list_voter_sets()
        .filter(|set| admits_processes(set));
    let mut restarted: Vec<Peer> = (sets.flat_map(|set| &set.voters))
        .filter(|voter| {
            let admitted = voter.process_id.map(|id| (voter.peer.node_id, id));
            !is_absent(&&voter.peer) && admitted.is_none_or(|id| !participants.contains(&id))
        })
        .map(|voter| voter.peer.clone())
        .collect();
    restarted.sort_by_key(|peer| peer.node_id);
    restarted.dedup_by_key(|peer| peer.node_id);
    let mut message = format!("(absent: {})", context.survey.describe_addresses(&absent));
    if !restarted.is_empty() {
        message += &format!(
            "; one more voter is needed because a restarted one may have an old disk (restarted: {})",
            join_addresses(&restarted)
        );
    }
    let mut silent = absent;
    silent.retain(|peer| !context.survey.has_answered(peer));
    let mut undeclared = silent.clone();
    undeclared.retain(|peer| !context.outage.lost_ids.contains(&peer.node_id));
    message += &format_loss_advice(&undeclared);
    if !has_half_of_voters(membership, participants) {
        message += "; if most voters are lost, run `waybill promote --accept-data-loss \
                    --without-majority`";
    }
    WaitStatus::for_nodes(WaitReason::Voters, silent, message)
}
