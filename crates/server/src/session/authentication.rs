//! `AUTH`, and the check of each command's role.

use waybill_protocol::{Command, Credentials, Error, ErrorCode};

use super::Session;
use crate::security::Role;

impl Session<'_> {
    pub fn is_authenticated(&self) -> bool {
        self.role != Role::Unauthenticated
    }

    /// Fails unless the connection's role may run `command`.
    #[inline]
    pub(super) fn authorize(&self, command: &Command<'_>) -> Result<(), Error> {
        match Role::get_required(command) {
            required if required <= self.role => Ok(()),
            required => Err(self.reject_role(required)),
        }
    }

    /// Switches to the role of `credentials`. After a failure, the connection keeps its role.
    pub(super) fn authenticate(&mut self, credentials: &Credentials<'_>) -> Result<(), Error> {
        let security = &self.context.security;
        if !security.has_passwords() {
            let message = "AUTH was sent, but this node has no password configured";
            return Err(Error::invalid(message));
        }
        self.role = security.authenticate(credentials).ok_or_else(|| {
            let message = "invalid password, or a user other than default or the password's role";
            Error::new(ErrorCode::WrongPassword, message)
        })?;
        Ok(())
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
