//! Commands that read the state.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::task::spawn_blocking;
use tokio::time::timeout;
use waybill_engine::{Database, View, compute_digest, convert_storage_error};
use waybill_protocol::{
    Arguments, Error, ErrorCode, OwnedArguments, ProtocolVersion, ReadOptions, ReplyWriter,
};
use waybill_vfs::CacheMisses;

use super::feed::write_column_definition;
use super::{Failure, Session};
use crate::budget::Reservation;
use crate::context::ServerContext;
use crate::counters;
use crate::read::{try_write_read_reply, write_read_reply};
use crate::reply_queue::DeferredReply;

/// How long `DB.DIGEST AT` waits for its LSN.
const DIGEST_LSN_TIMEOUT: Duration = Duration::from_secs(60);
const TYPICAL_REPLY_BYTES: usize = 2048;

impl Session<'_> {
    pub(super) async fn read(
        &mut self,
        options: ReadOptions,
        queries: Arguments<'_>,
    ) -> Result<(), Failure> {
        counters::record_read();
        self.wait_for_writes().await?;
        if options.min_lsn > 0 || options.max_lag.is_some() || options.snapshot_id.is_some() {
            let view = Box::pin(self.get_view(options)).await?;
            self.read_from_view(&view, queries);
            return Ok(());
        }
        let view = match &self.readable {
            Some(database) => database.load_view(),
            None => self
                .readable
                .insert(self.context.get_readable()?)
                .load_view(),
        };
        self.read_from_view(&view, queries);
        Ok(())
    }

    /// Answers from memory if that is quick, and otherwise from a task.
    fn read_from_view(&mut self, view: &Arc<View>, queries: Arguments<'_>) {
        let mut misses = CacheMisses::default();
        let mut writer = self.get_writer();
        if misses.run_attempt(|| try_write_read_reply(view, queries.clone(), &mut writer)) {
            return;
        }
        let replies = &mut self.transport.replies;
        replies.push_read(tokio::spawn(complete_read(
            self.context.clone(),
            view.clone(),
            OwnedArguments::from(&queries),
            replies.version,
            misses,
        )));
    }

    /// Waits for the connection's earlier writes, and returns the database if it serves reads.
    pub(super) async fn get_database(&mut self) -> Result<Arc<Database>, Failure> {
        self.wait_for_writes().await?;
        Ok(self.context.get_readable()?)
    }

    /// Returns the view that satisfies `options`.
    async fn get_view(&mut self, options: ReadOptions) -> Result<Arc<View>, Failure> {
        let ReadOptions {
            min_lsn, max_lag, ..
        } = options;
        let database = self.get_database().await?;
        let snapshot = options
            .snapshot_id
            .map(|id| self.context.snapshots.get_view(id, &database))
            .transpose()?;
        if let Some(lsn) = snapshot
            .as_ref()
            .map(|view| view.get_lsn())
            .filter(|&lsn| lsn < min_lsn)
        {
            return Err(Error::invalid(format_args!(
                "MINLSN is {min_lsn}, but the snapshot is at LSN {lsn}"
            ))
            .into());
        }
        if database.get_applied_lsn() < min_lsn {
            let mut applied_lsn = database.subscribe_applied();
            let is_applied = async { applied_lsn.wait_for(|&lsn| lsn >= min_lsn).await.is_ok() };
            if self
                .transport
                .wait_for(timeout(options.timeout, is_applied))
                .await?
                != Ok(true)
            {
                return Err(reject_unreached_lsn(&database, min_lsn, options.timeout).into());
            }
        }
        if min_lsn > 0 {
            database.check_lsn_is_in_history(min_lsn)?;
        }
        if let Some(max_lag) = max_lag
            && let lag = self.context.node.get_lag()
            && lag > max_lag
        {
            let message = format_args!(
                "the lag is {} ms, above MAXLAG {}",
                lag.as_millis(),
                max_lag.as_millis()
            );
            return Err(Error::new(ErrorCode::TryAgain, message).into());
        }
        Ok(snapshot.unwrap_or_else(|| database.get_view()))
    }

    pub(super) async fn open_snapshot(&mut self, options: ReadOptions) -> Result<(), Failure> {
        let database = self.get_database().await?;
        let view = self.get_view(options).await?;
        let lsn = view.get_lsn();
        let snapshot_id = self.context.snapshots.open(view, &database)?;
        let mut writer = self.get_writer();
        writer.begin_array(2);
        writer.write_integer(lsn);
        writer.write_integer(snapshot_id);
        Ok(())
    }

    pub(super) async fn list_tables(&mut self) -> Result<(), Failure> {
        let view = self.get_database().await?.get_view();
        let tables = view.get_schema().list_tables();
        let mut writer = self.get_writer();
        writer.begin_array(2);
        writer.write_integer(view.get_lsn());
        writer.begin_array(tables.len());
        for table in tables {
            writer.begin_array(2);
            writer.write_bytes(table.definition.name.as_bytes());
            writer.begin_map(table.definition.columns.len());
            for column in &table.definition.columns {
                write_column_definition(&mut writer, column);
            }
        }
        Ok(())
    }

    pub(super) async fn compute_digest(&mut self, at_lsn: Option<u64>) -> Result<(), Failure> {
        let database = self.get_database().await?;
        let view = match at_lsn {
            None => database.get_view(),
            Some(lsn) => match self
                .transport
                .wait_for(timeout(DIGEST_LSN_TIMEOUT, database.request_view(lsn)?))
                .await?
            {
                Ok(Ok(view)) => view,
                _ => return Err(reject_unreached_lsn(&database, lsn, DIGEST_LSN_TIMEOUT).into()),
            },
        };
        let lsn = view.get_lsn();
        let permit = self
            .transport
            .wait_for(self.context.digest_permits.clone().acquire_owned())
            .await?;
        let task = spawn_blocking(move || (compute_digest(&view), permit).0);
        let digest = self
            .transport
            .wait_for(task)
            .await?
            .map_err(io::Error::from)?;
        let digest = digest.map_err(|error| convert_storage_error(&error))?;
        let mut writer = self.get_writer();
        writer.begin_array(2);
        writer.write_integer(lsn);
        writer.write_bytes(format!("{digest:032x}").as_bytes());
        Ok(())
    }

    pub(super) async fn take_checkpoint(&mut self) -> Result<(), Failure> {
        let database = self.get_database().await?;
        let lsn = self
            .transport
            .wait_for(database.request_checkpoint())
            .await?;
        let lsn = lsn.map_err(|error| convert_storage_error(&error))?;
        self.get_writer().write_integer(lsn);
        Ok(())
    }
}

/// Returns the reply to a read whose first attempt has ended with `misses`.
async fn complete_read(
    context: Arc<ServerContext>,
    view: Arc<View>,
    queries: OwnedArguments,
    version: ProtocolVersion,
    misses: CacheMisses,
) -> DeferredReply {
    let mut reservation = Reservation::new(context.budget.clone());
    let mut output = Vec::with_capacity(TYPICAL_REPLY_BYTES);
    let attempt = || {
        let mut writer = ReplyWriter::new(&mut output, version);
        try_write_read_reply(&view, queries.get_arguments(), &mut writer)
    };
    if context.cold_reader.repeat_attempt(misses, attempt).await {
        reservation.resize(output.len());
        return (output, reservation);
    }
    let task = spawn_blocking(move || {
        let output = write_read_reply(&view, queries.get_arguments(), version, &mut reservation);
        (output, reservation)
    });
    task.await.expect("a read has panicked")
}

fn reject_unreached_lsn(database: &Database, lsn: u64, timeout: Duration) -> Error {
    let message = format_args!(
        "LSN {lsn} was not reached within {} ms; this node is at LSN {}",
        timeout.as_millis(),
        database.get_applied_lsn()
    );
    Error::new(ErrorCode::TryAgain, message)
}
