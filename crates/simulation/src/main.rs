//! Runs many simulations on many threads.

use std::process::ExitCode;
use std::time::Instant;

use clap::{Parser, ValueEnum};
use waybill_simulation::{
    Counters, Failure, Settings, run_cases, run_seed, run_seed_twice, sweep_bit_flips,
    sweep_disk_faults,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The counter of the seeds that fail under `--keep-going`.
const VIOLATIONS: &str = "violations";

#[derive(Clone, Copy, ValueEnum)]
enum Mode {
    /// A random cluster and workload under random faults.
    Random,
    /// As `random`, with updates, merging imports and expiries of few large rows.
    Operands,
    /// As `random` or `failover`, with indexes and `FIND`s.
    Indexes,
    /// As `random` or `failover`, with changes of columns, `FILL`, `RETURN` and inserting imports.
    Columns,
    /// As `random`, with synchronous followers, promotions, membership changes and lost primaries.
    Failover,
    /// As `failover`, under light load, with faults and backups just after changes of role or state.
    Transitions,
    /// As `transitions`, with disks that are rolled back in place or cloned, and long quorum outages.
    OldDisks,
    /// As `failover`, with re-seeds that have no room for two copies.
    SmallDisks,
    /// Bit flips in table files under any workload, and their repair beside crashes and failing peers.
    Repairs,
    /// As `random` or `failover`, with followers that catch up from a backup's log.
    Archive,
    /// A kill, a power loss and an I/O error at every I/O step of a small scenario.
    DiskFaults,
    /// Every bit flip of a small data directory.
    BitFlips,
}

/// Simulates Waybill clusters under faults. Stops at the first violation, with exit status 1.
#[derive(Parser)]
struct Options {
    /// What to run for each seed.
    #[arg(value_enum, default_value = "random")]
    mode: Mode,
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The number of consecutive seeds.
    #[arg(long, default_value_t = 1)]
    seed_count: u64,
    /// The number of threads. The default is the number of cores.
    #[arg(long)]
    threads: Option<std::num::NonZeroUsize>,
    /// Prints each violation of a random run and continues, to show how often each kind occurs.
    #[arg(long)]
    keep_going: bool,
    /// Gives all seeds of a mode with failover this `--sync-followers`: a number, or `default`.
    #[arg(long, value_parser = parse_sync_followers)]
    sync_followers: Option<SyncFollowers>,
    /// Runs each seed of a random run twice, and compares the events.
    #[arg(long)]
    twice: bool,
    /// Prints the settings and every event of a random run.
    #[arg(long, conflicts_with = "seed_count")]
    trace: bool,
}

#[derive(Clone, Copy)]
struct SyncFollowers(Option<usize>);

fn parse_sync_followers(text: &str) -> Result<SyncFollowers, std::num::ParseIntError> {
    let count = (text != "default").then(|| text.parse());
    count.transpose().map(SyncFollowers)
}

fn run_simulations(options: &Options) -> Result<Counters, Failure> {
    let threads = options
        .threads
        .or_else(|| std::thread::available_parallelism().ok());
    let thread_count = threads.map_or(1, usize::from);
    let mut seeds = options.seed..options.seed.saturating_add(options.seed_count);
    let mut run_sweeps = |run_sweep: fn(u64, u64, usize) -> Result<Counters, Failure>| {
        seeds.try_fold(Counters::default(), |mut total, seed| {
            total.merge(&run_sweep(seed, 1, thread_count)?);
            Ok(total)
        })
    };
    match options.mode {
        Mode::DiskFaults => run_sweeps(sweep_disk_faults),
        Mode::BitFlips => run_sweeps(sweep_bit_flips),
        Mode::Random
        | Mode::Operands
        | Mode::Indexes
        | Mode::Columns
        | Mode::Failover
        | Mode::Transitions
        | Mode::SmallDisks
        | Mode::Repairs
        | Mode::Archive
        | Mode::OldDisks => run_cases(seeds, thread_count, |seed| {
            let mut settings = match options.mode {
                Mode::Operands => Settings::from_seed_with_operands(seed),
                Mode::Columns => Settings::from_seed_with_column_changes(seed),
                Mode::Indexes => Settings::from_seed_with_indexes(seed),
                Mode::Failover => Settings::from_seed_with_failover(seed),
                Mode::Transitions => Settings::from_seed_with_transitions(seed),
                Mode::OldDisks => Settings::from_seed_with_old_disks(seed),
                Mode::Repairs => Settings::from_seed_with_table_damage(seed),
                Mode::Archive => Settings::from_seed_with_archive(seed),
                Mode::SmallDisks => Settings::from_seed_with_small_disks(seed),
                _ => Settings::from_seed(seed),
            };
            settings.prints_trace = options.trace;
            if let Some(SyncFollowers(count)) = options.sync_followers
                && settings.has_failover
            {
                settings = settings.with_sync_follower_count(count);
            }
            if options.trace {
                println!("{settings:?}");
            }
            let run_case = if options.twice {
                run_seed_twice
            } else {
                run_seed
            };
            match run_case(settings) {
                Err(violation) if options.keep_going => {
                    eprintln!("case {seed}: {violation}");
                    let mut counters = Counters::default();
                    counters.add(VIOLATIONS, 1);
                    Ok(counters)
                }
                result => result.map(|report| report.counters),
            }
        }),
    }
}

fn main() -> ExitCode {
    let (options, start_time) = (Options::parse(), Instant::now());
    match run_simulations(&options) {
        Ok(counters) if counters.get_count(VIOLATIONS) > 0 => {
            print!("{counters}");
            ExitCode::FAILURE
        }
        Ok(counters) => {
            println!(
                "{counters}no violation in {} seeds, {:.1?}",
                options.seed_count,
                start_time.elapsed()
            );
            ExitCode::SUCCESS
        }
        Err(failure) => {
            eprintln!("{failure}");
            ExitCode::FAILURE
        }
    }
}
