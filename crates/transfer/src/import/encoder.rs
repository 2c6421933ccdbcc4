//! Checks the rows of either format and encodes them as batches of `PUT` operations.
//!
//! Everything for which the primary could reject a row is checked here, where its line is known.

use std::borrow::Cow;

use anyhow::{Context, Result, bail, ensure};
use smallvec::SmallVec;
use waybill_client::{ColumnType, ColumnValue, TableDefinition, Transaction};
use waybill_protocol::limits::{MAX_KEY_BYTES, MAX_ROW_BYTES};
use xxhash_rust::xxh3::xxh3_128;

use super::ImportOptions;
use super::fields::{Field, FieldMatcher};
use crate::notation::{parse_bytes, parse_integer, parse_key, quote_excerpt};

/// The client's part size, so that each batch is sent as one part.
const BATCH_BYTES: usize = 256 << 10;
/// The low bits of an entry of `RowEncoder::key_hashes`, which hold the line number.
const LINE_MASK: u128 = (1 << 40) - 1;

/// The values of one row. Those of most tables need no allocation.
pub type RowVec<T> = SmallVec<[T; 16]>;

pub struct RowEncoder<'a> {
    table: &'a TableDefinition,
    pub options: &'a ImportOptions,
    pub matcher: FieldMatcher<'a>,
    send_batch: &'a mut dyn FnMut(Transaction) -> Result<()>,
    batch: Transaction,
    row_count: u64,
    /// An 88-bit hash of each key above its line number, unless duplicates are allowed. Among a
    /// billion keys a collision, which refuses the file, has a probability of 2e-9.
    key_hashes: Vec<u128>,
}

enum Value<'a> {
    Int(i64),
    Bytes(Cow<'a, [u8]>),
}

/// The part of a row that has been parsed.
#[derive(Default)]
struct ParsedRow<'a> {
    key: Cow<'a, [u8]>,
    columns: RowVec<(&'a str, Value<'a>)>,
    size_bytes: usize,
}

impl<'a> RowEncoder<'a> {
    pub fn new(
        table: &'a TableDefinition,
        options: &'a ImportOptions,
        send_batch: &'a mut dyn FnMut(Transaction) -> Result<()>,
    ) -> Self {
        Self {
            table,
            options,
            matcher: FieldMatcher::new(table, options),
            send_batch,
            batch: Transaction::new(),
            row_count: 0,
            key_hashes: Vec::new(),
        }
    }

    /// Adds the row that starts at `line`. `get_text` returns the value of the field at an index,
    /// or `None` for null; it is not called for an ignored field.
    pub fn add_row<'text>(
        &mut self,
        line: u64,
        fields: &[Field],
        get_text: impl Fn(usize) -> Result<Option<&'text str>>,
    ) -> Result<()> {
        let mut row = ParsedRow::default();
        for (index, field) in fields.iter().enumerate() {
            if field.is_key || field.column_index.is_some() || !self.options.ignore_unknown_fields {
                let result = get_text(index).and_then(|text| self.add_value(&mut row, field, text));
                result.with_context(|| describe_location(line, fields, index))?;
            }
        }
        let columns = row.columns.iter().map(|(name, value)| match value {
            Value::Int(integer) => (*name, ColumnValue::Int(*integer)),
            Value::Bytes(bytes) => (*name, ColumnValue::Bytes(bytes)),
        });
        let columns: RowVec<_> = columns.collect();
        self.batch.put(&self.table.name, &row.key, &columns);
        self.row_count += 1;
        if !self.options.allow_duplicate_keys {
            (self.key_hashes).push(xxh3_128(&row.key) & !LINE_MASK | u128::from(line));
        }
        if self.batch.get_length() >= BATCH_BYTES {
            (self.send_batch)(std::mem::take(&mut self.batch))?;
        }
        Ok(())
    }

    /// Sends the last batch, checks for duplicate keys and returns the number of rows.
    pub fn finish(mut self) -> Result<u64> {
        (self.send_batch)(self.batch)?;
        self.key_hashes.sort_unstable();
        let duplicates = (self.key_hashes.array_windows())
            .filter(|[first, second]| first ^ second <= LINE_MASK)
            .map(|[first, second]| (second & LINE_MASK, first & LINE_MASK));
        if let Some((line, first_line)) = duplicates.min() {
            bail!(
                "line {line}: the key equals that of line {first_line}; --allow-duplicate-keys \
                 lets the last row win"
            );
        }
        Ok(self.row_count)
    }

    fn add_value<'row>(
        &self,
        row: &mut ParsedRow<'row>,
        field: &Field,
        text: Option<&'row str>,
    ) -> Result<()>
    where
        'a: 'row,
    {
        let text = text.map(|text| if self.options.trim { text.trim() } else { text });
        let Some(text) = text.filter(|&text| Some(text) != self.options.null.as_deref()) else {
            ensure!(!field.is_key, "the key is missing");
            return Ok(());
        };
        if field.is_key {
            row.key = parse_key(text)?;
            ensure!(
                row.key.len() <= MAX_KEY_BYTES,
                "the key has {} bytes, the limit is {MAX_KEY_BYTES}",
                row.key.len()
            );
        }
        let Some(column_index) = field.column_index else {
            ensure!(
                field.is_key || text.trim().is_empty(),
                "the value {} is in a field without a name; --ignore-unknown-fields skips it",
                quote_excerpt(text)
            );
            return Ok(());
        };
        let (name, column_type) = &self.table.columns[column_index];
        let value = match column_type {
            ColumnType::Text => Value::Bytes(text.as_bytes().into()),
            _ if text.trim().is_empty() => return Ok(()),
            ColumnType::Int => Value::Int(parse_integer(text)?),
            ColumnType::Bytes => Value::Bytes(parse_bytes(text)?.into()),
        };
        row.size_bytes += match &value {
            Value::Int(_) => size_of::<i64>(),
            Value::Bytes(bytes) => bytes.len(),
        };
        ensure!(
            row.size_bytes <= MAX_ROW_BYTES,
            "the row exceeds the limit of {MAX_ROW_BYTES} bytes"
        );
        row.columns.push((name, value));
        Ok(())
    }
}

/// Names the field at `index` of the row at `line`.
pub fn describe_location(line: u64, fields: &[Field], index: usize) -> String {
    let number = index + 1;
    match fields.get(index).filter(|field| !field.name.is_empty()) {
        Some(field) => format!("line {line}, column {number} ({})", field.name),
        None => format!("line {line}, column {number}"),
    }
}
