//! The output of an export as chunks of lines, which are compressed independently and joined in order.
//!
//! The terminator of a chunk's last line is written only with the next chunk, or by
//! [`ChunkWriter::finish`]. An import therefore refuses what a failed export leaves in a pipe.

use std::io::{self, Write};

use flate2::{Compress, Compression, Crc, FlushCompress};

/// The header of RFC 1952, for DEFLATE without a name, a time or an operating system.
const GZIP_HEADER: [u8; 10] = [0x1f, 0x8b, 8, 0, 0, 0, 0, 0, 0, 0xff];
/// The empty block that ends a DEFLATE stream.
const FINAL_BLOCK: [u8; 2] = [3, 0];
/// Exceeds the marker that a flush writes.
const MIN_OUTPUT_BYTES: usize = 64;

/// How lines become the bytes of a file.
#[derive(Clone, Copy)]
pub struct ChunkEncoder {
    pub terminator: &'static [u8],
    pub is_gzip: bool,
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
