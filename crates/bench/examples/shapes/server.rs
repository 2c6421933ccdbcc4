//! A primary in a temporary directory, and its CPU time.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use tempfile::TempDir;

use crate::connection::Connection;

/// The server assigns connections to these in turn, so this many probes cover all of them.
pub const IO_THREAD_COUNT: usize = 4;
const START_ATTEMPT_COUNT: usize = 1000;

/// CPU time by thread name.
pub type CpuTimes = BTreeMap<String, Duration>;

pub struct Server {
    process: Child,
    address: String,
    _directory: TempDir,
}

impl Server {
    /// Returns once the server accepts commits. It has the tables `rows`, `counters` and `probe`.
    pub fn start(binary: &Path, parent_directory: &Path) -> Result<Self> {
        let directory = tempfile::tempdir_in(parent_directory)?;
        let create_command = |subcommand| {
            let mut command = Command::new(binary);
            command.args([subcommand, "--data-dir"]);
            command.arg(directory.path().join("node"));
            command.stdout(Stdio::piped()).stderr(Stdio::null());
            command
        };
        let output = create_command("init").output();
        let output = output.with_context(|| format!("cannot run {}", binary.display()))?;
        ensure!(output.status.success(), "init ended with {}", output.status);
        let process = create_command("serve")
            .args(["--listen", "127.0.0.1:0", "--io-threads"])
            .arg(IO_THREAD_COUNT.to_string())
            .spawn()?;
        let mut server = Self {
            process,
            address: String::new(),
            _directory: directory,
        };
        let mut line = String::new();
        let stdout = server.process.stdout.as_mut().expect("stdout is piped");
        BufReader::new(stdout).read_line(&mut line)?;
        let address = line.trim().strip_prefix("listening on ");
        server.address = address.context("the server did not start")?.to_owned();

        let mut connection = server.connect()?;
        for _ in 0..START_ATTEMPT_COUNT {
            if connection.run("TABLE.CREATE rows value BYTES").is_ok() {
                break;
            }
            thread::sleep(Duration::from_millis(10));
        }
        connection.run("TABLE.CREATE counters value INT padding BYTES")?;
        connection.run("TABLE.CREATE probe value INT")?;
        Ok(server)
    }

    pub fn connect(&self) -> Result<Connection> {
        Connection::open(&self.address)
    }

    /// Executes a command whose reply is an integer.
    pub fn run(&self, words: &str) -> Result<u64> {
        self.connect()?.run(words)
    }

    /// Moves all rows from the memtables to files.
    pub fn take_checkpoint(&self) -> Result<()> {
        self.run("DB.CHECKPOINT").map(drop)
    }

    pub fn get_cpu_times(&self) -> Result<CpuTimes> {
        let mut times = CpuTimes::new();
        for task in fs::read_dir(format!("/proc/{}/task", self.process.id()))? {
            let path = task?.path();
            let [name, statistics] =
                ["comm", "schedstat"].map(|f| fs::read_to_string(path.join(f)));
            // A thread can end between the listing and the reads.
            if let (Ok(name), Ok(statistics)) = (name, statistics) {
                let nanos = statistics.split(' ').next().unwrap_or_default().parse()?;
                *times.entry(name.trim().to_owned()).or_default() += Duration::from_nanos(nanos);
            }
        }
        Ok(times)
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        // An error means that the process has already ended.
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}
