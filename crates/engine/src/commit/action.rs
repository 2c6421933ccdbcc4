//! Resolves the columns of one operation, and encodes its values.

use smallvec::SmallVec;
use waybill_protocol::{
    Arguments, ColumnType, Comparison, Condition, Error, ExpectedVersion, RowAction,
};

use super::Span;
use super::batch::RowDemand;
use crate::catalog::Table;
use crate::format::row::{Value, append_column, check_row_size};

/// A [`RowAction`] with columns resolved. Spans of columns hold an encoded row.
#[derive(Clone, Copy, Debug)]
pub(super) enum BoundAction {
    Put(Span),
    Insert(Span),
    Update(Span),
    Increment {
        column_index: usize,
        delta: i64,
    },
    Delete,
    DeleteRange {
        before: Span,
    },
    Check(ExpectedVersion),
    Require {
        operand: Span,
        comparison: Comparison,
    },
    If {
        operand: Span,
        comparison: Comparison,
        skip_count: u32,
    },
}

impl BoundAction {
    pub fn get_demand(self) -> RowDemand {
        match self {
            Self::Put(_) | Self::Delete | Self::DeleteRange { .. } => RowDemand::Nothing,
            Self::Insert(_) | Self::Check(_) => RowDemand::Version,
            Self::Update(_) | Self::Increment { .. } | Self::Require { .. } | Self::If { .. } => {
                RowDemand::Value
            }
        }
    }
}

#[inline]
pub(super) fn bind_action(
    table: &Table,
    action: RowAction<'_>,
    arena: &mut Vec<u8>,
) -> Result<BoundAction, Error> {
    Ok(match action {
        RowAction::Put(pairs) => BoundAction::Put(encode_row(table, pairs, arena)?),
        RowAction::Insert(pairs) => BoundAction::Insert(encode_row(table, pairs, arena)?),
        RowAction::Update(pairs) => BoundAction::Update(encode_row(table, pairs, arena)?),
        RowAction::Increment(name, delta) => {
            let (column_index, column) = table.find_column(name, 0)?;
            if column.column_type != ColumnType::Int {
                return Err(Error::invalid(format_args!(
                    "INCR needs an INT column, but column {} has type {}",
                    column.name,
                    column.column_type.as_str()
                )));
            }
            BoundAction::Increment {
                column_index,
                delta,
            }
        }
        RowAction::Delete => BoundAction::Delete,
        RowAction::DeleteRange(before) => BoundAction::DeleteRange {
            before: Span::append(arena, before),
        },
        RowAction::Check(version) => BoundAction::Check(version),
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

/// Appends the row that consists of `pairs` to `arena`.
#[inline]
pub(super) fn encode_row(
    table: &Table,
    mut pairs: Arguments<'_>,
    arena: &mut Vec<u8>,
) -> Result<Span, Error> {
    let mut columns: SmallVec<[(usize, Value<'_>); 8]> = SmallVec::new();
    while let (Some(name), Some(argument)) = (pairs.next(), pairs.next()) {
        let (index, column) =
            table.find_column(name, columns.last().map_or(0, |last| last.0 + 1))?;
        columns.push((index, Value::parse(column, argument)?));
    }
    if !columns.is_sorted_by(|left, right| left.0 < right.0) {
        columns.sort_unstable_by_key(|column| column.0);
        if let Some(pair) = columns.windows(2).find(|pair| pair[0].0 == pair[1].0) {
            return Err(Error::invalid(format_args!(
                "column {} is given twice",
                table.definition.columns[pair[0].0].name
            )));
        }
    }
    let start = arena.len();
    for &(index, value) in &columns {
        append_column(arena, index, value);
    }
    check_row_size(&arena[start..])?;
    Ok(Span {
        start,
        end: arena.len(),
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
    append_column(arena, index, Value::parse(column, condition.value)?);
    Ok(Span {
        start,
        end: arena.len(),
    })
}
