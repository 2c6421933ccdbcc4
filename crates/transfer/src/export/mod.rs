//! Writes tables as of one snapshot. The caller's task fetches pages while a thread writes them.

mod destination;
mod rows;

use std::fmt;
use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use flate2::Compression;
use flate2::write::GzEncoder;
use tokio::sync::mpsc;
use waybill_client::{Client, ErrorCode, Lsn, Query, Row, Scan, Snapshot, TableDefinition};

use self::destination::Destination;
use self::rows::{CsvOptions, RowWriter};
use crate::job::{Job, KeyOptions, plan_jobs};
use crate::{Format, STANDARD_STREAM, get_content_extension, has_gzip_extension};

const QUEUE_CAPACITY: usize = 2;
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
    #[command(flatten)]
    keys: KeyOptions,
    /// Export only the rows whose key starts with this text.
    #[arg(long, value_name = "TEXT")]
    prefix: Option<String>,
    /// The format. [default: from the file's extension, or csv]
    #[arg(long)]
    format: Option<Format>,
    #[command(flatten)]
    csv: CsvOptions,
}

impl ExportOptions {
    /// Returns whether rows go to standard output, a pipe or a device instead of a file.
    pub fn has_stream(&self) -> bool {
        let mut other_files = self.other_pairs.iter().skip(1).step_by(2).map(Path::new);
        destination::is_stream(&self.file) || other_files.any(destination::is_stream)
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
/// number of rows of each page. No file is replaced before all are complete.
pub async fn export_tables(
    client: &Client,
    options: &ExportOptions,
    report_progress: impl Fn(u64),
) -> Result<ExportReport> {
    let (snapshot, tables) = open_snapshot_with_tables(client).await?;
    let result = write_files(&snapshot, &tables, options, &report_progress).await;
    // If this fails, the node releases the snapshot after its timeout.
    let _ = snapshot.close().await;
    result
}

/// A snapshot does not list its tables, so the list must be equal before and after it is opened.
async fn open_snapshot_with_tables(client: &Client) -> Result<(Snapshot, Vec<TableDefinition>)> {
    let mut previous_tables = None;
    loop {
        let snapshot = client.open_snapshot().await?;
        let tables = snapshot.list_tables().await?;
        if previous_tables.as_ref() == Some(&tables) {
            return Ok((snapshot, tables));
        }
        previous_tables = Some(tables);
        snapshot.close().await?;
    }
}

async fn write_files(
    snapshot: &Snapshot,
    tables: &[TableDefinition],
    options: &ExportOptions,
    report_progress: impl Fn(u64),
) -> Result<ExportReport> {
    let first = (&*options.table, &*options.file);
    let jobs = plan_jobs(tables, first, &options.other_pairs, &options.keys)?;
    let describe_file = |job: &Job| format!("cannot write {}", job.file.display());
    let mut row_count = 0;
    let mut complete_files = Vec::new();
    for job in &jobs {
        let format = choose_format(&job.file, options.format)?;
        let (destination, file) =
            Destination::open(&job.file).with_context(|| describe_file(job))?;
        let (page_sender, pages) = mpsc::channel(QUEUE_CAPACITY);
        let writer = tokio::task::spawn_blocking({
            let job = job.clone();
            let csv_options = options.csv;
            move || write_file(&file, format, csv_options, &job, pages).map(|()| file)
        });
        let prefix = options.prefix.as_deref().unwrap_or_default();
        let table = &job.table.name;
        let fetched = fetch_pages(snapshot, table, prefix, page_sender, &report_progress).await;
        let file = writer.await?.with_context(|| describe_file(job))?;
        row_count += fetched?;
        complete_files.push((destination, file));
    }
    for (job, (destination, file)) in jobs.iter().zip(complete_files) {
        (destination.publish(file)).with_context(|| describe_file(job))?;
    }
    Ok(ExportReport {
        lsn: snapshot.get_lsn(),
        row_count,
    })
}

struct Page {
    rows: Vec<Row>,
    is_last: bool,
}

/// If `pages` closes before its last page, the output stays unterminated and the sender has the error.
fn write_file(
    mut file: &File,
    format: Format,
    options: CsvOptions,
    job: &Job,
    mut pages: mpsc::Receiver<Page>,
) -> Result<()> {
    let mut compressor =
        has_gzip_extension(&job.file).then(|| GzEncoder::new(file, Compression::fast()));
    let output: &mut dyn Write = match &mut compressor {
        Some(compressor) => compressor,
        None => &mut file,
    };
    let mut writer = RowWriter::start(output, format, options, job)?;
    loop {
        let Some(page) = pages.blocking_recv() else {
            return Ok(());
        };
        page.rows.iter().try_for_each(|row| writer.write_row(row))?;
        if page.is_last {
            break;
        }
    }
    writer.finish()?;
    compressor.map(GzEncoder::finish).transpose()?;
    Ok(())
}

/// Returns the number of rows. Each page's limit follows from the size of the previous rows.
async fn fetch_pages(
    snapshot: &Snapshot,
    table: &str,
    prefix: &str,
    page_sender: mpsc::Sender<Page>,
    report_progress: impl Fn(u64),
) -> Result<u64> {
    let mut row_count = 0;
    let mut limit = 1;
    let mut last_key = None;
    loop {
        let mut scan = Scan::new(table, limit).with_prefix(prefix);
        if let Some(key) = &last_key {
            scan = scan.start_after(key);
        }
        let rows: Vec<Row> = match snapshot.read(&[Query::scan(&scan)]).await {
            // Larger rows than before can exceed the limit of a reply. One row never does.
            Err(error) if error.get_code() == Some(ErrorCode::Invalid) && limit > 1 => {
                limit = 1;
                continue;
            }
            reply => reply?.take_rows(0)?,
        };
        let is_last = rows.len() < limit;
        let page_bytes: usize = rows.iter().map(get_row_size).sum();
        limit = (limit * PAGE_BYTES / page_bytes.max(1)).clamp(1, MAX_PAGE_ROW_COUNT);
        last_key = rows.last().map(|row| row.key.clone());
        row_count += rows.len() as u64;
        report_progress(rows.len() as u64);
        page_sender.send(Page { rows, is_last }).await?;
        if is_last {
            return Ok(row_count);
        }
    }
}

fn get_row_size(row: &Row) -> usize {
    let columns = row.columns.iter();
    let columns = columns.map(|(name, value)| name.len() + value.len());
    row.key.len() + columns.sum::<usize>()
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
