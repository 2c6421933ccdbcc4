//! A client that creates, alters, expires and drops tables, and reuses their names.

use std::time::Duration;

use rand::Rng;

use super::client::{Client, Commit, Target};
use super::imports::{Import, add_random_rows};
use super::random_requests::{COLUMNS, add_operations, add_queries, choose_item};
use crate::resp::{Request, get_reported_lsn};

pub fn run_schema_changer(mut client: Client) {
    let mut table_index = 0;
    let mut stale_import = None;
    while client
        .recorder
        .sleep_while_running(Duration::from_millis(200))
    {
        let table = format!("scratch_{table_index}");
        if run_table_life_cycle(&mut client, &table, &mut stale_import).is_none() {
            table_index += 1;
        }
    }
}

/// Returns `None` if the first attempt got no LSN. It may then take effect at any later time, which
/// is harmless only as long as the table is not dropped.
fn define_columns(client: &mut Client, words: &str) -> Option<u64> {
    let request = Request::new(words);
    let lsn = get_reported_lsn(&client.execute_request(&request));
    client.execute_with_retries(&request);
    lsn
}

/// Returns `None` if `table` was not dropped. `stale_import` has rows for its previous incarnation.
fn run_table_life_cycle(
    client: &mut Client,
    table: &str,
    stale_import: &mut Option<Import>,
) -> Option<()> {
    let key_prefix = choose_item(&mut client.random, &["", " KEYPREFIX 1", " KEYPREFIX 3"]);
    let lsn = define_columns(
        client,
        &format!("TABLE.CREATE {table} {COLUMNS}{key_prefix}"),
    )?;
    if let Some(import) = stale_import.take() {
        import.publish(client);
    }
    write_and_read(client, table, lsn);

    let lsn = define_columns(client, &format!("TABLE.ADDCOLUMN {table} added INT"))?;
    let commit = client.build_commit(|request, _| {
        request.add_words(&format!("INCR {table} a added 7"));
    });
    client.execute_commit(&commit);
    let mut import = Import::begin(client)?;
    import.send_part(client, |request, random| {
        add_random_rows(request, random, &[table])
    });
    if client.random.random_bool(0.5) {
        import.publish(client);
    }
    *stale_import = Some(import);
    write_and_read(client, table, lsn);

    let lsn = execute_with_id(client, "TABLE.EXPIRE", &format!("{table} BEFORE {lsn}"))?;
    write_and_read(client, table, lsn);

    change_columns(client, table)?;
    let lsn = execute_with_id(client, "TABLE.DROP", table)?;
    write_and_read(client, table, lsn);
    Some(())
}

fn execute_with_id(client: &mut Client, name: &str, words: &str) -> Option<u64> {
    let id = client.generate_name();
    let request = Request::new(name).add_bytes(&id).add_words(words).encode();
    client.execute_commit(&Commit { id, request })
}

/// Renames and drops columns of `table`, and then resends a commit that names them.
fn change_columns(client: &mut Client, table: &str) -> Option<()> {
    let commit = client.build_commit(|request, _| {
        request.add_words(&format!(
            "FILL {table} a 2 label filled blob filled INCR {table} a added 1 RETURN {table} a 1 added"
        ));
    });
    client.execute_commit(&commit)?;
    execute_with_id(client, "TABLE.RENAMECOLUMN", &format!("{table} label note"))?;
    let operations =
        format!("FILL {table} 0 1 note renamed INCR {table} a added 1 RETURN {table} 0 1 note");
    execute_with_id(client, "COMMIT", &operations)?;
    let lsn = execute_with_id(client, "TABLE.DROPCOLUMN", &format!("{table} blob"))?;
    client.execute_pipeline(&[commit.request]);
    read_table(client, table, lsn, false);
    Some(())
}

/// Writes `table`, and reads it and the table list on a random node at `min_lsn` or later.
fn write_and_read(client: &mut Client, table: &str, min_lsn: u64) {
    let build_commit =
        |_| client.build_commit(|request, random| add_operations(request, random, &[table]));
    let commits: Vec<_> = (0..20).map(build_commit).collect();
    client.execute_commits(&commits);
    read_table(client, table, min_lsn, true);
}

fn read_table(client: &mut Client, table: &str, min_lsn: u64, has_random_queries: bool) {
    let mut read = Request::new(&format!(
        "READ MINLSN {min_lsn} TIMEOUT 100 SCAN {table} LIMIT 1000"
    ));
    if has_random_queries {
        add_queries(&mut read, &mut client.random, &[table]);
    }
    let node = client
        .random
        .random_range(0..client.recorder.addresses.len());
    let mut reader = client.recorder.create_client(Target::Node(node));
    reader.execute_pipeline(&[Request::new("TABLE.LIST").encode(), read.encode()]);
}
