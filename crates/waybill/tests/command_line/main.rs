//! The `waybill` command and the Rust client, on real processes.

mod client;
mod cluster;
mod harness;
mod load;
mod wal;
