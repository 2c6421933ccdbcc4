//! Matches the field names of a file with the key and the columns of a table.

use std::collections::HashMap;

use anyhow::{Result, bail, ensure};
use waybill_client::TableDefinition;

use super::ImportOptions;
use super::options::IfExists;
use crate::VERSION_FIELD;
use crate::job::Job;
use crate::notation::{is_same_name, normalize_name, quote_excerpt};

/// Where the values of one field go. A field with neither target is ignored.
#[derive(Clone, Debug)]
pub struct Field {
    /// The name as the file spells it.
    pub name: String,
    /// The part of the key that the field holds.
    pub key_part_index: Option<usize>,
    pub column_index: Option<usize>,
}

impl Field {
    pub fn is_key(&self) -> bool {
        self.key_part_index.is_some()
    }

    pub fn is_ignored(&self, options: &ImportOptions) -> bool {
        !self.is_key()
            && self.column_index.is_none()
            && (options.ignore_unknown_fields || self.name == VERSION_FIELD)
    }
}

pub struct FieldMatcher<'a> {
    job: &'a Job,
    table: &'a TableDefinition,
    options: &'a ImportOptions,
    index_by_column: HashMap<&'a str, usize>,
    /// [`normalize_name`] of each column.
    normalized_columns: Vec<String>,
}

impl<'a> FieldMatcher<'a> {
    pub fn new(job: &'a Job, options: &'a ImportOptions) -> Self {
        let table = &job.table;
        let columns = table.columns.iter();
        Self {
            table,
            options,
            job,
            index_by_column: columns.clone().map(|(name, _)| &**name).zip(0..).collect(),
            normalized_columns: columns.map(|(name, _)| normalize_name(name)).collect(),
        }
    }

    /// Returns whether `name` is that of the key or of a column.
    pub fn is_known(&self, name: &str) -> bool {
        let name = normalize_name(name);
        (self.job.key_names.iter()).any(|key_name| is_same_name(key_name, &name))
            || self.normalized_columns.contains(&name)
    }

    /// Returns a field for each of `names`, among which is each part of the key.
    pub fn match_fields(&self, names: &[&str]) -> Result<Vec<Field>> {
        let key_indexes =
            (self.job.key_names.iter()).map(|key_name| self.find_key(key_name, names));
        let key_indexes = key_indexes.collect::<Result<Vec<_>>>()?;
        let mut fields: Vec<Field> = Vec::new();
        let mut name_by_column = vec![None; self.table.columns.len()];
        for (index, &name) in names.iter().enumerate() {
            let key_part_index = key_indexes.iter().position(|&key_index| key_index == index);
            let is_key = key_part_index.is_some();
            // The default key name was chosen to be that of no column.
            let column_index =
                if is_key && (!self.job.is_key_named || self.has_exact_field(name, names)) {
                    None
                } else {
                    self.find_column(name)?
                };
            match column_index {
                Some(index) => {
                    if let Some(other) = name_by_column[index].replace(name) {
                        let column = &self.table.columns[index].0;
                        bail!("the fields {other:?} and {name:?} both name the column {column}");
                    }
                }
                // The values under an empty name are checked row by row.
                None => ensure!(
                    is_key
                        || ["", VERSION_FIELD].contains(&name.trim())
                        || self.options.ignore_unknown_fields,
                    "table {} has no column {}; its columns are {}; --ignore-unknown-fields \
                     skips the field",
                    self.table.name,
                    quote_excerpt(name),
                    self.list_columns(|_| true)
                ),
            }
            fields.push(Field {
                name: name.trim().to_owned(),
                key_part_index,
                column_index,
            });
        }
        ensure!(
            fields.iter().filter(|field| field.is_key()).count() == key_indexes.len(),
            "--key names one field twice"
        );
        ensure!(
            !name_by_column.contains(&None)
                || self.options.erase_missing_columns
                || self.options.if_exists != IfExists::Replace,
            "no field for the columns {}; an import replaces whole rows, so add the fields, \
             pass --if-exists merge to keep them, or pass --erase-missing-columns to set them to null",
            self.list_columns(|index| name_by_column[index].is_none())
        );
        Ok(fields)
    }

    fn find_key(&self, key_name: &str, names: &[&str]) -> Result<usize> {
        let mut indexes = find_indexes(names, |name| *name == key_name);
        if indexes.is_empty() {
            indexes = find_indexes(names, |name| {
                is_same_name(name, key_name)
                    && (self.job.is_key_named || self.find_exact_column(name).is_none())
            });
        }
        match indexes[..] {
            [index] => Ok(index),
            [] => bail!(
                "expected a header with the key field {key_name:?}, got {}; remove any lines above the \
                 header, or name another field with --key",
                quote_excerpt(&names.join(", "))
            ),
            _ => bail!("several fields name the key {key_name:?}"),
        }
    }

    /// Returns whether one of `names` is the exact name of a column that `name` only resembles.
    fn has_exact_field(&self, name: &str, names: &[&str]) -> bool {
        let is_exact = |name| self.find_exact_column(name).is_some();
        !is_exact(name) && (names.iter()).any(|other| is_same_name(other, name) && is_exact(other))
    }

    fn find_exact_column(&self, name: &str) -> Option<usize> {
        self.index_by_column.get(name.trim()).copied()
    }

    fn find_column(&self, name: &str) -> Result<Option<usize>> {
        if let Some(index) = self.find_exact_column(name) {
            return Ok(Some(index));
        }
        let normalized = normalize_name(name);
        let is_match = |column: &String| *column == normalized && !column.is_empty();
        let indexes = find_indexes(&self.normalized_columns, is_match);
        ensure!(
            indexes.len() <= 1,
            "the field {name:?} matches the columns {}; spell it exactly",
            self.list_columns(|index| indexes.contains(&index))
        );
        Ok(indexes.first().copied())
    }

    fn list_columns(&self, is_selected: impl Fn(usize) -> bool) -> String {
        let indexes = (0..self.table.columns.len()).filter(|&index| is_selected(index));
        let names: Vec<_> = indexes.map(|index| &*self.table.columns[index].0).collect();
        names.join(", ")
    }
}

fn find_indexes<T>(items: &[T], is_match: impl Fn(&T) -> bool) -> Vec<usize> {
    let indexes = 0..items.len();
    indexes.filter(|&index| is_match(&items[index])).collect()
}
