//! Commits and reads on a cluster.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use crate::router::{Router, Target};
use crate::{
    Command, Connection, Connector, Error, ErrorCode, FromRow, Lsn, Query, ReadReply, Result, Scan,
    Transaction, Value,
};

/// The settings of a [`Client`].
#[derive(Clone, Debug)]
pub struct ClientOptions {
    /// The time limit for opening a connection, and for asking a node for its role. Default: 2 s.
    pub connect_timeout: Duration,
    /// The time limit for one attempt of a request. Default: 10 s.
    pub request_timeout: Duration,
    /// The time after which a request is not attempted again. It must be well below the time for
    /// which the primary remembers commit ids (10 minutes by default). Default: 30 s.
    pub retry_timeout: Duration,
    /// If set, reads avoid followers that lag more than this. Default: `None`.
    pub max_lag: Option<Duration>,
    /// The password and the TLS settings. Default: neither.
    pub connector: Connector,
}

impl Default for ClientOptions {
    fn default() -> Self {
        Self {
            connect_timeout: Duration::from_secs(2),
            request_timeout: Duration::from_secs(10),
            retry_timeout: Duration::from_secs(30),
            max_lag: None,
            connector: Connector::default(),
        }
    }
}

/// A client of one cluster, with one pipelined connection per node.
///
/// Clones share the connections and the session. A read in a session reflects every commit and
/// every read that completed in that session before the read began.
#[derive(Clone, Debug)]
pub struct Client {
    router: Arc<Router>,
    session_lsn: Arc<AtomicU64>,
}

/// Returns 128 random bits in hexadecimal.
pub(crate) fn generate_commit_id() -> String {
    format!("{:032x}", rand::random::<u128>())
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
            session_lsn: Arc::default(),
        })
    }

    /// Returns a client with the same connections and a new session, whose reads do not wait for
    /// the commits of this one.
    pub fn start_session(&self) -> Self {
        Self {
            router: self.router.clone(),
            session_lsn: Arc::default(),
        }
    }

    /// Returns the highest LSN that this session has seen.
    pub fn get_session_lsn(&self) -> Lsn {
        self.session_lsn.load(Ordering::Relaxed)
    }

    /// Makes later reads of this session reflect `lsn`, such as another process's commit.
    pub fn observe_lsn(&self, lsn: Lsn) {
        self.session_lsn.fetch_max(lsn, Ordering::Relaxed);
    }

    /// Applies `transaction` exactly once, and returns its LSN when it is durable.
    pub async fn commit(&self, transaction: &Transaction) -> Result<Lsn> {
        self.commit_with_id(generate_commit_id(), transaction).await
    }

    /// As [`Self::commit`], under the caller's id of 1 to 128 bytes. While the primary remembers
    /// `commit_id`, a repeated call applies nothing and returns the same LSN.
    ///
    /// If a connection fails and the resent commit is then rejected, the id is resolved with
    /// [`Self::resolve_commit`], and a new attempt needs a new id.
    pub async fn commit_with_id(
        &self,
        commit_id: impl AsRef<[u8]>,
        transaction: &Transaction,
    ) -> Result<Lsn> {
        let mut command = Command::new("COMMIT");
        command.add(&commit_id).append(&transaction.operations);
        self.execute_commit(commit_id.as_ref(), &command).await
    }

    /// Returns the LSN of the commit that has `commit_id`. `None` means that it was not applied
    /// and that it no longer can be.
    pub async fn resolve_commit(&self, commit_id: impl AsRef<[u8]>) -> Result<Option<Lsn>> {
        let mut command = Command::new("COMMIT.RESOLVE");
        match self.execute_on_primary(command.add(commit_id)).await? {
            Value::Null => Ok(None),
            reply => self.observe_lsn_reply(reply).map(Some),
        }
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
    /// [`ErrorCode::Diverged`] means that commits which this session has seen were discarded.
    /// It is reported once, and later reads continue on the new history.
    pub async fn read(&self, queries: &[Query]) -> Result<ReadReply> {
        let mut arguments = Command::default();
        if let Some(max_lag) = self.router.options.max_lag {
            arguments.add("MAXLAG").add_integer(max_lag.as_millis());
        }
        arguments.add_queries(queries);
        let (reply, _) = self.execute_in_session("READ", &arguments).await?;
        let reply = ReadReply::parse(reply, queries)?;
        self.observe_lsn(reply.lsn);
        Ok(reply)
    }

    /// Sends any command to the primary. It is resent after a failure, so it must be idempotent.
    pub async fn execute_on_primary(&self, command: &Command) -> Result<Value> {
        let outcome = self.router.execute(Target::Primary, command).await;
        Ok(outcome.result?.0)
    }

    /// Sends the read command `name` with the session's `MINLSN`, followed by `arguments`.
    pub(crate) async fn execute_in_session(
        &self,
        name: &str,
        arguments: &Command,
    ) -> Result<(Value, Connection)> {
        let min_lsn = self.get_session_lsn();
        let mut command = Command::new(name);
        if min_lsn > 0 {
            command.add("MINLSN").add_integer(min_lsn);
        }
        command.append(arguments);
        let result = self.router.execute(Target::Reader, &command).await.result;
        if matches!(&result, Err(error) if error.get_code() == Some(ErrorCode::Diverged)) {
            // The exchange fails if the session has already seen an LSN of the new history.
            let ordering = Ordering::Relaxed;
            let _ = (self.session_lsn).compare_exchange(min_lsn, 0, ordering, ordering);
        }
        result
    }

    /// Sends `command`, which commits under `commit_id`, until its outcome is certain.
    pub(crate) async fn execute_commit(&self, commit_id: &[u8], command: &Command) -> Result<Lsn> {
        if commit_id == b"-" {
            let reason = "the commit id - disables deduplication, which makes a resend unsafe";
            return Err(Error::InvalidArgument(reason));
        }
        let report_unknown = |cause| Error::OutcomeUnknown {
            commit_id: commit_id.to_vec(),
            cause: Box::new(cause),
        };
        let outcome = self.router.execute(Target::Primary, command).await;
        let rejection = match outcome.result {
            Ok((reply, _)) => return self.observe_lsn_reply(reply),
            Err(error) if !outcome.is_ambiguous => return Err(error),
            Err(error) if error.is_transient() => return Err(report_unknown(error)),
            Err(error) => error,
        };
        // An earlier attempt may still be in transit, and could commit after this rejection.
        let resolution = self.resolve_commit(commit_id).await;
        if resolution.map_err(report_unknown)?.is_none() {
            return Err(rejection);
        }
        // The id has committed. Only a resend shows whether it did so with these operations.
        match self.execute_on_primary(command).await {
            Ok(reply) => self.observe_lsn_reply(reply),
            Err(error) if error.get_code() == Some(ErrorCode::Invalid) => Err(error),
            Err(error) => Err(report_unknown(error)),
        }
    }

    pub(crate) fn observe_lsn_reply(&self, reply: Value) -> Result<Lsn> {
        reply.into_u64().inspect(|&lsn| self.observe_lsn(lsn))
    }

    pub(crate) fn get_router(&self) -> &Router {
        &self.router
    }
}
