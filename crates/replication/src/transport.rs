//! Moves the bytes of a [`Channel`] over a connection.

use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::task::Poll;
use std::time::Duration;

use bytes::Buf;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{Instant, timeout_at};
pub use waybill_net::Stream as PeerStream;
use waybill_net::{Connector, create_closed_error, create_timeout_error, request_status};

use crate::protocol::{Channel, Message};

/// The RESP command that turns a client connection into a replication connection.
const REPLICATE_COMMAND: &[u8] = b"*1\r\n$9\r\nREPLICATE\r\n";
const MAX_SLICES_PER_WRITE: usize = 64;
/// How long the last message of a connection may take to reach the peer.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);

/// Opens a replication connection to the node at `address`. All outgoing connections start here.
pub(crate) async fn connect_to_peer(
    connector: &Connector,
    address: &str,
    limit: Duration,
) -> io::Result<Box<dyn PeerStream>> {
    let deadline = Instant::now() + limit;
    let mut stream = connector.connect_with_timeout(address, limit).await?;
    // The upstream sends nothing after its reply until it has received `Hello`.
    let reply = timeout_at(deadline, request_status(&mut stream, REPLICATE_COMMAND)).await;
    reply.map_err(|_| create_timeout_error("the REPLICATE request", limit))??;
    Ok(stream)
}

/// Sends the request in `channel` once `connection` is open. Returns the answer and the connection.
pub(crate) async fn call_peer(
    connection: impl Future<Output = io::Result<Box<dyn PeerStream>>>,
    channel: &mut Channel,
    limit: Duration,
) -> io::Result<(Message, Box<dyn PeerStream>)> {
    let deadline = Instant::now() + limit;
    let mut stream = connection.await?;
    loop {
        (timeout_at(deadline, transfer_bytes(&mut stream, channel, true)).await)
            .map_err(|_| create_timeout_error("the call", limit))??;
        if let Some((answer, _)) = channel.input.decode_message().map_err(io::Error::other)? {
            return Ok((answer, stream));
        }
    }
}

/// Returns once some output has been sent or, if `can_receive`, some input has been received.
/// Cancellation loses no bytes.
pub(crate) async fn transfer_bytes(
    stream: &mut dyn PeerStream,
    channel: &mut Channel,
    can_receive: bool,
) -> io::Result<()> {
    poll_fn(|context| {
        let mut slices = [IoSlice::new(&[]); MAX_SLICES_PER_WRITE];
        let slice_count = channel.output.chunks_vectored(&mut slices);
        let written = match slice_count {
            // A stream with its own buffer may still hold earlier output.
            0 => match Pin::new(&mut *stream).poll_flush(context) {
                Poll::Ready(Err(error)) => Poll::Ready(Err(error)),
                _ => Poll::Pending,
            },
            _ => Pin::new(&mut *stream).poll_write_vectored(context, &slices[..slice_count]),
        };
        let written = written.map_ok(|length| channel.output.advance(length));
        if !can_receive {
            return written;
        }
        // Input takes precedence over a write error, as it may hold the peer's reason for closing.
        let mut buffer = channel.input.get_receive_buffer();
        match pin!(stream.read_buf(&mut buffer)).poll(context) {
            Poll::Ready(Ok(0)) => Poll::Ready(Err(create_closed_error())),
            Poll::Ready(result) => Poll::Ready(result.map(drop)),
            Poll::Pending => written,
        }
    })
    .await
}

/// Sends the remaining output and closes the connection.
pub(crate) async fn close_connection(mut stream: Box<dyn PeerStream>, mut channel: Channel) {
    let close = async {
        stream.write_all_buf(&mut channel.output).await?;
        stream.shutdown().await?;
        // Closing with unread input would reset the connection and discard the last message.
        tokio::io::copy(&mut stream, &mut tokio::io::sink()).await
    };
    // A peer that misses the last message learns the same from its next connection.
    let _ = tokio::time::timeout(CLOSE_TIMEOUT, close).await;
}
