//! Checks the rows of ids in the table files of a checkpoint, which another program may have written.

use std::sync::Arc;

use waybill_store::{EntryValue, TableId, ValueValidator};

use super::record::RECORD_BYTES;
use super::{GENERATION_TABLE, ID_TABLE, RECORD_TABLE, RETURN_TABLE};

/// Returns a validator for each hidden table.
pub(crate) fn create_id_validators() -> [(TableId, Arc<dyn ValueValidator>); 4] {
    [
        (ID_TABLE, 0),
        (RETURN_TABLE, 0),
        (GENERATION_TABLE, 0),
        (RECORD_TABLE, RECORD_BYTES),
    ]
    .map(|(table, min_bytes)| (table, Arc::new(IdValidator { min_bytes }) as _))
}

/// Rejects operands, and rows below `min_bytes`. Readers check all other lengths themselves.
#[derive(Debug)]
struct IdValidator {
    min_bytes: usize,
}

impl ValueValidator for IdValidator {
    fn is_valid(&self, value: EntryValue<&[u8]>) -> bool {
        match value {
            EntryValue::Put(row) => row.len() >= self.min_bytes,
            EntryValue::Merge(_) => false,
            EntryValue::Delete => true,
        }
    }
}
