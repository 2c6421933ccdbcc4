//! Adds and removes the objects of a repository, under a [`Lease`].
//!
//! A paused backup can resume after another has taken over, and its next request cannot be refused.
//! Each kind of request is therefore harmless when it is late:
//! - An upload has a name of its own, and a restore prefers the uploads of later generations.
//! - The head is only a lower bound.
//! - A removal is announced before the lease is checked, and a successor reads the announcements
//!   after it has written its lease. Either the removal is not started, or the successor knows of it
//!   and uploads again what it needs.

use std::collections::HashSet;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Result, anyhow};
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::path::Path as ObjectPath;
use object_store::{MultipartUpload, ObjectStoreExt};
use parking_lot::Mutex;
use waybill_store::CheckpointFile;
use waybill_vfs::File;
use waybill_wal::DatabaseId;

use crate::lease::Lease;
use crate::objects::{CheckpointObject, LogObject, Object, TableObject, UploadId};
use crate::pins::PINS;
use crate::planner::Planner;
use crate::progress::ProgressMonitor;
use crate::repository::{DATABASE, GAP, Gap, HEAD, Head, Listing, OFFSETS};
use crate::reservations::RESTORES;
use crate::{Repository, Sources, ignore_corruption};

const REMOVALS: &str = "removals";
const DAMAGED: &str = "damaged";
/// In the order of removal: dependents first, so that an interruption leaves only unused objects.
const OBJECT_PREFIXES: [&str; 3] = [
    CheckpointObject::PREFIX,
    LogObject::PREFIX,
    TableObject::PREFIX,
];

const PART_BYTES: u64 = 8 << 20;
const MAX_CONCURRENT_PART_COUNT: usize = 2;

/// The removals that are announced and not known to be complete.
#[derive(Clone, Debug, Default)]
struct Removals {
    announcement_paths: Vec<ObjectPath>,
    object_paths: HashSet<ObjectPath>,
}

#[derive(Debug)]
pub struct Writer {
    pub repository: Repository,
    pub lease: Lease,
    pub progress: ProgressMonitor,
    next_sequence: AtomicU64,
    removals: Mutex<Removals>,
}

impl Writer {
    pub async fn open(repository: &Repository, sources: &Sources) -> Result<Self> {
        let lease = Lease::acquire(repository, sources).await?;
        let mut removals = Removals::default();
        for entry in repository.list_prefix(REMOVALS).await? {
            let paths = repository.read_record(&entry.location, |paths: Vec<String>| paths);
            let paths = ignore_corruption(paths.await)?
                .flatten()
                .unwrap_or_default();
            (removals.object_paths).extend(paths.into_iter().map(ObjectPath::from));
            removals.announcement_paths.push(entry.location);
        }
        repository.location.create_prefix(PINS)?;
        repository.location.create_prefix(RESTORES)?;
        for prefix in OBJECT_PREFIXES {
            repository.location.remove_partial_uploads(prefix)?;
        }
        Ok(Self {
            repository: repository.clone(),
            lease,
            progress: ProgressMonitor::new(),
            next_sequence: AtomicU64::new(0),
            removals: Mutex::new(removals),
        })
    }

    pub fn create_upload_id(&self) -> UploadId {
        UploadId {
            generation: self.lease.generation,
            sequence: self.next_sequence.fetch_add(1, Relaxed),
        }
    }

    /// Returns the objects that a writer may be removing.
    pub fn get_excluded_paths(&self) -> HashSet<ObjectPath> {
        self.removals.lock().object_paths.clone()
    }

    /// Lists the objects of one kind that no writer may be removing.
    pub async fn list_objects<T: Object>(&self) -> Result<Listing<T>> {
        self.repository
            .list_objects(&self.get_excluded_paths())
            .await
    }

    /// Returns a planner for the objects that no writer may be removing.
    pub async fn load_planner(&self) -> Result<Planner> {
        Planner::load(&self.repository, &self.get_excluded_paths()).await
    }

    /// Makes the objects of earlier releases private.
    pub fn restrict_access(&self) {
        self.repository.location.restrict_access(&OBJECT_PREFIXES);
    }

    /// Must precede all other objects, so that those of an unfinished first backup never mix with
    /// the objects of another database.
    pub async fn write_database_id(&self, database_id: DatabaseId) -> Result<()> {
        self.lease.check_held().await?;
        (self.repository.write_record(&DATABASE.into(), &database_id)).await
    }

    /// After the check, a late `head` is still not ahead of any successor that succeeds.
    pub async fn write_head(&self, head: &Head) -> Result<()> {
        self.lease.check_held().await?;
        self.repository.write_record(&HEAD.into(), head).await
    }

    pub async fn write_gap(&self, gap: Option<Gap>) -> Result<()> {
        self.lease.check_held().await?;
        self.repository.write_record(&GAP.into(), &gap).await
    }

    /// Keeps `offset` for later restores. It is the object's name, so a late write cannot lower it.
    pub async fn record_lsn_offset(&self, offset: u64) -> Result<()> {
        if offset > 0 && offset > self.repository.read_lsn_offset().await? {
            let path = ObjectPath::from(format!("{OFFSETS}/{offset}"));
            self.repository.write_record(&path, &()).await?;
        }
        Ok(())
    }

    pub async fn write_object(&self, object: &impl Object, bytes: Vec<u8>) -> Result<()> {
        let (store, path) = (&self.repository.location.upload_store, object.get_path());
        let bytes = self.repository.encode_object(&path, bytes);
        store.put(&path, bytes.into()).await?;
        self.progress.record_progress();
        self.lease.record_upload();
        Ok(())
    }

    /// Fails once `cancellation` is ready. A failed upload leaves no parts behind.
    pub async fn write_table(
        &self,
        file: &CheckpointFile,
        contents: &dyn File,
        cancellation: impl Future,
    ) -> Result<()> {
        let object = TableObject::new(file, self.create_upload_id());
        let part_length = self.repository.get_part_capacity(PART_BYTES);
        let read_part = |offset: u64| {
            let mut part = vec![0; part_length.min(file.length - offset) as usize];
            contents.read_exact_at(&mut part, offset).map(|()| part)
        };
        if file.length <= part_length {
            return self.write_object(&object, read_part(0)?).await;
        }
        let (store, path) = (&self.repository.location.upload_store, object.get_path());
        let mut upload: Box<dyn MultipartUpload> = store.put_multipart(&path).await?;
        let send_parts = async {
            let parts =
                stream::iter((0..file.length).step_by(part_length as usize)).map(|offset| {
                    let part = read_part(offset).map(|part| {
                        (self.repository).encode_part(&path, part, offset, file.length)
                    });
                    let sending = part.map(|part| upload.put_part(part.into()));
                    async {
                        sending?.await?;
                        self.progress.record_progress();
                        self.lease.record_upload();
                        anyhow::Ok(())
                    }
                });
            let parts = parts.buffer_unordered(MAX_CONCURRENT_PART_COUNT);
            parts.try_collect::<()>().await?;
            upload.complete().await?;
            Ok(())
        };
        let result = tokio::select! {
            result = send_parts => result,
            _ = cancellation => Err(anyhow!("the upload of {path} was cancelled")),
        };
        if result.is_err()
            && let Err(error) = upload.abort().await
        {
            tracing::warn!("cannot abort the upload of {path}: {error}");
        }
        result
    }

    /// Hides a damaged object from restores and backups, and keeps it for the operator.
    pub async fn quarantine_object(&self, path: &ObjectPath) -> Result<()> {
        let target = ObjectPath::from(format!("{DAMAGED}/{path}"));
        match self.repository.location.store.copy(path, &target).await {
            Err(object_store::Error::NotFound { .. }) => return Ok(()),
            result => result?,
        }
        if let Err(error) = self.repository.remove_paths(vec![path.clone()]).await {
            tracing::debug!("cannot remove {path}: {error:#}");
            // Backups then upload it again, and restores prefer that upload.
            self.announce_removal(vec![path.clone()]).await?;
        }
        Ok(())
    }

    /// Removes `paths`, and completes all earlier removals.
    pub async fn remove_objects(&self, paths: Vec<ObjectPath>) -> Result<()> {
        if !paths.is_empty() {
            self.announce_removal(paths).await?;
        }
        let removals = self.removals.lock().clone();
        for prefix in OBJECT_PREFIXES.map(ObjectPath::from) {
            let paths = removals.object_paths.iter();
            let paths = paths.filter(|path| path.prefix_matches(&prefix));
            (self.repository.remove_paths(paths.cloned().collect())).await?;
        }
        (self.repository.remove_paths(removals.announcement_paths)).await?;
        *self.removals.lock() = Removals::default();
        Ok(())
    }

    async fn announce_removal(&self, paths: Vec<ObjectPath>) -> Result<()> {
        let id = self.create_upload_id();
        let path = ObjectPath::from(format!("{REMOVALS}/{}-{}", id.generation, id.sequence));
        let names: Vec<&str> = paths.iter().map(ObjectPath::as_ref).collect();
        self.repository.write_record(&path, &names).await?;
        if let Err(error) = self.lease.check_held().await {
            self.repository.remove_paths(vec![path]).await?;
            return Err(error);
        }
        let mut removals = self.removals.lock();
        removals.announcement_paths.push(path);
        removals.object_paths.extend(paths);
        Ok(())
    }
}
