//! Commits without `AFTER`, which release 0.1.0 rejects, so that one generator measures every
//! release. They are resent only within the client's retry timeout, long before an id expires.

use waybill_client::{Client, Command, Import, Lsn, Result};

/// Commits the operations that `add_operations` appends, under a random id.
pub(crate) async fn commit_operations(
    client: &Client,
    add_operations: impl FnOnce(&mut Command),
) -> Result<Lsn> {
    let mut command = Command::new("COMMIT");
    add_operations(command.add(format!("{:032x}", rand::random::<u128>())));
    let lsn: Lsn = client.execute_on_primary(&command).await?.into_u64()?;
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
