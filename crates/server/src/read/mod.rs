//! Executes `READ`s against one view.
//!
//! The lookups of up to 16 queries of a `READ`, and of a connection's pipelined `READ`s, are
//! interleaved so that their CPU cache misses overlap. The replies are then written in order.

mod admission;
mod backlog;
mod blocking;
mod deferred;
mod group;
mod query;
mod reservation;
mod rows;
mod schema;

use std::vec;

use waybill_engine::{View, convert_storage_error};
use waybill_protocol::limits::MAX_REPLY_BYTES;
use waybill_protocol::{Arguments, Error, OwnedArguments, ProtocolVersion, ReplyWriter};
use waybill_store::{BlockReservation, IoMode, ReadError};
use waybill_vfs::CacheMisses;

pub use self::admission::ReadAdmission;
pub use self::backlog::{ReadBacklog, Saturation};
pub use self::blocking::BlockingReads;
use self::blocking::ReadLimit;
pub use self::deferred::DeferredRead;
use self::group::{Group, StartedRead};
pub use self::rows::write_columns;
pub use self::schema::{write_column_definition, write_column_types};
use crate::budget::{ReplyReservation, SMALL_BUFFER_BYTES};
use crate::counters;

/// An I/O thread abandons a read whose reply exceeds this, or that has more arguments.
pub const MAX_INLINE_REPLY_BYTES: usize = 256 << 10;
const MAX_INLINE_ARGUMENT_COUNT: usize = 3000;

/// Why a read stopped before its end.
pub enum Interruption {
    /// The read needs the disk, or would occupy the I/O thread for too long.
    WouldBlock,
    /// The output has exceeded the limit of this attempt.
    TooLong,
    Failed(Error),
}

impl Interruption {
    fn check_length(length: usize, max_length: usize) -> Result<(), Self> {
        (length <= max_length).then_some(()).ok_or(Self::TooLong)
    }
}

impl From<Error> for Interruption {
    fn from(error: Error) -> Self {
        Self::Failed(error)
    }
}

impl From<ReadError> for Interruption {
    fn from(error: ReadError) -> Self {
        match error {
            ReadError::WouldBlock => Self::WouldBlock,
            ReadError::Storage(error) => Self::Failed(convert_storage_error(&error)),
        }
    }
}

/// The first attempts at several reads, which do not wait for the disk.
pub struct FirstAttempts<'a> {
    group: Group<'a>,
    reads: vec::IntoIter<(StartedRead<'a>, CacheMisses)>,
}

impl<'a> FirstAttempts<'a> {
    /// Runs the lookups of the first queries of all `reads`.
    pub fn start(view: &'a View, reads: &'a [OwnedArguments], version: ProtocolVersion) -> Self {
        let mut group = Group::new(view, IoMode::CacheOnly, version, 2 * reads.len());
        let add_read = |read: &'a OwnedArguments| {
            (group.add_read(read.get_arguments()), CacheMisses::default())
        };
        let mut reads: Vec<_> = reads.iter().map(add_read).collect();
        CacheMisses::default().run_attempt(|| {
            group.look_up(|query_index| {
                let index = reads.partition_point(|(read, _)| read.queries.end <= query_index);
                reads[index].1.claim_current_misses();
            });
        });
        let reads = reads.into_iter();
        Self { group, reads }
    }

    /// Writes the reply to the next read, or writes nothing and returns what that read has missed.
    pub fn write_next_reply(
        &mut self,
        writer: &mut ReplyWriter<'_>,
        max_length: usize,
    ) -> Result<(), CacheMisses> {
        let (read, mut misses) = self.reads.next().expect("a read is unanswered");
        match misses.run_attempt(|| read.write_inline_reply(&mut self.group, writer, max_length)) {
            true => Ok(()),
            false => Err(misses),
        }
    }
}

/// Writes a small reply without waiting for the disk. Returns `false`, with nothing written, if the
/// read must be repeated with [`write_read_reply`].
fn try_write_read_reply(view: &View, queries: Arguments<'_>, writer: &mut ReplyWriter<'_>) -> bool {
    let mut group = Group::new(view, IoMode::CacheOnly, writer.get_version(), 0);
    let read = group.add_read(queries);
    group.look_up(|_| {});
    read.write_inline_reply(&mut group, writer, SMALL_BUFFER_BYTES)
}

/// Returns the encoded reply, whose memory `reservation` accounts for, or `None` if a large block
/// needs more wide permits. Blocks on the disk.
fn write_read_reply(
    view: &View,
    queries: Arguments<'_>,
    version: ProtocolVersion,
    reservation: &mut ReplyReservation,
    limit: &ReadLimit,
    check_view: impl Fn() -> Result<(), Error>,
) -> Option<Vec<u8>> {
    let check_length = |length| {
        if length > MAX_REPLY_BYTES {
            let message = format_args!(
                "the reply exceeds the limit of {MAX_REPLY_BYTES} bytes; use a lower LIMIT and page with AFTER"
            );
            return Err(Error::invalid(message).into());
        }
        limit.check_read()?;
        check_view()?;
        reservation.reserve_reply(length)?;
        Ok(limit.reservation.reserve_reply(length)?)
    };
    let mut output = Vec::new();
    let blocks: &dyn BlockReservation = &limit.reservation;
    let mut group = Group::new(view, IoMode::Reserved(&blocks), version, 0);
    let read = group.add_read(queries);
    group.look_up(|_| {});
    let mut writer = ReplyWriter::new(&mut output, version);
    if !read.write_reply(&mut group, &mut writer, check_length) {
        counters::write_error(&mut writer, &limit.reservation.check_timeout().err()?);
    }
    if output.len() < output.capacity() / 2 || output.capacity() > MAX_REPLY_BYTES {
        output.shrink_to_fit();
    }
    reservation.memory.resize(output.capacity());
    Some(output)
}
