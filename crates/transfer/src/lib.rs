//! Imports and exports one table as CSV or JSON Lines.
//!
//! Invariants:
//! - An import is one transaction, and the same file is applied to a table at most once.
//! - An export is one snapshot, and importing it reproduces every key and value.
//! - Input with more than one plausible meaning is refused with its line and column.

mod export;
mod import;
mod notation;

use std::path::Path;

use anyhow::{Context, Result};
use waybill_client::{Client, TableDefinition};

pub use export::{ExportOptions, ExportReport, export_table};
pub use import::{ImportOptions, ImportReport, import_file};
pub use notation::format_text;

/// The file name that stands for standard input or standard output.
const STANDARD_STREAM: &str = "-";

/// The format of a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
enum Format {
    /// Comma-separated values with a header.
    Csv,
    /// Tab-separated values with a header, quoted as in CSV.
    Tsv,
    /// One JSON object per line.
    Jsonl,
}

impl Format {
    fn from_extension(path: &Path) -> Option<Self> {
        match &*path.extension()?.to_str()?.to_ascii_lowercase() {
            "csv" => Some(Self::Csv),
            "tsv" => Some(Self::Tsv),
            "jsonl" | "ndjson" | "json" => Some(Self::Jsonl),
            _ => None,
        }
    }
}

async fn find_table(client: &Client, name: &str) -> Result<TableDefinition> {
    let tables = client.list_tables().await?;
    let table = tables.iter().find(|table| table.name == name).cloned();
    table.with_context(|| {
        let names: Vec<_> = tables.iter().map(|table| &table.name).collect();
        format!("no such table {name:?}; the tables are {names:?}, and TABLE.CREATE adds one")
    })
}

/// Returns the default name of the field that holds the key: `key`, with as many leading
/// underscores as make it differ from every column.
fn choose_key_name(table: &TableDefinition) -> String {
    let mut key_name = "key".to_owned();
    while table.columns.iter().any(|(name, _)| *name == key_name) {
        key_name.insert(0, '_');
    }
    key_name
}
