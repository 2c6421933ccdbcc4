//! Decides what a schema command changes.
//!
//! An attempt whose client has given up can arrive at any later time. With `VERSION`, it changes
//! nothing if a command that it could undo has a higher LSN. Only those count, so that other
//! commands on the table do not starve it.

use waybill_protocol::limits::{MAX_COLUMN_COUNT, MAX_TABLE_COUNT, MAX_TOTAL_COLUMN_COUNT};
use waybill_protocol::{
    Column, Error, ErrorCode, LogMode, Quoted, SCHEMA_VERSION_FIELD, SchemaAction, SchemaCommand,
    TableDefinition,
};
use waybill_wal::Lsn;

use super::{Catalog, ColumnId, Table, count_columns};
use crate::format::schema::SchemaChange;

/// What the sequencer must do for a schema command.
pub(crate) enum SchemaPlan {
    Change(SchemaChange),
    /// The command repeats the commit with this LSN.
    Repeated(Lsn),
}

impl Catalog {
    /// Plans any `command` but `TABLE.EXPIRE`, whose bound depends on the sequencer's clock.
    pub(crate) fn plan_command(&self, command: &SchemaCommand) -> Result<SchemaPlan, Error> {
        let table = match (self.find_table(&command.table), &command.action) {
            (Err(_), SchemaAction::CreateTable(definition)) => {
                check_version(command, self.get_absent_version(&command.table))?;
                return self.plan_create_table(definition).map(SchemaPlan::Change);
            }
            (Err(error), SchemaAction::Purge(_)) => {
                let mut tables = self.dropped_tables.iter();
                let table = tables.rfind(|table| table.name.as_bytes() == command.table);
                let change = SchemaChange::PurgeTable(table.ok_or(error)?.id, Vec::new());
                return Ok(SchemaPlan::Change(change));
            }
            (table, _) => table?,
        };
        let (change, version) = match &command.action {
            SchemaAction::CreateTable(definition) => {
                return find_definition(table, definition).map(SchemaPlan::Repeated);
            }
            SchemaAction::AddColumn(column) => match find_column_definition(table, column)? {
                Some(lsn) => return Ok(SchemaPlan::Repeated(lsn)),
                None => (
                    self.plan_add_column(table, column)?,
                    table.get_removal_lsn(),
                ),
            },
            SchemaAction::RenameColumn { column, new_name } => (
                plan_rename_column(table, column, new_name)?,
                table.schema_version,
            ),
            SchemaAction::DropColumn(column) => {
                (plan_drop_column(table, column)?, table.schema_version)
            }
            &SchemaAction::SetLogMode(mode) => (
                SchemaChange::SetLogMode(table.id, mode),
                if mode == table.log_mode {
                    0
                } else {
                    table.log_mode_lsn
                },
            ),
            SchemaAction::CreateIndex(index) => match self.plan_create_index(table, index)? {
                SchemaPlan::Change(change) => (change, table.schema_version),
                repetition => return Ok(repetition),
            },
            SchemaAction::DropIndex(name) => (
                SchemaChange::DropIndex(table.id, table.find_index(name)?.id),
                table.schema_version,
            ),
            SchemaAction::DropTable => (SchemaChange::DropTable(table.id), table.schema_version),
            SchemaAction::Purge(prefix) => (SchemaChange::PurgeTable(table.id, prefix.clone()), 0),
            SchemaAction::ExpireRows(_) => unreachable!("the sequencer plans an expiry"),
            SchemaAction::ExpireByColumn(_) => {
                return Err(Error::invalid("an expiry by a column is not one commit"));
            }
        };
        check_version(command, version)?;
        Ok(SchemaPlan::Change(change))
    }

    /// Returns the table of a `TABLE.EXPIRE`.
    pub fn find_expiring_table(&self, command: &SchemaCommand) -> Result<&Table, Error> {
        let table = self.find_table(&command.table)?;
        check_version(command, table.created_lsn).map(|()| table)
    }

    fn plan_create_table(&self, definition: &TableDefinition) -> Result<SchemaChange, Error> {
        if self.tables.len() == MAX_TABLE_COUNT {
            return Err(Error::invalid(format_args!(
                "a database has at most {MAX_TABLE_COUNT} tables"
            )));
        }
        self.check_total_column_count(definition.columns.len())?;
        let id = self.last_table_id + 1;
        Ok(SchemaChange::CreateTable(
            id,
            definition.clone(),
            LogMode::Changes,
        ))
    }

    fn plan_add_column(&self, table: &Table, column: &Column) -> Result<SchemaChange, Error> {
        if table.columns.len() == MAX_COLUMN_COUNT {
            return Err(Error::invalid(format_args!(
                "a table has at most {MAX_COLUMN_COUNT} columns, including its {} dropped ones",
                table.get_dropped_ids().len()
            )));
        }
        self.check_total_column_count(1)?;
        Ok(SchemaChange::AddColumn(table.id, column.clone()))
    }

    fn check_total_column_count(&self, added_count: usize) -> Result<(), Error> {
        let count = count_columns(self.tables.values()) + added_count;
        if count > MAX_TOTAL_COLUMN_COUNT {
            return Err(Error::invalid(format_args!(
                "all tables together would have {count} columns, the limit is {MAX_TOTAL_COLUMN_COUNT}"
            )));
        }
        Ok(())
    }
}

fn plan_rename_column(table: &Table, column: &[u8], new_name: &str) -> Result<SchemaChange, Error> {
    let (id, _) = table.find_column(column, 0)?;
    if table.look_up_column(new_name.as_bytes()).is_some() {
        return Err(Error::invalid(format_args!("column {new_name} exists")));
    }
    Ok(SchemaChange::RenameColumn(table.id, id, new_name.into()))
}

fn plan_drop_column(table: &Table, column: &[u8]) -> Result<SchemaChange, Error> {
    let (id, column) = table.find_column(column, 0)?;
    if let Some(index) = (table.indexes.iter()).find(|index| index.column_ids.contains(&id)) {
        return Err(Error::invalid(format_args!(
            "column {} is in index {}; drop that first",
            column.name, index.name
        )));
    }
    Ok(SchemaChange::DropColumn(table.id, id))
}

/// `version` is the LSN of the last command that `command` could undo.
fn check_version(command: &SchemaCommand, version: Lsn) -> Result<(), Error> {
    if version > command.max_version {
        let message = format_args!(
            "VERSION {} is outdated: table {} has {SCHEMA_VERSION_FIELD}{version}",
            command.max_version,
            Quoted(&command.table)
        );
        return Err(Error::new(ErrorCode::Conflict, message));
    }
    Ok(())
}

/// Returns the LSN since which `table` has had `definition`. Columns may have been added since, so
/// that an application can run its whole list of migrations at every start.
fn find_definition(table: &Table, definition: &TableDefinition) -> Result<Lsn, Error> {
    let columns = Vec::from_iter(table.iter_columns());
    let (listed, later) = columns.split_at(definition.columns.len().min(columns.len()));
    let is_initial = |id: ColumnId| table.columns[id].added_lsn == table.created_lsn;
    if table.key_prefix_length == definition.key_prefix_length
        && listed.iter().map(|entry| entry.1).eq(&definition.columns)
        && later.first().is_none_or(|next| !is_initial(next.0))
    {
        let end_id = listed.last().map_or(0, |last| last.0 + 1);
        return Ok(table.find_last_change(|id| id < end_id || is_initial(id)));
    }
    Err(Error::invalid(format_args!(
        "table {} exists with a different definition",
        definition.name
    )))
}

/// Returns the LSN since which `table` has had `column`, or `None` if no column has its name.
fn find_column_definition(table: &Table, column: &Column) -> Result<Option<Lsn>, Error> {
    match table.find_column(column.name.as_bytes(), 0) {
        Ok((id, existing)) if existing.column_type == column.column_type => {
            Ok(Some(table.find_last_change(|other| other == id)))
        }
        Ok((_, existing)) => Err(Error::invalid(format_args!(
            "column {} exists with type {}",
            existing.name, existing.column_type
        ))),
        Err(_) => Ok(None),
    }
}
