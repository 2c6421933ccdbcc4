//! The pages of `tail --repository`.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use tokio::sync::{mpsc, oneshot};
use waybill_backup::{History, HistoryStart, Repository};
use waybill_client::FeedPage;
use waybill_protocol::{FeedCursor, FeedFilter, FeedRequest};
use waybill_server::encode_feed_page;

use super::cursor::Cursor;
use super::{FetchedPage, Options, PageSource, QUEUE_CAPACITY, choose_selection_id};

const CHANGE_LIMIT: u32 = 10_000;

pub(super) async fn open_archive(repository: &Repository, options: &Options) -> Result<PageSource> {
    let history_start = (options.after.map(|cursor| HistoryStart::Lsn(cursor.lsn)))
        .or(options.since.map(HistoryStart::Time))
        .unwrap_or(HistoryStart::Oldest);
    let selection_id = choose_selection_id(options)?;
    let tables = options.tables.iter().filter(|_| selection_id.is_some());
    let filter = FeedFilter::new(tables.map(|table| (table.as_bytes(), options.prefix.as_bytes())));
    let request = Arc::new(create_request(filter));
    let history = History::open(repository, history_start).await?;
    let (after, tables) = (options.after, options.tables.clone());
    let (start_sender, start) = oneshot::channel();
    let (page_sender, pages) = mpsc::channel(QUEUE_CAPACITY);
    let fetch_pages = move || {
        // It releases its pin before the result is sent.
        let mut history = history;
        let start = after.unwrap_or(Cursor::after_transaction(history.start_lsn));
        let epoch_id = history.find_epoch_id(start.lsn)?;
        ensure!(
            start.is_in_epoch(epoch_id),
            "--after {start} belongs to another database or restore than the backup does"
        );
        let _ = start_sender.send(start.with_epoch(epoch_id));
        send_pages(&mut history, &request, start.get_feed_lsn(), &page_sender)?;
        if let Some(ranges) = &history.later_ranges {
            bail!(
                "the archived log has a gap or a fork after LSN {}; {ranges}",
                history.end_lsn
            );
        }
        tables
            .iter()
            .try_for_each(|table| history.check_table(table))
    };
    // The thread is detached, because it may wait for one that is blocked on standard output.
    let (result_sender, result) = oneshot::channel();
    std::thread::spawn(move || result_sender.send(fetch_pages()));
    let fetcher = tokio::spawn(async { result.await? });
    let Ok(start) = start.await else {
        return Err(fetcher
            .await?
            .expect_err("only an error precedes the start"));
    };
    Ok(PageSource {
        start,
        selection_id,
        last_lsn: None,
        pages,
        fetcher,
    })
}

pub fn create_request(filter: FeedFilter) -> FeedRequest {
    FeedRequest {
        cursor: None,
        epoch_id: None,
        change_limit: CHANGE_LIMIT,
        wait_timeout: Duration::ZERO,
        filter,
        includes_epoch: true,
        includes_types: true,
        includes_users: true,
    }
}

/// Returns the page after `cursor`, and advances that. It blocks on the repository.
pub fn read_page(
    history: &mut History,
    request: &Arc<FeedRequest>,
    cursor: &mut FeedCursor,
) -> Result<FeedPage> {
    let start = *cursor;
    let (end, reply) = encode_feed_page(request, start, |sink| history.read_page(start, sink))?;
    *cursor = end;
    Ok(FeedPage::split_reply(&reply.into())?.1)
}

fn send_pages(
    history: &mut History,
    request: &Arc<FeedRequest>,
    after_lsn: u64,
    page_sender: &mpsc::Sender<FetchedPage>,
) -> Result<()> {
    let mut cursor = FeedCursor::After(after_lsn);
    while cursor != FeedCursor::After(history.end_lsn) {
        let page = FetchedPage {
            page: read_page(history, request, &mut cursor)?,
            end_lsn: matches!(cursor, FeedCursor::After(_)).then(|| cursor.get_lsn()),
            epoch_id: history.find_epoch_id(cursor.get_lsn())?,
        };
        page_sender.blocking_send(page)?;
    }
    Ok(())
}
