//! `FEED.READ`: encodes pages of the change feed on blocking threads.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use tokio::time::{Instant, timeout_at};
use waybill_engine::{Change, Database, FeedSink, Table, decode_patch};
use waybill_protocol::{
    Error, FeedCursor, FeedRequest, KeyRange, ProtocolVersion, ReplyWriter, UnsizedArray,
};

use super::feed_epochs::{check_epoch, find_page_end, get_epoch_suffix};
use super::rights::{authorize_feed, has_unseen_flag, sign_cursor, verify_cursor};
use super::users::write_optional;
use super::{Failure, Session};
use crate::budget::SMALL_BUFFER_BYTES;
use crate::fair_share::BlockingWork;
use crate::io_threads::spawn_blocking;
use crate::read::{write_column_definition, write_column_types, write_columns};

/// A page ends once its encoding has reached this length.
const MAX_PAGE_BYTES: usize = 1 << 20;

impl Session<'_> {
    pub(super) async fn read_feed(&mut self, request: FeedRequest) -> Result<(), Failure> {
        let deadline = Instant::now() + request.wait_timeout;
        let mut epoch_id = request.epoch_id;
        let (mut cursor, request) = (request.cursor, Arc::new(request));
        loop {
            let database = self.get_database().await?;
            let start = cursor.unwrap_or_else(|| FeedCursor::After(database.get_applied_lsn()));
            // A follower that is behind the cursor may lack the grant yet.
            if start.get_lsn() <= database.get_applied_lsn() {
                self.authorize_page(&database, &request)?;
            }
            let start = verify_cursor(start, self.access.as_deref())?;
            let required_lsn = match start {
                FeedCursor::After(lsn) => lsn.saturating_add(1),
                FeedCursor::Inside { commit_lsn, .. } => commit_lsn,
            };
            let mut applied_lsn = database.subscribe_applied();
            let is_applied =
                async { (applied_lsn.wait_for(|&lsn| lsn >= required_lsn).await).is_ok() };
            // After a timeout, the page is empty or reports that the cursor is ahead.
            let _ = self
                .wait_for_lsn(&database, timeout_at(deadline, is_applied))
                .await?;

            let _user_permit = self.acquire_permit(BlockingWork::FeedPage).await?;
            let permit = self.context.feed_permits.clone().acquire_owned();
            let permit = self.wait_on_database(&database, permit).await?;
            // A page that is ready but not yet queued holds `permit`, which bounds its memory.
            let max_length = if self.transport.is_memory_low() {
                SMALL_BUFFER_BYTES / 2
            } else {
                MAX_PAGE_BYTES
            };
            let version = self.transport.replies.version;
            let mut page = Page::new(version, request.clone(), start, max_length);
            page.clips_ranges = self
                .access
                .as_ref()
                .is_some_and(|access| !access.can_read_all());
            page.is_resumed &= !(page.clips_ranges && cursor.is_some_and(has_unseen_flag));
            let mut read_start = start;
            if request.change_limit == 0 {
                (read_start, page.last_lsn) = (FeedCursor::After(start.get_lsn()), start.get_lsn());
            } else if request.includes_epoch {
                page.last_lsn = find_page_end(&database, start);
            }
            let source = database.clone();
            let task = spawn_blocking(move || {
                let result = source.read_feed(read_start, &mut page);
                result.map(|end| (page, end, permit))
            });
            let result = self.wait_on_database(&database, task).await?;
            // After the read, so that the page has no commit that follows a revocation.
            self.authorize_page(&database, &request)?;
            // After the read, because the node can reach the cursor at any time.
            if let Some(epoch_id) = epoch_id {
                check_epoch(&database, start.get_lsn(), epoch_id)?;
            }
            let (page, end, _permit) = result.map_err(io::Error::from)??;
            let end = if request.change_limit == 0 {
                start
            } else {
                end
            };
            let end = sign_cursor(end, !page.is_resumed, self.access.as_deref());
            let suffix = get_epoch_suffix(&database, end.get_lsn());
            let mut reservation = self.transport.replies.create_reservation();
            reservation.reserve_reply(page.output.len())?;
            let ends_with_epoch = end == FeedCursor::After(page.last_lsn)
                && get_epoch_suffix(&database, database.get_applied_lsn()).0 != suffix.0;
            if page.transaction_count > 0
                || request.change_limit == 0
                || (Instant::now() >= deadline && !ends_with_epoch)
            {
                let end = match request.includes_epoch {
                    true => format!("{end}{suffix}"),
                    false => end.to_string(),
                };
                page.write_reply(&mut self.get_writer(), &end);
                return Ok(());
            }
            (cursor, epoch_id) = (Some(end), suffix.0);
        }
    }

    /// A page without changes tells only a position in the log.
    fn authorize_page(&mut self, database: &Database, request: &FeedRequest) -> Result<(), Error> {
        let access = self.renew_access(database)?;
        (access.filter(|_| request.change_limit > 0))
            .map_or(Ok(()), |access| authorize_feed(access, &request.filter))
    }
}

/// Returns the cursor after the page at `start` that `read` fills, and the reply of `FEED.READ` for it.
pub fn encode_feed_page<E>(
    request: &Arc<FeedRequest>,
    start: FeedCursor,
    read: impl FnOnce(&mut dyn FeedSink) -> Result<FeedCursor, E>,
) -> Result<(FeedCursor, Vec<u8>), E> {
    let (version, mut reply) = (ProtocolVersion::Resp2, Vec::new());
    let mut page = Page::new(version, request.clone(), start, MAX_PAGE_BYTES);
    let end = read(&mut page)?;
    page.write_reply(&mut ReplyWriter::new(&mut reply, version), &end.to_string());
    Ok((end, reply))
}

/// The encoded transactions of one reply.
struct Page {
    output: Vec<u8>,
    version: ProtocolVersion,
    transaction_count: usize,
    remaining_change_count: u32,
    max_length: usize,
    last_lsn: u64,
    /// The changes of the current transaction, and their number.
    changes: Option<(UnsizedArray, usize)>,
    request: Arc<FeedRequest>,
    /// Where the current transaction begins in `output`.
    transaction_offset: usize,
    /// Whether the current transaction may have a part on an earlier page.
    is_resumed: bool,
    /// The tables whose current column types this page has.
    described_tables: BTreeSet<String>,
    /// Whether a deleted range is cut to the selected prefixes, as its ends may be keys of foreign rows.
    clips_ranges: bool,
}

impl Page {
    fn new(
        version: ProtocolVersion,
        request: Arc<FeedRequest>,
        start: FeedCursor,
        max_length: usize,
    ) -> Self {
        Self {
            output: Vec::new(),
            version,
            transaction_count: 0,
            remaining_change_count: request.change_limit,
            max_length,
            last_lsn: u64::MAX,
            changes: None,
            request,
            transaction_offset: 0,
            is_resumed: matches!(start, FeedCursor::Inside { .. }),
            described_tables: BTreeSet::new(),
            clips_ranges: false,
        }
    }

    fn write_reply(&self, writer: &mut ReplyWriter<'_>, next_cursor: &str) {
        writer.begin_array(2);
        writer.write_bytes(next_cursor.as_bytes());
        writer.begin_array(self.transaction_count);
        writer.write_encoded(&self.output);
    }

    fn get_writer(&mut self) -> ReplyWriter<'_> {
        ReplyWriter::new(&mut self.output, self.version)
    }

    fn is_selected(&self, change: &Change<'_>) -> bool {
        let filter = &self.request.filter;
        match *change {
            Change::Put { table, key, .. }
            | Change::Merge { table, key, .. }
            | Change::PutIfAbsent { table, key, .. }
            | Change::Fill { table, key, .. }
            | Change::Delete { table, key } => filter.selects_key(&table.name, key),
            Change::DeleteRange {
                table,
                from,
                before,
            } => filter.selects_range(&table.name, from, before),
            _ => filter.selects_table(change.get_table_name()),
        }
    }

    /// Writes the column types that a row in `change` needs, unless the page has them.
    fn write_types(&mut self, change: &Change<'_>) {
        match *change {
            Change::Put { table, .. }
            | Change::Merge { table, .. }
            | Change::PutIfAbsent { table, .. }
            | Change::Fill { table, .. } => {
                if !self.described_tables.contains(&table.name) {
                    self.described_tables.insert(table.name.clone());
                    self.remaining_change_count = self.remaining_change_count.saturating_add(1);
                    let mut writer = self.begin_change("types", &table.name, 1);
                    write_column_types(&mut writer, table.iter_columns().map(|(_, column)| column));
                }
            }
            Change::Delete { .. } | Change::DeleteRange { .. } => {}
            _ => {
                self.described_tables.remove(change.get_table_name());
            }
        }
    }

    fn write_deleted_range(&mut self, table: &str, from: &[u8], before: &[u8]) {
        let request = self.request.clone();
        let selections = request
            .filter
            .iter_selections()
            .filter(|selection| selection.0 == table.as_bytes());
        let prefixes = match self.clips_ranges {
            true => BTreeSet::from_iter(selections.map(|selection| selection.1)),
            false => [&[][..]].into(),
        };
        for prefix in prefixes {
            let mut range = KeyRange {
                lower: from.into(),
                upper: Some(before.into()),
            };
            range.restrict_to_prefix(prefix.into());
            if prefix.is_empty() || !range.is_empty() {
                let mut writer = self.begin_change("delete_range", table, 2);
                writer.write_bytes(&range.lower);
                writer.write_bytes(&range.upper.unwrap_or_default());
            }
        }
    }

    /// Starts a change whose last field is a map of columns.
    fn begin_row_change(
        &mut self,
        kind: &str,
        table: &Table,
        key: &[u8],
        version: u64,
    ) -> ReplyWriter<'_> {
        let mut writer = self.begin_change(kind, &table.name, 3);
        writer.write_bytes(key);
        writer.write_integer(version);
        writer
    }

    /// Starts a change that has `field_count` fields after the name of its table.
    fn begin_change(&mut self, kind: &str, table: &str, field_count: usize) -> ReplyWriter<'_> {
        self.changes.as_mut().expect("a transaction has begun").1 += 1;
        self.remaining_change_count = self.remaining_change_count.saturating_sub(1);
        let mut writer = self.get_writer();
        writer.begin_array(2 + field_count);
        writer.write_bytes(kind.as_bytes());
        writer.write_bytes(table.as_bytes());
        writer
    }
}

impl FeedSink for Page {
    fn begin_transaction(&mut self, lsn: u64, unix_time_us: u64, id: Option<&[u8]>) {
        self.transaction_offset = self.output.len();
        let field_count = 5 + usize::from(self.request.includes_users);
        let mut writer = self.get_writer();
        writer.begin_array(field_count);
        writer.write_integer(lsn);
        writer.write_integer(unix_time_us);
        write_optional(&mut writer, id);
        self.changes = Some((writer.begin_unsized_array(1), 0));
    }

    fn add_change(&mut self, change: Change<'_>) {
        if !self.is_selected(&change) {
            return;
        }
        if self.request.includes_types {
            self.write_types(&change);
        }
        match change {
            Change::Put {
                table,
                key,
                version,
                row,
            } => {
                write_columns(
                    &mut self.begin_row_change("put", table, key, version),
                    table,
                    row,
                );
            }
            Change::PutIfAbsent {
                table,
                key,
                version,
                row,
            } => {
                write_columns(
                    &mut self.begin_row_change("put_if_absent", table, key, version),
                    table,
                    row,
                );
            }
            Change::Fill {
                table,
                key,
                version,
                row,
            } => {
                write_columns(
                    &mut self.begin_row_change("fill", table, key, version),
                    table,
                    row,
                );
            }
            Change::Merge {
                table,
                key,
                version,
                patch,
            } => {
                let mut writer = self.begin_row_change("merge", table, key, version);
                let assignments = decode_patch(patch)
                    .filter_map(|(id, value)| Some((table.get_column(id)?, value)));
                writer.begin_map(assignments.clone().count());
                for (column, value) in assignments {
                    writer.write_bytes(column.name.as_bytes());
                    match value {
                        Some(value) => writer.write_value(column.column_type, value),
                        None => writer.write_null(),
                    }
                }
            }
            Change::Delete { table, key } => {
                self.begin_change("delete", &table.name, 1).write_bytes(key)
            }
            Change::DeleteRange {
                table,
                from,
                before,
            } => self.write_deleted_range(&table.name, from, before),
            Change::CreateTable(table) => {
                let mut writer = self.begin_change("create_table", &table.name, 2);
                write_column_types(&mut writer, table.columns.iter());
                match table.key_prefix_length {
                    Some(length) => writer.write_integer(length.into()),
                    None => writer.write_null(),
                }
            }
            Change::AddColumn(table, column) => {
                write_column_definition(
                    &mut self.begin_change("add_column", &table.name, 2),
                    column,
                );
            }
            Change::RenameColumn(table, column, new_name) => {
                let mut writer = self.begin_change("rename_column", &table.name, 2);
                writer.write_bytes(column.name.as_bytes());
                writer.write_bytes(new_name.as_bytes());
            }
            Change::DropColumn(table, column) => {
                (self.begin_change("drop_column", &table.name, 1))
                    .write_bytes(column.name.as_bytes());
            }
            Change::Expire { table, before_lsn } => self
                .begin_change("expire", &table.name, 1)
                .write_integer(before_lsn),
            Change::DropTable(table) => {
                self.begin_change("drop_table", &table.name, 0);
            }
        }
    }

    fn end_transaction(&mut self, is_complete: bool, user: Option<&[u8]>) {
        let (changes, change_count) = self.changes.take().expect("a transaction has begun");
        // The client may hold earlier parts of a resumed transaction until its end.
        let ends_earlier_parts = self.is_resumed && is_complete;
        self.is_resumed = !is_complete && (self.is_resumed || change_count > 0);
        if change_count == 0 && !self.request.filter.is_empty() && !ends_earlier_parts {
            return self.output.truncate(self.transaction_offset);
        }
        self.transaction_count += 1;
        let mut writer = self.get_writer();
        writer.end_unsized_array(changes, change_count);
        writer.write_integer(is_complete.into());
        if self.request.includes_users {
            write_optional(&mut self.get_writer(), user);
        }
    }

    fn is_full(&self) -> bool {
        self.remaining_change_count == 0 || self.output.len() >= self.max_length
    }

    fn get_last_lsn(&self) -> u64 {
        self.last_lsn
    }

    fn selects_table(&self, table: &Table) -> bool {
        self.request.filter.selects_table(&table.name)
    }
}
