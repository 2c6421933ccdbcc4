//! Compares the indexes of a view, and the pages of `FIND`s, with the model.

use std::cmp::Ordering;
use std::fmt::Debug;

use bytes::Bytes;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use waybill_engine::{Accuracy, IndexState, View};
use waybill_protocol::{Comparison, Condition, ErrorCode, Find, Query};
use waybill_query::{Plan, ReadSource, RowSink, WorkBudget};
use waybill_store::{IoMode, ReadError};
use waybill_wal::Lsn;

use super::{ReadFailure, TableReader, list_readers};
use crate::Result;
use crate::model::Model;
use crate::model::request::{DATA_COLUMN, Index, NUMBER_COLUMN, Value};
use crate::model::state::Row;
use crate::violation::{ensure, violation};
use crate::workload::{generate_key, generate_value};
use crate::world::World;

type OrderingTest = fn(Ordering) -> bool;

const COMPARISONS: [(Comparison, OrderingTest); 4] = [
    (Comparison::Equal, Ordering::is_eq),
    (Comparison::NotEqual, Ordering::is_ne),
    (Comparison::Less, Ordering::is_lt),
    (Comparison::GreaterOrEqual, Ordering::is_ge),
];

/// The arguments of a `FIND`, with typed values.
#[derive(Debug, Default)]
struct Selection {
    index: Option<Index>,
    equal_values: Vec<Value>,
    prefix: Option<Bytes>,
    from: Option<Value>,
    before: Option<Value>,
    /// A column, an index in [`COMPARISONS`], and a value.
    condition: Option<(&'static str, usize, Value)>,
    omits_data: bool,
    is_reverse: bool,
    /// The page size, or `None` for a count.
    limit: Option<u64>,
    budget: WorkBudget,
}

impl Selection {
    /// Returns what orders a selected row: its indexed values and its key.
    fn select_row(&self, key: &str, row: &Row) -> Option<Vec<Value>> {
        let values =
            (self.index.as_ref()).map_or(Some(Vec::new()), |index| index.get_values(row))?;
        let mut values = Vec::from_iter(values.into_iter().cloned());
        values.push(Value::Bytes(Bytes::copy_from_slice(key.as_bytes())));
        let bounded = &values[self.equal_values.len()];
        let is_selected = values.starts_with(&self.equal_values)
            && (self.prefix.as_ref())
                .is_none_or(|prefix| format_value(bounded).starts_with(prefix))
            && self.from.as_ref().is_none_or(|from| bounded >= from)
            && self.before.as_ref().is_none_or(|before| bounded < before)
            && self
                .condition
                .as_ref()
                .is_none_or(|(column, index, right)| {
                    let (comparison, test) = COMPARISONS[*index];
                    (row.columns.get(*column)).map_or(comparison == Comparison::NotEqual, |left| {
                        test(left.cmp(right))
                    })
                });
        is_selected.then_some(values)
    }
}

fn format_value(value: &Value) -> Bytes {
    match value {
        Value::Integer(integer) => integer.to_string().into(),
        Value::Bytes(bytes) => bytes.clone(),
    }
}

fn generate_selection(world: &mut World, table: &str, index: Option<Index>) -> Selection {
    let columns = index.as_ref().map_or(&[][..], |index| index.columns);
    let equal_count = world.random.random_range(0..=columns.len());
    let row = (world.model.get_last_entry().state.tables.get(table))
        .and_then(|table| table.rows.values().choose(&mut world.random).cloned());
    let equal_values = Vec::from_iter(columns[..equal_count].iter().map(|&column| {
        let value = row
            .as_ref()
            .and_then(|row| row.columns.get(column))
            .cloned();
        value.unwrap_or_else(|| generate_value(world, table, column))
    }));
    let [prefix, from, before] = [(); 3].map(|()| {
        world
            .choose_one_in(4)
            .then(|| match columns.get(equal_count) {
                Some(column) => generate_value(world, table, column),
                None => Value::Bytes(generate_key(world).into()),
            })
    });
    let column = [NUMBER_COLUMN, DATA_COLUMN][world.random.random_range(0..2)];
    let comparison_index = world.random.random_range(0..COMPARISONS.len());
    Selection {
        prefix: match prefix {
            Some(Value::Bytes(bytes)) => Some(bytes.slice(..bytes.len().min(2))),
            _ => None,
        },
        condition: (world.choose_one_in(3)).then(|| {
            (
                column,
                comparison_index,
                generate_value(world, table, column),
            )
        }),
        omits_data: world.choose_one_in(4),
        is_reverse: world.random.random(),
        limit: world.choose_one_in(2).then(|| world.choose_size(1..100)),
        budget: WorkBudget {
            examined_row_count: world.choose_size(1..200) as usize,
            ..WorkBudget::default()
        },
        index,
        equal_values,
        from,
        before,
    }
}

/// Compares a random `FIND` of `view` with the model.
pub fn check_random_find(view: &View, world: &mut World) -> Result<(), ReadFailure> {
    let readers = list_readers(view, &world.model)?;
    let Some(table_index) = (0..readers.len()).choose(&mut world.random) else {
        return Ok(());
    };
    let (table, indexes) = (
        readers[table_index].table.name.clone(),
        &readers[table_index].expected.indexes,
    );
    let index = indexes.choose(&mut world.random).cloned();
    let index = index.filter(|_| !world.choose_one_in(5));
    let selection = generate_selection(world, &table, index);
    let mut reader = list_readers(view, &world.model)?.remove(table_index);
    reader.io_mode = [IoMode::Blocking, IoMode::CacheOnly][world.random.random_range(0..2)];
    let counter_name = reader.check_find(&selection, &world.model)?;
    world.report.counters.add(counter_name, 1);
    Ok(())
}

/// Returns whether no index of `view` awaits a build or a sweep.
pub fn are_indexes_settled(view: &View) -> bool {
    let mut indexes = view
        .get_schema()
        .list_tables()
        .flat_map(|table| &table.indexes);
    indexes.all(|index| match index.status.state {
        IndexState::Ready => index.status.accuracy != Accuracy::Unswept,
        _ => !index.is_maintained(),
    })
}

#[derive(Default)]
struct RowList(Vec<(Vec<u8>, Lsn, Vec<u8>)>);

impl RowSink for RowList {
    type Error = ReadError;

    fn add_row(&mut self, key: &[u8], version: Lsn, row: &[u8]) -> Result<usize, ReadError> {
        self.0.push((key.to_vec(), version, row.to_vec()));
        Ok(key.len() + row.len())
    }

    fn record_work(&mut self, _: usize) -> Result<(), ReadError> {
        Ok(())
    }
}

impl TableReader<'_> {
    /// Checks the names of the indexes, and lists and counts the rows through each.
    pub(super) fn check_indexes(&self, model: &Model) -> Result<(), ReadFailure> {
        let names = Vec::from_iter(self.table.indexes.iter().map(|index| &index.name));
        let expected = &self.expected.indexes;
        self.ensure_equal(
            &"the indexes",
            names,
            expected.iter().map(|index| &index.name).collect(),
        )?;
        for (index, limit) in expected
            .iter()
            .flat_map(|index| [(index, None), (index, Some(1000))])
        {
            let index = Some(index.clone());
            self.check_find(
                &Selection {
                    index,
                    limit,
                    ..Selection::default()
                },
                model,
            )?;
        }
        Ok(())
    }

    /// Returns the name of its counter.
    fn check_find(
        &self,
        selection: &Selection,
        model: &Model,
    ) -> Result<&'static str, ReadFailure> {
        let (mut rows, mut row_count, mut cursor) = (RowList::default(), 0, None::<String>);
        let equal_values = Vec::from_iter(selection.equal_values.iter().map(format_value));
        let [from, before] =
            [&selection.from, &selection.before].map(|bound| bound.as_ref().map(format_value));
        let operand = (selection.condition.as_ref()).map(|condition| format_value(&condition.2));
        let kept_columns = self
            .expected
            .column_names
            .iter()
            .filter(|name| *name != DATA_COLUMN);
        loop {
            let conditions =
                selection
                    .condition
                    .iter()
                    .zip(&operand)
                    .map(|((column, index, _), value)| Condition {
                        column: column.as_bytes(),
                        comparison: COMPARISONS[*index].0,
                        value,
                    });
            let find = Find {
                table: self.table.name.as_bytes(),
                index: selection.index.as_ref().map(|index| index.name.as_bytes()),
                equal_values: equal_values.iter().map(|value| &value[..]).collect(),
                prefix: selection.prefix.as_deref(),
                from: from.as_deref(),
                before: before.as_deref(),
                conditions: conditions.collect(),
                columns: (selection.omits_data)
                    .then(|| kept_columns.clone().map(String::as_bytes).collect()),
                is_packed: false,
                is_reverse: selection.is_reverse,
                cursor: cursor.as_deref().map(str::as_bytes),
                limit: selection.limit,
            };
            let plan = match Plan::bind_query(self.view.get_schema(), Query::Find(find.into())) {
                Ok(Plan::Find(plan)) => plan,
                Ok(_) => unreachable!("the query is a FIND"),
                Err(error) => return Ok(self.check_refusal(selection, error.code, model)?),
            };
            let (view, io_mode) = (self.view, self.io_mode);
            let page =
                match plan.read_page(ReadSource { view, io_mode }, selection.budget, &mut rows) {
                    Ok(page) => page,
                    Err(error) => {
                        return self.convert_error(error).map(|()| "finds that would block");
                    }
                };
            row_count += page.row_count;
            let Some(next_cursor) = page.cursor else {
                break;
            };
            cursor = Some(next_cursor);
        }
        self.compare_found_rows(selection, row_count, &rows)?;
        let Some(index) = &selection.index else {
            return Ok("finds by key");
        };
        if index.is_unique {
            self.ensure_equal(index, self.expected.list_duplicates(index), Vec::new())?;
            return Ok("finds in a unique index");
        }
        Ok(
            match self
                .table
                .find_index(index.name.as_bytes())
                .map(|index| index.status.accuracy)
            {
                Ok(Accuracy::Exact) => "finds in an exact index",
                _ => "finds in an index with stale entries",
            },
        )
    }

    fn compare_found_rows(
        &self,
        selection: &Selection,
        row_count: usize,
        rows: &RowList,
    ) -> Result {
        let selected_rows = self.expected.rows.iter();
        let mut expected = Vec::from_iter(
            selected_rows
                .filter_map(|(key, row)| Some((selection.select_row(key, row)?, key, row))),
        );
        expected.sort_by(|left, right| left.0.cmp(&right.0));
        if selection.is_reverse {
            expected.reverse();
        }
        self.ensure_equal(selection, row_count, expected.len())?;
        self.ensure_equal(
            selection,
            rows.0.len(),
            selection.limit.map_or(0, |_| row_count),
        )?;
        for ((key, version, value), (_, expected_key, row)) in rows.0.iter().zip(expected) {
            let mut projection = Row {
                columns: row.columns.clone(),
                version_bounds: row.version_bounds.clone(),
            };
            projection
                .columns
                .retain(|name, _| !selection.omits_data || name != DATA_COLUMN);
            self.compare_rows(
                Some((key, *version, value)),
                Some((expected_key, &projection)),
            )?;
        }
        Ok(())
    }

    /// Only an index that is building, or that rows have violated, may refuse a read.
    fn check_refusal(
        &self,
        selection: &Selection,
        code: ErrorCode,
        model: &Model,
    ) -> Result<&'static str> {
        let name = selection.index.as_ref().map_or("", |index| &index.name);
        let index = self.table.find_index(name.as_bytes());
        match (code, index.map(|index| &index.status.state)) {
            (ErrorCode::TryAgain, Ok(IndexState::Waiting)) => Ok("finds in a waiting index"),
            (ErrorCode::TryAgain, Ok(IndexState::Building(_))) => Ok("finds in a building index"),
            (ErrorCode::Invalid, Ok(IndexState::Failed(_)))
                if model
                    .has_state_since(0, |state| state.violates_index(&self.table.name, name)) =>
            {
                Ok("finds in a failed index")
            }
            (_, state) => Err(violation!(
                NoFalseError,
                "{selection:?} gets {code:?} in state {state:?}"
            )),
        }
    }

    fn ensure_equal<T: PartialEq + Debug>(
        &self,
        subject: &dyn Debug,
        actual: T,
        expected: T,
    ) -> Result {
        ensure!(
            actual == expected,
            ViewEqualsModel,
            "table {} at LSN {} has {actual:?} for {subject:?}, expected {expected:?}",
            self.table.name,
            self.view.get_lsn()
        );
        Ok(())
    }
}
