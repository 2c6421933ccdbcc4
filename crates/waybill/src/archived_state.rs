//! Serves some rows of a backup, as they were at one commit, from a temporary node.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use tempfile::TempDir;
use tokio::process::Child;
use waybill_backup::{Repository, RestoreTarget, RowSelection, restore_rows};
use waybill_client::{Client, Connector, Lsn, Password};
use waybill_vfs::{OsFileSystem, SharedFileSystem};

use crate::repository_options::{MEMORY_LIMIT_BYTES, get_replay_options};
use crate::supervisor::NodeCommand;

/// Dropping it kills the node, and removes its files.
pub struct ArchivedState {
    pub client: Client,
    pub commit_lsn: Lsn,
    _node: Child,
    _directory: TempDir,
}

impl ArchivedState {
    pub async fn open(
        repository: &Repository,
        target: RestoreTarget,
        selection: &RowSelection<'_>,
        spool_directory: &Path,
    ) -> Result<Self> {
        let mut builder = tempfile::Builder::new();
        builder.permissions(std::os::unix::fs::PermissionsExt::from_mode(0o700));
        let directory = (builder
            .prefix("waybill-export-")
            .tempdir_in(spool_directory))
        .with_context(|| format!("cannot write to {}", spool_directory.display()))?;
        let data_directory: PathBuf = directory.path().join("node");
        let file_system: SharedFileSystem = Arc::new(OsFileSystem);
        let options = get_replay_options();
        let restore = restore_rows(
            repository,
            target,
            selection,
            &file_system,
            &data_directory,
            options,
        );
        let commit_lsn = restore.await?;

        // Other users of this machine can connect to the node.
        let password = format!("{:032x}", rand::random::<u128>());
        let password_file = directory.path().join("password");
        std::fs::write(&password_file, &password)?;
        let command = NodeCommand {
            name: "the temporary node".to_owned(),
            data_directory,
            listen_address: "127.0.0.1:0".to_owned(),
            arguments: vec![
                format!("--memory-limit={MEMORY_LIMIT_BYTES}B").into(),
                "--admin-password-file".into(),
                password_file.into(),
            ],
            inherits_settings: false,
            seed_address: Arc::default(),
        };
        let mut node = command.spawn_process()?;
        let address = command.wait_until_listening(&mut node).await?;
        let connector = Connector::default().with_password(Password::new(password));
        Ok(Self {
            client: Client::connect_with([address], &connector).await?,
            commit_lsn,
            _node: node,
            _directory: directory,
        })
    }
}
