//! One table of the catalog.

use std::collections::HashMap;
use std::sync::OnceLock;

use waybill_protocol::{Column, Error, LogMode, TableDefinition, Value};
use waybill_store::TableId;
use waybill_wal::Lsn;

use super::history::RenameHistory;
use crate::format::row::decode_row;
use crate::index::Index;

/// A table with more columns finds them by hash.
const LINEAR_SEARCH_COLUMN_COUNT: usize = 16;

/// The number that stands for a column in stored rows. A table assigns them from 0, each only once.
pub type ColumnId = usize;

/// A column and its history.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct TableColumn {
    pub column: Column,
    pub added_lsn: Lsn,
    /// Stored rows can still have values of a dropped column.
    pub dropped_lsn: Option<Lsn>,
}

/// A table of the catalog.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Table {
    /// The id in log records. It is never reused.
    pub id: TableId,
    /// The name.
    pub name: String,
    /// The argument of `KEYPREFIX`.
    pub key_prefix_length: Option<u16>,
    /// What the log holds for an update.
    pub log_mode: LogMode,
    /// The LSN of the table's last schema command.
    pub schema_version: Lsn,
    /// In the order of their creation.
    pub indexes: Vec<Index>,
    pub(super) created_lsn: Lsn,
    /// The LSN of the last command that has set `log_mode`.
    pub(super) log_mode_lsn: Lsn,
    /// By id.
    pub(super) columns: Vec<TableColumn>,
    pub(super) history: RenameHistory,
    pub(super) cache: ColumnCache,
}

/// What is derived from the columns, on first use after a change.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct ColumnCache {
    /// Only a wide table uses it.
    ids_by_name: OnceLock<HashMap<Box<[u8]>, ColumnId>>,
    required_ids: OnceLock<Box<[ColumnId]>>,
    dropped_ids: OnceLock<Box<[ColumnId]>>,
    version: OnceLock<Lsn>,
    pub removal_lsn: OnceLock<Lsn>,
}

impl Table {
    /// Returns the table that the commit at `lsn` creates.
    pub(super) fn new(
        id: TableId,
        definition: &TableDefinition,
        log_mode: LogMode,
        lsn: Lsn,
    ) -> Self {
        let mut table = Self {
            id,
            name: definition.name.clone(),
            key_prefix_length: definition.key_prefix_length,
            log_mode,
            schema_version: lsn,
            indexes: Vec::new(),
            created_lsn: lsn,
            log_mode_lsn: lsn,
            columns: Vec::new(),
            history: RenameHistory::default(),
            cache: ColumnCache::default(),
        };
        for column in &definition.columns {
            table.add_column(column, lsn);
        }
        table
    }

    pub(super) fn add_column(&mut self, column: &Column, lsn: Lsn) {
        self.columns.push(TableColumn {
            column: column.clone(),
            added_lsn: lsn,
            dropped_lsn: None,
        });
        self.cache = ColumnCache::default();
    }

    /// Returns the id and definition of the column called `name`. The search starts at `start_id`,
    /// which makes it one comparison for clients that list columns in definition order.
    #[inline]
    pub fn find_column(
        &self,
        name: &[u8],
        start_id: ColumnId,
    ) -> Result<(ColumnId, &Column), Error> {
        match self.get_column(start_id) {
            Some(column) if column.name.as_bytes() == name => Ok((start_id, column)),
            _ => (self.look_up_column(name))
                .map(|id| (id, &self.columns[id].column))
                .ok_or_else(|| self.reject_column(name)),
        }
    }

    pub(super) fn look_up_column(&self, name: &[u8]) -> Option<ColumnId> {
        let mut names = (self.iter_columns()).map(|(id, column)| (column.name.as_bytes(), id));
        if self.columns.len() <= LINEAR_SEARCH_COLUMN_COUNT {
            return names.find_map(|(other, id)| (other == name).then_some(id));
        }
        let column_ids = (self.cache.ids_by_name)
            .get_or_init(|| names.map(|(name, id)| (name.into(), id)).collect());
        column_ids.get(name).copied()
    }

    /// Returns the column with `id`, unless it was dropped.
    #[inline]
    pub fn get_column(&self, id: ColumnId) -> Option<&Column> {
        let entry = self.columns.get(id)?;
        entry.dropped_lsn.is_none().then_some(&entry.column)
    }

    /// Returns the columns in definition order.
    pub fn iter_columns(&self) -> impl Iterator<Item = (ColumnId, &Column)> + Clone {
        (0..self.columns.len()).filter_map(|id| Some((id, self.get_column(id)?)))
    }

    /// Returns the ids of the columns that are never null, in ascending order.
    #[inline]
    pub(crate) fn get_required_ids(&self) -> &[ColumnId] {
        self.cache.required_ids.get_or_init(|| {
            let columns = self.iter_columns().filter(|(_, column)| column.is_required);
            columns.map(|(id, _)| id).collect()
        })
    }

    /// Returns the ids of the dropped columns, in ascending order.
    #[inline]
    pub(crate) fn get_dropped_ids(&self) -> &[ColumnId] {
        let is_dropped = |&id: &ColumnId| self.get_column(id).is_none();
        (self.cache.dropped_ids)
            .get_or_init(|| (0..self.columns.len()).filter(is_dropped).collect())
    }

    pub(crate) fn find_column_added_after(&self, lsn: Lsn) -> Option<&Column> {
        let mut columns = self.iter_columns();
        columns.find_map(|(id, column)| (self.columns[id].added_lsn > lsn).then_some(column))
    }

    /// Returns the LSN of the last change of the columns, or else that of the table's creation.
    pub fn get_columns_version(&self) -> Lsn {
        *self.cache.version.get_or_init(|| {
            let lsns = self.columns.iter().map(|entry| entry.added_lsn);
            lsns.fold(self.get_removal_lsn(), Lsn::max)
        })
    }

    /// Returns the non-null columns of a stored `row` of this table.
    #[inline]
    pub fn decode_row<'a>(
        &'a self,
        row: &'a [u8],
    ) -> impl Iterator<Item = (ColumnId, &'a Column, Value<'a>)> + Clone {
        decode_row(row).filter_map(
            #[inline(always)]
            |(id, value)| Some((id, self.get_column(id)?, value)),
        )
    }

    /// Returns the definition for each id that a stored row can have, in id order.
    pub(crate) fn iter_stored_columns(&self) -> impl ExactSizeIterator<Item = &Column> {
        self.columns.iter().map(|entry| &entry.column)
    }
}
