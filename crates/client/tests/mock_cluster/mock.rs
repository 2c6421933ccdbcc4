//! A node that answers `INFO` with its fields, and other requests with the next scripted reply.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use waybill_client::{ReplyParser, Transaction, Value};

/// In a script, or as a role: close the connection instead of replying.
pub const DISCONNECT: &str = "";
/// In a script: never reply on this connection again.
pub const HANG: &str = "hang";
/// Inside a reply: send the rest 100 ms later.
pub const PAUSE: char = '|';
pub const EMPTY_READ: &str = "*2\r\n:9\r\n*1\r\n$-1";

#[derive(Clone)]
pub struct MockNode {
    pub address: String,
    state: Arc<Mutex<State>>,
}

struct State {
    info: BTreeMap<&'static str, String>,
    reply_delay: Duration,
    replies: VecDeque<String>,
    requests: Vec<String>,
    /// The node that gets the new connections to this one's address.
    successor: Option<MockNode>,
}

impl MockNode {
    pub async fn start(role: &str, replies: &[&str]) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let info = [
            ("role", role),
            ("state", "serving"),
            ("database_id", "own"),
            ("term", "1"),
            ("log_term", "1"),
            ("applied_lsn", "3"),
        ];
        let node = Self {
            address: listener.local_addr().unwrap().to_string(),
            state: Arc::new(Mutex::new(State {
                info: info.map(|(name, value)| (name, value.into())).into(),
                reply_delay: Duration::ZERO,
                replies: replies.iter().map(|&reply| reply.into()).collect(),
                requests: Vec::new(),
                successor: None,
            })),
        };
        let acceptor = node.clone();
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                let successor = acceptor.state.lock().successor.clone();
                tokio::spawn(
                    successor
                        .unwrap_or(acceptor.clone())
                        .serve_connection(stream),
                );
            }
        });
        node
    }

    /// Setting `term` also sets `log_term`.
    pub fn set_info(&self, name: &'static str, value: &str) {
        let info = &mut self.state.lock().info;
        if name == "term" {
            info.insert("log_term", value.into());
        }
        info.insert(name, value.into());
    }

    pub fn set_reply_delay(&self, delay: Duration) {
        self.state.lock().reply_delay = delay;
    }

    /// As a change of a DNS name does, this leaves the open connections with this node.
    pub fn move_address(&self, successor: &Self) {
        self.state.lock().successor = Some(successor.clone());
    }

    pub fn freeze(&self) {
        self.set_reply_delay(Duration::MAX);
    }

    /// Returns the requests other than `INFO`.
    pub fn get_requests(&self) -> Vec<String> {
        self.state.lock().requests.clone()
    }

    async fn serve_connection(self, mut stream: TcpStream) -> Option<()> {
        let (mut parser, mut input) = (ReplyParser::default(), BytesMut::new());
        while stream.read_buf(&mut input).await.ok()? > 0 {
            while let Some(request) = parser.parse_reply(&mut input).unwrap() {
                let reply = self
                    .get_reply(request)
                    .filter(|reply| reply != DISCONNECT)?;
                let delay = if reply == HANG {
                    Duration::MAX
                } else {
                    self.state.lock().reply_delay
                };
                tokio::time::sleep(delay).await;
                for (index, part) in (reply + "\r\n").split(PAUSE).enumerate() {
                    if index > 0 {
                        tokio::time::sleep(Duration::from_millis(100)).await;
                    }
                    stream.write_all(part.as_bytes()).await.ok()?;
                }
            }
        }
        None
    }

    fn get_reply(&self, request: Value) -> Option<String> {
        let words = request.into_array().unwrap().into_iter();
        let words: Vec<_> = words.map(|word| word.into_string().unwrap()).collect();
        let mut state = self.state.lock();
        if words == ["INFO"] {
            let lines = state
                .info
                .iter()
                .map(|(name, value)| format!("{name}:{value}\r\n"));
            let text: String = lines.collect();
            return (state.info["role"] != DISCONNECT)
                .then(|| format!("${}\r\n{text}", text.len()));
        }
        state.requests.push(words.join(" "));
        state.replies.pop_front()
    }
}

pub fn build_transaction() -> Transaction {
    let mut transaction = Transaction::new();
    transaction.increment("t", "k", "n", 1);
    transaction
}
