//! The most recent requests that took longer than `--slow-log-threshold`.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use waybill_engine::Outcome;
use waybill_protocol::{Arguments, Error, ReplyWriter};

use crate::clients::Client;
use crate::commit_stages::{StageSums, is_sampled};
use crate::context::ServerContext;
use crate::counters;
use crate::reply_queue::PendingWrite;

const MAX_ENTRY_COUNT: usize = 128;
const MAX_WORD_COUNT: usize = 16;
const MAX_WORD_BYTES: usize = 64;

struct Entry {
    id: u64,
    unix_time: Duration,
    duration: Duration,
    words: Vec<String>,
    client_address: String,
    client_name: String,
}

#[derive(Default)]
pub struct SlowLog {
    threshold_ns: AtomicU64,
    /// The newest first.
    entries: Mutex<VecDeque<Entry>>,
}

impl SlowLog {
    pub fn new(threshold: Duration) -> Self {
        let log = Self::default();
        log.set_threshold(threshold);
        log
    }

    pub fn set_threshold(&self, threshold: Duration) {
        let threshold_ns = threshold.as_nanos().try_into().unwrap_or(u64::MAX);
        self.threshold_ns.store(threshold_ns, Relaxed);
    }

    /// Adds the request that `describe` names, if `duration` is above the threshold.
    #[inline]
    pub fn record_request(
        &self,
        client: &Client,
        duration: Duration,
        describe: impl FnOnce() -> Vec<String>,
    ) {
        if duration.as_nanos() <= self.threshold_ns.load(Relaxed).into() {
            return;
        }
        let mut entry = Entry {
            id: 0,
            unix_time: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default(),
            duration,
            words: describe(),
            client_address: client.address.to_string(),
            client_name: client.get_name(),
        };
        (entry.words).extend(client.get_user_name().map(|user| format!("user={user}")));
        let mut entries = self.entries.lock();
        entry.id = entries.front().map_or(0, |newest| newest.id + 1);
        entries.push_front(entry);
        entries.truncate(MAX_ENTRY_COUNT);
    }

    /// Writes the newest `count` entries, in the format that stock clients parse.
    pub fn write_entries(&self, writer: &mut ReplyWriter<'_>, count: usize) {
        let entries = self.entries.lock();
        writer.begin_array(entries.len().min(count));
        for entry in entries.iter().take(count) {
            writer.begin_array(6);
            writer.write_integer(entry.id);
            writer.write_integer(entry.unix_time.as_secs());
            writer.write_integer(entry.duration.as_micros() as u64);
            writer.begin_array(entry.words.len());
            for text in entry
                .words
                .iter()
                .chain([&entry.client_address, &entry.client_name])
            {
                writer.write_bytes(text.as_bytes());
            }
        }
    }
}

/// Counts a write that has just got its `outcomes`, and looks up its stages if it is slow or sampled.
pub fn record_write(
    context: &ServerContext,
    client: &Client,
    write: &PendingWrite,
    outcomes: &[Result<Outcome, Error>],
) {
    let latency = write.start_time.elapsed();
    let lsns = || (outcomes.iter().flatten()).filter_map(Outcome::get_commit_lsn);
    let (commit_count, last_lsn) = (lsns().count(), lsns().max());
    counters::record_commits(commit_count as u64, latency);
    if commit_count > 0 {
        (context.fair_shares).record_write(write.charge.as_ref(), latency);
    }
    let break_down_commit = || {
        let trace = &context.node.get_writable().ok()?.trace;
        trace.break_down_commit(last_lsn?, write.start_time.elapsed(), write.execution_time)
    };
    if last_lsn.is_some_and(|lsn| is_sampled(lsn, commit_count))
        && let Some(commit) = break_down_commit()
    {
        (context.commit_stages).add_sample(context.start_time.elapsed(), &commit, commit_count);
    }
    // The requests are gone by now, but the LSN leads to a commit in the change feed.
    context.slow_log.record_request(client, latency, || {
        let mut words = vec![
            "WRITE".to_owned(),
            format!("count={}", outcomes.len()),
            format!("bytes={}", write.request_bytes),
        ];
        let stages = break_down_commit().map(|commit| StageSums::from(&commit).list_words());
        words.extend(lsns().next().map(|lsn| format!("lsn={lsn}")));
        words.extend(stages.into_iter().flatten());
        words
    });
}

/// Returns `command` and the start of its `arguments`, as printable text.
pub fn describe_request(command: &str, arguments: Arguments<'_>) -> Vec<String> {
    let shorten = |bytes: &[u8]| {
        bytes[..bytes.len().min(MAX_WORD_BYTES)]
            .escape_ascii()
            .to_string()
    };
    let words = std::iter::once(command.to_owned()).chain(arguments.map(shorten));
    words.take(MAX_WORD_COUNT).collect()
}
