//! Copies a node's log and checkpoint without being its follower, for backups and repairs.
//!
//! A copy uses the follower's protocol, but the node neither remembers nor counts it, and draws no
//! conclusion about itself from the position that a copy asks for.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use tokio::sync::mpsc;
use tokio::task::JoinHandle;
use tokio::time::{MissedTickBehavior, interval, timeout};
use waybill_net::{Connector, Refusal};
use waybill_store::Checkpoint;
use waybill_wal::{FrameBatch, LogPosition};
use xxhash_rust::xxh3::xxh3_64;

use crate::protocol::{
    Channel, CloseReason, CopyRequest, Heartbeat, Hello, Message, Purpose, Report, SeedOffer,
    Timestamp,
};
use crate::transport::{connect_to_peer, transfer_bytes};
use crate::{NodeId, Peer, PeerStream, ProcessId};

/// A node sends a heartbeat about every 50 ms.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(10);
const REPORT_INTERVAL: Duration = Duration::from_millis(500);
/// Messages hold about 1 MiB at most.
const MAX_QUEUED_MESSAGE_COUNT: usize = 16;

/// Why a copy has ended.
#[derive(Debug, thiserror::Error)]
pub enum CopyError {
    /// The connection failed, or delivered damaged or unexpected bytes.
    #[error("{0}")]
    Connection(String),
    /// The node refused the password, or needs the admin password.
    #[error("{0}")]
    Unauthorized(String),
    /// The node closed the connection.
    #[error(transparent)]
    Closed(CloseReason),
}

impl CopyError {
    /// Returns whether the node's stored data failed verification.
    pub fn is_corruption(&self) -> bool {
        matches!(
            self,
            Self::Closed(CloseReason::StoredDamage(_) | CloseReason::DamagedSeedFile { .. })
        )
    }

    /// Returns whether the node holds another database or another history than the request.
    pub fn is_conflict(&self) -> bool {
        matches!(
            self,
            Self::Closed(CloseReason::Foreign { .. } | CloseReason::Forked { .. })
        )
    }

    /// Returns whether the node's log ends before the requested LSN.
    pub fn is_short_log(&self) -> bool {
        matches!(self, Self::Closed(CloseReason::Transient(reason)) if reason.contains("log ends at"))
    }

    fn from_connect_error(error: io::Error) -> Self {
        let refusal = error.get_ref().and_then(|cause| cause.downcast_ref());
        let code = refusal.and_then(|Refusal(text)| text.split(' ').next());
        match code {
            Some("NOAUTH" | "NOPERM" | "WRONGPASS") => Self::Unauthorized(error.to_string()),
            _ => Self::from_cause(error),
        }
    }

    fn from_cause(cause: impl ToString) -> Self {
        Self::Connection(cause.to_string())
    }
}

/// What a node has sent, after its checksums were verified.
#[derive(Debug)]
pub enum CopyEvent {
    /// The node's state. It precedes all frames, and repeats while there are none. The time of its
    /// mark counts from [`CopyStream::open`], so a positive one is later than that call.
    Heartbeat(Heartbeat),
    /// The next frames. Those above the last heartbeat's quorum LSN may never commit.
    Frames(FrameBatch),
    /// The next bytes of a requested file.
    FileChunk {
        /// The index of the file in the checkpoint.
        file_index: usize,
        /// The offset of `bytes` in the file.
        offset: u64,
        /// The contents, as stored on the node. They may be damaged there.
        bytes: Bytes,
    },
}

/// A checkpoint that the node keeps until [`CopyStream::release_checkpoint`].
#[derive(Clone, Debug)]
pub struct OfferedCheckpoint {
    /// Its position in the log.
    pub offer: SeedOffer,
    /// Its manifest.
    pub checkpoint: Arc<Checkpoint>,
}

type Received = Result<(Message, Bytes), CopyError>;

/// One connection of a copy. The caller may pause for any time between events.
#[derive(Debug)]
pub struct CopyStream {
    position: LogPosition,
    input: mpsc::Receiver<Received>,
    /// Carries at most a request for files and a release at a time.
    output: mpsc::UnboundedSender<Message>,
    task: JoinHandle<()>,
}

impl CopyStream {
    /// Connects to the node at `address`. It offers a checkpoint if `request` asks for one, or if
    /// it does not retain `request.after`; in that case the frames start where the checkpoint needs.
    pub async fn open(
        connector: &Connector,
        address: &str,
        request: CopyRequest,
    ) -> Result<(Self, Option<OfferedCheckpoint>), CopyError> {
        let stream = connect_to_peer(connector, address, SILENCE_TIMEOUT).await;
        let stream = stream.map_err(CopyError::from_connect_error)?;
        let opened_at = Instant::now();
        let mut channel = Channel::for_follower();
        channel.output.push_message(&Message::Hello(Hello {
            process_id: ProcessId(0),
            zone: None,
            state: None,
            follower: Peer {
                node_id: NodeId(0),
                address: "copy".to_owned(),
            },
            sent_at: Timestamp(0),
            history: None,
            purpose: Purpose::Copy(request),
            adopted_epoch_id: None,
            remaining_disk_bytes: None,
        }));
        let (input_sender, input) = mpsc::channel(MAX_QUEUED_MESSAGE_COUNT);
        let (output, output_receiver) = mpsc::unbounded_channel();
        let mut copy = Self {
            position: LogPosition {
                lsn: 0,
                checksum: 0,
            },
            input,
            output,
            task: tokio::spawn(run_connection(
                stream,
                channel,
                opened_at,
                input_sender,
                output_receiver,
            )),
        };
        let (Message::Accept { requires_seed, .. }, _) = copy.receive_message().await? else {
            return Err(reject_message());
        };
        if !requires_seed {
            copy.position = request.after.ok_or_else(reject_message)?;
            return Ok((copy, None));
        }
        let (Message::SeedOffer(offer), manifest) = copy.receive_message().await? else {
            return Err(reject_message());
        };
        let checkpoint = Arc::new(Checkpoint::decode(&manifest).map_err(CopyError::from_cause)?);
        copy.position = offer.stream_after;
        Ok((copy, Some(OfferedCheckpoint { offer, checkpoint })))
    }

    /// Returns the position that the next frames continue.
    pub fn get_position(&self) -> LogPosition {
        self.position
    }

    /// Requests each file of the offered checkpoint from its offset in `file_offsets`.
    pub fn request_files(&self, file_offsets: Vec<u64>) {
        self.send_message(Message::SeedRequest { file_offsets });
    }

    /// Lets the node remove the files of the offered checkpoint.
    pub fn release_checkpoint(&self) {
        self.send_message(Message::SeedVerified);
    }

    /// Makes the node verify its file `name` of the offered checkpoint, which ends the stream.
    pub async fn report_damaged_file(&mut self, name: String, reason: String) {
        self.send_message(Message::Close(CloseReason::DamagedSeedFile {
            name,
            reason,
        }));
        let wait_for_end = async { while self.receive_event().await.is_ok() {} };
        let _ = tokio::time::timeout(SILENCE_TIMEOUT, wait_for_end).await;
    }

    /// Waits for the next event.
    pub async fn receive_event(&mut self) -> Result<CopyEvent, CopyError> {
        match self.receive_message().await? {
            (Message::Heartbeat(heartbeat), _) => Ok(CopyEvent::Heartbeat(heartbeat)),
            (Message::Frames, bytes) => {
                let batch =
                    FrameBatch::verify(self.position, bytes).map_err(report_transit_damage)?;
                self.position = batch.get_last();
                Ok(CopyEvent::Frames(batch))
            }
            (
                Message::FileChunk {
                    file_index,
                    offset,
                    checksum,
                },
                bytes,
            ) => match xxh3_64(&bytes) == checksum {
                true => Ok(CopyEvent::FileChunk {
                    file_index,
                    offset,
                    bytes,
                }),
                false => Err(report_transit_damage(format_args!(
                    "checksum mismatch in file {file_index} at offset {offset}"
                ))),
            },
            _ => Err(reject_message()),
        }
    }

    fn send_message(&self, message: Message) {
        // If the task has ended, the next event is its error.
        let _ = self.output.send(message);
    }

    async fn receive_message(&mut self) -> Received {
        let received = timeout(SILENCE_TIMEOUT, self.input.recv())
            .await
            .ok()
            .flatten();
        let silence =
            || CopyError::Connection(format!("no message arrived for {SILENCE_TIMEOUT:?}"));
        match received.ok_or_else(silence)?? {
            (Message::Close(reason), _) => Err(CopyError::Closed(reason)),
            received => Ok(received),
        }
    }
}

impl Drop for CopyStream {
    fn drop(&mut self) {
        self.task.abort();
    }
}

fn reject_message() -> CopyError {
    CopyError::from_cause("an unexpected message arrived")
}

fn report_transit_damage(cause: impl std::fmt::Display) -> CopyError {
    CopyError::Connection(format!("damage in transit: {cause}"))
}

/// Moves messages until the connection fails. Its reports continue while `input` is full, which
/// tells the node that the copy is slow rather than gone.
async fn run_connection(
    mut stream: Box<dyn PeerStream>,
    mut channel: Channel,
    opened_at: Instant,
    input: mpsc::Sender<Received>,
    mut output: mpsc::UnboundedReceiver<Message>,
) {
    let mut reports = interval(REPORT_INTERVAL);
    reports.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let (mut decoded, mut is_accepted) = (None, false);
    let error = loop {
        if decoded.is_none() {
            decoded = match channel.input.decode_message() {
                Ok(message) => message,
                Err(error) => break io::Error::other(error),
            };
            is_accepted |= decoded.is_some();
        }
        let can_receive = decoded.is_none();
        let can_report = is_accepted && !channel.output.has_remaining();
        tokio::select! {
            biased;
            _ = reports.tick(), if can_report => {
                channel.output.push_message(&Message::Report(Report {
                    sent_at: opened_at.elapsed().into(),
                    ..Report::default()
                }));
            }
            Some(message) = output.recv() => channel.output.push_message(&message),
            Ok(permit) = input.reserve(), if !can_receive => {
                permit.send(Ok(decoded.take().expect("a message is waiting")));
            }
            result = transfer_bytes(&mut stream, &mut channel, can_receive) => {
                if let Err(error) = result {
                    break error;
                }
            }
        }
    };
    // The receiver is dropped only together with this task.
    let _ = input.send(Err(CopyError::from_cause(error))).await;
}
