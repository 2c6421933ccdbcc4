//! Chains whose commit frame has not been replayed yet.

use waybill_store::{RowWrite, Staging, StoreWriter};
use waybill_wal::{Frame, LogPosition};

use crate::catalog::Catalog;
use crate::format::payload::ChainSummary;
use crate::format::record::Record;
use crate::format::{Decoder, FormatError};

/// The frames of a chain so far.
pub struct Chain {
    /// The frame before the chain's first frame.
    pub previous: LogPosition,
    pub summary: ChainSummary,
    /// Record bytes that are not applied yet: all of a large commit, or the part of an import's
    /// record that continues in the next frame.
    pub pending_bytes: Vec<u8>,
}

impl Chain {
    pub fn new(previous: LogPosition, first: &Frame<'_>) -> Self {
        Self {
            previous,
            summary: ChainSummary::new(first.get_position()),
            pending_bytes: first.payload.to_vec(),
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

/// An import, staged as far as its frames have been replayed.
pub struct StagedImport {
    pub chain: Chain,
    pub staging: Staging,
}

impl StagedImport {
    /// Stages the rows that end in `frame`. `records` is its payload after the import id.
    pub fn stage_frame(
        &mut self,
        frame: &Frame<'_>,
        records: &[u8],
        catalog: &Catalog,
        writer: &mut StoreWriter<Catalog>,
    ) -> Result<(), FormatError> {
        self.chain.summary.add_frame(frame.get_position());
        let bytes = &mut self.chain.pending_bytes;
        bytes.extend_from_slice(records);
        let (mut decoder, mut rows, mut staged_length) = (Decoder(bytes), Vec::new(), 0);
        loop {
            match Record::decode(&mut decoder) {
                Ok(Record::Row { table, key, value }) if catalog.get_table(table).is_some() => {
                    rows.push(RowWrite {
                        table,
                        key,
                        value,
                        version: frame.lsn,
                        commit_lsn: 0,
                    });
                    staged_length = bytes.len() - decoder.0.len();
                }
                Ok(_) => {
                    return Err(FormatError::invalid(
                        "an import holds a record that is not a row of a table",
                    ));
                }
                Err(FormatError::Incomplete) => break,
                Err(error) => return Err(error),
            }
        }
        writer.stage_rows(&mut self.staging, &rows);
        bytes.drain(..staged_length);
        Ok(())
    }
}
