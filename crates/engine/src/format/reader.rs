//! Reassembles the records that a chain splits across its frames.

use waybill_wal::{Lsn, MAX_PAYLOAD_BYTES};

use super::record::Record;
use super::{Decoder, FormatError};

/// Returns the version of a row: the LSN of the frame in which its record ends. The commit's
/// records start in the frame at `first_lsn`, and all of its chunks but the last are full.
#[inline]
pub fn get_row_version(first_lsn: Lsn, end_offset: usize) -> Lsn {
    first_lsn + ((end_offset - 1) / MAX_PAYLOAD_BYTES) as u64
}

/// Takes the chunks of one chain in order, and yields each record with the chunk in which it ends.
#[derive(Default)]
pub struct RecordReader {
    /// The last chunk, after the part of an earlier record that continues in it.
    buffer: Vec<u8>,
    /// The length of the records in `buffer` that were yielded.
    read_length: usize,
}

impl RecordReader {
    /// Returns the records that end in `chunk`.
    pub fn read_chunk(&mut self, chunk: &[u8]) -> ChunkRecords<'_> {
        self.buffer.drain(..std::mem::take(&mut self.read_length));
        self.buffer.extend_from_slice(chunk);
        ChunkRecords {
            buffer: &self.buffer,
            read_length: &mut self.read_length,
        }
    }

    /// Returns the length of the record that continues in the next chunk, so far.
    pub fn get_unread_length(&self) -> usize {
        self.buffer.len() - self.read_length
    }

    /// Checks that the chain has ended between two records.
    pub fn check_end(&self) -> Result<(), FormatError> {
        match self.get_unread_length() {
            0 => Ok(()),
            _ => Err(FormatError::Incomplete),
        }
    }
}

/// The result of [`RecordReader::read_chunk`].
pub struct ChunkRecords<'a> {
    buffer: &'a [u8],
    read_length: &'a mut usize,
}

impl<'a> ChunkRecords<'a> {
    /// Returns the next record that ends in this chunk.
    #[inline]
    pub fn read_record(&mut self) -> Result<Option<Record<'a>>, FormatError> {
        let mut decoder = Decoder(&self.buffer[*self.read_length..]);
        match Record::decode(&mut decoder) {
            Ok(record) => {
                *self.read_length = self.buffer.len() - decoder.0.len();
                Ok(Some(record))
            }
            Err(FormatError::Incomplete) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Returns the number of bytes after the last record that was read.
    pub fn get_unread_length(&self) -> usize {
        self.buffer.len() - *self.read_length
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn yields_each_record_with_its_last_chunk() {
        let create_record = |key| Record::DeleteRange {
            table: 1,
            from: key,
            before: b"z",
        };
        let records = [&b"a"[..], &[7; 300], b"c"].map(create_record);
        let mut bytes = Vec::new();
        let mut end_offsets = Vec::new();
        for record in &records {
            record.encode(&mut bytes);
            end_offsets.push(bytes.len());
        }
        for chunk_length in 1..=bytes.len() {
            let mut reader = RecordReader::default();
            let mut index = 0;
            for (chunk_index, chunk) in bytes.chunks(chunk_length).enumerate() {
                let mut chunk_records = reader.read_chunk(chunk);
                while let Some(record) = chunk_records.read_record().unwrap() {
                    assert_eq!(record, records[index]);
                    assert_eq!(chunk_index, (end_offsets[index] - 1) / chunk_length);
                    index += 1;
                }
                let offset = bytes.len().min((chunk_index + 1) * chunk_length);
                assert_eq!(reader.check_end().is_ok(), end_offsets.contains(&offset));
            }
            assert_eq!(index, records.len());
        }
    }
}
