//! Releases the replies to writes once their frames are committed.
//!
//! A reply does not wait for the replay of its rows. A read on this node instead waits until
//! [`Database::get_acknowledged_lsn`] is applied, so it sees every commit that was answered before it.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use parking_lot::Mutex;
use waybill_wal::Lsn;

use crate::commit::Completion;
use crate::runtime::policy::get_max_reply_lead_bytes;
use crate::{Database, Milestone};

/// The replies that wait for their frames.
#[derive(Default)]
pub(crate) struct ReplyQueue {
    /// By ascending LSN, each with the total length of the frames that were appended through its step.
    completions: Mutex<VecDeque<(Completion, u64)>>,
    acknowledged_lsn: AtomicU64,
}

impl ReplyQueue {
    pub fn extend(&self, completions: Vec<Completion>, appended_bytes: u64) {
        let entries = (completions.into_iter()).map(|completion| (completion, appended_bytes));
        self.completions.lock().extend(entries);
    }

    /// Reports the outcomes of all waiting writes as unknown.
    pub fn abandon_all(&self) {
        self.completions.lock().clear();
    }

    fn get_first_lsn(&self) -> Option<Lsn> {
        Some(self.completions.lock().front()?.0.lsn)
    }
}

impl Database {
    /// Returns the last LSN on which a reply of this process rests. It is committed, but may not be
    /// applied yet. A read must wait for it.
    #[inline]
    pub fn get_acknowledged_lsn(&self) -> Lsn {
        self.pipeline.replies.acknowledged_lsn.load(SeqCst)
    }

    /// Sends the replies whose frames are committed. The publish stage does that too, so a call after
    /// [`Self::advance_quorum_lsn`] only saves the wait for an apply step.
    pub fn release_replies(&self) {
        let (pipeline, replies) = (&self.pipeline, &self.pipeline.replies);
        let Some(first_lsn) = replies.get_first_lsn() else {
            return;
        };
        let (applied_lsn, quorum_lsn) = (self.get_applied_lsn(), self.get_quorum_lsn());
        if first_lsn > quorum_lsn || self.has_required_log_damage() {
            return;
        }
        let max_appended_bytes =
            pipeline.get_applied_bytes() + get_max_reply_lead_bytes(self.store.get_pressure());
        let is_ready = |(completion, appended_bytes): &mut (Completion, u64)| {
            completion.lsn <= applied_lsn
                || (completion.lsn <= quorum_lsn
                    && !completion.needs_publication
                    && *appended_bytes < max_appended_bytes)
        };
        let mut queue = replies.completions.lock();
        let ready = std::iter::from_fn(|| Some(queue.pop_front_if(is_ready)?.0));
        let ready: Vec<Completion> = ready.collect();
        let Some(lsn) = ready.last().map(|completion| completion.lsn) else {
            return;
        };
        replies.acknowledged_lsn.fetch_max(lsn, SeqCst);
        (self.trace).record_milestone(Milestone::Released, lsn);
        drop(queue);
        (pipeline.commit_delays.lock()).record_publication(lsn, self.clock.get_monotonic_time());
        Completion::send_all(ready);
    }
}
