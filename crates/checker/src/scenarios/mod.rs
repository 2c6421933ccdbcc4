//! The tests that run a local cluster: random faults, failovers, and three failures that appear only at load.

pub mod archive_catch_up;
pub mod chain_crash;
pub mod failover;
pub mod lagging_follower;
pub mod large_log;
pub mod random_faults;
pub mod table_damage;

const FOLLOWER_COUNT: usize = 4;
