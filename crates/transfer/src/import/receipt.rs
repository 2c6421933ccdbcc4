//! The durable record that a file was imported.
//!
//! A commit id expires after minutes, so it cannot protect a rerun on the next day. A receipt is
//! a row that the import's own commit `INSERT`s: it exists exactly if the file was applied, and
//! any second commit of the file conflicts with it.
//!
//! Its key in `waybill_imports` is `TABLE/CONTENT_HASH/RUN_ID`, behind the prefix of a named user. A receipt
//! of release 0.1.0 does not identify the rows, so a rerun fails for any differing row that is older than it.
//! If only updated rows differ, it needs `--accept-unverified-receipt`.

use std::collections::BTreeMap;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::Result;
use waybill_client::ColumnType::Int;
use waybill_client::{
    Client, Command, Lsn, Query, ReadReply, Row, Scan, TableDefinition, Transaction,
};
use waybill_protocol::limits::MAX_KEY_BYTES;
use waybill_protocol::{RECEIPT_COLUMNS, RECEIPT_TABLE};

use super::ImportOptions;
use super::combined_receipts::CombinedReceipts;
use super::options::IfExists;
use super::reader::InputSummary;
use crate::job::Job;

pub const TABLE: &str = RECEIPT_TABLE;
pub const PAGE_ROW_COUNT: usize = 256;
const ROWS_HASH: &str = "rows_hash";

/// What a receipt says about the import of a file.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct EarlierImport {
    pub lsn: Lsn,
    /// See [`InputSummary::rows_hash`]. Earlier releases stored none.
    pub rows_hash: Option<u64>,
}

impl EarlierImport {
    pub fn from_receipt(row: &Row) -> Self {
        Self {
            // The commit has one frame, so a receipt's version is the commit's LSN.
            lsn: row.version,
            rows_hash: row.get(ROWS_HASH).ok().map(i64::cast_unsigned),
        }
    }
}

/// Creates or upgrades the table of receipts, unless `tables` has it with all columns.
pub async fn create_table(client: &Client, tables: &[TableDefinition]) -> Result<()> {
    match tables.iter().find(|table| table.name == TABLE) {
        Some(table) if table.columns.iter().any(|(name, _)| name == ROWS_HASH) => return Ok(()),
        Some(_) => client.add_column(TABLE, ROWS_HASH, Int).await?,
        None => client.create_table(TABLE, &RECEIPT_COLUMNS, None).await?,
    };
    Ok(())
}

/// Returns whether any receipt names one of the tables of `jobs`, or all of them.
pub async fn has_earlier_import(client: &Client, jobs: &[Job]) -> Result<bool> {
    for jobs in jobs.chunks(1).chain((jobs.len() > 1).then_some(jobs)) {
        let prefix = build_key_prefix(jobs);
        if prefix.len() > MAX_KEY_BYTES {
            continue;
        }
        let scan = Scan::new(TABLE, 1).with_prefix(prefix);
        if read_on_primary(client, &[Query::scan(&scan)])
            .await?
            .take_row::<Row>(0)?
            .is_some()
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Returns whether `job`'s table has a receipt of its own without a hash of the rows, for the mode
/// and the run id of `options`.
pub async fn has_unhashed_receipt(
    client: &Client,
    job: &Job,
    options: &ImportOptions,
) -> Result<bool> {
    let suffix = build_key_suffix(options);
    let prefix = build_key_prefix(std::slice::from_ref(job));
    let mut scan = Scan::new(TABLE, PAGE_ROW_COUNT).with_prefix(prefix);
    loop {
        let mut reply = read_on_primary(client, &[Query::scan(&scan)]).await?;
        let rows = reply.take_rows::<Row>(0)?;
        let mut candidates = rows
            .iter()
            .filter(|row| row.key.ends_with(suffix.as_bytes()));
        if candidates.any(|row| EarlierImport::from_receipt(row).rows_hash.is_none()) {
            return Ok(true);
        }
        match rows.get(PAGE_ROW_COUNT - 1) {
            Some(last) => scan = scan.start_after(&last.key),
            None => return Ok(false),
        }
    }
}

/// Returns the import that has applied each job's file, if its hash is known.
pub async fn find_earlier_imports(
    client: &Client,
    jobs: &[Job],
    content_hashes: &[Option<u128>],
    combined_receipts: &CombinedReceipts,
    options: &ImportOptions,
) -> Result<Vec<Option<EarlierImport>>> {
    // An earlier release may have imported the same files since `combined_receipts` were read.
    let all_hashes = content_hashes.iter().copied().collect::<Option<Vec<_>>>();
    let combined = all_hashes.map(|hashes| Receipt::new(jobs, &hashes, options));
    let combined = combined.filter(|receipt| receipt.key.len() <= MAX_KEY_BYTES);
    let receipts = (jobs.chunks(1).zip(content_hashes))
        .map(|(job, &hash)| Some(Receipt::new(job, &[hash?], options)));
    let receipts: Vec<_> = receipts.chain([combined]).collect();
    let queries: Vec<_> = (receipts.iter().flatten())
        .map(|receipt| Query::get(TABLE, &receipt.key))
        .collect();
    if queries.is_empty() {
        return Ok(vec![None; jobs.len()]);
    }
    // One read sees all receipts of a concurrent import, or none.
    let mut results = read_on_primary(client, &queries).await?.results.into_iter();
    let mut imports: Vec<_> = (receipts.iter())
        .map(|receipt| {
            receipt
                .as_ref()
                .and_then(|_| results.next()?.first().map(EarlierImport::from_receipt))
        })
        .collect();
    let combined = imports.pop().flatten();
    for (index, import) in imports.iter_mut().enumerate() {
        let find_combined = || {
            combined_receipts
                .get(&(index, content_hashes[index]?))
                .copied()
        };
        *import = import.or(combined).or_else(find_combined);
    }
    Ok(imports)
}

pub fn build_key_suffix(options: &ImportOptions) -> String {
    let mode = match options.if_exists {
        IfExists::Replace => "",
        IfExists::Merge => "+merge",
        IfExists::Skip => "+skip",
        IfExists::Fill => "+fill",
        IfExists::Fail => "+fail",
    };
    format!("{mode}/{}", options.run_id.as_deref().unwrap_or_default())
}

fn build_key_prefix(jobs: &[Job]) -> String {
    let mut tables: Vec<_> = jobs.iter().map(|job| &*job.table.name).collect();
    tables.sort_unstable();
    format!("{}{}/", jobs[0].receipt_prefix, tables.join(","))
}

pub async fn read_on_primary(client: &Client, queries: &[Query]) -> Result<ReadReply> {
    let mut command = Command::new("READ");
    let reply = client.execute_on_primary(command.add_queries(queries));
    Ok(ReadReply::parse(reply.await?, queries)?)
}

pub struct Receipt {
    /// `[USER ]TABLES/CONTENT_HASHES[+MODE]/RUN_ID`
    key: String,
    file_names: String,
}

impl Receipt {
    pub fn new(jobs: &[Job], content_hashes: &[u128], options: &ImportOptions) -> Self {
        // The order of the arguments does not make another import.
        let tables = jobs.iter().map(|job| &*job.table.name);
        let sorted: BTreeMap<_, _> = tables.zip(content_hashes).collect();
        let hashes: Vec<_> = sorted.values().map(|hash| format!("{hash:032x}")).collect();
        let file_names: Vec<_> = jobs.iter().map(|job| job.file.to_string_lossy()).collect();
        Self {
            key: format!(
                "{}{}{}",
                build_key_prefix(jobs),
                hashes.join(","),
                build_key_suffix(options)
            ),
            file_names: file_names.join(", "),
        }
    }

    pub fn build_insert(&self, summary: &InputSummary) -> Transaction {
        let unix_time = SystemTime::now().duration_since(UNIX_EPOCH);
        let unix_time = unix_time.unwrap_or_default().as_secs();
        let columns = [
            ("file", self.file_names.as_bytes().into()),
            ("row_count", (summary.row_count as i64).into()),
            ("unix_time", (unix_time as i64).into()),
            (ROWS_HASH, summary.rows_hash.cast_signed().into()),
        ];
        let mut transaction = Transaction::new();
        transaction.insert(TABLE, &self.key, &columns);
        transaction
    }
}
