//! `waybill repair`

use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::Result;
use clap::Args;
use waybill_backup::{RepairOptions, repair_node};
use waybill_vfs::{OsFileSystem, SharedFileSystem};

use crate::discovery::AddressOptions;
use crate::ownership::reject_other_owner;

#[derive(Args)]
pub struct Options {
    /// The directory of the stopped node.
    #[arg(long = "data-dir", env = "WAYBILL_DATA_DIR", value_name = "DIR")]
    data_directory: PathBuf,
    /// Set a follower's data aside, so that it seeds itself at its next start.
    #[arg(long)]
    reseed: bool,
    /// Repair a primary whose witness is lost, although nothing proves where its log ended, and
    /// give up damaged log before the checkpoint that no node has.
    #[arg(long)]
    accept_data_loss: bool,
    #[command(flatten)]
    nodes: AddressOptions,
}

pub async fn run(options: Options) -> Result<ExitCode> {
    reject_other_owner(&options.data_directory, "node")?;
    let sources = options.nodes.discover_sources().await?;
    let settings = RepairOptions {
        reseeds: options.reseed,
        accepts_data_loss: options.accept_data_loss,
        discovers_followers: options.nodes.is_discovery_enabled(),
    };
    let file_system: SharedFileSystem = Arc::new(OsFileSystem);
    let report = repair_node(&file_system, &options.data_directory, &sources, settings).await?;
    writeln!(io::stdout(), "{report}")?;
    Ok(ExitCode::SUCCESS)
}
