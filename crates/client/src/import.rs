//! Streaming imports: one transaction of any size, sent in pipelined parts.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use tokio::time::Instant;

use crate::router::{NodeConnection, NodeIndex};
use crate::{Client, Columns, Command, Error, Lsn, PendingReply, Result, Transaction};

const PART_SIZE_BYTES: usize = 256 * 1024;
const MAX_UNACKNOWLEDGED_PARTS: usize = 32;
/// After this time, the next part waits for all acknowledgements. Otherwise a slow import would
/// detect a lost part only with a full window, when the primary may have aborted it as idle.
const FLUSH_INTERVAL: Duration = Duration::from_secs(1);

/// An open import. Its rows are invisible until [`Import::commit`], and then appear together.
///
/// It holds about 8 MiB whatever its size, and survives a lost connection. A restart of the
/// primary aborts it, which the next call reports as [`ErrorCode::Invalid`](crate::ErrorCode).
/// The primary also aborts an import that receives no part for 60 s, such as a dropped one.
/// After an error or a cancelled call, it can only be aborted.
#[derive(Debug)]
pub struct Import {
    client: Client,
    node: NodeIndex,
    /// Its own connection, so that the client's commits do not wait behind megabytes of parts.
    connection: Result<NodeConnection>,
    id: Bytes,
    /// The operations of the next part.
    part: Transaction,
    part_count: u64,
    /// Parts are kept until they are acknowledged, so that they can be resent.
    unacknowledged: VecDeque<(Command, Result<PendingReply>)>,
    /// Set while parts are being exchanged, so that it remains set if that does not complete.
    is_poisoned: bool,
    /// When all parts were last known to be acknowledged.
    flush_time: Instant,
    /// The id and the operations of a commit of this import that has not been rejected.
    sent_commit: Option<(Vec<u8>, Transaction)>,
}

impl Client {
    /// Opens an import on the primary.
    pub async fn begin_import(&self) -> Result<Import> {
        let command = Command::new("IMPORT.BEGIN");
        let outcome = self.get_router().execute_on_primary(&command).await;
        let id = outcome.result?;
        Ok(Import {
            client: self.clone(),
            node: outcome.node,
            connection: self
                .get_router()
                .open_private_connection(outcome.node)
                .await,
            id: id.into_bytes()?,
            part: Transaction::new(),
            part_count: 0,
            unacknowledged: VecDeque::new(),
            is_poisoned: false,
            flush_time: Instant::now(),
            sent_commit: None,
        })
    }
}

impl Import {
    /// Returns the id that the primary assigned.
    pub fn get_id(&self) -> &[u8] {
        &self.id
    }

    /// Returns the number of parts sent.
    pub fn get_part_count(&self) -> u64 {
        self.part_count
    }

    /// Creates or replaces a row. Keys may come in any order; the last write to a key wins.
    pub async fn put(
        &mut self,
        table: &str,
        key: impl AsRef<[u8]>,
        columns: &Columns<'_>,
    ) -> Result<()> {
        self.part.put(table, key, columns);
        self.send_full_part().await
    }

    /// As [`Transaction::merge`], on the row as it is when the import commits.
    pub async fn merge(
        &mut self,
        table: &str,
        key: impl AsRef<[u8]>,
        columns: &Columns<'_>,
        null_columns: &[&str],
    ) -> Result<()> {
        self.part.merge(table, key, columns, null_columns);
        self.send_full_part().await
    }

    /// As [`Transaction::fill`], on the row as it is when the import commits.
    pub async fn fill(
        &mut self,
        table: &str,
        key: impl AsRef<[u8]>,
        columns: &Columns<'_>,
    ) -> Result<()> {
        self.part.fill(table, key, columns);
        self.send_full_part().await
    }

    /// Creates a row. The commit conflicts if the row exists when it is sent, or is written before then.
    pub async fn insert(
        &mut self,
        table: &str,
        key: impl AsRef<[u8]>,
        columns: &Columns<'_>,
    ) -> Result<()> {
        self.part.insert(table, key, columns);
        self.send_full_part().await
    }

    /// Creates a row unless it exists when the import commits.
    pub async fn put_if_absent(
        &mut self,
        table: &str,
        key: impl AsRef<[u8]>,
        columns: &Columns<'_>,
    ) -> Result<()> {
        self.part.put_if_absent(table, key, columns);
        self.send_full_part().await
    }

    /// Deletes a row if it exists.
    pub async fn delete(&mut self, table: &str, key: impl AsRef<[u8]>) -> Result<()> {
        self.part.delete(table, key);
        self.send_full_part().await
    }

    /// Adds rows that were encoded elsewhere, such as on another thread. `operations` may hold
    /// only what the methods above add, [`Transaction::check_version`] and [`Transaction::keep_newer`].
    pub async fn append(&mut self, operations: &Transaction) -> Result<()> {
        self.part.append(operations);
        self.send_full_part().await
    }

    /// Sends the buffered rows and waits until the primary has accepted all parts.
    pub async fn flush(&mut self) -> Result<()> {
        self.exchange_parts(0, false).await
    }

    /// As [`Self::flush`], but sends a part even without buffered rows, which restarts the primary's
    /// idle timeout.
    pub async fn send_keepalive(&mut self) -> Result<()> {
        self.exchange_parts(0, true).await
    }

    /// Publishes all rows, and returns the LSN of the commit when it is durable. After an unknown
    /// outcome of [`Self::commit_with`], it repeats that call, with its id and its operations.
    pub async fn commit(mut self) -> Result<Lsn> {
        self.flush().await?;
        self.send_commit().await
    }

    /// As [`Self::commit`], under the caller's id and in one transaction with `operations`, which
    /// see the imported rows. After a conflict the import remains open, for a commit under a new id.
    pub async fn commit_with(
        &mut self,
        commit_id: impl AsRef<[u8]>,
        operations: &Transaction,
    ) -> Result<Lsn> {
        self.flush().await?;
        self.sent_commit = Some((commit_id.as_ref().to_vec(), operations.clone()));
        let result = self.send_commit().await;
        if result.as_ref().is_err_and(|error| !error.is_ambiguous()) {
            self.sent_commit = None;
        }
        result
    }

    async fn send_commit(&self) -> Result<Lsn> {
        let mut command = Command::new("IMPORT");
        command.add(&self.id).add_integer(self.part_count);
        let mut commit_id = None;
        if let Some((sent_id, operations)) = &self.sent_commit {
            commit_id = Some(sent_id.as_slice());
            command.append(&operations.operations);
        }
        (self.client.execute_commit("COMMIT", commit_id, &command)).await
    }

    /// Discards all rows.
    pub async fn abort(self) -> Result<()> {
        let mut command = Command::new("IMPORT.ABORT");
        let reply = self.client.execute_on_primary(command.add(&self.id)).await;
        reply.map(drop)
    }

    async fn send_full_part(&mut self) -> Result<()> {
        if self.part.get_length() < PART_SIZE_BYTES && !self.is_poisoned {
            return Ok(());
        }
        if self.flush_time.elapsed() >= FLUSH_INTERVAL {
            return self.flush().await;
        }
        self.exchange_parts(MAX_UNACKNOWLEDGED_PARTS, false).await
    }

    /// Sends the buffered rows, then waits until at most `max_unacknowledged` parts remain.
    async fn exchange_parts(
        &mut self,
        max_unacknowledged: usize,
        sends_empty_part: bool,
    ) -> Result<()> {
        if std::mem::replace(&mut self.is_poisoned, true) {
            let reason = "an earlier call on this import failed or was cancelled";
            return Err(Error::InvalidArgument(reason));
        }
        if sends_empty_part || self.part.get_operation_count() > 0 {
            let mut command = Command::new("IMPORT.PART");
            command.add(&self.id).add_integer(self.part_count);
            command.append(&self.part.operations);
            self.part.clear();
            self.part_count += 1;
            self.send_part(command).await;
            // Lets the connection's task write the part while the caller builds the next one.
            tokio::task::yield_now().await;
        }
        while self.unacknowledged.len() > max_unacknowledged {
            self.wait_for_oldest_part().await?;
        }
        if self.unacknowledged.is_empty() {
            self.flush_time = Instant::now();
        }
        self.is_poisoned = false;
        Ok(())
    }

    async fn send_part(&mut self, command: Command) {
        let send = async {
            let open = self.connection.as_ref().map_err(Error::clone)?;
            let reply = open.connection.send_command(&command);
            (self.client.get_router())
                .wait_for_primary_reply(self.node, open, reply)
                .await
        };
        let reply = send.await;
        self.unacknowledged.push_back((command, reply));
    }

    async fn wait_for_oldest_part(&mut self) -> Result<()> {
        let Some((command, reply)) = self.unacknowledged.pop_front() else {
            return Ok(());
        };
        let router = self.client.get_router();
        let reply = async {
            let connection = self.connection.as_ref().map_err(Error::clone)?;
            router
                .wait_for_primary_reply(self.node, connection, reply?)
                .await
        };
        match reply.await {
            Err(error) if error.is_transient() => {}
            result => return result.map(drop),
        }
        // The primary ignores a part that it already has, and has refused those behind a gap.
        let outcome = router.execute_on_primary(&command).await;
        outcome.result?;
        self.node = outcome.node;
        self.connection = router.open_private_connection(self.node).await;
        for (command, _) in std::mem::take(&mut self.unacknowledged) {
            self.send_part(command).await;
        }
        Ok(())
    }
}
