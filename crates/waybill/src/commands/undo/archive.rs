//! Reads the archived changes on a thread, one page ahead.

use std::ops::ControlFlow;
use std::sync::Arc;

use anyhow::Result;
use tokio::sync::mpsc;
use waybill_backup::{History, HistoryStart, Repository};
use waybill_client::{FeedTransaction, Lsn};
use waybill_protocol::{EpochSuffix, FeedCursor, FeedFilter};

use crate::commands::tail::archive::{create_request, read_page};

pub struct ArchivedPage {
    pub transactions: Vec<FeedTransaction>,
    /// The position after the page.
    pub cursor: FeedCursor,
    /// Completes the cursor of an LSN of this page.
    pub epoch: EpochSuffix,
}

/// Calls `visit` with the pages from `after_lsn` to the end of its range, until that breaks.
pub async fn visit_pages<T>(
    repository: &Repository,
    (after_lsn, filter): (Lsn, FeedFilter),
    mut visit: impl AsyncFnMut(ArchivedPage) -> Result<ControlFlow<T>>,
) -> Result<Option<T>> {
    let mut history = History::open(repository, HistoryStart::Lsn(after_lsn)).await?;
    let request = Arc::new(create_request(filter));
    let (sender, mut pages) = mpsc::channel(1);
    let reader = tokio::task::spawn_blocking(move || {
        let mut cursor = FeedCursor::After(after_lsn);
        while cursor != FeedCursor::After(history.end_lsn) && !sender.is_closed() {
            let page = read_page(&mut history, &request, &mut cursor)?;
            drop(sender.blocking_send(ArchivedPage {
                transactions: page.decode_transactions().collect::<Result<_, _>>()?,
                cursor,
                epoch: EpochSuffix(history.find_epoch_id(cursor.get_lsn())?),
            }));
        }
        anyhow::Ok(())
    });
    let visit_all = async move {
        while let Some(page) = pages.recv().await {
            if let ControlFlow::Break(value) = visit(page).await? {
                return anyhow::Ok(Some(value));
            }
        }
        Ok(None)
    };
    let result = visit_all.await;
    // The reader needs the runtime to release its pin.
    let read_result = reader.await?;
    match result? {
        None => read_result.map(|()| None),
        value => Ok(value),
    }
}
