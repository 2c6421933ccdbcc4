//! Schema changes in the log, as Protocol Buffers messages. A tag is never reused.
//!
//! The types of a request have no encoding of their own, so changing them changes no stored byte.

mod index;
mod postcard_layout;

use prost::{Message, Oneof};
use waybill_protocol::limits::MAX_DECIMAL_SCALE;
use waybill_protocol::{Column, ColumnType, LogMode, TableDefinition};
use waybill_store::TableId;
use waybill_wal::Lsn;

pub use self::index::StoredIndex;
use self::index::StoredIndexStatus;
pub use self::postcard_layout::PostcardDefinition;
use super::FormatError;
use crate::ColumnId;
use crate::index::{Index, IndexStatus};
use crate::users::{StoredUserChange, UserChange};

/// A logged change of a whole table, or of a user.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SchemaChange {
    CreateTable(TableId, TableDefinition, LogMode),
    AddColumn(TableId, Column),
    RenameColumn(TableId, ColumnId, String),
    DropColumn(TableId, ColumnId),
    DropTable(TableId),
    /// Deletes the rows whose version is below the LSN. No later write has such a version.
    ExpireRows(TableId, Lsn),
    SetLogMode(TableId, LogMode),
    /// Records a command that has changed nothing, by the name of its table, which may be absent.
    RaiseVersion(Vec<u8>),
    CreateIndex(TableId, Index),
    /// The table, and the id of its index.
    DropIndex(TableId, TableId),
    /// Names the index by its id.
    SetIndexStatus(TableId, IndexStatus),
    ChangeUser(Box<UserChange>),
    /// Makes each node remove the deleted values of the keys with this prefix from its files.
    PurgeTable(TableId, Vec<u8>),
}

#[derive(Clone, Message)]
struct StoredChange {
    #[prost(uint32, tag = "1")]
    table: u32,
    #[prost(
        oneof = "StoredAction",
        tags = "2, 3, 4, 5, 6, 7, 8, 9, 10, 16, 17, 18, 19"
    )]
    action: Option<StoredAction>,
}

#[derive(Clone, Oneof)]
enum StoredAction {
    #[prost(message, tag = "2")]
    CreateTable(StoredDefinition),
    #[prost(message, tag = "3")]
    AddColumn(StoredColumn),
    #[prost(message, tag = "4")]
    DropTable(()),
    #[prost(uint64, tag = "5")]
    ExpireRows(u64),
    #[prost(bool, tag = "6")]
    SetLogsRows(bool),
    #[prost(bytes, tag = "7")]
    RaiseVersion(Vec<u8>),
    #[prost(message, tag = "16")]
    CreateIndex(StoredIndex),
    #[prost(uint32, tag = "17")]
    DropIndex(u32),
    #[prost(message, tag = "18")]
    SetIndexStatus(StoredIndexStatus),
    #[prost(message, tag = "8")]
    RenameColumn(StoredNewName),
    #[prost(uint32, tag = "9")]
    DropColumn(u32),
    #[prost(message, tag = "10")]
    ChangeUser(StoredUserChange),
    #[prost(bytes, tag = "19")]
    PurgeTable(Vec<u8>),
}

#[derive(Clone, Message)]
struct StoredNewName {
    #[prost(uint32, tag = "1")]
    column_id: u32,
    #[prost(string, tag = "2")]
    name: String,
}

#[derive(Clone, Message)]
struct StoredDefinition {
    #[prost(string, tag = "1")]
    name: String,
    #[prost(message, repeated, tag = "2")]
    columns: Vec<StoredColumn>,
    #[prost(uint32, optional, tag = "3")]
    key_prefix_length: Option<u32>,
    #[prost(bool, tag = "4")]
    logs_rows: bool,
}

/// The stored form of a [`Column`].
#[derive(Clone, Message)]
pub struct StoredColumn {
    #[prost(string, tag = "1")]
    name: String,
    #[prost(uint32, tag = "2")]
    pub column_type: u32,
    #[prost(uint32, tag = "3")]
    scale: u32,
    #[prost(bool, tag = "4")]
    is_required: bool,
}

impl From<&Column> for StoredColumn {
    fn from(column: &Column) -> Self {
        let (column_type, scale) = match column.column_type {
            ColumnType::Int => (1, 0),
            ColumnType::Text => (2, 0),
            ColumnType::Bytes => (3, 0),
            ColumnType::Bool => (4, 0),
            ColumnType::Timestamp => (5, 0),
            ColumnType::Decimal { scale } => (6, scale.into()),
        };
        Self {
            name: column.name.clone(),
            column_type,
            scale,
            is_required: column.is_required,
        }
    }
}

impl TryFrom<StoredColumn> for Column {
    type Error = FormatError;

    fn try_from(stored: StoredColumn) -> Result<Self, FormatError> {
        let column_type = match stored.column_type {
            1 => ColumnType::Int,
            2 => ColumnType::Text,
            3 => ColumnType::Bytes,
            4 => ColumnType::Bool,
            5 => ColumnType::Timestamp,
            6 if let Ok(scale @ ..=MAX_DECIMAL_SCALE) = stored.scale.try_into() => {
                ColumnType::Decimal { scale }
            }
            _ => {
                return Err(FormatError::invalid(format_args!(
                    "unknown type in {stored:?}"
                )));
            }
        };
        Ok(Self {
            name: stored.name,
            column_type,
            is_required: stored.is_required,
        })
    }
}

pub fn decode_log_mode(logs_rows: bool) -> LogMode {
    match logs_rows {
        true => LogMode::Rows,
        false => LogMode::Changes,
    }
}

pub fn decode_key_prefix_length(length: Option<u32>) -> Result<Option<u16>, FormatError> {
    length
        .map(u16::try_from)
        .transpose()
        .map_err(FormatError::invalid)
}

impl SchemaChange {
    pub fn encode(&self) -> Vec<u8> {
        let (table, action) = match self {
            Self::CreateTable(id, definition, log_mode) => {
                let stored = StoredDefinition {
                    name: definition.name.clone(),
                    columns: definition.columns.iter().map(Into::into).collect(),
                    key_prefix_length: definition.key_prefix_length.map(Into::into),
                    logs_rows: *log_mode == LogMode::Rows,
                };
                (*id, StoredAction::CreateTable(stored))
            }
            Self::AddColumn(id, column) => (*id, StoredAction::AddColumn(column.into())),
            Self::CreateIndex(id, index) => (*id, StoredAction::CreateIndex(index.into())),
            Self::DropIndex(id, index_id) => (*id, StoredAction::DropIndex(*index_id)),
            Self::SetIndexStatus(id, status) => (*id, StoredAction::SetIndexStatus(status.into())),
            Self::RenameColumn(id, column_id, name) => {
                let (column_id, name) = (*column_id as u32, name.clone());
                (
                    *id,
                    StoredAction::RenameColumn(StoredNewName { column_id, name }),
                )
            }
            Self::DropColumn(id, column_id) => (*id, StoredAction::DropColumn(*column_id as u32)),
            Self::DropTable(id) => (*id, StoredAction::DropTable(())),
            Self::ExpireRows(id, lsn) => (*id, StoredAction::ExpireRows(*lsn)),
            Self::SetLogMode(id, mode) => (*id, StoredAction::SetLogsRows(*mode == LogMode::Rows)),
            Self::ChangeUser(change) => (0, StoredAction::ChangeUser((&**change).into())),
            Self::PurgeTable(id, prefix) => (*id, StoredAction::PurgeTable(prefix.clone())),
            Self::RaiseVersion(name) => (0, StoredAction::RaiseVersion(name.clone())),
        };
        let action = Some(action);
        StoredChange { table, action }.encode_to_vec()
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, FormatError> {
        let StoredChange { table, action } =
            StoredChange::decode(bytes).map_err(FormatError::invalid)?;
        let action = action.ok_or_else(|| FormatError::invalid("unknown kind of schema change"))?;
        Ok(match action {
            StoredAction::CreateTable(stored) => {
                let columns = stored.columns.into_iter().map(Column::try_from);
                let definition = TableDefinition {
                    name: stored.name,
                    columns: columns.collect::<Result<_, _>>()?,
                    key_prefix_length: decode_key_prefix_length(stored.key_prefix_length)?,
                };
                Self::CreateTable(table, definition, decode_log_mode(stored.logs_rows))
            }
            StoredAction::AddColumn(column) => Self::AddColumn(table, column.try_into()?),
            StoredAction::CreateIndex(index) => Self::CreateIndex(table, index.try_into()?),
            StoredAction::DropIndex(index_id) => Self::DropIndex(table, index_id),
            StoredAction::SetIndexStatus(status) => Self::SetIndexStatus(table, status.try_into()?),
            StoredAction::RenameColumn(stored) => {
                Self::RenameColumn(table, stored.column_id as ColumnId, stored.name)
            }
            StoredAction::DropColumn(column_id) => Self::DropColumn(table, column_id as ColumnId),
            StoredAction::DropTable(()) => Self::DropTable(table),
            StoredAction::ExpireRows(lsn) => Self::ExpireRows(table, lsn),
            StoredAction::SetLogsRows(logs_rows) => {
                Self::SetLogMode(table, decode_log_mode(logs_rows))
            }
            StoredAction::ChangeUser(stored) => Self::ChangeUser(Box::new(stored.try_into()?)),
            StoredAction::PurgeTable(prefix) => Self::PurgeTable(table, prefix),
            StoredAction::RaiseVersion(name) => Self::RaiseVersion(name),
        })
    }
}
