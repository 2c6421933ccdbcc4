//! Replaces the damaged log or checkpoint of a stopped node, with the help of other nodes.
//!
//! Invariants:
//! - The new log passes the position in the node's own witness. Its running checksum proves that
//!   every frame up to there, whoever supplied it, is the one that the node had.
//! - A frame that the salvager has searched for precedes such a position, or one in a segment header.
//! - The old files are only read, and are kept after the switch.

use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail, ensure};
use waybill_engine::{CheckpointPin, LOG_DIRECTORY_NAME, STORE_DIRECTORY_NAME, get_epoch_term};
use waybill_replication::protocol::{CopyRequest, Heartbeat};
use waybill_replication::{CopyError, CopyEvent, CopyStream, Role, StoppedNode};
use waybill_store::{install_checkpoint, read_checkpoint, verify_checkpoint_file};
use waybill_vfs::{SharedFileSystem, StorageError};
use waybill_wal::{FrameBatch, LogPosition, LogSalvager, LogScanner, Lsn};

use crate::file_receiver::{CheckpointDirectory, FileReceiver};
use crate::log_copy::LogCopy;
use crate::{Sources, ignore_corruption};

/// What the operator allows [`repair_node`] to do.
#[derive(Clone, Copy, Debug, Default)]
pub struct RepairOptions {
    /// Discard a follower's data instead of repairing it.
    pub reseeds: bool,
    /// Repair a primary whose witness is lost, although nothing proves where its log ended, and
    /// give up damaged log before the checkpoint that no node has.
    pub accepts_data_loss: bool,
    /// Also fetch from the followers that a primary has recorded, which do not name each other.
    pub discovers_followers: bool,
}

/// The result of [`repair_node`].
#[derive(Clone, Debug)]
pub enum RepairReport {
    /// Nothing was damaged, and nothing was changed.
    Intact,
    /// The node can start again.
    Repaired {
        /// The end of the new log.
        last_lsn: Lsn,
        /// The new start of the log, if earlier frames were given up.
        first_lsn: Option<Lsn>,
        /// An LSN above `last_lsn` that the old log is known to have reached.
        lost_lsn: Option<Lsn>,
        /// The number of frames that came from other nodes.
        fetched_frame_count: usize,
        /// Whether the checkpoint came from another node.
        has_new_checkpoint: bool,
        /// Holds the old files.
        damaged_directory: PathBuf,
    },
    /// The follower is empty. Its old files are in this directory.
    Discarded(PathBuf),
}

impl fmt::Display for RepairReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let damaged_directory = match self {
            Self::Intact => return write!(formatter, "found no damage; nothing was changed"),
            Self::Repaired {
                last_lsn,
                first_lsn,
                lost_lsn,
                fetched_frame_count,
                has_new_checkpoint,
                damaged_directory,
            } => {
                let checkpoint = if *has_new_checkpoint {
                    "a checkpoint and "
                } else {
                    ""
                };
                write!(
                    formatter,
                    "repaired through LSN {last_lsn}: fetched {checkpoint}{fetched_frame_count} frames"
                )?;
                if let Some(lsn) = first_lsn {
                    write!(formatter, ", and gave up the log before LSN {lsn}")?;
                }
                if let Some(lsn) = lost_lsn {
                    write!(
                        formatter,
                        ", and gave up the later frames through at least LSN {lsn}"
                    )?;
                }
                damaged_directory
            }
            Self::Discarded(damaged_directory) => {
                write!(formatter, "the follower will seed itself at its next start")?;
                damaged_directory
            }
        };
        write!(
            formatter,
            "; the old files are in {}",
            damaged_directory.display()
        )
    }
}

/// Verifies all files of the stopped node in `directory`, and replaces what is damaged.
pub async fn repair_node(
    file_system: &SharedFileSystem,
    directory: &Path,
    sources: &Sources,
    options: RepairOptions,
) -> Result<RepairReport> {
    let node = StoppedNode::open(file_system, directory)?;
    let is_primary = node.get_role() == Role::Primary;
    if options.reseeds {
        ensure!(
            !is_primary,
            "--reseed would discard the acknowledged commits of a primary"
        );
        return Ok(RepairReport::Discarded(node.discard_database()?));
    }
    let log_directory = directory.join(LOG_DIRECTORY_NAME);
    let mut salvager = LogSalvager::open(file_system, &log_directory)?;
    let own_checkpoint = ignore_corruption(verify_store(
        file_system,
        &directory.join(STORE_DIRECTORY_NAME),
    ))?;
    if let Some(pin) = &own_checkpoint
        && ignore_corruption(verify_log(file_system, &log_directory, pin))?.is_some()
    {
        LogScanner::open_after(
            file_system,
            &log_directory,
            node.get_database_id(),
            pin.replay_after,
        )
        .and_then(|mut scanner| scanner.verify_through(pin.position))
        .context("the log and the checkpoint are intact, but one of them is not this node's")?;
        return Ok(RepairReport::Intact);
    }
    if let Some(pin) = &own_checkpoint {
        salvager.discard_outdated_witness(pin.position.lsn);
    }
    let has_witness = salvager.get_witnessed_position().is_some();
    ensure!(
        has_witness || !is_primary || options.accepts_data_loss,
        "the witness is lost, so nothing proves where the primary's log ended; --accept-data-loss \
         keeps all frames that this node and the others have"
    );
    let mut sources = sources.clone();
    if is_primary && options.discovers_followers {
        (node.get_follower_addresses()).for_each(|address| sources.append_address(address));
    }
    let has_new_checkpoint = own_checkpoint.is_none();
    let min_durable = salvager.get_min_durable_position();
    let mut repair = Repair {
        required_position: min_durable.filter(|_| has_witness || has_new_checkpoint),
        file_system,
        sources: &sources,
        node: &node,
        salvager,
        fetched_frame_count: 0,
        accepts_data_loss: options.accepts_data_loss,
        first_lsn: None,
        has_growing_source: false,
    };
    let mut unverified_lsn = None;
    let last_lsn = match repair.build_replacements(own_checkpoint).await {
        Ok(last) if has_witness => last.lsn,
        Ok(last) => {
            unverified_lsn = Some(repair.find_unverified_end(last)?);
            last.lsn
        }
        Err(error) => {
            node.remove_replacements()?;
            let advice = match is_primary {
                true => "restoring a backup, or promoting a follower, gives up the missing commits",
                false => "--reseed discards this follower's data instead",
            };
            return Err(error.context(format!(
                "the repair is refused and has changed nothing ({advice})"
            )));
        }
    };
    Ok(RepairReport::Repaired {
        last_lsn,
        first_lsn: repair.first_lsn,
        lost_lsn: (min_durable.map(|position| position.lsn).max(unverified_lsn))
            .filter(|&lsn| lsn > last_lsn),
        fetched_frame_count: repair.fetched_frame_count,
        has_new_checkpoint,
        damaged_directory: node.switch_to_replacements(!has_witness)?,
    })
}

fn verify_store(
    file_system: &SharedFileSystem,
    directory: &Path,
) -> Result<CheckpointPin, StorageError> {
    let checkpoint = read_checkpoint(file_system, directory)?;
    for file in checkpoint.get_files() {
        verify_checkpoint_file(file_system, directory, &checkpoint, &file.name)?;
    }
    CheckpointPin::new(Arc::new(checkpoint), directory)
}

/// Verifies all retained frames, and that they include those that the checkpoint needs.
fn verify_log(
    file_system: &SharedFileSystem,
    directory: &Path,
    pin: &CheckpointPin,
) -> Result<(), StorageError> {
    let scanner = LogScanner::open(file_system, directory, 0)?;
    let start_lsn = scanner.get_report().last.lsn;
    let witnessed_lsn = scanner.verify_to_end()?.witnessed.lsn;
    if start_lsn > pin.replay_after.lsn || witnessed_lsn < pin.position.lsn {
        let reason = format!(
            "the log spans LSN {start_lsn} to {witnessed_lsn}, but the checkpoint needs {} to {}",
            pin.replay_after.lsn, pin.position.lsn
        );
        return Err(StorageError::corrupt(directory, 0, reason));
    }
    Ok(())
}

#[derive(Debug, thiserror::Error)]
#[error("its log has no such frame")]
struct EndOfLog;

#[derive(Debug, thiserror::Error)]
#[error("the copied log ends at LSN {0}")]
struct MissingFrame(Lsn);

/// The error of each source, with its address.
#[derive(Debug, thiserror::Error)]
struct SourceErrors(Vec<(String, anyhow::Error)>);

impl fmt::Display for SourceErrors {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let messages = (self.0.iter()).map(|(address, error)| format!("{address}: {error:#}"));
        formatter.write_str(&messages.collect::<Vec<_>>().join("; "))
    }
}

/// Returns whether `error` shows that a source has no later frame of the requested history.
fn is_end_of_log(error: &anyhow::Error) -> bool {
    match error.downcast_ref::<CopyError>() {
        Some(error) => error.is_short_log() || error.is_conflict(),
        None => error.is::<EndOfLog>(),
    }
}

/// Salvaged frames that leave the expected history count as missing.
fn append_salvaged_batch(log: &mut LogCopy, batch: FrameBatch) -> Result<()> {
    let last_lsn = batch.get_last().lsn;
    log.append_batch(batch)
        .map_err(|error| match error.is_corruption() {
            true => anyhow!(error).context(MissingFrame(last_lsn)),
            false => error.into(),
        })
}

struct Repair<'a> {
    file_system: &'a SharedFileSystem,
    sources: &'a Sources,
    node: &'a StoppedNode,
    salvager: LogSalvager,
    /// The position that proves that the new log and checkpoint have this node's history.
    required_position: Option<LogPosition>,
    accepts_data_loss: bool,
    first_lsn: Option<Lsn>,
    fetched_frame_count: usize,
    /// Whether the committed log of a source has grown during a fetch.
    has_growing_source: bool,
}

impl Repair<'_> {
    /// Returns the end of the new log.
    async fn build_replacements(
        &mut self,
        own_checkpoint: Option<CheckpointPin>,
    ) -> Result<LogPosition> {
        let pin = match own_checkpoint {
            Some(pin) => pin,
            None => (self
                .try_sources(async |repair, address| repair.fetch_checkpoint(address).await)
                .await)
                .context("cannot replace the checkpoint")?,
        };
        // The log before the checkpoint only serves followers and the feed, so it may be given up.
        let origin = LogPosition::origin(self.node.get_database_id());
        let mut min_start_lsn = 0;
        for (start_lsn, start) in self.salvager.list_start_positions()? {
            if !(min_start_lsn..pin.replay_after.lsn).contains(&start_lsn) {
                continue;
            }
            self.first_lsn = (min_start_lsn > 0).then_some(start_lsn + 1);
            let result = match start.or((start_lsn == 0).then_some(origin)) {
                Some(start) => self.build_log(start, &pin).await,
                None => self.build_log_after_lsn(start_lsn, &pin).await,
            };
            match result.as_ref().err().and_then(|error| error.downcast_ref()) {
                Some(&MissingFrame(lsn)) if lsn < pin.replay_after.lsn => min_start_lsn = lsn + 1,
                _ => return result,
            }
            if !self.accepts_data_loss {
                return result.context("--accept-data-loss gives up the damaged log before the checkpoint, and keeps all rows");
            }
        }
        self.first_lsn = (min_start_lsn > 0).then_some(pin.replay_after.lsn + 1);
        self.build_log(pin.replay_after, &pin).await
    }

    /// Returns the last LSN of what look like frames after `last`, although nothing verifies them.
    fn find_unverified_end(&mut self, mut last: LogPosition) -> Result<Lsn> {
        self.salvager.set_search_limit(Lsn::MAX);
        while let batch = self.salvager.read_after(last)?
            && !batch.is_empty()
        {
            last = batch.get_last();
        }
        Ok(last.lsn)
    }

    /// As [`Self::build_log`], from the position that another node has at `lsn`.
    async fn build_log_after_lsn(&mut self, lsn: Lsn, pin: &CheckpointPin) -> Result<LogPosition> {
        let fetch =
            async |repair: &mut Self, address: &str| repair.fetch_position(address, lsn).await;
        let start = self.try_sources(fetch).await.map_err(|errors| {
            anyhow!(
                "the checksum in the header of its segment is lost, and no node has it: {errors}"
            )
            .context(MissingFrame(lsn))
        })?;
        self.build_log(start, pin).await
    }

    async fn fetch_position(&self, address: &str, lsn: Lsn) -> Result<LogPosition> {
        let request = CopyRequest::for_position(self.node.get_database_id(), lsn);
        let (stream, _) = CopyStream::open(&self.sources.connector, address, request).await?;
        let position = stream.get_position();
        ensure!(position.lsn == lsn, "its log does not hold LSN {lsn}");
        Ok(position)
    }

    async fn build_log(&mut self, start: LogPosition, pin: &CheckpointPin) -> Result<LogPosition> {
        // Frames that a rejoin has discarded stay in their segment, and look valid if the next is
        // lost. So can bytes in the payload of a damaged frame.
        let (mut distrusted_lsns, mut last_error) = (Vec::new(), None);
        loop {
            let error = match self.copy_frames(start, pin, &distrusted_lsns).await {
                Ok(last) => return Ok(last),
                Err(error) => error,
            };
            let lsn = (error.downcast_ref()).map(|&MissingFrame(lsn)| lsn.saturating_sub(1));
            match lsn {
                Some(lsn) if distrusted_lsns.last() < Some(&lsn) => {
                    distrusted_lsns.push(lsn);
                    last_error = Some(error);
                }
                _ => return Err(last_error.unwrap_or(error)),
            }
        }
    }

    /// Copies the node's own frames wherever they are intact, and fetches the others. In a segment
    /// that continues after one of `distrusted_lsns`, it prefers fetched frames through that LSN and
    /// the next.
    async fn copy_frames(
        &mut self,
        start: LogPosition,
        pin: &CheckpointPin,
        distrusted_lsns: &[Lsn],
    ) -> Result<LogPosition> {
        let directory = self.node.get_replacement_log_directory();
        if self.file_system.exists(&directory)? {
            self.file_system.remove_directory(&directory)?;
        }
        let witnessed = self.salvager.get_witnessed_position();
        let mut required = vec![pin.replay_after, pin.position];
        required.extend(self.required_position);
        if witnessed.is_none() {
            self.salvager.set_search_limit(0);
            let starts = self.salvager.list_start_positions()?.into_iter();
            let last_start = starts.filter_map(|(_, position)| position).next_back();
            required.extend(last_start.filter(|position| position.lsn > pin.position.lsn));
        }
        let required_lsns = required.iter().map(|position| position.lsn);
        self.salvager
            .set_search_limit(required_lsns.fold(0, Lsn::max));
        let mut log = LogCopy::create(
            self.file_system,
            &directory,
            self.node.get_database_id(),
            start,
            required,
            self.salvager.get_quorum_lsn(),
        )?;
        self.fetched_frame_count = 0;
        let mut has_failed_fetch = false;
        loop {
            let lsn = log.get_position().lsn;
            let batch = self.salvager.read_after(log.get_position())?;
            let boundary_lsn = self.salvager.find_segment_boundary(lsn);
            let is_distrusted = distrusted_lsns.iter().any(|&other| {
                lsn <= other && self.salvager.find_segment_boundary(other) == boundary_lsn
            });
            if !batch.is_empty() && (!is_distrusted || has_failed_fetch) {
                append_salvaged_batch(&mut log, batch)?;
                continue;
            }
            if witnessed.is_some_and(|witnessed| witnessed.lsn <= lsn)
                || self.can_stream_remainder(&log)
            {
                return Ok(log.finish()?);
            }
            let end_lsn = (boundary_lsn
                .into_iter()
                .chain(witnessed.map(|position| position.lsn)))
            .min();
            let fetch = async |repair: &mut Self, address: &str| {
                repair.fetch_frames(address, &mut log, end_lsn).await
            };
            let result = self.try_sources(fetch).await;
            has_failed_fetch = result.is_err();
            let Err(mut errors) = result else {
                continue;
            };
            if !batch.is_empty() {
                continue;
            }
            if end_lsn.is_some() {
                let error = anyhow!("no node has the frame after LSN {lsn}: {errors}");
                return Err(error.context(MissingFrame(lsn)));
            }
            (errors.0).retain(|(address, error)| {
                !is_end_of_log(error) && self.node.may_have_follower_at(address)
            });
            // A follower fetches the rest at its next start.
            if errors.0.is_empty() || self.node.get_role() != Role::Primary {
                return Ok(log.finish()?);
            }
            return Err(errors).context(format!(
                "a node may have frames after LSN {lsn}; to give them up, pass --no-discovery and \
                 list only other nodes, or this node itself, in --address"
            ));
        }
    }

    /// Returns whether this is a follower without a witness that has all frames that it needs to
    /// start, beside a log whose end a fetch may never reach.
    fn can_stream_remainder(&self, log: &LogCopy) -> bool {
        self.has_growing_source
            && self.node.get_role() != Role::Primary
            && self.salvager.get_witnessed_position().is_none()
            && log.has_required_positions()
    }

    /// Returns the first success of `operation` with a source, or all of its errors.
    async fn try_sources<T>(
        &mut self,
        mut operation: impl AsyncFnMut(&mut Self, &str) -> Result<T>,
    ) -> Result<T, SourceErrors> {
        let mut errors = Vec::new();
        for address in &self.sources.addresses {
            match operation(self, address).await {
                Ok(value) => return Ok(value),
                Err(error) => errors.push((address.clone(), error)),
            }
        }
        Err(SourceErrors(errors))
    }

    /// Appends at least one frame, and none above `end_lsn`. If that is unknown, none of a later term,
    /// which is the work of another primary. Stops before each further epoch frame, where the node's
    /// own log may continue with other frames.
    async fn fetch_frames(
        &mut self,
        address: &str,
        log: &mut LogCopy,
        end_lsn: Option<Lsn>,
    ) -> Result<()> {
        let start = log.get_position();
        let request = self.create_request(Some(start));
        let (mut stream, offered) =
            CopyStream::open(&self.sources.connector, address, request).await?;
        ensure!(offered.is_none(), "its log does not hold LSN {}", start.lsn);
        // Frames directly follow a heartbeat, so two heartbeats in a row mark the end of the log.
        let (mut heartbeat_count, mut initial_quorum_lsn) = (0, None);
        while heartbeat_count < 2
            && !self.can_stream_remainder(log)
            && end_lsn.is_none_or(|lsn| log.get_position().lsn < lsn)
        {
            let batch = match stream.receive_event().await {
                Ok(CopyEvent::Frames(batch)) => batch,
                Ok(event) => {
                    if let CopyEvent::Heartbeat(Heartbeat { quorum_lsn, .. }) = event {
                        self.has_growing_source |=
                            quorum_lsn > *initial_quorum_lsn.get_or_insert(quorum_lsn);
                    }
                    heartbeat_count += 1;
                    continue;
                }
                // The node's own frames may continue behind the other node's damage.
                Err(_) if log.get_position() != start => break,
                Err(error) => return Err(error.into()),
            };
            heartbeat_count = 0;
            let epoch = batch.iter().find(|frame| {
                get_epoch_term(frame).is_some_and(|term| {
                    let is_first = batch.split_after(frame.lsn - 1).0.get_last() == start;
                    !is_first || (end_lsn.is_none() && term > self.node.get_term())
                })
            });
            let last_lsn = epoch
                .map(|frame| frame.lsn - 1)
                .into_iter()
                .chain(end_lsn)
                .min();
            let (batch, rest) = batch.split_after(last_lsn.unwrap_or(Lsn::MAX));
            self.fetched_frame_count += batch.iter().count();
            log.append_batch(batch)?;
            if !rest.is_empty() {
                break;
            }
        }
        ensure!(
            log.get_position() != start || self.can_stream_remainder(log),
            EndOfLog
        );
        Ok(())
    }

    /// Copies a whole checkpoint: table files differ between nodes, so none can be replaced alone.
    async fn fetch_checkpoint(&mut self, address: &str) -> Result<CheckpointPin> {
        let request = self.create_request(None);
        let (mut stream, offered) =
            CopyStream::open(&self.sources.connector, address, request).await?;
        let Some(offered) = offered else {
            bail!("it offers no checkpoint");
        };
        let lsn = offered.offer.checkpoint_position.lsn;
        let witnessed = self.salvager.get_min_durable_position();
        ensure!(
            witnessed.is_some_and(|witnessed| lsn <= witnessed.lsn),
            "this node's witness does not reach its checkpoint at LSN {lsn}, and so cannot verify it"
        );
        self.node.remove_replacements()?;
        let path = self.node.get_replacement_store_directory();
        let directory =
            CheckpointDirectory::create(self.file_system, &path, offered.checkpoint.clone())?;
        let (mut receiver, file_offsets) = FileReceiver::new(directory, |_| true);
        stream.request_files(file_offsets);
        while !receiver.is_complete() {
            if let CopyEvent::FileChunk {
                file_index,
                offset,
                bytes,
            } = stream.receive_event().await?
                && let Some(file) = receiver.write_chunk(file_index, offset, &bytes)?
            {
                receiver.directory.verify_file(file).await?;
            }
        }
        install_checkpoint(self.file_system, &path, &offered.checkpoint)?;
        Ok(CheckpointPin::new(offered.checkpoint, &path)?)
    }

    fn create_request(&self, after: Option<LogPosition>) -> CopyRequest {
        CopyRequest {
            database_id: Some(self.node.get_database_id()),
            after,
            includes_checkpoint: after.is_none(),
        }
    }
}
