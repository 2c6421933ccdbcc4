//! The state of the node at one moment, from which every endpoint derives its reply.

use std::collections::BTreeMap;
use std::time::Duration;

use serde_json::json;
use waybill_replication::{NodeStatus, Role, State, UNKNOWN_LAG};
use waybill_vfs::{FileSystem, OsFileSystem};

use crate::ServeOptions;
use crate::commit_stages::StageSums;
use crate::context::ServerContext;
use crate::counters::{LATENCY_BOUNDS_MICROS, Totals};
use crate::health::Health;
use crate::info::list_info_fields;
use crate::table_sizes::{TableSize, list_table_sizes};

pub struct Observation<'a> {
    pub options: &'a ServeOptions,
    pub status: NodeStatus,
    /// The fields of `INFO`.
    pub info: BTreeMap<String, String>,
    pub health: Health,
    pub tables: Vec<TableSize>,
    max_lag: Duration,
    pub totals: Totals,
    pub commit_stages: StageSums,
    pub has_corruption: bool,
    pub disk_available_bytes: Option<u64>,
    is_writable: bool,
    uptime_seconds: f64,
}

impl<'a> Observation<'a> {
    pub fn collect(context: &'a ServerContext) -> Self {
        let (node, options) = (&context.node, &context.options);
        let status = node.get_status();
        let database = node.get_database();
        let health = Health::assess(context, &status);
        Self {
            options,
            max_lag: context.settings.get_options().http.ready_max_lag,
            info: list_info_fields(context, &status, &health)
                .into_iter()
                .collect(),
            health,
            tables: database
                .as_deref()
                .map(list_table_sizes)
                .unwrap_or_default(),
            status,
            totals: Totals::collect(),
            commit_stages: context.commit_stages.get_total(),
            has_corruption: database.is_some_and(|database| database.get_corruption().is_some()),
            disk_available_bytes: OsFileSystem.get_available_bytes(&options.data_dir).ok(),
            is_writable: node.get_writable().is_ok(),
            uptime_seconds: context.start_time.elapsed().as_secs_f64(),
        }
    }

    /// Fails if the node needs an operator. Recovery, re-seeding and lag end by themselves.
    pub fn check_health(&self) -> Result<(), String> {
        if self.status.state == State::Halted {
            return Err("halted".to_owned());
        }
        if self.has_corruption {
            return Err("stored data is damaged".to_owned());
        }
        Ok(())
    }

    /// Fails if reads should go to another node.
    pub fn check_readiness(&self) -> Result<(), String> {
        let (lag, limit) = (self.status.lag, self.max_lag);
        if self.status.state != State::Serving {
            return Err(self.info["state"].clone());
        }
        if self.info["warming"] == "1" {
            return Err("warming the row cache".to_owned());
        }
        // The lag of a primary is the age of its voters' confirmation, which only a synchronous one needs.
        let membership = self.status.membership.as_ref();
        let is_asynchronous = membership.is_none_or(|membership| !membership.is_synchronous());
        if self.status.role == Role::Primary && is_asynchronous {
            return Ok(());
        }
        if lag >= UNKNOWN_LAG {
            return Err("the lag is unknown".to_owned());
        }
        // While no primary commits, the other nodes are no fresher.
        if lag.saturating_sub(self.status.primary_downtime) > limit {
            return Err(format!("the lag is {lag:.1?}, above {limit:?}"));
        }
        Ok(())
    }

    /// Fails if the node refuses commits, or cannot complete them.
    pub fn check_write_readiness(&self) -> Result<(), String> {
        self.check_readiness()?;
        if !self.is_writable {
            return Err("not the primary".to_owned());
        }
        (self.health.write_failure).map_or(Ok(()), |cause| Err(cause.to_owned()))
    }

    /// Returns what the status page shows.
    pub fn format_json(&self) -> String {
        let error_counts = self.totals.error_counts.iter();
        let error_counts = error_counts.map(|(code, count)| (code.as_str(), count));
        let describe_table =
            |table: &TableSize| json!([table.name, table.approximate_row_count, table.file_bytes]);
        let document = json!({
            "address": self.options.advertise,
            "uptime_seconds": self.uptime_seconds,
            "info": self.info,
            "is_lag_known": self.status.lag < UNKNOWN_LAG,
            "problems": self.health.problems.iter().map(|(_, reason)| reason).collect::<Vec<_>>(),
            "tables": self.tables.iter().map(describe_table).collect::<Vec<_>>(),
            "disk_available_bytes": self.disk_available_bytes,
            "commit_count": self.totals.commit_latency.get_count(),
            "read_count": self.totals.read_count,
            "error_counts": error_counts.collect::<BTreeMap<_, _>>(),
            "latency_bounds_micros": LATENCY_BOUNDS_MICROS,
            "commit_latency_buckets": self.totals.commit_latency.buckets,
            "read_latency_buckets": self.totals.read_latency.buckets,
        });
        document.to_string()
    }
}
