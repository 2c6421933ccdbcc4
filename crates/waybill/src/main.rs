//! The `waybill` command. Each subcommand is a module of [`commands`].

mod commands;
mod digests;
mod discovery;
mod exit_status;
mod logging;
mod request;
mod runtime;
mod settings;
mod supervisor;
mod table;

use std::process::ExitCode;

use clap::Parser;
use rustix::process::{Resource, getrlimit, setrlimit};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
#[command(name = "waybill", version, about)]
struct Options {
    #[command(subcommand)]
    command: commands::Command,
    #[command(flatten)]
    logging: logging::Options,
}

fn main() -> ExitCode {
    let options = settings::parse_options(std::env::args_os().collect());
    let options = options.unwrap_or_else(|error| error.exit());
    logging::install_subscriber(&options.logging);
    raise_open_file_limit();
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

/// `cluster` starts its nodes through `/proc/self/exe`, so `ps` and `top` would list them as `exe`.
fn set_process_name() {
    if let Err(error) = rustix::thread::set_name(c"waybill") {
        tracing::warn!(%error, "cannot set the process name");
    }
}
