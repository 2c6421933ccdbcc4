//! The request loop of one connection.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::{Buf, BytesMut};
use tokio::net::TcpStream;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, timeout_at};
use waybill_net::MAX_PASSWORD_BYTES;
use waybill_protocol::limits::MAX_REQUEST_BYTES;
use waybill_protocol::{Error, ErrorCode, Parsed, RequestParser};

use crate::budget::GRANULARITY_BYTES;
use crate::context::ServerContext;
use crate::session::{Disposition, Session};
use crate::transport::Transport;

const MIN_RECEIVE_BYTES: usize = 16 << 10;
/// A congested connection buffers this many request bytes before it executes more of them.
const MAX_DEFERRED_BYTES: usize = 256 << 10;
/// A connection yields to the others on its thread after this many request and reply bytes.
const TURN_BYTES: usize = 64 << 10;
/// The most input that a connection may leave buffered before it has authenticated.
const MAX_UNAUTHENTICATED_BYTES: usize = 4 * MAX_PASSWORD_BYTES;
const PLAIN_TEXT_REPLY: &[u8] = b"-ERR this node accepts only TLS connections\r\n";

/// Serves a client until it disconnects, or hands the stream over to replication.
pub async fn serve_connection(socket: TcpStream, context: &Arc<ServerContext>) -> io::Result<()> {
    let is_admitted =
        context.connection_count.fetch_add(1, Relaxed) < context.limits.descriptors.client_count;
    let result = run_session(socket, context, is_admitted).await;
    context.connection_count.fetch_sub(1, Relaxed);
    let (transport, disposition) = result?;
    if disposition != Disposition::Replicate {
        return transport.close().await;
    }
    context.node.serve_peer(transport.into_stream());
    Ok(())
}

/// Returns once the last reply is sent.
async fn run_session(
    socket: TcpStream,
    context: &Arc<ServerContext>,
    is_admitted: bool,
) -> io::Result<(Transport, Disposition)> {
    let deadline = Instant::now() + context.options.security.auth_timeout;
    let handshake = context.security.accept_stream(socket, PLAIN_TEXT_REPLY);
    let stream = timeout_at(deadline, handshake).await??;
    let mut session = Session::new(context, Transport::new(stream, context.budget.clone()));
    let mut input = BytesMut::new();
    let disposition = if !is_admitted {
        let limit = context.limits.descriptors.client_count;
        let error = Error::new(
            ErrorCode::TryAgain,
            format_args!("the limit of {limit} connections is reached"),
        );
        session.reject(&error).await?;
        Disposition::Close
    } else if timeout_at(
        deadline,
        Box::pin(authenticate_client(&mut session, &mut input)),
    )
    .await??
    {
        run_requests(&mut session, context, input).await?
    } else {
        Disposition::Close
    };
    session.end_turn().await?;
    session.transport.flush().await?;
    Ok((session.transport, disposition))
}

/// Executes small requests, one at a time, until the client has a role. Returns `false` if the
/// connection must be closed instead. Requests that follow in the pipeline stay in `input`.
async fn authenticate_client(session: &mut Session<'_>, input: &mut BytesMut) -> io::Result<bool> {
    let mut parser = RequestParser::default();
    while !session.is_authenticated() {
        let error = match parser.parse(input) {
            Ok(Parsed::Request(length)) => {
                if session.execute(parser.get_arguments(input)).await? != Disposition::Continue {
                    return Ok(false);
                }
                input.advance(length);
                session.transport.flush().await?;
                continue;
            }
            Ok(Parsed::Ignored(length)) => {
                input.advance(length);
                continue;
            }
            Ok(Parsed::Incomplete) if input.len() < MAX_UNAUTHENTICATED_BYTES => {
                input.reserve(MAX_UNAUTHENTICATED_BYTES - input.len());
                if !session.transport.receive(input).await? {
                    return Ok(false);
                }
                continue;
            }
            Ok(Parsed::Incomplete | Parsed::TooLarge) => Error::new(
                ErrorCode::NoAuth,
                format_args!(
                    "authentication required for a request above {MAX_UNAUTHENTICATED_BYTES} bytes"
                ),
            ),
            Err(error) => Error::invalid(error),
        };
        session.reject(&error).await?;
        return Ok(false);
    }
    Ok(true)
}

async fn run_requests(
    session: &mut Session<'_>,
    context: &ServerContext,
    mut input: BytesMut,
) -> io::Result<Disposition> {
    let mut parser = RequestParser::default();
    let mut large_request_permit: Option<OwnedSemaphorePermit> = None;
    // The capacity of the allocation, of which `input.capacity()` omits the consumed part.
    let (mut allocated_bytes, mut turn_bytes) = (0, 0);
    let mut is_input_open = true;
    loop {
        match parser.parse(&input) {
            // Requests are usually far smaller than their replies, so they are the ones to hold back.
            Ok(Parsed::Request(_))
                if session.transport.is_congested()
                    && input.len() < MAX_DEFERRED_BYTES
                    && is_input_open =>
            {
                session.end_turn().await?;
                input.reserve(MIN_RECEIVE_BYTES);
                allocated_bytes = allocated_bytes.max(input.capacity());
                is_input_open = session
                    .transport
                    .receive_while_congested(&mut input)
                    .await?;
            }
            Ok(Parsed::Request(length)) => {
                let backlog_bytes = session.transport.replies.get_backlog_bytes();
                match session.execute(parser.get_arguments(&input)).await? {
                    Disposition::Continue => {}
                    disposition => return Ok(disposition),
                }
                input.advance(length);
                large_request_permit = None;
                turn_bytes += length
                    + session
                        .transport
                        .replies
                        .get_backlog_bytes()
                        .saturating_sub(backlog_bytes);
                if turn_bytes >= TURN_BYTES {
                    turn_bytes = 0;
                    session.end_turn().await?;
                    session.transport.wait_for(tokio::task::yield_now()).await?;
                }
            }
            Ok(Parsed::Ignored(length)) => input.advance(length),
            Ok(Parsed::TooLarge) => {
                let error = Error::invalid(format_args!(
                    "the request exceeds the limit of {MAX_REQUEST_BYTES} bytes; use an import (IMPORT.BEGIN) with smaller parts"
                ));
                session.reject(&error).await?;
            }
            Ok(Parsed::Incomplete) => {
                session.end_turn().await?;
                if input.is_empty() {
                    turn_bytes = 0;
                    if allocated_bytes >= GRANULARITY_BYTES {
                        (input, allocated_bytes) = (BytesMut::new(), 0);
                    }
                }
                if input.len() >= GRANULARITY_BYTES
                    && large_request_permit.is_none()
                    && context.budget.is_exceeded()
                {
                    let admission = context.budget.admit_large_request();
                    large_request_permit = session.transport.wait_for(admission).await?;
                }
                input.reserve(MIN_RECEIVE_BYTES.max(input.len().min(1 << 20)));
                allocated_bytes = allocated_bytes.max(input.capacity());
                // Without a timeout, a stalled client would hold its share of the budget forever.
                let has_input = match !input.is_empty() && allocated_bytes >= GRANULARITY_BYTES {
                    true => session.transport.receive_with_timeout(&mut input).await?,
                    false => session.transport.receive(&mut input).await?,
                };
                if !has_input {
                    return Ok(Disposition::Close);
                }
            }
            Err(error) => {
                session.reject(&Error::invalid(error)).await?;
                return Ok(Disposition::Close);
            }
        }
    }
}
