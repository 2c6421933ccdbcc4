//! The names of columns over time, and imports that insert rows.

use waybill_protocol::ErrorCode;
use waybill_wal::Lsn;

use super::Model;
use super::request::{Action, Columns, Request};
use super::state::{State, Table};

/// A name that a column no longer has.
#[derive(Clone, Debug)]
pub struct FormerName {
    name: String,
    column_key: String,
    end_lsn: Lsn,
}

impl Table {
    /// Does nothing if a column has `name`.
    pub(super) fn add_column(&mut self, name: &str, column_key: String) {
        if !self.column_names.iter().any(|other| other == name) {
            self.column_names.push(name.into());
            self.column_keys.push(column_key);
        }
    }

    /// Gives the column `name` its `new_name`, or drops it. Returns whether that is possible.
    pub(super) fn change_column(&mut self, name: &str, new_name: Option<&str>, lsn: Lsn) -> bool {
        let find_index = |name| self.column_names.iter().position(|other| other == name);
        let (Some(index), None) = (find_index(name), new_name.and_then(find_index)) else {
            return false;
        };
        self.former_names.push_back(FormerName {
            name: name.into(),
            column_key: self.column_keys[index].clone(),
            end_lsn: lsn,
        });
        match new_name {
            Some(new_name) => self.column_names[index] = new_name.into(),
            None => drop((
                self.column_names.remove(index),
                self.column_keys.remove(index),
            )),
        }
        true
    }

    /// Replaces each name with the key of the first column that has had it since `lsn`.
    pub(super) fn resolve_columns(
        &self,
        columns: &Columns,
        lsn: Lsn,
    ) -> Result<Columns, ErrorCode> {
        let resolve_name = |name: &String| {
            let former = (self.former_names.iter()).filter(|former| former.end_lsn > lsn);
            let mut names = (former.map(|former| (&former.name, &former.column_key)))
                .chain(self.column_names.iter().zip(&self.column_keys));
            names.find_map(|(other, key)| (other == name).then(|| key.clone()))
        };
        (columns.iter())
            .map(|(name, value)| Ok((resolve_name(name).ok_or(ErrorCode::Invalid)?, value.clone())))
            .collect()
    }
}

impl Model {
    /// Returns whether `request` publishes an import, and a row that this inserts may have existed
    /// while it was open.
    pub(super) fn may_insert_existing_row(&self, request: &Request) -> bool {
        let Request::Commit {
            import: Some(import),
            ..
        } = request
        else {
            return false;
        };
        let mut operations = import.parts.iter().flatten();
        operations.any(|operation| {
            let may_have_row = |state: &State| {
                let table = state.tables.get(&operation.table);
                state.last_import_lsn > import.id
                    || table.is_some_and(|table| table.rows.contains_key(&operation.key))
            };
            matches!(operation.action, Action::Insert(_))
                && self.has_state_since(import.id, may_have_row)
        })
    }
}
