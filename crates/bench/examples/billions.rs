//! Imports billions of the ledger's rows, or checks a sample of them. `waybill bench` can run on them.
//!
//! The text columns are short and repetitive, so that a compressing file system holds the rows in
//! about two bytes each. Every row is a function of its shipment's index.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use anyhow::{Result, ensure};
use clap::Parser;
use futures_util::future::try_join_all;
use waybill_bench::{EventId, TABLES, TrackingNumber};
use waybill_client::{Client, Row, Scan, Transaction};

const EVENT_COUNT: u64 = 24;
const SHIPMENTS_PER_IMPORT: u64 = 40_000;
const PARTIES: &str = "Visser B.V., Rotterdam to Roth GmbH, Berlin";

#[derive(Parser)]
struct Arguments {
    address: String,
    /// The end of the shipments' indexes. Each shipment has 25 rows.
    #[arg(long)]
    shipments: u64,
    /// The first index to import, to continue an earlier run.
    #[arg(long, default_value_t = 0)]
    first_index: u64,
    #[arg(long, default_value_t = 3)]
    connections: u64,
    /// Imports nothing, and compares the rows of this many random shipments instead.
    #[arg(long)]
    check_count: Option<u64>,
}

/// Returns the keys and details of the events of the shipment with `index`, oldest first.
fn list_events(index: u64) -> impl Iterator<Item = ([u8; 35], [u8; 15])> {
    let mut key =
        EventId((index / SHIPMENTS_PER_IMPORT) << 8).get_key(&TrackingNumber::from_index(index));
    (0..EVENT_COUNT).map(move |event_index| {
        let mut detail = *b"scan at depot 0";
        detail[14] += ((index + event_index) % 3) as u8;
        key[33..]
            .copy_from_slice(&[event_index / 10, event_index % 10].map(|digit| b'0' + digit as u8));
        (key, detail)
    })
}

async fn import_shipments(client: &Client, indexes: Range<u64>) -> Result<()> {
    let mut shipments =
        Vec::from_iter(indexes.map(|index| (TrackingNumber::from_index(index).0, index)));
    shipments.sort_unstable();
    let (mut import, mut rows) = (client.begin_import().await?, Transaction::new());
    for (key, index) in shipments {
        let columns = [
            ("scan_count", (EVENT_COUNT as i64).into()),
            ("status", 0.into()),
            ("depot", ((index % 3) as i64).into()),
            ("updated_at", 0.into()),
            ("parties", PARTIES.into()),
        ];
        rows.clear();
        rows.put("shipments", key, &columns);
        for (key, detail) in list_events(index) {
            rows.put("events", key, &[("detail", detail[..].into())]);
        }
        import.append(&rows).await?;
    }
    import.commit().await?;
    Ok(())
}

/// Later commits of the ledger load may have added events, which `scan_count` must include.
async fn check_shipment(client: &Client, index: u64) -> Result<()> {
    let shipment = TrackingNumber::from_index(index);
    let row: Option<Row> = client.get("shipments", shipment.0).await?;
    let Some(row) = row else {
        anyhow::bail!("shipment {index} is missing");
    };
    ensure!(
        row.get::<String>("parties")? == PARTIES,
        "shipment {index} has wrong parties"
    );
    let scan_count: u64 = row.get("scan_count")?;
    let scan = Scan::new("events", 10_000).with_prefix(shipment.get_event_prefix());
    let events: Vec<Row> = client.scan(&scan).await?;
    ensure!(
        scan_count >= EVENT_COUNT && events.len() as u64 == scan_count,
        "shipment {index} has {} events and scan_count {scan_count}",
        events.len()
    );
    for (event, (key, detail)) in events.iter().zip(list_events(index)) {
        let is_intact = event.key[..] == key && event.get::<Vec<u8>>("detail")? == detail;
        ensure!(is_intact, "event \"{}\" is wrong", key.escape_ascii());
    }
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let (next_index, start_time) = (AtomicU64::new(arguments.first_index), Instant::now());
    let run_connection = async |_| -> Result<()> {
        let client = Client::connect([&arguments.address]).await?;
        if let Some(check_count) = arguments.check_count {
            for _ in 0..check_count.div_ceil(arguments.connections) {
                check_shipment(&client, rand::random_range(0..arguments.shipments)).await?;
            }
            return Ok(());
        }
        for (table, columns) in TABLES {
            client.create_table(table, columns, None).await?;
        }
        loop {
            let start = next_index.fetch_add(SHIPMENTS_PER_IMPORT, Ordering::Relaxed);
            let indexes = start..arguments.shipments.min(start + SHIPMENTS_PER_IMPORT);
            if indexes.is_empty() {
                return Ok(());
            }
            import_shipments(&client, indexes.clone()).await?;
            println!("imported {indexes:?} after {:.1?}", start_time.elapsed());
        }
    };
    try_join_all((0..arguments.connections).map(run_connection)).await?;
    Ok(())
}
