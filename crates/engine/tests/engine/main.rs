//! Tests of one database on the fault-injecting file system, with its stages run by hand.

mod checkpoints;
mod commit_ids;
mod harness;
mod imports;
mod operations;
mod reconciliation;
mod recovery;
