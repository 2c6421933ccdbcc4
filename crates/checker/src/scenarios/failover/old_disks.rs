//! The faults in which a disk returns to an earlier state, or runs twice. The nodes get no override.

use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rustix::process::Signal;
use waybill_testkit::Image;

use super::injector::{ELECTION_DURATION, Injector, LAG_DURATION};
use crate::connection::{Info, wait_until};
use crate::load::RECOVERY_TIMEOUT;
use crate::scenarios::FOLLOWER_COUNT;

/// How a node's disk returns.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum OldDisk {
    Empty,
    /// A file-level copy, which has new file identities.
    Copy,
    /// A block-level snapshot, which keeps them.
    Snapshot,
}

impl Injector<'_> {
    /// Saves the disk of a running node, which is paused meanwhile.
    fn save_disk(&mut self, index: usize, kind: OldDisk) -> Result<Image> {
        let mut node = self.cluster.nodes[index].lock();
        node.write_note(&format!("saving the disk as {kind:?}"))?;
        if kind == OldDisk::Empty {
            return node.disk.create_empty_image(self.random.random());
        }
        node.send_signal(Signal::STOP)?;
        let image = node.disk.copy_image(kind == OldDisk::Snapshot);
        node.send_signal(Signal::CONT)?;
        image
    }

    /// Starts a stopped node on `image` with its previous command line.
    fn restart_on_image(&self, index: usize, image: Image) -> Result<()> {
        let mut node = self.cluster.nodes[index].lock();
        node.disk.replace_image(image)?;
        node.write_note("old disk")?;
        node.start()
    }

    /// Lets `side` run by itself for long enough to hold an election, which must not succeed.
    fn isolate_for_election(&self, side: &[usize]) {
        self.cluster.partition_nodes(side);
        thread::sleep(ELECTION_DURATION);
        self.cluster.partition_nodes(&[]);
    }

    pub(super) fn destroy_with_old_follower_disk(
        &mut self,
        primary: usize,
        [restored, intact, lagging @ ..]: [usize; FOLLOWER_COUNT],
        kind: OldDisk,
    ) -> Result<()> {
        let image = self.save_disk(restored, kind)?;
        self.cluster.partition_nodes(&lagging);
        thread::sleep(LAG_DURATION);
        self.crash_node(primary)?;
        self.crash_node(restored)?;
        self.cluster.partition_nodes(&[intact]);
        if kind == OldDisk::Snapshot {
            self.restart_on_image(restored, image)?;
        } else {
            self.start_on_disk(restored, Some(image), lagging[0])?;
        }
        self.isolate_for_election(&[intact]);
        let successor = self.wait_for_successor(primary)?;
        self.start_on_disk(primary, None, successor)
    }

    pub(super) fn restart_on_old_disk(
        &mut self,
        primary: usize,
        lagging: &[usize],
        disk_age: Duration,
    ) -> Result<()> {
        let kind = if self.random.random() {
            OldDisk::Snapshot
        } else {
            OldDisk::Copy
        };
        let image = self.save_disk(primary, kind)?;
        thread::sleep(disk_age);
        self.cluster.partition_nodes(lagging);
        thread::sleep(LAG_DURATION);
        self.crash_node(primary)?;
        let start = self.recorder.get_elapsed();
        self.restart_on_image(primary, image)?;
        if !lagging.is_empty() {
            self.isolate_for_election(&[lagging, &[primary]].concat());
        }
        // An outdated primary and the followers that meet it halt, but only until the election.
        let is_serving = |info: &Result<Info>| info.as_ref().is_ok_and(|info| info.is_serving());
        let has_rejoined = wait_until(RECOVERY_TIMEOUT, || {
            Ok(self.fetch_infos().iter().all(is_serving))
        })?;
        self.recorder.allow_divergence_since(start);
        ensure!(
            has_rejoined,
            "not all nodes serve: {:?}",
            self.fetch_infos()
        );
        Ok(())
    }

    /// Cuts the power of all nodes. One of the three with the last commits is rolled back, and
    /// starts with the two that lack them. The other two start three seconds later.
    pub(super) fn restart_cluster_with_old_disk(
        &mut self,
        primary: usize,
        [first, second, lagging @ ..]: [usize; FOLLOWER_COUNT],
    ) -> Result<()> {
        let mut holders = [primary, first, second];
        holders.rotate_left(self.random.random_range(0..2));
        let [restored, intact @ ..] = holders;
        let image = self.save_disk(restored, OldDisk::Snapshot)?;
        self.cluster.partition_nodes(&lagging);
        thread::sleep(LAG_DURATION);
        for index in holders.into_iter().chain(lagging) {
            self.crash_node(index)?;
        }
        self.cluster.partition_nodes(&[]);
        let start_nodes = |indexes: [usize; 2]| {
            (indexes.iter()).try_for_each(|&index| self.cluster.nodes[index].lock().start())
        };
        self.restart_on_image(restored, image)?;
        start_nodes(lagging)?;
        thread::sleep(ELECTION_DURATION);
        start_nodes(intact)
    }

    /// Lets a clone of a paused voter acknowledge commits with the primary and one more voter. All
    /// three then vanish for three seconds, in which the original and the other two must not elect.
    pub(super) fn clone_paused_voter(
        &mut self,
        primary: usize,
        [original, intact, lagging @ ..]: [usize; FOLLOWER_COUNT],
        takes_address: bool,
    ) -> Result<()> {
        let cluster = self.cluster;
        let image = self.save_disk(original, OldDisk::Snapshot)?;
        let mut clone = cluster.create_clone(original, image, takes_address)?;
        let minority = [original, lagging[0], lagging[1]];
        cluster.nodes[original].lock().send_signal(Signal::STOP)?;
        clone.start()?;
        thread::sleep(ELECTION_DURATION / 2);
        cluster.partition_nodes(&minority);
        thread::sleep(LAG_DURATION);
        clone.check_peak_memory()?;
        drop(clone);
        self.crash_node(primary)?;
        let mut node = cluster.nodes[original].lock();
        node.get_proxy().silence_connections();
        node.get_proxy().set_target(&node.address.to_string());
        // A superseded process may be refused until it restarts.
        node.may_exit = true;
        node.send_signal(Signal::CONT)?;
        drop(node);
        self.isolate_for_election(&[intact]);
        self.crash_node(original)?;
        cluster.nodes[original].lock().start()?;
        cluster.nodes[primary].lock().start()
    }

    /// Runs a clone beside the running primary for three seconds, and then destroys it.
    pub(super) fn clone_primary(&mut self, primary: usize) -> Result<()> {
        let image = self.save_disk(primary, OldDisk::Snapshot)?;
        thread::sleep(LAG_DURATION);
        let mut clone = self.cluster.create_clone(primary, image, false)?;
        clone.start()?;
        thread::sleep(ELECTION_DURATION);
        clone.check_peak_memory()?;
        drop(clone);
        // A superseded process may be refused until it restarts.
        self.cluster.nodes[primary].lock().may_exit = true;
        self.crash_node(primary)?;
        self.cluster.nodes[primary].lock().start()
    }

    /// Rolls an asynchronous primary back. For three seconds it reaches all followers but the only
    /// one that holds its last commits.
    pub(super) fn roll_back_asynchronous_primary(
        &mut self,
        primary: usize,
        holder: usize,
        disk_age: Duration,
    ) -> Result<()> {
        let image = self.save_disk(primary, OldDisk::Snapshot)?;
        self.cluster.partition_nodes(&[primary, holder]);
        thread::sleep(disk_age);
        self.run_with_drained_primary(primary, holder, |injector| injector.crash_node(primary))?;
        self.cluster.nodes[holder]
            .lock()
            .send_signal(Signal::STOP)?;
        self.cluster.partition_nodes(&[]);
        self.restart_on_image(primary, image)?;
        thread::sleep(ELECTION_DURATION);
        self.cluster.nodes[holder].lock().send_signal(Signal::CONT)
    }

    /// Calls `run` while the syncs of an asynchronous primary are held and `follower` has synced all
    /// that the primary has acknowledged or shown. Losing that primary then loses no such commit.
    pub(super) fn run_with_drained_primary(
        &mut self,
        primary: usize,
        follower: usize,
        run: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        let node = self.cluster.nodes[primary].lock();
        let file_system = node.disk.get_file_system().context("FUSE is required")?;
        let hold = file_system.hold_syncs("");
        drop(node);
        ensure!(
            hold.wait_until_blocked(RECOVERY_TIMEOUT),
            "the primary does not sync"
        );
        let fetch_durable_lsn =
            |index: usize| Info::fetch(self.cluster.addresses[index])?.get_number("durable_lsn");
        let is_drained = wait_until(RECOVERY_TIMEOUT, || {
            let lsn = fetch_durable_lsn(follower)?;
            // A sync that ended before the hold can still advance the primary.
            thread::sleep(LAG_DURATION);
            Ok(lsn == fetch_durable_lsn(primary)?)
        })?;
        ensure!(
            is_drained,
            "node {follower} does not catch up: {:?}",
            self.fetch_infos()
        );
        run(self)
    }
}
