//! Range scans through the layers of a table, as [interleaved](waybill_sstable::interleave) lookups.
//!
//! A scan within one prefix opens only the runs whose filters admit the prefix. In reverse, it also
//! defers each of those until it has descended to the run's maximum suffix, so a scan of the newest
//! keys never opens the older runs.

use std::ops::ControlFlow;

use smallvec::SmallVec;
use waybill_sstable::interleave::{join_lookups, run_alone, yield_to_others};
use waybill_sstable::{FilterLine, ReadError};

use crate::gaps::Gap;
use crate::key::Headed;
use crate::layer::Layer;
use crate::merge::Merge;
use crate::merge_plan::MergePlan;
use crate::merge_source::Source;
use crate::run::Run;

/// The sources that one scan opens concurrently.
const OPENING_SOURCE_COUNT: usize = 3;
/// Bounds the disk reads that a cold scan wastes.
const MAX_SPECULATIVE_RUN_COUNT: usize = 8;

/// A layer that the merge does not have yet.
struct UnopenedLayer<'a> {
    index: usize,
    /// Known if the layer is a run, and the scan is within one prefix.
    filter_line: Option<FilterLine<'a>>,
    /// A run that is not due until the scan has descended to its maximum suffix.
    deferred_run: Option<&'a Run>,
}

type UnopenedLayers<'a> = SmallVec<[UnopenedLayer<'a>; 24]>;

impl<'a> UnopenedLayer<'a> {
    fn get_max_suffix(&self) -> Option<Headed<'a>> {
        self.deferred_run.map(Run::get_max_suffix)
    }
}

/// Calls `visit` with the key, version and value of each row of `plan` until it returns `Break`.
/// Returns the gaps that the scan has passed.
pub(crate) async fn scan_layers<'a>(
    layers: &'a [Layer],
    plan: MergePlan<'a>,
    mut visit: impl FnMut(&[u8], u64, &[u8]) -> ControlFlow<()>,
) -> Result<Vec<Gap>, ReadError> {
    // The layers that are due first come last.
    let mut unopened = UnopenedLayers::new();
    let prefix = plan.get_prefix();
    list_layers(layers, &plan, &mut unopened);
    if let Some(prefix) = prefix {
        yield_to_others().await;
        unopened.retain(|layer| layer.filter_line.is_none_or(|line| line.admits(prefix)));
        unopened.sort_by_key(|layer| (layer.deferred_run.is_none(), layer.get_max_suffix()));
    }
    let prefix_length = prefix.map_or(0, |prefix| prefix.get_bytes().len());

    let mut merge = Merge::without_sources(layers, plan);
    loop {
        if let Some(max_suffix) = unopened.last().map(UnopenedLayer::get_max_suffix)
            && (max_suffix.zip(merge.get_entry())).is_none_or(|(max_suffix, entry)| {
                Headed::new(&entry.key[prefix_length..]) <= max_suffix
            })
        {
            let last_undue = unopened
                .iter()
                .rposition(|layer| layer.get_max_suffix() != max_suffix);
            let due_layers = unopened.drain(last_undue.map_or(0, |index| index + 1)..);
            let result = join_lookups::<OPENING_SOURCE_COUNT, _, _, _>(
                due_layers,
                |layer| Source::open(layers, layer.index, &plan),
                |_, source| source.map(|source| merge.add_source(source)),
            )
            .await;
            if let Err(ReadError::WouldBlock) = result {
                provoke_misses(layers, &plan, &unopened);
            }
            result?;
            continue;
        }
        if merge.skip_hidden_entry()? {
            continue;
        }
        let Some(entry) = merge.get_entry() else {
            break;
        };
        match entry.value {
            Some(value) if visit(entry.key, entry.version, value).is_break() => break,
            Some(_) => merge.gap_finder.end_gap(),
            None => merge.count_skipped_entry()?,
        }
        merge.pass_key()?;
    }
    Ok(merge.gap_finder.take_gaps())
}

/// Opens the runs that a scan has not reached, so that their disk reads overlap with the one that has
/// stopped it. A prefix that is cold in one run has few new rows, so the scan usually needs them all.
#[cold]
fn provoke_misses(layers: &[Layer], plan: &MergePlan<'_>, unopened: &[UnopenedLayer<'_>]) {
    for layer in unopened.iter().rev().take(MAX_SPECULATIVE_RUN_COUNT) {
        // An error recurs if the scan reaches the run.
        let _ = run_alone(Source::open(layers, layer.index, plan));
    }
}

/// Appends `layers`, oldest first, and defers the prefetches of their filters.
fn list_layers<'a>(layers: &'a [Layer], plan: &MergePlan<'_>, output: &mut UnopenedLayers<'a>) {
    let prefix = (plan.get_prefix()).map(|prefix| (prefix, Headed::new(prefix.get_bytes())));
    for (index, layer) in layers.iter().enumerate().rev() {
        let (mut filter_line, mut deferred_run) = (None, None);
        if let (Layer::Run(run), Some((hashed, headed))) = (layer, prefix) {
            let file = run.find_only_file(headed);
            filter_line = file.and_then(|file| file.sstable.prefetch_filter(hashed));
            deferred_run = plan.reverse.then_some(&**run);
        }
        output.push(UnopenedLayer {
            index,
            filter_line,
            deferred_run,
        });
    }
}
