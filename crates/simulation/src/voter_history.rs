//! Finds the lost voters for which a change of asynchronous voters must wait.
//!
//! By `docs/failover.md`, a change is pending until half of the earlier voting followers hold it.

use std::collections::BTreeMap;

use waybill_engine::{Membership, NodeId};
use waybill_replication::{NodeStatus, Role};
use waybill_wal::Lsn;

use crate::node::Machine;

/// The memberships of one run, and how far each node is known to have held them.
#[derive(Default)]
pub(crate) struct VoterHistory {
    memberships: BTreeMap<Lsn, Membership>,
    /// The end of the history at the last convergence in which each node took part.
    converged_lsns: BTreeMap<NodeId, Lsn>,
}

impl VoterHistory {
    /// Records the memberships in the log of `machine`, if it is a primary.
    pub fn record_memberships(&mut self, machine: &Machine) {
        if (machine.get_node()).is_some_and(|node| node.get_role() == Role::Primary)
            && let Some(database) = machine.get_database()
        {
            for logged in database.get_memberships().iter() {
                (self.memberships.entry(logged.lsn)).or_insert_with(|| logged.membership.clone());
            }
        }
    }

    /// Records that all `machines` hold the whole history.
    pub fn record_convergence(&mut self, machines: &[Machine], last_lsn: Lsn) {
        let statuses = machines.iter().filter_map(Machine::get_status);
        (self.converged_lsns).extend(statuses.map(|status| (status.node_id, last_lsn)));
    }

    /// Returns the voters that were destroyed before they converged on a change which cannot settle
    /// without them. `statuses` are those of all nodes that exist.
    pub fn list_blocking_ids(&self, statuses: &[NodeStatus]) -> Vec<NodeId> {
        let mut blocking_ids = Vec::new();
        for (earlier, (lsn, later)) in
            (self.memberships.values()).zip(self.memberships.iter().skip(1))
        {
            let [mut node_ids, later_ids] = [earlier, later].map(|membership| {
                (membership.voters.iter().map(|peer| peer.node_id))
                    .filter(|&node_id| node_id != later.primary_id)
                    .collect::<Vec<_>>()
            });
            if earlier.is_synchronous() || node_ids == later_ids {
                continue;
            }
            let follower_count = node_ids.len();
            node_ids.retain(|node_id| {
                statuses.iter().all(|status| status.node_id != *node_id)
                    && self.converged_lsns.get(node_id) < Some(lsn)
            });
            if 2 * node_ids.len() > follower_count {
                blocking_ids.extend(node_ids);
            }
        }
        blocking_ids
    }
}
