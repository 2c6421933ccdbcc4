//! Reads of many rows of one table, in large disk reads that bypass the caches.

use std::ops::ControlFlow;
use std::sync::Arc;

use waybill_entry::MergeOperator;
use waybill_prefetch::interleave::run_to_completion;

use crate::key::KeyRange;
use crate::layer::Layer;
use crate::read::iterator_options::IteratorOptions;
use crate::read::scan::scan_layers;
use crate::repair::damage::DamageRegistry;
use crate::{ReadError, Result, SequenceNumber};

/// The rows of one table at one moment.
#[derive(Clone)]
pub struct TableScanner {
    pub(crate) layers: Arc<[Layer]>,
    pub(crate) sequence: SequenceNumber,
    pub(crate) expiry_lsn: u64,
    pub(crate) operator: &'static dyn MergeOperator,
    pub(crate) damage: Arc<DamageRegistry>,
}

impl TableScanner {
    /// Calls `visit` with the key, version and value of each row with `lower <= key < upper`, in
    /// ascending key order, until it returns `Break`. The rows before an error are right.
    pub fn scan_rows(
        &self,
        lower: &[u8],
        upper: Option<&[u8]>,
        visit: impl FnMut(&[u8], u64, &[u8]) -> ControlFlow<()>,
    ) -> Result<()> {
        let options = IteratorOptions {
            sequence: self.sequence,
            ..IteratorOptions::sequential(KeyRange { lower, upper })
        };
        let scan = scan_layers(&self.layers, options, self.operator, self.expiry_lsn, visit);
        (run_to_completion(scan).map(drop))
            .inspect_err(|error| self.damage.record_read_error(error))
            .map_err(ReadError::into_storage_error)
    }
}
