//! The request loop of one connection.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::{Buf, BytesMut};
use tokio::net::TcpStream;
use tokio::sync::OwnedSemaphorePermit;
use waybill_protocol::limits::MAX_REQUEST_BYTES;
use waybill_protocol::{Error, ErrorCode, Parsed, RequestParser};

use crate::budget::GRANULARITY_BYTES;
use crate::context::ServerContext;
use crate::session::{Disposition, Session};
use crate::transport::Transport;

const MIN_RECEIVE_BYTES: usize = 16 << 10;
/// A connection yields to the others on its thread after this many request and reply bytes.
const TURN_BYTES: usize = 64 << 10;

/// Serves a client until it disconnects, or hands the stream over to replication.
pub async fn serve_connection(stream: TcpStream, context: &Arc<ServerContext>) -> io::Result<()> {
    let mut session = Session::new(
        context,
        Transport::new(Box::new(stream), context.budget.clone()),
    );
    let limit = context.options.max_connections;
    let result = if context.connection_count.fetch_add(1, Relaxed) < limit {
        run_requests(&mut session, context).await
    } else {
        let error = Error::new(
            ErrorCode::TryAgain,
            format_args!("the limit of {limit} connections is reached"),
        );
        session.reject(&error).await.map(|()| Disposition::Close)
    };
    let result = async {
        let disposition = result?;
        session.submit_commits().await?;
        session.transport.flush().await.map(|()| disposition)
    }
    .await;
    context.connection_count.fetch_sub(1, Relaxed);
    if result? == Disposition::Replicate {
        context.node.serve_peer(session.transport.into_stream());
    }
    Ok(())
}

async fn run_requests(
    session: &mut Session<'_>,
    context: &ServerContext,
) -> io::Result<Disposition> {
    let (mut parser, mut input) = (RequestParser::default(), BytesMut::new());
    let mut large_request_permit: Option<OwnedSemaphorePermit> = None;
    // The capacity of the allocation, of which `input.capacity()` omits the consumed part.
    let (mut allocated_bytes, mut turn_bytes) = (0, 0);
    loop {
        match parser.parse(&input) {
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
