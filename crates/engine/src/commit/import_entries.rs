//! Derives the index entries of an import from its records, without reading a row.
//!
//! An entry may turn out to be stale, as that of a `PUTIFABSENT` which finds a row. That is harmless, but
//! a missing entry is not, so a record whose entry depends on the old row is refused.

use waybill_protocol::Error;
use waybill_protocol::limits::MAX_INDEX_ENTRY_BYTES;
use waybill_store::EntryValue;

use super::import_inserts::PartInserts;
use crate::catalog::Catalog;
use crate::format::Decoder;
use crate::format::operand::Operand;
use crate::format::patch::decode_patch;
use crate::format::record::Record;
use crate::format::row::decode_row;
use crate::index::{Index, IndexEntry};

const VALID_RECORD_REASON: &str = "the part was encoded by this process";

/// Returns the encoded entries of `records`, which have one row for each operation of a part. Those
/// of unique indexes also replace the ones in `inserts`.
pub(super) fn encode_imported_entries(
    catalog: &Catalog,
    records: &[u8],
    inserts: &mut PartInserts,
) -> Result<Vec<u8>, Error> {
    inserts.clear_unique_entries();
    let (mut entries, mut buffer) = (Vec::new(), Vec::new());
    let mut decoder = Decoder(if catalog.has_indexes() { records } else { &[] });
    let mut operation_index = 0;
    while !decoder.0.is_empty() {
        if let Record::Row { table, key, value } =
            Record::decode(&mut decoder).expect(VALID_RECORD_REASON)
            && let Some(table) = catalog.get_table(table)
        {
            for index in table.iter_maintained_indexes() {
                let entry = encode_entry(index, key, value, &mut buffer)
                    .map_err(|error| error.at_row(operation_index, table.name.as_bytes(), key))?;
                if let Some(entry @ IndexEntry { key, value }) = entry {
                    if index.is_unique {
                        inserts.add_unique_entry(index.id, entry);
                    }
                    let (index, value) = (index.id, Some(value));
                    Record::IndexEntry { index, key, value }.encode(&mut entries);
                }
            }
        }
        if entries.len() > MAX_INDEX_ENTRY_BYTES {
            return Err(Error::invalid(format_args!(
                "the index entries of the part exceed {MAX_INDEX_ENTRY_BYTES} bytes; use smaller parts"
            )));
        }
        operation_index += 1;
    }
    Ok(entries)
}

/// Returns the entry that the row can have after `value`, unless that is the one which it had before.
fn encode_entry<'a>(
    index: &Index,
    key: &'a [u8],
    value: EntryValue<&[u8]>,
    buffer: &'a mut Vec<u8>,
) -> Result<Option<IndexEntry<'a>>, Error> {
    Ok(match value {
        EntryValue::Delete => None,
        EntryValue::Put(row) => index.encode_entry(key, row, buffer)?,
        EntryValue::Merge(operand) => match Operand::decode(operand).expect(VALID_RECORD_REASON) {
            Operand::PutIfAbsent { row } => index.encode_entry(key, row, buffer)?,
            Operand::SetColumns { patch } => encode_patched_entry(index, key, patch, buffer)?,
            Operand::Fill { fill } => {
                if index.column_ids.len() > 1
                    && decode_row(fill).any(|(id, _)| index.column_ids.contains(&id))
                {
                    return Err(Error::invalid(format_args!(
                        "FILL in an import cannot set a column of the composite index {}, because it does not read the row",
                        index.name
                    )));
                }
                index.encode_entry(key, fill, buffer)?
            }
            operand => unreachable!("an import has no {operand:?}"),
        },
    })
}

fn encode_patched_entry<'a>(
    index: &Index,
    key: &'a [u8],
    patch: &[u8],
    buffer: &'a mut Vec<u8>,
) -> Result<Option<IndexEntry<'a>>, Error> {
    let assignments = || decode_patch(patch).filter(|(id, _)| index.column_ids.contains(id));
    let is_partial = (1..index.column_ids.len()).contains(&assignments().count());
    if is_partial && assignments().all(|(_, value)| value.is_some()) {
        return Err(Error::invalid(format_args!(
            "MERGE in an import must set all columns of index {} or none of them, because it does not read the row",
            index.name
        )));
    }
    let get_value = |id| assignments().find(|assignment| assignment.0 == id)?.1;
    index.encode_values(key, get_value, buffer)
}
