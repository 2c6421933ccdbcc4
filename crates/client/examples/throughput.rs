//! Measures commits and then reads for one second each, with `CONCURRENCY` requests in flight.
//!
//! Usage: `throughput PRIMARY FOLLOWER CONCURRENCY`, after `TABLE.CREATE counters n INT`.

use std::time::{Duration, Instant};

use futures_util::future::try_join_all;
use waybill_client::{Client, Result, Row, Transaction};

const DURATION: Duration = Duration::from_secs(1);

async fn measure_rate(
    concurrency: usize,
    request: impl AsyncFn(&str) -> Result<()>,
) -> Result<f64> {
    let start = Instant::now();
    let run_worker = async |index: usize| -> Result<u32> {
        let (key, mut request_count) = (index.to_string(), 0);
        while start.elapsed() < DURATION {
            request(&key).await?;
            request_count += 1;
        }
        Ok(request_count)
    };
    let counts = try_join_all((0..concurrency).map(run_worker)).await?;
    Ok(f64::from(counts.iter().sum::<u32>()) / start.elapsed().as_secs_f64())
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<_> = std::env::args().collect();
    let [_, primary, follower, concurrency] = &arguments[..] else {
        return Err("usage: throughput PRIMARY FOLLOWER CONCURRENCY".into());
    };
    let client = Client::connect([primary, follower]).await?;
    let commit = async |key: &str| {
        let mut transaction = Transaction::new();
        transaction.increment("counters", key, "n", 1);
        client.commit(&transaction).await.map(drop)
    };
    println!(
        "{:.0} commits/s",
        measure_rate(concurrency.parse()?, commit).await?
    );
    let read = async |key: &str| client.get::<Row>("counters", key).await.map(drop);
    println!(
        "{:.0} reads/s",
        measure_rate(concurrency.parse()?, read).await?
    );
    Ok(())
}
