//! The caller's task fetches pages, several threads encode them, and one writes the results in order.

use std::sync::Arc;

use anyhow::{Result, anyhow};
use tokio::sync::{mpsc, oneshot};
use tokio::task::spawn_blocking;
use waybill_client::{PagedScan, RowPage};

use super::parallel_scan::ParallelScan;
use crate::ignore_memory_refusal;

/// The number of pages or row groups that are being formatted, or that wait for the output, is
/// this or twice the number of connections, if their length allows that.
const MIN_QUEUE_CAPACITY: usize = 4;
const MAX_QUEUED_BYTES: usize = 64 << 20;
const PAGE_BYTES: usize = 1 << 20;
const MAX_PAGE_ROW_COUNT: usize = 4096;

/// Returns the number of rows like those of `page` that fill a page.
pub(super) fn choose_page_limit(page: &RowPage) -> usize {
    (page.get_row_count() * PAGE_BYTES / page.get_length()).clamp(1, MAX_PAGE_ROW_COUNT)
}

/// Returns the next page, and sets the limit of the following one from the size of its rows.
pub async fn read_next_page(pages: &mut PagedScan<'_>) -> Result<Option<RowPage>> {
    loop {
        let Some(page) = ignore_memory_refusal(pages.next_encoded_page().await)? else {
            continue;
        };
        if let Some(page) = &page {
            pages.set_limit(choose_page_limit(page));
        }
        return Ok(page);
    }
}

/// The sender has failed, and has the cause.
#[derive(Debug)]
struct Incomplete;

impl std::fmt::Display for Incomplete {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("the export has stopped")
    }
}

/// The encoded parts of one file. They end with an error unless the scan is complete, so that the output then
/// stays unterminated.
pub struct Parts<T>(mpsc::Receiver<Option<oneshot::Receiver<Result<T>>>>);

impl<T> Iterator for Parts<T> {
    type Item = Result<T>;

    fn next(&mut self) -> Option<Result<T>> {
        match self.0.blocking_recv() {
            Some(part) => Some(
                part?
                    .blocking_recv()
                    .unwrap_or_else(|error| Err(error.into())),
            ),
            None => Some(Err(anyhow!(Incomplete))),
        }
    }
}

pub struct PageSource<'a> {
    pub pages: ParallelScan<'a>,
    /// Receives the number of rows of each page.
    pub report_progress: &'a dyn Fn(u64),
}

impl PageSource<'_> {
    /// Calls `encode_part` with consecutive pages, as few as reach `part_bytes`. Returns the number of rows, and
    /// the result of `write_parts`, whose error precedes the other.
    pub async fn write_rows<T: Send + 'static>(
        mut self,
        part_bytes: usize,
        encode_part: impl Fn(&[RowPage]) -> Result<T> + Send + Sync + 'static,
        write_parts: impl FnOnce(Parts<T>) -> Result<()> + Send + 'static,
    ) -> (Result<u64>, Result<()>) {
        let capacity = (2 * self.pages.connection_count)
            .min(MAX_QUEUED_BYTES / part_bytes.max(PAGE_BYTES))
            .max(MIN_QUEUE_CAPACITY);
        let (part_sender, parts) = mpsc::channel(capacity);
        let writer = spawn_blocking(move || write_parts(Parts(parts)));
        let encode_part = Arc::new(encode_part);
        let fetch = async move {
            let mut row_count = 0;
            while let pages @ [_, ..] = &self.read_part(part_bytes).await?[..] {
                row_count += pages.iter().map(RowPage::get_row_count).sum::<usize>() as u64;
                let (sender, part) = oneshot::channel();
                (part_sender.send(Some(part)).await).map_err(|_| anyhow!(Incomplete))?;
                let (encode_part, pages) = (encode_part.clone(), pages.to_vec());
                spawn_blocking(move || drop(sender.send(encode_part(&pages))));
            }
            part_sender
                .send(None)
                .await
                .map_err(|_| anyhow!(Incomplete))?;
            Ok(row_count)
        };
        let fetched = fetch.await;
        match writer.await.unwrap_or_else(|error| Err(error.into())) {
            Err(error) if error.is::<Incomplete>() => (fetched, Ok(())),
            written => (fetched, written),
        }
    }

    async fn read_part(&mut self, part_bytes: usize) -> Result<Vec<RowPage>> {
        let (mut pages, mut length) = (Vec::new(), 0);
        while length <= part_bytes
            && let Some(page) = self.pages.read_next_page().await?
        {
            (self.report_progress)(page.get_row_count() as u64);
            length += page.get_length();
            pages.push(page);
        }
        Ok(pages)
    }
}
