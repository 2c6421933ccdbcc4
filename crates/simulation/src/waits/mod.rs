//! Asserts each wait for a destroyed node, and then takes the step of the runbook that ends it.
//!
//! A wait begins once `lost_nodes.rs` finds its precondition and a node reports its [`WaitReason`].
//! From then on, each poll asserts it. No other wait gets a step, so it ends as a violation of
//! `Progress`, and so does one that no node reports.

mod declarations;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use waybill_engine::{NodeId, is_same_generation};
use waybill_replication::{AdminCommand, NodeStatus, PromoteOptions, WaitReason, WaitStatus};
use waybill_wal::Lsn;

pub(crate) use self::declarations::Declarations;
use crate::node::Machine;
use crate::violation::ensure;
use crate::{Cluster, NodeIndex, Result};

/// The time in which a cluster without faults finishes what it can do by itself.
const SETTLING_TIME: Duration = Duration::from_secs(1);
/// How long the operator lets a wait last. It exceeds the time after which a voter is replaced.
const STEP_DELAY: Duration = Duration::from_secs(2);

/// Why a cluster must wait for a disk that no longer exists.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum WaitKind {
    /// The other voters form no quorum, and the lost ones may have elected a primary.
    Voters,
    /// A primary acknowledges alone. After its restart, a lost follower may hold commits that it
    /// lacks. After the loss of its quorum, also while k rises, that follower may have been promoted.
    Followers,
    /// No earlier follower is left that could tell an old disk of the primary about a new one.
    NewFollower,
    /// As `Voters`, and most synchronous voters are lost.
    Majority,
    /// The disk on which the last primary has acknowledged alone is lost, or rolled back to before
    /// its term.
    LastPrimary,
    /// A forced promotion was interrupted.
    RepeatedOverride,
}

impl WaitKind {
    /// Returns the name of the event with which the operator ends such a wait.
    pub fn get_event_name(self) -> &'static str {
        match self {
            Self::Voters => "losses declared for a quorum",
            Self::Followers => "losses declared for a restart",
            Self::NewFollower => "losses declared for a new follower",
            Self::Majority => "promotions forced without a majority",
            Self::LastPrimary => "promotions forced without the last primary",
            Self::RepeatedOverride => "promotions forced again",
        }
    }

    fn get_reason(self) -> WaitReason {
        match self {
            Self::Voters | Self::Majority => WaitReason::Voters,
            Self::Followers | Self::NewFollower => WaitReason::Followers,
            Self::LastPrimary => WaitReason::LastPrimary,
            Self::RepeatedOverride => WaitReason::ForcedPromotion,
        }
    }

    /// Returns whether its step is `member remove --lost`, and not a forced promotion.
    fn is_ended_by_declaration(self) -> bool {
        matches!(self, Self::Voters | Self::Followers | Self::NewFollower)
    }
}

struct Wait {
    started_at: Duration,
    /// The end of the history at `started_at`.
    last_lsn: Lsn,
    /// The highest term of any node at `started_at`.
    term: u64,
    /// The primary that acknowledges alone, if there was one at `started_at`.
    asynchronous_primary: Option<NodeIndex>,
    lost_ids: BTreeSet<NodeId>,
    /// Whether the step for this wait was in effect or unanswered on some node at `started_at`.
    has_active_step: bool,
}

/// The waits during one call of [`Cluster::run_until`].
pub(crate) struct Waits {
    settled_at: Duration,
    by_kind: BTreeMap<WaitKind, Wait>,
}

impl Waits {
    pub fn new(now: Duration) -> Self {
        Self {
            settled_at: now + SETTLING_TIME,
            by_kind: BTreeMap::new(),
        }
    }

    /// Asserts the known waits, finds new ones, and takes the step that is due.
    pub fn poll_cluster(&mut self, cluster: &mut Cluster) -> Result {
        let now = cluster.world.get_time();
        if now < self.settled_at {
            return Ok(());
        }
        let statuses = cluster.machines.iter().map(Machine::get_status);
        let Some(statuses) = statuses.collect::<Option<Vec<_>>>() else {
            *self = Self::new(now);
            return Ok(());
        };
        // Followers also report a forced promotion that is slow, and that one may still finish.
        self.by_kind.retain(|&kind, wait| {
            kind != WaitKind::RepeatedOverride
                || !cluster.world.term_starts.contains_key(&wait.term)
        });
        for (&kind, wait) in &self.by_kind {
            ensure!(
                wait.has_active_step || wait.is_kept(kind, cluster, &statuses),
                RequiredWait,
                "the wait {kind:?} for {:?} has ended without the operator; {}",
                wait.lost_ids,
                cluster.describe_nodes()
            );
        }
        for (kind, lost_ids) in cluster.list_required_waits() {
            let reports = statuses.iter().flat_map(|status| &status.wait);
            if let Some(lost_ids) = find_reported_ids(kind, lost_ids, reports) {
                // No new follower waits while a later one streams, which has been recorded already.
                let wait = Wait::new(kind, lost_ids, cluster);
                if wait.is_kept(kind, cluster, &statuses) {
                    self.by_kind.entry(kind).or_insert(wait);
                }
            }
        }
        let is_due = |_: &WaitKind, wait: &mut Wait| now >= wait.started_at + STEP_DELAY;
        let mut has_taken_step = false;
        for (kind, wait) in self.by_kind.extract_if(.., is_due) {
            // One restart can need declarations for several waits.
            if kind.is_ended_by_declaration() || !has_taken_step {
                has_taken_step |= wait.take_step(cluster, kind);
            }
        }
        if has_taken_step {
            *self = Self::new(now);
        }
        Ok(())
    }
}

/// Returns those of `lost_ids` that `reports` name for a wait of `kind`, or `None` if none reports it.
fn find_reported_ids<'a>(
    kind: WaitKind,
    mut lost_ids: BTreeSet<NodeId>,
    reports: impl Iterator<Item = &'a WaitStatus> + Clone,
) -> Option<BTreeSet<NodeId>> {
    let mut reports = reports.filter(|report| report.reason == kind.get_reason());
    if lost_ids.is_empty() {
        return reports.next().map(|_| lost_ids);
    }
    let peers = reports.flat_map(|report| &report.nodes);
    lost_ids.retain(|&node_id| peers.clone().any(|peer| peer.node_id == node_id));
    (!lost_ids.is_empty()).then_some(lost_ids)
}

impl Cluster {
    /// Promotes the most advanced node with `--accept-data-loss`. No fault destroys the only copy of a
    /// commit, so the history must still only grow.
    fn force_promotion(&mut self, ignores_majority: bool) {
        let options = PromoteOptions {
            accepts_data_loss: true,
            ignores_majority,
        };
        let get_log_rank = |&index: &NodeIndex| self.machines[index].describe_member()?.log;
        let index = (0..self.machines.len()).max_by_key(get_log_rank);
        let index = index.expect("a node exists");
        // A primary is a voter, so its later starts have no `--no-vote`.
        (self.world.settings.declining_index).take_if(|declining_index| *declining_index == index);
        let start_time = self.machines[index].get_process_start_time();
        self.world.forcing_processes.insert(index, start_time);
        self.submit_command(index, AdminCommand::Promote(options));
    }
}

impl Wait {
    fn new(kind: WaitKind, lost_ids: BTreeSet<NodeId>, cluster: &mut Cluster) -> Self {
        let is_asynchronous = |machine: &Machine| {
            (machine.get_node().and_then(|node| node.get_writable().ok()))
                .is_some_and(|database| !database.is_synchronous())
        };
        let (declarations, machines) = (&mut cluster.declarations, &cluster.machines);
        // Only the process that has got the operator's command, or a node that stores a declaration,
        // makes further attempts by itself.
        let is_forced_candidate = |machine: &Machine| {
            let start_time = cluster.world.forcing_processes.get(&machine.index);
            let has_override = start_time == Some(&machine.get_process_start_time())
                || (machine.get_node()).is_some_and(|node| !node.list_lost_ids().is_empty());
            has_override
                && machine.describe_member().is_some_and(|state| {
                    state.vote == Some((state.term, state.process_id))
                        && (state.log).is_some_and(|log| !is_same_generation(log.term, state.term))
                })
        };
        Self {
            has_active_step: match kind {
                WaitKind::RepeatedOverride => machines.iter().any(is_forced_candidate),
                _ => {
                    kind.is_ended_by_declaration()
                        && (lost_ids.iter()).any(|&id| declarations.may_take_effect(id, machines))
                }
            },
            started_at: cluster.world.get_time(),
            last_lsn: cluster.world.model.get_last_entry().position.lsn,
            term: (machines.iter().filter_map(Machine::get_status))
                .fold(0, |term, status| term.max(status.term)),
            asynchronous_primary: machines.iter().position(is_asynchronous),
            lost_ids,
        }
    }

    /// Takes the step for this wait of `kind`. Returns false if its precondition no longer holds, or
    /// no declaration may be repeated.
    fn take_step(&self, cluster: &mut Cluster, kind: WaitKind) -> bool {
        let Some(required_ids) = cluster.list_required_waits().remove(&kind) else {
            return false;
        };
        let (mut lost_ids, mut name) = (&self.lost_ids & &required_ids, kind.get_event_name());
        if kind.is_ended_by_declaration() {
            let (declarations, machines) = (&mut cluster.declarations, &cluster.machines);
            lost_ids.retain(|&id| !declarations.list_recipients(id, machines).is_empty());
            if lost_ids.is_empty() {
                return false;
            }
            if lost_ids.iter().all(|id| declarations.contains_node(id)) {
                name = "declarations repeated";
            }
            for &node_id in &lost_ids {
                declarations.submit_commands(node_id, machines, &mut cluster.world);
            }
        } else {
            // The runbook adds `--without-majority` for a lost primary only after a refusal.
            let is_repeated = cluster.get_report().counters.get_count(name) > 0;
            cluster.force_promotion(kind != WaitKind::LastPrimary || is_repeated);
        }
        cluster.world.has_override = true;
        (cluster.world).record_event(name, format_args!("{lost_ids:?}"));
        true
    }

    /// Returns whether the cluster has done nothing that a wait of `kind` forbids.
    fn is_kept(&self, kind: WaitKind, cluster: &Cluster, statuses: &[NodeStatus]) -> bool {
        let has_new_frames = cluster.world.model.get_last_entry().position.lsn > self.last_lsn;
        match (kind, self.asynchronous_primary) {
            // The connection of a destroyed follower can stay open until its timeout.
            (WaitKind::NewFollower, Some(index)) => (statuses[index].followers.iter())
                .all(|follower| self.lost_ids.contains(&follower.peer.node_id)),
            (WaitKind::Voters | WaitKind::Followers, Some(index)) => {
                statuses[index].lag >= cluster.world.get_time() - self.started_at
            }
            _ => !has_new_frames,
        }
    }
}

#[cfg(test)]
mod tests;
