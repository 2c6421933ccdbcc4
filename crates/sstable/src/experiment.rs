//! Design alternatives under measurement, selected by `WAYBILL_SSTABLE_EXPERIMENT=name,name`.
//! All are off by default; `journal/table-format.md` has the results.

use std::sync::LazyLock;

#[derive(Clone, Copy)]
pub enum Experiment {
    AdmitAll,
    AdmitSampled,
    AdmitNone,
    NoHeads,
    NoHeadPrefetch,
    BlockPrefetch,
    EntryPrefetch,
    ContiguousFilter,
}

const NAMES: [&str; 8] = [
    "admit_all",
    "admit_sampled",
    "admit_none",
    "no_heads",
    "no_head_prefetch",
    "block_prefetch",
    "entry_prefetch",
    "contiguous_filter",
];

static ENABLED: LazyLock<[bool; 8]> = LazyLock::new(|| {
    let selection = std::env::var("WAYBILL_SSTABLE_EXPERIMENT").unwrap_or_default();
    NAMES.map(|name| selection.split(',').any(|selected| selected == name))
});

impl Experiment {
    #[inline]
    pub fn is_enabled(self) -> bool {
        ENABLED[self as usize]
    }
}
