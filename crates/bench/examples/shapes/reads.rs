//! Lookups and scans of live rows. An operation is one `READ`, unless the name says "per row".

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Result, ensure};

use crate::measurement::Shape;
use crate::rows::{Rows, commit_each, scramble_index};
use crate::server::Server;

const ROW_COUNT: u64 = 400_000;
const ROWS: Rows = Rows::with_sequential_keys("", 100);
/// The scanned rows are interleaved over this many layers.
const LAYER_COUNT: u64 = 4;

/// Reads uniformly distributed rows of `0..row_count`, one `GET` per operation.
pub fn look_up_rows(server: &Server, shape: Shape, rows: Rows, row_count: u64) -> Result<u64> {
    let query_count = shape.operations_per_request;
    let list_indexes = |index: u64| {
        (index * query_count..(index + 1) * query_count)
            .map(|index| scramble_index(index) % row_count)
    };
    shape.run(
        server,
        |request, index| {
            list_indexes(index).fold(request.add_words("READ"), |request, index| {
                rows.add_access(request, "GET", index)
            })
        },
        |connection, index| {
            connection.begin_results(query_count)?;
            list_indexes(index).try_for_each(|index| rows.expect_row(connection, index))
        },
    )
}

pub fn run_lookups_and_scans(server: &Server) -> Result<()> {
    for layer in 0..LAYER_COUNT {
        server.take_checkpoint()?;
        // Unequal sizes keep compaction from merging the runs.
        let step = 5u64.pow(layer as u32);
        commit_each(server, 0..ROW_COUNT / step, |request, index| {
            ROWS.add_writes(request, "PUT", index * step..index * step + 1)
        })?;
    }
    for shape in [
        Shape::new("GET, 1 in flight", 1, 1).without_probes(),
        Shape::new("GET, 64 in flight", 4, 16),
        Shape::new("READ of 100 GETs, per row", 4, 1).with_operations(100),
    ] {
        look_up_rows(server, shape, ROWS, ROW_COUNT)?;
    }
    for (shape, limit, is_reverse) in [
        (Shape::new("Forward SCAN of 10 rows", 4, 16), 10, false),
        (Shape::new("Reverse SCAN of 10 rows", 4, 16), 10, true),
        (
            Shape::new("Forward SCAN of 3,000 rows, per row", 4, 1).with_operations(3000),
            3000,
            false,
        ),
        (
            Shape::new("Forward SCAN of 100,000 rows, per row", 2, 1).with_operations(100_000),
            100_000,
            false,
        ),
        (
            Shape::new("Reverse SCAN of 100,000 rows, per row", 2, 1).with_operations(100_000),
            100_000,
            true,
        ),
    ] {
        let get_indexes = |index| {
            let start = scramble_index(index) % (ROW_COUNT - limit);
            start..start + limit
        };
        shape.run(
            server,
            |request, index| {
                let (words, bound) = match is_reverse {
                    true => ("READ SCAN rows REV BEFORE", get_indexes(index).end),
                    false => ("READ SCAN rows FROM", get_indexes(index).start),
                };
                request.add_words(words).add_bytes(ROWS.get_key(bound));
                request.add_words("LIMIT").add_number(limit)
            },
            |connection, index| match is_reverse {
                true => ROWS.expect_scan(connection, get_indexes(index).rev()),
                false => ROWS.expect_scan(connection, get_indexes(index)),
            },
        )?;
    }
    Ok(())
}

pub fn run_read_options(server: &Server) -> Result<()> {
    let row_count = 1000;
    ROWS.load(server, row_count)?;
    let mut connection = server.connect()?;
    connection.queue(|request| request.add_words("SNAPSHOT.OPEN"));
    connection.expect_array(2)?;
    let (lsn, snapshot_id) = (connection.read_integer()?, connection.read_integer()?);
    for (name, words) in [
        ("GET of a hot row", "READ".to_owned()),
        (
            "GET with a MINLSN that is applied",
            format!("READ MINLSN {lsn}"),
        ),
        ("GET with MAXLAG", "READ MAXLAG 1000".to_owned()),
        ("GET in a snapshot", format!("READ SNAPSHOT {snapshot_id}")),
    ] {
        Shape::new(name, 8, 16).with_max_requests(1_000_000).run(
            server,
            |request, index| ROWS.add_access(request.add_words(&words), "GET", index % row_count),
            |connection, index| ROWS.expect_lookup(connection, index % row_count),
        )?;
    }

    // Only the commit probe advances the LSN, so each read waits for it.
    let newest_lsn = AtomicU64::new(lsn);
    Shape::new("GET that waits for its MINLSN, 256 at once", 256, 1).run(
        server,
        |request, index| {
            request
                .add_words("READ MINLSN")
                .add_number(newest_lsn.load(Relaxed) + 1);
            ROWS.add_access(request, "GET", index % row_count)
        },
        |connection, index| {
            let read_lsn = connection.begin_results(1)?;
            ensure!(
                read_lsn > lsn,
                "the read did not wait: its LSN is {read_lsn}"
            );
            newest_lsn.fetch_max(read_lsn, Relaxed);
            ROWS.expect_row(connection, index % row_count)
        },
    )?;

    Shape::new("SNAPSHOT.OPEN and SNAPSHOT.CLOSE", 4, 1).run_sessions(
        server,
        |connection, _, _| {
            connection.queue(|request| request.add_words("SNAPSHOT.OPEN"));
            connection.expect_array(2)?;
            connection.expect_lsn()?;
            let snapshot_id = connection.read_integer()?;
            connection.queue(|request| request.add_words("SNAPSHOT.CLOSE").add_number(snapshot_id));
            connection.expect_line("+OK")
        },
    )?;
    Ok(())
}
