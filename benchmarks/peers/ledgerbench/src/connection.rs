//! A pipelined connection, for any wire protocol.

use std::net::SocketAddr;

use anyhow::{Context, Result, ensure};
use bytes::BytesMut;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::{mpsc, oneshot};

/// A send error means that the caller was cancelled.
pub type ReplySender<T> = oneshot::Sender<Result<T>>;

/// Encodes the requests of one connection, and matches the replies to them.
pub trait Codec: Default + Send + 'static {
    type Request: Send;
    type Reply: Send;

    /// The bytes that the server sends before the first request.
    const GREETING_LENGTH: usize = 0;

    fn encode_request(
        &mut self,
        request: Self::Request,
        sender: ReplySender<Self::Reply>,
        output: &mut BytesMut,
    ) -> Result<()>;

    /// Follows the last of the requests that are written together.
    fn finish_requests(&mut self, _output: &mut BytesMut) {}

    /// Removes the complete replies from `input`, and passes them to their senders.
    fn deliver_replies(&mut self, input: &mut BytesMut) -> Result<()>;
}

pub struct Connection<C: Codec> {
    requests: mpsc::UnboundedSender<(C::Request, ReplySender<C::Reply>)>,
}

impl<C: Codec> Connection<C> {
    pub async fn connect(address: SocketAddr) -> Result<Self> {
        let mut stream = TcpStream::connect(address)
            .await
            .with_context(|| format!("cannot connect to {address}"))?;
        stream.set_nodelay(true)?;
        stream.read_exact(&mut vec![0; C::GREETING_LENGTH]).await?;
        let (requests, receiver) = mpsc::unbounded_channel();
        tokio::spawn(async move {
            if let Err(error) = run_io_loop::<C>(stream, receiver).await {
                eprintln!("connection to {address} failed: {error:#}");
            }
        });
        Ok(Self { requests })
    }

    pub async fn execute_request(&self, request: C::Request) -> Result<C::Reply> {
        let (sender, receiver) = oneshot::channel();
        let is_sent = self.requests.send((request, sender)).is_ok();
        ensure!(is_sent, "connection closed before the request");
        receiver
            .await
            .context("connection closed before the reply")?
    }
}

async fn run_io_loop<C: Codec>(
    mut stream: TcpStream,
    mut requests: mpsc::UnboundedReceiver<(C::Request, ReplySender<C::Reply>)>,
) -> Result<()> {
    let (mut reader, mut writer) = stream.split();
    let (mut input, mut output) = (BytesMut::new(), BytesMut::new());
    let mut codec = C::default();
    loop {
        if input.capacity() - input.len() < 4096 {
            input.reserve(32 * 1024);
        }
        tokio::select! {
            // Queued requests are drained first, so that they share one write system call.
            biased;
            request = requests.recv() => {
                let Some((request, sender)) = request else { return Ok(()) };
                codec.encode_request(request, sender, &mut output)?;
                if requests.is_empty() {
                    codec.finish_requests(&mut output);
                }
            }
            result = writer.write_buf(&mut output), if !output.is_empty() => { result?; }
            result = reader.read_buf(&mut input) => ensure!(result? > 0, "unexpected end of stream"),
        }
        codec.deliver_replies(&mut input)?;
    }
}
