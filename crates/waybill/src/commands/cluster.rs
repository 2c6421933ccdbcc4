//! `waybill cluster`

use std::ffi::OsString;
use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::Args;

use crate::exit_status::{CORRUPTION, report_error};
use crate::runtime::StopSignals;
use crate::supervisor::{Cluster, ClusterSettings, SupervisedNode};
use crate::table::print_table;

#[derive(Args)]
pub struct Options {
    /// Holds each node's directory and log file. A new database is created if it has no nodes.
    #[arg(long = "data-dir", value_name = "DIR")]
    data_directory: PathBuf,
    /// The number of followers.
    #[arg(long, default_value_t = 4, value_name = "N")]
    followers: u16,
    /// The primary's port on 127.0.0.1; the followers use the next ones. 0 chooses free ports.
    #[arg(long, default_value_t = 7400, value_name = "PORT")]
    base_port: u16,
    /// The port of the primary's status page and metrics; the followers use the next ones.
    #[arg(long, value_name = "PORT", value_parser = clap::value_parser!(u16).range(1..))]
    http_base_port: Option<u16>,
    /// The memory limit of each node, such as 2GiB. By default, the nodes divide the memory.
    #[arg(long, value_name = "SIZE")]
    memory_limit: Option<OsString>,
    /// The log that each node keeps for followers, such as 512MiB.
    #[arg(long, value_name = "SIZE")]
    log_retention: Option<OsString>,
    /// Further options for every `waybill serve`.
    #[arg(last = true)]
    serve_options: Vec<OsString>,
}

impl Options {
    fn into_settings(self) -> ClusterSettings {
        let mut serve_arguments = self.serve_options;
        let node_count = u32::from(self.followers) + 1;
        serve_arguments.push(format!("--colocated-node-count={node_count}").into());
        for (flag, value) in [
            ("--memory-limit", self.memory_limit),
            ("--log-retention", self.log_retention),
        ] {
            serve_arguments.extend(value.into_iter().flat_map(|value| [flag.into(), value]));
        }
        ClusterSettings {
            directory: self.data_directory,
            follower_count: self.followers,
            base_port: self.base_port,
            http_base_port: self.http_base_port,
            serve_arguments,
            inherits_settings: true,
        }
    }
}

pub async fn run(options: Options) -> Result<ExitCode> {
    let mut signals = StopSignals::install()?;
    let cluster = Cluster::start(&options.into_settings()).await?;
    let result = tokio::select! {
        result = watch_cluster(&cluster) => result,
        () = signals.wait_for_signal() => Ok(()),
    };
    let has_corruption = cluster.stop().await;
    let status = result.map_or_else(|error| report_error(&error), |()| ExitCode::SUCCESS);
    Ok(if has_corruption {
        CORRUPTION.into()
    } else {
        status
    })
}

/// Announces the nodes, and returns only if none is left to supervise.
async fn watch_cluster(cluster: &Cluster) -> Result<()> {
    let format_row = |node: &SupervisedNode| {
        let pid = node.get_pid().map_or("-".to_owned(), |pid| pid.to_string());
        let log_path = node.log_path.display().to_string();
        [node.name.clone(), node.address.clone(), pid, log_path]
    };
    let rows: Vec<_> = cluster.get_nodes().iter().map(format_row).collect();
    print_table(["NODE", "ADDRESS", "PID", "LOG"], &rows)?;
    cluster.wait_until_serving().await?;
    if !cluster.get_primary().has_halted() {
        writeln!(io::stdout(), "cluster is ready; Ctrl-C stops it")?;
    }
    cluster.wait_until_halted().await;
    Ok(())
}
