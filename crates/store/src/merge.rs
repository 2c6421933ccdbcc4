//! Merges layers into one ordered stream. Scans, flushes and compactions all use it.
//!
//! The stream has the newest entry of each key, point tombstones included, unless a range tombstone
//! in the merged layers hides it.

use std::cmp::Ordering;

use waybill_sstable::{IoMode, ReadError};

use crate::gaps::GapFinder;
use crate::layer::Layer;
use crate::merge_plan::{Access, MergePlan};
use crate::merge_source::{MergeEntry, Source};
use crate::range_tombstones::{Fragment, RangeTombstones};

/// The number of deleted entries after which a scan in [`IoMode::CacheOnly`] returns `WouldBlock`.
const MAX_CACHE_ONLY_SKIP_COUNT: u64 = 2048;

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
    /// The source that was enqueued last, if its key precedes those of all others.
    leading_source: Option<usize>,
    /// The runs of a reverse prefix scan that are not yet open, as their maximum suffix and layer
    /// index, sorted. A run is opened once the scan descends to that suffix.
    deferred_runs: Vec<(&'a [u8], usize)>,
    fragment_cursors: Vec<FragmentCursor<'a>>,
    skip_count: u64,
    pub gap_finder: GapFinder,
}

impl<'a> Merge<'a> {
    /// Starts at the first entry of `layers`, which are ordered newest first.
    pub fn open(layers: &'a [Layer], plan: MergePlan<'a>) -> Result<Self, ReadError> {
        let mut merge = Self {
            layers,
            plan,
            sources: Vec::new(),
            order: Vec::new(),
            leading_source: None,
            deferred_runs: Vec::new(),
            fragment_cursors: Vec::new(),
            skip_count: 0,
            gap_finder: GapFinder::new(plan.min_gap_length),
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
            match (layer, plan.get_prefix()) {
                (Layer::Run(run), Some(_)) if plan.reverse => {
                    merge
                        .deferred_runs
                        .push((&run.record.max_suffix, layer_index));
                }
                _ => merge.open_source(layer_index)?,
            }
        }
        merge.deferred_runs.sort_unstable();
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
        while self.leading_source != Some(current)
            && let Some(&next) = self.order.last()
            && self.sources[next].get_key() == self.sources[current].get_key()
        {
            self.order.pop();
            self.advance_source(next)?;
        }
        self.advance_source(current)?;
        self.skip_hidden_entries()
    }

    /// Counts the current entry as deleted, so that a scan over very many leaves a latency-critical
    /// thread.
    pub fn count_skipped_entry(&mut self) -> Result<(), ReadError> {
        let current = *self.order.last().expect("the merge has a current entry");
        self.gap_finder
            .add_deleted_key(self.sources[current].get_key());
        self.skip_count += 1;
        match self.plan.access {
            Access::Cached {
                mode: IoMode::CacheOnly,
                ..
            } if self.skip_count > MAX_CACHE_ONLY_SKIP_COUNT => Err(ReadError::WouldBlock),
            _ => Ok(()),
        }
    }

    fn open_source(&mut self, layer_index: usize) -> Result<(), ReadError> {
        if let Some(source) = Source::open(self.layers, layer_index, self.plan)? {
            self.sources.push(source);
            self.enqueue_source(self.sources.len() - 1);
        }
        Ok(())
    }

    /// Returns the index of the source with the next entry, after opening each deferred run that
    /// could have that entry.
    fn find_next_source(&mut self) -> Result<Option<usize>, ReadError> {
        while let Some(&(max_suffix, layer_index)) = self.deferred_runs.last() {
            let prefix_length = self
                .plan
                .get_prefix()
                .map_or(0, |prefix| prefix.get_bytes().len());
            if self
                .get_entry()
                .is_some_and(|entry| entry.key[prefix_length..] > *max_suffix)
            {
                break;
            }
            self.deferred_runs.pop();
            self.open_source(layer_index)?;
        }
        Ok(self.order.last().copied())
    }

    fn advance_source(&mut self, index: usize) -> Result<(), ReadError> {
        if self.sources[index].advance()? {
            self.enqueue_source(index);
        }
        Ok(())
    }

    fn enqueue_source(&mut self, index: usize) {
        let source = &self.sources[index];
        let key = source.get_key();
        let compare_key = |other: usize| -> Ordering {
            match self.plan.reverse {
                true => self.sources[other].get_key().cmp(key),
                false => key.cmp(self.sources[other].get_key()),
            }
        };
        // One source usually supplies many consecutive entries, at one comparison each.
        let is_leading = self
            .order
            .last()
            .is_none_or(|&next| compare_key(next).is_lt());
        self.leading_source = is_leading.then_some(index);
        if is_leading {
            return self.order.push(index);
        }
        let position = self.order.partition_point(|&other| {
            let by_layer = source.layer_index.cmp(&self.sources[other].layer_index);
            compare_key(other).then(by_layer).is_lt()
        });
        self.order.insert(position, index);
    }

    fn skip_hidden_entries(&mut self) -> Result<(), ReadError> {
        while let Some(index) = self.find_next_source()?
            && let Some((layer_index, fragment)) = self.find_hiding_fragment(index)
        {
            self.count_skipped_entry()?;
            self.order.pop();
            let source = &mut self.sources[index];
            let is_valid = match layer_index == source.layer_index && fragment.has_newer_rows {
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
                let is_hidden =
                    cursor.layer_index < source.layer_index || source.is_older_than(fragment);
                is_hidden.then_some((cursor.layer_index, fragment))
            })
    }
}
