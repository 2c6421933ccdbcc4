//! `AUTH`, and the checks of each command's role and slot.

use waybill_protocol::{Arguments, Command, CommandKind, Credentials, Error, ErrorCode};

use super::Session;
use crate::security::Role;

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

    /// Switches to the role of `credentials`. After a failure, the connection keeps its role.
    pub(super) fn authenticate(&mut self, credentials: &Credentials<'_>) -> Result<(), Error> {
        let mut client_grant = self.slot.client.grant.lock();
        let security = self.context.get_security();
        if !security.has_passwords() {
            let message = "AUTH was sent, but this node has no password configured";
            return Err(Error::invalid(message));
        }
        let grant = security.authenticate(credentials).ok_or_else(|| {
            let message = "invalid password, or a user other than default or the password's role";
            Error::new(ErrorCode::WrongPassword, message)
        })?;
        (self.role, *client_grant) = (grant.role, Some(grant));
        drop(client_grant);
        self.mark_authenticated();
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
