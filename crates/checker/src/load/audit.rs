//! The steps before and after the load: creating the tables, waiting for recovery, and reading
//! back the full contents of every node.

use std::collections::HashMap;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use parking_lot::Mutex;

use super::client::{Client, Target};
use super::imports::{Import, PART_ROW_COUNT};
use super::ledger::add_shipment;
use super::random_requests::COLUMNS;
use super::recorder::{RECOVERY_TIMEOUT, Recorder};
use crate::connection::{Info, wait_until};
use crate::resp::{Request, Value, format_message, get_reported_lsn};

/// Fails unless `request` is answered with an LSN within the recovery timeout.
pub fn require_reply(client: &mut Client, request: &Request) -> Result<Bytes> {
    let reply = client.execute_with_retries(request);
    ensure!(
        get_reported_lsn(&reply).is_some(),
        "{} got the reply \"{}\"",
        format_message(&request.encode()),
        format_message(&reply)
    );
    Ok(reply)
}

pub fn create_tables(recorder: &Recorder, shipment_count: u64) -> Result<()> {
    let mut client = recorder.create_client(Target::Primary);
    let mut reply = Bytes::new();
    wait_until(RECOVERY_TIMEOUT, || {
        (0..recorder.addresses.len()).for_each(|node| recorder.probe_for_primary(node));
        reply = client.execute_request(&Request::new("TABLE.LIST"));
        Ok(get_reported_lsn(&reply).is_some())
    })?;
    ensure!(
        reply.ends_with(b"*0\r\n"),
        "expected an empty database, but TABLE.LIST got \"{}\"",
        format_message(&reply)
    );
    for definition in [
        "shipments scan_count INT status INT depot INT parties TEXT",
        "events detail TEXT",
        "depots scan_count INT",
        "inventory detail TEXT",
        "markers count INT",
        &format!("large {COLUMNS}"),
        &format!("mixed {COLUMNS}"),
        &format!("fixed {COLUMNS} KEYPREFIX 2"),
    ] {
        require_reply(
            &mut client,
            Request::new("TABLE.CREATE").add_words(definition),
        )?;
    }
    let mut import = Import::begin(&mut client).context("IMPORT.BEGIN failed")?;
    for first_index in (0..shipment_count).step_by(PART_ROW_COUNT as usize) {
        let indexes = first_index..shipment_count.min(first_index + PART_ROW_COUNT);
        let part = import.send_part(&mut client, |request, random| {
            indexes.for_each(|index| add_shipment(request, random, index))
        });
        part.context("IMPORT.PART failed")?;
    }
    import
        .publish(&mut client)
        .context("the import of the shipments failed")?;
    wait_for_recovery(recorder).map(drop)
}

/// Waits until, on each node in turn, a new commit is visible within one second of its
/// acknowledgement, which is the promised lag. Returns how long that took.
pub fn wait_for_recovery(recorder: &Recorder) -> Result<Duration> {
    let start = Instant::now();
    let mut writer = recorder.create_client(Target::Primary);
    for (node, &address) in recorder.addresses.iter().enumerate() {
        let mut reader = recorder.create_client(Target::Node(node));
        let is_recovered = wait_until(RECOVERY_TIMEOUT.saturating_sub(start.elapsed()), || {
            // A commit would be retried without a deadline while the primary is down.
            if get_reported_lsn(&writer.execute_request(&Request::new("READ GET markers probe")))
                .is_none()
            {
                return Ok(false);
            }
            let commit = writer.build_commit(|request, _| {
                request.add_words("INCR markers probe count 1");
            });
            Ok(writer.execute_commit(&commit).is_some_and(|lsn| {
                let read =
                    Request::new(&format!("READ MINLSN {lsn} TIMEOUT 1000 GET markers probe"));
                get_reported_lsn(&reader.execute_request(&read)).is_some()
            }))
        })?;
        ensure!(
            is_recovered,
            "node {node} did not show new commits within {RECOVERY_TIMEOUT:?}: {:?}",
            Info::fetch(address)
        );
    }
    Ok(start.elapsed())
}

/// Records the marker rows that show the outcomes of anonymous commits.
pub fn read_markers(recorder: &Recorder, markers: &[String]) -> Result<()> {
    let mut client = recorder.create_client(Target::Primary);
    for marker in markers {
        require_reply(
            &mut client,
            Request::new("READ GET markers").add_bytes(marker),
        )?;
    }
    Ok(())
}

/// Records every node's digest and full contents. No client may be writing.
pub fn read_final_state(recorder: &Recorder) -> Result<()> {
    wait_for_recovery(recorder)?;
    let pages = Mutex::default();
    let mut digests = thread::scope(|scope| {
        let spawn_reader = |node| {
            let pages = &pages;
            scope.spawn(move || {
                read_node(recorder.create_client(Target::Node(node)), pages)
                    .with_context(|| format!("node {node}"))
            })
        };
        let readers: Vec<_> = (0..recorder.addresses.len()).map(spawn_reader).collect();
        readers
            .into_iter()
            .map(super::join_thread)
            .collect::<Result<Vec<_>>>()
    })?;
    // The primary goes on committing by itself while it builds an index. The history check compares
    // all digests at equal LSNs, so a repetition hides no difference.
    let are_equal = wait_until(RECOVERY_TIMEOUT, || {
        let are_equal = digests.iter().all(|digest| *digest == digests[0]);
        for (node, digest) in digests.iter_mut().enumerate().filter(|_| !are_equal) {
            let mut client = recorder.create_client(Target::Node(node));
            *digest = require_reply(&mut client, &Request::new("DB.DIGEST"))?;
        }
        Ok(are_equal)
    })?;
    ensure!(are_equal, "the final digests differ: {digests:?}");
    Ok(())
}

/// Returns the digest. `pages` maps each request to the first reply that any node gave.
fn read_node(mut client: Client, pages: &Mutex<HashMap<Bytes, Bytes>>) -> Result<Bytes> {
    client.reply_timeout = RECOVERY_TIMEOUT;
    let read_words = format!("READ MINLSN {}", client.recorder.get_highest_lsn());
    require_reply(
        &mut client,
        Request::new(&read_words).add_words("GET markers probe"),
    )?;
    let tables = require_reply(&mut client, &Request::new("TABLE.LIST"))?;
    for table in Value::parse(&tables)?.as_tuple::<2>()?[1].as_array()? {
        let table = table.as_tuple::<2>()?[0].as_bytes()?;
        let limit = if table == b"large" { 1 } else { 5000 };
        let mut last_key: Option<Vec<u8>> = None;
        loop {
            let mut request = Request::new(&read_words);
            request.add_bytes("SCAN").add_bytes(table);
            if let Some(key) = &last_key {
                request.add_bytes("AFTER").add_bytes(key);
            }
            let reply = require_reply(&mut client, request.add_bytes("LIMIT").add_number(limit))?;
            let first_reply = pages
                .lock()
                .entry(request.encode())
                .or_insert_with(|| reply.clone())
                .clone();
            client.share_last_reply(&first_reply);
            let reply = Value::parse(&reply)?;
            let [rows] = reply.as_tuple::<2>()?[1].as_tuple()?;
            let Some(row) = rows.as_array()?.last() else {
                break;
            };
            let key = Some(row.as_tuple::<3>()?[0].as_bytes()?.to_vec());
            ensure!(
                key > last_key,
                "a scan went back from {last_key:?} to {key:?}"
            );
            last_key = key;
        }
    }
    require_reply(&mut client, &Request::new("DB.DIGEST"))
}
