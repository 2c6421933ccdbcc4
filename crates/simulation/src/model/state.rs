//! The meaning of each request, on persistent maps. Shares no logic with the engine.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;

use imbl::{OrdMap, OrdSet, Vector};
use waybill_protocol::ErrorCode;
use waybill_wal::Lsn;

use super::columns::FormerName;
use super::request::{
    Action, Columns, DATA_COLUMN, Index, NUMBER_COLUMN, Operation, Request, RequestIndex, Value,
    format_tag,
};

/// One image of a row.
#[derive(Debug)]
pub struct Row {
    pub columns: BTreeMap<String, Value>,
    /// The lowest and highest possible version. The model does not know which frame of a chain
    /// carries the row, so the first read fixes the version for all later reads on all nodes.
    pub version_bounds: Cell<(Lsn, Lsn)>,
}

/// A table at one LSN.
#[derive(Clone, Debug)]
pub struct Table {
    pub column_names: Vec<String>,
    /// For each of `column_names`, the key of its values in [`Row::columns`], which never changes.
    pub column_keys: Vec<String>,
    pub former_names: Vector<FormerName>,
    pub rows: OrdMap<String, Rc<Row>>,
    pub indexes: Vec<Index>,
}

/// The database at one LSN. Cloning it takes constant time.
#[derive(Clone, Debug, Default)]
pub struct State {
    pub tables: OrdMap<String, Table>,
    pub open_imports: OrdSet<Lsn>,
    /// The last commit of an import.
    pub last_import_lsn: Lsn,
    /// The values of the last request's `RETURN` operations.
    pub returned_numbers: Vec<Option<i64>>,
}

impl State {
    /// Returns the state after `request`, whose frames have the LSNs `first_lsn..=commit_lsn`.
    pub fn execute(
        &self,
        index: RequestIndex,
        request: &Request,
        (first_lsn, commit_lsn): (Lsn, Lsn),
    ) -> Result<Self, ErrorCode> {
        let mut state = self.clone();
        state.returned_numbers.clear();
        let tag = format_tag(index);
        let is_valid = match request {
            Request::Commit {
                import, operations, ..
            } => {
                if !self.can_bind(operations) {
                    return Err(ErrorCode::Invalid);
                }
                if let Some(import) = import {
                    state.last_import_lsn = commit_lsn;
                    state
                        .open_imports
                        .remove(&import.id)
                        .ok_or(ErrorCode::Invalid)?;
                    for part in import.parts.iter() {
                        state.execute_operations(
                            part,
                            import.id,
                            (import.id + 1, commit_lsn - 1),
                        )?;
                    }
                }
                state.execute_operations(operations, Lsn::MAX, (first_lsn, commit_lsn))?;
                true
            }
            Request::CreateTable { table, .. } => {
                let column_names = vec![NUMBER_COLUMN.to_owned(), DATA_COLUMN.to_owned(), tag];
                let definition = Table {
                    column_keys: column_names.clone(),
                    former_names: Vector::new(),
                    column_names,
                    rows: OrdMap::new(),
                    indexes: Vec::new(),
                };
                state.tables.insert(table.clone(), definition).is_none()
            }
            Request::AddColumn { table } => {
                let table = state.get_table(table)?;
                let is_new = !table.column_names.contains(&tag);
                table.add_column(&tag, tag.clone());
                is_new
            }
            Request::AddNamedColumn { table, name } => {
                (state.get_table(table)?).add_column(name, format!("{name}@{commit_lsn}"));
                true
            }
            Request::RenameColumn {
                table,
                name,
                new_name,
            } => (state.get_table(table)?).change_column(name, Some(new_name), commit_lsn),
            Request::DropColumn { table, name } => {
                (state.get_table(table)?).change_column(name, None, commit_lsn)
            }
            Request::ExpireRows { table, before_lsn } => {
                let rows = &mut state.get_table(table)?.rows;
                let old_rows = std::mem::take(rows).into_iter();
                rows.extend(old_rows.filter(|(_, row)| row.version_bounds.get().0 >= *before_lsn));
                true
            }
            Request::CreateIndex { table, index } => {
                let indexes = &mut state.get_table(table)?.indexes;
                if indexes.iter().all(|other| other.name != index.name) {
                    indexes.push(index.clone());
                }
                true
            }
            Request::DropIndex { table, name } => {
                let indexes = &mut state.get_table(table)?.indexes;
                indexes.extract_if(.., |index| index.name == *name).count() == 1
            }
            Request::DropTable { table } => state.tables.remove(table).is_some(),
        };
        is_valid.then_some(state).ok_or(ErrorCode::Invalid)
    }

    /// Returns whether all tables and columns that `operations` name exist.
    pub fn can_bind(&self, operations: &[Operation]) -> bool {
        operations.iter().all(|operation| {
            self.tables.get(&operation.table).is_some_and(|table| {
                let mut columns = operation.action.get_columns().into_iter().flatten();
                columns.all(|(name, _)| table.column_names.contains(name))
            })
        })
    }

    fn get_table(&mut self, name: &str) -> Result<&mut Table, ErrorCode> {
        self.tables.get_mut(name).ok_or(ErrorCode::Invalid)
    }

    /// The names of columns are the first ones since `naming_lsn`.
    fn execute_operations(
        &mut self,
        operations: &[Operation],
        naming_lsn: Lsn,
        version_bounds: (Lsn, Lsn),
    ) -> Result<(), ErrorCode> {
        let require = |condition: bool| condition.then_some(()).ok_or(ErrorCode::Conflict);
        let mut operations = operations.iter();
        while let Some(Operation { table, key, action }) = operations.next() {
            let table = self.tables.get_mut(table).ok_or(ErrorCode::Invalid)?;
            let columns = action
                .get_columns()
                .map(|columns| table.resolve_columns(columns, naming_lsn));
            let (columns, rows) = (&columns.transpose()?.unwrap_or_default(), &mut table.rows);
            let row = rows.get(key).cloned();
            let number = row
                .as_ref()
                .and_then(|row| match row.columns.get(NUMBER_COLUMN) {
                    Some(Value::Integer(number)) => Some(*number),
                    _ => None,
                });
            let mut write_row = |base: Option<&Rc<Row>>, patch: &Columns| {
                let mut columns = base.map(|row| row.columns.clone()).unwrap_or_default();
                columns.extend(patch.iter().cloned());
                columns.retain(|name, _| !action.get_null_columns().contains(&name.as_str()));
                // Only an import keeps the values of dropped columns, on which its fills depend.
                columns.retain(|key, _| naming_lsn != Lsn::MAX || table.column_keys.contains(key));
                rows.insert(
                    key.clone(),
                    Rc::new(Row {
                        columns,
                        version_bounds: version_bounds.into(),
                    }),
                );
            };
            match action {
                Action::Put(_) => write_row(None, columns),
                Action::Insert(_) => {
                    require(row.is_none())?;
                    write_row(None, columns);
                }
                Action::PutIfAbsent(_) if row.is_some() => {}
                Action::PutIfAbsent(_) => write_row(None, columns),
                Action::Update(_) => {
                    require(row.is_some())?;
                    write_row(row.as_ref(), columns);
                }
                Action::Merge(_) => write_row(row.as_ref(), columns),
                Action::Fill(_) => {
                    let mut columns = columns.clone();
                    columns.retain(|(key, _)| {
                        (row.as_ref()).is_some_and(|row| !row.columns.contains_key(key))
                    });
                    if !columns.is_empty() {
                        write_row(row.as_ref(), &columns);
                    }
                }
                Action::Return => self.returned_numbers.push(number),
                Action::Increment(delta) => {
                    let sum = Value::Integer(number.unwrap_or(0) + delta);
                    write_row(row.as_ref(), &vec![(NUMBER_COLUMN.to_owned(), sum)]);
                }
                Action::Delete => drop(rows.remove(key)),
                Action::DeleteRange { before } => {
                    let keys = rows.range(key.clone()..).map(|(key, _)| key.clone());
                    for key in keys.take_while(|key| key < before).collect::<Vec<_>>() {
                        rows.remove(&key);
                    }
                }
                Action::Check(None) => require(row.is_some())?,
                // A client learns a version only from a read, which has fixed it.
                &Action::Check(Some(version)) => {
                    require(
                        row.map_or((0, 0), |row| row.version_bounds.get()) == (version, version),
                    )?;
                }
                Action::RequireAtLeast(operand) => {
                    require(number.is_some_and(|number| number >= *operand))?
                }
                Action::IfBelow(operand) => {
                    if number.is_none_or(|number| number >= *operand)
                        && let Some(Operation {
                            action: Action::Return,
                            ..
                        }) = operations.next()
                    {
                        self.returned_numbers.push(None);
                    }
                }
            }
        }
        Ok(())
    }
}
