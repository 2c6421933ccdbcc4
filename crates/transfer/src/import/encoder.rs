//! Checks the rows of any format and encodes them as batches of operations.
//!
//! Everything for which the primary could reject a row is checked here, where its line is known.

use std::borrow::Cow;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, Result, bail, ensure};
use smallvec::{SmallVec, smallvec};
use waybill_client::{ColumnType, ColumnValue, Transaction};
use waybill_protocol::ValueText;
use waybill_protocol::limits::{MAX_KEY_BYTES, MAX_MERGED_VALUE_BYTES, MAX_ROW_BYTES};
use xxhash_rust::xxh3::xxh3_128;

use super::ImportOptions;
use super::comparison::{RowDigest, hash_columns, hash_row};
use super::fields::{Field, FieldMatcher};
use super::options::IfExists;
use crate::job::Job;
use crate::notation::{is_invisible, parse_bytes, parse_key, quote_excerpt};
use crate::typed_cells::parse_typed_cell;

/// The client's part size. It never splits a batch.
const BATCH_BYTES: usize = 256 << 10;
/// The low bits of an entry of `EncodedRows::key_hashes`, which hold the line number.
const LINE_MASK: u128 = (1 << 40) - 1;

/// The values of one row. Those of most tables need no allocation.
pub type RowVec<T> = SmallVec<[T; 16]>;

/// Consecutive rows of a file.
#[derive(Default)]
pub struct Batch {
    pub operations: Transaction,
    /// Empty unless the rows are being compared with the table.
    pub digests: Vec<RowDigest>,
    /// The wrapping sum of [`hash_row`] over the rows.
    pub rows_hash: u64,
}

/// The result of encoding consecutive rows.
#[derive(Default)]
pub struct EncodedRows {
    pub batches: Vec<Batch>,
    /// An 88-bit hash of each key above its line number, unless duplicates are allowed. Among a
    /// billion keys a collision, which refuses the file, has a probability of 2e-9.
    pub key_hashes: Vec<u128>,
    /// Such entries with the hash of the row's columns, if only equal duplicates are allowed.
    pub row_hashes: Vec<(u128, u64)>,
}

impl EncodedRows {
    fn get_open_batch(&mut self) -> &mut Batch {
        if (self.batches.last()).is_none_or(|batch| batch.operations.get_length() >= BATCH_BYTES) {
            self.batches.push(Batch::default());
        }
        self.batches.last_mut().expect("a batch is open")
    }
}

pub struct RowEncoder<'a> {
    job: &'a Job,
    is_comparing: &'a AtomicBool,
    pub options: &'a ImportOptions,
    pub matcher: FieldMatcher<'a>,
}

enum Value<'a> {
    Int(i64),
    /// The text that a read returns for a value of another type that is stored as an integer.
    Formatted(ValueText),
    Bytes(Cow<'a, [u8]>),
}

/// The part of a row that has been parsed.
struct ParsedRow<'a> {
    key_parts: SmallVec<[Cow<'a, [u8]>; 4]>,
    columns: RowVec<(&'a str, Value<'a>)>,
    null_columns: RowVec<&'a str>,
    size_bytes: usize,
}

impl<'a> RowEncoder<'a> {
    pub fn new(job: &'a Job, options: &'a ImportOptions, is_comparing: &'a AtomicBool) -> Self {
        Self {
            job,
            is_comparing,
            options,
            matcher: FieldMatcher::new(job, options),
        }
    }

    /// Adds the row that starts at `line`. `get_text` returns the value of the field at an index,
    /// or `None` for null; it is not called for an ignored field. `is_literal` returns whether the
    /// value at an index is text even if it equals `--null`.
    pub fn add_row<'text>(
        &self,
        output: &mut EncodedRows,
        line: u64,
        fields: &[Field],
        is_literal: impl Fn(usize) -> bool,
        get_text: impl Fn(usize) -> Result<Option<&'text str>>,
    ) -> Result<()> {
        let mut row = ParsedRow {
            key_parts: smallvec![Cow::default(); self.job.key_names.len()],
            columns: RowVec::new(),
            null_columns: RowVec::new(),
            size_bytes: 0,
        };
        for (index, field) in fields.iter().enumerate() {
            if !field.is_ignored(self.options) {
                let result = get_text(index)
                    .and_then(|text| self.add_value(&mut row, field, text, is_literal(index)));
                result.with_context(|| describe_location(line, fields, index))?;
            }
        }
        for name in &self.job.required_columns {
            ensure!(
                row.columns.iter().any(|column| column.0 == name),
                "line {line}: column {name} is required, so each row must have a value for it"
            );
        }
        let columns = row.columns.iter().map(|(name, value)| match value {
            Value::Int(integer) => (*name, ColumnValue::Int(*integer)),
            Value::Formatted(text) => (*name, ColumnValue::Bytes(text)),
            Value::Bytes(bytes) => (*name, ColumnValue::Bytes(bytes)),
        });
        let columns: RowVec<_> = columns.collect();
        let key = match &row.key_parts[..] {
            [key] => Cow::Borrowed(&**key),
            parts => parts.join(self.job.key_separator.as_bytes()).into(),
        };
        ensure!(
            key.len() <= MAX_KEY_BYTES,
            "{}: the key has {} bytes, the limit is {MAX_KEY_BYTES}",
            describe_location(
                line,
                fields,
                fields.iter().position(Field::is_key).unwrap_or(0)
            ),
            key.len()
        );
        let batch = output.get_open_batch();
        let (operations, table) = (&mut batch.operations, &self.job.table.name);
        match self.options.if_exists {
            IfExists::Replace => operations.put(table, &key, &columns),
            IfExists::Merge => operations.merge(table, &key, &columns, &row.null_columns),
            IfExists::Skip => operations.put_if_absent(table, &key, &columns),
            IfExists::Fill => operations.fill(table, &key, &columns),
            IfExists::Fail => operations.insert(table, &key, &columns),
        };
        // Only a merge tells a null column from an omitted one.
        let is_merge = self.options.if_exists == IfExists::Merge;
        let null_columns = if is_merge { &row.null_columns[..] } else { &[] };
        batch.rows_hash = (batch.rows_hash).wrapping_add(hash_row(&key, &columns, null_columns));
        if self.is_comparing.load(Ordering::Relaxed) {
            let mut digest = RowDigest::new(line, &key, &columns);
            if self.options.if_exists.is_partial() {
                digest.limit_to_columns(&columns, null_columns);
            }
            batch.digests.push(digest);
        }
        let hash_key = || xxh3_128(&key) & !LINE_MASK | u128::from(line);
        if !self.options.allow_duplicate_keys {
            output.key_hashes.push(hash_key());
        } else if self.options.if_exists.keeps_values() {
            output.row_hashes.push((hash_key(), hash_columns(&columns)));
        }
        Ok(())
    }

    /// Returns the type of the column of `field`, if it has one.
    pub fn get_column_type(&self, field: &Field) -> Option<ColumnType> {
        Some(self.job.table.columns[field.column_index?].1)
    }

    fn add_value<'row>(
        &self,
        row: &mut ParsedRow<'row>,
        field: &Field,
        text: Option<&'row str>,
        is_literal: bool,
    ) -> Result<()>
    where
        'a: 'row,
    {
        let text = text.map(|text| {
            if self.options.trim {
                text.trim_matches(is_invisible)
            } else {
                text
            }
        });
        let columns = &self.job.table.columns;
        let is_text = |index: usize| columns[index].1 == ColumnType::Text;
        let is_null = |text: &str| {
            Some(text) == self.options.null.as_deref()
                && !(is_literal && (field.is_key() || field.column_index.is_some_and(is_text)))
        };
        let Some(text) = text.filter(|text| !is_null(text)) else {
            ensure!(!field.is_key(), "the key is missing");
            row.null_columns
                .extend(field.column_index.map(|index| &*columns[index].0));
            return Ok(());
        };
        if let Some(part_index) = field.key_part_index {
            let part = parse_key(text)?;
            // Otherwise two rows could get one key, or one row could fall under another's prefix.
            let separator = &self.job.key_separator;
            ensure!(
                part_index + 1 == row.key_parts.len()
                    || !has_early_separator(&part, separator.as_bytes()),
                "{} contains the separator {separator:?}, as only the last part of a key may; \
                 --key-separator chooses another",
                quote_excerpt(text)
            );
            row.key_parts[part_index] = part;
        }
        let Some(column_index) = field.column_index else {
            ensure!(
                field.is_key() || text.trim().is_empty(),
                "the value {} is in a field without a name; --ignore-unknown-fields skips it",
                quote_excerpt(text)
            );
            return Ok(());
        };
        let (name, column_type) = &self.job.table.columns[column_index];
        let key_part = field.key_part_index.map(|index| &row.key_parts[index]);
        let value = match (column_type, key_part) {
            (ColumnType::Text, Some(part)) if str::from_utf8(part).is_err() => {
                bail!(
                    "the key {} is not UTF-8, as column {name} requires",
                    quote_excerpt(text)
                )
            }
            (ColumnType::Text | ColumnType::Bytes, Some(part)) => Value::Bytes(part.clone()),
            (ColumnType::Text, None) => Value::Bytes(text.as_bytes().into()),
            _ if text.trim().is_empty() => {
                row.null_columns.push(name);
                return Ok(());
            }
            (ColumnType::Int, _) => Value::Int(parse_typed_cell(ColumnType::Int, text)?),
            (ColumnType::Bytes, None) => Value::Bytes(parse_bytes(text)?.into()),
            (ColumnType::Bool | ColumnType::Timestamp | ColumnType::Decimal { .. }, _) => {
                Value::Formatted(column_type.format_integer(parse_typed_cell(*column_type, text)?))
            }
        };
        let value_bytes = match &value {
            Value::Int(_) | Value::Formatted(_) => size_of::<i64>(),
            Value::Bytes(bytes) => bytes.len(),
        };
        ensure!(
            value_bytes <= MAX_MERGED_VALUE_BYTES || !self.options.if_exists.is_partial(),
            "the value has {value_bytes} bytes, the limit for merging is {MAX_MERGED_VALUE_BYTES}"
        );
        // Merges can add any number of short values to a row, and its export must import back.
        if value_bytes > MAX_MERGED_VALUE_BYTES {
            row.size_bytes += value_bytes;
        }
        ensure!(
            row.size_bytes <= MAX_ROW_BYTES,
            "the row exceeds the limit of {MAX_ROW_BYTES} bytes"
        );
        row.columns.push((name, value));
        Ok(())
    }
}

/// Fails if the `EncodedRows::key_hashes` of a whole file hold a key twice.
pub fn check_duplicate_keys(mut key_hashes: Vec<u128>) -> Result<()> {
    key_hashes.sort_unstable();
    let duplicates = (key_hashes.array_windows())
        .filter(|[first, second]| first ^ second <= LINE_MASK)
        .map(|[first, second]| (second & LINE_MASK, first & LINE_MASK));
    if let Some((line, first_line)) = duplicates.min() {
        bail!(
            "line {line}: the key equals that of line {first_line}; --allow-duplicate-keys \
             lets the last row win"
        );
    }
    Ok(())
}

/// Fails if the `EncodedRows::row_hashes` of a whole file hold a key with two different rows.
pub fn check_duplicate_rows(mut row_hashes: Vec<(u128, u64)>) -> Result<()> {
    row_hashes.sort_unstable();
    let conflicts = (row_hashes.array_windows())
        .filter(|[first, second]| first.0 ^ second.0 <= LINE_MASK && first.1 != second.1)
        .map(|[first, second]| (second.0 & LINE_MASK, first.0 & LINE_MASK));
    if let Some((line, first_line)) = conflicts.min() {
        bail!(
            "line {line}: the key equals that of line {first_line}, which has other values; \
             --if-exists skip cannot let the last row win, nor can fill, so remove one of them"
        );
    }
    Ok(())
}

/// Names the field at `index` of the row at `line`.
pub fn describe_location(line: u64, fields: &[Field], index: usize) -> String {
    let number = index + 1;
    match fields.get(index).filter(|field| !field.name.is_empty()) {
        Some(field) => format!("line {line}, column {number} ({})", field.name),
        None => format!("line {line}, column {number}"),
    }
}

/// Returns whether `separator` starts inside `part` once both are joined, as `::` does in `a:`.
fn has_early_separator(part: &[u8], separator: &[u8]) -> bool {
    (0..part.len()).any(|index| {
        let joined = part[index..].iter().chain(separator);
        joined.take(separator.len()).eq(separator)
    })
}
