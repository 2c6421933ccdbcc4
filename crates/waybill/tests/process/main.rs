//! Tests of the `waybill` binary as real processes, with real sockets and files.
//! `docs/promises.md` lists which promise each of them checks.

mod authentication;
mod backup;
mod certificates;
mod chains;
mod change_feed;
mod cluster_commands;
mod cold_reads;
mod column_changes;
mod contention;
mod data_directory;
mod database_identity;
mod exhaustion;
mod failover;
mod format_fixtures;
mod harness;
mod limits;
mod load_commands;
mod memory;
mod monitoring;
mod outdated_disks;
mod protocol;
mod queries;
mod recovery;
mod repair;
mod repair_sources;
mod rust_client;
mod settings;
mod stock_clients;
mod stored_damage;
mod streaming;
mod syncing;
mod tls;
mod transfer;
mod wal_commands;
mod witness_repair;
