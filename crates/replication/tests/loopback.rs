//! Runs nodes with their threads, on real files and loopback sockets.

mod support;

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use support::{CREATE_TABLE, create_options, format_put, get_digest, submit_command};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;
use tokio::task::JoinHandle;
use waybill_faultfs::{Fault, FaultFileSystem, Operation};
use waybill_replication::{Node, NodeError, State, initialize_node};
use waybill_vfs::{OsFileSystem, SharedFileSystem};

/// A node behind a listener that answers `REPLICATE`.
struct Server {
    node: Arc<Node>,
    address: String,
    listener_task: JoinHandle<()>,
}

impl Server {
    async fn start(
        file_system: SharedFileSystem,
        directory: &Path,
        upstream: Option<&Self>,
    ) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let mut options = create_options(&address, upstream.map(|upstream| &*upstream.address));
        options.data_directory = directory.to_owned();
        if upstream.is_none() {
            initialize_node(&file_system, directory, &options.database).unwrap();
        }
        let node = Node::start(file_system, options).unwrap();
        let listener_task = tokio::spawn(accept_peers(listener, node.clone()));
        Self {
            node,
            address,
            listener_task,
        }
    }

    async fn start_primary(file_system: SharedFileSystem, directory: &Path) -> Self {
        let primary = Self::start(file_system, directory, None).await;
        wait_until(|| primary.node.get_writable().is_ok()).await;
        primary.execute_command(CREATE_TABLE).await;
        primary
    }

    async fn execute_command(&self, command: &str) {
        let database = self.node.get_writable().unwrap();
        submit_command(&database, command).await.remove(0).unwrap();
    }

    async fn commit_rows(&self, key_prefix: &str, row_count: usize, value_length: usize) {
        for row_index in 0..row_count {
            let put = format_put(&format!("{key_prefix}/{row_index}"), value_length);
            self.execute_command(&format!("COMMIT - {put}")).await;
        }
    }

    async fn wait_for_convergence(&self, primary: &Self) {
        let expected = get_digest(&primary.node.get_readable().unwrap());
        wait_until(|| {
            self.node
                .get_readable()
                .is_ok_and(|database| database.get_view().get_lsn() == expected.0)
        })
        .await;
        assert_eq!(get_digest(&self.node.get_readable().unwrap()), expected);
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.listener_task.abort();
        self.node.shutdown();
    }
}

async fn accept_peers(listener: TcpListener, node: Arc<Node>) {
    loop {
        let (mut stream, _) = listener.accept().await.unwrap();
        stream.set_nodelay(true).unwrap();
        let mut command = [0; 19];
        if stream.read_exact(&mut command).await.is_ok()
            && stream.write_all(b"+OK\r\n").await.is_ok()
        {
            assert_eq!(&command, b"*1\r\n$9\r\nREPLICATE\r\n");
            node.serve_peer(Box::new(stream));
        }
    }
}

async fn wait_until(condition: impl Fn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !condition() {
        assert!(
            Instant::now() < deadline,
            "the condition does not hold after 60 s"
        );
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

#[tokio::test]
async fn cascade_streams_survives_relay_loss_and_reseeds() {
    let root = tempfile::tempdir().unwrap();
    let file_system: SharedFileSystem = Arc::new(OsFileSystem);
    let primary = Server::start_primary(file_system.clone(), &root.path().join("primary")).await;
    let start_follower = async |name: &str, upstream| {
        Server::start(file_system.clone(), &root.path().join(name), Some(upstream)).await
    };
    let relay = start_follower("relay", &primary).await;
    let leaf = Server::start(file_system.clone(), &root.path().join("leaf"), Some(&relay)).await;
    primary.commit_rows("first", 20, 100).await;
    leaf.wait_for_convergence(&primary).await;
    assert_eq!(leaf.node.get_status().primary_address, primary.address);

    drop(relay);
    primary.commit_rows("second", 100, 60_000).await;
    leaf.wait_for_convergence(&primary).await;
    assert_eq!(
        leaf.node.get_status().upstream_address.as_ref(),
        Some(&primary.address)
    );

    let database = primary.node.get_writable().unwrap();
    database.request_checkpoint().await.unwrap();
    wait_until(|| database.get_log().get_start_position().lsn > 50).await;
    let relay = start_follower("relay", &primary).await;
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
    let directory = Path::new("/data");
    let primary = Server::start_primary(FaultFileSystem::with_seed(1).to_shared(), directory).await;
    let disk = FaultFileSystem::with_seed(2);
    let follower = Server::start(disk.to_shared(), directory, Some(&primary)).await;
    follower.wait_for_convergence(&primary).await;

    disk.inject_fault(Fault::new(Operation::SyncFile, "witness"));
    primary.commit_rows("unsynced", 1, 10).await;
    let error = follower.node.wait_for_failure().await;
    assert!(
        matches!(error, NodeError::Storage(_)) && !error.is_corruption(),
        "{error}"
    );
}
