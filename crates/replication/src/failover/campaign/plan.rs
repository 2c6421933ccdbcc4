//! Plans one attempt of a campaign from the answers to a survey.

use std::time::Duration;

use waybill_engine::{Database, NodeId, Peer, ProcessId};
use waybill_wal::Lsn;

use super::{AttemptError, Campaign, OperatorRequest, PROMOTION_TIMEOUT, Stage};
use crate::NodeState;
use crate::failover::proof::{Proof, choose_proof};
use crate::failover::quorum::{Support, find_standing};
use crate::failover::voter::check_jump_limit;
use crate::failover::{JUMP_LENGTH, PromoteOptions};
use crate::follower::Follower;
use crate::node_file::Resumption;
use crate::protocol::{LogRank, MemberState, ReportedRole};

#[derive(Clone)]
pub(super) struct Plan {
    pub term: u64,
    pub proof: Proof,
    pub jump_lsn: Option<Lsn>,
    /// Whether an old primary that does not vote remains a voter despite a jump.
    pub keeps_old_primary: bool,
    /// The live primary, until it has paused its writes.
    pub primary: Option<Peer>,
    /// The nodes whose votes are expected, including the candidate.
    pub supporters: Vec<MemberState>,
    /// See [`Support::lost_ids`].
    pub lost_ids: Vec<NodeId>,
    /// The supporter from which the log is fetched.
    pub source_id: Option<ProcessId>,
}

impl Plan {
    /// Returns whether the plan also holds for the memberships that `node` has fetched since.
    pub fn is_valid(&self, node: &NodeState, database: &Database) -> bool {
        let supporters: Vec<_> = self.supporters.iter().collect();
        self.proof.is_met_by(database, &supporters, &self.lost_ids)
            && (self.jump_lsn.is_some() || node.check_moved_primary(&supporters).is_ok())
    }
}

impl OperatorRequest {
    /// Returns whether a lossy proof may do without the `stalled` nodes: they have long sent nothing,
    /// and `own_log` holds each commit that they have applied.
    fn can_omit_stalled(
        &mut self,
        now: Duration,
        own_log: Option<LogRank>,
        stalled: &[MemberState],
    ) -> bool {
        let own_log = own_log.filter(|_| !stalled.is_empty());
        self.first_stall.take_if(|(log, _)| Some(*log) != own_log);
        let Some(own_log) = own_log else {
            return false;
        };
        let (_, stalled_at) = *self.first_stall.get_or_insert((own_log, now));
        let has_no_further_commit = |state: &MemberState| {
            (state.log).is_none_or(|log| {
                LogRank {
                    lsn: state.applied_lsn,
                    ..log
                } <= own_log
            })
        };
        now >= stalled_at + PROMOTION_TIMEOUT / 2 && stalled.iter().all(has_no_further_commit)
    }
}

impl Campaign {
    /// Chooses the term and the proof from `answers`, and starts fetching the most advanced log.
    pub(super) fn plan_attempt(
        &mut self,
        now: Duration,
        answers: &[MemberState],
        follower: &mut Follower,
    ) -> Result<Stage, AttemptError> {
        let terms = answers.iter().map(|state| state.term);
        let highest_term = terms.fold(self.node.get_record().term, u64::max);
        let primary = find_primary(answers, highest_term);
        let stalled_ids = self.node.shared.lock().stalled_process_ids.clone();
        let (stalled, responsive): (Vec<_>, Vec<_>) =
            (answers.iter().cloned()).partition(|state| stalled_ids.contains(&state.process.id));
        let (mut options, mut options_without_stalled) = Default::default();
        if let Some(request) = &mut self.request {
            options = request.options;
            if request.can_omit_stalled(now, self.node.describe_member(now).log, &stalled) {
                options_without_stalled = options;
            }
            let initial_term = *request.initial_term.get_or_insert(highest_term);
            if let Some(primary) = primary.filter(|primary| primary.term > initial_term) {
                return Err(AttemptError::Final(format!(
                    "{} has become the primary of term {} meanwhile",
                    primary.peer.address, primary.term
                )));
            }
        }
        let mut start_fetch = |answers, options| {
            self.start_fetch(
                now,
                (highest_term + 1, primary.is_some()),
                answers,
                options,
                follower,
            )
        };
        start_fetch(&responsive, options_without_stalled).or_else(|_| start_fetch(answers, options))
    }

    /// Plans to win `term` with the votes in `answers`, and starts the fetch that this needs.
    fn start_fetch(
        &self,
        now: Duration,
        (term, deposes_primary): (u64, bool),
        answers: &[MemberState],
        options: PromoteOptions,
        follower: &mut Follower,
    ) -> Result<Stage, AttemptError> {
        let (own, memberships) = (self.node.describe_member(now), self.node.get_memberships());
        let own_rank = own
            .log
            .ok_or_else(|| AttemptError::Final("this node has no database".into()))?;
        let is_voter = |state: &MemberState| {
            (memberships.iter()).any(|logged| {
                find_standing(&logged.membership, &state.peer, state.process).is_some()
            })
        };
        // A former candidate need not be a voter, but the proof by the primaries needs its vote.
        let is_candidate = |state: &MemberState| {
            state
                .votes
                .iter()
                .any(|vote| vote.candidate.node_id == state.peer.node_id)
        };
        // Any follower may hold the last commits of an asynchronous primary.
        let is_synchronous = self.node.shared.lock().is_synchronous();
        let others = answers.iter().filter(|state| {
            state.log.is_some() && (is_voter(state) || is_candidate(state) || !is_synchronous)
        });
        let mut supporters: Vec<_> = others.chain([&own]).collect();
        if options.accepts_data_loss && self.node.check_later_commits(answers, &supporters).is_err()
        {
            let others = answers.iter().filter(|state| state.log.is_some());
            supporters = others.chain([&own]).collect();
        }
        let primary = find_primary(answers, term - 1);

        let source = supporters
            .iter()
            .copied()
            .max_by_key(|state| state.log)
            .unwrap_or(&own);
        let target = source.log.unwrap_or(own_rank);
        let lost_ids = self.node.list_ids_without_log(answers);
        let support = Support {
            memberships: &memberships,
            log_term: target.term,
            supporters: &supporters,
            lost_ids: &lost_ids,
        };
        let sync_follower_count = memberships
            .last()
            .map_or(0, |logged| logged.membership.sync_follower_count);
        if deposes_primary && supporters.len() <= sync_follower_count {
            return Err(AttemptError::Final(format!(
                "the new primary would wait for {sync_follower_count} followers, but only {} other voters answered",
                supporters.len() - 1
            )));
        }
        (self.node.check_later_commits(answers, &supporters)).map_err(AttemptError::Final)?;
        let proof = choose_proof(&support, options).map_err(AttemptError::Final)?;
        let commit_check = (self.node.check_last_answers(&supporters))
            .and_then(|()| self.node.check_moved_primary(&supporters));
        let lacks_known_commits = match commit_check {
            Err(reason) if !options.accepts_data_loss => return Err(AttemptError::Final(reason)),
            result => result.is_err(),
        };
        let highest_lsn = supporters
            .iter()
            .map(|state| state.jump_lsn)
            .fold(target.lsn, Lsn::max);
        // Clients may know the LSNs of frames that only the lost disk state of a primary held.
        let was_asynchronous = |state: &MemberState| {
            !(is_synchronous || state.is_synchronous)
                || (supporters.iter()).any(|other| !other.is_synchronous && other.log > state.log)
        };
        let has_lost_frames = (supporters.iter())
            .any(|state| state.is_resuming && was_asynchronous(state))
            || (self.node.get_record().resumption == Some(Resumption::LostFrames)
                && !lost_ids.is_empty());
        let is_lossless =
            matches!(proof, Proof::Lossless) && !(has_lost_frames || lacks_known_commits);
        let jump_lsn = match proof {
            _ if is_lossless && !support.relies_on_trusted_copies() => None,
            Proof::Exclusive => Some(self.node.choose_unique_jump_lsn(highest_lsn)),
            // The missing voters may have jumped from about the same LSN.
            _ => Some(self.node.choose_unique_jump_lsn(highest_lsn + JUMP_LENGTH)),
        };
        check_jump_limit(highest_lsn, jump_lsn).map_err(AttemptError::Final)?;
        let source = primary.or((target > own_rank).then_some(source));
        if let Some(source) = source {
            follower.fetch_from(now, &source.peer);
        }
        let plan = Plan {
            term,
            lost_ids,
            source_id: source.map(|state| state.process.id),
            proof,
            jump_lsn,
            keeps_old_primary: is_lossless && is_synchronous,
            primary: primary.map(|state| state.peer.clone()),
            supporters: supporters.into_iter().cloned().collect(),
        };
        Ok(Stage::Fetching {
            plan,
            target,
            last_progress: (own_rank, now),
        })
    }
}

fn find_primary(answers: &[MemberState], term: u64) -> Option<&MemberState> {
    (answers.iter())
        .filter(|state| state.role == ReportedRole::Primary && state.term == term)
        .max_by_key(|state| state.has_live_primary)
}
