//! Translates the `EQ` values and the bounds of a `FIND` into a range of keys or of index entries.

use std::borrow::Cow;

use waybill_engine::{Index, IndexState, Table, append_indexed_prefix, append_indexed_value};
use waybill_protocol::{Error, ErrorCode, Find, KeyRange};

/// The entries that a `FIND` examines.
pub(crate) struct IndexRange<'a> {
    pub entries: KeyRange<'a>,
    /// The keys of the rows to keep, if the entries do not bound them.
    pub row_keys: Option<KeyRange<'a>>,
}

/// Returns the range within the `PREFIX`, `FROM` and `BEFORE` of `find`, after `encode_prefix` and
/// `encode_bound` have converted them into keys.
fn apply_bounds<'a>(
    find: &Find<'a>,
    encode_prefix: impl Fn(&'a [u8]) -> Result<Cow<'a, [u8]>, Error>,
    encode_bound: impl Fn(&'a [u8]) -> Result<Cow<'a, [u8]>, Error>,
) -> Result<KeyRange<'a>, Error> {
    let mut range = KeyRange::default();
    if let Some(prefix) = find.prefix {
        range.restrict_to_prefix(encode_prefix(prefix)?);
    }
    if let Some(from) = find.from {
        range.restrict_lower(encode_bound(from)?);
    }
    if let Some(before) = find.before {
        range.restrict_upper(encode_bound(before)?);
    }
    Ok(range)
}

/// Returns the keys that are `base` followed by bytes within the bounds of `find`.
pub(crate) fn bind_key_range<'a>(find: &Find<'a>, base: &[u8]) -> Result<KeyRange<'a>, Error> {
    let encode_key = |key: &'a [u8]| match base.is_empty() {
        true => Ok(key.into()),
        false => Ok([base, key].concat().into()),
    };
    apply_bounds(find, encode_key, encode_key)
}

/// Fails unless `index` is ready.
pub(crate) fn bind_index_range<'a>(
    table: &Table,
    index: &Index,
    find: &Find<'a>,
) -> Result<IndexRange<'a>, Error> {
    let get_column = |position: usize| table.get_column(*index.column_ids.get(position)?);
    let mut base = Vec::new();
    for (position, text) in find.equal_values.iter().enumerate() {
        let column = get_column(position).ok_or_else(|| {
            Error::invalid(format_args!(
                "EQ has {} values, but index {} has {position} columns",
                find.equal_values.len(),
                index.name
            ))
        })?;
        append_indexed_value(&mut base, position, column.parse_value(text)?);
    }
    let position = find.equal_values.len();
    let (mut entries, row_keys) = match get_column(position) {
        Some(column) => {
            let encode_prefix = |prefix| {
                if column.column_type.is_integer() {
                    return Err(Error::invalid(format_args!(
                        "PREFIX needs a TEXT or BYTES column, but column {} has type {}; use FROM and BEFORE",
                        column.name, column.column_type
                    )));
                }
                let mut key = base.clone();
                append_indexed_prefix(&mut key, prefix);
                Ok(key.into())
            };
            let encode_bound = |text| {
                let mut key = base.clone();
                append_indexed_value(&mut key, position, column.parse_value(text)?);
                Ok(key.into())
            };
            (apply_bounds(find, encode_prefix, encode_bound)?, None)
        }
        None if index.is_unique => (KeyRange::default(), Some(bind_key_range(find, &[])?)),
        None => (bind_key_range(find, &base)?, None),
    };
    entries.restrict_to_prefix(base.into());
    check_index_is_ready(table, index)?;
    Ok(IndexRange { entries, row_keys })
}

fn check_index_is_ready(table: &Table, index: &Index) -> Result<(), Error> {
    let (code, reason) = match &index.status.state {
        IndexState::Ready => return Ok(()),
        IndexState::Waiting => (
            ErrorCode::TryAgain,
            "is building, and waits for an import that began before it".into(),
        ),
        IndexState::Building(_) => (
            ErrorCode::TryAgain,
            format!(
                "is building, and has passed {} rows",
                index.status.built_row_count
            ),
        ),
        IndexState::Failed(reason) => (ErrorCode::Invalid, format!("has failed: {reason}")),
    };
    let message = format_args!("index {} of table {} {reason}", index.name, table.name);
    Err(Error::new(code, message))
}
