//! The `WHERE` conditions and the `COLUMNS` of a `FIND`.

use waybill_engine::{Table, Value, append_column, decode_row, get_column};
use waybill_protocol::{Comparison, Error, Find};

struct BoundCondition<'a> {
    column_id: usize,
    comparison: Comparison,
    value: Value<'a>,
}

/// Which of the examined rows a query returns, and which of their columns.
pub(crate) struct Selection<'a> {
    conditions: Vec<BoundCondition<'a>>,
    /// Sorted. `None` selects all columns.
    column_ids: Option<Vec<usize>>,
}

impl<'a> Selection<'a> {
    pub fn bind_query(table: &Table, find: &Find<'a>) -> Result<Self, Error> {
        let conditions = find.conditions.iter().map(|condition| {
            let (column_id, column) = table.find_column(condition.column, 0)?;
            Ok(BoundCondition {
                column_id,
                comparison: condition.comparison,
                value: column.parse_value(condition.value)?,
            })
        });
        let bind_columns = |names: &[&[u8]]| {
            let ids = names.iter().map(|name| Ok(table.find_column(name, 0)?.0));
            let mut ids = ids.collect::<Result<Vec<_>, Error>>()?;
            ids.sort_unstable();
            ids.dedup();
            Ok::<_, Error>(ids)
        };
        let column_ids = find.columns.as_deref().map(bind_columns).transpose()?;
        Ok(Self {
            conditions: conditions.collect::<Result<_, Error>>()?,
            column_ids: column_ids.filter(|ids| ids.len() < table.iter_columns().count()),
        })
    }

    pub fn has_conditions(&self) -> bool {
        !self.conditions.is_empty()
    }

    #[inline]
    pub fn accepts_row(&self, row: &[u8]) -> bool {
        self.conditions.iter().all(|condition| {
            let value = get_column(row, condition.column_id);
            (condition.comparison).is_satisfied_by(value.map(|value| value.cmp(&condition.value)))
        })
    }

    /// Returns the selected columns of `row`, as a row that may be stored in `buffer`.
    #[inline]
    pub fn project_row<'r>(&self, row: &'r [u8], buffer: &'r mut Vec<u8>) -> &'r [u8] {
        let Some(column_ids) = &self.column_ids else {
            return row;
        };
        buffer.clear();
        for (id, value) in decode_row(row).filter(|(id, _)| column_ids.binary_search(id).is_ok()) {
            append_column(buffer, id, value);
        }
        buffer
    }
}
