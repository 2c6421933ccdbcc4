//! One promotion, whether an operator or the failure detector asks for it.
//!
//! ```text
//! Surveying ─ Fetching ─ (Pausing ─ Fetching, if the primary is alive) ─ Settling ─ Voting ─ Won
//! ```
//!
//! Only the votes prove anything. The earlier stages make sure that a term is raised only when the
//! votes are likely to come, because raising it deposes the primary.

mod plan;
mod voting;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use waybill_engine::{EpochStart, NodeId, Peer, ProcessId};
use waybill_wal::{LogPosition, Lsn};

use super::survey::Survey;
use super::voter::get_log_rank;
use super::{AdminError, AdminReply, PromoteOptions};
use crate::follower::Follower;
use crate::protocol::{Action, Ballot, LogRank, MemberState};
use crate::{NodeState, Role};
use plan::Plan;
use voting::Voting;

const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// An operator's promotion makes no further attempt after this time.
const PROMOTION_TIMEOUT: Duration = Duration::from_secs(10);
/// Replaces a longer election timeout in the waits of an operator's promotion.
pub(super) const MAX_STAGE_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) struct Campaign {
    node: Arc<NodeState>,
    stage: Stage,
    /// `None` in an automatic election, which makes one attempt.
    request: Option<OperatorRequest>,
}

/// A promotion that an operator is waiting for.
struct OperatorRequest {
    options: PromoteOptions,
    reply: AdminReply,
    deadline: Duration,
    /// The highest term in the first survey.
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
    Fetching {
        plan: Plan,
        target: LogRank,
        last_progress: (LogRank, Duration),
    },
    Pausing(Plan, Peer),
    /// The fetched frames are being synced, until this deadline.
    Settling(Plan, Duration),
    Voting(Voting),
    /// The votes suffice. The epoch starts once the lease of a deposed primary has expired.
    Won {
        epoch: EpochStart,
        supporter_ids: Vec<NodeId>,
        /// The sets of which half must hold the epoch frame, if a change may be pending.
        voter_sets: Vec<Vec<Peer>>,
        start_time: Duration,
        /// Whether an unknown primary may have acknowledged other commits with their LSNs.
        discards_uncommitted_frames: bool,
        /// The `repaired_end` of each supporter that has one.
        repaired_ends: Vec<LogPosition>,
        /// The highest inferred one, of the supporters that run an earlier release.
        repaired_lsn: Option<Lsn>,
    },
}

pub(crate) enum CampaignProgress {
    /// Poll again at this time, or when a call has finished.
    Wait(Duration),
    /// The node file names this node the primary, which must now log this epoch.
    Won(EpochStart, Option<AdminReply>),
    Ended,
}

/// Why an attempt ends.
enum AttemptError {
    Transient(String),
    Final(String),
}

impl Campaign {
    pub fn start_promotion(
        node: Arc<NodeState>,
        now: Duration,
        options: PromoteOptions,
        reply: AdminReply,
        has_stepped_down: bool,
    ) -> Self {
        let request = OperatorRequest {
            options,
            reply,
            deadline: now + PROMOTION_TIMEOUT,
            initial_term: None,
            has_taken_effect: has_stepped_down,
            first_stall: None,
        };
        Self {
            node,
            stage: Stage::Waiting { start_time: now },
            request: Some(request),
        }
    }

    /// Starts an election in which `supporters` have given their pre-vote.
    pub fn start_election(
        node: Arc<NodeState>,
        now: Duration,
        supporters: &[MemberState],
        follower: &mut Follower,
    ) -> Option<Self> {
        let mut campaign = Self {
            node,
            stage: Stage::Waiting { start_time: now },
            request: None,
        };
        campaign.stage = campaign.plan_attempt(now, supporters, follower).ok()?;
        tracing::warn!("no primary is available; starting an election");
        Some(campaign)
    }

    pub fn poll(
        &mut self,
        now: Duration,
        follower: &mut Follower,
        survey: &mut Survey,
    ) -> CampaignProgress {
        let error = match self.advance(now, follower, survey) {
            Ok(None) => return CampaignProgress::Wait(now + POLL_INTERVAL),
            Ok(Some(epoch)) => {
                return CampaignProgress::Won(
                    epoch,
                    self.request.take().map(|request| request.reply),
                );
            }
            Err(error) => error,
        };
        self.node.shared.lock().is_campaigning = false;
        follower.follow_preferred_upstream(now);
        match (error, &self.request) {
            (AttemptError::Transient(reason), Some(request)) if now < request.deadline => {
                tracing::info!(reason, "retrying the promotion");
                let delay = self
                    .node
                    .options
                    .timings
                    .election_timeout
                    .min(PROMOTION_TIMEOUT / 4)
                    .mul_f64(self.node.shared.lock().random.random_range(0.02..0.4));
                self.stage = Stage::Waiting {
                    start_time: now + delay,
                };
                CampaignProgress::Wait(now + delay)
            }
            (AttemptError::Transient(reason) | AttemptError::Final(reason), _) => {
                tracing::warn!(reason, "the promotion failed");
                if let Some(request) = self.request.take() {
                    let _ = request.reply.send(Err(match request.has_taken_effect {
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

    /// Returns the epoch to log once the election is won.
    fn advance(
        &mut self,
        now: Duration,
        follower: &mut Follower,
        survey: &mut Survey,
    ) -> Result<Option<EpochStart>, AttemptError> {
        if self.node.get_database().is_some() && follower.abandon_stalled_seed(now) {
            return Err(AttemptError::Transient(
                "this node is discarding a checkpoint whose source is absent".into(),
            ));
        }
        let database = self.node.get_database().filter(|_| !follower.is_seeding());
        let Some(database) = database else {
            return Err(AttemptError::Final(
                "this node is copying a checkpoint; promote it once it serves".into(),
            ));
        };
        let (own, timings) = (self.node.describe_member(now), self.node.options.timings);
        let own_rank = get_log_rank(&database);
        let stage_timeout = match self.request {
            Some(_) => timings.election_timeout.min(MAX_STAGE_TIMEOUT),
            None => timings.election_timeout,
        };
        self.stage = match &mut self.stage {
            Stage::Waiting { start_time } if now >= *start_time => {
                start_survey(now, self.node.list_member_addresses(), survey)
            }
            Stage::Surveying { address_count } if survey.is_complete() => {
                // The answers can name earlier candidates, whose votes a proof may need.
                let mut addresses = self.node.list_member_addresses();
                if !database.is_synchronous() {
                    let states = survey.get_answers().iter().chain([&own]);
                    let followers = states.flat_map(|state| &state.followers.peers);
                    addresses.extend(followers.map(|peer| peer.address.clone()));
                }
                match addresses.len() > *address_count {
                    true => start_survey(now, addresses, survey),
                    false => self.plan_attempt(now, survey.get_answers(), follower)?,
                }
            }
            Stage::Fetching { plan, target, .. } if own_rank >= *target => {
                match plan.primary.take() {
                    Some(primary) => {
                        survey.ask_nodes(
                            now,
                            Action::PauseWrites,
                            [primary.address.clone()].into(),
                        );
                        Stage::Pausing(plan.clone(), primary)
                    }
                    None => {
                        follower.suspend();
                        // A paused primary resumes its writes then, and would refuse its vote.
                        Stage::Settling(plan.clone(), now + 2 * stage_timeout)
                    }
                }
            }
            Stage::Fetching {
                plan,
                target,
                last_progress,
            } => {
                if last_progress.0 != own_rank {
                    *last_progress = (own_rank, now);
                    (self.node.shared.lock().stalled_process_ids)
                        .retain(|&id| Some(id) != plan.source_id);
                } else if now >= last_progress.1 + stage_timeout {
                    let error = AttemptError::Transient(format!(
                        "cannot fetch the log from LSN {} through LSN {}",
                        own_rank.lsn, target.lsn
                    ));
                    // Otherwise the disk of this node has stopped the fetch.
                    let can_receive =
                        database.has_append_capacity() && follower.are_received_frames_durable();
                    let source_id = plan.source_id.filter(|_| can_receive);
                    self.record_stalled_processes(source_id);
                    return Err(error);
                }
                return Ok(None);
            }
            Stage::Pausing(plan, primary) if survey.is_complete() => {
                let target = survey.get_answers().first().and_then(|state| state.log);
                let Some(target) = target else {
                    let error = AttemptError::Transient(format!(
                        "the primary did not pause its writes: {}",
                        survey.describe_addresses(&[&primary.address])
                    ));
                    let source_id = plan.source_id;
                    self.record_stalled_processes(source_id);
                    return Err(error);
                };
                Stage::Fetching {
                    plan: plan.clone(),
                    target,
                    last_progress: (own_rank, now),
                }
            }
            Stage::Settling(_, deadline) if now >= *deadline => {
                return Err(AttemptError::Transient(
                    "this node's disk is too slow to sync the fetched frames".into(),
                ));
            }
            Stage::Settling(plan, _) if own.term >= plan.term => {
                return Err(report_competing_candidate(own.term));
            }
            Stage::Settling(plan, _) if !plan.is_valid(&self.node, &database) => {
                return Err(AttemptError::Transient(
                    "the fetched frames name other voters".into(),
                ));
            }
            Stage::Settling(plan, _)
                if database.get_log().get_durable_position().lsn == own_rank.lsn =>
            {
                let ballot = Ballot {
                    term: plan.term,
                    candidate: own.peer,
                    process_id: own.process.id,
                    log: own_rank,
                    jump_lsn: plan.jump_lsn,
                };
                self.node.shared.lock().is_campaigning = true;
                (self.node.cast_vote(now, &ballot))
                    .map_err(|error| AttemptError::Final(error.to_string()))?;
                if let Some(request) = &mut self.request {
                    request.has_taken_effect = true;
                }
                let addresses = plan
                    .supporters
                    .iter()
                    .map(|state| state.peer.address.clone());
                survey.ask_nodes(
                    now,
                    Action::Vote(ballot),
                    addresses.chain(self.node.list_member_addresses()).collect(),
                );
                Stage::Voting(Voting::new(plan.clone()))
            }
            Stage::Voting(voting) => {
                let voting = voting.clone();
                self.collect_votes(now, voting, &own, &database, survey)?
            }
            Stage::Won { epoch, .. } if own.term > epoch.term => {
                return Err(report_competing_candidate(own.term));
            }
            Stage::Won {
                epoch,
                supporter_ids,
                voter_sets,
                start_time,
                discards_uncommitted_frames,
                repaired_ends,
                repaired_lsn,
            } if now >= *start_time => {
                let (epoch, supporter_ids, mut fork) = (epoch.clone(), supporter_ids.clone(), None);
                let voter_sets = voter_sets.clone();
                if *discards_uncommitted_frames {
                    fork = (self.node.save_uncommitted_frames(
                        &database,
                        repaired_ends,
                        *repaired_lsn,
                    ))
                    .map_err(|error| AttemptError::Final(error.to_string()))?;
                }
                self.store_primary_role(&epoch, &supporter_ids, voter_sets)?;
                if let Some(fork) = fork {
                    (database.discard_frames(fork))
                        .map_err(|error| AttemptError::Final(error.to_string()))?;
                }
                return Ok(Some(epoch));
            }
            _ => return Ok(None),
        };
        Ok(None)
    }

    /// Lets later attempts do without `process_ids`, if their proof can.
    fn record_stalled_processes(&self, process_ids: impl IntoIterator<Item = ProcessId>) {
        (self.node.shared.lock().stalled_process_ids).extend(process_ids);
    }

    fn store_primary_role(
        &self,
        epoch: &EpochStart,
        supporter_ids: &[NodeId],
        mut voter_sets: Vec<Vec<Peer>>,
    ) -> Result<(), AttemptError> {
        let voters = epoch
            .membership
            .iter()
            .flat_map(|membership| &membership.voters);
        let previous = self.node.shared.lock().get_membership();
        let result = self.node.update_record(|record| {
            // The promotion of a node without a vote is a change of voters.
            if let Some(previous) = previous
                && !previous.is_synchronous()
                && previous.find_voter(record.node_id).is_none()
            {
                let primary_ids = [previous.primary_id, record.node_id];
                let earlier = (voters.clone()).filter(|peer| !primary_ids.contains(&peer.node_id));
                voter_sets.push(earlier.cloned().collect());
            }
            if !voter_sets.is_empty() {
                record.set_voter_sets(voter_sets);
            }
            record.role = Role::Primary;
            record.follows_primary = true;
            record.primary = None;
            let node_id = record.node_id;
            // A voter that the previous primary has dropped must not block a restart again.
            let is_current = |peer: &&Peer| {
                supporter_ids.contains(&peer.node_id) || record.followers.contains(peer.node_id)
            };
            let others = voters.filter(|peer| peer.node_id != node_id);
            let followers = others.filter(is_current).cloned().collect();
            record.is_standalone = false;
            record
                .update_followers(|set| (set.peers, set.unannounced_ids) = (followers, Vec::new()));
        });
        result.map_err(|error| AttemptError::Final(error.to_string()))
    }
}

fn start_survey(now: Duration, addresses: BTreeSet<String>, survey: &mut Survey) -> Stage {
    let address_count = addresses.len();
    survey.ask_nodes(now, Action::Describe, addresses);
    Stage::Surveying { address_count }
}

fn report_competing_candidate(term: u64) -> AttemptError {
    AttemptError::Transient(format!("another node is a candidate in term {term}"))
}
