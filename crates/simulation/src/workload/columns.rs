//! Requests that move few names between columns, fill columns, return values, and import new rows.

use rand::Rng;
use rand::seq::IndexedRandom;

use super::generator::{generate_data_column, generate_key};
use crate::model::request::{
    Action, Assignments, Columns, NUMBER_COLUMN, Operation, Request, Value,
};
use crate::world::World;

const TABLE: &str = "shipments";
const NAMES: [&str; 3] = ["x", "y", "z"];

fn choose_name(world: &mut World) -> &'static str {
    NAMES.choose(&mut world.random).expect("a name exists")
}

pub fn generate_request(world: &mut World) -> Request {
    let table = TABLE.to_owned();
    if !world
        .model
        .get_last_entry()
        .state
        .tables
        .contains_key(TABLE)
    {
        return Request::CreateTable {
            table,
            key_prefix_length: None,
        };
    }
    let (name, new_name) = (choose_name(world), choose_name(world));
    match world.random.random_range(0..120) {
        0..3 => Request::AddNamedColumn { table, name },
        3..8 => Request::RenameColumn {
            table,
            name,
            new_name,
        },
        8..10 => Request::DropColumn { table, name },
        10 => {
            let frame_count = world.choose_size(0..200) as usize;
            let before_lsn = world.model.find_transaction_boundary(frame_count);
            Request::ExpireRows { table, before_lsn }
        }
        _ => Request::Commit {
            has_id: true,
            import: None,
            operations: generate_operations(world),
        },
    }
}

pub fn generate_operations(world: &mut World) -> Vec<Operation> {
    let operation_count = world.choose_size(1..8);
    let operations = (1..=operation_count).map(|number| {
        let action = match world.random.random_range(0..10) {
            0..2 => Action::Increment(world.random.random_range(-20..50)),
            2..4 => Action::Return,
            4 if number < operation_count => Action::IfBelow(world.random.random_range(-50..50)),
            _ => generate_write(world),
        };
        create_operation(generate_key(world), action)
    });
    operations.collect()
}

pub fn generate_import_parts(world: &mut World) -> Vec<Vec<Operation>> {
    if world.choose_one_in(2) {
        // Most of these rows are absent at first, and the keys differ.
        let mut keys = Vec::from_iter((0..4).map(|_| generate_key(world)));
        let table = world
            .model
            .get_last_entry()
            .state
            .tables
            .get(TABLE)
            .cloned();
        keys.retain(|key| {
            table
                .as_ref()
                .is_some_and(|table| !table.rows.contains_key(key))
                || world.choose_one_in(10)
        });
        keys.sort();
        keys.dedup();
        let create_part = |key| {
            vec![create_operation(
                key,
                Action::Insert(generate_columns(world)),
            )]
        };
        return keys.into_iter().map(create_part).collect();
    }
    let part_count = world.choose_size(1..4);
    let generate_part = |_| {
        let operations = (0..world.choose_size(1..32))
            .map(|_| create_operation(generate_key(world), generate_write(world)));
        operations.collect()
    };
    (0..part_count).map(generate_part).collect()
}

fn create_operation(key: String, action: Action) -> Operation {
    let table = TABLE.to_owned();
    Operation { table, key, action }
}

fn generate_write(world: &mut World) -> Action {
    let columns = generate_columns(world);
    match world.random.random_range(0..9) {
        0..2 => Action::Delete,
        2 => Action::Put(columns),
        3 => Action::PutIfAbsent(columns),
        4..6 => {
            let is_null = columns.iter().all(|column| column.0 != NUMBER_COLUMN);
            let null_columns = Vec::from_iter(is_null.then_some(NUMBER_COLUMN));
            Action::Merge(Assignments {
                columns,
                null_columns,
            })
        }
        _ => Action::Fill(columns),
    }
}

fn generate_columns(world: &mut World) -> Columns {
    let table = world.model.get_last_entry().state.tables.get(TABLE);
    let mut names = table.map_or(Vec::new(), |table| table.column_names.clone());
    names.retain(|name| {
        (name == NUMBER_COLUMN || NAMES.contains(&&**name)) && world.choose_one_in(2)
    });
    let random = &mut world.random;
    let mut columns = Vec::from_iter(
        (names.into_iter()).map(|name| (name, Value::Integer(random.random_range(-50..50)))),
    );
    // A long row is updated by patches.
    if world.choose_one_in(3) {
        columns.push(generate_data_column(world, 300));
    }
    columns
}
