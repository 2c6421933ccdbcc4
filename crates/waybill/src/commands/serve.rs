//! `waybill serve`

use std::process::ExitCode;

use anyhow::Result;
pub use waybill_server::ServeOptions as Options;

pub fn run(options: Options) -> Result<ExitCode> {
    waybill_server::run_server(options, release_free_heap)?;
    Ok(ExitCode::SUCCESS)
}

fn release_free_heap() {
    // SAFETY: the call has no preconditions, and affects only memory that is free.
    unsafe { libmimalloc_sys::mi_collect(true) }
}
