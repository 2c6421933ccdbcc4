//! The contents of an input: decompressed, hashed and counted as they are read.

use std::fs::{File, Metadata};
use std::io::{self, Read, Seek, SeekFrom};
use std::os::fd::AsFd;
use std::os::unix::fs::FileTypeExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use flate2::read::MultiGzDecoder;
use xxhash_rust::xxh3::Xxh3;

use crate::STANDARD_STREAM;

const GZIP_SIGNATURE: &[u8] = b"\x1f\x8b";
const HASH_BUFFER_BYTES: usize = 128 << 10;

/// A file or pipe.
pub struct Source {
    /// A named pipe is opened on its own thread, so that its writer can open the inputs in any order.
    file: Arc<OnceLock<io::Result<File>>>,
    metadata: Metadata,
}

impl Source {
    pub fn open(path: &Path) -> io::Result<Self> {
        let file: Option<File> = if path == STANDARD_STREAM {
            Some(io::stdin().as_fd().try_clone_to_owned()?.into())
        } else if path.metadata()?.file_type().is_fifo() {
            None
        } else {
            Some(File::open(path)?)
        };
        let metadata = file
            .as_ref()
            .map_or_else(|| path.metadata(), File::metadata)?;
        if metadata.is_dir() {
            return Err(io::ErrorKind::IsADirectory.into());
        }
        let file = Arc::new(file.map(Ok).map(OnceLock::from).unwrap_or_default());
        if file.get().is_none() {
            let (file, path) = (file.clone(), path.to_owned());
            std::thread::spawn(move || drop(file.set(File::open(path))));
        }
        Ok(Self { file, metadata })
    }

    fn get_file(&self) -> io::Result<&File> {
        (self.file.wait().as_ref()).map_err(|error| io::Error::new(error.kind(), error.to_string()))
    }

    /// Returns `None` for a pipe.
    pub fn get_length(&self) -> Option<u64> {
        self.metadata.is_file().then_some(self.metadata.len())
    }

    /// Returns the contents, and adds each byte that is read from the file to `byte_count`.
    pub fn read_contents<'a>(&'a self, byte_count: &'a AtomicU64) -> io::Result<Contents<'a>> {
        let mut input = CountingReader {
            source: self,
            byte_count,
        };
        let mut signature = Vec::new();
        (input.by_ref().take(GZIP_SIGNATURE.len() as u64)).read_to_end(&mut signature)?;
        let is_gzip = signature == GZIP_SIGNATURE;
        let input = io::Cursor::new(signature).chain(input);
        Ok(Contents {
            input: if is_gzip {
                Box::new(MultiGzDecoder::new(input))
            } else {
                Box::new(input)
            },
            is_gzip,
            hasher: Xxh3::new(),
        })
    }

    /// Returns the hash of the contents of a regular file, and leaves them unread.
    pub fn hash_in_advance(&self) -> io::Result<u128> {
        let start = self.get_file()?.stream_position()?;
        let byte_count = AtomicU64::new(0);
        let mut contents = self.read_contents(&byte_count)?;
        let mut buffer = vec![0; HASH_BUFFER_BYTES];
        while contents.read(&mut buffer)? > 0 {}
        self.get_file()?.seek(SeekFrom::Start(start))?;
        Ok(contents.get_hash())
    }

    /// A file that is still being written ends early, or mixes two versions.
    fn check_unchanged(&self) -> io::Result<()> {
        let current = self.get_file()?.metadata()?;
        let is_changed = current.len() != self.metadata.len()
            || current.modified()? != self.metadata.modified()?;
        if self.metadata.is_file() && is_changed {
            return Err(io::Error::other(
                "the file changed while it was read; import it once it is complete",
            ));
        }
        Ok(())
    }
}

struct CountingReader<'a> {
    source: &'a Source,
    byte_count: &'a AtomicU64,
}

impl Read for CountingReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.source.get_file()?.read(buffer)?;
        if length == 0 {
            self.source.check_unchanged()?;
        }
        self.byte_count.fetch_add(length as u64, Ordering::Relaxed);
        Ok(length)
    }
}

/// The decompressed bytes of a [`Source`]. They end only after every gzip trailer has matched.
pub struct Contents<'a> {
    input: Box<dyn Read + Send + 'a>,
    pub is_gzip: bool,
    hasher: Xxh3,
}

impl Contents<'_> {
    /// Returns the hash of the bytes read so far. Receipts store it, so it must never change.
    pub fn get_hash(&self) -> u128 {
        self.hasher.digest128()
    }
}

impl Read for Contents<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.input.read(buffer).map_err(|error| {
            let is_format_error = matches!(
                error.kind(),
                io::ErrorKind::UnexpectedEof | io::ErrorKind::InvalidInput
            );
            if self.is_gzip && is_format_error {
                return io::Error::other(format!("the gzip data is truncated or damaged: {error}"));
            }
            error
        })?;
        self.hasher.update(&buffer[..length]);
        Ok(length)
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use flate2::Compression;
    use flate2::write::GzEncoder;

    use super::*;

    fn compress(text: &str) -> Vec<u8> {
        let mut encoder = GzEncoder::new(Vec::new(), Compression::default());
        encoder.write_all(text.as_bytes()).unwrap();
        encoder.finish().unwrap()
    }

    fn hash_file(bytes: &[u8]) -> io::Result<u128> {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, bytes).unwrap();
        Source::open(file.path()).unwrap().hash_in_advance()
    }

    #[test]
    fn gzip_members_give_the_contents_of_the_plain_file() {
        let members = [compress("key,n\n"), compress("a,1\n")].concat();
        assert_eq!(
            hash_file(&members).unwrap(),
            hash_file(b"key,n\na,1\n").unwrap()
        );
    }

    #[test]
    fn refuses_gzip_that_is_cut_anywhere_or_has_a_wrong_trailer() {
        let bytes = compress("key,n\na,36707\n");
        let cuts = (GZIP_SIGNATURE.len()..bytes.len()).map(|length| bytes[..length].to_vec());
        let flips = (bytes.len() - 8..bytes.len()).map(|index| {
            let mut damaged = bytes.clone();
            damaged[index] ^= 1;
            damaged
        });
        for damaged in cuts.chain(flips) {
            let message = hash_file(&damaged).unwrap_err().to_string();
            assert!(message.contains("truncated or damaged"), "{message}");
        }
    }

    #[test]
    fn refuses_a_file_that_grows_while_it_is_read() {
        let mut file = tempfile::NamedTempFile::new().unwrap();
        let source = Source::open(file.path()).unwrap();
        file.write_all(b"key,n\n").unwrap();
        let message = source.hash_in_advance().unwrap_err().to_string();
        assert!(message.contains("changed while it was read"), "{message}");
    }
}
