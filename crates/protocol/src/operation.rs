//! The grammar of the operations of `COMMIT` and `IMPORT.PART`.

use std::cmp::Ordering;
use std::iter::Take;

use strum::VariantArray;

use crate::arguments::Keyword;
use crate::{Arguments, Error, Quoted};

/// One operation, with names and values as the client sent them.
#[derive(Debug)]
pub struct Operation<'a> {
    /// The table name.
    pub table: &'a [u8],
    /// The row's key, or the start of a deleted range. Empty for [`RowAction::CheckColumns`].
    pub key: &'a [u8],
    /// The effect on that key.
    pub action: RowAction<'a>,
}

/// The effect of an [`Operation`]. [`Arguments`] hold alternating column names and values.
#[derive(Debug)]
pub enum RowAction<'a> {
    /// Creates or replaces the row.
    Put(Arguments<'a>),
    /// Creates the row; conflicts if it exists.
    Insert(Arguments<'a>),
    /// Creates the row, unless it exists.
    PutIfAbsent(Arguments<'a>),
    /// Sets columns; conflicts if the row is absent.
    Update(Assignments<'a>),
    /// Sets columns; creates the row if it is absent.
    Merge(Assignments<'a>),
    /// Sets those of the columns that are null. A row that is absent or has none stays as it is.
    Fill(Arguments<'a>),
    /// Adds a delta to the named column.
    Increment(&'a [u8], &'a [u8]),
    /// Deletes the row.
    Delete,
    /// Deletes the rows up to, but excluding, this key.
    DeleteRange(&'a [u8]),
    /// Conflicts unless the row's version matches.
    Check(ExpectedVersion),
    /// Only in an import, which then leaves the row as it is unless its version matches.
    KeepNewer(ExpectedVersion),
    /// Conflicts unless the table has the expected columns.
    CheckColumns(ExpectedColumns),
    /// Conflicts unless the condition holds.
    Require(Condition<'a>),
    /// Skips this many operations unless the condition holds.
    If(Condition<'a>, u32),
    /// Adds the values of the columns with these names to the reply.
    Return(Take<Arguments<'a>>),
}

/// The columns that an `UPDATE` or `MERGE` sets.
#[derive(Debug)]
pub struct Assignments<'a> {
    /// Alternating column names and values.
    pub pairs: Arguments<'a>,
    /// The names of the columns that become null.
    pub null_columns: Take<Arguments<'a>>,
}

/// The argument of `CHECK`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExpectedVersion {
    /// `*`: the row exists.
    Present,
    /// The row has this version; 0 means that it is absent.
    Exactly(u64),
}

/// The argument of `CHECKCOLUMNS`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExpectedColumns {
    /// The table has this many.
    Count(u32),
    /// `SINCE`: none of them was added after this LSN.
    AddedThrough(u64),
}

/// A comparison of a column with a value.
#[derive(Debug)]
pub struct Condition<'a> {
    /// The column name.
    pub column: &'a [u8],
    /// The operator.
    pub comparison: Comparison,
    /// The right-hand side.
    pub value: &'a [u8],
}

/// A comparison by the column's type. A null column or an absent row satisfies only `NotEqual`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, VariantArray)]
#[expect(missing_docs, reason = "the variants are the usual operators")]
pub enum Comparison {
    Equal,
    NotEqual,
    Less,
    LessOrEqual,
    Greater,
    GreaterOrEqual,
}

impl Comparison {
    /// Returns the keyword of the operator.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Equal => "EQ",
            Self::NotEqual => "NE",
            Self::Less => "LT",
            Self::LessOrEqual => "LE",
            Self::Greater => "GT",
            Self::GreaterOrEqual => "GE",
        }
    }

    /// Evaluates the operator. `ordering` is `None` for a null column or an absent row.
    pub fn is_satisfied_by(self, ordering: Option<Ordering>) -> bool {
        ordering.map_or(self == Self::NotEqual, |ordering| match self {
            Self::Equal => ordering.is_eq(),
            Self::NotEqual => ordering.is_ne(),
            Self::Less => ordering.is_lt(),
            Self::LessOrEqual => ordering.is_le(),
            Self::Greater => ordering.is_gt(),
            Self::GreaterOrEqual => ordering.is_ge(),
        })
    }
}

/// The keyword of a [`RowAction`] that has a key.
#[derive(Clone, Copy)]
enum ActionKind {
    Put,
    Insert,
    Update,
    Merge,
    Fill,
    PutIfAbsent,
    Increment,
    Delete,
    DeleteRange,
    Check,
    KeepNewer,
    Require,
    If,
    Return,
}

impl<'a> Arguments<'a> {
    /// Takes a leading `IMPORT import_id part_count`.
    pub fn take_import(&mut self) -> Result<Option<(u64, u32)>, Error> {
        if !self.take_if_keyword("IMPORT") {
            return Ok(None);
        }
        Ok(Some((
            self.take_number("import_id")?,
            self.take_number("part_count")?,
        )))
    }

    /// Takes one operation. Errors name `index` as its index in the request.
    #[inline(always)]
    pub fn take_operation(&mut self, index: usize) -> Result<Operation<'a>, Error> {
        let keyword = self
            .take_keyword("operation")
            .map_err(|error| error.at_operation(index))?;
        let kind = match keyword.as_bytes() {
            b"PUT" => ActionKind::Put,
            b"INSERT" => ActionKind::Insert,
            b"UPDATE" => ActionKind::Update,
            b"MERGE" => ActionKind::Merge,
            b"FILL" => ActionKind::Fill,
            b"PUTIFABSENT" => ActionKind::PutIfAbsent,
            b"INCR" => ActionKind::Increment,
            b"DELETE" => ActionKind::Delete,
            b"DELETERANGE" => ActionKind::DeleteRange,
            b"CHECK" => ActionKind::Check,
            b"REQUIRE" => ActionKind::Require,
            b"IF" => ActionKind::If,
            b"RETURN" => ActionKind::Return,
            b"KEEPNEWER" => ActionKind::KeepNewer,
            b"CHECKCOLUMNS" => {
                let operation = self.take_columns_check();
                return operation.map_err(|error| error.at_operation(index));
            }
            b"IMPORT" => {
                let error =
                    Error::invalid("IMPORT is allowed only as the first operation of a COMMIT");
                return Err(error.at_operation(index));
            }
            _ => {
                return Err(reject_operation(&keyword, index));
            }
        };
        let table = self
            .take_bytes("table")
            .map_err(|error| error.at_operation(index))?;
        let key = self
            .take_key("key")
            .map_err(|error| error.at_operation(index))?;
        let action = self
            .take_action(kind)
            .map_err(|error| error.at_row(index, table, key))?;
        if let RowAction::DeleteRange(before) = action
            && (before < key || before.is_empty())
        {
            return Err(reject_range_end(before).at_row(index, table, key));
        }
        Ok(Operation { table, key, action })
    }

    /// Takes the arguments after the key. A call would return the action through memory, and stall
    /// on reading it back.
    #[inline(always)]
    fn take_action(&mut self, kind: ActionKind) -> Result<RowAction<'a>, Error> {
        Ok(match kind {
            ActionKind::Put => RowAction::Put(self.take_pairs()?),
            ActionKind::Insert => RowAction::Insert(self.take_pairs()?),
            ActionKind::Update => RowAction::Update(self.take_assignments()?),
            ActionKind::Merge => RowAction::Merge(self.take_assignments()?),
            ActionKind::Fill => RowAction::Fill(self.take_pairs()?),
            ActionKind::PutIfAbsent => RowAction::PutIfAbsent(self.take_pairs()?),
            ActionKind::Increment => {
                RowAction::Increment(self.take_bytes("column")?, self.take_bytes("delta")?)
            }
            ActionKind::Delete => RowAction::Delete,
            ActionKind::DeleteRange => RowAction::DeleteRange(self.take_key("before")?),
            ActionKind::Check => RowAction::Check(self.take_expected_version()?),
            ActionKind::KeepNewer => RowAction::KeepNewer(self.take_expected_version()?),
            ActionKind::Require => RowAction::Require(self.take_condition()?),
            ActionKind::Return => RowAction::Return(self.take_returned_columns()?),
            ActionKind::If => {
                RowAction::If(self.take_condition()?, self.take_number("operation count")?)
            }
        })
    }

    #[inline(always)]
    fn take_assignments(&mut self) -> Result<Assignments<'a>, Error> {
        let pairs = self.take_pairs()?;
        let mut null_count: u32 = 0;
        if self.take_if_keyword("NULL") {
            null_count = self.take_number("the count of NULL columns")?;
        }
        let null_columns = self.take_column_names(null_count, "NULL")?;
        Ok(Assignments {
            pairs,
            null_columns,
        })
    }

    /// Takes the `count` names that follow `keyword` and its count.
    #[inline(always)]
    fn take_column_names(&mut self, count: u32, keyword: &str) -> Result<Take<Self>, Error> {
        let names = self.clone().take(count as usize);
        let name_count = self.by_ref().take(count as usize).count();
        if name_count < count as usize {
            return Err(Error::invalid(format_args!(
                "expected {count} {keyword} columns, but only {name_count} arguments follow"
            )));
        }
        Ok(names)
    }

    fn take_returned_columns(&mut self) -> Result<Take<Self>, Error> {
        match self.take_number("the count of RETURN columns")? {
            0 => Err(Error::invalid("RETURN needs at least one column")),
            count => self.take_column_names(count, "RETURN"),
        }
    }

    fn take_columns_check(&mut self) -> Result<Operation<'a>, Error> {
        Ok(Operation {
            table: self.take_bytes("table")?,
            key: &[],
            action: RowAction::CheckColumns(match self.take_if_keyword("SINCE") {
                true => ExpectedColumns::AddedThrough(self.take_number("SINCE")?),
                false => ExpectedColumns::Count(self.take_number("column_count")?),
            }),
        })
    }

    fn take_expected_version(&mut self) -> Result<ExpectedVersion, Error> {
        if self.take_if_keyword("*") {
            return Ok(ExpectedVersion::Present);
        }
        self.take_number("version").map(ExpectedVersion::Exactly)
    }

    pub(crate) fn take_condition(&mut self) -> Result<Condition<'a>, Error> {
        let column = self.take_bytes("column")?;
        let keyword = self.take_keyword("comparison")?;
        let comparison = (Comparison::VARIANTS.iter().copied())
            .find(|comparison| comparison.as_str().as_bytes() == keyword.as_bytes())
            .ok_or_else(|| keyword.reject("EQ, NE, LT, LE, GT or GE"))?;
        Ok(Condition {
            column,
            comparison,
            value: self.take_bytes("value")?,
        })
    }
}

#[cold]
fn reject_operation(keyword: &Keyword<'_>, index: usize) -> Error {
    let error = keyword.reject(
        "PUT, INSERT, PUTIFABSENT, UPDATE, MERGE, FILL, INCR, DELETE, DELETERANGE, CHECK, CHECKCOLUMNS, \
         REQUIRE, IF or RETURN",
    );
    let hint = match index {
        0 => "COMMIT takes an id, or -, before its operations",
        _ => "check the argument count of the previous operation",
    };
    Error::invalid(format_args!("{}; {hint}", error.message)).at_operation(index)
}

#[cold]
fn reject_range_end(before: &[u8]) -> Error {
    Error::invalid(format_args!(
        "DELETERANGE needs a non-empty end that is not below its start in byte order, got {}",
        Quoted(before)
    ))
}
