//! `waybill promote`

use std::io::{self, Write};
use std::process::ExitCode;

use anyhow::Result;
use clap::Args;
use waybill_client::Command;
use waybill_net::parse_address;

use crate::discovery::CredentialOptions;
use crate::request::execute_cluster_command;

#[derive(Args)]
pub struct Options {
    /// The node that becomes the primary.
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
    address: String,
    /// Proceed although an acknowledged commit may be lost.
    #[arg(long)]
    accept_data_loss: bool,
    /// Proceed without a majority, and take the votes of the nodes that do not answer. Stop those permanently
    /// first, or they can have a primary of their own.
    #[arg(long, requires = "accept_data_loss")]
    without_majority: bool,
    #[command(flatten)]
    credentials: CredentialOptions,
}

pub async fn run(options: Options) -> Result<ExitCode> {
    let mut command = Command::new("CLUSTER.PROMOTE");
    for (is_set, keyword) in [
        (options.accept_data_loss, "ACCEPTLOSS"),
        (options.without_majority, "NOMAJORITY"),
    ] {
        if is_set {
            command.add(keyword);
        }
    }
    let (address, connector) = (&options.address, options.credentials.load_connector()?);
    options
        .credentials
        .check_node_name(address, &connector)
        .await?;
    let [term, lsn, may_lose_commits] = execute_cluster_command(address, &connector, &command)
        .await?
        .into_tuple()?;
    let (term, lsn) = (term.into_u64()?, lsn.into_u64()?);
    let outcome = match may_lose_commits.into_u64()? {
        0 => format!("no acknowledged commit is lost; the epoch starts at LSN {lsn}"),
        _ => format!("acknowledged commits may be lost; the LSNs jump to {lsn}"),
    };
    writeln!(
        io::stdout(),
        "{address} is the primary of term {term}: {outcome}"
    )?;
    Ok(ExitCode::SUCCESS)
}
