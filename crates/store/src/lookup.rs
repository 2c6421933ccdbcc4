//! Point lookups through the layers of a table.
//!
//! A lookup yields after each prefetch, as [`waybill_sstable::interleave`] describes.

use smallvec::SmallVec;
use waybill_memtable::{Entry, Memtable};
use waybill_prefetch::prefetch;
use waybill_sstable::interleave::yield_to_others;
use waybill_sstable::{HashedKey, IoMode, ReadError, Sstable};

use crate::key::LookupKey;
use crate::layer::{Layer, LayerEntry};

/// The start of a value, which the caller is about to read.
const PREFETCHED_VALUE_BYTES: usize = 256;

/// For each run, oldest first, the only file that can have the key.
type Candidates<'a> = SmallVec<[Option<&'a Sstable>; 12]>;

/// Returns what the first of `layers` that decides `key` holds for it at `sequence`. A range
/// tombstone is reported as a point tombstone with version 0.
pub(crate) async fn find_entry<'a>(
    layers: &'a [Layer],
    key: LookupKey<'_>,
    sequence: u64,
    mode: IoMode,
) -> Result<Option<LayerEntry<'a>>, ReadError> {
    let bytes = key.hashed.get_bytes();
    for layer in layers {
        if let Layer::Memory(memtable, _) = layer {
            memtable.prefetch_filter(bytes);
        }
    }
    yield_to_others().await;
    let mut candidates = Candidates::new();
    for (index, layer) in layers.iter().enumerate() {
        let fragment = layer.get_range_tombstones().find_covering(bytes);
        let entry = match layer {
            Layer::Memory(memtable, _) => search_memtable(memtable, bytes, sequence)
                .await
                .filter(|entry| {
                    fragment.is_none_or(|fragment| fragment.sequence <= entry.commit_lsn)
                })
                .map(|entry| LayerEntry::Memory(entry.version, entry.value)),
            Layer::Run(_) => {
                // Most hot keys are in a memtable, and never get here.
                if candidates.is_empty() {
                    prefetch_filters(&layers[index..], &key, &mut candidates).await;
                }
                match candidates.pop().expect("each run has a candidate") {
                    Some(file) if file.may_contain(&key.hashed, mode)? => {
                        file.find_entry(bytes, mode).await?.map(LayerEntry::Stored)
                    }
                    _ => None,
                }
            }
        };
        if let Some(value) = entry.as_ref().and_then(LayerEntry::get_value) {
            prefetch(&value[..value.len().min(PREFETCHED_VALUE_BYTES)]);
        }
        if entry.is_some() || fragment.is_some() {
            return Ok(entry.or(Some(LayerEntry::Memory(0, None))));
        }
    }
    Ok(None)
}

async fn search_memtable<'a>(
    memtable: &'a Memtable,
    key: &[u8],
    sequence: u64,
) -> Option<Entry<'a>> {
    let mut search = memtable.begin_search(key)?;
    while search.advance() {
        yield_to_others().await;
    }
    search.finish(sequence)
}

/// Fills `candidates` for the runs among `layers`, and loads their filters' lines for `key`.
async fn prefetch_filters<'a>(
    layers: &'a [Layer],
    key: &LookupKey<'_>,
    candidates: &mut Candidates<'a>,
) {
    for run in layers.iter().rev().filter_map(Layer::as_run) {
        let file = run.find_candidate_file(key).map(|file| &*file.sstable);
        file.inspect(|file| file.prefetch_filter_address(&key.hashed));
        candidates.push(file);
    }
    if candidates.iter().any(Option::is_some) {
        yield_to_others().await;
        candidates
            .iter()
            .flatten()
            .for_each(|file| file.prefetch_filter(&key.hashed));
        yield_to_others().await;
    }
}

/// Loads the memtable nodes that a scan from `start` reads first, and the filters' lines for its
/// `prefix`.
pub(crate) async fn prefetch_scan(layers: &[Layer], start: &[u8], prefix: Option<HashedKey<'_>>) {
    let mut searches = SmallVec::<[_; 4]>::new();
    let mut files = SmallVec::<[&Sstable; 12]>::new();
    for layer in layers {
        match (layer, &prefix) {
            (Layer::Memory(memtable, _), _) => searches.extend(memtable.begin_descent(start)),
            (Layer::Run(run), Some(prefix)) => {
                if let Some(file) = run.files.get(run.find_file_index(prefix.get_bytes())) {
                    file.sstable.prefetch_filter_address(prefix);
                    files.push(&file.sstable);
                }
            }
            (Layer::Run(_), None) => {}
        }
    }
    if let Some(prefix) = &prefix {
        yield_to_others().await;
        files.iter().for_each(|file| file.prefetch_filter(prefix));
    }
    while !searches.is_empty() {
        searches.retain(|search| search.advance());
        yield_to_others().await;
    }
}
