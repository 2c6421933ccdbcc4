//! Measures streaming and seeding between nodes in one process, with data under `TMPDIR`.
//!
//! ```text
//! cargo bench -p waybill-replication -- stream [SEND_INTERVAL_US]
//! cargo bench -p waybill-replication -- distant
//! cargo bench -p waybill-replication -- seed
//! ```

#[path = "../tests/loopback/server.rs"]
mod server;
#[path = "../tests/support/mod.rs"]
mod support;

use std::collections::BTreeMap;
use std::fs;
use std::sync::Arc;
use std::time::{Duration, Instant};

use server::{Server, wait_until};
use support::{create_options, format_put, submit_command};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use waybill_engine::DatabaseOptions;
use waybill_replication::{Node, NodeOptions};
use waybill_vfs::OsFileSystem;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ROW_BYTES: usize = 25_000;
const WINDOW: Duration = Duration::from_secs(4);

#[tokio::main(worker_threads = 4)]
async fn main() {
    let arguments: Vec<String> = std::env::args()
        .skip(1)
        .filter(|argument| argument != "--bench")
        .collect();
    let root = tempfile::tempdir().unwrap();
    match arguments.first().map_or("stream", String::as_str) {
        "stream" => {
            let send_interval = arguments
                .get(1)
                .map(|value| Duration::from_micros(value.parse().unwrap()));
            measure_streaming(&root, send_interval).await;
        }
        "distant" => measure_distant_follower(&root).await,
        "seed" => measure_seed(&root).await,
        scenario => panic!("unknown scenario {scenario}; expected stream, distant or seed"),
    }
}

fn create_node_options(root: &TempDir, name: &str, follow: Option<&str>) -> NodeOptions {
    NodeOptions {
        data_directory: root.path().join(name),
        database: DatabaseOptions {
            memory_limit_bytes: 1 << 30,
            log_retention_bytes: 128 << 20,
            log_retention_time: Duration::ZERO,
            ..DatabaseOptions::default()
        },
        ..create_options("", follow)
    }
}

async fn start_server(options: NodeOptions) -> Server {
    Server::start(Arc::new(OsFileSystem), options).await
}

async fn measure_streaming(root: &TempDir, send_interval: Option<Duration>) {
    let mut options = create_node_options(root, "primary", None);
    options.timings.send_interval = send_interval.unwrap_or(options.timings.send_interval);
    let primary = start_server(options).await;
    let mut followers = Vec::new();
    for index in 0..4 {
        followers.push(
            start_server(create_node_options(
                root,
                &index.to_string(),
                Some(&primary.address),
            ))
            .await,
        );
        followers[index].wait_for_convergence(&primary).await;
    }
    for (label, bytes_per_second) in [("idle", 0.0), ("warm-up", 250e6), ("load", 250e6)] {
        let initial_cpu = read_cpu_times();
        let load = run_load(
            &primary.node,
            &followers[0].node,
            bytes_per_second,
            |elapsed| elapsed >= WINDOW,
        );
        let cpu = read_cpu_times();
        let get_percentage = |name| 100.0 * (cpu[name] - initial_cpu[name]) / WINDOW.as_secs_f64();
        let (sender_cpu, receiver_cpu) =
            (get_percentage("log-sender"), get_percentage("supervisor"));
        println!(
            "{label}: {load}; % of a core per follower: send {:.2}, receive {:.2}",
            sender_cpu / 4.0,
            receiver_cpu / 4.0
        );
    }
    for follower in &followers {
        follower.wait_for_convergence(&primary).await;
    }
}

async fn measure_distant_follower(root: &TempDir) {
    let primary = start_server(create_node_options(root, "primary", None)).await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (proxy_address, primary_address) = (
        listener.local_addr().unwrap().to_string(),
        primary.address.clone(),
    );
    tokio::spawn(async move {
        while let Ok((downstream, _)) = listener.accept().await {
            let upstream = TcpStream::connect(&primary_address).await.unwrap();
            let [downstream, upstream] = [downstream, upstream].map(|stream| {
                stream.set_nodelay(true).unwrap();
                stream.into_split()
            });
            tokio::spawn(forward_with_delay(downstream.0, upstream.1));
            tokio::spawn(forward_with_delay(upstream.0, downstream.1));
        }
    });
    let follower = start_server(create_node_options(root, "follower", Some(&proxy_address))).await;
    follower.wait_for_convergence(&primary).await;
    for label in ["warm-up", "80 ms round trip"] {
        println!(
            "{label}: {}",
            run_load(&primary.node, &follower.node, 250e6, |elapsed| elapsed
                >= WINDOW)
        );
    }
    follower.wait_for_convergence(&primary).await;
}

/// Delays bytes by 40 ms. It has no window, so it shows the protocol's round trips but not TCP's.
async fn forward_with_delay(mut reader: OwnedReadHalf, mut writer: OwnedWriteHalf) {
    let (sender, mut receiver) = tokio::sync::mpsc::channel(4096);
    tokio::spawn(async move {
        let mut buffer = vec![0; 1 << 20];
        while let Ok(length @ 1..) = reader.read(&mut buffer).await {
            let due_at = tokio::time::Instant::now() + Duration::from_millis(40);
            if sender
                .send((due_at, buffer[..length].to_vec()))
                .await
                .is_err()
            {
                return;
            }
        }
    });
    while let Some((due_at, bytes)) = receiver.recv().await {
        tokio::time::sleep_until(due_at).await;
        if writer.write_all(&bytes).await.is_err() {
            return;
        }
    }
}

async fn measure_seed(root: &TempDir) {
    let primary = start_server(create_node_options(root, "primary", None)).await;
    primary.commit_rows("stored", 1500, 1 << 20).await;
    let database = primary.node.get_writable().unwrap();
    database.request_checkpoint().await.unwrap();
    run_load(&primary.node, &primary.node, 20e6, |elapsed| {
        elapsed >= WINDOW
    });
    println!(
        "no seed: {}",
        run_load(&primary.node, &primary.node, 20e6, |elapsed| elapsed
            >= WINDOW)
    );
    for _ in 0..3 {
        let files = database.pin_checkpoint().checkpoint.get_files();
        let total_bytes: u64 = files.iter().map(|file| file.length).sum();
        let options = create_node_options(root, "follower", Some(&primary.address));
        let (directory, started_at) = (options.data_directory.clone(), Instant::now());
        let follower = start_server(options).await;
        let load = run_load(&primary.node, &primary.node, 20e6, |_| {
            follower.node.get_database().is_some()
        });
        let rate = total_bytes as f64 / 1e6 / started_at.elapsed().as_secs_f64();
        println!(
            "seed of {} MB at {rate:.0} MB/s: {load}",
            total_bytes / 1_000_000
        );
        wait_until(|| follower.node.get_readable().is_ok()).await;
        follower.wait_for_convergence(&primary).await;
        drop(follower);
        fs::remove_dir_all(directory).unwrap();
    }
}

/// Commits at a fixed rate until `is_finished(elapsed)`, and describes the latency and the lag.
fn run_load(
    primary: &Node,
    follower: &Node,
    bytes_per_second: f64,
    is_finished: impl Fn(Duration) -> bool,
) -> String {
    let database = primary.get_writable().unwrap();
    let commands: Vec<_> = (0..64)
        .map(|index| format!("COMMIT - {}", format_put(&index.to_string(), ROW_BYTES)))
        .collect();
    let (latency_sender, latency_receiver) = std::sync::mpsc::channel();
    let (started_at, mut commit_count, mut lags) = (Instant::now(), 0, Vec::new());
    while !is_finished(started_at.elapsed()) {
        if ((commit_count * ROW_BYTES) as f64)
            < bytes_per_second * started_at.elapsed().as_secs_f64()
        {
            let (submitted_at, latency_sender) = (Instant::now(), latency_sender.clone());
            let outcomes = submit_command(&database, &commands[commit_count % commands.len()]);
            tokio::spawn(async move {
                outcomes.await.remove(0).unwrap();
                latency_sender.send(submitted_at.elapsed()).unwrap();
            });
            commit_count += 1;
        } else {
            lags.push(follower.get_lag());
            std::thread::sleep(Duration::from_micros(100));
        }
    }
    drop(latency_sender);
    let latencies: Vec<_> = latency_receiver.iter().collect();
    let rate = (commit_count * ROW_BYTES) as f64 / 1e6 / started_at.elapsed().as_secs_f64();
    format!(
        "{rate:.0} MB/s, commit {}, lag {}",
        format_percentiles(latencies),
        format_percentiles(lags)
    )
}

fn format_percentiles(mut samples: Vec<Duration>) -> String {
    samples.sort_unstable();
    let get_ms = |percentile| {
        samples
            .get(samples.len() * percentile / 100)
            .map_or(0.0, |sample: &Duration| sample.as_secs_f64() * 1e3)
    };
    format!("p50 {:.1} p99 {:.1} ms", get_ms(50), get_ms(99))
}

/// Returns the CPU seconds of this process's threads, summed by thread name.
fn read_cpu_times() -> BTreeMap<String, f64> {
    let mut cpu_times = BTreeMap::new();
    for task in fs::read_dir("/proc/self/task").unwrap().flatten() {
        let read_file = |name| fs::read_to_string(task.path().join(name));
        if let (Ok(name), Ok(statistics)) = (read_file("comm"), read_file("schedstat")) {
            let nanoseconds: f64 = statistics.split(' ').next().unwrap().parse().unwrap();
            *cpu_times.entry(name.trim().to_owned()).or_default() += nanoseconds / 1e9;
        }
    }
    cpu_times
}
