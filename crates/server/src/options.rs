//! The settings of `waybill serve`.

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use rustix::process::{Resource, getrlimit};
use waybill_engine::DatabaseOptions;
use waybill_net::{Connector, parse_address};
use waybill_replication::{NodeOptions, ReplicationTimings};

use crate::{HttpOptions, SecurityOptions};

/// A busy node exceeds a lower limit; see `journal/scaling.md`.
const MIN_MEMORY_LIMIT_BYTES: u64 = 512 << 20;
const MIN_TEST_MEMORY_LIMIT_BYTES: u64 = 16 << 20;
/// Enough for 8 TB.
const MAX_OPEN_TABLE_FILE_COUNT: u64 = 65_536;
/// For log segments, peers, HTTP clients, and the files that are being written or copied.
const OTHER_DESCRIPTOR_COUNT: u64 = 2048;
/// Five heartbeats.
const MIN_ELECTION_TIMEOUT: Duration = Duration::from_millis(250);

/// Runs the primary, or a follower with `--follow`.
#[derive(Clone, Debug, clap::Args)]
pub struct ServeOptions {
    /// Directory that holds all files of the node
    #[arg(long, value_name = "DIR")]
    pub data_dir: PathBuf,
    /// Address for clients and replication
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address, default_value = "127.0.0.1:7400")]
    pub listen: String,
    /// Address at which others reach this node [default: the listen address]
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
    pub advertise: Option<String>,
    /// Run as a follower of this primary or follower
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
    pub follow: Option<String>,
    /// Acknowledge a commit only once this many followers have synced it, and fail over
    /// automatically. Logged when this node starts as the primary [default: the logged value, or 0]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u8).range(..=15))]
    pub sync_followers: Option<u8>,
    /// Keep this follower from becoming a voter
    #[arg(long, requires = "follow")]
    pub no_vote: bool,
    /// Elect a new primary after this long without one that can commit
    #[arg(long, value_name = "DURATION", default_value = "750ms", value_parser = parse_election_timeout)]
    pub election_timeout: Duration,
    /// Let a restarted follower serve reads before it has caught up
    #[arg(long, requires = "follow")]
    pub allow_stale_reads: bool,
    /// Start a primary from a copied directory although a known follower is unreachable
    #[arg(long, conflicts_with = "follow")]
    pub trust_copied_directory: bool,
    /// Memory of the process, without the page cache; at least 512MiB
    #[arg(long, value_name = "SIZE", default_value = "4GiB", value_parser = parse_memory_limit::<MIN_MEMORY_LIMIT_BYTES>)]
    memory_limit: u64,
    /// Replaces `--memory-limit` with one that need not be kept, so that tests reach spills,
    /// flushes and full buffers with little data
    #[arg(long, hide = true, value_name = "SIZE", value_parser = parse_memory_limit::<MIN_TEST_MEMORY_LIMIT_BYTES>)]
    test_memory_limit: Option<u64>,
    /// Log kept for followers, beyond what recovery needs [default: 4GiB, but 256MiB on a follower
    /// whose log nobody reads]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    pub log_retention: Option<u64>,
    /// Maximum log between two checkpoints [default: 256MiB, but up to 640MiB on an asynchronous
    /// follower]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    pub checkpoint_interval: Option<u64>,
    /// Refuse writes while the disk has less free space than this
    #[arg(long, value_name = "SIZE", default_value = "512MiB", value_parser = parse_size)]
    pub disk_reserve: u64,
    /// Primary uptime for which a commit id is remembered
    #[arg(long, value_name = "DURATION", default_value = "10m", value_parser = humantime::parse_duration)]
    pub commit_id_retention: Duration,
    /// Abort an import after this long without a part
    #[arg(long, value_name = "DURATION", default_value = "60s", value_parser = humantime::parse_duration)]
    pub import_timeout: Duration,
    /// Abort an import once the log has grown by this much since it began
    #[arg(long, value_name = "SIZE", default_value = "32GiB", value_parser = parse_size)]
    pub import_log_limit: u64,
    /// Close a snapshot after this long without a read
    #[arg(long, value_name = "DURATION", default_value = "60s", value_parser = humantime::parse_duration)]
    pub snapshot_timeout: Duration,
    /// Pause between two verifications of all stored files
    #[arg(long, value_name = "DURATION", default_value = "10m", value_parser = humantime::parse_duration)]
    pub scrub_interval: Duration,
    /// Maximum number of client connections
    #[arg(long, value_name = "COUNT", default_value_t = 10_000)]
    pub max_connections: usize,
    /// Threads that serve connections [default: the number of cores, at most 8]
    #[arg(long, value_name = "COUNT")]
    pub io_threads: Option<NonZeroUsize>,
    /// TLS and passwords
    #[command(flatten)]
    pub security: SecurityOptions,
    /// The HTTP listener
    #[command(flatten)]
    pub http: HttpOptions,
}

impl ServeOptions {
    pub(crate) fn get_node_options(
        &self,
        bound_address: SocketAddr,
        connector: Connector,
    ) -> NodeOptions {
        NodeOptions {
            data_directory: self.data_dir.clone(),
            advertise_address: self
                .advertise
                .clone()
                .unwrap_or_else(|| bound_address.to_string()),
            follow: self.follow.clone(),
            sync_follower_count: self.sync_followers.map(usize::from),
            declines_vote: self.no_vote,
            allow_stale_reads: self.allow_stale_reads,
            trust_copied_directory: self.trust_copied_directory,
            connector,
            database: self.get_database_options(),
            timings: ReplicationTimings {
                election_timeout: self.election_timeout,
                ..ReplicationTimings::default()
            },
        }
    }

    pub(crate) fn get_database_options(&self) -> DatabaseOptions {
        let defaults = DatabaseOptions::default();
        DatabaseOptions {
            memory_limit_bytes: self.get_memory_limit_bytes(),
            descriptor_limit: (self.count_spare_descriptors())
                .clamp(defaults.descriptor_limit, MAX_OPEN_TABLE_FILE_COUNT),
            log_retention_bytes: self.log_retention.unwrap_or(defaults.log_retention_bytes),
            leaf_log_retention_bytes: self
                .log_retention
                .unwrap_or(defaults.leaf_log_retention_bytes),
            checkpoint_interval_bytes: self
                .checkpoint_interval
                .unwrap_or(defaults.checkpoint_interval_bytes),
            follower_checkpoint_scale: self
                .checkpoint_interval
                .map_or(defaults.follower_checkpoint_scale, |_| 1.0),
            disk_reserve_bytes: self.disk_reserve,
            commit_id_retention: self.commit_id_retention,
            import_timeout: self.import_timeout,
            import_log_limit_bytes: self.import_log_limit,
            scrub_interval: self.scrub_interval,
            ..defaults
        }
    }

    /// Returns how many descriptors of the process are left for table files.
    fn count_spare_descriptors(&self) -> u64 {
        let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        (limit.saturating_sub(self.max_connections as u64)).saturating_sub(OTHER_DESCRIPTOR_COUNT)
    }

    pub(crate) fn get_memory_limit_bytes(&self) -> u64 {
        self.test_memory_limit.unwrap_or(self.memory_limit)
    }

    pub(crate) fn get_io_thread_count(&self) -> usize {
        let get_default = || {
            std::thread::available_parallelism()
                .map_or(1, usize::from)
                .min(8)
        };
        self.io_threads.map_or_else(get_default, usize::from)
    }
}

fn parse_size(text: &str) -> Result<u64, String> {
    parse_size::parse_size(text).map_err(|error| format!("{error}; expected a size such as 512MiB"))
}

fn parse_election_timeout(text: &str) -> Result<Duration, String> {
    let timeout = humantime::parse_duration(text).map_err(|error| error.to_string())?;
    match (MIN_ELECTION_TIMEOUT..=Duration::from_secs(3600)).contains(&timeout) {
        true => Ok(timeout),
        false => Err(format!("expected {MIN_ELECTION_TIMEOUT:?} to 1h")),
    }
}

fn parse_memory_limit<const MIN_BYTES: u64>(text: &str) -> Result<u64, String> {
    let size_bytes = parse_size(text)?;
    match size_bytes >= MIN_BYTES {
        true => Ok(size_bytes),
        false => Err(format!("expected at least {}MiB", MIN_BYTES >> 20)),
    }
}
