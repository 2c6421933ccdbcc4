//! The wire protocol: RESP framing, the command grammar and the error codes. Performs no I/O.

mod arguments;
mod backup_status;
mod command;
mod duration;
mod error;
mod expiry;
mod feed;
mod find;
mod index;
pub mod limits;
mod operation;
mod query;
mod reply;
mod request;
mod schema;
mod schema_command;
mod sentinel;
mod users;
mod value;

pub use arguments::{Arguments, OwnedArguments, parse_integer};
pub use backup_status::BackupStatus;
pub use command::{Command, CommandKind, Credentials, Hello};
pub use duration::parse_duration;
pub use error::{Error, ErrorCode, Quoted};
pub use expiry::{ColumnExpiry, ExpiryBound};
pub use feed::{EpochSuffix, FeedCursor, FeedFilter, FeedRequest, split_epoch_id};
pub use find::Find;
pub use index::IndexDefinition;
pub use operation::{
    Assignments, Comparison, Condition, ExpectedColumns, ExpectedVersion, Operation, RowAction,
};
pub use query::{KeyRange, Query, ReadOptions};
pub use reply::{ProtocolVersion, ReplyWriter, UnsizedArray};
pub use request::{FramingError, Parsed, RequestParser, encode_command, encode_request};
pub use schema::{Column, LogMode, TableDefinition};
pub use schema_command::{SCHEMA_VERSION_FIELD, SchemaAction, SchemaCommand};
pub use sentinel::{SentinelQuery, SentinelRequest, SubscriptionChange};
pub use users::{Grant, RECEIPT_COLUMNS, RECEIPT_TABLE, Right, UserAction, UserCommand};
pub use value::{ColumnType, Timestamp, Value, ValueError, ValueText};
