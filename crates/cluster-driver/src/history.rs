//! The invariants of failover, checked against the logs of all nodes.
//!
//! Each epoch has a random id and continues one earlier epoch, so all logs are paths in a tree, and
//! an epoch id with an LSN names one frame. A commit counts from the moment at which a client could
//! have seen it, in a reply of the primary or in a read on any node.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use waybill_engine::{Epoch, is_same_generation};
use waybill_replication::{JUMP_LENGTH, NodeState, NodeStatus};
use waybill_wal::{DatabaseId, Lsn};

use crate::elections::Elections;
use crate::{NodeDriver, NodeIndex};

/// A property of all histories in which at most one node has an old or second directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Invariant {
    /// A term has one primary.
    SinglePrimary,
    /// No machine leads a term again. A sole voter does after a rollback, if no other node has shown
    /// a frame of that term.
    UniqueTerm,
    /// A later primary holds every commit, unless a forced promotion has given it up.
    NoLoss,
    /// Clients never see two frames with one LSN. A synchronous election does not even log a frame at
    /// the LSN of an uncommitted one, and a forced promotion skips those that it cannot know.
    UniqueLsn,
    /// A forced promotion gives up only commits that none of its supporters holds, or that an earlier
    /// primary in its history has lost.
    ForcedLoss,
    /// `NoLoss` also holds for the commits that an asynchronous primary has shown to no other node.
    /// An old or second directory of that primary can break this undetectably.
    NoUnshippedLoss,
    /// `UniqueLsn` also holds for those commits. Only a clone that runs beside its original, or a
    /// clock that goes back, can break this.
    UniqueUnshippedLsn,
    /// An election after a term with k = 0 and several voters has the vote of a disk that has led that
    /// term or a later one, unless it is forced.
    LastPrimaryVote,
    /// A node that reports a lag has applied all that was acknowledged longer ago than that. Only a
    /// promotion without a majority, or a clock that stops, can break this.
    FreshRead,
    /// A `READ LATEST` sees all that was acknowledged before it started. Only a promotion without a
    /// majority can break this.
    LatestRead,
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
    /// The machine on which it has first appeared.
    author_index: NodeIndex,
    /// Whether it starts a generation of terms.
    is_forced: bool,
    /// The last of its frames that clients could have seen. The epoch frame itself is invisible.
    exposed_lsn: Lsn,
    /// As `exposed_lsn`, for the frames that a second machine holds.
    shipped_lsn: Lsn,
    /// The last of its frames that any machine has synced while its membership was synchronous.
    synchronous_lsn: Lsn,
    /// Whether its primary has ever acknowledged a commit alone.
    has_unshipped_commits: bool,
    has_accepted_writes: bool,
}

/// A `READ LATEST` that has not been answered.
struct LatestRead {
    node: Weak<NodeState>,
    /// On the clock of `node`.
    requested_at: Duration,
    /// The last commit that was acknowledged before the request.
    required: LogEnd,
    /// The LSN for which the read waits, once the node has named it.
    lsn: Option<Lsn>,
}

/// The history of one database.
#[derive(Default)]
struct EpochTree {
    /// In the order of their first appearance.
    records: Vec<EpochRecord>,
    indexes_by_id: BTreeMap<u64, usize>,
    /// The term of the pending vote and the durable log of each machine at its last observation.
    machines: BTreeMap<NodeIndex, (Option<u64>, LogEnd)>,
    /// Each time at which a primary had acknowledged a commit beyond all earlier ones.
    acknowledgements: Vec<(Duration, LogEnd)>,
    latest_reads: BTreeMap<NodeIndex, LatestRead>,
    answered_read_count: u64,
    elections: Elections,
    /// The first violation of each invariant.
    violations: BTreeMap<Invariant, String>,
}

/// What the nodes of a cluster have revealed so far.
#[derive(Default)]
pub struct History(BTreeMap<u128, EpochTree>);

impl History {
    /// Records the state of the machine at `index`. Call it after each step that can change that.
    pub fn record_node(
        &mut self,
        now: Duration,
        index: NodeIndex,
        driver: &NodeDriver,
        status: &NodeStatus,
    ) {
        let node = &*driver.node;
        let Some((DatabaseId(id), database)) = status.database_id.zip(node.get_database()) else {
            return;
        };
        let (tree, epochs) = (self.0.entry(id).or_default(), database.get_epochs());
        tree.record_epochs(&epochs, index);
        let durable_lsn = database.get_log().get_durable_position().lsn;
        if let Some(end) = tree.find_log_end(&epochs, durable_lsn) {
            let state = (status.term > tree.get_rank(end).0)
                .then(|| node.describe_member(driver.get_time()));
            state.iter().for_each(|it| tree.elections.record_vote(it));
            let vote_term = state.and_then(|state| state.vote).map(|(term, _)| term);
            tree.machines.insert(index, (vote_term, end));
            if database.is_synchronous()
                && epochs.last() == Some(&tree.records[end.epoch_index].epoch)
            {
                let lsn = &mut tree.records[end.epoch_index].synchronous_lsn;
                *lsn = durable_lsn.max(*lsn);
            }
        }
        if let (Some(membership), Some(epoch)) = (&status.membership, epochs.last()) {
            tree.elections.record_membership(epoch.term, membership);
        }
        if let (Ok(_), Some(epoch)) = (node.get_writable(), epochs.last()) {
            tree.record_writable_epoch(tree.indexes_by_id[&epoch.id]);
        }
        let lsn = (database.load_view().get_lsn()).max(database.get_acknowledged_lsn());
        if node.get_readable().is_ok()
            && let Some(end) = tree.find_log_end(&epochs, lsn)
        {
            let has_quorum = (database.get_membership())
                .is_some_and(|logged| logged.membership.is_synchronous() && logged.lsn < lsn);
            tree.record_exposure(end, index, has_quorum);
            if node.get_writable().is_ok() {
                tree.record_acknowledgement(now, end);
            }
            let read_end = tree.find_log_end(&epochs, driver.get_read_lsn());
            tree.check_lag(now, index, read_end.unwrap_or(end), status.lag);
            tree.poll_latest_read(index, node, &epochs, database.get_applied_lsn());
        } else {
            tree.latest_reads.remove(&index);
        }
    }

    /// Records the vote of a node whose state [`Self::record_node`] does not get.
    pub fn record_vote(&mut self, driver: &NodeDriver) {
        if let Some(DatabaseId(id)) = driver.get_status().database_id {
            let state = driver.node.describe_member(driver.get_time());
            self.0.entry(id).or_default().elections.record_vote(&state);
        }
    }

    /// Starts a `READ LATEST` on the machine at `index`, unless one is pending there or the node
    /// serves no reads. [`Self::record_node`] advances and checks it.
    pub fn start_latest_read(&mut self, index: NodeIndex, driver: &NodeDriver) {
        if driver.node.get_readable().is_ok()
            && let Some(DatabaseId(id)) = driver.get_status().database_id
            && let Some(tree) = self.0.get_mut(&id)
            && let Some(&(_, required)) = tree.acknowledgements.last()
        {
            (tree.latest_reads.entry(index)).or_insert_with(|| LatestRead {
                node: Arc::downgrade(&driver.node),
                requested_at: driver.get_time(),
                required,
                lsn: None,
            });
        }
    }

    /// Returns whether a read of [`Self::start_latest_read`] is pending on the machine at `index`.
    pub fn has_pending_read(&self, index: NodeIndex) -> bool {
        (self.0.values()).any(|tree| tree.latest_reads.contains_key(&index))
    }

    /// Returns how many reads of [`Self::start_latest_read`] were answered.
    pub fn count_answered_reads(&self) -> u64 {
        self.0.values().map(|tree| tree.answered_read_count).sum()
    }

    /// Returns the number of forced promotions that have logged an epoch frame.
    pub fn count_forced_epochs(&self) -> usize {
        let records = self.0.values().flat_map(|tree| &tree.records);
        records.filter(|record| record.is_forced).count()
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

    fn record_epochs(&mut self, epochs: &[Epoch], author_index: NodeIndex) {
        let is_known = |epoch: &Epoch| self.indexes_by_id.contains_key(&epoch.id);
        let known_count = epochs.iter().rposition(is_known).map_or(0, |it| it + 1);
        // A log that the cluster has not written can be of a format in which a term has many epochs.
        let is_imported = self.records.is_empty();
        for (position, &epoch) in epochs.iter().enumerate().skip(known_count) {
            let others =
                (self.records.iter()).filter(|it| it.epoch.term == epoch.term && !is_imported);
            let violations = others.map(|other| {
                let invariant = match other.author_index == author_index && other.shipped_lsn == 0 {
                    true => Invariant::UniqueTerm,
                    false => Invariant::SinglePrimary,
                };
                (
                    invariant,
                    format!("{:?} and {epoch:?} have one term", other.epoch),
                )
            });
            for (invariant, detail) in Vec::from_iter(violations) {
                self.add_violation(invariant, detail);
            }
            let (index, earlier_epochs) = (self.records.len(), &epochs[..position]);
            let is_forced = (earlier_epochs.last())
                .is_some_and(|earlier| !is_same_generation(earlier.term, epoch.term));
            self.indexes_by_id.insert(epoch.id, index);
            self.records.push(EpochRecord {
                epoch,
                previous: self.find_log_end(earlier_epochs, epoch.previous_lsn),
                author_index,
                is_forced,
                exposed_lsn: 0,
                shipped_lsn: 0,
                synchronous_lsn: 0,
                has_unshipped_commits: false,
                has_accepted_writes: false,
            });
            if is_forced {
                self.check_supporters(index);
            }
            if !is_imported {
                self.check_first_lsn(index);
            }
        }
    }

    /// Checks the LSN of a new epoch frame.
    fn check_first_lsn(&mut self, epoch_index: usize) {
        let EpochRecord {
            epoch, is_forced, ..
        } = self.records[epoch_index];
        if is_forced && epoch.first_lsn < epoch.previous_lsn + JUMP_LENGTH {
            let detail = format!("the forced {epoch:?} does not jump");
            self.add_violation(Invariant::UniqueLsn, detail);
        }
        let has_lsn = |other: &&EpochRecord| {
            (other.epoch.first_lsn..=other.synchronous_lsn).contains(&epoch.first_lsn)
        };
        if let Some(other) = self.records.iter().find(has_lsn) {
            let detail = format!("{epoch:?} starts at a frame of {:?}", other.epoch);
            self.add_violation(Invariant::UniqueLsn, detail);
        }
    }

    /// Checks a new forced epoch. The nodes that have voted in its term are its supporters.
    fn check_supporters(&mut self, epoch_index: usize) {
        let epoch = self.records[epoch_index].epoch;
        let is_discarded = |end: &LogEnd| {
            let record = &self.records[end.epoch_index];
            let lsn = end.lsn.min(record.exposed_lsn);
            let is_given_up = self
                .list_ends(self.records[epoch_index].previous)
                .any(|earlier| {
                    let later = &self.records[earlier.epoch_index];
                    // The clone of an asynchronous primary can lead while its original still commits.
                    let is_clone = later.exposed_lsn > later.epoch.first_lsn
                        && later.author_index != record.author_index
                        && record.has_unshipped_commits;
                    (later.is_forced || is_clone)
                        && self.is_later(earlier.epoch_index, end.epoch_index)
                });
            lsn > record.epoch.first_lsn
                && !is_given_up
                && !self.is_ancestor(LogEnd { lsn, ..*end }, epoch_index)
        };
        let loss = (self.machines.iter())
            .filter(|(_, (vote_term, _))| *vote_term == Some(epoch.term))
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

    /// Orders logs as an election does.
    fn get_rank(&self, end: LogEnd) -> (u64, Lsn) {
        (self.records[end.epoch_index].epoch.term, end.lsn)
    }

    fn record_acknowledgement(&mut self, now: Duration, end: LogEnd) {
        let last = self.acknowledgements.last();
        if last.is_none_or(|&(_, last)| self.get_rank(last) < self.get_rank(end)) {
            self.acknowledgements.push((now, end));
        }
    }

    /// `NoLoss` covers a log of a later term than the commit's.
    fn check_lag(&mut self, now: Duration, index: NodeIndex, applied: LogEnd, lag: Duration) {
        let count = (self.acknowledgements).partition_point(|&(time, _)| time + lag < now);
        if let Some(&(time, required)) = self.acknowledgements[..count].last()
            && self.get_rank(applied) < self.get_rank(required)
        {
            let detail = format!(
                "node {index} reports a lag of {lag:?} at term and LSN {:?}, but {:?} was acknowledged {:?} ago",
                self.get_rank(applied),
                self.get_rank(required),
                now - time
            );
            self.add_violation(Invariant::FreshRead, detail);
        }
    }

    fn poll_latest_read(
        &mut self,
        index: NodeIndex,
        node: &NodeState,
        epochs: &[Epoch],
        applied_lsn: Lsn,
    ) {
        let read = self.latest_reads.remove(&index);
        let Some(mut read) = read.filter(|read| std::ptr::eq(read.node.as_ptr(), node)) else {
            return;
        };
        read.lsn = (read.lsn).or_else(|| node.poll_latest_lsn(read.requested_at));
        let Some(lsn) = read.lsn.filter(|&lsn| lsn <= applied_lsn) else {
            self.latest_reads.insert(index, read);
            return;
        };
        self.answered_read_count += 1;
        let rank = (self.find_log_end(epochs, lsn)).map(|end| self.get_rank(end));
        let required_rank = self.get_rank(read.required);
        if rank < Some(required_rank) {
            let detail = format!(
                "node {index} answers at term and LSN {rank:?}, but {required_rank:?} was acknowledged before"
            );
            self.add_violation(Invariant::LatestRead, detail);
        }
    }

    fn record_writable_epoch(&mut self, epoch_index: usize) {
        if !std::mem::replace(&mut self.records[epoch_index].has_accepted_writes, true) {
            for earlier_index in 0..self.records.len() {
                self.check_commits(earlier_index, epoch_index);
            }
            let epoch = self.records[epoch_index].epoch;
            let ends = self.list_ends(self.records[epoch_index].previous);
            let inherited_terms = Vec::from_iter(ends.map(|end| self.get_rank(end).0));
            if let Some(term) = self.elections.record_primary(epoch.term, &inherited_terms) {
                let detail = format!("{epoch:?} lacks the vote of the primary of term {term}");
                self.add_violation(Invariant::LastPrimaryVote, detail);
            }
        }
    }

    /// Records that clients of the machine at `index` can see the log that ends at `last`.
    fn record_exposure(&mut self, last: LogEnd, index: NodeIndex, has_quorum: bool) {
        let mut next = Some(last);
        while let Some(LogEnd { epoch_index, lsn }) = next {
            let record = &mut self.records[epoch_index];
            let is_shipped = has_quorum || index != record.author_index;
            if lsn
                <= if is_shipped {
                    record.shipped_lsn
                } else {
                    record.exposed_lsn
                }
            {
                return;
            }
            record.exposed_lsn = record.exposed_lsn.max(lsn);
            record.has_unshipped_commits |= !is_shipped && lsn > record.epoch.first_lsn;
            if is_shipped {
                record.shipped_lsn = lsn;
            }
            next = record.previous;
            for other_index in (0..self.records.len()).filter(|&other| other != epoch_index) {
                self.check_commits(epoch_index, other_index);
                self.check_lsns(epoch_index, other_index);
            }
        }
    }

    /// Checks that the epoch at `later_index` follows the commits of that at `epoch_index`, if it is
    /// that of a later primary.
    fn check_commits(&mut self, epoch_index: usize, later_index: usize) {
        let (record, later) = (&self.records[epoch_index], &self.records[later_index]);
        if !(later.has_accepted_writes && self.is_later(later_index, epoch_index)) {
            return;
        }
        let is_lost = |&(_, lsn): &(Invariant, Lsn)| {
            lsn > record.epoch.first_lsn
                && !self.is_ancestor(LogEnd { epoch_index, lsn }, later_index)
        };
        let promises = [
            (Invariant::NoLoss, record.shipped_lsn),
            (Invariant::NoUnshippedLoss, record.exposed_lsn),
        ];
        let Some((invariant, lsn)) = promises.into_iter().find(is_lost) else {
            return;
        };
        let is_given_up = (self.list_ends(later.previous).map(|end| end.epoch_index))
            .chain([later_index])
            .any(|index| self.records[index].is_forced && self.is_later(index, epoch_index));
        // A forced promotion keeps uncommitted frames, which a term before it may have replaced.
        let is_revived = (0..self.records.len()).any(|index| {
            self.records[index].is_forced
                && self.is_later(index, later_index)
                && self.is_ancestor(LogEnd { epoch_index, lsn }, index)
        });
        if !(is_given_up || is_revived) {
            let (epoch, later) = (record.epoch, later.epoch);
            let detail = format!("{later:?} accepts writes without LSN {lsn} of {epoch:?}");
            self.add_violation(invariant, detail);
        }
    }

    fn check_lsns(&mut self, epoch_index: usize, other_index: usize) {
        // Only the earlier of two epochs can lose its frames to an old disk.
        let [record, later] = match self.is_later(other_index, epoch_index) {
            true => [epoch_index, other_index],
            false => [other_index, epoch_index],
        }
        .map(|index| &self.records[index]);
        let first_lsn = record.epoch.first_lsn.max(later.epoch.first_lsn) + 1;
        let invariant = match later.exposed_lsn >= first_lsn {
            true if record.shipped_lsn >= first_lsn => Invariant::UniqueLsn,
            true if record.exposed_lsn >= first_lsn => Invariant::UniqueUnshippedLsn,
            _ => return,
        };
        let (epoch, later) = (record.epoch, later.epoch);
        let detail = format!("clients have seen LSN {first_lsn} of {epoch:?} and of {later:?}");
        self.add_violation(invariant, detail);
    }
}
