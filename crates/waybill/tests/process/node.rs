//! A `waybill serve` process and its data directory.

use std::collections::BTreeMap;
use std::fs;
use std::io::{BufRead, BufReader};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};

use tempfile::TempDir;

use crate::client::{Client, wait_until};

pub fn create_command() -> Command {
    Command::new(env!("CARGO_BIN_EXE_waybill"))
}

/// A frame as `waybill wal dump` prints it.
#[derive(Debug)]
pub struct DumpedFrame {
    pub lsn: u64,
    pub path: PathBuf,
    pub offset: u64,
    pub length: u64,
}

pub struct Node {
    process: Option<Child>,
    pub address: String,
    arguments: Vec<String>,
    directory: TempDir,
}

impl Node {
    /// Starts a new primary with the table `t (n INT, s TEXT)`.
    pub fn create_primary(arguments: &[&str]) -> Self {
        let mut node = Self::new(arguments);
        node.run_offline(&["init"]);
        node.start();
        node.connect()
            .execute_for_number("TABLE.CREATE t n INT s TEXT");
        node
    }

    /// Starts an empty follower of `upstream`, and waits until it serves.
    pub fn create_follower(upstream: &Node) -> Self {
        let mut node = Self::new(&["--follow", &upstream.address]);
        node.start();
        node
    }

    fn new(arguments: &[&str]) -> Self {
        // A restart reuses the port. A loopback address of its own keeps other tests off it.
        let [a, b, c]: [u8; 3] = std::array::from_fn(|_| rand::random_range(1..255));
        Self {
            process: None,
            address: format!("127.{a}.{b}.{c}:0"),
            arguments: arguments.iter().map(|&argument| argument.into()).collect(),
            directory: TempDir::new().unwrap(),
        }
    }

    pub fn get_data_directory(&self) -> PathBuf {
        self.directory.path().join("data")
    }

    /// Starts the process, and waits until it listens.
    pub fn spawn(&mut self) {
        assert!(self.process.is_none(), "the node is running");
        let mut process = create_command()
            .args([
                "serve",
                "--io-threads",
                "2",
                "--listen",
                &self.address,
                "--data-dir",
            ])
            .arg(self.get_data_directory())
            .args(&self.arguments)
            .stdout(Stdio::piped())
            .stderr(fs::File::create(self.directory.path().join("stderr")).unwrap())
            .spawn()
            .unwrap();
        let mut line = String::new();
        BufReader::new(process.stdout.take().unwrap())
            .read_line(&mut line)
            .unwrap();
        if let Some(address) = line.trim().strip_prefix("listening on ") {
            self.address = address.into();
        }
        self.process = Some(process);
    }

    /// Starts the process, and waits until it serves.
    pub fn start(&mut self) {
        self.spawn();
        let mut client = self.connect();
        wait_until("the node serves", || client.get_info("state") == "serving");
    }

    pub fn kill(&mut self) {
        if let Some(mut process) = self.process.take() {
            process.kill().unwrap();
            process.wait().unwrap();
        }
    }

    /// Waits until the process exits by itself, and returns its exit status.
    pub fn wait_for_exit(&mut self) -> Option<i32> {
        let process = self.process.as_mut().unwrap();
        wait_until("the node exits", || process.try_wait().unwrap().is_some());
        self.process.take().unwrap().wait().unwrap().code()
    }

    pub fn send_signal(&self, signal: rustix::process::Signal) {
        rustix::process::kill_process(
            rustix::process::Pid::from_child(self.process.as_ref().unwrap()),
            signal,
        )
        .unwrap();
    }

    pub fn connect(&self) -> Client {
        Client::connect(&self.address)
    }

    /// Returns the standard error of the last start.
    pub fn read_stderr(&self) -> String {
        fs::read_to_string(self.directory.path().join("stderr")).unwrap_or_default()
    }

    /// Runs a subcommand on the data directory. It must succeed.
    pub fn run_offline(&self, arguments: &[&str]) -> Output {
        let output = create_command()
            .args(arguments)
            .arg("--data-dir")
            .arg(self.get_data_directory())
            .output()
            .unwrap();
        assert!(output.status.success(), "{output:?}");
        output
    }

    pub fn dump_frames(&self) -> Vec<DumpedFrame> {
        let output = self.run_offline(&["wal", "dump", "--json"]);
        let parse_frame = |line: std::io::Result<String>| {
            let frame: serde_json::Value = serde_json::from_str(&line.unwrap()).unwrap();
            let [lsn, offset, length] =
                ["lsn", "offset", "length"].map(|name| frame[name].as_u64().unwrap());
            DumpedFrame {
                lsn,
                offset,
                length,
                path: self
                    .get_data_directory()
                    .join(frame["file"].as_str().unwrap()),
            }
        };
        output.stdout.lines().map(parse_frame).collect()
    }

    /// Returns the contents of all log and checkpoint files.
    pub fn read_files(&self) -> BTreeMap<PathBuf, Vec<u8>> {
        let directories = ["wal", "store"].map(|name| self.get_data_directory().join(name));
        let paths = directories
            .iter()
            .flat_map(|directory| fs::read_dir(directory).unwrap());
        paths
            .map(|entry| entry.unwrap().path())
            .filter(|path| path.is_file())
            .map(|path| (path.clone(), fs::read(path).unwrap()))
            .collect()
    }

    /// Waits until this node has applied all that `upstream` has, and compares their digests.
    #[track_caller]
    pub fn assert_same_data(&self, upstream: &Node) {
        let (mut client, mut upstream) = (self.connect(), upstream.connect());
        let lsn = upstream.get_info_number("applied_lsn");
        wait_until("the follower catches up", || {
            client.get_info_number("applied_lsn") >= lsn && client.get_info("state") == "serving"
        });
        let digest = client.execute("DB.DIGEST");
        assert!(digest.starts_with('['), "{digest}");
        assert_eq!(digest, upstream.execute("DB.DIGEST"));
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.kill();
        if std::thread::panicking() {
            eprintln!("log of {}:\n{}", self.address, self.read_stderr());
        }
    }
}

pub fn overwrite_bytes(path: &Path, offset: u64, bytes: &[u8]) {
    fs::File::options()
        .write(true)
        .open(path)
        .unwrap()
        .write_all_at(bytes, offset)
        .unwrap();
}

pub fn flip_bit(path: &Path, offset: u64) {
    overwrite_bytes(
        path,
        offset,
        &[fs::read(path).unwrap()[offset as usize] ^ 0x10],
    );
}
