//! Commits of different sizes, keys and schemas. An operation is one operation of a commit.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Result, ensure};

use crate::connection::{Connection, Request};
use crate::measurement::{Shape, time_call};
use crate::reads::look_up_rows;
use crate::rows::{Rows, scramble_index};
use crate::server::Server;

const MAX_ROW_COUNT: u64 = 300_000;
const MAX_WRITTEN_BYTES: u64 = 96 << 20;
const TABLE_COUNT: u64 = 1000;
const WIDE_COLUMN_COUNT: u64 = 1000;

/// Inserts new rows, checks a sample, and returns their number.
pub fn insert_rows(server: &Server, shape: Shape, rows: Rows) -> Result<u64> {
    let row_count = shape.operations_per_request;
    let row_bytes = (rows.prefix.len() + rows.value_bytes) as u64;
    let shape =
        shape.with_max_requests(MAX_ROW_COUNT.min(MAX_WRITTEN_BYTES / row_bytes) / row_count);
    let commit_count = shape.run_commits(server, |request, index| {
        rows.add_writes(
            request,
            "INSERT",
            index * row_count..(index + 1) * row_count,
        )
    })?;
    rows.check_sample(server, commit_count * row_count)?;
    // The next shape must not pay for the flush of these rows.
    server.take_checkpoint()?;
    Ok(commit_count * row_count)
}

pub fn run_operation_counts(server: &Server) -> Result<()> {
    let shapes = [
        Shape::new("Commit of 1 INSERT, 1 in flight", 1, 1).without_probes(),
        Shape::new("Commit of 1 INSERT, 512 in flight", 32, 16),
        Shape::new("Commit of 30 INSERTs", 16, 4).with_operations(30),
        Shape::new("Commit of 3,000 INSERTs", 2, 1).with_operations(3000),
    ];
    for (shape, prefix) in shapes.into_iter().zip(["a", "b", "c", "d"]) {
        insert_rows(server, shape, Rows::with_random_keys(prefix, 100))?;
    }
    let rows = Rows::with_random_keys("d", 100);
    rows.load(server, MAX_ROW_COUNT)?;
    server.take_checkpoint()?;
    Shape::new("Commit of 3,000 UPDATEs of rows in files", 2, 1)
        .with_operations(3000)
        .with_max_requests(MAX_ROW_COUNT / 3000)
        .run_commits(server, |request, index| {
            rows.add_writes(request, "UPDATE", index * 3000..(index + 1) * 3000)
        })?;
    rows.check_sample(server, MAX_ROW_COUNT)
}

pub fn run_row_sizes(server: &Server) -> Result<()> {
    for (size, value_bytes, connection_count, depth) in [
        ("20 bytes", 10, 32, 16),
        ("2 kB", 2000, 32, 4),
        ("64 kB", 64_000, 8, 1),
        ("1 MB", 1_000_000, 2, 1),
    ] {
        let rows = Rows::with_random_keys(&size[..2], value_bytes);
        let name = format!("INSERT of a row of {size}");
        let row_count = insert_rows(server, Shape::new(&name, connection_count, depth), rows)?;
        let name = format!("GET of a row of {size}");
        look_up_rows(server, Shape::new(&name, 4, depth), rows, row_count)?;
    }
    Ok(())
}

pub fn run_key_formats(server: &Server) -> Result<()> {
    let long_prefix = "p".repeat(1000);
    for (keys, rows) in [
        ("random binary keys", Rows::with_random_keys("", 100)),
        ("sequential keys", Rows::with_sequential_keys("s/", 100)),
        (
            "keys that share 1 kB",
            Rows::with_random_keys(&long_prefix, 100),
        ),
    ] {
        let name = format!("Commit of 4 INSERTs, {keys}");
        insert_rows(server, Shape::new(&name, 32, 8).with_operations(4), rows)?;
    }
    Ok(())
}

pub fn run_contention(server: &Server) -> Result<()> {
    let create_shape = |name| Shape::new(name, 32, 16).with_max_requests(MAX_ROW_COUNT);
    let commit_count = create_shape("INCR of one row by every commit")
        .run_commits(server, |request, _| {
            request.add_words("INCR counters hot value 1")
        })?;

    create_shape("Commit that conflicts").run(
        server,
        |request, _| {
            request
                .begin_commit()
                .add_words("INSERT counters hot 1 value 0")
        },
        |connection, _| connection.expect_line("-CONFLICT"),
    )?;

    let lsns: Vec<AtomicU64> = (0..10_000).map(|_| AtomicU64::new(0)).collect();
    let id_count = lsns.len() as u64;
    let request_count = create_shape("Commit whose id is resent").run(
        server,
        |request, index| {
            (request.add_words("COMMIT").add_number(index % id_count))
                .add_words("INCR counters hot value 1")
        },
        |connection, index| {
            let lsn = connection.read_integer()?;
            let first_lsn = lsns[(index % id_count) as usize].swap(lsn, Relaxed);
            ensure!(
                first_lsn == 0 || first_lsn == lsn,
                "LSN {lsn} after LSN {first_lsn}"
            );
            Ok(())
        },
    )?;

    let mut connection = server.connect()?;
    connection.queue(|request| request.add_words("READ GET counters hot"));
    connection.begin_results(1)?;
    connection.expect_row(
        "hot",
        (commit_count + request_count.min(id_count)).to_string(),
    )
}

pub fn run_many_tables(server: &Server) -> Result<()> {
    let get_table = |index: u64| format!("table{}", index % TABLE_COUNT);
    let mut connection = server.connect()?;
    let mut shape = Shape::new("TABLE.CREATE of 1,000 tables", 1, 1);
    shape.measure(server, || {
        let create_table = |index| {
            let command = format!("TABLE.CREATE {} value INT", get_table(index));
            time_call(|| connection.run(&command).map(drop))
        };
        (0..TABLE_COUNT).map(create_table).collect()
    })?;

    shape = Shape::new("INCR over 1,000 tables", 32, 16).with_max_requests(MAX_ROW_COUNT);
    let commit_count = shape.run_commits(server, |request, index| {
        (request.add_words("INCR").add_bytes(get_table(index))).add_words("key value 1")
    })?;
    Shape::new("Checkpoint of 1,000 tables, per table", 1, 1)
        .with_operations(TABLE_COUNT)
        .with_max_requests(1)
        .run_sessions(server, |_, _, _| server.take_checkpoint())?;
    Shape::new("DELETERANGE over 1,000 tables", 8, 1).run_commits(server, |request, index| {
        (request.add_words("DELETERANGE").add_bytes(get_table(index))).add_words("a b")
    })?;
    let table_count = TABLE_COUNT.min(commit_count);
    Shape::new("GET over 1,000 tables", 4, 16).run(
        server,
        |request, index| {
            (request
                .add_words("READ GET")
                .add_bytes(get_table(index % table_count)))
            .add_words("key")
        },
        |connection, index| {
            connection.begin_results(1)?;
            let value = (commit_count - index % table_count).div_ceil(TABLE_COUNT);
            connection.expect_row("key", value.to_string())
        },
    )?;
    Ok(())
}

pub fn run_wide_rows(server: &Server) -> Result<()> {
    let columns: Vec<String> = (0..WIDE_COLUMN_COUNT)
        .map(|index| format!("column{index:04}"))
        .collect();
    server.run(&format!("TABLE.CREATE wide {} INT", columns.join(" INT ")))?;
    let mut shuffled_columns = Vec::from_iter((0..).zip(&columns));
    shuffled_columns.sort_by_key(|(index, _)| scramble_index(*index));

    let mut row_count = 0;
    for (name, columns) in [
        (
            "PUT of 1,000 columns, in order",
            Vec::from_iter((0..).zip(&columns)),
        ),
        ("PUT of 1,000 columns, shuffled", shuffled_columns),
    ] {
        row_count =
            Shape::new(name, 4, 2).run_commits(server, |request: &mut Request, index| {
                request
                    .add_words("PUT wide")
                    .add_number(index)
                    .add_number(WIDE_COLUMN_COUNT);
                (columns.iter()).fold(request, |request, (value, name)| {
                    request.add_bytes(name).add_number(*value)
                })
            })?;
    }
    let last_column = columns.last().expect("the table has columns");
    Shape::new("INCR of the last of 1,000 columns", 32, 4).run_commits(
        server,
        |request, index| {
            (request.add_words("INCR wide").add_number(index % row_count))
                .add_bytes(last_column)
                .add_number(0)
        },
    )?;
    Shape::new("GET of 1,000 columns", 4, 2).run(
        server,
        |request, index| {
            request
                .add_words("READ GET wide")
                .add_number(index % row_count)
        },
        |connection: &mut Connection, index| {
            connection.begin_results(1)?;
            connection.begin_row((index % row_count).to_string(), WIDE_COLUMN_COUNT)?;
            columns.iter().enumerate().try_for_each(|(value, name)| {
                connection.expect_string(name)?;
                connection.expect_string(itoa::Buffer::new().format(value))
            })
        },
    )?;
    Ok(())
}
