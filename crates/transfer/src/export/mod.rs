//! Writes a table as of one snapshot. The caller's task fetches pages while a thread writes them.

mod destination;
mod rows;

use std::fmt;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use tokio::sync::mpsc;
use waybill_client::{Client, ErrorCode, Lsn, Query, Row, Scan, Snapshot};

use self::destination::Destination;
use crate::{Format, STANDARD_STREAM, find_table};

const QUEUE_CAPACITY: usize = 2;
const PAGE_BYTES: usize = 1 << 20;
const MAX_PAGE_ROW_COUNT: usize = 4096;
/// CSV under such a name would be a file that its program cannot open.
const BINARY_EXTENSIONS: [&str; 9] = [
    "bz2", "gz", "ods", "parquet", "xls", "xlsx", "xz", "zip", "zst",
];

/// What to export, and where.
#[derive(Clone, Debug, clap::Args)]
pub struct ExportOptions {
    /// The table.
    table: String,
    /// The file, which is replaced once the export is complete, or - for standard output.
    #[arg(default_value = STANDARD_STREAM)]
    file: PathBuf,
    /// Export only the rows whose key starts with this text.
    #[arg(long, value_name = "TEXT")]
    prefix: Option<String>,
    /// The format. [default: from the file's extension, or csv]
    #[arg(long)]
    format: Option<Format>,
}

impl ExportOptions {
    /// Returns whether the rows go to standard output, a pipe or a device instead of a file.
    pub fn is_stream(&self) -> bool {
        destination::is_stream(&self.file)
    }

    fn choose_format(&self) -> Result<Format> {
        if let Some(format) = self.format.or(Format::from_extension(&self.file)) {
            return Ok(format);
        }
        let extension = self.file.extension().unwrap_or_default();
        ensure!(
            !BINARY_EXTENSIONS
                .iter()
                .any(|binary| extension.eq_ignore_ascii_case(binary)),
            "cannot write a .{} file; export to .csv, .tsv or .jsonl, or pipe the rows into a \
             compressor",
            extension.display()
        );
        Ok(Format::Csv)
    }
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

/// Exports a table. `report_progress` receives the number of rows read. If the future fails or
/// is dropped, the file is unchanged.
pub async fn export_table(
    client: &Client,
    options: &ExportOptions,
    report_progress: impl Fn(u64),
) -> Result<ExportReport> {
    let table = find_table(client, &options.table).await?;
    let format = options.choose_format()?;
    let describe_file = || format!("cannot write {}", options.file.display());
    let (destination, file) = Destination::open(&options.file).with_context(describe_file)?;

    let snapshot = client.open_snapshot().await?;
    let lsn = snapshot.get_lsn();
    let (page_sender, mut pages) = mpsc::channel(QUEUE_CAPACITY);
    let writer = tokio::task::spawn_blocking(move || {
        let rows = std::iter::from_fn(|| pages.blocking_recv()).flatten();
        rows::write_rows(&file, format, &table, rows).map(|()| file)
    });
    let row_count = fetch_pages(&snapshot, options, page_sender, report_progress).await;
    // If this fails, the node releases the snapshot after its timeout.
    let _ = snapshot.close().await;
    let file = writer.await?.with_context(describe_file)?;
    let row_count = row_count?;
    destination.publish(file).with_context(describe_file)?;
    Ok(ExportReport { lsn, row_count })
}

/// Returns the number of rows. Each page's limit follows from the size of the previous rows.
async fn fetch_pages(
    snapshot: &Snapshot,
    options: &ExportOptions,
    page_sender: mpsc::Sender<Vec<Row>>,
    report_progress: impl Fn(u64),
) -> Result<u64> {
    let (mut row_count, mut limit, mut last_key) = (0, 1, None);
    loop {
        let prefix = options.prefix.as_deref().unwrap_or_default();
        let mut scan = Scan::new(&options.table, limit).with_prefix(prefix);
        if let Some(key) = &last_key {
            scan = scan.start_after(key);
        }
        let page: Vec<Row> = match snapshot.read(&[Query::scan(&scan)]).await {
            // Larger rows than before can exceed the limit of a reply. One row never does.
            Err(error) if error.get_code() == Some(ErrorCode::Invalid) && limit > 1 => {
                limit = 1;
                continue;
            }
            reply => reply?.take_rows(0)?,
        };
        let is_last_page = page.len() < limit;
        let page_bytes: usize = page.iter().map(get_row_size).sum();
        limit = (limit * PAGE_BYTES / page_bytes.max(1)).clamp(1, MAX_PAGE_ROW_COUNT);
        last_key = page.last().map(|row| row.key.clone());
        row_count += page.len() as u64;
        page_sender.send(page).await?;
        report_progress(row_count);
        if is_last_page {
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
        let choose_format = |file: &str, format| {
            let (table, file) = ("t".into(), file.into());
            ExportOptions {
                table,
                file,
                prefix: None,
                format,
            }
            .choose_format()
            .ok()
        };
        assert_eq!(choose_format("rows.txt", None), Some(Format::Csv));
        assert_eq!(choose_format("rows.csv.gz", None), None);
        assert_eq!(choose_format("rows.XLSX", None), None);
        assert_eq!(
            choose_format("rows.xls", Some(Format::Tsv)),
            Some(Format::Tsv)
        );
    }
}
