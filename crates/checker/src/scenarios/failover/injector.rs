//! Injects one compound fault at a time into a mesh, and waits until the voters are complete again.

use std::ops::{Range, RangeInclusive};
use std::process::Command;
use std::slice;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rustix::process::Signal;
use waybill_faultfs::FaultFileSystem;
use waybill_testkit::Image;

use super::fault_kind::FaultKind::{self, *};
use super::old_disks::OldDisk;
use crate::cluster::Cluster;
use crate::connection::{Info, wait_until};
use crate::faults::crash_nodes;
use crate::load::{
    Import, LoadOptions, RECOVERY_TIMEOUT, Recorder, Target, choose_item, count_manifest_parts,
    wait_for_recovery,
};
use crate::scenarios::FOLLOWER_COUNT;

/// Longer than it takes by default to time out a silent upstream and to hold an election.
pub const ELECTION_DURATION: Duration = Duration::from_secs(3);
/// Shorter than the default election timeout.
pub const LAG_DURATION: Duration = Duration::from_millis(400);
/// The `--commit-id-retention` of a run with [`QuorumOutage`]. It exceeds the clients' timeout.
pub const SHORT_COMMIT_ID_RETENTION: Duration = Duration::from_secs(15);
const SLOW_SYNC_DELAY: Duration = Duration::from_millis(400);
/// Three quarters of the default `--disk-reserve`.
const LOW_DISK_BYTES: u64 = 384 << 20;
/// The time under load before each fault, in which the commit rate is measured.
const LOAD_DURATION: Duration = Duration::from_millis(700);

pub struct Event {
    pub kind: FaultKind,
    /// From the fault until all nodes were current, and the voters complete.
    pub period: Range<Duration>,
    pub terms: RangeInclusive<u64>,
    /// Just before the fault.
    pub commit_rate: f64,
    /// The followers that were neither stopped nor deposed, and so must have served throughout.
    pub running_followers: Vec<usize>,
    /// The nodes that saved and removed diverged frames.
    pub diverged_nodes: Vec<usize>,
}

pub struct Injector<'a> {
    pub cluster: &'a Cluster,
    pub recorder: &'a Recorder,
    pub load: LoadOptions,
    pub is_peak_load: bool,
    pub random: SmallRng,
}

impl Injector<'_> {
    pub fn inject_faults(&mut self, kinds: &[FaultKind]) -> Result<Vec<Event>> {
        let mut kinds = kinds.to_vec();
        kinds.retain(|kind| self.cluster.can_lose_power() || !kind.needs_fuse());
        kinds.shuffle(&mut self.random);
        self.wait_for_voters()?;
        let record = |kind| {
            let start = self.recorder.get_elapsed();
            self.record_fault(kind)
                .with_context(|| format!("during {kind:?}, from {start:.1?}"))
        };
        kinds.into_iter().map(record).collect()
    }

    fn record_fault(&mut self, kind: FaultKind) -> Result<Event> {
        self.recorder.set_closed_loop(self.is_peak_load);
        let first_count = self.recorder.get_commit_count();
        ensure!(
            self.recorder.sleep_while_running(LOAD_DURATION),
            "the load has stopped"
        );
        let commit_count = self.recorder.get_commit_count() - first_count;
        let (start, (term, primary)) = (self.recorder.get_elapsed(), self.recorder.get_primary());
        let mut followers: [_; FOLLOWER_COUNT] =
            std::array::from_fn(|index| index + usize::from(index >= primary));
        followers.shuffle(&mut self.random);
        if let [voters, others] = self
            .cluster
            .wait_for_voters(|| self.recorder.get_primary().1)?
            && others.len() == 2
        {
            // The first and the third follower have the votes.
            followers.sort_by_key(|follower| !voters.contains(follower));
            followers.swap(1, 2);
        }
        for node in &self.cluster.nodes {
            node.lock().write_note(&format!(
                "{kind:?} at {start:.6?}, term {term}, primary {primary}, followers {followers:?}"
            ))?;
        }
        let old_directories = self.fetch_diverged_directories()?;
        let stopped = self.inject_fault(kind, primary, followers)?;
        self.recorder.set_closed_loop(false);
        self.wait_for_voters()?;
        let directories = self.fetch_diverged_directories()?;
        Ok(Event {
            diverged_nodes: (0..directories.len())
                .filter(|&node| directories[node] != old_directories[node])
                .collect(),
            kind,
            period: start..self.recorder.get_elapsed(),
            terms: term..=self.recorder.get_primary().0,
            commit_rate: commit_count as f64 / LOAD_DURATION.as_secs_f64(),
            running_followers: followers
                .into_iter()
                .filter(|node| !stopped.contains(node))
                .collect(),
        })
    }

    /// Returns the `followers` that it stopped or may have deposed.
    fn inject_fault(
        &mut self,
        kind: FaultKind,
        primary: usize,
        followers: [usize; FOLLOWER_COUNT],
    ) -> Result<Vec<usize>> {
        let cluster = self.cluster;
        let [first, second, third, _] = followers;
        let delay = Duration::from_millis(choose_item(&mut self.random, &[20, 100, 400, 1000]));
        match kind {
            Destroy => self.destroy_primary(primary, || {})?,
            DestroyInImport => self.destroy_in_import(primary)?,
            DestroyWithLaggingFollowers => {
                cluster.partition_nodes(&[first, second]);
                thread::sleep(delay);
                self.destroy_primary(primary, || cluster.partition_nodes(&[]))?;
            }
            DestroyWithIsolatedFollower => {
                cluster.partition_nodes(&[first]);
                thread::sleep(delay);
                self.destroy_primary(primary, || {})?;
            }
            DestroyInMinority => {
                cluster.partition_nodes(&[primary, first]);
                self.wait_for_successor(primary)?;
                self.destroy_primary(primary, || cluster.partition_nodes(&[]))?;
            }
            DestroyAfterPause | Pause => {
                cluster.nodes[primary].lock().send_signal(Signal::STOP)?;
                let successor = self.wait_for_successor(primary)?;
                thread::sleep(delay);
                cluster.nodes[primary].lock().send_signal(Signal::CONT)?;
                if kind == DestroyAfterPause {
                    self.destroy_primary(successor, || {})?;
                    return Ok(vec![successor]);
                }
            }
            DestroyAndPromote => self.destroy_primary(primary, || {
                promote_concurrently(cluster, &[first, second, third]);
            })?,
            DestroyWithOldFollowerDisk => {
                let disk = choose_item(&mut self.random, &[OldDisk::Empty, OldDisk::Copy]);
                self.destroy_with_old_follower_disk(primary, followers, disk)?;
                return Ok(vec![first]);
            }
            DestroyWithRolledBackFollower => {
                self.destroy_with_old_follower_disk(primary, followers, OldDisk::Snapshot)?;
                return Ok(vec![first]);
            }
            ClusterRestartWithOldDisk => {
                self.restart_cluster_with_old_disk(primary, followers)?;
                return Ok(followers.to_vec());
            }
            CloneBesideVoter | CloneInPlaceOfVoter => {
                self.clone_paused_voter(primary, followers, kind == CloneInPlaceOfVoter)?;
                return Ok(vec![first]);
            }
            CloneBesidePrimary => self.clone_primary(primary)?,
            EmptyVoter => {
                cluster.nodes[first].lock().crash(false)?;
                self.start_on_disk(first, None, primary)?;
                return Ok(vec![first]);
            }
            QuorumOutage => {
                self.pause_followers(followers)?;
                return Ok(followers.to_vec());
            }
            RollBackAsynchronousPrimary => {
                self.roll_back_asynchronous_primary(primary, first, delay)?
            }
            DeposeAsynchronousPrimary => self.run_with_drained_primary(primary, first, |this| {
                cluster.partition_nodes(&[primary]);
                promote_node(cluster, first, &["--accept-data-loss"])?;
                this.wait_for_successor(primary)?;
                thread::sleep(ELECTION_DURATION / 2);
                this.crash_node(primary)?;
                cluster.nodes[primary].lock().start()?;
                cluster.partition_nodes(&[primary]);
                thread::sleep(ELECTION_DURATION / 2);
                Ok(())
            })?,
            HungDisk => {
                let _hold = self.get_file_system(primary)?.hold_syncs("");
                self.wait_for_successor(primary)?;
            }
            SlowPrimaryDisk => {
                let file_system = self.get_file_system(primary)?;
                file_system.delay_syncs("", SLOW_SYNC_DELAY);
                self.wait_for_successor(primary)?;
                file_system.clear_faults();
            }
            SlowDisks => {
                let file_systems = (0..cluster.nodes.len()).map(|node| self.get_file_system(node));
                let file_systems: Vec<_> = file_systems.collect::<Result<_>>()?;
                (file_systems.iter()).for_each(|disk| disk.delay_syncs("", SLOW_SYNC_DELAY));
                thread::sleep(4 * ELECTION_DURATION);
                file_systems.iter().for_each(FaultFileSystem::clear_faults);
            }
            LowPrimaryDisk => {
                let file_system = self.get_file_system(primary)?;
                file_system.set_capacity(Some(file_system.get_used_bytes() + LOW_DISK_BYTES));
                self.wait_for_successor(primary)?;
                file_system.set_capacity(None);
            }
            ShutDownPrimary => {
                cluster.nodes[primary].lock().shut_down()?;
                self.wait_for_successor(primary)?;
                cluster.nodes[primary].lock().start()?;
            }
            IsolatePrimary => {
                cluster.partition_nodes(&[primary]);
                self.wait_for_successor(primary)?;
                thread::sleep(delay);
            }
            IsolateFollower => {
                cluster.partition_nodes(&[first]);
                thread::sleep(ELECTION_DURATION);
            }
            PowerLoss => {
                let stopped = followers[..self.random.random_range(0..=FOLLOWER_COUNT)].to_vec();
                let indexes = stopped.iter().chain([&primary]);
                let mut guards: Vec<_> =
                    indexes.map(|&index| cluster.nodes[index].lock()).collect();
                let mut nodes: Vec<_> = guards.iter_mut().map(|guard| &mut **guard).collect();
                crash_nodes(&mut nodes, true, &mut self.random)?;
                thread::sleep(delay);
                nodes.iter_mut().try_for_each(|node| node.start())?;
                return Ok(stopped);
            }
            OldPrimaryDisk => self.restart_on_old_disk(primary, &[], delay)?,
            OldPrimaryDiskWithLaggingFollowers => {
                self.restart_on_old_disk(primary, &[first, second], delay + LAG_DURATION)?
            }
            ConcurrentSwitchovers => {
                promote_concurrently(cluster, &[first, second, third]);
                return Ok(vec![first, second, third]);
            }
            Switchover => promote_node(cluster, first, &[])?,
            RollingRestart => {
                followers
                    .iter()
                    .try_for_each(|&node| self.restart_node(node))?;
                promote_node(cluster, first, &[])?;
                self.restart_node(primary)?;
                return Ok(followers.to_vec());
            }
        }
        Ok(Vec::new())
    }

    fn get_file_system(&self, index: usize) -> Result<FaultFileSystem> {
        let node = self.cluster.nodes[index].lock();
        node.disk
            .get_file_system()
            .cloned()
            .context("FUSE is required")
    }

    /// Cuts a node's power. Its peers get neither the bytes in transit nor a closed connection.
    pub(super) fn crash_node(&mut self, index: usize) -> Result<()> {
        let mut node = self.cluster.nodes[index].lock();
        node.get_proxy().silence_connections();
        crash_nodes(&mut [&mut node], true, &mut self.random)
    }

    /// Pauses `followers` for twice the retention of commit ids. The load only resends its commits
    /// meanwhile, so one more client keeps sending new ones.
    fn pause_followers(&self, followers: [usize; FOLLOWER_COUNT]) -> Result<()> {
        let send_signal = |signal| {
            (followers.iter())
                .try_for_each(|&node| self.cluster.nodes[node].lock().send_signal(signal))
        };
        let mut client = self.recorder.create_client(Target::Primary);
        client.reply_timeout = Duration::from_secs(1);
        let (mut commits, mut replies) = (Vec::new(), Vec::new());
        send_signal(Signal::STOP)?;
        let end = self.recorder.get_elapsed() + 2 * SHORT_COMMIT_ID_RETENTION;
        while self.recorder.get_elapsed() < end {
            let commit = client.build_commit(|request, _| {
                request.add_words("INCR markers outage count 1");
            });
            replies.extend(client.execute_pipeline(slice::from_ref(&commit.request)));
            commits.push(commit);
        }
        send_signal(Signal::CONT)?;
        // Only a resend that follows the application of its commit depends on the retention.
        wait_for_recovery(self.recorder)?;
        client.resolve_commits(&commits, replies);
        Ok(())
    }

    fn restart_node(&self, index: usize) -> Result<()> {
        let mut node = self.cluster.nodes[index].lock();
        node.shut_down()?;
        node.start()?;
        node.wait_until_serving().map(drop)
    }

    /// Starts a stopped node on `image`, or on an empty disk, as a follower of `upstream`.
    pub(super) fn start_on_disk(
        &mut self,
        index: usize,
        image: Option<Image>,
        upstream: usize,
    ) -> Result<()> {
        let upstream = self.cluster.nodes[upstream]
            .lock()
            .get_proxy()
            .address
            .clone();
        let mut node = self.cluster.nodes[index].lock();
        let empty_image = node.disk.create_empty_image(self.random.random())?;
        node.disk.replace_image(image.unwrap_or(empty_image))?;
        node.upstream = Some(upstream);
        node.start()
    }

    /// Destroys `primary`, calls `after_crash`, and replaces the node once commits have resumed.
    fn destroy_primary(&mut self, primary: usize, after_crash: impl FnOnce()) -> Result<()> {
        self.crash_node(primary)?;
        after_crash();
        let successor = self.wait_for_successor(primary)?;
        self.start_on_disk(primary, None, successor)
    }

    fn destroy_in_import(&mut self, primary: usize) -> Result<()> {
        let mut client = self.recorder.create_client(Target::Primary);
        let part_count = count_manifest_parts(self.load.import_bytes / 10);
        let mut import = Import::begin(&mut client).context("IMPORT.BEGIN failed")?;
        import
            .send_manifest(&mut client, part_count, self.load.shipment_count)
            .context("IMPORT.PART failed")?;
        let mut choose_delay = || Duration::from_millis(choose_item(&mut self.random, &[0, 5, 30]));
        let (commit_delay, crash_delay) = (choose_delay(), choose_delay());
        thread::scope(|scope| {
            scope.spawn(move || {
                thread::sleep(commit_delay);
                import.publish(&mut client)
            });
            thread::sleep(crash_delay);
            // The publication is retried for as long as the load runs.
            self.destroy_primary(primary, || {})
                .inspect_err(|_| self.recorder.stop_load())
        })
    }

    pub(super) fn fetch_infos(&self) -> Vec<Result<Info>> {
        self.cluster
            .addresses
            .iter()
            .map(|&address| Info::fetch(address))
            .collect()
    }

    fn fetch_diverged_directories(&self) -> Result<Vec<String>> {
        let get_directory =
            |info: Result<Info>| Ok(info?.get_text("diverged_directory").to_owned());
        self.fetch_infos().into_iter().map(get_directory).collect()
    }

    /// Waits until a node other than `old_primary` has acknowledged a commit, and returns it.
    pub(super) fn wait_for_successor(&self, old_primary: usize) -> Result<usize> {
        let mut first_lsn = None;
        let has_resumed = wait_until(RECOVERY_TIMEOUT, || {
            let lsn = self.recorder.get_highest_lsn();
            ensure!(self.recorder.is_running(), "the load has stopped");
            Ok(self.recorder.get_primary().1 != old_primary && lsn > *first_lsn.get_or_insert(lsn))
        })?;
        ensure!(
            has_resumed,
            "commits did not resume: {:?}",
            self.fetch_infos()
        );
        Ok(self.recorder.get_primary().1)
    }

    /// Ends any partition, and waits until the voters are complete and every node is current.
    fn wait_for_voters(&self) -> Result<()> {
        self.cluster.partition_nodes(&[]);
        for node in &self.cluster.nodes {
            node.lock().wait_until_serving()?;
        }
        (self.cluster).wait_for_voters(|| self.recorder.get_primary().1)?;
        wait_for_recovery(self.recorder).map(drop)
    }
}

fn promote_node(cluster: &Cluster, index: usize, flags: &[&str]) -> Result<()> {
    let binary = cluster.nodes[index].lock().binary.clone();
    let output = Command::new(binary)
        .arg("promote")
        .args(flags)
        .arg(format!("--address={}", cluster.addresses[index]))
        .output()?;
    cluster.nodes[index]
        .lock()
        .write_note(&format!("promote: {output:?}"))?;
    ensure!(
        output.status.success(),
        "waybill promote failed: {output:?}"
    );
    Ok(())
}

/// Any of the promotions may be refused.
fn promote_concurrently(cluster: &Cluster, indexes: &[usize]) {
    thread::scope(|scope| {
        for &index in indexes {
            scope.spawn(move || promote_node(cluster, index, &[]).is_ok());
        }
    });
}
