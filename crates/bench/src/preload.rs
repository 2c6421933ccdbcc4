//! Creates the tables and rows that a load needs. An interrupted preload resumes.

use std::ops::Range;

use waybill_client::{Client, Result, Row, Transaction};

use crate::ledger::{EventId, TABLES, TrackingNumber, append_rows, get_unix_micros, put_shipment};
use crate::plain_commit::{commit_import, create_table};
use crate::text::scramble_bits;
use crate::{LoadOptions, Shape, transfers, wide_rows};

const INDEXES_PER_IMPORT: u64 = 250_000;

/// Creates what is missing. Returns the number of shipments or wide rows created.
pub async fn prepare_ledger(client: &Client, options: &LoadOptions) -> Result<u64> {
    for (table, columns) in TABLES {
        create_table(client, table, columns).await?;
    }
    match options.shape {
        Shape::Scan => prepare_shipments(client, options).await,
        Shape::Transfer => transfers::prepare_accounts(client).await.map(|()| 0),
        Shape::HotColumn | Shape::AnyColumn | Shape::Replace => {
            create_table(client, "wide_rows", &wide_rows::list_columns()).await?;
            let indexes = find_missing_indexes(client, "wide_rows", options.shipments).await?;
            import_rows(client, &indexes, |rows, index| {
                wide_rows::put_row(rows, index, options.rows)
            })
            .await?;
            Ok(indexes.end - indexes.start)
        }
    }
}

async fn prepare_shipments(client: &Client, options: &LoadOptions) -> Result<u64> {
    let indexes = find_missing_indexes(client, "shipments", options.shipments).await?;
    let max_event_count: u64 = 2 * options.history_events;
    let count_events = |index: u64| scramble_bits(!index) % (max_event_count + 1);
    // Each pass adds one event per shipment. That spreads a history over the store's files, as
    // scans on different days do.
    for event_index in 0..max_event_count {
        import_rows(client, &indexes, |rows, index| {
            if event_index < count_events(index) {
                let id = EventId(event_index << 32 | index);
                let key = id.get_key(&TrackingNumber::from_index(index));
                rows.put(
                    "events",
                    key,
                    &[("detail", id.generate_event_detail(options.rows)[..].into())],
                );
            }
        })
        .await?;
    }
    let updated_at: u64 = get_unix_micros();
    import_rows(client, &indexes, |rows, index| {
        put_shipment(rows, index, count_events(index), updated_at, options.rows);
    })
    .await?;
    Ok(indexes.end - indexes.start)
}

async fn import_rows(
    client: &Client,
    indexes: &Range<u64>,
    put_row: impl Fn(&mut Transaction, u64),
) -> Result<()> {
    for start in indexes.clone().step_by(INDEXES_PER_IMPORT as usize) {
        let mut import = client.begin_import().await?;
        let end: u64 = indexes.end.min(start + INDEXES_PER_IMPORT);
        append_rows(&mut import, start..end, &put_row).await?;
        commit_import(client, import).await?;
    }
    Ok(())
}

/// Rows are created in index order, so the existing ones form a prefix.
async fn find_missing_indexes(client: &Client, table: &str, row_count: u64) -> Result<Range<u64>> {
    let mut candidates: Range<u64> = 0..row_count;
    while !candidates.is_empty() {
        let index: u64 = candidates.start.midpoint(candidates.end);
        match client
            .get::<Row>(table, TrackingNumber::from_index(index).0)
            .await?
        {
            Some(_) => candidates.start = index + 1,
            None => candidates.end = index,
        }
    }
    Ok(candidates.start..row_count)
}
