//! Accounts for the commits whose LSN no client learns: `COMMIT.RESOLVE` logs that an id cannot
//! commit, a commit with an id logs its conflict, and DDL whose reply was lost logs a definition.
//!
//! A read may report such an LSN. Each hidden commit explains only one, because a request without
//! a reply can take effect at any later LSN and would otherwise explain all of them.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap};
use std::ops::RangeInclusive;

use super::Entry;
use super::command::Command;
use super::order::Timeline;
use super::outcomes::{ANONYMOUS_ID, Outcomes, is_conflict};
use crate::resp::is_null;

pub struct HiddenCommits {
    /// The LSN window of each hidden commit that no read has reached, by descending start.
    future_windows: Vec<RangeInclusive<u64>>,
    /// The ends of the other windows that are not yet assigned to an LSN.
    open_window_ends: BinaryHeap<Reverse<u64>>,
    last_assigned_lsn: Option<u64>,
    /// The client that changes users makes any number of commits, and records none.
    has_users: bool,
}

impl HiddenCommits {
    pub fn new(entries: &[Entry], outcomes: &Outcomes, timeline: &Timeline) -> Self {
        let mut future_windows = Vec::new();
        // By id and, for a conflict, request.
        let mut rejection_windows = HashMap::new();
        for Entry { exchange, command } in entries {
            if !exchange.is_indeterminate() && !is_null(&exchange.reply) && !is_conflict(exchange) {
                continue;
            }
            let window = timeline.get_write_window(exchange);
            let key = match *command {
                Command::DefineColumns { .. } => {
                    future_windows.push(window);
                    continue;
                }
                Command::Resolve { id } => (id, None),
                Command::Commit { id, .. } if id != ANONYMOUS_ID => {
                    (id, Some(&exchange.request[..]))
                }
                _ => continue,
            };
            // It is logged once: not before its first attempt, and by its first definite reply.
            let logged = rejection_windows
                .entry(key)
                .or_insert(*window.start()..=u64::MAX);
            let end = match exchange.is_indeterminate() {
                true => u64::MAX,
                false => *window.end(),
            };
            *logged = *logged.start().min(window.start())..=end.min(*logged.end());
        }
        for commit in &outcomes.commits {
            if let Command::Commit { id, .. }
            | Command::DropTable { id, .. }
            | Command::ChangeColumn { id, .. }
            | Command::ExpireRows { id, .. } = commit.entry.command
            {
                rejection_windows.remove(&(id, None));
                rejection_windows.remove(&(id, Some(&commit.entry.exchange.request[..])));
            }
        }
        future_windows.extend(rejection_windows.iter().map(|(&(id, _), window)| {
            // No conflict follows the fence of its id.
            let fence_end = rejection_windows
                .get(&(id, None))
                .map_or(u64::MAX, |fence| *fence.end());
            *window.start()..=fence_end.min(*window.end())
        }));
        future_windows.sort_unstable_by_key(|window| Reverse(*window.start()));
        Self {
            future_windows,
            open_window_ends: BinaryHeap::new(),
            last_assigned_lsn: None,
            has_users: (entries.iter()).any(|entry| matches!(entry.command, Command::CreateUser)),
        }
    }

    /// Returns whether a hidden commit can have `lsn`, which must not be below that of an earlier
    /// call. Assigning the window that ends first never rejects a valid history.
    pub fn assign_lsn(&mut self, lsn: u64) -> bool {
        while let Some(window) = self.future_windows.pop_if(|window| *window.start() < lsn) {
            self.open_window_ends.push(Reverse(*window.end()));
        }
        while self.last_assigned_lsn != Some(lsn) && !self.has_users {
            match self.open_window_ends.pop() {
                Some(Reverse(end)) if lsn <= end => self.last_assigned_lsn = Some(lsn),
                Some(_) => {}
                None => return false,
            }
        }
        true
    }
}
