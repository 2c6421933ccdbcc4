//! Clients that create and drop indexes, write rows under a unique one, and send every kind of `FIND`.

use std::time::Duration;

use anyhow::Result;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::audit::require_reply;
use super::client::Client;
use super::random_requests::{
    COLUMNS, TABLES, add_condition, add_row_write, add_value, choose_item, generate_key,
};
use crate::resp::{Request, Value, get_reported_lsn};

/// Starts the name of each index that may be absent.
pub const TEMPORARY_INDEX_PREFIX: &str = "temporary_";
const UNIQUE_TABLE: &str = "references";
const COLUMN_LISTS: [&[&str]; 4] = [
    &["count"],
    &["label", "count"],
    &["blob"],
    &["count", "blob"],
];

#[derive(Clone, Copy)]
struct Index {
    table: &'static str,
    columns: &'static [&'static str],
    is_temporary: bool,
}

impl Index {
    const UNIQUE: Self = Self {
        table: UNIQUE_TABLE,
        columns: COLUMN_LISTS[1],
        is_temporary: false,
    };

    /// The first two indexes of each of [`TABLES`] stay.
    fn from_position(table: &'static str, position: usize) -> Self {
        Self {
            table,
            columns: COLUMN_LISTS[position],
            is_temporary: position >= 2,
        }
    }

    fn format_name(self) -> String {
        let prefix = if self.is_temporary {
            TEMPORARY_INDEX_PREFIX
        } else {
            ""
        };
        format!("{prefix}{}_{}", self.table, self.columns.join("_"))
    }

    fn build_creation(self) -> Request {
        let Self { table, columns, .. } = self;
        let (name, unique) = (
            self.format_name(),
            if table == UNIQUE_TABLE { " UNIQUE" } else { "" },
        );
        Request::new(&format!(
            "INDEX.CREATE - {table} {name} {} {}{unique}",
            columns.len(),
            columns.join(" ")
        ))
    }
}

/// Must precede the first write to [`TABLES`]. Only `DB.DIGEST` checks the index of `shipments`.
pub fn create_indexes(client: &mut Client) -> Result<()> {
    let indexes = TABLES.map(|table| [0, 1].map(|position| Index::from_position(table, position)));
    let mut requests = vec![
        Request::new(&format!("TABLE.CREATE {UNIQUE_TABLE} {COLUMNS}")),
        Index::UNIQUE.build_creation(),
        Request::new("INDEX.CREATE - shipments by_depot 2 depot status"),
    ];
    requests.extend(
        indexes
            .as_flattened()
            .iter()
            .map(|index| index.build_creation()),
    );
    // This is refused until the index is ready.
    let name = Index::UNIQUE.format_name();
    requests.push(Request::new(&format!(
        "READ FIND {UNIQUE_TABLE} INDEX {name} COUNT"
    )));
    (requests.iter()).try_for_each(|request| require_reply(client, request).map(drop))
}

pub fn run_index_changer(mut client: Client) {
    while (client.recorder).sleep_while_running(Duration::from_millis(300)) {
        let table = choose_item(&mut client.random, &TABLES);
        let index = Index::from_position(table, client.random.random_range(2..COLUMN_LISTS.len()));
        let request = match client.random.random_bool(0.6) {
            true => index.build_creation(),
            false => Request::new(&format!("INDEX.DROP - {table} {}", index.format_name())),
        };
        client.execute_request(&request);
    }
}

/// Each commit has one operation, which is then the one that a conflict names.
pub fn run_unique_writer(mut client: Client) {
    let add_operation = |request: &mut Request, random: &mut SmallRng| {
        let key = format!("{:02}", random.random_range(0..100));
        let operation = match random.random_range(0..20) {
            0 => format!("DELETERANGE {UNIQUE_TABLE} {key} {key}0"),
            1..3 => format!("DELETE {UNIQUE_TABLE} {key}"),
            3..7 => format!("INCR {UNIQUE_TABLE} {key} count 1"),
            _ => return add_row_write(request, random, "PUT", UNIQUE_TABLE, key.as_bytes()),
        };
        request.add_words(&operation);
    };
    while (client.recorder).sleep_while_running(Duration::from_millis(10)) {
        let commits = [(); 4].map(|()| client.build_commit(add_operation));
        client.execute_commits(&commits);
    }
}

/// Adds a `FIND` without its cursor and its limit.
fn add_selection(request: &mut Request, random: &mut SmallRng) {
    let index = match random.random_bool(0.2) {
        true => Index::UNIQUE,
        false => Index::from_position(
            choose_item(random, &TABLES),
            random.random_range(0..COLUMN_LISTS.len()),
        ),
    };
    request.add_bytes("FIND").add_bytes(index.table);
    let mut bounded_column = None;
    if random.random_bool(0.8) {
        let equal_count = random.random_range(0..=index.columns.len());
        request.add_words(&format!("INDEX {} EQ {equal_count}", index.format_name()));
        for column in &index.columns[..equal_count] {
            add_value(request, random, column);
        }
        bounded_column = index.columns.get(equal_count).copied();
    }
    for keyword in ["PREFIX", "FROM", "BEFORE"] {
        if random.random_bool(0.25) && (keyword, bounded_column) != ("PREFIX", Some("count")) {
            request.add_bytes(keyword);
            match bounded_column {
                Some(column) => add_value(request, random, column),
                None => _ = request.add_bytes(generate_key(random)),
            }
        }
    }
    while random.random_bool(0.3) {
        add_condition(request.add_bytes("WHERE"), random);
    }
    if random.random_bool(0.3) {
        let column_count = random.random_range(0..3);
        request.add_bytes("COLUMNS").add_number(column_count);
        for column in ["count", "label", "blob"].choose_multiple(random, column_count) {
            request.add_bytes(column);
        }
    }
    if random.random_bool(0.5) {
        request.add_bytes("REV");
    }
}

/// Reads one node, and follows up to three cursors of each query.
pub fn run_finder(mut client: Client) {
    while (client.recorder).sleep_while_running(Duration::from_millis(20)) {
        let seed = client.random.random();
        let (mut min_lsn, mut cursor) = (0, None::<Vec<u8>>);
        for _ in 0..4 {
            let mut request = Request::new(&format!("READ MINLSN {min_lsn} TIMEOUT 20"));
            add_selection(&mut request, &mut SmallRng::seed_from_u64(seed));
            if let Some(cursor) = cursor {
                request.add_bytes("CURSOR").add_bytes(cursor);
            }
            let endings = ["COUNT", "LIMIT 1", "LIMIT 7", "LIMIT 100"];
            request.add_words(choose_item(&mut client.random, &endings));
            let reply = client.execute_request(&request);
            let get_cursor = || {
                let reply = Value::parse(&reply)?;
                let [page] = reply.as_tuple::<2>()?[1].as_tuple()?;
                page.as_tuple::<2>()?[0].as_bytes().map(Vec::from)
            };
            let Some((lsn, next_cursor)) = get_reported_lsn(&reply).zip(get_cursor().ok()) else {
                break;
            };
            (min_lsn, cursor) = (lsn, Some(next_cursor));
        }
    }
}
