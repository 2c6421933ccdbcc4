//! Range scans through the layers of a table, as [interleaved](waybill_prefetch::interleave) lookups.
//!
//! A scan within one prefix opens only the runs whose filters admit the prefix. In reverse, it also
//! defers each of those until it has descended to the run's maximum suffix, so a scan of the newest
//! keys never opens the older runs.

use std::cell::Cell;
use std::ops::ControlFlow;

use smallvec::SmallVec;
use waybill_entry::MergeOperator;
use waybill_prefetch::interleave::{join_lookups, run_to_completion, yield_after_prefetch};
use waybill_sstable::{FilterLine, ReadError};

use crate::key::AbbreviatedKey;
use crate::layer::Layer;
use crate::read::iterator_options::IteratorOptions;
use crate::read::layer_iterator::LayerIterator;
use crate::read::merging_iterator::MergingIterator;
use crate::read::tombstone_spans::TombstoneSpan;
use crate::run::Run;

/// The sources that one scan opens concurrently.
const OPENING_SOURCE_COUNT: usize = 3;
/// Bounds the disk reads that a cold scan wastes.
const MAX_SPECULATIVE_RUN_COUNT: usize = 8;

/// Selects the first `limit` rows with `lower <= key < upper`, in ascending or descending key order.
#[derive(Clone, Copy, Debug)]
pub struct ScanOptions<'a> {
    /// The inclusive lower bound.
    pub lower: &'a [u8],
    /// The exclusive upper bound.
    pub upper: Option<&'a [u8]>,
    /// Whether the keys descend.
    pub is_reverse: bool,
    /// The maximum number of rows.
    pub limit: usize,
}

impl ScanOptions<'_> {
    /// All rows of a table, in ascending key order.
    pub const ALL: Self = Self {
        lower: &[],
        upper: None,
        is_reverse: false,
        limit: usize::MAX,
    };
}

/// A layer that the iterator does not have yet.
struct UnopenedLayer<'a> {
    index: usize,
    /// Known if the layer is a run, and the scan is within one prefix.
    filter_line: Option<FilterLine<'a>>,
    /// A run that is not due until the scan has descended to its maximum suffix.
    deferred_run: Option<&'a Run>,
}

type UnopenedLayers<'a> = SmallVec<[UnopenedLayer<'a>; 24]>;

impl<'a> UnopenedLayer<'a> {
    fn get_max_suffix(&self) -> Option<AbbreviatedKey<'a>> {
        self.deferred_run.map(Run::get_max_suffix)
    }
}

/// Calls `visit` with the key, version and value of each row of `options` until it returns `Break`.
/// Omits the rows with a version below `expiry_lsn`. Returns the spans that the scan has passed.
///
/// Between two visits, it may pass up to `skip_allowance` rows without one, and subtracts them from that.
pub(crate) async fn scan_layers<'a>(
    layers: &'a [Layer],
    options: IteratorOptions<'a>,
    operator: &dyn MergeOperator,
    expiry_lsn: u64,
    skip_allowance: Option<&Cell<usize>>,
    mut visit: impl FnMut(&[u8], u64, &[u8]) -> ControlFlow<()>,
) -> Result<Vec<TombstoneSpan>, ReadError> {
    // The layers that are due first come last.
    let mut unopened = UnopenedLayers::new();
    let prefix = options.get_prefix();
    list_layers(layers, &options, &mut unopened);
    if prefix.is_some() {
        yield_after_prefetch().await;
        unopened.retain(|layer| layer.filter_line.is_none_or(FilterLine::admits_key));
        unopened.sort_by_key(|layer| (layer.deferred_run.is_none(), layer.get_max_suffix()));
    }
    let prefix_length = prefix.map_or(0, |prefix| prefix.get_bytes().len());

    let mut iterator = MergingIterator::without_sources(layers, options);
    let mut expired_count = 0;
    loop {
        if let Some(max_suffix) = unopened.last().map(UnopenedLayer::get_max_suffix)
            && (max_suffix.zip(iterator.get_entry())).is_none_or(|(max_suffix, entry)| {
                AbbreviatedKey::new(&entry.key[prefix_length..]) <= max_suffix
            })
        {
            let last_undue = unopened
                .iter()
                .rposition(|layer| layer.get_max_suffix() != max_suffix);
            let due_layers = unopened.drain(last_undue.map_or(0, |index| index + 1)..);
            let mut would_block = false;
            join_lookups::<OPENING_SOURCE_COUNT, _, _, _>(
                due_layers,
                |layer| LayerIterator::open(layers, layer.index, &options),
                |_, source| {
                    match source {
                        // The other layers go on, so that all their misses are read in one round.
                        Err(ReadError::WouldBlock) => would_block = true,
                        source => iterator.add_source(source?),
                    }
                    Ok::<_, ReadError>(())
                },
            )
            .await?;
            if would_block {
                start_speculative_reads(layers, &options, &unopened);
                return Err(ReadError::WouldBlock);
            }
            continue;
        }
        if iterator.skip_hidden_entry()? {
            continue;
        }
        let Some(entry) = iterator.fold_entry(operator, true) else {
            break;
        };
        let is_expired = entry.version < expiry_lsn;
        match entry.value.into_bytes().filter(|_| !is_expired) {
            Some(value) if visit(entry.key, entry.version, value).is_break() => break,
            Some(_) => {
                iterator.span_finder.end_span();
                if let Some(allowance) = skip_allowance.filter(|_| unopened.is_empty())
                    && let count @ 1.. = iterator.skip_rows(expiry_lsn, allowance.get() + 1)?
                {
                    allowance.set(allowance.get() + 1 - count);
                    continue;
                }
            }
            None => iterator.count_skipped_entry()?,
        }
        iterator.pass_key()?;
        expired_count = if is_expired { expired_count + 1 } else { 0 };
        if is_expired && unopened.is_empty() {
            iterator.skip_expired_files(expiry_lsn, expired_count)?;
        }
    }
    Ok(iterator.span_finder.take_spans())
}

/// Opens the runs that a scan has not reached, so that their disk reads overlap with the one that has
/// stopped it. A prefix that is cold in one run has few new rows, so the scan usually needs them all.
#[cold]
fn start_speculative_reads(
    layers: &[Layer],
    options: &IteratorOptions<'_>,
    unopened: &[UnopenedLayer<'_>],
) {
    for layer in unopened.iter().rev().take(MAX_SPECULATIVE_RUN_COUNT) {
        // An error recurs if the scan reaches the run.
        let _ = run_to_completion(LayerIterator::open(layers, layer.index, options));
    }
}

/// Appends `layers`, oldest first, and defers the prefetches of their filters.
fn list_layers<'a>(
    layers: &'a [Layer],
    options: &IteratorOptions<'_>,
    output: &mut UnopenedLayers<'a>,
) {
    let prefix =
        (options.get_prefix()).map(|prefix| (prefix, AbbreviatedKey::new(prefix.get_bytes())));
    for (index, layer) in layers.iter().enumerate().rev() {
        let (mut filter_line, mut deferred_run) = (None, None);
        if let (Layer::Run(run), Some((hashed, abbreviated))) = (layer, prefix) {
            let file = run.find_only_file(abbreviated);
            filter_line = file.and_then(|file| file.sstable.prefetch_filter(hashed));
            deferred_run = options.reverse.then_some(&**run);
        }
        output.push(UnopenedLayer {
            index,
            filter_line,
            deferred_run,
        });
    }
}
