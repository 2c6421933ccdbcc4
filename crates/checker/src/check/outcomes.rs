//! Derives from the replies which commits took effect and at which LSN, and checks that all
//! replies about one commit id agree.

use std::collections::HashMap;

use anyhow::{Context, Result};

use super::command::{Command, Operation, Query};
use super::{Entry, Promise, Report};
use crate::history::Exchange;
use crate::resp::{Value, is_null};

/// The commit id that asks for no deduplication.
pub const ANONYMOUS_ID: &[u8] = b"-";

/// A command with an id that took effect.
pub struct Commit<'a> {
    pub lsn: u64,
    /// The earliest attempt that may have taken effect.
    pub entry: &'a Entry<'a>,
    /// Whether no other attempt may have taken effect.
    pub is_only_attempt: bool,
}

/// A command with an id that got `CONFLICT` or `ERR`, which some state has to justify.
pub struct RejectedAttempt<'a> {
    pub entry: &'a Entry<'a>,
    /// The LSN at which another attempt committed. From there on, deduplication must answer.
    pub commit_lsn: Option<u64>,
    /// The attempts that can have been executed. A `CONFLICT` also repeats that of another attempt.
    pub executions: Vec<&'a Exchange>,
}

#[derive(Default)]
pub struct Outcomes<'a> {
    /// Ascending by LSN.
    pub commits: Vec<Commit<'a>>,
    pub rejections: Vec<RejectedAttempt<'a>>,
}

pub fn derive_outcomes<'a>(entries: &'a [Entry<'a>], report: &mut Report) -> Result<Outcomes<'a>> {
    let mut attempts = Vec::new();
    let mut anonymous = Vec::new();
    for entry in entries {
        if let Command::Commit { id, .. }
        | Command::DropTable { id, .. }
        | Command::ExpireRows { id, .. }
        | Command::ChangeColumn { id, .. }
        | Command::Resolve { id } = entry.command
        {
            match id {
                ANONYMOUS_ID => anonymous.push(entry),
                _ => attempts.push((id, entry)),
            }
        }
    }
    attempts.sort_by_key(|&(id, entry)| (id, entry.exchange.sent_ns));
    let mut outcomes = Outcomes::default();
    for group in attempts.chunk_by(|left, right| left.0 == right.0) {
        let group: Vec<_> = group.iter().map(|&(_, entry)| entry).collect();
        outcomes.add_attempts(&group, report);
    }
    outcomes.add_anonymous_attempts(&anonymous, entries, report)?;
    outcomes.commits.sort_by_key(|commit| commit.lsn);
    for [left, right] in outcomes.commits.array_windows() {
        if left.lsn == right.lsn {
            let evidence = [left.entry.exchange, right.entry.exchange];
            report.add_violation(
                Promise::Durability,
                format!("two commits have LSN {}", left.lsn),
                &evidence,
            );
        }
    }
    Ok(outcomes)
}

impl<'a> Outcomes<'a> {
    /// Adds the outcome of one commit id from all requests that name it, ordered by send time.
    fn add_attempts(&mut self, group: &[&'a Entry<'a>], report: &mut Report) {
        let mut add_violation = |promise, message: &str| {
            let evidence: Vec<_> = group.iter().map(|entry| entry.exchange).collect();
            report.add_violation(promise, message.to_owned(), &evidence);
        };
        let mut lsns = group
            .iter()
            .filter_map(|entry| entry.exchange.get_reported_lsn());
        let commit_lsn = lsns.next();
        let is_fenced = group.iter().any(|entry| is_null(&entry.exchange.reply));
        if lsns.any(|lsn| Some(lsn) != commit_lsn) {
            add_violation(Promise::ExactlyOnce, "one commit id has two LSNs");
        }
        if is_fenced && commit_lsn.is_some() {
            add_violation(
                Promise::ExactlyOnce,
                "a commit id has an LSN and was resolved as null",
            );
        }

        let attempts = || {
            group
                .iter()
                .copied()
                .filter(|entry| !matches!(entry.command, Command::Resolve { .. }))
        };
        let successful = || attempts().filter(|entry| entry.exchange.is_successful());
        let indeterminate = attempts().find(|entry| entry.exchange.is_indeterminate());
        let request = successful()
            .next()
            .or(indeterminate)
            .map(|entry| &entry.exchange.request);
        if successful().any(|entry| Some(&entry.exchange.request) != request) {
            add_violation(
                Promise::ExactlyOnce,
                "one commit id succeeded with different operations",
            );
        }
        let mut candidates = attempts().filter(|Entry { exchange, .. }| {
            Some(&exchange.request) == request
                && (exchange.is_successful() || exchange.is_indeterminate())
        });
        match (commit_lsn, candidates.next()) {
            (Some(lsn), Some(entry)) => {
                let is_only_attempt = candidates.next().is_none();
                self.commits.push(Commit {
                    lsn,
                    entry,
                    is_only_attempt,
                });
            }
            (Some(_), None) => add_violation(
                Promise::ExactlyOnce,
                "an id that was never accepted has an LSN",
            ),
            (None, Some(_)) if !is_fenced => {
                add_violation(Promise::Resolution, "the outcome stayed unknown")
            }
            (None, _) => {}
        }

        // A `COMMIT.RESOLVE` whose reply was lost may have fenced the id too.
        let reports_lost_fence = |rejection: &Exchange| {
            commit_lsn.is_none()
                && rejection.reply.trim_ascii_end().ends_with(b"as absent")
                && group.iter().any(|other| {
                    matches!(other.command, Command::Resolve { .. })
                        && other.exchange.is_indeterminate()
                        && other.exchange.sent_ns < rejection.received_ns
                })
        };
        for entry in attempts().filter(|entry| is_rejected(entry.exchange)) {
            let is_id_reused = commit_lsn.is_some() && Some(&entry.exchange.request) != request;
            let mut executions = vec![entry.exchange];
            if is_conflict(entry.exchange) {
                if commit_lsn.is_some() && !is_id_reused {
                    add_violation(
                        Promise::ExactlyOnce,
                        "an id committed with operations that conflicted",
                    );
                }
                executions.extend(attempts().map(|other| other.exchange).filter(|other| {
                    other.request == entry.exchange.request
                        && (is_conflict(other) || other.is_indeterminate())
                }));
            }
            match entry.exchange.get_error_code() {
                Some(b"COMMITTED") if is_id_reused => {}
                Some(b"COMMITTED") => add_violation(
                    Promise::ExactlyOnce,
                    "COMMITTED for an id that has no commit with other operations",
                ),
                Some(b"ERR") if is_fenced || reports_lost_fence(entry.exchange) => {}
                _ => self.rejections.push(RejectedAttempt {
                    entry,
                    commit_lsn,
                    executions,
                }),
            }
        }
        report.statistics.indeterminate_count += u64::from(indeterminate.is_some());
        report.statistics.fenced_id_count += u64::from(is_fenced);
        report.statistics.duplicate_reply_count += successful().skip(1).count() as u64;
    }

    /// A commit without an id cannot be resolved. Instead, its first operation writes a *marker*
    /// row that nothing else writes, and a later `GET` shows the commit's LSN as that row's version.
    fn add_anonymous_attempts(
        &mut self,
        attempts: &[&'a Entry<'a>],
        entries: &'a [Entry<'a>],
        report: &mut Report,
    ) -> Result<()> {
        let mut markers = Vec::new();
        for &entry in attempts {
            if let Some(lsn) = entry.exchange.get_reported_lsn() {
                self.commits.push(Commit {
                    lsn,
                    entry,
                    is_only_attempt: true,
                });
            } else if is_rejected(entry.exchange) {
                self.rejections.push(RejectedAttempt {
                    entry,
                    commit_lsn: None,
                    executions: vec![entry.exchange],
                });
            } else if entry.exchange.is_indeterminate() {
                let marker = get_marker(entry)?;
                markers.push((
                    marker.with_context(|| format!("no marker row in {}", entry.exchange))?,
                    entry,
                ));
            }
        }
        let mut last_reads: HashMap<_, Option<&Exchange>> =
            markers.iter().map(|&(marker, _)| (marker, None)).collect();
        for Entry { exchange, command } in entries {
            if let Command::Read { queries, .. } = command
                && exchange.is_successful()
                && let [Query::Get { table, key }] = queries.parse_queries()?[..]
                && let Some(last_read) = last_reads.get_mut(&(table, key))
                && last_read
                    .is_none_or(|last| last.get_reported_lsn() < exchange.get_reported_lsn())
            {
                *last_read = Some(exchange);
            }
        }
        for (marker, entry) in markers {
            report.statistics.indeterminate_count += 1;
            let Some(read) = last_reads[&marker] else {
                report.add_violation(
                    Promise::Resolution,
                    "the marker row was never read".to_owned(),
                    &[entry.exchange],
                );
                continue;
            };
            let reply = Value::parse(&read.reply)?;
            if let [row @ Value::Array(_)] = reply.as_tuple::<2>()?[1].as_tuple()? {
                let lsn = row.as_tuple::<3>()?[1].as_integer()?;
                self.commits.push(Commit {
                    lsn,
                    entry,
                    is_only_attempt: true,
                });
            }
        }
        Ok(())
    }
}

/// Returns the table and key of a commit's first operation.
fn get_marker<'a>(entry: &Entry<'a>) -> Result<Option<(&'a [u8], &'a [u8])>> {
    if let Command::Commit { operations, .. } = entry.command
        && let Some(&Operation::Row { table, key, .. }) = operations.parse_operations()?.first()
    {
        return Ok(Some((table, key)));
    }
    Ok(None)
}

fn is_rejected(exchange: &Exchange) -> bool {
    matches!(
        exchange.get_error_code(),
        Some(b"CONFLICT" | b"ERR" | b"COMMITTED")
    )
}

pub fn is_conflict(exchange: &Exchange) -> bool {
    exchange.get_error_code() == Some(b"CONFLICT")
}
