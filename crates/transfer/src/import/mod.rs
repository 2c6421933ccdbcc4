//! Loads files in one transaction. Other threads parse and encode while the caller's task sends.

mod blocks;
mod comparison;
mod csv_records;
mod csv_rows;
mod encoder;
mod fields;
mod json_rows;
mod options;
mod read_ahead;
mod reader;
mod receipt;
mod source;
#[cfg(test)]
mod tests;

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use tokio::time::timeout;
use waybill_client::{Client, ErrorCode, Import, Lsn};

use self::comparison::{Comparer, Difference};
use self::options::IfExists;
pub use self::options::ImportOptions;
use self::reader::{BatchReader, InputSummary, SharedState};
use self::receipt::Receipt;
use self::source::Source;
use crate::job::{Job, plan_jobs};

/// Keeps an unreachable primary from delaying the report of an error.
const ABORT_TIMEOUT: Duration = Duration::from_secs(2);
/// Bounds the memory for one line or record. The largest row fits, also with six-byte escapes.
const MAX_RECORD_BYTES: usize = 32 << 20;
const NOT_IMPORTED: &str = "nothing was imported";

/// Files that are in the database.
#[derive(Clone, Copy, Debug)]
pub struct ImportReport {
    /// The commit that applied the files.
    pub lsn: Lsn,
    /// The number of rows in the files.
    pub row_count: u64,
    /// Whether an earlier run applied the files, so that this one changed nothing.
    pub is_repeated: bool,
}

impl fmt::Display for ImportReport {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self { lsn, row_count, .. } = self;
        if self.is_repeated {
            return write!(
                formatter,
                "already imported {row_count} rows at LSN {lsn}; a new --run-id imports them again"
            );
        }
        write!(formatter, "imported {row_count} rows at LSN {lsn}")
    }
}

/// Imports files unless they were imported before. `report_progress` receives the number of bytes
/// read and, if it is known, the length of the files.
pub async fn import_files(
    client: &Client,
    options: &ImportOptions,
    report_progress: impl Fn(u64, Option<u64>),
) -> Result<ImportReport> {
    let first = (&*options.table, &*options.file);
    let tables = client.list_tables().await?;
    let jobs = plan_jobs(&tables, first, &options.other_pairs, &options.keys)?;
    let describe_file = |job: &Job| format!("{NOT_IMPORTED}: cannot read {}", job.file.display());
    let open_source = |job: &Job| Source::open(&job.file).with_context(|| describe_file(job));
    let sources = jobs.iter().map(open_source).collect::<Result<Vec<_>>>()?;
    let has_pipe = sources.iter().any(|source| source.get_length().is_none());
    receipt::create_table(client).await?;
    let run = ImportRun {
        client,
        options,
        jobs: &jobs,
        report_progress: &report_progress,
    };

    // This only avoids the upload. The receipt in the commit is what prevents a repetition.
    if !has_pipe && receipt::has_earlier_import(client, &jobs).await? {
        let hashes = (jobs.iter().zip(&sources))
            .map(|(job, source)| source.hash_in_advance().with_context(|| describe_file(job)));
        let hashes = hashes.collect::<Result<Vec<_>>>()?;
        if let Some(report) = Receipt::new(&jobs, &hashes, options).find(client).await? {
            let result = run.read_rows(sources, None, true).await;
            let (_, difference) = result.context(NOT_IMPORTED)?;
            return confirm_repetition(report, difference);
        }
    }

    let mut import = client.begin_import().await?;
    // Whether a pipe has a receipt is known only at its end, when its rows can no longer be read.
    let result = run.send_and_commit(sources, &mut import, has_pipe).await;
    if !result.as_ref().is_ok_and(|report| !report.is_repeated) {
        // If this fails, the primary aborts the import after its timeout.
        let _ = timeout(ABORT_TIMEOUT, import.abort()).await;
    }
    result
}

struct ImportRun<'a> {
    client: &'a Client,
    options: &'a ImportOptions,
    jobs: &'a [Job],
    report_progress: &'a dyn Fn(u64, Option<u64>),
}

impl ImportRun<'_> {
    /// Sends the rows to `import`, if there is one. With `is_comparing`, also returns the first
    /// row that the tables lack.
    async fn read_rows(
        &self,
        sources: Vec<Source>,
        mut import: Option<&mut Import>,
        is_comparing: bool,
    ) -> Result<(InputSummary, Option<Difference>)> {
        let total_length: Option<u64> = sources.iter().map(Source::get_length).sum();
        let state = Arc::new(SharedState::default());
        state.is_comparing.store(is_comparing, Ordering::Relaxed);
        let inputs = self.jobs.iter().cloned().zip(sources).collect();
        let mut reader = BatchReader::start(inputs, self.options.clone(), state.clone());
        // A run id asks for exactly one application, whatever is written to the rows afterwards.
        let is_update_allowed =
            self.options.run_id.is_some() || self.options.if_exists == IfExists::Skip;
        let comparer = Comparer::new(self.client, is_update_allowed);
        let mut difference = None;
        while let Some((job_index, batch)) = reader.receive_batch().await {
            if let Some(import) = &mut import {
                import.append(&batch.operations).await?;
            }
            if state.is_comparing.load(Ordering::Relaxed) {
                let table = &self.jobs[job_index].table.name;
                difference = comparer.find_difference(table, &batch.digests).await?;
                (state.is_comparing).store(difference.is_none(), Ordering::Relaxed);
            }
            (self.report_progress)(state.byte_count.load(Ordering::Relaxed), total_length);
        }
        Ok((reader.finish().await?, difference))
    }

    async fn send_and_commit(
        &self,
        sources: Vec<Source>,
        import: &mut Import,
        is_comparing: bool,
    ) -> Result<ImportReport> {
        let result = self.read_rows(sources, Some(import), is_comparing).await;
        let (summary, difference) = result.context(NOT_IMPORTED)?;
        import.flush().await.context(NOT_IMPORTED)?;

        let row_count = summary.row_count;
        let receipt = Receipt::new(self.jobs, &summary.content_hashes, self.options);
        let commit_id = format!("import-{:032x}", rand::random::<u128>());
        let mut transaction = receipt.build_insert(row_count);
        for job in self.jobs {
            transaction.check_columns(&job.table.name, job.table.columns.len());
        }
        match import.commit_with(commit_id, &transaction).await {
            Ok(lsn) => Ok(ImportReport {
                lsn,
                row_count,
                is_repeated: false,
            }),
            Err(error) if error.get_code() == Some(ErrorCode::Conflict) => {
                match receipt.find(self.client).await? {
                    Some(report) => confirm_repetition(report, difference),
                    None => bail!("{NOT_IMPORTED}: a table changed during the import ({error})"),
                }
            }
            Err(error) if error.is_ambiguous() => Err(error).context(
                "the import may have been applied; run the same command again, which applies it \
                 only if it was not",
            ),
            Err(error) => Err(error).context(NOT_IMPORTED),
        }
    }
}

/// An earlier import counts as a success of this run only while the tables hold its rows.
/// Otherwise the run may be a retry, which must not undo later commits, or a deliberate reload.
fn confirm_repetition(
    report: ImportReport,
    difference: Option<Difference>,
) -> Result<ImportReport> {
    // A difference from before that import was found while a concurrent run applied the files.
    match difference.filter(|difference| difference.lsn >= report.lsn) {
        None => Ok(report),
        Some(difference) => bail!(
            "{NOT_IMPORTED}: the same input was imported at LSN {}, but {difference}; pass a new \
             --run-id to import it again",
            report.lsn
        ),
    }
}

fn decode_text(bytes: &[u8]) -> Result<&str> {
    let text = str::from_utf8(bytes).ok();
    text.context("invalid UTF-8; name the file's encoding, as in --encoding windows-1252")
}
