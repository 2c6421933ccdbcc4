//! Chains whose commit frame has not been replayed yet.

use waybill_store::{RowWrite, Staging, Store};
use waybill_wal::{Frame, LogPosition, Lsn};

use crate::catalog::Catalog;
use crate::format::FormatError;
use crate::format::payload::ChainSummary;
use crate::format::reader::RecordReader;
use crate::format::record::Record;

/// The frames of a chain so far.
pub struct Chain {
    /// The frame before the chain's first frame.
    pub previous: LogPosition,
    pub summary: ChainSummary,
}

impl Chain {
    fn new(previous: LogPosition, first: &Frame<'_>) -> Self {
        Self {
            previous,
            summary: ChainSummary::new(first.get_position()),
        }
    }

    /// Checks that a commit frame names exactly the frames that were replayed.
    pub fn check_summary(
        actual: Option<&Self>,
        expected: Option<ChainSummary>,
    ) -> Result<(), FormatError> {
        match actual.map(|chain| chain.summary) {
            actual if actual == expected => Ok(()),
            actual => Err(FormatError::invalid(format_args!(
                "the commit names chain {expected:?}, but the log holds {actual:?}"
            ))),
        }
    }
}

/// The chunks of a commit that exceeds one frame. No other frame interrupts them.
pub struct LargeCommit {
    pub chain: Chain,
    /// Each with the LSN of its frame.
    pub chunks: Vec<(Lsn, Vec<u8>)>,
}

impl LargeCommit {
    pub fn new(previous: LogPosition, first: &Frame<'_>, chunk: &[u8]) -> Self {
        Self {
            chain: Chain::new(previous, first),
            chunks: vec![(first.lsn, chunk.to_vec())],
        }
    }

    pub fn add_chunk(&mut self, frame: &Frame<'_>, chunk: &[u8]) {
        self.chain.summary.add_frame(frame.get_position());
        self.chunks.push((frame.lsn, chunk.to_vec()));
    }
}

/// An import, staged as far as its frames have been replayed.
pub struct StagedImport {
    pub chain: Chain,
    pub staging: Staging,
    reader: RecordReader,
}

impl StagedImport {
    pub fn new(previous: LogPosition, first: &Frame<'_>, staging: Staging) -> Self {
        Self {
            chain: Chain::new(previous, first),
            staging,
            reader: RecordReader::default(),
        }
    }

    /// Stages the rows that end in `chunk`, the record bytes of `frame`. Returns whether a flush is due.
    pub fn stage_chunk(
        &mut self,
        frame: &Frame<'_>,
        chunk: &[u8],
        catalog: &Catalog,
        store: &Store<Catalog>,
    ) -> Result<bool, FormatError> {
        self.chain.summary.add_frame(frame.get_position());
        let mut records = self.reader.read_chunk(chunk);
        let mut rows = Vec::new();
        while let Some(record) = records.read_record()? {
            match record {
                Record::Row { table, key, value } if catalog.get_table(table).is_some() => {
                    rows.push(RowWrite {
                        table,
                        key,
                        value,
                        version: frame.lsn,
                        commit_lsn: 0,
                    });
                }
                _ => {
                    return Err(FormatError::invalid(
                        "an import holds a record that is not a row of a table",
                    ));
                }
            }
        }
        Ok(store.stage_rows(&mut self.staging, &rows))
    }

    /// Returns the staged rows, unless the last record is incomplete.
    pub fn finish(self) -> Result<Staging, FormatError> {
        self.reader.check_end().map(|()| self.staging)
    }
}
