//! Checks the rows in the table files of a checkpoint, which another program may have written.

use std::collections::BTreeMap;
use std::sync::Arc;

use waybill_protocol::ColumnType;
use waybill_store::{EntryValue, TableId, ValueValidator};

use crate::Catalog;
use crate::format::Decoder;
use crate::format::operand::Operand;
use crate::format::patch::{decode_patch, is_valid_patch};
use crate::format::row::{TRAILER_INDEX, Value, take_column};
use crate::format::trailer::{is_valid_trailer, split_trailer};

/// Returns a validator for each table of `catalog`, which must be that of the checkpoint.
pub(crate) fn create_row_validators(
    catalog: &Catalog,
) -> BTreeMap<TableId, Arc<dyn ValueValidator>> {
    let validators = catalog.list_tables().map(|table| {
        let column_types = table.iter_stored_columns().map(|column| column.column_type);
        let validator = RowValidator {
            column_types: column_types.collect(),
        };
        (table.id, Arc::new(validator) as _)
    });
    validators.collect()
}

#[derive(Debug)]
struct RowValidator {
    column_types: Vec<ColumnType>,
}

impl RowValidator {
    fn has_column(&self, index: usize, value: Value<'_>) -> bool {
        (self.column_types.get(index))
            .is_some_and(|&column_type| column_type.is_integer() != value.is_bytes())
    }

    fn is_valid_row(&self, row: &[u8]) -> bool {
        let (mut decoder, mut min_index) = (Decoder(row), 0);
        while !decoder.0.is_empty() {
            match take_column(&mut decoder) {
                Ok((TRAILER_INDEX, Value::Bytes(trailer))) => {
                    return decoder.0.is_empty()
                        && is_valid_trailer(trailer, self.column_types.len());
                }
                Ok((index, value)) if index >= min_index && self.has_column(index, value) => {
                    min_index = index + 1;
                }
                _ => return false,
            }
        }
        true
    }

    fn is_valid_patch(&self, patch: &[u8]) -> bool {
        is_valid_patch(patch, self.column_types.len())
            && decode_patch(patch)
                .all(|(index, value)| value.is_none_or(|value| self.has_column(index, value)))
    }
}

impl ValueValidator for RowValidator {
    fn is_valid(&self, value: EntryValue<&[u8]>) -> bool {
        match value {
            EntryValue::Put(row) => self.is_valid_row(row),
            EntryValue::Merge(operand) => Operand::decode(operand).is_ok_and(|operand| {
                let (row, patch) = operand.get_parts();
                let fill = operand.get_fill();
                row.is_none_or(|row| self.is_valid_row(row))
                    && self.is_valid_row(fill)
                    && split_trailer(fill).0.len() == fill.len()
                    && patch.is_none_or(|patch| self.is_valid_patch(patch))
            }),
            EntryValue::Delete => true,
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use waybill_store::MergeOperator;

    use super::*;
    use crate::format::operand::RowMerger;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        #[test]
        fn accepted_operands_fold_into_accepted_values(
            kind in 0..10_u8,
            fields in vec(prop_oneof![0..8_u8, 0..2_u8], 0..10),
            row in vec(0..4_u8, 0..5),
        ) {
            let validator = RowValidator { column_types: vec![ColumnType::Int, ColumnType::Text] };
            let operand = [&[kind][..], &fields].concat();
            if validator.is_valid(EntryValue::Merge(&operand)) {
                let row = Some(&row[..]).filter(|row| validator.is_valid(EntryValue::Put(row)));
                let (mut applied, mut combined) = (Vec::new(), Vec::new());
                RowMerger.apply(row, &operand, &mut applied);
                prop_assert!(validator.is_valid(EntryValue::Put(&applied)));
                RowMerger.combine((1, &operand), (2, &operand), &mut combined);
                prop_assert!(combined.is_empty() || validator.is_valid(EntryValue::Merge(&combined)));
            }
        }
    }
}
