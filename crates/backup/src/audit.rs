//! Checks that the end of a repository can be restored, whatever else has changed the repository.
//!
//! A listing reveals missing and truncated objects. Only a read reveals other damage, so each needed
//! object is read after its upload, after a modification, and once per period.

use std::collections::HashSet;
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::path::Path as ObjectPath;
use serde::{Deserialize, Serialize};
use waybill_store::CheckpointFile;
use waybill_wal::Lsn;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::file_receiver::{CheckpointDirectory, create_spool};
use crate::objects::{LogObject, Object, TableObject};
use crate::planner::{CompleteCheckpoint, Planner, RestorePlan};
use crate::writer::Writer;
use crate::{BackupOptions, Repository, convert_to_unix_us, ignore_corruption};

const AUDIT: &str = "audit";
const MAX_CONCURRENT_READ_COUNT: usize = 4;

/// What an audit leaves in the repository for the next one, and for restores. A lost or outdated
/// record costs only listings and reads.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct AuditRecord {
    /// See [`RestorePlan::get_listing_lsn`].
    pub listing_lsn: Option<Lsn>,
    time_us: u64,
    /// The needed objects, all of which have been read.
    verified_hashes: HashSet<u64>,
}

impl AuditRecord {
    pub async fn read(repository: &Repository) -> Result<Self> {
        let record = repository.read_record(&AUDIT.into(), |record| record).await;
        Ok(ignore_corruption(record)?.flatten().unwrap_or_default())
    }

    pub async fn write(&self, writer: &Writer) -> Result<()> {
        writer.repository.write_record(&AUDIT.into(), self).await
    }

    /// Returns whether the object with `hash` must be read at `now_us`. The hash selects its time
    /// within each `period`, so the reads spread evenly.
    fn is_read_due(&self, hash: u64, now_us: u64, period: Duration) -> bool {
        let period_us = period.as_micros().max(1);
        let count_periods = |time_us: u64| (u128::from(time_us) + u128::from(hash)) / period_us;
        !self.verified_hashes.contains(&hash)
            || count_periods(self.time_us) != count_periods(now_us)
    }
}

/// The result of an audit that has found nothing wrong.
pub struct PassedAudit {
    pub planner: Planner,
    pub plan: RestorePlan,
    pub record: AuditRecord,
    /// The objects that this audit has read.
    pub read_paths: HashSet<ObjectPath>,
}

enum Contents<'a> {
    Frames(&'a LogObject),
    Table(&'a CheckpointFile, &'a TableObject),
}

struct NeededObject<'a> {
    path: ObjectPath,
    modified_time_us: u64,
    contents: Contents<'a>,
}

/// Returns `None` unless a restore would reach `end_lsn`. Damaged objects are then in quarantine.
pub async fn audit_repository(
    writer: &Writer,
    end_lsn: Lsn,
    previous: &AuditRecord,
    lists_all_objects: bool,
    options: &BackupOptions,
) -> Result<Option<PassedAudit>> {
    let listing_lsn = previous.listing_lsn.filter(|_| !lists_all_objects);
    let excluded_paths = writer.get_excluded_paths();
    let (mut planner, plan) =
        Planner::load_with_end(&writer.repository, &excluded_paths, listing_lsn, end_lsn).await?;
    let Some(plan) = plan else {
        tracing::warn!("{}", planner.describe_contents().await?);
        return Ok(None);
    };
    let mut record = AuditRecord {
        listing_lsn: Some(plan.get_listing_lsn()),
        time_us: convert_to_unix_us(SystemTime::now()),
        verified_hashes: HashSet::new(),
    };
    let mut reads = list_needed_objects(&plan.checkpoint, plan.get_needed_spans());
    reads.retain(|object| {
        let hash = xxh3_64_with_seed(object.path.as_ref().as_bytes(), object.modified_time_us);
        record.verified_hashes.insert(hash);
        previous.is_read_due(hash, record.time_us, options.audit_period)
    });
    let read_paths = reads.iter().map(|object| object.path.clone()).collect();
    let is_intact =
        audit_objects(writer, &plan.checkpoint, reads, &options.spool_directory).await?;
    Ok(is_intact.then_some(PassedAudit {
        planner,
        plan,
        record,
        read_paths,
    }))
}

/// Returns whether the table files of `checkpoint` and the objects of `spans` are intact, apart from
/// `skipped_paths`. Damaged objects are then in quarantine.
pub async fn audit_checkpoint(
    writer: &Writer,
    checkpoint: &CompleteCheckpoint,
    spans: &[(LogObject, Lsn)],
    skipped_paths: &HashSet<ObjectPath>,
    spool_parent: &Path,
) -> Result<bool> {
    let mut objects = list_needed_objects(checkpoint, spans);
    objects.retain(|object| !skipped_paths.contains(&object.path));
    audit_objects(writer, checkpoint, objects, spool_parent).await
}

async fn audit_objects(
    writer: &Writer,
    checkpoint: &CompleteCheckpoint,
    objects: Vec<NeededObject<'_>>,
    spool_parent: &Path,
) -> Result<bool> {
    let (_spool, directory) = create_spool(spool_parent, checkpoint.pin.checkpoint.clone())?;
    let reads: Vec<_> = (objects.into_iter())
        .map(|object| audit_object(writer, object, &directory))
        .collect();
    let reads = stream::iter(reads).buffer_unordered(MAX_CONCURRENT_READ_COUNT);
    Ok(!reads.try_collect::<Vec<_>>().await?.contains(&false))
}

fn list_needed_objects<'a>(
    checkpoint: &'a CompleteCheckpoint,
    spans: &'a [(LogObject, Lsn)],
) -> Vec<NeededObject<'a>> {
    let log = spans.iter().map(|(object, _)| NeededObject {
        path: object.get_path(),
        modified_time_us: object.modified_time_us,
        contents: Contents::Frames(object),
    });
    let tables = checkpoint.tables.iter().map(|(file, object)| NeededObject {
        path: object.get_path(),
        modified_time_us: object.modified_time_us,
        contents: Contents::Table(file, object),
    });
    log.chain(tables).collect()
}

/// Returns whether `object` is intact, and otherwise quarantines it.
async fn audit_object(
    writer: &Writer,
    object: NeededObject<'_>,
    directory: &CheckpointDirectory,
) -> Result<bool> {
    let is_intact = ignore_corruption(verify_object(writer, &object, directory).await)?.is_some();
    if !is_intact {
        writer.quarantine_object(&object.path).await?;
    }
    Ok(is_intact)
}

async fn verify_object(
    writer: &Writer,
    object: &NeededObject<'_>,
    directory: &CheckpointDirectory,
) -> Result<()> {
    match object.contents {
        Contents::Frames(object) => writer.repository.read_frames(object).await.map(drop),
        Contents::Table(listing, object) => {
            let result = writer.repository.download_table(object, listing, directory);
            let result = result.await.map(drop);
            (directory.file_system).remove_file(&directory.path.join(&listing.name))?;
            result
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_object_is_read_once_per_period_and_the_reads_spread_evenly() {
        const DAY_US: u64 = 86_400_000_000;
        let hashes: Vec<_> = (0..3000)
            .map(|seed| xxh3_64_with_seed(b"object", seed))
            .collect();
        let mut read_hashes = HashSet::new();
        for day in 20_000..20_030 {
            let previous = AuditRecord {
                listing_lsn: None,
                time_us: day * DAY_US,
                verified_hashes: hashes.iter().copied().collect(),
            };
            let period = Duration::from_micros(30 * DAY_US);
            assert!(previous.is_read_due(7, previous.time_us, period));
            let is_due = |&&hash: &&u64| previous.is_read_due(hash, (day + 1) * DAY_US, period);
            let due: Vec<u64> = hashes.iter().filter(is_due).copied().collect();
            assert!((60..140).contains(&due.len()), "{}", due.len());
            assert!(due.into_iter().all(|hash| read_hashes.insert(hash)));
        }
        assert_eq!(read_hashes.len(), hashes.len());
    }
}
