//! `waybill serve`

use std::process::ExitCode;

use anyhow::Result;
pub use waybill_server::ServeOptions as Options;

pub fn run(options: Options) -> Result<ExitCode> {
    waybill_server::run_server(options)?;
    Ok(ExitCode::SUCCESS)
}
