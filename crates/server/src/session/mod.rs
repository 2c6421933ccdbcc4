//! Executes the commands of one connection.
//!
//! Ordering: replies keep request order, writes take effect in request order, and a read sees the
//! connection's earlier writes. Consecutive commits travel as one batch and do not wait for each
//! other. Consecutive reads also form a batch, which is answered before any other command begins.

mod authentication;
mod cluster;
mod column_expiry;
mod compatibility;
mod configuration;
mod discovery;
mod feed;
mod feed_epochs;
mod indexes;
mod pinned_views;
mod purge_status;
mod reads;
mod rights;
mod sharing;
mod split_keys;
mod users;
mod waits;
mod writes;

use std::io;
use std::sync::Arc;
use std::time::Instant;

use waybill_engine::{Access, CommitBatch, Database, WriteRequest};
use waybill_protocol::{Arguments, Command, Error, ErrorCode, Hello, OwnedArguments, ReplyWriter};
use waybill_replication::{AdminCommand, PromoteOptions};

use self::compatibility::UnsupportedModes;
use self::discovery::Discovery;
pub use self::feed::encode_feed_page;
use crate::clients::Slot;
use crate::command_docs::write_command_docs;
use crate::commit_admission::CommitPermit;
use crate::context::ServerContext;
use crate::counters;
use crate::fair_share::{UserConnection, WriteCharge};
use crate::info::format_info;
use crate::security::Role;
use crate::transport::Transport;

/// What happens to the connection after a command.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disposition {
    Continue,
    Close,
    /// The peer is a follower, and the stream carries the replication protocol from now on.
    Replicate,
}

/// Why a command produced no reply of its own.
enum Failure {
    /// The client receives this error.
    Request(Error),
    Connection(io::Error),
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self::Request(error)
    }
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        Self::Connection(error)
    }
}

pub struct Session<'a> {
    context: &'a Arc<ServerContext>,
    pub transport: Transport,
    pub slot: &'a mut Slot,
    role: Role,
    /// The named user of the connection, as of its last request.
    access: Option<Arc<Access>>,
    user: Option<UserConnection>,
    /// That of the commits which are being prefetched.
    write_charge: Option<WriteCharge>,
    /// Admits the commits that are being bound.
    commit_permit: Option<CommitPermit>,
    /// The reads of a connection that commits are never sent to a follower.
    has_committed: bool,
    modes: UnsupportedModes,
    discovery: Option<Box<Discovery>>,
    /// ioredis closes a connection from a Sentinel unless `role` in `INFO` is `master` or `slave`.
    needs_redis_role_names: bool,
    /// Commits that are parsed but not submitted. No later reply may be queued before they are.
    commits: Option<(Arc<Database>, CommitBatch)>,
    /// The queries of reads that are parsed but not answered. The same holds for them.
    reads: Vec<OwnedArguments>,
}

impl<'a> Session<'a> {
    pub fn new(context: &'a Arc<ServerContext>, transport: Transport, slot: &'a mut Slot) -> Self {
        Self {
            context,
            transport,
            slot,
            role: context.get_security().get_initial_role(),
            access: None,
            user: None,
            write_charge: None,
            commit_permit: None,
            has_committed: false,
            modes: UnsupportedModes::default(),
            discovery: None,
            needs_redis_role_names: false,
            commits: None,
            reads: Vec::new(),
        }
    }

    /// Executes a request and queues exactly one reply, or one per channel of a subscription.
    pub async fn execute(&mut self, request: Arguments<'_>) -> io::Result<Disposition> {
        if !self.transport.has_capacity() {
            self.end_turn().await?;
            self.transport.wait_until(Transport::has_capacity).await?;
        }
        self.slot.client.count_request();
        let command = self.parse_command(request);
        if !matches!(command, Ok(Command::Read { .. })) {
            self.answer_reads().await?;
        }
        let result = match command {
            Ok(command) if let Err(error) = self.modes.check_command(&command) => Err(error.into()),
            Ok(command) if let Err(error) = self.authorize((&command).into()) => Err(error.into()),
            Ok(command) if let Err(error) = self.acquire_slot(&command) => {
                self.reject(&error).await?;
                return Ok(Disposition::Close);
            }
            Ok(Command::Commit {
                id,
                after_lsn,
                operations,
            }) => self
                .commit(id, after_lsn, operations)
                .await
                .map(|()| Disposition::Continue),
            Ok(Command::Read { options, queries }) => self
                .read(options, queries)
                .await
                .map(|()| Disposition::Continue),
            // Boxed to keep the future of the frequent commands small.
            Ok(command) => Box::pin(self.execute_other_command(command)).await,
            Err(error) => Err(error.into()),
        };
        match result {
            Ok(disposition) => Ok(disposition),
            Err(Failure::Request(error)) => {
                self.reject(&error).await?;
                // A load balancer or a name can lead only a new connection to the new primary.
                let is_demoted =
                    error.code == ErrorCode::ReadOnly && self.context.has_accepted_writes();
                let is_revoked = error.code == ErrorCode::NoAuth && self.access.is_some();
                let is_refused = error.code == ErrorCode::TryAgain && !self.is_authenticated();
                Ok(if is_demoted || is_revoked || is_refused {
                    Disposition::Close
                } else {
                    Disposition::Continue
                })
            }
            Err(Failure::Connection(error)) => Err(error),
        }
    }

    /// Queues an error reply.
    pub async fn reject(&mut self, error: &Error) -> io::Result<()> {
        self.answer_reads().await?;
        self.submit_commits().await?;
        counters::write_error(&mut self.get_writer(), error);
        Ok(())
    }

    /// Must be called before the connection waits for input or yields.
    pub async fn end_turn(&mut self) -> io::Result<()> {
        self.answer_reads().await?;
        self.submit_commits().await
    }

    fn get_writer(&mut self) -> ReplyWriter<'_> {
        debug_assert!(
            self.commits.is_none() && self.reads.is_empty(),
            "earlier commits must be submitted, and earlier reads answered first"
        );
        self.transport.replies.get_writer()
    }

    async fn execute_other_command(
        &mut self,
        command: Command<'_>,
    ) -> Result<Disposition, Failure> {
        self.submit_commits().await?;
        // Earlier requests may have queued replies since `execute` checked the capacity.
        self.transport.wait_until(Transport::has_capacity).await?;
        self.check_secret(&command)?;
        match command {
            Command::Commit {
                id,
                after_lsn,
                operations,
            } => self.commit(id, after_lsn, operations).await?,
            Command::Read { options, queries } => self.read(options, queries).await?,
            Command::ResolveCommit { id, after_lsn } => {
                self.wait_for_write_window(0).await?;
                let (_, batch) = self.get_commit_batch()?;
                batch.add_resolve(id);
                batch.set_after_lsn(after_lsn);
            }
            Command::ChangeSchema(command) | Command::DropSchemaObject(command) => {
                self.change_schema(command).await?
            }
            Command::ChangeUser(command) => self.change_user(command).await?,
            Command::ListUsers => self.list_users().await?,
            Command::GetUserName { is_receipt_prefix } => self.write_user_name(is_receipt_prefix),
            Command::BeginImport => self.submit(match self.access.clone() {
                Some(access) => WriteRequest::BeginUserImport(access),
                None => WriteRequest::BeginImport,
            })?,
            Command::AddImportPart {
                import_id,
                part_index,
                operations,
            } => {
                self.add_import_part(import_id, part_index, operations)
                    .await?;
            }
            Command::AbortImport { import_id } => self.submit(match self.access.clone() {
                Some(access) => WriteRequest::AbortUserImport(import_id, access),
                None => WriteRequest::AbortImport(import_id),
            })?,
            Command::ListTables { table } => self.list_tables(table).await?,
            Command::ListIndexes { table } => self.list_indexes(table).await?,
            Command::ListTableSizes => self.list_table_sizes().await?,
            Command::SetClientName(name) => {
                self.slot.client.set_name(name);
                self.get_writer().write_status("OK");
            }
            Command::ListClients => {
                let list = self.context.clients.format_list();
                self.get_writer().write_bytes(list.as_bytes());
            }
            Command::KillClient { id } => {
                let has_existed = self.context.clients.close_connection(id);
                self.get_writer().write_integer(has_existed.into());
            }
            Command::ListSlowRequests { count } => {
                let slow_log = &self.context.slow_log;
                slow_log.write_entries(&mut self.get_writer(), count);
            }
            Command::ReportBackup(status) => {
                *self.context.last_backup.lock() = Some((status, Instant::now()));
                self.get_writer().write_status("OK");
            }
            Command::ReadFeed(request) => self.read_feed(request).await?,
            Command::OpenSnapshot(options) => self.open_snapshot(options).await?,
            Command::CloseSnapshot { snapshot_id } => {
                (self.context.snapshots).check_owner(snapshot_id, self.access.as_deref())?;
                self.context.snapshots.close(snapshot_id)?;
                self.get_writer().write_status("OK");
            }
            Command::SplitSnapshot {
                snapshot_id,
                table,
                prefix,
                after,
            } => {
                self.list_split_keys(snapshot_id, table, prefix, after)
                    .await?
            }
            Command::Digest { at_lsn } => self.compute_digest(at_lsn).await?,
            Command::DigestRange {
                snapshot_id,
                table,
                from,
                before,
            } => {
                self.compute_range_digest(snapshot_id, table, from..before)
                    .await?
            }
            Command::PinView { lsn } => self.pin_view(lsn).await?,
            Command::ReadForRepair {
                snapshot_id,
                request,
            } => self.read_for_repair(snapshot_id, request).await?,
            Command::ListCachedQueries { cursor } => self.list_cached_queries(cursor).await?,
            Command::GetPurgeStatus => self.report_purge_status().await?,
            Command::Checkpoint => self.take_checkpoint().await?,
            Command::Info => {
                self.wait_for_writes().await?;
                self.wait_for_acknowledged_commits().await?;
                let info = format_info(self.context, self.needs_redis_role_names);
                self.get_writer().write_bytes(info.as_bytes());
            }
            Command::Hello(hello) => self.negotiate_protocol(hello).await?,
            Command::Authenticate(credentials) => {
                self.authenticate(&credentials).await?;
                self.get_writer().write_status("OK");
            }
            Command::Ping(message) => self.answer_ping(message),
            Command::Echo(message) => self.get_writer().write_bytes(message),
            Command::ListSettings { patterns } => self.list_settings(patterns),
            Command::ReloadSettings => self.reload_settings().await?,
            Command::DescribeRole => {
                self.wait_for_acknowledged_commits().await?;
                self.describe_role();
            }
            Command::QuerySentinel(request) => self.answer_sentinel_request(request).await?,
            Command::ChangeSubscriptions(change) => self.change_subscriptions(change)?,
            Command::DescribeCommands => write_command_docs(&mut self.get_writer()),
            Command::SetClientAttribute { library_name } => {
                if let Some(name) = library_name {
                    self.needs_redis_role_names = name.starts_with(b"ioredis");
                }
                self.get_writer().write_status("OK");
            }
            Command::BeginMulti | Command::DiscardMulti | Command::SelectDatabase { .. } => {
                self.get_writer().write_status("OK")
            }
            Command::ExecuteMulti => unreachable!("UnsupportedModes refuses every EXEC"),
            // The client would take each later reply for that of another request.
            Command::DisableReplies => {
                let message = "CLIENT REPLY OFF and SKIP are not supported; closing the connection";
                self.reject(&Error::invalid(message)).await?;
                return Ok(Disposition::Close);
            }
            Command::Quit => {
                self.get_writer().write_status("OK");
                return Ok(Disposition::Close);
            }
            Command::Promote {
                accepts_data_loss,
                ignores_majority,
            } => {
                self.promote(PromoteOptions {
                    accepts_data_loss,
                    ignores_majority,
                })
                .await?
            }
            Command::AddMember { name } => {
                self.change_membership(AdminCommand::AddVoter(String::from_utf8_lossy(name).into()))
                    .await?
            }
            Command::RemoveMember { name, is_lost } => {
                let name = String::from_utf8_lossy(name).into();
                self.change_membership(match is_lost {
                    true => AdminCommand::RemoveLostNode(name),
                    false => AdminCommand::RemoveVoter(name),
                })
                .await?
            }
            Command::SetSyncFollowers { count } => {
                self.change_membership(AdminCommand::SetSyncFollowerCount(count.into()))
                    .await?
            }
            Command::Replicate => {
                self.slot.become_peer()?;
                self.get_writer().write_status("OK");
                return Ok(Disposition::Replicate);
            }
        }
        Ok(Disposition::Continue)
    }

    async fn negotiate_protocol(&mut self, hello: Hello<'_>) -> Result<(), Failure> {
        if let Some(credentials) = &hello.credentials {
            self.authenticate(credentials).await?;
        } else if !self.is_authenticated() {
            return Err(self.reject_role(Role::Read).into());
        }
        self.wait_for_writes().await?;
        if let Some(name) = hello.client_name {
            self.slot.client.set_name(name);
        }
        let version = hello.version.unwrap_or(self.transport.replies.version);
        self.transport.replies.version = version;
        // Stock clients know only these two roles.
        let role = if self.context.node.get_writable().is_ok() {
            "master"
        } else {
            "replica"
        };
        let connection_id = self.slot.client.id;
        let mut writer = self.get_writer();
        writer.begin_map(7);
        for (name, value) in [
            ("server", "waybill"),
            ("version", env!("CARGO_PKG_VERSION")),
            ("mode", "standalone"),
            ("role", role),
        ] {
            writer.write_bytes(name.as_bytes());
            writer.write_bytes(value.as_bytes());
        }
        for (name, value) in [("proto", version as u64), ("id", connection_id)] {
            writer.write_bytes(name.as_bytes());
            writer.write_integer(value);
        }
        writer.write_bytes(b"modules");
        writer.begin_array(0);
        Ok(())
    }
}
