//! Table definitions and the commands that change them.

use std::time::Duration;

use bytes::Bytes;

use crate::{Client, ColumnType, ColumnValue, Command, Error, LogMode, Lsn, Result, Value};

pub(crate) fn parse_column_type(keyword: &[u8]) -> Result<ColumnType> {
    ColumnType::parse(keyword)
        .ok_or_else(|| Error::Protocol(format!("unknown column type {}", keyword.escape_ascii())))
}

/// A table and its columns.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TableDefinition {
    /// The name of the table.
    pub name: String,
    /// The name and type of each column.
    pub columns: Vec<(String, ColumnType)>,
}

/// The settings of a new table, other than its columns.
#[derive(Clone, Copy, Debug, Default)]
pub struct TableOptions<'a> {
    /// Keys that share this many bytes are the fastest to scan together. With `None`, the prefix
    /// ends at the first `/`.
    pub key_prefix_length: Option<u16>,
    /// The columns that are never null.
    pub required_columns: &'a [&'a str],
}

/// The columns of a table at one LSN.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TableSchema {
    /// The LSN of the last change of the columns.
    pub version: Lsn,
    /// The table and its columns.
    pub definition: TableDefinition,
    /// The columns that are never null.
    pub required_columns: Vec<String>,
}

impl TableSchema {
    /// Converts the reply to a `READ` whose only query is `SCHEMA table`.
    pub(crate) fn from_reply(table: &str, reply: Value) -> Result<Self> {
        let [_, results] = reply.into_tuple()?;
        let [result] = results.into_tuple()?;
        let [version, columns, required_columns] = result.into_tuple()?;
        let required_columns = required_columns.into_array()?.into_iter();
        Ok(Self {
            version: version.into_u64()?,
            definition: TableDefinition::from_columns(table.to_owned(), columns)?,
            required_columns: (required_columns.map(Value::into_string)).collect::<Result<_>>()?,
        })
    }
}

impl TableDefinition {
    fn from_reply(reply: Value) -> Result<Self> {
        let [name, columns] = reply.into_tuple()?;
        Self::from_columns(name.into_string()?, columns)
    }

    fn from_columns(name: String, columns: Value) -> Result<Self> {
        let columns = columns.into_pairs()?.map(|(name, column_type)| {
            Ok((
                name.into_string()?,
                parse_column_type(&column_type.into_bytes()?)?,
            ))
        });
        Ok(Self {
            name,
            columns: columns.collect::<Result<_>>()?,
        })
    }
}

impl Client {
    /// Creates a table. Succeeds if it exists with the same definition.
    ///
    /// Keys that share their first `key_prefix_length` bytes are the fastest to scan together.
    /// With `None`, the prefix ends at the first `/`.
    pub async fn create_table(
        &self,
        table: &str,
        columns: &[(&str, ColumnType)],
        key_prefix_length: Option<u16>,
    ) -> Result<Lsn> {
        let options = TableOptions {
            key_prefix_length,
            ..TableOptions::default()
        };
        self.create_table_with(table, columns, options).await
    }

    /// As [`Self::create_table`], with all options.
    pub async fn create_table_with(
        &self,
        table: &str,
        columns: &[(&str, ColumnType)],
        options: TableOptions<'_>,
    ) -> Result<Lsn> {
        let mut command = Command::new("TABLE.CREATE");
        command.add(table);
        for (name, column_type) in columns {
            command.add(name).add(column_type.as_str());
        }
        if !options.required_columns.is_empty() {
            (command.add("REQUIRED")).add_integer(options.required_columns.len());
        }
        for name in options.required_columns {
            command.add(name);
        }
        if let Some(length) = options.key_prefix_length {
            command.add("KEYPREFIX").add_integer(length);
        }
        self.execute_schema_command("TABLE.GUARD", &command).await
    }

    /// Adds a column. Succeeds if it exists with the same type.
    pub async fn add_column(
        &self,
        table: &str,
        column: &str,
        column_type: ColumnType,
    ) -> Result<Lsn> {
        let mut command = Command::new("TABLE.ADDCOLUMN");
        command.add(table).add(column);
        command.add(column_type.as_str());
        self.execute_schema_command("TABLE.GUARD", &command).await
    }

    /// Renames a column. From the returned LSN on, requests with the old name fail.
    pub async fn rename_column(&self, table: &str, column: &str, new_name: &str) -> Result<Lsn> {
        let mut arguments = Command::default();
        arguments.add(table).add(column).add(new_name);
        (self.execute_schema_command("TABLE.RENAMECOLUMN", &arguments)).await
    }

    /// Drops a column with its values.
    pub async fn drop_column(&self, table: &str, column: &str) -> Result<Lsn> {
        let mut arguments = Command::default();
        arguments.add(table).add(column);
        (self.execute_schema_command("TABLE.DROPCOLUMN", &arguments)).await
    }

    /// Sets what the log and the change feed hold for the later updates of a table.
    pub async fn set_log_mode(&self, table: &str, mode: LogMode) -> Result<Lsn> {
        let mut command = Command::new("TABLE.SETLOG");
        command.add(table).add(mode.as_str());
        self.execute_schema_command("TABLE.GUARD", &command).await
    }

    /// Drops a table with its rows, and aborts the imports into it.
    pub async fn drop_table(&self, table: &str) -> Result<Lsn> {
        let mut arguments = Command::default();
        self.execute_schema_command("TABLE.DROP", arguments.add(table))
            .await
    }

    /// Makes every node remove the deleted and replaced values of the keys with `prefix` from its files. It
    /// does not wait for them: `PURGE.STATUS` shows when a node has passed the returned LSN.
    pub async fn purge_table(&self, table: &str, prefix: impl AsRef<[u8]>) -> Result<Lsn> {
        let mut command = Command::new("TABLE.PURGE");
        command.add(table).add("PREFIX").add(prefix);
        self.observe_lsn_reply(self.execute_on_primary(&command).await?)
    }

    /// Deletes the rows of `table` whose last write is at least `age` old.
    pub async fn expire_rows(&self, table: &str, age: Duration) -> Result<Lsn> {
        let age = format!("{}ms", age.as_nanos().div_ceil(1_000_000));
        self.execute_expiry(table, "AGE", &age).await
    }

    /// Deletes the rows of `table` whose version is below `lsn`.
    pub async fn expire_rows_before(&self, table: &str, lsn: Lsn) -> Result<Lsn> {
        self.execute_expiry(table, "BEFORE", &lsn.to_string()).await
    }

    /// Deletes the rows of `table` whose `column` is below `before`, in many commits. Returns their number,
    /// without those of an attempt that was interrupted. After an error, some may be deleted.
    pub async fn expire_rows_by_column(
        &self,
        table: &str,
        column: &str,
        before: ColumnValue<'_>,
    ) -> Result<u64> {
        let timeout = self.get_router().get_options().request_timeout / 4;
        let (mut row_count, mut cursor) = (0, None::<Bytes>);
        loop {
            let mut arguments = Command::default();
            arguments.add(table).add("COLUMN").add(column).add("BEFORE");
            before.with_text(|text| _ = arguments.add(text));
            arguments
                .add("TIMEOUT")
                .add_integer(timeout.min(Duration::from_secs(1)).as_millis());
            cursor.inspect(|cursor| _ = arguments.add("CURSOR").add(cursor));
            let reply = self
                .fetch_commit_reply("TABLE.EXPIRE", None, &arguments)
                .await?;
            row_count += reply.get::<i64>(0)?.unsigned_abs();
            cursor = reply.values.get(1).cloned().flatten();
            if cursor.is_none() {
                return Ok(row_count);
            }
        }
    }

    async fn execute_expiry(&self, table: &str, keyword: &str, bound: &str) -> Result<Lsn> {
        let mut arguments = Command::default();
        arguments.add(table).add(keyword).add(bound);
        self.execute_commit("TABLE.EXPIRE", None, &arguments).await
    }

    /// Returns the tables that the primary has. Later reads of this session reflect them, and
    /// every commit before this call.
    pub async fn list_tables(&self) -> Result<Vec<TableDefinition>> {
        // A follower would answer too.
        self.get_router().find_primary().await?;
        self.observe_table_list(self.execute_on_primary(&Command::new("TABLE.LIST")).await?)
    }

    /// Returns the columns that `table` has on the primary.
    pub async fn get_schema(&self, table: &str) -> Result<TableSchema> {
        // A follower would answer too.
        self.get_router().find_primary().await?;
        let mut command = Command::new("READ");
        let reply = self.execute_on_primary(command.add("SCHEMA").add(table));
        TableSchema::from_reply(table, reply.await?)
    }

    pub(crate) fn observe_table_list(&self, reply: Value) -> Result<Vec<TableDefinition>> {
        let [lsn, tables] = reply.into_tuple()?;
        self.observe_lsn_reply(lsn)?;
        let tables = tables.into_array()?.into_iter();
        tables.map(TableDefinition::from_reply).collect()
    }
}
