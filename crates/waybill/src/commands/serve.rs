//! `waybill serve`

use std::process::ExitCode;

use anyhow::Result;
pub use waybill_server::ServeOptions as Options;

use crate::logging;
use crate::ownership::reject_other_owner;

/// `mi_option_purge_delay`, for which the bindings have no constant.
const PURGE_DELAY_OPTION: libmimalloc_sys::mi_option_t = 15;
/// Far longer than the interval at which the server calls [`release_free_heap`]. Otherwise the
/// allocator releases memory on whichever thread it runs, which stalls the commit path for up to
/// 20 ms each second. See `journal/page-faults.md`.
const PURGE_DELAY_MS: std::ffi::c_long = 3_600_000;

pub fn run(options: Options) -> Result<ExitCode> {
    // SAFETY: options are not synchronized, and no other thread has been started yet.
    unsafe { libmimalloc_sys::mi_option_set(PURGE_DELAY_OPTION, PURGE_DELAY_MS) };
    reject_other_owner(&options.data_dir, "node")?;
    logging::start_writer_thread()?;
    waybill_server::run_server(options, release_free_heap)?;
    logging::wait_for_queued_lines();
    Ok(ExitCode::SUCCESS)
}

fn release_free_heap() {
    // SAFETY: the call has no preconditions, and affects only memory that is free.
    unsafe { libmimalloc_sys::mi_collect(true) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn purge_delay_option_has_documented_default() {
        // SAFETY: no test sets an option.
        let delay_ms = unsafe { libmimalloc_sys::mi_option_get(PURGE_DELAY_OPTION) };
        assert_eq!(delay_ms, 1000, "the allocator has renumbered its options");
    }
}
