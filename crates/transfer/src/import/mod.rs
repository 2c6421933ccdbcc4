//! Loads files in one transaction. Other threads parse and encode while the caller's task sends.

mod blocks;
mod combined_receipts;
mod comparison;
mod csv_records;
mod csv_rows;
mod decoder;
mod encoder;
mod fields;
mod json_rows;
mod options;
mod parquet_panics;
mod parquet_rows;
mod read_ahead;
mod reader;
mod receipt;
mod source;
#[cfg(test)]
mod tests;

use std::fmt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tokio::sync::Notify;
use tokio::time::timeout;
use waybill_client::{Client, Error, ErrorCode, Import, Lsn, Transaction};

use self::combined_receipts::{CombinedReceipts, read_combined_receipts};
use self::comparison::{Comparer, Differences};

pub use self::options::{IfExists, ImportOptions};
pub use self::parquet_panics::install_parquet_panic_hook;
use self::reader::{BatchReader, InputSummary, SharedState};
use self::receipt::{EarlierImport, Receipt, find_earlier_imports};
use self::source::Source;
use crate::job::{Job, plan_jobs};
use crate::manifest::Manifest;

/// Keeps an unreachable primary from delaying the report of an error.
const ABORT_TIMEOUT: Duration = Duration::from_secs(2);
/// The time between two parts of an import whose comparison is pending.
const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(500);
/// Bounds the memory for one line or record. The largest row fits, also with six-byte escapes.
const MAX_RECORD_BYTES: usize = 32 << 20;
const NOT_IMPORTED: &str = "nothing was imported";

/// Files that are in the database.
#[derive(Clone, Debug)]
pub struct ImportReport {
    /// The commit that applied the files.
    pub lsn: Lsn,
    /// The number of rows in the files.
    pub row_count: u64,
    /// Whether an earlier run applied the files, so that this one changed nothing.
    pub is_repeated: bool,
    /// The mode of the import.
    pub if_exists: IfExists,
    /// The files that this run left out while it applied others, each with the LSN of its import.
    pub skipped_files: Vec<(PathBuf, Lsn)>,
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
        write!(formatter, "imported {row_count} rows at LSN {lsn}")?;
        match self.if_exists {
            IfExists::Fill => formatter.write_str("; a fill has no effect on a key without a row"),
            _ => Ok(()),
        }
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
    let mut jobs = plan_jobs(&tables, first, &options.other_pairs, &options.keys)?;
    let receipt_prefix = client.get_receipt_prefix().await?;
    for job in &mut jobs {
        job.receipt_prefix = receipt_prefix.clone().unwrap_or_default();
        if options.expect_rows.is_none() {
            let manifest = Manifest::read_beside(&job.file).context(NOT_IMPORTED)?;
            job.exported_row_count = manifest.map(|manifest| manifest.row_count);
        }
        let schema = client.get_schema(&job.table.name).await?;
        ensure!(
            schema.definition == job.table,
            "{NOT_IMPORTED}: table {} has just changed",
            job.table.name
        );
        job.columns_version = schema.version;
        if options.if_exists != IfExists::Fill {
            job.required_columns = schema.required_columns;
        }
    }
    let describe_file = |job: &Job| format!("{NOT_IMPORTED}: cannot read {}", job.file.display());
    let open_source = |job: &Job| Source::open(&job.file).with_context(|| describe_file(job));
    let sources = jobs.iter().map(open_source).collect::<Result<Vec<_>>>()?;
    receipt::create_table(client, &tables).await?;
    let combined_receipts = match receipt_prefix {
        Some(_) => CombinedReceipts::new(),
        None => read_combined_receipts(client, &tables, &jobs, options).await?,
    };

    // This only avoids the upload. The receipt in the commit is what prevents a repetition.
    let mut hashes = vec![None; jobs.len()];
    if !combined_receipts.is_empty() || receipt::has_earlier_import(client, &jobs).await? {
        for ((job, source), hash) in jobs.iter().zip(&sources).zip(&mut hashes) {
            let result = source.get_length().map(|_| source.hash_in_advance());
            *hash = result.transpose().with_context(|| describe_file(job))?;
        }
    }
    let mut differences = Vec::new();
    for (index, job) in jobs.iter().enumerate() {
        let has_unhashed_receipt = options.allow_duplicate_keys
            && (combined_receipts.keys().any(|key| key.0 == index)
                || receipt::has_unhashed_receipt(client, job, options).await?);
        differences.push(Differences::new(options, has_unhashed_receipt));
    }
    let mut run = ImportRun {
        client,
        options,
        jobs: &jobs,
        report_progress: &report_progress,
        earlier_imports: find_earlier_imports(client, &jobs, &hashes, &combined_receipts, options)
            .await?,
        combined_receipts,
        differences,
        summaries: vec![InputSummary::default(); jobs.len()],
    };
    // The primary would abort an import that stays idle while files are compared.
    let (known_sources, sources) = (sources.into_iter().enumerate())
        .partition(|(index, _)| run.earlier_imports[*index].is_some());
    run.read_rows(known_sources, None)
        .await
        .context(NOT_IMPORTED)?;
    if !run.earlier_imports.contains(&None) {
        run.check_row_count()?;
        return run.confirm_repetition();
    }

    let mut import = client.begin_import().await?;
    let result = run.send_and_commit(sources, &mut import).await;
    if !result.as_ref().is_ok_and(|report| !report.is_repeated) {
        // If this fails, the primary aborts the import after its timeout.
        let _ = timeout(ABORT_TIMEOUT, import.abort()).await;
    }
    result
}

/// Runs `task`, and meanwhile keeps the primary from aborting `import` as idle.
async fn run_with_keepalive(
    import: &mut Import,
    task: impl Future<Output = Result<()>>,
) -> Result<()> {
    let completion = Notify::new();
    let task = async { task.await.map(|()| completion.notify_one()) };
    // A cancelled keepalive would poison the import, so only the wait between two is interrupted.
    let keepalives = async {
        while (timeout(KEEPALIVE_INTERVAL, completion.notified()).await).is_err() {
            import.send_keepalive().await?;
        }
        Ok(())
    };
    tokio::try_join!(task, keepalives).map(drop)
}

struct ImportRun<'a> {
    client: &'a Client,
    options: &'a ImportOptions,
    jobs: &'a [Job],
    report_progress: &'a dyn Fn(u64, Option<u64>),
    /// For each job, the earlier import that is known to have applied its file.
    earlier_imports: Vec<Option<EarlierImport>>,
    combined_receipts: CombinedReceipts,
    /// For each job, the rows that its table lacks.
    differences: Vec<Differences<'a>>,
    summaries: Vec<InputSummary>,
}

impl ImportRun<'_> {
    /// Reads `sources`, each with the index of its job. Sends their rows to `import`, if there is
    /// one, and compares those that may have a receipt with their tables.
    async fn read_rows(
        &mut self,
        sources: Vec<(usize, Source)>,
        mut import: Option<&mut Import>,
    ) -> Result<()> {
        let (job_indexes, sources): (Vec<_>, Vec<_>) = sources.into_iter().unzip();
        let total_length: Option<u64> = sources.iter().map(Source::get_length).sum();
        // Whether a pipe has a receipt is known only at its end, when its rows can no longer be read.
        let is_comparing = sources
            .iter()
            .map(|source| (import.is_none() || source.get_length().is_none()).into());
        let state = Arc::new(SharedState {
            is_comparing: is_comparing.collect(),
            ..SharedState::default()
        });
        let jobs = job_indexes.iter().map(|&index| self.jobs[index].clone());
        let inputs = jobs.zip(sources).collect();
        let mut reader = BatchReader::start(inputs, self.options.clone(), state.clone());
        let comparer = Comparer::new(self.client);
        while let Some((input_index, batch)) = reader.receive_batch().await {
            if let Some(import) = &mut import {
                import.append(&batch.operations).await?;
            }
            let (is_comparing, job_index) =
                (&state.is_comparing[input_index], job_indexes[input_index]);
            if is_comparing.load(Ordering::Relaxed) {
                let table = &self.jobs[job_index].table.name;
                let differences = &mut self.differences[job_index];
                let comparison = comparer.compare_rows(table, &batch.digests, differences);
                match &mut import {
                    Some(import) => run_with_keepalive(import, comparison).await?,
                    None => comparison.await?,
                }
                is_comparing.store(!differences.is_final(), Ordering::Relaxed);
            }
            (self.report_progress)(state.byte_count.load(Ordering::Relaxed), total_length);
        }
        for (index, summary) in job_indexes.into_iter().zip(reader.finish().await?) {
            self.summaries[index] = summary;
        }
        Ok(())
    }

    fn check_row_count(&self) -> Result<()> {
        let row_count = self.summaries.iter().map(|summary| summary.row_count).sum();
        let expected_count = self.options.expect_rows.unwrap_or(row_count);
        ensure!(
            row_count == expected_count,
            "{NOT_IMPORTED}: the input has {row_count} rows, but --expect-rows is {expected_count}"
        );
        Ok(())
    }

    async fn send_and_commit(
        &mut self,
        sources: Vec<(usize, Source)>,
        import: &mut Import,
    ) -> Result<ImportReport> {
        self.read_rows(sources, Some(import))
            .await
            .context(NOT_IMPORTED)?;
        self.check_row_count()?;
        import.flush().await.context(NOT_IMPORTED)?;
        self.update_earlier_imports().await?;
        if !self.earlier_imports.contains(&None) {
            return self.confirm_repetition();
        }
        self.check_differences()?;

        let (mut transaction, mut row_count, mut skipped_files) =
            (Transaction::new(), 0, Vec::new());
        for ((job, summary), earlier) in self
            .jobs
            .iter()
            .zip(&self.summaries)
            .zip(&self.earlier_imports)
        {
            if let Some(earlier) = earlier {
                skipped_files.push((job.file.clone(), earlier.lsn));
                continue;
            }
            let receipt = Receipt::new(
                std::slice::from_ref(job),
                &[summary.content_hash],
                self.options,
            );
            transaction.append(&receipt.build_insert(summary));
            transaction.check_columns_since(&job.table.name, job.columns_version);
            row_count += summary.row_count;
        }
        let commit_id = format!("import-{:032x}", rand::random::<u128>());
        match import.commit_with(commit_id, &transaction).await {
            Ok(lsn) => Ok(ImportReport {
                lsn,
                row_count,
                is_repeated: false,
                if_exists: self.options.if_exists,
                skipped_files,
            }),
            Err(error) if error.get_code() == Some(ErrorCode::Conflict) => {
                self.update_earlier_imports().await?;
                if self.earlier_imports.contains(&None) {
                    // Operation 0 is the import itself, and the others are receipts and checks of columns.
                    let cause = match &error {
                        Error::Server(error) if error.get_operation_index() == Some(0) => {
                            match self.options.if_exists {
                                IfExists::Fail => "--if-exists is fail, or an index is unique",
                                _ => "a row violates a unique index",
                            }
                        }
                        _ => "a table changed during the import",
                    };
                    bail!("{NOT_IMPORTED}: {cause} ({error})");
                }
                self.confirm_repetition()
            }
            Err(error) if error.is_ambiguous() => Err(error).context(
                "the import may have been applied; run the same command again, which applies it \
                 only if it was not",
            ),
            Err(error) => Err(error).context(NOT_IMPORTED),
        }
    }

    /// Fails if only some of the uploaded rows are new, because a commit cannot leave out the others.
    async fn update_earlier_imports(&mut self) -> Result<()> {
        let hashes: Vec<_> = self
            .summaries
            .iter()
            .map(|summary| Some(summary.content_hash))
            .collect();
        let imports = find_earlier_imports(
            self.client,
            self.jobs,
            &hashes,
            &self.combined_receipts,
            self.options,
        )
        .await
        .context(NOT_IMPORTED)?;
        for (index, job) in self.jobs.iter().enumerate() {
            let is_uploaded =
                self.earlier_imports[index].is_none() && self.summaries[index].row_count > 0;
            if let Some(EarlierImport { lsn, .. }) =
                imports[index].filter(|_| is_uploaded && imports.contains(&None))
            {
                bail!(
                    "{NOT_IMPORTED}: the input of table {} was imported at LSN {lsn}, but not all \
                     other inputs were; leave it out, or pass a new --run-id to import it again",
                    job.table.name
                );
            }
        }
        self.earlier_imports = imports;
        Ok(())
    }

    /// An earlier import counts as a success of this run only while the table holds its rows.
    /// Otherwise the run may be a retry, which must not undo later commits, or a deliberate reload.
    fn check_differences(&self) -> Result<()> {
        for (index, (job, differences)) in self.jobs.iter().zip(&self.differences).enumerate() {
            let Some(EarlierImport { lsn, rows_hash }) = self.earlier_imports[index] else {
                continue;
            };
            let table = &job.table.name;
            let mut is_unverified = false;
            if let Some(earlier_hash) = rows_hash {
                ensure!(
                    !differences.has_other_rows(earlier_hash, self.summaries[index].rows_hash),
                    "{NOT_IMPORTED}: the same input was imported at LSN {lsn}, but gave other rows \
                     for table {table}, as with other options or columns; pass a new --run-id to \
                     import it again"
                );
            } else if let Some((version, read_lsn)) = differences.find_oldest_update() {
                // An update has a later version, unless it belongs to a concurrent import.
                ensure!(
                    !(version..=read_lsn).contains(&lsn),
                    "{NOT_IMPORTED}: an earlier release imported the same input at LSN {lsn}, and \
                     either skipped existing rows of table {table} or gave other rows, as with \
                     other options; pass a new --run-id to import it again"
                );
                is_unverified = !self.options.accept_unverified_receipt;
            }
            if let Some(conflict) = differences.describe_conflict(table, lsn) {
                bail!(
                    "{NOT_IMPORTED}: the same input was imported at LSN {lsn}, but {conflict}; pass \
                     a new --run-id to import it again"
                );
            }
            ensure!(
                !is_unverified,
                "{NOT_IMPORTED}: cannot verify that the import of the same input at LSN {lsn} had the \
                 same options, as its release did not record them and rows of table {table} have \
                 been updated since; if it had, pass --accept-unverified-receipt, which keeps those \
                 updates; a new --run-id imports the input again, over them"
            );
        }
        Ok(())
    }

    /// Returns the result of a run all of whose files were imported before.
    fn confirm_repetition(&self) -> Result<ImportReport> {
        self.check_differences()?;
        Ok(ImportReport {
            lsn: self
                .earlier_imports
                .iter()
                .flatten()
                .map(|earlier| earlier.lsn)
                .fold(0, Lsn::max),
            row_count: self.summaries.iter().map(|summary| summary.row_count).sum(),
            is_repeated: true,
            if_exists: self.options.if_exists,
            skipped_files: Vec::new(),
        })
    }
}

fn decode_text(bytes: &[u8]) -> Result<&str> {
    let text = str::from_utf8(bytes).ok();
    text.context("invalid UTF-8, or invalid in the encoding that --encoding or a byte order mark names; name \
         the file's encoding, as in --encoding windows-1252")
}
