//! The lines that `waybill tail` and `waybill undo` print.

use std::collections::BTreeMap;
use std::io::{self, Write};

use anyhow::{Context, Result};
use waybill_client::{Change, ColumnType, FeedTransaction, Row, RowRef, TableDefinition};
use waybill_transfer::{FieldValue, write_json_string, write_json_text};

use super::cursor::{Cursor, SelectionId};

type ColumnTypes = [(String, ColumnType)];

/// Prints the selected changes. Each line waits for the next one or for the end of its
/// transaction, because only that shows whether it is the transaction's last.
pub(super) struct LineWriter<'a, W> {
    output: W,
    /// Empty for all tables.
    tables: &'a [String],
    /// The changes up to this position are not printed.
    start: Cursor,
    /// The changes that the feed delivers.
    selection_id: SelectionId,
    /// By table, as the feed has last described them.
    column_types: BTreeMap<String, Box<ColumnTypes>>,
    /// The changes of the current transaction that the feed has delivered, whether printed or not.
    change_count: u64,
    /// The members with which every line of the current transaction starts.
    line_prefix: Vec<u8>,
    /// The waiting line, without its closing brace.
    pending_line: Vec<u8>,
    /// The position after the waiting line, if there is one.
    pending_cursor: Option<Cursor>,
    is_between_transactions: bool,
    /// The position after the last complete transaction, whether selected or not.
    end_cursor: Cursor,
    /// The cursor of the last line.
    printed_cursor: Cursor,
}

impl<'a, W: Write> LineWriter<'a, W> {
    pub fn new(output: W, tables: &'a [String], start: Cursor, selection_id: SelectionId) -> Self {
        Self {
            output,
            tables,
            start,
            selection_id,
            column_types: BTreeMap::new(),
            change_count: 0,
            line_prefix: Vec::new(),
            pending_line: Vec::new(),
            pending_cursor: None,
            is_between_transactions: true,
            end_cursor: start,
            printed_cursor: start,
        }
    }

    pub fn is_between_transactions(&self) -> bool {
        self.is_between_transactions
    }

    pub fn get_end_cursor(&self) -> Cursor {
        self.end_cursor
    }

    /// Records that the feed has delivered all selected changes through `cursor`.
    pub fn advance_end_cursor(&mut self, cursor: Cursor) {
        if cursor.is_after(self.end_cursor) {
            self.end_cursor = cursor;
        }
    }

    /// Writes a line without a change, if unselected transactions follow the last line.
    pub fn write_cursor_line(&mut self) -> io::Result<()> {
        if self.end_cursor.is_after(self.printed_cursor) {
            self.printed_cursor = self.end_cursor;
            let line = format!(r#"{{"cursor":"{}","is_complete":true}}"#, self.end_cursor);
            self.output.write_all((line + "\n").as_bytes())?;
        }
        Ok(())
    }

    pub fn flush(&mut self) -> io::Result<()> {
        self.output.flush()
    }

    /// Writes a transaction, or the next part of one, that the epoch `epoch_id` has logged.
    pub fn write_transaction(
        &mut self,
        transaction: &FeedTransaction,
        epoch_id: Option<u64>,
    ) -> Result<()> {
        let lsn = transaction.lsn;
        self.line_prefix.clear();
        for change in &transaction.changes {
            if let Change::Types { table } = change {
                self.column_types
                    .insert(table.name.clone(), table.columns[..].into());
                continue;
            }
            self.change_count += 1;
            let cursor = Cursor::inside_transaction(lsn, self.change_count, self.selection_id)
                .with_epoch(epoch_id);
            let table = change.get_table();
            let is_selected =
                self.tables.is_empty() || self.tables.iter().any(|name| name == table);
            if !is_selected || !cursor.is_after(self.start) {
                continue;
            }
            if let Some(previous_cursor) = self.pending_cursor.replace(cursor) {
                self.write_pending_line(previous_cursor, false)?;
            }
            if self.line_prefix.is_empty() {
                let time = humantime::format_rfc3339_micros(transaction.time);
                write!(self.line_prefix, r#"{{"lsn":{lsn},"time":"{time}""#)?;
                write_optional_text(
                    Members(&mut self.line_prefix).begin_member("id"),
                    transaction.id.as_deref(),
                );
                if let Some(user) = &transaction.user {
                    Members(&mut self.line_prefix).add_text("user", user);
                }
            }
            self.pending_line.extend_from_slice(&self.line_prefix);
            let column_types = self.column_types.get(table).map_or(&[][..], |types| types);
            Members(&mut self.pending_line).add_change(change, column_types)?;
        }
        self.is_between_transactions = transaction.is_complete;
        if transaction.is_complete {
            self.change_count = 0;
            let cursor = Cursor::after_transaction(lsn).with_epoch(epoch_id);
            self.advance_end_cursor(cursor);
            if self.pending_cursor.take().is_some() {
                self.write_pending_line(cursor, true)?;
            }
        }
        Ok(())
    }

    fn write_pending_line(&mut self, cursor: Cursor, is_complete: bool) -> io::Result<()> {
        self.printed_cursor = cursor;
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

fn begin_snapshot_line<'a>(
    output: &'a mut Vec<u8>,
    lsn: u64,
    table: &str,
) -> io::Result<Members<'a>> {
    write!(output, r#"{{"lsn":{lsn},"time":null,"id":null"#)?;
    let mut members = Members(output);
    write_json_string(members.begin_member("table"), table);
    Ok(members)
}

/// Appends the line that precedes the rows of `table` at `lsn`, up to its cursor.
pub fn append_snapshot_start(
    output: &mut Vec<u8>,
    lsn: u64,
    table: &TableDefinition,
) -> Result<()> {
    let mut members = begin_snapshot_line(output, lsn, &table.name)?;
    members
        .add_text("change", "snapshot")
        .add_column_types(table)
        .map(drop)
}

/// Appends the line of a row of `table` at `lsn`, up to its cursor.
pub fn append_snapshot_row(
    output: &mut Vec<u8>,
    lsn: u64,
    table: &TableDefinition,
    row: &RowRef<'_>,
) -> Result<()> {
    let values = row.columns.iter().map(|&(name, value)| (name, Some(value)));
    begin_snapshot_line(output, lsn, &table.name)?
        .add_text("change", "put")
        .add_key("key", row.key)
        .add_integer("version", Some(row.version))
        .add_values(values, &table.columns)
        .map(drop)
}

/// Appends the line of a row with its old and its current image, each with the columns of its time.
pub fn append_comparison(
    output: &mut Vec<u8>,
    key: &[u8],
    (action, reason): (&str, Option<&str>),
    images: [(Option<&Row>, &TableDefinition); 2],
) -> Result<()> {
    output.extend_from_slice(br#"{"table":"#);
    write_json_string(output, &images[0].1.name);
    let mut members = Members(output);
    members.add_key("key", key).add_text("action", action);
    reason.inspect(|reason| _ = members.add_text("reason", reason));
    for (name, (row, table)) in ["old", "current"].into_iter().zip(images) {
        let output = members.begin_member(name);
        let Some(row) = row else {
            output.extend_from_slice(b"null");
            continue;
        };
        write!(output, r#"{{"version":{}"#, row.version)?;
        let values = (row.columns.iter()).map(|(name, value)| (&name[..], Some(&value[..])));
        members.add_values(values, &table.columns)?.0.push(b'}');
    }
    output.extend_from_slice(b"}\n");
    Ok(())
}

/// Appends to an open JSON object that has at least one member.
struct Members<'a>(&'a mut Vec<u8>);

impl Members<'_> {
    fn add_change(&mut self, change: &Change, column_types: &ColumnTypes) -> Result<()> {
        write_json_string(self.begin_member("table"), change.get_table());
        match change {
            Change::Put { row, .. } => self.add_text("change", "put").add_row(row, column_types)?,
            Change::PutIfAbsent { row, .. } => self
                .add_text("change", "put_if_absent")
                .add_row(row, column_types)?,
            Change::Fill { row, .. } => {
                self.add_text("change", "fill").add_row(row, column_types)?
            }
            Change::Merge {
                key,
                version,
                columns,
                ..
            } => self
                .add_text("change", "merge")
                .add_key("key", key)
                .add_integer("version", Some(*version))
                .add_values(
                    columns
                        .iter()
                        .map(|(name, value)| (&name[..], value.as_deref())),
                    column_types,
                )?,
            Change::Delete { key, .. } => self.add_text("change", "delete").add_key("key", key),
            Change::DeleteRange { from, before, .. } => self
                .add_text("change", "delete_range")
                .add_key("from", from)
                .add_key("before", before),
            Change::CreateTable {
                table,
                key_prefix_length,
            } => self
                .add_text("change", "create_table")
                .add_column_types(table)?
                .add_integer("key_prefix_length", *key_prefix_length),
            Change::AddColumn {
                column,
                column_type,
                ..
            } => self
                .add_text("change", "add_column")
                .add_text("column", column)
                .add_text("column_type", column_type.as_str()),
            Change::RenameColumn {
                column, new_name, ..
            } => self
                .add_text("change", "rename_column")
                .add_text("column", column)
                .add_text("new_name", new_name),
            Change::DropColumn { column, .. } => self
                .add_text("change", "drop_column")
                .add_text("column", column),
            Change::Expire { before_lsn, .. } => self
                .add_text("change", "expire")
                .add_integer("before_lsn", Some(*before_lsn)),
            Change::DropTable { .. } => self.add_text("change", "drop_table"),
            Change::Types { .. } => unreachable!("write_transaction prints no line for it"),
        };
        Ok(())
    }

    fn add_column_types(&mut self, table: &TableDefinition) -> Result<&mut Self> {
        let columns = table.columns.iter();
        self.add_columns(columns.map(|(name, column_type)| {
            Ok((&**name, FieldValue::Text(column_type.as_str().into())))
        }))
    }

    fn add_row(&mut self, row: &Row, column_types: &ColumnTypes) -> Result<&mut Self> {
        let values = (row.columns.iter()).map(|(name, value)| (&name[..], Some(&value[..])));
        self.add_key("key", &row.key)
            .add_integer("version", Some(row.version))
            .add_values(values, column_types)
    }

    /// `values` are in the order of `column_types`.
    fn add_values<'a>(
        &mut self,
        values: impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)>,
        column_types: &'a ColumnTypes,
    ) -> Result<&mut Self> {
        let mut column_types = column_types.iter();
        self.add_columns(values.map(|(name, bytes)| {
            let column = column_types.find(|column| column.0.as_bytes() == name);
            let (name, column_type) = column.with_context(|| {
                format!("the feed has no type for column {}", name.escape_ascii())
            })?;
            Ok((&**name, FieldValue::from_column(*column_type, bytes)?))
        }))
    }

    fn add_columns<'a>(
        &mut self,
        columns: impl Iterator<Item = Result<(&'a str, FieldValue<'a>)>>,
    ) -> Result<&mut Self> {
        let output = self.begin_member("columns");
        output.push(b'{');
        for (index, column) in columns.enumerate() {
            let (name, value) = column?;
            if index > 0 {
                output.push(b',');
            }
            write_json_string(output, name);
            output.push(b':');
            value.write_json(output);
        }
        output.push(b'}');
        Ok(self)
    }

    #[inline]
    fn add_key(&mut self, name: &str, key: &[u8]) -> &mut Self {
        FieldValue::from_key(key).write_json(self.begin_member(name));
        self
    }

    #[inline]
    fn add_text(&mut self, name: &str, value: impl AsRef<[u8]>) -> &mut Self {
        write_json_text(self.begin_member(name), value.as_ref());
        self
    }

    #[inline]
    fn add_integer(&mut self, name: &str, value: Option<u64>) -> &mut Self {
        let result = serde_json::to_writer(self.begin_member(name), &value);
        result.expect("a write to a vector cannot fail");
        self
    }

    /// Writes `name`, which needs no escapes, and returns the output for its value.
    #[inline]
    fn begin_member(&mut self, name: &str) -> &mut Vec<u8> {
        self.0.extend_from_slice(b",\"");
        self.0.extend_from_slice(name.as_bytes());
        self.0.extend_from_slice(b"\":");
        self.0
    }
}

fn write_optional_text(output: &mut Vec<u8>, value: Option<&[u8]>) {
    match value {
        Some(bytes) => write_json_text(output, bytes),
        None => output.extend_from_slice(b"null"),
    }
}
