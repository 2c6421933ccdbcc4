//! The catalog in a checkpoint, as Protocol Buffers messages. A tag is never reused.

use std::sync::Arc;

use prost::Message;

use super::history::{Rename, RenameHistory};
use super::table::TableColumn;
use super::{Catalog, Table};
use crate::format::FormatError;
use crate::format::schema::{StoredColumn, StoredIndex, decode_key_prefix_length, decode_log_mode};
use crate::users::{StoredUsers, Users};

#[derive(Clone, Message)]
pub(crate) struct StoredCatalog {
    #[prost(uint64, tag = "1")]
    version: u64,
    #[prost(message, repeated, tag = "2")]
    tables: Vec<StoredTable>,
    #[prost(uint32, tag = "3")]
    last_table_id: u32,
    #[prost(message, repeated, tag = "4")]
    dropped_tables: Vec<StoredTable>,
    #[prost(message, repeated, tag = "5")]
    drop_versions: Vec<StoredDropVersion>,
    #[prost(uint64, tag = "6")]
    default_version: u64,
    #[prost(message, optional, tag = "7")]
    users: Option<StoredUsers>,
}

#[derive(Clone, Message)]
struct StoredDropVersion {
    #[prost(bytes = "vec", tag = "1")]
    name: Vec<u8>,
    #[prost(uint64, tag = "2")]
    lsn: u64,
}

#[derive(Clone, Message)]
struct StoredTable {
    #[prost(uint32, tag = "1")]
    id: u32,
    #[prost(string, tag = "2")]
    name: String,
    #[prost(message, repeated, tag = "3")]
    columns: Vec<StoredTableColumn>,
    #[prost(uint32, optional, tag = "4")]
    key_prefix_length: Option<u32>,
    #[prost(bool, tag = "5")]
    logs_rows: bool,
    #[prost(uint64, tag = "6")]
    schema_version: u64,
    #[prost(uint64, tag = "7")]
    created_lsn: u64,
    #[prost(uint64, tag = "8")]
    log_mode_lsn: u64,
    #[prost(message, repeated, tag = "16")]
    indexes: Vec<StoredIndex>,
    #[prost(message, repeated, tag = "9")]
    renames: Vec<StoredRename>,
    #[prost(uint64, tag = "10")]
    renames_start_lsn: u64,
}

/// Its id is its index in [`StoredTable::columns`].
#[derive(Clone, Message)]
struct StoredTableColumn {
    #[prost(message, required, tag = "1")]
    column: StoredColumn,
    #[prost(uint64, tag = "2")]
    added_lsn: u64,
    #[prost(uint64, optional, tag = "3")]
    dropped_lsn: Option<u64>,
}

#[derive(Clone, Message)]
struct StoredRename {
    #[prost(uint64, tag = "1")]
    lsn: u64,
    #[prost(uint32, tag = "2")]
    column_id: u32,
    #[prost(string, tag = "3")]
    old_name: String,
}

impl From<&Arc<Table>> for StoredTable {
    fn from(table: &Arc<Table>) -> Self {
        let columns = table.columns.iter().map(|entry| StoredTableColumn {
            column: (&entry.column).into(),
            added_lsn: entry.added_lsn,
            dropped_lsn: entry.dropped_lsn,
        });
        let renames = table.history.renames.iter().map(|rename| StoredRename {
            lsn: rename.lsn,
            column_id: rename.column_id as u32,
            old_name: rename.old_name.clone(),
        });
        Self {
            id: table.id,
            name: table.name.clone(),
            columns: columns.collect(),
            key_prefix_length: table.key_prefix_length.map(Into::into),
            logs_rows: table.log_mode == waybill_protocol::LogMode::Rows,
            schema_version: table.schema_version,
            created_lsn: table.created_lsn,
            log_mode_lsn: table.log_mode_lsn,
            indexes: table.indexes.iter().map(Into::into).collect(),
            renames: renames.collect(),
            renames_start_lsn: table.history.start_lsn,
        }
    }
}

impl TryFrom<StoredTable> for Table {
    type Error = FormatError;

    fn try_from(stored: StoredTable) -> Result<Self, FormatError> {
        if (stored.renames.iter()).any(|rename| rename.column_id as usize >= stored.columns.len()) {
            return Err(FormatError::invalid("a rename names no column"));
        }
        let renames = stored.renames.into_iter().map(|rename| Rename {
            lsn: rename.lsn,
            column_id: rename.column_id as usize,
            old_name: rename.old_name,
        });
        let columns = stored.columns.into_iter().map(|entry| {
            Ok::<_, FormatError>(TableColumn {
                column: entry.column.try_into()?,
                added_lsn: entry.added_lsn,
                dropped_lsn: entry.dropped_lsn,
            })
        });
        Ok(Self {
            id: stored.id,
            name: stored.name,
            key_prefix_length: decode_key_prefix_length(stored.key_prefix_length)?,
            log_mode: decode_log_mode(stored.logs_rows),
            schema_version: stored.schema_version,
            created_lsn: stored.created_lsn,
            log_mode_lsn: stored.log_mode_lsn,
            indexes: (stored.indexes.into_iter().map(TryInto::try_into))
                .collect::<Result<_, _>>()?,
            columns: columns.collect::<Result<_, _>>()?,
            history: RenameHistory {
                renames: renames.collect(),
                start_lsn: stored.renames_start_lsn,
            },
            cache: Default::default(),
        })
    }
}

impl From<&Catalog> for StoredCatalog {
    fn from(catalog: &Catalog) -> Self {
        let drop_versions = (catalog.drop_versions.iter()).map(|(name, lsn)| StoredDropVersion {
            name: name.to_vec(),
            lsn: *lsn,
        });
        Self {
            version: catalog.version,
            tables: catalog.tables.values().map(Into::into).collect(),
            last_table_id: catalog.last_table_id,
            dropped_tables: catalog.dropped_tables.iter().map(Into::into).collect(),
            drop_versions: drop_versions.collect(),
            default_version: catalog.default_version,
            users: catalog.users.to_stored(),
        }
    }
}

impl TryFrom<StoredCatalog> for Catalog {
    type Error = FormatError;

    fn try_from(stored: StoredCatalog) -> Result<Self, FormatError> {
        let decode_tables = |tables: Vec<StoredTable>| -> Result<Vec<Table>, FormatError> {
            tables.into_iter().map(Table::try_from).collect()
        };
        let drop_versions = stored.drop_versions.into_iter();
        let catalog = Self {
            version: stored.version,
            last_table_id: stored.last_table_id,
            drop_versions: (drop_versions.map(|entry| (entry.name.into(), entry.lsn))).collect(),
            default_version: stored.default_version,
            users: Arc::new(
                stored
                    .users
                    .map(Users::try_from)
                    .transpose()?
                    .unwrap_or_default(),
            ),
            ..Self::default()
        };
        catalog.with_decoded_tables(
            decode_tables(stored.tables)?,
            decode_tables(stored.dropped_tables)?,
        )
    }
}

impl Catalog {
    /// Fails unless the tables have the invariants that [`Self::apply_change`] keeps.
    pub(super) fn with_decoded_tables(
        mut self,
        mut tables: Vec<Table>,
        dropped_tables: Vec<Table>,
    ) -> Result<Self, FormatError> {
        let indexes = Vec::from_iter(tables.iter_mut().flat_map(|table| {
            let id = table.id;
            table.indexes.drain(..).map(move |index| (id, index))
        }));
        let has_valid_ids = (tables.iter().chain(&dropped_tables))
            .all(|table| (1..=self.last_table_id).contains(&table.id));
        if !has_valid_ids
            || !tables
                .into_iter()
                .all(|table| self.insert_table(table).is_some())
        {
            return Err(FormatError::invalid(
                "a table has an invalid id or a repeated name",
            ));
        }
        for (table_id, index) in indexes {
            (self.insert_index(table_id, index))
                .ok_or_else(|| FormatError::invalid("an index does not fit its table"))?;
        }
        self.dropped_tables = dropped_tables.into_iter().map(Arc::new).collect();
        Ok(self)
    }
}

#[cfg(test)]
mod tests {
    use waybill_protocol::{Column, ColumnType, LogMode, TableDefinition};

    use super::*;
    use crate::format::schema::SchemaChange;
    use crate::index::{Accuracy, Index, IndexState, IndexStatus, Sweep};

    fn create_catalog() -> Catalog {
        let create_column = |name: &str| Column {
            name: name.into(),
            column_type: ColumnType::Decimal { scale: 2 },
            is_required: name == "a",
        };
        let create_table = |id, name: &str| {
            let definition = TableDefinition {
                name: name.into(),
                columns: vec![create_column("a")],
                key_prefix_length: Some(3),
            };
            SchemaChange::CreateTable(id, definition, LogMode::Changes)
        };
        let create_status = |state| IndexStatus {
            state,
            built_row_count: 9,
            accuracy: Accuracy::Unswept,
            sweep: Some(Sweep {
                next_key: b"entry".into(),
                result: Accuracy::Sampled,
            }),
        };
        let create_index = |id: u32, state| {
            let index = Index {
                id,
                name: id.to_string(),
                column_ids: vec![1, 0],
                is_unique: id == 5,
                status: create_status(state),
                created_lsn: 0,
            };
            SchemaChange::CreateIndex(1, index)
        };
        let changes = [
            create_table(1, "t"),
            create_table(2, "u"),
            create_table(3, "dropped"),
            SchemaChange::SetLogMode(1, LogMode::Rows),
            SchemaChange::AddColumn(1, create_column("b")),
            create_index(4, IndexState::Building(b"key".into())),
            create_index(5, IndexState::Waiting),
            create_index(6, IndexState::Ready),
            SchemaChange::SetIndexStatus(6, create_status(IndexState::Failed("reason".into()))),
            create_index(7, IndexState::Ready),
            SchemaChange::DropIndex(1, 7),
            SchemaChange::DropTable(3),
            SchemaChange::RaiseVersion(b"absent".into()),
            SchemaChange::RenameColumn(1, 1, "c".into()),
            SchemaChange::DropColumn(2, 0),
        ];
        let mut catalog = Catalog::default();
        for (lsn, change) in (1..).zip(changes) {
            assert_eq!(SchemaChange::decode(&change.encode()).as_ref(), Ok(&change));
            catalog.apply_change(&change, lsn).unwrap();
        }
        catalog
    }

    #[test]
    fn decoded_catalog_equals_the_encoded_one() {
        let catalog = create_catalog();
        let bytes = StoredCatalog::from(&catalog).encode_to_vec();
        let decoded = Catalog::try_from(StoredCatalog::decode(&bytes[..]).unwrap()).unwrap();
        assert_eq!(format!("{decoded:?}"), format!("{catalog:?}"));
    }

    #[test]
    fn inconsistent_catalog_is_refused() {
        let forgeries: [fn(&mut StoredCatalog); _] = [
            |catalog| catalog.tables[0].indexes[0].id = 2,
            |catalog| catalog.tables[0].indexes[0].id = 5,
            |catalog| catalog.tables[0].indexes[0].column_ids.push(2),
            |catalog| catalog.last_table_id = 2,
            |catalog| catalog.tables[0].id = 0,
            |catalog| catalog.tables[0].renames[0].column_id = 2,
            |catalog| catalog.tables[0].id = 2,
            |catalog| catalog.tables[0].name = "u".into(),
            |catalog| catalog.tables[0].key_prefix_length = Some(1 << 16),
            |catalog| catalog.tables[0].columns[0].column.column_type = 99,
        ];
        for (index, forge) in forgeries.into_iter().enumerate() {
            let mut stored = StoredCatalog::from(&create_catalog());
            forge(&mut stored);
            assert!(Catalog::try_from(stored).is_err(), "index={index}");
        }
    }

    #[test]
    fn forgotten_name_keeps_a_version_that_is_not_too_low() {
        let mut catalog = create_catalog();
        for lsn in 100..100 + waybill_protocol::limits::MAX_TABLE_COUNT as u64 {
            assert!(catalog.get_absent_version(b"dropped") >= 12);
            let change = SchemaChange::RaiseVersion(lsn.to_string().into());
            catalog.apply_change(&change, lsn).unwrap();
        }
        assert_eq!(catalog.get_absent_version(b"dropped"), 13);
    }
}
