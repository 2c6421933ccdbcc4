//! Writes tables as of one snapshot.

mod chunks;
mod destination;
mod directory;
mod fields;
mod lock;
mod outputs;
mod pages;
mod parallel_scan;
mod parquet_file;
mod rows;

use std::fmt;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use waybill_client::{Client, Lsn, RowPage, Snapshot, TableDefinition};

use self::chunks::{ChunkEncoder, ChunkWriter};
use self::fields::RowFields;
use self::outputs::Outputs;
pub use self::pages::read_next_page;
use self::pages::{PageSource, Parts};
use self::parallel_scan::ParallelScan;
use self::parquet_file::{ParquetEncoder, ROW_GROUP_BYTES};
use self::rows::{CsvOptions, RowFormatter};
use crate::job::{Job, KeyOptions, plan_jobs};
use crate::manifest::Manifest;
use crate::{Format, STANDARD_STREAM, get_content_extension, has_gzip_extension};

/// CSV under such a name would be a file that its program cannot open.
const BINARY_EXTENSIONS: [&str; 7] = ["bz2", "ods", "xls", "xlsx", "xz", "zip", "zst"];

/// What to export, and where.
#[derive(Clone, Debug, clap::Args)]
pub struct ExportOptions {
    /// The table.
    table: String,
    /// The file, which is replaced once the export is complete, or - for standard output. A name
    /// that ends in .gz is compressed.
    #[arg(default_value = STANDARD_STREAM)]
    file: PathBuf,
    /// More pairs of a table and its file, which are exported from the same snapshot.
    #[arg(value_name = "TABLE FILE")]
    other_pairs: Vec<String>,
    /// Write the files into this directory, and replace it as a whole with one rename. It must hold
    /// nothing but an earlier export.
    #[arg(long, value_name = "DIR")]
    output_directory: Option<PathBuf>,
    #[command(flatten)]
    keys: KeyOptions,
    /// Export only the rows whose key starts with this text.
    #[arg(long, value_name = "TEXT")]
    prefix: Option<String>,
    /// The format. [default: from the file's extension, or csv]
    #[arg(long)]
    format: Option<Format>,
    /// Add the field waybill_version, which a copy needs to apply `expire` from the change feed.
    #[arg(long)]
    row_versions: bool,
    /// The number of key ranges that are read at once. Fewer put less load on the node.
    #[arg(long, value_name = "COUNT", default_value_t = 16, value_parser = clap::value_parser!(u8).range(1..=32))]
    connections: u8,
    #[command(flatten)]
    csv: CsvOptions,
    /// The LSN to report instead of the snapshot's, if the node only holds a copy of that state.
    #[arg(skip)]
    pub archived_lsn: Option<Lsn>,
}

impl ExportOptions {
    /// Returns the names of the exported tables.
    pub fn iter_tables(&self) -> impl Iterator<Item = &str> {
        let other_tables = self.other_pairs.iter().step_by(2);
        other_tables.chain([&self.table]).map(String::as_str)
    }

    /// Returns the start of the exported keys.
    pub fn get_prefix(&self) -> &str {
        self.prefix.as_deref().unwrap_or_default()
    }

    /// Returns whether rows go to standard output, a pipe or a device instead of a file.
    pub fn has_stream(&self) -> bool {
        let mut other_files = self.other_pairs.iter().skip(1).step_by(2).map(Path::new);
        self.output_directory.is_none()
            && (destination::is_stream(&self.file) || other_files.any(destination::is_stream))
    }
}

fn choose_format(file: &Path, format: Option<Format>) -> Result<Format> {
    if let Some(format) = format.or(Format::from_extension(file)) {
        ensure!(
            format != Format::Parquet || !has_gzip_extension(file),
            "Parquet is compressed already, and its readers do not open .gz; export to .parquet"
        );
        return Ok(format);
    }
    let extension = get_content_extension(file).unwrap_or_default();
    ensure!(
        !BINARY_EXTENSIONS.contains(&&*extension),
        "cannot write a .{extension} file; export to .parquet, or to .csv, .tsv or .jsonl, each also with .gz"
    );
    Ok(Format::Csv)
}

/// A complete export.
#[derive(Clone, Copy, Debug)]
pub struct ExportReport {
    /// The commit whose state was exported.
    pub lsn: Lsn,
    /// The number of rows.
    pub row_count: u64,
}

impl fmt::Display for ExportReport {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self { lsn, row_count } = self;
        write!(formatter, "exported {row_count} rows at LSN {lsn}")
    }
}

/// Exports tables in a state that reflects the session of `client`. `report_progress` receives the
/// number of rows of each page. No file is replaced before all are complete, or if the future is
/// dropped.
pub async fn export_tables(
    client: &Client,
    options: &ExportOptions,
    report_progress: impl Fn(u64),
) -> Result<ExportReport> {
    let snapshot = client.open_snapshot().await?;
    let result = write_files(&snapshot, options, &report_progress).await;
    // If this fails, the node releases the snapshot after its timeout.
    let _ = snapshot.close().await;
    let (report, outputs) = result?;
    outputs.publish().await?;
    Ok(report)
}

/// Returns the node's tables. Those that `options` name have the columns that they have in `snapshot`.
async fn list_tables(snapshot: &Snapshot, options: &ExportOptions) -> Result<Vec<TableDefinition>> {
    let mut tables = snapshot.list_tables().await?;
    for table in &mut tables {
        if options.iter_tables().any(|name| name == table.name) {
            *table = snapshot.get_schema(&table.name).await?.definition;
        }
    }
    Ok(tables)
}

async fn write_files(
    snapshot: &Snapshot,
    options: &ExportOptions,
    report_progress: impl Fn(u64),
) -> Result<(ExportReport, Outputs)> {
    let first = (&*options.table, &*options.file);
    let tables = list_tables(snapshot, options).await?;
    let jobs = plan_jobs(&tables, first, &options.other_pairs, &options.keys)?;
    let describe_file = |job: &Job| format!("cannot write {}", job.file.display());
    let mut row_count = 0;
    let mut outputs = Outputs::create(options.output_directory.as_deref())?;
    let lsn = options.archived_lsn.unwrap_or(snapshot.get_lsn());
    for job in &jobs {
        let format = choose_format(&job.file, options.format)?;
        let (file, is_stream) =
            (outputs.add_file(&job.file)).with_context(|| describe_file(job))?;
        let fields = RowFields::new(job, format, options.row_versions)?;
        let prefix = options.get_prefix();
        let source = PageSource {
            pages: ParallelScan::new(
                snapshot,
                &job.table.name,
                prefix,
                options.connections.into(),
            ),
            report_progress: &report_progress,
        };
        let sync_file = move |file: &File| if is_stream { Ok(()) } else { file.sync_all() };
        let (fetched, written) = if format == Format::Parquet {
            let encoder = Arc::new(ParquetEncoder::new(fields, &job.table.name, lsn)?);
            let writer = encoder.clone();
            let write_parts = move |parts| {
                Ok(writer
                    .write_file(&file, parts)
                    .map(|()| sync_file(&file))??)
            };
            (source.write_rows(
                ROW_GROUP_BYTES,
                move |pages| encoder.encode_row_group(pages),
                write_parts,
            ))
            .await
        } else {
            let formatter = RowFormatter::new(format, options.csv, fields);
            let encoder = ChunkEncoder {
                terminator: formatter.get_terminator(),
                is_gzip: has_gzip_extension(&job.file),
                is_stream,
            };
            let header = formatter.format_header();
            let write_parts = move |mut parts: Parts<_>| {
                let mut writer = ChunkWriter::start(&file, encoder)?;
                if !header.is_empty() {
                    writer.write_chunk(&encoder.encode_lines(header)?)?;
                }
                parts.try_for_each(|chunk| anyhow::Ok(writer.write_chunk(&chunk?)?))?;
                Ok(sync_file(writer.finish()?)?)
            };
            let encode_part = move |pages: &[RowPage]| {
                Ok(encoder.encode_lines(formatter.format_page(&pages[0])?)?)
            };
            source.write_rows(0, encode_part, write_parts).await
        };
        written.with_context(|| describe_file(job))?;
        let manifest = Manifest {
            table: job.table.name.clone(),
            lsn,
            row_count: fetched?,
        };
        (outputs.add_manifest(&job.file, &manifest)).with_context(|| describe_file(job))?;
        row_count += manifest.row_count;
    }
    Ok((ExportReport { lsn, row_count }, outputs))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unknown_extension_means_csv_unless_it_names_a_binary_format() {
        let choose_format = |file: &str, format| choose_format(file.as_ref(), format).ok();
        assert_eq!(choose_format("rows.txt", None), Some(Format::Csv));
        assert_eq!(choose_format("rows.jsonl.GZ", None), Some(Format::Jsonl));
        assert_eq!(choose_format("rows.csv.zst", None), None);
        assert_eq!(choose_format("rows.XLSX", None), None);
        assert_eq!(
            choose_format("rows.xls", Some(Format::Tsv)),
            Some(Format::Tsv)
        );
    }
}
