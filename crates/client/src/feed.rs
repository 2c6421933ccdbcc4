//! The change feed: committed transactions, in order.

use std::time::{Duration, SystemTime};

use bytes::Bytes;
use tokio::time::Instant;
use waybill_protocol::split_epoch_id;

use crate::decoder::Decoder;
use crate::router::{NodeIndex, ReadPolicy};
use crate::schema::parse_column_type;
use crate::{Client, ColumnType, Command, Error, Lsn, Result, Row, TableDefinition};

/// The server also limits the bytes of a page.
const CHANGE_LIMIT: u32 = 10_000;
/// A waiting request looks like one on a frozen or isolated node, so a long wait takes several.
const MAX_WAIT_PER_REQUEST: Duration = Duration::from_millis(250);
/// An answer after this many lateness thresholds of its node, which allow for opening a connection,
/// does not show where the log ended when `NOW` was first requested.
const START_DELAY_FACTOR: u32 = 5;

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
    /// Sets those columns of `row` that are null, and its version. A row that is absent or has none stays as it is.
    Fill { table: String, row: Row },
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
    /// Renames a column. Later changes have the new name.
    RenameColumn {
        table: String,
        column: String,
        new_name: String,
    },
    /// Drops a column with its values.
    DropColumn { table: String, column: String },
    /// Changes nothing, and gives the types of the rows that follow. See [`ChangeFeed::with_types`].
    Types { table: TableDefinition },
    /// Drops a table with its rows.
    DropTable { table: String },
    /// The rows with a version below `before_lsn` were deleted.
    Expire { table: String, before_lsn: Lsn },
}

impl Change {
    /// Returns the name of the table that the change affects.
    pub fn get_table(&self) -> &str {
        match self {
            Self::CreateTable { table, .. } | Self::Types { table } => &table.name,
            Self::Put { table, .. }
            | Self::Merge { table, .. }
            | Self::PutIfAbsent { table, .. }
            | Self::Fill { table, .. }
            | Self::Delete { table, .. }
            | Self::DeleteRange { table, .. }
            | Self::AddColumn { table, .. }
            | Self::RenameColumn { table, .. }
            | Self::DropColumn { table, .. }
            | Self::DropTable { table }
            | Self::Expire { table, .. } => table,
        }
    }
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
    /// The named user that has sent the commit, or `None` for a role.
    pub user: Option<String>,
}

/// A page of the change feed, as the node has encoded it.
#[derive(Clone, Debug)]
pub struct FeedPage {
    transactions: Bytes,
    transaction_count: usize,
}

impl FeedPage {
    /// Returns the cursor after the page in `reply`, which answers `FEED.READ ... USERS`, and that page.
    pub fn split_reply(reply: &Bytes) -> Result<(String, Self)> {
        let mut decoder = Decoder::new(reply);
        decoder.begin_tuple(2)?;
        let cursor = decoder.read_string()?;
        let transaction_count = decoder.begin_array()?;
        let transactions = decoder.into_unread();
        Ok((
            cursor,
            Self {
                transactions,
                transaction_count,
            },
        ))
    }

    /// Decodes one transaction at a time. Items after an error are meaningless.
    pub fn decode_transactions(&self) -> impl Iterator<Item = Result<FeedTransaction>> {
        let mut decoder = Decoder::new(&self.transactions);
        (0..self.transaction_count).map(move |_| decode_transaction(&mut decoder))
    }
}

/// A reader of the change feed. It continues on another node when one fails.
#[derive(Debug)]
pub struct ChangeFeed {
    client: Client,
    cursor: String,
    /// The arguments of each request that select and describe changes.
    options: Command,
    /// The time of the first request for `NOW`, and the highest LSN that was known then.
    start: Option<(Instant, Option<Lsn>)>,
}

impl Client {
    /// Returns the feed after `cursor`: an LSN, a result of [`ChangeFeed::get_cursor`], or `NOW`.
    /// It has connections of its own, so that its waits delay no other request. Later reads of this
    /// session reflect what the feed has delivered.
    ///
    /// This call sends nothing, so `NOW` is a point within the first successful
    /// [`ChangeFeed::read_page`]. If no node answers that promptly, the feed starts earlier, at the
    /// highest LSN that the client knew. [`Self::open_feed_from_now`] fixes the start at once.
    pub fn open_feed(&self, cursor: impl ToString) -> ChangeFeed {
        ChangeFeed {
            client: self.clone_without_connections(),
            start: None,
            cursor: cursor.to_string(),
            options: Command::default(),
        }
    }

    /// As [`Self::open_feed`], for a feed that has every commit which is sent after this call
    /// returns. It needs a node that is not isolated, whose lag can add some earlier commits.
    pub async fn open_feed_from_now(&self) -> Result<ChangeFeed> {
        let mut feed = self.open_feed("NOW");
        let known_lsn = self.get_router().get_highest_lsn();
        let (end_lsn, _) = feed.fetch_end_lsn().await?;
        feed.cursor = end_lsn.max(known_lsn.unwrap_or(0)).to_string();
        feed.resolve_epoch().await?;
        Ok(feed)
    }
}

impl ChangeFeed {
    /// Limits the feed to `table` and those of other such calls. The node skips all other changes,
    /// and the transactions that have only those.
    pub fn with_table(self, table: &str) -> Self {
        self.with_prefix(table, "")
    }

    /// As [`Self::with_table`], for the rows whose key starts with `prefix`. The feed also has the
    /// table's schema changes and expiries, and each whole range delete that covers such a key.
    pub fn with_prefix(mut self, table: &str, prefix: impl AsRef<[u8]>) -> Self {
        self.options
            .add("TABLE")
            .add(table)
            .add("PREFIX")
            .add(prefix);
        self
    }

    /// Makes a [`Change::Types`] precede the rows of each table on a page, and after a schema change.
    pub fn with_types(mut self) -> Self {
        self.options.add("TYPES");
        self
    }

    /// Returns the position after the last page. Store it together with the effects of that page. It
    /// names the epoch of its LSN, so a database that lacks the preceding commits refuses it.
    pub fn get_cursor(&self) -> &str {
        &self.cursor
    }

    /// Returns the LSN through which the feed has delivered all commits, or `None` inside a
    /// transaction and before `NOW` is resolved.
    pub fn get_lsn(&self) -> Option<Lsn> {
        split_epoch_id(&self.cursor)?.0.parse().ok()
    }

    /// Adds the epoch to a cursor that is only an LSN, without reading a page.
    pub async fn resolve_epoch(&mut self) -> Result<()> {
        let (policy, options) = (ReadPolicy::default(), Command::default());
        self.cursor = self.request_page(policy, &options, 0).await?.0;
        Ok(())
    }

    /// Returns the next transactions. If there are none, waits for up to `timeout`, and at most for
    /// half of the client's request timeout. The page may be empty, but not merely because the node
    /// is isolated: without another node, that is [`Error::Ineligible`] after the retry timeout.
    ///
    /// The codes `TRUNCATED` and `DIVERGED` mean that the feed cannot continue.
    pub async fn read_page(&mut self, timeout: Duration) -> Result<Vec<FeedTransaction>> {
        let start = self.cursor.clone();
        let transactions = self
            .read_encoded_page(timeout)
            .await?
            .decode_transactions()
            .collect::<Result<_>>();
        transactions.inspect_err(|_| self.cursor = start)
    }

    /// As [`Self::read_page`], but leaves the decoding to the caller, which can do it on another
    /// thread while it reads the next page.
    pub async fn read_encoded_page(&mut self, timeout: Duration) -> Result<FeedPage> {
        let request_timeout = self.client.get_router().get_options().request_timeout;
        let deadline = Instant::now() + timeout.min(request_timeout / 2);
        if self.cursor.eq_ignore_ascii_case("NOW") {
            self.cursor = self.find_start_lsn().await?.to_string();
        }
        // An isolated node may serve what it has. Only its lack of further commits means nothing.
        let mut needs_current_node = false;
        loop {
            let policy = ReadPolicy {
                wait_timeout: MAX_WAIT_PER_REQUEST.min(deadline - Instant::now()),
                needs_current_node,
                ..ReadPolicy::default()
            };
            let (cursor, page, _) = self
                .request_page(policy, &self.options, CHANGE_LIMIT)
                .await?;
            let lsn = parse_cursor_lsn(&cursor)?;
            if page.transaction_count > 0 && lsn > self.client.get_session_lsn() {
                self.client.observe_lsn(lsn);
            }
            self.cursor = cursor;
            if page.transaction_count > 0 || (needs_current_node && Instant::now() >= deadline) {
                return Ok(page);
            }
            needs_current_node = true;
        }
    }

    /// Resolves `NOW`. Each attempt of a request would do that anew, and skip the commits between.
    async fn find_start_lsn(&mut self) -> Result<Lsn> {
        let get_start = || (Instant::now(), self.client.get_router().get_highest_lsn());
        let (start_time, known_lsn) = *self.start.get_or_insert_with(get_start);
        let (lsn, node) = self.fetch_end_lsn().await?;
        let max_delay = START_DELAY_FACTOR * self.client.get_router().get_lateness_threshold(node);
        Ok(match known_lsn {
            Some(known_lsn) if known_lsn > lsn || start_time.elapsed() > max_delay => known_lsn,
            _ => lsn,
        })
    }

    /// Returns the LSN to which a node that is not isolated resolves the cursor `NOW`, and that node.
    async fn fetch_end_lsn(&self) -> Result<(Lsn, NodeIndex)> {
        let policy = ReadPolicy {
            needs_current_node: true,
            ..ReadPolicy::default()
        };
        let (cursor, _, node) = self.request_page(policy, &Command::default(), 0).await?;
        Ok((parse_cursor_lsn(&cursor)?, node))
    }

    /// Returns the cursor after the next page, that page, and its node.
    async fn request_page(
        &self,
        policy: ReadPolicy,
        options: &Command,
        change_limit: u32,
    ) -> Result<(String, FeedPage, NodeIndex)> {
        let mut command = Command::new("FEED.READ").keep_reply_encoded();
        command.add(&self.cursor).append(options);
        command
            .add("EPOCH")
            .add("USERS")
            .add("LIMIT")
            .add_integer(change_limit);
        command
            .add("WAIT")
            .add_integer(policy.wait_timeout.as_millis());
        let (reply, node) = self
            .client
            .get_router()
            .execute_read(&command, policy)
            .await?;
        let (cursor, page) = FeedPage::split_reply(&reply.into_bytes()?)?;
        Ok((cursor, page, node))
    }
}

/// Returns the LSN of the commit at or inside which `cursor` is.
fn parse_cursor_lsn(cursor: &str) -> Result<Lsn> {
    let lsn = cursor
        .split(['-', '@'])
        .next()
        .and_then(|text| text.parse().ok());
    lsn.ok_or_else(|| Error::Protocol(format!("invalid feed cursor {cursor:?}")))
}

fn decode_transaction(decoder: &mut Decoder) -> Result<FeedTransaction> {
    decoder.begin_tuple(6)?;
    Ok(FeedTransaction {
        lsn: decoder.read_u64()?,
        time: SystemTime::UNIX_EPOCH + Duration::from_micros(decoder.read_u64()?),
        id: decoder.read_optional(Decoder::read_bytes)?,
        changes: decoder.read_array(decode_change)?,
        is_complete: decoder.read_u64()? != 0,
        user: decoder.read_optional(Decoder::read_string)?,
    })
}

fn decode_column_type(decoder: &mut Decoder) -> Result<ColumnType> {
    parse_column_type(decoder.read_slice()?)
}

fn decode_change(decoder: &mut Decoder) -> Result<Change> {
    let field_count = decoder.begin_array()?;
    let (kind, table) = (decoder.read_slice()?, decoder.read_string()?);
    Ok(match (kind, field_count) {
        (b"put", 5) => Change::Put {
            table,
            row: Row::decode_fields(decoder)?,
        },
        (b"put_if_absent", 5) => Change::PutIfAbsent {
            table,
            row: Row::decode_fields(decoder)?,
        },
        (b"fill", 5) => Change::Fill {
            table,
            row: Row::decode_fields(decoder)?,
        },
        (b"merge", 5) => Change::Merge {
            table,
            key: decoder.read_bytes()?,
            version: decoder.read_u64()?,
            columns: decoder.read_map(Decoder::read_bytes, |value| {
                value.read_optional(Decoder::read_bytes)
            })?,
        },
        (b"delete", 3) => Change::Delete {
            table,
            key: decoder.read_bytes()?,
        },
        (b"delete_range", 4) => Change::DeleteRange {
            table,
            from: decoder.read_bytes()?,
            before: decoder.read_bytes()?,
        },
        (b"create_table", 4) => Change::CreateTable {
            table: TableDefinition {
                name: table,
                columns: decoder.read_map(Decoder::read_string, decode_column_type)?,
            },
            key_prefix_length: decoder.read_optional(Decoder::read_u64)?,
        },
        (b"types", 3) => Change::Types {
            table: TableDefinition {
                name: table,
                columns: decoder.read_map(Decoder::read_string, decode_column_type)?,
            },
        },
        (b"add_column", 4) => Change::AddColumn {
            table,
            column: decoder.read_string()?,
            column_type: decode_column_type(decoder)?,
        },
        (b"rename_column", 4) => Change::RenameColumn {
            table,
            column: decoder.read_string()?,
            new_name: decoder.read_string()?,
        },
        (b"drop_column", 3) => Change::DropColumn {
            table,
            column: decoder.read_string()?,
        },
        (b"expire", 3) => Change::Expire {
            table,
            before_lsn: decoder.read_u64()?,
        },
        (b"drop_table", 2) => Change::DropTable { table },
        _ => {
            let kind = kind.escape_ascii();
            let message = format!("unknown change \"{kind}\" with {field_count} fields");
            return Err(Error::Protocol(message));
        }
    })
}
