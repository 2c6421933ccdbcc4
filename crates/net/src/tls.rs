//! The TLS configuration of both sides: TLS 1.2 and 1.3, with the ring provider.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;

use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::ServerCertVerifier;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::sync::Semaphore;

use crate::{LoadError, Stream, TlsSocket, get_host};

/// The first byte of every TLS connection.
const HANDSHAKE_RECORD_TYPE: u8 = 22;
/// One maximal record. By itself, rustls reads at most 4 KiB per system call.
pub(crate) const RECEIVE_BUFFER_BYTES: usize = 17 << 10;
/// The connections without a password that may send more than a usual handshake.
const MAX_LARGE_HANDSHAKE_COUNT: usize = 64;

pub(crate) type AcceptedStream = tokio_rustls::server::TlsStream<TlsSocket>;

/// The server's side of TLS.
#[derive(Clone)]
pub struct TlsAcceptor {
    acceptor: tokio_rustls::TlsAcceptor,
    chain: Vec<CertificateDer<'static>>,
    input_permits: Arc<Semaphore>,
}

impl TlsAcceptor {
    /// Loads a certificate chain, leaf first, and its private key from PEM files.
    pub fn load(certificate_file: &Path, key_file: &Path) -> Result<Self, LoadError> {
        let chain = load_certificates(certificate_file)?;
        let key_text = std::fs::read(key_file).map_err(|error| LoadError::new(key_file, error))?;
        // The parser's error can quote a line of the key.
        let key = PrivateKeyDer::from_pem_slice(&key_text)
            .map_err(|_| LoadError::new(key_file, "it holds no unencrypted PEM private key"))?;
        let config = ServerConfig::builder_with_provider(get_provider())
            .with_safe_default_protocol_versions()
            .and_then(|builder| {
                builder
                    .with_no_client_auth()
                    .with_single_cert(chain.clone(), key)
            })
            .map_err(|error| {
                let certificate = certificate_file.display();
                LoadError::new(key_file, format!("it is no key for {certificate}: {error}"))
            })?;
        let acceptor = Arc::new(config).into();
        Ok(Self {
            acceptor,
            chain,
            input_permits: Arc::new(Semaphore::new(MAX_LARGE_HANDSHAKE_COUNT)),
        })
    }

    /// Returns the certificates of the chain in DER.
    pub fn list_certificates(&self) -> impl Iterator<Item = &[u8]> {
        self.chain.iter().map(AsRef::as_ref)
    }

    /// Returns why a node that trusts `authorities` would refuse this chain for `address` at `time`.
    pub fn find_refusal(
        &self,
        authorities: &Authorities,
        address: &str,
        time: SystemTime,
    ) -> Option<String> {
        let verify = || -> Result<_, Box<dyn std::error::Error>> {
            let roots = authorities.roots.clone();
            let verifier =
                WebPkiServerVerifier::builder_with_provider(roots, get_provider()).build()?;
            let name = ServerName::try_from(get_host(address))?;
            let time = UnixTime::since_unix_epoch(time.duration_since(SystemTime::UNIX_EPOCH)?);
            Ok(verifier.verify_server_cert(&self.chain[0], &self.chain[1..], &name, &[], time)?)
        };
        verify().err().map(|error| error.to_string())
    }

    /// Performs the handshake. A peer that starts in plain text receives `plain_text_reply`.
    /// The input of the stream is limited until [`TlsSocket::remove_input_limit`].
    pub async fn accept(
        &self,
        socket: TcpStream,
        plain_text_reply: &[u8],
    ) -> io::Result<Box<dyn Stream>> {
        let mut first_byte = [0];
        socket.peek(&mut first_byte).await?;
        let mut socket = TlsSocket::new(socket, self.input_permits.clone());
        if first_byte != [HANDSHAKE_RECORD_TYPE] {
            // This buffers the request. Closing a socket with unread input would reset the connection.
            socket.read_u8().await?;
            socket.write_all(plain_text_reply).await?;
            return Err(io::Error::other("the peer did not start a TLS handshake"));
        }
        let mut stream: AcceptedStream = self.acceptor.accept(socket).await?;
        stream.get_mut().0.take_received_length();
        Ok(Box::new(stream))
    }
}

/// The trusted certificates of a PEM file.
pub struct Authorities {
    certificates: Vec<CertificateDer<'static>>,
    roots: Arc<RootCertStore>,
}

impl Authorities {
    /// Fails unless `ca_file` has a valid certificate.
    pub fn load(ca_file: &Path) -> Result<Self, LoadError> {
        let (certificates, mut roots) = (load_certificates(ca_file)?, RootCertStore::empty());
        let (valid_count, _) = roots.add_parsable_certificates(certificates.clone());
        if valid_count == 0 {
            return Err(LoadError::new(ca_file, "it holds no valid certificate"));
        }
        let roots = Arc::new(roots);
        Ok(Self {
            certificates,
            roots,
        })
    }

    /// Returns the certificates in DER.
    pub fn list_certificates(&self) -> impl Iterator<Item = &[u8]> {
        self.certificates.iter().map(AsRef::as_ref)
    }
}

/// Returns a configuration that trusts exactly the certificates in the PEM file `ca_file`.
pub(crate) fn load_client_config(ca_file: &Path) -> Result<Arc<ClientConfig>, LoadError> {
    let roots = Authorities::load(ca_file)?.roots;
    let builder = ClientConfig::builder_with_provider(get_provider())
        .with_safe_default_protocol_versions()
        .expect("the ring provider supports the default versions");
    Ok(Arc::new(
        builder.with_root_certificates(roots).with_no_client_auth(),
    ))
}

pub(crate) fn add_receive_buffer(socket: TcpStream) -> BufReader<TcpStream> {
    BufReader::with_capacity(RECEIVE_BUFFER_BYTES, socket)
}

fn load_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, LoadError> {
    let text = std::fs::read(path).map_err(|error| LoadError::new(path, error))?;
    match CertificateDer::pem_slice_iter(&text).collect::<Result<Vec<_>, _>>() {
        Ok(certificates) if !certificates.is_empty() => Ok(certificates),
        _ => Err(LoadError::new(path, "it holds no valid PEM certificate")),
    }
}

/// Makes libraries that use the process's default TLS provider use the one of this crate, unless
/// another is installed already.
pub fn install_default_tls_provider() {
    let _ = Arc::unwrap_or_clone(get_provider()).install_default();
}

/// The provider is explicit, because an application may enable or install another one.
#[allow(
    deprecated,
    reason = "ring has no post-quantum key exchange, but builds with only a C compiler"
)]
fn get_provider() -> Arc<CryptoProvider> {
    Arc::new(rustls::crypto::ring::default_provider())
}
