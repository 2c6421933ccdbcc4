//! Compares the reply to a read with the model's current state.

use std::collections::{BTreeSet, HashMap};
use std::ops::Bound::{Excluded, Included, Unbounded};

use anyhow::{Context, Result, bail, ensure};

use super::command::{Query, Scan};
use super::finds::Cursors;
use super::model::{Datum, Key, Model, Row, Table};
use crate::resp::{Value, parse_number};

/// Compares replies and remembers the versions in them, which all later replies must agree with.
#[derive(Default)]
pub struct Comparator {
    /// The LSNs of the commits applied so far, ascending.
    pub commit_lsns: Vec<u64>,
    /// For each version seen in a row of a chained commit, the LSN of that commit.
    version_owners: HashMap<u64, u64>,
    cursors: Cursors,
    pub row_count: u64,
    pub find_count: u64,
}

impl Comparator {
    pub fn compare_results<'a>(
        &mut self,
        model: &Model<'a>,
        queries: &[Query<'a>],
        results: &[Value],
    ) -> Result<()> {
        ensure!(
            queries.len() == results.len(),
            "expected {} results",
            queries.len()
        );
        for (index, (query, result)) in queries.iter().zip(results).enumerate() {
            self.compare_result(model, query, result)
                .with_context(|| format!("query {index}"))?;
        }
        Ok(())
    }

    fn compare_result<'a>(
        &mut self,
        model: &Model<'a>,
        query: &Query<'a>,
        result: &Value,
    ) -> Result<()> {
        let (Query::Get { table, .. } | Query::Scan { table, .. } | Query::Find { table, .. }) =
            query;
        let table = model
            .tables
            .get(table)
            .context("the table does not exist")?;
        let (upper_bound, mut columns) = (get_upper_bound(query), None);
        let (expected, actual) = match query {
            Query::Get { key, .. } => {
                let expected = Vec::from_iter(table.rows.get_key_value(&Key::new(key)));
                let actual = if *result == Value::Null {
                    &[]
                } else {
                    std::slice::from_ref(result)
                };
                (expected, actual)
            }
            Query::Find { find, .. } => {
                self.find_count += 1;
                let [cursor, page] = result.as_tuple()?;
                let rows =
                    (model.indexes).select_rows(table, find, self.cursors.find_start(find)?)?;
                let row_count =
                    self.cursors
                        .record_page(find, cursor, rows.iter().map(|row| &row.0))?;
                if find.limit.is_none() {
                    let count = page.as_integer()?;
                    ensure!(
                        count == row_count as u64,
                        "the count is {count}, expected {row_count}"
                    );
                    return Ok(());
                }
                columns = find.columns.as_deref();
                let rows = rows.into_iter().take(row_count);
                (
                    rows.map(|(_, key, row)| (key, row)).collect(),
                    page.as_array()?,
                )
            }
            Query::Scan { scan, .. } => (
                scan_table(table, scan, upper_bound.as_deref()),
                result.as_array()?,
            ),
        };
        for (index, (key, row)) in expected.iter().enumerate() {
            let comparison = match actual.get(index) {
                Some(actual) => self.compare_row(model, (table, columns), key.bytes, row, actual),
                None => Err(anyhow::anyhow!("the row is missing")),
            };
            comparison.with_context(|| {
                let key = key.bytes.escape_ascii();
                format!(
                    "row {index}, expected key \"{key}\" written at LSN {}",
                    row.commit_lsn
                )
            })?;
        }
        if let Some(extra) = actual.get(expected.len()) {
            let [key, version, _] = extra.as_tuple()?;
            bail!(
                "unexpected row \"{}\" with version {}",
                key.as_bytes()?.escape_ascii(),
                version.as_integer()?
            );
        }
        Ok(())
    }

    /// Expects only the `selected_columns`, if there are any.
    fn compare_row(
        &mut self,
        model: &Model,
        (table, selected_columns): (&Table, Option<&[&[u8]]>),
        key: &[u8],
        row: &Row,
        actual: &Value,
    ) -> Result<()> {
        self.row_count += 1;
        let [actual_key, version, columns] = actual.as_tuple()?;
        let (actual_key, version) = (actual_key.as_bytes()?, version.as_integer()?);
        ensure!(
            actual_key == key,
            "got key \"{}\" with version {version}",
            actual_key.escape_ascii()
        );
        self.compare_version(model, row, version)?;
        let mut remaining = row.values.clone();
        for (value, (name, _)) in remaining.iter_mut().zip(&table.columns) {
            value.take_if(|_| selected_columns.is_some_and(|names| !names.contains(name)));
        }
        for pair in columns.as_array()?.chunks(2) {
            let [name, text] = pair else {
                bail!("a column has no value")
            };
            let (name, text) = (name.as_bytes()?, text.as_bytes()?);
            let index = table.find_column(name);
            let name = name.escape_ascii();
            match index.and_then(|index| remaining.get_mut(index)?.take()) {
                None => bail!("column {name} is null or repeated"),
                Some(Datum::Bytes(bytes)) => ensure!(bytes == text, "column {name} differs"),
                Some(Datum::Integer(integer)) => {
                    let actual: i64 = parse_number(text)?;
                    ensure!(
                        integer == actual,
                        "column {name} is {actual}, expected {integer}"
                    );
                }
            }
        }
        ensure!(remaining.iter().all(Option::is_none), "a column is missing");
        Ok(())
    }

    /// A version is the LSN of one of its own commit's frames, and is the same in every reply.
    fn compare_version(&mut self, model: &Model, row: &Row, version: u64) -> Result<()> {
        let observed = row.observed_version.replace(version);
        if observed != 0 {
            ensure!(
                version == observed,
                "got version {version}, but another read got {observed}"
            );
        } else if version != row.commit_lsn {
            let owner = *self.version_owners.entry(version).or_insert(row.commit_lsn);
            let is_own_frame = model.chained_lsns.contains(&row.commit_lsn)
                && (1..row.commit_lsn).contains(&version)
                && owner == row.commit_lsn
                && self.commit_lsns.binary_search(&version).is_err();
            ensure!(
                is_own_frame,
                "got version {version}, which is not a frame of that commit"
            );
        }
        Ok(())
    }
}

/// Returns the exclusive upper bound that `PREFIX` and `BEFORE` imply together.
fn get_upper_bound(query: &Query) -> Option<Vec<u8>> {
    let Query::Scan { scan, .. } = query else {
        return None;
    };
    let last_index = scan.prefix.iter().rposition(|&byte| byte != 0xff);
    let prefix_end =
        last_index.map(|index| [&scan.prefix[..index], &[scan.prefix[index] + 1]].concat());
    prefix_end
        .into_iter()
        .chain(scan.before.map(<[u8]>::to_vec))
        .min()
}

fn scan_table<'t>(
    table: &'t Table<'t>,
    scan: &Scan<'t>,
    upper: Option<&'t [u8]>,
) -> Vec<(&'t Key<'t>, &'t Row<'t>)> {
    let lower = scan
        .prefix
        .max(scan.from)
        .max(scan.after.unwrap_or_default());
    if upper.is_some_and(|upper| upper <= lower) {
        return Vec::new();
    }
    let upper = upper.map_or(Unbounded, |upper| Excluded(Key::new(upper)));
    let rows = table.rows.range((Included(Key::new(lower)), upper));
    let rows = rows.filter(|(key, _)| Some(key.bytes) != scan.after);
    match scan.is_reverse {
        true => rows.rev().take(scan.limit).collect(),
        false => rows.take(scan.limit).collect(),
    }
}

/// Compares the tables of a `TABLE.LIST` reply, except those for which `is_ignored` holds.
pub fn compare_tables(
    model: &Model,
    tables: &[Value],
    is_ignored: impl Fn(&[u8]) -> bool,
) -> Result<()> {
    let mut actual = BTreeSet::new();
    for table in tables {
        let [name, columns] = table.as_tuple()?;
        for [column, column_type] in columns.as_array()?.as_chunks().0 {
            actual.insert([
                name.as_bytes()?,
                column.as_bytes()?,
                column_type.as_bytes()?,
            ]);
        }
    }
    let mut expected = BTreeSet::new();
    for (&name, table) in &model.tables {
        expected.extend(
            table
                .columns
                .iter()
                .map(|&(column, column_type)| [name, column, column_type]),
        );
    }
    match actual
        .symmetric_difference(&expected)
        .find(|[name, ..]| !is_ignored(name))
    {
        Some(column) => bail!(
            "only one side has column \"{}\"",
            column.join(&b' ').escape_ascii()
        ),
        None => Ok(()),
    }
}
