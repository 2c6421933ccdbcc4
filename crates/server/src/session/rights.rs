//! Checks the reads of a user against its current grants. The engine checks its writes.
//!
//! A request that reaches beyond the grants fails. None is narrowed to them, because its client would
//! take the result for complete.

use std::sync::Arc;

use ring::hmac;
use waybill_engine::{Access, Catalog, Database, IndexState};
use waybill_protocol::{
    Arguments, Error, ErrorCode, FeedCursor, FeedFilter, Find, KeyRange, Query, Right,
};

use super::Session;
use crate::user_secrets::update_access;

/// The offset of a [`FeedCursor::Inside`] is below the length of a frame. Its other bits hold a flag and a signature.
const OFFSET_MASK: usize = (1 << 20) - 1;
/// The user has received no part of the cursor's transaction, and so must not receive its end alone.
const UNSEEN_FLAG: usize = OFFSET_MASK + 1;

impl Session<'_> {
    /// Returns the access of the connection's user, if it has one, as of the current state of `database`.
    #[inline]
    pub(super) fn renew_access(
        &mut self,
        database: &Database,
    ) -> Result<Option<&Arc<Access>>, Error> {
        let Some(access) = &mut self.access else {
            return Ok(None);
        };
        update_access(access, database.load_view().get_schema().get_users())?;
        Ok(Some(access))
    }

    /// Returns whether the user, if there is one, may know the columns and indexes of `table`.
    pub(super) fn can_see_table(&self, table: &str) -> bool {
        (self.access.as_ref()).is_none_or(|access| access.can_see_table(table.as_bytes()))
    }

    /// Returns whether the user, if there is one, may read all rows of `table`.
    pub(super) fn can_read_table(&self, table: &str) -> bool {
        (self.access.as_ref())
            .is_none_or(|access| access.has_right(Right::Read, table.as_bytes(), &[]))
    }

    /// Fails unless the user may run `queries`. Without the `catalog` of the read's view, it returns `false`
    /// if it needs that to decide.
    pub(super) fn authorize_read(
        &mut self,
        mut queries: Arguments<'_>,
        catalog: Option<&Catalog>,
    ) -> Result<bool, Error> {
        // The reads of one batch have arrived before the first of them was checked.
        if self.reads.is_empty() {
            self.renew_access(&*self.context.get_readable()?)?;
        }
        let Some(access) = self
            .access
            .as_deref()
            .filter(|access| !access.can_read_all())
        else {
            return Ok(true);
        };
        while !queries.is_empty() {
            match queries.take_query()? {
                Query::Get { table, key } => access.check_key(Right::Read, table, key)?,
                Query::Scan { table, range, .. } => {
                    access.check_range(Right::Read, table, &range)?
                }
                Query::Schema { table, .. } => access.check_table(table)?,
                Query::Find(find) if access.has_right(Right::Read, find.table, &[]) => {}
                Query::Find(find) => match (find.index, catalog) {
                    (None, _) => check_bounds(access, &find)?,
                    (Some(_), None) => return Ok(false),
                    (Some(index), Some(catalog)) => {
                        check_index_range(access, &find, index, catalog)?
                    }
                },
            }
        }
        Ok(true)
    }
}

/// For a `FIND` whose bounds apply to the keys of the rows.
fn check_bounds(access: &Access, find: &Find<'_>) -> Result<(), Error> {
    let mut range = KeyRange::default();
    find.prefix
        .inspect(|&prefix| range.restrict_to_prefix(prefix.into()));
    find.from.inspect(|&from| range.restrict_lower(from.into()));
    find.before
        .inspect(|&before| range.restrict_upper(before.into()));
    access.check_range(Right::Read, find.table, &range)
}

/// Only a value for each column of the index makes the bounds apply to the keys. Any other range has the
/// entries of foreign rows, which a count or a cursor would reveal.
fn check_index_range(
    access: &Access,
    find: &Find<'_>,
    index: &[u8],
    catalog: &Catalog,
) -> Result<(), Error> {
    check_bounds(access, find)?;
    let table = catalog.find_table(find.table)?;
    let index = table.find_index(index)?;
    if find.equal_values.len() < index.column_ids.len() {
        return Err(access.reject(format_args!(
            "may read only a PREFIX of the table, so EQ needs a value for each column of index {}",
            index.name
        )));
    }
    // The query's own error has the row count of a build, or the keys on which it has failed.
    let (code, state) = match index.status.state {
        IndexState::Ready => return Ok(()),
        IndexState::Waiting | IndexState::Building(_) => (ErrorCode::TryAgain, "is building"),
        IndexState::Failed(_) => (ErrorCode::Invalid, "has failed"),
    };
    let message = format_args!("index {} of table {} {state}", index.name, table.name);
    Err(Error::new(code, message))
}

/// Fails unless the user may read all that `filter` selects.
pub(super) fn authorize_feed(access: &Access, filter: &FeedFilter) -> Result<(), Error> {
    if filter.is_empty() && !access.can_read_all() {
        return Err(
            access.reject("lacks READ on all tables; select its rows with TABLE and PREFIX")
        );
    }
    (filter.iter_selections())
        .try_for_each(|(table, prefix)| access.check_key(Right::Read, table, prefix))
}

/// Returns whether `cursor` was signed with `is_unseen`.
pub(super) fn has_unseen_flag(cursor: FeedCursor) -> bool {
    matches!(cursor, FeedCursor::Inside { offset, .. } if offset & UNSEEN_FLAG != 0)
}

/// Returns `cursor` as a node gives it to the user with `access`, or to a role. `is_unseen` sets [`UNSEEN_FLAG`].
///
/// From an offset inside a record, the feed would decode the bytes of foreign rows as other records. So a user
/// that may not read all rows can continue only at the offsets that a node has signed.
pub(super) fn sign_cursor(
    cursor: FeedCursor,
    is_unseen: bool,
    access: Option<&Access>,
) -> FeedCursor {
    let FeedCursor::Inside {
        commit_lsn,
        frame_lsn,
        offset,
    } = cursor
    else {
        return cursor;
    };
    let mut offset = offset & OFFSET_MASK;
    if let Some(access) = access {
        offset |= if is_unseen { UNSEEN_FLAG } else { 0 };
        let fields = [commit_lsn, frame_lsn, offset as u64].map(u64::to_le_bytes);
        let tag = hmac::sign(
            &hmac::Key::new(hmac::HMAC_SHA256, &access.salt),
            fields.as_flattened(),
        );
        let bytes = tag.as_ref().first_chunk().expect("a tag has 32 bytes");
        offset |= usize::from_le_bytes(*bytes) & !(OFFSET_MASK | UNSEEN_FLAG);
    }
    FeedCursor::Inside {
        commit_lsn,
        frame_lsn,
        offset,
    }
}

/// Returns `cursor` without its signature.
pub(super) fn verify_cursor(
    cursor: FeedCursor,
    access: Option<&Access>,
) -> Result<FeedCursor, Error> {
    match access.filter(|access| !access.can_read_all()) {
        Some(access) if sign_cursor(cursor, has_unseen_flag(cursor), Some(access)) != cursor => Err(access.reject(format_args!(
            "was not given the cursor {cursor}; pass {} to read that transaction from its start",
            cursor.get_lsn() - 1
        ))),
        _ => Ok(sign_cursor(cursor, false, None)),
    }
}
