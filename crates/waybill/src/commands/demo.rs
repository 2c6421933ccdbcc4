//! `waybill demo`: a crash of the primary in the middle of an import, under load, and the checks
//! that nothing acknowledged was lost and nothing unacknowledged appeared in part.

use std::fmt::Display;
use std::io::{self, Write};
use std::ops::Range;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail};
use clap::{Args, value_parser};
use futures_util::future::try_join_all;
use tokio::time::{sleep, timeout};
use waybill_bench::{
    ImportMode, Load, LoadOptions, LoadStatistics, Rate, RowStyle, SHIPMENT_SIZE_BYTES, Shape,
    Statistics, Topology, count_shipments, prepare_ledger, put_shipments, run_checked_import,
    sum_counters, summarize_events,
};
use waybill_client::{Client, ErrorCode, Lsn, Transaction};

use crate::digests::collect_digests;
use crate::runtime::StopSignals;
use crate::supervisor::{Cluster, ClusterSettings};

const FOLLOWER_COUNT: u16 = 4;
/// Five nodes with the default limits could exhaust a laptop.
const SERVE_ARGUMENTS: [&str; 2] = ["--memory-limit=1GiB", "--log-retention=256MiB"];
const PRELOADED_SHIPMENT_COUNT: u64 = 50_000;
/// The five nodes and the generator share the machine, so the default rate depends on its size.
const COMMIT_RATE_PER_CORE: u32 = 1250;
const MAX_DEFAULT_COMMIT_RATE: u32 = 40_000;
const READS_PER_COMMIT: f64 = 3.75;
const STEADY_DURATION: Duration = Duration::from_secs(3);
const STEP_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Args)]
pub struct Options {
    /// Commits per second, with 3.75 reads for each [default: 1,250 per core, up to 40,000].
    #[arg(long, value_name = "RATE", value_parser = value_parser!(u32).range(1..))]
    commit_rate: Option<u32>,
    /// Shipments of 200 bytes in the import.
    #[arg(long, default_value_t = 1_000_000, value_name = "N")]
    #[arg(value_parser = value_parser!(u64).range(2..1 << 31))]
    import_rows: u64,
}

impl Options {
    fn get_commit_rate(&self) -> u32 {
        let core_count = std::thread::available_parallelism().map_or(1, |count| count.get());
        let default_rate = COMMIT_RATE_PER_CORE * core_count as u32;
        (self.commit_rate).unwrap_or(default_rate.min(MAX_DEFAULT_COMMIT_RATE))
    }
}

pub async fn run(options: Options) -> Result<ExitCode> {
    let mut signals = StopSignals::install()?;
    let directory = tempfile::Builder::new().prefix("waybill-demo-").tempdir();
    let directory = directory.context("cannot create a temporary directory")?;
    let settings = ClusterSettings {
        directory: directory.path().to_owned(),
        follower_count: FOLLOWER_COUNT,
        base_port: 0,
        http_base_port: None,
        // The variables of a real cluster, such as its certificates, do not suit these nodes.
        inherits_settings: false,
        serve_arguments: SERVE_ARGUMENTS.map(Into::into).into(),
    };
    let cluster = Cluster::start(&settings).await?;
    let demo = Demo {
        topology: cluster.get_topology(),
        cluster: &cluster,
        import_indexes: PRELOADED_SHIPMENT_COUNT..PRELOADED_SHIPMENT_COUNT + options.import_rows,
        start: Instant::now(),
        checks: Vec::new(),
    };
    let result = tokio::select! {
        result = demo.run(options.get_commit_rate()) => Some(result),
        () = signals.wait_for_signal() => None,
    };
    let has_corruption = cluster.stop().await;
    let error = match result.context("interrupted")? {
        Ok(()) if has_corruption => anyhow!("a node halted on corruption"),
        Ok(()) => return Ok(ExitCode::SUCCESS),
        Err(error) if error.is::<io::Error>() => return Err(error),
        Err(error) => error,
    };
    let path = directory.keep();
    Err(error.context(format!(
        "the demo failed; its data and logs are in {}",
        path.display()
    )))
}

struct Demo<'a> {
    cluster: &'a Cluster,
    topology: Topology,
    import_indexes: Range<u64>,
    start: Instant,
    /// Whether each check passed, and its description.
    checks: Vec<(bool, String)>,
}

impl Demo<'_> {
    async fn run(mut self, commit_rate: u32) -> Result<()> {
        self.wait_for_cluster().await?;
        self.print_step(format_args!(
            "Started a primary at {} and {FOLLOWER_COUNT} followers.",
            self.topology.primary
        ))?;
        let primary = self.topology.connect_client(&self.topology.primary).await?;
        let read_rate = (f64::from(commit_rate) * READS_PER_COMMIT) as u32;
        let load_options = LoadOptions {
            commit_rate: Rate::PerSecond(commit_rate),
            read_rate: Rate::PerSecond(read_rate),
            shipments: PRELOADED_SHIPMENT_COUNT,
            ..LoadOptions::default()
        };
        prepare_ledger(&primary, &load_options).await?;
        self.read_every_node(primary.get_session_lsn(), sum_depot_counters)
            .await?;

        let load = Load::start(&self.topology, &load_options)?;
        self.print_step(format_args!(
            "Sending {commit_rate} commits/s to the primary and {read_rate} reads/s to the followers."
        ))?;
        sleep(STEADY_DURATION).await;
        let mut statistics = load.take_statistics();
        self.print_step(format_args!(
            "Latency of commits: {}; of reads: {}; follower lag: {}.",
            format_latency(&statistics.commits),
            format_latency(&statistics.reads),
            format_latency(&statistics.lag)
        ))?;

        self.interrupt_import(&primary).await?;
        self.repeat_import().await?;
        statistics.merge(load.stop().await?);
        self.print_step("Stopped the load. Reading all data back.")?;
        self.check_final_state(&primary, &statistics).await?;
        self.print_checks()
    }

    /// Kills the primary once it has accepted half of the import, while the rest is being sent.
    async fn interrupt_import(&mut self, primary: &Client) -> Result<()> {
        let Range { start, end } = self.import_indexes;
        let middle = start.midpoint(end);
        let mut import = primary.begin_import().await?;
        put_shipments(&mut import, start..middle, RowStyle::Fixed).await?;
        import.flush().await?;
        self.print_step(format_args!(
            "The primary has accepted {} of a {} import. Killing it with SIGKILL.",
            format_size(middle - start),
            format_size(end - start)
        ))?;

        let kill_time = Instant::now();
        let restart = async {
            self.cluster.get_primary().kill_and_restart().await?;
            let lsn = primary
                .commit(Transaction::new().delete("heartbeat", "absent"))
                .await?;
            anyhow::Ok((lsn, kill_time.elapsed()))
        };
        let (restart, upload) = tokio::join!(
            restart,
            put_shipments(&mut import, middle..end, RowStyle::Fixed)
        );
        let (lsn, outage) = restart.context("the primary did not restart")?;
        self.print_step(format_args!(
            "An elected primary committed {outage:.2?} after the kill. Clients resent their unanswered commits."
        ))?;

        let outcome = match upload {
            Ok(()) => import.commit().await,
            Err(error) => Err(error),
        };
        let is_refused = outcome.is_err_and(|error| error.get_code() == Some(ErrorCode::Invalid));
        let count_rows = async |node: &Client| count_shipments(node, RowStyle::Fixed).await;
        let counts = self.read_every_node(lsn, count_rows).await?;
        self.record_check(
            is_refused
                && counts
                    .iter()
                    .all(|&count| count == PRELOADED_SHIPMENT_COUNT),
            format_args!(
                "the interrupted import could not commit, and left no row on any node \
                 (shipments per node: {counts:?})"
            ),
        );
        Ok(())
    }

    async fn repeat_import(&mut self) -> Result<()> {
        let report = run_checked_import(
            &self.topology,
            self.import_indexes.clone(),
            RowStyle::Fixed,
            ImportMode::Create,
        )
        .await?;
        self.print_step(format_args!(
            "Sent the import again: {} committed in {:.2} s at LSN {}.",
            format_size(report.row_count),
            report.duration_s,
            report.lsn
        ))?;
        let description = format!(
            "each node showed the repeated import at once, at its commit LSN ({} probes)",
            report.probe_count
        );
        let failure = report.wrong_answers.first;
        self.record_check(failure.is_none(), failure.unwrap_or(description));
        Ok(())
    }

    async fn check_final_state(&mut self, primary: &Client, load: &LoadStatistics) -> Result<()> {
        let (shipment_count, expected_count) = (
            count_shipments(primary, RowStyle::Fixed).await?,
            self.import_indexes.end,
        );
        self.record_check(
            shipment_count == expected_count,
            format_args!(
                "the repeated import is whole ({shipment_count} of {expected_count} shipments)"
            ),
        );

        let (stored, acknowledged) = (
            summarize_events(primary, RowStyle::Fixed).await?,
            load.commits.committed_events,
        );
        self.record_check(
            stored == acknowledged && stored.count > 0,
            format_args!(
                "every acknowledged commit is present ({} acknowledged, {} stored)",
                acknowledged.count, stored.count
            ),
        );

        let counter_sum = sum_depot_counters(primary).await?;
        self.record_check(
            counter_sum == acknowledged.count,
            format_args!("no resent commit was applied twice (the counters sum to {counter_sum})"),
        );

        let read_count = load.reads.success_count;
        let failure = load.get_wrong_answers().first;
        self.record_check(
            failure.is_none() && read_count > 0,
            failure.unwrap_or(format!("all {read_count} follower reads were consistent")),
        );

        let addresses: Vec<_> = self.topology.get_addresses().cloned().collect();
        let digests = collect_digests(&addresses, &self.topology.connector, STEP_TIMEOUT).await?;
        let mut distinct_values = digests.values.clone();
        distinct_values.dedup();
        self.record_check(
            digests.are_equal(),
            format_args!(
                "all {} nodes have one digest at LSN {} ({})",
                addresses.len(),
                digests.lsn,
                distinct_values.join(", ")
            ),
        );
        Ok(())
    }

    async fn wait_for_cluster(&self) -> Result<()> {
        let result = timeout(STEP_TIMEOUT, self.cluster.wait_until_serving()).await;
        result.with_context(|| format!("the nodes are not serving after {STEP_TIMEOUT:?}"))?
    }

    /// Runs `read` on each node, once that node has applied `min_lsn`.
    async fn read_every_node(
        &self,
        min_lsn: Lsn,
        read: impl AsyncFn(&Client) -> Result<u64>,
    ) -> Result<Vec<u64>> {
        let read_node = async |address: &String| {
            let node = self.topology.connect_to_node(address).await?;
            node.observe_lsn(min_lsn);
            (read(&node).await).with_context(|| format!("cannot read from {address}"))
        };
        try_join_all(self.topology.get_addresses().map(read_node)).await
    }

    fn record_check(&mut self, has_passed: bool, description: impl Display) {
        self.checks.push((has_passed, description.to_string()));
    }

    fn print_step(&self, description: impl Display) -> io::Result<()> {
        let seconds = self.start.elapsed().as_secs_f64();
        writeln!(io::stdout(), "{seconds:5.1} s  {description}")
    }

    fn print_checks(&self) -> Result<()> {
        let mut output = io::stdout().lock();
        writeln!(output)?;
        for (has_passed, description) in &self.checks {
            let label = if *has_passed { "ok" } else { "FAILED" };
            writeln!(output, "{label:>7}  {description}")?;
        }
        let failed_count = self
            .checks
            .iter()
            .filter(|(has_passed, _)| !has_passed)
            .count();
        if failed_count > 0 {
            bail!("{failed_count} of {} checks failed", self.checks.len());
        }
        Ok(writeln!(
            output,
            "\nAll {} checks passed.",
            self.checks.len()
        )?)
    }
}

fn format_latency(statistics: &Statistics) -> String {
    let latency = statistics.latency.get_percentiles();
    format!("p50 {:.1} ms, p99 {:.1} ms", latency.p50, latency.p99)
}

fn format_size(shipment_count: u64) -> String {
    format!("{} MB", shipment_count * SHIPMENT_SIZE_BYTES / 1_000_000)
}

async fn sum_depot_counters(client: &Client) -> Result<u64> {
    sum_counters(client, Shape::Scan.get_counter_table()).await
}
