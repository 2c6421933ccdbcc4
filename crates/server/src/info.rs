//! The reply to `INFO`.

use std::time::SystemTime;

use waybill_engine::Database;
use waybill_replication::NodeStatus;

use crate::context::ServerContext;
use crate::counters::Totals;
use crate::health::Health;

/// Returns the `name:value` lines of `INFO`.
pub fn format_info(context: &ServerContext, has_redis_role_names: bool) -> String {
    let status = context.node.get_status();
    list_info_fields(context, &status, &Health::assess(context, &status))
        .iter()
        .map(|(name, value)| match (&**name, &**value) {
            ("role", "primary") if has_redis_role_names => "role:master\r\n".to_owned(),
            ("role", _) if has_redis_role_names => "role:slave\r\n".to_owned(),
            _ => format!("{name}:{value}\r\n"),
        })
        .collect()
}

pub fn list_info_fields(
    context: &ServerContext,
    status: &NodeStatus,
    health: &Health,
) -> Vec<(String, String)> {
    let mut fields = vec![("version".to_owned(), env!("CARGO_PKG_VERSION").to_owned())];
    let cluster_name = context.options.cluster_name.clone().unwrap_or_default();
    fields.push(("cluster_name".to_owned(), cluster_name));
    fields.extend(status.get_info_fields());
    fields.push((
        "health".to_owned(),
        health.get_severity().as_str().to_owned(),
    ));
    for (index, (_, reason)) in health.problems.iter().enumerate() {
        fields.push((format!("problem{index}"), reason.clone()));
    }
    let database = context.node.get_database();
    let is_warming =
        (database.as_ref()).is_some_and(|database| context.warm_up.is_warming(database, status));
    let server_fields = [
        ("warming", is_warming.into()),
        ("read_count", Totals::collect().read_count),
        ("process_id", u64::from(std::process::id())),
        ("run_id", context.run_id),
        ("uptime_s", context.start_time.elapsed().as_secs()),
        ("connection_count", context.clients.get_count() as u64),
        (
            "queued_connection_count",
            context.commit_admission.waiters.get_count() as u64,
        ),
        (
            "connection_buffer_bytes",
            context.budget.get_used_bytes() as u64,
        ),
        (
            "max_connections",
            context.limits.descriptors.client_count as u64,
        ),
        ("memory_limit_bytes", context.limits.memory_bytes),
        (
            "write_stall_s",
            context.write_stall.get_duration().as_secs(),
        ),
        ("snapshot_count", context.snapshots.get_count() as u64),
    ];
    let last_backup = *context.last_backup.lock();
    let backup_fields = last_backup.into_iter().flat_map(|(status, time)| {
        let interval = status.log_interval.map(|interval| interval.as_secs());
        [
            ("backup_lsn", status.lsn),
            ("backup_age_s", (status.age + time.elapsed()).as_secs()),
            ("backup_gap_lsn", status.gap_lsn.unwrap_or(0)),
            ("backup_lease", status.lease_generation.unwrap_or(0)),
            ("backup_report_ms", time.elapsed().as_millis() as u64),
        ]
        .into_iter()
        .chain(interval.map(|seconds| ("backup_interval_s", seconds)))
    });
    let certificate_field = (context.get_security().certificate.as_ref())
        .and_then(|certificate| certificate.get_expiry_time())
        .map(|time| {
            let unix_time = time.duration_since(SystemTime::UNIX_EPOCH);
            (
                "certificate_expiry_time",
                unix_time.unwrap_or_default().as_secs(),
            )
        });
    let database_fields = list_database_fields(database.as_deref());
    fields.extend(
        database_fields
            .into_iter()
            .chain(list_repair_fields(database.as_deref()))
            .chain(server_fields)
            .chain(backup_fields)
            .chain(certificate_field)
            .map(|(name, value)| (name.to_owned(), value.to_string())),
    );
    fields.extend((context.commit_stages).list_info_fields(context.start_time.elapsed()));
    fields
}

fn list_repair_fields(database: Option<&Database>) -> [(&'static str, u64); 3] {
    let statistics = (database.map(Database::get_repair_statistics)).unwrap_or_default();
    [
        ("damaged_file_count", statistics.damaged_file_count),
        ("repaired_file_count", statistics.repaired_file_count),
        ("repair_received_bytes", statistics.received_bytes),
    ]
}

/// All values are 0 while the database is not open.
fn list_database_fields(database: Option<&Database>) -> [(&'static str, u64); 18] {
    let get = |get_value: fn(&Database) -> u64| database.map_or(0, get_value);
    let store = database
        .map(Database::get_store_statistics)
        .unwrap_or_default();
    [
        // Read in this order so that the applied LSN is never above the durable one.
        ("checkpoint_lsn", get(Database::get_checkpoint_lsn)),
        ("applied_lsn", get(Database::get_applied_lsn)),
        (
            "durable_lsn",
            get(|database| database.get_log().get_durable_position().lsn),
        ),
        (
            "first_retained_lsn",
            get(|database| database.get_log().get_start_position().lsn + 1),
        ),
        (
            "open_import_count",
            get(|database| database.get_open_import_count() as u64),
        ),
        (
            "log_retained_bytes",
            get(|database| database.get_log().get_retained_bytes()),
        ),
        (
            "log_written_bytes",
            get(|database| database.get_log().get_written_bytes()),
        ),
        ("commit_id_index_bytes", get(Database::get_commit_id_bytes)),
        ("store_memtable_bytes", store.memtable_bytes),
        ("store_pinned_bytes", store.pinned_bytes),
        ("row_cache_bytes", store.row_cache.used_bytes),
        ("row_cache_capacity_bytes", store.row_cache.capacity_bytes),
        ("row_cache_hit_count", store.row_cache.hit_count),
        ("row_cache_miss_count", store.row_cache.miss_count),
        ("store_file_bytes", store.file_bytes),
        ("store_flushed_bytes", store.flushed_bytes),
        ("store_compacted_bytes", store.compacted_bytes),
        (
            "store_max_run_count",
            store
                .tables
                .iter()
                .map(|table| table.run_count as u64)
                .max()
                .unwrap_or(0),
        ),
    ]
}
