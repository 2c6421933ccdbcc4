//! What a unique index permits. The model does not know when a build ends, so it lets a commit add a
//! duplicate, and the reads check that no ready index has one.

use std::collections::BTreeMap;

use super::Model;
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

/// Returns the key, and the values in `index`, of each operation on `table` in the import of `request`.
fn list_imported_values<'a>(
    request: &'a Request,
    table: &str,
    index: &Index,
) -> Vec<(&'a String, Vec<&'a Value>)> {
    let Request::Commit {
        import: Some(import),
        ..
    } = request
    else {
        return Vec::new();
    };
    let operations = import
        .parts
        .iter()
        .flatten()
        .filter(|operation| operation.table == table);
    let claims = operations.filter_map(|operation| {
        let columns = operation.action.get_columns()?;
        let get_value = |name: &&str| Some(&columns.iter().find(|column| column.0 == *name)?.1);
        Some((
            &operation.key,
            index.columns.iter().map(get_value).collect::<Option<_>>()?,
        ))
    });
    claims.collect()
}

impl Model {
    /// Returns whether the import of `request` has values of a unique index that another row has had
    /// since it began, or has in any import.
    pub(super) fn may_import_duplicate(&self, request: &Request) -> bool {
        let Request::Commit {
            import: Some(import),
            ..
        } = request
        else {
            return false;
        };
        let tables = || {
            self.entries
                .range(import.id..)
                .flat_map(|(_, entry)| &entry.state.tables)
        };
        let indexes = tables().flat_map(|(name, table)| {
            table
                .indexes
                .iter()
                .map(move |index| (&index.name, (name, index)))
        });
        let indexes = BTreeMap::from_iter(indexes.filter(|(_, (_, index))| index.is_unique));
        indexes.into_values().any(|(name, index)| {
            let claims = list_imported_values(request, name, index);
            let is_duplicate = |(key, values): (&String, Vec<&Value>)| {
                (claims.iter()).any(|claim| claim.0 != key && claim.1 == values)
            };
            let rows = tables()
                .filter(|table| table.0 == name)
                .flat_map(|(_, table)| &table.rows);
            (self
                .requests
                .iter()
                .flat_map(|other| list_imported_values(&other.request, name, index)))
            .chain(rows.filter_map(|(key, row)| Some((key, index.get_values(row)?))))
            .any(is_duplicate)
        })
    }
}
