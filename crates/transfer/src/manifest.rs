//! The row count that an export writes beside each file. Without it, a copy that is cut between two
//! rows is a valid file.

use std::fs::File;
use std::io::{self, BufReader, ErrorKind, Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use waybill_client::Lsn;

use crate::STANDARD_STREAM;
use crate::job::resolve_path;

pub const MANIFEST_SUFFIX: &str = ".waybill-manifest";
const MAX_MANIFEST_BYTES: u64 = 64 << 10;

/// One JSON object. A reader ignores the members that it does not know.
#[derive(Debug, Deserialize, Serialize)]
pub struct Manifest {
    pub table: String,
    pub lsn: Lsn,
    pub row_count: u64,
}

/// Returns the path of the manifest of the file at `path`, which is no symbolic link.
pub fn get_manifest_path(path: &Path) -> PathBuf {
    let mut name = path.as_os_str().to_owned();
    name.push(MANIFEST_SUFFIX);
    name.into()
}

impl Manifest {
    /// Returns the manifest of the regular file at `path`, if it has one.
    pub fn read_beside(path: &Path) -> Result<Option<Self>> {
        if path == STANDARD_STREAM || !path.is_file() {
            return Ok(None);
        }
        let path = get_manifest_path(&resolve_path(path));
        let read = || -> io::Result<Self> {
            Ok(serde_json::from_reader(BufReader::new(
                File::open(&path)?.take(MAX_MANIFEST_BYTES),
            ))?)
        };
        match read() {
            Err(error)
                if matches!(
                    error.kind(),
                    ErrorKind::NotFound | ErrorKind::InvalidFilename
                ) =>
            {
                Ok(None)
            }
            result => result.map(Some).with_context(|| {
                format!(
                    "cannot read the manifest {}; --expect-rows replaces it",
                    path.display()
                )
            }),
        }
    }

    /// Writes the manifest, and syncs `file`.
    pub fn write_to(&self, mut file: &File) -> io::Result<()> {
        file.write_all((serde_json::to_string(self)? + "\n").as_bytes())?;
        file.sync_all()
    }
}
