//! What a running backup knows about its repository, and the work that follows each checkpoint.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use tokio::task::JoinSet;
use waybill_wal::{DatabaseId, LogPosition, Lsn};

use crate::audit::{AuditRecord, audit_repository};
use crate::log_merge::merge_log_objects;
use crate::objects::{LogObject, Object};
use crate::planner::Planner;
use crate::repository::{Gap, Head};
use crate::retention::{is_removal_due, remove_old_objects};
use crate::writer::Writer;
use crate::{BackupOptions, ignore_corruption};

/// Some S3 services allow one write per key and second, and a versioned bucket keeps each.
const HEAD_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Debug, thiserror::Error)]
#[error("objects that a restore of LSN {0} needs are missing or damaged")]
pub struct FailedAudit(pub Lsn);

/// The last frame that can be restored.
#[derive(Clone, Copy, Debug)]
pub struct RestorableEnd {
    /// The archived log has no gap between this LSN and `position`.
    pub start_lsn: Lsn,
    pub position: LogPosition,
}

pub struct Archive {
    pub writer: Arc<Writer>,
    pub database_id: Option<DatabaseId>,
    pub end: Option<RestorableEnd>,
    /// The last frame that was ever archived, if that is after `end`. Nodes must agree with it.
    /// Until `end` has reached its LSN, the head stays there and nothing is removed.
    pub lost_position: Option<LogPosition>,
    /// It stays in the repository until a backup has ended with it, so a kill does not hide it.
    pub gap: Option<Gap>,
    stored_head: Option<Head>,
    head_written_at: Instant,
    /// Whether the stored head may have an earlier format version.
    needs_head_upgrade: bool,
    audit_record: AuditRecord,
    /// Holds at most one task. It returns the next `audit_record`.
    maintenance: JoinSet<Result<AuditRecord>>,
}

impl Archive {
    pub async fn load(writer: Arc<Writer>) -> Result<Self> {
        let audit_record = AuditRecord::read(&writer.repository).await?;
        if audit_record.listing_lsn.is_none() {
            writer.restrict_access();
        }
        Self::load_with_record(writer, audit_record).await
    }

    async fn load_with_record(writer: Arc<Writer>, audit_record: AuditRecord) -> Result<Self> {
        let repository = &writer.repository;
        let database_id = ignore_corruption(repository.read_database_id().await)?.flatten();
        let stored_head = ignore_corruption(repository.read_head().await)?.flatten();
        let gap = ignore_corruption(repository.read_gap().await)?.flatten();
        let head_position = stored_head.map(|head| head.position);
        let head_lsn = head_position.map_or(0, |position| position.lsn);
        let end = find_end(&writer, audit_record.listing_lsn, head_lsn).await?;
        let last_position = match head_position {
            None if end.is_none() => find_last_position(&writer).await?,
            position => position,
        };
        Ok(Self {
            writer,
            database_id,
            end,
            lost_position: last_position
                .filter(|last| end.is_none_or(|end| end.position.lsn < last.lsn)),
            gap,
            stored_head,
            head_written_at: Instant::now(),
            needs_head_upgrade: stored_head.is_some(),
            audit_record,
            maintenance: JoinSet::new(),
        })
    }

    /// Lists the whole repository, after a [`FailedAudit`].
    pub async fn reload(&mut self) -> Result<()> {
        self.audit_record.listing_lsn = None;
        let loaded = Self::load_with_record(self.writer.clone(), self.audit_record.clone()).await?;
        *self = Self {
            database_id: self.database_id,
            ..loaded
        };
        Ok(())
    }

    pub async fn advance_end(&mut self, end: RestorableEnd) -> Result<()> {
        self.end = Some(end);
        self.lost_position
            .take_if(|lost| lost.lsn <= end.position.lsn);
        if self.stored_head.is_none() || self.head_written_at.elapsed() >= HEAD_INTERVAL {
            self.write_head().await?;
        }
        Ok(())
    }

    /// Keeps the present end restorable while the log is archived from a new checkpoint, which
    /// after a lossy promotion can be older than that end.
    pub async fn begin_new_range(&mut self) -> Result<()> {
        self.wait_for_maintenance().await?;
        self.write_head().await?;
        self.lost_position = (self.lost_position).or(self.end.map(|end| end.position));
        Ok(())
    }

    /// Must precede the manifest from which the backup continues behind `gap`.
    pub async fn record_gap(&mut self, gap: Gap) -> Result<()> {
        let earlier = self.gap.unwrap_or(gap);
        let merged = Gap {
            after_lsn: gap.after_lsn.min(earlier.after_lsn),
            last_lsn: gap.last_lsn.max(earlier.last_lsn),
        };
        self.writer.write_gap(Some(merged)).await?;
        self.gap = Some(merged);
        Ok(())
    }

    /// Audits the repository and then removes and merges old objects, while the log is being archived.
    /// Returns false, and starts nothing, while the end is before an earlier one.
    pub fn start_maintenance(&mut self, options: &BackupOptions) -> bool {
        let Some(head) = self.get_current_head() else {
            return false;
        };
        let (writer, options) = (self.writer.clone(), options.clone());
        let previous = self.audit_record.clone();
        (self.maintenance).spawn(async move {
            run_maintenance(&writer, head.position.lsn, previous, &options).await
        });
        true
    }

    /// Returns whether maintenance is still running, or its error.
    pub fn poll_maintenance(&mut self) -> Result<bool> {
        if let Some(result) = self.maintenance.try_join_next() {
            self.audit_record = result??;
        }
        Ok(!self.maintenance.is_empty())
    }

    pub async fn wait_for_maintenance(&mut self) -> Result<()> {
        if let Some(result) = self.maintenance.join_next().await {
            self.audit_record = result??;
        }
        Ok(())
    }

    /// Returns the end of the backup, once an audit has shown that it can be restored.
    pub async fn finish(&mut self, options: &BackupOptions) -> Result<Lsn> {
        // The audit can take long enough for the process to be killed.
        self.write_head().await?;
        self.wait_for_maintenance().await?;
        let Some(end) = self.end else {
            bail!("interrupted before a checkpoint was stored");
        };
        if let Some(lost) = self.lost_position {
            bail!(
                "the new copy of the log ends at LSN {}, before the backup's earlier end at LSN {}",
                end.position.lsn,
                lost.lsn
            );
        }
        tracing::info!(lsn = end.position.lsn, "verifying the backup");
        self.start_maintenance(options);
        self.wait_for_maintenance().await?;
        let stored_id = ignore_corruption(self.writer.repository.read_database_id().await)?;
        if let Some(database_id) = self.database_id.filter(|_| stored_id.flatten().is_none()) {
            self.writer.write_database_id(database_id).await?;
        }
        // Written in any case, because it may have been deleted.
        self.stored_head = None;
        self.write_head().await?;
        Ok(end.position.lsn)
    }

    /// Must precede uploads, so that an earlier release refuses frames that it would misread.
    pub async fn upgrade_head(&mut self) -> Result<()> {
        if let Some(head) = self.stored_head.filter(|_| self.needs_head_upgrade) {
            self.writer.write_head(&head).await?;
            self.head_written_at = Instant::now();
        }
        self.needs_head_upgrade = false;
        Ok(())
    }

    /// Does nothing if the stored head is current, or is ahead of the end.
    pub async fn write_head(&mut self) -> Result<()> {
        let head = self.get_current_head();
        if let Some(head) = head.filter(|&head| Some(head) != self.stored_head) {
            self.writer.write_head(&head).await?;
            self.stored_head = Some(head);
            self.head_written_at = Instant::now();
        }
        Ok(())
    }

    fn get_current_head(&self) -> Option<Head> {
        self.lost_position.is_none().then_some(Head {
            position: self.end?.position,
            audited_time_us: 0,
        })
    }
}

async fn run_maintenance(
    writer: &Writer,
    end_lsn: Lsn,
    previous: AuditRecord,
    options: &BackupOptions,
) -> Result<AuditRecord> {
    let is_removal_due = is_removal_due(writer, options.retention).await?;
    let audit = audit_repository(writer, end_lsn, &previous, is_removal_due, options).await?;
    let mut audit = audit.ok_or(FailedAudit(end_lsn))?;
    (writer.record_lsn_offset(audit.planner.inventory.get_lsn_offset())).await?;
    let mut merge_after_lsn = previous.listing_lsn.unwrap_or(0).saturating_sub(1);
    if is_removal_due {
        let removal = remove_old_objects(
            writer,
            &mut audit,
            options.retention,
            &options.spool_directory,
        );
        merge_after_lsn = merge_after_lsn.max(removal.await?);
    }
    let spans = audit.plan.path.get_spans_after(merge_after_lsn);
    let listing_lsn = audit.plan.get_listing_lsn();
    merge_log_objects(
        writer,
        &spans[..spans.partition_point(|span| span.1 < listing_lsn)],
    )
    .await?;
    audit.record.write(writer).await?;
    Ok(audit.record)
}

/// Returns the end that a restore would reach or, if it would fail, an earlier one. With
/// `listing_lsn`, it assumes that the table files are present, which the next audit checks.
async fn find_end(
    writer: &Writer,
    mut listing_lsn: Option<Lsn>,
    head_lsn: Lsn,
) -> Result<Option<RestorableEnd>> {
    loop {
        let mut plan = None;
        if let Some(lsn) = listing_lsn.take() {
            let excluded_paths = writer.get_excluded_paths();
            let recent =
                Planner::plan_recent_end(&writer.repository, &excluded_paths, lsn, head_lsn);
            plan = recent.await?.map(|(_, plan)| plan);
        }
        if plan.is_none() {
            let mut planner = writer.load_planner().await?;
            plan = match planner.plan_end(head_lsn).await? {
                None => planner.plan_end(0).await?,
                plan => plan,
            };
        }
        let Some(plan) = plan else {
            return Ok(None);
        };
        if let Some(position) = ignore_corruption(plan.read_end_position(&writer.repository).await)?
        {
            return Ok(Some(RestorableEnd {
                start_lsn: plan.path.get_start_lsn(),
                position,
            }));
        }
        let (object, _) = plan.get_needed_spans().last().expect("it was read");
        writer.quarantine_object(&object.get_path()).await?;
    }
}

/// Returns a late frame of a repository that has no head and nothing to restore.
async fn find_last_position(writer: &Writer) -> Result<Option<LogPosition>> {
    let log_objects = writer.list_objects::<LogObject>().await?.objects;
    let positions = log_objects.into_iter().map(|object| object.previous);
    Ok(positions.max_by_key(|position| position.lsn))
}
