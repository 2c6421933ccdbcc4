//! Checks that the end of a repository can be restored, whatever else has changed the repository.
//!
//! A listing reveals missing and truncated objects. Only a read reveals other damage, so each needed
//! object is read unless this process has recently verified it.

use std::collections::{HashMap, HashSet};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::path::Path as ObjectPath;
use waybill_store::CheckpointFile;
use waybill_wal::Lsn;

use crate::file_receiver::{CheckpointDirectory, create_spool};
use crate::ignore_corruption;
use crate::objects::{LogObject, Object, TableObject};
use crate::planner::{CompleteCheckpoint, Planner, RestorePlan};
use crate::writer::Writer;

/// A continuous backup reads an unmodified object again after this time.
const VERIFICATION_INTERVAL: Duration = Duration::from_secs(24 * 60 * 60);
const MAX_CONCURRENT_READ_COUNT: usize = 4;

/// The time of the last verification, by the path and modification time of the object.
pub type VerificationTimes = HashMap<(ObjectPath, u64), Instant>;

/// The result of an audit that has found nothing wrong.
pub struct PassedAudit {
    pub planner: Planner,
    pub plan: RestorePlan,
    pub verification_times: VerificationTimes,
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
    previous_times: VerificationTimes,
    spool_parent: &Path,
) -> Result<Option<PassedAudit>> {
    let mut planner = writer.load_planner().await?;
    let Some(plan) = planner.plan_end(end_lsn).await? else {
        tracing::warn!("{}", planner.describe_contents().await?);
        return Ok(None);
    };
    let (mut verification_times, mut reads) = (VerificationTimes::new(), Vec::new());
    for object in list_needed_objects(&plan.checkpoint, plan.get_needed_spans()) {
        let key = (object.path.clone(), object.modified_time_us);
        let time = match previous_times.get(&key) {
            Some(&time) if time.elapsed() < VERIFICATION_INTERVAL => time,
            _ => {
                reads.push(object);
                Instant::now()
            }
        };
        verification_times.insert(key, time);
    }
    let read_paths = reads.iter().map(|object| object.path.clone()).collect();
    let is_intact = audit_objects(writer, &plan.checkpoint, reads, spool_parent).await?;
    Ok(is_intact.then_some(PassedAudit {
        planner,
        plan,
        verification_times,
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
