//! Merges layers into one ordered stream. Scans, flushes and compactions all use it.
//!
//! The stream has the newest entry of each key, point tombstones included, unless a range tombstone
//! in the merged layers hides it.

use std::ops::Bound;

use waybill_memtable::{Entry, Scan};
use waybill_sstable::{HashedKey, IoMode, ReadError};

use crate::key_range::KeyRange;
use crate::layer::Layer;
use crate::range_tombstones::{Fragment, RangeTombstones};
use crate::run_cursor::RunCursor;

/// The number of deleted entries after which a scan in [`IoMode::CacheOnly`] returns `WouldBlock`.
const MAX_CACHE_ONLY_SKIP_COUNT: u64 = 2048;

#[derive(Clone, Copy)]
pub(crate) struct MergeEntry<'a> {
    pub key: &'a [u8],
    pub version: u64,
    pub value: Option<&'a [u8]>,
}

/// How files are read.
#[derive(Clone, Copy)]
pub(crate) enum Access<'a> {
    /// Through the block cache, skipping the files whose filter excludes `prefix`.
    Cached {
        mode: IoMode,
        prefix: Option<&'a HashedKey<'a>>,
    },
    /// Forwards, in large reads that bypass the block cache.
    Sequential,
}

#[derive(Clone, Copy)]
pub(crate) struct MergePlan<'a> {
    pub range: KeyRange<'a>,
    pub reverse: bool,
    /// Memtable entries with a higher sequence number are ignored.
    pub sequence: u64,
    pub access: Access<'a>,
}

impl<'a> MergePlan<'a> {
    /// Returns the plan of a flush or a compaction.
    pub fn sequential(range: KeyRange<'a>) -> Self {
        Self {
            range,
            reverse: false,
            sequence: u64::MAX,
            access: Access::Sequential,
        }
    }

    pub fn get_start(&self) -> Bound<&'a [u8]> {
        match self.reverse {
            true => self.range.upper.map_or(Bound::Unbounded, Bound::Excluded),
            false => Bound::Included(self.range.lower),
        }
    }

    /// Returns whether a cursor that has moved to `key` is still within the range.
    fn includes(&self, key: &[u8]) -> bool {
        match self.reverse {
            true => key >= self.range.lower,
            false => self.range.ends_after(key),
        }
    }

    /// Returns whether a cursor that has moved to `key` has left `fragment` behind.
    fn has_passed(&self, fragment: &Fragment, key: &[u8]) -> bool {
        match self.reverse {
            true => *key < *fragment.from,
            false => *key >= *fragment.before,
        }
    }

    /// Returns the number of steps that cost about as much as one seek.
    fn get_seek_cost(&self) -> usize {
        match self.access {
            Access::Cached { .. } => 8,
            Access::Sequential => 8192,
        }
    }
}

enum LayerCursor<'a> {
    Memory(Box<Scan<'a>>, Option<Entry<'a>>),
    Run(RunCursor<'a>),
}

/// The position of a merge in one layer.
struct Source<'a> {
    layer_index: usize,
    /// The plan of the merge, narrowed to the keys that this layer can still contribute.
    plan: MergePlan<'a>,
    cursor: LayerCursor<'a>,
}

impl<'a> Source<'a> {
    /// Returns `None` if the layer has no entry in the range of `plan`.
    fn open(
        layers: &'a [Layer],
        layer_index: usize,
        mut plan: MergePlan<'a>,
    ) -> Result<Option<Self>, ReadError> {
        let layer = &layers[layer_index];
        if let Layer::Run(run) = layer {
            plan.range.lower = plan.range.lower.max(&run.record.start_key);
        }
        if plan.range.is_empty() {
            return Ok(None);
        }
        let cursor = match layer {
            Layer::Memory(memtable, _) => {
                let mut scan = memtable.scan(plan.get_start(), plan.reverse, plan.sequence);
                let entry = scan.next();
                LayerCursor::Memory(Box::new(scan), entry)
            }
            Layer::Run(run) => LayerCursor::Run(RunCursor::open(run, &plan)?),
        };
        let source = Self {
            layer_index,
            plan,
            cursor,
        };
        Ok(source.is_valid().then_some(source))
    }

    fn get_entry(&self) -> Option<MergeEntry<'_>> {
        match &self.cursor {
            LayerCursor::Memory(_, entry) => entry.as_ref().map(|entry| MergeEntry {
                key: entry.key,
                version: entry.version,
                value: entry.value,
            }),
            LayerCursor::Run(cursor) => cursor.get_entry(),
        }
    }

    fn get_key(&self) -> &[u8] {
        self.get_entry().expect("the source is valid").key
    }

    fn is_valid(&self) -> bool {
        self.get_entry()
            .is_some_and(|entry| self.plan.includes(entry.key))
    }

    /// Moves to the next entry. Returns whether there is one.
    fn advance(&mut self) -> Result<bool, ReadError> {
        match &mut self.cursor {
            LayerCursor::Memory(scan, entry) => *entry = scan.next(),
            LayerCursor::Run(cursor) => cursor.advance(&self.plan)?,
        }
        Ok(self.is_valid())
    }

    /// Moves to the first entry past `fragment`. Returns whether there is one.
    fn skip(&mut self, layers: &'a [Layer], fragment: &'a Fragment) -> Result<bool, ReadError> {
        for _ in 0..self.plan.get_seek_cost() {
            if !self.advance()? {
                return Ok(false);
            }
            if self.plan.has_passed(fragment, self.get_key()) {
                return Ok(true);
            }
        }
        let mut plan = self.plan;
        match plan.reverse {
            true => plan.range.upper = Some(&fragment.from),
            false => plan.range.lower = &fragment.before,
        }
        let source = Self::open(layers, self.layer_index, plan)?;
        Ok(source.map(|source| *self = source).is_some())
    }
}

/// The position of a merge in the range tombstones of one layer.
struct FragmentCursor<'a> {
    layer_index: usize,
    range_tombstones: &'a RangeTombstones,
    /// The nearest fragment that the merge has not passed. The outer `None` means not yet searched.
    nearest: Option<Option<&'a Fragment>>,
}

impl<'a> FragmentCursor<'a> {
    /// Successive calls must pass keys in the direction of `plan`.
    fn find_covering(&mut self, plan: &MergePlan<'_>, key: &[u8]) -> Option<&'a Fragment> {
        let fragment = match self.nearest {
            Some(nearest) if nearest.is_none_or(|nearest| !plan.has_passed(nearest, key)) => {
                nearest
            }
            _ => *self.nearest.insert(match plan.reverse {
                true => self.range_tombstones.find_at_or_before(key),
                false => self.range_tombstones.find_at_or_after(key),
            }),
        }?;
        (*fragment.from <= *key && *key < *fragment.before).then_some(fragment)
    }
}

pub(crate) struct Merge<'a> {
    layers: &'a [Layer],
    plan: MergePlan<'a>,
    sources: Vec<Source<'a>>,
    /// The indexes of the valid sources, sorted so that the last one has the current entry.
    order: Vec<usize>,
    fragment_cursors: Vec<FragmentCursor<'a>>,
    skip_count: u64,
}

impl<'a> Merge<'a> {
    /// Starts at the first entry of `layers`, which are ordered newest first.
    pub fn open(layers: &'a [Layer], plan: MergePlan<'a>) -> Result<Self, ReadError> {
        let mut merge = Self {
            layers,
            plan,
            sources: Vec::new(),
            order: Vec::new(),
            fragment_cursors: Vec::new(),
            skip_count: 0,
        };
        for (layer_index, layer) in layers.iter().enumerate() {
            let range_tombstones = layer.get_range_tombstones();
            if !range_tombstones.is_empty() {
                merge.fragment_cursors.push(FragmentCursor {
                    layer_index,
                    range_tombstones,
                    nearest: None,
                });
            }
            if let Some(source) = Source::open(layers, layer_index, plan)? {
                merge.sources.push(source);
                merge.enqueue_source(merge.sources.len() - 1);
            }
        }
        merge.skip_hidden_entries()?;
        Ok(merge)
    }

    pub fn get_entry(&self) -> Option<MergeEntry<'_>> {
        self.sources[*self.order.last()?].get_entry()
    }

    /// Moves to the next key. There must be a current entry.
    pub fn advance(&mut self) -> Result<(), ReadError> {
        let current = self.order.pop().expect("the merge has a current entry");
        // The older entries of this key go first, while the key is still available to compare.
        while let Some(&next) = self.order.last()
            && self.sources[next].get_key() == self.sources[current].get_key()
        {
            self.order.pop();
            self.advance_source(next)?;
        }
        self.advance_source(current)?;
        self.skip_hidden_entries()
    }

    /// Counts a deleted entry, so that a scan over very many leaves a latency-critical thread.
    pub fn count_skipped_entry(&mut self) -> Result<(), ReadError> {
        self.skip_count += 1;
        match self.plan.access {
            Access::Cached {
                mode: IoMode::CacheOnly,
                ..
            } if self.skip_count > MAX_CACHE_ONLY_SKIP_COUNT => Err(ReadError::WouldBlock),
            _ => Ok(()),
        }
    }

    fn advance_source(&mut self, index: usize) -> Result<(), ReadError> {
        if self.sources[index].advance()? {
            self.enqueue_source(index);
        }
        Ok(())
    }

    fn enqueue_source(&mut self, index: usize) {
        let source = &self.sources[index];
        let position = self.order.partition_point(|&other| {
            let other = &self.sources[other];
            let by_key = match self.plan.reverse {
                true => other.get_key().cmp(source.get_key()),
                false => source.get_key().cmp(other.get_key()),
            };
            by_key
                .then(source.layer_index.cmp(&other.layer_index))
                .is_lt()
        });
        self.order.insert(position, index);
    }

    fn skip_hidden_entries(&mut self) -> Result<(), ReadError> {
        while let Some(&index) = self.order.last()
            && let Some((layer_index, fragment)) = self.find_hiding_fragment(index)
        {
            self.count_skipped_entry()?;
            self.order.pop();
            let source = &mut self.sources[index];
            // The memtable of the tombstone itself may have newer rows in the range.
            let is_valid = match layer_index == source.layer_index {
                true => source.advance()?,
                false => source.skip(self.layers, fragment)?,
            };
            if is_valid {
                self.enqueue_source(index);
            }
        }
        Ok(())
    }

    /// Returns the fragment that hides the entry of a source, with the index of its layer.
    fn find_hiding_fragment(&mut self, source_index: usize) -> Option<(usize, &'a Fragment)> {
        let source = &self.sources[source_index];
        self.fragment_cursors
            .iter_mut()
            .take_while(|cursor| cursor.layer_index <= source.layer_index)
            .find_map(|cursor| {
                let fragment = cursor.find_covering(&self.plan, source.get_key())?;
                let is_hidden = cursor.layer_index < source.layer_index
                    || matches!(&source.cursor, LayerCursor::Memory(_, Some(entry))
                        if entry.commit_lsn < fragment.sequence);
                is_hidden.then_some((cursor.layer_index, fragment))
            })
    }
}
