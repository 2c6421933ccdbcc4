//! The meaning of `FIND` and of indexes, by filtering and sorting all rows of the model.

use std::collections::HashMap;

use anyhow::{Context, Result, bail, ensure};

use super::command::{Condition, Find};
use super::model::{Datum, Key, Row, Table};
use crate::history::Exchange;
use crate::load::TEMPORARY_INDEX_PREFIX;
use crate::resp::Value;

/// The indexed values of a row, and then its key.
pub type Position<'a> = Vec<Datum<'a>>;

struct Index<'a> {
    table: &'a [u8],
    columns: Vec<&'a [u8]>,
    is_unique: bool,
}

/// Every index that a history tries to create, by name. The load gives a name only one definition, and
/// creates a unique index before the first write to its table.
#[derive(Default)]
pub struct Indexes<'a>(HashMap<&'a [u8], Index<'a>>);

/// Returns whether the load drops the index called `name` again.
pub fn is_temporary_index(name: &[u8]) -> bool {
    name.starts_with(TEMPORARY_INDEX_PREFIX.as_bytes())
}

impl<'a> Indexes<'a> {
    pub fn from_history(history: impl Iterator<Item = &'a Exchange>) -> Result<Self> {
        let mut indexes = Self::default();
        for exchange in history {
            let name = exchange.request.split(|&byte| byte == b'\n').nth(2);
            if name != Some(b"INDEX.CREATE\r") {
                continue;
            }
            let request = Value::parse(&exchange.request)?;
            let words = request.as_array()?.iter().map(Value::as_bytes);
            let mut words = words.collect::<Result<Vec<_>>>()?;
            let is_unique = words.pop_if(|word| *word == b"UNIQUE").is_some();
            let [_, _, table, name, _, columns @ ..] = &words[..] else {
                bail!("INDEX.CREATE lacks an argument");
            };
            let columns = columns.to_vec();
            indexes.0.insert(
                name,
                Index {
                    table,
                    columns,
                    is_unique,
                },
            );
        }
        Ok(indexes)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns whether a unique index keeps `row` from taking `key` in the table called `name`.
    pub fn has_duplicate(
        &self,
        name: &[u8],
        table: &Table<'a>,
        key: Key<'a>,
        row: &Row<'a>,
    ) -> bool {
        let mut indexes = self
            .0
            .values()
            .filter(|index| index.is_unique && index.table == name);
        indexes.any(|index| {
            get_values(table, &index.columns, row).is_some_and(|values| {
                let mut others = table
                    .rows
                    .iter()
                    .filter(|(other_key, _)| **other_key != key);
                others.any(|(_, other)| {
                    get_values(table, &index.columns, other).as_ref() == Some(&values)
                })
            })
        })
    }

    /// Returns the rows of `table` that `find` selects after the position `start`, in its order.
    pub fn select_rows<'t>(
        &self,
        table: &'t Table<'a>,
        find: &Find<'a>,
        start: Option<&[OwnedDatum]>,
    ) -> Result<Vec<(Position<'a>, &'t Key<'a>, &'t Row<'a>)>> {
        let columns = match find.index {
            Some(name) => {
                &self
                    .0
                    .get(name)
                    .context("the index was never created")?
                    .columns[..]
            }
            None => &[],
        };
        let convert = |position: usize, text| match columns.get(position) {
            Some(column) => convert_text(table, column, text).map(|(_, datum)| datum),
            None => Ok(Datum::Bytes(text)),
        };
        let equal_values = (0..)
            .zip(&find.equal_values)
            .map(|(position, text)| convert(position, text));
        let equal_values = equal_values.collect::<Result<Vec<_>>>()?;
        let convert_bound = |text: Option<_>| {
            text.map(|text| convert(equal_values.len(), text))
                .transpose()
        };
        let (from, before) = (convert_bound(find.from)?, convert_bound(find.before)?);
        let convert_condition = |condition: &Condition<'a>| {
            Ok((
                convert_text(table, condition.column, condition.value)?,
                condition.accepted,
            ))
        };
        let conditions = find
            .conditions
            .iter()
            .map(convert_condition)
            .collect::<Result<Vec<_>>>()?;
        let mut rows = Vec::from_iter(table.rows.iter().filter_map(|(key, row)| {
            let mut position = get_values(table, columns, row)?;
            position.push(Datum::Bytes(key.bytes));
            let bounded = position[equal_values.len()];
            let is_selected = position.starts_with(&equal_values)
                && find.prefix.is_none_or(
                    |prefix| matches!(bounded, Datum::Bytes(bytes) if bytes.starts_with(prefix)),
                )
                && from.is_none_or(|from| bounded >= from)
                && before.is_none_or(|before| bounded < before)
                && conditions.iter().all(|((index, operand), accepted)| {
                    accepted.contains(&row.get_value(*index).map(|value| value.cmp(operand)))
                })
                && start.is_none_or(|start| {
                    let ordering = position
                        .iter()
                        .copied()
                        .cmp(start.iter().map(OwnedDatum::as_datum));
                    ordering.is_ne() && ordering.is_lt() == find.is_reverse
                });
            is_selected.then_some((position, key, row))
        }));
        rows.sort_unstable_by(|left, right| left.0.cmp(&right.0));
        if find.is_reverse {
            rows.reverse();
        }
        Ok(rows)
    }
}

fn convert_text<'a>(
    table: &Table<'a>,
    column: &[u8],
    text: &'a [u8],
) -> Result<(usize, Datum<'a>)> {
    (table.convert_value(column, text).ok()).context("the query has an invalid column or value")
}

/// Returns `None` if one of `columns` is null.
fn get_values<'a>(table: &Table<'a>, columns: &[&[u8]], row: &Row<'a>) -> Option<Position<'a>> {
    (columns
        .iter()
        .map(|column| row.get_value(table.find_column(column)?)))
    .collect()
}

pub enum OwnedDatum {
    Integer(i64),
    Bytes(Vec<u8>),
}

impl OwnedDatum {
    fn as_datum(&self) -> Datum<'_> {
        match self {
            Self::Integer(integer) => Datum::Integer(*integer),
            Self::Bytes(bytes) => Datum::Bytes(bytes),
        }
    }
}

/// The position for which each cursor so far stands.
#[derive(Default)]
pub struct Cursors(HashMap<Vec<u8>, Vec<OwnedDatum>>);

impl Cursors {
    pub fn find_start(&self, find: &Find) -> Result<Option<&[OwnedDatum]>> {
        let position = |cursor| self.0.get(cursor).map(Vec::as_slice);
        (find
            .cursor
            .map(|cursor| position(cursor).context("no earlier read has returned the cursor")))
        .transpose()
    }

    /// Checks the `cursor` of a page for which `positions` were selected, and returns the number of rows
    /// that the page must have. The tables of the load are too small to use up the budget of a `FIND`.
    pub fn record_page<'p>(
        &mut self,
        find: &Find,
        cursor: &Value,
        mut positions: impl ExactSizeIterator<Item = &'p Position<'p>>,
    ) -> Result<usize> {
        let row_count = positions.len().min(find.limit.unwrap_or(usize::MAX));
        if *cursor == Value::Null {
            ensure!(
                row_count == positions.len(),
                "the cursor is null before the end"
            );
            return Ok(row_count);
        }
        ensure!(
            Some(row_count) == find.limit,
            "the cursor is not null at the end"
        );
        let position = positions.nth(row_count - 1).expect("the page is full");
        let position = position.iter().map(|datum| match *datum {
            Datum::Integer(integer) => OwnedDatum::Integer(integer),
            Datum::Bytes(bytes) => OwnedDatum::Bytes(bytes.to_vec()),
        });
        self.0
            .insert(cursor.as_bytes()?.to_vec(), position.collect());
        Ok(row_count)
    }
}
