//! The epoch frame of a candidate that has won: its LSN and its membership.

use waybill_engine::{EpochStart, Membership, Voter, get_election_epoch_id, get_election_lsn};
use waybill_wal::Lsn;

use super::{AttemptError, Plan, Stage, Victory};
use crate::failover::Context;
use crate::failover::enrollment::{record_former_voters, record_removal};
use crate::failover::quorum::names_followers;
use crate::failover::support::{Mandate, Support};
use crate::protocol::MemberState;
use crate::{Peer, WaitReason, WaitStatus};

/// The minimum jump of a promotion that may discard commits. A lost primary would need a month at
/// 400,000 frames a second to get there, and thousands of jumps fit below 2^53.
pub const JUMP_LENGTH: Lsn = 1 << 40;
/// Clients in JavaScript would round a larger LSN.
const MAX_LSN: Lsn = 1 << 53;

/// No reading of a clock takes the LSNs of an ordinary election beyond this.
const MAX_RESTART_LSN: Lsn = MAX_LSN / 2;
/// A start with a wrong clock skips at most the LSNs left below `MAX_RESTART_LSN`, divided by this.
const WRONG_CLOCK_DIVISOR: u64 = 1 << 13;

/// Returns an LSN from `min_lsn` on, for a clock whose reading `time_us` is known to be wrong. Starts
/// from one disk are as many LSNs apart as their readings are microseconds, modulo up to 6.4 days.
fn get_wrong_clock_lsn(min_lsn: Lsn, time_us: u64) -> Lsn {
    let period_us = MAX_RESTART_LSN.saturating_sub(min_lsn) / WRONG_CLOCK_DIVISOR;
    min_lsn + time_us.checked_rem(period_us).unwrap_or(0)
}

fn needs_jump(support: &Support<'_>, mandate: Mandate) -> bool {
    mandate != Mandate::Ordinary || support.may_lack_unshipped_commits()
}

/// Returns the LSN of the epoch frame of `term`, which no other history can have used.
/// `repeats_promotion` means that an earlier forced promotion may have won without the supporters.
pub(in crate::failover) fn choose_epoch_lsn(
    context: &Context,
    support: &Support<'_>,
    mandate: Mandate,
    term: u64,
    repeats_promotion: bool,
) -> Result<Lsn, WaitStatus> {
    let last = support.get_own_state().log.unwrap_or_default();
    let time_us = context.node.get_unix_time_us();
    // A wrong clock must not use up the LSNs.
    let unreached_lsn = (support.list_restarted_primaries())
        .filter_map(|state| state.unreached_lsn)
        .filter(|lsn| (last.lsn + 2..MAX_RESTART_LSN).contains(lsn))
        .max();
    if !needs_jump(support, mandate) {
        let election_lsn = get_election_lsn(last.lsn, last.term, term);
        // Any other start from an empty log may be the second one from an image of that disk.
        let is_first_start = last.lsn == 0 && context.node.options.is_first_start;
        let has_restarted = !is_first_start && support.list_restarted_primaries().next().is_some();
        let is_synchronous = support.get_membership().is_synchronous() && !support.is_first_epoch();
        return Ok(match is_synchronous {
            true => election_lsn,
            false if !has_restarted => last.lsn + 1,
            false => unreached_lsn.unwrap_or_else(|| get_wrong_clock_lsn(election_lsn, time_us)),
        });
    }
    // A history that the supporters do not know may have jumped from about the same LSN.
    let jump_count = match mandate {
        Mandate::Ordinary => 1,
        _ if repeats_promotion => 4,
        Mandate::Lossy {
            lacks_majority: false,
        } => 1,
        Mandate::Lossy {
            lacks_majority: true,
        }
        | Mandate::Declared => 2,
    };
    // The epoch frame of an asynchronous primary can be far beyond each log that it has not reached.
    let ranks = (support.get_supporters().iter())
        .filter_map(|state| Some([state.log?, state.members.rank]))
        .flatten();
    let last_lsn = (ranks.map(|rank| rank.lsn).chain(unreached_lsn)).fold(last.lsn, Lsn::max);
    // The remainder by `JUMP_LENGTH` is the time in microseconds, which advances faster than any log.
    let min_lsn = last_lsn + jump_count * JUMP_LENGTH;
    let lsn = min_lsn + time_us.wrapping_sub(min_lsn) % JUMP_LENGTH;
    if lsn + JUMP_LENGTH > MAX_LSN {
        let message =
            format!("writes are refused, as a jump from LSN {last_lsn} would exhaust the LSNs");
        return Err(WaitStatus::new(WaitReason::LsnLimit, message));
    }
    Ok(lsn)
}

fn create_voter(state: &MemberState) -> Voter {
    Voter {
        peer: state.peer.clone(),
        process_id: Some(state.process_id),
        zone: state.zone.clone(),
    }
}

/// Returns the membership of the epoch frame. An ordinary election keeps the voters and their
/// admitted processes, which only a change may replace.
pub(super) fn create_membership(support: &Support<'_>, plan: &Plan) -> Membership {
    let (earlier, own) = (support.get_membership(), support.get_own_state());
    let mut membership = Membership {
        primary_id: own.peer.node_id,
        accepted_loss_term: support.get_accepted_loss_term(),
        is_legacy: false,
        ..earlier.clone()
    };
    for set in [&mut membership.current]
        .into_iter()
        .chain(&mut membership.previous)
    {
        for voter in (set.voters.iter_mut()).filter(|voter| voter.peer.node_id == own.peer.node_id)
        {
            (voter.peer, voter.zone) = (own.peer.clone(), own.zone.clone());
        }
    }
    let mut followers = [earlier.followers.clone(), support.list_required_peers()].concat();
    if plan.mandate != Mandate::Ordinary {
        followers = replace_voters(&mut membership, support, plan);
    }
    if let Mandate::Lossy { .. } = plan.mandate {
        membership.accepted_loss_term = plan.term;
    }
    followers.retain(|peer| {
        names_followers(&membership)
            && !membership.current.contains(peer.node_id)
            && !support.is_lost(peer.node_id)
    });
    followers.sort_by_key(|peer| peer.node_id);
    followers.dedup_by_key(|peer| peer.node_id);
    membership.followers = followers;
    membership
}

/// Makes the supporters of a forced promotion the only members. Returns all of them.
fn replace_voters(membership: &mut Membership, support: &Support<'_>, plan: &Plan) -> Vec<Peer> {
    let own = support.get_own_state();
    let earlier = membership.current.clone();
    let states = (support.get_supporters().iter().copied())
        .filter(|state| state.process_id == own.process_id || plan.counts_vote_of(state));
    let find_process = |voter: &Voter| {
        (states
            .clone()
            .filter(|state| state.peer.node_id == voter.peer.node_id && !state.is_empty))
        .max_by_key(|state| Some(state.process_id) == voter.process_id)
    };
    membership.previous = None;
    membership.current.voters = earlier
        .voters
        .iter()
        .filter_map(find_process)
        .map(create_voter)
        .collect();
    if !membership.current.contains(own.peer.node_id) {
        membership.current.voters.push(create_voter(own));
    }
    membership
        .removed_ids
        .retain(|&node_id| node_id != own.peer.node_id);
    record_former_voters(membership, &earlier);
    for peer in earlier
        .list_peers()
        .filter(|peer| support.is_lost(peer.node_id))
    {
        if !membership.current.contains(peer.node_id) {
            record_removal(membership, peer.node_id);
        }
    }
    states.map(|state| state.peer.clone()).collect()
}

/// Makes the candidate, for which `support` has voted, the primary. Returns [`Stage::Won`].
pub(super) fn start_epoch(
    context: &Context,
    support: &Support<'_>,
    plan: &Plan,
) -> Result<Stage, AttemptError> {
    let node = &context.node;
    let lsn = choose_epoch_lsn(
        context,
        support,
        plan.mandate,
        plan.term,
        plan.repeats_promotion,
    )
    .map_err(|wait| AttemptError::Final(wait.message))?;
    let mut membership = create_membership(support, plan);
    membership.has_sync_opt_out |=
        node.options.sync_follower_count == Some(0) && !membership.is_synchronous();
    let may_lose_commits = needs_jump(support, plan.mandate);
    let last_lsn = support.get_own_state().log.unwrap_or_default().lsn;
    let epoch = EpochStart {
        id: match may_lose_commits {
            true => node.generate_id(),
            false => get_election_epoch_id(node.generate_id(), lsn - last_lsn - 1),
        },
        term: plan.term,
        jump_lsn: Some(lsn),
        membership: Some(membership),
    };
    let tracker = (node.become_primary(support.get_database(), &epoch))
        .map_err(|error| AttemptError::Final(error.to_string()))?;
    tracing::info!(term = plan.term, lsn, mandate = ?plan.mandate, "won the election");
    Ok(Stage::Won(Box::new(Victory {
        tracker,
        supporter_ids: (support.get_supporters().iter())
            .map(|state| state.peer.node_id)
            .collect(),
        may_lose_commits,
        is_restart: support.get_own_state().is_resuming,
        reply: None,
        is_removal: false,
    })))
}
