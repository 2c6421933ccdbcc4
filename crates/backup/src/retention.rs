//! Chooses the objects that `--keep-checkpoints` removes.

use anyhow::Result;

use crate::Repository;
use crate::repository::{Head, format_table_name};

/// Removes all but the newest `checkpoint_count` checkpoints, and the objects that only they
/// needed. `head` stops covering the old log before any of it is removed.
pub async fn remove_old_objects(
    repository: &Repository,
    head: &mut Head,
    checkpoint_count: usize,
) -> Result<()> {
    let inventory = repository.read_inventory().await?;
    let checkpoints = inventory.rank_checkpoints(head.position.lsn);
    let (old, kept) = checkpoints.split_at(checkpoints.len().saturating_sub(checkpoint_count));
    let Some(start_lsn) = kept.iter().map(|object| object.replay_after_lsn).min() else {
        return Ok(());
    };
    let mut unused_tables = repository.list_table_names().await?;
    for object in kept {
        for file in repository.read_checkpoint(object).await?.get_files() {
            unused_tables.remove(&format_table_name(&file));
        }
    }
    head.start_lsn = head.start_lsn.max(start_lsn);
    repository.write_head(head).await?;
    let mut old_log = inventory.log_objects;
    old_log.retain(|object| object.last_lsn <= start_lsn);
    (repository.remove_unused_objects(old, &old_log, unused_tables)).await
}
