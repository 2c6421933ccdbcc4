//! `waybill export`

use std::io;
use std::process::ExitCode;

use anyhow::{Result, bail};
use clap::Args;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use waybill_transfer::{ExportOptions, export_tables};

use super::import::print_report;
use crate::freshness::ReaderOptions;
use crate::runtime::StopSignals;

const TEMPLATE: &str = "{spinner} {human_pos} rows, {elapsed}";

#[derive(Args)]
pub struct Options {
    #[command(flatten)]
    export: ExportOptions,
    #[command(flatten)]
    nodes: ReaderOptions,
}

pub async fn run(options: Options) -> Result<ExitCode> {
    let client = options.nodes.connect_client().await?;
    if options.export.has_stream() {
        let report = export_tables(&client, &options.export, |_| {}).await?;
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
        report = export_tables(&client, &options.export, report_progress) => report?,
        () = signals.wait_for_signal() => bail!("interrupted; no file was changed"),
    };
    print_report(io::stdout(), report);
    Ok(ExitCode::SUCCESS)
}
