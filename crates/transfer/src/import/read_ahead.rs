//! Reads an input on another thread, so that its decompression overlaps the parsing of its rows.

use std::io::{self, Cursor, ErrorKind, Read};
use std::sync::mpsc::{self, Receiver};
use std::thread::Scope;

const CHUNK_BYTES: usize = 128 << 10;
const QUEUE_CAPACITY: usize = 8;

pub struct ReadAhead {
    /// Only an empty chunk marks the end, so a failed input never looks complete.
    chunks: Receiver<io::Result<Vec<u8>>>,
    chunk: Cursor<Vec<u8>>,
    has_ended: bool,
}

impl ReadAhead {
    pub fn start<'scope>(
        scope: &'scope Scope<'scope, '_>,
        mut input: impl Read + Send + 'scope,
    ) -> Self {
        let (sender, chunks) = mpsc::sync_channel(QUEUE_CAPACITY);
        scope.spawn(move || {
            loop {
                let result = read_chunk(&mut input);
                let has_more = result.as_ref().is_ok_and(|chunk| !chunk.is_empty());
                if sender.send(result).is_err() || !has_more {
                    return;
                }
            }
        });
        Self {
            chunks,
            chunk: Cursor::default(),
            has_ended: false,
        }
    }
}

fn read_chunk(input: &mut impl Read) -> io::Result<Vec<u8>> {
    let mut chunk = vec![0; CHUNK_BYTES];
    let length = loop {
        match input.read(&mut chunk) {
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            result => break result?,
        }
    };
    chunk.truncate(length);
    Ok(chunk)
}

impl Read for ReadAhead {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.chunk.position() == self.chunk.get_ref().len() as u64 && !self.has_ended {
            let chunk = self.chunks.recv().map_err(io::Error::other)??;
            self.has_ended = chunk.is_empty();
            self.chunk = Cursor::new(chunk);
        }
        self.chunk.read(buffer)
    }
}
