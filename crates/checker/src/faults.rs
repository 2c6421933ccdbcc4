//! Injects random faults. One thread per node draws that node's faults from the seed, so faults on
//! different nodes overlap. A fault is counted only if it took effect.

use std::collections::BTreeMap;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rustix::process::Signal;
use waybill_faultfs::{Fault, Operation};
use waybill_testkit::{Damage, Direction, Image, Proxy};

use crate::cluster::{Cluster, Node, PRIMARY};
use crate::connection::{Info, wait_until};
use crate::load::{RECOVERY_TIMEOUT, Recorder, choose_item, join_thread};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum FaultKind {
    Kill,
    Shutdown,
    Pause,
    PowerLoss,
    /// A failed sync or write, a restart without power loss, and then a power loss.
    IoError,
    SlowSync,
    DiskFull,
    Partition,
    SilentLink,
    CutStream,
    FlipStreamBit,
    WipeFollower,
    OldFollowerDisk,
    /// The primary is started on an old copy or an empty disk, and must not answer from it.
    OldPrimaryDisk,
    ClusterPowerLoss,
}

use FaultKind::*;

/// Each kind with its weight on the primary and on a follower, and whether it needs FUSE.
const FAULT_TABLE: [(FaultKind, u32, u32, bool); 15] = [
    (Kill, 6, 6, false),
    (Shutdown, 2, 2, false),
    (Pause, 3, 4, false),
    (PowerLoss, 10, 10, true),
    (IoError, 5, 5, true),
    (SlowSync, 1, 1, true),
    (DiskFull, 2, 2, true),
    (Partition, 0, 4, false),
    (SilentLink, 0, 1, false),
    (CutStream, 0, 6, false),
    (FlipStreamBit, 0, 6, false),
    (WipeFollower, 0, 2, false),
    (OldFollowerDisk, 0, 3, false),
    (OldPrimaryDisk, 2, 0, false),
    (ClusterPowerLoss, 3, 0, true),
];

/// Select all files, the log, its witness, or the checkpoint store.
const PATH_PATTERNS: [&str; 4] = ["", "/wal", "witness", "/store"];
/// How long a fault waits to take effect.
const TRIGGER_TIMEOUT: Duration = Duration::from_secs(2);

pub type FaultCounts = BTreeMap<FaultKind, u64>;

struct Injector<'a> {
    cluster: &'a Cluster,
    recorder: &'a Recorder,
    index: usize,
    random: SmallRng,
    /// An earlier state of the node's disk.
    old_image: Option<Image>,
}

/// Injects faults for `duration`, and adds them to `counts`. All of them have ended on return.
pub fn inject_faults(
    cluster: &Cluster,
    recorder: &Recorder,
    seed: u64,
    duration: Duration,
    counts: &mut FaultCounts,
) -> Result<()> {
    let end = recorder.get_elapsed() + duration;
    let can_lose_power = cluster.can_lose_power();
    let mut random = SmallRng::seed_from_u64(seed);
    let results = thread::scope(|scope| {
        let spawn_injector = |index| {
            let mut injector = Injector {
                cluster,
                recorder,
                index,
                random: SmallRng::from_rng(&mut random),
                old_image: None,
            };
            scope.spawn(move || {
                let kinds = injector.run_until(end, can_lose_power);
                kinds
                    .with_context(|| format!("node {index} at {:.3?}", recorder.get_elapsed()))
                    .inspect_err(|_| recorder.stop_load())
            })
        };
        let injectors: Vec<_> = (0..cluster.nodes.len()).map(spawn_injector).collect();
        injectors.into_iter().map(join_thread).collect::<Vec<_>>()
    });
    for kinds in results {
        kinds?
            .into_iter()
            .for_each(|kind| *counts.entry(kind).or_default() += 1);
    }
    Ok(())
}

impl Injector<'_> {
    fn run_until(&mut self, end: Duration, can_lose_power: bool) -> Result<Vec<FaultKind>> {
        let is_primary = self.index == PRIMARY;
        let node = &self.cluster.nodes[self.index];
        let mut injected = Vec::new();
        loop {
            // Most faults hit a serving node. The others hit its recovery, catch-up or re-seed.
            let mut max_delay_ms = 300;
            if self.random.random_bool(0.8) {
                wait_until(Duration::from_secs(10), || node.lock().check_health())?;
                // The primary's faults are rarer because each one interrupts the load.
                max_delay_ms = if is_primary { 8000 } else { 1000 };
            }
            let delay = Duration::from_millis(self.random.random_range(0..max_delay_ms));
            let is_running = self
                .recorder
                .sleep_while_running(delay.min(end.saturating_sub(self.recorder.get_elapsed())));
            node.lock().check_health()?;
            if !is_running || self.recorder.get_elapsed() >= end {
                return Ok(injected);
            }
            let &(kind, ..) = FAULT_TABLE.choose_weighted(
                &mut self.random,
                |&(_, primary_weight, follower_weight, needs_fuse)| {
                    u32::from(can_lose_power || !needs_fuse)
                        * if is_primary {
                            primary_weight
                        } else {
                            follower_weight
                        }
                },
            )?;
            // Each fault has its own generator, so that its outcome does not shift the later ones.
            let mut random = SmallRng::from_rng(&mut self.random);
            if self
                .inject_fault(kind, &mut random)
                .with_context(|| format!("during {kind:?}"))?
            {
                injected.push(kind);
            }
        }
    }

    /// Returns whether the fault took effect.
    fn inject_fault(&mut self, kind: FaultKind, random: &mut SmallRng) -> Result<bool> {
        // Followers are locked first, so that the primary serves while their own faults end.
        let lock_count = if matches!(kind, OldPrimaryDisk | ClusterPowerLoss) {
            self.cluster.nodes.len()
        } else {
            1
        };
        let mut guards: Vec<_> = self.cluster.nodes[self.index..][..lock_count]
            .iter()
            .rev()
            .map(|node| node.lock())
            .collect();
        let mut nodes: Vec<&mut Node> = guards.iter_mut().rev().map(|guard| &mut **guard).collect();
        for node in &nodes {
            node.write_note(&format!("{kind:?} at {:.6?}", self.recorder.get_elapsed()))?;
        }
        let node = &mut *nodes[0];
        let duration = Duration::from_millis(choose_item(random, &[20, 100, 400, 1000, 3000]));
        match kind {
            Kill | PowerLoss | ClusterPowerLoss => {
                crash_nodes(&mut nodes, kind != Kill, random)?;
                thread::sleep(duration / 10);
                nodes.iter_mut().try_for_each(|node| node.start())?;
            }
            Shutdown => {
                node.shut_down()?;
                node.start()?;
            }
            Pause => {
                node.send_signal(Signal::STOP)?;
                thread::sleep(duration);
                node.send_signal(Signal::CONT)?;
            }
            IoError => return fail_io(node, random),
            SlowSync => {
                let file_system = node.disk.get_file_system().context("FUSE is required")?;
                file_system.delay_syncs(
                    choose_item(random, &PATH_PATTERNS),
                    Duration::from_millis(random.random_range(5..200)),
                );
                thread::sleep(duration);
                file_system.clear_faults();
            }
            DiskFull => {
                node.may_exit = true;
                let file_system = node.disk.get_file_system().context("FUSE is required")?;
                file_system.set_capacity(Some(
                    file_system.get_used_bytes() + choose_item(random, &[0, 1 << 16, 1 << 22]),
                ));
                thread::sleep(duration);
                file_system.set_capacity(None);
                // The process may still be exiting, and must be restarted before the faults end.
                wait_until(Duration::from_millis(500), || {
                    Ok(node.get_exit_status()?.is_some())
                })?;
            }
            Partition => {
                node.get_proxy().set_partitioned(true);
                thread::sleep(duration * 2);
                node.get_proxy().set_partitioned(false);
            }
            SilentLink => node.get_proxy().silence_connections(),
            CutStream | FlipStreamBit => {
                return damage_stream(node.get_proxy(), kind == FlipStreamBit, random);
            }
            WipeFollower => {
                node.crash(false)?;
                node.disk
                    .replace_image(node.disk.create_empty_image(random.random())?)?;
                node.start()?;
            }
            OldFollowerDisk => {
                node.crash(false)?;
                let is_block_level = random.random() && node.disk.get_file_system().is_some();
                let copy = node.disk.copy_image(is_block_level)?;
                // The first time only saves the image that the next time restores.
                let Some(image) = self.old_image.replace(copy) else {
                    return node.start().map(|()| false);
                };
                node.disk.replace_image(image)?;
                node.start()?;
            }
            OldPrimaryDisk => {
                let start = self.recorder.get_elapsed();
                let result = start_primary_on_old_disk(&mut nodes, random);
                self.recorder.allow_divergence_since(start);
                return result;
            }
        }
        Ok(true)
    }
}

/// Crashes `nodes` together. It first holds some of their syncs for up to 20 ms, so that writes are
/// unsynced at the crash and anything that does not wait for the sync has time to reach a client.
pub fn crash_nodes(
    nodes: &mut [&mut Node],
    loses_power: bool,
    random: &mut SmallRng,
) -> Result<()> {
    let file_systems = nodes.iter().filter_map(|node| node.disk.get_file_system());
    let _holds: Vec<_> = file_systems
        .map(|file_system| file_system.hold_syncs(choose_item(random, &PATH_PATTERNS)))
        .collect();
    thread::sleep(Duration::from_micros(choose_item(
        random,
        &[0, 300, 2000, 20_000],
    )));
    nodes
        .iter_mut()
        .try_for_each(|node| node.send_signal(Signal::KILL))?;
    nodes
        .iter_mut()
        .try_for_each(|node| node.crash(loses_power))
}

/// After a failed sync, pages stay readable that never reach the disk. A node that builds on them,
/// before or after its restart, loses data in the following power loss.
fn fail_io(node: &mut Node, random: &mut SmallRng) -> Result<bool> {
    let operation = choose_item(
        random,
        &[
            Operation::SyncFile,
            Operation::SyncFile,
            Operation::Write,
            Operation::SyncDirectory,
        ],
    );
    let pattern = if operation == Operation::SyncDirectory {
        ""
    } else {
        choose_item(random, &PATH_PATTERNS)
    };
    node.write_note(&format!("failing the next {operation:?} of {pattern:?}"))?;
    node.may_exit = true;
    let file_system = node
        .disk
        .get_file_system()
        .context("FUSE is required")?
        .clone();
    let failure_count = file_system.get_injected_failure_count();
    file_system.inject_fault(Fault::new(operation, pattern));
    let has_failed = wait_until(TRIGGER_TIMEOUT, || {
        Ok(file_system.get_injected_failure_count() > failure_count)
    })?;
    file_system.clear_faults();
    if has_failed {
        wait_until(Duration::from_millis(500), || {
            Ok(node.get_exit_status()?.is_some())
        })?;
        wait_until(TRIGGER_TIMEOUT, || node.check_health())?;
        thread::sleep(Duration::from_millis(random.random_range(0..300)));
        node.write_note("PowerLoss after the failure")?;
        node.crash(true)?;
        node.start()?;
    }
    Ok(has_failed)
}

fn damage_stream(proxy: &Proxy, flips_bit: bool, random: &mut SmallRng) -> Result<bool> {
    let (direction, max_skip_bytes) = choose_item(
        random,
        &[
            (Direction::ToFollower, 64),
            (Direction::ToFollower, 200_000),
            (Direction::ToPrimary, 32),
        ],
    );
    let bit_index = flips_bit.then(|| random.random_range(0..8));
    let mut damages = vec![Damage {
        direction,
        skip_bytes: random.random_range(0..max_skip_bytes),
        bit_index,
    }];
    if random.random_bool(0.3) {
        // Cutting the connection first moves the damage into the next handshake.
        damages.insert(
            0,
            Damage {
                direction: Direction::ToFollower,
                skip_bytes: 0,
                bit_index: None,
            },
        );
    }
    for damage in damages {
        proxy.replace_damage(Some(damage));
        wait_until(TRIGGER_TIMEOUT, || Ok(!proxy.has_pending_damage()))?;
    }
    Ok(proxy.replace_damage(None).is_none())
}

/// Starts the primary on a disk that lacks frames which its followers hold, then restores its disk.
fn start_primary_on_old_disk(nodes: &mut [&mut Node], random: &mut SmallRng) -> Result<bool> {
    let (primary, followers) = nodes.split_first_mut().expect("a cluster has a primary");
    primary.crash(false)?;
    let image = match random.random_range(0..5) {
        0 => primary.disk.create_empty_image(random.random())?,
        _ => primary.disk.copy_image(false)?,
    };
    primary.start()?;
    let old_lsn = primary.wait_until_serving()?.get_number("durable_lsn")?;
    let is_ahead = |address| {
        Info::fetch(address)
            .and_then(|info| info.get_number("durable_lsn"))
            .is_ok_and(|lsn| lsn > old_lsn)
    };
    if !wait_until(2 * TRIGGER_TIMEOUT, || {
        Ok(followers.iter().all(|follower| is_ahead(follower.address)))
    })? {
        return Ok(false);
    }

    primary.crash(false)?;
    let current_image = primary.disk.replace_image(image)?;
    primary.write_note("starting on the old disk")?;
    primary.start()?;
    primary.may_exit = true;
    let is_serving = || Info::fetch(primary.address).is_ok_and(|info| info.is_serving());
    let has_served = wait_until(TRIGGER_TIMEOUT, || Ok(is_serving()))?;
    ensure!(
        !has_served,
        "the primary serves from an old disk{}",
        primary.read_last_output()
    );
    primary.crash(false)?;
    primary.disk.replace_image(current_image)?;
    primary.start()?;
    // A follower that has halted must resume without a restart.
    for follower in followers {
        let has_resumed = wait_until(RECOVERY_TIMEOUT, || {
            Ok(primary.check_health()?
                && Info::fetch(follower.address).is_ok_and(|info| info.is_serving()))
        })?;
        ensure!(
            has_resumed,
            "the follower does not resume after the primary's current disk has returned: {:?}{}",
            Info::fetch(follower.address),
            follower.read_last_output()
        );
    }
    Ok(true)
}
