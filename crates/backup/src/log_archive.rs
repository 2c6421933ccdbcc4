//! Reads the archived log for a running follower that has fallen behind its upstream's retention.

use std::path::PathBuf;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread;

use anyhow::{Result, anyhow, ensure};
use tokio::runtime::Builder;
use waybill_client::Connector;
use waybill_replication::{ArchivedFrames, LogArchive};
use waybill_wal::{DatabaseId, FrameBatch, Lsn};

use crate::Repository;
use crate::catch_up::{fetch_upstream, list_log_after};
use crate::pins::RestorePin;

/// The log in a repository, which is opened for each use.
#[derive(Clone)]
pub struct RepositoryArchive {
    /// The location of the repository.
    pub location: String,
    /// The file with its key, if it is encrypted.
    pub key_file: Option<PathBuf>,
    /// Connects to the follower's upstream.
    pub connector: Connector,
}

impl LogArchive for RepositoryArchive {
    fn start_reading(
        &self,
        database_id: DatabaseId,
        after_lsn: Lsn,
        upstream_address: &str,
    ) -> ArchivedFrames {
        let (sender, receiver) = sync_channel(1);
        let (archive, address) = (self.clone(), upstream_address.to_owned());
        let error_sender = sender.clone();
        let read = move || {
            let frames = archive.send_frames(database_id, after_lsn, &address, &sender);
            // The send blocks this thread, so the pin needs another one for its renewals.
            let runtime = Builder::new_multi_thread()
                .worker_threads(1)
                .enable_all()
                .build();
            if let Err(error) = runtime
                .map_err(Into::into)
                .and_then(|it| it.block_on(frames))
            {
                // An error means that the follower has stopped reading.
                let _ = sender.send(Err(format!("{error:#}")));
            }
        };
        if let Err(error) = thread::Builder::new().name("archive".into()).spawn(read) {
            let _ = error_sender.send(Err(format!("cannot start a thread: {error}")));
        }
        receiver
    }
}

impl RepositoryArchive {
    async fn send_frames(
        &self,
        database_id: DatabaseId,
        after_lsn: Lsn,
        upstream_address: &str,
        sender: &SyncSender<Result<FrameBatch, String>>,
    ) -> Result<()> {
        let repository = Repository::open(&self.location, self.key_file.as_deref()).await?;
        ensure!(
            repository.read_database_id().await? == Some(database_id),
            "the repository does not hold database {database_id}"
        );
        let start_lsn = (fetch_upstream(upstream_address, &self.connector).await?).start_lsn;
        let pin = RestorePin::acquire(&repository, 0).await;
        let result = async {
            let path = list_log_after(&repository, after_lsn).await?;
            ensure!(
                path.end_lsn >= start_lsn,
                "the archive ends before LSN {start_lsn}, where the upstream's log starts"
            );
            let send =
                |batch| (sender.send(Ok(batch))).map_err(|_| anyhow!("the follower has left"));
            repository.read_log(&path, after_lsn, send).await
        };
        let result = result.await;
        pin.release().await;
        result
    }
}
