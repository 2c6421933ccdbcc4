//! Table definitions and their grammar.

use crate::limits::{MAX_COLUMN_COUNT, MAX_DECIMAL_SCALE, MAX_KEY_BYTES};
use crate::{Arguments, ColumnType, Error, Quoted, parse_integer};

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
    /// Whether it is never null.
    pub is_required: bool,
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
            keyword.reject(&format!(
                "INT, TEXT, BYTES, BOOL, TIMESTAMP, or DECIMAL(0) to DECIMAL({MAX_DECIMAL_SCALE}) as the type of column {name}"
            ))
        })?;
        Ok(Column {
            name,
            column_type,
            is_required: false,
        })
    }

    pub(crate) fn take_table_definition(&mut self) -> Result<TableDefinition, Error> {
        let name = self.take_name("table")?;
        let mut columns: Vec<Column> = Vec::new();
        while !self.is_empty() && !self.starts_with_table_option() {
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
        let mut key_prefix_length = self.take_key_prefix_length()?;
        if self.take_if_keyword("REQUIRED") {
            self.take_required_columns(&mut columns)?;
        }
        if key_prefix_length.is_none() {
            key_prefix_length = self.take_key_prefix_length()?;
        }
        Ok(TableDefinition {
            name,
            columns,
            key_prefix_length,
        })
    }

    /// `REQUIRED` can also be the name of a column, which a type follows.
    fn starts_with_table_option(&self) -> bool {
        let mut rest = self.clone();
        rest.take_if_keyword("KEYPREFIX")
            || rest.take_if_keyword("REQUIRED")
                && rest.next().and_then(parse_integer::<u32>).is_some()
    }

    fn take_key_prefix_length(&mut self) -> Result<Option<u16>, Error> {
        if !self.take_if_keyword("KEYPREFIX") {
            return Ok(None);
        }
        let length: u16 = self.take_number("KEYPREFIX")?;
        if !(1..=MAX_KEY_BYTES).contains(&length.into()) {
            return Err(Error::invalid(format_args!(
                "KEYPREFIX is {length}, expected 1 to {MAX_KEY_BYTES}"
            )));
        }
        Ok(Some(length))
    }

    fn take_required_columns(&mut self, columns: &mut [Column]) -> Result<(), Error> {
        for _ in 0..self.take_number::<u32>("the count of REQUIRED columns")? {
            let name = self.take_bytes("REQUIRED column")?;
            let column = (columns.iter_mut()).find(|column| column.name.as_bytes() == name);
            let column = column.filter(|column| !column.is_required).ok_or_else(|| {
                let name = Quoted(name);
                Error::invalid(format_args!(
                    "REQUIRED names {name}, which is no column or is repeated"
                ))
            })?;
            column.is_required = true;
        }
        Ok(())
    }
}
