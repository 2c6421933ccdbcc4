//! The request loop of one connection.

use std::io;
use std::sync::Arc;

use tokio::net::TcpStream;
use tokio::task::JoinHandle;
use tokio::time::{Instant, timeout_at};
use waybill_net::MAX_PASSWORD_BYTES;
use waybill_protocol::limits::MAX_REQUEST_BYTES;
use waybill_protocol::{Error, ErrorCode, Parsed, RequestParser};

use crate::clients::Slot;
use crate::context::ServerContext;
use crate::input_buffer::InputBuffer;
use crate::session::{Disposition, Session};
use crate::transport::Transport;

/// A congested connection buffers this many request bytes before it executes more of them.
const MAX_DEFERRED_BYTES: usize = 256 << 10;
/// A connection yields to the others on its thread after this many request and reply bytes.
const TURN_BYTES: usize = 64 << 10;
/// The longest request of a connection that has not authenticated, or that is in the reserve.
pub const MAX_RESTRICTED_REQUEST_BYTES: usize = 4 * MAX_PASSWORD_BYTES;

/// Serves a client or a peer until it disconnects.
pub async fn serve_connection(
    socket: TcpStream,
    mut slot: Slot,
    context: &Arc<ServerContext>,
) -> io::Result<()> {
    let deadline = Instant::now() + context.settings.get_options().security.auth_timeout;
    let transport = timeout_at(
        deadline,
        Transport::accept(socket, context, slot.client.clone()),
    )
    .await??;
    let mut session = Session::new(context, transport, &mut slot);
    let disposition = run_session(&mut session, deadline).await?;
    session.end_turn().await?;
    session.transport.flush().await?;
    if disposition != Disposition::Replicate {
        return session.transport.close().await;
    }
    let stream = session.transport.into_stream();
    let mut task = PeerTask(context.node.serve_peer(stream));
    Ok((&mut task.0).await?)
}

/// Ends the task that serves a peer when its connection is dropped, as by `CLIENT KILL`.
struct PeerTask(JoinHandle<()>);

impl Drop for PeerTask {
    fn drop(&mut self) {
        self.0.abort();
    }
}

async fn run_session(session: &mut Session<'_>, auth_deadline: Instant) -> io::Result<Disposition> {
    let mut input = InputBuffer::default();
    if session.is_authenticated() {
        session.mark_authenticated();
    }
    session.slot.allow_eviction();
    while !session.is_authenticated() || session.slot.is_in_reserve() {
        let is_authenticated = session.is_authenticated();
        let step = Box::pin(run_restricted_request(session, &mut input));
        let disposition = if is_authenticated {
            step.await?
        } else {
            timeout_at(auth_deadline, step).await??
        };
        if disposition != Disposition::Continue {
            return Ok(disposition);
        }
    }
    run_requests(session, input).await
}

/// Executes one small request and sends its reply, or lets the connection leave the reserve.
async fn run_restricted_request(
    session: &mut Session<'_>,
    input: &mut InputBuffer,
) -> io::Result<Disposition> {
    let mut parser = RequestParser::default();
    let error = loop {
        match parser.parse(input.get_bytes()) {
            Ok(Parsed::Request(length)) => {
                session.slot.prevent_eviction();
                let request = parser.get_arguments(input.get_bytes());
                let disposition = session.execute(request).await?;
                session.slot.allow_eviction();
                input.consume_bytes(length);
                session.end_turn().await?;
                session.transport.flush().await?;
                return Ok(disposition);
            }
            Ok(Parsed::Ignored(length)) => input.consume_bytes(length),
            Ok(Parsed::Incomplete) if input.get_length() < MAX_RESTRICTED_REQUEST_BYTES => {
                if !session.transport.receive(input).await? {
                    return Ok(Disposition::Close);
                }
            }
            Ok(Parsed::Incomplete | Parsed::TooLarge) if session.is_authenticated() => {
                match session.slot.become_client() {
                    Ok(()) => return Ok(Disposition::Continue),
                    Err(error) => break error,
                }
            }
            Ok(Parsed::Incomplete | Parsed::TooLarge) => {
                let message = format_args!(
                    "authentication required for a request above {MAX_RESTRICTED_REQUEST_BYTES} bytes"
                );
                break Error::new(ErrorCode::NoAuth, message);
            }
            Err(error) => break Error::invalid(error),
        }
    };
    session.reject(&error).await?;
    Ok(Disposition::Close)
}

async fn run_requests(
    session: &mut Session<'_>,
    mut input: InputBuffer,
) -> io::Result<Disposition> {
    let mut parser = RequestParser::default();
    let mut turn_bytes = 0;
    let mut is_input_open = true;
    loop {
        match parser.parse(input.get_bytes()) {
            // Requests are usually far smaller than their replies, so they are the ones to hold back.
            Ok(Parsed::Request(_))
                if session.transport.is_congested()
                    && input.get_length() < MAX_DEFERRED_BYTES
                    && is_input_open =>
            {
                session.end_turn().await?;
                let receive = session.transport.receive_while_congested(&mut input);
                is_input_open = receive.await?;
            }
            Ok(Parsed::Request(_))
                if session
                    .needs_commit_permit(&input, || parser.get_arguments(input.get_bytes())) =>
            {
                Box::pin(session.acquire_commit_permit(&mut input)).await?;
            }
            Ok(Parsed::Request(length)) => {
                // The request borrows the buffer, and may wait for long.
                if input.has_excess_capacity() {
                    session.transport.release_input(&mut input);
                }
                let backlog_bytes = session.transport.replies.get_backlog_bytes();
                let request = parser.get_arguments(input.get_bytes());
                match session.execute(request).await? {
                    Disposition::Continue => {}
                    disposition => return Ok(disposition),
                }
                input.consume_bytes(length);
                parser.release_memory();
                let new_backlog_bytes = session.transport.replies.get_backlog_bytes();
                turn_bytes += length + new_backlog_bytes.saturating_sub(backlog_bytes);
                if session.transport.overdraft_permit.is_some() {
                    Box::pin(end_overdraft(session, &mut input)).await?;
                } else if turn_bytes >= TURN_BYTES || session.has_used_its_time() {
                    turn_bytes = 0;
                    session.end_turn().await?;
                    session.transport.yield_turn(&input).await?;
                }
            }
            Ok(Parsed::Ignored(length)) => input.consume_bytes(length),
            Ok(Parsed::TooLarge) => {
                let error = Error::invalid(format_args!(
                    "the request exceeds the limit of {MAX_REQUEST_BYTES} bytes; use an import (IMPORT.BEGIN) with smaller parts"
                ));
                session.reject(&error).await?;
                parser.release_memory();
                session.transport.overdraft_permit = None;
            }
            Ok(Parsed::Incomplete) => {
                session.end_turn().await?;
                if input.get_length() == 0 {
                    turn_bytes = 0;
                }
                let is_open = match session.has_subscriptions() && input.get_length() == 0 {
                    true => Box::pin(session.receive_or_publish(&mut input)).await?,
                    false => session.transport.receive(&mut input).await?,
                };
                if !is_open {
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

/// Passes the overdraft on once the executed request holds no memory.
async fn end_overdraft(session: &mut Session<'_>, input: &mut InputBuffer) -> io::Result<()> {
    session.transport.release_input(input);
    session.end_turn().await?;
    session.transport.flush().await?;
    session.transport.overdraft_permit = None;
    Ok(())
}
