//! The bytes of the input, hashed and counted as they are read.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::os::fd::AsFd;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use xxhash_rust::xxh3::Xxh3;

use crate::STANDARD_STREAM;

const HASH_BUFFER_BYTES: usize = 128 << 10;

/// How much of the input has been read.
pub struct Progress {
    offset: AtomicU64,
    /// `None` for a pipe.
    pub length: Option<u64>,
}

impl Progress {
    pub fn get_offset(&self) -> u64 {
        self.offset.load(Ordering::Relaxed)
    }
}

pub struct Source {
    file: File,
    hasher: Xxh3,
    progress: Arc<Progress>,
}

impl Source {
    pub fn open(path: &Path) -> io::Result<Self> {
        let file = match path == STANDARD_STREAM {
            true => io::stdin().as_fd().try_clone_to_owned()?.into(),
            false => File::open(path)?,
        };
        let metadata = file.metadata()?;
        if metadata.is_dir() {
            return Err(io::ErrorKind::IsADirectory.into());
        }
        Ok(Self {
            file,
            hasher: Xxh3::new(),
            progress: Arc::new(Progress {
                offset: AtomicU64::new(0),
                length: metadata.is_file().then_some(metadata.len()),
            }),
        })
    }

    pub fn get_progress(&self) -> Arc<Progress> {
        self.progress.clone()
    }

    /// Returns the hash of the bytes read so far. Receipts store it, so it must never change.
    pub fn get_hash(&self) -> u128 {
        self.hasher.digest128()
    }

    /// Returns the hash of the whole input, or `None` if that can be read only once.
    pub fn hash_in_advance(&self) -> io::Result<Option<u128>> {
        if self.progress.length.is_none() {
            return Ok(None);
        }
        let (mut file, mut hasher) = (&self.file, Xxh3::new());
        let start = file.stream_position()?;
        let mut buffer = vec![0; HASH_BUFFER_BYTES];
        while let length @ 1.. = file.read(&mut buffer)? {
            hasher.update(&buffer[..length]);
        }
        file.seek(SeekFrom::Start(start))?;
        Ok(Some(hasher.digest128()))
    }
}

impl Read for Source {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.file.read(buffer)?;
        self.hasher.update(&buffer[..length]);
        (self.progress.offset).fetch_add(length as u64, Ordering::Relaxed);
        Ok(length)
    }
}
