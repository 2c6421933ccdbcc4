//! Uploads the files of a checkpoint that the repository lacks, and then its manifest.
//!
//! Each file is spooled and verified first. A damaged file under the name of the intact one would
//! spoil every later checkpoint that shares it.

use std::collections::HashMap;
use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::{Context, Result};
use tempfile::TempDir;
use tokio::sync::watch;
use tokio::task::JoinSet;
use waybill_replication::protocol::SeedOffer;
use waybill_replication::{CopyStream, OfferedCheckpoint};

use crate::file_receiver::{FileReceiver, create_spool};
use crate::objects::{CheckpointObject, TableKey, TableObject};
use crate::writer::Writer;
use crate::{convert_to_unix_us, ignore_corruption};

const MAX_CONCURRENT_UPLOAD_COUNT: usize = 5;

/// The context of an error that the verification of a received file has returned.
#[derive(Debug, thiserror::Error)]
#[error("cannot verify the node's checkpoint file {0}")]
pub struct UnverifiedFile(pub String);

pub struct CheckpointUpload {
    pub offer: SeedOffer,
    /// The length of the files that the repository lacked.
    pub new_bytes: u64,
    writer: Arc<Writer>,
    /// Finds the stored files while the log is being archived. Until then, all count as missing.
    listing: JoinSet<Result<HashMap<TableKey, TableObject>>>,
    receiver: FileReceiver,
    /// The files that are requested and have not arrived completely.
    requested_count: usize,
    uploads: JoinSet<Result<()>>,
    is_cancelled: watch::Sender<bool>,
    _spool_directory: TempDir,
}

impl CheckpointUpload {
    /// The missing files are spooled below `spool_parent`.
    pub fn start(
        writer: &Arc<Writer>,
        offered: OfferedCheckpoint,
        spool_parent: &Path,
    ) -> Result<Self> {
        let (spool_directory, directory) = create_spool(spool_parent, offered.checkpoint)?;
        let (listing_writer, checkpoint) = (writer.clone(), directory.checkpoint.clone());
        let listing = async move {
            let excluded_paths = listing_writer.get_excluded_paths();
            listing_writer
                .repository
                .find_tables(&checkpoint, &excluded_paths)
                .await
        };
        Ok(Self {
            offer: offered.offer,
            new_bytes: 0,
            writer: writer.clone(),
            listing: JoinSet::from_iter([listing]),
            receiver: FileReceiver::new(directory, |_| true).0,
            requested_count: 0,
            uploads: JoinSet::new(),
            is_cancelled: watch::Sender::new(false),
            _spool_directory: spool_directory,
        })
    }

    /// Requests only as many files as can be uploaded at once, so that the frames on `stream` never
    /// wait behind a file.
    pub fn request_files(&mut self, stream: &CopyStream) {
        let free_count = MAX_CONCURRENT_UPLOAD_COUNT.saturating_sub(self.uploads.len());
        if !self.listing.is_empty()
            || self.requested_count > 0
            || free_count == 0
            || self.receiver.is_complete()
        {
            return;
        }
        let files = self.receiver.directory.checkpoint.get_files();
        let mut file_offsets: Vec<_> = files.iter().map(|file| file.length).collect();
        for index in self.receiver.list_missing_indexes().take(free_count) {
            file_offsets[index] = 0;
            self.requested_count += 1;
        }
        stream.request_files(file_offsets);
    }

    pub fn write_chunk(&mut self, file_index: usize, offset: u64, bytes: &[u8]) -> Result<()> {
        let Some(file) = self.receiver.write_chunk(file_index, offset, bytes)? else {
            return Ok(());
        };
        self.requested_count = self.requested_count.saturating_sub(1);
        let (writer, directory) = (self.writer.clone(), self.receiver.directory.clone());
        let mut is_cancelled = self.is_cancelled.subscribe();
        self.uploads.spawn(async move {
            let name = file.listing.name.clone();
            let file = (directory.verify_file(file).await).context(UnverifiedFile(name))?;
            let cancellation = async { is_cancelled.wait_for(|&is_set| is_set).await.map(drop) };
            (writer.write_table(&file.listing, &*file.contents, cancellation)).await?;
            Ok(directory.file_system.remove_file(&file.path)?)
        });
        Ok(())
    }

    pub fn has_stored_all_files(&mut self) -> Result<bool> {
        if let Some(result) = self.listing.try_join_next() {
            let stored_tables = result??;
            (self.receiver, _) = FileReceiver::new(self.receiver.directory.clone(), |file| {
                let is_new = !stored_tables.contains_key(&file.into());
                self.new_bytes += if is_new { file.length } else { 0 };
                is_new
            });
        }
        while let Some(result) = self.uploads.try_join_next() {
            result??;
        }
        Ok(self.receiver.is_complete() && self.uploads.is_empty())
    }

    /// Lets each running upload finish or, if `is_urgent`, remove its parts.
    pub async fn abandon(mut self, is_urgent: bool) {
        self.is_cancelled.send_replace(is_urgent);
        // A later attempt uploads the files that have failed.
        while self.uploads.join_next().await.is_some() {}
    }

    /// Returns the commit LSN. All files must be stored, and the log up to the manifest's position.
    pub async fn write_manifest(self) -> Result<u64> {
        let (writer, checkpoint) = (&self.writer, &self.receiver.directory.checkpoint);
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
