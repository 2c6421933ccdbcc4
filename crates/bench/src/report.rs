//! The records that a benchmark prints, and the limits that decide whether it passes.

use std::fmt;
use std::time::Duration;

use serde::Serialize;

use crate::node_monitor::NodeFigures;
use crate::{
    Failures, ImportReport, LoadOptions, LoadStatistics, Percentiles, Rate, SHIPMENT_SIZE_BYTES,
    Statistics,
};

const MAX_P99_MILLIS: f64 = 10.0;
const MAX_COMMIT_MILLIS: f64 = 100.0;
const LAG_LIMIT_MILLIS: f64 = 1000.0;

pub(crate) const TABLE_HEADER: &str = "  time  commits/s    p50    p99     max    reads/s    p50    p99     max  max lag  errors  backlog  disk GB";

/// The result of a benchmark.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    /// Every answer was right, and every window was within the limits.
    Pass,
    /// Every answer was right, but a window exceeded a limit or a request had to be resent.
    MissedLimits,
    /// The database gave a wrong answer.
    WrongAnswers,
}

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub(crate) struct TrafficReport {
    rate: u64,
    latency_ms: Percentiles,
    send_delay_ms: Percentiles,
    unanswered_count: u64,
    /// Requests that were due but unanswered at the end of the period.
    backlog_count: u64,
}

impl TrafficReport {
    fn new(statistics: &Statistics, duration: Duration) -> Self {
        Self {
            rate: (statistics.success_count as f64 / duration.as_secs_f64()).round() as u64,
            latency_ms: statistics.latency.get_percentiles(),
            unanswered_count: statistics.unanswered_count,
            backlog_count: statistics.backlog_count,
            send_delay_ms: statistics.send_delay.get_percentiles(),
        }
    }
}

impl fmt::Display for TrafficReport {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Percentiles { p50, p99, max, .. } = self.latency_ms;
        write!(formatter, "{:10} {p50:6.2} {p99:6.2} {max:7.1}", self.rate)
    }
}

/// The figures of one window, or of the whole measurement.
#[derive(Clone, Debug, Default, Serialize)]
pub(crate) struct PeriodReport {
    /// Seconds from the start of the measurement to the end of the period.
    end_s: u64,
    commits: TrafficReport,
    reads: TrafficReport,
    mean_events_per_read: f64,
    lag_ms: Percentiles,
    error_count: u64,
    wrong_answer_count: u64,
    /// The first wrong answer, or else the first error.
    first_failure: Option<String>,
}

impl PeriodReport {
    pub fn new(statistics: &LoadStatistics, duration: Duration, end: Duration) -> Self {
        let reads = &statistics.reads;
        Self {
            end_s: end.as_secs(),
            commits: TrafficReport::new(&statistics.commits, duration),
            reads: TrafficReport::new(reads, duration),
            mean_events_per_read: reads.returned_event_count as f64
                / reads.success_count.max(1) as f64,
            lag_ms: statistics.lag.latency.get_percentiles(),
            error_count: statistics.get_errors().count,
            wrong_answer_count: statistics.get_wrong_answers().count,
            first_failure: (statistics.get_wrong_answers().first).or(statistics.get_errors().first),
        }
    }

    /// Describes each limit that this window exceeds. The latency of a closed loop is set by the
    /// number of requests in flight, so it has no limit.
    pub fn find_violations(&self, options: &LoadOptions) -> Vec<String> {
        let (commits, reads) = (self.commits.latency_ms, self.reads.latency_ms);
        let (commit_rate, read_rate) = (options.commit_rate, options.read_rate);
        let latencies = [
            (commit_rate, "commit p99", commits.p99, MAX_P99_MILLIS),
            (commit_rate, "commit max", commits.max, MAX_COMMIT_MILLIS),
            (read_rate, "read p99", reads.p99, MAX_P99_MILLIS),
        ];
        let latencies = latencies.into_iter();
        let latencies = latencies.filter(|&(rate, _, value, max)| rate != Rate::Max && value > max);
        let lag = Some(("lag", self.lag_ms.max, LAG_LIMIT_MILLIS));
        latencies
            .map(|(_, name, value, limit)| (name, value, limit))
            .chain(lag.filter(|&(_, value, limit)| value >= limit))
            .map(|(name, value, limit)| format!("{name} {value:.1} ms (limit {limit})"))
            .collect()
    }

    fn write_figures(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let (commits, reads, lag) = (self.commits, self.reads, self.lag_ms.max);
        let failure_count = self.error_count + self.wrong_answer_count;
        write!(formatter, "{commits} {reads} {lag:8.1} {failure_count:7}")
    }
}

#[derive(Debug, Serialize)]
pub(crate) struct Summary {
    pub verdict: Verdict,
    #[serde(flatten)]
    pub figures: PeriodReport,
    pub window_count: u32,
    pub failed_window_count: u32,
    pub import_count: usize,
    pub max_import_duration_s: Option<f64>,
    /// This and the following fields include the warm-up.
    pub acknowledged_commit_count: u64,
    pub errors: Failures,
    pub wrong_answers: Failures,
    pub generator_cores: f64,
}

/// One line of `--json` output.
#[derive(Debug, Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub(crate) enum Record<'a> {
    Window {
        #[serde(flatten)]
        figures: &'a PeriodReport,
        nodes: &'a NodeFigures,
        violations: &'a [String],
    },
    Import(&'a ImportReport),
    Summary(&'a Summary),
}

impl fmt::Display for Record<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Window {
                figures,
                nodes,
                violations,
            } => {
                write!(formatter, "{:4} s ", figures.end_s)?;
                figures.write_figures(formatter)?;
                let backlog_count = figures.commits.backlog_count + figures.reads.backlog_count;
                let disk_gb = nodes.max_disk_bytes as f64 / 1e9;
                write!(formatter, " {backlog_count:8} {disk_gb:8.1}")?;
                (violations.iter()).try_for_each(|violation| write!(formatter, "  {violation}"))
            }
            Self::Import(import) => write!(
                formatter,
                "       import of {} MB committed in {:.2} s at LSN {}",
                import.row_count * SHIPMENT_SIZE_BYTES / 1_000_000,
                import.duration_s,
                import.lsn
            ),
            Self::Summary(summary) => summary.fmt(formatter),
        }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, " total ")?;
        self.figures.write_figures(formatter)?;
        writeln!(
            formatter,
            "\n\nTimes are in ms. A read returned {:.1} events on average.",
            self.figures.mean_events_per_read
        )?;
        writeln!(
            formatter,
            "The generator used {:.1} cores; at p99 it delayed commits by {:.2} ms and reads by {:.2} ms.",
            self.generator_cores,
            self.figures.commits.send_delay_ms.p99,
            self.figures.reads.send_delay_ms.p99
        )?;
        for (kind, failures) in [
            ("errors", &self.errors),
            ("wrong answers", &self.wrong_answers),
        ] {
            if let Some(first) = &failures.first {
                writeln!(formatter, "{} {kind}; the first: {first}", failures.count)?;
            }
        }
        match self.verdict {
            Verdict::Pass if self.acknowledged_commit_count == 0 => write!(
                formatter,
                "PASS: no window exceeded a limit (a closed loop has none on latency), and every \
                 answer was right."
            ),
            Verdict::Pass => write!(
                formatter,
                "PASS: no window exceeded a limit (a closed loop has none on latency), every answer \
                 was right,\nand every node's counters match the {} acknowledged commits.",
                self.acknowledged_commit_count
            ),
            Verdict::MissedLimits => write!(
                formatter,
                "FAIL: {} of {} windows exceeded a limit and {} errors occurred. Every answer was right.",
                self.failed_window_count, self.window_count, self.errors.count
            ),
            Verdict::WrongAnswers => write!(formatter, "FAIL: the database gave wrong answers."),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn latency_limits_apply_only_to_an_open_loop() {
        let mut window = PeriodReport::default();
        let mut options = LoadOptions::default();
        window.commits.latency_ms.p99 = 10.0;
        window.commits.latency_ms.max = 100.0;
        window.lag_ms.max = 999.0;
        assert!(window.find_violations(&options).is_empty());

        window.commits.latency_ms.max = 100.5;
        window.reads.latency_ms.p99 = 10.5;
        window.lag_ms.max = 1000.0;
        let expected = [
            "commit max 100.5 ms (limit 100)",
            "read p99 10.5 ms (limit 10)",
            "lag 1000.0 ms (limit 1000)",
        ];
        assert_eq!(window.find_violations(&options), expected);
        options.commit_rate = Rate::Max;
        assert_eq!(window.find_violations(&options), expected[1..]);
    }
}
