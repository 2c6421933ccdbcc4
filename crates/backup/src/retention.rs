//! Chooses the objects that `--keep-checkpoints` removes.

use std::collections::HashSet;

use anyhow::Result;

use crate::audit::PassedAudit;
use crate::objects::Object;
use crate::writer::Writer;

/// Removes all but the newest `checkpoint_count` complete checkpoints, and the objects that only
/// they needed. No checkpoint may be uploaded meanwhile: its table files would look unused.
pub async fn remove_old_objects(
    writer: &Writer,
    audit: PassedAudit,
    checkpoint_count: usize,
) -> Result<()> {
    let PassedAudit {
        mut planner, plan, ..
    } = audit;
    let mut unused_tables = planner.tables.clone();
    let mut start_lsn = plan.checkpoint.object.replay_after_lsn;
    // Two nodes' checkpoints of one state count once, or they would displace an older state.
    let mut kept_lsns = HashSet::new();
    let mut old_paths = Vec::new();
    for object in planner.inventory.rank_checkpoints(&plan.path) {
        if kept_lsns.len() == checkpoint_count || kept_lsns.contains(&object.position_lsn) {
            old_paths.push(object.get_path());
        } else if let Some(checkpoint) = planner.load_checkpoint(object).await? {
            kept_lsns.insert(object.position_lsn);
            start_lsn = start_lsn.min(object.replay_after_lsn);
            for (_, table) in checkpoint.tables {
                unused_tables.remove(&table.key);
            }
        }
    }
    let log_objects = planner.inventory.log_objects.iter();
    let old_log = log_objects.filter(|object| object.last_lsn <= start_lsn);
    old_paths.extend(old_log.map(Object::get_path));
    old_paths.extend(unused_tables.values().map(Object::get_path));
    old_paths.extend(planner.unusable_paths);
    writer.remove_objects(old_paths).await
}
