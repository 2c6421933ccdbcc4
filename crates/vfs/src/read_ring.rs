//! Reads the ranges that operations have missed, in batches, through `io_uring`.
//!
//! Notifying a virtual disk can cost ten times the CPU of the rest of a read, and a blocked thread
//! adds two context switches. So one thread submits all requests that arrived during its last
//! system call at once. It also bears the page allocation and reclaim that a read causes, and the
//! rest of the operation, which would otherwise stall the requesting threads. See
//! `journal/cold-reads.md`.

use std::collections::VecDeque;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use io_uring::{IoUring, opcode, squeue, types::Fd};
use parking_lot::Mutex;
use rustix::event::{EventfdFlags, eventfd};
use rustix::io::Errno;
use slab::Slab;

use crate::cache_misses::{CacheMisses, MAX_PENDING_READ_COUNT, RangeRead};

/// A shallow queue keeps a device busy, and bounds what a write of the log waits behind.
const MAX_SUBMITTED_READ_COUNT: usize = 64;
/// The last request can exceed that count, and the wake event takes one entry.
const RING_ENTRY_COUNT: u32 = (MAX_SUBMITTED_READ_COUNT + MAX_PENDING_READ_COUNT) as u32;
const WAKE_USER_DATA: u64 = u64::MAX;
/// With this many requests, the thread runs once per [`BATCH_INTERVAL`], and nothing wakes it between.
const MIN_BATCH_REQUEST_COUNT: usize = 3;
const BATCH_INTERVAL: Duration = Duration::from_micros(200);

/// An operation that continues on the thread of a ring.
pub trait ColdOperation: Send {
    /// Is called once all pending ranges of `misses` are loaded. Returns whether the ring should
    /// load those that are pending afterwards. The operation is dropped otherwise, and also if a
    /// read is short or fails.
    fn resume(&mut self, misses: &mut CacheMisses) -> bool;
}

struct Request {
    misses: CacheMisses,
    operation: Box<dyn ColdOperation>,
}

#[derive(Default)]
struct Queue {
    requests: VecDeque<Request>,
    /// Whether the thread must be woken to see a new request.
    is_waiting: bool,
}

/// The queue of a thread that runs for the rest of the process. Callers bound their requests.
pub struct ReadRing {
    queue: Mutex<Queue>,
    wake_event: OwnedFd,
    request_count: AtomicUsize,
}

impl ReadRing {
    /// Starts the thread, which calls `prepare_thread` first. Fails where `io_uring` is unavailable.
    pub fn start(prepare_thread: fn()) -> io::Result<Arc<Self>> {
        let shared = Arc::new(Self {
            queue: Mutex::default(),
            wake_event: eventfd(0, EventfdFlags::CLOEXEC)?,
            request_count: AtomicUsize::new(0),
        });
        let (sender, receiver) = mpsc::channel();
        let (thread, driver_shared) = (std::thread::Builder::new(), shared.clone());
        thread.name("read-ring".into()).spawn(move || {
            prepare_thread();
            match Driver::new(driver_shared) {
                Ok(mut driver) => {
                    drop(sender);
                    driver.run()
                }
                Err(error) => sender.send(error),
            }
        })?;
        receiver.recv().map_or(Ok(()), Err)?;
        Ok(shared)
    }

    /// Returns the number of requests that are queued or being read.
    pub fn get_request_count(&self) -> usize {
        self.request_count.load(Relaxed)
    }

    /// Reads the pending ranges of `misses`, of which there must be some, and resumes `operation`.
    pub fn submit_operation(&self, misses: CacheMisses, operation: Box<dyn ColdOperation>) {
        assert!(misses.has_pending_reads(), "misses has no pending read");
        self.request_count.fetch_add(1, Relaxed);
        let mut queue = self.queue.lock();
        queue.requests.push_back(Request { misses, operation });
        let is_waiting = std::mem::take(&mut queue.is_waiting);
        drop(queue);
        if is_waiting {
            rustix::io::write(&self.wake_event, &1_u64.to_ne_bytes())
                .expect("the counter of wake_event cannot overflow");
        }
    }
}

struct Driver {
    shared: Arc<ReadRing>,
    ring: IoUring,
    /// Each request with the number of its reads that the kernel has not completed.
    active_requests: Slab<(Request, usize)>,
    submitted_count: usize,
    wake_counter: Box<u64>,
    /// Dropped together, so that the threads which await them are woken once.
    finished_requests: Vec<Request>,
}

impl Driver {
    /// Only the calling thread can use the result.
    fn new(shared: Arc<ReadRing>) -> io::Result<Self> {
        // Linux before 6.1 rejects these flags. Each completion then wakes the thread.
        let ring = IoUring::builder()
            .setup_single_issuer()
            .setup_defer_taskrun()
            .setup_taskrun_flag()
            .build(RING_ENTRY_COUNT)
            .or_else(|_| IoUring::new(RING_ENTRY_COUNT))?;
        Ok(Self {
            shared,
            ring,
            active_requests: Slab::new(),
            submitted_count: 0,
            wake_counter: Box::new(0),
            finished_requests: Vec::new(),
        })
    }

    fn run(&mut self) -> ! {
        self.push_wake_read();
        let mut batch_time = Instant::now();
        loop {
            let is_batching = self.shared.get_request_count() >= MIN_BATCH_REQUEST_COUNT;
            if is_batching {
                std::thread::sleep(BATCH_INTERVAL.saturating_sub(batch_time.elapsed()));
            }
            batch_time = Instant::now();
            let wait_count = usize::from(self.push_requests(!is_batching));
            match self.ring.submit_and_wait(wait_count) {
                Ok(_) => {}
                Err(error) => match Errno::from_io_error(&error) {
                    Some(Errno::INTR | Errno::AGAIN | Errno::BUSY) => {}
                    // Unwinding would free buffers that the kernel still writes to.
                    _ => {
                        eprintln!("io_uring_enter failed: {error}");
                        std::process::abort()
                    }
                },
            }
            self.handle_completions();
            (self.shared.request_count).fetch_sub(self.finished_requests.len(), Relaxed);
            self.finished_requests.clear();
        }
    }

    /// Moves queued requests to the submission queue. Returns whether the thread should now wait for
    /// a completion, which it does only if it `may_wait` and there were none.
    fn push_requests(&mut self, mut may_wait: bool) -> bool {
        while self.submitted_count < MAX_SUBMITTED_READ_COUNT {
            let mut queue = self.shared.queue.lock();
            let Some(mut request) = queue.requests.pop_front() else {
                queue.is_waiting = may_wait;
                break;
            };
            queue.is_waiting = false;
            drop(queue);
            let request_key = self.active_requests.vacant_key();
            for (read_index, read) in request.misses.pending.iter_mut().enumerate() {
                let user_data = (request_key as u64) << 32 | read_index as u64;
                read.bytes.reserve_exact(read.length);
                // SAFETY: `active_requests` keeps the descriptor open and the heap buffer in place
                // until the completion.
                unsafe { self.push_entry(create_read_entry(read).user_data(user_data)) };
            }
            let read_count = request.misses.pending.len();
            self.active_requests.insert((request, read_count));
            self.submitted_count += read_count;
            may_wait = false;
        }
        may_wait
    }

    fn push_wake_read(&mut self) {
        let descriptor = Fd(self.shared.wake_event.as_raw_fd());
        let entry = opcode::Read::new(descriptor, (&raw mut *self.wake_counter).cast(), 8);
        // SAFETY: The driver owns the counter and the descriptor, and is never dropped.
        unsafe { self.push_entry(entry.build().user_data(WAKE_USER_DATA)) };
    }

    /// # Safety
    /// The buffer and the descriptor of `entry` must stay valid until its completion.
    unsafe fn push_entry(&mut self, entry: squeue::Entry) {
        // SAFETY: Guaranteed by the caller.
        let result = unsafe { self.ring.submission().push(&entry) };
        result.expect("RING_ENTRY_COUNT exceeds the number of submitted reads");
    }

    fn handle_completions(&mut self) {
        loop {
            let Some(completion) = self.ring.completion().next() else {
                return;
            };
            match completion.user_data() {
                WAKE_USER_DATA => self.push_wake_read(),
                user_data => self.complete_read(user_data, completion.result()),
            }
        }
    }

    fn complete_read(&mut self, user_data: u64, result: i32) {
        let (request_key, read_index) = ((user_data >> 32) as usize, user_data as u32 as usize);
        let (request, remaining_count) = &mut self.active_requests[request_key];
        let read = &mut request.misses.pending[read_index];
        if usize::try_from(result) == Ok(read.length) {
            // SAFETY: The kernel has initialized that many bytes of the reserved capacity.
            unsafe { read.bytes.set_len(read.length) };
        }
        self.submitted_count -= 1;
        *remaining_count -= 1;
        if *remaining_count == 0 {
            let (mut request, _) = self.active_requests.remove(request_key);
            let CacheMisses { pending, loaded } = &mut request.misses;
            let is_complete = pending.iter().all(|read| read.bytes.len() == read.length);
            loaded.append(pending);
            if is_complete && request.operation.resume(&mut request.misses) {
                assert!(request.misses.has_pending_reads(), "no read is pending");
                // An operation that has begun goes first, so that it waits in the queue only once.
                self.shared.queue.lock().requests.push_front(request);
            } else {
                self.finished_requests.push(request);
            }
        }
    }
}

fn create_read_entry(read: &mut RangeRead) -> squeue::Entry {
    let descriptor = Fd(read.file.as_raw_fd());
    opcode::Read::new(descriptor, read.bytes.as_mut_ptr(), read.length as u32)
        .offset(read.offset)
        .build()
}

#[cfg(test)]
mod tests {
    use std::fs::File;
    use std::io::Write;
    use std::os::unix::fs::FileExt;

    use super::*;
    use crate::cache_misses::read_or_record_miss;

    const RANGE_BYTES: usize = 1000;
    const RANGE_COUNT: usize = 100;

    fn create_file() -> Arc<File> {
        let file = tempfile::tempfile().unwrap();
        let contents = (0..RANGE_COUNT).flat_map(|index| [index as u8; RANGE_BYTES]);
        file.write_all_at(&Vec::from_iter(contents), 0).unwrap();
        Arc::new(file)
    }

    /// Reads a range as if the page cache were always empty.
    fn try_read_range(file: &Arc<File>, index: usize) -> Option<Vec<u8>> {
        let (mut buffer, offset) = (vec![0; RANGE_BYTES], (index * RANGE_BYTES) as u64);
        read_or_record_miss(file, &mut buffer, offset, |_| false).then_some(buffer)
    }

    /// Returns `None` where a sandbox forbids `io_uring`.
    fn start_ring() -> Option<Arc<ReadRing>> {
        let result = ReadRing::start(|| {});
        // Unlike `eprintln!`, a direct write is not captured by the test runner.
        result
            .inspect_err(|error| writeln!(std::io::stderr(), "skipped: {error}").unwrap())
            .ok()
    }

    /// Reads ranges from the first one on, and sends them once an attempt has found all.
    struct RangeReader {
        file: Arc<File>,
        range_count: usize,
        sender: mpsc::Sender<(Vec<Vec<u8>>, CacheMisses)>,
    }

    impl ColdOperation for RangeReader {
        fn resume(&mut self, misses: &mut CacheMisses) -> bool {
            let ranges = (0..self.range_count).map(|index| try_read_range(&self.file, index));
            let ranges = misses.run_attempt(|| Vec::from_iter(ranges));
            let Some(ranges) = ranges.into_iter().collect() else {
                return true;
            };
            self.sender.send((ranges, std::mem::take(misses))).unwrap();
            false
        }
    }

    /// Returns `None` if the ring has dropped the operation before it was complete.
    fn read_ranges(
        ring: &ReadRing,
        file: &Arc<File>,
        range_count: usize,
    ) -> Option<(Vec<Vec<u8>>, CacheMisses)> {
        let (sender, receiver) = mpsc::channel();
        let mut reader = RangeReader {
            file: file.clone(),
            range_count,
            sender,
        };
        let mut misses = CacheMisses::default();
        assert!(reader.resume(&mut misses));
        ring.submit_operation(misses, Box::new(reader));
        receiver.recv().ok()
    }

    #[test]
    fn concurrent_operations_are_resumed_until_all_their_misses_are_loaded() {
        let Some(ring) = start_ring() else { return };
        let file = create_file();
        let check_ranges = |range_count: usize| {
            let (ranges, misses) = read_ranges(&ring, &file, range_count).unwrap();
            let expected = (0..range_count).map(|index| vec![index as u8; RANGE_BYTES]);
            assert_eq!(ranges, Vec::from_iter(expected));
            assert!(!misses.has_pending_reads());
            assert_eq!(misses.get_total_bytes(), range_count * RANGE_BYTES);
        };
        std::thread::scope(|scope| {
            for _ in 0..8 {
                scope.spawn(|| (1..=RANGE_COUNT).for_each(check_ranges));
            }
        });
    }

    #[test]
    fn loaded_range_belongs_to_one_file_and_a_short_read_fails() {
        let Some(ring) = start_ring() else { return };
        let (file, other_file) = (create_file(), create_file());
        let (_, mut misses) = read_ranges(&ring, &file, 1).unwrap();
        assert_eq!(try_read_range(&file, 0), None);
        assert!(misses.run_attempt(|| try_read_range(&file, 0)).is_some());
        assert_eq!(misses.run_attempt(|| try_read_range(&other_file, 0)), None);
        assert!(read_ranges(&ring, &file, RANGE_COUNT + 1).is_none());
        assert_eq!(ring.get_request_count(), 0);
    }
}
