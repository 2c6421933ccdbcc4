//! Runs subcommands to completion, and signals processes.

use std::path::Path;
use std::process::Command;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use waybill_testkit::{DumpedFrame, visit_frames};

const BINARY: &str = env!("CARGO_BIN_EXE_waybill");

pub struct Output {
    pub status: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

impl Output {
    #[track_caller]
    pub fn expect_status(self, expected: i32) -> Self {
        assert_eq!(
            self.status,
            Some(expected),
            "{}{}",
            self.stdout,
            self.stderr
        );
        self
    }

    pub fn parse_json_lines(&self) -> Vec<Value> {
        let lines = self.stdout.lines();
        lines
            .map(|line| serde_json::from_str(line).unwrap())
            .collect()
    }
}

impl From<std::process::Output> for Output {
    fn from(output: std::process::Output) -> Self {
        Self {
            status: output.status.code(),
            stdout: String::from_utf8(output.stdout).unwrap(),
            stderr: String::from_utf8(output.stderr).unwrap(),
        }
    }
}

/// Returns a command with the space-separated `arguments`.
pub fn build_command(arguments: &str) -> Command {
    let mut command = Command::new(BINARY);
    command.args(arguments.split_whitespace());
    command
}

pub fn run_command(command: &mut Command) -> Output {
    command.output().unwrap().into()
}

pub fn run_in_directory(arguments: &str, directory: &Path) -> Output {
    run_command(build_command(arguments).arg("--data-dir").arg(directory))
}

/// SIGSTOP goes to one thread, and the others run until that one gets a core. So this waits for that.
pub fn send_signal(pid: i32, signal: Signal) {
    kill_process(Pid::from_raw(pid).unwrap(), signal).unwrap();
    let has_stopped = |task: std::fs::DirEntry| {
        let status = std::fs::read_to_string(task.path().join("status"));
        status.is_ok_and(|text| text.contains("\nState:\tT") || text.contains("\nState:\tt"))
    };
    if signal == Signal::STOP {
        super::wait_until("the process stops", || {
            let tasks = std::fs::read_dir(format!("/proc/{pid}/task")).into_iter();
            tasks.flatten().flatten().any(has_stopped) || !is_running(pid)
        });
    }
}

/// A zombie does not count as running, once its last thread has exited and released its locks.
pub fn is_running(pid: i32) -> bool {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status"));
    status.is_ok_and(|text| !(text.contains("\nState:\tZ") && text.contains("\nThreads:\t1\n")))
}

/// Lists the frames of the stopped node in `directory`.
pub fn dump_frames(directory: &Path) -> Vec<DumpedFrame> {
    let mut frames = Vec::new();
    visit_frames(Path::new(BINARY), directory, |frame| frames.push(frame)).unwrap();
    frames
}
