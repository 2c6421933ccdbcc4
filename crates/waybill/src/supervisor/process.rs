//! One `waybill serve` process.

use std::ffi::OsString;
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::path::PathBuf;
use std::process::{ExitStatus, Stdio};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use rustix::process::{Pid, Signal, getpid, getppid, kill_process};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};
use waybill_replication::read_database_id;
use waybill_server::ServeOptions;
use waybill_vfs::{OsFileSystem, SharedFileSystem};

use crate::exit_status::CORRUPTION;
use crate::{commands, settings};

const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(30);
const LOG_TAIL_BYTES: u64 = 4096;
/// Settings that describe a single node, so the nodes of a cluster must not inherit them.
const NODE_VARIABLES: [&str; 5] = [
    "WAYBILL_ADVERTISE",
    "WAYBILL_BOOTSTRAP",
    "WAYBILL_FOLLOW",
    "WAYBILL_HTTP_LISTEN",
    "WAYBILL_PEERS",
];

/// A node exited before it listened.
#[derive(Debug, thiserror::Error)]
#[error("{name} did not start ({status}): {last_log_line}")]
pub struct EarlyExit {
    name: String,
    status: ExitStatus,
    last_log_line: String,
}

impl EarlyExit {
    pub fn is_corruption(&self) -> bool {
        reports_corruption(self.status)
    }
}

pub fn reports_corruption(status: ExitStatus) -> bool {
    status.code() == Some(CORRUPTION.into())
}

/// How to start one node.
pub struct NodeCommand {
    pub name: String,
    pub data_directory: PathBuf,
    pub listen_address: String,
    pub arguments: Vec<OsString>,
    pub inherits_settings: bool,
    /// The node to follow if the directory holds no database. Set for the first node of a cluster
    /// that can elect its successor, once the others listen.
    pub seed_address: Arc<OnceLock<String>>,
}

impl NodeCommand {
    pub fn get_log_path(&self) -> PathBuf {
        self.data_directory.with_extension("log")
    }

    fn list_arguments(&self) -> impl Iterator<Item = OsString> {
        let leading = ["serve", "--listen", &self.listen_address, "--data-dir"];
        (leading.into_iter().map(OsString::from))
            .chain([self.data_directory.clone().into()])
            .chain(self.arguments.clone())
            .chain(self.find_seed_argument())
    }

    fn find_seed_argument(&self) -> Option<OsString> {
        let address = self.seed_address.get()?;
        let file_system: SharedFileSystem = Arc::new(OsFileSystem);
        (read_database_id(&file_system, &self.data_directory).is_err())
            .then(|| format!("--follow={address}").into())
    }

    fn inherits_variable(&self, name: &str) -> bool {
        !name.starts_with("WAYBILL_") || self.inherits_settings && !NODE_VARIABLES.contains(&name)
    }

    /// Returns the settings that result from the arguments, the environment and the TOML file.
    pub fn parse_options(&self) -> Result<ServeOptions> {
        let arguments = std::iter::once("waybill".into()).chain(self.list_arguments());
        let options = settings::parse_options(arguments.collect()).map_err(|error| {
            let text = error.to_string();
            let cause = text.trim_start_matches("error: ").lines().next();
            anyhow!("{} cannot start: {}", self.name, cause.unwrap_or_default())
        })?;
        match options.command {
            commands::Command::Serve(options) => Ok(*options),
            _ => unreachable!("the subcommand is serve"),
        }
    }

    /// Starts the process, which is killed if the calling thread ends or the `Child` is dropped.
    pub fn spawn_process(&self) -> Result<Child> {
        let log_path = self.get_log_path();
        let log = File::options().create(true).append(true).open(&log_path);
        let log = log.with_context(|| format!("cannot open {}", log_path.display()))?;
        // Unlike the path of the executable, this link survives a rebuild or an upgrade.
        let mut command = Command::new("/proc/self/exe");
        command
            .arg0("waybill")
            .args(self.list_arguments())
            .stdin(Stdio::null())
            .stdout(Stdio::piped())
            .stderr(log)
            // Ctrl-C must reach only the supervisor, which would otherwise restart the node.
            .process_group(0)
            .kill_on_drop(true);
        for (variable, _) in std::env::vars_os() {
            if !self.inherits_variable(&variable.to_string_lossy()) {
                command.env_remove(variable);
            }
        }
        let supervisor = getpid();
        // SAFETY: the closure only makes system calls, and neither allocates nor takes a lock.
        unsafe { command.pre_exec(move || bind_to_parent(supervisor)) };
        (command.spawn()).with_context(|| format!("cannot start {}", self.name))
    }

    /// Returns the address on which `child` listens, or an [`EarlyExit`].
    pub async fn wait_until_listening(&self, child: &mut Child) -> Result<String> {
        let output = child.stdout.as_mut().context("stdout is not piped")?;
        let mut lines = BufReader::new(output).lines();
        while let Some(line) = lines.next_line().await? {
            if let Some(address) = line.strip_prefix("listening on ") {
                return Ok(address.to_owned());
            }
        }
        let error = EarlyExit {
            name: self.name.clone(),
            status: child.wait().await?,
            last_log_line: self.read_last_log_line(),
        };
        Err(error.into())
    }

    /// Returns the line that states why a node exited.
    pub fn read_last_log_line(&self) -> String {
        let read_tail = || -> io::Result<Vec<u8>> {
            let mut file = File::open(self.get_log_path())?;
            let offset = file.metadata()?.len().saturating_sub(LOG_TAIL_BYTES);
            file.seek(SeekFrom::Start(offset))?;
            let mut tail = Vec::new();
            file.take(LOG_TAIL_BYTES).read_to_end(&mut tail)?;
            Ok(tail)
        };
        let tail = read_tail().unwrap_or_default();
        let tail = String::from_utf8_lossy(&tail);
        let line = tail.lines().next_back().unwrap_or_default();
        line.trim_start_matches("error: ").to_owned()
    }
}

/// Makes the kernel kill this process when `parent` dies, even by SIGKILL.
fn bind_to_parent(parent: Pid) -> io::Result<()> {
    rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
    if getppid() != Some(parent) {
        // The parent died before the call above.
        return Err(io::ErrorKind::NotFound.into());
    }
    Ok(())
}

/// Asks `child` to shut down without a hand-over, because all nodes stop, and kills it if it does not.
pub async fn stop_process(child: &mut Child) -> io::Result<ExitStatus> {
    // `id` is `None` once the child has been reaped, so a reused pid is never signalled.
    if let Some(pid) = child.id().and_then(|id| Pid::from_raw(id as i32)) {
        kill_process(pid, Signal::INT)?;
    }
    if (tokio::time::timeout(SHUTDOWN_TIMEOUT, child.wait()).await).is_err() {
        child.start_kill()?;
    }
    child.wait().await
}
