//! The builder of a commit's operations.

use crate::{ColumnValue, Columns, Command, Comparison, Decimal};

/// Operations that apply in order, see each other, and take effect together or not at all.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Transaction {
    pub(crate) operations: Command,
    operation_count: usize,
}

/// The state in which [`Transaction::check_version`] expects a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExpectedVersion {
    /// The row does not exist.
    Absent,
    /// The row exists, with any version.
    Present,
    /// The row has this [`Row::version`](crate::Row::version).
    Exact(u64),
}

impl Transaction {
    /// Creates a transaction without operations.
    pub fn new() -> Self {
        Self::default()
    }

    /// Returns the number of operations.
    pub fn get_operation_count(&self) -> usize {
        self.operation_count
    }

    /// Returns the encoded size of the operations in bytes.
    pub fn get_length(&self) -> usize {
        self.operations.get_length()
    }

    /// Appends all operations of `other`.
    pub fn append(&mut self, other: &Self) -> &mut Self {
        self.operations.append(&other.operations);
        self.operation_count += other.operation_count;
        self
    }

    /// Creates or replaces a row.
    pub fn put(&mut self, table: &str, key: impl AsRef<[u8]>, columns: &Columns) -> &mut Self {
        self.add_operation("PUT", table, key).add_columns(columns)
    }

    /// Creates a row. Conflicts if it exists.
    pub fn insert(&mut self, table: &str, key: impl AsRef<[u8]>, columns: &Columns) -> &mut Self {
        self.add_operation("INSERT", table, key)
            .add_columns(columns)
    }

    /// Sets some columns of a row. Conflicts if the row is absent.
    pub fn update(&mut self, table: &str, key: impl AsRef<[u8]>, columns: &Columns) -> &mut Self {
        self.add_operation("UPDATE", table, key)
            .add_columns(columns)
    }

    /// Sets some columns of a row to null. Conflicts if the row is absent.
    pub fn set_null(&mut self, table: &str, key: impl AsRef<[u8]>, columns: &[&str]) -> &mut Self {
        self.update(table, key, &[]).add_null_columns(columns)
    }

    /// Sets `columns`, sets `null_columns` to null, and keeps the others. Creates an absent row.
    pub fn merge(
        &mut self,
        table: &str,
        key: impl AsRef<[u8]>,
        columns: &Columns,
        null_columns: &[&str],
    ) -> &mut Self {
        self.add_operation("MERGE", table, key)
            .add_columns(columns)
            .add_null_columns(null_columns)
    }

    /// Sets those of `columns` that are null. A row that is absent or has none stays as it is.
    pub fn fill(&mut self, table: &str, key: impl AsRef<[u8]>, columns: &Columns) -> &mut Self {
        self.add_operation("FILL", table, key).add_columns(columns)
    }

    /// Creates a row. Does nothing if it exists.
    pub fn put_if_absent(
        &mut self,
        table: &str,
        key: impl AsRef<[u8]>,
        columns: &Columns,
    ) -> &mut Self {
        self.add_operation("PUTIFABSENT", table, key)
            .add_columns(columns)
    }

    /// Adds `delta` to an `INT` column. An absent row or a null column counts as 0.
    pub fn increment(
        &mut self,
        table: &str,
        key: impl AsRef<[u8]>,
        column: &str,
        delta: i64,
    ) -> &mut Self {
        self.add_operation("INCR", table, key);
        self.operations.add(column).add_integer(delta);
        self
    }

    /// As [`Self::increment`], for a `DECIMAL` column.
    pub fn increment_decimal(
        &mut self,
        table: &str,
        key: impl AsRef<[u8]>,
        column: &str,
        delta: Decimal,
    ) -> &mut Self {
        self.add_operation("INCR", table, key);
        self.operations.add(column).add_value(delta.into());
        self
    }

    /// Deletes a row if it exists.
    pub fn delete(&mut self, table: &str, key: impl AsRef<[u8]>) -> &mut Self {
        self.add_operation("DELETE", table, key)
    }

    /// Deletes the rows with `from <= key < before`, at a cost independent of their number.
    pub fn delete_range(
        &mut self,
        table: &str,
        from: impl AsRef<[u8]>,
        before: impl AsRef<[u8]>,
    ) -> &mut Self {
        self.add_operation("DELETERANGE", table, from);
        self.operations.add(before);
        self
    }

    /// Conflicts unless the row is in the `expected` state.
    pub fn check_version(
        &mut self,
        table: &str,
        key: impl AsRef<[u8]>,
        expected: ExpectedVersion,
    ) -> &mut Self {
        self.add_operation("CHECK", table, key)
            .add_version(expected)
    }

    /// Only for [`Import::append`](crate::Import::append). The import leaves the row as it is, unless
    /// it stays in the `expected` state until the commit.
    pub fn keep_newer(
        &mut self,
        table: &str,
        key: impl AsRef<[u8]>,
        expected: ExpectedVersion,
    ) -> &mut Self {
        self.add_operation("KEEPNEWER", table, key)
            .add_version(expected)
    }

    fn add_version(&mut self, expected: ExpectedVersion) -> &mut Self {
        match expected {
            ExpectedVersion::Absent => self.operations.add("0"),
            ExpectedVersion::Present => self.operations.add("*"),
            ExpectedVersion::Exact(version) => self.operations.add_integer(version),
        };
        self
    }

    /// Conflicts unless `table` has `column_count` columns, so that no `put` erases a newer one.
    pub fn check_columns(&mut self, table: &str, column_count: usize) -> &mut Self {
        self.add_operation("CHECKCOLUMNS", table, column_count.to_string())
    }

    /// Conflicts if `table` has a column that was added after `lsn`, such as a
    /// [`TableSchema::version`](crate::TableSchema::version). Unlike a count, no drop can hide one.
    pub fn check_columns_since(&mut self, table: &str, lsn: u64) -> &mut Self {
        self.add_operation("CHECKCOLUMNS", table, "SINCE");
        self.operations.add_integer(lsn);
        self
    }

    /// Conflicts unless `condition`, which is a column, a comparison and a value, holds.
    pub fn require(
        &mut self,
        table: &str,
        key: impl AsRef<[u8]>,
        condition: (&str, Comparison, ColumnValue),
    ) -> &mut Self {
        self.add_operation("REQUIRE", table, key)
            .add_condition(condition)
    }

    /// Applies the operations of `body` only if `condition` holds.
    pub fn apply_if(
        &mut self,
        table: &str,
        key: impl AsRef<[u8]>,
        condition: (&str, Comparison, ColumnValue),
        body: &Self,
    ) -> &mut Self {
        self.add_operation("IF", table, key)
            .add_condition(condition);
        self.operations.add_integer(body.operation_count);
        self.append(body)
    }

    /// Adds `columns` of a row, as the earlier operations have left it, to the result of
    /// [`Client::commit_returning`](crate::Client::commit_returning). An absent row gives nulls.
    pub fn return_columns(
        &mut self,
        table: &str,
        key: impl AsRef<[u8]>,
        columns: &[&str],
    ) -> &mut Self {
        self.add_operation("RETURN", table, key);
        self.operations.add_integer(columns.len());
        for column in columns {
            self.operations.add(column);
        }
        self
    }

    /// Removes all operations and keeps the allocation.
    pub fn clear(&mut self) {
        self.operations.clear();
        self.operation_count = 0;
    }

    fn add_operation(&mut self, keyword: &str, table: &str, key: impl AsRef<[u8]>) -> &mut Self {
        self.operations.add(keyword).add(table).add(key);
        self.operation_count += 1;
        self
    }

    fn add_columns(&mut self, columns: &Columns) -> &mut Self {
        self.operations.add_integer(columns.len());
        for &(name, value) in columns {
            self.operations.add(name);
            self.operations.add_value(value);
        }
        self
    }

    fn add_null_columns(&mut self, names: &[&str]) -> &mut Self {
        if !names.is_empty() {
            self.operations.add("NULL").add_integer(names.len());
        }
        for name in names {
            self.operations.add(name);
        }
        self
    }

    fn add_condition(&mut self, condition: (&str, Comparison, ColumnValue)) -> &mut Self {
        let (column, comparison, value) = condition;
        self.operations.add(column).add(comparison.as_str());
        self.operations.add_value(value);
        self
    }
}
