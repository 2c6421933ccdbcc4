//! Loads into a follower's row cache what another node has in its own, if that needs the disk.
//!
//! A follower that has opened its database does so at full speed, and is not ready meanwhile. A voter
//! then keeps loading the primary's queries slowly, so that it commits at the full rate once it is
//! elected. Both only save time, so every failure just ends the attempt. See `journal/cache-warming.md`.

use std::convert::Infallible;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::stream::{FuturesUnordered, StreamExt, TryStreamExt, iter};
use parking_lot::Mutex;
use tokio::task::{spawn_blocking, yield_now};
use tokio::time::{sleep, timeout, timeout_at};
use waybill_client::{Command, Connection, Connector, Value};
use waybill_engine::Database;
use waybill_replication::{NodeStatus, Role, State};
use waybill_store::{CachedQuery, IoMode, ReadError};
use waybill_vfs::CacheMisses;

use crate::context::ServerContext;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// With less, the misses of an empty row cache cost little more than CPU time.
const MIN_UNCACHED_SHARE: f64 = 0.1;
/// The longest time for which a follower is not ready.
const WARM_UP_TIMEOUT: Duration = Duration::from_secs(7);
/// The time in which a peer must answer `INFO` to be a source.
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// The same, once a follower that answers reads has done so.
const SHORT_PROBE_TIMEOUT: Duration = Duration::from_millis(500);
const PAGE_TIMEOUT: Duration = Duration::from_secs(5);
/// The pause between two passes of a voter.
const STANDBY_INTERVAL: Duration = Duration::from_secs(10);
/// The longest pass of a voter. The next one must renew the entries before the cache evicts them.
const STANDBY_PASS_TIMEOUT: Duration = Duration::from_secs(60);
/// The queries of one cold operation.
const BATCH_QUERY_COUNT: usize = 4;

/// How a pass over the queries of a peer uses the disk and the cache.
struct PassLimits {
    concurrent_batch_count: usize,
    /// Follows each page, for each of its batches that has needed the disk.
    cold_batch_delay: Duration,
    page_delay: Duration,
    /// The pass ends once it has loaded this fraction of the row cache's capacity.
    capacity_divisor: u64,
    /// Whether the pass pauses while the node refuses reads. Otherwise it ends.
    outlasts_overload: bool,
}

const WARM_UP_LIMITS: PassLimits = PassLimits {
    concurrent_batch_count: 48,
    cold_batch_delay: Duration::ZERO,
    page_delay: Duration::ZERO,
    capacity_divisor: 1,
    outlasts_overload: false,
};
/// At most 4,000 cold and 40,000 cached queries per second.
const STANDBY_LIMITS: PassLimits = PassLimits {
    concurrent_batch_count: 4,
    cold_batch_delay: Duration::from_millis(1),
    page_delay: Duration::from_millis(50),
    capacity_divisor: 4,
    outlasts_overload: true,
};

/// The last database that was examined, and whether its warm-up is pending.
#[derive(Default)]
pub struct WarmUpState(Mutex<(Weak<Database>, bool)>);

impl WarmUpState {
    /// Returns whether reads should go to other nodes, because the warm-up of `database` is pending.
    pub fn is_warming(&self, database: &Arc<Database>, status: &NodeStatus) -> bool {
        let (known_database, is_pending) = &mut *self.0.lock();
        if known_database.as_ptr() != Arc::as_ptr(database) {
            (*known_database, *is_pending) = (Arc::downgrade(database), needs_disk(database));
        }
        // A recovering primary can still become a follower.
        *is_pending &= status.role == Role::Follower || status.state != State::Serving;
        *is_pending && status.role == Role::Follower
    }

    fn end_warm_up(&self, database: &Weak<Database>) {
        let (known_database, is_pending) = &mut *self.0.lock();
        *is_pending &= !known_database.ptr_eq(database);
    }
}

fn needs_disk(database: &Database) -> bool {
    database.get_view().estimate_uncached_share(rand::random()) >= MIN_UNCACHED_SHARE
}

/// Runs the warm-up of each database that the node opens.
pub async fn warm_up_databases(context: &ServerContext, connector: &Connector) -> Infallible {
    loop {
        sleep(POLL_INTERVAL).await;
        let status = context.node.get_status();
        let database = (context.node.get_database())
            .filter(|database| context.warm_up.is_warming(database, &status))
            .map(|database| Arc::downgrade(&database));
        let Some(database) = database else { continue };
        let (start_time, mut pass) = (Instant::now(), Pass::new(context, database));
        let warm_up = async {
            let source = choose_source(&status, connector).await?;
            pass.load_queries(source, &WARM_UP_LIMITS).await
        };
        let error = (timeout(WARM_UP_TIMEOUT, warm_up).await.ok()).and_then(Result::err);
        context.warm_up.end_warm_up(&pass.database);
        tracing::info!(
            query_count = pass.query_count,
            duration = ?start_time.elapsed(),
            error = error.map(|error| format!("{error:#}")),
            "the warm-up of the row cache has ended"
        );
    }
}

/// Keeps the most used queries of the primary in the row cache of a voter.
pub async fn mirror_primary_cache(context: &ServerContext, connector: &Connector) -> Infallible {
    loop {
        sleep(STANDBY_INTERVAL).await;
        let status = context.node.get_status();
        let database = (context.node.get_database())
            .filter(|database| {
                status.role == Role::Follower && has_vote(&status) && needs_disk(database)
            })
            .map(|database| Arc::downgrade(&database));
        let Some(database) = database else { continue };
        let mut pass = Pass::new(context, database);
        let result = match probe_peer(&status.primary_address, &status, connector).await {
            Ok((source, _)) => {
                let load = pass.load_queries(source, &STANDBY_LIMITS);
                (timeout(STANDBY_PASS_TIMEOUT, load).await).unwrap_or(Ok(()))
            }
            Err(error) => Err(error),
        };
        tracing::debug!(
            pass.query_count,
            ?result,
            "loaded the primary's cached queries"
        );
    }
}

/// Tells the database whether it has a vote, and frees the row cache of a new primary for the rows of its
/// commits. Readers move to the followers, and a full cache would admit each row only after two misses.
pub async fn adapt_memory_to_role(context: &ServerContext) -> Infallible {
    let mut previous_role = context.node.get_status().role;
    loop {
        sleep(POLL_INTERVAL).await;
        let status = context.node.get_status();
        let Some(database) = context.node.get_database() else {
            continue;
        };
        database.set_has_vote(has_vote(&status));
        let roles = (
            std::mem::replace(&mut previous_role, status.role),
            status.role,
        );
        if roles == (Role::Follower, Role::Primary) && needs_disk(&database) {
            let eviction = spawn_blocking(move || database.get_view().evict_cached_scans());
            eviction.await.expect("the eviction of scans has panicked");
        }
    }
}

fn has_vote(status: &NodeStatus) -> bool {
    (status.membership.as_ref()).is_some_and(|membership| membership.has_vote(status.node_id))
}

/// Returns a connection to the peer whose cache best shows what clients read from a follower.
async fn choose_source(status: &NodeStatus, connector: &Connector) -> Result<Connection> {
    let addresses = status.list_peer_addresses();
    let probes = addresses
        .iter()
        .map(|address| probe_peer(address, status, connector));
    let (mut probes, mut sources) = (FuturesUnordered::from_iter(probes), Vec::new());
    let start_time = tokio::time::Instant::now();
    let mut deadline = start_time + PROBE_TIMEOUT;
    while let Ok(Some(result)) = timeout_at(deadline, probes.next()).await {
        if let Ok((_, (true, _))) = result {
            deadline = start_time + SHORT_PROBE_TIMEOUT;
        }
        sources.extend(result);
    }
    let best = sources.into_iter().max_by_key(|(_, rank)| *rank);
    Ok(best.context("no peer has answered")?.0)
}

/// Also returns a rank: whether the peer is a follower that answers reads, and its cache hits.
async fn probe_peer(
    address: &str,
    status: &NodeStatus,
    connector: &Connector,
) -> Result<(Connection, (bool, u64))> {
    let probe = async {
        let connection = Connection::connect_with(address, connector).await?;
        let info = connection.get_info().await?;
        anyhow::Ok((connection, info))
    };
    let (connection, info) = timeout(PROBE_TIMEOUT, probe).await??;
    let database_id = status.database_id.map(|id| id.to_string());
    ensure!(
        info.get("database_id") == database_id.as_deref()
            && info.get("node_id") != Some(&status.node_id.to_string())
            && info.is_serving(),
        "{address} is no other serving node of this database"
    );
    let get_count = |name| info.get_u64(name).unwrap_or(0);
    let is_reader = !info.is_primary() && get_count("read_count") > 0;
    Ok((connection, (is_reader, get_count("row_cache_hit_count"))))
}

/// One listing of a peer's queries.
struct Pass<'a> {
    context: &'a ServerContext,
    /// A pass must not keep a database open that the node replaces.
    database: Weak<Database>,
    query_count: usize,
}

struct Batch {
    database: Weak<Database>,
    queries: Vec<CachedQuery>,
    loaded_bytes: usize,
}

impl Batch {
    /// Returns `false` if a query needs the disk. Each call takes a new view, because an old one
    /// cannot fill the cache. A damaged block is recorded by the store.
    fn load_queries(&mut self, mode: IoMode) -> bool {
        let Some(view) = self.database.upgrade().map(|database| database.get_view()) else {
            return true;
        };
        self.queries.retain(|query| {
            let result = view.load_query(query, mode);
            self.loaded_bytes += result.as_ref().unwrap_or(&0);
            matches!(result, Err(ReadError::WouldBlock))
        });
        self.queries.is_empty()
    }
}

impl<'a> Pass<'a> {
    fn new(context: &'a ServerContext, database: Weak<Database>) -> Self {
        Self {
            context,
            database,
            query_count: 0,
        }
    }

    async fn load_queries(&mut self, source: Connection, limits: &PassLimits) -> Result<()> {
        let (mut cursor, mut loaded_bytes) = (0, 0);
        loop {
            let mut command = Command::new("CACHE.QUERIES");
            let reply = source.execute_command(command.add_integer(cursor));
            let [next_cursor, queries] = timeout(PAGE_TIMEOUT, reply).await??.into_tuple()?;
            let queries = queries.into_array()?.into_iter().map(decode_query);
            let queries: Vec<_> = queries.collect::<Result<_>>()?;
            let (context, database) = (self.context, &self.database);
            let mut results = iter(queries.chunks(BATCH_QUERY_COUNT))
                .map(|queries| load_batch(context, database, queries))
                .buffer_unordered(limits.concurrent_batch_count);
            let mut delay = limits.page_delay;
            while let Some((batch_bytes, was_cold)) = results.try_next().await? {
                loaded_bytes += batch_bytes as u64;
                delay += limits.cold_batch_delay * u32::from(was_cold);
            }
            drop(results);
            self.query_count += queries.len();
            cursor = next_cursor.into_u64()?;
            // A pass that started over after each overload would never reach the less used queries.
            while self.context.read_admission.is_overloaded() && limits.outlasts_overload {
                sleep(POLL_INTERVAL).await;
            }
            if cursor == 0 || !self.may_continue(loaded_bytes * limits.capacity_divisor) {
                return Ok(());
            }
            if !delay.is_zero() {
                sleep(delay).await;
            }
        }
    }

    fn may_continue(&self, required_bytes: u64) -> bool {
        let has_capacity =
            |database: Arc<Database>| required_bytes < database.get_cache_usage().capacity_bytes;
        self.database.upgrade().is_some_and(has_capacity)
            && self.context.node.get_status().role == Role::Follower
            && !self.context.read_admission.is_overloaded()
    }
}

/// Returns the length of the rows, and whether they have needed the disk.
async fn load_batch(
    context: &ServerContext,
    database: &Weak<Database>,
    queries: &[CachedQuery],
) -> Result<(usize, bool)> {
    // This thread also accepts the connections.
    yield_now().await;
    let mut batch = Batch {
        database: database.clone(),
        queries: queries.to_vec(),
        loaded_bytes: 0,
    };
    let (mut misses, attempt) = (CacheMisses::default(), |batch: &mut Batch| {
        batch.load_queries(IoMode::CacheOnly)
    });
    if misses.run_attempt(|| attempt(&mut batch)) {
        return Ok((batch.loaded_bytes, false));
    }
    let loaded_bytes = match context
        .cold_reader
        .repeat_attempt(misses, batch, attempt)
        .await
    {
        Ok(batch) => batch.loaded_bytes,
        Err(mut batch) => {
            let load = move || (batch.load_queries(IoMode::Blocking), batch.loaded_bytes);
            spawn_blocking(load).await?.1
        }
    };
    Ok((loaded_bytes, true))
}

fn decode_query(value: Value) -> Result<CachedQuery> {
    let [table, key, limit, is_reverse] = value.into_tuple()?;
    Ok(CachedQuery {
        table: table.into_u64()?.try_into()?,
        key: key.into_bytes()?.into(),
        limit: limit.into_u64()?.try_into()?,
        is_reverse: is_reverse.into_u64()? != 0,
    })
}
