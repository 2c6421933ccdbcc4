//! Plans one attempt of a campaign from the answers to a survey.

use std::time::Duration;

use waybill_engine::{GENERATION_DISTANCE, Peer};

use super::{AttemptError, Campaign, OperatorRequest, PROMOTION_TIMEOUT, Stage, choose_epoch_lsn};
use crate::failover::Context;
use crate::failover::quorum::needs_last_primary;
use crate::failover::support::{Mandate, Overrides, Support};
use crate::protocol::{Action, LogRank, MemberState};
use crate::{Role, WaitReason, WaitStatus};

/// Keeps the term of a node whose clock is far ahead below 2^53, which JavaScript would round.
const MAX_CLOCK_TERM: u64 = 1 << 52;

#[derive(Clone)]
pub(super) struct Plan {
    pub term: u64,
    pub mandate: Mandate,
    pub overrides: Overrides,
    /// Whether a supporter has voted in a forced promotion since the last frame.
    pub repeats_promotion: bool,
    /// The live primary, until it has paused its writes.
    pub primary: Option<Peer>,
    /// The other nodes whose votes are expected.
    pub supporters: Vec<MemberState>,
}

/// What an attempt does next.
enum Decision {
    Stand(Plan, Option<MemberState>),
    /// The primary must make this node a voter first.
    Enroll(Peer),
    /// The supporters do not suffice, but the log of this one may name other members.
    Fetch(MemberState),
}

impl OperatorRequest {
    /// Returns whether a lossy promotion may do without the `stalled` nodes: they have long sent
    /// nothing, and `own_log` holds each commit that they have applied.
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
            let lsn = state.applied_lsn;
            state
                .log
                .is_none_or(|log| LogRank { lsn, ..log } <= own_log)
        };
        now >= stalled_at + PROMOTION_TIMEOUT / 2 && stalled.iter().all(has_no_further_commit)
    }
}

impl Campaign {
    /// Chooses the term and the supporters from `answers`, and starts fetching the most advanced log.
    pub(super) fn plan_attempt(
        &mut self,
        now: Duration,
        context: &mut Context,
        answers: &[MemberState],
    ) -> Result<Stage, AttemptError> {
        let own = context.node.describe_member(now);
        let highest_term = (answers
            .iter()
            .chain([&own])
            .map(MemberState::get_highest_term))
        .fold(0, u64::max);
        let (stalled, responsive): (Vec<_>, Vec<_>) = (answers.iter().cloned())
            .partition(|state| context.outage.stalled_ids.contains(&state.process_id));
        let mut overrides_without_stalled = Overrides::default();
        if let Some(request) = &mut self.request {
            if request.can_omit_stalled(now, own.log, &stalled) {
                overrides_without_stalled = self.overrides;
            }
            if let Some(primary) = find_primary(answers, highest_term)
                && request.initial_term.is_some_and(|term| primary.term > term)
            {
                return Err(AttemptError::Final(format!(
                    "{} has become the primary of term {} meanwhile",
                    primary.peer.address, primary.term
                )));
            }
        }
        let decide = |answers, overrides| {
            decide_attempt(now, context, &own, (answers, highest_term), overrides)
        };
        let decision = match decide(&responsive, overrides_without_stalled) {
            Ok(decision @ (Decision::Stand(..) | Decision::Enroll(_))) => decision,
            _ => decide(answers, self.overrides)?,
        };
        let (plan, source) = match decision {
            Decision::Stand(plan, source) => (Some(plan), source),
            Decision::Fetch(source) => (None, Some(source)),
            Decision::Enroll(primary) => {
                let node_id = context.node.get_follower_peer().node_id;
                context.follower.fetch_from(now, &primary);
                (context.survey).ask_nodes(now, Action::Enroll(node_id), [primary.address].into());
                return Ok(Stage::Enrolling(
                    node_id,
                    now + 2 * self.get_stage_timeout(context),
                ));
            }
        };
        if let Some(request) = &mut self.request {
            request.initial_term.get_or_insert(highest_term);
        }
        if let Some(source) = &source {
            context.follower.fetch_from(now, &source.peer);
        }
        let own_rank = own.log.unwrap_or_default();
        Ok(Stage::Fetching {
            plan,
            source_id: source.as_ref().map(|state| state.process_id),
            target: (source.and_then(|state| state.log)).unwrap_or(own_rank),
            last_progress: (own_rank, now),
        })
    }
}

fn decide_attempt(
    now: Duration,
    context: &Context,
    own: &MemberState,
    (answers, highest_term): (&[MemberState], u64),
    overrides: Overrides,
) -> Result<Decision, AttemptError> {
    let no_members = || AttemptError::Final("the log of this node names no voters".into());
    let logged = context
        .node
        .get_election_membership()
        .ok_or_else(no_members)?;
    let membership = &logged.membership;
    let primary = find_primary(answers, highest_term);
    let mut support = Support::new(context, own, answers).ok_or_else(no_members)?;
    let result = support.choose_mandate(now, overrides);
    // The voters hold each synchronous commit, and another node may be distant.
    if result == Ok(Mandate::Ordinary) && !(needs_last_primary(membership) || membership.is_legacy)
    {
        let voters = answers
            .iter()
            .filter(|state| membership.has_vote(state.peer.node_id));
        support = Support::new(context, own, voters).ok_or_else(no_members)?;
    }
    let mandate = match (result, primary, support.find_source(Mandate::Ordinary)) {
        (Ok(mandate), ..) => mandate,
        (Err(_), _, Some(source))
            if source.members.rank > own.log.unwrap_or_default() || primary.is_none() =>
        {
            return Ok(Decision::Fetch(source.clone()));
        }
        (Err(wait), ..) => return Err(explain_refusal(&support, wait, overrides)),
    };
    if mandate == Mandate::Ordinary && !support.may_stand() {
        let reason = "this node is not a voter, and the voters have yet to elect a primary";
        let primary = primary.ok_or(AttemptError::Transient(reason.into()))?;
        return Ok(Decision::Enroll(primary.peer.clone()));
    }
    if let Some(other) = support.find_displacing_supporter(mandate, own) {
        return Err(AttemptError::Final(format!(
            "{} has commits that this node lacks, and this node has no commit that it lacks; \
             promote that node instead, or stop it to give those commits up",
            other.peer.address
        )));
    }
    let primary =
        primary.filter(|state| support.find_displacing_supporter(mandate, state).is_none());
    let count = membership.current.sync_follower_count;
    if primary.is_some() && support.count_voters() <= count && mandate == Mandate::Ordinary {
        return Err(AttemptError::Final(format!(
            "the new primary would wait for {count} followers, but only {} other voters answered",
            support.count_voters() - 1
        )));
    }
    let term = match mandate {
        Mandate::Ordinary => highest_term + 1,
        // The clock tells apart two promotions that do not know of each other.
        Mandate::Declared | Mandate::Lossy { .. } => {
            let time_us = context.node.get_unix_time_us();
            (highest_term + GENERATION_DISTANCE).max(time_us.min(MAX_CLOCK_TERM))
        }
    };
    let repeats_promotion = support.has_unfinished_generation();
    choose_epoch_lsn(context, &support, mandate, term, repeats_promotion)
        .map_err(|wait| AttemptError::Final(wait.message))?;
    let others =
        (support.get_supporters().iter()).filter(|state| state.process_id != own.process_id);
    let plan = Plan {
        term,
        mandate,
        overrides,
        repeats_promotion,
        primary: primary.map(|state| state.peer.clone()),
        supporters: others.copied().cloned().collect(),
    };
    Ok(Decision::Stand(
        plan,
        primary.or(support.find_source(mandate)).cloned(),
    ))
}

fn explain_refusal(support: &Support<'_>, wait: WaitStatus, overrides: Overrides) -> AttemptError {
    if wait.reason == WaitReason::Election {
        return AttemptError::Transient(wait.message);
    }
    let (problem, flags) = match overrides.promote.accepts_data_loss {
        false => (
            "cannot prove that no acknowledged commit is lost",
            "--accept-data-loss",
        ),
        true => (
            "without a majority that leaves them unable to commit, the other voters could have a \
             primary too",
            "--without-majority once they are stopped permanently",
        ),
    };
    AttemptError::Final(format!(
        "{problem}: {} of {} voters answered; {}. Restore the missing nodes, or pass {flags}",
        support.count_voters(),
        support.get_membership().current.voters.len(),
        wait.message
    ))
}

fn find_primary(answers: &[MemberState], term: u64) -> Option<&MemberState> {
    (answers.iter())
        .filter(|state| state.role == Role::Primary && state.term == term)
        .max_by_key(|state| state.has_live_primary)
}
