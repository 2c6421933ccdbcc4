//! `waybill bench`

use std::process::ExitCode;

use anyhow::Result;
use clap::Args;
use waybill_bench::{BenchOptions, Verdict, run_benchmark};

use crate::discovery::AddressOptions;
use crate::exit_status::{FAILURE, MISSED_LIMITS};

#[derive(Args)]
pub struct Options {
    #[command(flatten)]
    nodes: AddressOptions,
    #[command(flatten)]
    benchmark: BenchOptions,
}

pub async fn run(options: Options) -> Result<ExitCode> {
    let topology = options.nodes.discover_topology().await?;
    Ok(match run_benchmark(&topology, &options.benchmark).await? {
        Verdict::Pass => ExitCode::SUCCESS,
        Verdict::MissedLimits => MISSED_LIMITS.into(),
        Verdict::WrongAnswers => FAILURE.into(),
    })
}
