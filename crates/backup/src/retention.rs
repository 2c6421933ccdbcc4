//! Chooses the objects that `--keep-checkpoints` removes.

use std::collections::HashSet;
use std::path::Path;

use anyhow::{Result, ensure};
use object_store::path::Path as ObjectPath;

use crate::archive::FailedAudit;
use crate::audit::{PassedAudit, audit_checkpoint};
use crate::objects::{CheckpointObject, Object};
use crate::planner::Planner;
use crate::writer::Writer;

/// Removes all but the newest `checkpoint_count` complete checkpoints, and the objects that only
/// they needed. No checkpoint may be uploaded meanwhile: its table files would look unused.
///
/// A checkpoint stays if the end or the oldest kept checkpoint has damage that it does not share.
pub async fn remove_old_objects(
    writer: &Writer,
    audit: PassedAudit,
    checkpoint_count: usize,
    spool_parent: &Path,
) -> Result<()> {
    let PassedAudit {
        mut planner,
        plan,
        read_paths,
        ..
    } = audit;
    (writer.record_lsn_offset(planner.inventory.get_lsn_offset())).await?;
    let mut unused_tables = planner.tables.clone();
    let mut start_lsn = plan.checkpoint.object.replay_after_lsn;
    // Two nodes' checkpoints of one state count once, or they would displace an older state.
    let mut kept_lsns = HashSet::new();
    let (mut old_checkpoints, mut oldest_kept) = (Vec::new(), None);
    for object in planner.inventory.rank_checkpoints(&plan.path) {
        if kept_lsns.len() == checkpoint_count || kept_lsns.contains(&object.position_lsn) {
            old_checkpoints.push(object);
        } else if let Some(checkpoint) = planner.load_checkpoint(object).await? {
            kept_lsns.insert(object.position_lsn);
            start_lsn = start_lsn.min(object.replay_after_lsn);
            for (_, table) in &checkpoint.tables {
                unused_tables.remove(&table.key);
            }
            oldest_kept = Some(checkpoint);
        }
    }
    if let Some(mut skipped_paths) = find_shared_tables(&mut planner, &old_checkpoints).await? {
        skipped_paths.extend(read_paths);
        let (newest, spans) = (&plan.checkpoint, plan.get_needed_spans());
        ensure!(
            audit_checkpoint(writer, newest, spans, &skipped_paths, spool_parent).await?,
            FailedAudit(plan.path.end_lsn)
        );
        skipped_paths.extend(newest.tables.iter().map(|(_, table)| table.get_path()));
        if let Some(oldest) = &oldest_kept
            && !audit_checkpoint(writer, oldest, &[], &skipped_paths, spool_parent).await?
        {
            // It is now incomplete, so the next call keeps an older checkpoint instead.
            return Ok(());
        }
    }
    let mut old_paths: Vec<_> = old_checkpoints.iter().map(Object::get_path).collect();
    let log_objects = planner.inventory.log_objects.iter();
    let old_log = log_objects.filter(|object| object.last_lsn <= start_lsn);
    old_paths.extend(old_log.map(Object::get_path));
    old_paths.extend(unused_tables.values().map(Object::get_path));
    old_paths.extend(planner.unusable_paths);
    writer.remove_objects(old_paths).await
}

/// Returns the table files that all complete `checkpoints` need, or `None` if none is complete.
async fn find_shared_tables(
    planner: &mut Planner,
    checkpoints: &[CheckpointObject],
) -> Result<Option<HashSet<ObjectPath>>> {
    let mut shared_paths: Option<HashSet<_>> = None;
    for &object in checkpoints {
        if let Some(checkpoint) = planner.load_checkpoint(object).await? {
            let paths = checkpoint.tables.iter().map(|(_, table)| table.get_path());
            let paths = paths
                .filter(|path| (shared_paths.as_ref()).is_none_or(|shared| shared.contains(path)));
            shared_paths = Some(paths.collect());
        }
    }
    Ok(shared_paths)
}
