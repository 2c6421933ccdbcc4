//! Commits without `AFTER`, which release 0.1.0 rejects, so that one generator measures every
//! release. They are resent only within the client's retry timeout, long before an id expires.

use waybill_client::{Client, ColumnType, Command, Import, Lsn, Result};

/// Commits the operations that `add_operations` appends, under a random id.
pub(crate) async fn commit_operations(
    client: &Client,
    add_operations: impl FnOnce(&mut Command),
) -> Result<Lsn> {
    let mut command = Command::new("COMMIT");
    add_operations(command.add(format!("{:032x}", rand::random::<u128>())));
    execute_write(client, &command).await
}

/// Succeeds if the table exists with these columns. [`Client::create_table`] would send `AFTER`.
pub(crate) async fn create_table(
    client: &Client,
    table: &str,
    columns: &[(&str, ColumnType)],
) -> Result<Lsn> {
    let mut command = Command::new("TABLE.CREATE");
    command.add(table);
    for (name, column_type) in columns {
        command.add(name).add(column_type.as_str());
    }
    execute_write(client, &command).await
}

async fn execute_write(client: &Client, command: &Command) -> Result<Lsn> {
    let lsn: Lsn = client.execute_on_primary(command).await?.into_u64()?;
    client.observe_lsn(lsn);
    Ok(lsn)
}

pub(crate) async fn commit_import(client: &Client, mut import: Import) -> Result<Lsn> {
    import.flush().await?;
    commit_operations(client, |command| {
        command
            .add("IMPORT")
            .add(import.get_id())
            .add_integer(import.get_part_count());
    })
    .await
}
