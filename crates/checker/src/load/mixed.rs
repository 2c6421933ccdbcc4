//! Clients for everything in the interface that the ledger load does not use.

use std::slice;
use std::thread;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::client::{Client, Commit, Target};
use super::random_requests::{
    TABLES, add_cacheable_queries, add_invalid_operation, add_large_operations,
    add_ledger_range_delete, add_ledger_scan, add_operations, add_queries, add_row_write,
    choose_item, generate_key,
};
use crate::resp::{Request, Value, get_reported_lsn, is_indeterminate};

/// Shorter than a pause, so that an attempt can take effect after its client has sent the next.
const SHORT_REPLY_TIMEOUT: Duration = Duration::from_millis(300);

/// Sends random commits. Returns the marker keys of anonymous commits with an unknown outcome.
pub fn run_writer(mut client: Client, shipment_count: u64) -> Vec<String> {
    client.reply_timeout = SHORT_REPLY_TIMEOUT;
    let mut markers = Vec::new();
    while client
        .recorder
        .sleep_while_running(Duration::from_millis(2))
    {
        match client.random.random_range(0..100) {
            0..25 => update_optimistically(&mut client),
            25..35 => markers.extend(commit_anonymously(&mut client)),
            35..45 => reuse_commit_id(&mut client),
            45..47 => {
                let commit = client.build_commit(|request, random| {
                    add_row_write(request, random, "PUT", "mixed", b"a");
                    add_invalid_operation(request, random);
                });
                client.execute_commit(&commit);
            }
            47 => {
                let commit = client.build_commit(|request, random| {
                    add_ledger_range_delete(request, random, shipment_count)
                });
                client.execute_commit(&commit);
            }
            _ => pipeline_commits_and_read(&mut client),
        }
    }
    markers
}

/// Sends commits to one node whatever its role, as a client does that has missed a failover, and
/// resolves unknown outcomes through `resolver`.
pub fn run_pinned_writer(mut client: Client, mut resolver: Client) {
    while client
        .recorder
        .sleep_while_running(Duration::from_millis(5))
    {
        let commit = build_random_commit(&mut client);
        let replies = client.execute_pipeline(slice::from_ref(&commit.request));
        if is_indeterminate(&replies[0]) || get_reported_lsn(&replies[0]).is_some() {
            resolver.resolve_commits(&[commit], replies);
        }
    }
}

fn build_random_commit(client: &mut Client) -> Commit {
    client.build_commit(|request, random| add_operations(request, random, &TABLES))
}

/// Sometimes disconnects in the middle of the replies, while commits are still running.
fn pipeline_commits_and_read(client: &mut Client) {
    let commits: Vec<_> = (0..client.random.random_range(1..=8))
        .map(|_| build_random_commit(client))
        .collect();
    let mut read = Request::new("READ");
    add_queries(&mut read, &mut client.random, &TABLES);
    let requests: Vec<_> = commits
        .iter()
        .map(|commit| commit.request.clone())
        .chain([read.encode()])
        .collect();
    let reply_limit = if client.random.random_bool(0.03) {
        commits.len() / 2
    } else {
        usize::MAX
    };
    let replies = client.execute_partially(&requests, reply_limit);
    client.resolve_commits(&commits, replies);
}

/// Reads a row, and replaces it on the condition that its version is still the same.
fn update_optimistically(client: &mut Client) {
    let (table, key) = (
        choose_item(&mut client.random, &TABLES),
        generate_key(&mut client.random),
    );
    let reply = client.execute_request(Request::new("READ GET").add_bytes(table).add_bytes(&key));
    let get_version = || match Value::parse(&reply)?.as_tuple::<2>()?[1].as_tuple()? {
        [Value::Null] => Ok(0),
        [row] => row.as_tuple::<3>()?[1].as_integer(),
    };
    if let Ok(version) = get_version() {
        let commit = client.build_commit(|request, random| {
            request
                .add_bytes("CHECK")
                .add_bytes(table)
                .add_bytes(&key)
                .add_number(version);
            add_row_write(request, random, "PUT", table, &key);
        });
        client.execute_commit(&commit);
    }
}

/// Returns the commit's marker key if its outcome is unknown.
fn commit_anonymously(client: &mut Client) -> Option<String> {
    let marker = client.generate_name();
    let mut request = Request::new("COMMIT - INSERT markers");
    add_operations(
        request.add_bytes(&marker).add_words("1 count 1"),
        &mut client.random,
        &TABLES,
    );
    is_indeterminate(&client.execute_request(&request)).then_some(marker)
}

/// Uses one id several times: repeated, with other operations, or in a race with its resolution.
fn reuse_commit_id(client: &mut Client) {
    let commit = build_random_commit(client);
    let resolve = Request::new("COMMIT.RESOLVE")
        .add_bytes(&commit.id)
        .encode();
    let second_request = match client.random.random_range(0..4) {
        0 => {
            if client.execute_commit(&commit).is_some() {
                client.execute_request(
                    Request::new("COMMIT")
                        .add_bytes(&commit.id)
                        .add_words("INCR mixed reused count 1"),
                );
            }
            return;
        }
        1 => {
            client.execute_pipeline(slice::from_ref(&resolve));
            resolve
        }
        2 => resolve,
        _ => commit.request.clone(),
    };
    let replies = client.execute_pipeline(&[commit.request.clone(), second_request]);
    client.resolve_commits(&[commit.clone(), commit], replies);
}

/// Sends commits that span several frames, and reads their rows.
pub fn run_large_writer(mut client: Client) {
    while client
        .recorder
        .sleep_while_running(Duration::from_millis(700))
    {
        let commit = client.build_commit(add_large_operations);
        if let Some(lsn) = client.execute_commit(&commit) {
            let node = client
                .random
                .random_range(0..client.recorder.addresses.len());
            let mut request = Request::new("READ MINLSN");
            request
                .add_number(lsn)
                .add_words("GET large k SCAN mixed LIMIT 100");
            client
                .recorder
                .create_client(Target::Node(node))
                .execute_request(&request);
        }
    }
}

/// Reads one node with all shapes of queries and all read options.
pub fn run_reader(client: Client, shipment_count: u64) {
    read_with_random_options(client, |request, random| {
        add_queries(request, random, &TABLES);
        add_ledger_scan(request, random, shipment_count);
    });
}

/// Repeats each set of queries about 200 times, so that the row cache answers them across
/// writes, range deletes and imports, and alternately in a snapshot and in the newest state.
pub fn run_repeating_reader(mut client: Client, shipment_count: u64) {
    let mut query_seed = client.random.random();
    read_with_random_options(client, |request, random| {
        if random.random_bool(0.005) {
            query_seed = random.random();
        }
        let random = &mut SmallRng::seed_from_u64(query_seed);
        add_cacheable_queries(request, random, shipment_count);
    });
}

fn read_with_random_options(
    mut client: Client,
    mut add_read_queries: impl FnMut(&mut Request, &mut SmallRng),
) {
    let mut snapshot_id = None;
    while client
        .recorder
        .sleep_while_running(Duration::from_millis(4))
    {
        let mut request = Request::new("READ");
        match (client.random.random_range(0..10), &snapshot_id) {
            (0..2, _) => request
                .add_bytes("MINLSN")
                .add_number(client.recorder.get_highest_lsn())
                .add_words("TIMEOUT 20"),
            (2, _) => request.add_words("MAXLAG 100"),
            (6..8, _) => request.add_words("LATEST TIMEOUT 20"),
            (3..6, Some(id)) => request.add_bytes("SNAPSHOT").add_bytes(id),
            _ => &mut request,
        };
        add_read_queries(&mut request, &mut client.random);
        client.execute_request(&request);
        // A snapshot stays in use for seconds: across checkpoints, re-seeds and restarts.
        if snapshot_id.is_none() || client.random.random_bool(0.002) {
            if let Some(id) = snapshot_id {
                client.execute_request(Request::new("SNAPSHOT.CLOSE").add_bytes(id));
            }
            let reply = client.execute_request(&Request::new("SNAPSHOT.OPEN"));
            snapshot_id = Value::parse(&reply)
                .and_then(|reply| reply.as_tuple::<2>()?[1].to_identifier())
                .ok();
        }
    }
}

/// Asks all nodes for a digest at one future LSN, and one node for a checkpoint.
pub fn run_operator(mut client: Client, commit_rate: u64) {
    let recorder = client.recorder;
    while recorder.sleep_while_running(Duration::from_secs(client.random.random_range(2..10))) {
        let mut request = Request::new("DB.DIGEST AT");
        request.add_number(recorder.get_highest_lsn() + commit_rate / 4);
        let checkpoint_node = client.random.random_range(0..recorder.addresses.len());
        thread::scope(|scope| {
            for node in 0..recorder.addresses.len() {
                let (mut client, request) = (recorder.create_client(Target::Node(node)), &request);
                scope.spawn(move || {
                    if get_reported_lsn(&client.execute_request(request)).is_some()
                        && node == checkpoint_node
                    {
                        client.execute_request(&Request::new("DB.CHECKPOINT"));
                    }
                });
            }
        });
    }
}
