//! Tells a gap in the archived log from a fork.
//!
//! A node that retains the last archived frame compares its running checksum. For an older frame the
//! epochs are the proof: one process wrote all frames of an epoch. A log that ends before the archived
//! one is a fork only on a serving primary, which has every committed frame of its history.

use std::path::Path;

use anyhow::{Result, ensure};
use tokio::time::timeout;
use waybill_client::{Connection, Connector};
use waybill_engine::{
    CheckpointPin, Epoch, STORE_DIRECTORY_NAME, get_epoch, get_epoch_id, list_jumps,
};
use waybill_replication::protocol::CopyRequest;
use waybill_replication::{CopyEvent, CopyStream, OfferedCheckpoint};
use waybill_wal::{DatabaseId, Lsn};

use crate::freshness::{Freshness, STALE_TIMEOUT};
use crate::inventory::LogPath;
use crate::session::UnsuitableNode;
use crate::writer::Writer;
use crate::{Repository, ignore_corruption};

#[derive(Debug, thiserror::Error)]
#[error(
    "forked history or foreign database: the repository's frame at LSN {0} is not known to be in \
     the node's history; back this node up to a new repository"
)]
pub struct HistoryConflict(pub Lsn);

/// Checks that the node which has sent `offered` instead of the frames after `lsn` either had the
/// archived frame at `lsn`, or has discarded it in a promotion and kept the frames before.
/// `stream` has the log of that checkpoint. Returns the last archived frame that the node has kept.
pub async fn check_continuity(
    writer: &Writer,
    lsn: Lsn,
    offered: &OfferedCheckpoint,
    stream: &mut CopyStream,
    is_same_database: bool,
) -> Result<Lsn> {
    let (pin, mut epochs) = read_epochs(offered)?;
    let mut last_lsn = pin.position.lsn;
    while last_lsn < lsn {
        match stream.receive_event().await? {
            CopyEvent::Heartbeat(heartbeat) => {
                ensure!(heartbeat.is_serving, UnsuitableNode::NotServing)
            }
            CopyEvent::Frames(batch) => {
                for frame in &batch.split_after(last_lsn).1 {
                    epochs.extend(get_epoch(&frame, last_lsn));
                    last_lsn = frame.lsn;
                }
            }
            CopyEvent::FileChunk { .. } => {}
        }
    }
    let (earlier, later) = epochs.split_at(epochs.partition_point(|epoch| epoch.first_lsn <= lsn));
    let discarding_epoch = later.first().filter(|next| next.previous_lsn < lsn);
    // A restart skips the LSNs that a rollback may have lost, but nobody has accepted that loss.
    let is_jump = |epoch: &Epoch| list_jumps(&epochs).any(|jump| jump == epoch);
    ensure!(discarding_epoch.is_none_or(is_jump), HistoryConflict(lsn));
    // The node's last frame at or below `lsn`, and its epoch.
    let kept_lsn = discarding_epoch.map_or(lsn, |epoch| epoch.previous_lsn);
    let epoch_id = earlier.last().map(|epoch| epoch.id);
    let is_continuous = match find_archived_epoch_id(writer, lsn, kept_lsn).await? {
        Some(id) => epoch_id == Some(id),
        None => is_same_database,
    };
    ensure!(is_continuous, HistoryConflict(lsn));
    Ok(kept_lsn)
}

/// Checks that the history of `offered` has no LSN jump above `lsn`. Only the database id tells the
/// jump of a promotion from that of a restore, which is always in the restored node's checkpoint.
pub fn reject_later_jump(lsn: Lsn, offered: &OfferedCheckpoint) -> Result<()> {
    let (_, epochs) = read_epochs(offered)?;
    ensure!(
        list_jumps(&epochs).all(|epoch| epoch.first_lsn <= lsn),
        HistoryConflict(lsn)
    );
    Ok(())
}

fn read_epochs(offered: &OfferedCheckpoint) -> Result<(CheckpointPin, Vec<Epoch>)> {
    let store_directory = Path::new(STORE_DIRECTORY_NAME);
    let pin = CheckpointPin::new(offered.checkpoint.clone(), store_directory)?;
    let epochs = pin.list_epochs(store_directory)?;
    Ok((pin, epochs))
}

/// Returns the failure of the node at `address` if it proves to be a serving primary whose commits
/// end before `lsn`.
pub async fn detect_shorter_fork(
    connector: &Connector,
    address: &str,
    database_id: Option<DatabaseId>,
    lsn: Lsn,
) -> Option<UnsuitableNode> {
    let mut failure = None;
    let check = async {
        let connection = Connection::connect_with(address, connector).await?;
        let info = connection.get_info().await?;
        if !info.is_primary() || !info.is_serving() {
            return anyhow::Ok(());
        }
        let request = CopyRequest {
            database_id,
            after: None,
            includes_checkpoint: false,
        };
        let (mut stream, _) = CopyStream::open(connector, address, request).await?;
        stream.release_checkpoint();
        let mut freshness = Freshness::default();
        loop {
            let CopyEvent::Heartbeat(heartbeat) = stream.receive_event().await? else {
                continue;
            };
            if !heartbeat.is_serving || heartbeat.quorum_lsn >= lsn {
                failure = None;
                return Ok(());
            }
            if freshness.record_heartbeat(&heartbeat) {
                failure = Some(UnsuitableNode::Forked(HistoryConflict(lsn)));
                return Ok(());
            }
            failure = Some(match info.get_u64("sync_followers") {
                Some(1..) => UnsuitableNode::DeposedSynchronous(lsn),
                _ => UnsuitableNode::Deposed(lsn),
            });
        }
    };
    if let Ok(Err(error)) = timeout(STALE_TIMEOUT, check).await {
        tracing::debug!(address, "cannot check the node for a fork: {error:#}");
    }
    failure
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

/// Returns the last epoch at or below `kept_lsn` that the repository knows in the history of `lsn`.
async fn find_archived_epoch_id(writer: &Writer, lsn: Lsn, kept_lsn: Lsn) -> Result<Option<u64>> {
    let inventory = writer.load_planner().await?.inventory;
    let (repository, path) = (&writer.repository, inventory.trace_path(lsn));
    let (mut checkpoint_lsn, mut checkpoint_epoch_id) = (0, None);
    let checkpoints = inventory.rank_checkpoints(&path).into_iter();
    for object in checkpoints.filter(|object| object.position_lsn <= lsn) {
        if let Some(pin) = ignore_corruption(repository.read_checkpoint(&object).await)? {
            let epochs = pin.list_epochs(Path::new(STORE_DIRECTORY_NAME))?;
            checkpoint_lsn = object.position_lsn;
            checkpoint_epoch_id = epochs
                .iter()
                .rfind(|epoch| epoch.first_lsn <= kept_lsn)
                .map(|epoch| epoch.id);
            break;
        }
    }
    let spans = path
        .spans
        .into_iter()
        .filter(|(object, _)| object.first_lsn <= kept_lsn);
    let path = LogPath {
        spans: spans
            .map(|(object, last_lsn)| (object, last_lsn.min(kept_lsn)))
            .collect(),
        end_lsn: kept_lsn,
    };
    let logged = ignore_corruption(find_epoch_id_after(repository, &path, checkpoint_lsn).await)?;
    Ok(logged.flatten().or(checkpoint_epoch_id))
}
