//! Tests of the store through its public interface, on the fault-injecting file system.

mod behavior;
mod caches;
mod compaction;
mod expiry;
mod faults;
mod fixture;
mod low_disk;
mod manifest_deltas;
mod model;
mod operand_model;
mod parallel_inserts;
mod purge;
mod row_editor;
mod workload;
