//! Rounds of failovers and switchovers, each round on a new cluster.
//!
//! The history check shows that no acknowledged commit was lost and that resent ids applied once.
//! In addition, commits must resume without an operator, every node must rejoin, the voters must be complete, and the
//! followers that were left running must answer every tracking read. Pauses are only reported,
//! because they depend on the machine.

mod fault_kind;
mod injector;
mod old_disks;

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::ValueEnum;
use rand::SeedableRng;
use rand::rngs::SmallRng;

use super::FOLLOWER_COUNT;
use crate::availability::Availability;
use crate::cluster::Topology;
use crate::run::RunArguments;
use fault_kind::FaultKind;
use injector::{Event, Injector, SHORT_COMMIT_ID_RETENTION};

#[derive(clap::Args)]
pub struct Plan {
    /// The number of rounds, which have consecutive seeds.
    #[arg(long, default_value_t = 1)]
    round_count: u64,
    /// The faults of each round, which are shuffled [default: each kind that suits
    /// `--sync-followers`, once]
    #[arg(long, value_delimiter = ',')]
    faults: Vec<FaultKind>,
    /// Commits as fast as the cluster can, from before each fault until commits have resumed.
    /// `--commit-rate` applies while nodes rejoin, which keeps the history small.
    #[arg(long)]
    peak_load: bool,
}

#[derive(Default)]
struct Summary {
    pauses: BTreeMap<FaultKind, Vec<Duration>>,
    failed_read_count: usize,
}

pub fn run_scenario(mut arguments: RunArguments, plan: &Plan) -> Result<()> {
    let mut kinds = plan.faults.clone();
    if kinds.is_empty() {
        let all_kinds = FaultKind::value_variants().iter();
        kinds.extend(
            all_kinds.filter(|kind| kind.is_default(arguments.sync_followers.unwrap_or(1))),
        );
    }
    let mut serve_arguments = vec![
        "--memory-limit=1GiB".to_owned(),
        "--log-retention=512MiB".to_owned(),
    ];
    if kinds.contains(&FaultKind::QuorumOutage) {
        let seconds = SHORT_COMMIT_ID_RETENTION.as_secs();
        serve_arguments.push(format!("--commit-id-retention={seconds}s"));
    }
    let mut summary = Summary::default();
    for _ in 0..plan.round_count {
        arguments.with_cluster(
            FOLLOWER_COUNT,
            Topology::Mesh,
            &serve_arguments,
            |cluster, directory| {
                let mut events = Vec::new();
                let load = arguments.load.get_options();
                let history = arguments.check_under_load(cluster, directory, load, |recorder| {
                    let random = SmallRng::seed_from_u64(arguments.load.seed);
                    events = Injector {
                        cluster,
                        recorder,
                        load,
                        is_peak_load: plan.peak_load,
                        random,
                    }
                    .inject_faults(&kinds)?;
                    Ok(())
                })?;
                let availability = Availability::new(&history);
                events
                    .iter()
                    .for_each(|event| summary.add_event(event, &availability));
                Ok(())
            },
        )?;
        arguments.load.seed = arguments.load.seed.wrapping_add(1);
    }
    for (kind, pauses) in &mut summary.pauses {
        pauses.sort_unstable();
        let milliseconds: Vec<_> = pauses.iter().map(Duration::as_millis).collect();
        println!("commit pauses of {kind:?} in ms: {milliseconds:?}");
    }
    ensure!(
        summary.failed_read_count == 0,
        "running followers failed {} tracking reads",
        summary.failed_read_count
    );
    Ok(())
}

impl Summary {
    fn add_event(&mut self, event: &Event, availability: &Availability) {
        let Event {
            kind,
            period,
            terms,
            commit_rate,
            ..
        } = event;
        let pause = availability.get_longest_pause(period);
        self.pauses.entry(*kind).or_default().push(pause);
        println!(
            "  {kind:?} during {period:.1?} at {commit_rate:.0} commits/s: terms {terms:?}, commits paused for {} ms",
            pause.as_millis()
        );
        for &node in &event.running_followers {
            let reads = availability.list_failed_reads(node, period);
            if let Some(first) = reads.iter().min_by_key(|read| read.sent_ns) {
                self.failed_read_count += reads.len();
                println!(
                    "  VIOLATION: a follower failed {} reads, such as:{first}",
                    reads.len()
                );
            } else if event.diverged_nodes.contains(&node) {
                println!("    node {node} removed diverged frames and failed no read");
            }
        }
    }
}
