//! Requests that stack patches, imported operands and expiry markers on the rows of one table.

use rand::Rng;
use rand::seq::IteratorRandom;

use super::generator::{format_key, generate_data_column, generate_key};
use crate::model::request::{
    Action, Assignments, Columns, NUMBER_COLUMN, Operation, Request, Value,
};
use crate::world::World;

const TABLE_NAME: &str = "events";

pub fn generate_request(world: &mut World) -> Request {
    let table = TABLE_NAME.to_owned();
    let Some(expected) = world.model.get_last_entry().state.tables.get(&table) else {
        return Request::CreateTable {
            table,
            key_prefix_length: None,
        };
    };
    let operations = match world.random.random_range(0..32) {
        0 => {
            let (key, before) = (generate_key(world), generate_key(world));
            let action = Action::DeleteRange {
                before: before.max(key.clone()),
            };
            vec![Operation { table, key, action }]
        }
        1..3 => generate_operations(world, |world| Action::Put(generate_large_row(world))),
        3..16 => {
            // Expires up to an old row, so that most rows survive, and many of their bases do not.
            let versions = expected.rows.values().map(|row| row.version_bounds.get().0);
            let sample = versions.choose_multiple(&mut world.random, 4);
            let last_lsn = world.model.get_last_entry().position.lsn;
            let version = sample.into_iter().min().unwrap_or(last_lsn);
            let frame_count = last_lsn - version + u64::from(!world.choose_one_in(4));
            let before_lsn = world.model.find_transaction_boundary(frame_count as usize);
            return Request::ExpireRows { table, before_lsn };
        }
        _ => generate_operations(world, |_| Action::Increment(1)),
    };
    Request::Commit {
        has_id: true,
        import: None,
        operations,
    }
}

pub fn generate_import_part(world: &mut World) -> Vec<Operation> {
    // A long run keeps the markers below it out of later merges.
    let is_large = world.choose_one_in(8);
    generate_operations(world, |world| {
        let number = Value::Integer(world.random.random_range(-50..50));
        let columns = vec![(NUMBER_COLUMN.to_owned(), number)];
        match world.choose_one_in(3) {
            true => Action::Merge(Assignments {
                columns,
                null_columns: Vec::new(),
            }),
            false => Action::PutIfAbsent(if is_large {
                generate_large_row(world)
            } else {
                columns
            }),
        }
    })
}

fn generate_large_row(world: &mut World) -> Columns {
    let length = world.choose_size(128..world.settings.max_value_bytes);
    vec![generate_data_column(world, length as usize)]
}

fn generate_operations(
    world: &mut World,
    generate_action: impl Fn(&mut World) -> Action,
) -> Vec<Operation> {
    let key_count = world.settings.key_count;
    let operation_count = world.choose_size(1..key_count) as usize;
    let indexes = (0..key_count).choose_multiple(&mut world.random, operation_count);
    let generate_operation = |index| Operation {
        table: TABLE_NAME.to_owned(),
        key: format_key(&world.settings, index),
        action: generate_action(world),
    };
    indexes.into_iter().map(generate_operation).collect()
}
