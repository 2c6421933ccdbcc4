//! `waybill verify`

use std::io::{self, Write};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use clap::Args;

use crate::differences::describe_differences;
use crate::digests::collect_digests;
use crate::discovery::AddressOptions;
use crate::exit_status::CORRUPTION;
use crate::table::print_table;

#[derive(Args)]
pub struct Options {
    #[command(flatten)]
    nodes: AddressOptions,
    /// How long to wait for all nodes to reach one LSN. The hashing itself has no time limit.
    #[arg(long, value_name = "DURATION", default_value = "60s", value_parser = waybill_server::parse_duration)]
    timeout: Duration,
}

pub async fn run(options: Options) -> Result<ExitCode> {
    let connector = options.nodes.load_connector()?;
    let nodes = options.nodes.discover_nodes(&connector).await;
    options.nodes.check_common_database(&nodes)?;
    let addresses = nodes
        .into_iter()
        .map(|node| node.info.map(|_| node.address));
    let addresses = addresses.collect::<Result<Vec<_>>>()?;
    let digests = collect_digests(&addresses, &connector, options.timeout).await?;

    let rows = addresses.iter().zip(&digests.values);
    let rows = rows.map(|(address, digest)| [address.clone(), digest.clone()]);
    print_table(["ADDRESS", "DIGEST"], &rows.collect::<Vec<_>>())?;
    let (node_count, lsn) = (addresses.len(), digests.lsn);
    if !digests.are_equal() {
        writeln!(io::stderr(), "error: the nodes differ at LSN {lsn}")?;
        let lines = match describe_differences(&addresses, &connector, options.timeout).await {
            Ok(lines) if lines.is_empty() => {
                vec!["no row differs; compare the definitions of the tables".to_owned()]
            }
            Ok(lines) => lines,
            Err(error) => vec![format!("cannot find the rows that differ: {error:#}")],
        };
        writeln!(io::stderr(), "{}", lines.join("\n"))?;
        return Ok(CORRUPTION.into());
    }
    match node_count {
        1 => writeln!(io::stdout(), "found no other node to compare at LSN {lsn}")?,
        _ => writeln!(
            io::stdout(),
            "{node_count} nodes are identical at LSN {lsn}"
        )?,
    }
    Ok(ExitCode::SUCCESS)
}
