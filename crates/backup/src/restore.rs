//! Builds a primary's data directory from a repository, at any archived LSN.
//!
//! Invariants:
//! - The directory is marked usable last, after every byte was verified and the log was replayed.
//! - The result is a new history. Nodes tell by its new database id. Clients tell by its LSN jump.

use std::collections::HashSet;
use std::fmt;
use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::{Result, bail, ensure};
use futures_util::TryFutureExt;
use waybill_engine::{
    Database, DatabaseOptions, EpochStart, LOG_DIRECTORY_NAME, STORE_DIRECTORY_NAME, SystemClock,
};
use waybill_replication::{JUMP_LENGTH, NewPrimary, NodeId};
use waybill_store::install_checkpoint;
use waybill_vfs::SharedFileSystem;
use waybill_wal::{DatabaseId, LogPosition, Lsn};

use crate::audit::AuditRecord;
use crate::checkpoint_download::download_checkpoint;
use crate::inventory::Inventory;
use crate::log_copy::LogCopy;
use crate::objects::{LogObject, Object};
use crate::pins::RestorePin;
use crate::planner::{CompleteCheckpoint, Planner, RestorePlan};
use crate::repository::Head;
use crate::reservations::reserve_lsns;
use crate::row_download::download_rows;
use crate::time_target::{find_last_commit, find_lsn_at_time};
use crate::{Repository, convert_to_unix_us, format_unix_us, ignore_corruption, is_corruption};

/// Clients may hold an LSN in a double.
const MAX_LSN: Lsn = 1 << f64::MANTISSA_DIGITS;
/// A smaller offset between LSNs and their times is that between two clocks, and no promotion's.
const MAX_CLOCK_SKEW_US: u64 = 26 * 3_600_000_000;
/// Bounds how far a restore jumps beyond both the clock and the archived LSNs: about 200 days.
const MAX_EXCESS_JUMP_COUNT: u64 = 16;

/// The state to restore.
#[derive(Clone, Copy, Debug)]
pub enum RestoreTarget {
    /// The end of the backup.
    Latest,
    /// The last commit at or below this LSN.
    Lsn(Lsn),
    /// The state before the first commit that is later than this time, if that is unambiguous.
    Time(SystemTime),
}

impl RestoreTarget {
    /// Takes the values of `--lsn` and `--time`, of which at most one is set.
    pub fn new(lsn: Option<Lsn>, time: Option<SystemTime>) -> Self {
        (lsn.map(Self::Lsn).or(time.map(Self::Time))).unwrap_or(Self::Latest)
    }
}

/// The restored database.
#[derive(Clone, Copy, Debug)]
pub struct RestoreReport {
    /// Its new id.
    pub database_id: DatabaseId,
    /// The last commit that it has from the backup.
    pub commit_lsn: Lsn,
    /// That commit's time in microseconds since the Unix epoch, if its frame is archived.
    pub commit_time_us: Option<u64>,
    /// The LSN at which its new history starts.
    pub jump_lsn: Lsn,
}

impl fmt::Display for RestoreReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            database_id,
            commit_lsn,
            commit_time_us,
            jump_lsn,
        } = self;
        write!(
            formatter,
            "restored the commit at LSN {commit_lsn} as database {database_id}, which continues at LSN {jump_lsn}"
        )?;
        if let Some(time) = commit_time_us.map(format_unix_us) {
            write!(formatter, "\nthe time of that commit is {time}")?;
        }
        Ok(())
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
    let restore = Restore::new(repository, file_system, directory, None);
    run_pinned_restore(&restore, target, options).await
}

/// The rows of some tables whose key starts with one of some prefixes.
#[derive(Clone, Debug)]
pub struct RowSelection<'a> {
    /// The names of the tables at the restored commit.
    tables: Vec<&'a str>,
    /// Ascending, and none starts with another.
    prefixes: Vec<Vec<u8>>,
}

impl<'a> RowSelection<'a> {
    /// An empty prefix selects all rows.
    pub fn new(
        tables: impl IntoIterator<Item = &'a str>,
        prefixes: impl IntoIterator<Item = &'a [u8]>,
    ) -> Self {
        let mut prefixes = Vec::from_iter(prefixes.into_iter().map(Vec::from));
        prefixes.sort_unstable();
        prefixes.dedup_by(|later, earlier| later.starts_with(earlier));
        Self {
            tables: tables.into_iter().collect(),
            prefixes,
        }
    }
}

/// As [`restore_database`], for a node that only serves reads of `selection`: its other rows are
/// incomplete, and it reserves no LSNs. Returns the LSN of the restored commit.
pub async fn restore_rows(
    repository: &Repository,
    target: RestoreTarget,
    selection: &RowSelection<'_>,
    file_system: &SharedFileSystem,
    directory: &Path,
    options: DatabaseOptions,
) -> Result<Lsn> {
    let restore = Restore::new(repository, file_system, directory, Some(selection));
    Ok(run_pinned_restore(&restore, target, options)
        .await?
        .commit_lsn)
}

async fn run_pinned_restore(
    restore: &Restore<'_>,
    target: RestoreTarget,
    options: DatabaseOptions,
) -> Result<RestoreReport> {
    let head = restore.repository.require_head().await?;
    let mut pin = RestorePin::acquire(restore.repository, 0).await;
    let result = run_restore(restore, target, head, &mut pin, options).await;
    pin.release().await;
    result
}

async fn run_restore(
    restore: &Restore<'_>,
    target: RestoreTarget,
    head: Head,
    pin: &mut RestorePin,
    options: DatabaseOptions,
) -> Result<RestoreReport> {
    let repository = restore.repository;
    let create_plan = || plan_restore(repository, target, head.position.lsn);
    // A backup may merge log objects during the listing, or before a time is looked up in them.
    let (planner, mut plan) = create_plan().or_else(|_| create_plan()).await?;
    if let Some(RowSelection { tables, prefixes }) = restore.selection {
        let CompleteCheckpoint { object, pin, .. } = plan.checkpoint;
        let pin = pin.select_rows(tables, prefixes, Path::new(STORE_DIRECTORY_NAME))?;
        plan.checkpoint = planner.add_tables(object, pin)?;
    }
    pin.raise_lsn(plan.checkpoint.object.position_lsn).await;
    // After the listing, because a backup records the offset of objects before it removes or skips them.
    let recorded_offset = repository.read_lsn_offset().await?;
    let now_us = convert_to_unix_us(SystemTime::now());
    let min_lsn = choose_jump_lsn(
        &planner.inventory,
        recorded_offset,
        head.position.lsn,
        now_us,
    )?;
    let path = &plan.path;
    let mut primary = NewPrimary::resume(
        restore.file_system,
        restore.directory,
        NodeId(rand::random()),
    )?;
    let result = async {
        restore.download_database(&plan, head.position).await?;
        let jump_lsn = match restore.selection {
            Some(_) => min_lsn,
            None => reserve_lsns(repository, min_lsn, now_us).await?,
        };
        check_jump_lsn(jump_lsn)?;
        // The restore itself does not need the frames before the checkpoint.
        let commit = ignore_corruption(find_last_commit(repository, path).await)?.flatten();
        let (commit_lsn, term) = restore.start_new_history(jump_lsn, options).await?;
        anyhow::Ok((commit_lsn, term, jump_lsn, commit))
    };
    match result.await {
        Ok((commit_lsn, term, jump_lsn, commit)) => {
            let database_id = restore.database_id;
            primary.set_epoch_start(jump_lsn, now_us);
            primary.finish(database_id, term)?;
            Ok(RestoreReport {
                database_id,
                commit_lsn,
                commit_time_us: commit.map(|commit| commit.time_us),
                jump_lsn,
            })
        }
        Err(error) => {
            // The next restore keeps the files of any other failure.
            if is_corruption(&error) {
                primary.remove_database()?;
            }
            Err(error)
        }
    }
}

/// Returns the lowest LSN at which the new history may start, whatever the target.
///
/// The backup cannot know how far the old history went, or whether a copy was restored. The
/// clock has passed both, because it advances faster than any log. If archived LSNs were ahead of
/// the clock, as after a lossy promotion of a restored database, their largest offset is added.
/// `recorded_offset` is that of the objects which are not in `inventory`.
fn choose_jump_lsn(
    inventory: &Inventory,
    recorded_offset: u64,
    head_lsn: Lsn,
    now_us: u64,
) -> Result<Lsn> {
    let (mut last_lsn, mut last_time_us) = (head_lsn, 0);
    for (lsn, time_us) in inventory.list_lsn_times() {
        (last_lsn, last_time_us) = (last_lsn.max(lsn), last_time_us.max(time_us));
    }
    let mut offset = inventory.get_lsn_offset().max(recorded_offset);
    // The offset shrinks after a jump, and the first archived object may be much later than that.
    if offset > MAX_CLOCK_SKEW_US {
        offset = offset.min(MAX_LSN).next_multiple_of(JUMP_LENGTH);
    }
    // A time far in the past must not use up the LSNs.
    let max_jump_count = last_lsn.saturating_sub(now_us) / JUMP_LENGTH + MAX_EXCESS_JUMP_COUNT;
    offset = offset.min(max_jump_count.saturating_mul(JUMP_LENGTH));
    let mut jump_lsn = now_us.saturating_add(offset);
    if now_us < last_time_us || jump_lsn <= last_lsn {
        // A clock is wrong. With whole jumps, the time still tells two restores apart.
        let distance = last_lsn
            .saturating_add(JUMP_LENGTH)
            .saturating_sub(jump_lsn);
        jump_lsn = jump_lsn.saturating_add(distance.min(MAX_LSN).next_multiple_of(JUMP_LENGTH));
    }
    check_jump_lsn(jump_lsn)?;
    Ok(jump_lsn)
}

fn check_jump_lsn(jump_lsn: Lsn) -> Result<()> {
    ensure!(
        jump_lsn <= MAX_LSN - JUMP_LENGTH,
        "the restored database would continue at LSN {jump_lsn}, too close to the limit of \
         {MAX_LSN}; check this machine's clock"
    );
    Ok(())
}

async fn plan_restore(
    repository: &Repository,
    target: RestoreTarget,
    head_lsn: Lsn,
) -> Result<(Planner, RestorePlan)> {
    let excluded = &HashSet::new();
    let (mut planner, mut plan) = match target {
        RestoreTarget::Latest => {
            let listing_lsn = AuditRecord::read(repository).await?.listing_lsn;
            Planner::load_with_end(repository, excluded, listing_lsn, head_lsn).await?
        }
        _ => (Planner::load(repository, excluded).await?, None),
    };
    let lsn = match target {
        RestoreTarget::Latest => None,
        RestoreTarget::Lsn(lsn) => Some(lsn),
        RestoreTarget::Time(time) => {
            Some(find_lsn_at_time(&mut planner, convert_to_unix_us(time), "restore").await?)
        }
    };
    if let Some(lsn) = lsn {
        plan = planner.plan_lsn(lsn).await?;
    }
    if let Some(plan) = plan {
        return Ok((planner, plan));
    }
    let contents = planner.describe_contents().await?;
    if let Some(lsn) = lsn.filter(|&lsn| lsn != head_lsn) {
        if let RestoreTarget::Time(time) = target {
            let time = format_unix_us(convert_to_unix_us(time));
            bail!(
                "cannot restore {time}: no complete checkpoint leads to LSN {lsn}, the state at \
                 that time; {contents}"
            );
        }
        bail!("cannot restore LSN {lsn}: {contents}");
    }
    let reason = format!(
        "the backup reached LSN {head_lsn}, but an object before it is missing or damaged; {contents}"
    );
    Err(planner
        .repository
        .create_corruption_error(&LogObject::PREFIX.into(), reason))
}

struct Restore<'a> {
    repository: &'a Repository,
    file_system: &'a SharedFileSystem,
    directory: &'a Path,
    database_id: DatabaseId,
    selection: Option<&'a RowSelection<'a>>,
}

impl<'a> Restore<'a> {
    fn new(
        repository: &'a Repository,
        file_system: &'a SharedFileSystem,
        directory: &'a Path,
        selection: Option<&'a RowSelection<'a>>,
    ) -> Self {
        Self {
            repository,
            file_system,
            directory,
            database_id: DatabaseId(rand::random()),
            selection,
        }
    }

    async fn download_database(&self, plan: &RestorePlan, head: LogPosition) -> Result<()> {
        let complete = &plan.checkpoint;
        let path = self.directory.join(STORE_DIRECTORY_NAME);
        let (repository, file_system) = (self.repository, self.file_system);
        let mut checkpoint = None;
        if let Some(RowSelection { prefixes, .. }) =
            self.selection.filter(|it| it.prefixes != [b""])
        {
            match download_rows(repository, complete, prefixes, file_system, &path).await {
                Ok(rows) => checkpoint = Some(rows),
                // Some servers refuse a range.
                Err(error) => {
                    tracing::warn!("fetching whole table files instead of ranges: {error:#}")
                }
            }
        }
        if checkpoint.is_none() {
            download_checkpoint(repository, complete, file_system, &path).await?;
        }
        let checkpoint = checkpoint.as_ref().unwrap_or(&complete.pin.checkpoint);
        self.download_log(plan, head).await?;
        // With a manifest, a later restore would verify the kept files again.
        Ok(install_checkpoint(self.file_system, &path, checkpoint)?)
    }

    async fn download_log(&self, plan: &RestorePlan, head: LogPosition) -> Result<()> {
        let (pin, path) = (&plan.checkpoint.pin, &plan.path);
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
        let append = |batch| Ok(log.append_batch(batch)?);
        self.repository.read_log(path, start.lsn, append).await?;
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

#[cfg(test)]
mod tests {
    use super::*;

    const TIME_US: u64 = 1_800_000_000_000_000;

    fn create_inventory(lsn: Lsn, time_us: u64) -> Inventory {
        let object = LogObject::parse_name(&format!("{lsn}-{lsn}-0-0-{time_us}"), 0).unwrap();
        Inventory::new(vec![object], Vec::new())
    }

    fn choose_after_commit(lsn: Lsn, time_us: u64, now_us: u64) -> Result<Lsn> {
        choose_jump_lsn(&create_inventory(lsn, time_us), 0, lsn, now_us)
    }

    #[test]
    fn clock_error_of_an_hour_is_not_rounded_to_a_jump() {
        let lsn = TIME_US + 3_600_000_000;
        assert_eq!(
            choose_after_commit(lsn, TIME_US, TIME_US + 9).unwrap(),
            lsn + 9
        );
    }

    #[test]
    fn removal_of_old_objects_does_not_lower_jump() {
        let (lsn, later_us) = (TIME_US + JUMP_LENGTH, TIME_US + 5_000_000);
        let first = choose_after_commit(lsn, TIME_US, later_us).unwrap();
        assert!(choose_after_commit(lsn + 1, later_us, later_us + 1).unwrap() > first);
    }

    #[test]
    fn removal_of_objects_older_than_a_jump_does_not_lower_jump() {
        let (lsn, later_us) = (TIME_US + JUMP_LENGTH, TIME_US + JUMP_LENGTH + 5);
        let first = choose_after_commit(lsn, TIME_US, later_us).unwrap();
        let offset = create_inventory(lsn, TIME_US).get_lsn_offset();
        let inventory = create_inventory(lsn + 1, later_us);
        let second = choose_jump_lsn(&inventory, offset, lsn + 1, later_us + 1).unwrap();
        assert!(second > first, "the later restore has lower LSNs");
    }

    #[test]
    fn jump_passes_archived_lsns_and_advances_with_any_clock() {
        for lsn in [7, TIME_US - 5, TIME_US + 3 * JUMP_LENGTH] {
            for (time_us, now_us) in [(TIME_US, TIME_US + 9), (TIME_US, 9), (9, TIME_US + 9)] {
                let [first, second] = [now_us, now_us + 1000]
                    .map(|now_us| choose_after_commit(lsn, time_us, now_us).unwrap());
                assert!((lsn + 1..TIME_US + 20 * JUMP_LENGTH).contains(&first));
                assert_eq!(second, first + 1000);
            }
        }
        assert!(choose_after_commit(Lsn::MAX, 1, TIME_US).is_err());
        assert!(choose_after_commit(7, TIME_US, MAX_LSN).is_err());
    }
}
