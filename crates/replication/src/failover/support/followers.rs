//! The members for which an election waits besides its quorum, because only they may hold a commit.

use waybill_engine::{Membership, VoterSet};

use super::{Support, TRUST_ADVICE};
use crate::failover::quorum::{includes_node, needs_last_primary};
use crate::protocol::find_epoch_end;
use crate::wait::format_loss_advice;
use crate::{NodeId, Peer, WaitReason, WaitStatus};

impl Support<'_> {
    /// Returns the nodes whose votes are needed besides a quorum, because only they may hold a commit.
    pub fn list_required_peers(&self) -> Vec<Peer> {
        let membership = self.get_membership();
        let is_sole_voter = membership.list_voters().count() == 1;
        let needs_followers =
            needs_last_primary(membership) && (is_sole_voter || !self.has_running_primary());
        let mut peers = Vec::new();
        if membership.is_legacy {
            // Those formats could commit on fewer voters than a majority.
            let has_small_quorum = |set: &&VoterSet| {
                set.is_synchronous() && 2 * (set.sync_follower_count + 1) <= set.voters.len()
            };
            let sets = membership.list_voter_sets().filter(has_small_quorum);
            peers.extend(
                (sets
                    .flat_map(VoterSet::list_peers)
                    .chain(&membership.followers))
                .cloned(),
            );
        } else if needs_followers {
            peers.extend(membership.list_members().cloned());
        }
        if needs_followers {
            // A follower stores the name of a new one before that gets any frame.
            let lists = self.list_members().map(|state| &state.members);
            let later_lists =
                lists.filter(|members| members.is_required() && members.rank > self.log);
            peers.extend(later_lists.flat_map(|members| members.peers.iter().cloned()));
            let record = self.context.node.get_record();
            let stored = record.required_peers.iter();
            peers.extend((stored.filter(|peer| !is_retired(membership, peer.node_id))).cloned());
        }
        peers.retain(|peer| peer.node_id != self.own.peer.node_id);
        peers.sort_by_key(|peer| peer.node_id);
        peers.dedup_by_key(|peer| peer.node_id);
        peers
    }

    /// Returns whether `peer` cannot be called, as behind a firewall, but has connected with a log that
    /// is a prefix of the candidate's. Its earlier stream had ended by then.
    pub(super) fn has_reported_prefix(&self, peer: &Peer) -> bool {
        let Some(state) = self.context.outage.hello_states.get(&peer.node_id) else {
            return false;
        };
        let end_lsn = find_epoch_end(&self.database.get_epochs(), state.epoch_id);
        let is_prefix =
            (state.log).is_some_and(|log| Some(log.lsn) <= end_lsn.min(Some(self.log.lsn)));
        (state.is_empty || is_prefix)
            && !(state.is_copy || state.has_live_primary)
            && state.primary_term <= self.own.led_term
            && !self.context.survey.has_answered(&state.peer)
    }

    /// Checks that each of `peers` is a supporter, lost, or has reported its position.
    pub(super) fn check_followers(&self, mut peers: Vec<Peer>) -> Result<(), WaitStatus> {
        let participants = self.list_participants();
        peers.sort_by_key(|peer| peer.node_id);
        peers.dedup_by_key(|peer| peer.node_id);
        peers.retain(|peer| {
            !(includes_node(&participants, peer.node_id)
                || self.is_lost(peer.node_id)
                || self.has_reported_prefix(peer))
        });
        if peers.is_empty() {
            return Ok(());
        }
        let message = format!(
            "waiting for the positions of followers {}, which may hold commits that this disk \
             lacks{}; {TRUST_ADVICE}",
            self.context.survey.describe_addresses(&peers),
            format_loss_advice(&peers)
        );
        Err(WaitStatus::for_nodes(WaitReason::Followers, peers, message))
    }
}

/// Returns whether `node_id` is a stored follower for which format version 1 did not wait. That
/// format lists every node that has ever followed.
fn is_retired(membership: &Membership, node_id: NodeId) -> bool {
    let voters = &membership.current.voters;
    membership.is_legacy
        && voters.iter().all(|voter| voter.process_id.is_none())
        && !membership.has_vote(node_id)
        && (voters.len() > 1 || membership.removed_ids.contains(&node_id))
}
