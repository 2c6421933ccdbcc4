//! The arguments of `TABLE.EXPIRE`.

use std::time::Duration;

use crate::{Arguments, Error, Quoted, SchemaAction, parse_duration};

/// Selects the rows that `TABLE.EXPIRE` deletes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExpiryBound {
    /// The rows whose last write is at least this old.
    Age(Duration),
    /// The rows whose version is below this LSN.
    BeforeLsn(u64),
}

/// The arguments of `TABLE.EXPIRE ... COLUMN`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ColumnExpiry {
    /// The name of the column.
    pub column: Vec<u8>,
    /// The rows with a lower value are deleted.
    pub before: Vec<u8>,
    /// Where an earlier command has stopped.
    pub cursor: Option<Vec<u8>>,
    /// The time after which the command starts no further step.
    pub timeout: Option<Duration>,
}

impl Arguments<'_> {
    pub(crate) fn take_expiry(&mut self) -> Result<SchemaAction, Error> {
        let keyword = self.take_keyword("AGE duration, BEFORE lsn or COLUMN column")?;
        let bound = match keyword.as_bytes() {
            b"AGE" => ExpiryBound::Age(self.take_duration("AGE")?),
            b"BEFORE" => ExpiryBound::BeforeLsn(self.take_number("BEFORE")?),
            b"COLUMN" => return self.take_column_expiry().map(SchemaAction::ExpireByColumn),
            _ => return Err(keyword.reject("AGE, BEFORE or COLUMN after the id and the table")),
        };
        Ok(SchemaAction::ExpireRows(bound))
    }

    fn take_column_expiry(&mut self) -> Result<ColumnExpiry, Error> {
        let column = self.take_name("column")?.into();
        self.expect_keyword("BEFORE")?;
        let before = self.take_key("BEFORE")?.into();
        let (mut cursor, mut timeout) = (None, None);
        loop {
            if self.take_if_keyword("CURSOR") {
                cursor = Some(self.take_bytes("CURSOR")?.into());
            } else if self.take_if_keyword("TIMEOUT") {
                timeout = Some(Duration::from_millis(self.take_number("TIMEOUT")?));
            } else {
                return Ok(ColumnExpiry {
                    column,
                    before,
                    cursor,
                    timeout,
                });
            }
        }
    }

    /// The unit is mandatory, because a wrong guess of it would delete rows.
    pub(crate) fn take_duration(&mut self, parameter: &str) -> Result<Duration, Error> {
        let bytes = self.take_bytes(parameter)?;
        str::from_utf8(bytes)
            .ok()
            .filter(|text| text.ends_with(char::is_alphabetic))
            .and_then(|text| parse_duration(text).ok())
            .ok_or_else(|| {
                Error::invalid(format_args!(
                    "{parameter} must be a duration with a unit, such as 90d, 12h or 30s, up to 1000y, got {}",
                    Quoted(bytes)
                ))
            })
    }
}
