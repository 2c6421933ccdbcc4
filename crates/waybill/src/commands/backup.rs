//! `waybill backup`

use std::io::{self, Write};
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use clap::Args;
use futures_util::FutureExt;
use rustix::fs::Mode;
use rustix::process::umask;
use tokio::sync::watch;
use waybill_backup::{BackupOptions, Repository, Retention, run_backup};

use crate::discovery::AddressOptions;
use crate::ownership::reject_other_owner;
use crate::repository_options::KeyOption;
use crate::runtime::StopSignals;

#[derive(Args)]
pub struct Options {
    /// A directory, or s3://BUCKET/PREFIX with the AWS_* environment variables.
    #[arg(long, env = "WAYBILL_REPOSITORY", value_name = "LOCATION")]
    repository: String,
    #[command(flatten)]
    key: KeyOption,
    /// Keep archiving the log and taking checkpoints until SIGINT or SIGTERM.
    #[arg(long)]
    continuous: bool,
    /// The longest time for which a commit waits for its upload.
    #[arg(long, value_name = "DURATION", default_value = "1s", value_parser = parse_interval)]
    log_interval: Duration,
    /// The time between two checkpoints of a continuous backup.
    #[arg(long, value_name = "DURATION", default_value = "1h", value_parser = parse_interval)]
    checkpoint_interval: Duration,
    /// Remove all but the newest COUNT checkpoints, and the log before them [default: keep everything]
    #[arg(long, value_name = "COUNT")]
    keep_checkpoints: Option<NonZeroUsize>,
    /// Remove what no restore of a time within this period needs, unless --keep-checkpoints keeps it.
    #[arg(long, value_name = "DURATION", value_parser = parse_interval)]
    keep_time: Option<Duration>,
    /// Read each object that the end of the backup needs again once in this time. 0s reads all now.
    #[arg(long, value_name = "DURATION", default_value = "30d", value_parser = parse_interval)]
    audit_period: Duration,
    /// Succeed also if no node still has the log since the previous backup.
    #[arg(long)]
    allow_gaps: bool,
    /// Exit with status 1 once --continuous has archived nothing for this long beyond --log-interval.
    #[arg(long, value_name = "DURATION", default_value = "15m", value_parser = parse_interval)]
    stall_timeout: Duration,
    /// Where table files are verified before their upload [default: the temporary directory]
    #[arg(long = "spool-dir", value_name = "DIR")]
    spool_directory: Option<PathBuf>,
    #[command(flatten)]
    nodes: AddressOptions,
}

pub async fn run(options: Options) -> Result<ExitCode> {
    // The object store creates its files with the default mode.
    umask(Mode::RWXG | Mode::RWXO);
    reject_other_owner(options.repository.as_ref(), "database")?;
    let (sources, rediscover_nodes) = options.nodes.watch_sources().await?;
    let repository = Repository::create(
        &options.repository,
        options.key.encryption_key_file.as_deref(),
    )
    .await?;
    let rediscovery = async {
        // The backup itself retries or reports a failure of this read.
        let database_id = repository.read_database_id().await.ok().flatten();
        rediscover_nodes(database_id.map(|id| id.to_string())).await;
    };
    let settings = BackupOptions {
        is_continuous: options.continuous,
        log_interval: options.log_interval,
        checkpoint_interval: options.checkpoint_interval,
        retention: Retention {
            checkpoint_count: options.keep_checkpoints,
            time: options.keep_time,
        },
        audit_period: options.audit_period,
        allows_gaps: options.allow_gaps,
        stall_timeout: options.stall_timeout,
        spool_directory: options.spool_directory.unwrap_or_else(std::env::temp_dir),
    };
    let (stop_sender, is_stopped) = watch::channel(false);
    let mut signals = StopSignals::install()?;
    let handle_signals = async {
        signals.wait_for_signal().await;
        stop_sender.send_replace(true);
        signals.wait_for_signal().await;
    };
    let report = tokio::select! {
        result = run_backup(&repository, sources, &settings, is_stopped) => result?,
        report = rediscovery.then(|()| std::future::pending()) => report,
        () = handle_signals => bail!("interrupted before the backup was verified"),
    };
    writeln!(io::stdout(), "{report}")?;
    if let Some(gap) = report.gap {
        bail!(
            "{gap}; the states before and after it can be restored; raise --log-retention-time on \
             the nodes, or pass --allow-gaps"
        );
    }
    Ok(ExitCode::SUCCESS)
}

/// `serve --checkpoint-interval` is a size, and `humantime` would read `256M` as months.
fn parse_interval(text: &str) -> Result<Duration> {
    ensure!(
        !text.trim_end().ends_with('M'),
        "the unit M is ambiguous; expected a duration such as 30min or 1h"
    );
    waybill_server::parse_duration(text).map_err(anyhow::Error::msg)
}
