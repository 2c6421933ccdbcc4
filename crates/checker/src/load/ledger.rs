//! The ledger load: depot scan commits and tracking reads, with skewed keys.

use std::thread;
use std::time::{Duration, Instant};

use rand::Rng;
use rand::rngs::SmallRng;

use super::client::{Client, Commit};
use crate::resp::Request;

pub const DEPOT_COUNT: u64 = 300;
const MAX_PIPELINED_COMMITS: usize = 16;
const MAX_PIPELINED_READS: usize = 64;
/// Requests that fall further behind their schedule than this, as in an outage, are not sent.
const MAX_BACKLOG: Duration = Duration::from_secs(1);
/// Well below the 10 minutes for which the primary remembers an id.
const MAX_RESEND_AGE: Duration = Duration::from_secs(240);

/// Schedules requests at a fixed rate.
struct Pacer {
    interval: Duration,
    next_time: Instant,
}

impl Pacer {
    fn new(rate: f64, random: &mut SmallRng) -> Self {
        let interval = Duration::from_secs_f64(1.0 / rate);
        Self {
            interval,
            next_time: Instant::now() + interval.mul_f64(random.random()),
        }
    }

    /// Waits until a request is due, and returns how many are, up to `max_count`.
    fn wait_for_batch(&mut self, max_count: usize) -> usize {
        thread::sleep(self.next_time.saturating_duration_since(Instant::now()));
        let backlog = self.next_time.elapsed();
        self.next_time += backlog.saturating_sub(MAX_BACKLOG);
        let count = (1 + backlog.div_duration_f64(self.interval) as usize).min(max_count);
        self.next_time += self.interval * count as u32;
        count
    }
}

/// Scatters `index` over the key space.
pub fn get_shipment_key(index: u64) -> String {
    format!("SP{:016X}", index.wrapping_mul(0x9e37_79b9_7f4a_7c15))
}

/// Returns an index below `count`, with a density like that of Zipf's law with exponent 0.8.
pub fn choose_skewed(random: &mut SmallRng, count: u64) -> u64 {
    (random.random::<f64>().powi(5) * count as f64) as u64
}

/// Returns incompressible ASCII text.
pub fn generate_text(random: &mut SmallRng, length: usize) -> Vec<u8> {
    let mut text = vec![0; length];
    random.fill(&mut text[..]);
    text.iter_mut().for_each(|byte| *byte = b'0' + *byte % 64);
    text
}

pub fn add_shipment(request: &mut Request, random: &mut SmallRng, index: u64) {
    request
        .add_words("PUT shipments")
        .add_bytes(get_shipment_key(index));
    request
        .add_words("4 scan_count 0 status 0 depot")
        .add_number(random.random_range(0..DEPOT_COUNT));
    request
        .add_bytes("parties")
        .add_bytes(generate_text(random, 176));
}

fn build_scan_commit(client: &mut Client, shipment_count: u64) -> Commit {
    let event_id = client.generate_name();
    client.build_commit(|request, random| {
        let key = get_shipment_key(choose_skewed(random, shipment_count));
        let depot = choose_skewed(random, DEPOT_COUNT);
        request
            .add_words("UPDATE shipments")
            .add_bytes(&key)
            .add_words("2 status");
        request
            .add_number(random.random_range(1..8))
            .add_bytes("depot")
            .add_number(depot);
        request
            .add_words("INCR shipments")
            .add_bytes(&key)
            .add_words("scan_count 1");
        request
            .add_words("INSERT events")
            .add_bytes(format!("{key}/{event_id}"));
        request
            .add_words("1 detail")
            .add_bytes(generate_text(random, 100));
        request
            .add_words("INCR depots")
            .add_number(depot)
            .add_words("scan_count 1");
        request
            .add_words("PUT inventory")
            .add_bytes(format!("{depot}/{key}"));
        request
            .add_words("1 detail")
            .add_bytes(generate_text(random, 30));
    })
}

/// Commits scans at `rate`. Now and then it resends a commit from before any number of faults.
pub fn run_depot(mut client: Client, rate: f64, shipment_count: u64) {
    let mut pacer = Pacer::new(rate, &mut client.random);
    let mut old_commits: Vec<(Instant, Commit)> = Vec::new();
    while client.recorder.is_running() {
        let count = match client.recorder.is_closed_loop() {
            true => MAX_PIPELINED_COMMITS,
            false => pacer.wait_for_batch(MAX_PIPELINED_COMMITS),
        };
        let mut commits: Vec<_> = (0..count)
            .map(|_| build_scan_commit(&mut client, shipment_count))
            .collect();
        client.execute_commits(&commits);
        if client.random.random_bool(0.005) {
            old_commits.retain(|(time, _)| time.elapsed() < MAX_RESEND_AGE);
            old_commits.push((Instant::now(), commits.swap_remove(0)));
            let index = client.random.random_range(0..old_commits.len());
            client.execute_pipeline(std::slice::from_ref(&old_commits[index].1.request));
        }
    }
}

/// Reads shipments with their 10 newest events at `rate`. Each read also gets a depot counter, so
/// that it depends on most of the commits before its LSN.
pub fn run_tracker(mut client: Client, rate: f64, shipment_count: u64) {
    let mut pacer = Pacer::new(rate, &mut client.random);
    while client.recorder.is_running() {
        let build_read = |_| {
            let key = get_shipment_key(choose_skewed(&mut client.random, shipment_count));
            let mut request = Request::new("READ GET shipments");
            request
                .add_bytes(&key)
                .add_words("SCAN events PREFIX")
                .add_bytes(format!("{key}/"));
            request.add_words("REV LIMIT 10 GET depots");
            request
                .add_number(choose_skewed(&mut client.random, DEPOT_COUNT))
                .encode()
        };
        let requests: Vec<_> = (0..pacer.wait_for_batch(MAX_PIPELINED_READS))
            .map(build_read)
            .collect();
        client.execute_pipeline(&requests);
    }
}
