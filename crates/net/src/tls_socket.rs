//! The socket below an accepted TLS stream, which bounds the memory of that stream.

use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::{AcquireError, OwnedSemaphorePermit, Semaphore};

use crate::tls::RECEIVE_BUFFER_BYTES;

/// Enough for a usual handshake and `AUTH`, which thus never wait for other connections.
const INITIAL_INPUT_BYTES: usize = 4 << 10;

type PermitFuture =
    Pin<Box<dyn Future<Output = Result<OwnedSemaphorePermit, AcquireError>> + Send>>;

/// rustls buffers up to 64 KiB of an unfinished message, so few peers without a password may send
/// that much at once.
enum InputLimit {
    RemainingBytes(usize),
    Waiting(PermitFuture),
    Unlimited {
        _permit: Option<OwnedSemaphorePermit>,
    },
}

/// Buffers input, and holds no buffer while none arrives.
pub struct TlsSocket {
    pub(crate) socket: TcpStream,
    buffer: Vec<u8>,
    /// The length of the returned part of `buffer`.
    start_offset: usize,
    received_length: usize,
    limit: InputLimit,
    permits: Arc<Semaphore>,
}

impl TlsSocket {
    pub(crate) fn new(socket: TcpStream, permits: Arc<Semaphore>) -> Self {
        Self {
            socket,
            buffer: Vec::new(),
            start_offset: 0,
            received_length: 0,
            limit: InputLimit::RemainingBytes(INITIAL_INPUT_BYTES),
            permits,
        }
    }

    /// Must be called once the peer has authenticated, or the caller bounds its connections itself.
    pub fn remove_input_limit(&mut self) {
        self.limit = InputLimit::Unlimited { _permit: None };
    }

    /// Returns the number of bytes that were read since the last call.
    pub fn take_received_length(&mut self) -> usize {
        std::mem::take(&mut self.received_length)
    }

    /// Returns how many bytes the next read of the socket may take.
    fn poll_max_length(&mut self, context: &mut Context<'_>) -> Poll<usize> {
        loop {
            self.limit = match &mut self.limit {
                InputLimit::RemainingBytes(0) => {
                    InputLimit::Waiting(Box::pin(self.permits.clone().acquire_owned()))
                }
                InputLimit::RemainingBytes(length) => return Poll::Ready(*length),
                InputLimit::Waiting(permit) => InputLimit::Unlimited {
                    _permit: ready!(permit.as_mut().poll(context)).ok(),
                },
                InputLimit::Unlimited { .. } => return Poll::Ready(RECEIVE_BUFFER_BYTES),
            };
        }
    }

    fn poll_refill_buffer(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        // It is freed unless bytes arrive.
        let mut buffer = std::mem::take(&mut self.buffer);
        self.start_offset = 0;
        let max_length = ready!(self.poll_max_length(context));
        buffer.clear();
        buffer.reserve_exact(max_length);
        let mut socket = (&mut self.socket).take(max_length as u64);
        let length = ready!(pin!(socket.read_buf(&mut buffer)).poll(context))?;
        if let InputLimit::RemainingBytes(remaining_length) = &mut self.limit {
            *remaining_length -= length;
        }
        self.buffer = buffer;
        Poll::Ready(Ok(()))
    }
}

impl AsyncRead for TlsSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.start_offset == self.buffer.len() {
            ready!(self.poll_refill_buffer(context))?;
        }
        let length = output
            .remaining()
            .min(self.buffer.len() - self.start_offset);
        output.put_slice(&self.buffer[self.start_offset..][..length]);
        self.start_offset += length;
        self.received_length += length;
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for TlsSocket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(context, buffers)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
