//! The grammar of `FIND`.

use crate::limits::{MAX_COLUMN_COUNT, MAX_CONDITION_COUNT, MAX_INDEXED_COLUMN_COUNT};
use crate::{Arguments, Condition, Error};

/// A `FIND`, with names and values as the client sent them. `docs/queries.md` gives the semantics.
#[derive(Debug, Default)]
pub struct Find<'a> {
    /// The table name.
    pub table: &'a [u8],
    /// The name of the index to read.
    pub index: Option<&'a [u8]>,
    /// The values of the first columns of that index.
    pub equal_values: Vec<&'a [u8]>,
    /// The argument of `PREFIX`.
    pub prefix: Option<&'a [u8]>,
    /// The inclusive lower bound.
    pub from: Option<&'a [u8]>,
    /// The exclusive upper bound.
    pub before: Option<&'a [u8]>,
    /// A row must satisfy all of these.
    pub conditions: Vec<Condition<'a>>,
    /// The names of the columns to return, or `None` for all.
    pub columns: Option<Vec<&'a [u8]>>,
    /// Whether the rows are one string with the values of `columns`.
    pub is_packed: bool,
    /// Whether the order is descending.
    pub is_reverse: bool,
    /// The cursor of the previous page.
    pub cursor: Option<&'a [u8]>,
    /// The maximum row count, which is at least 1, or `None` for `COUNT`.
    pub limit: Option<u64>,
}

impl<'a> Arguments<'a> {
    pub(crate) fn take_find(&mut self) -> Result<Find<'a>, Error> {
        let mut find = Find {
            table: self.take_bytes("table")?,
            ..Find::default()
        };
        loop {
            let keyword = self.take_keyword("LIMIT or COUNT, which ends a FIND")?;
            let is_repeated = match keyword.as_bytes() {
                b"INDEX" => {
                    let is_repeated = find.index.replace(self.take_bytes("INDEX")?).is_some();
                    if self.take_if_keyword("EQ") {
                        find.equal_values =
                            self.take_list("the count of EQ values", MAX_INDEXED_COLUMN_COUNT)?;
                    }
                    is_repeated
                }
                b"EQ" => return Err(keyword.reject("EQ only directly after INDEX index")),
                b"PREFIX" => find.prefix.replace(self.take_key("PREFIX")?).is_some(),
                b"FROM" => find.from.replace(self.take_key("FROM")?).is_some(),
                b"BEFORE" => find.before.replace(self.take_key("BEFORE")?).is_some(),
                b"CURSOR" => find.cursor.replace(self.take_bytes("CURSOR")?).is_some(),
                b"REV" => std::mem::replace(&mut find.is_reverse, true),
                b"PACKED" => std::mem::replace(&mut find.is_packed, true),
                b"COLUMNS" => {
                    let names = self.take_list("the count of COLUMNS", MAX_COLUMN_COUNT)?;
                    find.columns.replace(names).is_some()
                }
                b"WHERE" if find.conditions.len() == MAX_CONDITION_COUNT => {
                    return Err(Error::invalid(format_args!(
                        "a FIND has at most {MAX_CONDITION_COUNT} WHERE conditions"
                    )));
                }
                b"WHERE" => {
                    find.conditions.push(self.take_condition()?);
                    false
                }
                b"LIMIT" => {
                    let limit @ 1.. = self.take_number("LIMIT")? else {
                        return Err(Error::invalid("the LIMIT of a FIND must be at least 1"));
                    };
                    find.limit = Some(limit);
                    return Ok(find);
                }
                b"COUNT" => return Ok(find),
                _ => {
                    return Err(keyword.reject(
                        "INDEX, PREFIX, FROM, BEFORE, WHERE, COLUMNS, PACKED, REV, CURSOR, LIMIT or COUNT",
                    ));
                }
            };
            if is_repeated {
                return Err(keyword.reject("each option of a FIND but WHERE at most once"));
            }
        }
    }

    /// Takes a count, which `parameter` names, followed by that many arguments.
    pub(crate) fn take_list(
        &mut self,
        parameter: &str,
        max_count: usize,
    ) -> Result<Vec<&'a [u8]>, Error> {
        let count = self.take_number::<u32>(parameter)? as usize;
        if count > max_count {
            return Err(Error::invalid(format_args!(
                "{parameter} is {count}, the limit is {max_count}"
            )));
        }
        if count > self.len() {
            return Err(Error::invalid(format_args!(
                "{parameter} is {count}, but only {} arguments follow",
                self.len()
            )));
        }
        Ok(self.take(count).collect())
    }
}
