//! The grammar of commands.

use std::fmt;

use crate::limits::MAX_COMMIT_ID_BYTES;
use crate::schema_command::find_schema_syntax;
use crate::{
    Arguments, Error, ErrorCode, FeedRequest, ProtocolVersion, Quoted, ReadOptions, SchemaCommand,
    UserCommand,
};

const DEFAULT_SLOW_LOG_COUNT: usize = 10;

/// The arguments of `AUTH`. The `Debug` output omits them.
pub struct Credentials<'a> {
    /// The user name.
    pub user: Option<&'a [u8]>,
    /// The password.
    pub password: &'a [u8],
}

impl fmt::Debug for Credentials<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Credentials(..)")
    }
}

/// The arguments of `HELLO`.
#[derive(Debug, Default)]
pub struct Hello<'a> {
    /// The version to switch to.
    pub version: Option<ProtocolVersion>,
    /// The user name and password.
    pub credentials: Option<Credentials<'a>>,
    /// The name of the connection.
    pub client_name: Option<&'a [u8]>,
}

/// A parsed command. A commit `id` is `None` for `-`, and `after_lsn` is `u64::MAX` without `AFTER`.
/// `docs/commands.md` gives the semantics.
///
/// Operations and queries stay unparsed, so that they are parsed without an intermediate list and
/// so that deduplication precedes their validation.
#[derive(Debug, strum::EnumDiscriminants)]
#[strum_discriminants(name(CommandKind), derive(strum::VariantArray), allow(missing_docs))]
#[expect(
    missing_docs,
    reason = "the variants and fields mirror the command reference"
)]
pub enum Command<'a> {
    Commit {
        id: Option<&'a [u8]>,
        after_lsn: u64,
        operations: Arguments<'a>,
    },
    ResolveCommit {
        id: &'a [u8],
        after_lsn: u64,
    },
    ChangeSchema(Box<SchemaCommand>),
    /// A schema command that needs a higher role.
    DropSchemaObject(Box<SchemaCommand>),
    ListTables {
        table: Option<&'a [u8]>,
    },
    ListTableSizes,
    ChangeUser(Box<UserCommand>),
    ListUsers,
    GetUserName {
        is_receipt_prefix: bool,
    },
    ListIndexes {
        table: Option<&'a [u8]>,
    },
    BeginImport,
    AddImportPart {
        import_id: u64,
        part_index: u32,
        operations: Arguments<'a>,
    },
    AbortImport {
        import_id: u64,
    },
    Read {
        options: ReadOptions,
        queries: Arguments<'a>,
    },
    ReadFeed(FeedRequest),
    OpenSnapshot(ReadOptions),
    CloseSnapshot {
        snapshot_id: u64,
    },
    SplitSnapshot {
        snapshot_id: u64,
        table: &'a [u8],
        prefix: &'a [u8],
        after: &'a [u8],
    },
    Digest {
        at_lsn: Option<u64>,
    },
    /// `DB.DIGESTRANGE snapshot_id table from before` replies `[hex, row count, [key, ...]]`: a hash of the
    /// rows with `from <= key < before`, and up to 15 of their keys. An empty `before` is unbounded.
    DigestRange {
        snapshot_id: u64,
        table: &'a [u8],
        from: &'a [u8],
        before: &'a [u8],
    },
    /// `DB.PIN lsn` replies `[LSN, snapshot_id, hex]`: a snapshot of the last commit at or below `lsn`, and
    /// the running checksum of the log at `lsn`. An `lsn` below the node's last commit is an error.
    PinView {
        lsn: u64,
    },
    /// `REPAIR.READ snapshot_id request` replies with hashes or rows, in the binary form of a table repair.
    ReadForRepair {
        snapshot_id: u64,
        request: &'a [u8],
    },
    /// `CACHE.QUERIES cursor` replies `[next cursor, [[table id, key or prefix, limit, 1 if reverse], ...]]`:
    /// what the row cache answers, the most used first. A lookup has the limit 0. The first and the last
    /// cursor are 0.
    ListCachedQueries {
        cursor: u64,
    },
    Checkpoint,
    GetPurgeStatus,
    Info,
    Hello(Hello<'a>),
    Authenticate(Credentials<'a>),
    Ping(Option<&'a [u8]>),
    Echo(&'a [u8]),
    Quit,
    ListSettings {
        patterns: Arguments<'a>,
    },
    ReloadSettings,
    DescribeRole,
    QuerySentinel(crate::SentinelRequest<'a>),
    ChangeSubscriptions(crate::SubscriptionChange<'a>),
    SetClientAttribute {
        library_name: Option<&'a [u8]>,
    },
    SetClientName(&'a [u8]),
    ListClients,
    KillClient {
        id: u64,
    },
    ListSlowRequests {
        count: usize,
    },
    /// `BACKUP.REPORT lsn [AGE ms] [INTERVAL ms] [GAP lsn] [LEASE generation]` sets the `backup_` fields of `INFO`.
    ReportBackup(crate::BackupStatus),
    DisableReplies,
    BeginMulti,
    ExecuteMulti,
    DiscardMulti,
    SelectDatabase {
        is_default: bool,
    },
    DescribeCommands,
    /// `REPLICATE` replies `OK`. The connection then carries the protocol between nodes.
    Replicate,
    Promote {
        accepts_data_loss: bool,
        ignores_majority: bool,
    },
    AddMember {
        name: &'a [u8],
    },
    RemoveMember {
        name: &'a [u8],
        is_lost: bool,
    },
    SetSyncFollowers {
        count: u8,
    },
}

impl CommandKind {
    /// Every kind.
    pub const ALL: &[Self] = <Self as strum::VariantArray>::VARIANTS;
}

impl<'a> Command<'a> {
    /// Parses a request.
    pub fn parse(mut arguments: Arguments<'a>) -> Result<Self, Error> {
        Self::parse_arguments(arguments.take_command_kind()?, arguments)
    }

    /// Parses the `arguments` that [`Arguments::take_command_kind`] has left.
    pub fn parse_arguments(kind: CommandKind, mut arguments: Arguments<'a>) -> Result<Self, Error> {
        let command = match kind {
            CommandKind::Commit => {
                let id = arguments.take_commit_id()?;
                return Ok(Self::Commit {
                    id,
                    after_lsn: arguments.take_after_lsn()?,
                    operations: arguments,
                });
            }
            CommandKind::Read => {
                let options = arguments.take_read_options()?;
                return Ok(Self::Read {
                    options,
                    queries: arguments,
                });
            }
            CommandKind::AddImportPart => {
                return Ok(Self::AddImportPart {
                    import_id: arguments.take_number("import_id")?,
                    part_index: arguments.take_number("part_index")?,
                    operations: arguments,
                });
            }
            CommandKind::ResolveCommit => match arguments.take_commit_id()? {
                Some(id) => Self::ResolveCommit {
                    id,
                    after_lsn: arguments.take_after_lsn()?,
                },
                None => {
                    return Err(Error::invalid(
                        "commits with the id \"-\" cannot be resolved",
                    ));
                }
            },
            CommandKind::ChangeSchema => {
                Self::ChangeSchema(arguments.take_schema_command()?.into())
            }
            CommandKind::DropSchemaObject => {
                Self::DropSchemaObject(arguments.take_schema_command()?.into())
            }
            CommandKind::ListTables => Self::ListTables {
                table: arguments.next(),
            },
            CommandKind::ListIndexes => Self::ListIndexes {
                table: arguments.next(),
            },
            CommandKind::ListTableSizes => Self::ListTableSizes,
            CommandKind::ChangeUser => Self::ChangeUser(arguments.take_user_command()?.into()),
            CommandKind::ListUsers => Self::ListUsers,
            CommandKind::GetUserName => Self::GetUserName {
                is_receipt_prefix: arguments.take_if_keyword("RECEIPTPREFIX"),
            },
            CommandKind::BeginImport => Self::BeginImport,
            CommandKind::AbortImport => Self::AbortImport {
                import_id: arguments.take_number("import_id")?,
            },
            CommandKind::ReadFeed => Self::ReadFeed(arguments.take_feed_request()?),
            CommandKind::OpenSnapshot => Self::OpenSnapshot(arguments.take_read_options()?),
            CommandKind::CloseSnapshot => Self::CloseSnapshot {
                snapshot_id: arguments.take_number("snapshot_id")?,
            },
            CommandKind::SplitSnapshot => Self::SplitSnapshot {
                snapshot_id: arguments.take_number("snapshot_id")?,
                table: arguments.take_bytes("table")?,
                prefix: arguments.take_option_bytes("PREFIX")?,
                after: arguments.take_option_bytes("AFTER")?,
            },
            CommandKind::Digest => Self::Digest {
                at_lsn: arguments
                    .take_if_keyword("AT")
                    .then(|| arguments.take_number("AT"))
                    .transpose()?,
            },
            CommandKind::DigestRange => Self::DigestRange {
                snapshot_id: arguments.take_number("snapshot_id")?,
                table: arguments.take_bytes("table")?,
                from: arguments.take_bytes("from")?,
                before: arguments.take_bytes("before")?,
            },
            CommandKind::PinView => Self::PinView {
                lsn: arguments.take_number("lsn")?,
            },
            CommandKind::ReadForRepair => Self::ReadForRepair {
                snapshot_id: arguments.take_number("snapshot_id")?,
                request: arguments.take_bytes("request")?,
            },
            CommandKind::ListCachedQueries => Self::ListCachedQueries {
                cursor: arguments.take_number("cursor")?,
            },
            CommandKind::Checkpoint => Self::Checkpoint,
            CommandKind::GetPurgeStatus => Self::GetPurgeStatus,
            // Stock clients pass section names and subcommands, which all get the same reply.
            CommandKind::Info => return Ok(Self::Info),
            CommandKind::DescribeCommands => return Ok(Self::DescribeCommands),
            CommandKind::SetClientAttribute => {
                let is_library_name = arguments.take_if_keyword("LIB-NAME");
                let library_name = arguments.next().filter(|_| is_library_name);
                return Ok(Self::SetClientAttribute { library_name });
            }
            CommandKind::ListSettings => {
                arguments.clone().take_bytes("pattern")?;
                arguments.check_pattern_lengths()?;
                return Ok(Self::ListSettings {
                    patterns: arguments,
                });
            }
            CommandKind::ReloadSettings => Self::ReloadSettings,
            CommandKind::DescribeRole => Self::DescribeRole,
            CommandKind::QuerySentinel => Self::QuerySentinel(arguments.take_sentinel_request()?),
            CommandKind::ChangeSubscriptions => {
                return (arguments.take_subscription_change()).map(Self::ChangeSubscriptions);
            }
            CommandKind::DisableReplies => return Ok(Self::DisableReplies),
            CommandKind::SetClientName => Self::SetClientName(arguments.take_bytes("name")?),
            CommandKind::ListClients => Self::ListClients,
            CommandKind::KillClient => {
                arguments.expect_keyword("ID")?;
                Self::KillClient {
                    id: arguments.take_number("ID")?,
                }
            }
            CommandKind::ListSlowRequests => {
                arguments.expect_keyword("GET")?;
                let count = if arguments.is_empty() {
                    DEFAULT_SLOW_LOG_COUNT
                } else {
                    arguments.take_number("count")?
                };
                Self::ListSlowRequests { count }
            }
            CommandKind::ReportBackup => Self::ReportBackup(arguments.take_backup_status()?),
            // These take effect whatever their arguments, as the client pipelines requests after them.
            CommandKind::BeginMulti => return Ok(Self::BeginMulti),
            CommandKind::SelectDatabase => {
                let index = arguments.next().filter(|_| arguments.is_empty());
                let is_number = |text: &[u8]| {
                    str::from_utf8(text).is_ok_and(|text| text.parse::<i64>().is_ok())
                };
                if !index.is_some_and(is_number) {
                    return Err(Error::invalid(
                        "SQL is not supported, and SELECT takes only the database 0; read with READ GET \
                         table key or READ SCAN table LIMIT n",
                    ));
                }
                let is_default = index == Some(b"0");
                return Ok(Self::SelectDatabase { is_default });
            }
            CommandKind::ExecuteMulti => Self::ExecuteMulti,
            CommandKind::DiscardMulti => Self::DiscardMulti,
            CommandKind::Hello => Self::Hello(arguments.take_hello()?),
            CommandKind::Authenticate => {
                let (user, password) = match (arguments.take_bytes("password")?, arguments.next()) {
                    (user, Some(password)) => (Some(user), password),
                    (password, None) => (None, password),
                };
                Self::Authenticate(Credentials { user, password })
            }
            CommandKind::Ping => Self::Ping(arguments.next()),
            CommandKind::Echo => Self::Echo(arguments.take_bytes("message")?),
            CommandKind::Quit => Self::Quit,
            CommandKind::Promote => {
                let accepts_data_loss = arguments.take_if_keyword("ACCEPTLOSS");
                Self::Promote {
                    accepts_data_loss,
                    ignores_majority: accepts_data_loss && arguments.take_if_keyword("NOMAJORITY"),
                }
            }
            CommandKind::AddMember => Self::AddMember {
                name: arguments.take_bytes("node")?,
            },
            CommandKind::RemoveMember => Self::RemoveMember {
                name: arguments.take_bytes("node")?,
                is_lost: arguments.take_if_keyword("LOST"),
            },
            CommandKind::SetSyncFollowers => Self::SetSyncFollowers {
                count: arguments.take_number("count")?,
            },
            CommandKind::Replicate => Self::Replicate,
        };
        arguments.expect_end()?;
        Ok(command)
    }
}

impl<'a> Arguments<'a> {
    /// Takes `keyword` and its value. Returns the empty string if another argument is next.
    fn take_option_bytes(&mut self, keyword: &'static str) -> Result<&'a [u8], Error> {
        match self.take_if_keyword(keyword) {
            true => self.take_bytes(keyword),
            false => Ok(&[]),
        }
    }

    /// Takes the name of a command, and that of its subcommand if they differ in their role. The name
    /// of a schema, subscription or user command remains.
    #[inline]
    pub fn take_command_kind(&mut self) -> Result<CommandKind, Error> {
        let request = self.clone();
        let name = self.take_keyword("command")?;
        Ok(match name.as_bytes() {
            b"COMMIT" => CommandKind::Commit,
            b"READ" => CommandKind::Read,
            b"IMPORT.PART" => CommandKind::AddImportPart,
            b"COMMIT.RESOLVE" => CommandKind::ResolveCommit,
            b"TABLE.LIST" => CommandKind::ListTables,
            b"INDEX.LIST" => CommandKind::ListIndexes,
            b"PURGE.STATUS" => CommandKind::GetPurgeStatus,
            b"TABLE.STATS" => CommandKind::ListTableSizes,
            b"USER.CREATE" | b"USER.ROTATE" | b"USER.GRANT" | b"USER.REVOKE" | b"USER.DROP" => {
                *self = request;
                CommandKind::ChangeUser
            }
            b"USER.LIST" => CommandKind::ListUsers,
            b"USER.WHOAMI" => CommandKind::GetUserName,
            b"IMPORT.BEGIN" => CommandKind::BeginImport,
            b"IMPORT.ABORT" => CommandKind::AbortImport,
            b"FEED.READ" => CommandKind::ReadFeed,
            b"SNAPSHOT.OPEN" => CommandKind::OpenSnapshot,
            b"SNAPSHOT.CLOSE" => CommandKind::CloseSnapshot,
            b"SNAPSHOT.SPLIT" => CommandKind::SplitSnapshot,
            b"DB.DIGEST" => CommandKind::Digest,
            b"DB.DIGESTRANGE" => CommandKind::DigestRange,
            b"DB.PIN" => CommandKind::PinView,
            b"REPAIR.READ" => CommandKind::ReadForRepair,
            b"CACHE.QUERIES" => CommandKind::ListCachedQueries,
            b"DB.CHECKPOINT" => CommandKind::Checkpoint,
            b"INFO" => CommandKind::Info,
            b"CONFIG" if self.take_if_keyword("GET") => CommandKind::ListSettings,
            b"CONFIG" if self.take_if_keyword("RELOAD") => CommandKind::ReloadSettings,
            b"CONFIG" => {
                return Err(Error::invalid(
                    "expected CONFIG GET pattern or CONFIG RELOAD; a setting changes in the file of --config",
                ));
            }
            b"ROLE" => CommandKind::DescribeRole,
            b"SENTINEL" => CommandKind::QuerySentinel,
            b"SUBSCRIBE" | b"PSUBSCRIBE" | b"UNSUBSCRIBE" | b"PUNSUBSCRIBE" => {
                *self = request;
                CommandKind::ChangeSubscriptions
            }
            b"COMMAND" => CommandKind::DescribeCommands,
            b"SLOWLOG" => CommandKind::ListSlowRequests,
            b"BACKUP.REPORT" => CommandKind::ReportBackup,
            b"MULTI" => CommandKind::BeginMulti,
            b"SELECT" => CommandKind::SelectDatabase,
            b"EXEC" => CommandKind::ExecuteMulti,
            b"DISCARD" => CommandKind::DiscardMulti,
            b"HELLO" => CommandKind::Hello,
            b"AUTH" => CommandKind::Authenticate,
            b"PING" => CommandKind::Ping,
            b"ECHO" => CommandKind::Echo,
            b"QUIT" => CommandKind::Quit,
            b"CLUSTER.PROMOTE" => CommandKind::Promote,
            b"CLUSTER.ADD" => CommandKind::AddMember,
            b"CLUSTER.REMOVE" => CommandKind::RemoveMember,
            b"CLUSTER.SYNC" => CommandKind::SetSyncFollowers,
            b"REPLICATE" => CommandKind::Replicate,
            b"CLIENT" => self.take_client_subcommand()?,
            _ if let Some(syntax) = find_schema_syntax(name.original) => {
                *self = request;
                syntax.kind
            }
            b"WATCH" => {
                return Err(Error::invalid(
                    "WATCH is not supported; use CHECK table key version in the COMMIT",
                ));
            }
            _ => {
                return Err(Error::invalid(format_args!(
                    "unknown command {}; read with READ GET table key, write with COMMIT id \
                     operation, and see COMMAND DOCS for the rest",
                    Quoted(name.original)
                )));
            }
        })
    }

    pub(crate) fn take_commit_id(&mut self) -> Result<Option<&'a [u8]>, Error> {
        let id = self.take_bytes("id")?;
        if !(1..=MAX_COMMIT_ID_BYTES).contains(&id.len()) {
            return Err(Error::invalid(format_args!(
                "id has {} bytes, expected 1 to {MAX_COMMIT_ID_BYTES}",
                id.len()
            )));
        }
        Ok((id != b"-").then_some(id))
    }

    fn take_client_subcommand(&mut self) -> Result<CommandKind, Error> {
        let subcommand = self.take_keyword("subcommand")?;
        Ok(match subcommand.as_bytes() {
            b"SETINFO" => CommandKind::SetClientAttribute,
            b"REPLY" if self.take_if_keyword("ON") => {
                self.expect_end()?;
                CommandKind::SetClientAttribute
            }
            b"REPLY" => CommandKind::DisableReplies,
            b"SETNAME" => CommandKind::SetClientName,
            b"LIST" => CommandKind::ListClients,
            b"KILL" => CommandKind::KillClient,
            _ => return Err(subcommand.reject("SETNAME, SETINFO, LIST or KILL")),
        })
    }

    #[inline]
    fn take_after_lsn(&mut self) -> Result<u64, Error> {
        if self.len() > 1 && self.take_if_keyword("AFTER") {
            return self.take_number("AFTER");
        }
        Ok(u64::MAX)
    }

    fn take_hello(&mut self) -> Result<Hello<'a>, Error> {
        let version = match self.next() {
            None => None,
            Some(b"2") => Some(ProtocolVersion::Resp2),
            Some(b"3") => Some(ProtocolVersion::Resp3),
            Some(_) => {
                return Err(Error::new(
                    ErrorCode::NoProtocol,
                    "the protocol version must be 2 or 3",
                ));
            }
        };
        let mut credentials = None;
        let mut client_name = None;
        loop {
            if self.take_if_keyword("AUTH") {
                credentials = Some(Credentials {
                    user: Some(self.take_bytes("user")?),
                    password: self.take_bytes("password")?,
                });
            } else if self.take_if_keyword("SETNAME") {
                client_name = Some(self.take_bytes("client name")?);
            } else {
                return Ok(Hello {
                    version,
                    credentials,
                    client_name,
                });
            }
        }
    }
}
