//! Writes the old rows, as one import whose parts guard each of them.

use anyhow::{Result, ensure};
use futures_util::TryStreamExt;
use waybill_client::{Client, ExpectedVersion, Import, Lsn, Transaction};

use super::later_changes::LaterChanges;
use super::plan::{Plan, Verdict};

/// Up to this size, the rows are operations of the import's commit, and its parts hold only the guards.
const MAX_DIRECT_BYTES: usize = 256 << 10;
/// Leaves room in one request for the id and the import.
const MAX_OPERATION_BYTES: usize = (16 << 20) - 1024;

#[derive(Clone, Copy)]
pub struct Strategy {
    pub prefers_direct_commit: bool,
    pub skips_conflicts: bool,
}

/// Returns the LSN of the commit, or `None` if later commits have outdated the verdicts.
pub async fn submit_plan(
    client: &Client,
    plan: &mut Plan,
    later_changes: &mut LaterChanges<'_>,
    strategy: Strategy,
) -> Result<Option<Lsn>> {
    let mut import = client.begin_import().await?;
    let result = async {
        let Some(operations) = stage_rows(&mut import, plan, later_changes, strategy).await? else {
            return Ok(None);
        };
        let commit_id = plan.format_id_prefix() + &client.create_commit_id().await?;
        Ok(Some(import.commit_with(commit_id, &operations).await?))
    };
    let result = result.await;
    if !matches!(result, Ok(Some(_))) {
        // It fails if the import has ended already. Otherwise the import ends with its timeout.
        drop(import.abort().await);
    }
    result
}

/// Returns the other operations of the commit.
async fn stage_rows(
    import: &mut Import,
    plan: &mut Plan,
    later_changes: &mut LaterChanges<'_>,
    strategy: Strategy,
) -> Result<Option<Transaction>> {
    let is_small = strategy.prefers_direct_commit && plan.revert_bytes <= MAX_DIRECT_BYTES;
    // An import cannot move a unique value between two rows.
    let is_direct = |verdict| matches!(verdict, Verdict::Revert { takes_unique_value, .. } if takes_unique_value || is_small);
    // The primary keeps newer rows only in a commit without other operations.
    let keeps_newer_rows = strategy.skips_conflicts && !plan.iter_verdicts().any(is_direct);
    let mut operations = Transaction::new();
    for (name, table) in &mut plan.tables {
        table.withdrawn_keys.clear();
        let (table, old_client) = (&*table, &plan.old_state.client);
        let read_old = async |keys: &[&[u8]]| table.read_rows(old_client, keys).await;
        let mut batches = table.read_batches(|it| matches!(it, Verdict::Revert { .. }), &read_old);
        while let Some((keys, old_rows)) = batches.try_next().await? {
            for (key, old_row) in keys.into_iter().zip(old_rows) {
                let verdict = table.rows[key].verdict;
                let expected = match verdict {
                    Verdict::Revert { version, .. } if version > 0 => {
                        ExpectedVersion::Exact(version)
                    }
                    _ => ExpectedVersion::Absent,
                };
                let mut part = Transaction::new();
                match keeps_newer_rows {
                    true => part.keep_newer(name, key, expected),
                    false => part.check_version(name, key, expected),
                };
                let output = match is_direct(verdict) {
                    true => &mut operations,
                    false => &mut part,
                };
                match &old_row {
                    Some(row) => output.put(name, key, &table.list_old_values(row)),
                    None => output.delete(name, key),
                };
                ensure!(
                    operations.get_length() <= MAX_OPERATION_BYTES,
                    "nothing was changed: the rows that must exchange values of a unique index exceed \
                     16 MiB; drop that index, run the undo again, and create the index anew"
                );
                import.append(&part).await?;
            }
        }
    }
    import.flush().await?;

    // From here on, the primary sees every write of these rows. Before, it has compared only versions.
    let conflict_count = plan.count_rows().conflict_count;
    later_changes.read_to_end(plan).await?;
    let has_new_conflicts = plan.count_rows().conflict_count > conflict_count;
    if plan.has_outdated_verdicts || (has_new_conflicts && !keeps_newer_rows) {
        return Ok(None);
    }
    // Such a row may have been absent again at its part. If it exists, the primary keeps it.
    for (name, table) in &plan.tables {
        for key in &table.withdrawn_keys {
            import.delete(name, key).await?;
        }
    }
    Ok(Some(operations))
}
