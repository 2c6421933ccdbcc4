//! One `waybill serve` process with its disk.

use std::fs::{self, OpenOptions};
use std::io::Write;
use std::net::SocketAddr;
use std::os::unix::process::ExitStatusExt;
use std::path::PathBuf;
use std::process::{Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;
use waybill_faultfs::FaultFileSystem;
use waybill_testkit::{Disk, DumpedFrame, Process, Proxy, visit_frames};

use crate::connection::{Info, wait_until};
use crate::load::RECOVERY_TIMEOUT;

pub const CORRUPTION_STATUS: i32 = 3;
const PANIC_STATUS: i32 = 101;
/// The lowest `--memory-limit`. It also bounds a node with a lower `--test-memory-limit`.
const MIN_MEMORY_LIMIT_BYTES: u64 = 512 << 20;
/// Longer than the default election timeout, after which a running primary drops a follower.
const WAIT_CHECK_DURATION: Duration = Duration::from_secs(1);

pub struct Node {
    /// Declared before `disk`, so that it is killed before the disk is unmounted.
    pub process: Option<Process>,
    pub binary: PathBuf,
    pub address: SocketAddr,
    pub disk: Disk,
    /// In a star, a follower's link to the primary. In a mesh, the node's advertised address.
    pub proxy: Option<Proxy>,
    /// The value of `--follow`.
    pub upstream: Option<String>,
    /// Further arguments of `waybill serve`.
    pub arguments: Vec<String>,
    /// Receives the output of all processes of this node.
    pub output_path: PathBuf,
    /// Whether a fault since the last start permits the process to exit with an ordinary error.
    pub may_exit: bool,
    /// The highest result of `measure_peak_memory` over all processes of this node.
    pub peak_memory_bytes: u64,
    /// The value in the last `INFO` reply to `check_health`.
    pub memory_limit_bytes: u64,
}

impl Node {
    pub fn get_proxy(&self) -> &Proxy {
        self.proxy
            .as_ref()
            .expect("only the primary of a star has no proxy")
    }

    fn create_command(&self, words: &str) -> Command {
        let mut command = Command::new(&self.binary);
        command
            .args(words.split(' '))
            .arg("--data-dir")
            .arg(self.disk.get_data_directory())
            .stdin(Stdio::null());
        command
    }

    pub fn initialize(&self) -> Result<()> {
        let output = self
            .create_command("init")
            .output()
            .with_context(|| format!("cannot run {:?}", self.binary))?;
        ensure!(output.status.success(), "waybill init failed: {output:?}");
        Ok(())
    }

    /// Adds a line to the node's output, to order a fault among the node's own messages.
    pub fn write_note(&self, note: &str) -> Result<fs::File> {
        let mut output = OpenOptions::new()
            .create(true)
            .append(true)
            .open(&self.output_path)?;
        output.write_all(format!("checker: {note}\n").as_bytes())?;
        Ok(output)
    }

    pub fn start(&mut self) -> Result<()> {
        assert!(
            self.process.is_none(),
            "{} is already running",
            self.address
        );
        let output = self.write_note("start")?;
        let mut command = self.create_command("serve");
        command
            .arg(format!("--listen={}", self.address))
            .args(&self.arguments);
        command.args(
            self.upstream
                .iter()
                .map(|address| format!("--follow={address}")),
        );
        self.process = Some(Process::spawn(
            command.stdout(output.try_clone()?).stderr(output),
        )?);
        self.may_exit = false;
        Ok(())
    }

    pub fn send_signal(&mut self, signal: Signal) -> Result<()> {
        self.measure_peak_memory();
        if let Some(process) = &mut self.process {
            process.send_signal(signal)?;
        }
        Ok(())
    }

    pub fn get_exit_status(&mut self) -> Result<Option<ExitStatus>> {
        Ok(self
            .process
            .as_mut()
            .map(Process::get_exit_status)
            .transpose()?
            .flatten())
    }

    pub fn wait_for_exit(&mut self) -> Result<ExitStatus> {
        wait_until(RECOVERY_TIMEOUT, || Ok(self.get_exit_status()?.is_some()))?;
        let status = self.get_exit_status()?;
        let status = status
            .with_context(|| format!("the process did not exit{}", self.read_last_output()))?;
        self.process = None;
        Ok(status)
    }

    fn check_exit_status(&self, status: ExitStatus) -> Result<()> {
        let is_ordinary_error = !matches!(
            status.code(),
            None | Some(0 | CORRUPTION_STATUS | PANIC_STATUS)
        );
        ensure!(
            self.may_exit && is_ordinary_error,
            "unexpected {status}{}",
            self.read_last_output()
        );
        Ok(())
    }

    /// Kills the process. Fails if it had already exited without a reason.
    pub fn crash(&mut self, loses_power: bool) -> Result<()> {
        self.send_signal(Signal::KILL)?;
        self.disk.remount(if loses_power {
            FaultFileSystem::simulate_power_loss
        } else {
            FaultFileSystem::simulate_kill
        })?;
        match self.wait_for_exit()? {
            status if status.signal() == Some(Signal::KILL.as_raw()) => Ok(()),
            status => self.check_exit_status(status),
        }
    }

    pub fn shut_down(&mut self) -> Result<()> {
        self.send_signal(Signal::TERM)?;
        match self.wait_for_exit()? {
            // The signal can arrive before the process has installed its handler.
            status if status.success() || status.signal() == Some(Signal::TERM.as_raw()) => Ok(()),
            status => self.check_exit_status(status),
        }
    }

    /// Returns whether the node serves. Restarts it if it exited for a permitted reason, and fails
    /// if it exited for any other or has halted.
    pub fn check_health(&mut self) -> Result<bool> {
        if self.get_exit_status()?.is_some() {
            self.crash(false)?;
            self.start()?;
        }
        let Ok(info) = Info::fetch(self.address) else {
            return Ok(false);
        };
        self.memory_limit_bytes = info.get_number("memory_limit_bytes")?;
        ensure!(
            info.get_text("state") != "halted",
            "the node has halted: {info:?}{}",
            self.read_last_output()
        );
        Ok(info.is_serving())
    }

    pub fn wait_until_serving(&mut self) -> Result<Info> {
        let is_serving = wait_until(RECOVERY_TIMEOUT, || self.check_health())?;
        let info = Info::fetch(self.address);
        ensure!(
            is_serving,
            "not serving after {RECOVERY_TIMEOUT:?}: {info:?}{}",
            self.read_last_output()
        );
        info
    }

    /// Fails unless this restarted primary recovers within `timeout`, names the stopped `follower`
    /// in its `wait_nodes`, and then does not serve. Returns the duration of the recovery.
    pub fn check_wait_for_follower(
        &mut self,
        follower: &Node,
        timeout: Duration,
    ) -> Result<Duration> {
        let (start, address) = (Instant::now(), follower.address.to_string());
        let has_recovered = wait_until(timeout, || {
            Ok(self.check_health()?
                || Info::fetch(self.address)
                    .is_ok_and(|info| info.get_text("wait_nodes").contains(&address)))
        })?;
        let duration = start.elapsed();
        ensure!(
            has_recovered && !wait_until(WAIT_CHECK_DURATION, || self.check_health())?,
            "the primary does not wait for the stopped follower at {address}: {:?}{}",
            Info::fetch(self.address),
            self.read_last_output()
        );
        Ok(duration)
    }

    /// Returns the last lines that were written since the last start, each after a line break.
    pub fn read_last_output(&self) -> String {
        let output = fs::read_to_string(&self.output_path).unwrap_or_default();
        let mut lines: Vec<_> = output
            .lines()
            .rev()
            .take_while(|&line| line != "checker: start")
            .take(12)
            .collect();
        lines.reverse();
        format!(
            "; the end of {:?}:\n    {}",
            self.output_path,
            lines.join("\n    ")
        )
    }

    /// Returns the most memory that the process has had resident, or `None` if it has exited.
    pub fn measure_peak_memory(&mut self) -> Option<u64> {
        let is_running = self.get_exit_status().ok()?.is_none();
        let process = self.process.as_ref().filter(|_| is_running)?;
        let bytes = process.get_peak_memory_bytes()?;
        self.peak_memory_bytes = self.peak_memory_bytes.max(bytes);
        Some(bytes)
    }

    /// Fails if any process of this node has had more memory resident than its limit.
    pub fn check_peak_memory(&mut self) -> Result<()> {
        self.measure_peak_memory();
        let limit_bytes = self.memory_limit_bytes.max(MIN_MEMORY_LIMIT_BYTES);
        ensure!(
            self.peak_memory_bytes <= limit_bytes,
            "the node at {} used {} bytes with a memory limit of {limit_bytes}",
            self.address,
            self.peak_memory_bytes
        );
        Ok(())
    }

    /// Calls `visit` for each frame in the log of the stopped node.
    pub fn visit_frames(&self, visit: impl FnMut(DumpedFrame)) -> Result<()> {
        visit_frames(&self.binary, &self.disk.get_data_directory(), visit)
    }
}
