//! Keeps one node running: restarts it whenever it exits, unless it reported corruption.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Result;
use tokio::process::Child;
use tokio::sync::{mpsc, watch};
use tokio::time::sleep;
use tracing::{error, info, warn};

use super::process::{NodeCommand, reports_corruption, stop_process};

const MIN_RESTART_DELAY: Duration = Duration::from_millis(50);
/// The delay doubles up to this value while a node keeps exiting sooner than this.
const MAX_RESTART_DELAY: Duration = Duration::from_secs(5);

/// Asks the supervising task to send SIGKILL. Closing the channel asks it to stop the node.
struct KillRequest;

pub struct SupervisedNode {
    pub name: String,
    pub address: String,
    pub log_path: PathBuf,
    kill_requests: mpsc::Sender<KillRequest>,
    /// The pid of the newest process. The channel is closed when supervision has ended.
    pid: watch::Receiver<Option<u32>>,
    /// Returns whether the node halted on corruption.
    task: tokio::task::JoinHandle<bool>,
}

impl SupervisedNode {
    /// Returns once the node listens. A node that exits before then is not restarted.
    pub async fn start(mut command: NodeCommand) -> Result<Self> {
        let mut child = command.spawn_process()?;
        (command.arguments).retain(|argument| argument != super::FIRST_START_FLAG);
        // A restart must use the same port, also if the first process chose a free one.
        command.listen_address = command.wait_until_listening(&mut child).await?;
        let (kill_requests, request_receiver) = mpsc::channel(1);
        let (pid_sender, pid) = watch::channel(child.id());
        Ok(Self {
            name: command.name.clone(),
            address: command.listen_address.clone(),
            log_path: command.get_log_path(),
            kill_requests,
            pid,
            task: tokio::spawn(supervise_node(command, child, request_receiver, pid_sender)),
        })
    }

    pub fn get_pid(&self) -> Option<u32> {
        self.pid.borrow().filter(|_| !self.has_halted())
    }

    pub fn has_halted(&self) -> bool {
        self.kill_requests.is_closed()
    }

    pub async fn wait_until_halted(&self) {
        self.kill_requests.closed().await;
    }

    /// Sends SIGKILL to the node, and returns once a new process has been started.
    pub async fn kill_and_restart(&self) -> Result<()> {
        let mut pid = self.pid.clone();
        pid.mark_unchanged();
        self.kill_requests.send(KillRequest).await?;
        Ok(pid.changed().await?)
    }

    /// Stops the node and waits for its exit. Returns whether it halted on corruption.
    pub async fn stop(self) -> bool {
        drop(self.kill_requests);
        self.task.await.unwrap_or(false)
    }
}

async fn supervise_node(
    command: NodeCommand,
    mut child: Child,
    mut kill_requests: mpsc::Receiver<KillRequest>,
    pid: watch::Sender<Option<u32>>,
) -> bool {
    let node = &command.name;
    let mut restart_delay = MIN_RESTART_DELAY;
    loop {
        let start = Instant::now();
        let status = tokio::select! {
            status = child.wait() => status.inspect(|status| warn!(node, %status, "node exited")),
            request = kill_requests.recv() => match request {
                Some(KillRequest) => child.kill().await.and(child.wait().await),
                None => return stop_process(&mut child).await.is_ok_and(reports_corruption),
            },
        };
        if status.is_ok_and(reports_corruption) {
            let cause = command.read_last_log_line();
            error!(
                node,
                cause, "node halted on corruption and is not restarted"
            );
            return true;
        }
        if start.elapsed() > MAX_RESTART_DELAY {
            restart_delay = MIN_RESTART_DELAY;
        }
        child = loop {
            tokio::select! {
                () = sleep(restart_delay) => {}
                None = kill_requests.recv() => return false,
            }
            restart_delay = (2 * restart_delay).min(MAX_RESTART_DELAY);
            match command.spawn_process() {
                Ok(child) => break child,
                Err(error) => error!(node, error = format!("{error:#}"), "cannot restart node"),
            }
        };
        info!(node, pid = child.id(), "node restarted");
        pid.send_replace(child.id());
    }
}
