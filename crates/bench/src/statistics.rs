//! Latency histograms and counters.

use std::time::Duration;

use hdrhistogram::Histogram;
use serde::Serialize;

use crate::ledger::EventId;
use crate::text::scramble_bits;

const MAX_LATENCY_MICROS: u64 = 3_600_000_000;

/// A summary of a set of events that does not depend on their order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct EventSet {
    /// The number of events.
    pub count: u64,
    /// The sum of the hashes of their ids.
    pub checksum: u64,
}

impl EventSet {
    pub(crate) fn add_event(&mut self, id: EventId) {
        self.merge(Self {
            count: 1,
            checksum: scramble_bits(id.0),
        });
    }

    fn merge(&mut self, other: Self) {
        self.count += other.count;
        self.checksum = self.checksum.wrapping_add(other.checksum);
    }
}

/// The number of failures of one kind, and the description of the first.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Failures {
    /// The number of failures.
    pub count: u64,
    /// The description of the first failure.
    pub first: Option<String>,
}

impl Failures {
    pub(crate) fn record(&mut self, description: String) {
        self.merge(Self {
            count: 1,
            first: Some(description),
        });
    }

    pub(crate) fn merge(&mut self, other: Self) {
        self.count += other.count;
        self.first = self.first.take().or(other.first);
    }
}

/// Latencies in milliseconds.
#[derive(Clone, Copy, Debug, Default, Serialize)]
#[expect(missing_docs, reason = "the fields are the usual percentiles")]
pub struct Percentiles {
    pub p50: f64,
    pub p99: f64,
    pub p999: f64,
    pub max: f64,
}

/// A histogram of microseconds with 3 significant digits. Recording never allocates.
#[derive(Clone, Debug)]
pub struct Durations(Histogram<u64>);

impl Default for Durations {
    fn default() -> Self {
        Self(Histogram::new_with_max(MAX_LATENCY_MICROS, 3).expect("the bounds are valid"))
    }
}

impl Durations {
    /// Returns the distribution of the recorded durations.
    pub fn get_percentiles(&self) -> Percentiles {
        let get_millis = |quantile| self.0.value_at_quantile(quantile) as f64 / 1e3;
        Percentiles {
            p50: get_millis(0.5),
            p99: get_millis(0.99),
            p999: get_millis(0.999),
            max: get_millis(1.0),
        }
    }

    pub(crate) fn record(&mut self, duration: Duration) {
        self.0.saturating_record(duration.as_micros() as u64);
    }

    fn drain_from(&mut self, other: &mut Self) {
        self.0 += &other.0;
        other.0.reset();
    }
}

/// The results of one kind of request.
#[derive(Clone, Debug, Default)]
pub struct Statistics {
    /// The time from when a request was due until its reply.
    pub latency: Durations,
    /// The part of the latency that the generator caused, by sending a request later than it could.
    pub send_delay: Durations,
    /// Requests whose reply passed all checks.
    pub success_count: u64,
    /// Requests that still had no reply when the generator exited.
    pub unanswered_count: u64,
    /// Requests that were due but unanswered at the end of the period.
    pub backlog_count: u64,
    /// The events of the acknowledged commits.
    pub committed_events: EventSet,
    /// The events that reads returned.
    pub returned_event_count: u64,
    /// Lost connections and transient error replies.
    pub errors: Failures,
    /// Replies that a correct database cannot give.
    pub wrong_answers: Failures,
}

impl Statistics {
    /// Adds `other` to `self` and resets it.
    pub(crate) fn drain_from(&mut self, other: &mut Self) {
        self.latency.drain_from(&mut other.latency);
        self.send_delay.drain_from(&mut other.send_delay);
        self.success_count += std::mem::take(&mut other.success_count);
        self.unanswered_count += std::mem::take(&mut other.unanswered_count);
        self.backlog_count += std::mem::take(&mut other.backlog_count);
        self.returned_event_count += std::mem::take(&mut other.returned_event_count);
        (self.committed_events).merge(std::mem::take(&mut other.committed_events));
        self.errors.merge(std::mem::take(&mut other.errors));
        (self.wrong_answers).merge(std::mem::take(&mut other.wrong_answers));
    }
}
