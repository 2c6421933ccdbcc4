//! Runs the production log, replay, store and replication code of a whole cluster on one thread,
//! with simulated disks, network and clocks, and checks it against a model after every step.
//!
//! ```text
//! Cluster ─┬─ Machine ─ Process ─ NodeDriver ─ the production state machines
//!          ├─ Workload: clients and importers
//!          ├─ faults
//!          └─ World: random source, time, Network, Model, History, Trace
//! ```
//!
//! The seed decides everything: the settings, the requests, which step runs next and which fault
//! occurs. A failure therefore replays from its seed, as long as the code is unchanged. [`Check`]
//! lists the properties, and `journal/simulation.md` has the design and its limits.
//!
//! To extend it:
//! - A fault or an operator's action is a function in a table of `faults/mod.rs`.
//! - A thread of a node is a `Task` in `node/process.rs`.
//! - A check is a method of the `Observer`, which runs after every step that did work.
//! - Clients use whichever node is writable, and the model follows whichever node has the primary's
//!   role. The model assumes a history that only grows, so a promotion that discards frames must
//!   first remove them from it.

mod archive;
mod bit_flips;
mod cluster;
mod early_shipping;
mod faults;
mod lost_nodes;
mod model;
mod node;
mod operator;
mod reads;
mod repairs;
mod runner;
mod settings;
mod sweep;
mod violation;
mod waits;
mod workload;
mod world;

pub use bit_flips::sweep_bit_flips;
pub use cluster::Cluster;
pub use node::{CrashKind, DiskFault};
pub use runner::{Failure, run_cases, run_seed, run_seed_twice};
pub use settings::Settings;
pub use sweep::sweep_disk_faults;
pub use violation::{Check, Violation};
pub use waits::WaitKind;
pub use world::{Counters, Report};

pub use waybill_cluster_driver::NodeIndex;

type Result<T = (), E = Violation> = std::result::Result<T, E>;
