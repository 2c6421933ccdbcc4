//! Lets one node load into its row cache what another has in its own.

use std::ops::ControlFlow;

use waybill_sstable::{IoMode, ReadError};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::layer::Layer;
use crate::{CachedQuery, ScanOptions, View};

const PAGE_SAMPLE_COUNT: u64 = 64;

impl<S> View<S> {
    /// Returns one page of the queries that the row cache answers, and the cursor of the next. The
    /// first page has the cursor 0. The most used queries come first. Those whose use changes during
    /// a listing can be missing or repeated.
    pub fn list_cached_queries(&self, cursor: u64) -> (Vec<CachedQuery>, Option<u64>) {
        (self.tables.first()).map_or_else(Default::default, |table| {
            table.cache.get_shared().list_queries(cursor)
        })
    }

    /// Leaves only the results of lookups in the row cache. It visits all entries.
    pub fn evict_cached_scans(&self) {
        if let Some(table) = self.tables.first() {
            table.cache.get_shared().evict_scans();
        }
    }

    /// Runs `query` so that the row cache admits it. Returns the length of its keys and values.
    pub fn load_query(&self, query: &CachedQuery, mode: IoMode) -> Result<usize, ReadError> {
        // A full cache admits a query at its second miss.
        self.run_query(query, mode)?;
        self.run_query(query, mode)
    }

    fn run_query(&self, query: &CachedQuery, mode: IoMode) -> Result<usize, ReadError> {
        if query.limit == 0 {
            let row = self.get(query.table, &query.key, mode)?;
            return Ok(row.map_or(0, |row| query.key.len() + row.get_value().len()));
        }
        let last_index = query.key.iter().rposition(|&byte| byte != u8::MAX);
        let upper = last_index.map(|index| [&query.key[..index], &[query.key[index] + 1]].concat());
        let scan = ScanOptions {
            lower: &query.key,
            upper: upper.as_deref(),
            is_reverse: query.is_reverse,
            limit: query.limit.into(),
        };
        let mut length = 0;
        self.scan(query.table, scan, mode, |key, _, value| {
            length += key.len() + value.len();
            ControlFlow::Continue(())
        })?;
        Ok(length)
    }

    /// Returns about what share of the tables' data the page cache lacks, without waiting for the
    /// disk. A probe can load its page, so `seed` must differ between calls.
    pub fn estimate_uncached_share(&self, seed: u64) -> f64 {
        let tables = self.tables.iter().filter(|table| table.cache.is_enabled());
        let runs = tables.flat_map(|table| table.layers.iter().filter_map(Layer::as_run));
        let files = runs.flat_map(|run| &run.files);
        let total_bytes: u64 = files.clone().map(|file| file.get_length()).sum();
        let (mut end_offset, mut sample_index, mut uncached_count) = (0, 0, 0);
        for file in files {
            end_offset += file.get_length();
            while sample_index * total_bytes < end_offset * PAGE_SAMPLE_COUNT {
                let sample = xxh3_64_with_seed(&sample_index.to_le_bytes(), seed);
                uncached_count += u32::from(!file.sstable.is_sample_cached(sample));
                sample_index += 1;
            }
        }
        f64::from(uncached_count) / PAGE_SAMPLE_COUNT as f64
    }
}
