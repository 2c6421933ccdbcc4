//! Opens the object store of a repository: a directory or an S3 bucket.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use futures_util::TryStreamExt;
use object_store::aws::AmazonS3ConfigKey;
use object_store::local::LocalFileSystem;
use object_store::path::Path as ObjectPath;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, ObjectStore};
use waybill_vfs::{FileSystem, OsFileSystem};

use crate::aws_credentials::create_builder;

/// Replaces the library's 30 s for a whole request, within which a slow link moves no large object.
const REQUEST_TIMEOUT: &str = "24h";
/// The longest wait for the next bytes of a response.
const READ_TIMEOUT: &str = "30s";
/// The wait for a response includes sending the request. This allows the 128 MiB that a backup
/// has in flight to move at 150 kB/s. TCP detects a dead peer sooner.
const UPLOAD_READ_TIMEOUT: &str = "15m";

#[derive(Clone, Debug)]
pub struct Location {
    pub store: Arc<dyn ObjectStore>,
    /// The same objects, with a timeout that suits large requests.
    pub upload_store: Arc<dyn ObjectStore>,
    name: String,
    directory: Option<PathBuf>,
}

impl Location {
    pub async fn open(name: &str) -> Result<Self> {
        match name.strip_prefix("s3://") {
            Some(path) => Self::open_bucket(name, path).await,
            None => Self::open_directory(name),
        }
    }

    async fn open_bucket(name: &str, path: &str) -> Result<Self> {
        let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
        let builder = create_builder()?.with_bucket_name(bucket);
        waybill_net::install_default_tls_provider();
        let build_store = |read_timeout: &str| {
            let timeouts = [
                (ClientConfigKey::Timeout, "AWS_TIMEOUT", REQUEST_TIMEOUT),
                (
                    ClientConfigKey::ReadTimeout,
                    "AWS_READ_TIMEOUT",
                    read_timeout,
                ),
            ];
            let mut builder = builder.clone();
            for (key, variable, default) in timeouts {
                let timeout = std::env::var(variable).unwrap_or_else(|_| default.to_owned());
                builder = builder.with_config(AmazonS3ConfigKey::Client(key), timeout);
            }
            builder.build()
        };
        let store = build_store(READ_TIMEOUT)?;
        // Format version 1 percent-encoded the prefix. This request also reveals a missing bucket.
        let encoded_prefix = ObjectPath::from(prefix);
        let first_object = store.list(Some(&encoded_prefix)).try_next().await;
        let prefix = match first_object.with_context(|| format!("cannot list {name}"))? {
            Some(_) => encoded_prefix,
            None => ObjectPath::parse(prefix)?,
        };
        Ok(Self {
            store: Arc::new(PrefixStore::new(store, prefix.clone())),
            upload_store: Arc::new(PrefixStore::new(build_store(UPLOAD_READ_TIMEOUT)?, prefix)),
            name: name.to_owned(),
            directory: None,
        })
    }

    fn open_directory(name: &str) -> Result<Self> {
        ensure!(
            !name.contains("://"),
            "{name} is neither a directory nor an s3:// URL"
        );
        ensure!(
            Path::new(name).is_dir(),
            "the repository {name} is not a directory"
        );
        let store = LocalFileSystem::new_with_prefix(name);
        let store = store.with_context(|| format!("cannot open {name}"))?;
        let store = Arc::new(store.with_fsync(true));
        Ok(Self {
            upload_store: store.clone(),
            store,
            name: name.to_owned(),
            directory: Some(name.into()),
        })
    }

    pub fn get_name(&self) -> &str {
        &self.name
    }

    pub fn get_display_path(&self, path: &ObjectPath) -> PathBuf {
        Path::new(&self.name).join(path.as_ref())
    }

    /// Makes the objects below `prefixes` in a directory private, also those of earlier backups.
    pub fn restrict_access(&self, prefixes: &[&str]) {
        // A shared volume may have no modes, or another owner. That must not prevent a backup.
        if let Some(directory) = &self.directory
            && let Err(error) = OsFileSystem.restrict_access(directory, prefixes)
        {
            tracing::warn!("cannot make {} private: {error}", self.name);
        }
    }

    /// In a directory, creates `prefix`, so that it belongs to this user whoever writes to it.
    pub fn create_prefix(&self, prefix: &str) -> io::Result<()> {
        (self.directory.as_ref()).map_or(Ok(()), |root| fs::create_dir_all(root.join(prefix)))
    }

    /// Removes the `NAME#N` files that killed uploads leave in a directory. No listing shows them.
    pub fn remove_partial_uploads(&self, prefix: &str) -> io::Result<()> {
        let directory = self.directory.as_ref().map(|root| root.join(prefix));
        let Some(directory) = directory.filter(|directory| directory.is_dir()) else {
            return Ok(());
        };
        for entry in fs::read_dir(directory)? {
            let entry = entry?;
            if entry.file_name().as_encoded_bytes().contains(&b'#')
                && let Err(error) = fs::remove_file(entry.path())
                && error.kind() != ErrorKind::NotFound
            {
                return Err(error);
            }
        }
        Ok(())
    }
}
