//! Reads consecutive key ranges of a table through several connections, and returns the pages in key order.

use std::collections::VecDeque;

use anyhow::{Context, Result};
use bytes::Bytes;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use waybill_client::{RowPage, Scan, Snapshot};

use super::pages::{choose_page_limit, read_next_page};

/// A later range waits after this many pages. The node's ranges are usually shorter.
const RANGE_QUEUE_CAPACITY: usize = 8;
/// A connection starts its next range while earlier ranges are incomplete, up to this many per connection.
const MAX_RANGES_PER_CONNECTION: usize = 2;

/// A page of a range, or `Ok(None)` at its end.
type PageResult = Result<Option<RowPage>>;

pub struct ParallelScan<'a> {
    table: &'a str,
    prefix: &'a str,
    /// Each has its own connection, which opens at its first use.
    idle_snapshots: Vec<Snapshot>,
    /// The pages of the started ranges, in key order.
    active_ranges: VecDeque<mpsc::Receiver<PageResult>>,
    /// The start of the next range, or `None` once the last range has started.
    next_start: Option<Bytes>,
    /// The known ends of the next ranges.
    split_keys: VecDeque<Bytes>,
    /// The limit of the first page of a range.
    page_limit: usize,
    pub connection_count: usize,
    /// Each reads one range, and returns its snapshot. Dropping the set aborts them.
    tasks: JoinSet<Snapshot>,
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
                // A task sends the end of its range before it returns its snapshot.
                match self.tasks.join_next().await {
                    Some(snapshot) => self.idle_snapshots.push(snapshot?),
                    None => return Ok(None),
                }
                continue;
            };
            let page = tokio::select! {
                biased;
                Some(snapshot) = self.tasks.join_next() => {
                    self.idle_snapshots.push(snapshot?);
                    continue;
                }
                page = range.recv() => page.context("the scan of a key range has panicked")??,
            };
            if let Some(page) = page {
                self.page_limit = choose_page_limit(&page);
                return Ok(Some(page));
            }
            self.active_ranges.pop_front();
        }
    }

    async fn start_ranges(&mut self) -> Result<()> {
        while let Some(start) = self.next_start.clone()
            && self.active_ranges.len() < MAX_RANGES_PER_CONNECTION * self.connection_count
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
            self.tasks.spawn(read_range(snapshot, scan, sender));
            self.active_ranges.push_back(pages);
        }
        Ok(())
    }
}

async fn read_range(snapshot: Snapshot, scan: Scan, sender: mpsc::Sender<PageResult>) -> Snapshot {
    let mut pages = snapshot.scan_pages(scan);
    loop {
        let page = read_next_page(&mut pages).await;
        let is_last = !matches!(page, Ok(Some(_)));
        if sender.send(page).await.is_err() || is_last {
            return snapshot;
        }
    }
}
