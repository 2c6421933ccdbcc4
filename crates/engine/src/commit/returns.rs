//! Collects the values of the `RETURN` operations of one transaction.

use waybill_protocol::limits::MAX_RETURNED_BYTES;
use waybill_protocol::{Error, Value};

use crate::catalog::{ColumnId, Table};
use crate::format::returned_values::append_returned_value;
use crate::format::row::get_column;

/// What each value counts toward [`MAX_RETURNED_BYTES`] besides its text. It exceeds the encoding.
const VALUE_OVERHEAD_BYTES: usize = 8;

#[derive(Default)]
pub(super) struct Returns {
    /// For [`ReturnedValues`](crate::ReturnedValues). Empty without a `RETURN`.
    pub encoded: Vec<u8>,
    counted_bytes: usize,
}

impl Returns {
    #[inline]
    pub fn clear(&mut self) {
        self.encoded.clear();
        self.counted_bytes = 0;
    }

    /// Adds the columns `ids` of a stored `row` of `table`. An empty `row` gives nulls.
    #[inline(never)]
    pub fn add_columns(
        &mut self,
        table: &Table,
        row: &[u8],
        mut ids: impl Iterator<Item = ColumnId>,
    ) -> Result<(), Error> {
        ids.try_for_each(|id| match get_column(row, id).zip(table.get_column(id)) {
            Some((Value::Integer(integer), column)) => {
                self.add_text(Some(&column.column_type.format_integer(integer)))
            }
            Some((Value::Bytes(bytes), _)) => self.add_text(Some(bytes)),
            None => self.add_text(None),
        })
    }

    fn add_text(&mut self, text: Option<&[u8]>) -> Result<(), Error> {
        self.counted_bytes += VALUE_OVERHEAD_BYTES + text.map_or(0, <[u8]>::len);
        if self.counted_bytes > MAX_RETURNED_BYTES {
            return Err(Error::invalid(format_args!(
                "the values of RETURN exceed {MAX_RETURNED_BYTES} bytes; get long ones with READ"
            )));
        }
        append_returned_value(&mut self.encoded, text);
        Ok(())
    }
}
