//! Compares a node's views with the model.

mod finds;

use std::ops::{Bound, ControlFlow};

use rand::Rng;
use rand::seq::IteratorRandom;
use waybill_engine::{Table, Value as StoredValue, View};
use waybill_store::{IoMode, ReadError, ScanOptions};
use waybill_vfs::StorageError;
use waybill_wal::Lsn;

pub use self::finds::{are_indexes_settled, check_random_find};
use crate::model::Model;
use crate::model::request::Value;
use crate::model::state::{self, Row, State};
use crate::violation::{ensure, violation};
use crate::workload::{format_key, generate_key};
use crate::world::World;
use crate::{Result, Violation};

/// Few enough that the smallest row cache holds their rows.
const REPEATED_KEY_INDEXES: [u64; 2] = [0, 9];

/// Why a view was not confirmed. The caller decides whether a fault explains a storage error.
#[derive(Debug, thiserror::Error)]
pub enum ReadFailure {
    #[error(transparent)]
    Violation(#[from] Violation),
    #[error(transparent)]
    Storage(StorageError),
}

/// Compares all tables and rows of `view` with the model.
pub fn check_whole_view(view: &View, model: &Model) -> Result<(), ReadFailure> {
    for reader in list_readers(view, model)? {
        reader.check_scan("", None, false, usize::MAX)?;
        reader.check_indexes(model)?;
    }
    Ok(())
}

/// Compares a random lookup or scan of `view` with the model.
pub fn check_random_read(view: &View, world: &mut World) -> Result<(), ReadFailure> {
    let (key, other_key) = (generate_key(world), generate_key(world));
    let (state, random) = (check_schema(view, &world.model)?, &mut world.random);
    let tables = view.get_schema().list_tables().zip(state.tables.values());
    let Some((table, expected)) = tables.choose(random) else {
        return Ok(());
    };
    let io_mode = if random.random() {
        IoMode::Blocking
    } else {
        IoMode::CacheOnly
    };
    let reader = TableReader {
        view,
        table,
        expected,
        io_mode,
    };
    let (is_reverse, limit) = (random.random(), random.random_range(1..20));
    match random.random_range(0..4) {
        0 => reader.check_lookup(&key),
        1 => reader.check_scan(&key, None, is_reverse, limit),
        2 => reader.check_scan(
            (&key).min(&other_key),
            Some((&key).max(&other_key)),
            is_reverse,
            limit,
        ),
        _ => reader.check_prefix_scan(&key, is_reverse, limit),
    }
}

/// Compares the same few lookups and prefix scans of each table with the model, so that the row cache
/// answers them across writes. Makes no random choice.
pub fn check_repeated_reads(view: &View, world: &World) -> Result<(), ReadFailure> {
    for reader in list_readers(view, &world.model)? {
        for index in REPEATED_KEY_INDEXES {
            let key = format_key(&world.settings, index);
            reader.check_lookup(&key)?;
            reader.check_prefix_scan(&key, true, 3)?;
            reader.check_prefix_scan(&key, false, usize::MAX)?;
        }
    }
    Ok(())
}

/// Checks the schema of `view`, and returns a blocking reader of each table.
fn list_readers<'a>(view: &'a View, model: &'a Model) -> Result<Vec<TableReader<'a>>> {
    let state = check_schema(view, model)?;
    let tables = view.get_schema().list_tables().zip(state.tables.values());
    let readers = tables.map(|(table, expected)| TableReader {
        view,
        table,
        expected,
        io_mode: IoMode::Blocking,
    });
    Ok(readers.collect())
}

/// Returns the version of a row in `view`, or 0 if it is absent, as a client's read would.
pub fn read_version(view: &View, model: &Model, table: &str, key: &str) -> Result<Lsn> {
    let state = check_schema(view, model)?;
    let (Ok(table), Some(expected)) = (
        view.get_schema().find_table(table.as_bytes()),
        state.tables.get(table),
    ) else {
        return Ok(0);
    };
    match (TableReader {
        view,
        table,
        expected,
        io_mode: IoMode::Blocking,
    })
    .check_lookup(key)
    {
        Ok(()) => Ok(expected
            .rows
            .get(key)
            .map_or(0, |row| row.version_bounds.get().0)),
        Err(ReadFailure::Violation(violation)) => Err(violation),
        // The node's own reads check whether storage errors are explained.
        Err(ReadFailure::Storage(_)) => Ok(0),
    }
}

/// Returns the state at the LSN of `view`, whose tables and columns it must have.
fn check_schema<'a>(view: &View, model: &'a Model) -> Result<&'a State> {
    let lsn = view.get_lsn();
    let entry =
        (model.get_entry(lsn).filter(|entry| entry.commit_lsn == lsn)).ok_or_else(|| {
            violation!(
                ViewEqualsModel,
                "a view reports LSN {lsn}, which is not a durable commit"
            )
        })?;
    let (tables, expected) = (view.get_schema().list_tables(), &entry.state.tables);
    let is_equal = tables.len() == expected.len()
        && tables.zip(expected).all(|(table, (name, expected))| {
            let column_names = table.iter_columns().map(|(_, column)| &column.name);
            table.name == *name && column_names.eq(&expected.column_names)
        });
    ensure!(
        is_equal,
        ViewEqualsModel,
        "the schema at LSN {lsn} differs: {:?}",
        view.get_schema()
    );
    Ok(&entry.state)
}

struct TableReader<'a> {
    view: &'a View,
    table: &'a Table,
    expected: &'a state::Table,
    io_mode: IoMode<'static>,
}

impl TableReader<'_> {
    fn check_lookup(&self, key: &str) -> Result<(), ReadFailure> {
        let row = match self.view.get(self.table.id, key.as_bytes(), self.io_mode) {
            Ok(row) => row,
            Err(error) => return self.convert_error(error),
        };
        let actual = row
            .as_ref()
            .map(|row| (key.as_bytes(), row.get_version(), row.get_value()));
        Ok(self.compare_rows(actual, self.expected.rows.get(key).map(|row| (key, &**row)))?)
    }

    /// Scans the prefix of `key`.
    fn check_prefix_scan(
        &self,
        key: &str,
        is_reverse: bool,
        limit: usize,
    ) -> Result<(), ReadFailure> {
        let (prefix, _) = key.split_once('/').expect("a key has a prefix");
        // The character '0' follows '/'.
        let (lower, upper) = (format!("{prefix}/"), format!("{prefix}0"));
        self.check_scan(&lower, Some(&upper), is_reverse, limit)
    }

    fn check_scan(
        &self,
        lower: &str,
        upper: Option<&str>,
        is_reverse: bool,
        limit: usize,
    ) -> Result<(), ReadFailure> {
        let bounds = (
            Bound::Included(lower),
            upper.map_or(Bound::Unbounded, Bound::Excluded),
        );
        let mut rows = self
            .expected
            .rows
            .range::<_, str>(bounds)
            .map(|(key, row)| (key.as_str(), &**row));
        let mut take_expected = || {
            if is_reverse {
                rows.next_back()
            } else {
                rows.next()
            }
        };
        let (mut result, mut row_count) = (Ok(()), 0);
        let visit = |key: &[u8], version, value: &[u8]| {
            result = self.compare_rows(Some((key, version, value)), take_expected());
            row_count += 1;
            match result.is_ok() {
                true => ControlFlow::Continue(()),
                false => ControlFlow::Break(()),
            }
        };
        let scan = ScanOptions {
            lower: lower.as_bytes(),
            upper: upper.map(str::as_bytes),
            is_reverse,
            limit,
        };
        let scan_result = self.view.scan(self.table.id, scan, self.io_mode, visit);
        result?;
        match scan_result {
            Ok(()) if row_count < limit => Ok(self.compare_rows(None, take_expected())?),
            Ok(()) => Ok(()),
            Err(error) => self.convert_error(error),
        }
    }

    fn convert_error(&self, error: ReadError) -> Result<(), ReadFailure> {
        match error {
            ReadError::Storage(error) => Err(ReadFailure::Storage(error)),
            ReadError::WouldBlock if self.io_mode == IoMode::CacheOnly => Ok(()),
            ReadError::WouldBlock => {
                Err(violation!(NoFalseError, "a blocking read returned WouldBlock").into())
            }
        }
    }

    /// `actual` is a key, a version and an encoded row.
    fn compare_rows(
        &self,
        actual: Option<(&[u8], Lsn, &[u8])>,
        expected: Option<(&str, &Row)>,
    ) -> Result {
        let is_equal = match (actual, expected) {
            (Some((key, version, value)), Some((expected_key, row))) => {
                let (lowest_version, highest_version) = row.version_bounds.get();
                key == expected_key.as_bytes()
                    && (lowest_version..=highest_version).contains(&version)
                    && self.has_equal_columns(value, row)
            }
            (actual, expected) => actual.is_none() && expected.is_none(),
        };
        ensure!(
            is_equal,
            ViewEqualsModel,
            "table {} at LSN {} has {:?}, expected {:.300}",
            self.table.name,
            self.view.get_lsn(),
            actual.map(|(key, version, value)| {
                format!(
                    "key={} version={version} row={:.200}",
                    key.escape_ascii(),
                    value.escape_ascii().to_string()
                )
            }),
            format!("{expected:?}")
        );
        if let Some(((_, version, _), (_, row))) = actual.zip(expected) {
            row.version_bounds.set((version, version));
        }
        Ok(())
    }

    fn has_equal_columns(&self, value: &[u8], expected: &Row) -> bool {
        let names = self
            .expected
            .column_names
            .iter()
            .zip(&self.expected.column_keys);
        let expected_columns = names.filter_map(|(name, key)| {
            let value = match expected.columns.get(key)? {
                Value::Integer(integer) => StoredValue::Integer(*integer),
                Value::Bytes(bytes) => StoredValue::Bytes(bytes),
            };
            Some((name, value))
        });
        let columns = self.table.decode_row(value);
        (columns.map(|(_, column, value)| (&column.name, value))).eq(expected_columns)
    }
}
