//! A blocking RESP2 connection that compares replies with the expected ones as they arrive.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};

const IO_TIMEOUT: Duration = Duration::from_secs(60);
const RECEIVE_BUFFER_BYTES: usize = 32 << 10;

/// The arguments of one command.
#[derive(Default)]
pub struct Request {
    argument_count: usize,
    encoded_arguments: Vec<u8>,
}

impl Request {
    pub fn add_bytes(&mut self, bytes: impl AsRef<[u8]>) -> &mut Self {
        self.argument_count += 1;
        append_header(&mut self.encoded_arguments, b'$', bytes.as_ref().len());
        self.encoded_arguments.extend_from_slice(bytes.as_ref());
        self.encoded_arguments.extend_from_slice(b"\r\n");
        self
    }

    /// Adds each space-separated word as one argument.
    pub fn add_words(&mut self, words: &str) -> &mut Self {
        words.split(' ').fold(self, Self::add_bytes)
    }

    pub fn add_number(&mut self, number: u64) -> &mut Self {
        self.add_bytes(itoa::Buffer::new().format(number))
    }

    /// Starts a `COMMIT` with a random id.
    pub fn begin_commit(&mut self) -> &mut Self {
        self.add_words("COMMIT").add_number(rand::random())
    }
}

fn append_header(output: &mut Vec<u8>, marker: u8, length: usize) {
    output.push(marker);
    output.extend_from_slice(itoa::Buffer::new().format(length).as_bytes());
    output.extend_from_slice(b"\r\n");
}

pub struct Connection {
    stream: BufReader<TcpStream>,
    request: Request,
    output: Vec<u8>,
    /// The last line or string that was read.
    token: Vec<u8>,
}

impl Connection {
    pub fn open(address: &str) -> Result<Self> {
        let stream = TcpStream::connect(address)?;
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(IO_TIMEOUT))?;
        stream.set_write_timeout(Some(IO_TIMEOUT))?;
        Ok(Self {
            stream: BufReader::with_capacity(RECEIVE_BUFFER_BYTES, stream),
            request: Request::default(),
            output: Vec::new(),
            token: Vec::new(),
        })
    }

    /// Queues the request that `build` fills. It is sent by [`Self::flush`] or the next read.
    pub fn queue(&mut self, build: impl FnOnce(&mut Request) -> &mut Request) -> &mut Self {
        let request = build(&mut self.request);
        let argument_count = std::mem::take(&mut request.argument_count);
        append_header(&mut self.output, b'*', argument_count);
        self.output.append(&mut request.encoded_arguments);
        self
    }

    pub fn flush(&mut self) -> Result<()> {
        self.stream.get_mut().write_all(&self.output)?;
        self.output.clear();
        Ok(())
    }

    /// Executes a command whose reply is an integer.
    pub fn run(&mut self, words: &str) -> Result<u64> {
        self.queue(|request| request.add_words(words))
            .read_integer()
    }

    pub fn read_integer(&mut self) -> Result<u64> {
        self.read_number(b':')
    }

    pub fn read_string(&mut self) -> Result<&[u8]> {
        let length = self.read_number(b'$')? as usize;
        self.token.resize(length + 2, 0);
        self.stream.read_exact(&mut self.token)?;
        Ok(&self.token[..length])
    }

    pub fn expect_lsn(&mut self) -> Result<()> {
        self.read_integer().map(drop)
    }

    /// Expects a status, an error or a null whose line starts with `prefix`.
    pub fn expect_line(&mut self, prefix: &str) -> Result<()> {
        let line = self.read_line()?;
        let is_expected = line.starts_with(prefix.as_bytes());
        ensure!(is_expected, "expected {prefix}, got {}", quote(line));
        Ok(())
    }

    pub fn expect_array(&mut self, expected_length: u64) -> Result<()> {
        let length = self.read_number(b'*')?;
        let is_expected = length == expected_length;
        ensure!(
            is_expected,
            "expected {expected_length} elements, got {length}"
        );
        Ok(())
    }

    pub fn expect_string(&mut self, expected: impl AsRef<[u8]>) -> Result<()> {
        let (expected, actual) = (expected.as_ref(), self.read_string()?);
        if actual != expected {
            bail!("expected {}, got {}", quote(expected), quote(actual));
        }
        Ok(())
    }

    /// Reads the start of the reply to a `READ` with `result_count` queries. Returns its LSN.
    pub fn begin_results(&mut self, result_count: u64) -> Result<u64> {
        self.expect_array(2)?;
        let lsn = self.read_integer()?;
        self.expect_array(result_count)?;
        Ok(lsn)
    }

    /// Reads a row up to its first column.
    pub fn begin_row(&mut self, key: impl AsRef<[u8]>, column_count: u64) -> Result<()> {
        self.expect_array(3)?;
        self.expect_string(key)?;
        self.read_integer()?;
        self.expect_array(2 * column_count)
    }

    /// Expects a row whose only column is `value`.
    pub fn expect_row(&mut self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) -> Result<()> {
        self.begin_row(key, 1)?;
        self.expect_string("value")?;
        self.expect_string(value)
    }

    fn read_line(&mut self) -> Result<&[u8]> {
        self.flush()?;
        self.token.clear();
        self.stream.read_until(b'\n', &mut self.token)?;
        let line = self.token.strip_suffix(b"\r\n");
        line.context("the server closed the connection")
    }

    fn read_number(&mut self, marker: u8) -> Result<u64> {
        let line = self.read_line()?;
        let digits = line.strip_prefix(&[marker]);
        let number = digits.and_then(|digits| str::from_utf8(digits).ok()?.parse().ok());
        number.with_context(|| format!("expected {}N, got {}", marker as char, quote(line)))
    }
}

fn quote(bytes: &[u8]) -> String {
    format!("\"{}\"", bytes[..bytes.len().min(200)].escape_ascii())
}
