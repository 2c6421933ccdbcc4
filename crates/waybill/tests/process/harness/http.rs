//! A blocking HTTP client that sends exactly the headers that it is given.

use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use waybill_client::Connector;

use super::{Node, TIMEOUT};

pub struct HttpResponse {
    pub status: u16,
    /// The status line and the headers, in lower case.
    pub head: String,
    pub body: String,
}

/// Sends `request` to `address`.
pub fn send_http_request(connector: &Connector, address: &str, request: &str) -> HttpResponse {
    let exchange = async {
        let mut stream = BufReader::new(connector.connect(address).await.unwrap());
        stream.write_all(request.as_bytes()).await.unwrap();
        stream.flush().await.unwrap();
        let mut head = String::new();
        while !head.ends_with("\r\n\r\n") {
            assert_ne!(stream.read_line(&mut head).await.unwrap(), 0, "{head}");
        }
        head.make_ascii_lowercase();
        let length = (head.lines()).find_map(|line| line.strip_prefix("content-length:"));
        let mut body = vec![0; length.unwrap().trim().parse().unwrap()];
        stream.read_exact(&mut body).await.unwrap();
        HttpResponse {
            status: head.split(' ').nth(1).unwrap().parse().unwrap(),
            head,
            body: String::from_utf8(body).unwrap(),
        }
    };
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime = builder.enable_all().build().unwrap();
    runtime.block_on(async { tokio::time::timeout(TIMEOUT, exchange).await.unwrap() })
}

impl Node {
    pub fn get_http_address(&self) -> &str {
        self.http_url
            .split('/')
            .nth(2)
            .expect("--http-listen is set")
    }

    /// Requests `path` without TLS or a password.
    pub fn fetch_page(&self, path: &str) -> HttpResponse {
        let address = self.get_http_address();
        let request = format!("GET {path} HTTP/1.1\r\nHost: {address}\r\n\r\n");
        send_http_request(&Connector::default(), address, &request)
    }

    /// Returns the value of the series `waybill_{series}`.
    #[track_caller]
    pub fn fetch_metric(&self, series: &str) -> f64 {
        let (text, prefix) = (
            self.fetch_page("/metrics").body,
            format!("waybill_{series} "),
        );
        let value = text.lines().find_map(|line| line.strip_prefix(&prefix));
        let value = value.unwrap_or_else(|| panic!("no series {series} in {text}"));
        value.parse().unwrap()
    }
}
