//! The shipment ledger load: scan commits on the primary, tracking reads on the followers and
//! imports, with every answer checked.
//!
//! The generator shares a machine with the nodes that it measures, so commits and reads bypass
//! the client: each thread runs one event loop that allocates nothing per request and checks
//! replies in the receive buffer. Imports and lag probes use the client, on threads of their own.
//!
//! The load follows a failover with the client's routing. Reads leave a dead follower at once, a silent
//! one after `--read-timeout-ms`, and a node that the clients have avoided for 2 s, such as a new primary.
//! A timeout of 20 ms resembles the clients' hedged reads. `docs/bench.md` lists the checks.

mod audit;
mod background;
mod commits;
mod distribution;
mod event_loop;
mod expiry;
mod import;
mod lag;
mod ledger;
mod link_route;
mod load;
mod node_monitor;
mod node_probe;
mod options;
mod pipeline;
mod plain_commit;
mod preload;
mod reads;
mod reply;
mod report;
mod routes;
mod run;
mod schedule;
mod socket;
mod statistics;
mod text;
mod transfers;
mod users;
mod wide_rows;

pub use audit::{count_shipments, sum_counters, summarize_events};
pub use import::{ImportMode, ImportReport, run_checked_import};
pub use ledger::{EventId, SHIPMENT_SIZE_BYTES, TABLES, TrackingNumber, put_shipments};
pub use load::{Load, LoadStatistics, Topology};
pub use options::{BenchOptions, LoadOptions, Mix, Rate, RowStyle, Shape};
pub use preload::prepare_ledger;
pub use report::Verdict;
pub use run::run_benchmark;
pub use statistics::{Durations, EventSet, Failures, Percentiles, Statistics};
