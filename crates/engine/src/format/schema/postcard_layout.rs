//! Reads the definitions and schema changes of segment versions 1 to 3. The order of the fields and
//! variants is the format.

use serde::Deserialize;
use waybill_protocol::{Column, ColumnType, LogMode, TableDefinition};
use waybill_store::TableId;
use waybill_wal::Lsn;

use super::SchemaChange;
use crate::format::FormatError;

#[derive(Deserialize)]
enum PostcardChange {
    CreateVersion1Table(TableId, PostcardDefinition),
    AddColumn(TableId, PostcardColumn),
    DropTable(TableId),
    ExpireRows(TableId, Lsn),
    CreateTable(TableId, PostcardDefinition),
    SetLogMode(TableId, #[serde(with = "PostcardLogMode")] LogMode),
}

#[derive(Deserialize)]
#[serde(remote = "LogMode")]
enum PostcardLogMode {
    Rows,
    Changes,
}

#[derive(Deserialize)]
#[serde(remote = "ColumnType")]
enum PostcardColumnType {
    Int,
    Text,
    Bytes,
}

#[derive(Deserialize)]
struct PostcardColumn {
    name: String,
    #[serde(with = "PostcardColumnType")]
    column_type: ColumnType,
}

impl From<PostcardColumn> for Column {
    fn from(stored: PostcardColumn) -> Self {
        Self {
            name: stored.name,
            column_type: stored.column_type,
            is_required: false,
        }
    }
}

#[derive(Deserialize)]
pub struct PostcardDefinition {
    name: String,
    columns: Vec<PostcardColumn>,
    key_prefix_length: Option<u16>,
}

impl From<PostcardDefinition> for TableDefinition {
    fn from(stored: PostcardDefinition) -> Self {
        Self {
            name: stored.name,
            columns: stored.columns.into_iter().map(Into::into).collect(),
            key_prefix_length: stored.key_prefix_length,
        }
    }
}

impl SchemaChange {
    pub fn decode_postcard(bytes: &[u8]) -> Result<Self, FormatError> {
        Ok(
            match postcard::from_bytes(bytes).map_err(FormatError::invalid)? {
                PostcardChange::CreateVersion1Table(id, definition) => {
                    Self::CreateTable(id, definition.into(), LogMode::Rows)
                }
                PostcardChange::CreateTable(id, definition) => {
                    Self::CreateTable(id, definition.into(), LogMode::Changes)
                }
                PostcardChange::AddColumn(id, column) => Self::AddColumn(id, column.into()),
                PostcardChange::DropTable(id) => Self::DropTable(id),
                PostcardChange::ExpireRows(id, lsn) => Self::ExpireRows(id, lsn),
                PostcardChange::SetLogMode(id, mode) => Self::SetLogMode(id, mode),
            },
        )
    }
}
