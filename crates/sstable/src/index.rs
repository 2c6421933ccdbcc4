//! The index of a file: a B-tree of blocks, written level by level after the data blocks.
//!
//! An entry has a lower bound of a child's keys as its key, and the child's extent as its version.
//!
//! A bound normally separates a data block from the previous one. Within the keys of one prefix, that
//! takes the whole prefix and most of a suffix. An *overlapping* bound is only the first few bytes of
//! the prefix, so the previous block, which is one page, has keys that start with it too. Its entry
//! is an empty row instead of a tombstone.

use std::ops::Range;

use waybill_entry::EntryValue;
use waybill_vfs::StorageError;

use crate::block::{BlockBuilder, Record, Search};
use crate::extent::Extent;
use crate::writer::ExtentWriter;

/// Makes each index level smaller than the one below it, however long the keys are.
const MIN_FANOUT: usize = 4;

/// The data blocks in which a search for a key can end.
#[derive(Clone, Copy)]
pub struct Candidates {
    /// The last block whose bound the search selects.
    pub last: Extent,
    /// The block before it, if the key starts with an overlapping bound.
    pub previous: Option<Extent>,
}

impl Candidates {
    /// Returns the child of `record`, the last one that `search` has selected in an index block.
    #[inline]
    pub fn from_record(record: &Record, search: &Search<'_>) -> Self {
        let last = Extent::decode(record.version);
        let overlaps =
            !record.get_kind().is_tombstone() && search.common_length == record.get_key_length();
        Self {
            last,
            previous: overlaps.then(|| Extent::from_page(last.first_page - 1)),
        }
    }

    #[inline]
    pub fn get_first(self) -> Extent {
        self.previous.unwrap_or(self.last)
    }
}

impl From<Extent> for Candidates {
    #[inline]
    fn from(last: Extent) -> Self {
        Self {
            last,
            previous: None,
        }
    }
}

/// A written block that needs an index entry.
#[derive(Debug)]
struct Child {
    /// A range of `IndexBuilder::bounds`.
    bound: Range<usize>,
    is_overlapping: bool,
    extent: Extent,
}

/// Collects the bounds and the extents of the data blocks.
#[derive(Debug, Default)]
pub struct IndexBuilder {
    /// The concatenated lower bounds of the data blocks.
    bounds: Vec<u8>,
    is_last_bound_overlapping: bool,
    data_blocks: Vec<Child>,
}

impl IndexBuilder {
    /// Sets the lower bound of the data block that [`Self::end_block`] adds next.
    pub fn begin_block(&mut self, bound: &[u8], is_overlapping: bool) {
        self.bounds.extend_from_slice(bound);
        self.is_last_bound_overlapping = is_overlapping;
    }

    pub fn end_block(&mut self, extent: Extent) {
        let start = self.data_blocks.last().map_or(0, |child| child.bound.end);
        let bound = start..self.bounds.len();
        self.data_blocks.push(Child {
            bound,
            is_overlapping: self.is_last_bound_overlapping,
            extent,
        });
    }

    /// Writes the index, with the root last. A file with at most one data block has none.
    pub fn finish(mut self, writer: &mut ExtentWriter) -> Result<(), StorageError> {
        let mut level = std::mem::take(&mut self.data_blocks);
        while level.len() > 1 {
            level = self.write_level(&level, writer)?;
        }
        Ok(())
    }

    /// Writes the index blocks that refer to `children`, and returns them.
    fn write_level(
        &self,
        children: &[Child],
        writer: &mut ExtentWriter,
    ) -> Result<Vec<Child>, StorageError> {
        let mut write_block = |block: &mut BlockBuilder, first_child: &Child| {
            let extent = writer.write_extent(|output| block.drain_into(output))?;
            let bound = first_child.bound.clone();
            Ok::<_, StorageError>(Child {
                bound,
                is_overlapping: false,
                extent,
            })
        };
        let (mut block, mut parents) = (BlockBuilder::default(), Vec::new());
        let mut first_child = &children[0];
        for child in children {
            let (bound, version) = (&self.bounds[child.bound.clone()], child.extent.encode());
            let value = EntryValue::from(child.is_overlapping.then_some(&[][..]));
            while !block.try_add(bound, version, value.into(), MIN_FANOUT) {
                parents.push(write_block(&mut block, first_child)?);
                first_child = child;
            }
        }
        parents.push(write_block(&mut block, first_child)?);
        Ok(parents)
    }
}
