//! The configuration of one run.

use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use waybill_cluster_driver::choose_log_uniform;
use waybill_engine::DatabaseOptions;
use waybill_replication::{NodeOptions, ReplicationTimings};
use waybill_wal::{DatabaseId, LogOptions};

use crate::NodeIndex;

pub(crate) const DATA_DIRECTORY: &str = "/var/data";

/// The configuration of one run. All sizes are tiny, so that a few hundred commits cause segment
/// rotations, truncations, checkpoints, compactions, spills and re-seeds.
#[derive(Clone, Debug)]
pub struct Settings {
    /// Decides every random choice of the run.
    pub seed: u64,
    /// The configured upstream of each node. The primary has none.
    pub upstreams: Vec<Option<NodeIndex>>,
    /// Counts the moves of the whole cluster to new addresses.
    pub address_generation: u64,
    /// A node and its clone, which has taken its address.
    pub shared_address: Option<(NodeIndex, NodeIndex)>,
    /// Whether the run has promotions, membership changes and lost primaries.
    pub has_failover: bool,
    /// The `--sync-followers` of all nodes. `None` is the default, which depends on their number.
    pub sync_follower_count: Option<usize>,
    /// The nodes take turns in this many zones. With 0, none has `--zone`.
    pub zone_count: usize,
    /// The node that runs with `--no-vote`.
    pub declining_index: Option<NodeIndex>,
    /// The options of every node's database.
    pub database: DatabaseOptions,
    /// Whether followers serve reads before they have caught up.
    pub allows_stale_reads: bool,
    /// The number of clients that send commits and schema changes.
    pub client_count: usize,
    /// The number of clients that send imports.
    pub importer_count: usize,
    /// The number of distinct keys in a table.
    pub key_count: u64,
    /// The number of equal bytes after the prefix of each key. Long keys make deep indexes.
    pub key_padding_bytes: usize,
    /// The limit on the length of an ordinary value.
    pub max_value_bytes: u64,
    /// One in this many commits exceeds a frame.
    pub chained_commit_interval: u32,
    /// The limit on the simulated time of one step.
    pub max_step_time: Duration,
    /// The limit on the one-way delay of a healthy connection.
    pub max_network_delay: Duration,
    /// The mean number of steps between two random faults.
    pub fault_interval_steps: u32,
    /// The number of random faults.
    pub fault_count: u64,
    /// Whether faults and backups closely follow the changes of a node's role, term or state.
    pub targets_transitions: bool,
    /// Whether scenarios with an old, cloned or emptied disk alternate with the random faults.
    pub has_old_disks: bool,
    /// Whether followers must re-seed on disks that have no room for two copies.
    pub has_small_disks: bool,
    /// Whether table files are damaged, and the nodes repair them.
    pub has_table_damage: bool,
    /// Whether followers can take truncated log from a backup.
    pub has_archive: bool,
    /// Whether each node gets `READ LATEST` requests, which add heartbeats.
    pub has_latest_reads: bool,
    /// Whether the requests are mostly updates, merging imports and expiries of one table.
    pub targets_operands: bool,
    /// Whether the requests create indexes, and the reads use them.
    pub has_indexes: bool,
    /// Whether the requests rename, drop and fill columns, return values, and import with `INSERT`.
    pub changes_columns: bool,
    /// Whether each event is printed to standard output.
    pub prints_trace: bool,
}

impl Settings {
    /// Derives all settings from `seed`.
    pub fn from_seed(seed: u64) -> Self {
        let random = &mut SmallRng::seed_from_u64(seed);
        let upstreams = (0..random.random_range(1..=4))
            .map(|index| (index > 0).then(|| random.random_range(0..index)))
            .collect();
        let mut choose_size = |range: Range<u64>| choose_log_uniform(random, range);
        let database = DatabaseOptions {
            log_max_age: None,
            memory_limit_bytes: choose_size(64 << 10..16 << 20),
            log_retention_bytes: choose_size(1 << 10..4 << 20),
            log_retention_time: Duration::ZERO,
            log_retention_store_fraction: 0.0,
            scrub_period: DatabaseOptions::default().scrub_period,
            checkpoint_interval_bytes: choose_size(1 << 10..512 << 10),
            descriptor_limit: DatabaseOptions::default().descriptor_limit,
            insert_thread_count: 1,
            min_queued_row_count: [usize::MAX, 16, 4][seed as usize / 7 % 3],
            min_queued_bytes: 0,
            index_step_row_count: 1 << (seed % 7),
            disk_reserve_bytes: choose_size(1 << 10..256 << 10),
            commit_id_retention: Duration::from_millis(choose_size(200..60_000)),
            import_timeout: Duration::from_millis(choose_size(50..5_000)),
            import_log_limit_bytes: choose_size(128 << 10..16 << 20),
            scrub_interval: Duration::from_millis(choose_size(100..5_000)),
            log: LogOptions {
                segment_size_bytes: choose_size(8 << 10..256 << 10),
                tail_cache_bytes: choose_size(256..1 << 20) as usize,
                max_plain_group_bytes: [0, 1024][seed as usize % 2],
            },
        };
        let mut settings = Self {
            seed,
            upstreams,
            address_generation: 0,
            shared_address: None,
            has_failover: false,
            sync_follower_count: Some(0),
            zone_count: 0,
            declining_index: None,
            database,
            client_count: choose_size(1..6) as usize,
            importer_count: choose_size(0..4) as usize,
            key_count: choose_size(8..512),
            max_value_bytes: choose_size(8..2048),
            chained_commit_interval: choose_size(30..1000) as u32,
            max_step_time: Duration::from_micros(choose_size(100..1000)),
            max_network_delay: Duration::from_micros(choose_size(10..5000)),
            fault_interval_steps: choose_size(200..4000) as u32,
            allows_stale_reads: random.random_ratio(1, 4),
            key_padding_bytes: if random.random_ratio(1, 16) {
                random.random_range(0..4000)
            } else {
                0
            },
            fault_count: 40,
            targets_transitions: false,
            has_old_disks: false,
            has_small_disks: false,
            has_table_damage: false,
            has_archive: false,
            has_latest_reads: seed.is_multiple_of(3),
            targets_operands: false,
            has_indexes: false,
            changes_columns: false,
            prints_trace: false,
        };
        // A few runs have files of several megabytes, which a seed sends in several chunks.
        if random.random_ratio(1, 64) {
            settings.database.memory_limit_bytes = 32 << 20;
            settings.database.checkpoint_interval_bytes = 2 << 20;
            (settings.key_count, settings.max_value_bytes) = (512, 128 << 10);
        }
        settings
    }

    /// Derives the settings of a run with failover, in which the log is soon truncated and a
    /// re-seed often needs the room of the old database.
    pub fn from_seed_with_small_disks(seed: u64) -> Self {
        let mut settings = Self::from_seed_with_failover(seed);
        settings.has_small_disks = true;
        settings.database.log_retention_bytes = 1 << 10;
        settings.database.disk_reserve_bytes = 1 << 10;
        settings
    }

    /// Derives the settings of a run with damaged table files, and any of the workloads.
    pub fn from_seed_with_table_damage(seed: u64) -> Self {
        let modes = [
            Self::from_seed,
            Self::from_seed_with_failover,
            Self::from_seed_with_operands,
            Self::from_seed_with_indexes,
            Self::from_seed_with_column_changes,
        ];
        let mut settings = modes[seed as usize % modes.len()](seed);
        settings.has_table_damage = true;
        let node_count = settings.upstreams.len().max(2 + seed as usize / 2 % 2);
        settings.upstreams.resize(node_count, Some(0));
        let database = &mut settings.database;
        database.checkpoint_interval_bytes = database.checkpoint_interval_bytes.min(32 << 10);
        if settings.has_failover || seed.is_multiple_of(3) {
            database.log_retention_bytes = u64::MAX;
            // Without a reserve no log is released, so the disk of any node may fill.
            if (seed / 15).is_multiple_of(2) {
                database.disk_reserve_bytes = 0;
            }
        }
        settings
    }

    /// Derives the settings of a run in which the log is soon truncated, and a backup has most of it.
    /// Half of them have failover.
    pub fn from_seed_with_archive(seed: u64) -> Self {
        let mut settings =
            [Self::from_seed, Self::from_seed_with_failover][seed as usize % 2](seed);
        settings.has_archive = true;
        settings.database.log_retention_bytes = 1 << 10;
        settings
    }

    /// Derives the settings of a run in which few large rows get many operands. Checkpoints are so
    /// frequent that the operands of a row are in many runs.
    pub fn from_seed_with_operands(seed: u64) -> Self {
        let mut settings = Self::from_seed(seed);
        let random = &mut SmallRng::seed_from_u64(seed.rotate_left(48));
        settings.database.checkpoint_interval_bytes = choose_log_uniform(random, 256..4096);
        settings.database.import_timeout = Duration::from_millis(50);
        settings.upstreams.truncate(random.random_range(1..=2));
        Self {
            client_count: 1,
            importer_count: 1,
            key_count: choose_log_uniform(random, 16..64),
            key_padding_bytes: 0,
            max_value_bytes: 8 << 10,
            chained_commit_interval: u32::MAX,
            fault_interval_steps: 4000,
            fault_count: 6,
            targets_operands: true,
            ..settings
        }
    }

    /// Derives the settings of a run that changes columns. Half of them have failover.
    pub fn from_seed_with_column_changes(seed: u64) -> Self {
        Self {
            has_indexes: false,
            changes_columns: true,
            ..Self::from_seed_with_indexes(seed)
        }
    }

    /// Derives the settings of a run with indexes. Half of them have failover.
    pub fn from_seed_with_indexes(seed: u64) -> Self {
        let settings = [Self::from_seed, Self::from_seed_with_failover][seed as usize % 2](seed);
        Self {
            key_count: settings.key_count.min(96),
            has_indexes: true,
            ..settings
        }
    }

    /// Derives the settings of a run with failover from `seed`.
    pub fn from_seed_with_failover(seed: u64) -> Self {
        let random = &mut SmallRng::seed_from_u64(!seed);
        let node_count = random.random_range(3..=5);
        let sync_follower_count = match random.random_range(0..6) {
            0 => Some(0),
            1..3 => None,
            _ => Some(random.random_range(1..node_count - 1)),
        };
        let settings = Self::from_seed(seed);
        Self {
            upstreams: (0..node_count)
                .map(|index| (index > 0).then_some(0))
                .collect(),
            has_failover: true,
            sync_follower_count,
            zone_count: random.random_range(0..8usize).saturating_sub(4),
            declining_index: random.random_ratio(1, 6).then_some(node_count - 1),
            // A failover takes longer than a restart.
            fault_interval_steps: 2 * settings.fault_interval_steps,
            ..settings
        }
    }

    /// Derives the settings of a run with failover whose faults target transitions. Its load is
    /// light, so that most of its time goes to elections, enrollments and restarts.
    pub fn from_seed_with_transitions(seed: u64) -> Self {
        let mut settings = Self::from_seed_with_failover(seed);
        let random = &mut SmallRng::seed_from_u64(seed.rotate_left(32));
        let database = &mut settings.database;
        database.memory_limit_bytes = database.memory_limit_bytes.max(4 << 20);
        Self {
            client_count: 1,
            importer_count: settings.importer_count / 3,
            key_count: 8,
            key_padding_bytes: 0,
            max_value_bytes: 8,
            chained_commit_interval: 1000,
            fault_interval_steps: choose_log_uniform(random, 100..4000) as u32,
            fault_count: choose_log_uniform(random, 4..40),
            targets_transitions: true,
            ..settings
        }
    }

    /// Derives the settings of a run in which disks are rolled back in place or cloned.
    pub fn from_seed_with_old_disks(seed: u64) -> Self {
        let mut settings = Self::from_seed_with_transitions(seed);
        let random = &mut SmallRng::seed_from_u64(seed.rotate_left(16));
        let node_count = random.random_range(2..=5);
        let sync_follower_count = match random.random_range(0..3) {
            0 => Some(0),
            1 => None,
            _ => Some(random.random_range(1..(node_count - 1).max(2))),
        };
        let mut upstreams = vec![Some(0); node_count];
        upstreams[0] = None;
        if node_count < 5 && random.random_ratio(1, 4) {
            upstreams.push(Some(1));
        }
        settings.database.commit_id_retention = Duration::from_secs(random.random_range(4..60));
        Self {
            upstreams,
            sync_follower_count,
            allows_stale_reads: false,
            max_step_time: Duration::from_micros(random.random_range(500..1000)),
            fault_count: random.random_range(1..6),
            has_old_disks: true,
            ..settings
        }
    }

    /// Returns these settings with `--sync-followers count`, or without that flag, and enough nodes.
    pub fn with_sync_follower_count(mut self, count: Option<usize>) -> Self {
        self.sync_follower_count = count;
        while self.upstreams.iter().filter(|it| **it == Some(0)).count() < count.unwrap_or(0) {
            self.upstreams.push(Some(0));
            self.declining_index = None;
        }
        self
    }

    /// A cluster keeps enough other nodes for each k that its operator can set.
    pub(crate) fn declines_vote(&self, index: NodeIndex) -> bool {
        self.declining_index == Some(index)
            && self.sync_follower_count.is_none_or(|count| count < index)
    }

    pub(crate) fn get_database_id(&self) -> DatabaseId {
        DatabaseId(u128::from(self.seed) + 1)
    }

    pub(crate) fn format_address(&self, index: NodeIndex) -> String {
        let index = match self.shared_address {
            Some((original_index, clone_index)) if index == clone_index => original_index,
            _ => index,
        };
        format!("node-{index}:{}", self.address_generation)
    }

    /// Returns the node that has `address` at present.
    pub(crate) fn resolve_address(&self, address: &str) -> Option<NodeIndex> {
        (0..self.upstreams.len()).rfind(|&index| self.format_address(index) == address)
    }

    pub(crate) fn get_node_options(&self, index: NodeIndex) -> NodeOptions {
        NodeOptions {
            data_directory: PathBuf::from(DATA_DIRECTORY),
            advertise_address: self.format_address(index),
            follow: self.upstreams[index].map(|upstream| self.format_address(upstream)),
            sync_follower_count: self.sync_follower_count,
            declines_vote: self.declines_vote(index),
            zone: index
                .checked_rem(self.zone_count)
                .map(|zone| zone.to_string()),
            allow_stale_reads: self.allows_stale_reads,
            database: self.database.clone(),
            // About a tenth of the defaults, so that a run spends few steps on waiting.
            timings: ReplicationTimings {
                heartbeat_interval: Duration::from_millis(10),
                reconnect_interval: Duration::from_millis(5),
                fallback_delay: Duration::from_millis(20),
                probe_interval: Duration::from_millis(100),
                upstream_timeout: Duration::from_millis(300),
                follower_timeout: Duration::from_secs(1),
                startup_wait: Duration::from_millis(50),
                election_timeout: Duration::from_millis(100),
                ..ReplicationTimings::default()
            },
            ..NodeOptions::default()
        }
    }
}
