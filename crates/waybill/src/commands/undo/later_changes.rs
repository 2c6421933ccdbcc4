//! Follows the commits after the reverted one. The rows alone do not show that an absent one was deleted
//! again, or what became of a column.

use std::collections::HashMap;
use std::ops::Bound::{Excluded, Included};
use std::ops::ControlFlow;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use waybill_backup::Repository;
use waybill_client::{Change, ChangeFeed, Client, ErrorCode, FeedTransaction, Lsn};
use waybill_protocol::{FeedCursor, FeedFilter};

use super::archive::{ArchivedPage, visit_pages};
use super::commit::{ArchivedCommit, get_changed_key, get_version};
use super::plan::{Plan, PlannedRow, Reason, TablePlan, Verdict, parse_undone_lsn};

const WAIT_TIMEOUT: Duration = Duration::from_millis(20);
/// The limit of `FEED.READ`.
const MAX_FILTER_COUNT: usize = 256;

pub struct LaterChanges<'a> {
    client: &'a Client,
    repository: &'a Repository,
    /// The tables and prefixes to follow. Empty for all.
    filters: Vec<(&'a str, &'a [u8])>,
    /// The plan reflects all commits through this LSN.
    lsn: Lsn,
    feed: ChangeFeed,
    earlier_undo_lsn: Option<Lsn>,
    /// For each undo, the commit that it stands for and the one that it cancels.
    undos: HashMap<Lsn, (Lsn, Option<Lsn>)>,
}

fn open_feed(client: &Client, filters: &[(&str, &[u8])], cursor: &str) -> ChangeFeed {
    let add_filter = |feed: ChangeFeed, &(table, prefix)| feed.with_prefix(table, prefix);
    filters.iter().fold(client.open_feed(cursor), add_filter)
}

impl<'a> LaterChanges<'a> {
    pub fn new(client: &'a Client, repository: &'a Repository, commit: &'a ArchivedCommit) -> Self {
        let prefixes = commit.common_prefixes.iter();
        let mut filters = Vec::from_iter(prefixes.map(|(table, prefix)| (&**table, &**prefix)));
        if filters.len() > MAX_FILTER_COUNT {
            filters.clear();
        }
        Self {
            feed: open_feed(client, &filters, &commit.cursor),
            client,
            repository,
            filters,
            lsn: commit.lsn,
            earlier_undo_lsn: None,
            undos: HashMap::new(),
        }
    }

    pub fn get_earlier_undo_lsn(&self) -> Option<Lsn> {
        self.earlier_undo_lsn
    }

    /// Applies every commit that was acknowledged before this call. Later reads of the client reflect them.
    pub async fn read_to_end(&mut self, plan: &mut Plan) -> Result<()> {
        let snapshot = self.client.start_latest_session().open_snapshot().await?;
        let end_lsn = snapshot.get_lsn();
        self.client.observe_lsn(end_lsn);
        // Otherwise it ends with its timeout.
        drop(snapshot.close().await);
        self.read_pages(end_lsn, Lsn::MAX, plan).await
    }

    /// Applies the commits through `lsn`, and no later one. It must be the last call.
    pub async fn read_through(&mut self, lsn: Lsn, plan: &mut Plan) -> Result<()> {
        self.read_pages(lsn, lsn, plan).await
    }

    async fn read_pages(&mut self, min_lsn: Lsn, max_lsn: Lsn, plan: &mut Plan) -> Result<()> {
        while self.lsn < min_lsn {
            match self.feed.read_page(WAIT_TIMEOUT).await {
                Ok(transactions) => {
                    self.apply_transactions(&transactions, max_lsn, plan);
                    self.lsn = self.feed.get_lsn().unwrap_or(self.lsn);
                }
                Err(error) if error.get_code() == Some(ErrorCode::Truncated) => {
                    let result = self.read_archived_pages(max_lsn, plan).await;
                    result.with_context(|| error.to_string())?;
                }
                Err(error) => return Err(error).context("cannot read the later commits"),
            }
        }
        Ok(())
    }

    /// Continues in the repository. The nodes then verify that its end is in their history.
    async fn read_archived_pages(&mut self, max_lsn: Lsn, plan: &mut Plan) -> Result<()> {
        let filters = self.filters.iter();
        let filter = FeedFilter::new(filters.map(|&(table, prefix)| (table.as_bytes(), prefix)));
        let (repository, after_lsn, mut cursor) = (self.repository, self.lsn, None);
        let apply_page = async |page: ArchivedPage| {
            self.apply_transactions(&page.transactions, max_lsn, plan);
            if let FeedCursor::After(lsn) = page.cursor {
                (self.lsn, cursor) = (lsn, Some(format!("{lsn}{}", page.epoch)));
            }
            Ok(ControlFlow::<()>::Continue(()))
        };
        visit_pages(repository, (after_lsn, filter), apply_page).await?;
        ensure!(
            cursor.is_some(),
            "the repository lacks the commits after LSN {} too, so later writes cannot be told \
             from untouched rows",
            self.lsn
        );
        self.feed = open_feed(self.client, &self.filters, &cursor.unwrap_or_default());
        Ok(())
    }

    fn apply_transactions(&mut self, page: &[FeedTransaction], max_lsn: Lsn, plan: &mut Plan) {
        for transaction in page.iter().take_while(|it| it.lsn <= max_lsn) {
            let undone_lsn = transaction.id.as_deref().and_then(parse_undone_lsn);
            if undone_lsn == Some(plan.lsn) {
                self.earlier_undo_lsn = Some(transaction.lsn);
            }
            let mut lsns = (transaction.lsn, undone_lsn);
            if let Some(undone_lsn) = undone_lsn {
                // The undo of an undo repeats the commit that was cancelled.
                if let Some(&(lsn, Some(cancelled_lsn))) = self.undos.get(&undone_lsn) {
                    lsns = (cancelled_lsn, Some(lsn));
                }
                self.undos.insert(transaction.lsn, lsns);
                (plan.versions).extend(transaction.changes.iter().filter_map(get_version));
            }
            for change in &transaction.changes {
                // A table that has replaced a dropped one is another table.
                let table = plan.tables.get_mut(change.get_table());
                if let Some(table) = table.filter(|table| !table.is_dropped) {
                    plan.has_outdated_verdicts |= apply_change(table, change, lsns);
                }
            }
            if transaction.is_complete {
                self.lsn = transaction.lsn;
            }
        }
    }
}

/// Returns whether the verdicts must be decided again.
fn apply_change(
    table: &mut TablePlan,
    change: &Change,
    (lsn, undone_lsn): (Lsn, Option<Lsn>),
) -> bool {
    let is_reverted = |row: &PlannedRow| matches!(row.verdict, Verdict::Revert { .. });
    let is_deletion = matches!(change, Change::Delete { .. } | Change::DeleteRange { .. });
    let mut record_write = |key: &[u8], row: &mut PlannedRow| {
        if let Verdict::Revert { version: 0, .. } = row.verdict {
            table.withdrawn_keys.push(key.into());
        }
        if is_reverted(row) {
            row.verdict = Verdict::Conflict(Reason::Written);
        }
        row.later_writes.record_write(lsn, undone_lsn, is_deletion);
    };
    match (change, get_changed_key(change)) {
        // Only the row shows whether these have changed it.
        (Change::PutIfAbsent { .. } | Change::Fill { .. }, Some(key)) => {
            return table.rows.get_mut(key).is_some_and(|row| {
                row.later_writes.is_incomplete = true;
                row.later_writes.has_undo |= undone_lsn.is_some();
                is_reverted(row)
            });
        }
        (_, Some(key)) => _ = table.rows.get_mut(key).map(|row| record_write(key, row)),
        (Change::DeleteRange { from, before, .. }, _) => {
            let range = (Included(&from[..]), Excluded(&before[..]));
            (table.rows.range_mut::<[u8], _>(range)).for_each(|(key, row)| record_write(key, row));
        }
        (&Change::Expire { before_lsn, .. }, _) => {
            table.expiry_lsn = table.expiry_lsn.max(before_lsn);
            return (table.rows.values()).any(|row| {
                matches!(row.verdict, Verdict::Revert { version, .. }
                    if before_lsn > if version == 0 { row.min_version } else { version })
            });
        }
        (
            Change::RenameColumn {
                column, new_name, ..
            },
            _,
        ) => return rename_column(table, column, Some(new_name)),
        (Change::DropColumn { column, .. }, _) => return rename_column(table, column, None),
        (Change::DropTable { .. }, _) => {
            table.is_dropped = true;
            return true;
        }
        _ => {}
    }
    false
}

/// Returns whether the old rows have `column`.
fn rename_column(table: &mut TablePlan, column: &str, new_name: Option<&String>) -> bool {
    let mut names = table.current_names.iter_mut();
    let name = names.find(|name| name.as_deref() == Some(column));
    name.map(|name| *name = new_name.cloned()).is_some()
}
