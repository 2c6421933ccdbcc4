//! Load generator for the shipment ledger workload. Each subcommand prints one JSON line.

mod backend;
mod connection;
mod iproto;
mod lag;
mod load;
mod metrics;
mod postgres;
mod resp;
mod tarantool;
mod valkey;
mod waybill;
mod workload;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::{Args, Parser, Subcommand, ValueEnum, value_parser};
use serde_json::{Value, json};
use tokio::time::{sleep, sleep_until};

use backend::Backend;
use lag::LagMonitor;
use load::{LoadOptions, Operation, Pool, Schedule, start_runtime};
use workload::{DEPOT_COUNT, Mix, generate_shipments, get_unix_micros};

const PRELOAD_BATCH_SIZE: u64 = 2000;
/// Measured time before the import starts, and minimum measured time after it commits.
const IMPORT_MARGIN: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, ValueEnum)]
enum BackendName {
    Postgres,
    Tarantool,
    /// Valkey commands; also works with Kvrocks.
    Valkey,
    /// Valkey commands, with tracking reads in a read-only Lua script.
    ValkeyLua,
    /// Valkey commands, with one `WAIT` after the commits that a connection sends together.
    ValkeySync,
    Waybill,
}

#[derive(Parser)]
#[command(about)]
struct Options {
    #[arg(long)]
    backend: BackendName,
    #[arg(long)]
    primary: SocketAddr,
    /// Comma-separated replica addresses.
    #[arg(long, value_delimiter = ',')]
    replicas: Vec<SocketAddr>,
    /// Number of preloaded shipments.
    #[arg(long, default_value_t = 2_000_000, value_parser = value_parser!(u64).range(1..1 << 31))]
    shipments: u64,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Create the schema and the shipments on an empty primary.
    Preload,
    /// Run scan commits, tracking reads and optionally one import.
    Run(RunOptions),
    /// Print the sum of the depot counters on the primary.
    SumCounters,
    /// Commit one heartbeat and wait until every replica returns it.
    WaitForReplicas,
}

#[derive(Args)]
struct RunOptions {
    #[arg(long, default_value = "skewed")]
    mix: Mix,
    /// Writer connections.
    #[arg(long, default_value_t = DEPOT_COUNT, value_parser = value_parser!(u32).range(..=i64::from(DEPOT_COUNT)))]
    writers: u32,
    /// Maximum commits in flight per writer connection.
    #[arg(long, default_value_t = 1)]
    write_depth: u32,
    /// Total commits per second (open loop). Default: closed loop.
    #[arg(long, value_parser = value_parser!(u64).range(1..))]
    write_rate: Option<u64>,
    /// Reader connections, in total over all replicas.
    #[arg(long, default_value_t = 0)]
    readers: u32,
    /// Maximum reads in flight per reader connection.
    #[arg(long, default_value_t = 16)]
    read_depth: u32,
    /// Total reads per second (open loop). Default: closed loop.
    #[arg(long, value_parser = value_parser!(u64).range(1..))]
    read_rate: Option<u64>,
    /// Read all shipments equally often, which defeats the caches.
    #[arg(long)]
    uniform_reads: bool,
    /// Import this many 200-byte shipments in one transaction; extends the run until it commits.
    #[arg(long)]
    import_rows: Option<u64>,
    /// Measured seconds.
    #[arg(long, default_value_t = 15)]
    duration: u64,
    /// Seconds of load before the measurement.
    #[arg(long, default_value_t = 3)]
    warm_up: u64,
    /// Generator threads for the writers, and again for the readers.
    #[arg(long, default_value_t = 4, value_parser = value_parser!(u32).range(1..))]
    threads: u32,
}

async fn preload_shipments<B: Backend>(options: &Options) -> Result<Value> {
    let start = Instant::now();
    B::create_schema(options.primary, DEPOT_COUNT).await?;
    let primary = B::connect(options.primary).await?;
    for first_index in (0..options.shipments).step_by(PRELOAD_BATCH_SIZE as usize) {
        let row_count = PRELOAD_BATCH_SIZE.min(options.shipments - first_index);
        let shipments = generate_shipments(first_index, row_count);
        primary.import_shipments(&shipments).await?;
    }
    let monitor = LagMonitor::<B>::connect(options.primary, options.replicas.clone()).await?;
    monitor.wait_for_replicas().await?;
    Ok(json!({ "row_count": options.shipments, "duration_s": start.elapsed().as_secs_f64() }))
}

async fn run_benchmark<B: Backend>(options: &Options, run: &RunOptions) -> Result<Value> {
    ensure!(
        run.readers == 0 || !options.replicas.is_empty(),
        "--readers {} requires --replicas",
        run.readers
    );
    let start_runtimes =
        || -> Result<Vec<_>> { (0..run.threads).map(|_| start_runtime()).collect() };
    let writers = Pool::<B>::connect(&[options.primary], run.writers, &start_runtimes()?).await?;
    let readers = Pool::<B>::connect(&options.replicas, run.readers, &start_runtimes()?).await?;
    let lag_runtime = start_runtime()?;
    let monitor = LagMonitor::<B>::connect(options.primary, options.replicas.clone());
    let monitor = lag_runtime.spawn(monitor).await??;
    // The clock provides an index range that neither the preload nor an earlier import has used.
    let import = run
        .import_rows
        .map(|row_count| generate_shipments(get_unix_micros() << 10, row_count));
    let primary = B::connect(options.primary).await?;
    let initial_sum = primary.sum_counters(DEPOT_COUNT).await?;
    monitor.wait_for_replicas().await?;

    let write_options = LoadOptions {
        operation: Operation::Scan(run.mix),
        shipment_count: options.shipments,
        depth: run.write_depth,
        rate: run.write_rate,
    };
    let read_options = LoadOptions {
        operation: match run.uniform_reads {
            true => Operation::UniformRead,
            false => Operation::TrackingRead,
        },
        shipment_count: options.shipments,
        depth: run.read_depth,
        rate: run.read_rate,
    };
    let schedule = Arc::new(Schedule::new(Duration::from_secs(run.warm_up)));
    let write_load = writers.start_load(write_options, &schedule);
    let read_load = readers.start_load(read_options, &schedule);
    let lag = lag_runtime.spawn(monitor.measure_lag(schedule.clone()));

    sleep_until(schedule.measurement_start.into()).await;
    let initial_cpu_time = metrics::get_cpu_time()?;
    let mut import_duration = None;
    if let Some(shipments) = &import {
        sleep(IMPORT_MARGIN).await;
        let start = Instant::now();
        primary.import_shipments(shipments).await?;
        import_duration = Some(start.elapsed().as_secs_f64());
        sleep(IMPORT_MARGIN).await;
    }
    sleep_until((schedule.measurement_start + Duration::from_secs(run.duration)).into()).await;
    schedule.stop();
    let measured = schedule.measurement_start.elapsed();
    let cpu_time = metrics::get_cpu_time()? - initial_cpu_time;

    let (commits, commit_summary) = write_load.collect_results(measured).await?;
    let (reads, mut read_summary) = read_load.collect_results(measured).await?;
    read_summary["inconsistent_count"] = json!(reads.inconsistent_count);
    read_summary["mean_event_count"] = json!(reads.event_count as f64 / reads.success_count as f64);
    let lag = lag.await??;
    let counter_increase = primary.sum_counters(DEPOT_COUNT).await? - initial_sum;
    Ok(json!({
        "backend": format!("{:?}", options.backend).to_lowercase(),
        "mix": format!("{:?}", run.mix).to_lowercase(),
        "duration_s": measured.as_secs_f64(),
        "commits": (run.writers > 0).then_some(commit_summary),
        "reads": (run.readers > 0).then_some(read_summary),
        "lag_ms": (!options.replicas.is_empty()).then_some(lag),
        "import_duration_s": import_duration,
        "counter_increase": counter_increase,
        "counters_match": counter_increase == commits.success_count,
        "generator_cores": cpu_time.as_secs_f64() / measured.as_secs_f64(),
    }))
}

async fn run_command<B: Backend>(options: &Options) -> Result<Value> {
    match &options.command {
        Command::Preload => preload_shipments::<B>(options).await,
        Command::Run(run) => run_benchmark::<B>(options, run).await,
        Command::SumCounters => {
            let primary = B::connect(options.primary).await?;
            Ok(json!({ "counter_sum": primary.sum_counters(DEPOT_COUNT).await? }))
        }
        Command::WaitForReplicas => {
            let start = Instant::now();
            let monitor = LagMonitor::<B>::connect(options.primary, options.replicas.clone());
            monitor.await?.wait_for_replicas().await?;
            Ok(json!({ "duration_s": start.elapsed().as_secs_f64() }))
        }
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let options = Options::parse();
    let report = match options.backend {
        BackendName::Postgres => run_command::<postgres::Postgres>(&options).await?,
        BackendName::Tarantool => run_command::<tarantool::Tarantool>(&options).await?,
        BackendName::Valkey => run_command::<valkey::Valkey<false, false>>(&options).await?,
        BackendName::ValkeyLua => run_command::<valkey::Valkey<true, false>>(&options).await?,
        BackendName::ValkeySync => run_command::<valkey::Valkey<false, true>>(&options).await?,
        BackendName::Waybill => run_command::<waybill::Waybill>(&options).await?,
    };
    println!("{report}");
    ensure!(
        report["counters_match"] != false,
        "counter_increase differs from the number of acknowledged commits"
    );
    Ok(())
}
