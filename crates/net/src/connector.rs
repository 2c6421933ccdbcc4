//! The client's side of a connection: name resolution, TCP, then TLS, then `AUTH`.

use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use rustls::pki_types::ServerName;
use rustls::{ClientConfig, ClientConnection};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsConnector;
use waybill_protocol::encode_request;

use crate::resolver::Resolver;
use crate::tls::{add_receive_buffer, load_client_config};
use crate::{
    LoadError, Password, Stream, WatchedFile, create_closed_error, create_timeout_error, get_host,
};

const MAX_STATUS_BYTES: usize = 512;
/// An address of a name gets this long before the next one is tried beside it, as in RFC 8305.
const ADDRESS_ATTEMPT_DELAY: Duration = Duration::from_millis(50);

/// How to connect to a node. The default is plain TCP without a password. Clones share the
/// addresses that names have resolved to.
#[derive(Clone, Debug, Default)]
pub struct Connector {
    credentials: Arc<RwLock<Credentials>>,
    resolver: Arc<Resolver>,
}

#[derive(Clone, Debug, Default)]
struct Credentials {
    password: Option<Password>,
    tls: Option<Arc<ClientConfig>>,
    allows_clear_text: bool,
    password_file: Option<WatchedFile>,
    ca_file: Option<WatchedFile>,
}

impl Credentials {
    /// An invalid file, such as one that is being written, leaves the previous contents in use.
    fn reload_files(&mut self) {
        if let Some(path) = self
            .password_file
            .as_mut()
            .and_then(WatchedFile::take_change)
            && let Ok(passwords) = Password::load_all(Some(path), "")
        {
            self.password = passwords.into_iter().next();
        }
        if let Some(path) = self.ca_file.as_mut().and_then(WatchedFile::take_change)
            && let Ok(config) = load_client_config(path)
        {
            self.tls = Some(config);
        }
    }

    fn is_limited_to_loopback(&self) -> bool {
        self.password.is_some() && self.tls.is_none() && !self.allows_clear_text
    }
}

/// The reply of a node that did not answer `+OK`, without its type byte, or `NOAUTH` for a password
/// that the [`Connector`] has not sent. It is the inner error of an [`io::Error`].
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Refusal(pub String);

impl Connector {
    /// Sends `password` at the start of every connection. Without TLS, only loopback addresses are
    /// then connected to, unless [`Self::with_insecure_no_tls`] allows others.
    pub fn with_password(self, password: Password) -> Self {
        self.with_change(|credentials| credentials.password = Some(password))
    }

    /// Requires TLS. A node's certificate must chain to one in the PEM file `ca_file`, and must
    /// name the host of the node's address.
    pub fn with_tls(self, ca_file: impl AsRef<Path>) -> Result<Self, LoadError> {
        let config = load_client_config(ca_file.as_ref())?;
        Ok(self.with_change(|credentials| credentials.tls = Some(config)))
    }

    /// If `is_allowed`, sends the password without TLS also to other machines.
    pub fn with_insecure_no_tls(self, is_allowed: bool) -> Self {
        self.with_change(|credentials| credentials.allows_clear_text = is_allowed)
    }

    /// Before each connection, reads the first password of `password_file` and the certificates of
    /// `ca_file` again if they have changed.
    pub fn with_watched_files(self, password_file: Option<&Path>, ca_file: Option<&Path>) -> Self {
        self.with_change(|credentials| {
            credentials.password_file = password_file.map(WatchedFile::new);
            credentials.ca_file = ca_file.map(WatchedFile::new);
        })
    }

    /// Leaves the earlier clones unchanged.
    fn with_change(mut self, change: impl FnOnce(&mut Credentials)) -> Self {
        let mut credentials = self.get_credentials();
        change(&mut credentials);
        self.credentials = Arc::new(RwLock::new(credentials));
        self
    }

    /// Gives this connector and its clones the password and the trusted certificates of `other`.
    pub fn replace_credentials(&self, other: &Self) {
        *self.credentials.write() = other.get_credentials();
    }

    fn get_credentials(&self) -> Credentials {
        self.credentials.read().clone()
    }

    /// Opens a connection to `address`, given as `HOST:PORT`. The password is sent only after the
    /// certificate has been verified.
    pub async fn connect(&self, address: &str) -> io::Result<Box<dyn Stream>> {
        self.run_steps(address, &mut "").await
    }

    /// As [`Self::connect`], within `limit`. The error of a timeout names the unfinished step. A
    /// lookup continues after the timeout, and a later call uses its result.
    pub async fn connect_with_timeout(
        &self,
        address: &str,
        limit: Duration,
    ) -> io::Result<Box<dyn Stream>> {
        let mut step = "";
        let result = timeout(limit, self.run_steps(address, &mut step)).await;
        result.unwrap_or_else(|_| Err(create_timeout_error(step, limit)))
    }

    /// Returns the socket addresses of `address` to which the password may be sent. Only the first
    /// successful lookup of a name can be slow, so a call in advance keeps a silent name server from
    /// delaying a connection.
    pub async fn resolve(&self, address: &str) -> io::Result<Vec<SocketAddr>> {
        let mut socket_addresses = self.resolver.resolve(address).await?;
        if self.credentials.read().is_limited_to_loopback() {
            socket_addresses.retain(|address| address.ip().to_canonical().is_loopback());
            if socket_addresses.is_empty() {
                return Err(io::Error::other(Refusal(format!(
                    "NOAUTH refusing to send the password without TLS to {address}, which is not a \
                     loopback address; set --tls-ca or --insecure-no-tls (in Rust, with_tls or \
                     with_insecure_no_tls)"
                ))));
            }
        }
        Ok(socket_addresses)
    }

    async fn run_steps(&self, address: &str, step: &mut &str) -> io::Result<Box<dyn Stream>> {
        self.credentials.write().reload_files();
        *step = "name resolution";
        let socket_addresses = self.resolve(address).await?;
        *step = "the TCP handshake";
        let socket = connect_to_any(socket_addresses).await?;
        socket.set_nodelay(true)?;
        *step = "the TLS handshake";
        let mut stream: Box<dyn Stream> = match self.get_credentials().tls {
            None => Box::new(socket),
            Some(config) => {
                let handshake = TlsConnector::from(config)
                    .connect(parse_server_name(address)?, add_receive_buffer(socket));
                Box::new(handshake.await.map_err(explain_handshake_error)?)
            }
        };
        if let Some(request) = self.encode_auth_request() {
            *step = "authentication";
            request_status(&mut stream, &request).await?;
        }
        Ok(stream)
    }

    /// For a caller that does its own I/O: returns the TLS state of a new connection, if any.
    pub fn start_tls(&self, address: &str) -> io::Result<Option<ClientConnection>> {
        let start = |config| {
            ClientConnection::new(config, parse_server_name(address)?).map_err(io::Error::other)
        };
        self.get_credentials().tls.map(start).transpose()
    }

    /// For a caller that does its own I/O: returns the first request of a new connection, if any.
    pub fn encode_auth_request(&self) -> Option<Vec<u8>> {
        let password = self.get_credentials().password?;
        Some(encode_request(&[b"AUTH", password.expose_secret()]))
    }
}

/// Returns the first connection to one of `addresses` that succeeds, or the last error.
async fn connect_to_any(addresses: Vec<SocketAddr>) -> io::Result<TcpStream> {
    let mut addresses = addresses.into_iter();
    let mut attempts = JoinSet::new();
    loop {
        if let Some(address) = addresses.next() {
            attempts.spawn(TcpStream::connect(address));
        }
        let has_next_address = addresses.len() > 0;
        tokio::select! {
            Some(result) = attempts.join_next() => match result? {
                Err(_) if has_next_address || !attempts.is_empty() => {}
                result => return result,
            },
            () = sleep(ADDRESS_ATTEMPT_DELAY), if has_next_address => {}
        }
    }
}

/// Sends `request`, to which the node must send `+OK` and nothing else. Any other reply is a
/// [`Refusal`].
pub async fn request_status(stream: &mut dyn Stream, request: &[u8]) -> io::Result<()> {
    stream.write_all(request).await?;
    stream.flush().await?;
    let mut reply = Vec::with_capacity(MAX_STATUS_BYTES);
    while !reply.ends_with(b"\r\n") && reply.len() < MAX_STATUS_BYTES {
        if stream.read_buf(&mut reply).await? == 0 {
            return Err(create_closed_error());
        }
    }
    if reply == b"+OK\r\n" {
        return Ok(());
    }
    let text = String::from_utf8_lossy(reply[1..].trim_ascii_end());
    Err(io::Error::other(Refusal(
        text.replace(char::is_control, " "),
    )))
}

fn parse_server_name(address: &str) -> io::Result<ServerName<'static>> {
    ServerName::try_from(get_host(address).to_owned()).map_err(io::Error::other)
}

fn explain_handshake_error(error: io::Error) -> io::Error {
    let hint = match error.get_ref().and_then(|cause| cause.downcast_ref()) {
        Some(rustls::Error::InvalidMessage(_)) => "; the node may not have TLS enabled",
        // The verifier's error has no variant in `rustls`.
        Some(cause @ rustls::Error::InvalidCertificate(_))
            if cause.to_string().contains("CaUsedAsEndEntity") =>
        {
            "; the node's certificate needs basicConstraints=CA:FALSE"
        }
        _ => "",
    };
    io::Error::new(
        error.kind(),
        format!("the TLS handshake failed: {error}{hint}"),
    )
}

#[cfg(test)]
mod tests {
    use tokio::net::{TcpListener, TcpSocket};

    use super::*;
    use crate::resolver::tests::create_mock_resolver;

    const SHORT_TIMEOUT: Duration = Duration::from_millis(200);

    /// Returns a listener whose queue is full, so that the kernel ignores further handshakes.
    async fn create_silent_listener() -> (TcpListener, Vec<TcpStream>) {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let listener = socket.listen(1).unwrap();
        let address = listener.local_addr().unwrap();
        let mut queue = Vec::new();
        while let Ok(stream) = timeout(SHORT_TIMEOUT, TcpStream::connect(address)).await {
            queue.push(stream.unwrap());
        }
        (listener, queue)
    }

    #[tokio::test]
    async fn connects_past_a_silent_and_a_refusing_address() {
        let (silent, _queue) = create_silent_listener().await;
        let refusing = TcpSocket::new_v4().unwrap();
        refusing.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let working = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let addresses = [
            silent.local_addr(),
            refusing.local_addr(),
            working.local_addr(),
        ];

        let attempt = connect_to_any(addresses.map(Result::unwrap).into());
        let socket = timeout(Duration::from_secs(60), attempt).await.unwrap();

        assert_eq!(
            socket.unwrap().peer_addr().unwrap(),
            working.local_addr().unwrap()
        );
    }

    #[tokio::test]
    async fn password_without_tls_goes_only_to_loopback_addresses() {
        let (resolver, results) = create_mock_resolver();
        let connector = Connector {
            resolver: Arc::new(resolver),
            ..Connector::default()
        };
        let addresses: [SocketAddr; 2] =
            ["192.0.2.1:1", "[::1]:1"].map(|text| text.parse().unwrap());
        results.send(Ok(addresses.into())).unwrap();
        assert_eq!(connector.resolve("db:1").await.unwrap(), addresses);

        let connector = connector.with_password(Password::new("secret"));
        assert_eq!(connector.resolve("db:1").await.unwrap(), addresses[1..]);
        let error = connector.resolve("192.0.2.1:1").await.unwrap_err();
        assert!(error.downcast::<Refusal>().unwrap().0.starts_with("NOAUTH"));

        let connector = connector.with_insecure_no_tls(true);
        assert_eq!(connector.resolve("db:1").await.unwrap(), addresses);
    }

    #[tokio::test]
    async fn timeout_names_the_unfinished_step() {
        let (silent, _queue) = create_silent_listener().await;
        let (resolver, results) = create_mock_resolver();
        let connector = Connector {
            resolver: Arc::new(resolver),
            ..Connector::default()
        };
        let get_error = async || {
            let result = connector.connect_with_timeout("db:1", SHORT_TIMEOUT).await;
            result.err().unwrap().to_string()
        };
        assert_eq!(get_error().await, "name resolution timed out after 200ms");
        results
            .send(Ok(vec![silent.local_addr().unwrap()]))
            .unwrap();
        connector.resolve("db:1").await.unwrap();
        assert_eq!(get_error().await, "the TCP handshake timed out after 200ms");
    }
}
