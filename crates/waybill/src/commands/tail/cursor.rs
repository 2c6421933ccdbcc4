//! Positions in the output of `waybill tail`.

use std::fmt;
use std::str::FromStr;

const ALL_CHANGES: u64 = u64::MAX;

/// The position after a transaction, written `LSN`, or after its first changes, written `LSN:COUNT`.
/// Every node decodes the same changes in the same order, so it is valid on all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Cursor {
    pub lsn: u64,
    change_count: u64,
}

impl Cursor {
    pub fn after_transaction(lsn: u64) -> Self {
        Self::inside_transaction(lsn, ALL_CHANGES)
    }

    pub fn inside_transaction(lsn: u64, change_count: u64) -> Self {
        Self { lsn, change_count }
    }

    /// Returns the LSN after which the feed holds every change that follows this position.
    pub fn get_feed_lsn(self) -> u64 {
        (self.lsn).saturating_sub((self.change_count != ALL_CHANGES).into())
    }
}

impl FromStr for Cursor {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = |digits: &str| digits.parse().or(Err("expected an LSN or a line's cursor"));
        Ok(match text.split_once(':') {
            Some((lsn, count)) => Self::inside_transaction(parse(lsn)?, parse(count)?),
            None => Self::after_transaction(parse(text)?),
        })
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self.change_count {
            ALL_CHANGES => write!(formatter, "{}", self.lsn),
            change_count => write!(formatter, "{}:{change_count}", self.lsn),
        }
    }
}
