//! A blocking connection to a node, and the unrecorded requests that steer a test.

use std::collections::BTreeMap;
use std::fmt;
use std::io::{BufReader, Write};
use std::net::{SocketAddr, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;

use crate::resp::{Request, Value, format_message, read_value};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
const INFO_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

pub struct Connection(BufReader<TcpStream>);

impl Connection {
    /// Authenticates with `WAYBILL_PASSWORD`, if that is set. `timeout` limits each later read and write.
    pub fn open(address: SocketAddr, timeout: Duration) -> Result<Self> {
        let stream = TcpStream::connect_timeout(&address, CONNECT_TIMEOUT)
            .with_context(|| format!("cannot connect to {address}"))?;
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(timeout))?;
        stream.set_write_timeout(Some(timeout))?;
        let mut connection = Self(BufReader::new(stream));
        if let Ok(password) = std::env::var("WAYBILL_PASSWORD") {
            connection.send_requests(&[Request::new("AUTH").add_bytes(password).encode()])?;
            let reply = connection.receive_reply()?;
            ensure!(
                reply == "+OK\r\n",
                "AUTH failed: {}",
                format_message(&reply)
            );
        }
        Ok(connection)
    }

    pub fn send_requests(&mut self, requests: &[Bytes]) -> Result<()> {
        match requests {
            [request] => self.0.get_mut().write_all(request)?,
            _ => self.0.get_mut().write_all(&requests.concat())?,
        }
        Ok(())
    }

    pub fn receive_reply(&mut self) -> Result<Bytes> {
        read_value(&mut self.0)
    }

    /// Also returns an error reply.
    pub fn request_reply(&mut self, words: &str) -> Result<Bytes> {
        self.send_requests(&[Request::new(words).encode()])?;
        (self.receive_reply()).with_context(|| format!("no reply to {words}"))
    }

    /// Fails on an error reply.
    pub fn execute_command(&mut self, words: &str) -> Result<Bytes> {
        let reply = self.request_reply(words)?;
        if reply.starts_with(b"-") {
            bail!("{words} failed: {}", format_message(&reply));
        }
        Ok(reply)
    }
}

/// The fields of an `INFO` reply.
pub struct Info(BTreeMap<String, String>);

/// Omits empty fields and the statistics of the store.
impl fmt::Debug for Info {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let is_shown =
            |(name, value): &(&String, &String)| !name.starts_with("store_") && !value.is_empty();
        formatter
            .debug_map()
            .entries(self.0.iter().filter(is_shown))
            .finish()
    }
}

impl Info {
    pub fn fetch(address: SocketAddr) -> Result<Self> {
        let reply = Connection::open(address, INFO_TIMEOUT)?.execute_command("INFO")?;
        let text = str::from_utf8(Value::parse(&reply)?.as_bytes()?)?;
        let fields = text.lines().filter_map(|line| line.split_once(':'));
        Ok(Self(
            fields
                .map(|(name, value)| (name.to_owned(), value.to_owned()))
                .collect(),
        ))
    }

    /// Returns an empty string if the field is absent.
    pub fn get_text(&self, name: &str) -> &str {
        self.0.get(name).map_or("", String::as_str)
    }

    pub fn is_serving(&self) -> bool {
        self.get_text("state") == "serving"
    }

    pub fn is_serving_primary(&self) -> bool {
        self.get_text("role") == "primary" && self.is_serving()
    }

    /// Returns whether the newest membership that this node knows has the voter `node_id`.
    pub fn has_voter(&self, node_id: &str) -> bool {
        self.list_items("voter")
            .any(|voter| voter.contains(&format!("node_id={node_id}")))
    }

    /// Returns the values of the fields `{prefix}0`, `{prefix}1` and so on.
    pub fn list_items(&self, prefix: &str) -> impl Iterator<Item = &str> {
        (0..).map_while(move |index| Some(self.0.get(&format!("{prefix}{index}"))?.as_str()))
    }

    pub fn get_number(&self, name: &str) -> Result<u64> {
        self.get_text(name)
            .parse()
            .with_context(|| format!("INFO has no number {name}: {self:?}"))
    }
}

/// Polls until `is_done` holds. Returns `false` after `timeout`.
pub fn wait_until(timeout: Duration, mut is_done: impl FnMut() -> Result<bool>) -> Result<bool> {
    let start = Instant::now();
    while !is_done()? {
        if start.elapsed() > timeout {
            return Ok(false);
        }
        thread::sleep(POLL_INTERVAL);
    }
    Ok(true)
}
