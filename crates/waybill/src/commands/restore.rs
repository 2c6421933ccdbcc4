//! `waybill restore`

use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::Result;
use clap::Args;
use waybill_backup::{Repository, RestoreTarget, restore_database};
use waybill_vfs::{OsFileSystem, SharedFileSystem};

use crate::repository_options::{KeyOption, get_replay_options, parse_time};
use crate::supervisor::reject_cluster_directory;

#[derive(Args)]
pub struct Options {
    /// A directory, or s3://BUCKET/PREFIX with the AWS_* environment variables.
    #[arg(long, env = "WAYBILL_REPOSITORY", value_name = "LOCATION")]
    repository: String,
    #[command(flatten)]
    key: KeyOption,
    /// The directory of the new primary. It must not hold a database.
    #[arg(long = "data-dir", env = "WAYBILL_DATA_DIR", value_name = "DIR")]
    #[arg(required_unless_present = "list")]
    data_directory: Option<PathBuf>,
    /// Restore the last commit at or below this LSN [default: the end of the backup]
    #[arg(long, group = "target")]
    lsn: Option<u64>,
    /// Restore the state at this RFC 3339 time, such as 2027-01-08T06:00:00Z or 2027-01-08T07:00:00+01:00.
    #[arg(long, group = "target", value_parser = parse_time)]
    time: Option<SystemTime>,
    /// Only print the ranges that can be restored.
    #[arg(long, group = "target")]
    list: bool,
}

pub async fn run(options: Options) -> Result<ExitCode> {
    let repository = Repository::open(
        &options.repository,
        options.key.encryption_key_file.as_deref(),
    )
    .await?;
    let Some(directory) = options.data_directory.filter(|_| !options.list) else {
        for range in repository.list_ranges().await? {
            writeln!(io::stdout(), "{range}")?;
        }
        return Ok(ExitCode::SUCCESS);
    };
    reject_cluster_directory(&directory)?;
    let target = RestoreTarget::new(options.lsn, options.time);
    let file_system: SharedFileSystem = Arc::new(OsFileSystem);
    let settings = get_replay_options();
    let report = restore_database(&repository, target, &file_system, &directory, settings).await?;
    writeln!(io::stdout(), "{report}")?;
    Ok(ExitCode::SUCCESS)
}
