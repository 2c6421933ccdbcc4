//! The LSNs that readers wait for. A follower neither receives nor syncs those frames in batches.

use waybill_wal::Lsn;

use crate::Database;

/// Keeps an LSN in [`AppendQueue::awaited_lsns`](super::AppendQueue::awaited_lsns).
struct Registration<'a>(&'a Database, Lsn);

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        let mut queue = self.0.pipeline.appended.lock();
        queue.awaited_lsns.remove(&self.1);
    }
}

impl Database {
    /// Waits until `lsn` is applied. It counts as awaited from this call until the future is dropped.
    pub fn wait_for_applied_lsn(&self, lsn: Lsn) -> impl Future<Output = ()> {
        self.pipeline.appended.lock().awaited_lsns.insert(lsn);
        let registration = Registration(self, lsn);
        self.request_sync_if_awaited();
        async move {
            let mut applied_lsn = self.subscribe_applied();
            // The database holds the sender.
            let _ = applied_lsn.wait_for(|&applied| applied >= lsn).await;
            drop(registration);
        }
    }

    /// Returns the last appended LSN, if a reader waits for a later one.
    pub fn get_insufficient_lsn(&self) -> Option<Lsn> {
        let queue = self.pipeline.appended.lock();
        Some(queue.position.lsn).filter(|lsn| queue.awaited_lsns.last() > Some(lsn))
    }

    /// Must follow each new waiter and each batch from upstream.
    pub(crate) fn request_sync_if_awaited(&self) {
        let queue = self.pipeline.appended.lock();
        let is_awaited = queue.get_batches().first().is_some_and(|first| {
            let first_awaited = queue
                .awaited_lsns
                .range(first.get_previous().lsn + 1..)
                .next();
            first_awaited.is_some_and(|&lsn| lsn <= queue.position.lsn)
        });
        drop(queue);
        if is_awaited {
            self.signals.sync_requests.notify_all();
        }
    }
}
