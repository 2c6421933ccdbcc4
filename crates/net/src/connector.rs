//! The client's side of a connection: TCP, then TLS, then `AUTH`.

use std::io;
use std::path::Path;
use std::sync::Arc;

use rustls::pki_types::ServerName;
use rustls::{ClientConfig, ClientConnection};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use waybill_protocol::encode_request;

use crate::tls::{add_receive_buffer, load_client_config};
use crate::{LoadError, Password, Stream, create_closed_error, get_host};

const MAX_STATUS_BYTES: usize = 512;

/// How to connect to a node. The default is plain TCP without a password.
#[derive(Clone, Debug, Default)]
pub struct Connector {
    password: Option<Password>,
    tls: Option<Arc<ClientConfig>>,
}

/// The reply of a node that did not answer `+OK`, without its type byte. It is the inner error of
/// an [`io::Error`].
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Refusal(pub String);

impl Connector {
    /// Sends `password` at the start of every connection.
    pub fn with_password(mut self, password: Password) -> Self {
        self.password = Some(password);
        self
    }

    /// Requires TLS. A node's certificate must chain to one in the PEM file `ca_file`, and must
    /// name the host of the node's address.
    pub fn with_tls(mut self, ca_file: impl AsRef<Path>) -> Result<Self, LoadError> {
        self.tls = Some(load_client_config(ca_file.as_ref())?);
        Ok(self)
    }

    /// Opens a connection to `address`, given as `HOST:PORT`. The password is sent only after the
    /// certificate has been verified.
    pub async fn connect(&self, address: &str) -> io::Result<Box<dyn Stream>> {
        let socket = TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        let mut stream: Box<dyn Stream> = match &self.tls {
            None => Box::new(socket),
            Some(config) => {
                let handshake = TlsConnector::from(config.clone())
                    .connect(parse_server_name(address)?, add_receive_buffer(socket));
                Box::new(handshake.await.map_err(explain_handshake_error)?)
            }
        };
        if let Some(request) = self.encode_auth_request() {
            request_status(&mut stream, &request).await?;
        }
        Ok(stream)
    }

    /// For a caller that does its own I/O: returns the TLS state of a new connection, if any.
    pub fn start_tls(&self, address: &str) -> io::Result<Option<ClientConnection>> {
        let start = |config| {
            ClientConnection::new(config, parse_server_name(address)?).map_err(io::Error::other)
        };
        self.tls.clone().map(start).transpose()
    }

    /// For a caller that does its own I/O: returns the first request of a new connection, if any.
    pub fn encode_auth_request(&self) -> Option<Vec<u8>> {
        let secret = self.password.as_ref()?.expose_secret();
        Some(encode_request(&[b"AUTH", secret]))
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
        _ => "",
    };
    io::Error::new(
        error.kind(),
        format!("the TLS handshake failed: {error}{hint}"),
    )
}
