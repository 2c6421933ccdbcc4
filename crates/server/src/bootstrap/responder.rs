//! Answers `AUTH` and `INFO` while no node runs yet. Every other command gets `LOADING`.

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;
use waybill_protocol::{
    Command, Error, ErrorCode, Parsed, ProtocolVersion, ReplyWriter, RequestParser,
};

use crate::connection::MAX_RESTRICTED_REQUEST_BYTES;
use crate::listener::Listener;
use crate::security::Security;
use crate::transport::PLAIN_TEXT_REPLY;

const MAX_CONNECTION_COUNT: usize = 256;
/// Bounds a whole connection, so that idle clients do not keep the peers out.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(2);

pub async fn answer_requests(
    mut listener: Listener,
    security: &Security,
    format_info: impl Fn() -> String,
) -> Infallible {
    let mut connections = FuturesUnordered::new();
    loop {
        tokio::select! {
            (socket, _) = listener.accept_socket(), if connections.len() < MAX_CONNECTION_COUNT => {
                let connection = serve_connection(socket, security, &format_info);
                connections.push(timeout(CONNECTION_TIMEOUT, connection));
            }
            Some(_) = connections.next() => {}
        }
    }
}

async fn serve_connection(
    socket: TcpStream,
    security: &Security,
    format_info: impl Fn() -> String,
) -> io::Result<()> {
    let mut stream = security.accept_stream(socket, PLAIN_TEXT_REPLY).await?;
    let (mut input, mut parser) = (Vec::new(), RequestParser::default());
    let mut is_authenticated = !security.has_passwords();
    loop {
        let length = match parser.parse(&input) {
            Ok(Parsed::Request(length)) => length,
            Ok(Parsed::Incomplete) if input.len() < MAX_RESTRICTED_REQUEST_BYTES => {
                match stream.read_buf(&mut input).await? {
                    0 => return Ok(()),
                    _ => continue,
                }
            }
            _ => return Ok(()),
        };
        let mut output = Vec::new();
        let mut writer = ReplyWriter::new(&mut output, ProtocolVersion::Resp2);
        match Command::parse(parser.get_arguments(&input)) {
            Ok(Command::Authenticate(login)) if security.authenticate(&login).is_some() => {
                is_authenticated = true;
                writer.write_status("OK");
            }
            Ok(Command::Info) if is_authenticated => writer.write_bytes(format_info().as_bytes()),
            _ => {
                let message = "this node waits for its --peers; it answers only INFO, after AUTH with \
                               the password of a role if it has any";
                writer.write_error(&Error::new(ErrorCode::Loading, message));
            }
        }
        input.drain(..length);
        stream.write_all(&output).await?;
        stream.flush().await?;
    }
}
