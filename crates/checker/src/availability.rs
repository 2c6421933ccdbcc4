//! Measures from a history when commits paused and when nodes refused reads.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use crate::history::Exchange;

/// `print_outages` omits shorter pauses.
const MIN_PRINTED_PAUSE: Duration = Duration::from_millis(200);

pub struct Availability<'a> {
    /// When a commit was acknowledged with a higher LSN than all before it. Ascending.
    progress_times: Vec<Duration>,
    /// Tracking reads, which have no option that permits a refusal, that got no result.
    failed_reads: Vec<&'a Exchange>,
}

/// Whether the encoded `request` begins with the encoded `words`, after its array header.
fn has_prefix(request: &[u8], words: &[u8]) -> bool {
    let mut parts = request.splitn(2, |&byte| byte == b'\n');
    parts.nth(1).is_some_and(|rest| rest.starts_with(words))
}

impl<'a> Availability<'a> {
    pub fn new(history: &'a [Exchange]) -> Self {
        let mut acknowledgements: Vec<_> = history
            .iter()
            .filter(|exchange| has_prefix(&exchange.request, b"$6\r\nCOMMIT\r\n"))
            .filter_map(|exchange| Some((exchange.received_ns, exchange.get_reported_lsn()?)))
            .collect();
        acknowledgements.sort_unstable();
        acknowledgements.dedup_by(|next, highest| next.1 <= highest.1);
        let is_failed_read = |exchange: &&Exchange| {
            !exchange.is_successful()
                && has_prefix(
                    &exchange.request,
                    b"$4\r\nREAD\r\n$3\r\nGET\r\n$9\r\nshipments\r\n",
                )
        };
        Self {
            progress_times: acknowledgements
                .iter()
                .map(|&(time_ns, _)| Duration::from_nanos(time_ns))
                .collect(),
            failed_reads: history.iter().filter(is_failed_read).collect(),
        }
    }

    fn list_pauses(&self) -> impl Iterator<Item = Range<Duration>> {
        self.progress_times
            .array_windows()
            .map(|&[start, end]| start..end)
    }

    /// Returns the longest time without a new acknowledged commit that overlaps `period`.
    pub fn get_longest_pause(&self, period: &Range<Duration>) -> Duration {
        self.list_pauses()
            .filter(|pause| pause.start < period.end && period.start < pause.end)
            .map(|pause| pause.end - pause.start)
            .max()
            .unwrap_or_default()
    }

    /// Returns the tracking reads that were sent to `node` during `period` and failed.
    pub fn list_failed_reads(&self, node: usize, period: &Range<Duration>) -> Vec<&'a Exchange> {
        let is_selected = |read: &&Exchange| {
            read.node == node && period.contains(&Duration::from_nanos(read.sent_ns))
        };
        self.failed_reads
            .iter()
            .copied()
            .filter(is_selected)
            .collect()
    }

    /// Omits the pauses after `load_end`, when clients may have had nothing to commit.
    pub fn print_outages(&self, load_end: Duration) {
        for Range { start, end } in self
            .list_pauses()
            .take_while(|pause| pause.start < load_end)
        {
            if end - start >= MIN_PRINTED_PAUSE {
                println!(
                    "  commits paused for {:.0} ms at {start:.1?}",
                    (end - start).as_secs_f64() * 1e3
                );
            }
        }
        let mut seconds_by_node: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for read in &self.failed_reads {
            let second = Duration::from_nanos(read.sent_ns).as_secs();
            seconds_by_node.entry(read.node).or_default().push(second);
        }
        for (node, mut seconds) in seconds_by_node {
            seconds.sort_unstable();
            seconds.dedup();
            println!("  node {node} failed reads in the seconds {seconds:?}");
        }
    }
}
