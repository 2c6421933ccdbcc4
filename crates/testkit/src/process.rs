//! A child process that is killed when it is dropped.

use std::fs;
use std::io;
use std::process::{Child, ChildStdout, Command, ExitStatus};

use rustix::process::{Pid, Signal, kill_process};

/// A child process that is killed when it is dropped.
pub struct Process(Child);

impl Process {
    /// Starts `command`.
    pub fn spawn(command: &mut Command) -> io::Result<Self> {
        command.spawn().map(Self)
    }

    /// Returns the process id, which stays reserved until the exit status is read.
    pub fn get_id(&self) -> u32 {
        self.0.id()
    }

    /// Returns the standard output once, if it is piped.
    pub fn take_stdout(&mut self) -> Option<ChildStdout> {
        self.0.stdout.take()
    }

    /// Returns `None` while the process is running.
    pub fn get_exit_status(&mut self) -> io::Result<Option<ExitStatus>> {
        self.0.try_wait()
    }

    /// Waits for the exit, without a timeout.
    pub fn wait_for_exit(&mut self) -> io::Result<ExitStatus> {
        self.0.wait()
    }

    /// Sends `signal` unless the process has exited, after which its id may belong to another one.
    pub fn send_signal(&mut self, signal: Signal) -> io::Result<()> {
        if self.get_exit_status()?.is_none() {
            kill_process(Pid::from_child(&self.0), signal)?;
        }
        Ok(())
    }

    /// Returns the most memory that the process has had resident, or `None` if it has exited.
    pub fn get_peak_memory_bytes(&self) -> Option<u64> {
        let status = fs::read_to_string(format!("/proc/{}/status", self.get_id())).ok()?;
        let mut lines = status.lines();
        let kib = lines.find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB"))?;
        Some(kib.trim().parse::<u64>().ok()? << 10)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        if let Err(error) = self.0.kill().and_then(|()| self.0.wait()) {
            eprintln!("cannot stop process {}: {error}", self.get_id());
        }
    }
}
