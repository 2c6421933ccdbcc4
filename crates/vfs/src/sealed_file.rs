//! Small checksummed files that are replaced atomically.
//!
//! ```text
//! magic: [u8; 8] | format version: u32 | contents | XXH3-64 of the preceding bytes: u64
//! ```

use std::path::{Path, PathBuf};

use xxhash_rust::xxh3::xxh3_64;

use crate::{FileSystem, IoContext, OpenMode, StorageError, read_durable_bytes};

/// Identifies one kind of sealed file.
#[derive(Clone, Copy, Debug)]
pub struct SealedFormat {
    /// The first bytes of the file.
    pub magic: [u8; 8],
    /// The format version of the contents.
    pub version: u32,
}

impl SealedFormat {
    /// The number of bytes that [`seal`](Self::seal) adds to the contents.
    pub const OVERHEAD_BYTES: usize = 20;

    /// Returns the bytes of a sealed file that holds `contents`.
    pub fn seal(&self, contents: &[u8]) -> Vec<u8> {
        let mut bytes = [&self.magic, &self.version.to_le_bytes()[..], contents].concat();
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        bytes
    }

    /// Verifies the bytes of a sealed file and returns its contents. `path` names it in errors.
    pub fn unseal<'a>(&self, bytes: &'a [u8], path: &Path) -> Result<&'a [u8], StorageError> {
        Ok(self.unseal_since(self.version, bytes, path)?.1)
    }

    /// As [`unseal`](Self::unseal), but accepts the earlier versions too, and returns the version.
    pub fn unseal_any_version<'a>(
        &self,
        bytes: &'a [u8],
        path: &Path,
    ) -> Result<(u32, &'a [u8]), StorageError> {
        self.unseal_since(1, bytes, path)
    }

    fn unseal_since<'a>(
        &self,
        min_version: u32,
        bytes: &'a [u8],
        path: &Path,
    ) -> Result<(u32, &'a [u8]), StorageError> {
        let (version, contents) = bytes
            .split_last_chunk()
            .filter(|(body, checksum)| xxh3_64(body) == u64::from_le_bytes(**checksum))
            .and_then(|(body, _)| body.strip_prefix(&self.magic)?.split_first_chunk())
            .ok_or_else(|| StorageError::corrupt(path, 0, "checksum or magic mismatch"))?;
        match u32::from_le_bytes(*version) {
            version if (min_version..=self.version).contains(&version) => Ok((version, contents)),
            version => Err(StorageError::UnsupportedFormat {
                path: path.to_owned(),
                version,
                expected: self.version,
            }),
        }
    }

    /// Durably and atomically replaces the file at `path` with one that holds `contents`.
    pub fn write_file(
        &self,
        file_system: &dyn FileSystem,
        path: &Path,
        contents: &[u8],
    ) -> Result<(), StorageError> {
        replace_file(file_system, path, &self.seal(contents))
    }

    /// Returns the verified contents of the file at `path`, or `None` if it does not exist.
    pub fn read_file(
        &self,
        file_system: &dyn FileSystem,
        path: &Path,
    ) -> Result<Option<Vec<u8>>, StorageError> {
        let bytes = read_whole_file(file_system, path)?;
        (bytes.map(|bytes| Ok(self.unseal(&bytes, path)?.to_vec()))).transpose()
    }
}

/// Returns the bytes of the synced file at `path`, or `None` if it does not exist.
pub fn read_whole_file(
    file_system: &dyn FileSystem,
    path: &Path,
) -> Result<Option<Vec<u8>>, StorageError> {
    if !file_system.exists(path).context("access", path)? {
        return Ok(None);
    }
    let file = file_system
        .open(path, OpenMode::Read)
        .context("open", path)?;
    let mut bytes = vec![0; file.get_length().context("access", path)? as usize];
    read_durable_bytes(&*file, path, &mut bytes, 0)?;
    Ok(Some(bytes))
}

/// Durably and atomically replaces the file at `path` with `bytes`, by way of `<path>.tmp`.
pub fn replace_file(
    file_system: &dyn FileSystem,
    path: &Path,
    bytes: &[u8],
) -> Result<(), StorageError> {
    StagedFile::write(file_system, path, bytes)?.install(file_system)
}

/// The synced next contents of a file: [`replace_file`] in two steps, for a caller that must know
/// which contents a crash after an error can leave.
#[derive(Debug)]
pub struct StagedFile {
    path: PathBuf,
    temporary_path: PathBuf,
}

impl StagedFile {
    /// Writes `bytes` beside `path`. The file at `path` is unchanged, also after an error.
    pub fn write(
        file_system: &dyn FileSystem,
        path: &Path,
        bytes: &[u8],
    ) -> Result<Self, StorageError> {
        let temporary_path = path.with_added_extension("tmp");
        let file = file_system
            .open(&temporary_path, OpenMode::Create)
            .context("create", &temporary_path)?;
        file.write_all_at(bytes, 0)
            .context("write", &temporary_path)?;
        file.sync_data().context("sync", &temporary_path)?;
        Ok(Self {
            path: path.to_owned(),
            temporary_path,
        })
    }

    /// Durably replaces the file. After an error, either of its contents can be on disk.
    pub fn install(self, file_system: &dyn FileSystem) -> Result<(), StorageError> {
        let path = &self.path;
        file_system
            .rename(&self.temporary_path, path)
            .context("replace", path)?;
        let directory = path.parent().expect("a file path has a parent directory");
        file_system
            .sync_directory(directory)
            .context("sync", directory)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::OsFileSystem;

    const FORMAT: SealedFormat = SealedFormat {
        magic: *b"WBTESTFL",
        version: 1,
    };

    #[test]
    fn returns_last_written_contents() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("file");
        assert_eq!(FORMAT.read_file(&OsFileSystem, &path).unwrap(), None);
        FORMAT
            .write_file(&OsFileSystem, &path, b"first contents")
            .unwrap();
        FORMAT.write_file(&OsFileSystem, &path, b"second").unwrap();
        assert_eq!(
            FORMAT.read_file(&OsFileSystem, &path).unwrap().unwrap(),
            b"second"
        );
    }

    #[test]
    fn reports_every_bit_flip_and_truncation_as_corruption() {
        let bytes = FORMAT.seal(b"contents");
        for bit_index in 0..bytes.len() * 8 {
            let mut damaged = bytes.clone();
            damaged[bit_index / 8] ^= 1 << (bit_index % 8);
            for input in [&damaged[..], &bytes[..bit_index / 8]] {
                assert!(
                    FORMAT
                        .unseal(input, Path::new("file"))
                        .unwrap_err()
                        .is_corruption()
                );
            }
        }
    }

    #[test]
    fn refuses_other_format_version() {
        let bytes = SealedFormat {
            version: 2,
            ..FORMAT
        }
        .seal(b"");
        let error = FORMAT.unseal(&bytes, Path::new("file")).unwrap_err();
        assert_eq!(error.to_string(), "file has format version 2, expected 1");
    }

    #[test]
    fn unseal_any_version_accepts_earlier_versions_and_refuses_later_ones() {
        let [current, later] = [2, 3].map(|version| SealedFormat { version, ..FORMAT });
        let path = Path::new("file");
        for format in [FORMAT, current] {
            let bytes = format.seal(b"contents");
            let unsealed = current.unseal_any_version(&bytes, path).unwrap();
            assert_eq!(unsealed, (format.version, &b"contents"[..]));
        }
        let error = (current.unseal_any_version(&later.seal(b""), path)).unwrap_err();
        assert_eq!(error.to_string(), "file has format version 3, expected 2");
    }
}
