//! A continuous backup, from which followers take the log that their upstream has truncated.

use std::sync::mpsc;

use parking_lot::Mutex;
use rand::Rng;
use waybill_engine::Database;
use waybill_replication::{ArchivedFrames, LogArchive};
use waybill_wal::{DatabaseId, FrameBatch, LogPosition, Lsn};

use crate::world::World;

const BATCH_BYTES: usize = 16 << 10;

/// Committed frames, with a gap wherever no node had retained them.
#[derive(Default)]
pub(crate) struct Archive(Mutex<ArchiveState>);

#[derive(Default)]
struct ArchiveState {
    batches: Vec<FrameBatch>,
    /// The next reader gets at most this many batches.
    batch_limit: usize,
    /// Whether it then fails.
    fails: bool,
    /// The readers that have got frames since the last step.
    reader_count: u64,
}

impl Archive {
    /// Copies the next committed frames of `database`, and chooses the fate of the next reader.
    pub fn run_step(&self, world: &mut World, database: &Database) {
        let state = &mut *self.0.lock();
        state.batch_limit = if world.choose_one_in(4) {
            world.choose_size(0..16) as usize
        } else {
            usize::MAX
        };
        state.fails = state.batch_limit < usize::MAX && world.random.random();
        let reader_count = std::mem::take(&mut state.reader_count);
        world
            .report
            .counters
            .add("catch-ups from the archive", reader_count);

        let (log, model) = (database.get_log(), &world.model);
        let end = state.batches.last().map(FrameBatch::get_last);
        let start_lsn = end
            .map_or(0, |end: LogPosition| end.lsn)
            .max(log.get_start_position().lsn);
        // The node's own steps report the errors of its disk.
        let Ok(Some(mut cursor)) = log.open_cursor(start_lsn) else {
            return;
        };
        while let Ok(batch) = cursor.read_batch(BATCH_BYTES)
            && let (batch, _) = batch.split_after(database.get_quorum_lsn())
            && !batch.is_empty()
            && model.contains_position(batch.get_last())
        {
            state.batches.push(batch);
        }
    }
}

impl LogArchive for Archive {
    fn start_reading(&self, _: DatabaseId, after_lsn: Lsn, _: &str) -> ArchivedFrames {
        let (state, (sender, receiver)) = (&mut *self.0.lock(), mpsc::channel());
        let first_index =
            (state.batches).partition_point(|batch| batch.get_last().lsn <= after_lsn);
        let batches = state.batches[first_index..].iter().take(state.batch_limit);
        state.reader_count += u64::from(batches.len() > 0);
        // The follower must notice a gap by itself.
        let frames = batches.map(|batch| Ok(batch.split_after(after_lsn).1));
        for item in frames.chain(state.fails.then(|| Err("an injected failure".to_owned()))) {
            sender.send(item).expect("the receiver exists");
        }
        receiver
    }
}
