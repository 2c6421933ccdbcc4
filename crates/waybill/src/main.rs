//! The `waybill` command. Each subcommand is a module of [`commands`].

mod allocator;
mod archived_state;
mod commands;
mod differences;
mod digests;
mod discovery;
mod durability;
mod exit_status;
mod freshness;
mod logging;
mod ownership;
mod repository_options;
mod request;
mod runtime;
mod settings;
mod supervisor;
mod table;

use std::process::ExitCode;

use clap::Parser;
use rustix::process::{Resource, getrlimit, setrlimit};

#[derive(Parser)]
#[command(name = "waybill", version, about)]
struct Options {
    #[command(subcommand)]
    command: commands::Command,
    #[command(flatten)]
    logging: logging::Options,
}

/// Enough for the default `--max-connections` and the open table files.
const PREALLOCATED_DESCRIPTOR_COUNT: u64 = 131_072;

fn main() -> ExitCode {
    let options = settings::parse_options(std::env::args_os().collect());
    let options = options.unwrap_or_else(|error| error.exit());
    logging::install_subscriber(&options.logging);
    raise_open_file_limit();
    grow_descriptor_table();
    set_process_name();
    (options.command.run()).unwrap_or_else(|error| exit_status::report_error(&error))
}

/// The usual soft limit of 1,024 descriptors is too low for thousands of connections.
fn raise_open_file_limit() {
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    if let Err(error) = setrlimit(Resource::Nofile, limit) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
}

/// Once a process has threads, each doubling of the kernel's table waits for an RCU grace period, which
/// stops every `accept` and `open` for 10 ms or more. The table never shrinks.
fn grow_descriptor_table() {
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let last_descriptor = limit.min(PREALLOCATED_DESCRIPTOR_COUNT).saturating_sub(1);
    if let Err(error) = rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), last_descriptor as i32) {
        tracing::warn!(%error, last_descriptor, "cannot grow the descriptor table");
    }
}

/// `cluster` starts its nodes through `/proc/self/exe`, so `ps` and `top` would list them as `exe`.
fn set_process_name() {
    if let Err(error) = rustix::thread::set_name(c"waybill") {
        tracing::warn!(%error, "cannot set the process name");
    }
}
