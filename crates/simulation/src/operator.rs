//! Promotions, membership changes, new addresses and lost disks in a cluster with failover.
//!
//! The operator forces no promotion here, and loses a disk only while every node is an intact
//! voter. So the model's history must keep growing, whatever else fails meanwhile.

use std::time::Duration;

use rand::Rng;
use waybill_faultfs::FaultFileSystem;
use waybill_replication::{AdminCommand, PromoteOptions, Role, State};

use crate::{Cluster, CrashKind, NodeIndex, Result};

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
            _ => return self.add_all_voters(),
        };
        self.submit_to_primary(command);
    }

    fn add_all_voters(&mut self) {
        for index in 0..self.machines.len() {
            let address = self.world.settings.format_address(index);
            self.submit_to_primary(AdminCommand::AddVoter(address));
        }
    }

    /// Adds removed voters again if the primary has restarted with too few for `--sync-followers`.
    pub(crate) fn add_missing_voters(&mut self) {
        let status = (self.find_primary()).and_then(|index| self.machines[index].get_status());
        let Some(membership) = (status.and_then(|status| status.membership)).filter(|membership| {
            membership.sync_follower_count >= membership.voters.len()
                && !membership.removed_ids.is_empty()
        }) else {
            return;
        };
        for index in 0..self.machines.len() {
            // The command for a voter cannot commit, and would keep the primary busy for the others.
            let status = self.machines[index].get_status();
            if status.is_some_and(|status| membership.find_voter(status.node_id).is_none()) {
                let address = self.world.settings.format_address(index);
                self.submit_to_primary(AdminCommand::AddVoter(address));
            }
        }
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

    /// Promotes a random node if the cluster has no primary and will not elect one by itself.
    pub(crate) fn replace_missing_primary(&mut self) {
        let needs_operator = (self
            .machines
            .iter()
            .filter_map(|machine| machine.get_database()))
        .any(|database| {
            database.get_memberships().iter().any(|logged| {
                !(1..logged.membership.voters.len())
                    .contains(&logged.membership.sync_follower_count)
            })
        });
        if self.find_primary().is_none() && needs_operator {
            let index = self.world.random.random_range(0..self.machines.len());
            self.request_promotion(index);
        }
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
    /// that they all are voters.
    pub(crate) fn find_intact_primary(&self) -> Option<(NodeIndex, bool)> {
        let statuses: Vec<_> = self
            .machines
            .iter()
            .map(|machine| machine.get_status())
            .collect::<Option<_>>()?;
        let primary_index = statuses
            .iter()
            .position(|status| status.role == Role::Primary)?;
        let memberships = self.get_database(primary_index)?.get_memberships();
        let [logged] = &memberships[..] else {
            return None;
        };
        let is_intact = statuses.iter().enumerate().all(|(index, status)| {
            (status.state, status.term) == (State::Serving, statuses[primary_index].term)
                && logged.membership.find_voter(status.node_id).is_some()
                && self
                    .get_database(index)
                    .is_some_and(|database| database.get_memberships() == memberships)
        });
        (is_intact && logged.membership.voters.len() == statuses.len())
            .then_some((primary_index, logged.membership.is_synchronous()))
    }

    /// Returns a running node that has the primary's role. It may be deposed.
    pub(crate) fn find_primary(&self) -> Option<NodeIndex> {
        self.machines.iter().position(|machine| {
            (machine.get_node()).is_some_and(|node| node.get_role() == Role::Primary)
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
