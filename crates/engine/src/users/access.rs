//! What an authenticated user may do.

use std::sync::Arc;

use waybill_protocol::{
    Error, ErrorCode, Grant, KeyRange, Quoted, RECEIPT_COLUMNS, RECEIPT_TABLE, Right, SchemaAction,
    SchemaCommand,
};
use waybill_wal::Lsn;

use super::{Secret, SecretDigest, User, UserSalt, Users};

/// The rights of one user at one version of the users, and the secret that has proved its identity.
///
/// A check needs only the names in a request, so its failure does not tell whether a table exists.
#[derive(Debug)]
pub struct Access {
    user: Arc<User>,
    /// Those of the user, and those on its receipts.
    grants: Vec<Grant>,
    pub(crate) id_seed: u64,
    /// The secret of the connection.
    pub secret: Secret,
    /// The [version](Users::get_version) from which the rights are.
    pub version: Lsn,
    /// The salt of the database.
    pub salt: UserSalt,
}

impl Users {
    /// Returns the access that a secret gives, also if it has expired. A secret is random, so the time of the
    /// comparisons of its hash reveals nothing.
    pub fn authenticate(&self, digest: &SecretDigest) -> Option<Access> {
        (self.by_name.values()).find_map(|user| self.create_access(user, digest))
    }

    /// Returns `access` with the current rights. Fails if its secret has been removed.
    #[cold]
    pub fn renew_access(&self, access: &Access) -> Result<Access, Error> {
        let user = self.by_name.get(access.get_name());
        (user.and_then(|user| self.create_access(user, &access.secret.digest)))
            .ok_or_else(|| access.reject_secret())
    }

    fn create_access(&self, user: &Arc<User>, digest: &SecretDigest) -> Option<Access> {
        let secret = *user
            .secrets
            .iter()
            .find(|secret| secret.digest == *digest)?;
        let mut grants = user.grants.clone();
        if grants
            .iter()
            .any(|grant| grant.right.includes(Right::Insert))
        {
            grants.extend([Right::Read, Right::Insert].map(|right| Grant {
                table: Some(RECEIPT_TABLE.into()),
                prefix: user.format_receipt_prefix().into(),
                right,
            }));
        }
        Some(Access {
            user: user.clone(),
            grants,
            id_seed: self.get_id_seed(Some(user.name.as_bytes())),
            secret,
            version: self.version,
            salt: self.salt,
        })
    }
}

impl Access {
    /// Returns the name of the user.
    #[inline]
    pub fn get_name(&self) -> &str {
        &self.user.name
    }

    /// Returns the LSN that created the user. Unlike its name, no later user has the same.
    pub fn get_user_id(&self) -> Lsn {
        self.user.created_lsn
    }

    /// Returns the start of the keys of the user in [`RECEIPT_TABLE`].
    pub fn format_receipt_prefix(&self) -> String {
        self.user.format_receipt_prefix()
    }

    /// Returns whether a revocation has named the user after `version`.
    pub(crate) fn is_revoked_since(&self, version: Lsn) -> bool {
        self.user.revoked_lsn > version
    }

    #[inline]
    fn iter_grants(&self, right: Right, table: &[u8]) -> impl Iterator<Item = &Grant> {
        (self.grants.iter())
            .filter(move |grant| grant.right.includes(right) && grant.has_table(table))
    }

    /// Returns whether the user has `right` on the row with `key`. The empty key stands for all rows.
    #[inline]
    pub fn has_right(&self, right: Right, table: &[u8], key: &[u8]) -> bool {
        self.iter_grants(right, table)
            .any(|grant| grant.has_key(key))
    }

    /// Returns whether the user may read every row of every table.
    #[inline]
    pub fn can_read_all(&self) -> bool {
        // The grants on all tables are the first, and `Read` is the first right.
        (self.grants.first())
            .is_some_and(|grant| grant.table.is_none() && grant.right == Right::Read)
    }

    /// Returns whether the user has any right on `table`, and so may know its columns and indexes.
    #[inline]
    pub fn can_see_table(&self, table: &[u8]) -> bool {
        self.grants.iter().any(|grant| grant.has_table(table))
    }

    /// Fails unless [`Self::can_see_table`].
    pub fn check_table(&self, table: &[u8]) -> Result<(), Error> {
        match self.can_see_table(table) {
            true => Ok(()),
            false => Err(self.reject(format_args!("has no right on table {}", Quoted(table)))),
        }
    }

    /// Fails unless [`Self::has_right`].
    #[inline]
    pub fn check_key(&self, right: Right, table: &[u8], key: &[u8]) -> Result<(), Error> {
        self.find_grant(right, table, key).map(drop)
    }

    /// Returns the first grant that gives the user `right` on the row with `key`, or fails.
    #[inline]
    pub(crate) fn find_grant(
        &self,
        right: Right,
        table: &[u8],
        key: &[u8],
    ) -> Result<&Grant, Error> {
        (self
            .iter_grants(right, table)
            .find(|grant| grant.has_key(key)))
        .ok_or_else(|| self.reject_rows(right, table))
    }

    /// Fails unless one grant gives the user `right` on all of `range`.
    #[inline]
    pub fn check_range(
        &self,
        right: Right,
        table: &[u8],
        range: &KeyRange<'_>,
    ) -> Result<(), Error> {
        match self
            .iter_grants(right, table)
            .any(|grant| grant.has_range(range))
        {
            true => Ok(()),
            false => Err(self.reject_rows(right, table)),
        }
    }

    /// Fails unless the user was granted `right` on any row.
    #[inline]
    pub fn check_any_row(&self, right: Right) -> Result<(), Error> {
        match self
            .user
            .grants
            .iter()
            .any(|grant| grant.right.includes(right))
        {
            true => Ok(()),
            false => Err(self.reject(format_args!("lacks {} on every table", right.as_str()))),
        }
    }

    /// Fails unless the user may run `command`.
    pub fn check_schema_command(&self, command: &SchemaCommand) -> Result<(), Error> {
        if let SchemaAction::CreateTable(table) = &command.action
            && table.name == RECEIPT_TABLE
            && table.key_prefix_length.is_none()
            && table.columns.iter().all(|column| !column.is_required)
            && (table
                .columns
                .iter()
                .map(|column| (&*column.name, column.column_type)))
            .eq(RECEIPT_COLUMNS)
        {
            return self.check_any_row(Right::Insert);
        }
        self.check_key(Right::Manage, &command.table, &[])
    }

    #[cold]
    fn reject_rows(&self, right: Right, table: &[u8]) -> Error {
        const MAX_LISTED_COUNT: usize = 4;
        let prefixes = self
            .iter_grants(right, table)
            .map(|grant| Quoted(&grant.prefix).to_string());
        let (right, table) = (right.as_str(), Quoted(table));
        match &Vec::from_iter(prefixes.take(MAX_LISTED_COUNT))[..] {
            [] => self.reject(format_args!("lacks {right} on table {table}")),
            prefixes => self.reject(format_args!(
                "has {right} on table {table} only within a PREFIX, such as {}",
                prefixes.join(" or ")
            )),
        }
    }

    /// Returns the `NOPERM` error whose message is the user and `reason`.
    #[cold]
    pub fn reject(&self, reason: impl std::fmt::Display) -> Error {
        Error::new(
            ErrorCode::NoPermission,
            format_args!("user {} {reason}", self.get_name()),
        )
    }

    /// Returns the error for a secret that is no longer valid.
    #[cold]
    pub fn reject_secret(&self) -> Error {
        let message = format_args!(
            "user {} was dropped, or its secret was replaced",
            self.get_name()
        );
        Error::new(ErrorCode::NoAuth, message)
    }
}
