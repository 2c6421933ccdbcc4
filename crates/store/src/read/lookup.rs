//! Point lookups through the layers of a table.
//!
//! A lookup yields after each prefetch, as [`waybill_prefetch::interleave`] describes.

use std::mem;
use std::sync::Arc;

use smallvec::SmallVec;
use waybill_entry::{EntryValue, FoldedEntry, MergeOperator};
use waybill_memtable::KeyHash;
use waybill_prefetch::defer_prefetch;
use waybill_prefetch::interleave::{run_to_completion, yield_after_prefetch};
use waybill_sstable::{FilterLine, IoMode, ReadError, Sstable};

use crate::SequenceNumber;
use crate::key::LookupKey;
use crate::layer::{Layer, LayerEntry};
use crate::run::Run;

/// The start of a value, which the caller is about to read.
const PREFETCHED_VALUE_BYTES: usize = 256;

/// For each run that can have the key: the index of its layer, the file, and its pinned filter line.
type Candidates<'a> = SmallVec<[(usize, &'a Sstable, Option<FilterLine<'a>>); 24]>;

/// Returns the entry that has the effect of all `layers` on `key` at `sequence`. It is an operand if
/// they have nothing else. A range tombstone is reported as a point tombstone with version 0.
pub(crate) async fn find_entry<'a>(
    layers: &'a [Layer],
    key: LookupKey<'_>,
    sequence: SequenceNumber,
    mode: IoMode<'_>,
    operator: &dyn MergeOperator,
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
    let mut operands: Option<FoldedEntry> = None;
    // The runs whose entries all follow this version hold nothing that `operands` lacks.
    let mut base_version = u64::MAX;
    for (index, layer) in layers.iter().enumerate() {
        if let Some(folded) = &mut operands {
            folded.add_expiry(operator, layer.get_expiry_lsn(bytes));
        }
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
                let is_superseded =
                    || (layer.as_run()).is_some_and(|run| run.record.min_version > base_version);
                let is_admitted = match line {
                    _ if operands.is_some() && is_superseded() => false,
                    Some(line) => line.admits_key(),
                    None => file.may_contain(&key.hashed, mode)?,
                };
                if is_admitted {
                    let result = file.find_entry(bytes, mode).await;
                    if matches!(result, Err(ReadError::WouldBlock)) && operands.is_none() {
                        start_base_read(layer, &candidates, bytes, mode);
                    }
                    entry = result?.map(LayerEntry::Stored);
                }
            }
        }
        if let Some(entry) = entry {
            let (version, value) = (entry.get_version(), entry.get_value());
            let folded = match &mut operands {
                Some(folded) => {
                    folded.add_older(operator, version, value);
                    folded
                }
                None if value.is_operand() => operands.insert(FoldedEntry::new(version, value)),
                None => {
                    if let EntryValue::Put(row) = value {
                        defer_prefetch(&row[..row.len().min(PREFETCHED_VALUE_BYTES)]);
                    }
                    return Ok(Some(entry));
                }
            };
            let EntryValue::Merge(operand) = folded.get_value() else {
                break;
            };
            base_version = operator.get_base_version(operand).unwrap_or(u64::MAX);
        }
        if fragment.is_some() {
            let Some(folded) = &mut operands else {
                return Ok(Some(LayerEntry::Memory(0, EntryValue::Delete)));
            };
            folded.finish(operator);
            break;
        }
    }
    Ok(operands.map(LayerEntry::Folded))
}

/// The entry that a lookup has missed in `layer` may be an operand, whose base is usually the oldest
/// entry of `key`. Searches that too, so that both disk reads take one round.
#[cold]
fn start_base_read(layer: &Layer, older_candidates: &Candidates<'_>, key: &[u8], mode: IoMode) {
    let has_mostly_operands =
        |run: &Arc<Run>| 2 * run.totals.operand_count > run.totals.entry_count;
    if layer.as_run().is_some_and(has_mostly_operands)
        && let Some((_, file, _)) =
            (older_candidates.iter()).find(|(_, _, line)| line.is_some_and(FilterLine::admits_key))
    {
        // An error recurs if the lookup reaches the file.
        let _ = run_to_completion(file.find_entry(key, mode));
    }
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
