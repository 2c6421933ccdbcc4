//! Finds the keys at which nodes differ, by dividing each table at keys that the nodes sample.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::{join_all, try_join_all};
use waybill_client::{Command, Connection, Connector, ErrorCode};

use crate::digests::open_snapshots;

/// A snapshot closes after `--snapshot-timeout` without a request, also while another node still hashes.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);

/// The keys from the first one on and before the second, which is empty if it is unbounded.
type KeyRange = (Vec<u8>, Vec<u8>);

struct Snapshot {
    connection: Connection,
    id: String,
}

/// Returns one line for each table whose rows differ between the nodes at `addresses`.
pub async fn describe_differences(
    addresses: &[String],
    connector: &Connector,
    timeout: Duration,
) -> Result<Vec<String>> {
    let opened = open_snapshots(addresses, connector, timeout).await?;
    let connect = async || {
        let snapshots = addresses
            .iter()
            .zip(&opened.values)
            .map(async |(address, id)| {
                let (connection, id) = (
                    Connection::connect_with(address, connector).await?,
                    id.clone(),
                );
                anyhow::Ok(Snapshot { connection, id })
            });
        try_join_all(snapshots).await
    };
    let (snapshots, renewals) = (connect().await?, connect().await?);
    let result = tokio::select! {
        result = compare_tables(&snapshots, opened.lsn) => result,
        never = renew_snapshots(&renewals) => match never {},
    };
    for Snapshot { connection, id } in &renewals {
        // After a failure, the node's timeout closes it.
        let _ = connection
            .execute(&[b"SNAPSHOT.CLOSE", id.as_bytes()])
            .await;
    }
    result
}

async fn renew_snapshots(snapshots: &[Snapshot]) -> Infallible {
    loop {
        tokio::time::sleep(RENEWAL_INTERVAL).await;
        // The node renews the snapshot before it finds that the table does not exist.
        let requests = snapshots.iter().map(async |Snapshot { connection, id }| {
            connection
                .execute(&[b"READ", b"SNAPSHOT", id.as_bytes(), b"GET", b"-", b"-"])
                .await
        });
        join_all(requests).await;
    }
}

async fn compare_tables(snapshots: &[Snapshot], lsn: u64) -> Result<Vec<String>> {
    let mut tables = BTreeSet::new();
    for snapshot in snapshots {
        let [_, list] = snapshot
            .connection
            .execute(&[b"TABLE.LIST"])
            .await?
            .into_tuple()?;
        for table in list.into_array()? {
            let name = table.into_array()?.into_iter().next();
            tables.extend(name.map(|name| name.into_string()).transpose()?);
        }
    }
    let mut lines = Vec::new();
    for table in tables {
        let whole_range = KeyRange::default();
        let Some(keys) = compare_range(snapshots, &table, &whole_range).await? else {
            continue;
        };
        let first_key = find_differing_key(snapshots, &table, keys.clone(), false).await?;
        let last_key = find_differing_key(snapshots, &table, keys, true).await?;
        lines.push(format!(
            "table {table} differs from key \"{}\" through key \"{}\" at LSN {lsn}",
            first_key.escape_ascii(),
            last_key.escape_ascii()
        ));
    }
    Ok(lines)
}

/// Returns the first or the last key that differs in a table with the sampled `keys`.
async fn find_differing_key(
    snapshots: &[Snapshot],
    table: &str,
    mut keys: BTreeSet<Vec<u8>>,
    is_last: bool,
) -> Result<Vec<u8>> {
    let mut range = KeyRange::default();
    // A node samples all rows of a small range, so one key means that no node has another.
    while keys.len() > 1 {
        let starts = [range.0].into_iter().chain(keys.iter().skip(1).cloned());
        let ends = keys.iter().skip(1).cloned().chain([range.1]);
        let mut parts = Vec::from_iter(starts.zip(ends));
        if !is_last {
            parts.reverse();
        }
        (range, keys) = loop {
            let part = parts
                .pop()
                .ok_or_else(|| anyhow::anyhow!("a snapshot of {table} has changed"))?;
            if let Some(keys) = compare_range(snapshots, table, &part).await? {
                break (part, keys);
            }
        };
    }
    Ok(keys.pop_first().unwrap_or_default())
}

/// Returns the keys that the nodes sample in `range`, if its rows differ. A missing table has no rows.
async fn compare_range(
    snapshots: &[Snapshot],
    table: &str,
    (from, before): &KeyRange,
) -> Result<Option<BTreeSet<Vec<u8>>>> {
    let requests = snapshots.iter().map(async |snapshot| {
        let mut command = Command::new("DB.DIGESTRANGE");
        command.add(&snapshot.id).add(table).add(from).add(before);
        let [hash, _, keys] = match snapshot.connection.execute_command(&command).await {
            Err(error) if is_missing_table(&error) => return Ok((0, Vec::new())),
            result => result?.into_tuple()?,
        };
        anyhow::Ok((
            u128::from_str_radix(&hash.into_string()?, 16)?,
            keys.into_array()?,
        ))
    });
    let replies = try_join_all(requests).await?;
    if replies.iter().all(|(hash, _)| *hash == replies[0].0) {
        return Ok(None);
    }
    let keys = replies.into_iter().flat_map(|(_, keys)| keys);
    Ok(Some(
        keys.map(|key| Ok(key.into_bytes()?.into()))
            .collect::<Result<_>>()?,
    ))
}

fn is_missing_table(error: &waybill_client::Error) -> bool {
    error.get_code() == Some(ErrorCode::Invalid)
        && !error.to_string().contains("is not open on this node")
}
