//! Clients that import: large manifests over live shipments, and small imports that overlap each
//! other and break the rules for parts.

use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;

use super::client::{Client, Commit};
use super::ledger::add_shipment;
use super::random_requests::{TABLES, add_operations, add_row_write, choose_item, generate_key};
use crate::resp::{Request, Value};

/// A lower bound on the size of a shipment in the log: its key and values.
pub const SHIPMENT_BYTES: u64 = 200;
pub const PART_ROW_COUNT: u64 = 1000;
const MAX_PIPELINED_PARTS: u64 = 32;
const OK_REPLY: &str = "+OK\r\n";

/// An open import.
pub struct Import {
    id: Vec<u8>,
    part_count: u64,
}

impl Import {
    pub fn begin(client: &mut Client) -> Option<Self> {
        let reply = client.execute_with_retries(&Request::new("IMPORT.BEGIN"));
        let id = Value::parse(&reply).ok()?.to_identifier().ok()?;
        Some(Self { id, part_count: 0 })
    }

    fn create_part(&self, index: u64) -> Request {
        let mut request = Request::new("IMPORT.PART");
        request.add_bytes(&self.id).add_number(index);
        request
    }

    /// Sends the next part. Returns its request, or `None` if the import was aborted.
    pub fn send_part(
        &mut self,
        client: &mut Client,
        add_rows: impl FnOnce(&mut Request, &mut SmallRng),
    ) -> Option<Request> {
        let mut request = self.create_part(self.part_count);
        add_rows(&mut request, &mut client.random);
        self.part_count += 1;
        (client.execute_with_retries(&request) == OK_REPLY).then_some(request)
    }

    /// Pipelines `part_count` parts of a manifest. Returns `None` if the import was aborted.
    ///
    /// One row in 16 replaces a live shipment, so tracking reads detect a partial import. The
    /// others replace those of the previous manifest.
    pub fn send_manifest(
        &mut self,
        client: &mut Client,
        part_count: u64,
        shipment_count: u64,
    ) -> Option<()> {
        while self.part_count < part_count {
            let indexes = self.part_count..part_count.min(self.part_count + MAX_PIPELINED_PARTS);
            self.part_count = indexes.end;
            let build_part = |part_index| {
                let mut request = self.create_part(part_index);
                let first_index = shipment_count + part_index * PART_ROW_COUNT;
                for index in first_index..first_index + PART_ROW_COUNT {
                    let index = if index % 16 == 0 {
                        client.random.random_range(0..shipment_count)
                    } else {
                        index
                    };
                    add_shipment(&mut request, &mut client.random, index);
                }
                request
            };
            let parts: Vec<_> = indexes.map(build_part).collect();
            let replies =
                client.execute_pipeline(&Vec::from_iter(parts.iter().map(Request::encode)));
            for (part, reply) in parts.iter().zip(replies) {
                if reply != OK_REPLY && client.execute_with_retries(part) != OK_REPLY {
                    return None;
                }
            }
        }
        Some(())
    }

    /// Builds the commit that publishes the import and then runs what `add_operations` adds.
    pub fn build_commit(
        &self,
        client: &mut Client,
        add_operations: impl FnOnce(&mut Request, &mut SmallRng),
    ) -> Commit {
        client.build_commit(|request, random| {
            add_operations(
                request
                    .add_bytes("IMPORT")
                    .add_bytes(&self.id)
                    .add_number(self.part_count),
                random,
            );
        })
    }

    pub fn publish(&self, client: &mut Client) -> Option<u64> {
        let commit = self.build_commit(client, |_, _| {});
        client.execute_commit(&commit)
    }

    pub fn abort(&self, client: &mut Client) {
        client.execute_with_retries(Request::new("IMPORT.ABORT").add_bytes(&self.id));
    }
}

pub fn count_manifest_parts(size_bytes: u64) -> u64 {
    size_bytes.div_ceil(SHIPMENT_BYTES * PART_ROW_COUNT)
}

/// Imports a manifest after each `interval`: first one of `max_bytes`, then often smaller ones,
/// which are more likely to finish between two faults.
pub fn run_manifest_importer(
    mut client: Client,
    max_bytes: u64,
    interval: Duration,
    shipment_count: u64,
) {
    let mut size_bytes = max_bytes;
    while client.recorder.sleep_while_running(interval) {
        if let Some(mut import) = Import::begin(&mut client)
            && let Some(()) = import.send_manifest(
                &mut client,
                count_manifest_parts(size_bytes),
                shipment_count,
            )
        {
            import.publish(&mut client);
        }
        size_bytes = max_bytes.div_ceil(choose_item(&mut client.random, &[1, 4, 16, 64]));
    }
}

pub fn run_small_importer(mut client: Client, shipment_count: u64) {
    while client
        .recorder
        .sleep_while_running(Duration::from_millis(100))
    {
        send_small_import(&mut client, shipment_count);
    }
}

pub fn add_random_rows(request: &mut Request, random: &mut SmallRng, tables: &[&str]) {
    for _ in 0..choose_item(random, &[1, 10, 100, 1000]) {
        let (table, key) = (choose_item(random, tables), generate_key(random));
        if random.random_bool(0.2) {
            request.add_bytes("DELETE").add_bytes(table).add_bytes(key);
        } else {
            add_row_write(request, random, "PUT", table, &key);
        }
    }
}

fn send_small_import(client: &mut Client, shipment_count: u64) -> Option<()> {
    let mut import = Import::begin(client)?;
    for _ in 0..client.random.random_range(1..6) {
        let part = import.send_part(client, |request, random| {
            add_random_rows(request, random, &TABLES);
            let index = random.random_range(0..shipment_count.min(10));
            add_shipment(request, random, index);
        })?;
        // Each of these must leave the import's contents as they are.
        let extra_request = match client.random.random_range(0..20) {
            0..3 => Some(part),
            3 => Some(
                import
                    .create_part(import.part_count - 1)
                    .add_words("DELETE mixed differing")
                    .clone(),
            ),
            4 => Some(
                import
                    .create_part(import.part_count + 100)
                    .add_words("DELETE mixed skipped")
                    .clone(),
            ),
            _ => None,
        };
        if let Some(request) = extra_request {
            client.execute_request(&request);
        }
        // An import that stays open for a while spans checkpoints, truncation and re-seeds.
        let delay_ms = choose_item(&mut client.random, &[0, 0, 0, 10, 500]);
        client
            .recorder
            .sleep_while_running(Duration::from_millis(delay_ms));
    }
    match client.random.random_range(0..10) {
        0 => import.abort(client),
        1 => {
            let part_count = choose_item(
                &mut client.random,
                &[import.part_count - 1, import.part_count + 1],
            );
            Import {
                id: import.id.clone(),
                part_count,
            }
            .publish(client);
        }
        2..7 => {
            let commit = import.build_commit(client, |request, random| {
                add_operations(request, random, &TABLES)
            });
            client.execute_commit(&commit);
        }
        _ => {}
    }
    // This must fail after an abort or a publication, and may succeed after a conflict.
    import.publish(client);
    None
}
