//! A non-blocking connection, which hides TLS and the reply to `AUTH` from the event loop.

use std::io::{self, ErrorKind, Read, Write};

use mio::net::TcpStream;
use rustls::ClientConnection;
use waybill_client::Connector;

const AUTH_REPLY: &[u8] = b"+OK\r\n";

pub(crate) struct Socket {
    stream: TcpStream,
    tls: Option<Box<ClientConnection>>,
    /// Precedes the first output.
    auth_request: Vec<u8>,
    /// The part of its reply that has not arrived.
    expected_reply: &'static [u8],
}

impl Socket {
    pub fn new(stream: TcpStream, address: &str, connector: &Connector) -> io::Result<Self> {
        let mut tls = connector.start_tls(address)?.map(Box::new);
        if let Some(tls) = &mut tls {
            // The slots of the connection bound its output.
            tls.set_buffer_limit(None);
        }
        let auth_request = connector.encode_auth_request();
        Ok(Self {
            stream,
            tls,
            expected_reply: auth_request.as_ref().map_or(&[], |_| AUTH_REPLY),
            auth_request: auth_request.unwrap_or_default(),
        })
    }

    /// Removes what it can send from `output`. The rest must be offered again, even if it is
    /// empty, when the socket becomes writable.
    pub fn send(&mut self, output: &mut Vec<u8>) -> io::Result<()> {
        if !self.auth_request.is_empty() {
            output.splice(..0, self.auth_request.drain(..));
        }
        if let Some(tls) = &mut self.tls {
            tls.writer().write_all(output)?;
            output.clear();
            return send_records(tls, &mut self.stream);
        }
        while !output.is_empty()
            && let Some(length) = allow_blocking(self.stream.write(output))?
        {
            output.drain(..length);
        }
        Ok(())
    }

    /// As [`Read::read`]. If it does not fill `buffer`, no more input is waiting.
    pub fn receive(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while !self.expected_reply.is_empty() {
            let length = self.receive_bytes(&mut buffer[..self.expected_reply.len()])?;
            let rest = self.expected_reply.strip_prefix(&buffer[..length]);
            let rest = rest.filter(|_| length > 0);
            self.expected_reply = rest.ok_or_else(|| io::Error::other("AUTH failed"))?;
        }
        self.receive_bytes(buffer)
    }

    fn receive_bytes(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let Some(tls) = &mut self.tls else {
            return self.stream.read(buffer);
        };
        let mut length = 0;
        while length < buffer.len() {
            match tls.reader().read(&mut buffer[length..]) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                Ok(count @ 1..) => {
                    length += count;
                    continue;
                }
                // The next call reports the end of the stream.
                _ if length > 0 => break,
                result => return result,
            }
            match tls.read_tls(&mut self.stream) {
                Err(_) if length > 0 => break,
                result => result?,
            };
            tls.process_new_packets().map_err(io::Error::other)?;
            send_records(tls, &mut self.stream)?;
        }
        Ok(length)
    }
}

fn send_records(tls: &mut ClientConnection, stream: &mut TcpStream) -> io::Result<()> {
    while tls.wants_write() && allow_blocking(tls.write_tls(stream))?.is_some() {}
    Ok(())
}

/// Returns `None` if the operation would block.
fn allow_blocking<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(None),
        result => result.map(Some),
    }
}
