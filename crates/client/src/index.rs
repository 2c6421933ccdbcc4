//! Creates, drops and lists indexes.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

use crate::{Client, Command, Error, Lsn, Result, ServerError, Value};

/// The wait for a build exceeds it by at most this fraction, within the bounds below.
const POLL_INTERVAL_DIVISOR: u32 = 32;
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(2);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Whether an index serves reads.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum IndexState {
    /// Its build waits for an import that began before it.
    Waiting,
    /// It does not have the entries of all rows yet.
    Building,
    /// It serves reads.
    Ready,
    /// Rows have violated it, for this reason. It stays until it is dropped.
    Failed(String),
}

/// An index, as the primary has it.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct IndexDescription {
    /// The name of its table.
    pub table: String,
    /// Its own name.
    pub name: String,
    /// The indexed columns.
    pub columns: Vec<String>,
    /// Whether no two rows may have the same values.
    pub is_unique: bool,
    /// Whether it serves reads.
    pub state: IndexState,
    /// The number of rows that its build has passed.
    pub built_row_count: u64,
}

impl IndexDescription {
    fn from_reply(reply: Value) -> Result<Self> {
        let fields = (reply.into_pairs()?).map(|(name, value)| Ok((name.into_string()?, value)));
        let mut fields = fields.collect::<Result<BTreeMap<_, _>>>()?;
        let mut take_field = |name: &str| fields.remove(name).unwrap_or(Value::Null);
        let columns = take_field("columns").into_array()?.into_iter();
        Ok(Self {
            table: take_field("table").into_string()?,
            name: take_field("index").into_string()?,
            columns: columns.map(Value::into_string).collect::<Result<_>>()?,
            is_unique: take_field("unique").into_u64()? == 1,
            state: match &*take_field("state").into_string()? {
                "waiting" => IndexState::Waiting,
                "building" => IndexState::Building,
                "ready" => IndexState::Ready,
                _ => IndexState::Failed(take_field("error").into_string()?),
            },
            built_row_count: take_field("built_rows").into_u64()?,
        })
    }
}

impl Client {
    /// Creates an index, and waits until it is ready. Succeeds if the same one exists.
    ///
    /// The build survives this call, and a change of the primary. If rows violate the index, this
    /// returns [`Error::Server`], and the failed index stays until it is dropped.
    pub async fn create_index(&self, table: &str, index: &str, columns: &[&str]) -> Result<Lsn> {
        self.build_index(table, index, columns, false).await
    }

    /// As [`Self::create_index`], but no two rows may have the same values in `columns`.
    pub async fn create_unique_index(
        &self,
        table: &str,
        index: &str,
        columns: &[&str],
    ) -> Result<Lsn> {
        self.build_index(table, index, columns, true).await
    }

    async fn build_index(
        &self,
        table: &str,
        index: &str,
        columns: &[&str],
        is_unique: bool,
    ) -> Result<Lsn> {
        let mut arguments = Command::default();
        arguments.add(table).add(index).add_integer(columns.len());
        for word in columns.iter().chain(is_unique.then_some(&"UNIQUE")) {
            arguments.add(word);
        }
        let lsn = self
            .execute_schema_command("INDEX.CREATE", &arguments)
            .await?;
        let start_time = Instant::now();
        let reason = loop {
            let mut indexes = self.list_indexes(Some(table)).await?.into_iter();
            match indexes
                .find(|other| other.name == index)
                .map(|index| index.state)
            {
                Some(IndexState::Ready) => return Ok(lsn),
                Some(IndexState::Failed(reason)) => break format!("has failed: {reason}"),
                None => break "was dropped during its build".into(),
                Some(_) => {
                    let interval = start_time.elapsed() / POLL_INTERVAL_DIVISOR;
                    tokio::time::sleep(interval.clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL)).await;
                }
            }
        };
        let message = format!("ERR index {index} of table {table} {reason}");
        Err(Error::Server(ServerError::parse(message.as_bytes())))
    }

    /// Drops an index, or ends its build.
    pub async fn drop_index(&self, table: &str, index: &str) -> Result<Lsn> {
        let mut arguments = Command::default();
        arguments.add(table).add(index);
        self.execute_schema_command("INDEX.DROP", &arguments).await
    }

    /// Returns the indexes that the primary has, of all tables or of one. Later reads of this session
    /// reflect them.
    pub async fn list_indexes(&self, table: Option<&str>) -> Result<Vec<IndexDescription>> {
        let mut command = Command::new("INDEX.LIST");
        table.inspect(|table| _ = command.add(table));
        // A follower would answer too.
        self.get_router().find_primary().await?;
        let [lsn, indexes] = self.execute_on_primary(&command).await?.into_tuple()?;
        self.observe_lsn_reply(lsn)?;
        let indexes = indexes.into_array()?.into_iter();
        indexes.map(IndexDescription::from_reply).collect()
    }
}
