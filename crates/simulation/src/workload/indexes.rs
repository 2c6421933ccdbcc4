//! Requests that create and drop indexes, and write rows with few distinct values in every way.

use bytes::Bytes;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::generator::generate_key;
use crate::model::request::{
    Action, Assignments, Columns, DATA_COLUMN, Index, NUMBER_COLUMN, Operation, Request, Value,
};
use crate::world::World;

/// Has the unique indexes, and values that rarely repeat.
const UNIQUE_TABLE: &str = "accounts";
const PLAIN_TABLE: &str = "events";
const MAX_INDEX_COUNT: usize = 3;
const COLUMN_LISTS: [&[&str]; 4] = [
    &[NUMBER_COLUMN],
    &[DATA_COLUMN],
    &[NUMBER_COLUMN, DATA_COLUMN],
    &[DATA_COLUMN, NUMBER_COLUMN],
];

fn choose_table(world: &mut World, unique_interval: u32) -> &'static str {
    [PLAIN_TABLE, UNIQUE_TABLE][usize::from(world.choose_one_in(unique_interval))]
}

pub fn generate_request(world: &mut World) -> Request {
    let table = choose_table(world, 2).to_owned();
    let Some(expected) = world
        .model
        .get_last_entry()
        .state
        .tables
        .get(&table)
        .cloned()
    else {
        return Request::CreateTable {
            table,
            key_prefix_length: None,
        };
    };
    if expected.indexes.len() < MAX_INDEX_COUNT && world.choose_one_in(12) {
        let index = Index {
            name: format!("index{}", world.model.get_request_count()),
            columns: COLUMN_LISTS
                .choose(&mut world.random)
                .expect("a list exists"),
            is_unique: table == UNIQUE_TABLE,
        };
        return Request::CreateIndex { table, index };
    }
    if world.choose_one_in(50)
        && let Some(index) = expected.indexes.choose(&mut world.random)
    {
        let name = index.name.clone();
        return Request::DropIndex { table, name };
    }
    if world.choose_one_in(500) {
        return Request::DropTable { table };
    }
    if is_time_for_blind_changes(world) && world.choose_one_in(20) {
        let frame_count = world.choose_size(0..200) as usize;
        let before_lsn = world.model.find_transaction_boundary(frame_count);
        return Request::ExpireRows { table, before_lsn };
    }
    Request::Commit {
        has_id: true,
        import: None,
        operations: generate_operations(world),
    }
}

pub fn generate_operations(world: &mut World) -> Vec<Operation> {
    let (table, is_blind) = (
        choose_table(world, 2).to_owned(),
        is_time_for_blind_changes(world),
    );
    let operation_count = world.choose_size(1..8);
    let operations = (0..operation_count).map(|_| {
        let key = generate_key(world);
        let action = match world.random.random_range(0..24) {
            0 if is_blind => Action::DeleteRange {
                before: generate_key(world).max(key.clone()),
            },
            0..4 => Action::Delete,
            4 => Action::Insert(generate_columns(world, &table)),
            5..8 => Action::PutIfAbsent(generate_columns(world, &table)),
            8..11 if table == PLAIN_TABLE => Action::Increment(world.random.random_range(-1..2)),
            11..18 => Action::Merge(generate_assignments(world, &table)),
            _ => Action::Put(generate_columns(world, &table)),
        };
        let table = table.clone();
        Operation { table, key, action }
    });
    operations.collect()
}

/// A sweep can make an index exact only between blind changes.
fn is_time_for_blind_changes(world: &World) -> bool {
    world.get_time().as_secs().is_multiple_of(3)
}

pub fn generate_import_parts(world: &mut World) -> Vec<Vec<Operation>> {
    let table = choose_table(world, 3);
    let part_count = world.choose_size(1..4) * u64::from(is_time_for_blind_changes(world));
    let generate_operation = |world: &mut World| {
        let mut assignments = generate_assignments(world, table);
        // A composite index refuses the part if it sets only one column.
        while assignments.columns.len() == 1
            && assignments.null_columns.is_empty()
            && !world.choose_one_in(50)
        {
            assignments = generate_assignments(world, table);
        }
        let action = match world.random.random_range(0..5) {
            0 => Action::Delete,
            1 => Action::Merge(assignments),
            2 => Action::PutIfAbsent(generate_columns(world, table)),
            _ => Action::Put(generate_columns(world, table)),
        };
        let (table, key) = (table.to_owned(), generate_key(world));
        Operation { table, key, action }
    };
    let generate_part =
        |_| Vec::from_iter((0..world.choose_size(1..32)).map(|_| generate_operation(world)));
    (0..part_count).map(generate_part).collect()
}

/// Returns a value of `column`. Bytes consist of those that the key of an entry treats specially.
pub fn generate_value(world: &mut World, table: &str, column: &str) -> Value {
    let is_rare = table == UNIQUE_TABLE;
    let rows = world
        .model
        .get_last_entry()
        .state
        .tables
        .get(table)
        .map(|table| &table.rows);
    if let Some(rows) = rows.filter(|_| is_rare && world.random.random_ratio(1, 30))
        && let Some(row) = rows.values().choose(&mut world.random)
        && let Some(value) = row.columns.get(column)
    {
        return value.clone();
    }
    let random = &mut world.random;
    if column == NUMBER_COLUMN {
        return Value::Integer(if is_rare {
            random.random::<i32>().into()
        } else {
            random.random_range(-3..4)
        });
    }
    let length = if is_rare {
        12
    } else {
        random.random_range(0..3)
    };
    let bytes = (0..length).map(|_| [0, 1, b'/', 255][random.random_range(0..4)]);
    Value::Bytes(Bytes::from_iter(bytes))
}

fn generate_columns(world: &mut World, table: &str) -> Columns {
    let mut columns = Vec::from(
        [NUMBER_COLUMN, DATA_COLUMN]
            .map(|name| (name.to_owned(), generate_value(world, table, name))),
    );
    columns.retain(|_| !world.choose_one_in(6));
    columns
}

fn generate_assignments(world: &mut World, table: &str) -> Assignments {
    let mut columns = generate_columns(world, table);
    columns.retain(|_| !world.choose_one_in(3));
    let mut null_columns = vec![NUMBER_COLUMN, DATA_COLUMN];
    null_columns
        .retain(|name| columns.iter().all(|column| column.0 != *name) && world.choose_one_in(3));
    Assignments {
        columns,
        null_columns,
    }
}
