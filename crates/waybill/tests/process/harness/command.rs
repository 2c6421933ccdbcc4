//! Runs subcommands to completion, and signals processes.

use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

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
    let mut command = Command::new(env!("CARGO_BIN_EXE_waybill"));
    command.args(arguments.split_whitespace());
    command
}

pub fn run_command(command: &mut Command) -> Output {
    command.output().unwrap().into()
}

pub fn run_in_directory(arguments: &str, directory: &Path) -> Output {
    run_command(build_command(arguments).arg("--data-dir").arg(directory))
}

pub fn send_signal(pid: i32, signal: Signal) {
    kill_process(Pid::from_raw(pid).unwrap(), signal).unwrap();
}

/// A zombie does not count as running, once its last thread has exited and released its locks.
pub fn is_running(pid: i32) -> bool {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status"));
    status.is_ok_and(|text| !(text.contains("\nState:\tZ") && text.contains("\nThreads:\t1\n")))
}

/// A frame as `waybill wal dump` prints it.
#[derive(Debug)]
pub struct DumpedFrame {
    pub lsn: u64,
    pub kind: String,
    pub checksum: String,
    pub path: PathBuf,
    pub offset: u64,
    pub length: u64,
}

impl DumpedFrame {
    pub fn flip_bit(&self) {
        super::flip_bit(&self.path, self.offset + self.length / 2);
    }

    /// Returns where the next group starts if this frame is the last of its group.
    pub fn get_next_group_offset(&self) -> u64 {
        (self.offset + self.length).next_multiple_of(4096)
    }
}

/// Lists the frames of the stopped node in `directory`.
pub fn dump_frames(directory: &Path) -> Vec<DumpedFrame> {
    let output = run_in_directory("wal dump --json", directory).expect_status(0);
    let parse_frame = |frame: &Value| {
        let [lsn, offset, length] =
            ["lsn", "offset", "length"].map(|name| frame[name].as_u64().unwrap());
        let [kind, checksum, file] =
            ["kind", "checksum", "file"].map(|name| frame[name].as_str().unwrap().to_owned());
        let path = directory.join(file);
        DumpedFrame {
            lsn,
            kind,
            checksum,
            path,
            offset,
            length,
        }
    };
    output.parse_json_lines().iter().map(parse_frame).collect()
}
