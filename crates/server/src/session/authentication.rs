//! `AUTH`, and the checks of each command's role and slot.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::timeout;
use waybill_engine::{Access, Database, SecretDigest};
use waybill_protocol::{Arguments, Command, CommandKind, Credentials, Error, ErrorCode};

use super::{Failure, Session};
use crate::security::{DEFAULT_USER, Role};
use crate::user_secrets::{check_expiry, hash_secret};

/// How long a follower waits for the primary's users before it answers for a secret that it does not know.
const CATCH_UP_TIMEOUT: Duration = Duration::from_millis(500);

impl Session<'_> {
    pub fn is_authenticated(&self) -> bool {
        self.role != Role::Unauthenticated
    }

    /// Parses `request`. Its arguments reach their parser only if the connection has the role.
    #[inline]
    pub(super) fn parse_command<'a>(
        &self,
        mut request: Arguments<'a>,
    ) -> Result<Command<'a>, Error> {
        let kind = match request.take_command_kind() {
            // That error quotes the name, and so can be four times as long as the request.
            Err(_) if !self.is_authenticated() => return Err(self.reject_role(Role::Read)),
            result => result?,
        };
        match kind {
            // `UnsupportedModes` must see these even if they are refused. They have no parser.
            CommandKind::BeginMulti
            | CommandKind::ExecuteMulti
            | CommandKind::DiscardMulti
            | CommandKind::SelectDatabase => {}
            _ => self.authorize(kind)?,
        }
        Command::parse_arguments(kind, request)
    }

    /// Fails unless the connection's role may run `command`.
    #[inline]
    pub(super) fn authorize(&self, command: CommandKind) -> Result<(), Error> {
        match Role::get_required(command) {
            required if required <= self.role => Ok(()),
            _ if command == CommandKind::DropSchemaObject && self.access.is_some() => Ok(()),
            required => Err(self.reject_role(required)),
        }
    }

    /// Fails if the connection is in the reserve, `command` does not belong there, and no client
    /// slot is free.
    #[inline]
    pub(super) fn acquire_slot(&mut self, command: &Command<'_>) -> Result<(), Error> {
        if !self.slot.is_in_reserve() {
            return Ok(());
        }
        match (Role::get_required(command.into()), command) {
            (Role::Unauthenticated | Role::Admin, _)
            | (
                _,
                Command::Info
                | Command::DescribeRole
                | Command::QuerySentinel(_)
                | Command::SetClientAttribute { .. }
                | Command::SetClientName(_)
                | Command::DescribeCommands,
            ) => Ok(()),
            _ => self.slot.become_client(),
        }
    }

    /// Switches to the role or the user of `credentials`. After a failure, the connection keeps its own.
    pub(super) async fn authenticate(
        &mut self,
        credentials: &Credentials<'_>,
    ) -> Result<(), Failure> {
        // The slow log names the user of a write when that ends.
        self.wait_for_writes().await?;
        if !self.accept_role_password(credentials) {
            let access = match hash_secret(credentials.password) {
                Some(digest) => self.find_user(&digest).await?,
                None if self.context.get_security().has_passwords() => None,
                None => {
                    let message = "AUTH was sent, but this node has no password configured";
                    return Err(Error::invalid(message).into());
                }
            };
            let user = credentials.user.unwrap_or(DEFAULT_USER);
            let is_named =
                |access: &Access| user == DEFAULT_USER || user == access.get_name().as_bytes();
            let access = Arc::new(access.filter(is_named).ok_or_else(|| {
                let message =
                    "invalid password, or a user other than default or the password's role or user";
                Error::new(ErrorCode::WrongPassword, message)
            })?);
            self.join_user(access.get_name())?;
            *self.slot.client.grant.lock() = None;
            (self.role, self.access) = (Role::Write, Some(access));
        }
        self.slot.client.access.lock().clone_from(&self.access);
        self.user.take_if(|_| self.access.is_none());
        (self.slot.client.share).store(self.user.as_ref().map(|user| user.share.clone()));
        self.mark_authenticated();
        Ok(())
    }

    fn accept_role_password(&mut self, credentials: &Credentials<'_>) -> bool {
        let mut client_grant = self.slot.client.grant.lock();
        let grant = self.context.get_security().authenticate(credentials);
        if let Some(grant) = grant {
            (self.role, self.access, *client_grant) = (grant.role, None, Some(grant));
        }
        grant.is_some()
    }

    /// Returns `None` only if the secret with `digest` is not valid on the primary either.
    async fn find_user(&mut self, digest: &SecretDigest) -> Result<Option<Access>, Failure> {
        let node = &self.context.node;
        let find_access = |database: &Database| {
            database
                .load_view()
                .get_schema()
                .get_users()
                .authenticate(digest)
        };
        // A node that serves no reads yet still tells the user's client about the others.
        let mut access = node
            .get_database()
            .and_then(|database| find_access(&database));
        if access.is_none() {
            let database = self.context.get_readable()?;
            if node.get_writable().is_err() {
                let catch_up = timeout(CATCH_UP_TIMEOUT, async {
                    node.wait_for_applied_lsn(&database, node.fetch_latest_lsn().await)
                        .await;
                });
                self.transport.wait_for(catch_up).await?.map_err(|_| {
                    let message = "this node does not know the secret, and cannot confirm that with the primary";
                    Error::new(ErrorCode::TryAgain, message)
                })?;
            }
            access = find_access(&database);
        }
        Ok(access.filter(|access| check_expiry(access).is_ok()))
    }

    /// Renews the access of the connection's user, unless `command` can replace that.
    pub(super) fn check_secret(&mut self, command: &Command<'_>) -> Result<(), Error> {
        let needs_secret = match command {
            Command::Hello(hello) => hello.credentials.is_none(),
            _ => Role::get_required(command.into()) > Role::Unauthenticated,
        };
        if needs_secret
            && self.access.is_some()
            && let Some(database) = self.context.node.get_database()
        {
            self.renew_access(&database)?;
        }
        Ok(())
    }

    /// Lifts the limits on the slot and the input of a connection without a role.
    pub fn mark_authenticated(&mut self) {
        self.slot.mark_authenticated();
        self.transport.mark_authenticated();
    }

    #[cold]
    pub(super) fn reject_role(&self, required: Role) -> Error {
        match self.role {
            _ if let Some(access) = &self.access => access.reject(format_args!(
                "cannot run the command, which needs the {required} role"
            )),
            Role::Unauthenticated => Error::new(
                ErrorCode::NoAuth,
                "authentication required; send AUTH or HELLO with AUTH",
            ),
            role => Error::new(
                ErrorCode::NoPermission,
                format_args!(
                    "the command needs the {required} role; this connection has the {role} role"
                ),
            ),
        }
    }
}
