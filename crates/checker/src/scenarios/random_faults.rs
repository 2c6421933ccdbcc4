//! Rounds of random faults, each on a new cluster so that its history fits in memory.

use std::time::Duration;

use anyhow::{Result, ensure};
use rand::SeedableRng;
use rand::rngs::SmallRng;

use super::FOLLOWER_COUNT;
use crate::cluster::Topology;
use crate::faults::{FaultCounts, inject_faults};
use crate::load::choose_item;
use crate::operator::run_with_operator;
use crate::run::RunArguments;

/// Runs rounds with consecutive seeds until at least `fault_count` faults took effect.
pub fn run_scenario(
    mut arguments: RunArguments,
    fault_count: u64,
    round_duration: Duration,
) -> Result<()> {
    ensure!(
        arguments.sync_followers.unwrap_or(0) == 0,
        "these faults need --sync-followers 0, because they erase any number of followers at once"
    );
    arguments.sync_followers = Some(0);
    let mut counts = FaultCounts::new();
    while counts.values().sum::<u64>() < fault_count {
        let seed = arguments.load.seed;
        let mut random = SmallRng::seed_from_u64(seed);
        // The small values force re-seeds, spills of staged imports, and frequent checkpoints.
        let serve_arguments = [
            format!(
                "--test-memory-limit={}",
                choose_item(&mut random, &["128MiB", "256MiB", "1GiB"])
            ),
            format!(
                "--log-retention={}",
                choose_item(&mut random, &["1MiB", "64MiB", "1GiB"])
            ),
        ];
        arguments.with_cluster(
            FOLLOWER_COUNT,
            Topology::Star,
            &serve_arguments,
            |cluster, directory| {
                run_with_operator(&cluster.addresses, || {
                    arguments.check_under_load(
                        cluster,
                        directory,
                        arguments.load.get_options(),
                        |recorder| {
                            inject_faults(cluster, recorder, seed, round_duration, &mut counts)
                        },
                    )
                })
                .map(drop)
            },
        )?;
        println!(
            "  no violation; {} faults so far: {counts:?}",
            counts.values().sum::<u64>()
        );
        arguments.load.seed = seed.wrapping_add(1);
    }
    Ok(())
}
