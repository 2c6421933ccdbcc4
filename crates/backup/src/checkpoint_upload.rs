//! Uploads the files of a checkpoint that the repository lacks, and then its manifest.
//!
//! Each file is spooled and verified first. A damaged file under the name of the intact one would
//! spoil every later checkpoint that shares it.

use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::{Context, Result, bail};
use tempfile::TempDir;
use tokio::sync::watch;
use tokio::task::JoinSet;
use waybill_replication::protocol::SeedOffer;
use waybill_replication::{CopyEvent, CopyStream, OfferedCheckpoint};
use waybill_store::Checkpoint;

use crate::file_receiver::{FileReceiver, create_spool};
use crate::objects::{CheckpointObject, TableObject};
use crate::writer::Writer;
use crate::{convert_to_unix_us, ignore_corruption};

const MAX_CONCURRENT_UPLOAD_COUNT: usize = 4;

pub struct CheckpointUpload {
    pub offer: SeedOffer,
    /// The length of the files that the repository lacked.
    pub new_bytes: u64,
    writer: Arc<Writer>,
    checkpoint: Arc<Checkpoint>,
    /// Holds [`FileTransfer::store_files`] until it has ended.
    transfer: JoinSet<Result<()>>,
    /// The argument of [`Self::abandon`], once that is called.
    is_urgent: watch::Sender<Option<bool>>,
    _spool_directory: TempDir,
}

impl CheckpointUpload {
    /// Requests the missing files on `stream`, whose frames are ignored. They are spooled below `spool_parent`.
    pub async fn start(
        writer: &Arc<Writer>,
        stream: CopyStream,
        offered: OfferedCheckpoint,
        spool_parent: &Path,
    ) -> Result<Self> {
        let (spool_directory, directory) = create_spool(spool_parent, offered.checkpoint.clone())?;
        let stored_tables = writer.list_objects::<TableObject>().await?.index_tables();
        let mut new_bytes = 0;
        let (receiver, file_offsets) = FileReceiver::new(directory, |file| {
            let is_new = !stored_tables.contains_key(&file.into());
            new_bytes += if is_new { file.length } else { 0 };
            is_new
        });
        stream.request_files(file_offsets);
        let (is_urgent, cancellation) = watch::channel(None);
        let transfer = FileTransfer {
            writer: writer.clone(),
            receiver,
            uploads: JoinSet::new(),
            cancellation,
        };
        Ok(Self {
            offer: offered.offer,
            new_bytes,
            writer: writer.clone(),
            checkpoint: offered.checkpoint,
            transfer: JoinSet::from_iter([transfer.store_files(stream)]),
            is_urgent,
            _spool_directory: spool_directory,
        })
    }

    pub fn has_stored_all_files(&mut self) -> Result<bool> {
        if let Some(result) = self.transfer.try_join_next() {
            result??;
        }
        Ok(self.transfer.is_empty())
    }

    /// Lets each running upload finish or, if `is_urgent`, remove its parts.
    pub async fn abandon(mut self, is_urgent: bool) {
        self.is_urgent.send_replace(Some(is_urgent));
        // A later attempt uploads the files that have failed.
        self.transfer.join_next().await;
    }

    /// Returns the commit LSN. All files must be stored, and the log up to the manifest's position.
    pub async fn write_manifest(self) -> Result<u64> {
        let (writer, checkpoint) = (&self.writer, &self.checkpoint);
        let (position_lsn, bytes) = (self.offer.checkpoint_position.lsn, checkpoint.encode());
        let stored = writer.list_objects::<CheckpointObject>().await?.objects;
        let repeats = stored.iter().filter(|old| old.position_lsn == position_lsn);
        if let Some(repeat) = repeats.max()
            && let Some(pin) = ignore_corruption(writer.repository.read_checkpoint(repeat).await)?
            && pin.checkpoint.encode() == bytes
        {
            return Ok(checkpoint.lsn);
        }
        let object = CheckpointObject {
            position_lsn,
            upload_id: writer.create_upload_id(),
            commit_lsn: checkpoint.lsn,
            replay_after_lsn: self.offer.replay_after.lsn,
            upload_time_us: convert_to_unix_us(SystemTime::now()),
        };
        writer.lease.check_held().await?;
        writer.write_object(&object, bytes).await?;
        Ok(checkpoint.lsn)
    }
}

/// Runs as a task of its own, so that the log never waits for the upload of a table file.
struct FileTransfer {
    writer: Arc<Writer>,
    receiver: FileReceiver,
    uploads: JoinSet<Result<()>>,
    cancellation: watch::Receiver<Option<bool>>,
}

impl FileTransfer {
    async fn store_files(mut self, stream: CopyStream) -> Result<()> {
        let mut result = self.receive_files(stream).await;
        while let Some(upload_result) = self.uploads.join_next().await {
            result = result.and(upload_result?);
        }
        result
    }

    /// The node releases the checkpoint when `stream` is closed.
    async fn receive_files(&mut self, mut stream: CopyStream) -> Result<()> {
        while !self.receiver.is_complete() {
            let event = tokio::select! {
                biased;
                _ = self.cancellation.wait_for(Option::is_some) => bail!("the checkpoint is abandoned"),
                event = stream.receive_event() => event?,
            };
            if let CopyEvent::FileChunk {
                file_index,
                offset,
                bytes,
            } = event
            {
                self.write_chunk(file_index, offset, &bytes).await?;
            }
        }
        Ok(())
    }

    /// Waits only if too many uploads are running.
    async fn write_chunk(&mut self, file_index: usize, offset: u64, bytes: &[u8]) -> Result<()> {
        let Some(file) = self.receiver.write_chunk(file_index, offset, bytes)? else {
            return Ok(());
        };
        if self.uploads.len() >= MAX_CONCURRENT_UPLOAD_COUNT {
            self.uploads.join_next().await.expect("an upload runs")??;
        }
        let (writer, directory) = (self.writer.clone(), self.receiver.directory.clone());
        let mut is_urgent = self.cancellation.clone();
        self.uploads.spawn(async move {
            let name = file.listing.name.clone();
            let file = (directory.verify_file(file).await)
                .with_context(|| format!("cannot verify the node's checkpoint file {name}"))?;
            let cancellation = async {
                is_urgent
                    .wait_for(|&value| value == Some(true))
                    .await
                    .map(drop)
            };
            (writer.write_table(&file.listing, &*file.contents, cancellation)).await?;
            Ok(directory.file_system.remove_file(&file.path)?)
        });
        Ok(())
    }
}
