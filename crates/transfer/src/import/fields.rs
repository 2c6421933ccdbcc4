//! Matches the field names of a file with the key and the columns of a table.

use anyhow::{Result, bail, ensure};
use waybill_client::TableDefinition;

use super::ImportOptions;
use crate::choose_key_name;
use crate::notation::quote_excerpt;

/// Where the values of one field go. A field with neither target is ignored.
#[derive(Clone, Debug)]
pub struct Field {
    /// The name as the file spells it.
    pub name: String,
    pub is_key: bool,
    pub column_index: Option<usize>,
}

pub struct FieldMatcher<'a> {
    table: &'a TableDefinition,
    options: &'a ImportOptions,
    key_name: String,
    /// [`normalize_name`] of each column.
    normalized_columns: Vec<String>,
}

/// Makes `Scan Count`, `scanCount` and `scan_count` equal.
fn normalize_name(name: &str) -> String {
    let is_separator = |character: char| character.is_whitespace() || "_-".contains(character);
    name.replace(is_separator, "").to_lowercase()
}

impl<'a> FieldMatcher<'a> {
    pub fn new(table: &'a TableDefinition, options: &'a ImportOptions) -> Self {
        let columns = table.columns.iter();
        Self {
            table,
            options,
            key_name: (options.key.clone()).unwrap_or_else(|| choose_key_name(table)),
            normalized_columns: columns.map(|(name, _)| normalize_name(name)).collect(),
        }
    }

    /// Returns whether `name` is that of the key or of a column.
    pub fn is_known(&self, name: &str) -> bool {
        let name = normalize_name(name);
        name == normalize_name(&self.key_name) || self.normalized_columns.contains(&name)
    }

    /// Returns a field for each of `names`, of which exactly one is the key.
    pub fn match_fields(&self, names: &[&str]) -> Result<Vec<Field>> {
        let key_index = self.find_key(names)?;
        let mut fields: Vec<Field> = Vec::new();
        let mut name_by_column = vec![None; self.table.columns.len()];
        for (index, &name) in names.iter().enumerate() {
            let is_key = index == key_index;
            // The default key name was chosen to be that of no column.
            let column_index = match is_key && self.options.key.is_none() {
                true => None,
                false => self.find_column(name)?,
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
                    is_key || name.trim().is_empty() || self.options.ignore_unknown_fields,
                    "table {} has no column {}; its columns are {}; --ignore-unknown-fields \
                     skips the field",
                    self.table.name,
                    quote_excerpt(name),
                    self.list_columns(|_| true)
                ),
            }
            fields.push(Field {
                name: name.trim().to_owned(),
                is_key,
                column_index,
            });
        }
        ensure!(
            !name_by_column.contains(&None) || self.options.erase_missing_columns,
            "no field for the columns {}; an import replaces whole rows, so add the fields, or \
             pass --erase-missing-columns to set them to null",
            self.list_columns(|index| name_by_column[index].is_none())
        );
        Ok(fields)
    }

    fn find_key(&self, names: &[&str]) -> Result<usize> {
        let normalized_key = normalize_name(&self.key_name);
        let mut indexes = find_indexes(names, |name| *name == self.key_name);
        if indexes.is_empty() {
            indexes = find_indexes(names, |name| {
                normalize_name(name) == normalized_key
                    && (self.options.key.is_some() || self.find_exact_column(name).is_none())
            });
        }
        match indexes[..] {
            [index] => Ok(index),
            [] => bail!(
                "expected a header with the key field {:?}, got {}; remove any lines above the \
                 header, or name another field with --key",
                self.key_name,
                quote_excerpt(&names.join(", "))
            ),
            _ => bail!("several fields name the key {:?}", self.key_name),
        }
    }

    fn find_exact_column(&self, name: &str) -> Option<usize> {
        (self.table.columns.iter()).position(|(column, _)| column == name.trim())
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
