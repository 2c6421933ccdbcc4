//! Operands whose version depends on their row.
//!
//! A fill leaves an absent row absent, and a row without null columns at its version. So a sequence of
//! operands that has a fill keeps the version of each step that can be the last with an effect.
//! Those versions need not ascend, because imports overlap.

use std::collections::BTreeMap;

use waybill_store::MergeOutcome;
use waybill_wal::Lsn;

use super::operand::Operand;
use super::patch::{append_assignment, decode_patch, patch_row};
use super::row::{Value, append_column, decode_row, get_column};
use super::trailer::{append_patched_trailer, append_unknown_trailer, split_trailer};
use super::{Decoder, FormatError, append_bytes, append_varint};

/// The value for one null column.
#[derive(Clone, Copy)]
struct ColumnFill<'a> {
    value: Value<'a>,
    /// The position of its step among those after the last patch, or 0 for an earlier step.
    rank: u64,
    version: Lsn,
}

/// The encoded fields of [`Operand::Conditional`]. A version of 0 marks a missing part.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ConditionalFields<'a> {
    /// The stored row that replaces an absent one.
    pub row: &'a [u8],
    row_version: Lsn,
    /// The values for the null columns of an existing row.
    pub fill: &'a [u8],
    /// Two varints for each column of `fill`: the rank and the version of its [`ColumnFill`].
    fill_steps: &'a [u8],
    /// Is applied after `fill`.
    pub patch: &'a [u8],
    patch_version: Lsn,
    /// That of `patch`, if it is cumulative.
    base_version: Lsn,
}

impl<'a> ConditionalFields<'a> {
    /// Appends all fields but `patch`.
    pub(super) fn encode_prefix(self, output: &mut Vec<u8>) {
        for version in [self.row_version, self.patch_version, self.base_version] {
            append_varint(output, version);
        }
        for bytes in [self.row, self.fill, self.fill_steps] {
            append_bytes(output, bytes);
        }
    }

    #[cold]
    pub(super) fn decode(mut decoder: Decoder<'a>) -> Result<Self, FormatError> {
        Ok(Self {
            row_version: decoder.take_varint()?,
            patch_version: decoder.take_varint()?,
            base_version: decoder.take_varint()?,
            row: decoder.take_bytes()?,
            fill: decoder.take_bytes()?,
            fill_steps: decoder.take_bytes()?,
            patch: decoder.0,
        })
    }

    #[cold]
    pub(super) fn apply(self, row: Option<&[u8]>, output: &mut Vec<u8>) -> MergeOutcome {
        let Some(row) = row else {
            output.extend_from_slice(self.row);
            return match self.row_version {
                0 => MergeOutcome::Unchanged,
                version => MergeOutcome::MergedAt(version),
            };
        };
        let (columns, _) = split_trailer(row);
        let (mut assignments, mut rank, mut version) = (BTreeMap::new(), 0, self.patch_version);
        for (id, fill) in self.iter_fills() {
            if get_column(columns, id).is_none() {
                assignments.insert(id, Some(fill.value));
                if fill.rank > rank {
                    (rank, version) = (fill.rank, fill.version);
                }
            }
        }
        if version == 0 {
            return MergeOutcome::Unchanged;
        }
        let is_cumulative = self.base_version > 0 && assignments.is_empty();
        assignments.extend(decode_patch(self.patch));
        patch_row(columns, assignments, output);
        match is_cumulative {
            true => append_patched_trailer(output, self.base_version, self.patch),
            false => append_unknown_trailer(output),
        }
        MergeOutcome::MergedAt(version)
    }

    fn iter_fills(self) -> impl Iterator<Item = (usize, ColumnFill<'a>)> {
        let mut steps = Decoder(self.fill_steps);
        decode_row(self.fill).map(move |(id, value)| {
            let [rank, version] = [(); 2].map(|()| steps.take_varint().unwrap_or(0));
            (
                id,
                ColumnFill {
                    value,
                    rank,
                    version,
                },
            )
        })
    }
}

/// Applies [`Operand::Fill`].
pub(super) fn apply_fill(row: Option<&[u8]>, fill: &[u8], output: &mut Vec<u8>) -> MergeOutcome {
    let Some((columns, _)) = row.map(split_trailer) else {
        return MergeOutcome::Unchanged;
    };
    let values = decode_row(fill).filter(|&(id, _)| get_column(columns, id).is_none());
    if values.clone().next().is_none() {
        return MergeOutcome::Unchanged;
    }
    patch_row(columns, values.map(|(id, value)| (id, Some(value))), output);
    append_unknown_trailer(output);
    MergeOutcome::Merged
}

/// What a sequence of operands does to an existing row.
#[derive(Default)]
pub(super) struct RowEffect<'a> {
    fills: BTreeMap<usize, ColumnFill<'a>>,
    last_rank: u64,
    assignments: BTreeMap<usize, Option<Value<'a>>>,
    patch_version: Lsn,
    base_version: Lsn,
}

impl<'a> RowEffect<'a> {
    /// Continues the sequence with `operand`, whose entry has `version`.
    pub fn add_operand(&mut self, operand: Operand<'a>, version: Lsn) {
        let (patch_version, base_version) = match operand {
            Operand::Conditional(fields) => (fields.patch_version, fields.base_version),
            Operand::Cumulative { base_version, .. } => (version, base_version),
            Operand::Fill { .. } | Operand::PutIfAbsent { .. } => (0, 0),
            _ => (version, 0),
        };
        // A cumulative patch supersedes all steps since its base, and precedes the fills beside it.
        if base_version > 0 {
            *self = Self::default();
        }
        let mut fills = match operand {
            Operand::Conditional(fields) => Vec::from_iter(fields.iter_fills()),
            _ => {
                let rank = (patch_version == 0).into();
                let columns = decode_row(operand.get_fill());
                Vec::from_iter(columns.map(|(id, value)| {
                    (
                        id,
                        ColumnFill {
                            value,
                            rank,
                            version,
                        },
                    )
                }))
            }
        };
        fills.sort_by_key(|(_, fill)| fill.rank);
        let (earlier, later) = fills.split_at(fills.partition_point(|(_, fill)| fill.rank == 0));
        earlier
            .iter()
            .for_each(|&(id, fill)| self.add_fill(id, fill));
        if patch_version > 0 {
            let patch = operand.get_parts().1.unwrap_or_default();
            self.assignments.extend(decode_patch(patch));
            self.record_patch(patch_version, base_version);
        }
        later.iter().for_each(|&(id, fill)| self.add_fill(id, fill));
    }

    fn add_fill(&mut self, id: usize, fill: ColumnFill<'a>) {
        match self.assignments.get_mut(&id) {
            Some(Some(_)) => {}
            Some(assignment) => {
                *assignment = Some(fill.value);
                self.record_patch(fill.version, 0);
            }
            None => {
                self.last_rank += 1;
                let rank = self.last_rank;
                self.fills.entry(id).or_insert(ColumnFill { rank, ..fill });
            }
        }
    }

    /// Records a step that changes every existing row.
    fn record_patch(&mut self, version: Lsn, base_version: Lsn) {
        (self.patch_version, self.base_version) = (version, base_version);
        if std::mem::take(&mut self.last_rank) > 0 {
            self.fills.values_mut().for_each(|fill| fill.rank = 0);
        }
    }

    /// Appends the operand that has this effect, and that replaces an absent row with `created_row`.
    pub fn encode_operand(&self, created_row: Option<(Lsn, &[u8])>, output: &mut Vec<u8>) {
        let (mut fill, mut fill_steps, mut patch) = (Vec::new(), Vec::new(), Vec::new());
        for (&id, column) in &self.fills {
            append_column(&mut fill, id, column.value);
            append_varint(&mut fill_steps, column.rank);
            append_varint(&mut fill_steps, column.version);
        }
        for (&id, &value) in &self.assignments {
            append_assignment(&mut patch, (id, value));
        }
        let (row_version, row) = created_row.unwrap_or_default();
        let fields = ConditionalFields {
            row,
            row_version,
            fill: &fill,
            fill_steps: &fill_steps,
            patch: &patch,
            patch_version: self.patch_version,
            base_version: self.base_version,
        };
        Operand::Conditional(fields).encode(output);
    }
}
