//! Runs one local cluster under load, checks its history, and keeps the evidence of a failure.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use parking_lot::{Mutex, MutexGuard};
use waybill_testkit::copy_directory;

use crate::check::check_history;
use crate::cluster::{Cluster, ClusterOptions, Node, Topology};
use crate::history::{Exchange, write_history};
use crate::load::{LoadOptions, Recorder, record_history};

/// Options of every command that generates load.
#[derive(clap::Args, Clone, Copy)]
pub struct LoadArguments {
    /// Determines the requests, the order of each node's faults, and what survives a power loss.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Multiplies all rates and sizes. At 1: 300 connections and 200 MB imports.
    #[arg(long, default_value_t = 1.0, value_parser = parse_scale)]
    pub scale: f64,
    /// Scan commits per second at scale 1.
    #[arg(long, default_value_t = 40_000)]
    pub commit_rate: u64,
    /// Tracking reads per second at scale 1. Each takes about 1.5 KB of memory in the history.
    #[arg(long, default_value_t = 20_000)]
    pub read_rate: u64,
    /// Adds indexes and `FIND`s. A read may then report an LSN that no client's commit has.
    #[arg(long)]
    pub indexes: bool,
    /// Makes named users send the scans, tracking reads and small imports, and checks grants and revocations.
    /// Needs the admin password in WAYBILL_PASSWORD and, for local nodes, WAYBILL_ADMIN_PASSWORD. A read may
    /// then report an LSN that no recorded commit has.
    #[arg(long)]
    pub users: bool,
}

fn parse_scale(text: &str) -> Result<f64> {
    let scale = text.parse()?;
    ensure!(
        (0.001..=100.0).contains(&scale),
        "expected a number from 0.001 to 100"
    );
    Ok(scale)
}

impl LoadArguments {
    pub fn get_options(&self) -> LoadOptions {
        LoadOptions {
            has_indexes: self.indexes,
            has_users: self.users,
            ..LoadOptions::with_scale(self.scale, self.commit_rate, self.read_rate)
        }
    }
}

/// Options of every command that runs a local cluster.
#[derive(clap::Args, Clone)]
pub struct RunArguments {
    /// The `waybill` binary to test.
    pub binary: PathBuf,
    #[command(flatten)]
    pub load: LoadArguments,
    /// Where to create the working directory, which is kept only after a failure.
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    pub directory: PathBuf,
    /// Uses plain directories instead of in-memory FUSE mounts, and so skips power loss.
    #[arg(long)]
    pub no_fuse: bool,
    /// The `--sync-followers` of every node [default: none, which gives 1 from three nodes on]
    #[arg(long)]
    pub sync_followers: Option<u8>,
    /// Further arguments of `waybill serve`.
    #[arg(last = true)]
    pub serve_arguments: Vec<String>,
}

impl RunArguments {
    /// Returns whether commits wait for a follower in a cluster of three or more nodes.
    pub fn is_synchronous(&self) -> bool {
        self.sync_followers != Some(0)
    }

    /// Calls `run` with a new cluster, whose nodes are not started, and its working directory.
    /// `default_arguments` are `waybill serve` options as `--name=value`. Fails also if a node has
    /// exceeded its memory limit.
    pub fn with_cluster(
        &self,
        follower_count: usize,
        topology: Topology,
        default_arguments: &[String],
        run: impl FnOnce(&Cluster, &Path) -> Result<()>,
    ) -> Result<()> {
        fs::create_dir_all(&self.directory)?;
        let directory = tempfile::Builder::new()
            .prefix(&format!("waybill-checker-{}-", self.load.seed))
            .tempdir_in(&self.directory)?;
        let is_overridden = |default: &&String| {
            self.serve_arguments
                .iter()
                .any(|argument| argument.split('=').next() == default.split('=').next())
        };
        let arguments: Vec<_> = default_arguments
            .iter()
            .filter(|default| !is_overridden(default))
            .chain(&self.serve_arguments)
            .cloned()
            .chain((self.sync_followers).map(|count| format!("--sync-followers={count}")))
            .collect();
        println!(
            "seed {}, scale {}, serve arguments {arguments:?}",
            self.load.seed, self.load.scale
        );
        let cluster = Cluster::create(&ClusterOptions {
            binary: &self.binary,
            directory: directory.path(),
            seed: self.load.seed,
            follower_count,
            topology,
            use_fuse: !self.no_fuse,
            arguments,
        })?;
        if !self.no_fuse && !cluster.can_lose_power() {
            println!(
                "  skipped: power loss, I/O errors and block-level snapshots, which need FUSE"
            );
        }
        let result = run(&cluster, directory.path()).and_then(|()| {
            (cluster.nodes.iter()).try_for_each(|node| node.lock().check_peak_memory())
        });
        if result.is_err() {
            let directory = directory.keep();
            if let Err(error) = save_stopped_disks(&cluster, &directory) {
                println!("  cannot save the disks: {error:#}");
            }
            return result.with_context(|| {
                format!(
                    "seed {} failed; the evidence is in {directory:?}",
                    self.load.seed
                )
            });
        }
        Ok(())
    }

    /// Starts `cluster`, runs the load during `inject_faults`, and checks and returns the history.
    pub fn check_under_load(
        &self,
        cluster: &Cluster,
        directory: &Path,
        load: LoadOptions,
        inject_faults: impl FnOnce(&Recorder) -> Result<()>,
    ) -> Result<Vec<Exchange>> {
        cluster.start_nodes()?;
        let (history, result) = record_history(
            cluster.addresses.clone(),
            self.load.seed,
            load,
            inject_faults,
        );
        let health = cluster
            .nodes
            .iter()
            .try_for_each(|node| node.lock().check_health().map(drop));
        let get_peak_mib = |mut node: MutexGuard<Node>| {
            node.measure_peak_memory();
            node.peak_memory_bytes >> 20
        };
        let peaks: Vec<_> = cluster
            .nodes
            .iter()
            .map(Mutex::lock)
            .map(get_peak_mib)
            .collect();
        println!("  peak memory of each node in MiB: {peaks:?}");
        let verdict = print_verdict(&history);
        if verdict.is_err() {
            write_history(&directory.join("history"), &history)?;
        }
        result.and(health).and(verdict).map(|()| history)
    }
}

/// Copies the in-memory disks of the nodes that have exited.
fn save_stopped_disks(cluster: &Cluster, directory: &Path) -> Result<()> {
    for (index, node) in cluster.nodes.iter().enumerate() {
        let node = node.lock();
        if node.process.is_none() && node.disk.get_file_system().is_some() {
            copy_directory(
                &node.disk.get_data_directory(),
                &directory.join(format!("saved-disk-{index}")),
            )?;
        }
    }
    Ok(())
}

/// Checks `history`, prints the report, and fails if it has a violation.
pub fn print_verdict(history: &[Exchange]) -> Result<()> {
    let start = Instant::now();
    let report = check_history(history)?;
    println!(
        "  checked {} exchanges in {:.1?}: {report}",
        history.len(),
        start.elapsed()
    );
    ensure!(
        report.violations.is_empty(),
        "the history violates {:?}",
        report.violations.keys()
    );
    Ok(())
}
