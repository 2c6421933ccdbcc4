//! The `WHERE` conditions and the `COLUMNS` of a `FIND`.

use waybill_engine::{ColumnId, Table, Value, append_column, decode_row, get_column};
use waybill_protocol::{ColumnType, Comparison, Error, Find, Quoted};

struct BoundCondition<'a> {
    column_id: usize,
    comparison: Comparison,
    value: Value<'a>,
}

/// One of the `COLUMNS` of a query.
#[derive(Clone, Copy, Debug)]
pub struct SelectedColumn {
    /// The id in stored rows.
    pub id: ColumnId,
    /// The type of the values.
    pub column_type: ColumnType,
    /// The index among the `COLUMNS`.
    pub position: usize,
}

/// Which of the examined rows a query returns, and which of their columns.
pub(crate) struct Selection<'a> {
    conditions: Vec<BoundCondition<'a>>,
    /// Those of `COLUMNS`, by ascending id.
    pub columns: Vec<SelectedColumn>,
    omits_columns: bool,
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
        let names = find.columns.iter().flatten();
        let columns = names
            .map(|name| table.find_column(name, 0))
            .collect::<Result<Vec<_>, _>>()?;
        let mut columns = Vec::from_iter(columns.into_iter().enumerate().map(
            |(position, (id, column))| {
                let column_type = column.column_type;
                SelectedColumn {
                    id,
                    column_type,
                    position,
                }
            },
        ));
        columns.sort_unstable_by_key(|column| column.id);
        if let Some([column, _]) = columns
            .array_windows()
            .find(|[left, right]| left.id == right.id)
        {
            let name = find.columns.iter().flatten().nth(column.position);
            let name = Quoted(name.expect("the position is that of a name"));
            return Err(Error::invalid(format_args!("column {name} is given twice")));
        }
        if find.is_packed && find.columns.is_none() {
            return Err(Error::invalid(
                "PACKED needs COLUMNS, which orders the values",
            ));
        }
        Ok(Self {
            conditions: conditions.collect::<Result<_, Error>>()?,
            omits_columns: find.columns.is_some() && columns.len() < table.iter_columns().count(),
            columns,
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
        if !self.omits_columns {
            return row;
        }
        let is_selected =
            |id: &ColumnId| (self.columns.binary_search_by_key(id, |column| column.id)).is_ok();
        buffer.clear();
        for (id, value) in decode_row(row).filter(|(id, _)| is_selected(id)) {
            append_column(buffer, id, value);
        }
        buffer
    }
}
