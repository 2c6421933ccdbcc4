//! Views, and the lookups, scans and caches that read them.

pub(crate) mod iterator_options;
pub(crate) mod layer_iterator;
pub(crate) mod lookup;
pub(crate) mod merging_iterator;
pub(crate) mod prefix_versions;
pub(crate) mod result_cache;
pub(crate) mod scan;
pub(crate) mod tombstone_spans;
pub(crate) mod view;
