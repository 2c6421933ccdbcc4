//! Many connections, idle ones, and ones that stop reading.

use std::thread;
use std::time::Duration;

use anyhow::Result;

use crate::commits::insert_rows;
use crate::measurement::{Shape, time_call};
use crate::reads::look_up_rows;
use crate::rows::Rows;
use crate::server::Server;

const CONNECTION_COUNT: usize = 3000;
const BURST_LENGTH: u64 = 3000;
const STALLED_CLIENT_COUNT: usize = 32;
/// The requests of each stalled client. Their replies total 100 MB.
const STALLED_REQUEST_COUNT: usize = 1000;

pub fn run_many_connections(server: &Server) -> Result<()> {
    let rows = Rows::with_random_keys("a", 100);
    let shape = Shape::new("Commit of 1 INSERT, 3,000 connections", CONNECTION_COUNT, 1);
    let row_count = insert_rows(server, shape, rows)?;
    let shape = Shape::new("GET, 3,000 connections", CONNECTION_COUNT, 1);
    look_up_rows(server, shape, rows, row_count)?;

    let idle_connections = (0..CONNECTION_COUNT).map(|_| {
        let mut connection = server.connect()?;
        connection.queue(|request| request.add_words("PING"));
        connection.expect_line("+PONG").map(|()| connection)
    });
    let _idle_connections = idle_connections.collect::<Result<Vec<_>>>()?;
    let wait_one_second = |_| {
        time_call(|| {
            thread::sleep(Duration::from_secs(1));
            Ok(())
        })
    };
    Shape::new("Idle with 3,000 connections, per second", 0, 0)
        .without_probes()
        .measure(server, || (0..3).map(wait_one_second).collect())?;

    let rows = Rows::with_random_keys("b", 100);
    let commit_count = Shape::new("Burst of 3,000 commits after 3 s of idleness", 32, 16)
        .with_max_requests(BURST_LENGTH)
        .run_commits(server, |request, index| {
            rows.add_writes(request, "INSERT", index..index + 1)
        })?;
    rows.check_sample(server, commit_count)
}

pub fn run_stalled_clients(server: &Server) -> Result<()> {
    let (rows, row_count) = (Rows::with_sequential_keys("", 100), 10_000);
    rows.load(server, row_count)?;
    let mut clients = Vec::new();
    Shape::new("32 clients send scans and read nothing, in all", 0, 0).measure(server, || {
        let latency = time_call(|| {
            for _ in 0..STALLED_CLIENT_COUNT {
                let mut connection = server.connect()?;
                for _ in 0..STALLED_REQUEST_COUNT {
                    connection.queue(|request| request.add_words("READ SCAN rows LIMIT 700"));
                }
                connection.flush()?;
                clients.push(connection);
            }
            thread::sleep(Duration::from_secs(1));
            Ok(())
        });
        Ok(vec![latency?])
    })?;
    look_up_rows(
        server,
        Shape::new("GET beside those clients", 4, 16),
        rows,
        row_count,
    )?;
    let shape = Shape::new("Commit of 1 INSERT beside those clients", 32, 16);
    insert_rows(server, shape, Rows::with_random_keys("a", 100)).map(drop)
}
