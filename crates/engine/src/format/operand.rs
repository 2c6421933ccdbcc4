//! An operand changes a row without containing it. It is a kind byte and that kind's fields:
//!
//! | Kind | Fields | Effect |
//! |---|---|---|
//! | 1 | base version, patch | Sets every column that has changed since the base version of the row |
//! | 2 | patch | Sets columns, and creates the row if it is absent |
//! | 3 | row | Creates the row if it is absent |
//! | 4 | length and row, patch | Kind 3 and then kind 2. Only the store holds this kind |
//! | 5 | row | Sets those of its columns that are null, and creates the row if it is absent. No longer written |
//! | 6 | length and row, length and row, patch | Kinds 3, 5 and 2, in that order. No longer written |
//! | 7 | row | Sets those of its columns that are null. A row that is absent or has none stays as it is |
//! | 8 | [`ConditionalFields`] | Any sequence of the other kinds. Only the store holds this kind |

use waybill_store::{EntryValue, FoldedEntry, MergeOperator, MergeOutcome};
use waybill_wal::Lsn;

use super::conditional::{ConditionalFields, RowEffect, apply_fill};
use super::patch::{
    append_assignment, combine_patches, decode_patch, fill_row, is_valid_patch, patch_row,
};
use super::row::{decode_column, is_valid_row, measure_first_column};
use super::trailer::{Lineage, append_patched_trailer, append_unknown_trailer, split_trailer};
use super::{Decoder, FormatError, append_bytes, append_varint};

const CUMULATIVE: u8 = 1;
const SET_COLUMNS: u8 = 2;
const PUT_IF_ABSENT: u8 = 3;
const PUT_IF_ABSENT_AND_SET_COLUMNS: u8 = 4;
const CREATING_FILL: u8 = 5;
const COMBINED: u8 = 6;
const FILL: u8 = 7;
const CONDITIONAL: u8 = 8;

/// A patch costs its readers a second lookup, so it must save at least this much.
const MIN_SAVED_BYTES: usize = 64;
/// The whole rows that renew the base of a frequently updated row add 1 byte to this many of patches.
const PATCH_BYTES_PER_RENEWED_BYTE: usize = 2;

/// A decoded operand.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operand<'a> {
    Cumulative {
        base_version: Lsn,
        patch: &'a [u8],
    },
    SetColumns {
        patch: &'a [u8],
    },
    PutIfAbsent {
        row: &'a [u8],
    },
    PutIfAbsentAndSetColumns {
        row: &'a [u8],
        patch: &'a [u8],
    },
    Fill {
        fill: &'a [u8],
    },
    Conditional(ConditionalFields<'a>),
    CreatingFill {
        fill: &'a [u8],
    },
    Combined {
        row: &'a [u8],
        fill: &'a [u8],
        patch: &'a [u8],
    },
}

impl<'a> Operand<'a> {
    /// Appends the operand. Its last field has no length, so the caller can append to that field.
    #[inline]
    pub fn encode(self, output: &mut Vec<u8>) {
        let last_field = match self {
            Self::Cumulative {
                base_version,
                patch,
            } => {
                output.push(CUMULATIVE);
                append_varint(output, base_version);
                patch
            }
            Self::SetColumns { patch } => {
                output.push(SET_COLUMNS);
                patch
            }
            Self::PutIfAbsent { row } => {
                output.push(PUT_IF_ABSENT);
                row
            }
            Self::PutIfAbsentAndSetColumns { row, patch } => {
                output.push(PUT_IF_ABSENT_AND_SET_COLUMNS);
                append_bytes(output, row);
                patch
            }
            Self::Fill { fill } => {
                output.push(FILL);
                fill
            }
            Self::Conditional(fields) => {
                output.push(CONDITIONAL);
                fields.encode_prefix(output);
                fields.patch
            }
            Self::CreatingFill { fill } => {
                output.push(CREATING_FILL);
                fill
            }
            Self::Combined { row, fill, patch } => {
                output.push(COMBINED);
                append_bytes(output, row);
                append_bytes(output, fill);
                patch
            }
        };
        output.extend_from_slice(last_field);
    }

    #[inline]
    pub fn decode(bytes: &'a [u8]) -> Result<Self, FormatError> {
        let mut decoder = Decoder(bytes);
        Ok(match decoder.take_byte()? {
            CUMULATIVE => Self::Cumulative {
                base_version: decoder.take_varint()?,
                patch: decoder.0,
            },
            SET_COLUMNS => Self::SetColumns { patch: decoder.0 },
            PUT_IF_ABSENT => Self::PutIfAbsent { row: decoder.0 },
            PUT_IF_ABSENT_AND_SET_COLUMNS => Self::PutIfAbsentAndSetColumns {
                row: decoder.take_bytes()?,
                patch: decoder.0,
            },
            FILL => Self::Fill { fill: decoder.0 },
            CONDITIONAL => Self::Conditional(ConditionalFields::decode(decoder)?),
            CREATING_FILL => Self::CreatingFill { fill: decoder.0 },
            COMBINED => Self::Combined {
                row: decoder.take_bytes()?,
                fill: decoder.take_bytes()?,
                patch: decoder.0,
            },
            kind => {
                return Err(FormatError::invalid(format_args!(
                    "unknown operand kind {kind}"
                )));
            }
        })
    }

    /// Returns the row that replaces an absent one, and the patch that is applied last.
    #[inline]
    pub fn get_parts(self) -> (Option<&'a [u8]>, Option<&'a [u8]>) {
        match self {
            Self::Cumulative { patch, .. } | Self::SetColumns { patch } => (None, Some(patch)),
            Self::PutIfAbsent { row } => (Some(row), None),
            Self::PutIfAbsentAndSetColumns { row, patch } | Self::Combined { row, patch, .. } => {
                (Some(row), Some(patch))
            }
            Self::Fill { .. } => (None, None),
            Self::Conditional(fields) => (Some(fields.row), Some(fields.patch)),
            Self::CreatingFill { .. } => (None, Some(&[])),
        }
    }

    /// Returns the row whose columns replace null ones, between the two [parts](Self::get_parts).
    #[inline]
    pub fn get_fill(self) -> &'a [u8] {
        match self {
            Self::Fill { fill } | Self::CreatingFill { fill } | Self::Combined { fill, .. } => fill,
            Self::Conditional(fields) => fields.fill,
            _ => &[],
        }
    }

    fn has_fill(self) -> bool {
        matches!(
            self,
            Self::Fill { .. }
                | Self::Conditional(_)
                | Self::CreatingFill { .. }
                | Self::Combined { .. }
        )
    }

    /// Returns whether the parts can be decoded, and have only indexes below `column_count`.
    pub fn is_valid(self, column_count: usize) -> bool {
        let (row, patch) = self.get_parts();
        row.is_none_or(|row| is_valid_row(row, column_count))
            && is_valid_row(self.get_fill(), column_count)
            && patch.is_none_or(|patch| is_valid_patch(patch, column_count))
    }
}

/// Encodes the update of the stored row at `old_version` to `new_columns` as a cumulative
/// operand, appends that to `operand`, and appends the trailer of the new stored row to `trailer`.
/// Appends nothing and returns `false` if the whole row should be logged instead.
#[inline]
pub fn encode_update(
    old_version: Lsn,
    (old_columns, lineage): (&[u8], Lineage<'_>),
    new_columns: &[u8],
    operand: &mut Vec<u8>,
    trailer: &mut Vec<u8>,
) -> bool {
    if new_columns.len() <= MIN_SAVED_BYTES {
        return false;
    }
    let (base_version, patched_indexes) = match lineage {
        Lineage::Whole => (old_version, &[][..]),
        Lineage::Patched {
            base_version,
            indexes,
        } => (base_version, indexes),
        Lineage::Unknown => return false,
    };
    let start = operand.len();
    Operand::Cumulative {
        base_version,
        patch: &[],
    }
    .encode(operand);
    let patch_start = operand.len();
    append_differences(old_columns, new_columns, patched_indexes, operand);
    let length = operand.len() - start;
    // The base of a hot row should be in the memtable. A hash decides, so that no count is stored.
    let renewal_period = (PATCH_BYTES_PER_RENEWED_BYTE * new_columns.len() / length) as u64;
    let is_worthwhile = length + length.max(MIN_SAVED_BYTES) <= new_columns.len()
        && !xxhash_rust::xxh3::xxh3_64(&old_version.to_le_bytes()).is_multiple_of(renewal_period);
    match is_worthwhile {
        true => append_patched_trailer(trailer, base_version, &operand[patch_start..]),
        false => operand.truncate(start),
    }
    is_worthwhile
}

/// Appends an assignment for each column that differs between the rows or is in `patched_indexes`.
fn append_differences(mut old: &[u8], mut new: &[u8], patched_indexes: &[u8], patch: &mut Vec<u8>) {
    let mut decoder = Decoder(patched_indexes);
    let mut take_index = || {
        decoder
            .take_varint()
            .map_or(usize::MAX, |index| index as usize)
    };
    let (mut patched_index, mut has_differences) = (take_index(), old != new);
    while has_differences || patched_index != usize::MAX {
        let (old_index, old_length) = measure_first_column(old);
        let (new_index, new_length) = measure_first_column(new);
        let index = old_index.min(new_index).min(patched_index);
        let (old_column, new_column);
        (old_column, old) = old.split_at(if old_index == index { old_length } else { 0 });
        (new_column, new) = new.split_at(if new_index == index { new_length } else { 0 });
        let has_changed = has_differences && old_column != new_column;
        if has_changed || index == patched_index {
            append_assignment(patch, (index, decode_column(new_column)));
        }
        if has_changed {
            has_differences = old != new;
        }
        if index == patched_index {
            patched_index = take_index();
        }
    }
}

/// Applies and combines the operands of rows.
pub struct RowMerger;

#[inline]
fn decode_stored(operand: &[u8]) -> Operand<'_> {
    Operand::decode(operand).expect("the engine encoded this checksummed operand")
}

impl MergeOperator for RowMerger {
    fn apply(&self, row: Option<&[u8]>, operand: &[u8], output: &mut Vec<u8>) -> MergeOutcome {
        let operand = decode_stored(operand);
        match operand {
            Operand::Fill { fill } => return apply_fill(row, fill, output),
            Operand::Conditional(fields) => return fields.apply(row, output),
            _ => {}
        }
        let (default_row, patch) = operand.get_parts();
        if row.is_some() && patch.is_none() {
            return MergeOutcome::Unchanged;
        }
        let (columns, _) = split_trailer(row.or(default_row).unwrap_or_default());
        let assignments = decode_patch(patch.unwrap_or_default());
        match operand.get_fill() {
            [] => patch_row(columns, assignments, output),
            fill => patch_row(&fill_row(columns, fill), assignments, output),
        }
        match operand {
            Operand::Cumulative {
                base_version,
                patch,
            } => append_patched_trailer(output, base_version, patch),
            _ => append_unknown_trailer(output),
        }
        MergeOutcome::Merged
    }

    fn combine(
        &self,
        older: (Lsn, &[u8]),
        newer: (Lsn, &[u8]),
        output: &mut Vec<u8>,
    ) -> MergeOutcome {
        let (older_operand, newer_operand) = (decode_stored(older.1), decode_stored(newer.1));
        match newer_operand {
            // Its base is a whole row, so the older operand follows the base too.
            Operand::Cumulative { .. } => {
                output.extend_from_slice(newer.1);
                return MergeOutcome::Merged;
            }
            _ if older_operand.has_fill() || newer_operand.has_fill() => {
                combine_conditionally(older, newer, output);
                // An expiry keeps the row below an operand unless the version of that has expired.
                return MergeOutcome::MergedAt(older.0.max(newer.0));
            }
            // The row exists after the older operand.
            Operand::PutIfAbsent { .. } => return MergeOutcome::Unchanged,
            _ => {}
        }
        let (default_row, older_patch) = older_operand.get_parts();
        match default_row {
            Some(row) => Operand::PutIfAbsentAndSetColumns { row, patch: &[] },
            None => Operand::SetColumns { patch: &[] },
        }
        .encode(output);
        combine_patches(
            older_patch.unwrap_or_default(),
            newer_operand.get_parts().1.unwrap_or_default(),
            output,
        );
        MergeOutcome::Merged
    }

    fn get_base_version(&self, operand: &[u8]) -> Option<u64> {
        match decode_stored(operand) {
            Operand::Cumulative { base_version, .. } => Some(base_version),
            _ => None,
        }
    }
}

#[cold]
fn combine_conditionally(older: (Lsn, &[u8]), newer: (Lsn, &[u8]), output: &mut Vec<u8>) {
    let (mut effect, mut created) = (RowEffect::default(), FoldedEntry::default());
    for (version, operand) in [older, newer] {
        effect.add_operand(decode_stored(operand), version);
        let mut folded = FoldedEntry::new(version, EntryValue::Merge(operand));
        folded.add_older(&RowMerger, created.get_version(), created.get_value());
        created = folded;
    }
    let created_row = created.get_value().into_bytes();
    effect.encode_operand(created_row.map(|row| (created.get_version(), row)), output);
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::collection::{btree_map, vec};
    use proptest::prelude::*;

    use super::*;
    use crate::format::row::{Value, append_column, decode_row};

    type Entry = (Lsn, EntryValue<Vec<u8>>);

    fn fold(entries: &[Entry]) -> Entry {
        let mut entries = entries
            .iter()
            .rev()
            .map(|(version, value)| (*version, value.as_ref().map(|bytes| &bytes[..])));
        let (version, value) = entries.next().unwrap();
        let mut folded = FoldedEntry::new(version, value);
        entries.for_each(|(version, value)| folded.add_older(&RowMerger, version, value));
        (folded.get_version(), folded.get_value().map(<[u8]>::to_vec))
    }

    fn encode(operand: Operand<'_>) -> EntryValue<Vec<u8>> {
        let mut bytes = Vec::new();
        operand.encode(&mut bytes);
        assert_eq!(Operand::decode(&bytes), Ok(operand));
        EntryValue::Merge(bytes)
    }

    proptest! {
        #[test]
        fn any_grouping_of_a_history_folds_to_its_row(
            writes in vec((0..20, btree_map(0..8usize, prop::option::of(0..100usize), 0..4)), 1..30),
            group_length in 1..6usize,
        ) {
            let mut entries: Vec<Entry> = vec![(0, EntryValue::Delete)];
            let mut expected: Option<(Lsn, Vec<u8>)> = None;
            // The versions of overlapping imports are in any order.
            for (version, (kind, lengths)) in (1..).map(|index| index * 7 % 31).zip(writes) {
                let lengths: BTreeMap<usize, Option<usize>> = lengths;
                let (text, mut patch, mut row, mut patched) = ([b'x'; 100], vec![], vec![], vec![]);
                for (index, length) in lengths {
                    append_assignment(&mut patch, (index, length.map(|length| Value::Bytes(&text[..length]))));
                }
                patch_row(&[], decode_patch(&patch), &mut row);
                patch_row(&expected.clone().unwrap_or_default().1, decode_patch(&patch), &mut patched);
                let (old_version, old_row) = fold(&entries);
                let (mut operand, mut stored) = (Vec::new(), patched.clone());
                let value;
                (value, expected) = match (kind, old_row) {
                    (0, _) => (EntryValue::Delete, None),
                    (1, _) => (encode(Operand::SetColumns { patch: &patch }), Some((version, patched))),
                    (12.., _) => {
                        let old_row = expected.clone().unwrap_or_default().1;
                        let columns = BTreeMap::from_iter(decode_row(&row).chain(decode_row(&old_row)));
                        let mut filled = Vec::new();
                        columns.into_iter().for_each(|(id, value)| append_column(&mut filled, id, value));
                        match kind {
                            12 => (encode(Operand::CreatingFill { fill: &row }), Some((version, filled))),
                            _ => (encode(Operand::Fill { fill: &row }), expected.map(|old| if old.1 == filled { old } else { (version, filled) })),
                        }
                    }
                    (2 | 3, _) => (encode(Operand::PutIfAbsent { row: &row }), expected.or(Some((version, row)))),
                    (_, EntryValue::Put(old_row)) if encode_update(old_version, split_trailer(&old_row), &patched, &mut operand, &mut stored) => {
                        let base_version = RowMerger.get_base_version(&operand).unwrap();
                        let base = entries.iter().find(|entry| entry.0 == base_version).unwrap().clone();
                        let value = EntryValue::Merge(operand);
                        prop_assert_eq!(fold(&[base, (version, value.clone())]), (version, EntryValue::Put(stored)));
                        (value, Some((version, patched)))
                    }
                    _ => (EntryValue::Put(patched.clone()), Some((version, patched))),
                };
                entries.push((version, value));
                let groups: Vec<_> = entries.chunks(group_length).map(fold).collect();
                let one_by_one = entries.iter().cloned().reduce(|older, newer| fold(&[older, newer])).unwrap();
                // The version of a tombstone has no meaning.
                let get_row = |entry: Entry| entry.1.into_bytes().map(|row| (entry.0, row));
                prop_assert_eq!(get_row(fold(&groups)), get_row(one_by_one.clone()));
                prop_assert_eq!(get_row(fold(&entries)), get_row(one_by_one.clone()));
                let max_version = groups.iter().map(|group| group.0).max();
                prop_assert!(expected.as_ref().map(|row| row.0) <= max_version);
                let columns = one_by_one.1.into_bytes().map(|row| (one_by_one.0, split_trailer(&row).0.to_vec()));
                prop_assert_eq!(&columns, &expected);
            }
        }
    }
}
