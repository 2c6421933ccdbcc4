//! Tests whole clusters deterministically. All durations are virtual time.

mod addresses;
mod cascading;
mod cloned_primaries;
mod cluster;
mod default_redundancy;
mod directories;
mod early_shipping;
mod failover;
mod follower_set_model;
mod follower_sets;
mod handover;
mod latest_reads;
mod low_disks;
mod machine;
mod old_copies;
mod outdated_disks;
mod promotions;
mod quorums;
mod random_histories;
mod rejoin;
mod restarted_voters;
mod scheduler;
mod seed_alternatives;
mod seeding;
mod stalled_disks;
mod standby_voters;
mod streaming;
#[path = "../support/mod.rs"]
mod support;
mod trusted_copies;
mod upgrade;
mod voter_changes;
