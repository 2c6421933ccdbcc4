//! One promotion, whether an operator or the failure detector asks for it.
//!
//! ```text
//! Surveying ─ Fetching ─ (Pausing ─ Fetching, if the primary is alive) ─ Settling ─ Voting
//! ```
//!
//! Only the votes prove anything. The earlier stages make sure that a term is raised only when the
//! votes are likely to come, because raising it deposes the primary.

mod epoch;
mod plan;
mod voting;

use std::sync::Arc;
use std::time::Duration;

use waybill_engine::{Database, NodeId, Peer, ProcessId};

use super::support::Overrides;
use super::{AdminError, AdminReply, Context, PromoteOptions, QuorumTracker};
use crate::protocol::{Action, LogRank, MemberState};
pub use epoch::JUMP_LENGTH;
pub(super) use epoch::choose_epoch_lsn;
use plan::Plan;
use voting::Voting;

const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// An operator's promotion makes no further attempt after this time.
const PROMOTION_TIMEOUT: Duration = Duration::from_secs(10);
/// Replaces a longer election timeout in the waits of an operator's promotion.
pub(super) const MAX_STAGE_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) struct Campaign {
    stage: Stage,
    overrides: Overrides,
    /// `None` in an automatic election, which makes one attempt.
    request: Option<OperatorRequest>,
}

/// A promotion that an operator has asked for.
struct OperatorRequest {
    reply: Option<AdminReply>,
    /// Whether the command was the declaration of a lost voter.
    is_removal: bool,
    deadline: Duration,
    /// The highest term in the first survey in which this node could stand.
    initial_term: Option<u64>,
    /// Whether a primary may have stepped down for this request.
    has_taken_effect: bool,
    /// The log of this node when a supporter first stalled at it, and that time.
    first_stall: Option<(LogRank, Duration)>,
}

enum Stage {
    Waiting {
        start_time: Duration,
    },
    Surveying {
        address_count: usize,
    },
    /// The primary makes this node a voter, until this deadline.
    Enrolling(NodeId, Duration),
    Fetching {
        /// `None` if the supporters do not suffice in the present membership.
        plan: Option<Plan>,
        source_id: Option<ProcessId>,
        target: LogRank,
        last_progress: (LogRank, Duration),
    },
    Pausing(Plan, Peer, ProcessId),
    /// The fetched frames are being synced, until this deadline.
    Settling(Plan, Duration),
    Voting(Voting),
    Won(Box<Victory>),
}

/// The result of a campaign whose epoch frame is appended.
pub(crate) struct Victory {
    pub tracker: Arc<QuorumTracker>,
    /// The nodes that have voted, and so are not lost.
    pub supporter_ids: Vec<NodeId>,
    pub may_lose_commits: bool,
    /// Whether the node has started as the primary, so that its `--sync-followers` applies.
    pub is_restart: bool,
    pub reply: Option<AdminReply>,
    /// Whether `reply` answers the declaration of a lost voter.
    pub is_removal: bool,
}

pub(crate) enum CampaignProgress {
    /// Poll again at this time, or when a call has finished.
    Wait(Duration),
    Won(Victory),
    Ended,
}

/// Why an attempt ends.
enum AttemptError {
    Transient(String),
    Final(String),
}

impl Campaign {
    /// Starts the promotion that `options` allow. `has_stepped_down` means that this node was the
    /// primary until now.
    pub fn start_promotion(
        now: Duration,
        options: PromoteOptions,
        reply: Option<AdminReply>,
        has_stepped_down: bool,
    ) -> Self {
        let request = OperatorRequest {
            reply,
            is_removal: has_stepped_down && !options.accepts_data_loss,
            deadline: now + PROMOTION_TIMEOUT,
            initial_term: None,
            has_taken_effect: has_stepped_down,
            first_stall: None,
        };
        Self {
            stage: Stage::Waiting { start_time: now },
            overrides: Overrides {
                promote: options,
                trusts_directory: false,
            },
            request: Some(request),
        }
    }

    /// Starts an election in which `supporters` have given their pre-vote.
    pub(super) fn start_election(
        now: Duration,
        context: &mut Context,
        supporters: &[MemberState],
        overrides: Overrides,
    ) -> Option<Self> {
        let mut campaign = Self {
            stage: Stage::Waiting { start_time: now },
            overrides,
            request: None,
        };
        campaign.stage = campaign.plan_attempt(now, context, supporters).ok()?;
        if !context.node.get_shared().is_resuming() {
            tracing::warn!("no primary is available; starting an election");
        }
        Some(campaign)
    }

    pub fn poll(&mut self, now: Duration, context: &mut Context) -> CampaignProgress {
        let error = match self.advance(now, context) {
            Ok(None) => return CampaignProgress::Wait(now + POLL_INTERVAL),
            Ok(Some(Stage::Won(mut victory))) => {
                if let Some(request) = self.request.take() {
                    (victory.reply, victory.is_removal) = (request.reply, request.is_removal);
                    victory.is_restart = false;
                }
                return CampaignProgress::Won(*victory);
            }
            Ok(Some(stage)) => {
                // Only `Voting` can follow itself.
                let is_waiting = matches!(stage, Stage::Voting(_));
                self.stage = stage;
                return CampaignProgress::Wait(now + POLL_INTERVAL * u32::from(is_waiting));
            }
            Err(error) => error,
        };
        context.node.get_shared().end_candidacy();
        context.follower.follow_preferred_upstream(now);
        match (error, &self.request) {
            (AttemptError::Transient(reason), Some(request)) if now < request.deadline => {
                tracing::info!(reason, "retrying the promotion");
                let timeout = context.node.options.timings.election_timeout;
                let delay =
                    (context.node).add_jitter(timeout.min(PROMOTION_TIMEOUT / 4), 0.02..0.4);
                self.stage = Stage::Waiting {
                    start_time: now + delay,
                };
                CampaignProgress::Wait(now + delay)
            }
            (AttemptError::Transient(reason) | AttemptError::Final(reason), _) => {
                tracing::warn!(reason, "the promotion failed");
                if let Some(request) = self.request.take()
                    && let Some(reply) = request.reply
                {
                    let _ = reply.send(Err(match request.has_taken_effect {
                        true => AdminError::Unknown(format!(
                            "{reason}; this node is not the primary, but the previous one may have \
                             stepped down, so check `waybill status`"
                        )),
                        false => AdminError::Refused(reason),
                    }));
                }
                CampaignProgress::Ended
            }
        }
    }

    /// Returns the next stage, unless the current one goes on.
    fn advance(
        &mut self,
        now: Duration,
        context: &mut Context,
    ) -> Result<Option<Stage>, AttemptError> {
        let database = get_settled_database(now, context)?;
        let own = context.node.describe_member(now);
        let own_rank =
            (own.log).ok_or_else(|| AttemptError::Transient("this node cannot vote yet".into()))?;
        let stage_timeout = self.get_stage_timeout(context);
        let Context {
            follower, survey, ..
        } = context;
        Ok(Some(match &mut self.stage {
            Stage::Waiting { start_time } if now >= *start_time => start_survey(now, context),
            // The answers can name further nodes.
            Stage::Surveying { address_count } if survey.is_complete() => {
                if context.node.list_member_addresses(true).len() > *address_count {
                    return Ok(Some(start_survey(now, context)));
                }
                let answers = context.survey.get_answers().to_vec();
                self.plan_attempt(now, context, &answers)?
            }
            Stage::Enrolling(node_id, deadline) => {
                let logged = database.get_membership();
                if logged.is_some_and(|logged| {
                    logged.membership.current.contains(*node_id)
                        && logged.membership.previous.is_none()
                }) {
                    start_survey(now, context)
                } else if now < *deadline {
                    return Ok(None);
                } else {
                    let reason = "the primary has not made this node a voter, which needs a quorum";
                    return Err(AttemptError::Transient(reason.into()));
                }
            }
            Stage::Fetching {
                plan,
                target,
                source_id,
                ..
            } if own_rank >= *target => {
                let Some(mut plan) = plan.take() else {
                    return Ok(Some(start_survey(now, context)));
                };
                if let Some((primary, process_id)) = plan.primary.take().zip(*source_id) {
                    survey.ask_nodes(now, Action::PauseWrites, [primary.address.clone()].into());
                    Stage::Pausing(plan, primary, process_id)
                } else {
                    follower.suspend();
                    // A paused primary resumes its writes then, and would refuse its vote.
                    Stage::Settling(plan, now + 2 * stage_timeout)
                }
            }
            Stage::Fetching {
                source_id,
                target,
                last_progress,
                ..
            } => {
                let stalled_ids = &mut context.outage.stalled_ids;
                if last_progress.0 != own_rank {
                    *last_progress = (own_rank, now);
                    stalled_ids.retain(|&id| Some(id) != *source_id);
                } else if now >= last_progress.1 + stage_timeout {
                    // Otherwise the disk of this node has stopped the fetch.
                    let can_receive =
                        database.has_append_capacity() && follower.are_received_frames_durable();
                    stalled_ids.extend(source_id.filter(|_| can_receive));
                    return Err(AttemptError::Transient(format!(
                        "cannot fetch the log from LSN {} through LSN {}",
                        own_rank.lsn, target.lsn
                    )));
                }
                return Ok(None);
            }
            Stage::Pausing(plan, primary, process_id) if survey.is_complete() => {
                let Some(target) = survey.get_answers().first().and_then(|state| state.log) else {
                    context.outage.stalled_ids.insert(*process_id);
                    return Err(AttemptError::Transient(format!(
                        "the primary did not pause its writes: {}",
                        survey.describe_addresses(std::slice::from_ref(primary))
                    )));
                };
                Stage::Fetching {
                    plan: Some(plan.clone()),
                    source_id: Some(*process_id),
                    target,
                    last_progress: (own_rank, now),
                }
            }
            Stage::Settling(_, deadline) if now >= *deadline => {
                let reason = "this node's disk is too slow to sync the fetched frames";
                return Err(AttemptError::Transient(reason.into()));
            }
            Stage::Settling(plan, _) if own.term >= plan.term => {
                return Err(report_competing_candidate(own.term));
            }
            Stage::Settling(plan, _) if follower.are_received_frames_durable() => {
                let plan = plan.clone();
                self.request_votes(now, context, plan, &own)?
            }
            Stage::Voting(voting) => return voting.collect_votes(now, context, &own),
            _ => return Ok(None),
        }))
    }

    fn get_stage_timeout(&self, context: &Context) -> Duration {
        let timeout = context.node.options.timings.election_timeout;
        match self.request {
            Some(_) => timeout.min(MAX_STAGE_TIMEOUT),
            None => timeout,
        }
    }
}

/// Returns the database, unless a seed is replacing it.
fn get_settled_database(
    now: Duration,
    context: &mut Context,
) -> Result<Arc<Database>, AttemptError> {
    let database = context.node.get_database();
    if database.is_some() && context.follower.abandon_stalled_seed(now) {
        let reason = "this node is discarding a checkpoint whose source is absent";
        return Err(AttemptError::Transient(reason.into()));
    }
    (database.filter(|_| !context.follower.is_seeding())).ok_or_else(|| {
        AttemptError::Final("this node is copying a checkpoint; promote it once it serves".into())
    })
}

fn start_survey(now: Duration, context: &mut Context) -> Stage {
    let addresses = context.node.list_member_addresses(true);
    let address_count = addresses.len();
    context.survey.ask_nodes(now, Action::Describe, addresses);
    Stage::Surveying { address_count }
}

fn report_competing_candidate(term: u64) -> AttemptError {
    AttemptError::Transient(format!("another node is a candidate in term {term}"))
}
