//! Builds a primary's data directory from a repository, at any archived LSN.
//!
//! Invariants:
//! - The directory is marked usable last, after every byte was verified and the log was replayed.
//! - The result is a new history. Nodes tell by its new database id. Clients tell by its LSN jump.

use std::fmt;
use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use waybill_engine::{
    CheckpointPin, Database, DatabaseOptions, EpochStart, LOG_DIRECTORY_NAME, STORE_DIRECTORY_NAME,
    SystemClock, get_commit_time,
};
use waybill_replication::{JUMP_LENGTH, NewPrimary, NodeId};
use waybill_store::install_checkpoint;
use waybill_vfs::SharedFileSystem;
use waybill_wal::{DatabaseId, LogPosition, Lsn};

use crate::file_receiver::CheckpointDirectory;
use crate::inventory::{CheckpointObject, Inventory, LogPath};
use crate::log_copy::LogCopy;
use crate::{Repository, convert_to_unix_us, format_unix_us};

const MAX_CONCURRENT_DOWNLOAD_COUNT: usize = 4;

/// The state to restore.
#[derive(Clone, Copy, Debug)]
pub enum RestoreTarget {
    /// The end of the backup.
    Latest,
    /// The last commit at or below this LSN.
    Lsn(Lsn),
    /// The state before the first commit that is later than this time.
    Time(SystemTime),
}

/// The restored database.
#[derive(Clone, Copy, Debug)]
pub struct RestoreReport {
    /// Its new id.
    pub database_id: DatabaseId,
    /// The last commit that it has from the backup.
    pub commit_lsn: Lsn,
    /// The LSN at which its new history starts.
    pub jump_lsn: Lsn,
}

impl fmt::Display for RestoreReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            database_id,
            commit_lsn,
            jump_lsn,
        } = self;
        write!(
            formatter,
            "restored the commit at LSN {commit_lsn} as database {database_id}, which continues at LSN {jump_lsn}"
        )
    }
}

/// Restores `target` into `directory`, which must not hold a node.
pub async fn restore_database(
    repository: &Repository,
    target: RestoreTarget,
    file_system: &SharedFileSystem,
    directory: &Path,
    options: DatabaseOptions,
) -> Result<RestoreReport> {
    let head = repository.require_head().await?;
    let inventory = repository.read_inventory().await?;
    let lsn = match target {
        RestoreTarget::Latest => head.position.lsn,
        RestoreTarget::Lsn(lsn) => lsn,
        RestoreTarget::Time(time) => {
            find_lsn_at_time(repository, &inventory, convert_to_unix_us(time)).await?
        }
    };
    let Some((checkpoint, path)) = plan_restore(&inventory, lsn) else {
        let ranges = describe_ranges(&inventory);
        if lsn == head.position.lsn {
            return Err(repository.create_log_corruption_error(format_args!(
                "the backup ends at LSN {lsn}, but a log object or checkpoint before it is missing; {ranges}"
            )));
        }
        bail!("cannot restore LSN {lsn}: {ranges}");
    };
    // The backup cannot know how far the old history went, or whether it was restored before. The
    // clock has passed both, because it advances faster than any log.
    let jump_lsn = convert_to_unix_us(SystemTime::now())
        .max(head.position.lsn.max(path.end_lsn) + JUMP_LENGTH);
    let primary = NewPrimary::begin(file_system, directory, NodeId(rand::random()))?;
    let restore = Restore {
        repository,
        file_system,
        directory,
        database_id: DatabaseId(rand::random()),
    };
    let result = async {
        let pin = restore.download_checkpoint(&checkpoint).await?;
        restore.download_log(&pin, &path, head.position).await?;
        restore.start_new_history(jump_lsn, options).await
    };
    match result.await {
        Ok((commit_lsn, term)) => {
            let database_id = restore.database_id;
            primary.finish(database_id, term)?;
            Ok(RestoreReport {
                database_id,
                commit_lsn,
                jump_lsn,
            })
        }
        Err(error) => {
            primary.remove_database()?;
            Err(error)
        }
    }
}

/// Returns the newest checkpoint from which the state at `lsn` can be reached, and the log to it.
fn plan_restore(inventory: &Inventory, lsn: Lsn) -> Option<(CheckpointObject, LogPath)> {
    // A checkpoint also covers the frames of open imports after its commit, which change no row.
    let checkpoints = inventory
        .checkpoints
        .iter()
        .filter(|checkpoint| checkpoint.commit_lsn == lsn);
    let mut end_lsns = checkpoints
        .map(|checkpoint| checkpoint.position_lsn)
        .chain([lsn]);
    end_lsns.find_map(|end_lsn| {
        let path = inventory.trace_path(end_lsn);
        Some((inventory.list_usable_checkpoints(&path).pop()?, path))
    })
}

fn describe_ranges(inventory: &Inventory) -> String {
    let ranges: Vec<_> = inventory
        .list_ranges()
        .iter()
        .map(ToString::to_string)
        .collect();
    match ranges.is_empty() {
        true => "nothing can be restored".to_owned(),
        false => format!("the backup covers {}", ranges.join("; ")),
    }
}

/// Returns the LSN before the first commit that is later than `time_us`.
async fn find_lsn_at_time(
    repository: &Repository,
    inventory: &Inventory,
    time_us: u64,
) -> Result<Lsn> {
    let describe_refusal = |reason| {
        format!(
            "cannot restore {}: {reason}; {}",
            format_unix_us(time_us),
            describe_ranges(inventory)
        )
    };
    let object = (inventory
        .log_objects
        .iter()
        .find(|object| object.commit_time_us > time_us))
    .with_context(|| {
        describe_refusal("no archived commit is later, so the backup may end before it")
    })?;
    let batch = repository.read_frames(object).await?;
    let commits: Vec<_> = (batch.iter())
        .filter_map(|frame| Some((frame.lsn, get_commit_time(&frame)?)))
        .collect();
    let index = commits.iter().position(|commit| commit.1 > time_us);
    let index = index
        .ok_or_else(|| repository.create_log_corruption_error("an object has the wrong name"))?;
    let lsn = commits[index].0 - 1;
    // Unless something on the path is earlier, the time may lie in a gap before the path.
    let path = inventory.trace_path(lsn);
    let checkpoints = inventory.list_usable_checkpoints(&path);
    let mut times = (path.spans.iter().map(|span| span.0.commit_time_us)).chain(
        checkpoints
            .iter()
            .map(|checkpoint| checkpoint.upload_time_us),
    );
    ensure!(
        index > 0 || path.get_start_lsn() == 0 || times.any(|time| (1..=time_us).contains(&time)),
        describe_refusal("the log of that time is not archived")
    );
    Ok(lsn)
}

struct Restore<'a> {
    repository: &'a Repository,
    file_system: &'a SharedFileSystem,
    directory: &'a Path,
    database_id: DatabaseId,
}

impl Restore<'_> {
    async fn download_checkpoint(&self, object: &CheckpointObject) -> Result<CheckpointPin> {
        let path = self.directory.join(STORE_DIRECTORY_NAME);
        let checkpoint = Arc::new(self.repository.read_checkpoint(object).await?);
        let directory = &CheckpointDirectory::create(self.file_system, &path, checkpoint.clone())?;
        let files = checkpoint.get_files();
        tracing::info!(
            lsn = checkpoint.lsn,
            file_count = files.len(),
            "downloading a checkpoint"
        );
        let downloads = stream::iter(&files).map(async |listing| {
            let mut file = directory.create_file(listing)?;
            (self
                .repository
                .read_table(listing, |chunk| Ok(file.append_bytes(&chunk)?)))
            .await?;
            let verified = directory.verify_file(file).await;
            verified.map_err(|error| self.repository.set_table_error_path(listing, error))?;
            anyhow::Ok(())
        });
        (downloads
            .buffer_unordered(MAX_CONCURRENT_DOWNLOAD_COUNT)
            .try_collect::<()>())
        .await?;
        install_checkpoint(self.file_system, &path, &checkpoint)?;
        Ok(CheckpointPin::new(checkpoint, &path)?)
    }

    async fn download_log(
        &self,
        pin: &CheckpointPin,
        path: &LogPath,
        head: LogPosition,
    ) -> Result<()> {
        let (directory, start) = (self.directory.join(LOG_DIRECTORY_NAME), pin.replay_after);
        let mut required = vec![pin.position];
        required.extend((head.lsn == path.end_lsn).then_some(head));
        let mut log = LogCopy::create(
            self.file_system,
            &directory,
            self.database_id,
            start,
            required,
            Lsn::MAX,
        )?;
        tracing::info!(
            after_lsn = start.lsn,
            last_lsn = path.end_lsn,
            "downloading the log"
        );
        let spans = path.spans.iter().filter(|span| span.1 > start.lsn);
        let downloads = stream::iter(spans).map(async |(object, last_lsn)| {
            let batch = self.repository.read_frames(object).await?;
            anyhow::Ok(batch.split_after(*last_lsn).0.split_after(start.lsn).1)
        });
        let mut batches = downloads.buffered(MAX_CONCURRENT_DOWNLOAD_COUNT);
        while let Some(batch) = batches.try_next().await? {
            log.append_batch(batch)?;
        }
        log.finish()?;
        Ok(())
    }

    /// Recovers the database, and logs the jump. Returns the last commit and the new term.
    async fn start_new_history(
        &self,
        jump_lsn: Lsn,
        options: DatabaseOptions,
    ) -> Result<(Lsn, u64)> {
        let clock = Arc::new(SystemClock);
        let database = Database::open(
            self.file_system,
            self.directory,
            self.database_id,
            options,
            clock,
        )?;
        let term = database.get_epochs().last().map_or(1, |epoch| epoch.term);
        // Without members, the new primary does not wait for the voters of the old cluster.
        database.append_epoch(&EpochStart {
            id: rand::random(),
            term,
            jump_lsn: Some(jump_lsn),
            membership: None,
        });
        let workers = database.start_threads();
        let (mut applied_lsn, mut failure) =
            (database.subscribe_applied(), database.subscribe_failure());
        // The checkpoint spares the first start from replaying the same log again.
        let take_checkpoint = async {
            applied_lsn.wait_for(|&lsn| lsn >= jump_lsn).await?;
            anyhow::Ok(database.request_checkpoint().await?)
        };
        let result = tokio::select! {
            result = take_checkpoint => result,
            error = failure.wait_for(Option::is_some) => Err(error?.clone().expect("it is set").into()),
        };
        workers.stop();
        Ok((result?, term))
    }
}
