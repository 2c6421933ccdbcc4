//! Maps the workload to Waybill commands.
//!
//! Keys: `shipments` by tracking number, `events` by `<tracking>/<event id in hex>`, `depots` by
//! depot number, `inventory` by `<depot>/<tracking>`. Every scan commit carries a commit id.

use std::net::SocketAddr;

use anyhow::{Context, Result, bail};
use itoa::Buffer;

use crate::backend::{Backend, Tracking};
use crate::resp::{Batch, Connection, Value};
use crate::workload::{Scan, Shipment, TrackingNumber};

const IMPORT_PART_ROW_COUNT: usize = 1000;
const TABLE_DEFINITIONS: [&str; 5] = [
    "shipments scan_count INT status INT depot INT updated_at INT parties TEXT",
    "events detail TEXT",
    "depots scan_count INT",
    "inventory detail TEXT",
    "heartbeat sequence INT",
];

pub struct Waybill(Connection);

/// Returns the per-query results of a `READ` reply.
fn get_results(reply: &Value) -> Result<&[Value]> {
    match reply.as_array()? {
        [Value::Integer(_lsn), results] => results.as_array(),
        _ => bail!("expected [LSN, results], got {reply:?}"),
    }
}

/// Returns the integer `column` of `row`, or 0 if the row is absent.
fn get_integer(row: &Value, column: &str) -> Result<u64> {
    if *row == Value::Null {
        return Ok(0);
    }
    let [_key, _version, columns] = row.as_array()? else {
        bail!("expected [key, version, columns], got {row:?}");
    };
    let mut pairs = columns.as_array()?.chunks_exact(2);
    let pair = pairs.find(|pair| matches!(&pair[0], Value::String(name) if name == column));
    pair.with_context(|| format!("no column {column} in {row:?}"))?[1].to_u64()
}

fn add_import_part(batch: &mut Batch, import_id: &[u8], part_index: usize, rows: &[Shipment]) {
    let format_numbers = |row: &Shipment| {
        [row.status.into(), row.depot.into(), row.updated_at].map(|number| number.to_string())
    };
    let numbers: Vec<_> = rows.iter().map(format_numbers).collect();
    let part_index = part_index.to_string();
    let mut arguments: Vec<&[u8]> = vec![b"IMPORT.PART", import_id, part_index.as_bytes()];
    for (row, [status, depot, updated_at]) in rows.iter().zip(&numbers) {
        #[rustfmt::skip]
        arguments.extend_from_slice(&[
            b"PUT", b"shipments", &row.key.0, b"5",
            b"scan_count", b"0",
            b"status", status.as_bytes(),
            b"depot", depot.as_bytes(),
            b"updated_at", updated_at.as_bytes(),
            b"parties", &row.parties,
        ]);
    }
    batch.add_command(&arguments);
}

impl Waybill {
    async fn read_integer(&self, table: &[u8], key: &[u8], column: &str) -> Result<u64> {
        let command: [&[u8]; 4] = [b"READ", b"GET", table, key];
        let reply = self.0.execute_command(&command).await?;
        let [row] = get_results(&reply)? else {
            bail!("expected one result, got {reply:?}");
        };
        get_integer(row, column)
    }
}

impl Backend for Waybill {
    async fn create_schema(primary: SocketAddr, _counter_count: u32) -> Result<()> {
        let mut batch = Batch::new();
        for definition in TABLE_DEFINITIONS {
            let words = ["TABLE.CREATE"].into_iter().chain(definition.split(' '));
            batch.add_command(&words.map(str::as_bytes).collect::<Vec<_>>());
        }
        let connection = Connection::connect(primary).await?;
        connection.execute_batch(batch).await.map(drop)
    }

    async fn connect(address: SocketAddr) -> Result<Self> {
        Connection::connect(address).await.map(Self)
    }

    async fn import_shipments(&self, shipments: &[Shipment]) -> Result<()> {
        let import_id = match self.0.execute_command(&[b"IMPORT.BEGIN"]).await? {
            Value::String(import_id) => import_id.to_vec(),
            reply => reply.to_u64()?.to_string().into_bytes(),
        };
        let parts = shipments.chunks(IMPORT_PART_ROW_COUNT);
        let part_count = parts.len().to_string();
        let mut batch = Batch::new();
        for (part_index, rows) in parts.enumerate() {
            add_import_part(&mut batch, &import_id, part_index, rows);
        }
        let commit_id = [b"import-", &import_id[..]].concat();
        let part_count = part_count.as_bytes();
        batch.add_command(&[b"COMMIT", &commit_id, b"IMPORT", &import_id, part_count]);
        self.0.execute_batch(batch).await.map(drop)
    }

    async fn commit_scan(&self, scan: &Scan) -> Result<()> {
        let mut depot_buffer = Buffer::new();
        let depot = depot_buffer.format(scan.depot).as_bytes();
        let event_id = format!("{:016x}", scan.event_id);
        let event_key = [&scan.key.0[..], b"/", event_id.as_bytes()].concat();
        let inventory_key = [depot, b"/", &scan.key.0].concat();
        let mut batch = Batch::new();
        #[rustfmt::skip]
        batch.add_command(&[
            b"COMMIT", &event_key,
            b"UPDATE", b"shipments", &scan.key.0, b"3",
                b"status", Buffer::new().format(scan.status).as_bytes(),
                b"depot", depot,
                b"updated_at", Buffer::new().format(scan.updated_at).as_bytes(),
            b"INCR", b"shipments", &scan.key.0, b"scan_count", b"1",
            b"INSERT", b"events", &event_key, b"1", b"detail", &scan.event,
            b"INCR", b"depots", depot, b"scan_count", b"1",
            b"PUT", b"inventory", &inventory_key, b"1", b"detail", &scan.inventory,
        ]);
        self.0.execute_batch(batch).await.map(drop)
    }

    async fn read_tracking(&self, key: TrackingNumber) -> Result<Tracking> {
        let mut prefix = [b'/'; 19];
        prefix[..18].copy_from_slice(&key.0);
        #[rustfmt::skip]
        let command: [&[u8]; 11] = [
            b"READ",
            b"GET", b"shipments", &key.0,
            b"SCAN", b"events", b"PREFIX", &prefix, b"REV", b"LIMIT", b"10",
        ];
        let reply = self.0.execute_command(&command).await?;
        let [shipment @ Value::Array(_), events] = get_results(&reply)? else {
            bail!("shipment {} not found: {reply:?}", key.0.escape_ascii());
        };
        Ok(Tracking {
            scan_count: get_integer(shipment, "scan_count")?,
            event_count: events.as_array()?.len() as u64,
        })
    }

    async fn write_heartbeat(&self, sequence: u64) -> Result<()> {
        let value = sequence.to_string();
        #[rustfmt::skip]
        let command: [&[u8]; 8] = [
            b"COMMIT", b"-", b"PUT", b"heartbeat", b"0", b"1", b"sequence", value.as_bytes(),
        ];
        self.0.execute_command(&command).await.map(drop)
    }

    async fn read_heartbeat(&self) -> Result<u64> {
        self.read_integer(b"heartbeat", b"0", "sequence").await
    }

    async fn sum_counters(&self, counter_count: u32) -> Result<u64> {
        let mut sum = 0;
        for depot in 0..counter_count {
            let key = depot.to_string().into_bytes();
            sum += self.read_integer(b"depots", &key, "scan_count").await?;
        }
        Ok(sum)
    }
}
