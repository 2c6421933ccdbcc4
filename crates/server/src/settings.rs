//! The settings of a running node: what `CONFIG GET` shows, and what a reload changes.

use std::collections::BTreeMap;
use std::sync::Arc;

use arc_swap::ArcSwap;
use humantime::format_duration;

use crate::ServeOptions;
use crate::context::ServerContext;

/// Copies one setting from the second argument to the first.
type CopySetting = fn(&mut ServeOptions, &ServeOptions);

/// The settings that a reload applies. Read them through [`Settings::get_options`].
const RELOADABLE_SETTINGS: [(&str, CopySetting); 10] = [
    ("auth-timeout", |to, from| {
        to.security.auth_timeout = from.security.auth_timeout
    }),
    ("http-allow-host", |to, from| {
        to.http
            .http_allow_host
            .clone_from(&from.http.http_allow_host)
    }),
    // The program applies it, in `ServerHooks::reload_options`.
    ("log-level", |_, _| {}),
    ("log-max-age", |to, from| to.log_max_age = from.log_max_age),
    ("log-retention", |to, from| {
        to.log_retention = from.log_retention
    }),
    ("log-retention-time", |to, from| {
        to.log_retention_time = from.log_retention_time
    }),
    ("no-repair", |to, from| to.no_repair = from.no_repair),
    ("ready-max-lag", |to, from| {
        to.http.ready_max_lag = from.http.ready_max_lag
    }),
    ("slow-log-threshold", |to, from| {
        to.http.slow_log_threshold = from.http.slow_log_threshold
    }),
    ("snapshot-timeout", |to, from| {
        to.snapshot_timeout = from.snapshot_timeout
    }),
];

/// The names of the settings whose source differs from what the node ran with.
#[derive(Clone, Debug, Default)]
pub struct ReloadReport {
    pub applied_names: Vec<String>,
    /// These keep their value until a restart.
    pub pending_names: Vec<String>,
}

pub struct Settings(ArcSwap<ServeOptions>);

impl Settings {
    pub fn new(options: ServeOptions) -> Self {
        Self(ArcSwap::from_pointee(options))
    }

    pub fn get_options(&self) -> Arc<ServeOptions> {
        self.0.load_full()
    }
}

/// Takes the settings of `new_options` that can change. One task makes all calls.
pub fn apply_options(context: &ServerContext, new_options: &ServeOptions) -> ReloadReport {
    let mut options = ServeOptions::clone(&context.settings.get_options());
    let mut report = ReloadReport::default();
    for (name, text) in &new_options.texts {
        if options.texts.get(name) == Some(text) {
            continue;
        }
        match RELOADABLE_SETTINGS.iter().find(|entry| entry.0 == name) {
            Some((_, copy_setting)) => {
                copy_setting(&mut options, new_options);
                options.texts.insert(name.clone(), text.clone());
                report.applied_names.push(name.clone());
            }
            None => report.pending_names.push(name.clone()),
        }
    }
    (context.slow_log).set_threshold(options.http.slow_log_threshold);
    context.settings.0.store(Arc::new(options));
    apply_log_retention(context);
    report
}

/// Must be repeated, because a re-seed opens a database with the options of the node's start.
pub fn apply_log_retention(context: &ServerContext) {
    if let Some(database) = context.node.get_database() {
        let options = context.settings.get_options();
        database.set_log_retention(&options.get_database_options(&context.limits));
    }
}

/// Returns every setting, with the value that the node has chosen where its default is computed.
pub fn list_effective_settings(context: &ServerContext) -> BTreeMap<String, String> {
    let options = context.settings.get_options();
    let database = options.get_database_options(&context.limits);
    let membership = context.node.get_status().membership;
    let sync_follower_count = membership.map(|it| it.current.sync_follower_count.to_string());
    let format_size = |size_bytes: u64| match size_bytes % (1 << 20) {
        0 => format!("{}MiB", size_bytes >> 20),
        _ => format!("{size_bytes}B"),
    };
    let mut settings = options.texts.clone();
    let computed_values = [
        ("advertise", context.get_advertised_address().to_owned()),
        (
            "checkpoint-interval",
            format_size(database.checkpoint_interval_bytes),
        ),
        ("io-threads", options.get_io_thread_count().to_string()),
        ("log-retention", format_size(database.log_retention_bytes)),
        (
            "log-retention-time",
            format_duration(database.log_retention_time).to_string(),
        ),
        (
            "max-connections",
            context.limits.descriptors.client_count.to_string(),
        ),
        ("memory-limit", format_size(context.limits.memory_bytes)),
        ("sync-followers", sync_follower_count.unwrap_or_default()),
    ];
    settings.extend(computed_values.map(|(name, text)| (name.to_owned(), text)));
    settings
}
