//! Loads a file in one transaction. One thread parses and encodes while the caller's task sends.

mod csv_records;
mod csv_rows;
mod encoder;
mod fields;
mod json_rows;
mod receipt;
mod source;
#[cfg(test)]
mod tests;

use std::fmt;
use std::io::{self, Read};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use encoding_rs::Encoding;
use encoding_rs_io::DecodeReaderBytesBuilder;
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;
use waybill_client::{Client, ErrorCode, Import, Lsn, TableDefinition, Transaction};

use self::encoder::RowEncoder;
use self::receipt::Receipt;
use self::source::Source;
use crate::{Format, find_table};

/// The number of encoded batches that may wait for the connection.
const QUEUE_CAPACITY: usize = 16;
/// Keeps an unreachable primary from delaying the report of an error.
const ABORT_TIMEOUT: Duration = Duration::from_secs(2);
/// The format and the delimiter are detected from this many bytes. The widest header fits.
const SAMPLE_BYTES: u64 = 256 << 10;
/// Bounds the memory for one line or record. The largest row fits, also with six-byte escapes.
const MAX_RECORD_BYTES: usize = 32 << 20;
/// Starts a ZIP archive, such as a spreadsheet's workbook, and a gzip stream.
const ARCHIVE_SIGNATURES: [&[u8]; 2] = [b"PK\x03\x04", b"\x1f\x8b"];

/// What to import, and how to read it.
#[derive(Clone, Debug, clap::Args)]
pub struct ImportOptions {
    /// The table, which must exist. Each row of the file replaces the row with the same key.
    table: String,
    /// The file, or - for standard input.
    file: PathBuf,
    /// The field that holds each row's key. [default: key]
    #[arg(long, value_name = "FIELD")]
    key: Option<String>,
    /// Import a file again on purpose: it is applied once for each ID, such as a date.
    #[arg(long, value_name = "ID")]
    run_id: Option<String>,
    /// Set the columns that the file omits to null, also in rows that exist.
    #[arg(long)]
    erase_missing_columns: bool,
    /// Skip the fields for which the table has no column.
    #[arg(long)]
    ignore_unknown_fields: bool,
    /// Let the last of several rows with the same key win.
    #[arg(long)]
    allow_duplicate_keys: bool,
    /// Remove white space around keys and values.
    #[arg(long)]
    trim: bool,
    /// A value that means null, such as NULL or \N. An empty CSV cell always does.
    #[arg(long, value_name = "TEXT")]
    null: Option<String>,
    /// The format. [default: from the file's extension or contents]
    #[arg(long)]
    format: Option<Format>,
    /// The encoding of a file without a byte order mark, such as windows-1252. [default: utf-8]
    #[arg(long, value_name = "NAME", value_parser = parse_encoding)]
    encoding: Option<&'static Encoding>,
}

fn parse_encoding(name: &str) -> Result<&'static Encoding> {
    Encoding::for_label_no_replacement(name.as_bytes()).context("unknown encoding")
}

/// A file that is in the database.
#[derive(Clone, Copy, Debug)]
pub struct ImportReport {
    /// The commit that applied the file.
    pub lsn: Lsn,
    /// The number of rows in the file.
    pub row_count: u64,
    /// Whether an earlier run applied the file, so that this one changed nothing.
    pub is_repeated: bool,
}

impl fmt::Display for ImportReport {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self { lsn, row_count, .. } = self;
        match self.is_repeated {
            false => write!(formatter, "imported {row_count} rows at LSN {lsn}"),
            true => write!(
                formatter,
                "already imported {row_count} rows at LSN {lsn}; a new --run-id imports them again"
            ),
        }
    }
}

/// Imports a file unless it was imported before. `report_progress` receives the number of bytes
/// read and, if it is known, the length of the file.
pub async fn import_file(
    client: &Client,
    options: &ImportOptions,
    report_progress: impl Fn(u64, Option<u64>),
) -> Result<ImportReport> {
    let table = find_table(client, &options.table).await?;
    let describe_file = || format!("cannot read {}", options.file.display());
    let source = Source::open(&options.file).with_context(describe_file)?;
    receipt::create_table(client).await?;
    // This only avoids the upload. The receipt in the commit is what prevents a repetition.
    if let Some(content_hash) = source.hash_in_advance().with_context(describe_file)?
        && let Some(report) = Receipt::new(options, content_hash).find(client).await?
    {
        return Ok(report);
    }

    let mut import = client.begin_import().await?;
    let result = match send_rows(&mut import, source, table, options, report_progress).await {
        Ok((row_count, content_hash)) => {
            let receipt = Receipt::new(options, content_hash);
            commit_once(client, &mut import, &receipt, row_count).await
        }
        Err(error) => Err(error.context("nothing was imported")),
    };
    if !result.as_ref().is_ok_and(|report| !report.is_repeated) {
        // If this fails, the primary aborts the import after its timeout.
        let _ = timeout(ABORT_TIMEOUT, import.abort()).await;
    }
    result
}

/// Returns the number of rows and the hash of the bytes from which they were parsed.
async fn send_rows(
    import: &mut Import,
    mut source: Source,
    table: TableDefinition,
    options: &ImportOptions,
    report_progress: impl Fn(u64, Option<u64>),
) -> Result<(u64, u128)> {
    let (batch_sender, mut batches) = mpsc::channel(QUEUE_CAPACITY);
    let (result_sender, result) = oneshot::channel();
    let (progress, options) = (source.get_progress(), options.clone());
    // The thread is detached, because after an error it may be blocked on standard input.
    std::thread::spawn(move || {
        let send_batch = |batch| Ok(batch_sender.blocking_send(batch)?);
        let row_count = encode_rows(&mut source, &table, &options, send_batch);
        let _ = result_sender.send(row_count.map(|count| (count, source.get_hash())));
    });
    while let Some(batch) = batches.recv().await {
        import.append(&batch).await?;
        report_progress(progress.get_offset(), progress.length);
    }
    let summary = result.await??;
    import.flush().await?;
    Ok(summary)
}

/// Passes the rows of `input` to `send_batch` as `PUT` operations, and returns their number.
fn encode_rows(
    input: impl Read,
    table: &TableDefinition,
    options: &ImportOptions,
    mut send_batch: impl FnMut(Transaction) -> Result<()>,
) -> Result<u64> {
    // Passing UTF-8 through keeps invalid bytes, which are then reported instead of replaced.
    let mut text = DecodeReaderBytesBuilder::new()
        .encoding(options.encoding.filter(|&name| name != encoding_rs::UTF_8))
        .bom_override(true)
        .strip_bom(true)
        .utf8_passthru(true)
        .build(input);
    let mut sample = Vec::new();
    (&mut text).take(SAMPLE_BYTES).read_to_end(&mut sample)?;
    if (ARCHIVE_SIGNATURES.iter()).any(|signature| sample.starts_with(signature)) {
        bail!("the file is a workbook or is compressed; save it as CSV, or decompress it");
    }
    let is_json = match options.format.or(Format::from_extension(&options.file)) {
        Some(format) => format == Format::Jsonl,
        None => matches!(sample.trim_ascii_start(), [b'{' | b'[', ..]),
    };
    let text = io::Cursor::new(&sample).chain(text);
    let mut encoder = RowEncoder::new(table, options, &mut send_batch);
    match is_json {
        true => json_rows::read_rows(text, &mut encoder)?,
        false => csv_rows::read_rows(text, &sample, &mut encoder)?,
    }
    encoder.finish()
}

fn decode_text(bytes: &[u8]) -> Result<&str> {
    let text = str::from_utf8(bytes).ok();
    text.context("invalid UTF-8; name the file's encoding, as in --encoding windows-1252")
}

async fn commit_once(
    client: &Client,
    import: &mut Import,
    receipt: &Receipt<'_>,
    row_count: u64,
) -> Result<ImportReport> {
    let commit_id = format!("import-{:032x}", rand::random::<u128>());
    match (import.commit_with(commit_id, &receipt.build_insert(row_count))).await {
        Ok(lsn) => Ok(ImportReport {
            lsn,
            row_count,
            is_repeated: false,
        }),
        Err(error) if error.get_code() == Some(ErrorCode::Conflict) => {
            let report = receipt.find(client).await?;
            report.context("the file's receipt was deleted during the import; run it again")
        }
        Err(error) if error.is_ambiguous() => Err(error).context(
            "the import may have been applied; run the same command again, which applies it \
             only if it was not",
        ),
        Err(error) => Err(error).context("nothing was imported"),
    }
}
