//! Promotions, membership changes, new addresses and lost disks in a cluster with failover.
//!
//! The operator forces no promotion here, and loses a disk only while the cluster is intact. So the
//! model's history must keep growing, whatever else fails meanwhile.

use std::time::Duration;

use rand::Rng;
use waybill_engine::{Membership, Peer};
use waybill_faultfs::FaultFileSystem;
use waybill_replication::protocol::MemberState;
use waybill_replication::{AdminCommand, NodeStatus, PromoteOptions, Role, State};

use crate::node::Machine;
use crate::{Cluster, CrashKind, NodeIndex, Result};

const MAX_REMOVAL_COUNT: usize = 10;

impl Cluster {
    /// Asks a node to become the primary, without waiting for the result.
    pub(crate) fn request_promotion(&mut self, index: NodeIndex) {
        self.submit_command(index, AdminCommand::Promote(PromoteOptions::default()));
    }

    /// Asks the primary for a random change that involves the node at `index`.
    pub(crate) fn request_membership_change(&mut self, index: NodeIndex) {
        let address = self.world.settings.format_address(index);
        let command = match self.world.random.random_range(0..4) {
            0 if self.find_intact_primary().is_some() => AdminCommand::RemoveVoter(address),
            1 if self.find_intact_primary().is_some() => AdminCommand::SetSyncFollowerCount(
                self.world.random.random_range(0..self.machines.len() - 1),
            ),
            2 => AdminCommand::AddVoter(address),
            _ => return self.add_removed_voters(),
        };
        self.submit_to_primary(command);
    }

    /// Adds removed voters again if fewer than k followers with a vote are left.
    pub(crate) fn add_missing_voters(&mut self) {
        let lacks_voters = |membership: Membership| {
            let addresses =
                (0..self.machines.len()).map(|index| self.world.settings.format_address(index));
            let addresses = Vec::from_iter(addresses);
            let voters =
                (membership.current.list_peers()).filter(|peer| addresses.contains(&peer.address));
            membership.current.sync_follower_count >= voters.count()
        };
        if self.get_primary_membership().is_some_and(lacks_voters) {
            self.add_removed_voters();
        }
    }

    /// Gives `--follow` to a copy of the first primary that knows no other node, and that the
    /// present primary has no reason to call.
    pub(crate) fn redirect_isolated_copy(&mut self) -> Result {
        let upstreams = &self.world.settings.upstreams;
        let (Some(index), Some(primary_index), Some(membership)) = (
            upstreams.iter().position(Option::is_none),
            self.find_primary(),
            self.get_primary_membership(),
        ) else {
            return Ok(());
        };
        let is_isolated = |state: MemberState| {
            let former = (membership.former_voters.iter())
                .filter(|peer| !membership.removed_ids.contains(&peer.node_id));
            let mut called = membership.list_members().chain(former);
            state.is_copy
                && state.members.peers.iter().all(|peer| *peer == state.peer)
                && called.all(|peer| peer.address != state.peer.address)
        };
        if self.machines[index]
            .describe_member()
            .is_some_and(is_isolated)
        {
            self.world.settings.upstreams[index] = Some(primary_index);
            (self.world).record_event("isolated copies redirected", format_args!("node {index}"));
            self.crash_node(index, CrashKind::Kill)?;
        }
        Ok(())
    }

    /// Declares the voters lost that no machine replaces at their addresses: a clone that has enrolled
    /// under a new node id, or a node with `--no-vote` that was promoted.
    pub(crate) fn remove_surplus_voter(&mut self) -> Result {
        self.run_without_load_until("there is a primary", |cluster| {
            cluster.get_primary_membership().is_some()
        })?;
        for _ in 0..MAX_REMOVAL_COUNT {
            let statuses = Vec::from_iter(self.machines.iter().filter_map(Machine::get_status));
            let is_destroyed = |peer: &&Peer| {
                let settings = &self.world.settings;
                let is_successor = |index| {
                    settings.format_address(index) == peer.address
                        && settings.declining_index != Some(index)
                };
                !((0..self.machines.len()).any(is_successor)
                    || statuses.iter().any(|status| status.node_id == peer.node_id))
            };
            let membership = self.get_primary_membership();
            let mut voters = membership.iter().flat_map(Membership::list_voters);
            let Some(peer) = voters.find(is_destroyed) else {
                break;
            };
            self.world.has_override = true;
            (self.declarations).submit_commands(peer.node_id, &self.machines, &mut self.world);
            self.run_for(Duration::from_secs(1))?;
        }
        Ok(())
    }

    fn add_removed_voters(&mut self) {
        let Some(membership) = self.get_primary_membership() else {
            return;
        };
        for index in 0..self.machines.len() {
            let status = self.machines[index].get_status();
            if status.is_some_and(|status| membership.removed_ids.contains(&status.node_id)) {
                let address = self.world.settings.format_address(index);
                self.submit_to_primary(AdminCommand::AddVoter(address));
            }
        }
    }

    fn get_primary_membership(&self) -> Option<Membership> {
        self.machines[self.find_primary()?].get_status()?.membership
    }

    /// Restarts all nodes at new addresses, of which each is told only one.
    pub(crate) fn change_addresses(&mut self, index: NodeIndex) -> Result {
        if self.find_intact_primary().is_none() {
            return Ok(());
        }
        let settings = &mut self.world.settings;
        settings.address_generation += 1;
        let root_index = (settings.upstreams.iter().position(Option::is_none)).unwrap_or(index);
        for (index, upstream) in settings.upstreams.iter_mut().enumerate() {
            if index != root_index {
                *upstream = Some(root_index);
            }
        }
        self.world.record_event(
            "address changes",
            format_args!("all follow node {root_index}"),
        );
        (0..self.machines.len()).try_for_each(|index| self.crash_node(index, CrashKind::Kill))
    }

    /// Gives a node `disk`, which is empty or a copy, if the cluster is certain to survive that.
    pub(crate) fn lose_disk(
        &mut self,
        index: NodeIndex,
        disk: FaultFileSystem,
        is_copy: bool,
    ) -> Result {
        let Some((primary_index, is_synchronous)) = self.find_intact_primary() else {
            return Ok(());
        };
        let name = match (index == primary_index, is_copy) {
            (true, _) if !is_synchronous => return Ok(()),
            (true, false) => "primaries destroyed",
            (true, true) => "old disks on the primary",
            (false, false) => "empty disks on a follower",
            (false, true) => "old disks on a follower",
        };
        let upstream = &mut self.world.settings.upstreams[index];
        if is_copy && upstream.is_none() {
            // Followers that are ahead of a copy of the primary halt until they elect another.
            self.world.outdated_primary_time = Some(Duration::MAX);
        } else {
            *upstream = Some(if index == primary_index {
                (index + 1) % self.machines.len()
            } else {
                primary_index
            });
        }
        self.replace_disk(index, disk, name)?;
        self.machines[index].suspended_until = self.world.choose_deadline(1000);
        Ok(())
    }

    /// Returns the primary, and whether it is synchronous, if all nodes serve in its term and know
    /// that no change is pending and that all voters exist.
    pub(crate) fn find_intact_primary(&self) -> Option<(NodeIndex, bool)> {
        let statuses = self.machines.iter().map(Machine::get_status);
        let statuses: Vec<_> = statuses.collect::<Option<_>>()?;
        let primary_index = self.find_primary()?;
        let (primary, logged) = (
            &statuses[primary_index],
            self.get_database(primary_index)?.get_membership()?,
        );
        let membership = &logged.membership;
        let is_current = |status: &NodeStatus| {
            (status.state, status.term) == (State::Serving, primary.term)
                && status.membership == primary.membership
                && status.quorum_lsn >= logged.lsn
        };
        let exists = |peer: &Peer| statuses.iter().any(|it| it.node_id == peer.node_id);
        (statuses.iter().all(is_current)
            && membership.previous.is_none()
            && membership.list_voters().all(exists))
        .then_some((primary_index, membership.is_synchronous()))
    }

    /// Returns whether the cluster is intact, and has the voters and the k that its nodes allow.
    pub(crate) fn has_all_voters(&self) -> bool {
        let (Some((primary_index, _)), Some(membership)) =
            (self.find_intact_primary(), self.get_primary_membership())
        else {
            return false;
        };
        let (settings, set) = (&self.world.settings, &membership.current);
        let is_spare = |machine: &Machine| {
            let status = machine.get_status().expect("the cluster is intact");
            let is_direct = settings.upstreams[machine.index].is_none_or(|it| it == primary_index);
            is_direct
                && !machine.declines_vote
                && !set.contains(status.node_id)
                && !membership.removed_ids.contains(&status.node_id)
        };
        let target_count = (2 * set.sync_follower_count + 1).max(3);
        (set.voters.len() >= target_count || !self.machines.iter().any(is_spare))
            && (set.is_synchronous() || membership.has_sync_opt_out || set.voters.len() < 3)
    }

    /// Returns a running node that has won an election. It may be deposed.
    pub(crate) fn find_primary(&self) -> Option<NodeIndex> {
        self.machines.iter().position(|machine| {
            (machine.describe_member()).is_some_and(|state| state.role == Role::Primary)
        })
    }

    pub(crate) fn submit_to_primary(&mut self, command: AdminCommand) {
        if let Some(index) = self.find_primary() {
            self.submit_command(index, command);
        }
    }

    pub(crate) fn submit_command(&mut self, index: NodeIndex, command: AdminCommand) {
        if let Some(node) = self.machines[index].get_node() {
            self.world.record_event(
                "operator commands",
                format_args!("node {index}, {command:?}"),
            );
            drop(node.submit_command(command));
        }
    }
}
