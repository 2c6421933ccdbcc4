//! Commands that read the state.

use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, mem};

use tokio::task::yield_now;
use tokio::time::timeout;
use waybill_engine::{Database, View, compute_cancellable_digest, convert_storage_error};
use waybill_protocol::{
    Arguments, Error, ErrorCode, OwnedArguments, ReadOptions, ReplyWriter, Right,
};

use super::waits::run_with_check;
use super::{Failure, Session};
use crate::budget::SMALL_BUFFER_BYTES;
use crate::counters;
use crate::fair_share::MAX_POLL_DURATION;
use crate::io_threads::run_cancellable;
use crate::read::{DeferredRead, FirstAttempts, MAX_INLINE_REPLY_BYTES, write_column_types};
use crate::slow_log::describe_request;
use crate::table_sizes::list_table_sizes;
use crate::transport::Transport;

/// Pipelined reads are collected until they reach either of these, and then run interleaved.
const MAX_BATCH_READ_COUNT: usize = 16;
const MAX_BATCH_ARGUMENT_COUNT: usize = 256;

impl Session<'_> {
    pub(super) async fn read(
        &mut self,
        options: ReadOptions,
        queries: Arguments<'_>,
    ) -> Result<(), Failure> {
        counters::record_read();
        self.transport.read_backlog.admit_read()?;
        let may_be_stale =
            options.min_lsn == 0 && !options.is_latest && options.snapshot_id.is_none();
        if may_be_stale && !self.has_committed {
            self.context.read_shedding.admit_read()?;
        }
        self.wait_for_confirmed_writes().await?;
        if options.min_lsn > 0
            || options.is_latest
            || options.max_lag.is_some()
            || options.snapshot_id.is_some()
            || (self.access.is_some() && !self.authorize_read(queries.clone(), None)?)
        {
            self.answer_reads().await?;
            self.transport.wait_until(Transport::has_capacity).await?;
            let view = Box::pin(self.get_view(options)).await?;
            if self.access.is_some() {
                self.authorize_read(queries.clone(), Some(view.get_schema()))?;
            }
            self.read_from_view(&view, &[OwnedArguments::from(&queries)]);
            return Ok(());
        }
        self.reads.push(OwnedArguments::from(&queries));
        let argument_counts = self.reads.iter().map(|read| read.get_arguments().len());
        if self.reads.len() == MAX_BATCH_READ_COUNT
            || argument_counts.sum::<usize>() >= MAX_BATCH_ARGUMENT_COUNT
        {
            self.answer_reads().await?;
        }
        Ok(())
    }

    /// Queues the replies to the reads that are parsed so far.
    #[inline]
    pub(super) async fn answer_reads(&mut self) -> io::Result<()> {
        if !self.reads.is_empty() {
            self.wait_for_acknowledged_commits().await?;
            self.answer_first_reads(self.reads.len());
        }
        while !self.reads.is_empty() {
            self.transport.wait_for(yield_now()).await?;
            self.transport.wait_until(Transport::has_capacity).await?;
            self.answer_first_reads(1);
        }
        Ok(())
    }

    /// Queues the replies to at least one and at most `max_count` of the parsed reads.
    fn answer_first_reads(&mut self, max_count: usize) {
        let mut reads = mem::take(&mut self.reads);
        let view = self
            .context
            .get_readable()
            .map(|database| database.load_view());
        let answered_count = match view {
            Ok(view) => self.read_from_view(&view, &reads[..max_count]),
            Err(error) => {
                (0..max_count).for_each(|_| counters::write_error(&mut self.get_writer(), &error));
                max_count
            }
        };
        reads.drain(..answered_count);
        self.reads = reads;
    }

    /// Answers each read from memory if that is quick, and otherwise from a task. Stops early if the
    /// connection has to wait or to yield. Returns the number of reads that it has answered.
    fn read_from_view(&mut self, view: &Arc<View>, reads: &[OwnedArguments]) -> usize {
        let version = self.transport.replies.version;
        let max_backlog_bytes = self.transport.replies.get_backlog_bytes() + MAX_INLINE_REPLY_BYTES;
        let max_reply_bytes = if self.transport.is_memory_low() {
            SMALL_BUFFER_BYTES
        } else {
            MAX_INLINE_REPLY_BYTES
        };
        let start_time = Instant::now();
        let mut answered_count = 0;
        let mut inline_count = 0;
        let mut attempts = FirstAttempts::start(view, reads, version);
        let mut reply_time = Instant::now();
        // The lookups are interleaved, so their time counts for each read.
        let lookup_duration = reply_time - start_time;
        for read in reads {
            let result = attempts.write_next_reply(&mut self.get_writer(), max_reply_bytes);
            let previous_time = mem::replace(&mut reply_time, Instant::now());
            match result {
                Ok(()) => {
                    inline_count += 1;
                    let duration = lookup_duration + (reply_time - previous_time);
                    let describe = || describe_request("READ", read.get_arguments());
                    self.context
                        .slow_log
                        .record_request(&self.slot.client, duration, describe);
                }
                Err(misses) => {
                    let read = DeferredRead {
                        view: view.clone(),
                        queries: OwnedArguments::from(&read.get_arguments()),
                        version,
                        start_time,
                    };
                    let reservation = self.transport.replies.create_reservation();
                    match read.spawn_task(self.context, &self.slot.client, misses, reservation) {
                        Ok(task) => self.transport.replies.push_read(task),
                        Err(error) => counters::write_error(&mut self.get_writer(), &error),
                    }
                }
            }
            answered_count += 1;
            if !self.transport.has_capacity()
                || self.transport.replies.get_backlog_bytes() > max_backlog_bytes
                || (self.user.is_some() && reply_time - start_time > MAX_POLL_DURATION)
            {
                break;
            }
        }
        counters::record_read_latency(inline_count, reply_time - start_time);
        answered_count
    }

    /// Waits for the connection's earlier writes, and returns the database if it serves reads.
    pub(super) async fn get_database(&mut self) -> Result<Arc<Database>, Failure> {
        self.wait_for_confirmed_writes().await?;
        self.wait_for_acknowledged_commits().await?;
        let database = self.context.get_readable()?;
        self.renew_access(&database)?;
        Ok(database)
    }

    /// A write with an unknown outcome can still commit, and a read must not miss it. This node may
    /// never learn the outcome, so the connection then ends after its earlier replies.
    #[inline]
    async fn wait_for_confirmed_writes(&mut self) -> io::Result<()> {
        self.wait_for_writes().await?;
        if !self.transport.replies.has_unconfirmed_write {
            return Ok(());
        }
        self.transport.flush().await?;
        Err(io::Error::other(
            "a read follows a write whose outcome is unknown",
        ))
    }

    /// Returns the view that satisfies `options`.
    async fn get_view(&mut self, options: ReadOptions) -> Result<Arc<View>, Failure> {
        let ReadOptions {
            min_lsn, max_lag, ..
        } = options;
        let database = self.get_database().await?;
        if let Some(id) = options.snapshot_id {
            (self.context.snapshots).check_owner(id, self.access.as_deref())?;
        }
        let snapshot = options
            .snapshot_id
            .map(|id| self.context.snapshots.get_view(id, &database))
            .transpose()?;
        if let Some(lsn) = snapshot
            .as_ref()
            .map(|(view, _)| view.get_lsn())
            .filter(|&lsn| lsn < min_lsn)
        {
            return Err(Error::invalid(format_args!(
                "MINLSN is {min_lsn}, but the snapshot is at LSN {lsn}"
            ))
            .into());
        }
        let (mut required_lsn, mut remaining_time) = (min_lsn, options.timeout);
        if options.is_latest {
            let start_time = Instant::now();
            required_lsn = min_lsn.max(self.fetch_latest_lsn(&database, options.timeout).await?);
            remaining_time = remaining_time.saturating_sub(start_time.elapsed());
        }
        if database.get_applied_lsn() < required_lsn {
            let wait = self
                .context
                .node
                .wait_for_applied_lsn(&database, required_lsn);
            let wait = timeout(remaining_time, wait);
            if self.wait_for_lsn(&database, wait).await?.is_err() {
                return Err(reject_unreached_lsn(&database, required_lsn, options.timeout).into());
            }
        }
        if min_lsn > 0 {
            database.check_lsn_is_in_history(min_lsn)?;
        }
        if let Some(max_lag) = max_lag {
            let lag = self.context.node.get_lag();
            self.context.check_database_is_current(&database)?;
            // The node's lag bounds the age only of a view that is loaded after it.
            match &snapshot {
                Some((view, age)) if view.get_lsn() < database.load_view().get_lsn() => {
                    check_lag("the age of the snapshot", *age, max_lag)?;
                }
                _ => check_lag("the lag", lag, max_lag)?,
            }
        }
        Ok(snapshot.map_or_else(|| database.get_view(), |(view, _)| view))
    }

    /// Returns an LSN that covers every commit acknowledged before the current request was sent.
    async fn fetch_latest_lsn(
        &mut self,
        database: &Arc<Database>,
        time_limit: Duration,
    ) -> Result<u64, Failure> {
        if let Some(lsn) = self.transport.latest_lsn {
            return Ok(lsn);
        }
        let wait = timeout(time_limit, self.context.node.fetch_latest_lsn());
        let lsn = self.wait_for_lsn(database, wait).await?.map_err(|_| {
            let message = format_args!(
                "LATEST got no confirmation from the primary and its quorum within {} ms",
                time_limit.as_millis()
            );
            Error::new(ErrorCode::TryAgain, message)
        })?;
        Ok(*self.transport.latest_lsn.insert(lsn))
    }

    pub(super) async fn open_snapshot(&mut self, options: ReadOptions) -> Result<(), Failure> {
        let database = self.get_database().await?;
        self.get_view(options).await?;
        // The view can lack commits that the primary acknowledges during this wait, so it counts as age.
        let start_time = Instant::now();
        self.wait_for_acknowledged_commits().await?;
        (self.renew_access(&database)?)
            .map_or(Ok(()), |access| access.check_any_row(Right::Read))?;
        let (view, lag) = match options.snapshot_id {
            Some(id) => self.context.snapshots.get_view(id, &database)?,
            None => {
                let lag = self.context.node.get_lag();
                (database.get_view(), lag + start_time.elapsed())
            }
        };
        self.context.check_database_is_current(&database)?;
        let lsn = view.get_lsn();
        let snapshot_id =
            (self.context.snapshots).open(view, &database, lag, self.access.as_deref())?;
        let mut writer = self.get_writer();
        writer.begin_array(2);
        writer.write_integer(lsn);
        writer.write_integer(snapshot_id);
        Ok(())
    }

    pub(super) async fn list_tables(&mut self, name: Option<&[u8]>) -> Result<(), Failure> {
        let view = self.get_database().await?.get_view();
        let mut tables: Vec<_> = view.get_schema().list_tables().collect();
        tables.retain(|table| name.is_none_or(|name| table.name.as_bytes() == name));
        tables.retain(|table| self.can_see_table(&table.name));
        let mut reservation = self.transport.replies.create_reservation();
        let mut output = Vec::new();
        let mut writer = ReplyWriter::new(&mut output, self.transport.replies.version);
        writer.begin_array(2);
        writer.write_integer(view.get_lsn());
        writer.begin_array(tables.len());
        for table in tables {
            writer.begin_array(2);
            writer.write_bytes(table.name.as_bytes());
            write_column_types(&mut writer, table.iter_columns().map(|(_, column)| column));
            reservation.reserve_reply(writer.get_offset())?;
        }
        self.get_writer().write_encoded(&output);
        Ok(())
    }

    pub(super) async fn list_table_sizes(&mut self) -> Result<(), Failure> {
        let mut tables = list_table_sizes(&*self.get_database().await?);
        tables.retain(|table| self.can_read_table(&table.name));
        let mut reservation = self.transport.replies.create_reservation();
        let mut output = Vec::new();
        let mut writer = ReplyWriter::new(&mut output, self.transport.replies.version);
        writer.begin_array(tables.len());
        for table in tables {
            writer.begin_array(3);
            writer.write_bytes(table.name.as_bytes());
            writer.write_integer(table.approximate_row_count);
            writer.write_integer(table.file_bytes);
            reservation.reserve_reply(writer.get_offset())?;
        }
        self.get_writer().write_encoded(&output);
        Ok(())
    }

    pub(super) async fn list_cached_queries(&mut self, cursor: u64) -> Result<(), Failure> {
        let database = self.get_database().await?;
        let view = database.get_view();
        let task = run_cancellable(move |_| view.list_cached_queries(cursor));
        let (queries, next_cursor) = self.wait_on_database(&database, task).await?;
        let mut writer = self.get_writer();
        writer.begin_array(2);
        writer.write_integer(next_cursor.unwrap_or(0));
        writer.begin_array(queries.len());
        for query in queries {
            writer.begin_array(4);
            writer.write_integer(query.table.into());
            writer.write_bytes(&query.key);
            writer.write_integer(query.limit.into());
            writer.write_integer(query.is_reverse.into());
        }
        Ok(())
    }

    pub(super) async fn compute_digest(&mut self, at_lsn: Option<u64>) -> Result<(), Failure> {
        let database = self.get_database().await?;
        let view = match at_lsn {
            None => database.get_view(),
            Some(lsn) => self.wait_for_view(&database, lsn).await?,
        };
        let lsn = view.get_lsn();
        // The permits bound the views of running digests, but not those of the queue.
        let (context, start_time) = (self.context, Instant::now());
        let permit = run_with_check(context.digest_permits.clone().acquire_owned(), || {
            context.check_read_view(&view, start_time)
        });
        let permit = self.wait_on_database(&database, permit).await??;
        let task = run_cancellable(move |cancellation| {
            let _permit = permit;
            compute_cancellable_digest(&view, || cancellation.is_cancelled())
        });
        let digest = self.wait_on_database(&database, task).await?;
        let digest = digest.map_err(|error| convert_storage_error(&error))?;
        let digest = digest.expect("an awaited digest is not cancelled");
        let mut writer = self.get_writer();
        writer.begin_array(2);
        writer.write_integer(lsn);
        writer.write_bytes(format!("{digest:032x}").as_bytes());
        Ok(())
    }

    pub(super) async fn take_checkpoint(&mut self) -> Result<(), Failure> {
        let database = self.get_database().await?;
        let lsn = self
            .wait_on_database(&database, database.request_checkpoint())
            .await?;
        let lsn = lsn.map_err(|error| convert_storage_error(&error))?;
        self.get_writer().write_integer(lsn);
        Ok(())
    }
}

fn check_lag(description: &str, lag: Duration, max_lag: Duration) -> Result<(), Error> {
    if lag <= max_lag {
        return Ok(());
    }
    let message = format_args!(
        "{description} is {} ms, above MAXLAG {}",
        lag.as_millis(),
        max_lag.as_millis()
    );
    Err(Error::new(ErrorCode::TryAgain, message))
}

pub(super) fn reject_unreached_lsn(database: &Database, lsn: u64, timeout: Duration) -> Error {
    let message = format_args!(
        "LSN {lsn} was not reached within {} ms; this node is at LSN {}",
        timeout.as_millis(),
        database.get_applied_lsn()
    );
    Error::new(ErrorCode::TryAgain, message)
}
