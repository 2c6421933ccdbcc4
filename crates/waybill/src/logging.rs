//! Structured logs on standard error.

use std::io::{self, IsTerminal};

use clap::{Args, ValueEnum};
use tracing::level_filters::LevelFilter;

#[derive(Args)]
#[group(id = "logging")]
#[command(next_help_heading = "Logging")]
pub struct Options {
    /// The least severe level to log: error, warn, info, debug, trace or off.
    #[arg(long, global = true, env = "WAYBILL_LOG_LEVEL")]
    #[arg(default_value = "info", value_name = "LEVEL")]
    log_level: LevelFilter,
    /// The format of log lines.
    #[arg(long, global = true, env = "WAYBILL_LOG_FORMAT")]
    #[arg(default_value = "text", value_name = "FORMAT")]
    log_format: Format,
}

#[derive(Clone, Copy, ValueEnum)]
enum Format {
    Text,
    Json,
}

pub fn install_subscriber(options: &Options) {
    let builder = tracing_subscriber::fmt()
        .with_writer(io::stderr)
        .with_max_level(options.log_level)
        .with_target(false)
        // The subscriber would report a failed write with `eprintln!`, which then panics.
        .log_internal_errors(false);
    match options.log_format {
        Format::Text => builder.with_ansi(io::stderr().is_terminal()).init(),
        Format::Json => builder.json().flatten_event(true).init(),
    }
}
