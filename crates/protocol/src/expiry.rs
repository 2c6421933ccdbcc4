//! The arguments of `TABLE.EXPIRE`.

use std::time::Duration;

use crate::{Arguments, Error, Quoted, parse_duration};

/// Selects the rows that `TABLE.EXPIRE` deletes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExpiryBound {
    /// The rows whose last write is at least this old.
    Age(Duration),
    /// The rows whose version is below this LSN.
    BeforeLsn(u64),
}

impl Arguments<'_> {
    pub(crate) fn take_expiry_bound(&mut self) -> Result<ExpiryBound, Error> {
        let keyword = self.take_keyword("AGE duration or BEFORE lsn")?;
        match keyword.as_bytes() {
            b"AGE" => self.take_duration("AGE").map(ExpiryBound::Age),
            b"BEFORE" => self.take_number("BEFORE").map(ExpiryBound::BeforeLsn),
            _ => Err(keyword.reject("AGE or BEFORE after the id and the table")),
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
