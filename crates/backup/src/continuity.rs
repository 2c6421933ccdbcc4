//! Tells a gap in the archived log from a fork.
//!
//! A node that retains the last archived frame compares its running checksum. For an older frame the
//! epochs are the proof: one process wrote all frames of an epoch.

use std::path::Path;

use anyhow::{Result, ensure};
use waybill_engine::{CheckpointPin, STORE_DIRECTORY_NAME, get_epoch_id};
use waybill_replication::OfferedCheckpoint;
use waybill_wal::Lsn;

use crate::inventory::LogPath;
use crate::writer::Writer;
use crate::{Repository, ignore_corruption};

#[derive(Debug, thiserror::Error)]
#[error(
    "forked history or foreign database: the repository's frame at LSN {0} is not known to be in \
     the node's history; back this node up to a new repository"
)]
pub struct HistoryConflict(Lsn);

/// Checks that the node which has sent `offered` instead of the frames after `lsn` either had the
/// archived frame at `lsn`, or has discarded it in a promotion.
pub async fn check_continuity(
    writer: &Writer,
    lsn: Lsn,
    offered: &OfferedCheckpoint,
    is_same_database: bool,
) -> Result<()> {
    let store_directory = Path::new(STORE_DIRECTORY_NAME);
    let pin = CheckpointPin::new(offered.checkpoint.clone(), store_directory)?;
    let epochs = pin.list_epochs(store_directory)?;
    let (earlier, later) = epochs.split_at(epochs.partition_point(|epoch| epoch.first_lsn <= lsn));
    // The node retains every LSN from `replay_after`, apart from those that it has jumped over.
    let is_discarded =
        lsn >= pin.replay_after.lsn || later.first().is_some_and(|next| next.previous_lsn < lsn);
    let archived_epoch_id = if is_discarded {
        None
    } else {
        find_archived_epoch_id(writer, lsn).await?
    };
    let is_continuous = match archived_epoch_id {
        Some(id) => earlier.last().is_some_and(|epoch| epoch.id == id),
        None => is_same_database,
    };
    ensure!(is_continuous, HistoryConflict(lsn));
    Ok(())
}

/// Returns the id of the last epoch that starts on `path` after `after_lsn`.
pub async fn find_epoch_id_after(
    repository: &Repository,
    path: &LogPath,
    after_lsn: Lsn,
) -> Result<Option<u64>> {
    for (object, last_lsn) in path.get_spans_after(after_lsn).iter().rev() {
        if object.epoch_count > 0 || object.upload_id.is_format_1() {
            let batch = repository.read_frames(object).await?;
            let batch = batch.split_after(*last_lsn).0.split_after(after_lsn).1;
            if let Some(id) = batch.iter().filter_map(|frame| get_epoch_id(&frame)).last() {
                return Ok(Some(id));
            }
        }
    }
    Ok(None)
}

/// Returns the last epoch at or below `lsn` of which the repository still knows.
async fn find_archived_epoch_id(writer: &Writer, lsn: Lsn) -> Result<Option<u64>> {
    let inventory = writer.load_planner().await?.inventory;
    let (repository, path) = (&writer.repository, inventory.trace_path(lsn));
    let (mut checkpoint_lsn, mut checkpoint_epoch_id) = (0, None);
    let checkpoints = inventory.rank_checkpoints(&path).into_iter();
    for object in checkpoints.filter(|object| object.position_lsn <= lsn) {
        if let Some(pin) = ignore_corruption(repository.read_checkpoint(&object).await)? {
            let epochs = pin.list_epochs(Path::new(STORE_DIRECTORY_NAME))?;
            checkpoint_lsn = object.position_lsn;
            checkpoint_epoch_id = epochs.last().map(|epoch| epoch.id);
            break;
        }
    }
    let logged = ignore_corruption(find_epoch_id_after(repository, &path, checkpoint_lsn).await)?;
    Ok(logged.flatten().or(checkpoint_epoch_id))
}
