//! The settings of `waybill serve`.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::num::{NonZeroU64, NonZeroUsize};
use std::path::PathBuf;
use std::time::Duration;

use waybill_engine::DatabaseOptions;
use waybill_net::{Connector, parse_address};
use waybill_protocol::limits::MAX_NAME_BYTES;
use waybill_protocol::parse_duration;
use waybill_replication::{MAX_ZONE_BYTES, NodeOptions, ReplicationTimings};

use crate::resources::{MIN_MEMORY_LIMIT_BYTES, ResourceLimits};
use crate::{HttpOptions, SecurityOptions, ServerError};

const MIN_TEST_MEMORY_LIMIT_BYTES: u64 = 16 << 20;
const MAX_MEMORY_LIMIT_BYTES: u64 = 1 << 50;
/// No disk tells a larger size from this one, and a sum of a few cannot overflow.
const MAX_SIZE_BYTES: u64 = 1 << 60;
/// A re-seed then copies at most four times the log that the follower has missed.
const LOG_RETENTION_STORE_FRACTION: f64 = 0.25;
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
    /// Address at which others reach this node. Required with a wildcard --listen [default: the listen address]
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
    pub advertise: Option<String>,
    /// A name that clients can check, to know the database from one node. Give all nodes of a
    /// database the same one, and no other database
    #[arg(long, value_name = "NAME", value_parser = parse_cluster_name)]
    pub cluster_name: Option<String>,
    /// Run as a follower of this primary or follower
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address, group = "upstream")]
    pub follow: Option<String>,
    /// Instead of --follow: without a database, wait for the primary among these nodes and follow it.
    /// The list can be the same on every node
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address, value_delimiter = ',', group = "upstream")]
    pub peers: Vec<String>,
    /// Instead of `waybill init`: create the database if all --peers answer and none was ever used
    #[arg(long, requires = "peers", conflicts_with_all = ["follow", "no_vote"])]
    pub bootstrap: bool,
    /// Acknowledge a commit only once this many followers have synced it, and fail over
    /// automatically. With 0, the primary acknowledges alone. Logged when this node starts as the
    /// primary [default: the logged value, which starts at 0 and becomes 1 with the third node]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u8).range(..=15))]
    pub sync_followers: Option<u8>,
    /// Failure domain of this node, such as a rack or an availability zone. The voters are spread
    /// over zones [default, or if empty: a zone of its own]
    #[arg(long, value_name = "NAME", value_parser = parse_zone)]
    pub zone: Option<String>,
    /// Take a follower's first copy, and the log that its upstream no longer has,
    /// from this backup: a directory, or s3://BUCKET/PREFIX
    #[arg(long, value_name = "LOCATION")]
    pub repository: Option<String>,
    /// The key of --repository, if that is encrypted. The node's own files are not
    #[arg(long, value_name = "FILE", requires = "repository")]
    pub encryption_key_file: Option<PathBuf>,
    /// Keep this follower from becoming a voter
    #[arg(long, requires = "upstream")]
    pub no_vote: bool,
    /// Elect a new primary after this long without one that can commit, or 2/5 of it if it is silent
    #[arg(long, value_name = "DURATION", default_value = "750ms", value_parser = parse_election_timeout)]
    pub election_timeout: Duration,
    /// Let a restarted follower serve reads before it has caught up
    #[arg(long, requires = "upstream")]
    pub allow_stale_reads: bool,
    /// Declare the data directory current, so that a primary waits for no node to confirm it, and a
    /// follower may catch up with any serving voter. An old disk then loses commits, so pass it
    /// only once
    #[arg(long)]
    pub trust_copied_directory: bool,
    /// Memory of the process, without the page cache; at least 512MiB [default: about 15/16 of the memory of
    /// the cgroup or the machine up to 4GiB, or half of it if that is more]
    #[arg(long, value_name = "SIZE", value_parser = parse_memory_limit::<MIN_MEMORY_LIMIT_BYTES>)]
    memory_limit: Option<u64>,
    /// Replaces `--memory-limit` with one that need not be kept, so that tests reach spills,
    /// flushes and full buffers with little data
    #[arg(long, hide = true, value_name = "SIZE", value_parser = parse_memory_limit::<MIN_TEST_MEMORY_LIMIT_BYTES>)]
    test_memory_limit: Option<u64>,
    /// The number of nodes that divide the memory for their default `--memory-limit`
    #[arg(long, hide = true, value_name = "COUNT", default_value = "1")]
    pub(crate) colocated_node_count: NonZeroU64,
    /// The caller has created the database for this start, so its log can begin at LSN 1
    #[arg(long = "first-start", hide = true)]
    pub(crate) is_first_start: bool,
    /// Log kept for followers and feed consumers, beyond what recovery needs [default: 4GiB, or a
    /// quarter of the table files while that is smaller than the free disk space]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    pub log_retention: Option<u64>,
    /// Also keep newer log than this, while it is smaller than the free disk space [default: 2m, or
    /// 0s if --log-retention is set]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    pub log_retention_time: Option<Duration>,
    /// Remove log before it is this old, whatever the retention keeps [default: no limit]
    #[arg(long, value_name = "DURATION", value_parser = parse_nonzero_duration)]
    pub log_max_age: Option<Duration>,
    /// Maximum log between two checkpoints
    #[arg(long, value_name = "SIZE", default_value = "640MiB", value_parser = parse_size)]
    pub checkpoint_interval: u64,
    /// Refuse writes while the disk has less free space than this
    #[arg(long, value_name = "SIZE", default_value = "512MiB", value_parser = parse_size)]
    pub disk_reserve: u64,
    /// Time of service for which a commit id is remembered
    #[arg(long, value_name = "DURATION", default_value = "10m", value_parser = parse_nonzero_duration)]
    pub commit_id_retention: Duration,
    /// Abort an import after this long without a part
    #[arg(long, value_name = "DURATION", default_value = "60s", value_parser = parse_nonzero_duration)]
    pub import_timeout: Duration,
    /// Abort an import once the log has grown by this much since it began
    #[arg(long, value_name = "SIZE", default_value = "32GiB", value_parser = parse_size)]
    pub import_log_limit: u64,
    /// Close a snapshot after this long without a read
    #[arg(long, value_name = "DURATION", default_value = "60s", value_parser = parse_nonzero_duration)]
    pub snapshot_timeout: Duration,
    /// Pause between two verifications of all stored files
    #[arg(long, value_name = "DURATION", default_value = "10m", value_parser = parse_duration)]
    pub scrub_interval: Duration,
    /// Read fast enough to verify all stored files within this time, and at 16 MB/s or more
    #[arg(long, value_name = "DURATION", default_value = "48h", value_parser = parse_nonzero_duration)]
    pub scrub_period: Duration,
    /// Only report damaged table files, and do not repair them
    #[arg(long)]
    pub no_repair: bool,
    /// Maximum number of client connections. It is lowered to fit the limit on open files
    #[arg(long, value_name = "COUNT", default_value_t = 10_000)]
    #[arg(value_parser = clap::builder::RangedU64ValueParser::<usize>::new().range(1..))]
    pub max_connections: usize,
    /// The most threads that serve connections [default: the number of cores, at most 8]
    #[arg(long, value_name = "COUNT")]
    pub io_threads: Option<NonZeroUsize>,
    /// TLS and passwords
    #[command(flatten)]
    pub security: SecurityOptions,
    /// The HTTP listener
    #[command(flatten)]
    pub http: HttpOptions,
    /// The text of every option by its name, as given or by default, or else empty
    #[arg(skip)]
    pub texts: BTreeMap<String, String>,
}

impl ServeOptions {
    /// Returns the address that the node advertises if it listens on `bound_address`.
    pub(crate) fn check_advertised_address(
        &self,
        bound_address: SocketAddr,
    ) -> Result<String, ServerError> {
        let address = (self.advertise.clone()).unwrap_or_else(|| bound_address.to_string());
        match waybill_net::is_wildcard_address(&address) {
            true => Err(ServerError::WildcardAdvertised(address)),
            false => Ok(address),
        }
    }

    pub(crate) fn get_node_options(
        &self,
        advertise_address: String,
        connector: Connector,
        limits: &ResourceLimits,
    ) -> NodeOptions {
        NodeOptions {
            log_archive: None,
            data_directory: self.data_dir.clone(),
            advertise_address,
            follow: self.follow.clone(),
            follows_primary: !self.peers.is_empty(),
            sync_follower_count: self.sync_followers.map(usize::from),
            zone: self.zone.clone().filter(|zone| !zone.is_empty()),
            declines_vote: self.no_vote,
            allow_stale_reads: self.allow_stale_reads,
            trust_copied_directory: self.trust_copied_directory,
            is_first_start: self.is_first_start,
            connector,
            database: self.get_database_options(limits),
            timings: ReplicationTimings {
                election_timeout: self.election_timeout,
                ..ReplicationTimings::default()
            },
        }
    }

    pub(crate) fn get_database_options(&self, limits: &ResourceLimits) -> DatabaseOptions {
        let defaults = DatabaseOptions::default();
        DatabaseOptions {
            memory_limit_bytes: limits.memory_bytes,
            descriptor_limit: limits.descriptors.table_file_count as u64,
            log_retention_bytes: self.log_retention.unwrap_or(defaults.log_retention_bytes),
            // A size that an operator has chosen remains a limit.
            log_retention_time: self.log_retention_time.unwrap_or(match self.log_retention {
                Some(_) => Duration::ZERO,
                None => defaults.log_retention_time,
            }),
            log_retention_store_fraction: match self.log_retention {
                Some(_) => 0.0,
                None => LOG_RETENTION_STORE_FRACTION,
            },
            log_max_age: self.log_max_age,
            checkpoint_interval_bytes: self.checkpoint_interval,
            disk_reserve_bytes: self.disk_reserve,
            commit_id_retention: self.commit_id_retention,
            import_timeout: self.import_timeout,
            import_log_limit_bytes: self.import_log_limit,
            scrub_interval: self.scrub_interval,
            scrub_period: self.scrub_period,
            ..defaults
        }
    }

    pub(crate) fn get_memory_limit_bytes(&self) -> Option<u64> {
        self.test_memory_limit.or(self.memory_limit)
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

/// A bare number could be in any unit, and `30m` reads as a duration.
fn parse_size(text: &str) -> Result<u64, String> {
    const EXPECTED: &str = "expected a size whose unit ends in B, such as 512MiB";
    let text = text.trim();
    if text != "0" && !text.ends_with(['B', 'b']) {
        return Err(EXPECTED.to_owned());
    }
    let size_bytes =
        parse_size::parse_size(text).map_err(|error| format!("{error}; {EXPECTED}"))?;
    Ok(size_bytes.min(MAX_SIZE_BYTES))
}

fn parse_nonzero_duration(text: &str) -> Result<Duration, String> {
    match parse_duration(text)? {
        Duration::ZERO => Err("expected more than 0s".to_owned()),
        duration => Ok(duration),
    }
}

fn parse_cluster_name(text: &str) -> Result<String, &'static str> {
    let is_valid = text.len() <= MAX_NAME_BYTES
        && text.starts_with(|character: char| character.is_ascii_alphabetic())
        && (text.bytes()).all(|byte| byte.is_ascii_alphanumeric() || b"._-".contains(&byte));
    is_valid.then(|| text.to_owned()).ok_or(
        "expected a letter, followed by at most 127 letters, digits, dots, underscores or hyphens",
    )
}

fn parse_election_timeout(text: &str) -> Result<Duration, String> {
    let timeout = parse_duration(text)?;
    match (MIN_ELECTION_TIMEOUT..=Duration::from_secs(3600)).contains(&timeout) {
        true => Ok(timeout),
        false => Err(format!("expected {MIN_ELECTION_TIMEOUT:?} to 1h")),
    }
}

fn parse_zone(text: &str) -> Result<String, String> {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
    match text.len() <= MAX_ZONE_BYTES && text.bytes().all(is_allowed) {
        true => Ok(text.to_owned()),
        false => Err(format!(
            "expected at most {MAX_ZONE_BYTES} ASCII letters, digits, '-', '_' or '.'"
        )),
    }
}

fn parse_memory_limit<const MIN_BYTES: u64>(text: &str) -> Result<u64, String> {
    let size_bytes = parse_size(text)?;
    match (MIN_BYTES..=MAX_MEMORY_LIMIT_BYTES).contains(&size_bytes) {
        true => Ok(size_bytes),
        false => Err(format!(
            "expected at least {}MiB, and at most 1PiB",
            MIN_BYTES >> 20
        )),
    }
}
