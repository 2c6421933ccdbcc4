//! The lines that `waybill tail` prints.

use std::borrow::Cow;
use std::io::{self, Write};

use serde::{Serialize, Serializer};
use waybill_client::{Change, FeedTransaction, Row};
use waybill_transfer::format_text;

use super::cursor::Cursor;

/// The members of a line that do not depend on the changes behind it.
#[derive(Serialize)]
struct Line<'a> {
    lsn: u64,
    time: &'a str,
    id: Option<Cow<'a, str>>,
    table: &'a str,
    #[serde(flatten)]
    change: ChangeFields<'a>,
}

#[derive(Serialize)]
#[serde(tag = "change", rename_all = "snake_case")]
enum ChangeFields<'a> {
    Put(RowFields<'a>),
    PutIfAbsent(RowFields<'a>),
    Merge(RowFields<'a>),
    Delete {
        key: Cow<'a, str>,
    },
    DeleteRange {
        from: Cow<'a, str>,
        before: Cow<'a, str>,
    },
    CreateTable {
        #[serde(serialize_with = "serialize_pairs")]
        columns: Vec<(&'a str, &'a str)>,
        key_prefix_length: Option<u64>,
    },
    AddColumn {
        column: &'a str,
        column_type: &'a str,
    },
    DropTable,
    Expire {
        before_lsn: u64,
    },
}

#[derive(Serialize)]
struct RowFields<'a> {
    key: Cow<'a, str>,
    version: u64,
    #[serde(serialize_with = "serialize_pairs")]
    columns: Vec<(Cow<'a, str>, Option<Cow<'a, str>>)>,
}

impl<'a> RowFields<'a> {
    fn new(
        key: &'a [u8],
        version: u64,
        columns: impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)>,
    ) -> Self {
        let columns = columns.map(|(name, value)| (format_text(name), value.map(format_text)));
        Self {
            key: format_text(key),
            version,
            columns: columns.collect(),
        }
    }

    fn from_row(row: &'a Row) -> Self {
        let columns = (row.columns.iter()).map(|(name, value)| (&name[..], Some(&value[..])));
        Self::new(&row.key, row.version, columns)
    }
}

/// Prints the selected changes. Each line waits for the next one or for the end of its
/// transaction, because only that shows whether it is the transaction's last.
pub struct LineWriter<'a, W> {
    output: W,
    /// Empty for all tables.
    tables: &'a [String],
    /// The changes up to this position are not printed.
    start: Cursor,
    /// The changes of the current transaction so far, whether selected or not.
    change_count: u64,
    /// The waiting line, without its closing brace.
    pending_line: Vec<u8>,
    /// The position after the waiting line, if there is one.
    pending_cursor: Option<Cursor>,
    is_between_transactions: bool,
}

impl<'a, W: Write> LineWriter<'a, W> {
    pub fn new(output: W, tables: &'a [String], start: Cursor) -> Self {
        Self {
            output,
            tables,
            start,
            change_count: 0,
            pending_line: Vec::new(),
            pending_cursor: None,
            is_between_transactions: true,
        }
    }

    pub fn is_between_transactions(&self) -> bool {
        self.is_between_transactions
    }

    pub fn flush(&mut self) -> io::Result<()> {
        self.output.flush()
    }

    /// Writes a transaction, or the next part of one.
    pub fn write_transaction(&mut self, transaction: &FeedTransaction) -> io::Result<()> {
        let lsn = transaction.lsn;
        let time = humantime::format_rfc3339_micros(transaction.time).to_string();
        for change in &transaction.changes {
            self.change_count += 1;
            let cursor = Cursor::inside_transaction(lsn, self.change_count);
            let (table, change) = convert_change(change);
            let is_selected =
                self.tables.is_empty() || self.tables.iter().any(|name| name == table);
            if !is_selected || cursor <= self.start {
                continue;
            }
            if let Some(previous_cursor) = self.pending_cursor.replace(cursor) {
                self.write_pending_line(previous_cursor, false)?;
            }
            let line = Line {
                lsn,
                time: &time,
                id: transaction.id.as_deref().map(format_text),
                table,
                change,
            };
            serde_json::to_writer(&mut self.pending_line, &line)?;
            self.pending_line.pop();
        }
        self.is_between_transactions = transaction.is_complete;
        if transaction.is_complete {
            self.change_count = 0;
            if self.pending_cursor.take().is_some() {
                self.write_pending_line(Cursor::after_transaction(lsn), true)?;
            }
        }
        Ok(())
    }

    fn write_pending_line(&mut self, cursor: Cursor, is_complete: bool) -> io::Result<()> {
        let line = &mut self.pending_line;
        writeln!(
            line,
            r#","cursor":"{cursor}","is_complete":{is_complete}}}"#
        )?;
        // One write keeps a buffered output from being flushed inside a line.
        self.output.write_all(line)?;
        line.clear();
        Ok(())
    }
}

fn convert_change(change: &Change) -> (&str, ChangeFields<'_>) {
    match change {
        Change::Put { table, row } => (table, ChangeFields::Put(RowFields::from_row(row))),
        Change::PutIfAbsent { table, row } => {
            (table, ChangeFields::PutIfAbsent(RowFields::from_row(row)))
        }
        Change::Merge {
            table,
            key,
            version,
            columns,
        } => {
            let columns = (columns.iter()).map(|(name, value)| (&name[..], value.as_deref()));
            (
                table,
                ChangeFields::Merge(RowFields::new(key, *version, columns)),
            )
        }
        Change::Delete { table, key } => {
            let key = format_text(key);
            (table, ChangeFields::Delete { key })
        }
        Change::DeleteRange {
            table,
            from,
            before,
        } => {
            let (from, before) = (format_text(from), format_text(before));
            (table, ChangeFields::DeleteRange { from, before })
        }
        Change::CreateTable {
            table,
            key_prefix_length,
        } => {
            let columns = table.columns.iter();
            let fields = ChangeFields::CreateTable {
                columns: (columns.map(|(name, column_type)| (&**name, column_type.as_str())))
                    .collect(),
                key_prefix_length: *key_prefix_length,
            };
            (&table.name, fields)
        }
        Change::AddColumn {
            table,
            column,
            column_type,
        } => {
            let column_type = column_type.as_str();
            (
                table,
                ChangeFields::AddColumn {
                    column,
                    column_type,
                },
            )
        }
        Change::Expire { table, before_lsn } => (
            table,
            ChangeFields::Expire {
                before_lsn: *before_lsn,
            },
        ),
        Change::DropTable { table } => (table, ChangeFields::DropTable),
    }
}

/// Writes an object whose members keep their order.
fn serialize_pairs<S: Serializer>(
    pairs: &[(impl Serialize, impl Serialize)],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.collect_map(pairs.iter().map(|(name, value)| (name, value)))
}
