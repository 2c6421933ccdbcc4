//! One pipelined connection to one node.
//!
//! A background task owns the socket. Requests are written in the order in which they were queued,
//! and replies are matched to them by position. The first failure is permanent: it is returned for
//! every unanswered and every later request.

use std::collections::VecDeque;
use std::io;
use std::pin::{Pin, pin};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::BytesMut;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::{mpsc, oneshot};
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep};
use waybill_net::{Refusal, Stream, create_closed_error, create_timeout_error};

use crate::{
    Command, Connector, Error, Info, ReplyParser, Result, ServerError, Value, encode_command,
};

const QUEUE_CAPACITY: usize = 256;
const MAX_UNANSWERED_REQUESTS: usize = 16 * 1024;
/// No further request is taken from the queue while this many bytes wait for the socket.
const MAX_UNSENT_BYTES: usize = 256 * 1024;
const READ_BUFFER_BYTES: usize = 32 * 1024;

type Request = (Vec<u8>, ReplyTarget);

/// Where a reply goes, and in which form.
struct ReplyTarget {
    sender: oneshot::Sender<Value>,
    is_encoded: bool,
}

/// A pipelined connection without timeouts or retries. Clones share the socket, which is closed
/// when the last clone and the last [`PendingReply`] are dropped.
#[derive(Clone, Debug)]
pub struct Connection(Arc<Handle>);

#[derive(Debug)]
struct Handle {
    address: String,
    requests: mpsc::Sender<Request>,
    failure: Arc<OnceLock<Arc<io::Error>>>,
    task: AbortHandle,
}

impl Drop for Handle {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl Connection {
    /// Connects to the node at `address`, given as `HOST:PORT`.
    pub async fn connect(address: &str) -> Result<Self> {
        Self::connect_with(address, &Connector::default()).await
    }

    /// As [`Self::connect`], with the password and TLS settings of `connector`.
    pub async fn connect_with(address: &str, connector: &Connector) -> Result<Self> {
        Self::start(address, connector.connect(address).await, None)
    }

    /// Starts the task that owns `stream`, or converts its error. The connection fails once it has
    /// waited `reply_timeout` for its next reply, also if no caller waits for that.
    pub(crate) fn start(
        address: &str,
        stream: io::Result<Box<dyn Stream>>,
        reply_timeout: Option<Duration>,
    ) -> Result<Self> {
        let stream = stream.map_err(|cause| match cause.downcast::<Refusal>() {
            Ok(Refusal(reply)) => Error::Server(ServerError::parse(reply.as_bytes())),
            Err(cause) => Error::Connect {
                address: address.to_owned(),
                cause: Arc::new(cause),
            },
        })?;
        let (requests, mut queue) = mpsc::channel(QUEUE_CAPACITY);
        let failure = Arc::new(OnceLock::new());
        let task_failure = failure.clone();
        let task = tokio::spawn(async move {
            // The reply senders outlive the loop, so that their receivers find the failure set.
            let mut unanswered = VecDeque::new();
            if let Err(cause) =
                run_io_loop(stream, &mut queue, &mut unanswered, reply_timeout).await
            {
                task_failure.get_or_init(|| Arc::new(cause));
            }
        });
        Ok(Self(Arc::new(Handle {
            address: address.to_owned(),
            requests,
            failure,
            task: task.abort_handle(),
        })))
    }

    /// Sends the command that consists of `arguments` and waits for its reply. An error reply is
    /// returned as [`Error::Server`].
    pub async fn execute(&self, arguments: &[&[u8]]) -> Result<Value> {
        let mut request = Vec::new();
        encode_command(&mut request, arguments);
        self.queue_request(request, false).await?.await
    }

    /// As [`Self::execute`], for a [`Command`].
    pub async fn execute_command(&self, command: &Command) -> Result<Value> {
        self.send_command(command).await?.await
    }

    /// Queues `command` behind all earlier ones. Waits only while the queue is full.
    pub async fn send_command(&self, command: &Command) -> Result<PendingReply> {
        self.queue_request(command.encode(), command.is_reply_encoded)
            .await
    }

    /// Returns the node's `INFO` fields.
    pub async fn get_info(&self) -> Result<Info> {
        Info::from_reply(self.execute(&[b"INFO"]).await?)
    }

    /// Returns the address that was passed to [`Self::connect`].
    pub fn get_address(&self) -> &str {
        &self.0.address
    }

    /// Returns whether the connection has failed.
    pub fn is_closed(&self) -> bool {
        self.0.failure.get().is_some() || self.0.requests.is_closed()
    }

    /// Closes the socket for all clones, and returns the error with which their requests fail.
    pub(crate) fn close(&self, cause: io::Error) -> Error {
        self.0.failure.get_or_init(|| Arc::new(cause));
        self.0.task.abort();
        self.get_failure()
    }

    /// Waits for `operation`, which uses this connection. A timeout closes the connection, because
    /// all later replies on it are queued behind the missing one.
    pub(crate) async fn wait_with_timeout<T>(
        &self,
        timeout: Duration,
        operation: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let result = tokio::time::timeout(timeout, operation).await;
        result.unwrap_or_else(|_| Err(self.close(create_timeout_error("the request", timeout))))
    }

    async fn queue_request(&self, request: Vec<u8>, is_encoded: bool) -> Result<PendingReply> {
        let (sender, receiver) = oneshot::channel();
        let target = ReplyTarget { sender, is_encoded };
        let result = self.0.requests.send((request, target)).await;
        result.map_err(|_| self.get_failure())?;
        Ok(PendingReply {
            connection: self.clone(),
            receiver,
        })
    }

    fn get_failure(&self) -> Error {
        let describe_shutdown = || Arc::new(io::Error::other("the runtime has shut down"));
        Error::Disconnected {
            address: self.0.address.clone(),
            cause: self.0.failure.get_or_init(describe_shutdown).clone(),
        }
    }
}

/// The future reply to a queued command. Dropping it does not withdraw the command.
#[derive(Debug)]
#[must_use = "the reply reports whether the command succeeded"]
pub struct PendingReply {
    connection: Connection,
    receiver: oneshot::Receiver<Value>,
}

impl Future for PendingReply {
    type Output = Result<Value>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let reply = std::task::ready!(Pin::new(&mut self.receiver).poll(context));
        Poll::Ready(reply.map_or_else(|_| Err(self.connection.get_failure()), Value::into_result))
    }
}

async fn run_io_loop(
    stream: impl AsyncRead + AsyncWrite,
    queue: &mut mpsc::Receiver<Request>,
    unanswered: &mut VecDeque<ReplyTarget>,
    reply_timeout: Option<Duration>,
) -> io::Result<()> {
    let (mut reader, mut writer) = tokio::io::split(stream);
    let (mut input, mut output) = (BytesMut::new(), BytesMut::new());
    let mut parser = ReplyParser::default();
    let mut has_output = false;
    let reply_timeout = reply_timeout.unwrap_or(Duration::MAX);
    let mut reply_timer = pin!(sleep(reply_timeout));
    let mut wait_start_time = Instant::now();
    loop {
        if input.capacity() - input.len() < READ_BUFFER_BYTES / 8 {
            input.reserve(READ_BUFFER_BYTES);
        }
        let has_capacity =
            output.len() < MAX_UNSENT_BYTES && unanswered.len() < MAX_UNANSWERED_REQUESTS;
        tokio::select! {
            // Queued requests are taken first, so that they share one write system call.
            biased;
            request = queue.recv(), if has_capacity => {
                let Some((bytes, target)) = request else { return Ok(()) };
                output.extend_from_slice(&bytes);
                if unanswered.is_empty() {
                    wait_start_time = Instant::now();
                }
                unanswered.push_back(target);
                has_output = true;
            }
            result = reader.read_buf(&mut input) => {
                if result? == 0 {
                    return Err(create_closed_error());
                }
                wait_start_time = Instant::now();
                deliver_replies(&mut parser, &mut input, unanswered)?;
            }
            result = send_output(&mut writer, &mut output), if has_output => has_output = result?,
            () = &mut reply_timer, if !unanswered.is_empty() => {
                match reply_timeout.checked_sub(wait_start_time.elapsed()) {
                    Some(remaining_time) => reply_timer.set(sleep(remaining_time)),
                    None => return Err(create_timeout_error("the request", reply_timeout)),
                }
            }
        }
    }
}

/// Passes each complete reply in `input` to the oldest request in `unanswered`.
fn deliver_replies(
    parser: &mut ReplyParser,
    input: &mut BytesMut,
    unanswered: &mut VecDeque<ReplyTarget>,
) -> io::Result<()> {
    loop {
        let result = match unanswered.front() {
            Some(target) if target.is_encoded => parser.split_encoded_reply(input),
            _ => parser.parse_reply(input),
        };
        let Some(reply) = result.map_err(io::Error::other)? else {
            return Ok(());
        };
        let Some(target) = unanswered.pop_front() else {
            return Err(io::Error::other(format!("unrequested reply {reply:?}")));
        };
        // This fails only if the caller has dropped its `PendingReply`.
        let _ = target.sender.send(reply);
    }
}

/// Sends a part of `output`, and returns whether output remains, there or in the buffer of a TLS
/// stream. Cancellation loses no bytes.
async fn send_output(
    writer: &mut (impl AsyncWrite + Unpin),
    output: &mut BytesMut,
) -> io::Result<bool> {
    writer.write_buf(output).await?;
    if output.is_empty() {
        writer.flush().await?;
    }
    Ok(!output.is_empty())
}

#[cfg(test)]
mod tests {
    use tokio::io::{BufWriter, duplex};

    use super::*;

    /// Like TLS, `BufWriter` accepts bytes that it has not sent.
    #[tokio::test]
    async fn flushes_requests_while_waiting_for_replies() {
        let (stream, mut node) = duplex(2);
        let (requests, mut queue) = mpsc::channel(1);
        let target = ReplyTarget {
            sender: oneshot::channel().0,
            is_encoded: false,
        };
        requests.try_send((b"request".to_vec(), target)).unwrap();
        tokio::spawn(async move {
            run_io_loop(
                BufWriter::new(stream),
                &mut queue,
                &mut VecDeque::new(),
                None,
            )
            .await
        });

        let mut received = [0; 7];
        let read = tokio::time::timeout(Duration::from_secs(60), node.read_exact(&mut received));
        read.await.unwrap().unwrap();

        assert_eq!(&received, b"request");
    }
}
