//! Secondary indexes. An index is a table of the store whose keys are the indexed values of a row.
//!
//! Invariants:
//! - A ready index has the entry of every row whose indexed columns are all non-null.
//! - It has other, stale entries only if it is not [`Accuracy::Exact`], and reads then compare each
//!   entry with its row. Only a blind change, which does not read the rows that it replaces, leaves
//!   them: an import, a range delete or an expiry.
//! - Entries change only through the log, so replay reads nothing and all nodes hold the same ones.

mod check;
mod entry;
mod maintenance;

use waybill_store::TableId;
use waybill_wal::Lsn;

pub(crate) use self::check::IndexCheck;
pub use self::entry::{EntryBatch, IndexEntry, append_indexed_prefix, append_indexed_value};
pub(crate) use self::maintenance::IndexMaintenance;
use crate::ColumnId;

/// An index of a table.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Index {
    /// The id of its table in the store. Tables and indexes share one sequence of ids.
    pub id: TableId,
    /// The name, unique in its table.
    pub name: String,
    /// The indexed columns, in the order of the entries.
    pub column_ids: Vec<ColumnId>,
    /// Whether no two rows may have the same values.
    pub is_unique: bool,
    /// The part that changes without a command.
    pub status: IndexStatus,
    /// The LSN of `INDEX.CREATE`, or 0 before that is logged.
    pub(crate) created_lsn: Lsn,
}

/// How complete an index is.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct IndexStatus {
    /// The progress of the build.
    pub state: IndexState,
    /// The number of rows that the build has passed.
    pub built_row_count: u64,
    /// Whether there can be stale entries.
    pub accuracy: Accuracy,
    /// The unfinished sweep of an [`Accuracy::Unswept`] index.
    pub sweep: Option<Sweep>,
}

/// One pass over the entries of an index, which deletes the stale ones.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sweep {
    /// It has passed the entries below this key.
    pub next_key: Vec<u8>,
    /// The best accuracy with which it can still end.
    pub result: Accuracy,
}

/// The stages of the life of an index. Commits maintain its entries in all but [`Self::Failed`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum IndexState {
    /// An import that began before the index, and so lacks its entries, is still open.
    Waiting,
    /// The rows below this key have their entries.
    Building(Vec<u8>),
    /// It serves reads.
    Ready,
    /// A row does not fit the index, for this reason. It has no entries.
    Failed(String),
}

/// What is known about the stale entries of an index, from the most to the least.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Accuracy {
    /// There are none.
    Exact,
    /// A sweep has followed the last blind change, but has compared only samples of the rows that were
    /// not in memory.
    Sampled,
    /// No whole sweep has followed the last blind change.
    Unswept,
    /// As [`Self::Unswept`], and a purge waits for the next sweep, which therefore compares every entry.
    Unpurged,
}

impl IndexStatus {
    /// Returns the key at which the build, or else the sweep, continues. `None` means that neither is due.
    pub(crate) fn get_next_key(&self) -> Option<&[u8]> {
        match (&self.state, self.accuracy) {
            (IndexState::Building(key), _) => Some(key),
            (IndexState::Ready, Accuracy::Unswept | Accuracy::Unpurged) => {
                Some(self.sweep.as_ref().map_or(&[], |sweep| &sweep.next_key))
            }
            _ => None,
        }
    }
}

impl Index {
    /// Returns whether writes must log entries, which is also whether the store has its table.
    #[inline]
    pub fn is_maintained(&self) -> bool {
        !matches!(self.status.state, IndexState::Failed(_))
    }
}
