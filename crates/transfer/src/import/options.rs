//! The options of `waybill import`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use encoding_rs::Encoding;

use crate::Format;
use crate::job::KeyOptions;

/// What to import, and how to read it.
#[derive(Clone, Debug, clap::Args)]
pub struct ImportOptions {
    /// The table, which must exist.
    pub(super) table: String,
    /// The file, which may be compressed with gzip, or - for standard input.
    pub(super) file: PathBuf,
    /// More pairs of a table and its file, which are imported in the same transaction.
    #[arg(value_name = "TABLE FILE")]
    pub(super) other_pairs: Vec<String>,
    #[command(flatten)]
    pub(super) keys: KeyOptions,
    /// What a row of the file does to the row with the same key.
    #[arg(long, default_value = "replace")]
    pub(super) if_exists: IfExists,
    /// Import a file again on purpose: it is applied once for each ID, such as a date.
    #[arg(long, value_name = "ID", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    pub(super) run_id: Option<String>,
    /// Report a file as already imported although its receipt, of release 0.1.0, cannot show that the
    /// options were the same. This imports nothing of that file.
    #[arg(long)]
    pub(super) accept_unverified_receipt: bool,
    /// Import nothing unless the files have exactly this many rows together. [default: for each
    /// file, the count in the manifest that an export has written beside it, if any]
    #[arg(long, value_name = "COUNT")]
    pub(super) expect_rows: Option<u64>,
    /// Accept a CSV file whose last row has no line break, although it may be truncated.
    #[arg(long)]
    pub(super) allow_missing_final_newline: bool,
    /// Accept a CSV file with 512 consecutive NUL bytes, although they may have replaced rows.
    #[arg(long)]
    pub(super) allow_nul_runs: bool,
    /// Set the columns that the file omits to null, also in rows that exist.
    #[arg(long, conflicts_with = "if_exists")]
    pub(super) erase_missing_columns: bool,
    /// Skip the fields for which the table has no column.
    #[arg(long)]
    pub(super) ignore_unknown_fields: bool,
    /// Let the last of several rows with the same key win. With --if-exists skip or fill, they must be equal.
    #[arg(long)]
    pub(super) allow_duplicate_keys: bool,
    /// Remove white space around keys and values.
    #[arg(long)]
    pub(super) trim: bool,
    /// A value that means null, such as NULL. An empty CSV cell always does.
    #[arg(long, value_name = "TEXT")]
    pub(super) null: Option<String>,
    /// Take CSV cells as they are: a leading apostrophe is data, and "" is empty text.
    #[arg(long)]
    pub(super) verbatim: bool,
    /// The meaning of a quote at the start of a cell. [default: csv, but a quote that could be
    /// data is refused]
    #[arg(long)]
    pub(super) quoting: Option<Quoting>,
    /// The meaning of a backslash in an unquoted cell. [default: none, but a cell that could be
    /// escaped is refused]
    #[arg(long)]
    pub(super) escapes: Option<Escapes>,
    /// The format. [default: from the file's extension or contents]
    #[arg(long)]
    pub(super) format: Option<Format>,
    /// The encoding of a file without a byte order mark, such as windows-1252. [default: utf-8]
    #[arg(long, value_name = "NAME", value_parser = parse_encoding)]
    pub(super) encoding: Option<&'static Encoding>,
}

fn parse_encoding(name: &str) -> Result<&'static Encoding> {
    Encoding::for_label_no_replacement(name.as_bytes()).context("unknown encoding")
}

/// The meaning of a quote at the start of a cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Quoting {
    /// It encloses the cell's value.
    Csv,
    /// It is part of the value.
    None,
}

/// The meaning of a backslash in an unquoted cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Escapes {
    /// The text format of PostgreSQL's COPY: \N is null, an empty cell is empty text, and quotes are data.
    Postgres,
    /// It is part of the value.
    None,
}

/// What a row of a file does to the row that has its key when the import commits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum IfExists {
    /// It replaces the whole row.
    Replace,
    /// It sets the file's columns, also to null, and keeps the others.
    Merge,
    /// It changes nothing.
    Skip,
    /// It sets only those columns that are null, and creates no row.
    Fill,
    /// Nothing is imported.
    Fail,
}

impl IfExists {
    /// Returns whether an existing value stays, so that the last row of a key cannot win.
    pub fn keeps_values(self) -> bool {
        matches!(self, Self::Skip | Self::Fill)
    }

    /// Returns whether a row keeps the columns that the file omits.
    pub fn is_partial(self) -> bool {
        matches!(self, Self::Merge | Self::Fill)
    }
}
