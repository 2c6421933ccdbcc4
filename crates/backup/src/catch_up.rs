//! Brings a stopped follower within its upstream's retained log, from a repository.
//!
//! The archive holds only committed frames, and their running checksums prove that they continue the
//! follower's log. The handshake of the started node then judges that log as any other.

use std::collections::HashSet;
use std::path::Path;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use waybill_client::{Connection, Connector};
use waybill_engine::{
    CheckpointPin, Database, DatabaseOptions, DiskLevel, STORE_DIRECTORY_NAME, SystemClock,
};
use waybill_replication::{
    NewFollower, NodeError, Role, StoppedNode, append_archived_batch, read_database_id,
};
use waybill_store::{install_checkpoint, read_checkpoint};
use waybill_vfs::SharedFileSystem;
use waybill_wal::{DatabaseId, FrameBatch, Lsn};

use crate::Repository;
use crate::audit::AuditRecord;
use crate::checkpoint_download::download_checkpoint;
use crate::inventory::{Inventory, LogPath};
use crate::log_copy::LogCopy;
use crate::log_reader::MAX_FRAME_COUNT;
use crate::pins::RestorePin;
use crate::planner::Planner;

const UPSTREAM_TIMEOUT: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(2);

/// A follower that is about to start.
pub struct StartingFollower<'a> {
    /// Its file system.
    pub file_system: SharedFileSystem,
    /// Its data directory, which need not exist.
    pub directory: &'a Path,
    /// The address of its upstream.
    pub upstream_address: &'a str,
    /// Connects to that.
    pub connector: &'a Connector,
    /// The settings of its database.
    pub options: &'a DatabaseOptions,
}

/// What `INFO` says of the upstream.
pub(crate) struct Upstream {
    database_id: String,
    log_term: u64,
    /// A follower whose log ends here, or later, needs no seed.
    pub start_lsn: Lsn,
}

impl StartingFollower<'_> {
    /// Seeds an empty follower from the repository at `location`, and adds the archived frames that
    /// the upstream no longer has. Opens the repository only if one of those is needed. After an
    /// error or a crash, the follower can start as it is.
    pub async fn catch_up(&self, location: &str, key_file: Option<&Path>) -> Result<()> {
        let upstream = self.fetch_upstream().await?;
        let required_lsn = self.read_checkpoint_lsn()?;
        if required_lsn.is_some_and(|lsn| lsn >= upstream.start_lsn) {
            return Ok(());
        }
        let repository = Repository::open(location, key_file).await?;
        let head = repository.require_head().await?;
        let database_id =
            (repository.read_database_id().await?).context("the repository is empty")?;
        ensure!(
            database_id.to_string() == upstream.database_id,
            "the repository holds database {}, but the upstream {}",
            database_id,
            upstream.database_id
        );
        let start_lsn = upstream.start_lsn;
        // The head object can be two seconds behind the log objects.
        if head.position.lsn < start_lsn {
            (list_log_after(&repository, start_lsn - 1).await).with_context(|| {
                format!("the archive ends before LSN {start_lsn}, where the upstream's log starts")
            })?;
        }
        let pin = RestorePin::acquire(&repository, 0).await;
        let result = async {
            if required_lsn.is_none() {
                self.download_seed(&repository, database_id, upstream.log_term)
                    .await?;
            }
            self.replay_archive(&repository, database_id).await
        };
        let result = result.await;
        pin.release().await;
        result
    }

    async fn fetch_upstream(&self) -> Result<Upstream> {
        fetch_upstream(self.upstream_address, self.connector).await
    }

    /// Returns an LSN that the follower's log reaches, or `None` if it has no database.
    fn read_checkpoint_lsn(&self) -> Result<Option<Lsn>> {
        match read_database_id(&self.file_system, self.directory) {
            Err(NodeError::NotInitialized(_)) => return Ok(None),
            result => result?,
        };
        if waybill_replication::has_unfinished_switch(&self.file_system, self.directory) {
            drop(StoppedNode::open(&self.file_system, self.directory)?);
        }
        let directory = self.directory.join(STORE_DIRECTORY_NAME);
        let checkpoint = Arc::new(read_checkpoint(&self.file_system, &directory)?);
        Ok(Some(
            CheckpointPin::new(checkpoint, &directory)?.position.lsn,
        ))
    }

    async fn download_seed(
        &self,
        repository: &Repository,
        database_id: DatabaseId,
        term: u64,
    ) -> Result<()> {
        let file_system = &self.file_system;
        let follower = NewFollower::begin(file_system, self.directory)?;
        let follower = follower.context("the directory is not that of a new follower")?;
        let listing_lsn = AuditRecord::read(repository).await?.listing_lsn;
        let (_, plan) = Planner::load_with_end(repository, &HashSet::new(), listing_lsn, 0).await?;
        let plan = plan.context("the repository has no complete checkpoint")?;
        let (pin, store_directory) = (&plan.checkpoint.pin, follower.get_store_directory());
        download_checkpoint(repository, &plan.checkpoint, file_system, &store_directory).await?;

        let (directory, required) = (follower.get_log_directory(), vec![pin.position]);
        let mut log = LogCopy::create(
            file_system,
            &directory,
            database_id,
            pin.replay_after,
            required,
            Lsn::MAX,
        )?;
        let append = |batch| Ok(log.append_batch(batch)?);
        repository
            .read_log(&plan.path, pin.replay_after.lsn, append)
            .await?;
        let last_lsn = log.finish()?.lsn;
        install_checkpoint(file_system, &store_directory, &pin.checkpoint)?;
        follower.finish(database_id, term)?;
        tracing::info!(last_lsn, "seeded from the repository");
        Ok(())
    }

    async fn replay_archive(&self, repository: &Repository, database_id: DatabaseId) -> Result<()> {
        let checkpoint_lsn = self
            .read_checkpoint_lsn()?
            .context("the follower has no database")?;
        if checkpoint_lsn >= self.fetch_upstream().await?.start_lsn {
            return Ok(());
        }
        // This precedes the lock, which discards the files of an interrupted re-seed.
        list_log_after(repository, checkpoint_lsn).await?;
        let mut node = StoppedNode::open(&self.file_system, self.directory)?;
        ensure!(
            node.get_role() == Role::Follower && node.get_database_id() == database_id,
            "the directory is not that of a follower of database {database_id}"
        );
        let (options, clock) = (self.options.clone(), Arc::new(SystemClock));
        let database = Database::open(
            &self.file_system,
            self.directory,
            database_id,
            options,
            clock,
        )?;
        let workers = database.start_threads();
        let result = self.append_archive(repository, &mut node, &database).await;
        workers.stop();
        result
    }

    /// The upstream goes on truncating its log, so a long pass needs another.
    async fn append_archive(
        &self,
        repository: &Repository,
        node: &mut StoppedNode,
        database: &Database,
    ) -> Result<()> {
        loop {
            let after_lsn = database.get_appended_position().lsn;
            if after_lsn >= self.fetch_upstream().await?.start_lsn {
                return Ok(());
            }
            let path = list_log_after(repository, after_lsn).await?;
            node.raise_term(self.fetch_upstream().await?.log_term)?;
            tracing::info!(
                after_lsn,
                last_lsn = path.end_lsn,
                "catching up from the repository"
            );
            repository
                .read_log(&path, after_lsn, |batch| append_batch(database, batch))
                .await?;
            wait_until(database, || database.get_applied_lsn() >= path.end_lsn)?;
        }
    }
}

pub(crate) async fn fetch_upstream(address: &str, connector: &Connector) -> Result<Upstream> {
    let fetch_info = async {
        Connection::connect_with(address, connector)
            .await?
            .get_info()
            .await
    };
    let info = tokio::time::timeout(UPSTREAM_TIMEOUT, fetch_info).await;
    let info = info.with_context(|| format!("the upstream {address} does not answer"))??;
    Ok(Upstream {
        database_id: info.get("database_id").unwrap_or_default().to_owned(),
        log_term: info.get_log_term(),
        start_lsn: info
            .get_u64("first_retained_lsn")
            .unwrap_or(0)
            .saturating_sub(1),
    })
}

/// Returns the newest archived history, which must continue after `lsn`.
pub(crate) async fn list_log_after(repository: &Repository, lsn: Lsn) -> Result<LogPath> {
    let first_lsn = lsn.saturating_sub(MAX_FRAME_COUNT);
    let mut listing = repository.list_log_from(first_lsn, &HashSet::new()).await?;
    let find_path = |objects| {
        let path = Inventory::new(objects, Vec::new()).find_newest_path();
        path.filter(|path| path.contains(lsn) && path.end_lsn > lsn)
    };
    let mut path = find_path(std::mem::take(&mut listing.objects));
    // An object with a jump of the LSNs can start much earlier.
    if path.is_none() && first_lsn > 0 {
        path = find_path(repository.list_log_from(0, &HashSet::new()).await?.objects);
    }
    path.with_context(|| format!("the archived log does not continue after LSN {lsn}"))
}

fn append_batch(database: &Database, batch: FrameBatch) -> Result<()> {
    wait_until(database, || database.has_append_capacity())?;
    append_archived_batch(database, batch).map_err(anyhow::Error::msg)
}

/// Fails if the database stops, or its disk is full.
fn wait_until(database: &Database, condition: impl Fn() -> bool) -> Result<()> {
    while !condition() {
        if let Some(error) = database.subscribe_failure().borrow().clone() {
            return Err(error.into());
        }
        if database.get_disk_level() == DiskLevel::Critical {
            bail!("the disk is too full for the archived log");
        }
        thread::sleep(POLL_INTERVAL);
    }
    Ok(())
}
