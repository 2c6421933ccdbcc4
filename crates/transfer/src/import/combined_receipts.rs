//! Finds the receipts that release `154fe1c` wrote for all files of an import together.
//!
//! Their key is `TABLE,TABLE.../HASH,HASH...[+MODE]/RUN_ID`. A table name can contain both separators.

use std::collections::HashMap;

use anyhow::Result;
use waybill_client::{Client, Query, Row, Scan, TableDefinition};

use super::ImportOptions;
use super::receipt::{EarlierImport, PAGE_ROW_COUNT, TABLE, build_key_suffix, read_on_primary};
use crate::job::Job;

/// The imports by the index of a job and the content hash of its file.
pub type CombinedReceipts = HashMap<(usize, u128), EarlierImport>;

/// Reads those with the mode and the run id of `options`. `tables` are all tables of the database.
pub async fn read_combined_receipts(
    client: &Client,
    tables: &[TableDefinition],
    jobs: &[Job],
    options: &ImportOptions,
) -> Result<CombinedReceipts> {
    let (mut receipts, suffix) = (CombinedReceipts::new(), build_key_suffix(options));
    let table_names: Vec<_> = tables.iter().map(|table| table.name.as_str()).collect();
    let mut scan = Scan::new(TABLE, PAGE_ROW_COUNT);
    loop {
        let mut reply = read_on_primary(client, &[Query::scan(&scan)]).await?;
        let rows = reply.take_rows::<Row>(0)?;
        for row in &rows {
            let Some((names, hashes)) = split_key(&row.key, &suffix) else {
                continue;
            };
            for (index, job) in jobs.iter().enumerate() {
                for hash in list_content_hashes(names, hashes, &job.table.name, &table_names) {
                    receipts.insert((index, hash), EarlierImport::from_receipt(row));
                }
            }
        }
        let Some(Row { key, .. }) = rows.get(PAGE_ROW_COUNT - 1) else {
            return Ok(receipts);
        };
        let name = key.split(|&byte| byte == b'/').next().unwrap_or_default();
        let prefix = [name, b"/"].concat();
        let is_single_table = !name.contains(&b',')
            && !(tables.iter()).any(|table| table.name.as_bytes().starts_with(&prefix));
        scan = if is_single_table {
            // `0` follows `/`, so this skips the other receipts of that table.
            scan.start_at([name, b"0"].concat())
        } else {
            scan.start_after(key)
        };
    }
}

/// Returns the table names and the content hashes in the key of a combined receipt with `suffix`.
fn split_key<'a>(key: &'a [u8], suffix: &str) -> Option<(&'a str, &'a str)> {
    let parts = str::from_utf8(key)
        .ok()?
        .strip_suffix(suffix)?
        .rsplit_once('/');
    parts.filter(|(_, hashes)| hashes.contains(',') && !hashes.contains('+'))
}

/// Returns those of `hashes` that can belong to `table`. There are several if names contain commas,
/// and `table_names` give no unique split of `names`.
fn list_content_hashes(names: &str, hashes: &str, table: &str, table_names: &[&str]) -> Vec<u128> {
    let Some(offset) = format!(",{names},").find(&format!(",{table},")) else {
        return Vec::new();
    };
    let count_commas = |text: &str| text.matches(',').count();
    let max_index = count_commas(&names[..offset]);
    let surplus_count = count_commas(names).saturating_sub(count_commas(hashes));
    let mut indexes: Vec<_> = (max_index.saturating_sub(surplus_count)..=max_index).collect();
    let (prefix, suffix) = (format!(",{names}"), &names[offset + table.len()..]);
    let matches_tables = |&index: &usize| {
        can_split_names(&prefix[..offset], index, table_names)
            && (count_commas(hashes).checked_sub(index))
                .is_some_and(|count| can_split_names(suffix, count, table_names))
    };
    if indexes.len() > 1 && indexes.iter().any(matches_tables) {
        indexes.retain(matches_tables);
    }
    (indexes.into_iter())
        .filter_map(|index| u128::from_str_radix(hashes.split(',').nth(index)?, 16).ok())
        .collect()
}

/// Returns whether `text` consists of `count` of `table_names`, each after a comma.
fn can_split_names(text: &str, count: usize, table_names: &[&str]) -> bool {
    if count == 0 {
        return text.is_empty();
    }
    (table_names.iter())
        .filter_map(|name| text.strip_prefix(',')?.strip_prefix(name))
        .any(|rest| can_split_names(rest, count - 1, table_names))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn existing_tables_decide_the_split_of_names_with_commas() {
        let list_hashes =
            |tables: &[&str]| list_content_hashes("a,b,c,x,y", "1,2,3,4", "c", tables);
        assert_eq!(list_hashes(&["a", "b", "c", "x,y"]), [3]);
        assert_eq!(list_hashes(&["a,b", "c", "x", "y"]), [2]);
        assert_eq!(list_hashes(&["c"]), [2, 3]);
    }

    #[test]
    fn hashes_are_assigned_to_tables_by_their_index() {
        let (names, hashes) = split_key(b"a/b,t,tt/1,2,3/2027/01", "/2027/01").unwrap();
        for (table, expected) in [("a/b", &[1][..]), ("t", &[2]), ("tt", &[3]), ("b", &[])] {
            assert_eq!(list_content_hashes(names, hashes, table, &[]), expected);
        }
        assert_eq!(list_content_hashes("a,b,t", "1,2", "t", &[]), [2]);
        assert_eq!(list_content_hashes("a,b,t", "1,2", "a,b", &[]), [1]);
        for key in ["t/1/r", "t,u/1,2/s", "t,u/1,2+merge/r", "t,u/1,2/x/r"] {
            assert_eq!(split_key(key.as_bytes(), "/r"), None, "{key}");
        }
    }
}
