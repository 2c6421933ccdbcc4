//! Uploads the files of a checkpoint that the repository lacks, and then its manifest.
//!
//! Each file is spooled and verified first. A damaged file under the name of the intact one would
//! spoil every later checkpoint that shares it.

use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::{Context, Result};
use tempfile::TempDir;
use tokio::task::JoinSet;
use waybill_replication::protocol::SeedOffer;
use waybill_replication::{CopyStream, OfferedCheckpoint};
use waybill_vfs::{OsFileSystem, SharedFileSystem};

use crate::file_receiver::{CheckpointDirectory, FileReceiver};
use crate::inventory::CheckpointObject;
use crate::repository::format_table_name;
use crate::{Repository, convert_to_unix_us};

const MAX_CONCURRENT_UPLOAD_COUNT: usize = 4;

pub struct CheckpointUpload {
    pub offer: SeedOffer,
    /// The length of the files that the repository lacked.
    pub new_bytes: u64,
    repository: Repository,
    receiver: FileReceiver,
    uploads: JoinSet<Result<()>>,
    _spool_directory: TempDir,
}

impl CheckpointUpload {
    /// Requests the missing files on `stream`. They are spooled below `spool_parent`.
    pub async fn start(
        repository: &Repository,
        stream: &CopyStream,
        offered: OfferedCheckpoint,
        spool_parent: &Path,
    ) -> Result<Self> {
        let spool_directory = TempDir::with_prefix_in("waybill-backup-", spool_parent)?;
        let file_system: SharedFileSystem = Arc::new(OsFileSystem);
        let directory =
            CheckpointDirectory::create(&file_system, spool_directory.path(), offered.checkpoint)?;
        let (stored_names, mut new_bytes) = (repository.list_table_names().await?, 0);
        let (receiver, file_offsets) = FileReceiver::new(directory, |file| {
            let is_new = !stored_names.contains(&format_table_name(file));
            new_bytes += if is_new { file.length } else { 0 };
            is_new
        });
        stream.request_files(file_offsets);
        Ok(Self {
            offer: offered.offer,
            new_bytes,
            repository: repository.clone(),
            receiver,
            uploads: JoinSet::new(),
            _spool_directory: spool_directory,
        })
    }

    /// Waits only if too many uploads are running.
    pub async fn write_chunk(
        &mut self,
        file_index: usize,
        offset: u64,
        bytes: &[u8],
    ) -> Result<()> {
        let Some(file) = self.receiver.write_chunk(file_index, offset, bytes)? else {
            return Ok(());
        };
        self.collect_uploads(MAX_CONCURRENT_UPLOAD_COUNT - 1)
            .await?;
        let (repository, directory) = (self.repository.clone(), self.receiver.directory.clone());
        self.uploads.spawn(async move {
            let name = file.listing.name.clone();
            let file = (directory.verify_file(file).await)
                .with_context(|| format!("cannot verify the node's checkpoint file {name}"))?;
            repository
                .write_table(&file.listing, &*file.contents)
                .await?;
            Ok(directory.file_system.remove_file(&file.path)?)
        });
        Ok(())
    }

    pub fn has_all_files(&self) -> bool {
        self.receiver.is_complete()
    }

    /// Waits until at most `max_running_count` uploads are running.
    pub async fn collect_uploads(&mut self, max_running_count: usize) -> Result<()> {
        while self.uploads.len() > max_running_count {
            self.uploads
                .join_next()
                .await
                .expect("an upload is running")??;
        }
        Ok(())
    }

    /// Uploads the manifest, and returns its commit LSN. The log must be archived up to its position.
    pub async fn finish(mut self) -> Result<u64> {
        self.collect_uploads(0).await?;
        let checkpoint = &self.receiver.directory.checkpoint;
        let object = CheckpointObject {
            position_lsn: self.offer.checkpoint_position.lsn,
            commit_lsn: checkpoint.lsn,
            replay_after_lsn: self.offer.replay_after.lsn,
            upload_time_us: convert_to_unix_us(SystemTime::now()),
        };
        // A repeat would displace an older checkpoint from those that are kept.
        let stored = self.repository.read_inventory().await?.checkpoints;
        let repeated = stored
            .into_iter()
            .find(|checkpoint| checkpoint.position_lsn == object.position_lsn);
        self.repository
            .write_checkpoint(&repeated.unwrap_or(object), checkpoint)
            .await?;
        Ok(checkpoint.lsn)
    }
}
