//! Accepts connections and hands them to the I/O threads.

use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use rustix::net::sockopt;
use tokio::net::{TcpListener, TcpSocket, TcpStream, lookup_host};

use crate::ServerError;
use crate::connection::serve_connection;
use crate::context::ServerContext;
use crate::io_threads::IoThreads;
use crate::security::Security;

/// Lets thousands of clients reconnect at once after a restart.
const LISTEN_BACKLOG: u32 = 4096;
/// A client whose machine has vanished loses its slot after one minute.
const KEEPALIVE_IDLE_TIME: Duration = Duration::from_secs(30);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);
const KEEPALIVE_PROBE_COUNT: u32 = 6;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// The sockets of all addresses of one name. They share a port.
pub struct Listener {
    sockets: Vec<TcpListener>,
    /// The address of the first socket.
    pub address: SocketAddr,
}

impl Listener {
    /// Listens on the addresses of `name` that this machine has, if `security` allows all of them.
    pub async fn bind(name: &str, security: &Security) -> Result<Self, ServerError> {
        let describe = |cause| ServerError::Listen {
            address: name.to_owned(),
            cause,
        };
        let mut sockets = Vec::new();
        let mut bound_addresses: Vec<SocketAddr> = Vec::new();
        let mut last_error = io::ErrorKind::AddrNotAvailable.into();
        for mut address in lookup_host(name).await.map_err(describe)? {
            address.set_port(bound_addresses.first().unwrap_or(&address).port());
            if bound_addresses.contains(&address) {
                continue;
            }
            security.check_listen_address(address)?;
            match open_listener(address) {
                Ok(socket) => {
                    bound_addresses.push(socket.local_addr()?);
                    sockets.push(socket);
                }
                Err(error) if error.kind() == io::ErrorKind::AddrInUse => {
                    return Err(describe(error));
                }
                Err(error) => last_error = error,
            }
        }
        let address = *bound_addresses
            .first()
            .ok_or_else(|| describe(last_error))?;
        Ok(Self { sockets, address })
    }

    /// Waits for the next connection. Errors, such as a lack of descriptors, are temporary.
    pub async fn accept_socket(&mut self) -> (TcpStream, SocketAddr) {
        loop {
            // A busy socket must not starve the others.
            self.sockets.rotate_left(1);
            let accept = poll_fn(|context| {
                let mut polls = self
                    .sockets
                    .iter()
                    .map(|socket| socket.poll_accept(context));
                polls.find(Poll::is_ready).unwrap_or(Poll::Pending)
            });
            match accept.await {
                Ok(connection) => return connection,
                Err(error) => tracing::warn!(%error, "cannot accept a connection"),
            }
            tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
        }
    }
}

fn open_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() {
        TcpSocket::new_v4()
    } else {
        TcpSocket::new_v6()
    }?;
    socket.set_reuseaddr(true)?;
    // Accepted sockets inherit these options.
    socket.set_keepalive(true)?;
    sockopt::set_tcp_keepidle(&socket, KEEPALIVE_IDLE_TIME)?;
    sockopt::set_tcp_keepintvl(&socket, KEEPALIVE_INTERVAL)?;
    sockopt::set_tcp_keepcnt(&socket, KEEPALIVE_PROBE_COUNT)?;
    socket.set_nodelay(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

/// Returns only if the I/O threads cannot be started.
pub async fn accept_connections(mut listener: Listener, context: &Arc<ServerContext>) -> io::Error {
    let blocking_thread_count = context.limits.descriptors.blocking_thread_count;
    let threads =
        match IoThreads::start(context.options.get_io_thread_count(), blocking_thread_count) {
            Ok(threads) => threads,
            Err(error) => return error,
        };
    loop {
        let (socket, address) = listener.accept_socket().await;
        let socket = socket.into_std();
        let Some(slot) = context.clients.admit_connection(address).await else {
            continue;
        };
        let (client, context) = (slot.client.clone(), context.clone());
        if context.get_security().has_passwords() {
            client
                .share
                .store(Some(context.fair_shares.unauthenticated.clone()));
        }
        let connection = async move {
            let serve =
                async { serve_connection(TcpStream::from_std(socket?)?, slot, &context).await };
            if let Err(error) = serve.await {
                tracing::debug!(%error, "connection failed");
            }
        };
        threads.spawn_connection(&client, Box::pin(connection));
    }
}
