//! Opens and accepts connections, with optional TLS and an optional password.
//!
//! Clients and followers share [`Connector`], so certificates are verified in one place, and no
//! setting turns the verification off. A TLS [`Stream`] buffers output: a writer must flush it.

mod connector;
mod password;
mod resolver;
mod socket_holder;
mod tls;
mod tls_socket;
mod watched_file;

use std::any::Any;
use std::io;
use std::net::IpAddr;
use std::os::fd::{AsFd, AsRawFd, RawFd};
use std::path::{Path, PathBuf};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;

pub use connector::{Connector, Refusal, request_status};
pub use password::{MAX_PASSWORD_BYTES, Password};
pub use socket_holder::start_socket_holder;
pub use tls::{Authorities, TlsAcceptor, install_default_tls_provider};
pub use tls_socket::TlsSocket;
pub use watched_file::WatchedFile;

/// An open connection, with or without TLS.
pub trait Stream: Any + AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: Any + AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

/// Makes the current runtime poll the socket of an accepted `stream`. Otherwise each of its events
/// first wakes the runtime that accepted it, and waits while that one is busy. Returns the new
/// descriptor of the socket; the old one is closed.
pub fn move_to_current_runtime(stream: &mut dyn Stream) -> io::Result<RawFd> {
    let socket = get_accepted_socket(stream)?;
    *socket = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
    Ok(socket.as_raw_fd())
}

/// Returns the socket of an accepted `stream`, if that uses TLS.
#[inline]
pub fn get_tls_socket(stream: &mut dyn Stream) -> Option<&mut TlsSocket> {
    let stream: &mut dyn Any = stream;
    Some(stream.downcast_mut::<tls::AcceptedStream>()?.get_mut().0)
}

fn get_accepted_socket(stream: &mut dyn Stream) -> io::Result<&mut TcpStream> {
    let stream: &mut dyn Any = stream;
    let socket = match stream.is::<TcpStream>() {
        true => stream.downcast_mut(),
        false => (stream.downcast_mut::<tls::AcceptedStream>())
            .map(|tls_stream| &mut tls_stream.get_mut().0.socket),
    };
    Ok(socket.ok_or(io::ErrorKind::Unsupported)?)
}

/// A password, certificate or key cannot be loaded. The message never quotes a secret.
#[derive(Debug, thiserror::Error)]
#[error("cannot load {}: {reason}", origin.display())]
pub struct LoadError {
    /// The file or the environment variable.
    origin: PathBuf,
    reason: String,
}

impl LoadError {
    fn new(origin: impl AsRef<Path>, reason: impl ToString) -> Self {
        Self {
            origin: origin.as_ref().to_owned(),
            reason: reason.to_string(),
        }
    }
}

/// Returns the host of `HOST:PORT` or `HOST`, without the brackets of an IPv6 address.
pub fn get_host(address: &str) -> &str {
    match address.strip_prefix('[') {
        Some(rest) => rest.split_once(']').map_or(address, |(host, _)| host),
        None => address.rsplit_once(':').map_or(address, |(host, _)| host),
    }
}

/// Returns whether `address`, given as `HOST:PORT`, leaves its host or its port unspecified.
pub fn is_wildcard_address(address: &str) -> bool {
    let ip_address = get_host(address).parse::<IpAddr>();
    ip_address.is_ok_and(|ip_address| ip_address.to_canonical().is_unspecified())
        || (address.rsplit_once(':')).is_some_and(|(_, port)| port.parse() == Ok(0_u16))
}

/// Checks that `text` has the form `HOST:PORT`, without resolving the host.
pub fn parse_address(text: &str) -> Result<String, &'static str> {
    let address = text.trim();
    match address.rsplit_once(':') {
        _ if address.contains('/') => Err("expected HOST:PORT without a scheme or a path"),
        _ if address.contains([',', ' ']) => Err("expected one HOST:PORT, not a list"),
        Some((host, port)) if !host.is_empty() && port.parse::<u16>().is_ok() => {
            Ok(address.to_owned())
        }
        _ => Err("expected HOST:PORT, such as 127.0.0.1:7400"),
    }
}

/// Returns the error for a connection that the peer has closed too early.
pub fn create_closed_error() -> io::Error {
    io::Error::new(
        io::ErrorKind::UnexpectedEof,
        "the peer closed the connection",
    )
}

/// Returns the error for a `step` that has not finished within `limit`.
pub fn create_timeout_error(step: &str, limit: Duration) -> io::Error {
    let message = format!("{step} timed out after {limit:?}");
    io::Error::new(io::ErrorKind::TimedOut, message)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn address_needs_a_host_and_a_port() {
        assert_eq!(parse_address(" [::1]:0").unwrap(), "[::1]:0");
        for text in [
            "db",
            "7400",
            ":7400",
            "db:",
            "db:65536",
            "[::1]",
            "redis://db:7400",
        ] {
            assert!(parse_address(text).is_err(), "{text}");
        }
    }

    #[test]
    fn extracts_host() {
        assert_eq!(get_host("db.example:7400"), "db.example");
        assert_eq!(get_host("db.example"), "db.example");
        assert_eq!(get_host("[::1]:7400"), "::1");
        assert_eq!(get_host("[::1]"), "::1");
    }
}
