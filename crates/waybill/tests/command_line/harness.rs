//! Runs the binary under test.

use std::io::{BufRead, BufReader, Lines};
use std::path::Path;
use std::process::{Child, ChildStdout, Command, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use waybill_client::{Client, ColumnType};

const WAIT_TIMEOUT: Duration = Duration::from_secs(60);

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

/// Returns a command with the space-separated `arguments`.
pub fn build_command(arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_waybill"));
    command.args(arguments.split_whitespace());
    command
}

pub fn run_command(command: &mut Command) -> Output {
    let output = command.output().unwrap();
    Output {
        status: output.status.code(),
        stdout: String::from_utf8(output.stdout).unwrap(),
        stderr: String::from_utf8(output.stderr).unwrap(),
    }
}

pub fn run_in_directory(arguments: &str, directory: &Path) -> Output {
    run_command(build_command(arguments).arg("--data-dir").arg(directory))
}

#[track_caller]
pub fn wait_until(mut condition: impl FnMut() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(
            start.elapsed() < WAIT_TIMEOUT,
            "timeout after {WAIT_TIMEOUT:?}"
        );
        std::thread::sleep(Duration::from_millis(10));
    }
}

pub fn send_signal(pid: i32, signal: Signal) {
    kill_process(Pid::from_raw(pid).unwrap(), signal).unwrap();
}

/// A zombie does not count as running.
pub fn is_running(pid: i32) -> bool {
    std::fs::read_link(format!("/proc/{pid}/exe")).is_ok()
}

/// A `waybill cluster` process on free ports. Dropping it kills all nodes.
pub struct TestCluster {
    supervisor: Child,
    /// The address and the initial pid of each node, the primary's first.
    pub addresses: Vec<String>,
    pub pids: Vec<i32>,
    _output: Lines<BufReader<ChildStdout>>,
}

impl TestCluster {
    pub fn start(directory: &Path, follower_count: usize) -> Self {
        let arguments = "cluster --base-port 0 --memory-limit 256MiB --log-retention 64MiB";
        let mut supervisor = build_command(arguments)
            .args(["--followers", &follower_count.to_string(), "--data-dir"])
            .arg(directory)
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        let mut output = BufReader::new(supervisor.stdout.take().unwrap()).lines();
        let (mut addresses, mut pids) = (Vec::new(), Vec::new());
        let mut read_line = || output.next().expect("the cluster has exited").unwrap();
        assert!(read_line().starts_with("NODE"));
        while let line = read_line()
            && !line.starts_with("cluster is ready")
        {
            let cells: Vec<_> = line.split_whitespace().collect();
            addresses.push(cells[1].to_owned());
            pids.extend(cells[2].parse::<i32>());
        }
        Self {
            supervisor,
            addresses,
            pids,
            _output: output,
        }
    }

    /// Runs a subcommand with the address of the last node, from which it must find the others.
    pub fn run_client_command(&self, arguments: &str) -> Output {
        let address = self.addresses.last().unwrap();
        run_command(build_command(arguments).args(["--address", address]))
    }

    /// Creates `table` with the `INT` column `n`. The client is given the last node only, from
    /// which it must find the primary.
    pub async fn create_table(&self, table: &str) -> Client {
        let client = Client::connect(self.addresses.last()).await.unwrap();
        let columns = [("n", ColumnType::Int)];
        client.create_table(table, &columns, None).await.unwrap();
        client
    }

    /// Returns the supervisor's exit status.
    pub fn stop_with_signal(&mut self, signal: Signal) -> Option<i32> {
        send_signal(self.supervisor.id() as i32, signal);
        self.supervisor.wait().unwrap().code()
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        self.supervisor.kill().unwrap();
        self.supervisor.wait().unwrap();
        wait_until(|| !self.pids.iter().copied().any(is_running));
    }
}
