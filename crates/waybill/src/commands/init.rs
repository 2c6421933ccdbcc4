//! `waybill init`

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::Result;
use clap::Args;
use waybill_replication::initialize_node;
use waybill_vfs::{OsFileSystem, SharedFileSystem};
use waybill_wal::DatabaseId;

use crate::supervisor::reject_cluster_directory;

#[derive(Args)]
pub struct Options {
    /// The directory of the new primary. It is created if it does not exist.
    #[arg(long = "data-dir", env = "WAYBILL_DATA_DIR", value_name = "DIR")]
    data_directory: PathBuf,
}

pub fn run(options: Options) -> Result<ExitCode> {
    reject_cluster_directory(&options.data_directory)?;
    let database_id = create_database(&options.data_directory)?;
    let directory = options.data_directory.display();
    writeln!(
        io::stdout(),
        "created database {database_id} in {directory}"
    )?;
    Ok(ExitCode::SUCCESS)
}

pub fn create_database(directory: &Path) -> Result<DatabaseId> {
    let file_system: SharedFileSystem = Arc::new(OsFileSystem);
    Ok(initialize_node(&file_system, directory)?)
}
