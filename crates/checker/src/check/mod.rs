//! Checks a recorded history against the promises of the interface. Performs no I/O.
//!
//! Every commit and read reports an LSN, so no search for a serial order is needed: the LSNs *are*
//! the claimed order. [`outcomes`] lists the commits, [`order`] checks their LSNs against real
//! time, and [`replay`] runs them on a model and compares every read and error with it.

mod command;
mod compare;
mod finds;
mod hidden_commits;
mod imports;
mod model;
mod order;
mod outcomes;
mod replay;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, HashMap};
use std::fmt::{self, Write};

use anyhow::{Context, Result};

use crate::history::Exchange;
use crate::resp::{is_null, is_refusal};
use command::Command;
use order::Timeline;

/// The number of violations of one promise whose evidence is kept.
const MAX_EXAMPLE_COUNT: usize = 3;
const MAX_EVIDENCE_COUNT: usize = 6;

/// The check that failed. One defect can fail several.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// Every commit's outcome became known. Without that the model cannot be built.
    Resolution,
    /// No LSN is given to two commits, as happens after a commit is lost.
    Durability,
    /// All replies about one commit id agree.
    /// After a `CONFLICT`, it does not commit with the same operations.
    ExactlyOnce,
    /// A commit has a higher LSN than any that any node reported before it was sent.
    RealTimeOrder,
    /// A connection's commits take effect in request order, and its reads see the earlier ones.
    ConnectionOrder,
    /// A node never reports a lower LSN than it has reported before, also after a restart or on
    /// another disk.
    MonotonicReads,
    /// A read reports at least the LSN in its `MINLSN`.
    MinLsn,
    /// A read includes every commit that was acknowledged `MAXLAG` before the read was sent.
    MaxLag,
    /// A `READ LATEST` includes every commit that was acknowledged before it was sent.
    Latest,
    /// All reads of a snapshot report its LSN.
    Snapshot,
    /// The conditions of every commit hold in the state before its LSN.
    Serializability,
    /// A read equals the model at its LSN. This covers lost, partial and repeated commits.
    ReadState,
    /// A read's LSN is the LSN of a commit.
    ReportedLsn,
    /// A `CONFLICT` or `ERR` is right in some state that the request can have seen.
    JustifiedError,
    /// Import ids are unique, and parts are consecutive and immutable.
    Import,
    /// All digests at one LSN are equal.
    Digest,
    /// Replies have the documented form, and none is `CORRUPT`.
    Protocol,
}

#[derive(Debug, Default)]
pub struct Statistics {
    pub commit_count: u64,
    pub import_count: u64,
    pub rejection_count: u64,
    /// Commits of which an attempt got no definite reply.
    pub indeterminate_count: u64,
    pub fenced_id_count: u64,
    pub duplicate_reply_count: u64,
    pub read_count: u64,
    pub compared_row_count: u64,
    pub compared_find_count: u64,
    pub compared_digest_count: u64,
}

#[derive(Default)]
pub struct Report {
    pub statistics: Statistics,
    /// The number of violations of each promise, and the first examples.
    pub violations: BTreeMap<Promise, (u64, Vec<String>)>,
}

impl Report {
    fn add_violation(&mut self, promise: Promise, mut message: String, evidence: &[&Exchange]) {
        let (count, examples) = self.violations.entry(promise).or_default();
        *count += 1;
        if examples.len() < MAX_EXAMPLE_COUNT {
            for exchange in evidence.iter().take(MAX_EVIDENCE_COUNT) {
                write!(message, "{exchange}").expect("a String accepts every write");
            }
            examples.push(message);
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}", self.statistics)?;
        for (promise, (count, examples)) in &self.violations {
            write!(formatter, "\nVIOLATION of {promise:?}, {count} in total:")?;
            examples
                .iter()
                .try_for_each(|example| write!(formatter, "\n  {example}"))?;
        }
        Ok(())
    }
}

struct Entry<'a> {
    exchange: &'a Exchange,
    command: Command<'a>,
}

fn parse_entry(exchange: &Exchange) -> Result<Entry<'_>> {
    let command =
        Command::parse(&exchange.request).with_context(|| format!("invalid request {exchange}"))?;
    Ok(Entry { exchange, command })
}

/// Checks `history`, which must begin with an empty database and include every write to it.
/// Returns an error only if the history cannot be interpreted.
pub fn check_history(history: &[Exchange]) -> Result<Report> {
    let entries = history
        .iter()
        .map(parse_entry)
        .collect::<Result<Vec<_>>>()?;
    let mut report = Report::default();
    check_reply_forms(&entries, &mut report);
    check_digests(&entries, &mut report);
    let outcomes = outcomes::derive_outcomes(&entries, &mut report)?;
    let timeline = Timeline::new(&entries, &outcomes.commits);
    timeline.check_commits(&outcomes.commits, &mut report);
    timeline.check_reads(&entries, &mut report)?;
    if !report.violations.contains_key(&Promise::Resolution) {
        replay::replay_history(&entries, &outcomes, &timeline, &mut report)?;
    }
    Ok(report)
}

fn check_reply_forms(entries: &[Entry], report: &mut Report) {
    for Entry { exchange, command } in entries
        .iter()
        .filter(|entry| !entry.exchange.reply.is_empty())
    {
        let has_lsn = exchange.get_reported_lsn().is_some_and(|lsn| lsn < 1 << 53);
        let is_valid = match (exchange.get_error_code(), command) {
            _ if is_refusal(&exchange.reply) => true,
            (Some(b"UNKNOWN"), command) => !matches!(
                command,
                Command::Read { .. } | Command::OpenSnapshot { .. } | Command::ListTables
            ),
            (Some(b"CONFLICT" | b"COMMITTED"), command) => {
                matches!(command, Command::Commit { .. })
            }
            // The load never sends these in a form that could be invalid.
            (
                Some(_),
                Command::Resolve { .. } | Command::DefineColumns { .. } | Command::ListTables,
            ) => false,
            (Some(code), _) => code == b"ERR",
            (None, Command::Resolve { .. }) => has_lsn || is_null(&exchange.reply),
            (None, Command::AddImportPart { .. } | Command::AbortImport { .. }) => {
                exchange.reply == "+OK\r\n"
            }
            (None, Command::BeginImport | Command::CreateUser | Command::Other) => true,
            (None, _) => has_lsn,
        };
        if !is_valid {
            report.add_violation(
                Promise::Protocol,
                "unexpected reply".to_owned(),
                &[exchange],
            );
        }
    }
}

fn check_digests(entries: &[Entry], report: &mut Report) {
    let mut digests: HashMap<u64, &Exchange> = HashMap::new();
    for &Entry {
        exchange,
        ref command,
    } in entries
    {
        if let (Command::Digest, Some(lsn)) = (command, exchange.get_reported_lsn())
            && let Some(other) = digests.insert(lsn, exchange)
        {
            report.statistics.compared_digest_count += 1;
            if other.reply != exchange.reply {
                report.add_violation(
                    Promise::Digest,
                    format!("digests differ at LSN {lsn}"),
                    &[other, exchange],
                );
            }
        }
    }
}
