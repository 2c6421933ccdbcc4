//! Decides what a command does to its user.

use std::time::Duration;

use waybill_protocol::limits::{
    MAX_GRANT_COUNT, MAX_SECRET_COUNT, MAX_TOTAL_GRANT_COUNT, MAX_USER_COUNT,
};
use waybill_protocol::{
    Error, ErrorCode, Grant, Quoted, SCHEMA_VERSION_FIELD, UserAction, UserCommand,
};
use waybill_wal::Lsn;
use xxhash_rust::xxh3::xxh3_64;

use super::{Secret, SecretDigest, User, UserChange, UserSalt, Users};

/// A command with the random values that it may need.
#[derive(Clone, Debug)]
pub struct UserRequest {
    /// The command.
    pub command: UserCommand,
    /// The hash of the new secret, for `USER.CREATE` and `USER.ROTATE`.
    pub secret_digest: SecretDigest,
    /// Becomes the salt of the database, if this is its first command.
    pub salt: UserSalt,
}

impl Users {
    /// Returns the LSN of `command` if it has committed, however long ago.
    pub(crate) fn find_repetition(&self, command: &UserCommand) -> Result<Option<Lsn>, Error> {
        let Some(id) = &command.id else {
            return Ok(None);
        };
        let id_hash = xxh3_64(id);
        match self
            .commands
            .iter()
            .find(|record| record.id_hash == id_hash)
        {
            Some(record) if record.fingerprint != command.fingerprint => {
                let (lsn, id) = (record.lsn, Quoted(id));
                let message =
                    format_args!("lsn={lsn}: id {id} has committed with other operations");
                Err(Error::new(ErrorCode::Committed, message))
            }
            record => Ok(record.map(|record| record.lsn)),
        }
    }

    /// Returns the change that `request` makes at `lsn`, and whether that removes a grant.
    pub(crate) fn plan_command(
        &self,
        request: &UserRequest,
        lsn: Lsn,
        unix_time: Duration,
    ) -> Result<(UserChange, bool), Error> {
        let UserRequest { command, .. } = request;
        let name = &command.name;
        let mut user = match (self.by_name.get(name), &command.action) {
            (None, UserAction::Create) if self.by_name.len() == MAX_USER_COUNT => {
                return Err(Error::invalid(format_args!(
                    "a database has at most {MAX_USER_COUNT} users"
                )));
            }
            (None, UserAction::Create) => User {
                name: name.clone(),
                created_lsn: lsn,
                revoked_lsn: self.last_drop_lsn,
                id_generation: self.last_drop_lsn,
                ..User::default()
            },
            (Some(_), UserAction::Create) => {
                return Err(Error::invalid(format_args!(
                    "user {name} exists; USER.ROTATE gives it a new secret"
                )));
            }
            (None, _) => return Err(Error::invalid(format_args!("no such user {name}"))),
            (Some(user), _) => User::clone(user),
        };
        // The LSN of the last command that this one could undo.
        let version = match command.action {
            UserAction::Create | UserAction::Grant(_) => user.revoked_lsn,
            UserAction::Rotate { .. } => user.rotated_lsn,
            UserAction::Revoke(_) => user.granted_lsn,
            UserAction::Drop => user.created_lsn,
        };
        if version > command.max_version {
            let message = format_args!(
                "VERSION {} is outdated: user {name} has {SCHEMA_VERSION_FIELD}{version}",
                command.max_version
            );
            return Err(Error::new(ErrorCode::Conflict, message));
        }
        let (digest, old_grant_count) = (request.secret_digest, user.grants.len());
        match &command.action {
            UserAction::Create => user.add_secret(digest, unix_time, Duration::ZERO, lsn)?,
            &UserAction::Rotate { grace_period } => {
                user.add_secret(digest, unix_time, grace_period, lsn)?
            }
            UserAction::Grant(grant) => self.add_grant(&mut user, grant, lsn)?,
            UserAction::Revoke(grant) => user.remove_grants(grant, lsn)?,
            UserAction::Drop => (user.secrets, user.grants) = Default::default(),
        }
        let removes_grant = user.grants.len() < old_grant_count;
        let change = UserChange {
            user,
            salt: if self.version == 0 {
                request.salt
            } else {
                self.salt
            },
            command: (command.id.as_ref()).map(|id| (xxh3_64(id), command.fingerprint)),
        };
        Ok((change, removes_grant))
    }

    fn add_grant(&self, user: &mut User, grant: &Grant, lsn: Lsn) -> Result<(), Error> {
        if let Err(index) = user.grants.binary_search(grant) {
            let total_count: usize = self.iter_users().map(|user| user.grants.len()).sum();
            if user.grants.len() >= MAX_GRANT_COUNT || total_count >= MAX_TOTAL_GRANT_COUNT {
                return Err(Error::invalid(format_args!(
                    "a user has at most {MAX_GRANT_COUNT} grants, and all users together {MAX_TOTAL_GRANT_COUNT}"
                )));
            }
            user.grants.insert(index, grant.clone());
        }
        user.granted_lsn = lsn;
        Ok(())
    }
}

impl User {
    /// No earlier secret outlives `grace_period`.
    fn add_secret(
        &mut self,
        digest: SecretDigest,
        unix_time: Duration,
        grace_period: Duration,
        lsn: Lsn,
    ) -> Result<(), Error> {
        let end_us = (unix_time + grace_period).as_micros() as u64;
        for secret in &mut self.secrets {
            secret.expiry_time_us =
                Some(secret.expiry_time_us.map_or(end_us, |old| old.min(end_us)));
        }
        (self.secrets).retain(|secret| secret.is_valid_at(unix_time.as_micros() as u64));
        if self.secrets.len() >= MAX_SECRET_COUNT {
            return Err(Error::invalid(format_args!(
                "user {} has {MAX_SECRET_COUNT} valid secrets, which is the limit; wait for a grace period to end, or omit GRACE",
                self.name
            )));
        }
        self.secrets.push(Secret {
            digest,
            expiry_time_us: None,
        });
        self.rotated_lsn = lsn;
        Ok(())
    }

    /// Fails unless the user then lacks the right on every row that `revoked` names.
    fn remove_grants(&mut self, revoked: &Grant, lsn: Lsn) -> Result<(), Error> {
        (self.grants).retain(|grant| grant.right != revoked.right || !revoked.has_rows_of(grant));
        let keeps_right = |grant: &&Grant| {
            grant.right.includes(revoked.right)
                && (grant.has_rows_of(revoked) || revoked.has_rows_of(grant))
        };
        if let Some(grant) = self.grants.iter().find(keeps_right) {
            return Err(Error::invalid(format_args!(
                "nothing was revoked: user {} would keep the right through its grant {grant}; revoke that",
                self.name
            )));
        }
        self.revoked_lsn = lsn;
        Ok(())
    }
}
