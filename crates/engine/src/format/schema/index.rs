//! The stored form of an index, in the log and in a checkpoint. A tag is never reused.

use prost::{Message, Oneof};

use crate::format::FormatError;
use crate::index::{Accuracy, Index, IndexState, IndexStatus, Sweep};

#[derive(Clone, Message)]
pub struct StoredIndex {
    #[prost(uint32, tag = "1")]
    pub id: u32,
    #[prost(string, tag = "2")]
    name: String,
    #[prost(uint32, repeated, tag = "3")]
    pub column_ids: Vec<u32>,
    #[prost(bool, tag = "4")]
    is_unique: bool,
    #[prost(message, required, tag = "5")]
    status: StoredIndexStatus,
    #[prost(uint64, tag = "6")]
    created_lsn: u64,
}

#[derive(Clone, Message)]
pub struct StoredIndexStatus {
    #[prost(oneof = "StoredState", tags = "1, 2, 3, 4")]
    state: Option<StoredState>,
    #[prost(uint64, tag = "5")]
    built_row_count: u64,
    #[prost(uint32, tag = "6")]
    accuracy: u32,
    #[prost(message, optional, tag = "7")]
    sweep: Option<StoredSweep>,
}

#[derive(Clone, Message)]
struct StoredSweep {
    #[prost(bytes = "vec", tag = "1")]
    next_key: Vec<u8>,
    #[prost(uint32, tag = "2")]
    result: u32,
}

fn encode_accuracy(accuracy: Accuracy) -> u32 {
    match accuracy {
        Accuracy::Exact => 1,
        Accuracy::Unswept => 2,
        Accuracy::Sampled => 3,
        Accuracy::Unpurged => 4,
    }
}

fn decode_accuracy(number: u32) -> Result<Accuracy, FormatError> {
    let mut variants = [
        Accuracy::Exact,
        Accuracy::Sampled,
        Accuracy::Unswept,
        Accuracy::Unpurged,
    ]
    .into_iter();
    (variants.find(|&accuracy| encode_accuracy(accuracy) == number))
        .ok_or_else(|| FormatError::invalid(format_args!("unknown accuracy {number} of an index")))
}

#[derive(Clone, Oneof)]
enum StoredState {
    #[prost(message, tag = "1")]
    Waiting(()),
    #[prost(bytes, tag = "2")]
    Building(Vec<u8>),
    #[prost(message, tag = "3")]
    Ready(()),
    #[prost(string, tag = "4")]
    Failed(String),
}

impl From<&Index> for StoredIndex {
    fn from(index: &Index) -> Self {
        Self {
            id: index.id,
            name: index.name.clone(),
            column_ids: index.column_ids.iter().map(|&id| id as u32).collect(),
            is_unique: index.is_unique,
            status: (&index.status).into(),
            created_lsn: index.created_lsn,
        }
    }
}

impl TryFrom<StoredIndex> for Index {
    type Error = FormatError;

    fn try_from(stored: StoredIndex) -> Result<Self, FormatError> {
        Ok(Self {
            id: stored.id,
            name: stored.name,
            column_ids: stored.column_ids.iter().map(|&id| id as usize).collect(),
            is_unique: stored.is_unique,
            status: stored.status.try_into()?,
            created_lsn: stored.created_lsn,
        })
    }
}

impl From<&IndexStatus> for StoredIndexStatus {
    fn from(status: &IndexStatus) -> Self {
        Self {
            state: Some(match status.state.clone() {
                IndexState::Waiting => StoredState::Waiting(()),
                IndexState::Building(key) => StoredState::Building(key),
                IndexState::Ready => StoredState::Ready(()),
                IndexState::Failed(reason) => StoredState::Failed(reason),
            }),
            built_row_count: status.built_row_count,
            accuracy: encode_accuracy(status.accuracy),
            sweep: status.sweep.as_ref().map(|sweep| StoredSweep {
                next_key: sweep.next_key.clone(),
                result: encode_accuracy(sweep.result),
            }),
        }
    }
}

impl TryFrom<StoredIndexStatus> for IndexStatus {
    type Error = FormatError;

    fn try_from(stored: StoredIndexStatus) -> Result<Self, FormatError> {
        let reject = || FormatError::invalid("unknown state of an index");
        let decode_sweep = |StoredSweep { next_key, result }| {
            decode_accuracy(result).map(|result| Sweep { next_key, result })
        };
        Ok(Self {
            state: match stored.state.ok_or_else(reject)? {
                StoredState::Waiting(()) => IndexState::Waiting,
                StoredState::Building(key) => IndexState::Building(key),
                StoredState::Ready(()) => IndexState::Ready,
                StoredState::Failed(reason) => IndexState::Failed(reason),
            },
            built_row_count: stored.built_row_count,
            accuracy: decode_accuracy(stored.accuracy)?,
            sweep: stored.sweep.map(decode_sweep).transpose()?,
        })
    }
}
