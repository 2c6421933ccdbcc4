//! Bounds the lag of an asynchronous primary, which commits without its followers.
//!
//! A promotion without the primary's vote needs a majority of the other voters. So none had
//! happened when half of them last answered. Its winner also waits until [`LEASE_DURATION`] after
//! their last answers, which gives a healthy primary a lag of zero. Only `MAXLAG` relies on this.

use std::collections::BTreeMap;
use std::time::Duration;

use waybill_engine::{Membership, NodeId};
use waybill_wal::Lsn;

use crate::protocol::Timestamp;

/// Part of the protocol: all nodes must use the same value. It covers the usual time between two
/// answers of a voter, and a long round trip.
pub const LEASE_DURATION: Duration = Duration::from_millis(250);

pub(super) struct Lease {
    /// The voters besides the primary, with their last answers.
    voters: BTreeMap<NodeId, Option<Answer>>,
    /// The last change, until the earlier voters cannot promote a node whose log lacks it.
    change: Option<VoterChange>,
}

#[derive(Clone, Copy)]
struct Answer {
    /// When the primary sent what the voter has answered.
    sent_at: Timestamp,
    /// The end of the voter's log.
    lsn: Lsn,
}

struct VoterChange {
    lsn: Lsn,
    /// Without those that the operator has removed since. A replaced one may only have moved.
    earlier_ids: Vec<NodeId>,
}

impl Lease {
    pub fn new(membership: &Membership) -> Self {
        let node_ids = membership.voters.iter().map(|voter| voter.node_id);
        let others = node_ids.filter(|&node_id| node_id != membership.primary_id);
        Self {
            voters: others.map(|node_id| (node_id, None)).collect(),
            change: None,
        }
    }

    /// Takes the `membership` that is logged at `lsn`.
    pub fn change_voters(&mut self, membership: &Membership, lsn: Lsn) {
        let previous = std::mem::replace(self, Self::new(membership));
        for (node_id, answer) in &mut self.voters {
            *answer = previous.voters.get(node_id).copied().flatten();
        }
        let mut earlier_ids = match previous.change {
            Some(change) => change.earlier_ids,
            None => previous.voters.into_keys().collect(),
        };
        earlier_ids.retain(|node_id| {
            self.voters.contains_key(node_id) || !membership.removed_ids.contains(node_id)
        });
        let has_earlier_voter =
            (earlier_ids.iter()).any(|node_id| self.voters.contains_key(node_id));
        self.change = has_earlier_voter.then_some(VoterChange { lsn, earlier_ids });
    }

    pub fn record_answer(&mut self, node_id: NodeId, sent_at: Timestamp, lsn: Lsn) {
        let Some(answer) = self.voters.get_mut(&node_id) else {
            return;
        };
        if answer.is_none_or(|answer| answer.sent_at <= sent_at) {
            *answer = Some(Answer { sent_at, lsn });
        }
        if let Some(change) = &self.change
            && self.find_half_value(&change.earlier_ids, |answer| answer.lsn) >= Some(change.lsn)
        {
            self.change = None;
        }
    }

    /// Returns whether the voters may change again. Majorities of memberships that differ by one
    /// voter intersect, so two forced promotions then still exclude each other.
    pub fn is_settled(&self) -> bool {
        self.change.is_none()
    }

    /// Returns whether each majority of the voters has one whose log reaches `lsn`.
    pub fn has_reached(&self, lsn: Lsn) -> bool {
        let get_lsn = |answer: Answer| answer.lsn;
        match &self.change {
            Some(change) => self.find_half_value(&change.earlier_ids, get_lsn) >= Some(lsn),
            None => {
                self.voters.is_empty()
                    || self.find_half_value(self.voters.keys(), get_lsn) >= Some(lsn)
            }
        }
    }

    /// See [`QuorumTracker::get_confirmed_time`](super::QuorumTracker::get_confirmed_time).
    pub fn get_confirmed_time(
        &self,
        now: Duration,
        clock_running_since: Option<Duration>,
    ) -> Option<Timestamp> {
        if self.voters.is_empty() {
            return Some(now.into());
        }
        let mut time = self.find_half_value(self.voters.keys(), |answer| answer.sent_at)?;
        if let Some(change) = &self.change {
            time = time.min(self.find_half_value(&change.earlier_ids, |answer| answer.sent_at)?);
        }
        if Some(time) < clock_running_since.map(Timestamp::from) {
            return Some(time);
        }
        let age = time.get_age(now).saturating_sub(LEASE_DURATION);
        Some(now.saturating_sub(age).into())
    }

    /// Returns the highest value that half of `node_ids` have reached, which every majority meets.
    fn find_half_value<'a, T: Ord>(
        &self,
        node_ids: impl IntoIterator<Item = &'a NodeId>,
        get_value: impl Fn(Answer) -> T,
    ) -> Option<T> {
        let answers = node_ids
            .into_iter()
            .map(|node_id| *self.voters.get(node_id)?);
        let mut values: Vec<Option<T>> = answers.map(|answer| answer.map(&get_value)).collect();
        values.sort_unstable();
        values.swap_remove(values.len() / 2)
    }
}
