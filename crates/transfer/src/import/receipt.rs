//! The durable record that a file was imported.
//!
//! A commit id expires after minutes, so it cannot protect a rerun on the next day. A receipt is
//! a row that the import's own commit `INSERT`s: it exists exactly if the file was applied, and
//! any second commit of the file conflicts with it.

use std::collections::BTreeMap;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::Result;
use waybill_client::ColumnType::{self, Int, Text};
use waybill_client::{Client, Command, Lsn, Query, ReadReply, Row, Scan, Transaction};
use waybill_protocol::limits::MAX_KEY_BYTES;

use super::ImportOptions;
use super::options::IfExists;
use crate::job::Job;

const TABLE: &str = "waybill_imports";
const COLUMNS: [(&str, ColumnType); 3] = [("file", Text), ("row_count", Int), ("unix_time", Int)];

pub async fn create_table(client: &Client) -> Result<()> {
    if !(client.list_tables().await?.iter()).any(|table| table.name == TABLE) {
        client.create_table(TABLE, &COLUMNS, None).await?;
    }
    Ok(())
}

/// Returns whether any receipt names one of the tables of `jobs`, or all of them.
pub async fn has_earlier_import(client: &Client, jobs: &[Job]) -> Result<bool> {
    for jobs in jobs.chunks(1).chain((jobs.len() > 1).then_some(jobs)) {
        let scan = Scan::new(TABLE, 1).with_prefix(build_key_prefix(jobs));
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

/// Returns the LSN of the import that has applied each job's file, if its hash is known.
pub async fn find_import_lsns(
    client: &Client,
    jobs: &[Job],
    content_hashes: &[Option<u128>],
    options: &ImportOptions,
) -> Result<Vec<Option<Lsn>>> {
    // Earlier releases wrote one receipt for all files of an import.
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
    // The commit has one frame, so a receipt's version is the commit's LSN.
    let mut lsns: Vec<_> = (receipts.iter())
        .map(|receipt| {
            receipt
                .as_ref()
                .and_then(|_| Some(results.next()?.first()?.version))
        })
        .collect();
    let combined_lsn = lsns.pop().flatten();
    Ok(lsns.into_iter().map(|lsn| lsn.or(combined_lsn)).collect())
}

fn build_key_prefix(jobs: &[Job]) -> String {
    let mut tables: Vec<_> = jobs.iter().map(|job| &*job.table.name).collect();
    tables.sort_unstable();
    tables.join(",") + "/"
}

async fn read_on_primary(client: &Client, queries: &[Query]) -> Result<ReadReply> {
    let mut command = Command::new("READ");
    let reply = client.execute_on_primary(command.add_queries(queries));
    Ok(ReadReply::parse(reply.await?, queries)?)
}

pub struct Receipt {
    /// `TABLES/CONTENT_HASHES[+MODE]/RUN_ID`
    key: String,
    file_names: String,
}

impl Receipt {
    pub fn new(jobs: &[Job], content_hashes: &[u128], options: &ImportOptions) -> Self {
        // The order of the arguments does not make another import.
        let tables = jobs.iter().map(|job| &*job.table.name);
        let sorted: BTreeMap<_, _> = tables.zip(content_hashes).collect();
        let hashes: Vec<_> = sorted.values().map(|hash| format!("{hash:032x}")).collect();
        let run_id = options.run_id.as_deref().unwrap_or_default();
        let mode = match options.if_exists {
            IfExists::Replace => "",
            IfExists::Merge => "+merge",
            IfExists::Skip => "+skip",
        };
        let file_names: Vec<_> = jobs.iter().map(|job| job.file.to_string_lossy()).collect();
        Self {
            key: format!(
                "{}{}{mode}/{run_id}",
                build_key_prefix(jobs),
                hashes.join(",")
            ),
            file_names: file_names.join(", "),
        }
    }

    pub fn build_insert(&self, row_count: u64) -> Transaction {
        let unix_time = SystemTime::now().duration_since(UNIX_EPOCH);
        let unix_time = unix_time.unwrap_or_default().as_secs();
        let columns = [
            ("file", self.file_names.as_bytes().into()),
            ("row_count", (row_count as i64).into()),
            ("unix_time", (unix_time as i64).into()),
        ];
        let mut transaction = Transaction::new();
        transaction.insert(TABLE, &self.key, &columns);
        transaction
    }
}
