//! Checks LSNs against real time and against each connection's request order.
//!
//! LSNs are only ever compared, never counted, so a history may contain jumps. Nothing here knows
//! which node is the primary, so the primary may move.

use std::collections::HashMap;
use std::ops::RangeInclusive;

use anyhow::Result;

use super::command::Command;
use super::outcomes::Commit;
use super::{Entry, Promise, Report};
use crate::history::Exchange;
use crate::resp::Value;

/// An LSN and the exchange that establishes it.
type Bound<'a> = Option<(u64, &'a Exchange)>;

/// The replies that reported a higher LSN than all replies before them, by receive time.
#[derive(Default)]
struct Floor<'a>(Vec<(u64, &'a Exchange)>);

impl<'a> Floor<'a> {
    fn add_reply(&mut self, lsn: u64, exchange: &'a Exchange) {
        if self.0.last().is_none_or(|&(highest, _)| highest < lsn) {
            self.0.push((lsn, exchange));
        }
    }

    fn get_before(&self, time_ns: u64) -> Bound<'a> {
        let count = self
            .0
            .partition_point(|(_, exchange)| exchange.received_ns < time_ns);
        self.0[..count].last().copied()
    }
}

/// Bounds the LSN at which a request can have taken effect.
pub struct Timeline<'a> {
    cluster_floor: Floor<'a>,
    /// Only the replies that acknowledge a commit, because a follower can show one before that.
    acknowledged_floor: Floor<'a>,
    node_floors: HashMap<usize, Floor<'a>>,
    /// The send time and LSN of each commit that has a lower LSN than all commits sent after it.
    ceiling: Vec<(u64, u64)>,
    /// By connection, the commits that can only have come from it, in request order.
    connection_commits: HashMap<u32, Vec<(u64, &'a Exchange)>>,
}

impl<'a> Timeline<'a> {
    pub fn new(entries: &'a [Entry<'a>], commits: &[Commit<'a>]) -> Self {
        let mut replies: Vec<_> = entries
            .iter()
            .filter(|entry| {
                !matches!(
                    entry.command,
                    Command::BeginImport | Command::CreateUser | Command::Other
                )
            })
            .filter_map(|entry| {
                let exchange = entry.exchange;
                Some((exchange.received_ns, exchange.get_reported_lsn()?, entry))
            })
            .collect();
        replies.sort_unstable_by_key(|&(received_ns, ..)| received_ns);
        let mut acknowledged_floor = Floor::default();
        let mut cluster_floor = Floor::default();
        let mut node_floors: HashMap<usize, Floor> = HashMap::new();
        for &(_, lsn, Entry { exchange, command }) in &replies {
            if matches!(
                command,
                Command::Commit { .. }
                    | Command::Resolve { .. }
                    | Command::DropTable { .. }
                    | Command::ExpireRows { .. }
                    | Command::ChangeColumn { .. }
                    | Command::DefineColumns { .. }
            ) {
                acknowledged_floor.add_reply(lsn, exchange);
            }
            cluster_floor.add_reply(lsn, exchange);
            node_floors
                .entry(exchange.node)
                .or_default()
                .add_reply(lsn, exchange);
        }

        let mut ceiling: Vec<(u64, u64)> = Vec::new();
        let mut connection_commits: HashMap<_, Vec<_>> = HashMap::new();
        for &Commit {
            lsn,
            entry,
            is_only_attempt,
        } in commits
        {
            let exchange = entry.exchange;
            if ceiling
                .last()
                .is_none_or(|&(sent_ns, _)| sent_ns < exchange.sent_ns)
            {
                ceiling.push((exchange.sent_ns, lsn));
            }
            if is_only_attempt {
                connection_commits
                    .entry(exchange.connection)
                    .or_default()
                    .push((lsn, exchange));
            }
        }
        for commits in connection_commits.values_mut() {
            commits.sort_by_key(|&(_, exchange)| get_sequence(exchange));
        }
        Self {
            cluster_floor,
            acknowledged_floor,
            node_floors,
            ceiling,
            connection_commits,
        }
    }

    /// Returns the commits directly before and after `exchange` on its connection.
    fn get_neighbors(&self, exchange: &Exchange) -> (Bound<'a>, Bound<'a>) {
        let commits = self
            .connection_commits
            .get(&exchange.connection)
            .map_or(&[][..], Vec::as_slice);
        let index =
            commits.partition_point(|(_, commit)| get_sequence(commit) < get_sequence(exchange));
        (
            commits[..index].last().copied(),
            commits.get(index).copied(),
        )
    }

    /// Returns the highest LSN of a state that the request can have seen.
    fn get_ceiling(&self, exchange: &Exchange) -> u64 {
        let index = self
            .ceiling
            .partition_point(|&(sent_ns, _)| sent_ns <= exchange.received_ns);
        match self.ceiling.get(index) {
            Some((_, lsn)) if !exchange.is_indeterminate() => lsn.saturating_sub(1),
            _ => u64::MAX,
        }
    }

    fn get_node_floor(&self, exchange: &Exchange) -> Bound<'a> {
        self.node_floors
            .get(&exchange.node)?
            .get_before(exchange.sent_ns)
    }

    /// Returns the lowest LSN that the `MAXLAG` of a read allows.
    fn get_lag_floor(&self, exchange: &Exchange, command: &Command) -> Bound<'a> {
        let &Command::Read { max_lag_ms, .. } = command else {
            return None;
        };
        // A node may round its lag down to whole milliseconds.
        let max_lag_ns = (max_lag_ms? + 1) * 1_000_000;
        (self.acknowledged_floor).get_before(exchange.sent_ns.checked_sub(max_lag_ns)?)
    }

    /// Returns the lowest LSN that the `LATEST` of a read allows.
    fn get_latest_floor(&self, exchange: &Exchange, command: &Command) -> Bound<'a> {
        let is_latest = matches!(
            command,
            Command::Read {
                is_latest: true,
                ..
            }
        );
        (self.acknowledged_floor.get_before(exchange.sent_ns)).filter(|_| is_latest)
    }

    /// Returns the LSNs of the states against which the primary can have executed a write.
    pub fn get_write_window(&self, exchange: &Exchange) -> RangeInclusive<u64> {
        let (previous, next) = self.get_neighbors(exchange);
        let lowest =
            get_lsn(self.cluster_floor.get_before(exchange.sent_ns)).max(get_lsn(previous));
        lowest
            ..=self
                .get_ceiling(exchange)
                .min(next.map_or(u64::MAX, |(lsn, _)| lsn.saturating_sub(1)))
    }

    /// Returns the LSNs of the states against which a node can have executed a read.
    pub fn get_read_window(&self, exchange: &Exchange, min_lsn: u64) -> RangeInclusive<u64> {
        get_lsn(self.get_node_floor(exchange)).max(min_lsn)..=self.get_ceiling(exchange)
    }

    pub fn check_commits(&self, commits: &[Commit<'a>], report: &mut Report) {
        for &Commit { lsn, entry, .. } in commits {
            if let Some((floor, earlier)) = self.cluster_floor.get_before(entry.exchange.sent_ns)
                && lsn <= floor
            {
                let message = format!("a commit sent after LSN {floor} was reported has LSN {lsn}");
                report.add_violation(Promise::RealTimeOrder, message, &[earlier, entry.exchange]);
            }
        }
        for commits in self.connection_commits.values() {
            for &[(earlier_lsn, earlier), (lsn, later)] in commits.array_windows() {
                if lsn <= earlier_lsn {
                    let message = format!("LSN {lsn} follows LSN {earlier_lsn} on one connection");
                    report.add_violation(Promise::ConnectionOrder, message, &[earlier, later]);
                }
            }
        }
    }

    pub fn check_reads(&self, entries: &'a [Entry<'a>], report: &mut Report) -> Result<()> {
        let mut snapshots = HashMap::new();
        for &Entry {
            exchange,
            ref command,
        } in entries
        {
            let Some(lsn) = exchange.get_reported_lsn() else {
                continue;
            };
            let min_lsn = match *command {
                Command::Read {
                    snapshot_id: Some(id),
                    ..
                } => {
                    if let Some(&(snapshot_lsn, open)) =
                        snapshots.get(&(exchange.client, id.to_vec()))
                        && snapshot_lsn != lsn
                    {
                        let message =
                            format!("a snapshot at LSN {snapshot_lsn} was read at LSN {lsn}");
                        report.add_violation(Promise::Snapshot, message, &[open, exchange]);
                    }
                    continue;
                }
                Command::OpenSnapshot { min_lsn } => {
                    let id = Value::parse(&exchange.reply)?.as_tuple::<2>()?[1].to_identifier()?;
                    snapshots.insert((exchange.client, id), (lsn, exchange));
                    min_lsn
                }
                Command::Read { min_lsn, .. } => min_lsn,
                Command::ListTables => 0,
                _ => continue,
            };
            let bounds = [
                (Promise::MinLsn, Some((min_lsn, exchange))),
                (Promise::MaxLag, self.get_lag_floor(exchange, command)),
                (Promise::Latest, self.get_latest_floor(exchange, command)),
                (Promise::MonotonicReads, self.get_node_floor(exchange)),
                (Promise::ConnectionOrder, self.get_neighbors(exchange).0),
            ];
            for (promise, bound) in bounds {
                if let Some((floor, earlier)) = bound.filter(|&(floor, _)| lsn < floor) {
                    let message = format!("a read reports LSN {lsn}, expected at least {floor}");
                    report.add_violation(promise, message, &[earlier, exchange]);
                }
            }
        }
        Ok(())
    }
}

fn get_lsn(bound: Bound) -> u64 {
    bound.map_or(0, |(lsn, _)| lsn)
}

/// Orders the exchanges of one connection: the history is one slice, in request order.
fn get_sequence(exchange: &Exchange) -> usize {
    std::ptr::from_ref(exchange).addr()
}
