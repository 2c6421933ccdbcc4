//! What a repairing node and its peer exchange. Each message is a sealed, postcard-encoded value.

use std::path::Path;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use waybill_store::TableId;
use waybill_vfs::SealedFormat;
use xxhash_rust::xxh3::Xxh3;

use super::RepairError;

const FORMAT: SealedFormat = SealedFormat {
    magic: *b"WBREPAIR",
    version: 1,
};

/// Asks for the rows of `table` with `start <= key < end`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Request {
    pub table: TableId,
    pub start: Vec<u8>,
    pub end: Vec<u8>,
    /// Asks for hashes of parts of about this size instead of the rows.
    pub part_bytes: Option<u64>,
}

/// Covers the keys from the start of the request up to the end of its last part. There is at least one.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Reply {
    Hashes(Vec<Part>),
    Rows { rows: Vec<Row>, end: Vec<u8> },
}

/// The keys from the end of the previous part.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Part {
    pub end: Vec<u8>,
    pub row_bytes: u64,
    pub hash: [u8; 16],
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Row {
    pub key: Vec<u8>,
    pub version: u64,
    pub value: Vec<u8>,
}

/// Hashes the rows of one part after another.
#[derive(Default)]
pub(super) struct PartHasher {
    hasher: Xxh3,
    pub row_bytes: u64,
}

impl PartHasher {
    pub fn add_row(&mut self, key: &[u8], version: u64, value: &[u8]) {
        let header = [key.len() as u64, value.len() as u64, version].map(u64::to_le_bytes);
        for bytes in [header.as_flattened(), key, value] {
            self.hasher.update(bytes);
        }
        self.row_bytes += (key.len() + value.len() + size_of_val(&version)) as u64;
    }

    pub fn finish_part(&mut self, end: Vec<u8>) -> Part {
        let Self { hasher, row_bytes } = std::mem::take(self);
        Part {
            end,
            row_bytes,
            hash: hasher.digest128().to_le_bytes(),
        }
    }
}

pub(super) fn encode_message(message: &impl Serialize) -> Vec<u8> {
    FORMAT.seal(&postcard::to_stdvec(message).expect("a message is serializable"))
}

pub(super) fn decode_message<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, RepairError> {
    let contents = FORMAT.unseal(bytes, Path::new("the message"));
    let contents = contents.map_err(|error| RepairError::InvalidMessage(error.to_string()))?;
    postcard::from_bytes(contents).map_err(|error| RepairError::InvalidMessage(error.to_string()))
}
