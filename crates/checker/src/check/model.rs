//! The reference model: ordered maps that hold one state and execute one commit at a time.

use std::cell::Cell;
use std::collections::{BTreeMap, HashSet};

use super::command::{Action, Condition, Operation, Pairs};
use super::finds::Indexes;
use crate::resp::parse_number;

const MAX_KEY_BYTES: usize = 4 << 10;
const MAX_ROW_BYTES: usize = 4 << 20;
/// After-images of at most this size fit one 64 KiB frame under any reasonable encoding.
const SINGLE_FRAME_BYTES: usize = 16 << 10;

/// Orders like its bytes. The inline first 16 bytes save most cache misses of a comparison.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Key<'a> {
    head: [u64; 2],
    pub bytes: &'a [u8],
}

impl<'a> Key<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        let mut head = [0; 16];
        let length = bytes.len().min(head.len());
        head[..length].copy_from_slice(&bytes[..length]);
        let head = u128::from_be_bytes(head);
        Self {
            head: [(head >> 64) as u64, head as u64],
            bytes,
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Datum<'a> {
    Integer(i64),
    Bytes(&'a [u8]),
}

#[derive(Clone)]
pub struct Row<'a> {
    /// The LSN of the commit that wrote this image.
    pub commit_lsn: u64,
    /// The version that a read reported, or 0. A client cannot predict versions in a chain.
    pub observed_version: Cell<u64>,
    /// By column index; missing trailing columns are null.
    pub values: Vec<Option<Datum<'a>>>,
}

impl<'a> Row<'a> {
    pub fn get_value(&self, column_index: usize) -> Option<Datum<'a>> {
        *self.values.get(column_index)?
    }

    fn estimate_size(&self) -> usize {
        let get_size = |value: &Option<Datum>| match value {
            Some(Datum::Bytes(bytes)) => bytes.len(),
            _ => 8,
        };
        self.values.iter().map(get_size).sum()
    }
}

#[derive(Default)]
pub struct Table<'a> {
    /// Names and types.
    pub columns: Pairs<'a>,
    pub rows: BTreeMap<Key<'a>, Row<'a>>,
}

impl<'a> Table<'a> {
    pub fn find_column(&self, name: &[u8]) -> Option<usize> {
        self.columns.iter().position(|&(column, _)| column == name)
    }

    /// Renames `column`, or drops it without a `new_name`. Returns `None` if that is impossible.
    pub fn change_column(&mut self, column: &[u8], new_name: Option<&'a [u8]>) -> Option<()> {
        let index = self.find_column(column)?;
        match new_name {
            Some(name) if self.find_column(name).is_some() => return None,
            Some(name) => self.columns[index].0 = name,
            None => {
                self.columns.remove(index);
                for row in (self.rows.values_mut()).filter(|row| index < row.values.len()) {
                    row.values.remove(index);
                }
            }
        }
        Some(())
    }

    /// Returns the index of `column`, and `text` converted to the column's type.
    pub fn convert_value(
        &self,
        column: &[u8],
        text: &'a [u8],
    ) -> Result<(usize, Datum<'a>), Rejection> {
        let index = self.find_column(column).ok_or(Rejection::Invalid)?;
        let datum = match self.columns[index].1 {
            b"INT" => Datum::Integer(parse_number(text).map_err(|_| Rejection::Invalid)?),
            b"TEXT" if str::from_utf8(text).is_err() => return Err(Rejection::Invalid),
            _ => Datum::Bytes(text),
        };
        Ok((index, datum))
    }

    fn evaluate_condition(
        &self,
        key: Key<'a>,
        condition: &Condition<'a>,
    ) -> Result<bool, Rejection> {
        let (index, operand) = self.convert_value(condition.column, condition.value)?;
        let value = self.rows.get(&key).and_then(|row| row.get_value(index));
        Ok(condition
            .accepted
            .contains(&value.map(|value| value.cmp(&operand))))
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rejection {
    /// `CONFLICT`.
    Conflict { operation_index: usize },
    /// `ERR`.
    Invalid,
}

/// A commit's operations. `imported` holds those of the parts if the first one is `IMPORT`.
pub struct Transaction<'a> {
    pub imported: Vec<Operation<'a>>,
    pub operations: Vec<Operation<'a>>,
}

#[derive(Default)]
pub struct Model<'a> {
    pub tables: BTreeMap<&'a [u8], Table<'a>>,
    pub indexes: Indexes<'a>,
    /// The commits that may span several frames. Rows of all others have the commit's LSN as version.
    pub chained_lsns: HashSet<u64>,
    /// The table, key and previous row of each write of the running transaction.
    undo_log: Vec<(&'a [u8], Key<'a>, Option<Row<'a>>)>,
    written_bytes: usize,
    /// The text that the last transaction returns, if it has a `RETURN`.
    pub returned_value: Option<Option<Vec<u8>>>,
}

impl<'a> Model<'a> {
    /// Creates `table` if it is absent, and adds those of `columns` that it lacks.
    pub fn define_columns(&mut self, table: &'a [u8], columns: Pairs<'a>) {
        let table = self.tables.entry(table).or_default();
        for column in columns {
            if table.find_column(column.0).is_none() {
                table.columns.push(column);
            }
        }
    }

    /// Applies all of `transaction` at `lsn`, or none of it.
    pub fn apply_transaction(
        &mut self,
        transaction: &Transaction<'a>,
        lsn: u64,
    ) -> Result<(), Rejection> {
        self.execute_transaction(transaction, lsn)
            .inspect_err(|_| self.roll_back())?;
        if self.written_bytes > SINGLE_FRAME_BYTES || !transaction.imported.is_empty() {
            self.chained_lsns.insert(lsn);
        }
        self.undo_log.clear();
        Ok(())
    }

    /// Returns why the current state would reject `transaction`, and changes nothing.
    pub fn find_rejection(&mut self, transaction: &Transaction<'a>) -> Option<Rejection> {
        let result = self.execute_transaction(transaction, u64::MAX);
        self.roll_back();
        result.err()
    }

    fn roll_back(&mut self) {
        for (table, key, previous) in self.undo_log.drain(..).rev() {
            let rows = &mut self
                .tables
                .get_mut(table)
                .expect("the table was written")
                .rows;
            match previous {
                Some(row) => rows.insert(key, row),
                None => rows.remove(&key),
            };
        }
    }

    fn execute_transaction(
        &mut self,
        transaction: &Transaction<'a>,
        lsn: u64,
    ) -> Result<(), Rejection> {
        (self.written_bytes, self.returned_value) = (0, None);
        for operation in &transaction.imported {
            self.execute_operation(operation, 0, lsn)?;
        }
        let mut index = 0;
        while let Some(operation) = transaction.operations.get(index) {
            index += 1 + self.execute_operation(operation, index, lsn)?;
        }
        Ok(())
    }

    /// Returns the number of following operations to skip.
    fn execute_operation(
        &mut self,
        operation: &Operation<'a>,
        operation_index: usize,
        lsn: u64,
    ) -> Result<usize, Rejection> {
        let &Operation::Row {
            table: name,
            key,
            ref action,
        } = operation
        else {
            return Ok(0);
        };
        if key.len() > MAX_KEY_BYTES {
            return Err(Rejection::Invalid);
        }
        let key = Key::new(key);
        let table = self.tables.get_mut(name).ok_or(Rejection::Invalid)?;
        let require = |holds: bool| match holds {
            true => Ok(0),
            false => Err(Rejection::Conflict { operation_index }),
        };
        let mut values = Vec::new();
        self.written_bytes += key.bytes.len() + 32;
        match action {
            Action::Put(pairs) | Action::Insert(pairs) | Action::Update(pairs) => {
                if let Action::Insert(_) = action {
                    require(!table.rows.contains_key(&key))?;
                } else if let Action::Update(_) = action {
                    let row = table.rows.get(&key);
                    values.clone_from(&row.ok_or(Rejection::Conflict { operation_index })?.values);
                }
                values.resize(table.columns.len(), None);
                for &(column, text) in pairs {
                    let (index, datum) = table.convert_value(column, text)?;
                    values[index] = Some(datum);
                }
            }
            Action::Fill(pairs) => {
                let row = table.rows.get(&key);
                values.extend(row.iter().flat_map(|row| &row.values));
                values.resize(table.columns.len(), None);
                let mut has_null_column = false;
                for &(column, text) in pairs {
                    let (index, datum) = table.convert_value(column, text)?;
                    has_null_column |= values[index].is_none();
                    values[index].get_or_insert(datum);
                }
                if row.is_none() || !has_null_column {
                    return Ok(0);
                }
            }
            Action::Return { column } => {
                let index = table.find_column(column).ok_or(Rejection::Invalid)?;
                let value = table.rows.get(&key).and_then(|row| row.get_value(index));
                self.returned_value = Some(value.map(|value| match value {
                    Datum::Integer(integer) => integer.to_string().into_bytes(),
                    Datum::Bytes(bytes) => bytes.to_vec(),
                }));
                return Ok(0);
            }
            &Action::Increment { column, delta } => {
                let (index, zero) = table.convert_value(column, b"0")?;
                values.extend(table.rows.get(&key).iter().flat_map(|row| &row.values));
                values.resize(table.columns.len(), None);
                let Datum::Integer(current) = values[index].unwrap_or(zero) else {
                    return Err(Rejection::Invalid);
                };
                let sum = current.checked_add(delta).ok_or(Rejection::Invalid)?;
                values[index] = Some(Datum::Integer(sum));
            }
            Action::Delete => {
                self.undo_log.push((name, key, table.rows.remove(&key)));
                return Ok(0);
            }
            Action::DeleteRange { before } => {
                let range = key..Key::new(before).max(key);
                let removed = table.rows.extract_if(range, |_, _| true);
                self.undo_log
                    .extend(removed.map(|(key, row)| (name, key, Some(row))));
                self.written_bytes += before.len();
                return Ok(0);
            }
            Action::CheckPresent => return require(table.rows.contains_key(&key)),
            Action::CheckVersion(version) => {
                // Clients name only versions that they read, so an unobserved one matches none.
                return require(match table.rows.get(&key) {
                    None => *version == 0,
                    Some(row) if self.chained_lsns.contains(&row.commit_lsn) => {
                        *version != 0 && *version == row.observed_version.get()
                    }
                    Some(row) => *version == row.commit_lsn,
                });
            }
            Action::Require(condition) => {
                return require(table.evaluate_condition(key, condition)?);
            }
            Action::If {
                condition,
                skip_count,
            } => {
                let holds = table.evaluate_condition(key, condition)?;
                return Ok(if holds { 0 } else { *skip_count });
            }
        }
        let row = Row {
            commit_lsn: lsn,
            observed_version: Cell::new(0),
            values,
        };
        let row_bytes = row.estimate_size();
        if row_bytes > MAX_ROW_BYTES {
            return Err(Rejection::Invalid);
        }
        require(!self.indexes.has_duplicate(name, table, key, &row))?;
        self.written_bytes += row_bytes;
        self.undo_log.push((name, key, table.rows.insert(key, row)));
        Ok(0)
    }
}
