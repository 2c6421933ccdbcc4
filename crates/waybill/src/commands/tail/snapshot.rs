//! `waybill tail --snapshot`: prints the rows of tables as one transaction.

use std::io::{self, Write};

use anyhow::Result;
use tokio::task::spawn_blocking;
use waybill_client::{Scan, Snapshot};
use waybill_transfer::read_next_page;

use super::cursor::Cursor;
use super::lines::{append_snapshot_row, append_snapshot_start};

/// Ends every line but the last. Nothing can continue after one of those.
const INNER_LINE_END: &[u8] = b",\"cursor\":null,\"is_complete\":false}\n";

/// Prints the rows of `tables` whose key starts with `prefix`. The last line has the cursor `end`.
pub async fn print_snapshot(
    snapshot: &Snapshot,
    tables: &[String],
    prefix: &str,
    end: Cursor,
) -> Result<()> {
    let mut definitions = Vec::new();
    for table in std::collections::BTreeSet::from_iter(tables) {
        definitions.push(snapshot.get_schema(table).await?.definition);
    }
    // The last line stays here until the next one shows that it is not the last of all.
    let mut lines = Vec::new();
    for table in definitions {
        append_snapshot_start(&mut lines, end.lsn, &table)?;
        lines.extend_from_slice(INNER_LINE_END);
        let mut pages = snapshot.scan_pages(Scan::new(&table.name, 1).with_prefix(prefix));
        let mut page = read_next_page(&mut pages).await?;
        while let Some(rows) = page {
            let table = table.clone();
            let output = spawn_blocking(move || {
                let mut last_start = 0;
                rows.visit_rows(|row| {
                    last_start = lines.len();
                    append_snapshot_row(&mut lines, end.lsn, &table, row)?;
                    lines.extend_from_slice(INNER_LINE_END);
                    anyhow::Ok(())
                })?;
                io::stdout().write_all(&lines[..last_start])?;
                lines.drain(..last_start);
                anyhow::Ok(lines)
            });
            page = read_next_page(&mut pages).await?;
            lines = output.await??;
        }
    }
    lines.truncate(lines.len() - INNER_LINE_END.len());
    writeln!(lines, r#","cursor":"{end}","is_complete":true}}"#)?;
    Ok(spawn_blocking(move || io::stdout().write_all(&lines)).await??)
}
