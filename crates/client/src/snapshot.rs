//! Many reads of one state, such as the pages of a long scan.

use bytes::Bytes;

use crate::decoder::Decoder;
use crate::router::{NodeIndex, ReadPolicy};
use crate::{
    Client, Command, Error, FromRow, Lsn, Query, ReadReply, Result, Row, RowRef, Scan,
    TableDefinition, TableSchema,
};

/// One state of the database, pinned on one node.
///
/// It survives a lost connection, but no other node has it. The node releases it on
/// [`Snapshot::close`], at a restart, or when it has been idle for too long. Closing a clone closes all.
#[derive(Clone, Debug)]
pub struct Snapshot {
    client: Client,
    node: NodeIndex,
    id: Bytes,
    lsn: Lsn,
}

impl Client {
    /// Pins a state that reflects everything that this session has seen, on a node that is not
    /// isolated. See [`ClientOptions::max_lag`](crate::ClientOptions::max_lag).
    pub async fn open_snapshot(&self) -> Result<Snapshot> {
        let (arguments, min_lsn) = (Command::default(), self.get_session_lsn());
        let policy = ReadPolicy {
            needs_current_node: true,
            ..ReadPolicy::default()
        };
        let (reply, node) = self
            .execute_in_session(Command::new("SNAPSHOT.OPEN"), &arguments, policy)
            .await?;
        let [lsn, id] = reply.into_tuple()?;
        let lsn = lsn.into_u64()?;
        self.observe_read_lsn(lsn, min_lsn);
        Ok(Snapshot {
            client: self.clone(),
            node,
            id: id.into_bytes()?,
            lsn,
        })
    }
}

impl Snapshot {
    /// Returns the commit whose state the snapshot holds.
    pub fn get_lsn(&self) -> Lsn {
        self.lsn
    }

    /// Returns the same snapshot with its own connection, so that the node executes its reads in parallel
    /// with those of this one.
    pub fn clone_without_connections(&self) -> Self {
        Self {
            client: self.client.clone_without_connections(),
            ..self.clone()
        }
    }

    /// Returns the next few ascending keys above `after` that start with `prefix`, and divide `table` into
    /// ranges of a few MiB. Returns none at the end.
    pub async fn list_split_keys(
        &self,
        table: &str,
        prefix: &[u8],
        after: &[u8],
    ) -> Result<Vec<Bytes>> {
        let mut command = Command::new("SNAPSHOT.SPLIT");
        command.add(&self.id).add(table);
        command.add("PREFIX").add(prefix).add("AFTER").add(after);
        let reply = self
            .client
            .get_router()
            .execute_on_node(self.node, &command);
        (reply.await?.into_array()?.into_iter())
            .map(|key| key.into_bytes())
            .collect()
    }

    /// Runs `queries` on the snapshot.
    pub async fn read(&self, queries: &[Query]) -> Result<ReadReply> {
        ReadReply::decode(&self.read_encoded(queries, false).await?, queries)
    }

    async fn read_encoded(&self, queries: &[Query], is_reducible: bool) -> Result<Bytes> {
        let mut command = Command::new("READ").keep_reply_encoded();
        command.is_reducible = is_reducible;
        command.add("SNAPSHOT").add(&self.id).add_queries(queries);
        let router = self.client.get_router();
        (router.execute_on_node(self.node, &command).await?).into_bytes()
    }

    /// Returns the tables that the snapshot's node has now, which needs no primary.
    pub async fn list_tables(&self) -> Result<Vec<TableDefinition>> {
        let command = Command::new("TABLE.LIST");
        let reply = self
            .client
            .get_router()
            .execute_on_node(self.node, &command);
        self.client.observe_table_list(reply.await?)
    }

    /// Returns the columns that `table` has in the snapshot.
    pub async fn get_schema(&self, table: &str) -> Result<TableSchema> {
        let mut command = Command::new("READ");
        command
            .add("SNAPSHOT")
            .add(&self.id)
            .add("SCHEMA")
            .add(table);
        let router = self.client.get_router();
        TableSchema::from_reply(table, router.execute_on_node(self.node, &command).await?)
    }

    /// Returns all rows in the range of `scan`, in pages of at most its limit.
    pub fn scan_pages(&self, scan: Scan) -> PagedScan<'_> {
        PagedScan {
            snapshot: self,
            remainder: Some(scan),
        }
    }

    /// Releases the snapshot.
    pub async fn close(self) -> Result<()> {
        let mut command = Command::new("SNAPSHOT.CLOSE");
        let router = self.client.get_router();
        let reply = router.execute_once(self.node, command.add(&self.id));
        reply.await.map(drop)
    }
}

/// A scan in progress on a [`Snapshot`].
#[derive(Debug)]
pub struct PagedScan<'a> {
    snapshot: &'a Snapshot,
    /// The part of the range that has not been returned, or `None` at its end.
    remainder: Option<Scan>,
}

impl PagedScan<'_> {
    /// Returns the next non-empty page, or `None` at the end of the range. Pages become shorter if
    /// one would exceed the size limit of a reply or the node's free memory.
    pub async fn next_page<T: FromRow>(&mut self) -> Result<Option<Vec<T>>> {
        let start = self.remainder.clone();
        let page = self.next_encoded_page().await?;
        let rows = page.map(|page| page.decode_rows()).transpose();
        // A caller that continues after a failed conversion must not skip the page.
        rows.inspect_err(|_| self.remainder = start)
    }

    /// As [`Self::next_page`], but leaves the decoding to the caller, which can do it on another
    /// thread and without an allocation per row.
    pub async fn next_encoded_page(&mut self) -> Result<Option<RowPage>> {
        let Some(scan) = &mut self.remainder else {
            return Ok(None);
        };
        let reply = loop {
            let (queries, is_reducible) = ([Query::scan(scan)], scan.limit > 1);
            match self.snapshot.read_encoded(&queries, is_reducible).await {
                Err(error) if is_reducible && error.is_reply_too_large() => {
                    scan.limit = scan.limit.div_ceil(4);
                }
                result => break result?,
            }
        };
        let (row_count, mut decoder) = begin_rows(&reply)?;
        self.remainder = if row_count == scan.limit && row_count > 0 {
            decoder.skip_elements(row_count - 1)?;
            Some(scan.clone().continue_after(&Row::decode(&mut decoder)?.key))
        } else {
            None
        };
        Ok((row_count > 0).then_some(RowPage { reply, row_count }))
    }

    /// Sets the maximum number of rows of the following pages.
    pub fn set_limit(&mut self, limit: usize) {
        if let Some(scan) = &mut self.remainder {
            scan.limit = limit;
        }
    }
}

/// A page of a scan, as the node has encoded it.
#[derive(Clone, Debug)]
pub struct RowPage {
    reply: Bytes,
    row_count: usize,
}

impl RowPage {
    /// Returns the number of rows.
    pub fn get_row_count(&self) -> usize {
        self.row_count
    }

    /// Returns the encoded size in bytes.
    pub fn get_length(&self) -> usize {
        self.reply.len()
    }

    /// Calls `visit_row` with each row, until it fails.
    pub fn visit_rows<'a, E: From<Error>>(
        &'a self,
        mut visit_row: impl FnMut(&RowRef<'a>) -> Result<(), E>,
    ) -> Result<(), E> {
        let (row_count, mut decoder) = begin_rows(&self.reply)?;
        let mut row = RowRef::default();
        for _ in 0..row_count {
            row.decode_next(&mut decoder)?;
            visit_row(&row)?;
        }
        Ok(())
    }

    fn decode_rows<T: FromRow>(&self) -> Result<Vec<T>> {
        let (row_count, mut decoder) = begin_rows(&self.reply)?;
        decoder.read_items(row_count, |decoder| T::from_row(Row::decode(decoder)?))
    }
}

/// Returns the number of rows in the `reply` to one scan, and a decoder at the first one.
fn begin_rows(reply: &Bytes) -> Result<(usize, Decoder<'_>)> {
    let (_, mut decoder) = ReadReply::decode_header(reply, 1)?;
    Ok((decoder.begin_array()?, decoder))
}
