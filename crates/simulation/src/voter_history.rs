//! Finds the lost voters for which a change of asynchronous voters must wait.
//!
//! By `docs/failover.md`, such a change, or a rise of k from 0, is pending until half of the earlier
//! voting followers hold it. A primary knows that only from their acknowledgements, which a crash or
//! an old disk can take from it. This record shares no state with the primary's lease.

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};

use waybill_engine::{LoggedMembership, Membership, NodeId};
use waybill_replication::{NodeState, Role};
use waybill_wal::Lsn;

use crate::NodeIndex;
use crate::node::Machine;

/// The changes of the newest primary since its last synchronous commit.
#[derive(Default)]
pub(crate) struct VoterHistory {
    primary: Option<Primary>,
    changes: Vec<Change>,
}

struct Primary {
    index: NodeIndex,
    process: Weak<NodeState>,
    term: u64,
    newest: LoggedMembership,
    durable_lsn: Lsn,
}

struct Change {
    lsn: Lsn,
    earlier_ids: BTreeSet<NodeId>,
    /// Those of `earlier_ids` that have not acknowledged `lsn`.
    missing_ids: BTreeSet<NodeId>,
    /// Whether it was settled at a convergence, so that the primary's disk must know that.
    is_stored: bool,
    /// Whether it was settled before a restart, so that the primary's disk may know that.
    may_be_stored: bool,
}

impl Change {
    fn is_majority(&self, count: usize) -> bool {
        2 * count > self.earlier_ids.len()
    }

    fn is_pending(&self) -> bool {
        self.is_majority(self.missing_ids.len())
    }
}

impl VoterHistory {
    /// Records the log of `machine` and the acknowledgements of its followers, if it is the newest primary.
    pub fn record_step(&mut self, machine: &Machine) {
        let Some((node, database)) = (machine.get_node())
            .filter(|node| node.get_role() == Role::Primary)
            .zip(machine.get_database())
        else {
            return;
        };
        let (memberships, epochs) = (database.get_memberships(), database.get_epochs());
        let Some((newest, epoch)) = memberships.last().zip(epochs.last()) else {
            return;
        };
        let process = Arc::downgrade(node);
        let durable_lsn = database.get_log().get_durable_position().lsn;
        if let Some(previous) = &mut self.primary {
            if epoch.term < previous.term {
                return;
            }
            let is_same_process = previous.process.ptr_eq(&process);
            if is_same_process {
                previous.durable_lsn = durable_lsn;
            } else if previous.index == machine.index
                && previous.durable_lsn.max(newest.lsn) < previous.newest.lsn
            {
                // A crash has dropped a membership that was never durable, so no node knows it.
                let last_lsn = previous.durable_lsn.max(newest.lsn);
                self.changes.retain(|change| change.lsn <= last_lsn);
                previous.newest = newest.clone();
            }
            if !is_same_process {
                for change in self.changes.iter_mut().filter(|change| !change.is_stored) {
                    change.may_be_stored |= !change.is_pending();
                    change.missing_ids.clone_from(&change.earlier_ids);
                }
            } else if (previous.term, &previous.newest) == (epoch.term, newest) {
                if newest.membership.is_synchronous() && newest.lsn <= database.get_quorum_lsn() {
                    self.changes.clear();
                }
                return self.record_acknowledgements(machine);
            }
            let earlier = previous.newest.membership.clone();
            self.record_change(&earlier, newest);
        }
        self.primary = Some(Primary {
            index: machine.index,
            process,
            term: epoch.term,
            newest: newest.clone(),
            durable_lsn,
        });
    }

    fn record_change(&mut self, earlier: &Membership, logged: &LoggedMembership) {
        let (lsn, later) = (logged.lsn, &logged.membership);
        let was_asynchronous = !(earlier.is_synchronous() && self.changes.is_empty());
        if earlier.primary_id != later.primary_id {
            self.changes.clear();
        }
        let [mut earlier_ids, later_ids] = [earlier, later].map(|membership| {
            (membership.voters.iter().map(|peer| peer.node_id))
                .filter(|&node_id| node_id != later.primary_id)
                .collect::<BTreeSet<_>>()
        });
        // The promotion of a node without a vote makes it a voter. The old primary was no follower.
        let is_new_voter =
            !earlier.is_synchronous() && earlier.find_voter(later.primary_id).is_none();
        if is_new_voter {
            earlier_ids.remove(&earlier.primary_id);
        }
        let is_change = is_new_voter || earlier_ids != later_ids || later.is_synchronous();
        if was_asynchronous && is_change {
            self.changes.push(Change {
                lsn,
                missing_ids: earlier_ids.clone(),
                earlier_ids,
                is_stored: false,
                may_be_stored: false,
            });
        }
    }

    fn record_acknowledgements(&mut self, primary: &Machine) {
        if self.changes.iter().any(Change::is_pending)
            && let Some(status) = primary.get_status()
        {
            for follower in status.followers {
                for change in &mut self.changes {
                    if change.lsn <= follower.durable_lsn {
                        change.missing_ids.remove(&follower.peer.node_id);
                    }
                }
            }
        }
    }

    /// Records that all `machines` hold the whole history.
    pub fn record_convergence(&mut self, machines: &[Machine]) {
        let primary = (self.primary.as_ref()).and_then(|primary| machines.get(primary.index));
        let followers = primary.and_then(Machine::get_status).map(|it| it.followers);
        // These acknowledge in their answers to surveys, which the simulation does not decode.
        let cascaded = (followers.iter().flatten()).flat_map(|follower| &follower.descendants);
        let cascaded_ids: BTreeSet<NodeId> = cascaded.map(|peer| peer.node_id).collect();
        for change in &mut self.changes {
            change.is_stored = !change.is_pending();
            change.missing_ids = &change.missing_ids - &cascaded_ids;
        }
    }

    /// Records that the machine at `index` gets another disk.
    pub fn record_disk_replacement(&mut self, index: NodeIndex) {
        if (self.primary.as_ref()).is_some_and(|primary| primary.index == index) {
            for change in &mut self.changes {
                change.is_stored = false;
            }
        }
    }

    /// Returns the destroyed voters without whose acknowledgements a change stays pending.
    /// A change that may have settled, also by a declaration, counts only if a node reports a wait
    /// for a change.
    pub fn list_blocking_ids(
        &self,
        is_lost: impl Fn(NodeId) -> bool,
        is_declared: impl Fn(NodeId) -> bool,
        is_change_reported: bool,
    ) -> BTreeSet<NodeId> {
        let mut blocking_ids = BTreeSet::new();
        for change in &self.changes {
            if change.may_be_stored && !is_change_reported {
                continue;
            }
            let mut node_ids = change.missing_ids.clone();
            node_ids.retain(|&id| is_lost(id) && (is_change_reported || !is_declared(id)));
            if change.is_majority(node_ids.len()) {
                blocking_ids.extend(node_ids);
            }
        }
        blocking_ids
    }
}
