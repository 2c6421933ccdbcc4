//! What a running backup knows about its repository, and the work that follows each checkpoint.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use tokio::task::JoinSet;
use waybill_wal::{DatabaseId, LogPosition, Lsn};

use crate::audit::audit_repository;
use crate::objects::{LogObject, Object};
use crate::repository::Head;
use crate::retention::remove_old_objects;
use crate::writer::Writer;
use crate::{BackupOptions, ignore_corruption};

/// Some S3 services allow one write per key and second, and a versioned bucket keeps each.
const HEAD_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Debug, thiserror::Error)]
#[error("objects that a restore of LSN {0} needs are missing or damaged")]
pub struct FailedAudit(Lsn);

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
    pub lost_position: Option<LogPosition>,
    stored_head: Option<Head>,
    head_written_at: Instant,
    audited_time_us: u64,
    /// Holds at most one task. It returns the next `audited_time_us`.
    maintenance: JoinSet<Result<u64>>,
}

impl Archive {
    pub async fn load(writer: Arc<Writer>) -> Result<Self> {
        let repository = &writer.repository;
        let database_id = ignore_corruption(repository.read_database_id().await)?.flatten();
        let stored_head = ignore_corruption(repository.read_head().await)?.flatten();
        let head_position = stored_head.map(|head| head.position);
        let end = find_end(&writer, head_position.map_or(0, |position| position.lsn)).await?;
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
            stored_head,
            head_written_at: Instant::now(),
            audited_time_us: stored_head.map_or(0, |head| head.audited_time_us),
            maintenance: JoinSet::new(),
        })
    }

    /// Lists the repository again, after a [`FailedAudit`].
    pub async fn reload(&mut self) -> Result<()> {
        let loaded = Self::load(self.writer.clone()).await?;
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

    /// Audits the repository and then removes old objects, while the log is being archived.
    pub fn start_maintenance(&mut self, options: &BackupOptions) {
        let Some(head) = self.get_current_head() else {
            return;
        };
        let (writer, options) = (self.writer.clone(), options.clone());
        self.maintenance.spawn(async move {
            let audit = audit_repository(&writer, head, &options.spool_directory).await?;
            let audit = audit.ok_or(FailedAudit(head.position.lsn))?;
            let audited_time_us = audit.audited_time_us;
            if let Some(count) = options.kept_checkpoint_count {
                remove_old_objects(&writer, audit, count.get()).await?;
            }
            Ok(audited_time_us)
        });
    }

    /// Returns whether maintenance is still running, or its error.
    pub fn poll_maintenance(&mut self) -> Result<bool> {
        if let Some(result) = self.maintenance.try_join_next() {
            self.audited_time_us = result??;
        }
        Ok(!self.maintenance.is_empty())
    }

    pub async fn wait_for_maintenance(&mut self) -> Result<()> {
        if let Some(result) = self.maintenance.join_next().await {
            self.audited_time_us = result??;
        }
        Ok(())
    }

    /// Returns the end of the backup, once an audit has shown that it can be restored.
    pub async fn finish(&mut self, options: &BackupOptions) -> Result<Lsn> {
        self.wait_for_maintenance().await?;
        let Some(end) = self.end else {
            bail!("interrupted before a checkpoint was stored");
        };
        if let Some(lost) = self.lost_position {
            return Err(FailedAudit(lost.lsn).into());
        }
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

    /// Does nothing if the stored head is current, or is ahead because objects were lost.
    pub async fn write_head(&mut self) -> Result<()> {
        let head = self
            .get_current_head()
            .filter(|_| self.lost_position.is_none());
        if let Some(head) = head.filter(|&head| Some(head) != self.stored_head) {
            self.writer.write_head(&head).await?;
            self.stored_head = Some(head);
            self.head_written_at = Instant::now();
        }
        Ok(())
    }

    fn get_current_head(&self) -> Option<Head> {
        Some(Head {
            position: self.end?.position,
            audited_time_us: self.audited_time_us,
        })
    }
}

/// Returns the end that a restore would reach or, if it would fail, an earlier one.
async fn find_end(writer: &Writer, head_lsn: Lsn) -> Result<Option<RestorableEnd>> {
    loop {
        let mut planner = writer.load_planner().await?;
        let plan = match planner.plan_end(head_lsn).await? {
            None => planner.plan_end(0).await?,
            plan => plan,
        };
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
