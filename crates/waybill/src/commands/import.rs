//! `waybill import`

use std::fmt::Display;
use std::io::{self, Write};
use std::process::ExitCode;

use anyhow::Result;
use clap::Args;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use waybill_transfer::{ImportOptions, import_files, install_parquet_panic_hook};

use crate::discovery::AddressOptions;
use crate::exit_status::{FAILURE, report_error};

const FILE_TEMPLATE: &str = "{wide_bar} {bytes} of {total_bytes}, {bytes_per_sec}, {eta} left";
const PIPE_TEMPLATE: &str = "{spinner} {bytes}, {bytes_per_sec}";

#[derive(Args)]
pub struct Options {
    #[command(flatten)]
    import: ImportOptions,
    #[command(flatten)]
    nodes: AddressOptions,
}

pub async fn run(options: Options) -> Result<ExitCode> {
    install_parquet_panic_hook(|error| {
        report_error(error);
        std::process::exit(FAILURE.into())
    });
    let client = options.nodes.connect_client().await?;
    let file_style = ProgressStyle::with_template(FILE_TEMPLATE)?;
    let bar = ProgressBar::no_length()
        .with_style(ProgressStyle::with_template(PIPE_TEMPLATE)?)
        .with_finish(ProgressFinish::AndClear);
    let report_progress = move |offset, length: Option<u64>| {
        if let Some(length) = length.filter(|_| bar.length().is_none()) {
            bar.set_length(length);
            bar.set_style(file_style.clone());
        }
        bar.set_position(offset);
    };
    let report = import_files(&client, &options.import, report_progress).await?;
    for (file, lsn) in &report.skipped_files {
        tracing::warn!(
            "skipped {}, which was already imported at LSN {lsn}",
            file.display()
        );
    }
    print_report(io::stdout(), report);
    Ok(ExitCode::SUCCESS)
}

/// Only logs a failure, because exit status 1 means that an import or export has changed nothing.
pub fn print_report(mut output: impl Write, report: impl Display) {
    if let Err(error) = writeln!(output, "{report}") {
        tracing::warn!("{report}, but cannot print that: {error}");
    }
}
