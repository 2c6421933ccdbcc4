//! Checks that the end of a repository can be restored, whatever else has changed the repository.
//!
//! A listing reveals missing and truncated objects. Reading every object would cost a whole restore
//! for each backup, so only these are read: all that were modified since the last audit by anything
//! but this backup, and a random sample of the others.

use std::collections::HashSet;
use std::path::Path;

use anyhow::Result;
use object_store::path::Path as ObjectPath;
use rand::seq::SliceRandom;
use waybill_store::CheckpointFile;

use crate::file_receiver::{CheckpointDirectory, create_spool};
use crate::ignore_corruption;
use crate::objects::{LogObject, Object, TableObject};
use crate::planner::{Planner, RestorePlan};
use crate::repository::Head;
use crate::writer::Writer;

/// The sample ends with the object that reaches this length.
const SAMPLE_BYTES: u64 = 64 << 20;

/// The result of an audit that has found nothing wrong.
pub struct PassedAudit {
    pub planner: Planner,
    pub plan: RestorePlan,
    /// The next [`Head::audited_time_us`].
    pub audited_time_us: u64,
}

enum Contents<'a> {
    Frames(&'a LogObject),
    Table(&'a CheckpointFile, &'a TableObject),
}

struct NeededObject<'a> {
    path: ObjectPath,
    length: u64,
    modified_time_us: u64,
    contents: Contents<'a>,
}

/// Returns `None` unless a restore would reach `head`. Damaged objects are then in quarantine.
pub async fn audit_repository(
    writer: &Writer,
    head: Head,
    spool_parent: &Path,
) -> Result<Option<PassedAudit>> {
    let mut planner = writer.load_planner().await?;
    let Some(plan) = planner.plan_end(head.position.lsn).await? else {
        tracing::warn!("{}", planner.describe_contents().await?);
        return Ok(None);
    };
    let objects = list_needed_objects(&plan);
    let audited_time_us =
        (objects.iter().map(|object| object.modified_time_us)).fold(head.audited_time_us, u64::max);
    let (_spool, directory) = create_spool(spool_parent, plan.checkpoint.pin.checkpoint.clone())?;
    let mut is_intact = true;
    for object in select_objects(objects, &writer.take_new_paths(), head.audited_time_us) {
        if ignore_corruption(verify_object(writer, &object, &directory).await)?.is_none() {
            writer.quarantine_object(&object.path).await?;
            is_intact = false;
        }
    }
    Ok(is_intact.then_some(PassedAudit {
        planner,
        plan,
        audited_time_us,
    }))
}

fn list_needed_objects(plan: &RestorePlan) -> Vec<NeededObject<'_>> {
    let log = (plan.get_needed_spans().iter()).map(|(object, _)| NeededObject {
        path: object.get_path(),
        length: object.length,
        modified_time_us: object.modified_time_us,
        contents: Contents::Frames(object),
    });
    let tables = (plan.checkpoint.tables.iter()).map(|(file, object)| NeededObject {
        path: object.get_path(),
        length: file.length,
        modified_time_us: object.modified_time_us,
        contents: Contents::Table(file, object),
    });
    log.chain(tables).collect()
}

fn select_objects<'a>(
    mut objects: Vec<NeededObject<'a>>,
    new_paths: &HashSet<ObjectPath>,
    audited_time_us: u64,
) -> Vec<NeededObject<'a>> {
    objects.retain(|object| !new_paths.contains(&object.path));
    objects.shuffle(&mut rand::rng());
    let mut sampled_bytes = 0;
    objects.retain(|object| {
        // S3 has times in whole seconds, so an equal one may be of a later modification.
        if object.modified_time_us >= audited_time_us {
            return true;
        }
        let is_sampled = sampled_bytes < SAMPLE_BYTES;
        sampled_bytes += object.length;
        is_sampled
    });
    objects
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
