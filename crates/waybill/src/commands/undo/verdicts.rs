//! Decides for each changed row whether it can be reverted, from its old and its current state.

use std::collections::{BTreeMap, HashMap, HashSet};

use anyhow::Result;
use futures_util::TryStreamExt;
use futures_util::future::try_join3;
use waybill_client::{
    Client, ColumnValue, ErrorCode, Find, IndexDescription, IndexState, Lsn, Query, Row,
};

use xxhash_rust::xxh3::Xxh3;

use super::plan::{Plan, PlannedRow, Reason, TablePlan, Verdict, measure_row};

type Values<'a> = [(&'a str, ColumnValue<'a>)];

pub async fn decide_rows(client: &Client, plan: &mut Plan) -> Result<()> {
    (plan.revert_bytes, plan.has_outdated_verdicts) = (0, false);
    for table in plan.tables.values_mut() {
        table.withdrawn_keys.clear();
        let verdicts = match table.is_dropped {
            true => vec![Verdict::Conflict(Reason::TableDropped); table.rows.len()],
            false => {
                let committed_client = plan.committed_state.as_ref().map(|state| &state.client);
                let clients = (&plan.old_state.client, committed_client, client);
                decide_table(clients, table, &plan.versions, &mut plan.revert_bytes).await?
            }
        };
        (table.rows.values_mut().zip(verdicts)).for_each(|(row, verdict)| row.verdict = verdict);
    }
    Ok(())
}

/// Returns the verdicts in key order.
async fn decide_table(
    (old_client, committed_client, client): (&Client, Option<&Client>, &Client),
    table: &TablePlan,
    commit_versions: &HashSet<Lsn>,
    revert_bytes: &mut usize,
) -> Result<Vec<Verdict>> {
    let mut indexes = client.list_indexes(Some(&table.definition.name)).await?;
    indexes.retain(|index| index.is_unique && index.state == IndexState::Ready);
    let (mut verdicts, mut planned_rows) = (Vec::new(), table.rows.values());
    // By the key of a row, the positions of the rows that need one of its unique values.
    let mut claims = BTreeMap::<Vec<u8>, Vec<usize>>::new();
    // An index that is newer than the old rows can have duplicates among them.
    let (mut future_owners, mut duplicates) = (HashMap::new(), Vec::new());
    let mut can_find_owners = true;
    let read_committed = async |keys: &[&[u8]]| match committed_client {
        Some(client) => table.read_rows(client, keys).await,
        None => Ok(vec![None; keys.len()]),
    };
    let read_all = async |keys: &[&[u8]]| {
        try_join3(
            table.read_rows(old_client, keys),
            read_committed(keys),
            table.read_rows(client, keys),
        )
        .await
    };
    let mut batches = table.read_batches(|_| true, &read_all);
    while let Some((keys, (old_rows, committed_rows, rows))) = batches.try_next().await? {
        let (mut owner_queries, mut claimants) = (Vec::new(), Vec::new());
        let states = old_rows.iter().zip(&committed_rows).zip(&rows);
        for ((key, ((old_row, committed_row), row)), planned) in
            keys.iter().zip(states).zip(&mut planned_rows)
        {
            let old_values = old_row.as_ref().map(|row| table.list_old_values(row));
            let images = (old_values.as_deref(), row.as_ref());
            let verdict = decide_row(
                table,
                planned,
                images,
                committed_row.as_ref(),
                commit_versions,
            );
            if let Verdict::Revert { .. } = verdict {
                *revert_bytes += key.len() + old_row.as_ref().map_or(0, measure_row);
                let position = verdicts.len();
                for index in &indexes {
                    let Some(columns) = select_values(index, images.0) else {
                        continue;
                    };
                    let is_owner = images
                        .1
                        .is_some_and(|row| columns.iter().all(|&it| has_value(row, it)));
                    let values = Vec::from_iter(columns.into_iter().map(|(_, value)| value));
                    let owner = future_owners
                        .entry(hash_values(index, &values))
                        .or_insert(position);
                    if *owner != position {
                        duplicates.push(if is_owner {
                            std::mem::replace(owner, position)
                        } else {
                            position
                        });
                    }
                    if !is_owner && can_find_owners {
                        let find = Find::new(&index.table).with_index(&index.name, &values);
                        owner_queries.push(Query::find(&find.with_columns(&[]), 1));
                        claimants.push(position);
                    }
                }
            }
            verdicts.push(verdict);
        }
        if owner_queries.is_empty() {
            continue;
        }
        match client.read(&owner_queries).await {
            // The commit then names a duplicate.
            Err(error) if error.get_code() == Some(ErrorCode::NoPermission) => {
                can_find_owners = false
            }
            reply => {
                for (owners, claimant) in reply?.results.into_iter().zip(claimants) {
                    for owner in owners {
                        claims.entry(owner.key.into()).or_default().push(claimant);
                    }
                }
            }
        }
    }
    for position in duplicates {
        verdicts[position] = Verdict::Conflict(Reason::Duplicate);
    }
    resolve_claims(table, &mut verdicts, claims);
    Ok(verdicts)
}

fn has_value(row: &Row, (name, value): (&str, ColumnValue<'_>)) -> bool {
    (row.columns.iter()).any(|column| column.0 == name && ColumnValue::Bytes(&column.1) == value)
}

/// Returns whether `row` has exactly `values`. `None` is an absent row.
fn has_all_values(row: Option<&Row>, values: Option<&Values<'_>>) -> bool {
    let (Some(row), Some(values)) = (row, values) else {
        return row.is_none() && values.is_none();
    };
    let columns = row.columns.iter();
    values.len() == columns.len()
        && (columns.zip(values))
            .all(|((name, value), other)| *name == other.0 && ColumnValue::Bytes(value) == other.1)
}

/// `committed_row` is the row after the commit, if `planned` needs a comparison with it.
fn decide_row(
    table: &TablePlan,
    planned: &PlannedRow,
    (old_values, row): (Option<&Values<'_>>, Option<&Row>),
    committed_row: Option<&Row>,
    commit_versions: &HashSet<Lsn>,
) -> Verdict {
    let version = match row {
        _ if has_all_values(row, old_values) => return Verdict::Unchanged,
        _ if !planned.later_writes.is_empty() => return Verdict::Conflict(Reason::Written),
        Some(row) if commit_versions.contains(&row.version) => row.version,
        Some(_) => return Verdict::Conflict(Reason::Written),
        _ if planned.min_version < table.expiry_lsn => return Verdict::Conflict(Reason::Expired),
        None => 0,
    };
    if planned.later_writes.needs_comparison() {
        let committed_values = committed_row.map(|row| table.list_old_values(row));
        if !has_all_values(row, committed_values.as_deref()) {
            return Verdict::Conflict(Reason::Written);
        }
    }
    Verdict::Revert {
        version,
        had_row: old_values.is_some(),
        takes_unique_value: false,
    }
}

/// Returns those of `values` that `index` has, unless one of them is null.
fn select_values<'a>(
    index: &IndexDescription,
    values: Option<&Values<'a>>,
) -> Option<Vec<(&'a str, ColumnValue<'a>)>> {
    let find_value = |name: &String| values?.iter().find(|value| value.0 == name).copied();
    index.columns.iter().map(find_value).collect()
}

fn hash_values(index: &IndexDescription, values: &[ColumnValue<'_>]) -> u128 {
    let mut hasher = Xxh3::new();
    for value in values.iter().chain([&index.name.as_str().into()]) {
        value.with_text(|text| {
            hasher.update(&text.len().to_le_bytes());
            hasher.update(text);
        });
    }
    hasher.digest128()
}

/// A row gets a unique value back only if the row that has it now is reverted too.
fn resolve_claims(
    table: &TablePlan,
    verdicts: &mut [Verdict],
    mut claims: BTreeMap<Vec<u8>, Vec<usize>>,
) {
    let keys = Vec::from_iter(table.rows.keys().map(|key| &**key));
    let is_reverted = |key: &[u8]| {
        (keys.binary_search(&key)).is_ok_and(|it| matches!(verdicts[it], Verdict::Revert { .. }))
    };
    let lasting_claims = claims.extract_if(.., |owner, _| !is_reverted(owner));
    let mut refused = Vec::from_iter(lasting_claims.flat_map(|(_, claimants)| claimants));
    while let Some(position) = refused.pop() {
        verdicts[position] = Verdict::Conflict(Reason::Duplicate);
        refused.extend(claims.remove(keys[position]).unwrap_or_default());
    }
    for position in claims.into_values().flatten() {
        if let Verdict::Revert {
            takes_unique_value, ..
        } = &mut verdicts[position]
        {
            *takes_unique_value = true;
        }
    }
}
