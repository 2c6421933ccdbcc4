//! Carries out the operator's changes of the membership.

use std::time::Duration;

use waybill_engine::Membership;

use super::Leader;
use crate::failover::enrollment::{MAX_VOTER_COUNT, Roster, record_removal};
use crate::failover::member_names::{find_lost_member, find_member, has_name};
use crate::failover::quorum::{has_half_of_voters, is_quorum};
use crate::failover::{AdminCommand, AdminError, AdminReply, Context, LoggedChange};
use crate::wait::{format_loss_advice, join_addresses};
use crate::{NodeId, Peer};

/// How long an operator waits for an earlier change, and then for the frames of the command.
const COMMAND_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) struct QueuedCommand {
    command: AdminCommand,
    reply: AdminReply,
    deadline: Duration,
}

/// The frame that an operator is waiting for.
pub(super) struct PendingReply {
    change: LoggedChange,
    reply: AdminReply,
    /// Whether it removes a lost member, which succeeds even if too few voters remain for commits.
    is_removal: bool,
    deadline: Duration,
}

impl PendingReply {
    pub fn new(now: Duration, change: LoggedChange, reply: AdminReply, is_removal: bool) -> Self {
        Self {
            change,
            reply,
            is_removal,
            deadline: now + COMMAND_TIMEOUT,
        }
    }
}

impl Leader {
    /// Logs the membership that `command` asks for, and replies once that is in force.
    pub fn change_membership(
        &mut self,
        now: Duration,
        context: &mut Context,
        command: AdminCommand,
        reply: AdminReply,
    ) {
        let timeout = self.node.options.timings.election_timeout;
        self.live = self.tracker.list_live_followers(now, timeout);
        if matches!(command, AdminCommand::RemoveLostNode(_)) {
            self.loss_declared_at = now;
        }
        let command = match self.check_command(now, context, command) {
            Ok(Some(command)) => command,
            Ok(None) => return drop(reply.send(Ok(self.create_change(0)))),
            Err(reason) => return drop(reply.send(Err(AdminError::Refused(reason)))),
        };
        let deadline = now + COMMAND_TIMEOUT;
        self.queued_command = Some(QueuedCommand {
            command,
            reply,
            deadline,
        });
        self.next_review_at = now;
    }

    /// Returns the command to queue, or `None` for a loss that waits for further absent members.
    fn check_command(
        &self,
        now: Duration,
        context: &mut Context,
        command: AdminCommand,
    ) -> Result<Option<AdminCommand>, String> {
        if self.node.get_shared().get_halt().is_some() {
            return Err(self.node.get_status(now).progress.unwrap_or_default());
        }
        if self.queued_command.is_some() || self.pending_reply.is_some() {
            return Err("the primary is busy with another change".to_owned());
        }
        let (logged, roster) = (self.get_membership(), self.create_roster(now));
        let (membership, mut participants) = (&logged.membership, roster.list_participants());
        let AdminCommand::RemoveLostNode(name) = &command else {
            let is_changing =
                membership.previous.is_some() || self.tracker.get_pending_lsn().is_some();
            // The followers of a new primary may be about to connect.
            let is_starting = now < self.started_at + self.node.options.timings.election_timeout;
            return match is_changing && !is_starting && !is_quorum(membership, &participants) {
                true => Err(describe_missing_quorum(membership, &roster)),
                false => Ok(Some(command)),
            };
        };
        let lost_ids = &context.outage.lost_ids;
        let running_ids: Vec<NodeId> = participants.iter().map(|&(node_id, _)| node_id).collect();
        let members = list_removable_members(membership);
        let node_id = find_lost_member(&members, name, &running_ids, lost_ids)?;
        let can_continue = is_quorum(membership, &participants) || !membership.has_vote(node_id);
        let missing = self.list_missing_members(now, &[&lost_ids[..], &[node_id]].concat());
        // They may still return.
        participants.extend(
            missing
                .iter()
                .map(|peer| (peer.node_id, self.node.process_id)),
        );
        if !(can_continue || has_half_of_voters(membership, &participants)) {
            return Err(format!(
                "with {name}, most voters would be lost, which may have elected another primary; \
                 run `waybill promote --accept-data-loss --without-majority` on this node"
            ));
        }
        context.declare_lost(node_id);
        let command = AdminCommand::RemoveLostNode(node_id.to_string());
        Ok((can_continue || missing.is_empty()).then_some(command))
    }

    /// Logs or refuses the queued command. No change may be in progress. Returns whether it has logged.
    pub(super) fn execute_queued_command(
        &mut self,
        now: Duration,
        applicants: &[Peer],
        lost_ids: &[NodeId],
    ) -> bool {
        let Some(queued) = self
            .queued_command
            .take_if(|_| self.configured_count.is_none())
        else {
            return false;
        };
        let is_removal = matches!(queued.command, AdminCommand::RemoveLostNode(_));
        let logged = self.get_membership();
        match plan_command(
            &logged.membership,
            &queued.command,
            &self.create_roster(now),
            lost_ids,
        ) {
            Ok(next) => {
                let Some(lsn) = self.log_membership(now, next, applicants, lost_ids) else {
                    let reason = "the primary's disk has no space to log the change".to_owned();
                    drop(queued.reply.send(Err(AdminError::Refused(reason))));
                    return false;
                };
                let change = self.create_change(lsn);
                self.pending_reply = Some(PendingReply::new(now, change, queued.reply, is_removal));
                return true;
            }
            // A forced promotion follows.
            Err(_) if is_removal => self.queued_command = Some(queued),
            Err(reason) => drop(queued.reply.send(Err(AdminError::Refused(reason)))),
        }
        false
    }

    /// Returns the reply to the declaration of a loss, which the forced promotion sends instead.
    pub(super) fn take_removal_reply(&mut self) -> Option<AdminReply> {
        let is_removal =
            |queued: &mut QueuedCommand| matches!(queued.command, AdminCommand::RemoveLostNode(_));
        Some(self.queued_command.take_if(is_removal)?.reply)
    }

    fn create_change(&self, lsn: u64) -> LoggedChange {
        LoggedChange {
            term: self.tracker.term,
            lsn,
            may_lose_commits: false,
        }
    }

    /// Replies to the operator once the change is in force, or has taken too long.
    pub(super) fn finish_command(&mut self, now: Duration, is_serving: bool) {
        if let Some(queued) = self.queued_command.take_if(|queued| now >= queued.deadline) {
            let _ = queued.reply.send(match queued.command {
                AdminCommand::RemoveLostNode(_) => Ok(self.create_change(0)),
                _ => Err(AdminError::Refused(
                    "the previous change of voters is pending; see `progress` in INFO".to_owned(),
                )),
            });
        }
        let Some(pending) = &self.pending_reply else {
            return;
        };
        let logged = self.get_membership();
        let voters = &logged.membership.current;
        let is_applied = is_serving && self.database.get_applied_lsn() >= pending.change.lsn;
        let lacks_copies =
            self.create_roster(now).count_live_voters(voters) <= voters.sync_follower_count;
        // The operator may stop the earlier voters next, so no quorum may need them any more.
        let is_settled =
            logged.membership.previous.is_none() && self.tracker.get_pending_lsn().is_none();
        let is_overdue = now >= pending.deadline;
        let is_epoch = pending.change.lsn == self.tracker.first_lsn;
        let is_done = (is_applied || (pending.is_removal && lacks_copies))
            && (is_settled || (is_epoch && is_applied));
        if let Some(pending) = self.pending_reply.take_if(|_| is_done || is_overdue) {
            let LoggedChange { term, lsn, .. } = pending.change;
            let _ = pending
                .reply
                .send(is_done.then_some(pending.change).ok_or_else(|| {
                AdminError::Unknown(format!(
                    "this node is the primary of term {term}, but too few voters have synced the \
                     change at LSN {lsn}; it takes effect when they have"
                ))
            }));
        }
    }
}

/// Returns the nodes that `member remove` can name. The newest former voter at an address comes first.
fn list_removable_members(membership: &Membership) -> Vec<Peer> {
    (membership
        .list_members()
        .chain(membership.former_voters.iter().rev())
        .cloned())
    .collect()
}

fn describe_missing_quorum(membership: &Membership, roster: &Roster<'_>) -> String {
    let absent = membership
        .list_voters()
        .filter(|peer| !roster.is_live(peer.node_id));
    let absent: Vec<Peer> = absent.cloned().collect();
    format!(
        "a change of voters needs a quorum of the voters before and after it (absent: {}); start them{}",
        join_addresses(&absent),
        format_loss_advice(&absent)
    )
}

/// Returns the first frame of the change that `command` asks for, or why it is refused.
fn plan_command(
    current: &Membership,
    command: &AdminCommand,
    roster: &Roster<'_>,
    lost_ids: &[NodeId],
) -> Result<Membership, String> {
    let mut next = current.clone();
    (next.current.voters).retain(|voter| !lost_ids.contains(&voter.peer.node_id));
    match command {
        AdminCommand::AddVoter(name) => add_voter(&mut next, name, roster)?,
        AdminCommand::RemoveVoter(name) | AdminCommand::RemoveLostNode(name) => {
            let live = roster.live.iter().map(|follower| &follower.voter.peer);
            let members = list_removable_members(current);
            let node_id = match (find_member(members.iter().chain(live), name), command) {
                (Ok(node_id), _) => node_id,
                // An earlier frame has already dropped this follower.
                (Err(_), AdminCommand::RemoveLostNode(_)) => return Ok(current.clone()),
                (Err(reason), _) => return Err(reason),
            };
            if node_id == current.primary_id {
                return Err(format!("{name} is the primary; promote another node first"));
            }
            (next.current.voters).retain(|voter| voter.peer.node_id != node_id);
            record_removal(&mut next, node_id);
            roster.add_voters(&mut next);
        }
        AdminCommand::SetSyncFollowerCount(count) => {
            (next.current.sync_follower_count, next.has_sync_opt_out) = (*count, *count == 0);
            roster.add_voters(&mut next);
        }
        AdminCommand::Promote(_) => unreachable!("a promotion changes no membership"),
    }
    let (follower_count, count) = (
        roster.count_live_voters(&next.current) - 1,
        next.current.sync_follower_count,
    );
    let is_remedy = matches!(
        command,
        AdminCommand::RemoveLostNode(_) | AdminCommand::AddVoter(_)
    );
    if follower_count < count && !is_remedy {
        return Err(format!(
            "commits would wait for {count} followers, but only {follower_count} voting followers \
             would be connected"
        ));
    }
    (roster.begin_change(current, next)).ok_or_else(|| describe_missing_quorum(current, roster))
}

fn add_voter(membership: &mut Membership, name: &str, roster: &Roster<'_>) -> Result<(), String> {
    let set = &mut membership.current;
    let follower = (roster
        .live
        .iter()
        .find(|follower| has_name(&follower.voter.peer, name)))
    .ok_or_else(|| format!("{name} is not streaming directly from this primary"))?;
    let peer = &follower.voter.peer;
    if set.contains(peer.node_id) {
        return Ok(());
    }
    if !follower.report.offers_vote {
        return Err(format!(
            "{name} has not caught up, follows a relay, or runs with --no-vote"
        ));
    }
    if set.voters.len() == MAX_VOTER_COUNT {
        return Err(format!("a cluster has at most {MAX_VOTER_COUNT} voters"));
    }
    if set.list_peers().any(|other| other.address == peer.address) {
        return Err(format!(
            "another voter has the address {}; remove it first, or change --advertise",
            peer.address
        ));
    }
    set.voters.push(follower.voter.clone());
    Ok(())
}
