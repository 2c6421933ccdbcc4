//! A `waybill cluster` process.

use std::io::{BufRead, BufReader, Lines};
use std::path::Path;
use std::process::{Child, ChildStdout, Stdio};

use rustix::process::Signal;
use waybill_client::{Client, ColumnType};

use super::command::Output;
use super::{build_command, is_running, run_command, send_signal, wait_until};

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
        Self::start_with(directory, follower_count, "")
    }

    /// As [`Self::start`], with space-separated options for every node.
    pub fn start_with(directory: &Path, follower_count: usize, serve_options: &str) -> Self {
        let arguments = "cluster --base-port 0 --memory-limit 512MiB --log-retention 64MiB";
        let mut supervisor = build_command(arguments)
            .args(["--followers", &follower_count.to_string(), "--data-dir"])
            .arg(directory)
            .arg("--")
            .args(serve_options.split_whitespace())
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
        wait_until("all nodes exit", || {
            !self.pids.iter().copied().any(is_running)
        });
    }
}
