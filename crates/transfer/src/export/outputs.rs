//! All outputs of one export, which take effect together.

use std::fs::{File, Permissions};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use anyhow::{Context, Result};

use super::destination::{Destination, publish_files};
use super::directory::OutputDirectory;
use crate::manifest::{MANIFEST_SUFFIX, Manifest, get_manifest_path};

/// Whoever may later read a file needs its manifest, which reveals little more than its length does.
const MANIFEST_MODE: u32 = 0o644;

/// Dropping this removes what it has written.
pub enum Outputs {
    Files(Vec<Destination>),
    Directory(OutputDirectory),
}

impl Outputs {
    pub fn create(directory: Option<&Path>) -> Result<Self> {
        let Some(path) = directory else {
            return Ok(Self::Files(Vec::new()));
        };
        let directory = OutputDirectory::create(path);
        Ok(Self::Directory(directory.with_context(|| {
            format!("cannot write {}", path.display())
        })?))
    }

    /// Returns the file to write to, and whether a reader gets its bytes before it is complete.
    pub fn add_file(&mut self, path: &Path) -> io::Result<(File, bool)> {
        if (path.as_os_str().as_encoded_bytes()).ends_with(MANIFEST_SUFFIX.as_bytes()) {
            return Err(io::Error::other(format!(
                "the suffix {MANIFEST_SUFFIX} is reserved for manifests"
            )));
        }
        match self {
            Self::Directory(directory) => Ok((directory.create_file(path)?, false)),
            Self::Files(destinations) => {
                let (destination, file) = Destination::open(path)?;
                let is_stream = matches!(destination, Destination::Stream);
                destinations.push(destination);
                Ok((file, is_stream))
            }
        }
    }

    /// Adds the manifest of the last file, which was added as `path`. A stream gets none.
    pub fn add_manifest(&mut self, path: &Path, manifest: &Manifest) -> io::Result<()> {
        let file = match self {
            Self::Directory(directory) => directory.create_file(&get_manifest_path(path))?,
            Self::Files(destinations) => {
                let Some(Destination::File { path, .. }) = destinations.last() else {
                    return Ok(());
                };
                // As a later file, it is absent while its file is replaced.
                let (destination, file) = Destination::replace_file(get_manifest_path(path))?;
                destinations.push(destination);
                file
            }
        };
        // Some file systems have no permissions.
        let _ = file.set_permissions(Permissions::from_mode(MANIFEST_MODE));
        manifest.write_to(&file)
    }

    pub async fn publish(self) -> Result<()> {
        match self {
            Self::Files(destinations) => publish_files(destinations).await,
            Self::Directory(directory) => directory.publish(),
        }
    }
}
