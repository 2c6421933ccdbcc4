//! Runs nodes with their threads, on real files and loopback sockets.

mod server;
#[path = "../support/mod.rs"]
mod support;

use std::sync::Arc;

use server::{Server, wait_until};
use support::create_options;
use tempfile::TempDir;
use waybill_faultfs::{Fault, FaultFileSystem, Operation};
use waybill_replication::{NodeError, State};
use waybill_vfs::OsFileSystem;

async fn start_server(root: &TempDir, name: &str, upstream: Option<&Server>) -> Server {
    let mut options = create_options("", upstream.map(|upstream| &*upstream.address));
    options.data_directory = root.path().join(name);
    Server::start(Arc::new(OsFileSystem), options).await
}

#[tokio::test]
async fn cascade_streams_survives_relay_loss_and_reseeds() {
    let root = tempfile::tempdir().unwrap();
    let primary = start_server(&root, "primary", None).await;
    let relay = start_server(&root, "relay", Some(&primary)).await;
    let leaf = start_server(&root, "leaf", Some(&relay)).await;
    primary.commit_rows("first", 20, 100).await;
    leaf.wait_for_convergence(&primary).await;
    assert_eq!(leaf.node.get_status().primary_address, primary.address);

    drop(relay);
    let relay_lsn_limit = primary.node.get_status().quorum_lsn;
    primary.commit_rows("second", 100, 60_000).await;
    leaf.wait_for_convergence(&primary).await;
    assert_eq!(
        leaf.node.get_status().upstream_address.as_ref(),
        Some(&primary.address)
    );

    let database = primary.node.get_writable().unwrap();
    database.request_checkpoint().await.unwrap();
    wait_until(|| database.get_log().get_start_position().lsn > relay_lsn_limit).await;
    let relay = start_server(&root, "relay", Some(&primary)).await;
    primary.commit_rows("third", 100, 100).await;
    relay.wait_for_convergence(&primary).await;
    let status = relay.node.get_status();
    assert_eq!(
        (status.state, status.reseed_count, status.last_error),
        (State::Serving, 1, None)
    );
}

#[tokio::test]
async fn log_sync_error_fails_follower() {
    let primary = Server::start(
        FaultFileSystem::with_seed(1).to_shared(),
        create_options("", None),
    )
    .await;
    let disk = FaultFileSystem::with_seed(2);
    let follower =
        Server::start(disk.to_shared(), create_options("", Some(&primary.address))).await;
    follower.wait_for_convergence(&primary).await;

    disk.inject_fault(Fault::new(Operation::SyncFile, "witness"));
    primary.commit_rows("unsynced", 1, 10).await;
    let error = follower.node.wait_for_failure().await;
    assert!(
        matches!(error, NodeError::Storage(_)) && !error.is_corruption(),
        "{error}"
    );
}
