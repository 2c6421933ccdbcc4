//! `waybill completions`

use std::io::{self, Write};
use std::process::ExitCode;

use anyhow::Result;
use clap::Args;
use clap_complete::Shell;

use crate::settings::build_command;

#[derive(Args)]
pub struct Options {
    /// The shell that will load the script.
    shell: Shell,
}

pub fn run(options: Options) -> Result<ExitCode> {
    // `generate` panics if a write fails, so it must not write to a pipe itself.
    let mut script = Vec::new();
    clap_complete::generate(options.shell, &mut build_command(), "waybill", &mut script);
    io::stdout().write_all(&script)?;
    Ok(ExitCode::SUCCESS)
}
