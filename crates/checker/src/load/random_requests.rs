//! Generates random operations and queries. The model, not the generator, knows their results.

use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

use super::ledger::{DEPOT_COUNT, choose_skewed, generate_text, get_shipment_key};
use crate::resp::Request;

/// The columns of every table that random operations write.
pub const COLUMNS: &str = "count INT label TEXT blob BYTES";
/// One table with the default key prefix and one with `KEYPREFIX`.
pub const TABLES: [&str; 2] = ["mixed", "fixed"];

pub fn choose_item<T: Copy>(random: &mut SmallRng, items: &[T]) -> T {
    *items.choose(random).expect("`items` is not empty")
}

/// Short keys over the bytes that matter to prefixes and bounds, so that keys often collide and
/// are prefixes of each other.
pub fn generate_key(random: &mut SmallRng) -> Vec<u8> {
    (0..random.random_range(1..=5))
        .map(|_| choose_item(random, b"\x00/0a\xff"))
        .collect()
}

pub fn add_value(request: &mut Request, random: &mut SmallRng, column: &str) {
    match column {
        "count" if random.random_bool(0.05) => {
            request.add_number(choose_item(random, &[i64::MIN, i64::MAX]))
        }
        "count" => request.add_number(random.random_range(-12..12)),
        "label" => request.add_bytes(choose_item(
            random,
            &["", "10", "9", "delivered", "é", "\r\n"],
        )),
        _ => request.add_bytes(generate_key(random)),
    };
}

pub fn add_condition(request: &mut Request, random: &mut SmallRng) {
    let column = choose_item(random, &["count", "label", "blob"]);
    request.add_bytes(column).add_bytes(choose_item(
        random,
        &["EQ", "NE", "NE", "LT", "LE", "GT", "GE"],
    ));
    add_value(request, random, column);
}

/// Adds a `PUT`, `INSERT` or `UPDATE` of a non-empty subset of the columns.
pub fn add_row_write(
    request: &mut Request,
    random: &mut SmallRng,
    name: &str,
    table: &str,
    key: &[u8],
) {
    let column_count = random.random_range(1..=3);
    request
        .add_bytes(name)
        .add_bytes(table)
        .add_bytes(key)
        .add_number(column_count);
    for column in ["count", "label", "blob"].choose_multiple(random, column_count) {
        add_value(request.add_bytes(column), random, column);
    }
}

/// Adds 1 to 6 operations of any kind on `tables`. They often share a key, to see each other.
pub fn add_operations(request: &mut Request, random: &mut SmallRng, tables: &[&str]) {
    let (mut table, mut key) = (choose_item(random, tables), generate_key(random));
    for remaining_count in (0..random.random_range(1..=6)).rev() {
        if random.random_bool(0.5) {
            (table, key) = (choose_item(random, tables), generate_key(random));
        }
        let mut begin = |name| {
            request.add_bytes(name).add_bytes(table).add_bytes(&key);
        };
        match random.random_range(0..100) {
            0..20 => {
                begin("INCR");
                request
                    .add_bytes("count")
                    .add_number(random.random_range(-3..4));
            }
            20..28 => begin("DELETE"),
            28..31 => {
                begin("DELETERANGE");
                let suffix = generate_key(random);
                let far_bound = Some(generate_key(random))
                    .filter(|bound| *bound > key && random.random_bool(0.2));
                request.add_bytes(far_bound.unwrap_or_else(|| [&key[..], &suffix].concat()));
            }
            31..35 => {
                begin("CHECK");
                request.add_bytes(choose_item(random, &["0", "*"]));
            }
            35..40 => {
                begin("REQUIRE");
                add_condition(request, random);
            }
            40..52 if remaining_count > 0 => {
                begin("IF");
                add_condition(request, random);
                request.add_number(random.random_range(1..=remaining_count));
            }
            52..57 => add_row_write(request, random, "INSERT", table, &key),
            57..65 => add_row_write(request, random, "UPDATE", table, &key),
            _ => add_row_write(request, random, "PUT", table, &key),
        }
    }
}

/// Adds an operation that the primary must refuse with `ERR`.
pub fn add_invalid_operation(request: &mut Request, random: &mut SmallRng) {
    match random.random_range(0..6) {
        0 => request.add_words("PUT missing key 1 count 1"),
        1 => request.add_words("PUT mixed key 1 missing 1"),
        2 => request.add_words("PUT mixed key 1 count 9223372036854775808"),
        3 => request
            .add_words("PUT mixed key 1 label")
            .add_bytes(b"\xff"),
        4 => request.add_words("INCR mixed key label 1"),
        _ => request.add_words("DELETE mixed").add_bytes([b'k'; 4097]),
    };
}

/// Adds a range delete of rows that the ledger load wrote, many of which are in checkpoint files.
pub fn add_ledger_range_delete(request: &mut Request, random: &mut SmallRng, shipment_count: u64) {
    let (table, prefix) = match random.random_bool(0.5) {
        true => (
            "events",
            get_shipment_key(choose_skewed(random, shipment_count)),
        ),
        false => ("inventory", random.random_range(0..DEPOT_COUNT).to_string()),
    };
    request.add_bytes("DELETERANGE").add_bytes(table);
    request
        .add_bytes(format!("{prefix}/"))
        .add_bytes(format!("{prefix}0"));
}

/// Adds operations that span several frames, with sizes up to the documented limits.
pub fn add_large_operations(request: &mut Request, random: &mut SmallRng) {
    const MAX_ROW_BYTES: usize = 4 << 20;
    let row_bytes = match random.random_range(0..20) {
        0 => MAX_ROW_BYTES + 1,
        1 => MAX_ROW_BYTES - 8192,
        _ => random.random_range(20_000..300_000),
    };
    for _ in 0..random.random_range(1..=3) {
        let key = vec![b'k'; choose_item(random, &[1, 2, 3, 4, 4096])];
        request
            .add_words("PUT large")
            .add_bytes(&key)
            .add_words("1 blob")
            .add_bytes(generate_text(random, row_bytes));
        request
            .add_words("INCR large")
            .add_bytes(&key)
            .add_words("count 1");
    }
    for _ in 0..choose_item(random, &[0, 10, 3000]) {
        let (table, key) = (choose_item(random, &TABLES), generate_key(random));
        add_row_write(request, random, "PUT", table, &key);
    }
}

/// Adds a scan with any combination of bounds, which `generate_bound` supplies.
fn add_scan(
    request: &mut Request,
    random: &mut SmallRng,
    table: &str,
    generate_bound: impl Fn(&mut SmallRng) -> Vec<u8>,
) {
    request.add_bytes("SCAN").add_bytes(table);
    for keyword in ["PREFIX", "FROM", "AFTER", "BEFORE"] {
        if random.random_bool(0.35) {
            request.add_bytes(keyword).add_bytes(generate_bound(random));
        }
    }
    if random.random_bool(0.5) {
        request.add_bytes("REV");
    }
    request
        .add_bytes("LIMIT")
        .add_number(choose_item(random, &[1, 2, 10, 10, 100]));
}

/// Adds 1 to 4 queries on `tables`.
pub fn add_queries(request: &mut Request, random: &mut SmallRng, tables: &[&str]) {
    for _ in 0..random.random_range(1..=4) {
        let table = choose_item(random, tables);
        if random.random_bool(0.4) {
            request
                .add_bytes("GET")
                .add_bytes(table)
                .add_bytes(generate_key(random));
        } else {
            add_scan(request, random, table, generate_key);
        }
    }
}

/// Adds queries that the row cache accepts. The scans of a prefix differ in one option each, so
/// that they get a wrong result if the cache ignores that option.
pub fn add_cacheable_queries(request: &mut Request, random: &mut SmallRng, shipment_count: u64) {
    let shipment = get_shipment_key(choose_skewed(random, shipment_count));
    request.add_words("GET shipments").add_bytes(&shipment);
    let mut prefixes = vec![("events", format!("{shipment}/").into_bytes())];
    for table in TABLES {
        let key = generate_key(random);
        request.add_bytes("GET").add_bytes(table).add_bytes(&key);
        prefixes.push((table, [&key[..key.len().min(2)], b"/"].concat()));
    }
    for (table, prefix) in prefixes {
        for options in ["LIMIT 2", "LIMIT 3", "REV LIMIT 3"] {
            request.add_bytes("SCAN").add_bytes(table);
            request
                .add_bytes("PREFIX")
                .add_bytes(&prefix)
                .add_words(options);
        }
    }
}

/// Adds a scan of one of the ledger's tables, with bounds that are prefixes of its keys.
pub fn add_ledger_scan(request: &mut Request, random: &mut SmallRng, shipment_count: u64) {
    let table = choose_item(random, &["shipments", "events", "inventory"]);
    add_scan(request, random, table, |random| {
        let mut bound = get_shipment_key(choose_skewed(random, shipment_count)) + "/";
        if table == "inventory" {
            bound = format!("{}/{bound}", choose_skewed(random, DEPOT_COUNT));
        }
        bound.truncate(choose_item(random, &[2, 3, 4, 18, 19]));
        bound.into_bytes()
    });
}
