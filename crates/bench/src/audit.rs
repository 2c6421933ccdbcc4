//! Reads whole tables of the ledger, to compare them with what was acknowledged.

use anyhow::{Context, Result, ensure};
use waybill_client::{Client, Row, Scan};

use crate::ledger::{EventId, TrackingNumber};
use crate::{EventSet, RowStyle};

const PAGE_ROW_COUNT: usize = 5000;

/// Returns the number of commits that the counters of `table` record.
pub async fn sum_counters(client: &Client, table: &str) -> Result<u64> {
    let mut sum = 0;
    visit_rows(client, table, |row| {
        sum += row.get::<u64>("scan_count")?;
        Ok(())
    })
    .await?;
    Ok(sum)
}

/// Returns the set of all events, after checking the text of each.
pub async fn summarize_events(client: &Client, style: RowStyle) -> Result<EventSet> {
    let mut events = EventSet::default();
    visit_rows(client, "events", |row| {
        let id = EventId::from_key(&row.key).context("the key has no event id")?;
        let detail: Vec<u8> = row.get("detail")?;
        ensure!(detail == *id.generate_event_detail(style), "wrong detail");
        events.add_event(id);
        Ok(())
    })
    .await?;
    Ok(events)
}

/// Returns the number of shipments, after checking the text of each.
pub async fn count_shipments(client: &Client, style: RowStyle) -> Result<u64> {
    let mut row_count = 0;
    visit_rows(client, "shipments", |row| {
        let key = TrackingNumber(row.key[..].try_into().context("wrong key length")?);
        let parties: Vec<u8> = row.get("parties")?;
        ensure!(parties == *key.generate_parties(style), "wrong parties");
        row_count += 1;
        Ok(())
    })
    .await?;
    Ok(row_count)
}

async fn visit_rows(
    client: &Client,
    table: &str,
    mut visit: impl FnMut(&Row) -> Result<()>,
) -> Result<()> {
    let snapshot = client.open_snapshot().await?;
    let mut pages = snapshot.scan_pages(Scan::new(table, PAGE_ROW_COUNT));
    while let Some(rows) = pages.next_page::<Row>().await? {
        for row in &rows {
            visit(row).with_context(|| format!("row \"{}\" of {table}", row.key.escape_ascii()))?;
        }
    }
    Ok(snapshot.close().await?)
}
