//! A cursor over the entries of one layer, whether it is a memtable or a run.

use std::cmp::Ordering;

use waybill_memtable::{Entry, Scan};
use waybill_sstable::ReadError;
use waybill_sstable::interleave::{run_alone, yield_to_others};

use crate::key::get_head;
use crate::layer::Layer;
use crate::merge_plan::MergePlan;
use crate::range_tombstones::Fragment;
use crate::run_cursor::RunCursor;

#[derive(Clone, Copy)]
pub(crate) struct MergeEntry<'a> {
    pub key: &'a [u8],
    pub version: u64,
    pub value: Option<&'a [u8]>,
}

enum LayerCursor<'a> {
    Memory(Box<Scan<'a>>, Option<Entry<'a>>),
    Run(RunCursor<'a>),
}

/// The position of a merge in one layer.
pub(crate) struct Source<'a> {
    pub layer_index: usize,
    /// The plan of the merge, narrowed to the keys that this layer can still contribute.
    plan: MergePlan<'a>,
    cursor: LayerCursor<'a>,
    /// The [head](get_head) of the current key.
    head: u128,
}

impl<'a> Source<'a> {
    /// Returns `None` if the layer has no entry in the range of `plan`. An interleaved lookup.
    pub async fn open(
        layers: &'a [Layer],
        layer_index: usize,
        plan: &MergePlan<'a>,
    ) -> Result<Option<Self>, ReadError> {
        let (layer, mut plan) = (&layers[layer_index], *plan);
        if let Layer::Run(run) = layer
            && let Some(start_key) = &run.record.start_key
        {
            plan.range.lower = plan.range.lower.max(start_key);
        }
        if plan.range.is_empty() {
            return Ok(None);
        }
        let cursor = match layer {
            Layer::Memory(memtable, _) => {
                let (start, end) = (plan.get_start(), plan.get_end());
                let mut seek = memtable.begin_scan(start, end, plan.reverse, plan.sequence);
                while seek.advance() {
                    yield_to_others().await;
                }
                let mut scan = seek.finish();
                let entry = scan.next();
                LayerCursor::Memory(scan, entry)
            }
            Layer::Run(run) => LayerCursor::Run(RunCursor::open(run, &plan).await?),
        };
        let mut source = Self {
            layer_index,
            plan,
            cursor,
            head: 0,
        };
        Ok(source.load_head().then_some(source))
    }

    #[inline]
    pub fn get_entry(&self) -> Option<MergeEntry<'_>> {
        match &self.cursor {
            LayerCursor::Memory(_, entry) => entry.as_ref().map(|entry| MergeEntry {
                key: entry.key,
                version: entry.version,
                value: entry.value,
            }),
            LayerCursor::Run(cursor) => cursor.get_entry(),
        }
    }

    #[inline]
    pub fn get_key(&self) -> &[u8] {
        self.get_entry().expect("the source is valid").key
    }

    /// Returns whether `fragment`, which covers the entry and is in the same layer, is newer.
    pub fn is_older_than(&self, fragment: &Fragment) -> bool {
        matches!(&self.cursor, LayerCursor::Memory(_, Some(entry)) if entry.commit_lsn < fragment.sequence)
    }

    /// Compares the current keys of two sources.
    #[inline]
    pub fn compare_key(&self, other: &Self) -> Ordering {
        (self.head.cmp(&other.head)).then_with(|| self.get_key().cmp(other.get_key()))
    }

    /// Must follow each move of the cursor. Returns whether it is at an entry within the range.
    #[inline]
    fn load_head(&mut self) -> bool {
        let Some(MergeEntry { key, .. }) = self.get_entry() else {
            return false;
        };
        let is_included = self.plan.includes(key);
        self.head = get_head(key);
        is_included
    }

    /// Moves to the next entry. Returns whether there is one.
    #[inline]
    pub fn advance(&mut self) -> Result<bool, ReadError> {
        match &mut self.cursor {
            LayerCursor::Memory(scan, entry) => *entry = scan.next(),
            LayerCursor::Run(cursor) => cursor.advance(&self.plan)?,
        }
        Ok(self.load_head())
    }

    /// Moves to the first entry past `fragment`. Returns whether there is one.
    pub fn skip(&mut self, layers: &'a [Layer], fragment: &'a Fragment) -> Result<bool, ReadError> {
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
        let source = run_alone(Self::open(layers, self.layer_index, &plan))?;
        Ok(source.map(|source| *self = source).is_some())
    }
}
