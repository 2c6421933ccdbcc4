//! The output of an export as chunks of lines, which are compressed independently and joined in order.
//!
//! The terminator of a chunk's last line is written only with the next chunk, or by
//! [`ChunkWriter::finish`]. Each earlier write to a pipe is atomic and ends inside a line. An import
//! therefore refuses what a failed or killed export leaves there.

use std::io::{self, Write};

use flate2::{Compress, Compression, Crc, FlushCompress};

/// The header of RFC 1952, for DEFLATE without a name, a time or an operating system.
const GZIP_HEADER: [u8; 10] = [0x1f, 0x8b, 8, 0, 0, 0, 0, 0, 0, 0xff];
/// The empty block that ends a DEFLATE stream.
const FINAL_BLOCK: [u8; 2] = [3, 0];
/// Exceeds the marker that a flush writes.
const MIN_OUTPUT_BYTES: usize = 64;
/// `PIPE_BUF`: a pipe takes a write of this length whole or not at all.
const ATOMIC_WRITE_BYTES: usize = 4096;

/// How lines become the bytes of a file.
#[derive(Clone, Copy)]
pub struct ChunkEncoder {
    pub terminator: &'static [u8],
    pub is_gzip: bool,
    /// Whether a reader gets the output before it is complete.
    pub is_stream: bool,
}

pub struct Chunk {
    bytes: Vec<u8>,
    /// The checksum and the length of the text, if `bytes` are compressed.
    checksum: Crc,
}

impl ChunkEncoder {
    /// Encodes `lines` without their last terminator.
    pub fn encode_lines(self, mut lines: Vec<u8>) -> io::Result<Chunk> {
        assert!(lines.ends_with(self.terminator));
        lines.truncate(lines.len() - self.terminator.len());
        self.encode_text(lines)
    }

    fn encode_text(self, mut bytes: Vec<u8>) -> io::Result<Chunk> {
        let mut checksum = Crc::new();
        if self.is_gzip {
            checksum.update(&bytes);
            bytes = compress_text(&bytes)?;
        }
        Ok(Chunk { bytes, checksum })
    }
}

/// Returns DEFLATE blocks that end at a byte boundary without ending the stream, so any can follow.
fn compress_text(text: &[u8]) -> io::Result<Vec<u8>> {
    let mut compressor = Compress::new(Compression::fast(), false);
    let mut blocks = Vec::new();
    loop {
        blocks.reserve(text.len().max(MIN_OUTPUT_BYTES));
        let unread = &text[compressor.total_in() as usize..];
        compressor.compress_vec(unread, &mut blocks, FlushCompress::Sync)?;
        // A flush is complete only if it leaves output space unused.
        if compressor.total_in() == text.len() as u64 && blocks.len() < blocks.capacity() {
            return Ok(blocks);
        }
    }
}

/// Joins chunks. Compressed ones form one gzip member, so that a cut between two is detected.
pub struct ChunkWriter<W> {
    output: W,
    encoder: ChunkEncoder,
    terminator: Chunk,
    has_lines: bool,
    checksum: Crc,
}

impl<W: Write> ChunkWriter<W> {
    pub fn start(mut output: W, encoder: ChunkEncoder) -> io::Result<Self> {
        if encoder.is_gzip {
            output.write_all(&GZIP_HEADER)?;
        }
        Ok(Self {
            output,
            encoder,
            terminator: encoder.encode_text(encoder.terminator.to_vec())?,
            has_lines: false,
            checksum: Crc::new(),
        })
    }

    pub fn write_chunk(&mut self, chunk: &Chunk) -> io::Result<()> {
        if self.encoder.is_stream && !self.encoder.is_gzip {
            let has_lines = std::mem::replace(&mut self.has_lines, true);
            let terminator = if has_lines {
                self.encoder.terminator
            } else {
                &[]
            };
            return self.write_unterminated_parts(&[terminator, &chunk.bytes].concat());
        }
        self.terminate_line()?;
        self.has_lines = true;
        self.checksum.combine(&chunk.checksum);
        self.output.write_all(&chunk.bytes)
    }

    /// Marks the output as complete.
    pub fn finish(mut self) -> io::Result<W> {
        self.terminate_line()?;
        if self.encoder.is_gzip {
            let (checksum, length) = (self.checksum.sum(), self.checksum.amount());
            let end = [
                &FINAL_BLOCK[..],
                &checksum.to_le_bytes(),
                &length.to_le_bytes(),
            ];
            self.output.write_all(&end.concat())?;
        }
        Ok(self.output)
    }

    fn write_unterminated_parts(&mut self, mut text: &[u8]) -> io::Result<()> {
        while !text.is_empty() {
            let limit = text.len().min(ATOMIC_WRITE_BYTES);
            let index =
                (text[..limit].iter()).rposition(|byte| !self.encoder.terminator.contains(byte));
            // Only a quoted value can consist of so many bytes of the terminator.
            let (part, remainder) = text.split_at(index.map_or(limit, |index| index + 1));
            self.output.write_all(part)?;
            text = remainder;
        }
        Ok(())
    }

    fn terminate_line(&mut self) -> io::Result<()> {
        if self.has_lines {
            self.checksum.combine(&self.terminator.checksum);
            self.output.write_all(&self.terminator.bytes)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use flate2::read::GzDecoder;

    use super::*;

    const ENCODER: ChunkEncoder = ChunkEncoder {
        terminator: b"\n",
        is_gzip: true,
        is_stream: false,
    };

    #[test]
    fn compressed_chunks_form_one_gzip_member() {
        let create_lines = |count| {
            (0..count)
                .map(|index: u64| format!("{:x}\n", index.wrapping_pow(41)))
                .collect()
        };
        let texts: [String; 4] = [1, 100_000, 3, 7000].map(create_lines);
        for chunk_count in 0..=texts.len() {
            let mut writer = ChunkWriter::start(Vec::new(), ENCODER).unwrap();
            for text in &texts[..chunk_count] {
                let chunk = ENCODER.encode_lines(text.clone().into()).unwrap();
                writer.write_chunk(&chunk).unwrap();
            }
            let output = writer.finish().unwrap();
            let text = io::read_to_string(GzDecoder::new(&output[..])).unwrap();
            assert!(
                text == texts[..chunk_count].concat(),
                "chunk_count={chunk_count}"
            );
        }
    }

    #[derive(Default)]
    struct WriteRecorder(Vec<Vec<u8>>);

    impl Write for WriteRecorder {
        /// A signal can end a longer write to a pipe after any multiple of this length.
        fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
            let length = bytes.len().min(4096);
            self.0.push(bytes[..length].to_vec());
            Ok(length)
        }

        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }

    #[test]
    fn only_the_last_write_to_a_stream_completes_a_line() {
        for (terminator, width) in ["\n", "}\n"].into_iter().cycle().zip(1..60) {
            let encoder = ChunkEncoder {
                terminator: terminator.as_bytes(),
                is_gzip: false,
                is_stream: true,
            };
            let text = ("x".repeat(width) + terminator).repeat(5000).into_bytes();
            let chunk = encoder.encode_lines(text.clone()).unwrap();
            let mut writer = ChunkWriter::start(WriteRecorder::default(), encoder).unwrap();
            (0..2).for_each(|_| writer.write_chunk(&chunk).unwrap());
            let writes = writer.finish().unwrap().0;
            assert!(writes.concat() == text.repeat(2));
            assert!(
                writes
                    .iter()
                    .rev()
                    .skip(1)
                    .all(|bytes| bytes.ends_with(b"x"))
            );
        }
    }

    #[test]
    fn gzip_trailer_holds_the_length_modulo_4_gib() {
        let chunk = ENCODER.encode_lines(vec![b'\n'; 1 << 20]).unwrap();
        let mut writer = ChunkWriter::start(Vec::new(), ENCODER).unwrap();
        (0..4097).for_each(|_| writer.write_chunk(&chunk).unwrap());
        assert!(
            writer
                .finish()
                .unwrap()
                .ends_with(&(1_u32 << 20).to_le_bytes())
        );
    }
}
