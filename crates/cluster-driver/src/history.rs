//! The invariants of failover, checked against the logs of all nodes.
//!
//! Each epoch has a random id and continues one earlier epoch, so all logs are paths in a tree, and
//! an epoch id with an LSN names one frame. A commit counts from the moment at which a client could
//! have seen it, in a reply of the primary or in a read on any node.

use std::collections::BTreeMap;

use waybill_engine::{Epoch, NodeId};
use waybill_replication::{JUMP_LENGTH, NodeState, NodeStatus};
use waybill_wal::{DatabaseId, Lsn};

use crate::NodeIndex;

/// A property of all histories in which at most one node has an old or second directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Invariant {
    /// A term has one primary.
    SinglePrimary,
    /// A later primary holds every commit, unless a forced promotion has given it up.
    NoLoss,
    /// Clients never see two frames with one LSN.
    UniqueLsn,
    /// A forced promotion gives up only commits that none of its supporters holds.
    ForcedLoss,
}

/// A history without an [`Invariant`].
#[derive(Clone, Debug, thiserror::Error)]
#[error("{invariant:?} violated: {detail}")]
pub struct InvariantViolation {
    /// The violated property.
    pub invariant: Invariant,
    /// The epochs, nodes and LSNs that show it.
    pub detail: String,
}

/// The end of a log, in the epoch at an index of [`EpochTree::records`].
#[derive(Clone, Copy)]
struct LogEnd {
    epoch_index: usize,
    lsn: Lsn,
}

struct EpochRecord {
    epoch: Epoch,
    previous: Option<LogEnd>,
    /// The last of its frames that clients could have seen. The epoch frame itself is invisible.
    exposed_lsn: Lsn,
    has_accepted_writes: bool,
}

impl EpochRecord {
    fn has_exposed_frames(&self) -> bool {
        self.exposed_lsn > self.epoch.first_lsn
    }

    fn is_forced(&self) -> bool {
        self.epoch.first_lsn - self.epoch.previous_lsn > JUMP_LENGTH / 2
    }
}

/// The history of one database.
#[derive(Default)]
struct EpochTree {
    /// In the order of their first appearance.
    records: Vec<EpochRecord>,
    indexes_by_id: BTreeMap<u64, usize>,
    primaries_by_term: BTreeMap<u64, NodeId>,
    /// The term and the durable log of each machine at its last observation.
    machines: BTreeMap<NodeIndex, (u64, LogEnd)>,
    /// The first violation of each invariant.
    violations: BTreeMap<Invariant, String>,
}

/// What the nodes of a cluster have revealed so far.
#[derive(Default)]
pub struct History(BTreeMap<u128, EpochTree>);

impl History {
    /// Records the state of the machine at `index`. Call it after each step that can change that.
    pub fn record_node(&mut self, index: NodeIndex, node: &NodeState, status: &NodeStatus) {
        let Some((DatabaseId(id), database)) = status.database_id.zip(node.get_database()) else {
            return;
        };
        let (tree, epochs) = (self.0.entry(id).or_default(), database.get_epochs());
        tree.record_epochs(&epochs);
        let durable_lsn = database.get_log().get_durable_position().lsn;
        if let Some(end) = tree.find_log_end(&epochs, durable_lsn) {
            tree.machines.insert(index, (status.term, end));
        }
        if let (Ok(_), Some(epoch)) = (node.get_writable(), epochs.last()) {
            tree.record_primary(tree.indexes_by_id[&epoch.id], status.node_id);
        }

        if node.get_readable().is_ok()
            && let Some(end) = tree.find_log_end(&epochs, database.load_view().get_lsn())
        {
            tree.record_exposure(end);
        }
    }

    /// Returns the first violation of each invariant that the history lacks.
    pub fn list_violations(&self) -> impl Iterator<Item = InvariantViolation> {
        (self.0.values().flat_map(|tree| &tree.violations)).map(|(&invariant, detail)| {
            InvariantViolation {
                invariant,
                detail: detail.clone(),
            }
        })
    }
}

impl EpochTree {
    fn add_violation(&mut self, invariant: Invariant, detail: String) {
        self.violations.entry(invariant).or_insert(detail);
    }

    fn find_log_end(&self, epochs: &[Epoch], lsn: Lsn) -> Option<LogEnd> {
        let epoch = epochs.iter().rfind(|epoch| epoch.first_lsn <= lsn)?;
        let epoch_index = self.indexes_by_id[&epoch.id];
        Some(LogEnd { epoch_index, lsn })
    }

    /// Returns the end of each epoch in the log that ends at `end`, newest first.
    fn list_ends(&self, end: Option<LogEnd>) -> impl Iterator<Item = LogEnd> {
        std::iter::successors(end, |end| self.records[end.epoch_index].previous)
    }

    /// Returns whether the frame at `end` precedes the epoch at `epoch_index`.
    fn is_ancestor(&self, end: LogEnd, epoch_index: usize) -> bool {
        (self.list_ends(self.records[epoch_index].previous))
            .any(|other| other.epoch_index == end.epoch_index && other.lsn >= end.lsn)
    }

    /// Returns whether the epoch at `index` has a higher term than the other, or started later.
    fn is_later(&self, index: usize, other_index: usize) -> bool {
        let get_rank = |index: usize| (self.records[index].epoch.term, index);
        get_rank(index) > get_rank(other_index)
    }

    fn record_epochs(&mut self, epochs: &[Epoch]) {
        let is_known = |epoch: &Epoch| self.indexes_by_id.contains_key(&epoch.id);
        let known_count = epochs.iter().rposition(is_known).map_or(0, |it| it + 1);
        for (position, &epoch) in epochs.iter().enumerate().skip(known_count) {
            let index = self.records.len();
            self.indexes_by_id.insert(epoch.id, index);
            self.records.push(EpochRecord {
                epoch,
                previous: self.find_log_end(&epochs[..position], epoch.previous_lsn),
                exposed_lsn: 0,
                has_accepted_writes: false,
            });
            if self.records[index].is_forced() {
                self.check_supporters(index);
            }
        }
    }

    /// Checks a new forced epoch. The nodes that have entered its term before it exists are its
    /// supporters.
    fn check_supporters(&mut self, epoch_index: usize) {
        let epoch = self.records[epoch_index].epoch;
        let is_discarded = |end: &LogEnd| {
            let record = &self.records[end.epoch_index];
            let lsn = end.lsn.min(record.exposed_lsn);
            lsn > record.epoch.first_lsn && !self.is_ancestor(LogEnd { lsn, ..*end }, epoch_index)
        };
        let loss = (self.machines.iter())
            .filter(|(_, (term, end))| {
                *term == epoch.term && self.records[end.epoch_index].epoch.term < *term
            })
            .find_map(|(&index, &(_, end))| {
                Some((index, self.list_ends(Some(end)).find(is_discarded)?))
            });
        if let Some((index, end)) = loss {
            let lost_epoch = self.records[end.epoch_index].epoch;
            let detail = format!(
                "{epoch:?} discards commits of {lost_epoch:?}, which node {index} holds through LSN {}",
                end.lsn
            );
            self.add_violation(Invariant::ForcedLoss, detail);
        }
    }

    fn record_primary(&mut self, epoch_index: usize, node_id: NodeId) {
        let record = &mut self.records[epoch_index];
        if std::mem::replace(&mut record.has_accepted_writes, true) {
            return;
        }
        let term = record.epoch.term;
        let primary_id = *self.primaries_by_term.entry(term).or_insert(node_id);
        if primary_id != node_id {
            let detail = format!("nodes {primary_id} and {node_id} accept writes in term {term}");
            self.add_violation(Invariant::SinglePrimary, detail);
        }
        for earlier_index in 0..self.records.len() {
            self.check_commits(earlier_index, epoch_index);
        }
    }

    fn record_exposure(&mut self, last: LogEnd) {
        let mut next = Some(last);
        while let Some(LogEnd { epoch_index, lsn }) = next {
            let record = &mut self.records[epoch_index];
            if lsn <= record.exposed_lsn {
                return;
            }
            (record.exposed_lsn, next) = (lsn, record.previous);
            for other_index in (0..self.records.len()).filter(|&index| index != epoch_index) {
                self.check_commits(epoch_index, other_index);
                self.check_lsns(epoch_index, other_index);
            }
        }
    }

    /// Checks that the epoch at `later_index` follows the commits of that at `epoch_index`, if it is
    /// that of a later primary.
    fn check_commits(&mut self, epoch_index: usize, later_index: usize) {
        let (record, later) = (&self.records[epoch_index], &self.records[later_index]);
        let lsn = record.exposed_lsn;
        let last_commit = LogEnd { epoch_index, lsn };
        let must_follow = record.has_exposed_frames()
            && later.has_accepted_writes
            && self.is_later(later_index, epoch_index);
        if !must_follow || self.is_ancestor(last_commit, later_index) {
            return;
        }
        let is_given_up = (self.list_ends(later.previous).map(|end| end.epoch_index))
            .chain([later_index])
            .any(|index| self.records[index].is_forced() && self.is_later(index, epoch_index));
        if !is_given_up {
            let (epoch, later) = (record.epoch, later.epoch);
            let detail = format!("{later:?} accepts writes without LSN {lsn} of {epoch:?}");
            self.add_violation(Invariant::NoLoss, detail);
        }
    }

    fn check_lsns(&mut self, epoch_index: usize, other_index: usize) {
        let (record, other) = (&self.records[epoch_index], &self.records[other_index]);
        let lsn = record.exposed_lsn.min(other.exposed_lsn);
        if lsn > record.epoch.first_lsn.max(other.epoch.first_lsn) {
            let (epoch, other) = (record.epoch, other.epoch);
            let detail = format!("clients have seen LSN {lsn} of {epoch:?} and of {other:?}");
            self.add_violation(Invariant::UniqueLsn, detail);
        }
    }
}
