//! `waybill status`

use std::io::{self, Write};
use std::process::ExitCode;

use anyhow::{Result, ensure};
use clap::Args;
use serde_json::{Map, Value};
use waybill_client::Info;

use crate::discovery::{AddressOptions, DiscoveredNode};
use crate::durability::Durability;
use crate::table::print_table;

#[derive(Args)]
pub struct Options {
    #[command(flatten)]
    nodes: AddressOptions,
    /// Print all INFO fields, as one JSON object per node.
    #[arg(long)]
    json: bool,
}

pub async fn run(options: Options) -> Result<ExitCode> {
    let connector = options.nodes.load_connector()?;
    let nodes = options.nodes.discover_nodes(&connector).await;
    if options.json {
        for node in &nodes {
            writeln!(io::stdout(), "{}", Value::Object(convert_to_json(node)))?;
        }
    } else {
        let header = [
            "ADDRESS",
            "ROLE",
            "STATE",
            "TERM",
            "APPLIED",
            "DURABLE",
            "CHECKPOINT",
            "LAG_MS",
            "DETAIL",
        ];
        print_table(header, &nodes.iter().map(format_row).collect::<Vec<_>>())?;
        let infos = nodes.iter().filter_map(|node| node.info.as_ref().ok());
        let newest = infos.max_by_key(|info| (info.get_u64("term"), info.is_primary()));
        if let Some(durability) = newest.and_then(Durability::parse) {
            writeln!(io::stdout(), "{}", durability.describe())?;
        }
        for node in &nodes {
            for problem in node.info.iter().flat_map(list_problems) {
                writeln!(io::stderr(), "{}: {problem}", node.address)?;
            }
        }
    }
    options.nodes.check_common_database(&nodes)?;
    check_cluster(&nodes)?;
    Ok(ExitCode::SUCCESS)
}

/// Fails unless all `nodes` serve and commits can complete.
fn check_cluster(nodes: &[DiscoveredNode]) -> Result<()> {
    let answers = nodes.iter().filter_map(|node| node.info.as_ref().ok());
    let serving: Vec<&Info> = answers.filter(|info| info.is_serving()).collect();
    let count_nodes = |name, value| {
        let has_value = |info: &&&Info| info.get(name) == Some(value);
        serving.iter().filter(has_value).count()
    };
    let (serving_count, node_count) = (serving.len(), nodes.len());
    ensure!(
        serving_count == node_count,
        "{serving_count} of {node_count} nodes are serving"
    );
    let failing_count = count_nodes("health", "failing");
    ensure!(
        failing_count == 0,
        "{failing_count} of {node_count} nodes are failing"
    );
    let primary_count = count_nodes("role", "primary");
    ensure!(primary_count <= 1, "{primary_count} nodes are primaries");
    // With --no-discovery, the primary need not be among the nodes.
    ensure!(
        primary_count == 1 || count_nodes("upstream_address", "") == 0,
        "no primary was found"
    );
    Ok(())
}

/// Returns the reasons for the node's health, the most severe first.
fn list_problems(info: &Info) -> impl Iterator<Item = &str> {
    (0..).map_while(|index| info.get(&format!("problem{index}")))
}

fn format_row(node: &DiscoveredNode) -> [String; 9] {
    let get_field = |name| {
        let value = node.info.as_ref().ok().and_then(|info| info.get(name));
        value.filter(|value| !value.is_empty()).map(str::to_owned)
    };
    let get_cell = |name| get_field(name).unwrap_or_else(|| "-".to_owned());
    let failure = node.info.as_ref().err().map(ToString::to_string);
    let cause = ["last_error", "progress"].into_iter().find_map(get_field);
    let detail = failure.or(match (get_field("problem0"), cause) {
        (Some(problem), Some(cause)) if !problem.contains(&cause) => {
            Some(format!("{problem}; {cause}"))
        }
        (problem, cause) => cause.or(problem),
    });
    [
        node.address.clone(),
        get_cell("role"),
        get_field("state").unwrap_or_else(|| "unreachable".to_owned()),
        get_cell("term"),
        get_cell("applied_lsn"),
        get_cell("durable_lsn"),
        get_cell("checkpoint_lsn"),
        match get_cell("lag_ms") {
            lag_ms if lag_ms == u32::MAX.to_string() => "unknown".to_owned(),
            lag_ms => lag_ms,
        },
        detail.unwrap_or_default(),
    ]
}

fn convert_to_json(node: &DiscoveredNode) -> Map<String, Value> {
    let mut object = Map::new();
    let mut add_field = |name: &str, value: Value| object.insert(name.to_owned(), value);
    match &node.info {
        Ok(info) => {
            for (name, text) in info.iter() {
                // A hexadecimal id can consist of decimal digits by chance.
                let number = text.parse::<u64>().ok().filter(|_| !name.ends_with("_id"));
                add_field(name, number.map_or(text.into(), Value::from));
            }
        }
        Err(error) => {
            add_field("state", "unreachable".into());
            add_field("last_error", error.to_string().into());
        }
    }
    add_field("address", node.address.as_str().into());
    object
}
