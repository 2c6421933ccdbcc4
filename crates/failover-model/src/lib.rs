//! An executable model of the failover protocol, and an exhaustive search of its states.
//!
//! Change the model before you change a rule of `waybill-replication`. `cargo test` searches the
//! small scenarios, and finds a counterexample for the removal of each rule. The binary searches all
//! of them. `journal/failover-model.md` has the results.
//!
//! A trace shows each directory as `index=node/process`, its role (`P`rimary, `C`andidate or
//! `F`ollower) with its term, and its log as `term.lsn`. `*` marks an acknowledged frame.
//!
//! Abstractions:
//! - An append is durable at once, as a node ships and reports only synced frames.
//! - A node can fetch from any more advanced log, which stands for relays and for a candidate's fetch.
//! - An emptied disk is a voter that takes no further step, beside a spare node.
//! - The operator's declaration is true: earlier candidates, and voters that take no part in a forced
//!   promotion, never run again.
//! - A term is `16 * generation + counter`, and the count of forced promotions stands for the clock.
//! - The k + 1 copies of a data frame only delay commits, and are left out. So are liveness, seeds,
//!   torn writes, addresses and the upgrade.
//! - Visited states are stored as 64-bit fingerprints. Among 100 million states, a collision skips
//!   one with a probability of about 0.03%.

mod protocol;
mod scenario;
mod search;

pub use scenario::{SAFE_SCENARIOS, Scenario, UNSAFE_SCENARIOS};
pub use search::{Outcome, explore_states};
