//! The durable record that a file was imported.
//!
//! A commit id expires after minutes, so it cannot protect a rerun on the next day. A receipt is
//! a row that the import's own commit `INSERT`s: it exists exactly if the file was applied, and
//! any second commit of the file conflicts with it.

use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Result, ensure};
use waybill_client::ColumnType::{self, Int, Text};
use waybill_client::{Client, Command, Query, ReadReply, Row, Scan, Transaction};

use super::{ImportOptions, ImportReport};

const TABLE: &str = "waybill_imports";
const COLUMNS: [(&str, ColumnType); 3] = [("file", Text), ("row_count", Int), ("unix_time", Int)];

pub async fn create_table(client: &Client) -> Result<()> {
    if !(client.list_tables().await?.iter()).any(|table| table.name == TABLE) {
        client.create_table(TABLE, &COLUMNS, None).await?;
    }
    Ok(())
}

pub struct Receipt<'a> {
    options: &'a ImportOptions,
    /// `TABLE/CONTENT_HASH/RUN_ID`
    key: String,
}

impl<'a> Receipt<'a> {
    pub fn new(options: &'a ImportOptions, content_hash: u128) -> Self {
        let run_id = options.run_id.as_deref().unwrap_or_default();
        let key = format!("{}/{content_hash:032x}/{run_id}", options.table);
        Self { options, key }
    }

    pub fn build_insert(&self, row_count: u64) -> Transaction {
        let file_name = self.options.file.to_string_lossy();
        let unix_time = SystemTime::now().duration_since(UNIX_EPOCH);
        let unix_time = unix_time.unwrap_or_default().as_secs();
        let columns = [
            ("file", file_name.as_bytes().into()),
            ("row_count", (row_count as i64).into()),
            ("unix_time", (unix_time as i64).into()),
        ];
        let mut transaction = Transaction::new();
        transaction.insert(TABLE, &self.key, &columns);
        transaction
    }

    /// Returns the earlier import that has this receipt.
    pub async fn find(&self, client: &Client) -> Result<Option<ImportReport>> {
        let table = &self.options.table;
        let queries = [
            Query::get(TABLE, &self.key),
            Query::scan(&Scan::new(table, 1)),
        ];
        let mut command = Command::new("READ");
        let reply = client.execute_on_primary(command.add_queries(&queries));
        let mut reply = ReadReply::parse(reply.await?, &queries)?;
        let Some(row) = reply.take_row::<Row>(0)? else {
            return Ok(None);
        };
        // The commit has one frame, so the row's version is the commit's LSN.
        let (lsn, row_count) = (row.version, row.get("row_count")?);
        // A receipt outlives a dropped table. Success would then hide that the rows are missing.
        ensure!(
            row_count == 0 || !reply.results[1].is_empty(),
            "this file was imported at LSN {lsn}, but table {table} has since been emptied or \
             dropped; pass a new --run-id to import it again"
        );
        Ok(Some(ImportReport {
            lsn,
            row_count,
            is_repeated: true,
        }))
    }
}
