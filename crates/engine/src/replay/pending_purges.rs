//! The purges that this node has replayed but not finished. They are in its checkpoints, and so stay with
//! the files that need them through a restart, a seed or a restore.

use prost::Message;
use waybill_store::TableId;
use waybill_wal::Lsn;

use crate::Table;
use crate::commit_ids::RETURN_TABLE;
use crate::index::{Accuracy, IndexStatus};

/// With more pending prefixes, the whole table is purged.
const MAX_PREFIX_COUNT: usize = 64;

/// The purge of one table of the store, which can stand for several commands. A tag is never reused.
#[derive(Clone, PartialEq, Eq, Message)]
pub struct PendingPurge {
    #[prost(uint32, tag = "1")]
    pub table_id: TableId,
    #[prost(bytes = "vec", tag = "2")]
    pub prefix: Vec<u8>,
    /// The first and the last of those commands.
    #[prost(uint64, tag = "3")]
    pub first_lsn: Lsn,
    #[prost(uint64, tag = "4")]
    pub last_lsn: Lsn,
    /// The columns that were dropped by `last_lsn`.
    #[prost(uint32, repeated, tag = "5")]
    pub dropped_column_ids: Vec<u32>,
    /// For an index: the last command before the start of the running sweep, and of the last complete one.
    /// For the returned values, the former is [`Self::get_awaited_lsn`].
    #[prost(uint64, tag = "6")]
    pub sweeping_lsn: Lsn,
    #[prost(uint64, tag = "7")]
    pub swept_lsn: Lsn,
}

impl PendingPurge {
    /// For the returned values: the last command of the batch that ends once their ids have expired.
    /// Later commands form the next batch, so they neither postpone it nor each cause a rewrite.
    pub fn get_awaited_lsn(&self) -> Lsn {
        match self.sweeping_lsn >= self.first_lsn {
            true => self.sweeping_lsn,
            false => self.last_lsn,
        }
    }

    fn covers_keys_of(&self, other: &Self) -> bool {
        self.table_id == other.table_id && other.prefix.starts_with(&self.prefix)
    }
}

#[derive(Clone, Debug, Default)]
pub struct PendingPurges(pub Vec<PendingPurge>);

impl PendingPurges {
    /// Adds the `TABLE.PURGE` at `lsn`. Indexes and returned values have copies of the table's values.
    /// Without `table`, which is dropped then, the purge of the returned values also removes its old files.
    pub fn add_command(&mut self, table: Option<&Table>, prefix: &[u8], lsn: Lsn) {
        let create_purge = |table_id| PendingPurge {
            table_id,
            first_lsn: lsn,
            last_lsn: lsn,
            ..PendingPurge::default()
        };
        self.add_purge(create_purge(RETURN_TABLE));
        let Some(table) = table else {
            return;
        };
        let prefix_count = self.0.iter().filter(|it| it.table_id == table.id).count();
        self.add_purge(PendingPurge {
            prefix: Vec::from(if prefix_count < MAX_PREFIX_COUNT {
                prefix
            } else {
                &[]
            }),
            dropped_column_ids: (table.get_dropped_ids().iter().map(|&id| id as u32)).collect(),
            ..create_purge(table.id)
        });
        let index_ids = table.iter_maintained_indexes().map(|index| index.id);
        index_ids.for_each(|id| self.add_purge(create_purge(id)));
    }

    fn add_purge(&mut self, mut purge: PendingPurge) {
        let covered = Vec::from_iter(self.0.extract_if(.., |it| purge.covers_keys_of(it)));
        purge.first_lsn = (covered.iter().map(|it| it.first_lsn)).fold(purge.first_lsn, Lsn::min);
        if let [earlier] = &covered[..] {
            (purge.sweeping_lsn, purge.swept_lsn) = (earlier.sweeping_lsn, earlier.swept_lsn);
            if purge.table_id == RETURN_TABLE {
                purge.sweeping_lsn = earlier.get_awaited_lsn();
            }
        }
        self.0.push(purge);
    }

    /// Records the next status of the index `id`. Returns whether a sweep for a purge has ended.
    pub fn record_index_status(&mut self, id: TableId, [old, new]: [&IndexStatus; 2]) -> bool {
        let purge = self.0.iter_mut().find(|purge| purge.table_id == id);
        match (
            purge.filter(|_| old.accuracy == Accuracy::Unpurged),
            &old.sweep,
            &new.sweep,
        ) {
            (Some(purge), None, Some(_)) => purge.sweeping_lsn = purge.last_lsn,
            (Some(purge), Some(_), None) => {
                purge.swept_lsn = purge.sweeping_lsn;
                return true;
            }
            _ => {}
        }
        false
    }

    /// Removes the commands that `finished` has served.
    pub fn remove_finished(&mut self, finished: &PendingPurge) {
        self.0.retain_mut(|purge| {
            if finished.covers_keys_of(purge) {
                purge.first_lsn = purge.first_lsn.max(finished.last_lsn + 1);
            }
            purge.first_lsn <= purge.last_lsn
        });
    }

    /// Returns the LSN of the first unfinished command.
    pub fn get_first_lsn(&self) -> Option<Lsn> {
        self.0.iter().map(|purge| purge.first_lsn).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finished_purge_serves_only_earlier_commands_within_its_prefix() {
        let create_purge = |prefix: &str, lsn| PendingPurge {
            prefix: prefix.into(),
            first_lsn: lsn,
            last_lsn: lsn,
            ..PendingPurge::default()
        };
        let mut purges = PendingPurges::default();
        for (prefix, lsn) in [("ab", 1), ("a", 2), ("b", 3), ("a", 5)] {
            purges.add_purge(create_purge(prefix, lsn));
        }
        assert_eq!(purges.0.len(), 2);
        for (prefix, lsn, expected) in [
            ("ab", 1, Some(1)),
            ("a", 3, Some(3)),
            ("b", 3, Some(4)),
            ("a", 5, None),
        ] {
            purges.remove_finished(&create_purge(prefix, lsn));
            assert_eq!(
                purges.get_first_lsn(),
                expected,
                "prefix={prefix} lsn={lsn}"
            );
        }
    }
}
