//! Turns the inputs of an import into batches of operations, on threads of its own.

use std::io::{self, Read};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64};

use anyhow::{Context, Result, bail, ensure};
use tokio::sync::{mpsc, oneshot};

use super::decoder::decode_input;
use super::encoder::{Batch, EncodedRows, RowEncoder, check_duplicate_keys, check_duplicate_rows};
use super::read_ahead::ReadAhead;
use super::source::Source;
use super::{ImportOptions, csv_rows, json_rows, parquet_rows};
use crate::Format;
use crate::job::Job;
use crate::manifest::MANIFEST_SUFFIX;

/// The number of encoded batches that may wait for the connection.
const QUEUE_CAPACITY: usize = 16;
/// The format and the delimiter are detected from this many bytes. The widest header fits.
const SAMPLE_BYTES: u64 = 256 << 10;
/// Starts a ZIP archive, such as a workbook; an old workbook; and gzip, xz and Zstandard streams.
const ARCHIVE_SIGNATURES: [&[u8]; 5] = [
    b"PK\x03\x04",
    b"\xd0\xcf\x11\xe0",
    b"\x1f\x8b",
    b"\xfd7zXZ",
    b"\x28\xb5\x2f\xfd",
];

/// The state that the reading thread shares with its consumer.
#[derive(Default)]
pub struct SharedState {
    /// The bytes read from all files.
    pub byte_count: AtomicU64,
    /// For each job, whether its batches carry the digests of their rows.
    pub is_comparing: Vec<AtomicBool>,
}

/// What is known once an input is read.
#[derive(Clone, Copy, Default)]
pub struct InputSummary {
    pub row_count: u64,
    /// The hash of the bytes from which the rows were parsed.
    pub content_hash: u128,
    /// The hash of the parsed rows, which also depend on the options and on the table's columns.
    pub rows_hash: u64,
}

pub struct BatchReader {
    /// Each batch with the index of its job.
    batches: mpsc::Receiver<(usize, Batch)>,
    summary: oneshot::Receiver<Result<Vec<InputSummary>>>,
}

impl BatchReader {
    pub fn start(
        inputs: Vec<(Job, Source)>,
        options: ImportOptions,
        state: Arc<SharedState>,
    ) -> Self {
        let (batch_sender, batches) = mpsc::channel(QUEUE_CAPACITY);
        let (summary_sender, summary) = oneshot::channel();
        // The thread is detached, because after an error it may be blocked on standard input.
        std::thread::spawn(move || {
            let _ = summary_sender.send(read_inputs(&inputs, &options, &state, &batch_sender));
        });
        Self { batches, summary }
    }

    /// Returns `None` at the end of the inputs, or after an error, which [`Self::finish`] reports.
    pub async fn receive_batch(&mut self) -> Option<(usize, Batch)> {
        self.batches.recv().await
    }

    pub async fn finish(self) -> Result<Vec<InputSummary>> {
        self.summary.await?
    }
}

fn read_inputs(
    inputs: &[(Job, Source)],
    options: &ImportOptions,
    state: &SharedState,
    batch_sender: &mpsc::Sender<(usize, Batch)>,
) -> Result<Vec<InputSummary>> {
    let mut summaries = Vec::new();
    for (job_index, (job, source)) in inputs.iter().enumerate() {
        let mut contents = (source.read_contents(&state.byte_count))
            .with_context(|| format!("cannot read {}", job.file.display()))?;
        let mut rows_hash = 0_u64;
        let send_batch = |batch: Batch| {
            rows_hash = rows_hash.wrapping_add(batch.rows_hash);
            Ok(batch_sender.blocking_send((job_index, batch))?)
        };
        let mut result = std::thread::scope(|scope| {
            let input: &mut (dyn Read + Send) = if contents.is_gzip {
                &mut ReadAhead::start(scope, &mut contents)
            } else {
                &mut contents
            };
            encode_rows(
                input,
                job,
                options,
                &state.is_comparing[job_index],
                send_batch,
            )
        });
        if inputs.len() > 1 {
            result = result.with_context(|| job.file.display().to_string());
        }
        summaries.push(InputSummary {
            row_count: result?,
            content_hash: contents.get_hash(),
            rows_hash,
        });
    }
    Ok(summaries)
}

/// Passes the rows of `input` to `send_batch`, and returns their number.
pub fn encode_rows(
    mut input: impl Read + Send,
    job: &Job,
    options: &ImportOptions,
    is_comparing: &AtomicBool,
    mut send_batch: impl FnMut(Batch) -> Result<()>,
) -> Result<u64> {
    let encoder = RowEncoder::new(job, options, is_comparing);
    let (mut row_count, mut key_hashes, mut row_hashes) = (0, Vec::new(), Vec::new());
    let consume_rows = |rows: EncodedRows| {
        key_hashes.extend(rows.key_hashes);
        row_hashes.extend(rows.row_hashes);
        rows.batches.into_iter().try_for_each(|batch| {
            row_count += batch.operations.get_operation_count() as u64;
            send_batch(batch)
        })
    };
    let format = options.format.or(Format::from_extension(&job.file));
    let mut signature = Vec::new();
    (input
        .by_ref()
        .take(parquet_rows::SIGNATURE.len() as u64 + 1))
    .read_to_end(&mut signature)?;
    // A header can start with those letters too, but not with the control character that follows them.
    let has_signature = matches!(
        signature.strip_prefix(parquet_rows::SIGNATURE),
        Some([0x15 | 0x16])
    );
    let input = io::Cursor::new(signature).chain(input);
    let is_json = if has_signature || format == Some(Format::Parquet) {
        parquet_rows::read_rows(input, &job.file, &encoder, consume_rows).map(|()| false)?
    } else {
        read_text_rows(input, format, &encoder, consume_rows)?
    };
    check_duplicate_keys(key_hashes)?;
    check_duplicate_rows(row_hashes)?;
    if let Some(expected_count) = job.exported_row_count {
        ensure!(
            row_count == expected_count,
            "the file has {row_count} rows, but its export wrote {expected_count}, so it may be an \
             incomplete copy; if it was changed on purpose, delete its {MANIFEST_SUFFIX} file or \
             pass --expect-rows"
        );
        return Ok(row_count);
    }
    // Without a header, nothing tells an empty table from the output of a program that failed.
    ensure!(
        row_count > 0 || !is_json || options.expect_rows.is_some(),
        "the file is empty; --expect-rows accepts it"
    );
    Ok(row_count)
}

/// Returns whether the input is JSON Lines.
fn read_text_rows(
    input: impl Read + Send,
    format: Option<Format>,
    encoder: &RowEncoder,
    consume_rows: impl FnMut(EncodedRows) -> Result<()>,
) -> Result<bool> {
    let (mut text, encoding) = decode_input(
        input,
        encoder.options.encoding.unwrap_or(encoding_rs::UTF_8),
    )?;
    let mut sample = Vec::new();
    (&mut text).take(SAMPLE_BYTES).read_to_end(&mut sample)?;
    if (ARCHIVE_SIGNATURES.iter()).any(|signature| sample.starts_with(signature)) {
        bail!("the file is a workbook or an archive; save it as CSV, or decompress it");
    }
    let is_json = match format {
        Some(format) => format == Format::Jsonl,
        None => matches!(sample.trim_ascii_start(), [b'{' | b'[', ..]),
    };
    let text = io::Cursor::new(&sample).chain(text);
    match is_json {
        true => json_rows::read_rows(text, encoder, consume_rows)?,
        false => csv_rows::read_rows(text, &sample, encoding, format, encoder, consume_rows)?,
    }
    Ok(is_json)
}
