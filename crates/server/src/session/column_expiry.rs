//! `TABLE.EXPIRE ... COLUMN`: finds the expired rows page by page, and deletes each page in an ordinary commit.
//!
//! That commit tests each row again, so a row whose time was corrected meanwhile stays. Indexes, the change feed
//! and the rights of a user need nothing special. See `journal/column-expiry.md`.

use std::io;
use std::sync::Arc;
use std::time::Instant;

use waybill_engine::{ColumnId, Database, IndexState, Outcome, View, convert_storage_error};
use waybill_protocol::limits::MAX_FOUND_BYTES;
use waybill_protocol::{
    ColumnExpiry, ColumnType, Comparison, Condition, Error, ErrorCode, Find, Query, RequestParser,
    Right, SchemaCommand, encode_request,
};
use waybill_query::{Plan, ReadSource, RowSink, WorkBudget};
use waybill_store::{IoMode, ReadError, TableId};

use super::{Failure, Session};
use crate::fair_share::BlockingWork;
use crate::io_threads::spawn_blocking;
use crate::reply_queue::write_returned_values;

/// The returned values of a step, one for each deleted row, stay within their limit.
const STEP_ROW_COUNT: u64 = 256;
/// A step reads its rows, and stays within the limits of a commit, unless one row exceeds this.
const STEP_BYTES: usize = 1 << 20;

/// One run of the command.
struct Expiry {
    command: Box<SchemaCommand>,
    arguments: ColumnExpiry,
    /// The table and the column that the names have had at the start.
    ids: (TableId, ColumnId),
}

/// The expired rows of one page.
#[derive(Default)]
struct Step {
    keys: Vec<Vec<u8>>,
    /// `None` at the end of the table.
    cursor: Option<Vec<u8>>,
}

impl Session<'_> {
    pub(super) async fn expire_by_column(
        &mut self,
        command: Box<SchemaCommand>,
        arguments: ColumnExpiry,
    ) -> Result<(), Failure> {
        let not_ended = Error::invalid("the command has not ended before");
        let (probe, probe_error) = (command.clone(), not_ended.clone());
        let earlier_outcome =
            self.execute_batch(move |_, batch| batch.add_result(&probe, Err(probe_error)));
        let outcome = match earlier_outcome.await {
            Err(Failure::Request(error)) if error == not_ended => {
                self.run_expiry(command, arguments).await?
            }
            outcome => outcome?,
        };
        let Outcome::Returned(lsn, values) = outcome else {
            unreachable!("a result has values");
        };
        write_returned_values(&mut self.get_writer(), lsn, &values);
        Ok(())
    }

    async fn run_expiry(
        &mut self,
        command: Box<SchemaCommand>,
        arguments: ColumnExpiry,
    ) -> Result<Outcome, Failure> {
        let database = self.context.get_writable()?;
        self.authorize_expiry(&database, &command)?;
        let ids = find_ids(&database.get_view(), &command, &arguments)?;
        let (expiry, mut row_count) = (
            Arc::new(Expiry {
                command,
                arguments,
                ids,
            }),
            0,
        );
        match self.run_steps(&database, &expiry, &mut row_count).await {
            // Every other code says that nothing was applied.
            Err(Failure::Request(error)) if row_count > 0 => {
                let message =
                    format_args!("the expiry has stopped after {row_count} rows: {error}");
                Err(Error::new(ErrorCode::Unknown, message).into())
            }
            result => result,
        }
    }

    /// The count would reveal values to a user without `READ`.
    fn authorize_expiry(
        &mut self,
        database: &Database,
        command: &SchemaCommand,
    ) -> Result<(), Error> {
        self.renew_access(database)?.map_or(Ok(()), |access| {
            access.check_schema_command(command)?;
            access.check_key(Right::Read, &command.table, &[])
        })
    }

    async fn run_steps(
        &mut self,
        database: &Arc<Database>,
        expiry: &Arc<Expiry>,
        row_count: &mut usize,
    ) -> Result<Outcome, Failure> {
        let (start_time, mut cursor) = (Instant::now(), expiry.arguments.cursor.clone());
        loop {
            self.authorize_expiry(database, &expiry.command)?;
            let permit = self.acquire_permit(BlockingWork::LongRead).await?;
            let (view, shared) = (self.get_database().await?.get_view(), expiry.clone());
            let search = spawn_blocking(move || shared.find_step(&view, cursor.as_deref()));
            let step =
                (self.wait_on_database(database, search).await?).map_err(io::Error::from)??;
            drop(permit);
            if !step.keys.is_empty() {
                *row_count += self.delete_rows(expiry.clone(), step.keys).await?;
            }
            cursor = step.cursor;
            if cursor.is_none()
                || (expiry.arguments.timeout).is_some_and(|timeout| start_time.elapsed() >= timeout)
            {
                break;
            }
        }
        let (expiry, count) = (expiry.clone(), row_count.to_string());
        (self.execute_batch(move |_, batch| {
            batch.add_result(
                &expiry.command,
                Ok(&[Some(count.as_bytes()), cursor.as_deref()]),
            );
        }))
        .await
    }

    /// Returns the number of rows that were still expired.
    async fn delete_rows(
        &mut self,
        expiry: Arc<Expiry>,
        keys: Vec<Vec<u8>>,
    ) -> Result<usize, Failure> {
        let outcome = self.execute_batch(move |view, batch| {
            if let Err(error) = expiry.check_ids(view) {
                return batch.add_result(&expiry.command, Err(error));
            }
            let (table, ColumnExpiry { column, before, .. }) =
                (&expiry.command.table[..], &expiry.arguments);
            let mut words: Vec<&[u8]> = Vec::new();
            for key in &keys {
                words.extend([b"IF", table, key, column, b"LT", before, b"2"]);
                words.extend([b"RETURN", table, key, b"1", column, b"DELETE", table, key]);
            }
            let (request, mut parser) = (encode_request(&words), RequestParser::default());
            parser.parse(&request).expect("the request is well framed");
            batch.add_commit(view.get_schema(), None, parser.get_arguments(&request));
        });
        Ok(match outcome.await? {
            Outcome::Returned(_, values) => values.iter_values().flatten().count(),
            _ => 0,
        })
    }
}

fn find_ids(
    view: &View,
    command: &SchemaCommand,
    arguments: &ColumnExpiry,
) -> Result<(TableId, ColumnId), Error> {
    let table = view.get_schema().find_expiring_table(command)?;
    let (column_id, column) = table.find_column(&arguments.column, 0)?;
    if !matches!(column.column_type, ColumnType::Timestamp | ColumnType::Int) {
        return Err(Error::invalid(format_args!(
            "COLUMN needs a TIMESTAMP or an INT, but column {} has type {}",
            column.name, column.column_type
        )));
    }
    Ok((table.id, column_id))
}

impl Expiry {
    fn check_ids(&self, view: &View) -> Result<(), Error> {
        match find_ids(view, &self.command, &self.arguments)? == self.ids {
            true => Ok(()),
            false => Err(Error::invalid("the table or the column was replaced")),
        }
    }

    /// Reads an index that has only the column, or else the table. Blocks on the disk.
    fn find_step(&self, view: &View, cursor: Option<&[u8]>) -> Result<Step, Error> {
        self.check_ids(view)?;
        let ColumnExpiry { column, before, .. } = &self.arguments;
        let bind_find = |index: Option<_>| {
            let condition = Condition {
                column,
                comparison: Comparison::Less,
                value: before,
            };
            let find = Find {
                table: &self.command.table,
                index,
                before: index.and(Some(before)),
                conditions: Vec::from_iter(index.is_none().then_some(condition)),
                cursor,
                limit: Some(STEP_ROW_COUNT),
                ..Find::default()
            };
            Plan::bind_query(view.get_schema(), Query::Find(find.into()))
        };
        let table = view.get_schema().find_table(&self.command.table)?;
        let mut indexes = (table.indexes.iter()).filter(|index| {
            index.column_ids == [self.ids.1] && index.status.state == IndexState::Ready
        });
        // A cursor fits only what it came from.
        let plan = indexes.find_map(|index| bind_find(Some(index.name.as_bytes())).ok());
        let Plan::Find(plan) = plan.map_or_else(|| bind_find(None), Ok)? else {
            unreachable!("the query is a FIND");
        };
        let (source, mut step) = (
            ReadSource {
                view,
                io_mode: IoMode::Blocking,
            },
            Step::default(),
        );
        let page = plan.read_page(source, WorkBudget::default(), &mut step);
        let page = page.map_err(|error| convert_storage_error(&error.into_storage_error()))?;
        Ok(Step {
            cursor: page.cursor.map(String::into_bytes),
            ..step
        })
    }
}

impl RowSink for Step {
    type Error = ReadError;

    /// A page ends once its rows count as [`MAX_FOUND_BYTES`].
    fn add_row(&mut self, key: &[u8], _: u64, row: &[u8]) -> Result<usize, ReadError> {
        self.keys.push(key.into());
        Ok((key.len() + row.len()) * (MAX_FOUND_BYTES / STEP_BYTES))
    }

    fn record_work(&mut self, _: usize) -> Result<(), ReadError> {
        Ok(())
    }
}
