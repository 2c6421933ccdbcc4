//! Checks that the result cache never answers from a state in which the queried rows differ.
//!
//! The cached "result" is the LSN of the view that stored it, so a hit names the state that it came
//! from. The check performs no I/O and makes no random choice.

use std::cmp::Ordering;
use std::ops::Bound::{Excluded, Included};
use std::rc::Rc;

use waybill_engine::View;
use waybill_store::{CacheOutcome, run_alone};
use waybill_wal::Lsn;

use crate::Result;
use crate::model::Model;
use crate::violation::ensure;
use crate::workload::format_key;
use crate::world::World;

/// Few enough that the smallest cache admits the queries.
const HOT_KEY_INDEXES: [u64; 2] = [0, 9];

/// Sends the same lookups and prefix scans through the result cache of each table of `view`.
pub fn check_cached_reads(view: &View, world: &mut World) -> Result {
    let view_lsn = view.get_lsn();
    for index in HOT_KEY_INDEXES {
        let key = format_key(&world.settings, index);
        let (prefix, _) = key.split_once('/').expect("a key has a prefix");
        // The character '0' follows '/'.
        let (lower, upper) = (format!("{prefix}/"), format!("{prefix}0"));
        // No key is a prefix of another.
        let key_successor = format!("{key}!");
        for table in view.get_schema().list_tables() {
            let lookup = view.create_lookup_key(table.id, key.as_bytes(), 0);
            let scan = view.create_scan_key(table.id, lower.as_bytes(), Some(upper.as_bytes()), 0);
            for (query, bounds) in [(lookup, [&key, &key_successor]), (scan, [&lower, &upper])] {
                let Some(query) = query else { continue };
                let decode_lsn =
                    |bytes: &[u8]| Lsn::from_le_bytes(bytes.try_into().expect("an LSN was stored"));
                match run_alone(view.find_result(&query, decode_lsn)) {
                    CacheOutcome::Hit(cached_lsn) => {
                        let name = &table.definition.name;
                        compare_states(&world.model, name, bounds, [cached_lsn, view_lsn])?;
                        let counter_name = match cached_lsn.cmp(&view_lsn) {
                            Ordering::Less => "cache hits from an older view",
                            Ordering::Equal => "cache hits from the same view",
                            Ordering::Greater => "cache hits from a newer view",
                        };
                        world.report.counters.add(counter_name, 1);
                    }
                    CacheOutcome::Admitted => view.store_result(&query, &view_lsn.to_le_bytes()),
                    CacheOutcome::Refused => {}
                }
            }
        }
    }
    Ok(())
}

/// Requires that `table` has the same row images with `lower <= key < upper` at both LSNs.
fn compare_states(
    model: &Model,
    table: &str,
    [lower, upper]: [&String; 2],
    lsns: [Lsn; 2],
) -> Result {
    let [cached_rows, expected_rows] = lsns.map(|lsn| {
        let rows = &model.get_entry(lsn)?.state.tables.get(table)?.rows;
        let rows = rows.range::<_, String>((Included(lower), Excluded(upper)));
        Some(Vec::from_iter(
            rows.map(|(key, row)| (key, Rc::as_ptr(row))),
        ))
    });
    ensure!(
        cached_rows.is_some() && cached_rows == expected_rows,
        ViewEqualsModel,
        "table {table} from {lower:.20} to {upper:.20}: the result of LSN {} answered a read at LSN {}",
        lsns[0],
        lsns[1]
    );
    Ok(())
}
