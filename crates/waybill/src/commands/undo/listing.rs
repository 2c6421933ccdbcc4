//! Prints rows of the plan as JSON Lines, with their old and their current values.

use std::io::{self, Write};

use anyhow::Result;
use futures_util::TryStreamExt;
use waybill_client::Client;

use super::plan::{Plan, Reason, Verdict};
use crate::commands::tail::lines::append_comparison;

pub async fn print_rows(
    client: &Client,
    plan: &Plan,
    is_listed: impl Fn(Verdict) -> bool + Copy,
) -> Result<()> {
    for (name, table) in &plan.tables {
        let read_old = async |keys: &[&[u8]]| table.read_rows(&plan.old_state.client, keys).await;
        let mut batches = table.read_batches(is_listed, &read_old);
        while let Some((keys, old_rows)) = batches.try_next().await? {
            let (rows, definition) = match table.is_dropped {
                true => (vec![None; keys.len()], table.definition.clone()),
                false => (
                    table.read_rows(client, &keys).await?,
                    client.get_schema(name).await?.definition,
                ),
            };
            let mut lines = Vec::new();
            for ((key, old_row), row) in keys.into_iter().zip(&old_rows).zip(&rows) {
                let (action, reason) = match table.rows[key].verdict {
                    Verdict::Conflict(reason) => ("skip", Some(describe_reason(reason))),
                    _ if old_row.is_some() => ("restore", None),
                    _ => ("delete", None),
                };
                let images = [
                    (old_row.as_ref(), &table.definition),
                    (row.as_ref(), &definition),
                ];
                append_comparison(&mut lines, key, (action, reason), images)?;
            }
            io::stdout().write_all(&lines)?;
        }
    }
    Ok(())
}

fn describe_reason(reason: Reason) -> &'static str {
    match reason {
        Reason::Written => "written",
        Reason::Expired => "expired",
        Reason::Duplicate => "duplicate",
        Reason::TableDropped => "table_dropped",
    }
}
