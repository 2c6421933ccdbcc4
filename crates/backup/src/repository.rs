//! Reads the objects of a backup. [`crate::writer::Writer`] adds and removes them.
//!
//! ```text
//! database          the id of the database
//! head              a frame that the backup has reached
//! audit             what the last audit has verified
//! gap               a gap that no backup has ended with yet
//! log/NAME          frames
//! checkpoints/NAME  a manifest
//! tables/NAME       a table file
//! leases/NAME       the current writer
//! pins/NAME         the checkpoints that running restores need
//! removals/NAME     objects that a writer is about to remove
//! offsets/NUMBER    how far the LSNs of removed objects were ahead of the clock
//! restores/NAME     the LSNs that a restore has reserved
//! damaged/...       objects that failed verification
//! ```
//!
//! Invariants:
//! - An object appears whole or not at all, and only after all objects that it depends on.
//! - Frames, manifests and table files are never replaced.

use std::collections::{HashMap, HashSet};
use std::fmt;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use futures_util::stream::BoxStream;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::path::Path as ObjectPath;
use object_store::{ObjectMeta, ObjectStoreExt};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use waybill_engine::CheckpointPin;
use waybill_store::{Checkpoint, CheckpointFile};
use waybill_vfs::{SealedFormat, StorageError};
use waybill_wal::{DatabaseId, FrameBatch, LogPosition, Lsn};

use crate::RestorableRange;
use crate::encryption::{EncryptionKey, KeyMismatch, check_key};
use crate::file_receiver::{CheckpointDirectory, ReceivedFile};
use crate::location::Location;
use crate::objects::{CheckpointObject, LogObject, Object, TableKey, TableObject};
use crate::planner::Planner;

pub(crate) const DATABASE: &str = "database";
pub(crate) const HEAD: &str = "head";
pub(crate) const GAP: &str = "gap";
pub(crate) const OFFSETS: &str = "offsets";

/// The format of all small objects. Its version also covers the names and the layout of the others.
/// Before version 3, no barrier frame has a payload. Version 4 has further kinds of payload.
const RECORD_FORMAT: SealedFormat = SealedFormat {
    magic: *b"WBBACKUP",
    version: 4,
};

/// A lower bound of the backup's end. Without it, a lost last object would shorten the backup
/// unnoticed. A late write of an older head only weakens that check.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Head {
    pub position: LogPosition,
    /// Part of the format since version 2. It is written as 0 and ignored.
    pub audited_time_us: u64,
}

/// Spans the LSNs of one or more parts of the history that cannot be restored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gap {
    /// The last archived frame before the first part.
    pub after_lsn: Lsn,
    /// The last frame of the last part.
    pub last_lsn: Lsn,
}

impl fmt::Display for Gap {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "the backup has a gap: it lacks log between LSN {} and LSN {}",
            self.after_lsn,
            self.last_lsn + 1
        )
    }
}

/// The objects of one kind.
pub(crate) struct Listing<T> {
    pub objects: Vec<T>,
    /// The objects whose length differs from that in their name, with that length.
    pub damaged: Vec<(ObjectPath, u64)>,
}

impl Listing<TableObject> {
    /// Returns the newest upload of each table file.
    pub fn index_tables(&self) -> HashMap<TableKey, TableObject> {
        let mut objects = self.objects.clone();
        objects.sort_by_key(|object| object.upload_id);
        (objects.into_iter().map(|object| (object.key, object))).collect()
    }
}

/// The location where the backups of one database are stored.
#[derive(Clone, Debug)]
pub struct Repository {
    pub(crate) location: Location,
    pub(crate) key: Option<Arc<EncryptionKey>>,
}

impl Repository {
    /// Opens `s3://BUCKET/PREFIX` with the `AWS_*` environment variables, or an existing directory.
    /// An encrypted repository needs the file with its key.
    pub async fn open(location: &str, key_file: Option<&Path>) -> Result<Self> {
        let key = key_file.map(EncryptionKey::load).transpose()?.map(Arc::new);
        let location = Location::open(location).await?;
        Ok(Self { location, key })
    }

    /// As [`Self::open`], but creates a missing directory. Its parent must exist.
    pub async fn create(location: &str, key_file: Option<&Path>) -> Result<Self> {
        let path = Path::new(location);
        if !location.contains("://") && !path.exists() {
            std::fs::create_dir(path)
                .and_then(|()| std::fs::File::open(path.join(".."))?.sync_all())
                .with_context(|| format!("cannot create {location}"))?;
        }
        let repository = Self::open(location, key_file).await?;
        // A backup itself retries or reports any other failure of this read.
        match repository.read_database_id().await {
            Err(error) if error.is::<KeyMismatch>() => Err(error),
            _ => Ok(repository),
        }
    }

    /// Returns what can be restored, judging by the manifests and by the names and lengths of objects.
    pub async fn list_ranges(&self) -> Result<Vec<RestorableRange>> {
        self.require_head().await?;
        let mut planner = Planner::load(self, &HashSet::new()).await?;
        planner.list_ranges().await
    }

    /// Returns the id of the archived database, or `None` before the first backup.
    pub async fn read_database_id(&self) -> Result<Option<DatabaseId>> {
        self.read_record(&DATABASE.into(), |id| id).await
    }

    pub(crate) async fn read_head(&self) -> Result<Option<Head>> {
        let convert = |(_, position): (Lsn, LogPosition)| Head {
            position,
            audited_time_us: 0,
        };
        self.read_record(&HEAD.into(), convert).await
    }

    pub(crate) async fn read_gap(&self) -> Result<Option<Gap>> {
        Ok(self.read_record(&GAP.into(), |gap| gap).await?.flatten())
    }

    pub(crate) async fn require_head(&self) -> Result<Head> {
        let name = self.location.get_name();
        let head = self.read_head().await?;
        head.with_context(|| format!("{name} holds no complete backup: {HEAD} is missing"))
    }

    /// Returns the largest offset that [`crate::writer::Writer::record_lsn_offset`] has stored, or 0.
    pub(crate) async fn read_lsn_offset(&self) -> Result<u64> {
        let entries = self.list_prefix(OFFSETS).await?.into_iter();
        let offsets = entries.filter_map(|entry| entry.location.filename()?.parse().ok());
        Ok(offsets.fold(0, u64::max))
    }

    /// Lists the objects of one kind, apart from `excluded_paths`.
    pub(crate) async fn list_objects<T: Object>(
        &self,
        excluded_paths: &HashSet<ObjectPath>,
    ) -> Result<Listing<T>> {
        let entries = self.location.store.list(Some(&T::PREFIX.into()));
        self.collect_listing(entries, excluded_paths, |_| true)
            .await
    }

    /// As [`Self::list_objects`], for the log objects that start at or after `first_lsn`.
    pub(crate) async fn list_log_from(
        &self,
        first_lsn: Lsn,
        excluded_paths: &HashSet<ObjectPath>,
    ) -> Result<Listing<LogObject>> {
        let offset = LogObject::get_listing_offset(first_lsn);
        let entries =
            (self.location.store).list_with_offset(Some(&LogObject::PREFIX.into()), &offset);
        // Some S3 services ignore the offset.
        let is_selected = |object: &LogObject| object.first_lsn >= first_lsn;
        self.collect_listing(entries, excluded_paths, is_selected)
            .await
    }

    /// Returns the newest upload of each file of `checkpoint` that has one. It keeps no other name
    /// in memory.
    pub(crate) async fn find_tables(
        &self,
        checkpoint: &Checkpoint,
        excluded_paths: &HashSet<ObjectPath>,
    ) -> Result<HashMap<TableKey, TableObject>> {
        let keys: HashSet<_> = checkpoint.get_files().iter().map(TableKey::from).collect();
        let entries = self.location.store.list(Some(&TableObject::PREFIX.into()));
        let is_selected = |object: &TableObject| keys.contains(&object.key);
        Ok((self
            .collect_listing(entries, excluded_paths, is_selected)
            .await?)
            .index_tables())
    }

    /// Returns the verified frames of `object`.
    pub(crate) async fn read_frames(&self, object: &LogObject) -> Result<FrameBatch> {
        let path = object.get_path();
        let batch = FrameBatch::verify(object.previous, self.read_bytes(&path).await?);
        let batch = batch.map_err(|error| self.create_corruption_error(&path, error))?;
        let lsn = batch.get_last().lsn;
        if lsn != object.last_lsn {
            let reason = format!("the object ends at LSN {lsn}");
            return Err(self.create_corruption_error(&path, reason));
        }
        Ok(batch)
    }

    pub(crate) async fn read_checkpoint(&self, object: &CheckpointObject) -> Result<CheckpointPin> {
        let path = object.get_path();
        let checkpoint = Checkpoint::decode(&self.read_bytes(&path).await?);
        let pin = checkpoint.and_then(|checkpoint| {
            CheckpointPin::new(Arc::new(checkpoint), &self.location.get_display_path(&path))
        });
        pin.map_err(|error| self.set_error_path(&path, error))
    }

    /// Stores `object` as `listing` in `directory`, and verifies it there.
    pub(crate) async fn download_table(
        &self,
        object: &TableObject,
        listing: &CheckpointFile,
        directory: &CheckpointDirectory,
    ) -> Result<ReceivedFile> {
        let path = object.get_path();
        let mut file = directory.create_file(listing)?;
        let mut chunks = self.stream_table(&path).await?;
        while let Some(chunk) = chunks.try_next().await? {
            file.append_bytes(&chunk)?;
        }
        let verified = directory.verify_file(file).await;
        verified.map_err(|error| self.set_error_path(&path, error))
    }

    /// `convert` takes the record as format version 1 stored it.
    pub(crate) async fn read_record<T: DeserializeOwned, Format1: DeserializeOwned>(
        &self,
        path: &ObjectPath,
        convert: impl FnOnce(Format1) -> T,
    ) -> Result<Option<T>> {
        let bytes = match self.location.store.get(path).await {
            Err(object_store::Error::NotFound { .. }) => return Ok(None),
            result => result?.bytes().await?,
        };
        if [DATABASE, HEAD].contains(&path.as_ref()) {
            check_key(self.key.as_deref(), &bytes, &RECORD_FORMAT.magic)?;
        }
        let length = bytes.len() as u64;
        let bytes = self.decode_part(path, bytes, 0, length)?;
        let display_path = self.location.get_display_path(path);
        Ok(Some(
            match RECORD_FORMAT.unseal_any_version(&bytes, &display_path)? {
                (1, contents) => convert(postcard::from_bytes(contents)?),
                (_, contents) => postcard::from_bytes(contents)?,
            },
        ))
    }

    pub(crate) async fn write_record(
        &self,
        path: &ObjectPath,
        record: &impl Serialize,
    ) -> Result<()> {
        let bytes = RECORD_FORMAT.seal(&postcard::to_stdvec(record)?);
        let bytes = self.encode_object(path, bytes);
        self.location.store.put(path, bytes.into()).await?;
        Ok(())
    }

    pub(crate) async fn list_prefix(&self, prefix: &str) -> Result<Vec<ObjectMeta>> {
        let entries = self.location.store.list(Some(&prefix.into()));
        Ok(entries.try_collect().await?)
    }

    /// Removes those of `paths` that exist.
    pub(crate) async fn remove_paths(&self, paths: Vec<ObjectPath>) -> Result<()> {
        let paths = stream::iter(paths).map(Ok).boxed();
        let mut results = self.location.store.delete_stream(paths);
        while let Some(result) = results.next().await {
            if !matches!(result, Err(object_store::Error::NotFound { .. })) {
                result?;
            }
        }
        Ok(())
    }

    pub(crate) fn create_corruption_error(
        &self,
        path: &ObjectPath,
        reason: impl ToString,
    ) -> anyhow::Error {
        StorageError::corrupt(&self.location.get_display_path(path), 0, reason.to_string()).into()
    }

    async fn collect_listing<T: Object>(
        &self,
        mut entries: BoxStream<'_, object_store::Result<ObjectMeta>>,
        excluded_paths: &HashSet<ObjectPath>,
        is_selected: impl Fn(&T) -> bool,
    ) -> Result<Listing<T>> {
        let (mut objects, mut damaged) = (Vec::new(), Vec::new());
        while let Some(entry) = entries.try_next().await? {
            let object =
                T::from_listing(&entry).filter(|_| !excluded_paths.contains(&entry.location));
            match object.filter(&is_selected) {
                Some(object)
                    if object
                        .get_length()
                        .is_some_and(|length| self.get_stored_length(length) != entry.size) =>
                {
                    damaged.push((entry.location, entry.size));
                }
                object => objects.extend(object),
            }
        }
        Ok(Listing { objects, damaged })
    }

    pub(crate) fn set_error_path(
        &self,
        object: &ObjectPath,
        mut error: StorageError,
    ) -> anyhow::Error {
        if let StorageError::Corrupt { path, .. } = &mut error {
            *path = self.location.get_display_path(object);
        }
        error.into()
    }
}
