//! Checks the ready indexes of a table against its rows.
//!
//! The entries that the rows call for and the true entries of an index are compared as sums of hashes,
//! so an exact index takes one sequential pass and no lookup.

use std::ops::ControlFlow;
use std::path::Path;

use waybill_store::{IoMode, ReadError, ScanOptions};
use waybill_vfs::StorageError;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128_with_seed};

use super::{Accuracy, Index, IndexEntry, IndexState};
use crate::{STORE_DIRECTORY_NAME, Table, View};

#[derive(Default, PartialEq, Eq)]
struct EntrySum {
    count: u64,
    hash: u128,
}

impl EntrySum {
    fn add_entry(&mut self, entry: IndexEntry<'_>) {
        self.count += 1;
        self.hash = (self.hash).wrapping_add(xxh3_128_with_seed(entry.key, xxh3_64(entry.value)));
    }
}

pub(crate) struct IndexCheck<'a> {
    table: &'a Table,
    expected_sums: Vec<(&'a Index, EntrySum)>,
    buffer: Vec<u8>,
}

impl<'a> IndexCheck<'a> {
    pub fn new(table: &'a Table) -> Self {
        let indexes =
            (table.indexes.iter()).filter(|index| index.status.state == IndexState::Ready);
        Self {
            table,
            expected_sums: indexes.map(|index| (index, EntrySum::default())).collect(),
            buffer: Vec::new(),
        }
    }

    /// Must be called with each row of the table.
    #[inline]
    pub fn add_row(&mut self, key: &[u8], row: &[u8]) {
        for (index, sum) in &mut self.expected_sums {
            match index.encode_entry(key, row, &mut self.buffer) {
                Ok(Some(entry)) => sum.add_entry(entry),
                Ok(None) => {}
                // No index has this entry.
                Err(_) => sum.count += 1,
            }
        }
    }

    /// Adds the rows that `other`, a check of the same table, has got.
    pub fn add_rows_of(&mut self, other: Self) {
        for ((_, sum), (_, other)) in self.expected_sums.iter_mut().zip(other.expected_sums) {
            sum.count += other.count;
            sum.hash = sum.hash.wrapping_add(other.hash);
        }
    }

    /// Fails as corruption if an index differs from the rows. Succeeds once `is_cancelled`.
    pub fn compare_entries(
        mut self,
        view: &View,
        is_cancelled: impl Fn() -> bool,
    ) -> Result<(), StorageError> {
        for (index, expected) in std::mem::take(&mut self.expected_sums) {
            let actual = self.sum_true_entries(view, index, &is_cancelled);
            let actual = actual.map_err(ReadError::into_storage_error)?;
            if actual != expected && !is_cancelled() {
                let reason = format!(
                    "index {} differs from table {}: it has {} entries for {} indexed rows; drop it and create it again",
                    index.name, self.table.name, actual.count, expected.count
                );
                return Err(StorageError::corrupt(
                    Path::new(STORE_DIRECTORY_NAME),
                    0,
                    reason,
                ));
            }
        }
        Ok(())
    }

    fn sum_true_entries(
        &mut self,
        view: &View,
        index: &Index,
        is_cancelled: impl Fn() -> bool,
    ) -> Result<EntrySum, ReadError> {
        let (mut sum, mut result) = (EntrySum::default(), Ok(()));
        view.scan(
            index.id,
            ScanOptions::ALL,
            IoMode::Blocking,
            |key, _, value| {
                let entry = IndexEntry { key, value };
                match self.is_true_entry(view, index, entry) {
                    Ok(true) => sum.add_entry(entry),
                    Ok(false) => {}
                    Err(error) => result = Err(error),
                }
                match result.is_err() || is_cancelled() {
                    true => ControlFlow::Break(()),
                    false => ControlFlow::Continue(()),
                }
            },
        )?;
        result.map(|()| sum)
    }

    /// Returns whether a read would take `entry` for that of a row.
    fn is_true_entry(
        &mut self,
        view: &View,
        index: &Index,
        entry: IndexEntry<'_>,
    ) -> Result<bool, ReadError> {
        let row_key = index.get_row_key(self.table, entry);
        let Some(row_key) = row_key.filter(|_| index.status.accuracy != Accuracy::Exact) else {
            return Ok(true);
        };
        let row = view.get(self.table.id, row_key, IoMode::Blocking)?;
        let buffer = &mut self.buffer;
        Ok(row
            .is_some_and(|row| index.is_entry_of_row(entry.key, row_key, row.get_value(), buffer)))
    }
}
