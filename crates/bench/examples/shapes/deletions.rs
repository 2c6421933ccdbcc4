//! Deletions, and the scans that have to pass what they leave behind.

use anyhow::Result;

use crate::connection::{Connection, Request};
use crate::measurement::Shape;
use crate::rows::{Rows, commit_each, scramble_index};
use crate::server::Server;

const DELETED_ROW_COUNT: u64 = 100_000;
const ROWS_PER_RANGE: u64 = 2;
/// The rows that one step of a queue's consumer appends, reads and deletes.
const QUEUE_BATCH_LENGTH: u64 = 50;

fn add_head_scan<'r>(request: &'r mut Request, rows: Rows, limit: u64) -> &'r mut Request {
    request
        .add_words("READ SCAN rows PREFIX")
        .add_bytes(rows.prefix);
    request.add_words("LIMIT").add_number(limit)
}

/// Scans from the first key of `rows`, where the first live row has `DELETED_ROW_COUNT` as index.
/// Each scan has its own upper bound, so that the row cache answers none.
fn scan_past_deleted_rows(server: &Server, name: &str, rows: Rows) -> Result<u64> {
    Shape::new(name, 4, 4).run(
        server,
        |request, index| {
            let upper = rows.get_key(2 * DELETED_ROW_COUNT + index);
            request
                .add_words("READ SCAN rows PREFIX")
                .add_bytes(rows.prefix);
            request
                .add_words("BEFORE")
                .add_bytes(upper)
                .add_words("LIMIT 10")
        },
        |connection, _| rows.expect_scan(connection, DELETED_ROW_COUNT..DELETED_ROW_COUNT + 10),
    )
}

pub fn run_deleted_rows(server: &Server) -> Result<()> {
    let rows = Rows::with_sequential_keys("range/", 20);
    rows.load(server, 4 * DELETED_ROW_COUNT)?;
    commit_each(server, 0..1, |request, _| {
        rows.add_range_delete(request, 0..DELETED_ROW_COUNT)
    })?;
    scan_past_deleted_rows(server, "SCAN past a DELETERANGE of 100,000 new rows", rows)?;

    let rows = Rows::with_sequential_keys("point/", 20);
    rows.load(server, 2 * DELETED_ROW_COUNT)?;
    server.take_checkpoint()?;
    commit_each(server, 0..DELETED_ROW_COUNT, |request, index| {
        rows.add_access(request, "DELETE", index)
    })?;
    scan_past_deleted_rows(server, "SCAN past 100,000 DELETEs in memory", rows)?;
    server.take_checkpoint()?;
    scan_past_deleted_rows(server, "SCAN past 100,000 DELETEs in files", rows)?;
    Ok(())
}

pub fn run_range_deletes(server: &Server) -> Result<()> {
    let rows = Rows::with_sequential_keys("", 20);
    let range_count = DELETED_ROW_COUNT;
    // Each range is followed by one row that stays.
    let get_range = |index: u64| {
        let start = scramble_index(index) % range_count * (ROWS_PER_RANGE + 1);
        start..start + ROWS_PER_RANGE
    };
    rows.load(server, range_count * (ROWS_PER_RANGE + 1))?;
    server.take_checkpoint()?;
    Shape::new("Commit of 1 small DELETERANGE", 32, 16)
        .with_max_requests(range_count)
        .run_commits(server, |request, index| {
            rows.add_range_delete(request, get_range(index))
        })?;
    Shape::new("Commit of 3,000 small DELETERANGEs", 1, 1)
        .with_operations(3000)
        .with_max_requests(range_count / 3000)
        .run_commits(server, |request, index| {
            (index * 3000..(index + 1) * 3000).fold(request, |request, index| {
                rows.add_range_delete(request, get_range(index))
            })
        })?;
    Shape::new("SCAN past one of many small DELETERANGEs", 4, 16).run(
        server,
        |request, index| {
            request.add_words("READ SCAN rows FROM");
            request
                .add_bytes(rows.get_key(get_range(index % 3000).start))
                .add_words("LIMIT 1")
        },
        |connection, index| rows.expect_scan(connection, [get_range(index % 3000).end].into_iter()),
    )?;
    Ok(())
}

/// Each consumer reads the head of its own queue, and then deletes it and appends as much.
pub fn run_queues(server: &Server) -> Result<()> {
    for (name, uses_range_delete) in [
        ("Queue: SCAN, DELETE and PUT, per row", false),
        ("Queue: SCAN, DELETERANGE and PUT, per row", true),
    ] {
        let consume_head = |connection: &mut Connection, consumer: u64, step: u64| {
            let prefix = format!("{uses_range_delete}{consumer}/");
            let rows = Rows::with_sequential_keys(&prefix, 100);
            let head = step.saturating_sub(1) * QUEUE_BATCH_LENGTH..step * QUEUE_BATCH_LENGTH;
            connection.queue(|request| add_head_scan(request, rows, QUEUE_BATCH_LENGTH));
            connection.queue(|request| {
                let tail = head.end..head.end + QUEUE_BATCH_LENGTH;
                let request = rows.add_writes(request.begin_commit(), "PUT", tail);
                match uses_range_delete {
                    true => rows.add_range_delete(request, head.clone()),
                    false => (head.clone()).fold(request, |request, index| {
                        rows.add_access(request, "DELETE", index)
                    }),
                }
            });
            rows.expect_scan(connection, head)?;
            connection.expect_lsn()
        };
        Shape::new(name, 4, 1)
            .with_operations(QUEUE_BATCH_LENGTH)
            .run_sessions(server, consume_head)?;
    }
    Ok(())
}
