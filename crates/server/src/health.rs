//! Judges a node, and the cluster as far as the node sees it. `INFO`, `waybill status`, the status
//! page and the metrics all report this one judgement.

use std::time::Duration;

use waybill_engine::MemoryPlan;
use waybill_replication::{NodeStatus, Peer, Role, State, StreamState, UNKNOWN_LAG};
use waybill_vfs::{FileSystem, OsFileSystem};

use crate::context::ServerContext;

/// A primary counts as blocked once it has answered none of its pending writes for this long.
const MAX_WRITE_STALL: Duration = Duration::from_secs(5);
/// One fault can damage two files.
const MIN_FAILING_DISK_FILE_COUNT: u64 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Severity {
    Ok,
    /// Requests are served, but an operator should act.
    Degraded,
    /// The node cannot do the job of its role.
    Failing,
}

impl Severity {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Ok => "ok",
            Self::Degraded => "degraded",
            Self::Failing => "failing",
        }
    }
}

#[derive(Default)]
pub struct Health {
    /// The most severe first.
    pub problems: Vec<(Severity, String)>,
    /// Why a primary cannot commit. Unlike `problems`, it holds no address or path.
    pub write_failure: Option<&'static str>,
}

impl Health {
    pub fn assess(context: &ServerContext, status: &NodeStatus) -> Self {
        let mut health = Self::default();
        health.assess_damage(context);
        health.assess_service(context, status);
        health.assess_followers(status);
        health.assess_storage(context, status);
        if status.role == Role::Primary {
            health.assess_writes(context);
        }
        health.assess_resources(context);
        health.assess_certificate(context, status);
        health
            .problems
            .sort_by_key(|(severity, _)| std::cmp::Reverse(*severity));
        health
    }

    pub fn get_severity(&self) -> Severity {
        self.problems.first().map_or(Severity::Ok, |first| first.0)
    }

    fn add_problem(&mut self, severity: Severity, reason: impl AsRef<str>) {
        let reason = reason.as_ref().replace(char::is_control, " ");
        self.problems.push((severity, reason));
    }

    fn assess_damage(&mut self, context: &ServerContext) {
        let Some(database) = context.node.get_database() else {
            return;
        };
        if let Some(error) = database.get_corruption() {
            let mut reason = format!("stored data is damaged: {error}");
            if let Some(failure) = &*context.repair_failure.lock() {
                reason = format!("{reason}; its repair has failed so far: {failure}");
            }
            self.add_problem(Severity::Failing, reason);
        }
        let file_count = database.get_repair_statistics().recent_file_count;
        if file_count >= MIN_FAILING_DISK_FILE_COUNT {
            let reason = format!(
                "the disk keeps failing: {file_count} table files needed a repair within 24 hours; \
                 replace it, and delete damaged-blocks in the data directory"
            );
            self.add_problem(Severity::Degraded, reason);
        }
    }

    fn assess_service(&mut self, context: &ServerContext, status: &NodeStatus) {
        let max_lag = context.settings.get_options().http.ready_max_lag;
        let problem = if status.state == State::Halted {
            "the node has halted".to_owned()
        } else if status.state != State::Serving {
            "the node is not serving yet".to_owned()
        } else if status.role == Role::Primary {
            return;
        } else if status.lag >= UNKNOWN_LAG {
            "the lag is unknown".to_owned()
        } else if status.lag > max_lag {
            format!("the lag is {:.1?}, above {max_lag:?}", status.lag)
        } else if status.upstream_address.is_none() {
            return self.add_problem(Severity::Degraded, "the node has no upstream");
        } else {
            return;
        };
        let causes = [&status.progress, &status.last_error].into_iter().flatten();
        let reason = causes.fold(problem, |reason, cause| format!("{reason}; {cause}"));
        self.add_problem(Severity::Failing, reason);
    }

    fn assess_followers(&mut self, status: &NodeStatus) {
        for follower in &status.followers {
            if follower.state == StreamState::Stalled {
                let reason = format!(
                    "follower {} has not responded for {:.1?}",
                    follower.peer.address, follower.idle_time
                );
                self.add_problem(Severity::Degraded, reason);
            }
        }
        let (Role::Primary, Some(membership)) = (status.role, &status.membership) else {
            return;
        };
        let mut streaming_count = 0;
        let mut missing_addresses = Vec::new();
        for Peer { node_id, address } in membership.current.list_peers() {
            let mut followers = status.followers.iter();
            match followers.find(|follower| follower.peer.node_id == *node_id) {
                _ if *node_id == status.node_id => {}
                Some(follower) if follower.state == StreamState::Streaming => streaming_count += 1,
                Some(_) => missing_addresses.push(address.as_str()),
                None => {
                    missing_addresses.push(address.as_str());
                    let reason = format!("voter {address} is not connected");
                    self.add_problem(Severity::Degraded, reason);
                }
            }
        }
        let voters = &membership.current;
        // With the primary, they must also be a majority.
        let required_count = match voters.sync_follower_count {
            0 => 0,
            count => count.max(voters.voters.len() / 2),
        };
        if streaming_count < required_count {
            let reason = format!(
                "commits are blocked: {streaming_count} of the {required_count} required synchronous \
                 followers respond; missing: [{}]",
                missing_addresses.join(", ")
            );
            self.add_problem(Severity::Failing, reason);
            self.write_failure = Some("too few synchronous followers respond");
        }
    }

    fn add_write_refusal(&mut self, cause: &'static str) {
        self.add_problem(Severity::Failing, format!("writes are refused: {cause}"));
        self.write_failure = Some(cause);
    }

    fn assess_storage(&mut self, context: &ServerContext, status: &NodeStatus) {
        let (options, database) = (&context.options, context.node.get_database());
        let available_bytes = OsFileSystem.get_available_bytes(&options.data_dir);
        let disk_refusal = (available_bytes.is_ok_and(|bytes| bytes < options.disk_reserve))
            .then_some("the free disk space is below --disk-reserve")
            .or_else(|| database.as_ref()?.get_disk_refusal());
        match (disk_refusal, status.role) {
            (Some(cause), Role::Primary) => self.add_write_refusal(cause),
            (Some(cause), Role::Follower) => self.add_problem(Severity::Degraded, cause),
            (None, _) => {
                if let Some(error) = database.and_then(|database| database.get_background_error()) {
                    let reason = format!("background work is failing: {error}");
                    self.add_problem(Severity::Degraded, reason);
                }
            }
        }
    }

    fn assess_writes(&mut self, context: &ServerContext) {
        if (context.node.get_database()).is_some_and(|database| database.has_required_log_damage())
        {
            let reason = "commits are blocked until a checkpoint is past the damaged log";
            self.add_problem(Severity::Failing, reason);
        }
        let stall_duration = context.write_stall.get_duration();
        if stall_duration > MAX_WRITE_STALL {
            let reason =
                format!("commits are blocked: no write was answered for {stall_duration:.1?}");
            self.add_problem(Severity::Failing, reason);
            self.write_failure = Some("commits are blocked");
        }
        if let Some(cause) = context.get_abandoned_write_refusal() {
            self.add_write_refusal(cause);
        }
    }

    fn assess_certificate(&mut self, context: &ServerContext, status: &NodeStatus) {
        let Some(certificate) = context.get_security().certificate.clone() else {
            return;
        };
        self.problems.extend(certificate.find_date_problem());
        // The clients of a single node may trust other authorities, and use another name.
        let has_peers = status.role != Role::Primary
            || !status.followers.is_empty()
            || context.options.security.tls_ca.is_some();
        if has_peers
            && let Some(reason) = certificate.find_trust_problem(context.get_advertised_address())
        {
            self.add_problem(Severity::Degraded, reason);
        }
    }

    fn assess_resources(&mut self, context: &ServerContext) {
        if let Some(database) = context.node.get_database()
            && let Some(index_bytes) = database.get_store_statistics().unpinnable_index_bytes
        {
            let reason = format!(
                "the indexes and filters of the table files do not fit in memory, which multiplies \
                 the disk reads; raise --memory-limit to {}MiB",
                MemoryPlan::choose_limit_for_index(index_bytes).div_ceil(1 << 20)
            );
            self.add_problem(Severity::Degraded, reason);
        }
        if context.read_admission.is_overloaded() {
            let reason = "the disk is overloaded: some cold reads are refused";
            self.add_problem(Severity::Degraded, reason);
        }
        let max_connections = context.limits.descriptors.client_count;
        if context.clients.get_count() >= max_connections {
            let reason = format!("the limit of {max_connections} connections is reached");
            self.add_problem(Severity::Degraded, reason);
        }
    }
}
