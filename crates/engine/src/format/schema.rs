//! The stored form of table definitions and schema changes.
//!
//! The types of a request have no encoding of their own, so changing them changes no stored byte.

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use waybill_protocol::{Column, ColumnType, LogMode, TableDefinition};
use waybill_store::TableId;
use waybill_wal::Lsn;

/// A logged change of a whole table. The variant order is part of the log format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SchemaChange {
    /// Written by format version 1. The table has [`LogMode::Rows`].
    CreateVersion1Table(TableId, #[serde(with = "definition")] TableDefinition),
    AddColumn(TableId, #[serde(with = "column")] Column),
    DropTable(TableId),
    /// Deletes the rows whose version is below the LSN. No later write has such a version.
    ExpireRows(TableId, Lsn),
    CreateTable(TableId, #[serde(with = "definition")] TableDefinition),
    SetLogMode(TableId, #[serde(with = "StoredLogMode")] LogMode),
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "LogMode")]
enum StoredLogMode {
    Rows,
    Changes,
}

/// The variant order is part of the format. A row tells only integers from bytes, so another type
/// needs only a variant here.
#[derive(Serialize, Deserialize)]
#[serde(remote = "ColumnType")]
enum StoredColumnType {
    Int,
    Text,
    Bytes,
}

#[derive(Serialize, Deserialize)]
struct StoredColumn<'a> {
    name: &'a str,
    #[serde(with = "StoredColumnType")]
    column_type: ColumnType,
}

impl<'a> From<&'a Column> for StoredColumn<'a> {
    fn from(column: &'a Column) -> Self {
        Self {
            name: &column.name,
            column_type: column.column_type,
        }
    }
}

impl From<StoredColumn<'_>> for Column {
    fn from(stored: StoredColumn<'_>) -> Self {
        Self {
            name: stored.name.into(),
            column_type: stored.column_type,
        }
    }
}

/// The stored form of a [`TableDefinition`].
#[derive(Serialize, Deserialize)]
pub struct StoredDefinition<'a> {
    name: &'a str,
    columns: Vec<StoredColumn<'a>>,
    key_prefix_length: Option<u16>,
}

impl<'a> From<&'a TableDefinition> for StoredDefinition<'a> {
    fn from(definition: &'a TableDefinition) -> Self {
        Self {
            name: &definition.name,
            columns: definition.columns.iter().map(Into::into).collect(),
            key_prefix_length: definition.key_prefix_length,
        }
    }
}

/// Encodes a [`TableDefinition`] field, with `#[serde(with)]`.
pub mod definition {
    use super::*;

    pub fn serialize<S: Serializer>(value: &TableDefinition, output: S) -> Result<S::Ok, S::Error> {
        StoredDefinition::from(value).serialize(output)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<TableDefinition, D::Error> {
        StoredDefinition::deserialize(input).map(|stored| TableDefinition {
            name: stored.name.into(),
            columns: stored.columns.into_iter().map(Into::into).collect(),
            key_prefix_length: stored.key_prefix_length,
        })
    }
}

mod column {
    use super::*;

    pub fn serialize<S: Serializer>(value: &Column, output: S) -> Result<S::Ok, S::Error> {
        StoredColumn::from(value).serialize(output)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<Column, D::Error> {
        StoredColumn::deserialize(input).map(Into::into)
    }
}
