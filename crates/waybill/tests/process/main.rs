//! Tests of the `waybill` binary as real processes, with real sockets and files.

mod client;
mod node;
mod protocol;
mod recovery;
mod replication;
