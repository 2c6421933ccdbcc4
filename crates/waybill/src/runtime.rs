//! The asynchronous runtime and the signals of the subcommands that are not a node.

use std::io;

use anyhow::Result;
use tokio::signal::unix::{Signal, SignalKind, signal};

/// Runs `future`, and the tasks that it spawns, on the calling thread.
pub fn run_to_completion<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.enable_all().build()?.block_on(future)
}

/// As [`run_to_completion`], but runs the spawned tasks on one thread per core.
pub fn run_on_all_cores<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::runtime::Runtime::new()?.block_on(future)
}

/// The signals that ask a process to stop. They no longer end the process once this exists.
pub struct StopSignals {
    interrupt: Signal,
    terminate: Signal,
}

impl StopSignals {
    pub fn install() -> io::Result<Self> {
        Ok(Self {
            interrupt: signal(SignalKind::interrupt())?,
            terminate: signal(SignalKind::terminate())?,
        })
    }

    pub async fn wait_for_signal(&mut self) {
        tokio::select! {
            _ = self.interrupt.recv() => {}
            _ = self.terminate.recv() => {}
        }
    }
}
