//! Asserts each wait for a destroyed node, and then takes the step of the runbook that ends it.
//!
//! A wait begins once `lost_nodes.rs` finds its precondition and a node advises its step. From then
//! on, each poll asserts it. No other wait gets a step, so it ends as a violation of `Progress`.

mod declarations;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use waybill_engine::NodeId;
use waybill_replication::{NodeStatus, Role};
use waybill_wal::Lsn;

pub(crate) use self::declarations::Declarations;
use crate::node::Machine;
use crate::violation::ensure;
use crate::{Cluster, Result};

/// The time in which a cluster without faults finishes what it can do by itself.
const SETTLING_TIME: Duration = Duration::from_secs(1);
/// How long the operator lets a wait last that stops commits or a follower.
const DECLARATION_DELAY: Duration = Duration::from_secs(2);
const LOST_CANDIDATE_ADVICE: &str =
    "if the candidate is lost, run `waybill promote --accept-data-loss`";

/// Why a cluster must wait for a node that no longer exists.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum WaitKind {
    /// The other synchronous voters are too few, and the lost ones may have elected a primary.
    Quorum,
    /// A restarted asynchronous primary may lack commits that the lost follower holds.
    Restart,
    /// As `Restart`, for a primary or a candidate of a promotion that has not finished.
    Promotion,
    /// No earlier follower is left that could tell an old disk of the primary about a new one.
    NewFollower,
    /// The lost voters may have promoted a node without knowing a change of voters or a rise of k.
    VoterChange,
    /// The lost candidate may have won, and acknowledged commits that no other node holds.
    Candidate,
}

impl WaitKind {
    /// Returns the name of the event with which the operator ends such a wait.
    pub fn get_event_name(self) -> &'static str {
        match self {
            Self::Quorum => "losses declared for a quorum",
            Self::Restart => "losses declared for a restart",
            Self::Promotion => "losses declared for a promotion",
            Self::NewFollower => "losses declared for a new follower",
            Self::VoterChange => "losses declared for a change of voters",
            Self::Candidate => "promotions forced after a lost candidate",
        }
    }
}

struct Wait {
    started_at: Duration,
    /// The end of the history at `started_at`.
    last_lsn: Lsn,
    /// The primary at `started_at`.
    primary: Option<NodeStatus>,
    lost_ids: BTreeSet<NodeId>,
    /// Whether the step for this wait was in effect or unanswered on some node at `started_at`.
    has_active_declaration: bool,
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

    /// Asserts the known waits, finds new ones, and declares the losses that are due.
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
        for (&kind, wait) in &self.by_kind {
            ensure!(
                wait.has_active_declaration || wait.is_kept(kind, cluster, &statuses),
                RequiredWait,
                "the wait {kind:?} for {:?} has ended without the operator; {}",
                wait.lost_ids,
                cluster.describe_nodes()
            );
        }
        for (kind, mut lost_ids) in cluster.list_required_waits() {
            lost_ids.retain(|&node_id| is_step_advised(kind, node_id, &statuses));
            if !lost_ids.is_empty() {
                self.by_kind.entry(kind).or_insert_with(|| Wait {
                    has_active_declaration: kind != WaitKind::Candidate
                        && (lost_ids.iter())
                            .any(|&id| cluster.declarations.may_take_effect(id, &cluster.machines)),
                    started_at: now,
                    last_lsn: cluster.world.model.get_last_entry().position.lsn,
                    primary: cluster.find_primary().map(|index| statuses[index].clone()),
                    lost_ids,
                });
            }
        }
        let is_due = |(kind, wait): &(&WaitKind, &Wait)| {
            let may_precede_timeout = match kind {
                WaitKind::Candidate => false,
                // A primary refuses a declaration while it logs another, which the operator repeats.
                WaitKind::VoterChange => {
                    (wait.lost_ids.iter()).all(|id| cluster.declarations.contains_node(id))
                }
                _ => true,
            };
            may_precede_timeout && now >= wait.started_at + DECLARATION_DELAY
        };
        if let Some((&kind, _)) = self.by_kind.iter().find(is_due) {
            self.declare_losses(cluster, kind);
        }
        Ok(())
    }

    /// Runs `member remove --lost` for the nodes of the wait `kind`. Returns whether there is one.
    pub fn declare_losses(&mut self, cluster: &mut Cluster, kind: WaitKind) -> bool {
        let Some(lost_ids) = self.end_wait(cluster, kind) else {
            return false;
        };
        for node_id in lost_ids {
            (cluster.declarations).submit_commands(node_id, &cluster.machines, &mut cluster.world);
        }
        true
    }

    /// Records that the operator takes the step for the wait `kind`, and returns its lost nodes.
    /// Returns `None` without such a wait, if its precondition no longer holds, or if no
    /// declaration may be repeated.
    pub fn end_wait(&mut self, cluster: &mut Cluster, kind: WaitKind) -> Option<BTreeSet<NodeId>> {
        let wait = self.by_kind.remove(&kind)?;
        let mut lost_ids = &wait.lost_ids & cluster.list_required_waits().get(&kind)?;
        let (declarations, machines) = (&mut cluster.declarations, &cluster.machines);
        let is_declaration = kind != WaitKind::Candidate;
        if is_declaration {
            lost_ids.retain(|&id| !declarations.list_recipients(id, machines).is_empty());
        }
        if lost_ids.is_empty() {
            return None;
        }
        let is_repeated =
            is_declaration && lost_ids.iter().all(|id| declarations.contains_node(id));
        let name = match is_repeated {
            true => "declarations repeated",
            false => kind.get_event_name(),
        };
        (cluster.world).record_event(name, format_args!("{lost_ids:?}"));
        *self = Self::new(cluster.world.get_time());
        Some(lost_ids)
    }
}

impl Cluster {
    /// Checks, before a forced promotion, that no commit was acknowledged within `duration`, and
    /// that a node advises it. Followers of an asynchronous primary must do so only if that has no
    /// database.
    pub(crate) fn check_override_wait(&self, duration: Duration) -> Result {
        let [earlier_lsn, lsn] = [self.world.get_time() - duration, Duration::MAX]
            .map(|time| self.world.model.get_acknowledged_lsn(time));
        let statuses: Vec<_> = (self.machines.iter().filter_map(Machine::get_status)).collect();
        let is_advised = (statuses.iter().flat_map(|status| &status.progress))
            .any(|progress| progress.contains("promote --accept-data-loss"));
        let is_synchronous = (statuses.iter().flat_map(|status| &status.membership))
            .all(|membership| membership.is_synchronous());
        ensure!(
            earlier_lsn == lsn && (is_advised || !(is_synchronous || self.has_empty_primary())),
            RequiredWait,
            "the cluster needs a forced promotion, but commits or does not advise it; {}",
            self.describe_nodes()
        );
        Ok(())
    }
}

impl Wait {
    /// Returns whether the cluster has done nothing that a wait of `kind` forbids.
    fn is_kept(&self, kind: WaitKind, cluster: &Cluster, statuses: &[NodeStatus]) -> bool {
        let has_new_frames = cluster.world.model.get_last_entry().position.lsn > self.last_lsn;
        let mut primaries = statuses.iter().filter(|it| it.role == Role::Primary);
        match (kind, &self.primary) {
            // The connection of a destroyed follower can stay open until its timeout.
            (WaitKind::NewFollower, _) => (primaries.flat_map(|status| &status.followers))
                .all(|follower| self.lost_ids.contains(&follower.peer.node_id)),
            (WaitKind::VoterChange, Some(initial)) => primaries.all(|status| {
                list_voter_ids(status) == list_voter_ids(initial)
                    && status.lag >= cluster.world.get_time() - self.started_at
            }),
            _ => !has_new_frames,
        }
    }
}

fn list_voter_ids(status: &NodeStatus) -> Vec<NodeId> {
    let voters = status.membership.iter().flat_map(|it| &it.voters);
    voters.map(|peer| peer.node_id).collect()
}

/// Returns whether one of `statuses` advises the step that ends a wait of `kind` for `node_id`.
fn is_step_advised(kind: WaitKind, node_id: NodeId, statuses: &[NodeStatus]) -> bool {
    let messages = (statuses.iter()).flat_map(|status| [&status.progress, &status.last_error]);
    messages.flatten().any(|message| match kind {
        WaitKind::Candidate => message.contains(LOST_CANDIDATE_ADVICE),
        _ => (message.split_once("member remove --lost"))
            .is_some_and(|(_, advice)| advice.contains(&node_id.to_string())),
    })
}

#[cfg(test)]
mod tests;
