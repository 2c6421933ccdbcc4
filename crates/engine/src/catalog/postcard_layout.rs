//! Reads the catalog in a checkpoint of manifest versions 1 and 2.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;
use waybill_protocol::{LogMode, TableDefinition};
use waybill_store::TableId;
use waybill_wal::Lsn;

use super::{Catalog, Table};
use crate::format::FormatError;
use crate::format::schema::{PostcardDefinition, decode_log_mode};

#[derive(Deserialize)]
pub(crate) struct PostcardCatalog {
    tables: BTreeMap<TableId, PostcardTable>,
    _ids_by_name: BTreeMap<Vec<u8>, TableId>,
    last_table_id: TableId,
    dropped_tables: Vec<PostcardTable>,
}

#[derive(Deserialize)]
struct PostcardTable {
    id: TableId,
    definition: PostcardDefinition,
    created_lsn: Lsn,
    /// One for each of the last columns.
    added_column_lsns: Vec<Lsn>,
}

impl PostcardTable {
    fn into_table(self, log_mode: LogMode) -> Result<Table, FormatError> {
        let mut definition = TableDefinition::from(self.definition);
        let initial_count = (definition.columns.len())
            .checked_sub(self.added_column_lsns.len())
            .ok_or_else(|| FormatError::invalid("a table has more added columns than columns"))?;
        let added_columns = definition.columns.split_off(initial_count);
        let mut table = Table::new(self.id, &definition, log_mode, self.created_lsn);
        for (column, lsn) in added_columns.iter().zip(self.added_column_lsns) {
            table.add_column(column, lsn);
            table.schema_version = lsn;
        }
        Ok(table)
    }
}

impl PostcardCatalog {
    /// `patched_tables` are those with [`LogMode::Changes`].
    pub fn into_catalog(self, patched_tables: &BTreeSet<TableId>) -> Result<Catalog, FormatError> {
        let convert = |table: PostcardTable| {
            let log_mode = decode_log_mode(!patched_tables.contains(&table.id));
            table.into_table(log_mode)
        };
        let tables: Vec<_> = (self.tables.into_values().map(convert)).collect::<Result<_, _>>()?;
        let dropped_tables =
            (self.dropped_tables.into_iter().map(convert)).collect::<Result<_, _>>()?;
        let catalog = Catalog {
            version: (tables.iter().map(|table| table.schema_version).max()).unwrap_or(0),
            last_table_id: self.last_table_id,
            ..Catalog::default()
        };
        catalog.with_decoded_tables(tables, dropped_tables)
    }
}
