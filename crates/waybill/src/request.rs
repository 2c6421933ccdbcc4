//! Requests to one node, each on a new connection and never resent.

use std::time::Duration;

use anyhow::{Context, Result};
use waybill_client::{Command, Connection, Connector, Info, Value};

const INFO_TIMEOUT: Duration = Duration::from_secs(5);
/// The node times out sooner, unless it is still fetching a log.
const CLUSTER_COMMAND_TIMEOUT: Duration = Duration::from_secs(120);

pub async fn fetch_info(address: &str, connector: &Connector) -> Result<Info> {
    Ok(run_request(address, connector, INFO_TIMEOUT, Connection::get_info).await??)
}

/// Sends a command that the node answers at once.
pub async fn fetch_reply(address: &str, connector: &Connector, command: &Command) -> Result<Value> {
    let execute = async |connection: &Connection| connection.execute_command(command).await;
    Ok(run_request(address, connector, INFO_TIMEOUT, execute).await??)
}

/// Sends a `CLUSTER.*` command.
pub async fn execute_cluster_command(
    address: &str,
    connector: &Connector,
    command: &Command,
) -> Result<Value> {
    let execute = async |connection: &Connection| connection.execute_command(command).await;
    let result = run_request(address, connector, CLUSTER_COMMAND_TIMEOUT, execute).await;
    Ok(result.context("the outcome is unknown; check `waybill status`")??)
}

/// The outer error is the timeout.
async fn run_request<T>(
    address: &str,
    connector: &Connector,
    timeout: Duration,
    request: impl AsyncFnOnce(&Connection) -> waybill_client::Result<T>,
) -> Result<waybill_client::Result<T>> {
    let run = async { request(&Connection::connect_with(address, connector).await?).await };
    let result = tokio::time::timeout(timeout, run).await.ok();
    result.with_context(|| format!("{address} did not answer within {timeout:?}"))
}
