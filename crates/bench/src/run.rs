//! One benchmark: preload, warm-up, measured windows with imports, and the final check.

use std::io::Write;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::time::{ClockId, clock_gettime};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};
use waybill_client::{Client, Connector};

use crate::background::BackgroundThread;
use crate::ledger::get_unix_micros;
use crate::node_monitor::{NodeFigures, monitor_nodes};
use crate::report::{PeriodReport, Record, Summary, TABLE_HEADER};
use crate::users::TemporaryUsers;
use crate::{
    BenchOptions, Failures, ImportMode, ImportReport, Load, LoadStatistics, Topology, Verdict,
    prepare_ledger, run_checked_import, sum_counters,
};

const FIRST_IMPORT_DELAY: Duration = Duration::from_secs(3);
/// Above the index of every shipment that commits address.
const FIRST_REPLACED_INDEX: u64 = 1 << 31;

/// Runs the ledger load on `topology` and prints its report on standard output. No other client
/// may write to the ledger's tables meanwhile, unless `options.load.read_only` is set.
pub async fn run_benchmark(topology: &Topology, options: &BenchOptions) -> Result<Verdict> {
    if options.user_count == 0 {
        return run_load(topology, options, &[]).await;
    }
    let client = Client::connect_with(topology.get_addresses(), &topology.connector).await?;
    let users = TemporaryUsers::create(
        &client,
        &topology.connector,
        options.user_count,
        options.load.shape,
    )
    .await?;
    let result = run_load(topology, options, &users.connectors).await;
    let removal = users.drop_users(&client).await;
    result.and_then(|verdict| removal.map(|()| verdict))
}

async fn run_load(
    topology: &Topology,
    options: &BenchOptions,
    users: &[Connector],
) -> Result<Verdict> {
    let primary = topology.connect_client(&topology.primary).await?;
    let start = Instant::now();
    let created_count = prepare_ledger(&primary, &options.load).await;
    let created_count = created_count.context("cannot prepare the ledger")?;
    if created_count > 0 {
        let duration = start.elapsed();
        eprintln!("created {created_count} shipments in {duration:.1?}");
    }
    let table: &str = if options.merge_imports {
        // An update that an import has overwritten is missing from this sum.
        "shipments"
    } else {
        options.load.shape.get_counter_table()
    };
    // This also waits until every follower has the shipments.
    let initial_sums = sum_counters_by_node(topology, table).await?;
    let initial_sums: Vec<u64> = initial_sums.into_iter().collect::<Result<_>>()?;

    let nodes = monitor_nodes(topology)?;
    let load = Load::start_with_users(topology, &options.load, users)?;
    sleep(Duration::from_secs(options.warm_up.into())).await;
    let mut total = load.take_statistics();
    eprintln!("measuring for {} s", options.duration);
    if !options.json {
        writeln!(std::io::stdout(), "{TABLE_HEADER}")?;
    }
    let initial_cpu_time = get_cpu_time();
    let measurement = Measurement::new(options, nodes).run(topology, load).await?;
    let duration = measurement.duration;
    let generator_cores = (get_cpu_time() - initial_cpu_time).div_duration_f64(duration);
    let figures = PeriodReport::new(&measurement.statistics, duration, duration);
    total.merge(measurement.statistics);

    let (mut errors, mut wrong_answers) = (total.get_errors(), total.get_wrong_answers());
    errors.merge(measurement.failed_imports);
    for import in &measurement.imports {
        errors.merge(import.errors.clone());
        wrong_answers.merge(import.wrong_answers.clone());
    }
    let commit_count = total.commits.success_count;
    if !options.load.read_only {
        let expected_sum = initial_sums[0] + commit_count;
        let topology = topology.refresh_roles().await?;
        wrong_answers.merge(check_counters(&topology, table, expected_sum, &mut errors).await?);
    }

    let import_durations = measurement.imports.iter().map(|import| import.duration_s);
    let summary = Summary {
        verdict: if wrong_answers.count > 0 {
            Verdict::WrongAnswers
        } else if errors.count > 0 || measurement.failed_window_count > 0 {
            Verdict::MissedLimits
        } else {
            Verdict::Pass
        },
        figures,
        window_count: measurement.window_count,
        failed_window_count: measurement.failed_window_count,
        import_count: measurement.imports.len(),
        max_import_duration_s: import_durations.reduce(f64::max),
        acknowledged_commit_count: commit_count,
        errors,
        wrong_answers,
        generator_cores,
    };
    print_record(&Record::Summary(&summary), options)?;
    Ok(summary.verdict)
}

/// The measured part of a benchmark.
struct Measurement<'a> {
    options: &'a BenchOptions,
    nodes: watch::Receiver<NodeFigures>,
    start: Instant,
    /// The time from `start` to the end of the last window.
    duration: Duration,
    statistics: LoadStatistics,
    window_count: u32,
    failed_window_count: u32,
    imports: Vec<ImportReport>,
    failed_imports: Failures,
}

impl<'a> Measurement<'a> {
    fn new(options: &'a BenchOptions, nodes: watch::Receiver<NodeFigures>) -> Self {
        Self {
            options,
            nodes,
            start: Instant::now(),
            duration: Duration::ZERO,
            statistics: LoadStatistics::default(),
            window_count: 0,
            failed_window_count: 0,
            imports: Vec::new(),
            failed_imports: Failures::default(),
        }
    }

    async fn run(mut self, topology: &Topology, load: Load) -> Result<Self> {
        let planned_duration = Duration::from_secs(self.options.duration.into());
        let mut running_import: Option<BackgroundThread<ImportReport>> = None;
        loop {
            let mut window_end =
                self.duration + Duration::from_millis(self.options.window_ms.into());
            if self.duration < planned_duration {
                window_end = window_end.min(planned_duration);
            }
            let import_start = self.get_next_import_start();
            let import_start = import_start.filter(|&start| start < planned_duration);
            tokio::select! {
                () = sleep_until(self.start + window_end) => {
                    if window_end >= planned_duration && running_import.is_none() {
                        self.record_window(load.stop().await?, window_end)?;
                        return Ok(self);
                    }
                    self.record_window(load.take_statistics(), window_end)?;
                }
                () = sleep_until(self.start + import_start.unwrap_or_default()),
                    if import_start.is_some()
                        && running_import.is_none()
                        && self.start.elapsed() < planned_duration =>
                {
                    running_import = Some(start_import(topology, self.options, self.count_ended_imports())?);
                }
                Some(result) = async { Some(running_import.as_mut()?.join().await) } => {
                    match result {
                        Ok(report) => {
                            print_record(&Record::Import(&report), self.options)?;
                            self.imports.push(report);
                        }
                        Err(error) => self.failed_imports.record(format!("import: {error:#}")),
                    }
                    running_import = None;
                }
            }
        }
    }

    fn get_next_import_start(&self) -> Option<Duration> {
        let interval = Duration::from_secs(self.options.import_interval.into());
        let has_imports = !interval.is_zero() && !self.options.load.read_only;
        has_imports.then(|| FIRST_IMPORT_DELAY + interval * self.count_ended_imports())
    }

    fn count_ended_imports(&self) -> u32 {
        self.imports.len() as u32 + self.failed_imports.count as u32
    }

    fn record_window(&mut self, statistics: LoadStatistics, end: Duration) -> Result<()> {
        let figures = PeriodReport::new(&statistics, end - self.duration, end);
        let violations = figures.find_violations(&self.options.load);
        self.duration = end;
        self.statistics.merge(statistics);
        self.window_count += 1;
        self.failed_window_count += u32::from(!violations.is_empty());
        let record = Record::Window {
            figures: &figures,
            nodes: &self.nodes.borrow().clone(),
            violations: &violations,
        };
        print_record(&record, self.options)
    }
}

fn start_import(
    topology: &Topology,
    options: &BenchOptions,
    import_index: u32,
) -> Result<BackgroundThread<ImportReport>> {
    let (row_count, style) = (options.import_rows, options.load.rows);
    // The clock provides indexes and revisions that no preload or earlier import has used.
    let unused_number: u64 = get_unix_micros() << 10;
    let (indexes, mode) = if options.merge_imports {
        (
            0..row_count.min(options.load.shipments),
            ImportMode::Merge {
                revision: unused_number,
            },
        )
    } else if let Some(retention) = options.load.retention {
        let slot = import_index % retention.div_ceil(options.import_interval);
        let first_index = FIRST_REPLACED_INDEX + u64::from(slot) * row_count;
        let start_time = get_unix_micros();
        (
            first_index..first_index + row_count,
            ImportMode::Replace { start_time },
        )
    } else {
        (unused_number..unused_number + row_count, ImportMode::Create)
    };
    let topology = topology.clone();
    BackgroundThread::spawn_async("bench-import", async move || {
        run_checked_import(&topology, indexes, style, mode).await
    })
}

/// Returns the sum of the counters of each node, once it has the primary's current state.
/// Fails if the primary does.
async fn sum_counters_by_node(topology: &Topology, table: &str) -> Result<Vec<Result<u64>>> {
    let primary = topology.connect_client(&topology.primary).await?;
    let mut sums = vec![Ok(sum_counters(&primary, table).await?)];
    for address in &topology.followers {
        let sum = async {
            let follower = topology.connect_to_node(address).await?;
            follower.observe_lsn(primary.get_session_lsn());
            sum_counters(&follower, table).await
        };
        sums.push((sum.await).with_context(|| format!("cannot read the counters of {address}")));
    }
    Ok(sums)
}

/// Returns the mismatches, and adds the followers that cannot be read to `errors`.
async fn check_counters(
    topology: &Topology,
    table: &str,
    expected: u64,
    errors: &mut Failures,
) -> Result<Failures> {
    let mut mismatches = Failures::default();
    let sums = sum_counters_by_node(topology, table).await?;
    for (address, sum) in topology.get_addresses().zip(sums) {
        match sum {
            Ok(sum) if sum == expected => {}
            Ok(sum) => mismatches.record(format!(
                "the counters of {address} sum to {sum}, expected {expected}"
            )),
            Err(error) => errors.record(format!("{error:#}")),
        }
    }
    Ok(mismatches)
}

fn print_record(record: &Record, options: &BenchOptions) -> Result<()> {
    let text = match options.json {
        true => serde_json::to_string(record)?,
        false => record.to_string(),
    };
    Ok(writeln!(std::io::stdout(), "{text}")?)
}

fn get_cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default()
}
