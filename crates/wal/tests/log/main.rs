//! Tests of the log through its public interface, mostly on the fault-injecting file system.

mod corruption;
mod crashes;
mod cursors;
mod cuts;
mod external_changes;
mod file_check_race;
mod frames;
mod harness;
mod overlap;
mod packing;
mod torn_tails;
mod truncation;
mod unreadable_blocks;
