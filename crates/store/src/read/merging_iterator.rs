//! Merges layers into one ordered stream. Scans, flushes and compactions all use it.
//!
//! The stream has the newest entry of each key, point tombstones included, unless a range tombstone
//! in the merged layers hides it.

use std::cmp::Ordering;

use smallvec::SmallVec;
use waybill_entry::{FoldedEntry, MergeOperator};
use waybill_prefetch::interleave::run_to_completion;
use waybill_sstable::{Codes, IoMode, ReadError};

use crate::layer::Layer;
use crate::range_tombstones::{Fragment, RangeTombstones};
use crate::read::iterator_options::{Access, IteratorOptions};
use crate::read::layer_iterator::{IteratorEntry, LayerIterator};
use crate::read::tombstone_spans::SpanFinder;

/// The number of deleted entries after which a scan in [`IoMode::CacheOnly`] returns `WouldBlock`.
const MAX_CACHE_ONLY_SKIP_COUNT: u64 = 2048;
/// A search for expired files follows this many consecutive expired entries, which cost about one
/// seek, and then each doubling of that count up to the interval.
const MIN_EXPIRED_COUNT_FOR_SEARCH: u64 = 8;
const EXPIRED_FILE_SEARCH_INTERVAL: u64 = 256;

/// The consecutive rows from one source after which a count tries to skip.
const MIN_SKIP_STREAK_LENGTH: u64 = 2;

/// The position of an iterator in the range tombstones of one layer.
struct FragmentCursor<'a> {
    layer_index: usize,
    range_tombstones: &'a RangeTombstones,
    /// The nearest fragment that the iterator has not passed. The outer `None` means not yet searched.
    nearest: Option<Option<&'a Fragment>>,
}

impl<'a> FragmentCursor<'a> {
    /// Successive calls must pass keys in the direction of `options`.
    fn find_covering(&mut self, options: &IteratorOptions<'_>, key: &[u8]) -> Option<&'a Fragment> {
        let fragment = match self.nearest {
            Some(nearest) if nearest.is_none_or(|nearest| !options.has_passed(nearest, key)) => {
                nearest
            }
            _ => *self.nearest.insert(match options.reverse {
                true => self.range_tombstones.find_at_or_before(key),
                false => self.range_tombstones.find_at_or_after(key),
            }),
        }?;
        (*fragment.from <= *key && *key < *fragment.before).then_some(fragment)
    }
}

pub(crate) struct MergingIterator<'a> {
    layers: &'a [Layer],
    options: IteratorOptions<'a>,
    sources: Vec<LayerIterator<'a>>,
    /// The indexes of the valid sources, sorted so that the last one has the current entry.
    order: SmallVec<[usize; 8]>,
    /// The source that was enqueued last, if its key precedes those of all others.
    leading_source: Option<usize>,
    fragment_cursors: Vec<FragmentCursor<'a>>,
    skip_count: u64,
    /// The source of the last call of [`Self::skip_rows`], and the number of calls before with it.
    streak: (usize, u64),
    /// The buffers of [`Self::fold_entry`].
    folded: FoldedEntry,
    pub span_finder: SpanFinder,
}

impl<'a> MergingIterator<'a> {
    /// Starts at the first entry of `layers`, which are ordered newest first.
    pub fn open(layers: &'a [Layer], options: IteratorOptions<'a>) -> Result<Self, ReadError> {
        let mut iterator = Self::without_sources(layers, options);
        for layer_index in 0..layers.len() {
            iterator.add_source(run_to_completion(LayerIterator::open(
                layers,
                layer_index,
                &options,
            ))?);
        }
        while iterator.skip_hidden_entry()? {}
        Ok(iterator)
    }

    /// Returns an iterator whose caller adds the sources, each before the iterator passes its first key.
    /// The caller also skips the hidden entries, and moves with [`Self::pass_key`].
    pub fn without_sources(layers: &'a [Layer], options: IteratorOptions<'a>) -> Self {
        let fragment_cursors = (layers.iter().map(Layer::get_range_tombstones).enumerate())
            .filter(|(_, range_tombstones)| !range_tombstones.is_empty())
            .map(|(layer_index, range_tombstones)| FragmentCursor {
                layer_index,
                range_tombstones,
                nearest: None,
            });
        Self {
            layers,
            options,
            sources: Vec::new(),
            order: SmallVec::new(),
            leading_source: None,
            fragment_cursors: fragment_cursors.collect(),
            skip_count: 0,
            streak: (0, 0),
            folded: FoldedEntry::default(),
            span_finder: SpanFinder::new(options.min_tombstone_span_length),
        }
    }

    pub fn add_source(&mut self, source: Option<LayerIterator<'a>>) {
        if let Some(source) = source {
            self.sources.push(source);
            self.enqueue_source(self.sources.len() - 1);
        }
    }

    /// Returns the newest entry of the current key.
    #[inline]
    pub fn get_entry(&self) -> Option<IteratorEntry<'_>> {
        self.sources[*self.order.last()?].get_entry()
    }

    /// Returns the stored form of the value of [`Self::get_entry`], if that is compressed.
    #[inline]
    pub fn get_codes(&self) -> Option<Codes<'_>> {
        self.sources[*self.order.last()?].get_codes()
    }

    /// Returns the entry that has the effect of all entries of the current key. It is never an operand
    /// if `is_bottom`, which states that the table has no older layer.
    #[inline]
    pub fn fold_entry(
        &mut self,
        operator: &dyn MergeOperator,
        is_bottom: bool,
    ) -> Option<IteratorEntry<'_>> {
        if !self.sources[*self.order.last()?].is_at_operand {
            return self.get_entry();
        }
        let (key, folded) = self.fold_operands(operator, is_bottom);
        Some(IteratorEntry {
            key,
            version: folded.get_version(),
            value: folded.get_value(),
        })
    }

    /// As [`Self::fold_entry`], if the newest entry is an operand. Unless `is_bottom`, the result can
    /// [need older entries](FoldedEntry::needs_older_entries).
    pub fn fold_operands(
        &mut self,
        operator: &dyn MergeOperator,
        is_bottom: bool,
    ) -> (&[u8], &mut FoldedEntry) {
        let current = self.order[self.order.len() - 1];
        let newest = self.sources[current]
            .get_entry()
            .expect("the source is valid");
        self.folded.reset(newest.version, newest.value);
        let mut last_folded = current;
        for rank in (0..self.order.len() - 1).rev() {
            let index = self.order[rank];
            if self.sources[index]
                .compare_key(&self.sources[current])
                .is_ne()
            {
                break;
            }
            if self.find_hiding_fragment(index).is_some() {
                self.folded.finish(operator);
                break;
            }
            self.fold_expiries(operator, last_folded, self.sources[index].layer_index + 1);
            let older = self.sources[index]
                .get_entry()
                .expect("the source is valid");
            self.folded.add_older(operator, older.version, older.value);
            last_folded = index;
        }
        match is_bottom {
            true => self.folded.finish(operator),
            false => self.fold_expiries(operator, last_folded, self.layers.len()),
        }
        (self.sources[current].get_key(), &mut self.folded)
    }

    /// Folds in the expiries of the layers after that of a source and before `end_layer_index`.
    fn fold_expiries(
        &mut self,
        operator: &dyn MergeOperator,
        source_index: usize,
        end_layer_index: usize,
    ) {
        let source = &self.sources[source_index];
        for layer in &self.layers[source.layer_index + 1..end_layer_index] {
            self.folded
                .add_expiry(operator, layer.get_expiry_lsn(source.get_key()));
        }
    }

    /// Moves to the next key that is not hidden. There must be a current entry.
    pub fn advance(&mut self) -> Result<(), ReadError> {
        self.pass_key()?;
        while self.skip_hidden_entry()? {}
        Ok(())
    }

    /// Moves to the next key, even if it is hidden. There must be a current entry.
    pub fn pass_key(&mut self) -> Result<(), ReadError> {
        let current = self.order.pop().expect("the iterator has a current entry");
        // The older entries of this key go first, while the key is still available to compare.
        while self.leading_source != Some(current)
            && let Some(&next) = self.order.last()
            && self.sources[next]
                .compare_key(&self.sources[current])
                .is_eq()
        {
            self.order.pop();
            self.advance_source(next)?;
        }
        self.advance_source(current)
    }

    /// Moves from the current row, which is not expired, over up to `max_count` more such rows if that
    /// needs no merging. Returns their number. The iterator must have all its sources.
    pub fn skip_rows(&mut self, expiry_lsn: u64, max_count: usize) -> Result<usize, ReadError> {
        let Some((&current, others)) = self.order.split_last() else {
            return Ok(0);
        };
        // Where the sources alternate, the attempt would cost more than it saves.
        let (last_source, streak_length) = &mut self.streak;
        *streak_length = if *last_source == current {
            *streak_length + 1
        } else {
            0
        };
        *last_source = current;
        if *streak_length < MIN_SKIP_STREAK_LENGTH
            || self.leading_source != Some(current)
            || !self.fragment_cursors.is_empty()
        {
            return Ok(0);
        }
        let Some(&next) = others.last() else {
            return self.sources[current].skip_rows(None, expiry_lsn, max_count);
        };
        let [source, next] =
            (self.sources.get_disjoint_mut([current, next])).expect("each source is queued once");
        source.skip_rows(Some(next.get_key()), expiry_lsn, max_count)
    }

    /// Counts the current entry as deleted, so that a scan over very many leaves a latency-critical
    /// thread.
    pub fn count_skipped_entry(&mut self) -> Result<(), ReadError> {
        let current = *self.order.last().expect("the iterator has a current entry");
        self.span_finder
            .add_deleted_key(self.sources[current].get_key());
        self.skip_count += 1;
        match self.options.access {
            Access::Cached {
                mode: IoMode::CacheOnly,
                ..
            } if self.skip_count > MAX_CACHE_ONLY_SKIP_COUNT => Err(ReadError::WouldBlock),
            _ => Ok(()),
        }
    }

    /// Now and then, moves the sources that are in files with only expired entries up to the nearest
    /// key that may be live. They stop at that key, whose operand may need its expired base. So the
    /// iterator must have all its sources. It has just passed `expired_count` entries in a row.
    pub fn skip_expired_files(
        &mut self,
        expiry_lsn: u64,
        expired_count: u64,
    ) -> Result<(), ReadError> {
        let is_due = expired_count >= MIN_EXPIRED_COUNT_FOR_SEARCH
            && (expired_count.is_power_of_two()
                || expired_count.is_multiple_of(EXPIRED_FILE_SEARCH_INTERVAL));
        if !is_due {
            return Ok(());
        }
        let find_boundary = |index: usize, limit_key| {
            self.sources[index].find_expired_boundary(self.layers, expiry_lsn, limit_key)
        };
        let may_be_live =
            |&index: &usize| find_boundary(index, Some(self.sources[index].get_key())).is_none();
        let live_rank = self.order.iter().rposition(may_be_live);
        let first_expired_rank = live_rank.map_or(0, |rank| rank + 1);
        let mut limit_key = live_rank.map(|rank| self.sources[self.order[rank]].get_key());
        for &index in &self.order[first_expired_rank..] {
            limit_key = find_boundary(index, limit_key);
        }
        let Some(key) = limit_key.filter(|_| first_expired_rank < self.order.len()) else {
            return Ok(());
        };
        let key = key.to_vec();
        self.span_finder.end_span();
        self.leading_source = None;
        for index in Vec::from_iter(self.order.drain(first_expired_rank..)) {
            if self.sources[index].seek_in_run(self.layers, &key)? {
                self.enqueue_source(index);
            }
        }
        Ok(())
    }

    fn advance_source(&mut self, index: usize) -> Result<(), ReadError> {
        if self.sources[index].advance()? {
            self.enqueue_source(index);
        }
        Ok(())
    }

    fn enqueue_source(&mut self, index: usize) {
        let source = &self.sources[index];
        let compare_key = |other: usize| -> Ordering {
            match self.options.reverse {
                true => self.sources[other].compare_key(source),
                false => source.compare_key(&self.sources[other]),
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
            let compare_layers = || source.layer_index.cmp(&self.sources[other].layer_index);
            compare_key(other).then_with(compare_layers).is_lt()
        });
        self.order.insert(position, index);
    }

    /// Moves the source of the current entry on if a range tombstone hides that entry. Returns
    /// whether one does.
    #[inline]
    pub fn skip_hidden_entry(&mut self) -> Result<bool, ReadError> {
        if !self.fragment_cursors.is_empty()
            && let Some(&index) = self.order.last()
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
            return Ok(true);
        }
        Ok(false)
    }

    /// Returns the fragment that hides the entry of a source, with the index of its layer.
    fn find_hiding_fragment(&mut self, source_index: usize) -> Option<(usize, &'a Fragment)> {
        let source = &self.sources[source_index];
        self.fragment_cursors
            .iter_mut()
            .take_while(|cursor| cursor.layer_index <= source.layer_index)
            .find_map(|cursor| {
                let fragment = cursor.find_covering(&self.options, source.get_key())?;
                let is_hidden =
                    cursor.layer_index < source.layer_index || source.is_older_than(fragment);
                is_hidden.then_some((cursor.layer_index, fragment))
            })
    }
}
