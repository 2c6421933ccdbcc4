//! Positions in the output of `waybill tail`.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;

use waybill_protocol::{EpochSuffix, split_epoch_id};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

const ALL_CHANGES: u64 = u64::MAX;

/// Identifies the tables and the prefix whose changes a cursor counts. `None` stands for all.
pub type SelectionId = Option<u32>;

pub fn get_selection_id(tables: &[String], prefix: &str) -> SelectionId {
    let names = Vec::from_iter(BTreeSet::from_iter(tables.iter().map(String::as_str)));
    let seed = if prefix.is_empty() {
        0
    } else {
        xxh3_64(prefix.as_bytes())
    };
    (!names.is_empty()).then(|| xxh3_64_with_seed(names.join(" ").as_bytes(), seed) as u32)
}

/// The position after a transaction, written `LSN`, or after its first changes, written `LSN:COUNT`
/// or `LSN:COUNT:SELECTION`, each followed by `@EPOCH`. Every node decodes the same changes in the
/// same order, so it is valid on all.
#[derive(Clone, Copy, Debug)]
pub struct Cursor {
    pub lsn: u64,
    change_count: u64,
    selection_id: SelectionId,
    /// The epoch that has logged `lsn`. A bare LSN has none.
    epoch_id: Option<u64>,
}

impl Cursor {
    pub fn after_transaction(lsn: u64) -> Self {
        Self::inside_transaction(lsn, ALL_CHANGES, None)
    }

    pub fn inside_transaction(lsn: u64, change_count: u64, selection_id: SelectionId) -> Self {
        Self {
            lsn,
            change_count,
            selection_id,
            epoch_id: None,
        }
    }

    pub fn with_epoch(self, epoch_id: Option<u64>) -> Self {
        Self { epoch_id, ..self }
    }

    /// A bare LSN is in any epoch.
    pub fn is_in_epoch(self, epoch_id: Option<u64>) -> bool {
        self.epoch_id.is_none() || self.epoch_id == epoch_id
    }

    pub fn is_after(self, other: Self) -> bool {
        (self.lsn, self.change_count) > (other.lsn, other.change_count)
    }

    /// Returns the cursor of `FEED.READ` that follows the transaction of this position.
    pub fn format_transaction_end(self) -> String {
        format!("{}{}", self.lsn, EpochSuffix(self.epoch_id))
    }

    /// Returns the changes that it counts, unless it is between two transactions.
    pub fn get_selection_id(self) -> Option<SelectionId> {
        (self.change_count != ALL_CHANGES).then_some(self.selection_id)
    }

    /// Returns the LSN after which the feed holds every change that follows this position.
    pub fn get_feed_lsn(self) -> u64 {
        (self.lsn).saturating_sub((self.change_count != ALL_CHANGES).into())
    }
}

impl FromStr for Cursor {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || {
            let (text, epoch_id) = split_epoch_id(text)?;
            let mut numbers = text.splitn(3, ':').map(|digits| digits.parse::<u64>().ok());
            let (lsn, count) = (
                numbers.next()??,
                numbers.next().unwrap_or(Some(ALL_CHANGES))?,
            );
            let selection_id = match numbers.next() {
                Some(number) => Some(number?.try_into().ok()?),
                None => None,
            };
            Some(Self::inside_transaction(lsn, count, selection_id).with_epoch(epoch_id))
        };
        parse().ok_or("expected an LSN or a line's cursor")
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let (lsn, epoch) = (self.lsn, EpochSuffix(self.epoch_id));
        match (self.change_count, self.selection_id) {
            (ALL_CHANGES, _) => write!(formatter, "{lsn}{epoch}"),
            (count, None) => write!(formatter, "{lsn}:{count}{epoch}"),
            (count, Some(id)) => write!(formatter, "{lsn}:{count}:{id}{epoch}"),
        }
    }
}
