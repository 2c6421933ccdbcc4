//! A node behind a loopback listener that answers `REPLICATE`.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;
use tokio::task::JoinHandle;
use waybill_replication::{Node, NodeOptions, initialize_node};
use waybill_vfs::SharedFileSystem;

use crate::support::{CREATE_TABLE, format_put, get_digest, submit_command};

pub struct Server {
    pub node: Arc<Node>,
    pub address: String,
    listener_task: JoinHandle<()>,
}

impl Server {
    /// Starts a follower, or initializes a primary with one table.
    pub async fn start(file_system: SharedFileSystem, mut options: NodeOptions) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        options.advertise_address.clone_from(&address);
        let is_primary = options.follow.is_none();
        if is_primary {
            initialize_node(&file_system, &options.data_directory).unwrap();
        }
        let node = Node::start(file_system, options).unwrap();
        let listener_task = tokio::spawn(accept_peers(listener, node.clone()));
        let server = Self {
            node,
            address,
            listener_task,
        };
        if is_primary {
            wait_until(|| server.node.get_writable().is_ok()).await;
            server.execute_command(CREATE_TABLE).await;
        }
        server
    }

    pub async fn execute_command(&self, command: &str) {
        let database = self.node.get_writable().unwrap();
        submit_command(&database, command).await.remove(0).unwrap();
    }

    pub async fn commit_rows(&self, key_prefix: &str, row_count: usize, value_length: usize) {
        for row_index in 0..row_count {
            let put = format_put(&format!("{key_prefix}/{row_index}"), value_length);
            self.execute_command(&format!("COMMIT - {put}")).await;
        }
    }

    /// The primary's LSN is read at each poll, because its changes of the membership advance it.
    pub async fn wait_for_convergence(&self, primary: &Self) {
        let expected_database = primary.node.get_readable().unwrap();
        wait_until(|| {
            let lsn = expected_database.get_view().get_lsn();
            let database = self.node.get_readable().ok();
            let Some(database) = database.filter(|it| it.get_view().get_lsn() == lsn) else {
                return false;
            };
            let (actual, expected) = (get_digest(&database), get_digest(&expected_database));
            assert!(
                actual.0 != expected.0 || actual == expected,
                "{actual:?} != {expected:?}"
            );
            actual == expected
        })
        .await;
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

pub async fn wait_until(condition: impl Fn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !condition() {
        assert!(
            Instant::now() < deadline,
            "the condition does not hold after 60 s"
        );
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}
