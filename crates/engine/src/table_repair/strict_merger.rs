//! Folds the salvaged entries of a key so that they equal a peer's row only if every later merge keeps it.
//!
//! A cumulative patch drops the operands between itself and its base, because they had no further effect.
//! But a merge may fold an import's operand first, and that can have an effect once an entry below it is
//! lost. So such a key is made to differ, and gets a correction. See `journal/bug-repair-keeps-unstable-fold.md`.

use waybill_store::{MergeOperator, MergeOutcome};
use waybill_wal::Lsn;

use crate::format::operand::{Operand, RowMerger};
use crate::format::patch::append_assignment;
use crate::format::row::{TRAILER_INDEX, Value};

/// No table has a column with this index.
const MARKER_INDEX: usize = TRAILER_INDEX - 1;

pub(super) struct StrictMerger;

impl MergeOperator for StrictMerger {
    fn apply(&self, row: Option<&[u8]>, operand: &[u8], output: &mut Vec<u8>) -> MergeOutcome {
        RowMerger.apply(row, operand, output)
    }

    fn combine(
        &self,
        older: (Lsn, &[u8]),
        newer: (Lsn, &[u8]),
        output: &mut Vec<u8>,
    ) -> MergeOutcome {
        // A conditional operand can contain a cumulative one.
        let may_be_cumulative = matches!(
            Operand::decode(newer.1),
            Ok(Operand::Cumulative { .. } | Operand::Conditional(_))
        );
        if !may_be_cumulative || self.get_base_version(older.1).is_some() {
            return RowMerger.combine(older, newer, output);
        }
        Operand::SetColumns { patch: &[] }.encode(output);
        append_assignment(output, (MARKER_INDEX, Some(Value::Integer(0))));
        MergeOutcome::MergedAt(older.0.max(newer.0))
    }

    fn get_base_version(&self, operand: &[u8]) -> Option<u64> {
        RowMerger.get_base_version(operand)
    }
}

#[cfg(test)]
mod tests {
    use waybill_store::{EntryValue, FoldedEntry};

    use super::*;
    use crate::format::row::append_column;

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

    #[test]
    fn key_differs_if_a_merge_of_its_older_entries_would_change_its_row() {
        let mut row = Vec::new();
        append_column(&mut row, 0, Value::Bytes(b"base"));
        let (base, lost, update) = (
            (1, EntryValue::Put(row)),
            encode_update(2),
            encode_update(4),
        );
        let import = encode_operand(3, Operand::PutIfAbsent { row: &[] });
        let expected = fold_entries(&RowMerger, &[&update, &import, &lost, &base]);

        let salvaged = [&update, &import, &base];
        let merged = fold_entries(&RowMerger, &salvaged[1..]);
        assert_eq!(fold_entries(&RowMerger, &salvaged), expected);
        assert_ne!(fold_entries(&RowMerger, &[&update, &merged]), expected);
        assert_ne!(fold_entries(&StrictMerger, &salvaged), expected);
        assert_eq!(
            fold_entries(&StrictMerger, &[&update, &lost, &base]),
            expected
        );
    }
}
