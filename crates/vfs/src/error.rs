//! The error type shared by all layers that read or write stored data.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustix::io::Errno;

/// A failure to access stored data.
#[derive(Clone, Debug, thiserror::Error)]
pub enum StorageError {
    /// The operating system reported an error. This is never a verdict on the data.
    #[error("cannot {operation} {}: {cause}", path.display())]
    Io {
        /// The failed operation, such as `write`.
        operation: &'static str,
        /// The affected file or directory.
        path: PathBuf,
        /// The error of the operating system.
        cause: Arc<io::Error>,
    },
    /// Data that was made durable is damaged, unreadable or absent.
    #[error("corruption in {} at offset {offset}: {reason}", path.display())]
    Corrupt {
        /// The damaged or missing file.
        path: PathBuf,
        /// The byte offset of the damaged unit.
        offset: u64,
        /// The failed check. Names the LSN if the file is part of the log.
        reason: String,
    },
    /// An intact file was written in a format that this release does not read.
    #[error("{} has format version {version}, expected {expected}", path.display())]
    UnsupportedFormat {
        /// The file.
        path: PathBuf,
        /// The version in the file.
        version: u32,
        /// The version that this release reads.
        expected: u32,
    },
}

impl StorageError {
    /// Creates a [`StorageError::Corrupt`].
    pub fn corrupt(path: &Path, offset: u64, reason: impl Into<String>) -> Self {
        Self::Corrupt {
            path: path.to_owned(),
            offset,
            reason: reason.into(),
        }
    }

    /// Returns whether this is a [`StorageError::Corrupt`].
    pub fn is_corruption(&self) -> bool {
        matches!(self, Self::Corrupt { .. })
    }

    /// Returns the affected file or directory.
    pub fn get_path(&self) -> &Path {
        let (Self::Io { path, .. }
        | Self::Corrupt { path, .. }
        | Self::UnsupportedFormat { path, .. }) = self;
        path
    }

    /// Returns the kind of a [`StorageError::Io`].
    pub fn get_io_kind(&self) -> Option<io::ErrorKind> {
        match self {
            Self::Io { cause, .. } => Some(cause.kind()),
            _ => None,
        }
    }
}

/// Adds the operation and the path to an I/O error.
pub trait IoContext<T> {
    /// Converts the error into a [`StorageError::Io`], unless the file system reports damage to its
    /// own structures.
    fn context(self, operation: &'static str, path: &Path) -> Result<T, StorageError>;
}

impl<T> IoContext<T> for io::Result<T> {
    fn context(self, operation: &'static str, path: &Path) -> Result<T, StorageError> {
        self.map_err(|cause| match Errno::from_io_error(&cause) {
            // The values of the kernel's `EFSCORRUPTED` and `EFSBADCRC`.
            Some(Errno::UCLEAN | Errno::BADMSG) => {
                StorageError::corrupt(path, 0, format!("cannot {operation} it: {cause}"))
            }
            _ => StorageError::Io {
                operation,
                path: path.to_owned(),
                cause: Arc::new(cause),
            },
        })
    }
}
