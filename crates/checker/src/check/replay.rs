//! Replays the commits on the model in LSN order, and checks every observation as the model
//! passes through the state that the observation is about.

use std::collections::HashMap;
use std::ops::RangeInclusive;

use anyhow::{Context, Result, bail, ensure};

use super::command::{Command, Operation, Query};
use super::compare::{Comparator, compare_tables};
use super::finds::{Indexes, is_temporary_index};
use super::hidden_commits::HiddenCommits;
use super::imports::Imports;
use super::model::{Model, Rejection, Transaction};
use super::order::Timeline;
use super::outcomes::{Outcomes, RejectedAttempt};
use super::{Entry, Promise, Report};
use crate::history::Exchange;
use crate::resp::{Value, parse_number};

/// What happens at one LSN, in this order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    Write,
    Read,
    /// The window of an error reply opens, and closes at `last_lsn`.
    OpenWindow {
        last_lsn: u64,
    },
}

/// An error reply that no state so far has justified.
struct PendingError<'a> {
    exchange: &'a Exchange,
    window: RangeInclusive<u64>,
    claim: Claim<'a>,
}

enum Claim<'a> {
    Rejected(Transaction<'a>, Rejection),
    TableAbsent(Vec<&'a [u8]>),
}

struct Replay<'a, 'r> {
    model: Model<'a>,
    comparator: Comparator,
    imports: Imports<'a>,
    pending_errors: Vec<PendingError<'a>>,
    /// Tables whose definition is unknown in a range of LSNs, because a reply to DDL was lost.
    uncertain_tables: Vec<(&'a [u8], RangeInclusive<u64>)>,
    hidden_commits: HiddenCommits,
    /// The reads at the current LSN that matched the model, by the address of the reply's bytes.
    /// The recorder shares these bytes among the nodes' identical pages of a full scan.
    matched_reads: HashMap<*const u8, &'a Exchange>,
    /// By LSN, the acknowledged attempts of each commit that names `RETURN`.
    returning_commits: HashMap<u64, Vec<&'a Exchange>>,
    report: &'r mut Report,
}

pub fn replay_history<'a>(
    entries: &'a [Entry<'a>],
    outcomes: &Outcomes<'a>,
    timeline: &Timeline<'a>,
    report: &mut Report,
) -> Result<()> {
    let mut replay = Replay {
        model: Model::default(),
        comparator: Comparator::default(),
        imports: Imports::new(entries, report)?,
        pending_errors: Vec::new(),
        uncertain_tables: find_uncertain_tables(entries, timeline),
        hidden_commits: HiddenCommits::new(entries, outcomes, timeline),
        matched_reads: HashMap::new(),
        returning_commits: list_returning_commits(entries),
        report,
    };
    replay.model.indexes = Indexes::from_history(entries.iter().map(|entry| entry.exchange))?;
    for (lsn, step, entry) in list_steps(entries, outcomes, timeline) {
        match step {
            Step::Write => {
                replay.retire_errors(lsn);
                replay.apply_write(lsn, entry);
            }
            Step::Read => replay.check_read(lsn, entry),
            Step::OpenWindow { last_lsn } => {
                if let Err(error) = replay.add_pending_error(entry, lsn..=last_lsn) {
                    replay.report.add_violation(
                        Promise::JustifiedError,
                        format!("{error:#}"),
                        &[entry.exchange],
                    );
                }
            }
        }
    }
    replay.retire_errors(u64::MAX);
    replay.report.statistics.compared_find_count = replay.comparator.find_count;
    replay.report.statistics.compared_row_count = replay.comparator.row_count;
    Ok(())
}

fn list_steps<'a>(
    entries: &'a [Entry<'a>],
    outcomes: &Outcomes<'a>,
    timeline: &Timeline<'a>,
) -> Vec<(u64, Step, &'a Entry<'a>)> {
    let mut steps: Vec<_> = outcomes
        .commits
        .iter()
        .map(|commit| (commit.lsn, Step::Write, commit.entry))
        .collect();
    for &RejectedAttempt {
        entry,
        commit_lsn,
        ref executions,
    } in &outcomes.rejections
    {
        let (first_lsn, last_lsn) = timeline.get_write_window(entry.exchange).into_inner();
        let first_lsn = (executions.iter())
            .map(|exchange| *timeline.get_write_window(exchange).start())
            .fold(first_lsn, u64::min);
        let last_lsn = last_lsn.min(commit_lsn.map_or(u64::MAX, |lsn| lsn.saturating_sub(1)));
        steps.push((first_lsn, Step::OpenWindow { last_lsn }, entry));
    }
    for entry in entries {
        match (&entry.command, entry.exchange.get_reported_lsn()) {
            (Command::DefineColumns { .. }, Some(lsn)) => steps.push((lsn, Step::Write, entry)),
            (Command::Read { .. } | Command::ListTables, Some(lsn)) => {
                steps.push((lsn, Step::Read, entry))
            }
            (
                &Command::Read {
                    min_lsn,
                    snapshot_id: None,
                    ..
                },
                None,
            ) if entry.exchange.get_error_code() == Some(b"ERR") => {
                let (first_lsn, last_lsn) = timeline
                    .get_read_window(entry.exchange, min_lsn)
                    .into_inner();
                steps.push((first_lsn, Step::OpenWindow { last_lsn }, entry));
            }
            _ => {}
        }
    }
    steps.sort_by_key(|&(lsn, step, _)| (lsn, step));
    steps
}

fn list_returning_commits<'a>(entries: &'a [Entry<'a>]) -> HashMap<u64, Vec<&'a Exchange>> {
    let mut commits = HashMap::<_, Vec<_>>::new();
    for Entry { exchange, command } in entries {
        if matches!(command, Command::Commit { .. })
            && exchange
                .request
                .windows(b"RETURN".len())
                .any(|word| word == b"RETURN")
            && let Some(lsn) = exchange.get_reported_lsn()
        {
            commits.entry(lsn).or_default().push(*exchange);
        }
    }
    commits
}

/// A definition whose reply was lost took effect at the latest when its repetition did.
fn find_uncertain_tables<'a>(
    entries: &'a [Entry<'a>],
    timeline: &Timeline<'a>,
) -> Vec<(&'a [u8], RangeInclusive<u64>)> {
    let mut tables = Vec::new();
    for (
        index,
        &Entry {
            exchange,
            ref command,
        },
    ) in entries.iter().enumerate()
    {
        if let Command::DefineColumns { table, .. } = *command
            && exchange.is_indeterminate()
        {
            let mut repetitions = entries[index..]
                .iter()
                .filter(|later| later.exchange.request == exchange.request);
            let last_lsn = repetitions.find_map(|later| later.exchange.get_reported_lsn());
            tables.push((
                table,
                timeline.get_write_window(exchange).start() + 1..=last_lsn.unwrap_or(u64::MAX),
            ));
        }
    }
    tables
}

impl<'a> Replay<'a, '_> {
    fn apply_write(&mut self, lsn: u64, entry: &Entry<'a>) {
        self.comparator.commit_lsns.push(lsn);
        self.matched_reads.clear();
        self.report.statistics.commit_count += 1;
        if let Err(error) = self.execute_write(lsn, entry) {
            let message = format!("the commit at LSN {lsn} is impossible: {error:#}");
            self.report
                .add_violation(Promise::Serializability, message, &[entry.exchange]);
        }
    }

    fn execute_write(&mut self, lsn: u64, entry: &Entry<'a>) -> Result<()> {
        match entry.command {
            Command::Commit { operations, .. } => {
                let transaction = self.imports.expand_commit(operations, entry.exchange)?;
                if let Err(rejection) = self.model.apply_transaction(&transaction, lsn) {
                    bail!("the model rejects it with {rejection:?}");
                }
                self.report.statistics.import_count +=
                    u64::from(self.imports.record_publication(&transaction));
                self.check_returned_value(lsn)?;
            }
            Command::DefineColumns { table, columns } => {
                self.model.define_columns(table, columns.parse_columns()?)
            }
            Command::ChangeColumn {
                table,
                column,
                new_name,
                ..
            } => {
                let table = self.model.tables.get_mut(table);
                (table.and_then(|table| table.change_column(column, new_name)))
                    .context("the column does not exist, or its new name does")?;
            }
            // The load chooses no LSN that divides the versions of one transaction.
            Command::ExpireRows {
                table, before_lsn, ..
            } => {
                let table = self.model.tables.get_mut(table);
                let rows = &mut table.context("the table does not exist")?.rows;
                rows.retain(|_, row| row.commit_lsn >= before_lsn);
            }
            Command::DropTable { table, .. } => {
                self.model
                    .tables
                    .remove(table)
                    .context("the table does not exist")?;
                self.imports.record_table_drop(table, entry.exchange);
            }
            _ => unreachable!("list_steps lists only writes as Step::Write"),
        }
        Ok(())
    }

    /// Compares the replies to all attempts of the commit at `lsn` with the model.
    fn check_returned_value(&self, lsn: u64) -> Result<()> {
        let Some(value) = &self.model.returned_value else {
            return Ok(());
        };
        for exchange in self.returning_commits.get(&lsn).into_iter().flatten() {
            let reply = Value::parse(&exchange.reply)?;
            let actual = match &reply.as_tuple::<2>()?[1] {
                Value::Null => None,
                actual => Some(actual.to_identifier()?),
            };
            ensure!(
                actual == *value,
                "it returns {actual:?}, expected {value:?}"
            );
        }
        Ok(())
    }

    fn check_read(&mut self, lsn: u64, entry: &Entry<'a>) {
        let exchange = entry.exchange;
        self.report.statistics.read_count += 1;
        let last_commit_lsn = self.comparator.commit_lsns.last().copied().unwrap_or(0);
        // The primary makes any number of commits by itself to build and sweep indexes.
        if lsn != last_commit_lsn
            && self.model.indexes.is_empty()
            && !self.hidden_commits.assign_lsn(lsn)
        {
            let message = format!(
                "LSN {lsn} is not a commit's; the previous commit has LSN {last_commit_lsn}"
            );
            self.report
                .add_violation(Promise::ReportedLsn, message, &[exchange]);
        }
        let matched = self.matched_reads.get(&exchange.reply.as_ptr());
        if matched
            .is_some_and(|other| other.request == exchange.request && other.reply == exchange.reply)
        {
            return;
        }
        match self.compare_read(lsn, entry) {
            Ok(()) => drop(self.matched_reads.insert(exchange.reply.as_ptr(), exchange)),
            Err(error) => self.report.add_violation(
                Promise::ReadState,
                format!("at LSN {lsn}: {error:#}"),
                &[exchange],
            ),
        }
    }

    fn compare_read(&mut self, lsn: u64, entry: &Entry<'a>) -> Result<()> {
        let reply = Value::parse(&entry.exchange.reply)?;
        let results = reply.as_tuple::<2>()?[1].as_array()?;
        let is_uncertain = |name: &[u8]| {
            self.uncertain_tables
                .iter()
                .any(|(table, window)| *table == name && window.contains(&lsn))
        };
        let Command::Read { queries, .. } = entry.command else {
            return compare_tables(&self.model, results, is_uncertain);
        };
        let queries = queries.parse_queries()?;
        let may_exist =
            |table: &[u8]| !self.model.tables.contains_key(table) && is_uncertain(table);
        if queries.iter().map(get_table).any(may_exist) {
            return Ok(());
        }
        self.comparator
            .compare_results(&self.model, &queries, results)
    }

    fn add_pending_error(&mut self, entry: &Entry<'a>, window: RangeInclusive<u64>) -> Result<()> {
        let exchange = entry.exchange;
        self.report.statistics.rejection_count += 1;
        if window.is_empty() {
            bail!("an error for an id that had already committed, or out of order");
        }
        let claim = match entry.command {
            Command::Commit { operations, .. } => {
                let rejection = parse_rejection(exchange)?;
                // A restart or a limit may abort any import, and no client sees when.
                if rejection == Rejection::Invalid && operations.starts_with_import() {
                    return Ok(());
                }
                Claim::Rejected(self.imports.expand_commit(operations, exchange)?, rejection)
            }
            Command::DropTable { table, .. }
            | Command::ExpireRows { table, .. }
            | Command::ChangeColumn { table, .. } => Claim::TableAbsent(vec![table]),
            Command::Read { queries, .. } => {
                let queries = queries.parse_queries()?;
                if matches!(&queries[..], [Query::Find { find, .. }] if find.index.is_some_and(is_temporary_index))
                {
                    return Ok(());
                }
                Claim::TableAbsent(queries.iter().map(get_table).collect())
            }
            _ => unreachable!("list_steps opens windows only for commits and reads"),
        };
        if let Claim::Rejected(transaction, Rejection::Conflict { operation_index }) = &claim
            && !matches!(
                transaction.operations.get(*operation_index),
                Some(Operation::Row { .. })
            )
        {
            bail!("the conflict names operation {operation_index}, which has no condition");
        }
        self.pending_errors.push(PendingError {
            exchange,
            window,
            claim,
        });
        Ok(())
    }

    /// Drops the errors that the current state justifies, and reports those whose window ends
    /// before `next_lsn`. Runs after the state's reads, which reveal the versions that `CHECK` names.
    fn retire_errors(&mut self, next_lsn: u64) {
        self.pending_errors.retain(
            |PendingError {
                 exchange,
                 window,
                 claim,
             }| {
                let is_justified = match claim {
                    Claim::Rejected(transaction, rejection) => {
                        self.model.find_rejection(transaction) == Some(*rejection)
                    }
                    Claim::TableAbsent(tables) => tables
                        .iter()
                        .any(|table| !self.model.tables.contains_key(table)),
                };
                let is_expired = *window.end() < next_lsn || next_lsn == u64::MAX;
                if !is_justified && is_expired {
                    let message = format!("no state at LSNs {window:?} justifies the error");
                    self.report
                        .add_violation(Promise::JustifiedError, message, &[exchange]);
                }
                !is_justified && !is_expired
            },
        );
    }
}

fn get_table<'a>(query: &Query<'a>) -> &'a [u8] {
    let (Query::Get { table, .. } | Query::Scan { table, .. } | Query::Find { table, .. }) = query;
    table
}

fn parse_rejection(exchange: &Exchange) -> Result<Rejection> {
    if exchange.get_error_code() == Some(b"ERR") {
        return Ok(Rejection::Invalid);
    }
    let mut words = exchange.reply.split(u8::is_ascii_whitespace);
    let index = words.find_map(|word| word.strip_prefix(b"operation="));
    let operation_index = parse_number(index.context("the conflict names no operation")?)?;
    Ok(Rejection::Conflict { operation_index })
}
