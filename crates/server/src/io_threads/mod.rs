//! The threads that serve connections. Each has its own runtime, and a connection moves to another
//! one, between two polls of its task, when the number of active threads changes.

mod assignment;
mod scaling;

use std::cell::{Cell, OnceCell, RefCell};
use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::Poll;
use std::time::{Duration, Instant};

use tokio::runtime::{Builder, Handle};
use tokio::task::JoinHandle;
use waybill_engine::{CompletionQueue, ThreadClass};
use waybill_prefetch::prefetch;

use self::scaling::{BusyTime, ThreadScaler};
use crate::allocator::enable_block_reuse;
use crate::clients::Client;
use crate::fair_share::UserShare;

/// The long reads that can be in progress, per I/O thread.
const BLOCKING_THREAD_COUNT: usize = 32;
/// Hundreds of these threads can be runnable, and must not take the cores from the I/O threads.
const BLOCKING_THREAD_NICENESS: i32 = 10;
/// Every second poll goes to the tasks that other threads have woken or moved, if there are any. With
/// the default of 31, those starve on a busy thread.
const GLOBAL_QUEUE_INTERVAL: u32 = 2;

type Connection = Pin<Box<dyn Future<Output = ()> + Send>>;

/// The state of one I/O thread.
pub struct IoThread {
    pub index: usize,
    pub completion_queue: CompletionQueue,
    /// All threads share one pool, so that its size does not depend on how many are active.
    blocking_pool: Handle,
    scaler: Arc<ThreadScaler>,
    busy_time: RefCell<BusyTime>,
    /// The thread has been busy since then, which `busy_time` does not include yet.
    work_start_time: Cell<Instant>,
    /// The number of times that the thread has waited for events.
    idle_count: Cell<u64>,
}

impl IoThread {
    /// Returns the time since the current poll of a connection began.
    #[inline]
    pub fn get_poll_duration(&self) -> Duration {
        self.work_start_time.get().elapsed()
    }

    fn begin_work(&self) {
        self.idle_count.update(|count| count + 1);
        self.work_start_time.set(Instant::now());
    }

    #[inline]
    fn record_work(&self) {
        let (busy_time, now) = (&mut *self.busy_time.borrow_mut(), Instant::now());
        busy_time.total += now - self.work_start_time.replace(now);
        self.scaler.report_busy_time(self.index, busy_time, now);
    }
}

thread_local! {
    static CURRENT_THREAD: OnceCell<IoThread> = const { OnceCell::new() };
}

/// Calls `visit` with the state of the calling thread, which must be an I/O thread.
#[inline]
pub fn with_current_thread<T>(visit: impl FnOnce(&IoThread) -> T) -> T {
    CURRENT_THREAD.with(|thread| visit(thread.get().expect("the caller is an I/O thread")))
}

/// Runs `work` on a blocking thread. The caller must be an I/O thread.
pub fn spawn_blocking<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> JoinHandle<T> {
    with_current_thread(|thread| thread.blocking_pool.spawn_blocking(work))
}

/// Tells work on a blocking thread whether its result is still awaited.
pub struct Cancellation(Weak<()>);

impl Cancellation {
    pub fn is_cancelled(&self) -> bool {
        self.0.strong_count() == 0
    }
}

/// As [`spawn_blocking`], for `work` that should stop once the returned future is dropped.
pub async fn run_cancellable<T: Send + 'static>(
    work: impl FnOnce(Cancellation) -> T + Send + 'static,
) -> T {
    let owner = Arc::new(());
    let cancellation = Cancellation(Arc::downgrade(&owner));
    let task = spawn_blocking(move || work(cancellation));
    task.await.expect("work on a blocking thread has panicked")
}

/// Why a connection that is ready is not polled.
enum Interruption {
    /// It belongs on another thread.
    Move,
    /// Its user has had its share of this round.
    Wait(Arc<UserShare>),
}

pub struct IoThreads {
    runtimes: Vec<Handle>,
    scaler: Arc<ThreadScaler>,
}

impl IoThreads {
    pub fn start(thread_count: usize, max_blocking_thread_count: usize) -> io::Result<Arc<Self>> {
        let scaler = Arc::new(ThreadScaler::new(thread_count, Instant::now()));
        let mut runtimes = Vec::new();
        for index in 0..thread_count {
            let runtime = Builder::new_current_thread()
                .enable_all()
                .global_queue_interval(GLOBAL_QUEUE_INTERVAL)
                .max_blocking_threads(
                    max_blocking_thread_count.min(thread_count * BLOCKING_THREAD_COUNT),
                )
                .thread_name("disk-read")
                .on_thread_start(|| ThreadClass::Background(BLOCKING_THREAD_NICENESS).apply())
                .on_thread_unpark(|| with_current_thread(IoThread::begin_work))
                .on_thread_park(|| with_current_thread(IoThread::record_work))
                .build()?;
            runtimes.push(runtime.handle().clone());
            let (completion_queue, delivery) = CompletionQueue::new();
            let state = IoThread {
                index,
                completion_queue,
                blocking_pool: runtimes[0].clone(),
                scaler: scaler.clone(),
                work_start_time: Instant::now().into(),
                idle_count: Cell::new(0),
                busy_time: BusyTime::new(Instant::now()).into(),
            };
            let run = move || {
                ThreadClass::Foreground.apply();
                enable_block_reuse();
                CURRENT_THREAD.with(|thread| {
                    thread.get_or_init(|| state);
                });
                // The thread holds the queue, so this never returns.
                runtime.block_on(delivery);
            };
            std::thread::Builder::new().name("io".into()).spawn(run)?;
        }
        Ok(Arc::new(Self { runtimes, scaler }))
    }

    #[cfg(test)]
    pub fn get_runtime(&self, thread_index: usize) -> &Handle {
        &self.runtimes[thread_index]
    }

    /// Runs `connection` until it ends or `client` is closed.
    pub fn spawn_connection(self: &Arc<Self>, client: &Arc<Client>, connection: Connection) {
        let index = self.scaler.choose_thread(client.id);
        let task = self
            .clone()
            .run_connection(index, client.clone(), connection);
        client.replace_task(|| self.runtimes[index].spawn(task).abort_handle());
    }

    /// Runs `connection` for as long as it belongs on the thread with `index`.
    async fn run_connection(
        self: Arc<Self>,
        index: usize,
        client: Arc<Client>,
        mut connection: Connection,
    ) {
        let mut has_turn = false;
        loop {
            let interruption = poll_fn(|context| {
                // Among thousands of connections, this one's state has left the CPU's caches since its
                // last poll, which would miss its lines one by one.
                prefetch(&*connection);
                prefetch(&*client);
                // A saturated thread may never park.
                let idle_count = with_current_thread(|thread| {
                    thread.record_work();
                    thread.idle_count.get()
                });
                if self.scaler.choose_thread(client.id) != index {
                    return Poll::Ready(Some(Interruption::Move));
                }
                let Some(share) = &*client.share.load() else {
                    return connection.as_mut().poll(context).map(|()| None);
                };
                let thread_share = share.get_thread_share(index);
                if !std::mem::take(&mut has_turn) && !thread_share.has_turn(idle_count) {
                    return Poll::Ready(Some(Interruption::Wait(share.clone())));
                }
                let result = connection.as_mut().poll(context);
                thread_share
                    .record_poll(with_current_thread(IoThread::get_poll_duration), idle_count);
                result.map(|()| None)
            });
            match interruption.await {
                None => return,
                Some(Interruption::Move) => return self.spawn_connection(&client, connection),
                Some(Interruption::Wait(share)) => {
                    share.get_thread_share(index).wait_for_turn().await
                }
            }
            has_turn = true;
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::mpsc;

    use super::*;
    use crate::clients::Clients;
    use crate::fair_share::{FairShares, MAX_POLL_DURATION};
    use crate::resources::DescriptorPlan;

    fn create_clients(client_count: usize) -> Arc<Clients> {
        Clients::new(DescriptorPlan {
            client_count,
            reserve_count: 0,
            peer_count: 0,
            http_count: 0,
            table_file_count: 0,
            blocking_thread_count: 1,
        })
    }

    #[tokio::test]
    async fn many_connections_of_one_user_get_no_more_polls_than_one_of_a_role() {
        const BUSY_CONNECTION_COUNT: usize = 50;
        const POLL_COUNT: usize = 500;
        let (clients, threads) = (
            create_clients(BUSY_CONNECTION_COUNT + 1),
            IoThreads::start(1, 1).unwrap(),
        );
        let user = FairShares::new(1).add_connection("busy", 1).unwrap();
        let (sender, mut polls) = mpsc::unbounded_channel();
        let mut slots = Vec::new();
        for index in 0..=BUSY_CONNECTION_COUNT {
            let (slot, sender) = (
                clients
                    .admit_connection(([127, 0, 0, 1], 1).into())
                    .await
                    .unwrap(),
                sender.clone(),
            );
            slot.client
                .share
                .store((index > 0).then(|| user.share.clone()));
            let connection = async move {
                while sender.send(index).is_ok() {
                    std::thread::sleep(MAX_POLL_DURATION * index.min(1) as u32);
                    tokio::task::yield_now().await;
                }
            };
            threads.spawn_connection(&slot.client, Box::pin(connection));
            slots.push(slot);
        }
        let mut counts = [0; BUSY_CONNECTION_COUNT + 1];
        while counts[1..].iter().sum::<usize>() < POLL_COUNT {
            counts[polls.recv().await.unwrap()] += 1;
        }
        assert!(counts[0] >= POLL_COUNT * 9 / 10, "{counts:?}");
    }

    #[tokio::test]
    async fn connection_moves_to_the_active_thread_and_can_be_closed_there() {
        let clients = create_clients(1);
        let slot = clients
            .admit_connection(([127, 0, 0, 1], 1).into())
            .await
            .unwrap();
        let (sender, mut thread_indexes) = mpsc::unbounded_channel();
        let connection = async move {
            sender
                .send(with_current_thread(|thread| thread.index))
                .unwrap();
            std::future::pending().await
        };
        let (threads, client) = (IoThreads::start(2, 1).unwrap(), &slot.client);
        let expected_index = threads.scaler.choose_thread(client.id);
        let other_index = 1 - expected_index;
        let task =
            threads
                .clone()
                .run_connection(other_index, client.clone(), Box::pin(connection));
        client.replace_task(|| threads.runtimes[other_index].spawn(task).abort_handle());

        let index = thread_indexes.recv().await.unwrap();
        assert_eq!(index, threads.scaler.choose_thread(client.id));

        assert!(clients.close_connection(client.id));
        let end = tokio::time::timeout(Duration::from_secs(60), thread_indexes.recv());
        assert_eq!(end.await, Ok(None));
    }
}
