//! Imports and exports tables as CSV, JSON Lines or Parquet.
//!
//! Invariants:
//! - An import is one transaction, and each file is applied at most once for each run id.
//! - An export is one snapshot, and importing it reproduces every key and value.
//! - Input with more than one plausible meaning is refused with its line and column.

mod ambiguity;
mod export;
mod import;
mod job;
mod manifest;
mod notation;
mod overload;
mod postgres_text;
mod typed_cells;
mod values;

use std::path::Path;

pub use export::{ExportOptions, ExportReport, export_tables, read_next_page};
pub use import::{IfExists, ImportOptions, ImportReport, import_files, install_parquet_panic_hook};
pub use notation::{write_json_string, write_json_text};
pub use overload::ignore_memory_refusal;
pub use values::FieldValue;

/// The file name that stands for standard input or standard output.
const STANDARD_STREAM: &str = "-";

/// The field in which an export writes the version of each row. An import ignores it.
const VERSION_FIELD: &str = "waybill_version";

/// The format of a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
enum Format {
    /// Comma-separated values with a header.
    Csv,
    /// Tab-separated values with a header, quoted as in CSV.
    Tsv,
    /// One JSON object per line.
    Jsonl,
    /// Apache Parquet, with typed columns.
    Parquet,
}

impl Format {
    fn from_extension(path: &Path) -> Option<Self> {
        match &*get_content_extension(path)? {
            "csv" => Some(Self::Csv),
            "tsv" => Some(Self::Tsv),
            "jsonl" | "ndjson" | "json" => Some(Self::Jsonl),
            "parquet" => Some(Self::Parquet),
            _ => None,
        }
    }
}

fn has_gzip_extension(path: &Path) -> bool {
    (path.extension()).is_some_and(|extension| extension.eq_ignore_ascii_case("gz"))
}

/// Returns the extension in lower case, or the one before `.gz`.
fn get_content_extension(path: &Path) -> Option<String> {
    let name = if has_gzip_extension(path) {
        Path::new(path.file_stem()?)
    } else {
        path
    };
    Some(name.extension()?.to_str()?.to_ascii_lowercase())
}
