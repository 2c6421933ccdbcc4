//! Times many request shapes against a real server, checks every answer, and prints one table.
//!
//! ```sh
//! cargo build --release && cargo run --release --example shapes
//! ```
//!
//! Each group of shapes gets a new primary. `journal/shapes.md` has what the table has revealed.

mod commits;
mod connection;
mod connections;
mod deletions;
mod imports;
mod measurement;
mod reads;
mod rows;
mod server;

use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::Parser;
use rustix::process::{Resource, getrlimit, setrlimit};

use crate::server::Server;

type Group = fn(&Server) -> Result<()>;

const GROUPS: &[(&str, Group)] = &[
    ("operation-counts", commits::run_operation_counts),
    ("row-sizes", commits::run_row_sizes),
    ("key-formats", commits::run_key_formats),
    ("contention", commits::run_contention),
    ("many-tables", commits::run_many_tables),
    ("wide-rows", commits::run_wide_rows),
    ("lookups-and-scans", reads::run_lookups_and_scans),
    ("read-options", reads::run_read_options),
    ("deleted-rows", deletions::run_deleted_rows),
    ("range-deletes", deletions::run_range_deletes),
    ("queues", deletions::run_queues),
    ("large-imports", imports::run_large_imports),
    ("small-imports", imports::run_small_imports),
    ("many-connections", connections::run_many_connections),
    ("stalled-clients", connections::run_stalled_clients),
];

/// Times many request shapes against a real server.
#[derive(Parser)]
struct Options {
    /// The groups of shapes to run [default: all].
    #[arg(value_parser = GROUPS.iter().map(|group| group.0).collect::<Vec<_>>())]
    groups: Vec<String>,
    /// The server binary.
    #[arg(long, default_value = "target/release/waybill")]
    waybill: PathBuf,
    /// Where the data directories are created and removed again.
    #[arg(long, default_value = "target")]
    directory: PathBuf,
}

fn main() -> Result<()> {
    let options = Options::parse();
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    setrlimit(Resource::Nofile, limit)?;
    measurement::print_header();
    for (name, run_group) in GROUPS {
        if options.groups.is_empty() || options.groups.iter().any(|group| group == name) {
            let server = Server::start(&options.waybill, &options.directory)?;
            run_group(&server).with_context(|| format!("group {name} failed"))?;
        }
    }
    Ok(())
}
