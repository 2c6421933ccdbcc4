//! Renames and drops of columns, and the names that a table had before them.

use std::collections::{HashMap, VecDeque};

use waybill_protocol::{Error, ErrorCode, Quoted};
use waybill_wal::Lsn;

use super::table::ColumnCache;
use super::{ColumnId, Table};

/// A table remembers this many renames, and one more for each of its columns.
const MIN_RENAME_COUNT: usize = 32;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Rename {
    pub lsn: Lsn,
    pub column_id: ColumnId,
    pub old_name: String,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct RenameHistory {
    /// The last ones, oldest first.
    pub renames: VecDeque<Rename>,
    /// The LSN of the last rename that is forgotten.
    pub start_lsn: Lsn,
}

impl Table {
    /// Returns `None` if the column is absent, or if `new_name` is in use.
    pub(super) fn rename_column(&mut self, id: ColumnId, new_name: &str, lsn: Lsn) -> Option<()> {
        (self.get_column(id)).filter(|_| self.look_up_column(new_name.as_bytes()).is_none())?;
        let old_name = std::mem::replace(&mut self.columns[id].column.name, new_name.into());
        let renames = &mut self.history.renames;
        renames.push_back(Rename {
            lsn,
            column_id: id,
            old_name,
        });
        if renames.len() > MIN_RENAME_COUNT + self.columns.len() {
            self.history.start_lsn = renames.pop_front()?.lsn;
        }
        self.cache = ColumnCache::default();
        Some(())
    }

    /// Returns `None` if the column is absent, or in an index.
    pub(super) fn drop_column(&mut self, id: ColumnId, lsn: Lsn) -> Option<()> {
        let is_indexed = (self.indexes.iter()).any(|index| index.column_ids.contains(&id));
        self.get_column(id).filter(|_| !is_indexed)?;
        self.columns[id].dropped_lsn = Some(lsn);
        self.cache = ColumnCache::default();
        Some(())
    }

    /// Returns the LSN, the column and the name of each remembered rename and of each drop.
    fn iter_removed_names(&self) -> impl Iterator<Item = (Lsn, ColumnId, &str)> {
        let renames = self.history.renames.iter();
        let drops = (self.columns.iter().enumerate())
            .filter_map(|(id, entry)| Some((entry.dropped_lsn?, id, &*entry.column.name)));
        (renames.map(|rename| (rename.lsn, rename.column_id, &*rename.old_name))).chain(drops)
    }

    /// Returns the LSN of the last rename or drop of a column, or else that of the table's creation.
    #[inline]
    pub(crate) fn get_removal_lsn(&self) -> Lsn {
        let lsns = || self.iter_removed_names().map(|removal| removal.0);
        *(self.cache.removal_lsn).get_or_init(|| lsns().fold(self.created_lsn, Lsn::max))
    }

    /// Returns the LSN since which the columns that `is_selected` accepts have been as they are.
    pub(super) fn find_last_change(&self, is_selected: impl Fn(ColumnId) -> bool) -> Lsn {
        let additions = (self.columns.iter().enumerate()).map(|(id, entry)| (entry.added_lsn, id));
        let removals = self.iter_removed_names().map(|(lsn, id, _)| (lsn, id));
        let changes = additions
            .chain(removals)
            .filter(|change| is_selected(change.1));
        (changes.map(|change| change.0))
            .fold(self.created_lsn.max(self.history.start_lsn), Lsn::max)
    }

    /// Returns the table with the columns that it had at `lsn`, and the LSN of their next change.
    /// Returns `None` if their names are forgotten.
    pub(crate) fn rewind_columns(&self, lsn: Lsn) -> Option<(Self, Lsn)> {
        if lsn < self.history.start_lsn {
            return None;
        }
        let mut table = self.clone();
        table.cache = ColumnCache::default();
        while let Some(rename) = (table.history.renames).pop_back_if(|rename| rename.lsn > lsn) {
            table.columns[rename.column_id].column.name = rename.old_name;
        }
        for entry in &mut table.columns {
            entry.dropped_lsn.take_if(|dropped_lsn| *dropped_lsn > lsn);
            // A later column can have the name of an earlier one.
            if entry.added_lsn > lsn {
                entry.dropped_lsn = Some(lsn);
            }
        }
        let added_lsns = self.columns.iter().map(|entry| entry.added_lsn);
        let end_lsns = added_lsns.chain(self.iter_removed_names().map(|removal| removal.0));
        Some((
            table,
            end_lsns
                .filter(|&end_lsn| end_lsn > lsn)
                .min()
                .unwrap_or(Lsn::MAX),
        ))
    }

    /// Fails unless each column of `ids` still has the name that it had at `lsn`.
    pub(crate) fn check_names_since(
        &self,
        lsn: Lsn,
        mut ids: impl Iterator<Item = ColumnId>,
    ) -> Result<(), Error> {
        if lsn < self.history.start_lsn {
            let message = "too many columns were renamed while the commit waited";
            return Err(Error::new(ErrorCode::TryAgain, message));
        }
        ids.try_for_each(|id| {
            let mut renames = self.history.renames.iter();
            match renames.find(|rename| rename.column_id == id && rename.lsn > lsn) {
                Some(rename) => Err(self.reject_name(rename.old_name.as_bytes(), Some(id))),
                None if self.get_column(id).is_some() => Ok(()),
                None => Err(self.reject_name(self.columns[id].column.name.as_bytes(), Some(id))),
            }
        })
    }

    /// Fails if a name has moved from one column to another since the import `import_id` began. Its
    /// parts could then mean either.
    pub(crate) fn check_import_names(&self, import_id: Lsn) -> Result<(), Error> {
        if self.get_removal_lsn() <= import_id.max(self.created_lsn) {
            return Ok(());
        }
        let mut former_ids = HashMap::new();
        let reused = self.iter_removed_names().find(|&(lsn, id, name)| {
            lsn > import_id
                && (*former_ids.entry(name).or_insert(id) != id
                    || (self.look_up_column(name.as_bytes())).is_some_and(|other| other != id))
        });
        let reason = match reused {
            Some((_, _, name)) => format!("the name {name} has moved to another column"),
            None if import_id < self.history.start_lsn => "too many columns were renamed".into(),
            None => return Ok(()),
        };
        Err(Error::invalid(format_args!(
            "in table {}, {reason} since import {import_id} began; begin a new import",
            self.name
        )))
    }

    /// Returns the error for a `name` that no column has.
    #[cold]
    pub(super) fn reject_column(&self, name: &[u8]) -> Error {
        let removals = self
            .iter_removed_names()
            .filter(|removal| removal.2.as_bytes() == name);
        self.reject_name(name, removals.max().map(|removal| removal.1))
    }

    /// `former_id` is the column that has had `name`, if any.
    fn reject_name(&self, name: &[u8], former_id: Option<ColumnId>) -> Error {
        let reason = match former_id.map(|id| self.get_column(id)) {
            Some(Some(column)) => format!(": it was renamed to {}", column.name),
            Some(None) => ": it was dropped".into(),
            None => String::new(),
        };
        Error::invalid(format_args!("no such column {}{reason}", Quoted(name)))
    }
}
