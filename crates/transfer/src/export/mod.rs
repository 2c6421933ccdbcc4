//! Writes tables as of one snapshot. The caller's task fetches pages, several threads format them,
//! and one writes them in order.

mod chunks;
mod destination;
mod directory;
mod lock;
mod outputs;
mod rows;

use std::fmt;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use tokio::sync::{mpsc, oneshot};
use tokio::task::spawn_blocking;
use waybill_client::{Client, Lsn, PagedScan, RowPage, Scan, Snapshot, TableDefinition};

use self::chunks::{Chunk, ChunkEncoder, ChunkWriter};
use self::outputs::Outputs;
use self::rows::{CsvOptions, RowFormatter};
use crate::job::{Job, KeyOptions, plan_jobs};
use crate::manifest::Manifest;
use crate::{
    Format, STANDARD_STREAM, get_content_extension, has_gzip_extension, ignore_memory_refusal,
};

/// The number of pages that are being formatted, or that wait for the output.
const QUEUE_CAPACITY: usize = 4;
const PAGE_BYTES: usize = 1 << 20;
const MAX_PAGE_ROW_COUNT: usize = 4096;
/// CSV under such a name would be a file that its program cannot open.
const BINARY_EXTENSIONS: [&str; 8] = ["bz2", "ods", "parquet", "xls", "xlsx", "xz", "zip", "zst"];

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
        return Ok(format);
    }
    let extension = get_content_extension(file).unwrap_or_default();
    ensure!(
        !BINARY_EXTENSIONS.contains(&&*extension),
        "cannot write a .{extension} file; export to .csv, .tsv or .jsonl, each also with .gz"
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
        let formatter = Arc::new(RowFormatter::new(
            format,
            options.csv,
            job,
            options.row_versions,
        )?);
        let encoder = ChunkEncoder {
            terminator: formatter.get_terminator(),
            is_gzip: has_gzip_extension(&job.file),
            is_stream,
        };
        let header = formatter.format_header();
        let (part_sender, parts) = mpsc::channel(QUEUE_CAPACITY);
        let writer = spawn_blocking(move || write_file(&file, encoder, header, parts));
        let prefix = options.get_prefix();
        let pages = snapshot.scan_pages(Scan::new(&job.table.name, 1).with_prefix(prefix));
        let encode_page = move |page| Ok(encoder.encode_lines(formatter.format_page(&page)?)?);
        let fetched = fetch_pages(pages, encode_page, part_sender, &report_progress).await;
        writer.await?.with_context(|| describe_file(job))?;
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

enum OutputPart {
    /// A page that is being formatted.
    Chunk(oneshot::Receiver<Result<Chunk>>),
    End,
}

/// If `parts` closes before its end, the output stays unterminated and the sender has the error.
fn write_file(
    file: &File,
    encoder: ChunkEncoder,
    header: Vec<u8>,
    mut parts: mpsc::Receiver<OutputPart>,
) -> Result<()> {
    let mut writer = ChunkWriter::start(file, encoder)?;
    if !header.is_empty() {
        writer.write_chunk(&encoder.encode_lines(header)?)?;
    }
    loop {
        match parts.blocking_recv() {
            Some(OutputPart::Chunk(chunk)) => writer.write_chunk(&chunk.blocking_recv()??)?,
            Some(OutputPart::End) if encoder.is_stream => return Ok(writer.finish().map(drop)?),
            Some(OutputPart::End) => return Ok(writer.finish()?.sync_all()?),
            None => return Ok(()),
        }
    }
}

/// Returns the next page, and sets the limit of the following one from the size of its rows.
pub async fn read_next_page(pages: &mut PagedScan<'_>) -> Result<Option<RowPage>> {
    loop {
        let Some(page) = ignore_memory_refusal(pages.next_encoded_page().await)? else {
            continue;
        };
        if let Some(page) = &page {
            pages.set_limit(
                (page.get_row_count() * PAGE_BYTES / page.get_length())
                    .clamp(1, MAX_PAGE_ROW_COUNT),
            );
        }
        return Ok(page);
    }
}

/// Returns the number of rows.
async fn fetch_pages(
    mut pages: PagedScan<'_>,
    encode_page: impl FnOnce(RowPage) -> Result<Chunk> + Clone + Send + 'static,
    part_sender: mpsc::Sender<OutputPart>,
    report_progress: impl Fn(u64),
) -> Result<u64> {
    let mut total_row_count = 0;
    while let Some(page) = read_next_page(&mut pages).await? {
        let row_count = page.get_row_count();
        total_row_count += row_count as u64;
        report_progress(row_count as u64);
        let (chunk_sender, chunk) = oneshot::channel();
        part_sender.send(OutputPart::Chunk(chunk)).await?;
        let encode_page = encode_page.clone();
        spawn_blocking(move || chunk_sender.send(encode_page(page)));
    }
    part_sender.send(OutputPart::End).await?;
    Ok(total_row_count)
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
