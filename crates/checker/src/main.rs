//! Tests the `waybill` binary from outside: runs clusters under load and faults, records what
//! clients send and receive, and checks that history against a model. Shares no code with the
//! database.

mod availability;
mod check;
mod cluster;
mod connection;
mod faults;
mod history;
mod load;
mod operator;
mod resp;
mod run;
mod scenarios;

use std::net::{SocketAddr, ToSocketAddrs};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Parser;

use availability::Availability;
use run::{LoadArguments, RunArguments, print_verdict};
use scenarios::failover::Plan;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Checks Waybill's promises under load and faults. Exits with status 1 on a violation.
#[derive(Parser)]
enum Command {
    /// Runs a primary with `--sync-followers 0` and four followers under load and random faults.
    Faults {
        #[command(flatten)]
        arguments: RunArguments,
        /// Starts new rounds, with consecutive seeds, until this many faults took effect.
        #[arg(long, default_value_t = 100)]
        fault_count: u64,
        /// The duration of the faults in each round.
        #[arg(long, default_value_t = 45)]
        round_seconds: u64,
    },
    /// Cuts the power at the start, middle and commit frame of a 3,000-frame import under load.
    ChainCrash(RunArguments),
    /// Tears and corrupts a 20 GB log, which needs 25 GB of free disk space at scale 1.
    LargeLog(RunArguments),
    /// Lets followers fall 2.4 million commits behind, and one behind the retained log.
    LaggingFollower(RunArguments),
    /// Flips bits in the table files of running nodes, and crashes them and their peers during the repairs.
    TableDamage(RunArguments),
    /// Lets a follower fall behind the retained log, by power losses and a partition, and catch up from a backup.
    ArchiveCatchUp(RunArguments),
    /// Destroys, pauses, partitions and replaces the primary of a cluster with four followers.
    Failover {
        #[command(flatten)]
        arguments: RunArguments,
        #[command(flatten)]
        plan: Plan,
    },
    /// Loads a cluster that something else runs and injects faults into, then records and checks the history.
    ///
    /// The database must be empty and have no other writer. The primary may be any node and may
    /// move. All nodes must be reachable again at the end.
    Record {
        /// The address of every node, as HOST:PORT.
        #[arg(required = true, value_parser = resolve_address)]
        addresses: Vec<SocketAddr>,
        #[command(flatten)]
        load: LoadArguments,
        /// The duration of the load.
        #[arg(long, default_value_t = 60)]
        seconds: u64,
        /// Commits as fast as the cluster can for that duration. `--commit-rate` applies afterwards,
        /// while nodes rejoin.
        #[arg(long)]
        peak_load: bool,
        /// Also writes the history to this file.
        #[arg(long)]
        history: Option<PathBuf>,
    },
    /// Checks a history file.
    Check {
        /// A file from `record`, or from the working directory of a failed run.
        history: PathBuf,
    },
}

fn resolve_address(text: &str) -> Result<SocketAddr> {
    text.to_socket_addrs()?
        .next()
        .context("the host has no address")
}

fn main() -> Result<()> {
    match Command::parse() {
        Command::Faults {
            arguments,
            fault_count,
            round_seconds,
        } => scenarios::random_faults::run_scenario(
            arguments,
            fault_count,
            Duration::from_secs(round_seconds),
        ),
        Command::ChainCrash(arguments) => scenarios::chain_crash::run_scenario(&arguments),
        Command::TableDamage(arguments) => scenarios::table_damage::run_scenario(&arguments),
        Command::ArchiveCatchUp(arguments) => scenarios::archive_catch_up::run_scenario(&arguments),
        Command::LargeLog(arguments) => scenarios::large_log::run_scenario(&arguments),
        Command::LaggingFollower(arguments) => {
            scenarios::lagging_follower::run_scenario(&arguments)
        }
        Command::Failover { arguments, plan } => {
            scenarios::failover::run_scenario(arguments, &plan)
        }
        Command::Record {
            addresses,
            load,
            seconds,
            peak_load,
            history: path,
        } => {
            let mut load_end = Duration::ZERO;
            let (history, result) =
                load::record_history(addresses, load.seed, load.get_options(), |recorder| {
                    println!("the load is running; faults may begin");
                    recorder.set_closed_loop(peak_load);
                    recorder.sleep_while_running(Duration::from_secs(seconds));
                    recorder.set_closed_loop(false);
                    load_end = recorder.get_elapsed();
                    Ok(())
                });
            path.map_or(Ok(()), |path| history::write_history(&path, &history))?;
            Availability::new(&history).print_outages(load_end);
            result.and(print_verdict(&history))
        }
        Command::Check { history } => print_verdict(&history::read_history(&history)?),
    }?;
    println!("passed");
    Ok(())
}
