//! The objects of a backup, in a directory or an S3 bucket.
//!
//! ```text
//! database          the id of the database
//! head              the last frame that can be restored
//! log/NAME          frames
//! checkpoints/NAME  a manifest
//! tables/NAME       a table file, named by its checksum and length
//! ```
//!
//! Invariants:
//! - An object appears whole or not at all, and only after all objects that it depends on.
//! - Only `head` changes its meaning. A manifest may be replaced by another of the same state.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::path::Path as ObjectPath;
use object_store::prefix::PrefixStore;
use object_store::{GetResult, ObjectStore, ObjectStoreExt, WriteMultipart};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use waybill_store::{Checkpoint, CheckpointFile};
use waybill_vfs::{File, SealedFormat, StorageError};
use waybill_wal::{DatabaseId, FrameBatch, LogPosition, Lsn};

use crate::RestorableRange;
use crate::inventory::{CheckpointObject, Inventory, LogObject};

const DATABASE: &str = "database";
const HEAD: &str = "head";
const LOG: &str = "log";
const CHECKPOINTS: &str = "checkpoints";
const TABLES: &str = "tables";

/// The format of `database` and `head`. Its version also covers the names and the layout of the other objects.
const RECORD_FORMAT: SealedFormat = SealedFormat {
    magic: *b"WBBACKUP",
    version: 1,
};

const PART_BYTES: u64 = 16 << 20;
const MAX_CONCURRENT_PART_COUNT: usize = 2;

/// The end of the backup. Without it, a lost last object would shorten the backup unnoticed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Head {
    /// The archived log has no gap between this LSN and `position`.
    pub start_lsn: Lsn,
    pub position: LogPosition,
}

/// The location where the backups of one database are stored.
#[derive(Clone, Debug)]
pub struct Repository {
    store: Arc<dyn ObjectStore>,
    location: String,
}

/// Equal file names on two nodes, or before and after a re-seed, name different contents.
pub(crate) fn format_table_name(file: &CheckpointFile) -> String {
    format!("{:016x}-{}", file.checksum, file.length)
}

impl Repository {
    /// Opens `s3://BUCKET/PREFIX` with the `AWS_*` environment variables, or an existing directory.
    pub fn open(location: &str) -> Result<Self> {
        let store: Arc<dyn ObjectStore> = match location.strip_prefix("s3://") {
            Some(path) => {
                let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
                let builder = AmazonS3Builder::from_env().with_bucket_name(bucket);
                // Without a key, the library would ask the instance metadata service for one.
                ensure!(
                    (builder.get_config_value(&AmazonS3ConfigKey::AccessKeyId)).is_some(),
                    "{location} needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"
                );
                waybill_net::install_default_tls_provider();
                Arc::new(PrefixStore::new(builder.build()?, prefix))
            }
            None => {
                ensure!(
                    !location.contains("://"),
                    "{location} is neither a directory nor an s3:// URL"
                );
                ensure!(
                    Path::new(location).is_dir(),
                    "the repository {location} is not a directory"
                );
                let store = LocalFileSystem::new_with_prefix(location);
                Arc::new(
                    store
                        .with_context(|| format!("cannot open {location}"))?
                        .with_fsync(true),
                )
            }
        };
        let location = location.to_owned();
        Ok(Self { store, location })
    }

    /// As [`Self::open`], but creates a missing directory. Its parent must exist.
    pub fn create(location: &str) -> Result<Self> {
        let path = Path::new(location);
        if !location.contains("://") && !path.exists() {
            std::fs::create_dir(path)
                .and_then(|()| std::fs::File::open(path.join(".."))?.sync_all())
                .with_context(|| format!("cannot create {location}"))?;
        }
        Self::open(location)
    }

    /// Returns what can be restored, judging by the names of the objects.
    pub async fn list_ranges(&self) -> Result<Vec<RestorableRange>> {
        self.require_head().await?;
        Ok(self.read_inventory().await?.list_ranges())
    }

    pub(crate) async fn read_database_id(&self) -> Result<Option<DatabaseId>> {
        self.read_record(DATABASE).await
    }

    /// Must precede all other objects, so that those of an unfinished first backup never mix with
    /// the objects of another database.
    pub(crate) async fn write_database_id(&self, database_id: DatabaseId) -> Result<()> {
        self.write_record(DATABASE, &database_id).await
    }

    pub(crate) async fn read_head(&self) -> Result<Option<Head>> {
        self.read_record(HEAD).await
    }

    pub(crate) async fn require_head(&self) -> Result<Head> {
        let head = self.read_head().await?;
        head.with_context(|| {
            format!(
                "{} holds no complete backup: {HEAD} is missing",
                self.location
            )
        })
    }

    pub(crate) async fn write_head(&self, head: &Head) -> Result<()> {
        self.write_record(HEAD, head).await
    }

    pub(crate) async fn read_inventory(&self) -> Result<Inventory> {
        let mut log_objects = self.list_objects(LOG, LogObject::parse_name).await?;
        let mut checkpoints = self
            .list_objects(CHECKPOINTS, CheckpointObject::parse_name)
            .await?;
        log_objects.sort_by_key(|object| object.first_lsn);
        checkpoints.sort();
        Ok(Inventory {
            log_objects,
            checkpoints,
        })
    }

    /// Returns the verified frames of `object`.
    pub(crate) async fn read_frames(&self, object: &LogObject) -> Result<FrameBatch> {
        let path = join_path(LOG, object.format_name());
        let bytes = self.get_object(&path).await?.bytes().await?;
        let batch = FrameBatch::verify(object.previous, bytes);
        let batch = batch.map_err(|error| self.create_corruption_error(&path, error))?;
        match batch.get_last().lsn {
            lsn if lsn == object.last_lsn => Ok(batch),
            lsn => {
                Err(self
                    .create_corruption_error(&path, format_args!("the object ends at LSN {lsn}")))
            }
        }
    }

    pub(crate) async fn write_frames(&self, object: &LogObject, bytes: Vec<u8>) -> Result<()> {
        self.put_object(&join_path(LOG, object.format_name()), bytes)
            .await
    }

    pub(crate) async fn read_checkpoint(&self, object: &CheckpointObject) -> Result<Checkpoint> {
        let path = join_path(CHECKPOINTS, object.format_name());
        let bytes = self.get_object(&path).await?.bytes().await?;
        Checkpoint::decode(&bytes).map_err(|error| self.set_error_path(&path, error))
    }

    pub(crate) async fn write_checkpoint(
        &self,
        object: &CheckpointObject,
        checkpoint: &Checkpoint,
    ) -> Result<()> {
        self.put_object(
            &join_path(CHECKPOINTS, object.format_name()),
            checkpoint.encode(),
        )
        .await
    }

    pub(crate) async fn list_table_names(&self) -> Result<HashSet<String>> {
        let names = self
            .list_objects(TABLES, |name| Some(name.to_owned()))
            .await?;
        Ok(names.into_iter().collect())
    }

    /// Passes the contents of a table file to `write_chunk`, unverified.
    pub(crate) async fn read_table(
        &self,
        file: &CheckpointFile,
        mut write_chunk: impl FnMut(Bytes) -> Result<()>,
    ) -> Result<()> {
        let path = join_path(TABLES, format_table_name(file));
        let object = self.get_object(&path).await?;
        if object.meta.size != file.length {
            return Err(self.create_corruption_error(
                &path,
                format_args!("the object has {} bytes", object.meta.size),
            ));
        }
        let mut chunks = object.into_stream();
        while let Some(chunk) = chunks.try_next().await? {
            write_chunk(chunk)?;
        }
        Ok(())
    }

    /// Makes an error about a downloaded copy of `file` name the object.
    pub(crate) fn set_table_error_path(
        &self,
        file: &CheckpointFile,
        error: StorageError,
    ) -> anyhow::Error {
        self.set_error_path(&join_path(TABLES, format_table_name(file)), error)
    }

    pub(crate) async fn write_table(
        &self,
        file: &CheckpointFile,
        contents: &dyn File,
    ) -> Result<()> {
        let path = join_path(TABLES, format_table_name(file));
        let read_part = |offset: u64| {
            let mut part = vec![0; PART_BYTES.min(file.length - offset) as usize];
            contents.read_exact_at(&mut part, offset).map(|()| part)
        };
        if file.length <= PART_BYTES {
            return self.put_object(&path, read_part(0)?).await;
        }
        let upload = self.store.put_multipart(&path).await?;
        let mut upload = WriteMultipart::new_with_chunk_size(upload, PART_BYTES as usize);
        for offset in (0..file.length).step_by(PART_BYTES as usize) {
            upload.wait_for_capacity(MAX_CONCURRENT_PART_COUNT).await?;
            upload.put(read_part(offset)?.into());
        }
        upload.finish().await?;
        Ok(())
    }

    /// Removes dependents first, so that an interruption leaves only unused objects behind.
    pub(crate) async fn remove_unused_objects(
        &self,
        checkpoints: &[CheckpointObject],
        log_objects: &[LogObject],
        table_names: HashSet<String>,
    ) -> Result<()> {
        let checkpoint_names = checkpoints.iter().map(CheckpointObject::format_name);
        let log_names = log_objects.iter().map(LogObject::format_name);
        for (prefix, names) in [
            (CHECKPOINTS, checkpoint_names.collect::<Vec<_>>()),
            (LOG, log_names.collect()),
            (TABLES, table_names.into_iter().collect()),
        ] {
            let paths = stream::iter(names).map(move |name| Ok(join_path(prefix, name)));
            let removed = self.store.delete_stream(paths.boxed());
            removed.try_for_each(async |_| Ok(())).await?;
        }
        Ok(())
    }

    /// Describes damage that concerns the log as a whole.
    pub(crate) fn create_log_corruption_error(&self, reason: impl ToString) -> anyhow::Error {
        self.create_corruption_error(&LOG.into(), reason)
    }

    async fn read_record<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>> {
        let bytes = match self.store.get(&name.into()).await {
            Err(object_store::Error::NotFound { .. }) => return Ok(None),
            result => result?.bytes().await?,
        };
        let contents = RECORD_FORMAT.unseal(&bytes, &self.get_display_path(&name.into()))?;
        Ok(Some(postcard::from_bytes(contents)?))
    }

    async fn write_record(&self, name: &str, record: &impl Serialize) -> Result<()> {
        let bytes = RECORD_FORMAT.seal(&postcard::to_stdvec(record)?);
        self.put_object(&name.into(), bytes).await
    }

    async fn list_objects<T>(
        &self,
        prefix: &str,
        parse_name: fn(&str) -> Option<T>,
    ) -> Result<Vec<T>> {
        let objects = self.store.list(Some(&prefix.into()));
        let parsed = objects
            .try_filter_map(async |object| Ok(object.location.filename().and_then(parse_name)));
        Ok(parsed.try_collect().await?)
    }

    async fn get_object(&self, path: &ObjectPath) -> Result<GetResult> {
        match self.store.get(path).await {
            Err(object_store::Error::NotFound { .. }) => {
                Err(self.create_corruption_error(path, "the object is missing"))
            }
            result => Ok(result?),
        }
    }

    async fn put_object(&self, path: &ObjectPath, bytes: Vec<u8>) -> Result<()> {
        self.store.put(path, bytes.into()).await?;
        Ok(())
    }

    fn get_display_path(&self, path: &ObjectPath) -> PathBuf {
        Path::new(&self.location).join(path.as_ref())
    }

    fn create_corruption_error(&self, path: &ObjectPath, reason: impl ToString) -> anyhow::Error {
        StorageError::corrupt(&self.get_display_path(path), 0, reason.to_string()).into()
    }

    fn set_error_path(&self, object: &ObjectPath, mut error: StorageError) -> anyhow::Error {
        if let StorageError::Corrupt { path, .. } = &mut error {
            *path = self.get_display_path(object);
        }
        error.into()
    }
}

fn join_path(prefix: &str, name: String) -> ObjectPath {
    ObjectPath::from_iter([prefix, &name])
}
