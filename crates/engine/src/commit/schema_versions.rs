//! Keeps a delayed schema command from undoing a later one.
//!
//! A command whose id names a schema version changes a table only at that version. The refusal has
//! the current one, so a client that still waits sends the command again, and an abandoned attempt
//! ends there. The versions are not stored: each sequencer starts with new ones.

use std::collections::HashMap;
use std::time::Duration;

use waybill_protocol::{Error, ErrorCode, SCHEMA_VERSION_FIELD};
use waybill_wal::Lsn;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::batch::CommitBody;
use crate::catalog::Catalog;

/// The drop of a table whose name shares a slot only causes a further refusal.
const SLOT_COUNT: usize = 1024;

/// The numbers of commands for one table since its last drop.
#[derive(Clone, Copy, Default)]
struct CommandCounts {
    log_mode_count: u64,
    definition_count: u64,
}

pub(super) struct SchemaVersions {
    initial_version: u64,
    /// By slot, the number of drops and of the commands for the dropped tables. It includes the
    /// drops of absent tables, which an earlier `TABLE.CREATE` must not follow either.
    slots: Vec<u64>,
    /// By name. It has only existing tables.
    tables: HashMap<Vec<u8>, CommandCounts>,
}

fn get_slot_index(table: &[u8]) -> usize {
    xxh3_64(table) as usize % SLOT_COUNT
}

fn parse_schema_version(id: &[u8]) -> Option<u64> {
    let mut parts = str::from_utf8(id).ok()?.split('@').skip(1);
    parts.find_map(|part| part.strip_prefix(SCHEMA_VERSION_FIELD)?.parse().ok())
}

impl SchemaVersions {
    /// `start_lsn` and `start_time` distinguish this sequencer from all others.
    pub fn new(start_lsn: Lsn, start_time: Duration) -> Self {
        Self {
            // Counting cannot overflow it.
            initial_version: xxh3_64_with_seed(&start_time.as_nanos().to_le_bytes(), start_lsn) / 4,
            slots: vec![0; SLOT_COUNT],
            tables: HashMap::new(),
        }
    }

    /// Fails if `body` would change a table, and `id` names another version than the current one.
    /// That counts only the commands which `body` could undo, so that others do not starve it.
    #[inline]
    pub fn check_command(
        &self,
        catalog: &Catalog,
        body: &CommitBody,
        id: &[u8],
        arena: &[u8],
    ) -> Result<(), Error> {
        let Some(name) = get_table_name(body, arena) else {
            return Ok(());
        };
        let counts = self.tables.get(name).copied().unwrap_or_default();
        let other_count = match (body, catalog.find_table(name)) {
            (CommitBody::CreateTable(_), Err(_)) => 0,
            (CommitBody::AddColumn(_, column), Ok(table))
                if table.find_column(column.name.as_bytes(), 0).is_err() =>
            {
                0
            }
            (CommitBody::SetLogMode(_, mode), Ok(table))
                if catalog.get_log_mode(table.id) != *mode =>
            {
                counts.log_mode_count
            }
            (CommitBody::DropTable(_), Ok(_)) => counts.log_mode_count + counts.definition_count,
            _ => return Ok(()),
        };
        let version = self.initial_version + self.slots[get_slot_index(name)] + other_count;
        if parse_schema_version(id).is_some_and(|expected| expected != version) {
            let message = format_args!("the id must name {SCHEMA_VERSION_FIELD}{version}");
            return Err(Error::new(ErrorCode::Conflict, message));
        }
        Ok(())
    }

    /// Counts `body` if it is a schema command.
    #[inline]
    pub fn record_command(&mut self, body: &CommitBody, arena: &[u8]) {
        if let Some(name) = get_table_name(body, arena) {
            let counts = self.tables.entry(name.to_vec()).or_default();
            match body {
                CommitBody::DropTable(_) => {
                    // All later versions of this name exceed its earlier ones.
                    self.slots[get_slot_index(name)] +=
                        counts.log_mode_count + counts.definition_count + 1;
                    self.tables.remove(name);
                }
                CommitBody::SetLogMode(..) => counts.log_mode_count += 1,
                _ => counts.definition_count += 1,
            }
        }
    }
}

/// Returns the table of a schema command.
#[inline]
fn get_table_name<'a>(body: &'a CommitBody, arena: &'a [u8]) -> Option<&'a [u8]> {
    match body {
        CommitBody::CreateTable(definition) => Some(definition.name.as_bytes()),
        CommitBody::AddColumn(table, _)
        | CommitBody::SetLogMode(table, _)
        | CommitBody::DropTable(table) => Some(table.get_bytes(arena)),
        CommitBody::Transaction(_) | CommitBody::Resolve | CommitBody::ExpireRows(..) => None,
    }
}
