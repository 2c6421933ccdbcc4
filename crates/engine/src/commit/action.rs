//! Resolves the columns of one operation, and encodes its values.

use waybill_protocol::{
    ColumnType, Comparison, Condition, Error, ExpectedColumns, ExpectedVersion, RowAction,
};

use super::Span;
use super::batch::RowDemand;
use super::columns::{encode_partial_row, encode_patch, encode_row};
use crate::catalog::{ColumnId, Table};
use crate::format::row::{Value, append_column};

/// A [`RowAction`] with columns resolved. `Update` and `Merge` hold a patch, and the other spans of
/// columns a row.
#[derive(Clone, Copy, Debug)]
pub(super) enum BoundAction {
    Put(Span),
    Insert(Span),
    PutIfAbsent(Span),
    Update(Span),
    Merge(Span),
    Fill(Span),
    Increment {
        column_index: usize,
        delta: i64,
    },
    Delete,
    DeleteRange {
        before: Span,
    },
    Check(ExpectedVersion),
    CheckColumns(ExpectedColumns),
    Require {
        operand: Span,
        comparison: Comparison,
    },
    If {
        operand: Span,
        comparison: Comparison,
        skip_count: u32,
    },
    /// Column ids, for [`decode_column_ids`].
    Return(Span),
}

impl BoundAction {
    pub fn is_row_write(self) -> bool {
        matches!(
            self,
            Self::Put(_)
                | Self::Insert(_)
                | Self::PutIfAbsent(_)
                | Self::Update(_)
                | Self::Merge(_)
                | Self::Fill(_)
                | Self::Increment { .. }
                | Self::Delete
        )
    }

    #[inline]
    pub fn get_demand(self, table: &Table) -> RowDemand {
        match self {
            // The old row names the entries to delete.
            Self::Put(_) | Self::Delete if !table.indexes.is_empty() => RowDemand::Value,
            Self::Put(_) | Self::Delete | Self::DeleteRange { .. } | Self::CheckColumns(_) => {
                RowDemand::Nothing
            }
            Self::Insert(_) | Self::PutIfAbsent(_) | Self::Check(_) => RowDemand::Version,
            Self::Update(_)
            | Self::Merge(_)
            | Self::Fill(_)
            | Self::Increment { .. }
            | Self::Require { .. }
            | Self::If { .. }
            | Self::Return(_) => RowDemand::Value,
        }
    }
}

#[inline]
pub(super) fn bind_action(
    table: &Table,
    action: RowAction<'_>,
    arena: &mut Vec<u8>,
) -> Result<BoundAction, Error> {
    let start = arena.len();
    let get_span = |arena: &[u8]| Span::new(start, arena.len());
    Ok(match action {
        RowAction::Put(pairs) => {
            encode_row(table, pairs, arena)?;
            BoundAction::Put(get_span(arena))
        }
        RowAction::Insert(pairs) => {
            encode_row(table, pairs, arena)?;
            BoundAction::Insert(get_span(arena))
        }
        RowAction::PutIfAbsent(pairs) => {
            encode_row(table, pairs, arena)?;
            BoundAction::PutIfAbsent(get_span(arena))
        }
        RowAction::Update(assignments) => {
            encode_patch(table, assignments, arena)?;
            BoundAction::Update(get_span(arena))
        }
        RowAction::Merge(assignments) => {
            encode_patch(table, assignments, arena)?;
            BoundAction::Merge(get_span(arena))
        }
        RowAction::Fill(pairs) => {
            encode_partial_row(table, pairs, arena)?;
            BoundAction::Fill(get_span(arena))
        }
        RowAction::Increment(name, delta) => {
            let (column_index, column) = table.find_column(name, 0)?;
            let (ColumnType::Int | ColumnType::Decimal { .. }) = column.column_type else {
                return Err(Error::invalid(format_args!(
                    "INCR needs an INT column or a DECIMAL one, but column {} has type {}",
                    column.name, column.column_type
                )));
            };
            let Value::Integer(delta) = column.parse_value(delta)? else {
                unreachable!("both types are stored as integers");
            };
            BoundAction::Increment {
                column_index,
                delta,
            }
        }
        RowAction::Return(names) => {
            for name in names {
                arena.extend((table.find_column(name, 0)?.0 as u16).to_le_bytes());
            }
            BoundAction::Return(get_span(arena))
        }
        RowAction::Delete => BoundAction::Delete,
        RowAction::DeleteRange(before) => BoundAction::DeleteRange {
            before: Span::append(arena, before),
        },
        RowAction::Check(version) => BoundAction::Check(version),
        RowAction::KeepNewer(_) => {
            return Err(Error::invalid("KEEPNEWER is allowed only in IMPORT.PART"));
        }
        RowAction::CheckColumns(expected) => BoundAction::CheckColumns(expected),
        RowAction::Require(condition) => BoundAction::Require {
            operand: encode_operand(table, &condition, arena)?,
            comparison: condition.comparison,
        },
        RowAction::If(condition, skip_count) => BoundAction::If {
            operand: encode_operand(table, &condition, arena)?,
            comparison: condition.comparison,
            skip_count,
        },
    })
}

/// Appends the right-hand side of `condition` to `arena`, as a row with one column.
fn encode_operand(
    table: &Table,
    condition: &Condition<'_>,
    arena: &mut Vec<u8>,
) -> Result<Span, Error> {
    let (index, column) = table.find_column(condition.column, 0)?;
    let start = arena.len();
    append_column(arena, index, column.parse_value(condition.value)?);
    Ok(Span::new(start, arena.len()))
}

/// Returns the columns of a [`BoundAction::Return`].
pub(super) fn decode_column_ids(
    ids: Span,
    arena: &[u8],
) -> impl ExactSizeIterator<Item = ColumnId> {
    let ids = ids.get_bytes(arena).as_chunks().0.iter();
    ids.map(|&id| u16::from_le_bytes(id).into())
}
