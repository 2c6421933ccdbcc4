//! The layers of a table, and their entries.

use std::sync::Arc;

use parking_lot::Mutex;
use waybill_entry::{EntryValue, FoldedEntry, MergeOperator};
use waybill_memtable::Memtable;
use waybill_sstable::{KeyPrefix, StoredValue};

use crate::TableId;
use crate::range_tombstones::RangeTombstones;
use crate::row_cache::CacheEntry;
use crate::run::Run;

#[derive(Clone)]
pub(crate) enum Layer {
    Memory(Arc<Memtable>, RangeTombstones),
    Run(Arc<Run>),
}

/// An entry that is borrowed from a memtable or a cached block, or folded from several.
pub(crate) enum LayerEntry<'a> {
    Memory(u64, EntryValue<&'a [u8]>),
    Stored(StoredValue),
    Folded(FoldedEntry),
}

impl LayerEntry<'_> {
    pub fn get_version(&self) -> u64 {
        match self {
            Self::Memory(version, _) => *version,
            Self::Stored(stored) => stored.get_version(),
            Self::Folded(folded) => folded.get_version(),
        }
    }

    pub fn get_value(&self) -> EntryValue<&[u8]> {
        match self {
            Self::Memory(_, value) => *value,
            Self::Stored(stored) => stored.get_value(),
            Self::Folded(folded) => folded.get_value(),
        }
    }
}

/// The result of a point lookup. It holds its memtable entry, block or cache entry without a copy.
pub struct Row<'a>(RowSource<'a>);

enum RowSource<'a> {
    /// Never a tombstone or an operand.
    Layers(LayerEntry<'a>),
    /// Has one row.
    Cache(CacheEntry),
}

impl<'a> Row<'a> {
    /// Converts the result of a lookup in all layers. Returns `None` for a tombstone.
    pub(crate) fn from_entry(
        mut entry: LayerEntry<'a>,
        operator: &dyn MergeOperator,
    ) -> Option<Self> {
        if let LayerEntry::Folded(folded) = &mut entry {
            folded.finish(operator);
        }
        (!entry.get_value().is_tombstone()).then_some(Self(RowSource::Layers(entry)))
    }

    /// `entry` must have a row.
    pub(crate) fn from_cache_entry(entry: CacheEntry) -> Self {
        Self(RowSource::Cache(entry))
    }

    pub(crate) fn is_in_memtable(&self) -> bool {
        matches!(self.0, RowSource::Layers(LayerEntry::Memory(..)))
    }

    /// Returns the version that the row was written with.
    #[inline]
    pub fn get_version(&self) -> u64 {
        match &self.0 {
            RowSource::Layers(entry) => entry.get_version(),
            RowSource::Cache(entry) => entry.iter_rows().next().expect("it has a row").version,
        }
    }

    /// Returns the bytes of the row.
    #[inline]
    pub fn get_value(&self) -> &[u8] {
        match &self.0 {
            RowSource::Layers(entry) => entry.get_value().into_bytes().expect("it is a row"),
            RowSource::Cache(entry) => entry.iter_rows().next().expect("it has a row").value,
        }
    }
}

impl Layer {
    #[inline]
    pub fn as_run(&self) -> Option<&Arc<Run>> {
        match self {
            Self::Memory(..) => None,
            Self::Run(run) => Some(run),
        }
    }

    /// See [`Run::get_expiry_lsn`].
    #[inline]
    pub fn get_expiry_lsn(&self, key: &[u8]) -> u64 {
        self.as_run().map_or(0, |run| run.get_expiry_lsn(key))
    }

    #[inline]
    pub fn get_range_tombstones(&self) -> &RangeTombstones {
        match self {
            Self::Memory(_, range_tombstones) => range_tombstones,
            Self::Run(run) => &run.range_tombstones,
        }
    }
}

/// A layer that no durable checkpoint lists yet.
///
/// It begins as a memtable, and a flush replaces that with an equivalent run. Tables, stagings and
/// pending checkpoints share the slot, so a flush need not know which of them own it by then.
pub(crate) struct LayerSlot {
    pub table: TableId,
    pub key_prefix: KeyPrefix,
    /// Identifies the staging that filled the slot, if any.
    pub origin: Option<u64>,
    pub layer: Mutex<Layer>,
}

impl LayerSlot {
    pub fn get_layer(&self) -> Layer {
        self.layer.lock().clone()
    }

    /// Returns the run, once the slot is flushed.
    pub fn get_run(&self) -> Option<Arc<Run>> {
        self.layer.lock().as_run().cloned()
    }
}
