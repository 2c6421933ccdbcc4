//! The subcommands. Each module has `Options` and a function `run` that returns the exit status.

pub mod backup;
pub mod bench;
pub mod cluster;
pub mod completions;
pub mod demo;
pub mod export;
pub mod import;
pub mod init;
pub mod member;
pub mod promote;
pub mod purge;
pub mod repair;
pub mod restore;
pub mod serve;
pub mod status;
pub mod tail;
pub mod undo;
pub mod user;
pub mod verify;
pub mod wal;

use std::process::ExitCode;

use anyhow::Result;
use clap::Subcommand;

use crate::runtime::{run_on_all_cores, run_to_completion};

#[derive(Subcommand)]
pub enum Command {
    /// Create a new database. Refuses a directory that holds one.
    Init(init::Options),
    /// Run the primary, or a follower with --follow, or either with --peers.
    Serve(Box<serve::Options>),
    /// Run a primary and its followers as processes on this machine, restarting any that dies.
    Cluster(cluster::Options),
    /// Kill the primary of a temporary cluster during an import, and check that nothing is lost.
    Demo(demo::Options),
    /// Show the role, state, position and lag of every node.
    Status(status::Options),
    /// Make a follower the primary: a planned switchover, or a failover by hand.
    Promote(promote::Options),
    /// List or change the voters, and the number of synchronous followers.
    Member(member::Options),
    /// List or change the named users and their rights.
    User(user::Options),
    /// Load CSV, JSON Lines or Parquet files into tables, in one transaction and at most once.
    Import(import::Options),
    /// Write one snapshot of tables as CSV, JSON Lines or Parquet.
    Export(export::Options),
    /// Print committed changes as JSON Lines, as they happen.
    Tail(tail::Options),
    /// Copy a checkpoint and the log of a running node to a directory or an S3 bucket.
    Backup(backup::Options),
    /// Create a new primary from a backup, at any LSN or time.
    Restore(restore::Options),
    /// Revert one commit or import from a backup, without overwriting later writes.
    Undo(undo::Options),
    /// Remove the deleted values of a table from the files of all nodes, and wait for them.
    Purge(purge::Options),
    /// Replace the damaged files of a stopped node, with the help of the other nodes.
    Repair(repair::Options),
    /// Compare the digests of all nodes at one LSN, also under load.
    Verify(verify::Options),
    /// Run the ledger load on a cluster, check every answer and report each 10 s window.
    Bench(bench::Options),
    /// Inspect the write-ahead log of a stopped node.
    Wal(wal::Options),
    /// Print the completion script for a shell.
    Completions(completions::Options),
}

impl Command {
    pub fn run(self) -> Result<ExitCode> {
        match self {
            Self::Init(options) => init::run(options),
            Self::Serve(options) => serve::run(*options),
            Self::Cluster(options) => run_to_completion(cluster::run(options)),
            Self::Demo(options) => run_to_completion(demo::run(options)),
            Self::Status(options) => run_to_completion(status::run(options)),
            Self::Promote(options) => run_to_completion(promote::run(options)),
            Self::Member(options) => run_to_completion(member::run(options)),
            Self::User(options) => run_to_completion(user::run(options)),
            Self::Import(options) => run_to_completion(import::run(options)),
            Self::Export(options) => run_on_all_cores(export::run(options)),
            Self::Tail(options) => run_to_completion(tail::run(options)),
            Self::Backup(options) => run_to_completion(backup::run(options)),
            Self::Restore(options) => run_to_completion(restore::run(options)),
            Self::Undo(options) => run_to_completion(undo::run(options)),
            Self::Purge(options) => run_to_completion(purge::run(options)),
            Self::Repair(options) => run_to_completion(repair::run(options)),
            Self::Verify(options) => run_to_completion(verify::run(options)),
            Self::Bench(options) => run_to_completion(bench::run(options)),
            Self::Wal(options) => wal::run(options),
            Self::Completions(options) => completions::run(options),
        }
    }
}
