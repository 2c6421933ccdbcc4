//! The change feed: committed transactions, in order.

use std::time::{Duration, SystemTime};

use bytes::Bytes;
use tokio::time::Instant;

use crate::router::{ReadPolicy, Router};
use crate::schema::parse_column_type;
use crate::{
    Client, ColumnType, Command, Error, ErrorCode, Lsn, Result, Row, TableDefinition, Value,
};

/// The server also limits the bytes of a page.
const CHANGE_LIMIT: u32 = 10_000;
/// A waiting request looks like one on a frozen or isolated node, so a long wait takes several.
const MAX_WAIT_PER_REQUEST: Duration = Duration::from_millis(250);

/// One effect of a transaction. Applying the changes in order reproduces the database.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the fields mirror the command reference")]
pub enum Change {
    /// Creates or replaces a row. `row` holds all of its columns, not only the changed ones.
    Put { table: String, row: Row },
    /// Sets `columns`, where `None` is null, and keeps the others. Creates an absent row.
    Merge {
        table: String,
        key: Bytes,
        version: u64,
        columns: Vec<(Bytes, Option<Bytes>)>,
    },
    /// As `Put`, but an existing row stays as it is, with its version.
    PutIfAbsent { table: String, row: Row },
    /// Deletes a row, which may be absent.
    Delete { table: String, key: Bytes },
    /// Deletes the rows with `from <= key < before`.
    DeleteRange {
        table: String,
        from: Bytes,
        before: Bytes,
    },
    /// Creates a table.
    CreateTable {
        table: TableDefinition,
        key_prefix_length: Option<u64>,
    },
    /// Adds a column.
    AddColumn {
        table: String,
        column: String,
        column_type: ColumnType,
    },
    /// Drops a table with its rows.
    DropTable { table: String },
    /// The rows with a version below `before_lsn` were deleted.
    Expire { table: String, before_lsn: Lsn },
}

/// A committed transaction, or a part of a large one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FeedTransaction {
    /// The commit LSN.
    pub lsn: Lsn,
    /// The primary's wall time at the commit.
    pub time: SystemTime,
    /// The commit id, or `None` for `-` and for commands without an id.
    pub id: Option<Bytes>,
    /// The changes, in the order in which they apply.
    pub changes: Vec<Change>,
    /// `false` if more changes of this transaction start the next page.
    pub is_complete: bool,
}

/// A reader of the change feed. It continues on another node when one fails.
#[derive(Debug)]
pub struct ChangeFeed {
    router: Router,
    cursor: String,
}

impl Client {
    /// Returns the feed after `cursor`: an LSN, a result of [`ChangeFeed::get_cursor`], or `NOW`.
    /// It has connections of its own, so that its waits delay no other request.
    pub fn open_feed(&self, cursor: impl ToString) -> ChangeFeed {
        ChangeFeed {
            router: self.get_router().clone_without_connections(),
            cursor: cursor.to_string(),
        }
    }
}

impl ChangeFeed {
    /// Returns the position after the last page. Store it together with the effects of that page.
    pub fn get_cursor(&self) -> &str {
        &self.cursor
    }

    /// Returns the next transactions. If there are none, waits for up to `timeout`, and at most for
    /// half of the client's request timeout. The page may be empty, but not merely because the node
    /// is isolated: without another node, that is [`Error::Ineligible`] after the retry timeout.
    ///
    /// [`ErrorCode::Truncated`] and [`ErrorCode::Diverged`] mean that the feed cannot continue.
    pub async fn read_page(&mut self, timeout: Duration) -> Result<Vec<FeedTransaction>> {
        let deadline = Instant::now() + timeout.min(self.router.get_options().request_timeout / 2);
        // An isolated node may serve what it has. Only its lack of further commits means nothing.
        let mut needs_current_node = false;
        loop {
            let policy = ReadPolicy {
                wait_timeout: MAX_WAIT_PER_REQUEST.min(deadline - Instant::now()),
                needs_current_node,
            };
            let [cursor, transactions] = self.request_page(policy).await?.into_tuple()?;
            let transactions = transactions.into_array()?.into_iter();
            let transactions: Vec<_> =
                transactions.map(parse_transaction).collect::<Result<_>>()?;
            self.cursor = cursor.into_string()?;
            if !transactions.is_empty() || (needs_current_node && Instant::now() >= deadline) {
                return Ok(transactions);
            }
            needs_current_node = true;
        }
    }

    async fn request_page(&self, policy: ReadPolicy) -> Result<Value> {
        let mut command = Command::new("FEED.READ");
        command.add(&self.cursor).add("PARTIAL");
        command.add("LIMIT").add_integer(CHANGE_LIMIT);
        command
            .add("WAIT")
            .add_integer(policy.wait_timeout.as_millis());
        match self.router.execute_read(&command, policy).await {
            // A follower that was seeded recently holds less log than the primary.
            Err(error) if error.get_code() == Some(ErrorCode::Truncated) => {
                let result = self.router.execute_on_primary(&command).await.result;
                result.map_err(|cause| if cause.is_transient() { error } else { cause })
            }
            result => Ok(result?.0),
        }
    }
}

fn parse_optional<T>(reply: Value, parse: fn(Value) -> Result<T>) -> Result<Option<T>> {
    (reply != Value::Null).then(|| parse(reply)).transpose()
}

fn parse_transaction(reply: Value) -> Result<FeedTransaction> {
    let [lsn, unix_time_us, id, changes, is_complete] = reply.into_tuple()?;
    let changes = changes.into_array()?.into_iter().map(parse_change);
    Ok(FeedTransaction {
        lsn: lsn.into_u64()?,
        time: SystemTime::UNIX_EPOCH + Duration::from_micros(unix_time_us.into_u64()?),
        id: parse_optional(id, Value::into_bytes)?,
        changes: changes.collect::<Result<_>>()?,
        is_complete: is_complete.into_u64()? != 0,
    })
}

fn parse_assignments(reply: Value) -> Result<Vec<(Bytes, Option<Bytes>)>> {
    reply
        .into_pairs()?
        .map(|(name, value)| {
            Ok((
                name.into_bytes()?,
                parse_optional(value, Value::into_bytes)?,
            ))
        })
        .collect()
}

fn parse_change(reply: Value) -> Result<Change> {
    let mut fields = reply.into_array()?.into_iter();
    let mut take_field =
        || (fields.next()).ok_or_else(|| Error::Protocol("a change lacks a field".into()));
    let (kind, table) = (take_field()?.into_bytes()?, take_field()?);
    Ok(match &*kind {
        b"put" => Change::Put {
            table: table.into_string()?,
            row: Row::from_reply(Value::Array(fields.collect()))?,
        },
        b"put_if_absent" => Change::PutIfAbsent {
            table: table.into_string()?,
            row: Row::from_reply(Value::Array(fields.collect()))?,
        },
        b"merge" => Change::Merge {
            table: table.into_string()?,
            key: take_field()?.into_bytes()?,
            version: take_field()?.into_u64()?,
            columns: parse_assignments(take_field()?)?,
        },
        b"delete" => Change::Delete {
            table: table.into_string()?,
            key: take_field()?.into_bytes()?,
        },
        b"delete_range" => Change::DeleteRange {
            table: table.into_string()?,
            from: take_field()?.into_bytes()?,
            before: take_field()?.into_bytes()?,
        },
        b"create_table" => Change::CreateTable {
            table: TableDefinition::from_reply(Value::Array(vec![table, take_field()?]))?,
            key_prefix_length: parse_optional(take_field()?, Value::into_u64)?,
        },
        b"add_column" => Change::AddColumn {
            table: table.into_string()?,
            column: take_field()?.into_string()?,
            column_type: parse_column_type(take_field()?)?,
        },
        b"expire" => Change::Expire {
            table: table.into_string()?,
            before_lsn: take_field()?.into_u64()?,
        },
        b"drop_table" => Change::DropTable {
            table: table.into_string()?,
        },
        _ => return Err(Error::Protocol(format!("unknown change {kind:?}"))),
    })
}
