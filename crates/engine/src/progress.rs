//! An LSN that threads read without a lock, and whose changes tasks can await.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use tokio::sync::watch;
use waybill_wal::Lsn;

/// Reading takes no lock of the channel, so it is safe inside a subscriber's `wait_for`. A second
/// read lock there would deadlock behind a waiting publisher.
pub(crate) struct PublishedLsn {
    lsn: AtomicU64,
    channel: watch::Sender<Lsn>,
}

impl PublishedLsn {
    pub fn new(lsn: Lsn) -> Self {
        Self {
            lsn: lsn.into(),
            channel: watch::Sender::new(lsn),
        }
    }

    #[inline]
    pub fn get_lsn(&self) -> Lsn {
        self.lsn.load(SeqCst)
    }

    pub fn publish_lsn(&self, lsn: Lsn) {
        self.lsn.store(lsn, SeqCst);
        self.channel.send_replace(lsn);
    }

    /// Wakes the subscribers although the LSN is unchanged.
    pub fn notify_subscribers(&self) {
        self.channel.send_modify(|_| {});
    }

    pub fn subscribe(&self) -> watch::Receiver<Lsn> {
        self.channel.subscribe()
    }
}
