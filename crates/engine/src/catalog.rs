//! The tables of the database.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::sync::{Arc, OnceLock};

use hashbrown::HashTable;
use serde::{Deserialize, Serialize};
use waybill_protocol::limits::{MAX_COLUMN_COUNT, MAX_TABLE_COUNT, MAX_TOTAL_COLUMN_COUNT};
use waybill_protocol::{Column, Error, LogMode, Quoted, TableDefinition};
use waybill_store::TableId;
use waybill_wal::Lsn;
use xxhash_rust::xxh3::xxh3_64;

use crate::format::FormatError;
use crate::format::schema::{self, SchemaChange};

/// A table with more columns finds them by hash.
const LINEAR_SEARCH_COLUMN_COUNT: usize = 16;

/// What the sequencer must do for a schema command.
pub(crate) enum SchemaPlan {
    Change(SchemaChange),
    /// The command repeats the commit with this LSN.
    Repeated(Lsn),
}

/// A table of the catalog.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Table {
    /// The id in log records. It is never reused.
    pub id: TableId,
    /// The name, the current columns and the key prefix.
    #[serde(with = "schema::definition")]
    pub definition: TableDefinition,
    created_lsn: Lsn,
    /// The commit LSN of each column that `TABLE.ADDCOLUMN` added.
    added_column_lsns: Vec<Lsn>,
    /// Built on first use, which only a wide table has.
    #[serde(skip)]
    column_indexes: OnceLock<HashMap<Box<[u8]>, usize>>,
}

impl Table {
    /// Returns the index and definition of a column. The search starts at `start_index`, which
    /// makes it one comparison for clients that list columns in definition order.
    #[inline]
    pub fn find_column(&self, name: &[u8], start_index: usize) -> Result<(usize, &Column), Error> {
        let columns = &self.definition.columns;
        let index = match columns.get(start_index) {
            Some(column) if column.name.as_bytes() == name => Some(start_index),
            _ => self.look_up_column(name),
        };
        (index.map(|index| (index, &columns[index])))
            .ok_or_else(|| Error::invalid(format_args!("no such column {}", Quoted(name))))
    }

    fn look_up_column(&self, name: &[u8]) -> Option<usize> {
        let names = (self.definition.columns.iter()).map(|column| column.name.as_bytes());
        if names.len() <= LINEAR_SEARCH_COLUMN_COUNT {
            return names.clone().position(|other| other == name);
        }
        let column_indexes =
            (self.column_indexes).get_or_init(|| names.map(Box::from).zip(0..).collect());
        column_indexes.get(name).copied()
    }

    fn get_initial_column_count(&self) -> usize {
        self.definition.columns.len() - self.added_column_lsns.len()
    }

    fn get_column_lsn(&self, index: usize) -> Lsn {
        let added_index = index.checked_sub(self.get_initial_column_count());
        added_index.map_or(self.created_lsn, |index| self.added_column_lsns[index])
    }
}

/// The set of tables at one LSN.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Catalog {
    tables: BTreeMap<TableId, Arc<Table>>,
    ids_by_name: BTreeMap<Box<[u8]>, TableId>,
    last_table_id: TableId,
    /// The last dropped tables within the limits of a catalog. The change feed may still name them.
    dropped_tables: VecDeque<Arc<Table>>,
    /// The tables with [`LogMode::Changes`]. A checkpoint stores them after the fields of format version 1.
    #[serde(skip)]
    pub(crate) patched_tables: BTreeSet<TableId>,
    /// The tables by the hash of their name. Built on first use after a change.
    #[serde(skip)]
    name_index: OnceLock<Arc<HashTable<Arc<Table>>>>,
}

impl Catalog {
    /// Returns whether a decoded catalog has the invariants that [`Self::apply_change`] keeps.
    pub(crate) fn is_consistent(&self) -> bool {
        let is_indexed = |(id, table): (&TableId, &Arc<Table>)| {
            table.id == *id && self.ids_by_name.get(table.definition.name.as_bytes()) == Some(id)
        };
        self.ids_by_name.len() == self.tables.len()
            && self.tables.iter().all(is_indexed)
            && (self.tables.values().chain(&self.dropped_tables)).all(|table| {
                table.id <= self.last_table_id
                    && table.added_column_lsns.len() <= table.definition.columns.len()
            })
    }

    /// Returns the table called `name`.
    #[inline]
    pub fn find_table(&self, name: &[u8]) -> Result<&Table, Error> {
        let name_index = self.name_index.get_or_init(|| self.build_name_index());
        match name_index.find(xxh3_64(name), |table| {
            table.definition.name.as_bytes() == name
        }) {
            Some(table) => Ok(table),
            None => {
                let mut dropped_tables = self.dropped_tables.iter();
                let is_dropped =
                    dropped_tables.any(|table| table.definition.name.as_bytes() == name);
                let reason = if is_dropped { ": it was dropped" } else { "" };
                Err(Error::invalid(format_args!(
                    "no such table {}{reason}",
                    Quoted(name)
                )))
            }
        }
    }

    fn build_name_index(&self) -> Arc<HashTable<Arc<Table>>> {
        let hash_name = |table: &Arc<Table>| xxh3_64(table.definition.name.as_bytes());
        let mut index = HashTable::with_capacity(self.tables.len());
        for table in self.tables.values() {
            index.insert_unique(hash_name(table), table.clone(), hash_name);
        }
        Arc::new(index)
    }

    /// Returns the table with `id`, unless it was dropped.
    #[inline]
    pub fn get_table(&self, id: TableId) -> Option<&Table> {
        self.tables.get(&id).map(Arc::as_ref)
    }

    /// Returns what the log holds for an update of the table with `id`.
    #[inline]
    pub fn get_log_mode(&self, id: TableId) -> LogMode {
        match self.patched_tables.contains(&id) {
            true => LogMode::Changes,
            false => LogMode::Rows,
        }
    }

    pub(crate) fn get_current_or_dropped_table(&self, id: TableId) -> Option<&Table> {
        let find_dropped = || self.dropped_tables.iter().rfind(|table| table.id == id);
        self.tables.get(&id).or_else(find_dropped).map(Arc::as_ref)
    }

    /// Returns the tables in name order.
    pub fn list_tables(&self) -> impl ExactSizeIterator<Item = &Table> {
        self.ids_by_name.values().map(|id| self.tables[id].as_ref())
    }

    /// A definition repeats the existing table also if columns were added since, so that an
    /// application can run its whole list of migrations at every start.
    pub(crate) fn plan_create_table(
        &self,
        definition: &TableDefinition,
    ) -> Result<SchemaPlan, Error> {
        let Ok(table) = self.find_table(definition.name.as_bytes()) else {
            if self.tables.len() == MAX_TABLE_COUNT {
                return Err(Error::invalid(format_args!(
                    "a database has at most {MAX_TABLE_COUNT} tables"
                )));
            }
            self.check_total_column_count(definition.columns.len())?;
            let change = SchemaChange::CreateTable(self.last_table_id + 1, definition.clone());
            return Ok(SchemaPlan::Change(change));
        };
        let column_count = definition.columns.len();
        if table.definition.key_prefix_length == definition.key_prefix_length
            && table.definition.columns.starts_with(&definition.columns)
            && column_count >= table.get_initial_column_count()
        {
            let last_index = column_count.checked_sub(1);
            let lsn = last_index.map_or(table.created_lsn, |index| table.get_column_lsn(index));
            return Ok(SchemaPlan::Repeated(lsn));
        }
        Err(Error::invalid(format_args!(
            "table {} exists with a different definition",
            definition.name
        )))
    }

    pub(crate) fn plan_add_column(
        &self,
        table: &[u8],
        column: &Column,
    ) -> Result<SchemaPlan, Error> {
        let table = self.find_table(table)?;
        match table.find_column(column.name.as_bytes(), 0) {
            Ok((index, existing)) if existing == column => {
                Ok(SchemaPlan::Repeated(table.get_column_lsn(index)))
            }
            Ok((_, existing)) => Err(Error::invalid(format_args!(
                "column {} exists with type {}",
                existing.name,
                existing.column_type.as_str()
            ))),
            Err(_) if table.definition.columns.len() == MAX_COLUMN_COUNT => Err(Error::invalid(
                format_args!("a table has at most {MAX_COLUMN_COUNT} columns"),
            )),
            Err(_) => {
                self.check_total_column_count(1)?;
                Ok(SchemaPlan::Change(SchemaChange::AddColumn(
                    table.id,
                    column.clone(),
                )))
            }
        }
    }

    pub(crate) fn plan_set_log_mode(
        &self,
        table: &[u8],
        mode: LogMode,
    ) -> Result<SchemaPlan, Error> {
        Ok(SchemaPlan::Change(SchemaChange::SetLogMode(
            self.find_table(table)?.id,
            mode,
        )))
    }

    fn check_total_column_count(&self, added_count: usize) -> Result<(), Error> {
        let count = count_columns(self.tables.values()) + added_count;
        if count > MAX_TOTAL_COLUMN_COUNT {
            return Err(Error::invalid(format_args!(
                "all tables together would have {count} columns, the limit is {MAX_TOTAL_COLUMN_COUNT}"
            )));
        }
        Ok(())
    }

    /// Applies the change that the commit at `lsn` carries.
    pub(crate) fn apply_change(
        &mut self,
        change: &SchemaChange,
        lsn: Lsn,
    ) -> Result<(), FormatError> {
        let reject = || FormatError::invalid(format_args!("{change:?} does not fit the catalog"));
        self.name_index.take();
        match change {
            SchemaChange::CreateTable(id, definition)
            | SchemaChange::CreateVersion1Table(id, definition) => {
                let name = definition.name.as_bytes();
                if *id <= self.last_table_id || self.ids_by_name.contains_key(name) {
                    return Err(reject());
                }
                let table = Table {
                    id: *id,
                    definition: definition.clone(),
                    created_lsn: lsn,
                    added_column_lsns: Vec::new(),
                    column_indexes: OnceLock::new(),
                };
                self.ids_by_name.insert(name.into(), *id);
                self.tables.insert(*id, Arc::new(table));
                self.last_table_id = *id;
                if let SchemaChange::CreateTable(..) = change {
                    self.patched_tables.insert(*id);
                }
            }
            SchemaChange::SetLogMode(id, mode) => {
                self.tables.get(id).ok_or_else(reject)?;
                match mode {
                    LogMode::Changes => self.patched_tables.insert(*id),
                    LogMode::Rows => self.patched_tables.remove(id),
                };
            }
            SchemaChange::AddColumn(id, column) => {
                let table = Arc::make_mut(self.tables.get_mut(id).ok_or_else(reject)?);
                table.definition.columns.push(column.clone());
                table.added_column_lsns.push(lsn);
                table.column_indexes.take();
            }
            SchemaChange::ExpireRows(id, expiry_lsn) => {
                if !self.tables.contains_key(id) || *expiry_lsn > lsn {
                    return Err(reject());
                }
            }
            SchemaChange::DropTable(id) => {
                let table = self.tables.remove(id).ok_or_else(reject)?;
                self.ids_by_name.remove(table.definition.name.as_bytes());
                self.patched_tables.remove(id);
                self.dropped_tables.push_back(table);
                let mut column_count = count_columns(self.dropped_tables.iter());
                while self.dropped_tables.len() > MAX_TABLE_COUNT
                    || column_count > MAX_TOTAL_COLUMN_COUNT
                {
                    column_count -= count_columns(self.dropped_tables.pop_front().iter());
                }
            }
        }
        Ok(())
    }
}

fn count_columns<'a>(tables: impl Iterator<Item = &'a Arc<Table>>) -> usize {
    tables.map(|table| table.definition.columns.len()).sum()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replay::CheckpointMetadata;

    #[test]
    fn checkpoint_with_an_inconsistent_catalog_is_refused() {
        let forgeries: [fn(&mut Catalog); 5] = [
            |catalog| catalog.tables.clear(),
            |catalog| catalog.ids_by_name.clear(),
            |catalog| catalog.last_table_id = 0,
            |catalog| get_first_table(catalog).id = 0,
            |catalog| get_first_table(catalog).added_column_lsns.push(2),
        ];
        assert!(is_accepted(|_| {}));
        for (index, forge) in forgeries.into_iter().enumerate() {
            assert!(!is_accepted(forge), "index={index}");
        }
    }

    fn get_first_table(catalog: &mut Catalog) -> &mut Table {
        Arc::make_mut(catalog.tables.get_mut(&1).unwrap())
    }

    fn is_accepted(forge: fn(&mut Catalog)) -> bool {
        let definition = TableDefinition {
            name: "t".into(),
            columns: Vec::new(),
            key_prefix_length: Default::default(),
        };
        let mut metadata = CheckpointMetadata::new(waybill_wal::LogPosition {
            lsn: 0,
            checksum: 0,
        });
        let catalog = Arc::make_mut(&mut metadata.state.catalog);
        (catalog.apply_change(&SchemaChange::CreateTable(1, definition), 1)).unwrap();
        forge(catalog);
        CheckpointMetadata::decode_bytes(&metadata.encode()).is_ok()
    }
}
