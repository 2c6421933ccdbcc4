//! The indexes of the catalog: plans their commands, and applies their changes.

use std::sync::Arc;

use waybill_protocol::limits::{MAX_INDEX_COUNT, MAX_TOTAL_INDEX_COUNT};
use waybill_protocol::{Error, IndexDefinition, Quoted};
use waybill_store::TableId;
use waybill_wal::Lsn;

use super::{Catalog, SchemaPlan, Table};
use crate::format::schema::SchemaChange;
use crate::index::{Accuracy, Index, IndexState, IndexStatus};

impl Table {
    /// Returns the index called `name`.
    pub fn find_index(&self, name: &[u8]) -> Result<&Index, Error> {
        let index = self
            .indexes
            .iter()
            .find(|index| index.name.as_bytes() == name);
        index.ok_or_else(|| {
            Error::invalid(format_args!(
                "table {} has no index {}",
                self.name,
                Quoted(name)
            ))
        })
    }

    #[inline]
    pub(crate) fn iter_maintained_indexes(&self) -> impl Iterator<Item = &Index> {
        self.indexes.iter().filter(|index| index.is_maintained())
    }
}

impl Catalog {
    /// Returns whether any table has an index that writes must maintain.
    #[inline]
    pub fn has_indexes(&self) -> bool {
        !self.indexed_tables.is_empty()
    }

    /// Returns the index with `id` and its table, unless it has failed or was dropped.
    pub(crate) fn get_index(&self, id: TableId) -> Option<(&Table, &Index)> {
        let table = self.get_table(*self.indexed_tables.get(&id)?)?;
        Some((table, table.indexes.iter().find(|index| index.id == id)?))
    }

    /// Returns whether the store has the table of the index with `id`.
    #[inline]
    pub(crate) fn has_index(&self, id: TableId) -> bool {
        self.indexed_tables.contains_key(&id)
    }

    pub(crate) fn iter_maintained_indexes(&self) -> impl Iterator<Item = (&Table, &Index)> {
        self.indexed_tables
            .keys()
            .filter_map(|&id| self.get_index(id))
    }

    /// Returns the ids of the indexes whose entries `change` removes from the store.
    pub(crate) fn list_removed_indexes(&self, change: &SchemaChange) -> Vec<TableId> {
        let is_removed = |&(&id, &table_id): &(&TableId, &TableId)| match change {
            SchemaChange::DropTable(dropped_id) => *dropped_id == table_id,
            SchemaChange::DropIndex(_, dropped_id) => *dropped_id == id,
            SchemaChange::SetIndexStatus(changed_id, status) => {
                *changed_id == id && matches!(status.state, IndexState::Failed(_))
            }
            _ => false,
        };
        (self
            .indexed_tables
            .iter()
            .filter(is_removed)
            .map(|(&id, _)| id))
        .collect()
    }

    /// The sequencer chooses the state of the new index.
    pub(super) fn plan_create_index(
        &self,
        table: &Table,
        definition: &IndexDefinition,
    ) -> Result<SchemaPlan, Error> {
        let column_ids = (definition.columns.iter()).map(|name| Ok(table.find_column(name, 0)?.0));
        let column_ids = column_ids.collect::<Result<Vec<_>, Error>>()?;
        let reject = |reason: &str| {
            let (index, table) = (&definition.name, &table.name);
            Err(Error::invalid(format_args!(
                "index {index} of table {table} {reason}"
            )))
        };
        if let Ok(index) = table.find_index(definition.name.as_bytes()) {
            return match &index.status.state {
                IndexState::Failed(reason) => {
                    reject(&format!("has failed, and must be dropped first: {reason}"))
                }
                _ if (&index.column_ids, index.is_unique)
                    == (&column_ids, definition.is_unique) =>
                {
                    Ok(SchemaPlan::Repeated(index.created_lsn))
                }
                _ => reject("exists with a different definition"),
            };
        }
        if table.indexes.len() == MAX_INDEX_COUNT {
            return reject(&format!(
                "exceeds the limit of {MAX_INDEX_COUNT} indexes of a table"
            ));
        }
        let total_count: usize = self.tables.values().map(|table| table.indexes.len()).sum();
        if total_count == MAX_TOTAL_INDEX_COUNT {
            return reject(&format!(
                "exceeds the limit of {MAX_TOTAL_INDEX_COUNT} indexes of a database"
            ));
        }
        let index = Index {
            id: self.last_table_id + 1,
            name: definition.name.clone(),
            column_ids,
            is_unique: definition.is_unique,
            status: IndexStatus {
                state: IndexState::Waiting,
                built_row_count: 0,
                accuracy: Accuracy::Exact,
                sweep: None,
            },
            created_lsn: 0,
        };
        Ok(SchemaPlan::Change(SchemaChange::CreateIndex(
            table.id, index,
        )))
    }

    pub(super) fn create_index(
        &mut self,
        table_id: TableId,
        index: &Index,
        lsn: Lsn,
    ) -> Option<()> {
        if index.id <= self.last_table_id || !index.is_maintained() {
            return None;
        }
        self.last_table_id = index.id;
        self.change_table(table_id, lsn)?;
        self.insert_index(
            table_id,
            Index {
                created_lsn: lsn,
                ..index.clone()
            },
        )
    }

    /// Returns `None` unless `index` fits the table, and its name and its id are unused.
    pub(super) fn insert_index(&mut self, table_id: TableId, index: Index) -> Option<()> {
        let table = self.tables.get(&table_id)?;
        let is_valid = (1..=self.last_table_id).contains(&index.id)
            && !(self.tables.contains_key(&index.id) || self.has_index(index.id))
            && table.find_index(index.name.as_bytes()).is_err()
            && !index.column_ids.is_empty()
            && (index.column_ids.iter()).all(|&id| table.get_column(id).is_some());
        is_valid.then_some(())?;
        (self.indexed_tables).extend(index.is_maintained().then_some((index.id, table_id)));
        Arc::make_mut(self.tables.get_mut(&table_id)?)
            .indexes
            .push(index);
        Some(())
    }

    pub(super) fn drop_index(&mut self, table_id: TableId, id: TableId, lsn: Lsn) -> Option<()> {
        let indexes = &mut self.change_table(table_id, lsn)?.indexes;
        indexes.remove(indexes.iter().position(|index| index.id == id)?);
        self.indexed_tables.remove(&id);
        Some(())
    }

    /// Raises no version, because no command or bound commit depends on the status.
    pub(super) fn set_index_status(&mut self, id: TableId, status: &IndexStatus) -> Option<()> {
        let table = Arc::make_mut(self.tables.get_mut(self.indexed_tables.get(&id)?)?);
        let index = table.indexes.iter_mut().find(|index| index.id == id)?;
        index.status = status.clone();
        if !index.is_maintained() {
            self.indexed_tables.remove(&id);
        }
        self.name_index.take();
        Some(())
    }
}
