//! `waybill promote`

use std::io::{self, Write};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use tokio::time::timeout;
use waybill_client::{Command, Connection, Connector, Value};

use crate::discovery::CredentialOptions;

/// The node gives up sooner, unless it is still fetching a log.
const REPLY_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Args)]
pub struct Options {
    /// The node that becomes the primary.
    #[arg(long, value_name = "HOST:PORT")]
    address: String,
    /// Proceed although an acknowledged commit may be lost.
    #[arg(long)]
    accept_data_loss: bool,
    /// Proceed without a majority, and remove the voters that do not answer. Stop those for good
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
    let [term, lsn, may_lose_commits] = execute_once(address, &connector, &command)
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

/// Sends `command` to `address`, and never resends it.
pub async fn execute_once(
    address: &str,
    connector: &Connector,
    command: &Command,
) -> Result<Value> {
    let execute = async {
        Connection::connect_with(address, connector)
            .await?
            .execute_command(command)
            .await
    };
    let result = timeout(REPLY_TIMEOUT, execute).await.ok();
    Ok(result.with_context(|| {
        format!("{address} did not answer within {REPLY_TIMEOUT:?}; check `waybill status`")
    })??)
}
