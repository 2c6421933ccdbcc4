//! The tables of the database.
//!
//! Rows and log records name tables and columns by id, so a schema change rewrites no row. A version
//! is the LSN of a schema command.

mod history;
mod indexes;
mod plan;
mod postcard_layout;
mod stored;
mod table;

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, OnceLock};

use hashbrown::HashTable;
use waybill_protocol::limits::{MAX_TABLE_COUNT, MAX_TOTAL_COLUMN_COUNT};
use waybill_protocol::{Error, LogMode, Quoted};
use waybill_store::TableId;
use waybill_wal::Lsn;
use xxhash_rust::xxh3::xxh3_64;

pub(crate) use self::plan::SchemaPlan;
pub(crate) use self::postcard_layout::PostcardCatalog;
pub(crate) use self::stored::StoredCatalog;
pub use self::table::{ColumnId, Table};
use crate::Users;
use crate::format::FormatError;
use crate::format::schema::SchemaChange;

/// The tables and the users at one LSN.
#[derive(Clone, Debug, Default)]
pub struct Catalog {
    /// The highest version of any name.
    version: Lsn,
    tables: BTreeMap<TableId, Arc<Table>>,
    ids_by_name: BTreeMap<Box<[u8]>, TableId>,
    /// The table of each index that has not failed.
    indexed_tables: BTreeMap<TableId, TableId>,
    /// The highest id of a table or an index.
    last_table_id: TableId,
    /// The last dropped tables within the limits of a catalog. The change feed may still name them.
    dropped_tables: VecDeque<Arc<Table>>,
    /// The last names that `TABLE.DROP` has named, each with the LSN of that command. Oldest first.
    drop_versions: VecDeque<(Arc<[u8]>, Lsn)>,
    /// The version of each name that is not that of a table and not in `drop_versions`.
    default_version: Lsn,
    users: Arc<Users>,
    /// The tables by the hash of their name. Built on first use after a change.
    name_index: OnceLock<Arc<HashTable<Arc<Table>>>>,
}

impl Catalog {
    /// Returns the LSN of the last schema command.
    #[inline]
    pub fn get_version(&self) -> Lsn {
        self.version
    }

    /// Returns the users.
    #[inline]
    pub fn get_users(&self) -> &Users {
        &self.users
    }

    /// Returns the table called `name`.
    #[inline]
    pub fn find_table(&self, name: &[u8]) -> Result<&Table, Error> {
        let name_index = self.name_index.get_or_init(|| self.build_name_index());
        match name_index.find(xxh3_64(name), |table| table.name.as_bytes() == name) {
            Some(table) => Ok(table),
            None => Err(self.reject_table(name)),
        }
    }

    #[cold]
    fn reject_table(&self, name: &[u8]) -> Error {
        let mut dropped_tables = self.dropped_tables.iter();
        let is_dropped = dropped_tables.any(|table| table.name.as_bytes() == name);
        let reason = if is_dropped { ": it was dropped" } else { "" };
        Error::invalid(format_args!("no such table {}{reason}", Quoted(name)))
    }

    fn build_name_index(&self) -> Arc<HashTable<Arc<Table>>> {
        let hash_name = |table: &Arc<Table>| xxh3_64(table.name.as_bytes());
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
        (self.get_table(id)).map_or(LogMode::Rows, |table| table.log_mode)
    }

    pub(crate) fn get_current_or_dropped_table(&self, id: TableId) -> Option<&Table> {
        let find_dropped = || self.dropped_tables.iter().rfind(|table| table.id == id);
        self.tables.get(&id).or_else(find_dropped).map(Arc::as_ref)
    }

    /// Returns the tables in name order.
    pub fn list_tables(&self) -> impl ExactSizeIterator<Item = &Table> {
        self.ids_by_name.values().map(|id| self.tables[id].as_ref())
    }

    /// Applies the change that the commit at `lsn` carries.
    pub(crate) fn apply_change(
        &mut self,
        change: &SchemaChange,
        lsn: Lsn,
    ) -> Result<(), FormatError> {
        self.try_apply_change(change, lsn).ok_or_else(|| {
            FormatError::invalid(format_args!("{change:?} does not fit the catalog"))
        })
    }

    fn try_apply_change(&mut self, change: &SchemaChange, lsn: Lsn) -> Option<()> {
        match change {
            SchemaChange::CreateTable(id, definition, log_mode) => {
                if *id <= self.last_table_id {
                    return None;
                }
                self.insert_table(Table::new(*id, definition, *log_mode, lsn))?;
                self.last_table_id = *id;
            }
            SchemaChange::SetLogMode(id, log_mode) => {
                let table = self.change_table(*id, lsn)?;
                (table.log_mode, table.log_mode_lsn) = (*log_mode, lsn);
            }
            SchemaChange::AddColumn(id, column) => {
                self.change_table(*id, lsn)?.add_column(column, lsn);
            }
            SchemaChange::CreateIndex(id, index) => self.create_index(*id, index, lsn)?,
            SchemaChange::DropIndex(id, index_id) => self.drop_index(*id, *index_id, lsn)?,
            SchemaChange::SetIndexStatus(id, status) => return self.set_index_status(*id, status),
            SchemaChange::RenameColumn(id, column_id, new_name) => {
                (self.change_table(*id, lsn)?).rename_column(*column_id, new_name, lsn)?;
            }
            SchemaChange::DropColumn(id, column_id) => {
                self.change_table(*id, lsn)?.drop_column(*column_id, lsn)?;
            }
            SchemaChange::DropTable(id) => self.drop_table(*id, lsn)?,
            SchemaChange::RaiseVersion(name) => match self.ids_by_name.get(&name[..]) {
                Some(&id) => _ = self.change_table(id, lsn)?,
                None => self.record_drop(name, lsn),
            },
            SchemaChange::ChangeUser(change) => {
                Arc::make_mut(&mut self.users).apply_change(change, lsn);
                return Some(());
            }
            SchemaChange::PurgeTable(id, _) => return (*id <= self.last_table_id).then_some(()),
            SchemaChange::ExpireRows(id, expiry_lsn) => {
                return (self.tables.contains_key(id) && *expiry_lsn <= lsn).then_some(());
            }
        }
        self.name_index.take();
        self.version = lsn;
        Some(())
    }

    /// Returns `None` if the id or the name of `table` is in use.
    fn insert_table(&mut self, table: Table) -> Option<()> {
        let name = table.name.as_bytes().into();
        let is_new = self.ids_by_name.insert(name, table.id).is_none()
            && self.tables.insert(table.id, table.into()).is_none();
        is_new.then_some(())
    }

    /// Gives the table with `id` the version `lsn`.
    fn change_table(&mut self, id: TableId, lsn: Lsn) -> Option<&mut Table> {
        let table = Arc::make_mut(self.tables.get_mut(&id)?);
        table.schema_version = lsn;
        Some(table)
    }

    fn drop_table(&mut self, id: TableId, lsn: Lsn) -> Option<()> {
        let mut table = self.tables.remove(&id)?;
        for index in std::mem::take(&mut Arc::make_mut(&mut table).indexes) {
            self.indexed_tables.remove(&index.id);
        }
        self.ids_by_name.remove(table.name.as_bytes());
        self.record_drop(table.name.as_bytes(), lsn);
        self.dropped_tables.push_back(table);
        let mut column_count = count_columns(self.dropped_tables.iter());
        while self.dropped_tables.len() > MAX_TABLE_COUNT || column_count > MAX_TOTAL_COLUMN_COUNT {
            column_count -= count_columns(self.dropped_tables.pop_front().iter());
        }
        Some(())
    }

    fn record_drop(&mut self, name: &[u8], lsn: Lsn) {
        self.drop_versions.retain(|entry| *entry.0 != *name);
        self.drop_versions.push_back((name.into(), lsn));
        if self.drop_versions.len() > MAX_TABLE_COUNT
            && let Some((_, version)) = self.drop_versions.pop_front()
        {
            self.default_version = version;
        }
    }

    /// Returns the version of a `name` that no table has.
    fn get_absent_version(&self, name: &[u8]) -> Lsn {
        let entry = self.drop_versions.iter().rfind(|entry| *entry.0 == *name);
        entry.map_or(self.default_version, |entry| entry.1)
    }
}

fn count_columns<'a>(tables: impl Iterator<Item = &'a Arc<Table>>) -> usize {
    tables.map(|table| table.columns.len()).sum()
}
