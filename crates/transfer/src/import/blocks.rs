//! Encodes an input on several threads. They take turns in reading a block of rows, and their
//! results are joined in the order of the input, so the first bad row is the one that is reported.

use std::sync::Mutex;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread;

use anyhow::Result;

use super::encoder::{EncodedRows, RowEncoder};

/// A block ends with the row that reaches this length.
pub const BLOCK_BYTES: usize = 64 << 10;
/// Further threads would wait for their turn to read, or for the primary.
const MAX_THREAD_COUNT: usize = 4;

/// The rows that one thread has read. It is reused for that thread's next rows.
pub trait Block<Input>: Send {
    /// Replaces the rows with the next ones, and returns whether more may follow. After an error,
    /// it holds the rows before that.
    fn read_rows(&mut self, input: &mut Input) -> Result<bool>;

    fn encode_rows(&mut self, encoder: &RowEncoder, output: &mut EncodedRows) -> Result<()>;
}

type PendingRows = Receiver<Result<EncodedRows>>;

/// Passes all rows of `input` to `consume_rows`, in order.
pub fn encode_blocks<Input: Send, B: Block<Input>>(
    input: Input,
    create_block: impl Fn() -> B,
    encoder: &RowEncoder,
    mut consume_rows: impl FnMut(EncodedRows) -> Result<()>,
) -> Result<()> {
    let thread_count = thread::available_parallelism()
        .map_or(1, usize::from)
        .min(MAX_THREAD_COUNT);
    let (sender, results) = mpsc::sync_channel(2 * thread_count);
    let shared = &Mutex::new(Some((input, sender)));
    thread::scope(move |scope| {
        for _ in 0..thread_count {
            let block = create_block();
            scope.spawn(move || run_worker(shared, block, encoder));
        }
        (results.into_iter()).try_for_each(|pending: PendingRows| consume_rows(pending.recv()??))
    })
}

/// `shared` holds the input and the queue of its results, until the input has ended or failed.
fn run_worker<Input>(
    shared: &Mutex<Option<(Input, SyncSender<PendingRows>)>>,
    mut block: impl Block<Input>,
    encoder: &RowEncoder,
) {
    while let Ok(mut guard) = shared.lock()
        && let Some((input, queue)) = &mut *guard
    {
        let (result_sender, pending) = mpsc::sync_channel(1);
        // This fails once the consumer has met an error.
        if queue.send(pending).is_err() {
            return;
        }
        let has_more = block.read_rows(input);
        if !matches!(has_more, Ok(true)) {
            *guard = None;
        }
        drop(guard);
        let mut rows = EncodedRows::default();
        let result = block.encode_rows(encoder, &mut rows).and(has_more);
        let _ = result_sender.send(result.map(|_| rows));
    }
}
