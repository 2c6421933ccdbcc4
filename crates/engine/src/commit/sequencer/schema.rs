//! Sequences the commands that change a whole table.

use std::sync::Arc;

use waybill_protocol::limits::MAX_NAME_BYTES;
use waybill_protocol::{Error, ErrorCode, ExpiryBound, LogMode, SchemaAction, SchemaCommand};
use waybill_store::TableId;
use waybill_wal::Lsn;

use super::{Sequencer, SequencerInput};
use crate::catalog::SchemaPlan;
use crate::format::payload::{CommitHeader, append_commit};
use crate::format::record::Record;
use crate::format::schema::SchemaChange;

impl Sequencer {
    /// A command with an id raises the version of its table even if it changes nothing, so that no
    /// earlier attempt with `VERSION` can contradict its result. So does the drop of an absent table
    /// with `VERSION`.
    pub(super) fn commit_schema_command(
        &mut self,
        input: &SequencerInput<'_>,
        command: &SchemaCommand,
        header: CommitHeader<'_>,
    ) -> Result<Lsn, Error> {
        let raise_version = || SchemaChange::RaiseVersion(command.table.clone());
        let plan = match command.action {
            SchemaAction::ExpireRows(bound) => self.plan_expiry(command, bound),
            _ => self.catalog.plan_command(command),
        };
        let mut change = match plan {
            Ok(SchemaPlan::Change(change)) => change,
            Ok(SchemaPlan::Repeated(lsn)) if header.id.is_none() => return Ok(lsn),
            Ok(SchemaPlan::Repeated(_)) => raise_version(),
            Err(error) => {
                let is_drop_of_absent_table = command.action.is_drop()
                    && error.code == ErrorCode::Invalid
                    && command.table.len() <= MAX_NAME_BYTES;
                // Failing drops must not use up the disk reserve.
                if is_drop_of_absent_table
                    && command.max_version != Lsn::MAX
                    && input.disk_refusal.is_none()
                {
                    self.log_schema_change(raise_version(), CommitHeader { id: None, ..header });
                }
                return Err(error);
            }
        };
        match change {
            SchemaChange::SetLogMode(table, LogMode::Rows)
                if let Some(import_id) = self.imports.find_merging_import(table) =>
            {
                let message = format_args!(
                    "the open import {import_id} merges into the table; it must commit or abort before the table can log whole rows"
                );
                return Err(Error::new(ErrorCode::TryAgain, message));
            }
            SchemaChange::DropColumn(table, column)
                if let Some(import_id) = self.imports.find_filling_import((table, column)) =>
            {
                let message = format_args!(
                    "the open import {import_id} fills the column; it must commit or abort before the column can be dropped"
                );
                return Err(Error::new(ErrorCode::TryAgain, message));
            }
            SchemaChange::DropTable(table) => {
                self.imports.abort_imports_into(&mut self.builder, table);
            }
            SchemaChange::ExpireRows(table, lsn) => {
                self.announce_blind_change(input, [table].into());
                self.recent_writes.record_expiry(table, lsn);
                self.imports.insert_guards.record_expiry(table, lsn);
            }
            SchemaChange::PurgeTable(table, _) => self.prepare_purge(input, table)?,
            SchemaChange::CreateIndex(table, ref mut index) => {
                index.status.state = self.choose_initial_state(input, table);
            }
            _ => {}
        }
        Ok(self.log_schema_change(change, header))
    }

    fn prepare_purge(&mut self, input: &SequencerInput<'_>, id: TableId) -> Result<(), Error> {
        // Its commit would put those values into the files after the purge.
        if let Some(import_id) = self.imports.find_oldest_import()
            && let Some(table) = self.catalog.get_table(id)
            && !table.get_dropped_ids().is_empty()
            && import_id < table.get_columns_version()
        {
            let message = format_args!(
                "the open import {import_id} can have values of a dropped column; it must end first"
            );
            return Err(Error::new(ErrorCode::TryAgain, message));
        }
        self.restart_sweeps_for_purge(input, id);
        Ok(())
    }

    fn plan_expiry(
        &self,
        command: &SchemaCommand,
        bound: ExpiryBound,
    ) -> Result<SchemaPlan, Error> {
        let table = self.catalog.find_expiring_table(command)?.id;
        let expiry_lsn = match bound {
            ExpiryBound::Age(age) => self.commit_times.find_expiry_lsn(self.uptime_ms, age),
            ExpiryBound::BeforeLsn(lsn) => lsn,
        };
        let next_lsn = self.builder.get_last().lsn + 1;
        if expiry_lsn > next_lsn {
            return Err(Error::invalid(format_args!(
                "BEFORE {expiry_lsn} is above the next LSN, {next_lsn}"
            )));
        }
        if let Some(import_id) = self.imports.find_oldest_import_into(table)
            && import_id < expiry_lsn
        {
            let message = format_args!(
                "the open import {import_id} can have rows with a version below {expiry_lsn}"
            );
            return Err(Error::new(ErrorCode::TryAgain, message));
        }
        Ok(SchemaPlan::Change(SchemaChange::ExpireRows(
            table, expiry_lsn,
        )))
    }

    /// Logs `change`, which was planned on the sequencer's catalog, and returns its commit LSN.
    pub(super) fn log_schema_change(
        &mut self,
        change: SchemaChange,
        header: CommitHeader<'_>,
    ) -> Lsn {
        let mut records = Vec::new();
        Record::Schema(Box::new(change.clone())).encode(&mut records);
        let (_, lsn) = append_commit(&mut self.builder, header, &records);
        self.recent_writes.record_schema_change(lsn);
        Arc::make_mut(&mut self.catalog)
            .apply_change(&change, lsn)
            .expect("the change was planned on this catalog");
        lsn
    }
}
