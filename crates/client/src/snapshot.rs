//! Many reads of one state, such as the pages of a long scan.

use bytes::Bytes;

use crate::router::{NodeIndex, ReadPolicy};
use crate::{
    Client, Command, Error, FromRow, Lsn, Query, ReadReply, Result, Scan, TableDefinition,
};

const REPLY_LIMIT_MESSAGE: &str = "the reply exceeds";

/// One state of the database, pinned on one node.
///
/// It survives a lost connection, but no other node has it. The node releases it on
/// [`Snapshot::close`], at a restart, or when it has been idle for too long.
#[derive(Debug)]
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
        let arguments = Command::default();
        let policy = ReadPolicy {
            needs_current_node: true,
            ..ReadPolicy::default()
        };
        let (reply, node) = self
            .execute_in_session("SNAPSHOT.OPEN", &arguments, policy)
            .await?;
        let [lsn, id] = reply.into_tuple()?;
        Ok(Snapshot {
            client: self.clone(),
            node,
            id: id.into_bytes()?,
            lsn: self.observe_lsn_reply(lsn)?,
        })
    }
}

impl Snapshot {
    /// Returns the commit whose state the snapshot holds.
    pub fn get_lsn(&self) -> Lsn {
        self.lsn
    }

    /// Runs `queries` on the snapshot.
    pub async fn read(&self, queries: &[Query]) -> Result<ReadReply> {
        let mut command = Command::new("READ");
        command.add("SNAPSHOT").add(&self.id).add_queries(queries);
        let router = self.client.get_router();
        ReadReply::parse(router.execute_on_node(self.node, &command).await?, queries)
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
    /// one would exceed the size limit of a reply.
    pub async fn next_page<T: FromRow>(&mut self) -> Result<Option<Vec<T>>> {
        let Some(scan) = &mut self.remainder else {
            return Ok(None);
        };
        let mut reply = loop {
            match self.snapshot.read(&[Query::scan(scan)]).await {
                Err(Error::Server(error))
                    if scan.limit > 1 && error.message.contains(REPLY_LIMIT_MESSAGE) =>
                {
                    scan.limit = scan.limit.div_ceil(4);
                }
                result => break result?,
            }
        };
        let rows = &reply.results[0];
        let last_row = rows.last().filter(|_| rows.len() == scan.limit);
        let remainder = last_row.map(|row| scan.clone().continue_after(&row.key));
        let page = reply.take_rows(0)?;
        self.remainder = remainder;
        Ok((!page.is_empty()).then_some(page))
    }
}
