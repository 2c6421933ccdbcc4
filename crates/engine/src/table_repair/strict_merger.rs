//! Folds the salvaged entries of a key so that they equal a peer's row only if later merges and
//! writes keep that row.
//!
//! [`RowMerger`] lets a cumulative patch skip the operands and the expiry markers above its base. That
//! holds only for a complete history: a merge may fold those operands first, and a later import's operand
//! does not skip the markers. So here a patch obeys the markers, and a key with an import's operand
//! below another operand is made to differ. See `journal/bug-repair-keeps-unstable-fold.md`.

use waybill_store::{MergeOperator, MergeOutcome};
use waybill_wal::Lsn;

use crate::format::operand::{Operand, RowMerger};
use crate::format::patch::append_assignment;
use crate::format::row::{TRAILER_INDEX, Value, append_column};
use crate::format::trailer::{Lineage, split_trailer};

/// No table has a column with this index, so a row that has it differs from every peer's.
const MISMATCH_INDEX: usize = TRAILER_INDEX - 1;

pub(super) struct StrictMerger;

impl MergeOperator for StrictMerger {
    /// Across a marker, the older operands are applied first instead of being combined.
    fn apply(&self, row: Option<&[u8]>, operand: &[u8], output: &mut Vec<u8>) -> MergeOutcome {
        if row.is_none_or(|row| split_trailer(row).1 != Lineage::Unknown) {
            return RowMerger.apply(row, operand, output);
        }
        append_column(output, MISMATCH_INDEX, Value::Integer(0));
        MergeOutcome::Merged
    }

    fn combine(
        &self,
        older: (Lsn, &[u8]),
        newer: (Lsn, &[u8]),
        output: &mut Vec<u8>,
    ) -> MergeOutcome {
        if RowMerger.get_base_version(older.1).is_some() {
            return RowMerger.combine(older, newer, output);
        }
        Operand::SetColumns { patch: &[] }.encode(output);
        append_assignment(output, (MISMATCH_INDEX, Some(Value::Integer(0))));
        MergeOutcome::MergedAt(older.0.max(newer.0))
    }
}

#[cfg(test)]
mod tests {
    use waybill_store::{EntryValue, FoldedEntry};

    use super::*;

    const EXPIRY_LSN: Lsn = 2;

    type Entry = (Lsn, EntryValue<Vec<u8>>);

    fn encode_operand(version: Lsn, operand: Operand<'_>) -> Entry {
        let mut bytes = Vec::new();
        operand.encode(&mut bytes);
        (version, EntryValue::Merge(bytes))
    }

    fn encode_update(version: Lsn) -> Entry {
        let mut patch = Vec::new();
        append_assignment(&mut patch, (1, Some(Value::Integer(version as i64))));
        let (base_version, patch) = (1, &patch[..]);
        encode_operand(
            version,
            Operand::Cumulative {
                base_version,
                patch,
            },
        )
    }

    /// `entries` are newest first. An expiry marker lies below the entry with version 3.
    fn fold_entries(operator: &dyn MergeOperator, entries: &[&Entry]) -> Entry {
        let mut folded =
            FoldedEntry::new(entries[0].0, entries[0].1.as_ref().map(|bytes| &bytes[..]));
        for pair in entries.windows(2) {
            if pair[0].0 == 3 {
                folded.add_expiry(operator, EXPIRY_LSN);
            }
            folded.add_older(
                operator,
                pair[1].0,
                pair[1].1.as_ref().map(|bytes| &bytes[..]),
            );
        }
        (folded.get_version(), folded.get_value().map(<[u8]>::to_vec))
    }

    fn create_base() -> Entry {
        let mut row = Vec::new();
        append_column(&mut row, 0, Value::Bytes(b"base"));
        (1, EntryValue::Put(row))
    }

    #[test]
    fn key_differs_if_a_merge_of_its_older_entries_would_change_its_row() {
        let (base, lost, update) = (create_base(), encode_update(2), encode_update(4));
        let import = encode_operand(3, Operand::PutIfAbsent { row: &[] });
        let expected = fold_entries(&RowMerger, &[&update, &import, &lost, &base]);

        let salvaged = [&update, &import, &base];
        let merged = fold_entries(&RowMerger, &salvaged[1..]);
        assert_eq!(fold_entries(&RowMerger, &salvaged), expected);
        assert_ne!(fold_entries(&RowMerger, &[&update, &merged]), expected);
        assert_ne!(fold_entries(&StrictMerger, &salvaged), expected);
    }

    #[test]
    fn key_differs_if_a_later_import_would_find_its_base_expired() {
        let (base, lost, update) = (create_base(), encode_update(2), encode_update(3));
        let import = encode_operand(4, Operand::SetColumns { patch: &[] });
        let expected = fold_entries(&RowMerger, &[&update, &lost, &base]);

        assert_eq!(fold_entries(&RowMerger, &[&update, &base]), expected);
        assert_ne!(
            fold_entries(&RowMerger, &[&import, &update, &base]),
            fold_entries(&RowMerger, &[&import, &update, &lost, &base])
        );
        assert_ne!(fold_entries(&StrictMerger, &[&update, &base]), expected);
        assert_eq!(
            fold_entries(&StrictMerger, &[&update, &lost, &base]),
            expected
        );
    }
}
