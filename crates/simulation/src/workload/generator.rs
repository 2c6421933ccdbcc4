//! Random requests over few tables and keys, so that they often depend on each other.

use bytes::Bytes;
use rand::Rng;
use rand::seq::IndexedRandom;
use waybill_engine::View;
use waybill_wal::MAX_PAYLOAD_BYTES;

use super::{columns, indexes, operands};
use crate::model::request::{
    Action, Assignments, Columns, DATA_COLUMN, NUMBER_COLUMN, Operation, Request, Value, format_tag,
};
use crate::reads::read_version;
use crate::world::World;
use crate::{Result, Settings};

const TABLE_NAMES: [&str; 3] = ["accounts", "events", "shipments"];
const KEYS_PER_PREFIX: u64 = 8;

/// Returns a key with a `/` after its prefix. Low keys are more frequent.
pub fn generate_key(world: &mut World) -> String {
    let key_count = world.settings.key_count;
    let index = match world.choose_one_in(2) {
        true => world.choose_size(0..key_count),
        false => world.random.random_range(0..key_count),
    };
    format_key(&world.settings, index)
}

pub fn format_key(settings: &Settings, index: u64) -> String {
    let padding = "-".repeat(settings.key_padding_bytes);
    format!(
        "{:02}/{padding}{}",
        index / KEYS_PER_PREFIX,
        index % KEYS_PER_PREFIX
    )
}

/// Returns the request that will be added to the model next. `view` is the primary's state.
pub fn generate_request(world: &mut World, view: &View) -> Result<Request> {
    if world.settings.targets_operands {
        return Ok(operands::generate_request(world));
    }
    if world.settings.has_indexes {
        return Ok(indexes::generate_request(world));
    }
    if world.settings.changes_columns {
        return Ok(columns::generate_request(world));
    }
    let table = TABLE_NAMES
        .choose(&mut world.random)
        .expect("a table name exists")
        .to_string();
    let tables = &world.model.get_last_entry().state.tables;
    let (has_no_table, is_missing) = (tables.is_empty(), !tables.contains_key(&table));
    if has_no_table || world.choose_one_in(if is_missing { 10 } else { 200 }) {
        let key_prefix_length = world
            .choose_one_in(2)
            .then(|| world.random.random_range(1..6));
        return Ok(Request::CreateTable {
            table,
            key_prefix_length,
        });
    }
    if world.choose_one_in(100) {
        return Ok(Request::AddColumn { table });
    }
    if world.choose_one_in(200) {
        return Ok(Request::DropTable { table });
    }
    // The other tables grow, as those without expiry do.
    if table == TABLE_NAMES[1] && world.choose_one_in(12) {
        let frame_count = world.choose_size(0..200) as usize;
        let before_lsn = world.model.find_transaction_boundary(frame_count);
        return Ok(Request::ExpireRows { table, before_lsn });
    }
    let mut operations = generate_operations(world, view)?;
    let is_chained = world.choose_one_in(world.settings.chained_commit_interval);
    if is_chained {
        for _ in 0..world.random.random_range(2..6) {
            let index = world.random.random_range(0..=operations.len());
            operations.insert(index, generate_large_put(world));
        }
    }
    // Without an id, the tag is a record. Only a small commit has its records in the commit frame.
    let has_id = is_chained || !world.choose_one_in(10);
    if !has_id {
        let key = format_tag(world.model.get_request_count());
        let tag = Operation {
            table: choose_table(world),
            key,
            action: Action::Delete,
        };
        let action = Action::Put(vec![generate_data_column(world, 8)]);
        operations = vec![
            Operation {
                table: choose_table(world),
                key: generate_key(world),
                action,
            },
            tag,
        ];
    }
    Ok(Request::Commit {
        has_id,
        import: None,
        operations,
    })
}

/// Returns the operations of a small commit.
pub fn generate_operations(world: &mut World, view: &View) -> Result<Vec<Operation>> {
    if world.settings.has_indexes {
        return Ok(indexes::generate_operations(world));
    }
    if world.settings.changes_columns {
        return Ok(columns::generate_operations(world));
    }
    let mut operations = Vec::new();
    let count_limit = if world.choose_one_in(32) { 64 } else { 12 };
    let operation_count = world.choose_size(1..count_limit) as usize;
    for index in 0..operation_count {
        let (table, key) = (choose_table(world), generate_key(world));
        let action = match world.random.random_range(0..48) {
            0..2 => Action::Insert(generate_columns(world, &table)),
            2..5 => Action::Update(generate_assignments(world, &table)),
            5..13 => Action::Increment(world.random.random_range(-20..50)),
            13..17 => Action::Delete,
            17 => Action::DeleteRange {
                before: generate_key(world).max(key.clone()),
            },
            18 => Action::Check(None),
            19..21 => Action::Check(Some(read_version(view, &world.model, &table, &key)?)),
            21 => Action::RequireAtLeast(world.random.random_range(-100..20)),
            22..26 if index + 1 < operation_count => {
                Action::IfBelow(world.random.random_range(-50..50))
            }
            40..46 => Action::Merge(generate_assignments(world, &table)),
            46.. => Action::PutIfAbsent(generate_columns(world, &table)),
            _ => Action::Put(generate_columns(world, &table)),
        };
        operations.push(Operation { table, key, action });
    }
    Ok(operations)
}

/// Returns the parts of an import.
pub fn generate_import_parts(world: &mut World) -> Vec<Vec<Operation>> {
    if world.settings.targets_operands {
        return vec![operands::generate_import_part(world)];
    }
    if world.settings.has_indexes {
        return indexes::generate_import_parts(world);
    }
    if world.settings.changes_columns {
        return columns::generate_import_parts(world);
    }
    let part_count = world.choose_size(0..10);
    let generate_part = |_| {
        let mut part: Vec<_> = (0..world.choose_size(1..64))
            .map(|_| generate_import_operation(world))
            .collect();
        if world.choose_one_in(world.settings.chained_commit_interval / 4) {
            part.extend((0..3).map(|_| generate_large_put(world)));
        }
        part
    };
    (0..part_count).map(generate_part).collect()
}

fn generate_import_operation(world: &mut World) -> Operation {
    let (table, key) = (choose_table(world), generate_key(world));
    let action = match world.random.random_range(0..10) {
        0..2 => Action::Delete,
        2..5 => Action::Merge(generate_assignments(world, &table)),
        5 => Action::PutIfAbsent(generate_columns(world, &table)),
        _ => Action::Put(generate_columns(world, &table)),
    };
    Operation { table, key, action }
}

fn generate_large_put(world: &mut World) -> Operation {
    let length = world
        .random
        .random_range(MAX_PAYLOAD_BYTES / 4..MAX_PAYLOAD_BYTES * 5 / 4);
    let action = Action::Put(vec![generate_data_column(world, length)]);
    Operation {
        table: choose_table(world),
        key: generate_key(world),
        action,
    }
}

/// Returns the name of a table that exists, if any does.
fn choose_table(world: &mut World) -> String {
    let tables = &world.model.get_last_entry().state.tables;
    let index = world.random.random_range(0..tables.len().max(1));
    (tables.keys().nth(index).cloned()).unwrap_or_else(|| TABLE_NAMES[0].to_owned())
}

fn generate_columns(world: &mut World, table: &str) -> Columns {
    let mut columns = Vec::new();
    if !world.choose_one_in(4) {
        let length = world.choose_size(0..world.settings.max_value_bytes);
        columns.push(generate_data_column(world, length as usize));
    }
    let table = world.model.get_last_entry().state.tables.get(table);
    let newest_column = table.and_then(|table| table.column_names.last());
    let name = match newest_column {
        Some(name) if world.random.random_ratio(1, 8) => name,
        _ => NUMBER_COLUMN,
    };
    if columns.is_empty() || world.random.random() {
        columns.push((
            name.to_owned(),
            Value::Integer(world.random.random_range(-50..50)),
        ));
    }
    columns
}

/// Most assignments keep the data column, so that a small change meets a long row.
fn generate_assignments(world: &mut World, table: &str) -> Assignments {
    let mut columns = generate_columns(world, table);
    if !world.choose_one_in(4) {
        columns.retain(|(name, _)| name != DATA_COLUMN);
    }
    let mut null_columns = vec![NUMBER_COLUMN, DATA_COLUMN];
    null_columns
        .retain(|name| columns.iter().all(|column| column.0 != *name) && world.choose_one_in(6));
    if columns.is_empty() && null_columns.is_empty() {
        null_columns.push(NUMBER_COLUMN);
    }
    Assignments {
        columns,
        null_columns,
    }
}

pub(super) fn generate_data_column(world: &mut World, length: usize) -> (String, Value) {
    // Zeros resemble the padding of the log and the unwritten parts of a file.
    let mut bytes = vec![0; length];
    if !world.choose_one_in(8) {
        world.random.fill(&mut bytes[..]);
    }
    (DATA_COLUMN.to_owned(), Value::Bytes(Bytes::from(bytes)))
}
