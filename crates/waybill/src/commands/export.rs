//! `waybill export`

use std::io;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::SystemTime;

use anyhow::{Result, bail};
use clap::Args;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use waybill_backup::{Repository, RestoreTarget, RowSelection};
use waybill_client::Client;
use waybill_transfer::{ExportOptions, export_tables};

use super::import::print_report;
use crate::archived_state::ArchivedState;
use crate::freshness::ReaderOptions;
use crate::repository_options::{KeyOption, parse_time};
use crate::runtime::StopSignals;

const TEMPLATE: &str = "{spinner} {human_pos} rows, {elapsed}";

#[derive(Args)]
pub struct Options {
    #[command(flatten)]
    export: ExportOptions,
    /// Export from this backup instead of a node. Of its table files, it fetches only the selected rows.
    #[arg(long, value_name = "LOCATION")]
    repository: Option<String>,
    #[command(flatten)]
    key: KeyOption,
    /// Export the rows as they were at the last commit at or below this LSN [default: the end of the backup]
    #[arg(long, requires = "repository")]
    lsn: Option<u64>,
    /// Export the rows as they were at this RFC 3339 time.
    #[arg(long, value_parser = parse_time, requires = "repository", conflicts_with = "lsn")]
    time: Option<SystemTime>,
    /// Where the fetched files are kept during the export [default: the temporary directory]
    #[arg(long = "spool-dir", value_name = "DIR", requires = "repository")]
    spool_directory: Option<PathBuf>,
    #[command(flatten)]
    nodes: ReaderOptions,
}

pub async fn run(mut options: Options) -> Result<ExitCode> {
    let Some(location) = &options.repository else {
        return write_tables(&options.nodes.connect_client().await?, &options.export).await;
    };
    let repository = Repository::open(location, options.key.encryption_key_file.as_deref()).await?;
    let target = RestoreTarget::new(options.lsn, options.time);
    let spool_directory = options.spool_directory.unwrap_or_else(std::env::temp_dir);
    let export = async {
        let prefix = options.export.get_prefix().as_bytes();
        let selection = RowSelection::new(options.export.iter_tables(), [prefix]);
        let state = ArchivedState::open(&repository, target, &selection, &spool_directory).await?;
        options.export.archived_lsn = Some(state.commit_lsn);
        write_tables(&state.client, &options.export).await
    };
    // Dropping the export removes the fetched files.
    let mut signals = StopSignals::install()?;
    tokio::select! {
        result = export => return result,
        () = signals.wait_for_signal() => {}
    }
    tracing::error!("interrupted; no file was changed");
    // The runtime would wait for a thread that is blocked on a pipe.
    std::process::exit(1)
}

async fn write_tables(client: &Client, options: &ExportOptions) -> Result<ExitCode> {
    if options.has_stream() {
        let report = export_tables(client, options, |_| {}).await?;
        print_report(io::stderr(), report);
        return Ok(ExitCode::SUCCESS);
    }
    let bar = ProgressBar::no_length()
        .with_style(ProgressStyle::with_template(TEMPLATE)?)
        .with_finish(ProgressFinish::AndClear);
    let report_progress = move |row_count| bar.inc(row_count);
    // Dropping the export removes its temporary files.
    let mut signals = StopSignals::install()?;
    let report = tokio::select! {
        report = export_tables(client, options, report_progress) => report?,
        () = signals.wait_for_signal() => bail!("interrupted; no file was changed"),
    };
    print_report(io::stdout(), report);
    Ok(ExitCode::SUCCESS)
}
