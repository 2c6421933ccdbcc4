//! A `waybill serve` process and its disk.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use rustix::process::Signal;
use waybill_faultfs::{FaultFileSystem, Survival};
use waybill_testkit::Process;

use super::{
    Connection, Disk, DumpedFrame, assert_contains, build_command, check_repeatedly, dump_frames,
    generate_listen_address, run_in_directory, send_signal, wait_until,
};

/// Keeps a primary from waiting for followers, however many it has.
pub const ASYNCHRONOUS: &str = "--sync-followers 0";

pub struct Node {
    process: Option<Process>,
    pub address: String,
    /// The URL of the status page, if the node has one.
    pub http_url: String,
    /// Further space-separated arguments of the next start.
    pub arguments: String,
    /// The limit on open files of the next start.
    pub descriptor_limit: Option<u64>,
    /// Further environment variables of the next start.
    pub environment: Vec<(&'static str, std::path::PathBuf)>,
    pub disk: Disk,
    is_first_start: bool,
}

impl Node {
    /// Starts a new primary with the table `t (n INT, s TEXT)`.
    pub fn create_primary(arguments: &str) -> Self {
        Self::create_primary_on(Disk::create_plain(), arguments)
    }

    /// As [`Self::create_primary`], on a disk that injects faults. See [`Disk::mount_faulty`].
    pub fn create_faulty_primary(arguments: &str) -> Option<Self> {
        Some(Self::create_primary_on(Disk::mount_faulty()?, arguments))
    }

    fn create_primary_on(disk: Disk, arguments: &str) -> Self {
        let mut node = Self::new(disk, arguments);
        node.create_database();
        node.start_with_table()
    }

    /// As [`Self::create_primary`], with the gap before the first LSN that follows `waybill init`.
    pub fn create_primary_with_gap(arguments: &str) -> Self {
        let node = Self::new(Disk::create_plain(), arguments);
        run_in_directory("init", &node.disk.get_data_directory()).expect_status(0);
        node.start_with_table()
    }

    fn start_with_table(mut self) -> Self {
        self.start();
        self.connect()
            .execute_for_number("TABLE.CREATE t n INT s TEXT");
        self
    }

    /// Creates a database as `waybill cluster` does, so that the next start begins at LSN 1.
    pub fn create_database(&mut self) {
        run_in_directory("init", &self.disk.get_data_directory()).expect_status(0);
        self.is_first_start = true;
    }

    /// Starts an empty follower, and waits until it serves and, if it can, votes.
    pub fn create_follower(upstream_address: &str) -> Self {
        Self::create_follower_on(Disk::create_plain(), upstream_address, "")
    }

    pub fn create_follower_on(disk: Disk, upstream_address: &str, arguments: &str) -> Self {
        let mut node = Self::new(disk, &format!("--follow {upstream_address} {arguments}"));
        node.start();
        let upstream_role = Connection::connect(upstream_address).get_info("role");
        if upstream_role == "primary" && !arguments.contains("--no-vote") {
            node.wait_for_enrollment();
        }
        node
    }

    /// Waits until this follower of a primary is a voter, or the voters are complete, and k has
    /// risen if it will. On a slow machine it serves earlier, and a membership frame would take an
    /// LSN during the test.
    #[track_caller]
    fn wait_for_enrollment(&self) {
        let mut connection = self.connect();
        let voter_suffix = format!(",node_id={}", connection.get_info("node_id"));
        wait_until("the follower is a voter", || {
            let info = connection.execute("INFO");
            let mut voters = info
                .lines()
                .filter(|line| line.starts_with("voter") && line.contains("node_id="));
            let voter_count = voters.clone().count();
            let has_opt_out = info.contains("sync_opt_out:1");
            let expects_rise =
                voter_count >= 3 && !has_opt_out && info.contains("sync_followers:0");
            let max_voter_count = if has_opt_out { 5 } else { 3 };
            !expects_rise
                && info.contains("voter_change_pending:0")
                && (voter_count >= max_voter_count
                    || voters.any(|line| line.contains(&voter_suffix)))
        });
    }

    /// Returns a stopped node.
    pub fn new(disk: Disk, arguments: &str) -> Self {
        Self {
            process: None,
            address: generate_listen_address(),
            http_url: String::new(),
            arguments: arguments.to_owned(),
            environment: Vec::new(),
            descriptor_limit: None,
            is_first_start: false,
            disk,
        }
    }

    /// Starts the process, and waits until it listens or has exited.
    pub fn spawn(&mut self) {
        self.spawn_without_waiting();
        let process = self.process.as_mut().unwrap();
        for line in BufReader::new(process.take_stdout().unwrap()).lines() {
            let line = line.unwrap();
            if let Some(url) = line.strip_prefix("status page at ") {
                self.http_url = url.into();
            } else if let Some(address) = line.strip_prefix("listening on ") {
                self.address = address.into();
                break;
            }
        }
    }

    pub fn spawn_without_waiting(&mut self) {
        assert!(self.process.is_none(), "the node is running");
        let arguments = format!(
            "serve --io-threads 2 --listen {} {}",
            self.address, self.arguments
        );
        let mut command = build_command(&arguments);
        if let Some(limit) = self.descriptor_limit {
            let program = command.get_program().to_owned();
            command = Command::new("prlimit");
            command.arg(format!("--nofile={limit}")).arg(program);
            command.args(arguments.split_whitespace());
        }
        command
            .envs(self.environment.clone())
            .args(std::mem::take(&mut self.is_first_start).then_some("--first-start"))
            .arg("--data-dir")
            .arg(self.disk.get_data_directory())
            .stdout(Stdio::piped())
            .stderr(fs::File::create(self.disk.get_stderr_path()).unwrap());
        self.process = Some(Process::spawn(&mut command).unwrap());
    }

    /// Starts the process, and waits until it serves.
    #[track_caller]
    pub fn start(&mut self) {
        self.spawn();
        self.wait_for_info("state", "serving");
    }

    /// Starts a copied primary that no follower can confirm. Asserts that it waits, and then passes
    /// `--trust-copied-directory` for one start.
    #[track_caller]
    pub fn start_unconfirmed_copy(&mut self) {
        const FLAG: &str = "--trust-copied-directory";
        self.spawn();
        wait_until("the copy waits for the flag or for its followers", || {
            let info = self.connect().execute("INFO");
            info.contains(FLAG) || info.contains("wait_reason:voters")
        });
        check_repeatedly(|| assert_contains(&self.connect().execute("TABLE.LIST"), "LOADING"));
        self.kill();
        let arguments = self.arguments.clone();
        self.arguments = format!("{arguments} {FLAG}");
        self.start();
        self.arguments = arguments;
    }

    /// Sends SIGKILL. Unsynced writes stay readable and unsynced, and injected faults end.
    pub fn kill(&mut self) {
        self.kill_and_remount(FaultFileSystem::simulate_kill);
    }

    /// Kills the process, and keeps only the unsynced changes that `survival` selects.
    pub fn cut_power(&mut self, survival: Survival) {
        assert!(self.disk.is_faulty(), "a plain directory cannot lose power");
        self.kill_and_remount(|file_system| file_system.simulate_power_loss_with(survival));
    }

    fn kill_and_remount(&mut self, crash: impl FnOnce(&FaultFileSystem) -> FaultFileSystem) {
        if let Some(process) = &mut self.process {
            process.send_signal(Signal::KILL).unwrap();
        }
        // A process in a held sync exits only once the crash has failed that sync.
        self.disk.device.remount(crash).unwrap();
        self.process = None;
    }

    pub fn has_exited(&mut self) -> bool {
        let process = self.process.as_mut().unwrap();
        process.get_exit_status().unwrap().is_some()
    }

    /// Waits until the process exits by itself, and returns its exit status.
    #[track_caller]
    pub fn wait_for_exit(&mut self) -> Option<i32> {
        wait_until("the node exits", || self.has_exited());
        self.process.take().unwrap().wait_for_exit().unwrap().code()
    }

    pub fn send_signal(&self, signal: Signal) {
        send_signal(self.get_pid(), signal);
    }

    fn get_pid(&self) -> i32 {
        self.process.as_ref().expect("the node is running").get_id() as i32
    }

    pub fn count_threads(&self, name: &str) -> usize {
        let tasks = fs::read_dir(format!("/proc/{}/task", self.get_pid())).unwrap();
        let names =
            tasks.filter_map(|task| fs::read_to_string(task.ok()?.path().join("comm")).ok());
        names.filter(|text| text.trim_end() == name).count()
    }

    /// Returns the highest resident memory since the last start.
    pub fn get_peak_memory_bytes(&self) -> u64 {
        let process = self.process.as_ref().expect("the node is running");
        process.get_peak_memory_bytes().unwrap()
    }

    pub fn connect(&self) -> Connection {
        Connection::connect(&self.address)
    }

    /// Waits until the `INFO` field `name` contains `expected`.
    #[track_caller]
    pub fn wait_for_info(&self, name: &str, expected: &str) {
        let mut connection = self.connect();
        wait_until(&format!("{name} contains {expected:?}"), || {
            connection.get_info(name).contains(expected)
        });
    }

    /// A node writes its standard error on another thread, so a line can follow its effect.
    #[track_caller]
    pub fn wait_for_log_line(&self, expected: &str) {
        wait_until(&format!("the node logs {expected:?}"), || {
            self.read_stderr().contains(expected)
        });
    }

    /// Returns the standard error of the last start.
    pub fn read_stderr(&self) -> String {
        fs::read_to_string(self.disk.get_stderr_path()).unwrap_or_default()
    }

    pub fn dump_frames(&self) -> Vec<DumpedFrame> {
        dump_frames(&self.disk.get_data_directory())
    }

    /// Waits until this node has applied all that `upstream` has, and compares their digests.
    #[track_caller]
    pub fn assert_same_data(&self, upstream: &Node) {
        let (mut connection, mut upstream) = (self.connect(), upstream.connect());
        let lsn = upstream.get_info_number("applied_lsn");
        wait_until("the follower catches up", || {
            connection.get_info_number("applied_lsn") >= lsn
                && connection.get_info("state") == "serving"
        });
        assert_eq!(connection.get_digest(), upstream.get_digest());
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
