//! The asynchronous client of the Waybill database.
//!
//! [`Client`] finds the primary, gives every commit an id so that it can be resent safely, and
//! spreads reads over the followers without ever returning a state older than one it has seen.
//! [`Connection`] is the layer below: one pipelined socket to one node, without retries.
//!
//! ```no_run
//! use waybill_client::{Client, ColumnType, Row, Transaction};
//!
//! # async fn run() -> waybill_client::Result<()> {
//! let client = Client::connect(["127.0.0.1:7400", "127.0.0.1:7401"]).await?;
//! let columns = [("status", ColumnType::Text), ("scan_count", ColumnType::Int)];
//! client.create_table("shipments", &columns, None).await?;
//!
//! let mut transaction = Transaction::new();
//! transaction
//!     .insert("shipments", "SP1", &[("status", "accepted".into())])
//!     .increment("shipments", "SP1", "scan_count", 1);
//! client.commit(&transaction).await?;
//!
//! let row: Row = client.get("shipments", "SP1").await?.expect("reads see earlier commits");
//! assert_eq!(row.get::<i64>("scan_count")?, 1);
//! # Ok(())
//! # }
//! ```
//!
//! With TLS and a password:
//!
//! ```no_run
//! use waybill_client::{Client, Connector, Password};
//!
//! # async fn run() -> Result<(), Box<dyn std::error::Error>> {
//! let password = Password::new(std::env::var("WAYBILL_PASSWORD")?);
//! let connector = Connector::default().with_tls("ca.pem")?.with_password(password);
//! let client = Client::connect_with(["db1.example.com:7400"], &connector).await?;
//! # Ok(())
//! # }
//! ```

mod backoff;
mod client;
mod command;
mod commit;
mod connection;
mod database_choice;
mod decoder;
mod error;
mod feed;
mod find;
mod import;
mod index;
mod info;
mod parser;
mod query;
mod returns;
mod router;
mod row;
mod schema;
mod session;
mod snapshot;
mod token;
mod transaction;
mod users;
mod value;

pub use backoff::Backoff;
pub use client::{Client, ClientOptions};
pub use command::Command;
pub use connection::{Connection, PendingReply};
pub use database_choice::{NodeIdentity, choose_database};
pub use error::{Error, Result, ServerError};
pub use feed::{Change, ChangeFeed, FeedPage, FeedTransaction};
pub use find::Find;
pub use import::Import;
pub use index::{IndexDescription, IndexState};
pub use info::Info;
pub use parser::ReplyParser;
pub use query::{Query, ReadReply, Scan};
pub use returns::CommitReply;
pub use row::{ColumnValue, Columns, FromColumn, FromRow, Row, RowRef};
pub use rust_decimal::Decimal;
pub use schema::{TableDefinition, TableOptions, TableSchema};
pub use snapshot::{PagedScan, RowPage, Snapshot};
pub use transaction::{ExpectedVersion, Transaction};
pub use users::UserDescription;
pub use value::Value;
pub use waybill_net::{Connector, LoadError, Password};
pub use waybill_protocol::{
    ColumnType, Comparison, ErrorCode, Grant, LogMode, Right, Timestamp, encode_command,
};

/// A log sequence number. It identifies a commit, and the state of the database after that commit.
pub type Lsn = u64;
