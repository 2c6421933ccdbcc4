//! Point lookups through the layers of a table.
//!
//! A lookup yields after each prefetch, as [`waybill_prefetch::interleave`] describes.

use std::mem;

use smallvec::SmallVec;
use waybill_memtable::KeyHash;
use waybill_prefetch::defer_prefetch;
use waybill_prefetch::interleave::yield_after_prefetch;
use waybill_sstable::{FilterLine, IoMode, ReadError, Sstable};

use crate::SequenceNumber;
use crate::key::LookupKey;
use crate::layer::{Layer, LayerEntry};

/// The start of a value, which the caller is about to read.
const PREFETCHED_VALUE_BYTES: usize = 256;

/// For each run that can have the key: the index of its layer, the file, and its pinned filter line.
type Candidates<'a> = SmallVec<[(usize, &'a Sstable, Option<FilterLine<'a>>); 24]>;

/// Returns what the first of `layers` that decides `key` holds for it at `sequence`. A range
/// tombstone is reported as a point tombstone with version 0.
pub(crate) async fn find_entry<'a>(
    layers: &'a [Layer],
    key: LookupKey<'_>,
    sequence: SequenceNumber,
    mode: IoMode,
) -> Result<Option<LayerEntry<'a>>, ReadError> {
    let (bytes, hash) = (key.abbreviated.bytes, KeyHash::new(key.abbreviated.bytes));
    for layer in layers {
        if let Layer::Memory(memtable, _) = layer {
            memtable.prefetch_filter(hash);
        }
    }
    yield_after_prefetch().await;
    let mut candidates = Candidates::new();
    let mut has_found_candidates = false;
    for (index, layer) in layers.iter().enumerate() {
        let fragment = layer.get_range_tombstones().find_covering(bytes);
        let mut entry = None;
        if let Layer::Memory(memtable, _) = layer {
            if let Some(mut search) = memtable.begin_search(bytes, hash) {
                while search.advance() {
                    yield_after_prefetch().await;
                }
                entry = (search.finish(sequence))
                    .filter(|entry| {
                        fragment.is_none_or(|fragment| fragment.sequence <= entry.sequence_number)
                    })
                    .map(|entry| LayerEntry::Memory(entry.version, entry.value));
            }
        } else {
            // Most hot keys are in a memtable, and never get here.
            if !mem::replace(&mut has_found_candidates, true) {
                find_candidates(layers, &key, &mut candidates);
                if !candidates.is_empty() {
                    yield_after_prefetch().await;
                }
            }
            if let Some(&(layer_index, file, line)) = candidates.last()
                && layer_index == index
            {
                candidates.pop();
                let is_admitted = match line {
                    Some(line) => line.admits(&key.hashed),
                    None => file.may_contain(&key.hashed, mode)?,
                };
                if is_admitted {
                    entry = file.find_entry(bytes, mode).await?.map(LayerEntry::Stored);
                }
            }
        }
        if let Some(entry) = entry {
            if let Some(value) = entry.get_value() {
                defer_prefetch(&value[..value.len().min(PREFETCHED_VALUE_BYTES)]);
            }
            return Ok(Some(entry));
        }
        if fragment.is_some() {
            return Ok(Some(LayerEntry::Memory(0, None)));
        }
    }
    Ok(None)
}

/// Appends the candidates among `layers`, oldest first, and defers the prefetches of their filters.
fn find_candidates<'a>(layers: &'a [Layer], key: &LookupKey<'_>, candidates: &mut Candidates<'a>) {
    for (index, layer) in layers.iter().enumerate().rev() {
        if let Some(file) = layer.as_run().and_then(|run| run.find_candidate_file(key)) {
            let file = &*file.sstable;
            candidates.push((index, file, file.prefetch_filter(&key.hashed)));
        }
    }
}
