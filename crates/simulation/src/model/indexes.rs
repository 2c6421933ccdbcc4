//! What a unique index permits. The model does not know when a build ends, so it lets a commit add a
//! duplicate, and the reads check that no ready index has one.

use std::collections::BTreeMap;

use super::request::{Index, Request, Value};
use super::state::{Row, State, Table};

impl Index {
    /// Returns `None` if the index omits `row`.
    pub fn get_values<'a>(&self, row: &'a Row) -> Option<Vec<&'a Value>> {
        (self.columns.iter().map(|&name| row.columns.get(name))).collect()
    }
}

impl Table {
    /// Returns the keys of the rows whose values in `index` another row has too.
    pub fn list_duplicates(&self, index: &Index) -> Vec<&String> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for (key, row) in &self.rows {
            if let Some(values) = index.get_values(row) {
                groups.entry(values).or_default().push(key);
            }
        }
        (groups.into_values().filter(|keys| keys.len() > 1).flatten()).collect()
    }
}

impl State {
    /// Returns whether a row that `request` names is a duplicate in this state, which follows it.
    pub fn has_duplicate_of(&self, request: &Request) -> bool {
        let Request::Commit { operations, .. } = request else {
            return false;
        };
        operations.iter().any(|operation| {
            self.tables.get(&operation.table).is_some_and(|table| {
                (table.indexes.iter().filter(|index| index.is_unique))
                    .any(|index| table.list_duplicates(index).contains(&&operation.key))
            })
        })
    }

    /// Returns whether `table` has an index called `name` and rows that violate it.
    pub fn violates_index(&self, table: &str, name: &str) -> bool {
        self.tables.get(table).is_some_and(|table| {
            (table
                .indexes
                .iter()
                .filter(|index| index.is_unique && index.name == name))
            .any(|index| !table.list_duplicates(index).is_empty())
        })
    }
}
