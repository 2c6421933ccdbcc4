//! Tests of one database on the fault-injecting file system, with its stages run by hand.

mod checkpoints;
mod column_changes;
mod commit_ids;
mod conditional_imports;
mod disk_space;
mod expiry;
mod followers;
mod forged_rows;
mod harness;
mod import_checks;
mod imports;
mod large_rows;
mod log_damage;
mod log_retention;
mod memory;
mod operations;
mod patches;
mod reconciliation;
mod recovery;
mod replies;
mod returns;
mod schema_versions;
mod scrub;
mod table_repair;
mod threads;
mod types;
