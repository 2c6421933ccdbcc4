//! Ends the pause between a follower's groups when a reader waits for one of the queued frames.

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
    /// Waits until `lsn` is applied. A follower syncs that frame as soon as it has it.
    pub async fn wait_for_applied_lsn(&self, lsn: Lsn) {
        self.pipeline.appended.lock().awaited_lsns.insert(lsn);
        let _registration = Registration(self, lsn);
        self.request_sync_if_awaited();
        let mut applied_lsn = self.subscribe_applied();
        // The database holds the sender.
        let _ = applied_lsn.wait_for(|&applied| applied >= lsn).await;
    }

    /// Must follow each new waiter and each batch from upstream.
    pub(crate) fn request_sync_if_awaited(&self) {
        let queue = self.pipeline.appended.lock();
        let is_awaited = queue.batches.first().is_some_and(|first| {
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
