//! The fields that an export writes for each row: the parts of its key, its columns and its version.

use anyhow::{Context, Result, bail, ensure};
use memchr::memmem;
use waybill_client::{ColumnType, RowPage, RowRef};

use crate::job::Job;
use crate::notation::{format_text, is_same_name, parse_key, quote_excerpt};
use crate::typed_cells::parse_typed_cell;
use crate::values::FieldValue as Value;
use crate::{Format, VERSION_FIELD};

pub struct RowFields {
    pub names: Vec<String>,
    job: Job,
    /// For each column, the part of the key whose field has its name and so stands for both.
    key_part_indexes: Vec<Option<usize>>,
    has_versions: bool,
    /// Whether `BYTES` stay as they are, instead of becoming hexadecimal text.
    is_binary: bool,
}

impl RowFields {
    pub fn new(job: &Job, format: Format, has_versions: bool) -> Result<Self> {
        let columns = job.table.columns.iter().map(|(name, _)| name);
        let find_key_part =
            |name: &String| job.key_names.iter().position(|key_name| key_name == name);
        let other_columns = columns.clone().filter(|name| find_key_part(name).is_none());
        let mut field_names: Vec<_> = job.key_names.iter().chain(other_columns).cloned().collect();
        if has_versions {
            ensure!(
                !(field_names.iter()).any(|name| is_same_name(name, VERSION_FIELD)),
                "--row-versions adds the field {VERSION_FIELD}, which table {} already has",
                job.table.name
            );
            field_names.push(VERSION_FIELD.to_owned());
        }
        Ok(Self {
            names: field_names,
            job: job.clone(),
            key_part_indexes: columns.map(find_key_part).collect(),
            has_versions,
            is_binary: format == Format::Parquet,
        })
    }

    /// Returns the type of each field. The parts of a key are text.
    pub fn list_types(&self) -> Vec<ColumnType> {
        let columns = self.job.table.columns.iter().zip(&self.key_part_indexes);
        let column_types =
            columns.filter_map(|(column, index)| index.is_none().then_some(column.1));
        let key_types = self.job.key_names.iter().map(|_| ColumnType::Text);
        (key_types
            .chain(column_types)
            .chain(self.has_versions.then_some(ColumnType::Int)))
        .collect()
    }

    /// Calls `visit_row` with the value of each field, for each row of `page`.
    #[inline]
    pub fn visit_rows<'a>(
        &self,
        page: &'a RowPage,
        mut visit_row: impl FnMut(&mut [Value<'a>]) -> Result<()>,
    ) -> Result<()> {
        let mut values = Vec::new();
        page.visit_rows(|row| {
            values.clear();
            (self.collect_values(row, &mut values))
                .and_then(|()| visit_row(&mut values))
                .with_context(|| format!("row {}", quote_excerpt(&format_text(row.key))))
        })
    }

    /// Appends the value of each field to `values`. A reply lists columns in the table's order.
    fn collect_values<'a>(&self, row: &RowRef<'a>, values: &mut Vec<Value<'a>>) -> Result<()> {
        self.split_key(row.key, values)?;
        let mut stored = row.columns.iter().peekable();
        let columns = self.job.table.columns.iter().zip(&self.key_part_indexes);
        for ((column, column_type), key_part_index) in columns {
            let entry = stored.next_if(|(name, _)| *name == column.as_bytes());
            let bytes = entry.map(|&(_, bytes)| bytes);
            let value = match (column_type, bytes) {
                (ColumnType::Bytes, Some(bytes)) if self.is_binary => Value::Formatted(bytes),
                _ => Value::from_column(*column_type, bytes)?,
            };
            match key_part_index {
                None => values.push(value),
                Some(index) => ensure!(
                    is_same_value(&values[*index], *column_type, bytes),
                    "column {column} differs from the part of the key that has its name; give \
                     the part another name in --key"
                ),
            }
        }
        if let Some((name, _)) = stored.next() {
            let name = String::from_utf8_lossy(name);
            bail!("column {name} is not in the table's definition");
        }
        if self.has_versions {
            values.push(Value::Digits(row.version.to_string().into_bytes().into()));
        }
        Ok(())
    }

    fn split_key<'a>(&self, mut key: &'a [u8], values: &mut Vec<Value<'a>>) -> Result<()> {
        let separator = &self.job.key_separator;
        for _ in 1..self.job.key_names.len() {
            let length = memmem::find(key, separator.as_bytes()).with_context(|| {
                let part_count = self.job.key_names.len();
                format!("the key does not have {part_count} parts separated by {separator:?}")
            })?;
            values.push(Value::from_key(&key[..length]));
            key = &key[length + separator.len()..];
        }
        values.push(Value::from_key(key));
        Ok(())
    }
}

/// Returns whether an import of the field `key_part` would give a column the value `bytes`.
fn is_same_value(key_part: &Value, column_type: ColumnType, bytes: Option<&[u8]>) -> bool {
    let (Value::Text(part), Some(bytes)) = (key_part, bytes) else {
        return false;
    };
    match column_type {
        ColumnType::Text | ColumnType::Bytes => parse_key(part).is_ok_and(|part| *part == *bytes),
        _ => parse_typed_cell(column_type, part)
            .is_ok_and(|integer| *column_type.format_integer(integer) == *bytes),
    }
}
