//! Views, and the lookups and scans that read them.

pub(crate) mod iterator_options;
pub(crate) mod layer_iterator;
pub(crate) mod lookup;
pub(crate) mod merging_iterator;
pub(crate) mod scan;
pub(crate) mod table_scanner;
pub(crate) mod tombstone_spans;
pub(crate) mod view;
mod warming;
