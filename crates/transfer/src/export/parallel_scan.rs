//! Reads consecutive key ranges of a table through several connections, and returns the pages in key order.

use std::collections::VecDeque;

use anyhow::{Context, Result};
use bytes::Bytes;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use waybill_client::{RowPage, Scan, Snapshot};

use super::pages::{choose_page_limit, read_next_page};

/// A later range waits after this many pages. The node's ranges are usually shorter.
const RANGE_QUEUE_CAPACITY: usize = 12;

/// A range that a task reads.
struct ActiveRange {
    snapshot: Snapshot,
    /// `Ok(None)` is the end of the range.
    pages: mpsc::Receiver<Result<Option<RowPage>>>,
}

pub struct ParallelScan<'a> {
    table: &'a str,
    prefix: &'a str,
    /// Each has its own connection, which opens at its first use.
    idle_snapshots: Vec<Snapshot>,
    /// In key order.
    active_ranges: VecDeque<ActiveRange>,
    /// The start of the next range, or `None` once the last range has started.
    next_start: Option<Bytes>,
    /// The known ends of the next ranges.
    split_keys: VecDeque<Bytes>,
    /// The limit of the first page of a range.
    page_limit: usize,
    pub connection_count: usize,
    /// Dropping it aborts the tasks.
    tasks: JoinSet<()>,
}

impl<'a> ParallelScan<'a> {
    pub fn new(
        snapshot: &Snapshot,
        table: &'a str,
        prefix: &'a str,
        connection_count: usize,
    ) -> Self {
        let others = (1..connection_count).map(|_| snapshot.clone_without_connections());
        Self {
            table,
            prefix,
            idle_snapshots: others.chain([snapshot.clone()]).collect(),
            active_ranges: VecDeque::new(),
            next_start: Some(Bytes::new()),
            split_keys: VecDeque::new(),
            page_limit: 1,
            connection_count,
            tasks: JoinSet::new(),
        }
    }

    /// Returns the next non-empty page, or `None` at the end of the table.
    pub async fn read_next_page(&mut self) -> Result<Option<RowPage>> {
        loop {
            self.start_ranges().await?;
            let Some(range) = self.active_ranges.front_mut() else {
                return Ok(None);
            };
            let page =
                (range.pages.recv().await).context("the scan of a key range has panicked")??;
            if let Some(page) = page {
                self.page_limit = choose_page_limit(&page);
                return Ok(Some(page));
            }
            (self.idle_snapshots)
                .extend(self.active_ranges.pop_front().map(|range| range.snapshot));
            while self.tasks.try_join_next().is_some() {}
        }
    }

    async fn start_ranges(&mut self) -> Result<()> {
        while let Some(start) = self.next_start.clone()
            && let Some(snapshot) = self.idle_snapshots.pop()
        {
            if self.split_keys.is_empty() && self.connection_count > 1 {
                let keys = snapshot.list_split_keys(self.table, self.prefix.as_bytes(), &start);
                self.split_keys = keys.await?.into();
            }
            self.next_start = self.split_keys.pop_front();
            let mut scan = Scan::new(self.table, self.page_limit)
                .with_prefix(self.prefix)
                .start_at(start);
            if let Some(end) = &self.next_start {
                scan = scan.end_before(end);
            }
            let (sender, pages) = mpsc::channel(RANGE_QUEUE_CAPACITY);
            self.tasks.spawn(read_range(snapshot.clone(), scan, sender));
            self.active_ranges
                .push_back(ActiveRange { snapshot, pages });
        }
        Ok(())
    }
}

async fn read_range(snapshot: Snapshot, scan: Scan, sender: mpsc::Sender<Result<Option<RowPage>>>) {
    let mut pages = snapshot.scan_pages(scan);
    loop {
        let page = read_next_page(&mut pages).await;
        let is_last = !matches!(page, Ok(Some(_)));
        if sender.send(page).await.is_err() || is_last {
            return;
        }
    }
}
