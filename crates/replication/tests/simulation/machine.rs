//! One machine of a [`Cluster`](crate::cluster::Cluster): its disk, clock, process and faults.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Buf;
use waybill_cluster_driver::{NodeClock, NodeDriver, Socket, StreamFault};
use waybill_engine::{Clock, Database, Stage};
use waybill_faultfs::FaultFileSystem;
use waybill_replication::protocol::Channel;
use waybill_replication::{NodeError, NodeOptions, NodeState};

pub struct Machine {
    pub disk: FaultFileSystem,
    pub options: NodeOptions,
    /// Faults of the bytes that this machine receives from its upstream.
    pub link: Link,
    /// Whether seed jobs are left unfinished.
    pub holds_jobs: bool,
    /// The error with which the last process exited.
    pub failure: Option<NodeError>,
    /// Whether other machines can open connections to this one.
    pub is_listening: bool,
    /// Whether the process is stopped. Connections to it open, but get no answer.
    pub is_frozen: bool,
    /// Whether the database runs no stage, as when a sync of its log hangs.
    pub is_log_stalled: bool,
    /// Whether the supervisor is not polled, as when a sync of the node file hangs.
    pub is_supervisor_stalled: bool,
    /// The error of a call from this machine that opens no connection.
    pub call_error_kind: io::ErrorKind,
    /// An OS error code that replaces `call_error_kind`.
    pub call_os_error: Option<i32>,
    pub clock: Arc<NodeClock>,
    pub process: Option<NodeDriver>,
}

#[derive(Default)]
pub struct Link {
    /// The bytes delivered over all connections.
    pub delivered_bytes: u64,
    /// The connection breaks once, when `delivered_bytes` reaches this value.
    pub cut_offset: Option<u64>,
    /// A bit flips in the byte at this value of `delivered_bytes`.
    pub flip_offset: Option<u64>,
    pub bytes_per_tick: Option<u64>,
    /// Neither direction delivers anything, and no connection opens.
    pub is_silent: bool,
}

impl Link {
    /// Applies the faults to `stream`, and returns the limit on its input in this tick.
    pub fn prepare_stream(&self, stream: &Socket, can_receive: bool) -> usize {
        let limits = [
            self.bytes_per_tick,
            self.cut_offset.map(|offset| offset - self.delivered_bytes),
            (self.is_silent || !can_receive).then_some(0),
        ];
        let max_bytes = limits.into_iter().flatten().min().unwrap_or(u64::MAX) as usize;
        stream.set_windows(if self.is_silent { 0 } else { usize::MAX }, max_bytes);
        stream.set_input_fault(self.flip_offset.map(|offset| {
            let fault = StreamFault::FlipBit((offset % 8) as u8);
            ((offset - self.delivered_bytes) as usize, fault)
        }));
        max_bytes
    }

    /// Counts `byte_count` bytes from `stream`, and clears the faults that they have reached.
    pub fn record_delivery(&mut self, stream: &Socket, byte_count: usize) {
        self.delivered_bytes += byte_count as u64;
        (self.flip_offset).take_if(|offset| *offset < self.delivered_bytes);
        if self.cut_offset == Some(self.delivered_bytes) {
            self.cut_offset = None;
            stream.cut();
        }
    }
}

impl Machine {
    /// Creates a machine without a process.
    pub fn new(disk: FaultFileSystem, options: NodeOptions, clock: Arc<NodeClock>) -> Self {
        Self {
            disk,
            options,
            link: Link::default(),
            holds_jobs: false,
            failure: None,
            is_listening: true,
            is_frozen: false,
            is_log_stalled: false,
            is_supervisor_stalled: false,
            call_error_kind: io::ErrorKind::ConnectionRefused,
            call_os_error: None,
            clock,
            process: None,
        }
    }

    pub fn get_node(&self) -> Option<&Arc<NodeState>> {
        self.process.as_ref().map(|process| &process.node)
    }

    pub fn get_time(&self) -> Duration {
        self.clock.get_monotonic_time()
    }

    /// Returns the error of a connection from this machine that does not open.
    pub fn get_connect_error(&self) -> io::Error {
        (self.call_os_error).map_or(self.call_error_kind.into(), io::Error::from_raw_os_error)
    }
}

pub fn transfer_output(source: &mut Channel, destination: &mut Channel) {
    let bytes = source.output.copy_to_bytes(source.output.remaining());
    destination.input.push_bytes(&bytes);
}

/// Runs all stages until none has work. The scrub is left out so that only a sender finds damage.
pub fn run_stages(database: &Database) {
    let run_all = || {
        let stages = Stage::ALL
            .into_iter()
            .filter(|stage| *stage != Stage::Scrub);
        stages
            .filter(|stage| matches!(database.run_stage(*stage), Ok(true)))
            .count()
    };
    while run_all() > 0 {}
}
