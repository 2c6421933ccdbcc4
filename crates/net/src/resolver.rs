//! Name resolution that outlives the connection attempt which asked for it.
//!
//! The C library waits seconds for a silent name server before it asks the next, which is longer
//! than an attempt lasts. So a lookup runs on its own thread, each name has at most one in flight,
//! and the last addresses that were found are used while it is pending or after it has failed.

use std::collections::HashMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

/// The minimum time between the starts of two lookups of one name.
const REFRESH_INTERVAL: Duration = Duration::from_millis(250);
/// For this long after its start, a lookup is preferred to the addresses that are already known.
const REFRESH_GRACE_PERIOD: Duration = Duration::from_millis(20);

type LookUp = dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync;

#[derive(Default)]
struct Entry {
    /// The result of the last successful lookup.
    addresses: Vec<SocketAddr>,
    /// The cause of the last failed lookup.
    failure: String,
    lookup_start_time: Option<Instant>,
    is_pending: bool,
}

pub(crate) struct Resolver {
    look_up: Arc<LookUp>,
    entries: Mutex<HashMap<String, watch::Sender<Entry>>>,
}

impl Default for Resolver {
    fn default() -> Self {
        Self::new(Arc::new(|name| Ok(name.to_socket_addrs()?.collect())))
    }
}

impl std::fmt::Debug for Resolver {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Resolver").finish_non_exhaustive()
    }
}

impl Resolver {
    pub fn new(look_up: Arc<LookUp>) -> Self {
        Self {
            look_up,
            entries: Mutex::default(),
        }
    }

    /// Returns at least one address of `name`, given as `HOST:PORT`. It waits for a slow lookup
    /// only if none has succeeded before.
    pub async fn resolve(&self, name: &str) -> io::Result<Vec<SocketAddr>> {
        if let Ok(address) = name.parse() {
            return Ok(vec![address]);
        }
        let (mut receiver, start_time) = self.refresh_entry(name)?;
        let refresh = async { drop(receiver.wait_for(|entry| !entry.is_pending).await) };
        let _ = timeout_at(start_time + REFRESH_GRACE_PERIOD, refresh).await;
        let entry = receiver.wait_for(|entry| !entry.is_pending || !entry.addresses.is_empty());
        let entry = entry.await.expect("entries are never removed");
        if entry.addresses.is_empty() {
            let message = format!("name resolution failed: {}", entry.failure);
            return Err(io::Error::other(message));
        }
        Ok(entry.addresses.clone())
    }

    /// Starts a lookup of `name` unless one is pending or recent. Returns the newest start time.
    fn refresh_entry(&self, name: &str) -> io::Result<(watch::Receiver<Entry>, Instant)> {
        let mut entries = self.entries.lock();
        let sender = entries.entry(name.to_owned()).or_default();
        {
            let entry = sender.borrow();
            if let Some(start_time) = entry.lookup_start_time
                && (entry.is_pending || start_time.elapsed() < REFRESH_INTERVAL)
            {
                return Ok((sender.subscribe(), start_time));
            }
        }
        let start_time = Instant::now();
        sender.send_modify(|entry| {
            entry.lookup_start_time = Some(start_time);
            entry.is_pending = true;
        });
        let look_up = self.look_up.clone();
        let name = name.to_owned();
        let thread_sender = sender.clone();
        // Not a blocking task of the runtime, whose shutdown would wait for the name server.
        std::thread::Builder::new()
            .name("resolver".to_owned())
            .spawn(move || finish_lookup(&thread_sender, look_up(&name)))
            .inspect_err(|error| finish_lookup(sender, Err(error.kind().into())))?;
        Ok((sender.subscribe(), start_time))
    }
}

fn finish_lookup(sender: &watch::Sender<Entry>, result: io::Result<Vec<SocketAddr>>) {
    sender.send_modify(|entry| {
        entry.is_pending = false;
        match result {
            Ok(addresses) => entry.addresses = addresses,
            Err(error) => entry.failure = error.to_string(),
        }
    });
}

#[cfg(test)]
pub(crate) mod tests {
    use std::sync::mpsc;

    use tokio::time::{sleep, timeout};

    use super::*;

    type LookupResult = io::Result<Vec<SocketAddr>>;

    /// Returns a resolver each of whose lookups waits for one result from the sender.
    pub fn create_mock_resolver() -> (Resolver, mpsc::Sender<LookupResult>) {
        let (sender, receiver) = mpsc::channel();
        let receiver = Mutex::new(receiver);
        let look_up = move |_: &str| {
            let receiver = receiver.try_lock().expect("one lookup is in flight");
            receiver.recv().map_err(io::Error::other)?
        };
        (Resolver::new(Arc::new(look_up)), sender)
    }

    fn create_addresses(port: u16) -> Vec<SocketAddr> {
        vec![([127, 0, 0, 1], port).into()]
    }

    #[tokio::test]
    async fn lookup_outlives_cancelled_attempts() {
        let (resolver, results) = create_mock_resolver();
        for _ in 0..3 {
            let attempt = timeout(REFRESH_INTERVAL, resolver.resolve("db:1"));
            assert!(attempt.await.is_err());
        }
        results.send(Ok(create_addresses(1))).unwrap();
        assert_eq!(resolver.resolve("db:1").await.unwrap(), create_addresses(1));
    }

    #[tokio::test]
    async fn known_addresses_are_used_until_a_lookup_replaces_them() {
        let (resolver, results) = create_mock_resolver();
        results.send(Ok(create_addresses(1))).unwrap();
        resolver.resolve("db:1").await.unwrap();
        sleep(REFRESH_INTERVAL).await;
        assert_eq!(resolver.resolve("db:1").await.unwrap(), create_addresses(1));

        results.send(Err(io::Error::other("no server"))).unwrap();
        results.send(Ok(create_addresses(2))).unwrap();
        while resolver.resolve("db:1").await.unwrap() != create_addresses(2) {
            sleep(Duration::from_millis(10)).await;
        }
    }

    #[tokio::test]
    async fn first_failure_names_the_step() {
        let (resolver, results) = create_mock_resolver();
        results.send(Err(io::Error::other("no such name"))).unwrap();
        let error = resolver.resolve("db:1").await.unwrap_err();
        assert_eq!(error.to_string(), "name resolution failed: no such name");
    }
}
