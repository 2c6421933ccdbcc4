//! `/metrics`, in the text format of Prometheus.

use std::fmt::Display;

use waybill_engine::CommitStage;
use waybill_replication::{FollowerStatus, State, StreamState, UNKNOWN_LAG};

use super::observation::Observation;
use crate::commit_stages::StageSums;
use crate::counters::{Histogram, LATENCY_BOUNDS_MICROS, Totals};
use crate::table_sizes::TableSize;

pub const CONTENT_TYPE: &str = "text/plain; version=0.0.4; charset=utf-8";

/// The name, the `INFO` field and the description of each metric that repeats such a field.
/// A metric has no sample while its field is absent.
#[rustfmt::skip]
const INFO_METRICS: &[(&str, &str, &str)] = &[
    ("term", "term", "The highest term that the node has seen."),
    ("applied_lsn", "applied_lsn", "The last frame that reads reflect."),
    ("durable_lsn", "durable_lsn", "The last frame that is synced and witnessed."),
    ("quorum_lsn", "quorum_lsn", "The last durable frame that is known to be committed."),
    ("checkpoint_lsn", "checkpoint_lsn", "The LSN of the newest durable checkpoint."),
    ("first_retained_lsn", "first_retained_lsn", "The oldest frame in the log."),
    ("followers", "follower_count", "Followers that are connected to this node."),
    ("voters", "voter_count", "Nodes that take part in elections."),
    ("sync_followers", "sync_followers", "Followers that must sync a commit before its reply."),
    ("reseeds_total", "reseed_count", "Re-seeds after the upstream truncated its log."),
    ("transit_errors_total", "transit_error_count", "Replication messages that failed a checksum."),
    ("write_stall_seconds", "write_stall_s", "Time for which writes have waited while none was answered."),
    ("open_imports", "open_import_count", "Imports that are neither committed nor aborted."),
    ("open_snapshots", "snapshot_count", "Snapshots that clients hold."),
    ("connections", "connection_count", "Client connections."),
    ("max_connections", "max_connections", "The limit on client connections."),
    ("memory_limit_bytes", "memory_limit_bytes", "The limit on the memory of the process."),
    ("queued_connection_count", "queued_connections", "Connections whose commits wait for an overloaded primary."),
    ("connection_buffer_bytes", "connection_buffer_bytes", "Memory of large requests and replies."),
    ("commit_id_index_bytes", "commit_id_index_bytes", "Memory of the index of commit ids."),
    ("log_retained_bytes", "log_retained_bytes", "Size of the log on disk."),
    ("log_written_bytes_total", "log_written_bytes", "Bytes written to the log."),
    ("store_memtable_bytes", "store_memtable_bytes", "Memory of rows that are not in table files."),
    ("store_pinned_bytes", "store_pinned_bytes", "Memory of the indexes and filters of table files."),
    ("row_cache_bytes", "row_cache_bytes", "Memory of the cached rows and key prefixes."),
    ("row_cache_capacity_bytes", "row_cache_capacity_bytes", "The current limit on that memory."),
    ("row_cache_hits_total", "row_cache_hit_count", "Lookups and scans that the row cache has answered."),
    ("row_cache_misses_total", "row_cache_miss_count", "Lookups and scans that have missed the row cache."),
    ("store_file_bytes", "store_file_bytes", "Size of the table files."),
    ("store_flushed_bytes_total", "store_flushed_bytes", "Bytes written by checkpoints and spills."),
    ("store_compacted_bytes_total", "store_compacted_bytes", "Bytes written by compactions."),
    ("store_max_runs", "store_max_run_count", "Sorted runs of the table that has the most."),
    ("damaged_files", "damaged_file_count", "Table files that wait for a repair."),
    ("repaired_files_total", "repaired_file_count", "Table files that were repaired."),
    ("repair_received_bytes_total", "repair_received_bytes", "Bytes that peers have sent for repairs."),
    ("backup_lsn", "backup_lsn", "The LSN that a backup from this node has last reported."),
    ("backup_age_seconds", "backup_age_s", "That backup has all commits that are older than this."),
    ("backup_interval_seconds", "backup_interval_s", "Its --log-interval, if it is continuous."),
    ("backup_gap_lsn", "backup_gap_lsn", "The last frame of a gap in its log, or 0."),
    ("certificate_expiry_timestamp_seconds", "certificate_expiry_time", "When the TLS certificate expires."),
    ("uptime_seconds", "uptime_s", "Time since the process started."),
];

pub fn format_metrics(observation: &Observation<'_>) -> String {
    let mut writer = MetricWriter::default();
    write_node_metrics(&mut writer, observation);
    for &(name, field, help) in INFO_METRICS {
        writer.begin_family(name, help);
        if let Some(value) = observation.info.get(field) {
            writer.write_sample("", &[], value);
        }
    }
    write_table_metrics(&mut writer, &observation.tables);
    write_request_metrics(&mut writer, &observation.totals);
    write_stage_metrics(&mut writer, &observation.commit_stages);
    write_follower_metrics(&mut writer, &observation.status.followers);
    writer.text
}

fn write_node_metrics(writer: &mut MetricWriter, observation: &Observation<'_>) {
    let (status, options) = (&observation.status, observation.options);
    let labels = ["version", "role", "state", "node_id", "database_id"];
    writer.begin_family("node_info", "Describes the node in its labels.");
    writer.write_sample("", &labels.map(|name| (name, &*observation.info[name])), 1);

    let help = "0 if ok, 1 if degraded, 2 if failing. `waybill status` gives the reasons.";
    writer.write_metric("health", help, observation.health.get_severity() as u8);

    let is_ready = observation.check_readiness().is_ok();
    let is_writable = observation.check_write_readiness().is_ok();
    let is_halted = status.state == State::Halted;
    let has_corruption = observation.has_corruption;
    for (name, help, flag) in [
        ("ready", "1 if /ready succeeds.", is_ready),
        ("writable", "1 if /ready/primary succeeds.", is_writable),
        ("halted", "1 if the node has halted.", is_halted),
        ("corrupt", "1 if stored data is damaged.", has_corruption),
    ] {
        writer.write_metric(name, help, u8::from(flag));
    }
    let lag = match status.lag < UNKNOWN_LAG {
        true => status.lag.as_secs_f64().to_string(),
        false => "+Inf".to_owned(),
    };
    writer.write_metric("lag_seconds", "Upper bound on the age of the state.", lag);
    let reserve = options.disk_reserve;
    writer.write_metric(
        "disk_reserve_bytes",
        "The value of --disk-reserve.",
        reserve,
    );
    if let Some(bytes) = observation.disk_available_bytes {
        writer.write_metric("disk_available_bytes", "Free space for the data.", bytes);
    }
}

fn write_request_metrics(writer: &mut MetricWriter, totals: &Totals) {
    let help = "Commits acknowledged, including resent ones.";
    writer.write_metric("commits_total", help, totals.commit_latency.get_count());
    writer.write_metric("reads_total", "READ commands received.", totals.read_count);
    writer.begin_family("errors_total", "Error replies, by their first word.");
    for (code, count) in totals.error_counts {
        writer.write_sample("", &[("code", code.as_str())], count);
    }

    let help = "Time from parsing a commit until its reply is ready.";
    writer.write_histogram("commit_duration_seconds", help, &totals.commit_latency);
    let help = "Time from the start of a read until its reply is ready, without a MINLSN wait.";
    writer.write_histogram("read_duration_seconds", help, &totals.read_latency);
}

fn write_stage_metrics(writer: &mut MetricWriter, sums: &StageSums) {
    let help = "Commits whose stages were timed.";
    writer.write_metric("sampled_commits_total", help, sums.count);
    let help = "Time that the sampled commits have spent in each stage.";
    writer.begin_family("commit_stage_seconds_total", help);
    for (name, micros) in CommitStage::NAMES.into_iter().zip(sums.stage_micros) {
        writer.write_sample("", &[("stage", name)], micros / 1e6);
    }
}

fn write_table_metrics(writer: &mut MetricWriter, tables: &[TableSize]) {
    let mut write_family = |name, help, get_value: fn(&TableSize) -> u64| {
        writer.begin_family(name, help);
        for table in tables {
            writer.write_sample("", &[("table", &table.name)], get_value(table));
        }
    };
    let help = "Rows of the table, including replaced and deleted ones that are not compacted yet.";
    write_family("table_rows", help, |table| table.approximate_row_count);
    write_family("table_file_bytes", "Size of the table's files.", |table| {
        table.file_bytes
    });
}

fn write_follower_metrics(writer: &mut MetricWriter, followers: &[FollowerStatus]) {
    let mut write_family = |name, help, get_value: fn(&FollowerStatus) -> u64| {
        writer.begin_family(name, help);
        for follower in followers {
            // Two followers can advertise one address, and a repeated series fails the scrape.
            let node_id = follower.peer.node_id.to_string();
            let labels = [("follower", &*follower.peer.address), ("node_id", &node_id)];
            writer.write_sample("", &labels, get_value(follower));
        }
    };
    let help = "The applied LSN in the follower's last report.";
    write_family("follower_applied_lsn", help, |status| status.applied_lsn);
    let help = "The durable LSN in the follower's last report.";
    write_family("follower_durable_lsn", help, |status| status.durable_lsn);
    let help = "1 if the follower has stopped reading or reporting.";
    write_family("follower_stalled", help, |status| {
        (status.state == StreamState::Stalled).into()
    });
}

#[derive(Default)]
struct MetricWriter {
    text: String,
    /// The name of the family that the next sample belongs to.
    family: &'static str,
}

impl MetricWriter {
    fn write_metric(&mut self, name: &'static str, help: &str, value: impl Display) {
        self.begin_family(name, help);
        self.write_sample("", &[], value);
    }

    fn write_histogram(&mut self, name: &'static str, help: &str, histogram: &Histogram) {
        self.begin_typed_family(name, "histogram", help);
        let bounds = LATENCY_BOUNDS_MICROS.map(|micros| (micros as f64 / 1e6).to_string());
        let bounds = bounds.iter().map(String::as_str).chain(["+Inf"]);
        let mut cumulative_count = 0;
        for (bound, count) in bounds.zip(histogram.buckets) {
            cumulative_count += count;
            self.write_sample("_bucket", &[("le", bound)], cumulative_count);
        }
        self.write_sample("_sum", &[], histogram.sum.as_secs_f64());
        self.write_sample("_count", &[], cumulative_count);
    }

    /// By convention, the names of counters and no others end with `_total`.
    fn begin_family(&mut self, name: &'static str, help: &str) {
        let is_counter = name.ends_with("_total");
        self.begin_typed_family(name, if is_counter { "counter" } else { "gauge" }, help);
    }

    fn begin_typed_family(&mut self, name: &'static str, metric_type: &str, help: &str) {
        self.family = name;
        self.text +=
            &format!("# HELP waybill_{name} {help}\n# TYPE waybill_{name} {metric_type}\n");
    }

    fn write_sample(&mut self, suffix: &str, labels: &[(&str, &str)], value: impl Display) {
        let format_label = |&(name, text): &(&str, &str)| {
            let text = text.replace('\\', r"\\").replace('"', r#"\""#);
            format!("{name}=\"{}\"", text.replace('\n', r"\n"))
        };
        let labels = match labels.iter().map(format_label).collect::<Vec<_>>() {
            labels if labels.is_empty() => String::new(),
            labels => format!("{{{}}}", labels.join(",")),
        };
        self.text += &format!("waybill_{}{suffix}{labels} {value}\n", self.family);
    }
}
