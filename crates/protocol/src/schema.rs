//! Table definitions and their grammar.

use crate::limits::{MAX_COLUMN_COUNT, MAX_KEY_BYTES};
use crate::{Arguments, ColumnType, Error};

/// What the log, and so the change feed, holds for an update of a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LogMode {
    /// The whole row.
    Rows,
    /// Only some columns, if that is much shorter.
    Changes,
}

/// A column definition.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Column {
    /// The name, unique in its table.
    pub name: String,
    /// The type of its values.
    pub column_type: ColumnType,
}

/// The arguments of `TABLE.CREATE`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TableDefinition {
    /// The table name.
    pub name: String,
    /// The columns, in definition order.
    pub columns: Vec<Column>,
    /// The argument of `KEYPREFIX`.
    pub key_prefix_length: Option<u16>,
}

impl LogMode {
    /// Returns the keyword of the mode.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Rows => "ROWS",
            Self::Changes => "CHANGES",
        }
    }
}

impl Arguments<'_> {
    pub(crate) fn take_log_mode(&mut self) -> Result<LogMode, Error> {
        if self.take_if_keyword("ROWS") {
            Ok(LogMode::Rows)
        } else if self.take_if_keyword("CHANGES") {
            Ok(LogMode::Changes)
        } else {
            Err(Error::invalid("the log mode must be ROWS or CHANGES"))
        }
    }

    pub(crate) fn take_column(&mut self) -> Result<Column, Error> {
        let name = self.take_name("column")?;
        let keyword = self.take_keyword("column type")?;
        let column_type = ColumnType::parse(keyword.as_bytes()).ok_or_else(|| {
            keyword.reject(&format!("INT, TEXT or BYTES as the type of column {name}"))
        })?;
        Ok(Column { name, column_type })
    }

    pub(crate) fn take_table_definition(&mut self) -> Result<TableDefinition, Error> {
        let name = self.take_name("table")?;
        let mut columns: Vec<Column> = Vec::new();
        let mut key_prefix_length = None;
        while !self.is_empty() {
            if self.take_if_keyword("KEYPREFIX") {
                let length: u16 = self.take_number("KEYPREFIX")?;
                if !(1..=MAX_KEY_BYTES).contains(&length.into()) {
                    return Err(Error::invalid(format_args!(
                        "KEYPREFIX is {length}, expected 1 to {MAX_KEY_BYTES}"
                    )));
                }
                key_prefix_length = Some(length);
                break;
            }
            let column = self.take_column()?;
            if columns.iter().any(|other| other.name == column.name) {
                return Err(Error::invalid(format_args!(
                    "column {} is defined twice",
                    column.name
                )));
            }
            if columns.len() == MAX_COLUMN_COUNT {
                return Err(Error::invalid(format_args!(
                    "a table has at most {MAX_COLUMN_COUNT} columns"
                )));
            }
            columns.push(column);
        }
        Ok(TableDefinition {
            name,
            columns,
            key_prefix_length,
        })
    }
}
