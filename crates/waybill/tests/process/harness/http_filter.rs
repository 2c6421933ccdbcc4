//! An HTTP server on loopback that records requests, answers some, and forwards the others.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex};

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ServerConfig, ServerConnection, StreamOwned};

use super::{Secrets, generate_listen_address};

/// Takes the request line and the headers, and returns a status and a body to answer with. It may block.
type Rule = Arc<dyn Fn(&str) -> Option<(u16, String)> + Send + Sync>;

#[derive(Clone)]
pub struct HttpFilter {
    pub url: String,
    rule: Arc<Mutex<Rule>>,
    /// The request line and the headers of each request.
    requests: Arc<Mutex<Vec<String>>>,
}

impl HttpFilter {
    pub fn start(target_address: String) -> Self {
        let listener = TcpListener::bind(generate_listen_address()).unwrap();
        let filter = Self {
            url: format!("http://{}", listener.local_addr().unwrap()),
            rule: Arc::new(Mutex::new(Arc::new(|_: &str| None))),
            requests: Arc::default(),
        };
        let server = filter.clone();
        std::thread::spawn(move || {
            for stream in listener.incoming().flatten() {
                let (server, address) = (server.clone(), target_address.clone());
                std::thread::spawn(move || server.serve_request(stream, &address));
            }
        });
        filter
    }

    /// Returns an HTTPS URL of this filter, with a certificate from `secrets`. The rule must answer its requests.
    pub fn serve_tls(&self, secrets: &Secrets) -> String {
        let listener = TcpListener::bind(generate_listen_address()).unwrap();
        let address = listener.local_addr().unwrap();
        secrets.issue_tls_options(&address.ip().to_string());
        let get_path = |extension| secrets.get_path(&format!("{}.{extension}", address.ip()));
        let certificate = CertificateDer::from_pem_file(get_path("pem")).unwrap();
        let key = PrivateKeyDer::from_pem_file(get_path("key")).unwrap();
        #[allow(deprecated, reason = "the nodes use ring too")]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let builder = ServerConfig::builder_with_provider(provider);
        let builder = builder.with_safe_default_protocol_versions().unwrap();
        let builder = builder.with_no_client_auth();
        let config = Arc::new(builder.with_single_cert(vec![certificate], key).unwrap());
        let server = self.clone();
        std::thread::spawn(move || {
            for stream in listener.incoming().flatten() {
                let connection = ServerConnection::new(config.clone()).unwrap();
                let (server, stream) = (server.clone(), StreamOwned::new(connection, stream));
                std::thread::spawn(move || server.serve_request(stream, ""));
            }
        });
        format!("https://{address}")
    }

    pub fn set_rule(&self, rule: impl Fn(&str) -> Option<(u16, String)> + Send + Sync + 'static) {
        *self.rule.lock().unwrap() = Arc::new(rule);
    }

    /// Returns the requests since the previous call.
    pub fn take_requests(&self) -> Vec<String> {
        std::mem::take(&mut self.requests.lock().unwrap())
    }

    fn serve_request(&self, mut stream: impl Read + Write, target_address: &str) -> io::Result<()> {
        let (mut reader, mut head) = (BufReader::new(&mut stream), String::new());
        while !head.ends_with("\r\n\r\n") {
            if reader.read_line(&mut head)? == 0 {
                return Ok(());
            }
        }
        let length = head
            .lines()
            .find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
        let mut body = vec![0; length.unwrap_or(0)];
        reader.read_exact(&mut body)?;
        self.requests.lock().unwrap().push(head.clone());
        let rule = self.rule.lock().unwrap().clone();
        if let Some((status, text)) = rule(&head) {
            let length = text.len();
            return write!(
                stream,
                "HTTP/1.1 {status} -\r\nconnection: close\r\ncontent-length: {length}\r\n\r\n{text}"
            );
        }
        let mut target = TcpStream::connect(target_address)?;
        let head = head.replacen("\r\n", "\r\nconnection: close\r\n", 1);
        target.write_all(&[head.as_bytes(), &body].concat())?;
        io::copy(&mut target, &mut stream).map(drop)
    }
}
