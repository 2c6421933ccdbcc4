//! `waybill serve`

use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use tokio::runtime::Runtime;
use waybill_backup::{Repository, RepositoryArchive, StartingFollower};
use waybill_client::Connector;
use waybill_engine::DatabaseOptions;
pub use waybill_server::ServeOptions as Options;
use waybill_server::ServerHooks;
use waybill_vfs::OsFileSystem;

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
    // Cancels the purge that the allocator has scheduled with its default delay. The first thread to exit
    // would run it.
    release_free_heap();
    reject_other_owner(&options.data_dir, "node")?;
    logging::start_writer_thread()?;
    let hooks = ServerHooks {
        release_free_heap,
        prepare_directory: catch_up_from_repository,
        create_log_archive: |options, connector| {
            Some(Arc::new(RepositoryArchive {
                location: options.repository.clone()?,
                key_file: options.encryption_key_file.clone(),
                connector: connector.clone(),
            }))
        },
        reload_options: crate::settings::reload_options,
        check_creation: check_repository_is_empty,
    };
    waybill_server::run_server(options, hooks)?;
    logging::wait_for_queued_lines();
    Ok(ExitCode::SUCCESS)
}

/// After a failure, the follower depends on its upstream alone.
fn catch_up_from_repository(
    options: &Options,
    database_options: &DatabaseOptions,
    connector: &Connector,
) {
    let (Some(location), Some(upstream_address)) = (&options.repository, &options.follow) else {
        return;
    };
    let follower = StartingFollower {
        file_system: Arc::new(OsFileSystem),
        directory: &options.data_dir,
        upstream_address,
        connector,
        options: database_options,
    };
    let catch_up = || {
        Runtime::new()?
            .block_on(follower.catch_up(location, options.encryption_key_file.as_deref()))
    };
    if let Err(error) = catch_up() {
        tracing::warn!("starting without --repository: {error:#}");
    }
}

fn check_repository_is_empty(options: &Options) -> Result<()> {
    let Some(location) = &options.repository else {
        return Ok(());
    };
    let key_file = options.encryption_key_file.as_deref();
    let read = async {
        Repository::open(location, key_file)
            .await?
            .read_database_id()
            .await
    };
    let database_id = (Runtime::new()?.block_on(read)).context("--repository cannot be read")?;
    ensure!(
        database_id.is_none(),
        "--repository has a backup; restore it into the directory of one peer"
    );
    Ok(())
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
