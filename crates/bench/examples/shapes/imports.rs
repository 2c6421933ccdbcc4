//! Imports. An operation is one row, and the latency is that of a whole import.

use std::ops::Range;

use anyhow::Result;

use crate::connection::Connection;
use crate::measurement::Shape;
use crate::rows::Rows;
use crate::server::Server;

/// Imports `indexes`, with up to `shape.depth` parts in flight.
fn import_rows(
    connection: &mut Connection,
    shape: Shape,
    rows: Rows,
    indexes: Range<u64>,
    rows_per_part: u64,
) -> Result<()> {
    let import_id = connection.run("IMPORT.BEGIN")?;
    let mut part_count = 0;
    for start in indexes.clone().step_by(rows_per_part as usize) {
        if part_count >= shape.depth {
            connection.expect_line("+OK")?;
        }
        connection.queue(|request| {
            request
                .add_words("IMPORT.PART")
                .add_number(import_id)
                .add_number(part_count);
            rows.add_writes(
                request,
                "PUT",
                start..indexes.end.min(start + rows_per_part),
            )
        });
        connection.flush()?;
        part_count += 1;
    }
    (0..part_count.min(shape.depth)).try_for_each(|_| connection.expect_line("+OK"))?;
    connection.queue(|request| {
        request
            .begin_commit()
            .add_words("IMPORT")
            .add_number(import_id)
            .add_number(part_count)
    });
    connection.expect_lsn()
}

/// Runs one import per connection, all of the same keys, and checks a sample.
fn run_imports(server: &Server, shape: Shape, rows: Rows, rows_per_part: u64) -> Result<()> {
    let row_count = shape.operations_per_request;
    let shape = shape.with_max_requests(shape.connection_count as u64);
    shape.run_sessions(server, |connection, _, _| {
        import_rows(connection, shape, rows, 0..row_count, rows_per_part)
    })?;
    rows.check_sample(server, row_count)?;
    server.take_checkpoint()
}

pub fn run_large_imports(server: &Server) -> Result<()> {
    for (name, import_count, row_count, rows) in [
        (
            "Import of 50 MB of new rows",
            1,
            250_000,
            Rows::with_random_keys("a", 190),
        ),
        (
            "Import of 50 MB that overwrites live rows",
            1,
            250_000,
            Rows::with_random_keys("a", 191),
        ),
        (
            "Import of 1,000,000 rows of 10 bytes",
            1,
            1_000_000,
            Rows::with_random_keys("b", 1),
        ),
        (
            "16 concurrent imports of the same keys",
            16,
            20_000,
            Rows::with_random_keys("c", 190),
        ),
    ] {
        let shape = Shape::new(name, import_count, 8).with_operations(row_count);
        run_imports(server, shape, rows, 1000)?;
    }
    Ok(())
}

pub fn run_small_imports(server: &Server) -> Result<()> {
    let rows = Rows::with_random_keys("a", 190);
    let shape =
        Shape::new("Import of 1 row per part, 1 part in flight", 1, 1).with_operations(1000);
    run_imports(server, shape, rows, 1)?;
    let shape = Shape::new("256 concurrent imports of 1 row per part", 256, 1).with_operations(100);
    run_imports(server, shape, rows, 1)?;

    let shape = Shape::new("Consecutive imports of 10,000 rows", 1, 8).with_operations(10_000);
    let import_count =
        shape
            .with_max_requests(40)
            .run_sessions(server, |connection, _, index| {
                import_rows(
                    connection,
                    shape,
                    rows,
                    index * 10_000..(index + 1) * 10_000,
                    1000,
                )
            })?;
    rows.check_sample(server, import_count * 10_000)
}
