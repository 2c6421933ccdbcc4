//! Commits and reads on a cluster.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use crate::commit::UnsettledIds;
use crate::router::{NodeIndex, ReadPolicy, Router};
use crate::session::SessionLsns;
use crate::{Command, Connector, Error, FromRow, Lsn, Query, ReadReply, Result, Scan, Value};

/// The settings of a [`Client`].
#[derive(Clone, Debug)]
pub struct ClientOptions {
    /// The time limit for opening a connection, and for asking a node for its role. Default: 2 s.
    pub connect_timeout: Duration,
    /// The time limit for one attempt of a request. A read lasts while its reply arrives. Default: 10 s.
    pub request_timeout: Duration,
    /// The time after which a request is not attempted again. Default: 30 s.
    pub retry_timeout: Duration,
    /// If set, reads and snapshots refuse nodes that lag more than this. A node that receives no
    /// commits counts as isolated once it lags more than this, or else 1 s. Default: `None`.
    pub max_lag: Option<Duration>,
    /// The password and the TLS settings. Default: neither.
    pub connector: Connector,
    /// The `--cluster-name` of the nodes. With it, one listed node that reports it suffices. Without
    /// it, the first request waits until a majority of them reports one database. Default: `None`.
    pub cluster_name: Option<String>,
    /// Reads prefer the listed followers that run with this `--zone`. Default: `None`.
    pub zone: Option<String>,
    /// The only `database_id` to use, for a caller that has already chosen it. Default: `None`.
    pub database_id: Option<String>,
    /// If set, no request goes to a primary that is not listed, also while the listed nodes lag or
    /// fail. A check of one particular node needs that. Default: `false`.
    pub uses_only_listed_nodes: bool,
}

impl Default for ClientOptions {
    fn default() -> Self {
        Self {
            connect_timeout: Duration::from_secs(2),
            request_timeout: Duration::from_secs(10),
            retry_timeout: Duration::from_secs(30),
            max_lag: None,
            connector: Connector::default(),
            cluster_name: None,
            zone: None,
            database_id: None,
            uses_only_listed_nodes: false,
        }
    }
}

/// A client of one cluster, with one pipelined connection per node and another for probes.
///
/// It uses only nodes of [one database](ClientOptions::cluster_name), and none in a term below the highest seen.
///
/// Clones share the connections and the session. A read in a session reflects every commit and
/// every read that completed in that session before the read began.
#[derive(Clone, Debug)]
pub struct Client {
    router: Arc<Router>,
    unsettled_ids: Arc<UnsettledIds>,
    session: Arc<Mutex<SessionLsns>>,
    reads_latest: bool,
}

impl Client {
    /// Connects to the cluster that has nodes at `addresses`, given as `HOST:PORT`. One of them
    /// must answer. The primary may be left out; reads use the followers that are listed.
    pub async fn connect(addresses: impl IntoIterator<Item: ToString>) -> Result<Self> {
        Self::connect_with_options(addresses, ClientOptions::default()).await
    }

    /// As [`Self::connect`], with the password and TLS settings of `connector`.
    pub async fn connect_with(
        addresses: impl IntoIterator<Item: ToString>,
        connector: &Connector,
    ) -> Result<Self> {
        let options = ClientOptions {
            connector: connector.clone(),
            ..ClientOptions::default()
        };
        Self::connect_with_options(addresses, options).await
    }

    /// As [`Self::connect`], with other than the default settings.
    pub async fn connect_with_options(
        addresses: impl IntoIterator<Item: ToString>,
        options: ClientOptions,
    ) -> Result<Self> {
        let addresses: Vec<_> = addresses.into_iter().map(|item| item.to_string()).collect();
        Ok(Self {
            router: Arc::new(Router::connect(&addresses, options).await?),
            unsettled_ids: Arc::default(),
            session: Arc::default(),
            reads_latest: false,
        })
    }

    /// Returns a client with the same connections and a new session, whose reads do not wait for
    /// the commits of this one.
    pub fn start_session(&self) -> Self {
        Self {
            session: Arc::default(),
            reads_latest: false,
            ..self.clone()
        }
    }

    /// As [`Self::start_session`], but each read and snapshot reflects every commit that any client
    /// had acknowledged before it began. That costs a round trip from its node to the primary and a
    /// majority of the voters, and fails without them.
    pub fn start_latest_session(&self) -> Self {
        Self {
            reads_latest: true,
            ..self.start_session()
        }
    }

    /// Returns a client of the same session that opens its own connections, so that a node
    /// executes its requests in parallel with those of this one.
    pub fn clone_without_connections(&self) -> Self {
        Self {
            router: Arc::new(self.router.clone_without_connections()),
            ..self.clone()
        }
    }

    /// Returns the highest LSN that this session has seen.
    pub fn get_session_lsn(&self) -> Lsn {
        self.session.lock().highest
    }

    /// Makes later reads of this session reflect `lsn`, such as another process's commit.
    pub fn observe_lsn(&self, lsn: Lsn) {
        self.session.lock().observe_lsn(lsn);
    }

    /// Returns the address of a node that has just answered as the serving primary of the highest
    /// term. It searches for at most the retry timeout. For callers with their own connections.
    pub async fn find_primary(&self) -> Result<String> {
        Ok(self.router.get_address(self.router.find_primary().await?))
    }

    /// Returns the nodes that reads should use now. For callers with their own connections.
    pub fn list_read_addresses(&self) -> Vec<String> {
        self.router.list_read_addresses()
    }

    /// Returns the row of `table` that has `key`.
    pub async fn get<T: FromRow>(&self, table: &str, key: impl AsRef<[u8]>) -> Result<Option<T>> {
        self.read(&[Query::get(table, key)]).await?.take_row(0)
    }

    /// Returns the rows that `scan` selects. See [`Self::open_snapshot`] for long scans.
    pub async fn scan<T: FromRow>(&self, scan: &Scan) -> Result<Vec<T>> {
        self.read(&[Query::scan(scan)]).await?.take_rows(0)
    }

    /// Runs `queries` on one state of a follower, or of the primary if no follower is available.
    ///
    /// [`ErrorCode::Diverged`](crate::ErrorCode) means that commits which this session has seen were
    /// discarded. It is reported once, and later reads continue on the new history.
    pub async fn read(&self, queries: &[Query]) -> Result<ReadReply> {
        self.execute_queries(queries, false).await
    }

    /// As [`Self::read`], for a caller that can split `queries`. If there are several, an error
    /// with [`Error::is_reply_too_large`] is returned without a retry.
    pub async fn read_reducible_batch(&self, queries: &[Query]) -> Result<ReadReply> {
        self.execute_queries(queries, queries.len() > 1).await
    }

    async fn execute_queries(&self, queries: &[Query], is_reducible: bool) -> Result<ReadReply> {
        let min_lsn = self.get_session_lsn();
        let mut arguments = Command::default();
        arguments.add_queries(queries);
        let mut command = Command::new("READ").keep_reply_encoded();
        command.is_reducible = is_reducible;
        let (reply, _) = self
            .execute_in_session(command, &arguments, ReadPolicy::default())
            .await?;
        let reply = ReadReply::decode(&reply.into_bytes()?, queries)?;
        self.observe_read_lsn(reply.lsn, min_lsn);
        Ok(reply)
    }

    /// Sends any command to the primary. It is resent after a failure, so it must be idempotent.
    pub async fn execute_on_primary(&self, command: &Command) -> Result<Value> {
        self.router.execute_on_primary(command).await.result
    }

    /// Sends `command` with the session's `MINLSN` and `MAXLAG`, followed by `arguments`.
    pub(crate) async fn execute_in_session(
        &self,
        command: Command,
        arguments: &Command,
        policy: ReadPolicy,
    ) -> Result<(Value, NodeIndex)> {
        let lsns = self.session.lock().clone();
        for &lsn in &lsns.unverified {
            // A node that has not passed the jump would accept a discarded LSN.
            let policy = ReadPolicy {
                min_applied_lsn: lsns.get_min_lsn_after_jumps(),
                ..policy
            };
            Box::pin(self.execute_after_lsn(lsn, command.clone(), arguments, policy)).await?;
            self.session.lock().remove_unverified_lsn(lsn);
        }
        (self.execute_after_lsn(lsns.highest, command, arguments, policy)).await
    }

    async fn execute_after_lsn(
        &self,
        min_lsn: Lsn,
        mut command: Command,
        arguments: &Command,
        policy: ReadPolicy,
    ) -> Result<(Value, NodeIndex)> {
        if self.reads_latest {
            command.add("LATEST");
        }
        if min_lsn > 0 {
            command.add("MINLSN").add_integer(min_lsn);
        }
        if let Some(max_lag) = self.router.get_options().max_lag {
            command
                .add("MAXLAG")
                .add_integer(max_lag.as_millis().min(u32::MAX.into()));
        }
        command.append(arguments);
        let policy = ReadPolicy { min_lsn, ..policy };
        let result = self.router.execute_read(&command, policy).await;
        if let Err(Error::Server(error)) = &result
            && let Some(next_lsn) = error.get_lsn_after_discarded()
        {
            self.session.lock().replace_discarded_lsn(min_lsn, next_lsn);
        }
        result
    }

    /// A read that has passed `min_lsn` reports the last commit, which may precede a jump.
    pub(crate) fn observe_read_lsn(&self, lsn: Lsn, min_lsn: Lsn) {
        if lsn > min_lsn {
            self.observe_lsn(lsn);
        }
    }

    pub(crate) fn observe_lsn_reply(&self, reply: Value) -> Result<Lsn> {
        reply.into_u64().inspect(|&lsn| self.observe_lsn(lsn))
    }

    pub(crate) fn get_unsettled_ids(&self) -> &UnsettledIds {
        &self.unsettled_ids
    }

    pub(crate) fn get_router(&self) -> &Router {
        &self.router
    }
}
