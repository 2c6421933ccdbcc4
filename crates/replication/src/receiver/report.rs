//! Decides when a follower reports its progress to its upstream.

use std::time::Duration;

use bytes::Buf;
use waybill_engine::{Database, DiskLevel};
use waybill_wal::Lsn;

use super::Receiver;
use crate::protocol::{Message, Report, Timestamp};

impl Receiver {
    /// Returns the last reported LSN, if the primary's commits wait for the report of a later one.
    pub fn get_awaited_lsn(&self) -> Option<Lsn> {
        let is_awaited = self
            .last_heartbeat
            .is_some_and(|heartbeat| heartbeat.awaits_follower);
        (is_awaited && !self.channel.output.has_remaining()).then_some(self.reported.0)
    }

    pub(super) fn send_report_if_due(&mut self, now: Duration, database: Option<&Database>) {
        let interval = self.node.options.timings.heartbeat_interval;
        // A report normally answers a heartbeat, so that neither side wakes up for it alone.
        // The first answer is not delayed, as the lag of a new primary is unknown without it.
        let can_report_early = self.reported.1 != self.get_heartbeat_time()
            && (self.reported.1.is_none() || now + interval * 3 / 4 >= self.next_report_at);
        let insufficient_lsn = database.and_then(Database::get_insufficient_lsn);
        if now >= self.next_report_at
            || insufficient_lsn > self.reported_insufficient_lsn
            || can_report_early
            || database.is_some_and(|database| self.has_awaited_progress(database))
        {
            self.next_report_at = now + interval * 3 / 2;
            self.send_report(now, database);
        }
    }

    /// Returns whether the primary waits for a sync, or for the answer to a heartbeat, that no
    /// report has carried and no imminent one will.
    fn has_awaited_progress(&self, database: &Database) -> bool {
        self.get_awaited_lsn().is_some_and(|reported_lsn| {
            let durable = database.get_log().get_durable_position();
            durable.lsn > reported_lsn
                || (self.reported.1 != self.get_heartbeat_time()
                    && durable == database.get_appended_position())
        })
    }

    fn get_heartbeat_time(&self) -> Option<Timestamp> {
        self.last_heartbeat.map(|heartbeat| heartbeat.sent_at)
    }

    fn send_report(&mut self, now: Duration, database: Option<&Database>) {
        // Each report supersedes the last, so none is queued behind an unsent one.
        if self.channel.output.has_remaining() {
            return;
        }
        let stalled_ids = self.node.streams.lock().list_stalled_ids();
        let descendants = (self.node.list_descendants(), stalled_ids);
        if descendants != self.reported_descendants {
            self.reported_descendants.clone_from(&descendants);
            let (peers, stalled_ids) = descendants;
            self.channel
                .output
                .push_message(&Message::Descendants { peers, stalled_ids });
        }
        let durable_lsn =
            database.map_or(0, |database| database.get_log().get_durable_position().lsn);
        let offers_vote = database.is_some_and(|database| self.offers_vote(database));
        if let Some((database, reported_lsn)) = database.zip(self.get_awaited_lsn())
            && let Some(trace) = database.trace.describe_report(reported_lsn, durable_lsn)
        {
            self.channel.output.push_message(&Message::Trace(trace));
        }
        self.reported = (durable_lsn, self.get_heartbeat_time());
        self.reported_insufficient_lsn = database.and_then(Database::get_insufficient_lsn);
        let applied_lsn = database.map_or(0, Database::get_applied_lsn);
        let is_withheld = database.is_some_and(Database::must_withhold_acknowledgements);
        self.channel.output.push_message(&Message::Report(Report {
            sent_at: now.into(),
            durable_lsn: match is_withheld {
                true => durable_lsn.min(applied_lsn),
                false => durable_lsn,
            },
            withheld_lsn: is_withheld.then_some(durable_lsn),
            applied_lsn,
            heartbeat_time: self.reported.1,
            members_lsn: self.members_lsn,
            offers_vote,
            declines_vote: self.node.declines_vote(),
            has_paused: std::mem::take(&mut self.has_paused),
            needs_frames: self.reported_insufficient_lsn.is_some(),
            is_disk_low: database
                .is_some_and(|database| database.get_disk_level() > DiskLevel::Normal),
            downstream_backlog_bytes: self.node.get_backlog_bytes(),
        }));
    }
}
