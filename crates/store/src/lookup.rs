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
                        file.prefetch_excerpt(&key.hashed, false);
                        file.find_entry(&key.hashed, mode).await?.map(LayerEntry::Stored)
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

/// Loads the memtable nodes that a scan from `start` reads first.
pub(crate) async fn prefetch_scan(layers: &[Layer], start: &[u8]) {
    for layer in layers {
        if let Layer::Memory(memtable, _) = layer
            && let Some(mut search) = memtable.begin_descent(start)
        {
            while search.advance() {
                yield_to_others().await;
            }
        }
    }
}

/// Loads the filters that a scan of `prefix` probes, and the path to `start` in the runs that match.
pub(crate) async fn prefetch_prefix_scan(layers: &[Layer], prefix: &[u8], start: &[u8]) {
    static MODE: std::sync::LazyLock<usize> = std::sync::LazyLock::new(|| {
        std::env::var("X_PF").map_or(0, |value| value.parse().unwrap_or(0))
    });
    if *MODE == 0 { return; }
    let prefix = HashedKey::new(prefix);
    let runs = layers.iter().filter_map(Layer::as_run);
    let files = runs.filter_map(|run| run.files.get(run.find_file_index(prefix.get_bytes())));
    let mut files: SmallVec<[&Sstable; 12]> = files.map(|file| &*file.sstable).collect();
    files.iter().for_each(|file| file.prefetch_filter_address(&prefix));
    yield_to_others().await;
    files.iter().for_each(|file| file.prefetch_filter(&prefix));
    yield_to_others().await;
    if *MODE == 1 { return; }
    files.retain(|file| file.may_contain_prefix(&prefix, IoMode::CacheOnly).unwrap_or(false));
    if *MODE == 2 {
        return files.iter().for_each(|file| file.prefetch_excerpt(&prefix, true));
    }
    let seek = async |index: usize| if let Some(file) = files.get(index) { file.prefetch_seek(start).await };
    join(seek(0), join(seek(1), seek(2))).await;
}

pub(crate) async fn join(first: impl Future<Output = ()>, second: impl Future<Output = ()>) {
    let (mut first, mut second) = (std::pin::pin!(first), std::pin::pin!(second));
    let (mut a, mut b) = (false, false);
    std::future::poll_fn(|context| {
        a = a || first.as_mut().poll(context).is_ready();
        b = b || second.as_mut().poll(context).is_ready();
        if a && b { std::task::Poll::Ready(()) } else { std::task::Poll::Pending }
    }).await
}
