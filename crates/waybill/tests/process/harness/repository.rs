//! A backup repository, and the commands that write and read it.

use std::fs;
use std::net::{TcpListener, TcpStream};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

use rustix::process::Signal;
use tempfile::{NamedTempFile, TempDir};

use super::{
    Disk, HttpFilter, Node, Output, assert_contains, build_command, generate_listen_address,
    report_skip, run_command, send_signal, wait_until,
};

/// A process that ends with the test.
pub struct BackgroundProcess(pub Child);

impl BackgroundProcess {
    pub fn send_signal(&self, signal: Signal) {
        send_signal(self.0.id() as i32, signal);
    }

    pub fn wait_for_exit(mut self) -> Option<i32> {
        wait_until("the process exits", || self.0.try_wait().unwrap().is_some());
        self.0.wait().unwrap().code()
    }

    pub fn stop(self) {
        self.send_signal(Signal::TERM);
        assert_eq!(self.wait_for_exit(), Some(0));
    }
}

impl Drop for BackgroundProcess {
    fn drop(&mut self) {
        self.0.kill().unwrap();
        self.0.wait().unwrap();
    }
}

/// A repository in a directory, which a local S3 server may serve.
pub struct Repository {
    /// With its endpoint.
    server: Option<(BackgroundProcess, String)>,
    pub directory: TempDir,
    /// The location on the S3 server.
    pub url: String,
    /// Every command gets it as its key of the repository.
    pub key_file: Option<PathBuf>,
    backup_log: NamedTempFile,
}

impl Repository {
    pub fn create() -> Self {
        let directory = TempDir::new().unwrap();
        Self {
            server: None,
            directory,
            url: "s3://bucket/ledger".to_owned(),
            key_file: None,
            backup_log: NamedTempFile::new().unwrap(),
        }
    }

    /// Returns `None`, and reports the test as skipped, without an `rclone` that can serve S3.
    pub fn serve_over_s3() -> Option<Self> {
        let help = Command::new("rclone")
            .args(["serve", "s3", "--help"])
            .output();
        if !help.is_ok_and(|help| String::from_utf8_lossy(&help.stdout).contains("--auth-key")) {
            report_skip("it needs rclone 1.65 or later");
            return None;
        }
        let mut repository = Self::create();
        fs::create_dir(repository.directory.path().join("bucket")).unwrap();
        let address = TcpListener::bind(generate_listen_address())
            .unwrap()
            .local_addr()
            .unwrap();
        let server = Command::new("rclone")
            .args([
                "serve",
                "s3",
                "--config",
                "",
                "--auth-key",
                "test-key,test-secret",
                "--addr",
            ])
            .arg(address.to_string())
            .arg(repository.directory.path())
            .stderr(Stdio::null())
            .spawn()
            .unwrap();
        repository.server = Some((BackgroundProcess(server), format!("http://{address}")));
        wait_until("the S3 server listens", || {
            TcpStream::connect(address).is_ok()
        });
        Some(repository)
    }

    /// As [`Self::serve_over_s3`], through a filter.
    pub fn serve_through_filter() -> Option<(Self, HttpFilter)> {
        let mut repository = Self::serve_over_s3()?;
        let (_, endpoint) = repository.server.as_mut()?;
        let filter = HttpFilter::start(endpoint.replace("http://", ""));
        *endpoint = filter.url.clone();
        Some((repository, filter))
    }

    /// Returns the option that names a repository in a directory.
    pub fn format_option(&self) -> String {
        format!("--repository {}", self.directory.path().display())
    }

    pub fn build_command(&self, arguments: &str) -> Command {
        let mut command = build_command(arguments);
        command.env_clear().arg("--repository");
        match &self.server {
            Some((_, endpoint)) => command.arg(&self.url).envs([
                ("AWS_ACCESS_KEY_ID", "test-key"),
                ("AWS_SECRET_ACCESS_KEY", "test-secret"),
                ("AWS_ENDPOINT", endpoint),
                ("AWS_ALLOW_HTTP", "true"),
            ]),
            None => command.arg(self.directory.path()),
        };
        let key_file = self.key_file.iter();
        command.envs(key_file.map(|path| ("WAYBILL_ENCRYPTION_KEY_FILE", path)));
        command
    }

    pub fn run_backup(&self, node: &Node, arguments: &str) -> Output {
        let arguments = format!(
            "backup --no-discovery --address {} {arguments}",
            node.address
        );
        run_command(&mut self.build_command(&arguments))
    }

    #[track_caller]
    pub fn back_up(&self, node: &Node, arguments: &str) -> Output {
        self.run_backup(node, arguments).expect_status(0)
    }

    pub fn start_archiving(&self, node: &Node) -> BackgroundProcess {
        self.start_backup(&format!(
            "--continuous --log-interval 10ms --checkpoint-interval 300ms --address {}",
            node.address
        ))
    }

    pub fn start_backup(&self, arguments: &str) -> BackgroundProcess {
        let arguments = format!("backup {arguments}");
        let mut command = self.build_command(&arguments);
        self.backup_log.as_file().set_len(0).unwrap();
        // A killed backup leaves its spool behind.
        command.arg("--spool-dir").arg(self.directory.path());
        BackgroundProcess(
            command
                .stdout(Stdio::null())
                .stderr(self.backup_log.reopen().unwrap())
                .spawn()
                .unwrap(),
        )
    }

    /// Returns the standard error of the last [`Self::start_backup`].
    pub fn read_backup_log(&self) -> String {
        fs::read_to_string(&self.backup_log).unwrap()
    }

    /// Returns the first and last LSN of each restorable range.
    pub fn list_ranges(&self) -> Vec<(u64, u64)> {
        let output = run_command(&mut self.build_command("restore --list"));
        let parse_range = |line: &str| {
            let words: Vec<_> = line.split([' ', ',']).collect();
            (words[1].parse().unwrap(), words[3].parse().unwrap())
        };
        output.stdout.lines().map(parse_range).collect()
    }

    pub fn wait_for_lsn(&self, lsn: u64) {
        wait_until("the LSN is archived", || {
            (self.list_ranges().last()).is_some_and(|range| range.1 >= lsn)
        });
    }

    pub fn run_restore(&self, arguments: &str) -> (Output, Node) {
        let node = Node::new(Disk::create_plain(), "");
        let mut command = self.build_command(&format!(
            "restore {arguments} --data-dir {}",
            node.disk.get_data_directory().display()
        ));
        (run_command(&mut command), node)
    }

    #[track_caller]
    pub fn restore(&self, arguments: &str) -> Node {
        let (output, mut node) = self.run_restore(arguments);
        output.expect_status(0);
        node.start();
        node
    }

    #[track_caller]
    pub fn assert_restores(&self, (lsn, digest): &(u64, String)) {
        assert_eq!(
            self.restore(&format!("--lsn {lsn}")).connect().get_digest(),
            *digest
        );
    }

    #[track_caller]
    pub fn assert_restores_end_of(&self, node: &Node) {
        let digest = self.restore("").connect().get_digest();
        assert_eq!(digest, node.connect().get_digest());
    }

    #[track_caller]
    pub fn assert_refuses(&self, arguments: &str, status: i32, message: &str) {
        let (output, mut node) = self.run_restore(arguments);
        assert_contains(&output.expect_status(status).stderr, message);
        assert!(
            node.disk.list_files("wal", "").is_empty()
                && node.disk.list_files("store", "").is_empty()
        );
        node.spawn();
        assert_eq!(node.wait_for_exit(), Some(1));
        assert_contains(&node.read_stderr(), "holds no database");
    }

    pub fn list_objects(&self, prefix: &str) -> Vec<PathBuf> {
        let entries = fs::read_dir(self.directory.path().join(prefix)).unwrap();
        let mut paths: Vec<_> = entries.map(|entry| entry.unwrap().path()).collect();
        paths.sort();
        paths
    }
}
